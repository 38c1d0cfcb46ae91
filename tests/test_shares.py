"""Senders each index and stage a share of the files, and take over that of one that is lost."""

import gzip
import json
import os
import random
import shutil
import signal
import subprocess
import threading
from collections import Counter
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Nodes, free_port, in_parallel, wait_until
from launches import finish, train
from memory_bucket import bucket
from web_store import serving

SHARDS = 12
SENDERS = ("--senders", 3, "--transport", "relay", "--scheme", "uncoded", "--spare", 0)
WINDOWS, WINDOW_BYTES = 30, 24_000
TOKENS = ("--format", "tokens", "--window", WINDOW_BYTES // 2, "--token-bytes", 2)


def write_rows(folder, row_bytes=200):
    folder.mkdir(exist_ok=True)
    rng, samples = random.Random(0), {}
    for shard in range(SHARDS):
        rows = [json.dumps({"text": rng.randbytes(row_bytes).hex()}).encode() for _ in range(40)]
        (folder / f"{shard}.jsonl.gz").write_bytes(gzip.compress(b"\n".join(rows)))
        samples |= {f"{shard}.jsonl.gz#{number}": row for number, row in enumerate(rows)}
    return samples


def write_tokens(folder):
    rng, samples = random.Random(0), {}
    for shard in range(SHARDS):
        windows = {f"{shard}.bin#{number}": rng.randbytes(WINDOW_BYTES) for number in range(WINDOWS)}
        (folder / f"{shard}.bin").write_bytes(b"".join(windows.values()))
        samples |= windows
    return samples


@pytest.fixture
def store(folder):
    """Its `reads` counts the requests for each file's bytes."""
    with serving(folder) as server:
        server.reads = Counter()
        server.interfere = lambda request: server.reads.update([request.path] * ("Range" in request.headers))
        yield server


@pytest.fixture
def small_disk():
    """Mounts a file system of so many bytes."""
    mounted = []

    def mount(path, size):
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(size)},mode=755", "none", path], check=True)
        mounted.append(path)

    yield mount
    for path in mounted:
        subprocess.run(["umount", "--lazy", path], check=True)


def url_of(store, ending):
    return f"{store.url}/{{0..{SHARDS - 1}}}.{ending}"


def launch(site, corpus, *flags, hosts="abc", cache=lambda host: f"cache-{host}"):
    place = {"NNODES": len(hosts), "MASTER_ADDR": "127.0.0.1"}
    place["RESHUFFLE_CORPUS"], flags = corpus, (*SENDERS, *flags)
    return [
        site.start(host, *flags, NODE_RANK=rank, XDG_CACHE_HOME=site.folder / cache(host), **place)
        for rank, host in enumerate(hosts)
    ]


def copies(folder, host):
    staged = (folder / f"cache-{host}/reshuffle/staged").glob("*/*")
    return [path for path in staged if path.suffix in (".samples", ".mirror")]


def digest_in(cache):
    """It starts the manifest's summary, after a checksum. The summary's length ends the file."""
    (manifest,) = (path.read_bytes() for path in cache.glob("reshuffle/manifests/*.manifest"))
    return manifest[-8 - int.from_bytes(manifest[-8:], "little") :][8:40]


def digest_of(tmp_path, *corpus):
    cache = ["env", f"XDG_CACHE_HOME={tmp_path}/alone"]
    subprocess.run([*cache, "reshuffle", "index", *map(str, corpus)], check=True)
    return digest_in(tmp_path / "alone")


@pytest.mark.parametrize("kind", ["rows", "tokens"])
def test_each_file_is_read_once_and_kept_by_one_sender(site, folder, store, kind):
    samples = write_rows(folder) if kind == "rows" else write_tokens(folder)
    corpus = [url_of(store, "jsonl.gz")] if kind == "rows" else [url_of(store, "bin"), *TOKENS]
    machines = launch(site, *corpus)
    for epoch in range(2):
        train(machines, epoch, samples)
    machines[1].nodes()["sender"].send_signal(signal.SIGKILL)
    for epoch in range(2, 5):
        train(machines, epoch, samples)
    finish(machines)
    assert list(store.reads.values()) == [1] * SHARDS
    assert [len(copies(site.folder, host)) for host in "abc"] == [SHARDS // 3] * 3
    assert {digest_in(site.folder / f"cache-{host}") for host in "abc"} == {digest_of(site.folder, *corpus)}


def test_a_paused_senders_share_is_taken_over(site, folder, store):
    samples = write_rows(folder)
    machines = launch(site, url_of(store, "jsonl.gz"))
    train(machines, 0, samples)
    sender = machines[2].nodes()["sender"]
    sender.send_signal(signal.SIGSTOP)
    for epoch in (3, 6):
        train(machines, epoch, samples)
    assert sum(len(copies(site.folder, host)) for host in "ab") == SHARDS
    assert store.reads.total() == SHARDS + SHARDS // 3
    sender.send_signal(signal.SIGCONT)
    train(machines, 9, samples)
    finish(machines)


def test_the_share_of_a_sender_whose_disk_hangs_is_taken_over(site, folder, store):
    samples = write_rows(folder)
    machines = launch(site, url_of(store, "jsonl.gz"))
    train(machines, 0, samples)
    # To open a pipe that has no writer takes for ever.
    for copy in copies(site.folder, "c"):
        os.mkfifo(pipe := copy.with_name("pipe"))
        pipe.rename(copy)
    descriptors = Path(f"/proc/{machines[2].nodes()['sender']}/fd")
    wait_until(
        lambda: not any(".samples" in os.path.realpath(it) for it in descriptors.iterdir()),
        "the sender has closed the real copies",
    )
    for epoch in (3, 6):
        train(machines, epoch, samples)
    assert sum(len(copies(site.folder, host)) for host in "ab") == SHARDS


def test_the_share_of_a_sender_that_loses_the_store_is_indexed_by_the_others(site, folder, store):
    write_rows(folder / "bucket")
    with serving(folder) as door:
        door.interfere = lambda request: (500, b"") if "Range" in request.headers else None
        place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1", "AWS_SKIP_SIGNATURE": "true"}
        place["RESHUFFLE_CORPUS"] = f"s3://bucket/{{0..{SHARDS - 1}}}.jsonl.gz"
        for rank, (host, url) in enumerate([("a", store.url), ("b", door.url)]):
            own = {"NODE_RANK": rank, "XDG_CACHE_HOME": site.folder / f"cache-{host}"}
            site.start(host, "--senders", 2, AWS_ENDPOINT_URL=url, **own, **place)
        wait_until(lambda: len(copies(site.folder, "a")) == SHARDS, "the first has staged every file")


@pytest.mark.root
def test_an_earlier_share_makes_room_when_ranks_change(site, folder, store, small_disk):
    samples = write_rows(folder, row_bytes=20_000)
    for host in "abc":
        small_disk(site.folder / f"cache-{host}/reshuffle/staged", 1.6 * len(samples) * 21_000 / 3)
    for epoch, hosts in enumerate(["abc", "acb"]):
        machines = launch(site, url_of(store, "jsonl.gz"), hosts=hosts)
        train(machines, epoch, samples)
        finish(machines)


def test_a_lost_machines_share_is_taken_over(site, folder, store):
    samples = write_tokens(folder)
    machines = launch(site, url_of(store, "bin"), *TOKENS, "--masters", 3, "--evict-after", "2s")
    train(machines, 0, samples)
    machines.pop().cut_power()
    for epoch in (3, 6):
        train(machines, epoch, samples)
    wait_until(lambda: sum(len(copies(site.folder, host)) for host in "ab") == SHARDS, "all is mirrored")
    finish(machines)


@pytest.mark.parametrize("kind", ["rows", "tokens"])
def test_copies_that_are_damaged_or_lost_at_their_holder_are_made_again(site, folder, store, kind):
    samples = write_rows(folder) if kind == "rows" else write_tokens(folder)
    machines = launch(
        site, *([url_of(store, "jsonl.gz")] if kind == "rows" else [url_of(store, "bin"), *TOKENS])
    )
    train(machines, 0, samples)
    zeroed, cut, lost, _ = copies(site.folder, "b")
    sound = {path: path.read_bytes() for path in (zeroed, cut, lost)}
    zeroed.write_bytes(bytes(len(sound[zeroed])))
    cut.write_bytes(b"")
    lost.unlink()
    # A sender keeps a copy open for a moment, and two quick epochs could be served from that.
    descriptors = f"/proc/{machines[1].nodes()['sender']}/fd"
    listing = ["find", descriptors, "-lname", f"*/{lost.name} (deleted)"]
    assert os.listdir(descriptors)
    wait_until(lambda: not subprocess.run(listing, capture_output=True, check=False).stdout, "it is closed")
    for epoch in (3, 6):
        train(machines, epoch, samples)
    wait_until(lambda: all(it.exists() and it.read_bytes() == sound[it] for it in sound), "they are mended")
    finish(machines)


def test_sources_of_rows_and_of_loose_objects_are_shared_and_a_drop_reaches_every_share(site, folder, store):
    rows = {f"rows/{key}": row for key, row in write_rows(folder).items()}
    rng = random.Random(1)
    images = {f"images/{number}.jpg": rng.randbytes(100_000) for number in range(90)}
    for key, image in images.items():
        (folder / key.removeprefix("images/")).write_bytes(image)
    sources = [
        "--source",
        f"rows={url_of(store, 'jsonl.gz')}",
        "--source",
        f"images={store.url}/{{0..89}}.jpg",
    ]
    machines = launch(site, None, *sources, "--readers", 3)
    train(machines, 0, rows | images)
    assert set(store.reads.values()) == {1}
    held = [path for host in "abc" for path in copies(site.folder, host)]
    assert len(held) == SHARDS + len(images)
    dropped = [images.pop(f"images/{number}.jpg") for number in range(9)]
    (site.folder / "keys").write_text("".join(f"images/{number}.jpg\n" for number in range(9)))
    drop = ["reshuffle", "corpus", f"127.0.0.1:{site.port}", "drop", "--keys", site.folder / "keys"]
    subprocess.run(drop, check=True)
    for epoch in range(1, 4):
        train(machines, epoch, rows | images)
    wait_until(lambda: not any(path.read_bytes() in dropped for path in held), "the dropped are erased")
    finish(machines)


def test_machines_that_share_a_home_folder_read_each_file_once(site, folder, store):
    samples = write_rows(folder)
    machines = launch(site, url_of(store, "jsonl.gz"), cache=lambda _: "cache-all")
    train(machines, 0, samples)
    finish(machines)
    assert list(store.reads.values()) == [1] * SHARDS


@pytest.mark.parametrize("flags", [("--job", "crawl"), ("--new-job",), ()])
def test_machines_that_share_a_home_folder_begin_though_a_file_is_added_while_they_index(
    site, folder, monkeypatch, flags
):
    samples = write_rows(folder)
    objects = {path.name: path.read_bytes() for path in folder.iterdir()}

    def add_a_file(request):
        if request.path.endswith("/3.jsonl.gz"):
            objects[f"{SHARDS}.jsonl.gz"] = gzip.compress(b'{"text": "late"}')

    with bucket(monkeypatch, objects, interfere=add_a_file):
        machines = launch(site, "s3://bucket", *flags, cache=lambda _: "cache-all")
        train(machines, 0, samples)
        finish(machines)


def test_with_a_manifest_from_elsewhere_each_object_is_read_in_one_range(site, folder, store):
    samples, manifest = write_tokens(folder), site.folder / "manifest"
    index = ["reshuffle", "index", url_of(store, "bin"), *TOKENS, "--no-staging", "--manifest", manifest]
    subprocess.run([*map(str, index)], check=True)
    store.reads.clear()
    machines = launch(site, url_of(store, "bin"), *TOKENS, "--manifest", manifest)
    for epoch in range(2):
        train(machines, epoch, samples)
    finish(machines)
    assert list(store.reads.values()) == [1] * SHARDS


@pytest.mark.parametrize("differs", [False, True])
def test_machines_with_their_own_copies_under_credentials_are_still_compared(site, network, differs):
    samples = write_rows(site.folder / "rows")
    (site.folder / "mount").mkdir()
    for host in "abc":
        shutil.copytree(site.folder / "rows", site.folder / f"rows-{host}")
    if differs:
        for shard in range(SHARDS):
            path = site.folder / f"rows-c/{shard}.jsonl.gz"
            path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(b"text", b"txet")))
    machines = []
    for rank, host in enumerate("abc"):
        network.sh(host, f"mount --bind rows-{host} mount")
        place = {"NNODES": 3, "MASTER_ADDR": "a", "NODE_RANK": rank}
        cache = site.folder / f"cache-{host}"
        machines.append(network.start(host, *SENDERS, "--corpus", "mount", XDG_CACHE_HOME=cache, **place))
    if differs:
        assert [machine.exit_code() for machine in machines] == [2] * 3
        assert "see different corpora" in machines[0].log.read_text()
        return
    for epoch in range(2):
        train(machines, epoch, samples)
    finish(machines)
    assert [len(copies(site.folder, host)) for host in "abc"] == [SHARDS // 3] * 3


def test_a_sender_that_is_killed_while_it_indexes_costs_only_time(site, folder, store):
    """Nodes that are started by hand. The master reads nothing."""
    write_rows(folder)
    corpus, begun, may_end = url_of(store, "jsonl.gz"), threading.Semaphore(0), threading.Event()
    count = store.interfere

    def hold(request):
        if "Range" in request.headers:
            begun.release()
            may_end.wait()
        return count(request)

    store.interfere = hold
    senders, nodes = [f"127.0.0.1:{free_port()}" for _ in range(3)], Nodes(site.folder)

    def start(role, name, *flags):
        shared = ["--corpus", corpus, "--senders-at", ",".join(senders)]
        nodes.start(role, name, *shared, *flags, XDG_CACHE_HOME=site.folder / f"cache-{name}")

    try:
        for name, at in zip("abc", senders, strict=True):
            start("sender", name, "--master", nodes.address, "--answer-at", at)
        start("master", "m", "--listen", nodes.address, "--dir", "m", "--workers", 1, "--job", "a")
        in_parallel(lambda _: begun.acquire(timeout=60), range(SHARDS // 3 * 2 + 1))
        nodes.stop("b")
        may_end.set()
        manifests = [site.folder / f"cache-{name}/reshuffle/manifests" for name in "acm"]
        wait_until(lambda: all(list(it.glob("*.manifest")) for it in manifests), "all have the manifest")
    finally:
        may_end.set()
        nodes.close()
    assert store.reads.total() <= SHARDS + SHARDS // 3
    assert [len(copies(site.folder, name)) for name in "bm"] == [0, 0]
    assert {digest_in(site.folder / f"cache-{name}") for name in "acm"} == {digest_of(site.folder, corpus)}


def mirrored_bytes(cache):
    return sum(path.stat().st_size for path in cache.rglob("*.mirror"))


@pytest.mark.root
def test_the_mirrors_of_all_sources_together_keep_to_a_fifth_of_the_disk(folder, store, tmp_path, small_disk):
    for name in "ab":
        (folder / name).mkdir()
        write_tokens(folder / name)
    small_disk(tmp_path / "disk", 60e6)
    sources = [f"--source={name}={store.url}/{name}/{{0..{SHARDS - 1}}}.bin" for name in "ab"]
    subprocess.run(
        ["reshuffle", "index", *map(str, [*sources, *TOKENS, "--staging", tmp_path / "disk"])], check=True
    )
    assert 0 < mirrored_bytes(tmp_path / "disk") <= 12e6


@pytest.mark.root
def test_senders_that_share_a_cache_together_leave_a_tenth_of_its_disk(site, folder, store, small_disk):
    samples = write_tokens(folder)
    small_disk(site.folder / "home", 8e6)
    machines = launch(site, url_of(store, "bin"), *TOKENS, cache=lambda _: "home")
    train(machines, 0, samples)
    finish(machines)
    assert 0 < mirrored_bytes(site.folder / "home") <= 7.2e6


def test_machines_with_a_cache_each_begin_though_a_file_comes_between_their_listings(
    site, folder, monkeypatch
):
    write_rows(folder)
    objects = {path.name: path.read_bytes() for path in folder.iterdir()}
    is_added = threading.Event()

    def add_a_file(request):
        if request.path.endswith(".jsonl.gz"):
            objects["late.jsonl.gz"] = gzip.compress(b'{"text": "late"}', mtime=0)
            is_added.set()
        elif "SECOND" in request.headers.get("Authorization", ""):
            is_added.wait(PATIENCE_S)

    with bucket(monkeypatch, objects, interfere=add_a_file):
        place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1", "RESHUFFLE_CORPUS": "s3://bucket"}
        for rank, host in enumerate(["FIRST", "SECOND"]):
            own = {"NODE_RANK": rank, "XDG_CACHE_HOME": site.folder / f"cache-{host}"}
            keys = {"AWS_ACCESS_KEY_ID": host, "AWS_SECRET_ACCESS_KEY": "x", "AWS_SKIP_SIGNATURE": "false"}
            site.start(host, "--senders", 2, command=["true"], **place, **own, **keys)
        assert [it.exit_code() for it in site.machines] == [0, 0], site.machines[0].log.read_text()
