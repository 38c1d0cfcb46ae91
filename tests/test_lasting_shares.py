"""Shares outlast their holders and their heads, and only the machines that a launch needs list the corpus."""

import collections
import json
import os
import shutil
import signal
import subprocess
import time

import pytest

import reshuffle
from cluster import output_of, wait_until
from counted_bucket import SHARD_OF, Port, random_rows, tar_of
from launches import finish, train
from test_automatic_senders import AUTO, have_senders
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, is_from, job  # noqa: F401
from web_store import serving

pytestmark = pytest.mark.root

ROOMY = {"slices": 20}


@pytest.fixture
def rows(job):  # noqa: F811
    """A job whose shards must be staged."""
    job.use_shards("jsonl", [0.4] * 24)
    return job


def host_of(request):
    return next((host for host in HOSTS if is_from(host, request)), None)


def count_bytes_by_host(store):
    def count(request, asked):
        with store.lock:
            read[host_of(request)] += asked
        return 0

    read, store.delay = collections.Counter(), count
    return read


def is_for_samples(request):
    """Whether it is for more of a shard than the probe's one byte."""
    return request.headers.get("Range", "bytes=0-0") != "bytes=0-0"


def throttle_for_seven_seconds(store):
    def throttle_at_first(_request):
        asked_at.append(time.monotonic())
        return (503, b"<Error><Code>SlowDown</Code></Error>", {}) if asked_at[-1] < asked_at[0] + 7 else None

    asked_at, store.answer = [], throttle_at_first


def shares_of(site, hosts):
    return [json.loads((site.folder / host / "j/launch.json").read_text())["share"] for host in hosts]


def await_workers(machines):
    wait_until(lambda: all("worker" in it.nodes() for it in machines), "all have begun")


@pytest.mark.slow
def test_senders_stay_when_the_head_restarts_while_they_index(rows):
    def copies(host):
        return list(rows.site.folder.glob(f"{host}/cache/reshuffle/staged/*/*.samples"))

    def hold_back_the_last_shards(request):
        if is_for_samples(request) and int(request.path.split("/")[-1].split(".")[0]) >= 12:
            return ports[host_of(request)]
        return None

    ports, rows.store.pace = {host: Port(200_000) for host in HOSTS}, hold_back_the_last_shards
    rows.launch(*AUTO, "--job", "j", **ROOMY)
    wait_until(lambda: all(map(copies, HOSTS)), "each has staged a shard")
    assert "worker" not in rows.machines[0].nodes()
    rows.machines[0].cut_power()
    time.sleep(2)
    rows.machines[0] = rows.start("a", 0, len(HOSTS), *AUTO, "--job", "j")
    rows.train(0)
    assert have_senders(rows.machines) == [True] * len(HOSTS)


@pytest.mark.slow
def test_senders_stay_when_the_store_throttles_the_start_of_a_relaunch(rows):
    rows.launch(*AUTO, "--job", "j", **ROOMY)
    rows.train(0)
    assert all(have_senders(rows.machines))
    finish(rows.machines)
    throttle_for_seven_seconds(rows.store)
    rows.launch(*AUTO, "--job", "j")
    rows.train(1)
    assert have_senders(rows.machines) == [True] * len(HOSTS)


@pytest.mark.slow
def test_a_new_job_gets_its_senders_though_the_store_throttles_its_start(rows):
    throttle_for_seven_seconds(rows.store)
    rows.launch(*AUTO, **ROOMY)
    rows.train(0)
    assert have_senders(rows.machines) == [True] * len(HOSTS)


@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_a_new_machine_takes_over_the_share_of_the_one_that_it_replaces(rows, has_a_manifest):
    flags = (*AUTO, "--job", "j", *(rows.manifest() if has_a_manifest else ()))
    rows.launch(*flags, **ROOMY)
    rows.train(0)
    assert all(have_senders(rows.machines))
    finish(rows.machines)
    rows.launch(*flags, hosts="axbc", **ROOMY)
    rows.train(1)
    assert have_senders(rows.machines) == [True] * len(HOSTS)
    assert shares_of(rows.site, "x") == shares_of(rows.site, "d")


def test_a_launch_with_one_sender_does_not_make_the_machines_forget_their_shares(rows):
    shares = []
    for epoch, (senders, hosts) in enumerate([("auto", HOSTS), (1, HOSTS), ("auto", "adcb")]):
        rows.launch("--senders", senders, "--job", "j", hosts=hosts, **ROOMY)
        rows.train(epoch)
        shares.append(shares_of(rows.site, HOSTS))
        finish(rows.machines)
    assert None not in shares[0]
    assert shares[2] == shares[0]


@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_no_automatic_sender_lists_the_corpus(rows, has_a_manifest):
    def note_a_listing(request):
        # A probe asks for a few keys.
        if "list-type" in request.query and "max-keys" not in request.query:
            listers.add(host_of(request))

    flags, listers = (*AUTO, "--job", "j", *(rows.manifest() if has_a_manifest else ())), set()
    rows.store.answer = note_a_listing
    for epoch in range(2):
        rows.launch(*flags, **ROOMY)
        rows.train(epoch)
        assert all(have_senders(rows.machines))
        finish(rows.machines)
    assert listers == {"a"}


def test_a_new_head_fetches_the_manifest_from_the_only_sender_of_the_last_launch(job):  # noqa: F811
    job.launch("--job", "j", "--senders", 1)
    job.train(0)
    finish(job.machines)
    job.store.clear()
    job.launch("--job", "j", "--senders", 1, hosts="bacd")
    await_workers(job.machines)
    assert job.store.bytes <= job.bytes / 2
    job.train(1)


@pytest.mark.slow
def test_requests_to_a_web_server_do_not_grow_with_the_senders(rows):
    requests, shards = [], len(rows.objects)
    with serving(rows.site.folder / "shards") as server:
        server.interfere, rows.corpus = requests.append, f"{server.url}/{{0..{shards - 1}}}.jsonl"
        rows.launch(*AUTO, hosts="abcdef", **ROOMY)
        rows.train(0)
        assert all(have_senders(rows.machines))
    # The head may list a shard, and its sender check and read it.
    assert sum(it.path == f"/{shards - 1}.jsonl" for it in requests) <= 4


@pytest.mark.parametrize("senders", ["auto", 1, 3])
def test_the_replacement_of_a_masters_machine_does_not_read_the_whole_store(job, senders):  # noqa: F811
    flags = ("--senders", senders, "--masters", 3)
    job.use_shards("tar", [1] * 12)
    machines = [job.start(host, rank, len(HOSTS), *flags) for rank, host in enumerate(HOSTS)]
    train(machines, 0, job.samples)
    assert "master" in machines[2].nodes()
    machines[2].cut_power()
    shutil.rmtree(machines[2].dir)
    read = count_bytes_by_host(job.store)
    machines[2] = job.start("c", 2, len(HOSTS), *flags)
    train(machines, 1, job.samples)
    wait_until(lambda: "master" in machines[2].nodes(), "it has taken over the master")
    assert ("sender" in machines[2].nodes()) == (senders == 3)
    assert read["c"] <= job.bytes / 2


def mirrors_with(job, data):  # noqa: F811
    return [it for it in job.mirrors() if data in it.read_bytes()]


def test_a_new_job_leaves_no_mirror_of_a_rewritten_shard_with_its_last_holder(job):  # noqa: F811
    job.objects.clear()
    shards = [random_rows(number, 2) for number in range(8)]
    job.objects |= {f"{number:02}.tar": tar_of(rows) for number, rows in enumerate(shards)}
    for flags in [(), ("--new-job",)]:
        job.launch(*AUTO, "--job", "j", *flags, **ROOMY)
        await_workers(job.machines)
        assert bool(mirrors_with(job, shards[3][-1])) == (not flags)
        finish(job.machines)
        job.objects["03.tar"] = tar_of(shards[3][:-2])


def test_a_file_that_is_refused_leaves_no_stripes(job):  # noqa: F811
    job.objects.clear()
    job.objects["a.tar"] = tar_of(first := random_rows(0, 48))
    flags = job.manifest()
    job.objects["a.tar"] = tar_of(first[1:] + first[:1])
    job.launch(*AUTO, *flags, **ROOMY)
    assert [it.exit_code() for it in job.machines] == [2] * len(HOSTS)
    assert "a.tar" in job.machines[0].log.read_text()
    assert job.mirrors() == []


def test_a_machine_that_cannot_see_the_takedowns_gets_no_share(rows):
    (share := rows.site.folder / "share").mkdir()
    output_of("index", "s3://bucket", "--no-staging", "--manifest", share / "manifest")
    hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$0" && exec "$@"', share]
    rows.machines = [
        rows.start(host, rank, 3, *AUTO, "--manifest", share / "manifest", prefix=hide * (host == "b"))
        for rank, host in enumerate("abc")
    ]
    rows.train(0)
    assert have_senders(rows.machines) == [True, False, True]


def test_a_last_holder_that_may_no_longer_read_the_takedowns_gives_its_share_up(rows):
    def deny_the_manifest(request):
        is_denied = is_from("b", request) and "/kept/" in request.path
        return (403, b"<Error><Code>AccessDenied</Code></Error>", {}) if is_denied else None

    rows.corpus = "s3://bucket/train"
    rows.objects |= {f"train/{name}": rows.objects.pop(name) for name in list(rows.objects)}
    output_of("index", rows.corpus, "--no-staging", "--manifest", manifest := rows.site.folder / "manifest")
    rows.objects["kept/manifest"] = manifest.read_bytes()
    flags = (*AUTO, "--job", "j", "--manifest", "s3://bucket/kept/manifest")
    rows.launch(*flags, hosts="ab", **ROOMY)
    await_workers(rows.machines)
    assert list(rows.site.folder.glob("b/cache/reshuffle/staged/*/*.samples"))
    finish(rows.machines)
    rows.store.answer = deny_the_manifest
    rows.launch(*flags, hosts="ab")
    rows.train(0)
    assert have_senders(rows.machines) == [True, False]


def test_a_sender_that_lost_its_copies_on_a_full_disk_reads_nothing_until_it_has_room(rows):
    def copies():
        return list(staging.glob("*/*.samples"))

    rows.mount(staging := rows.site.folder / "staging", 2 * rows.bytes)
    rows.machines = [
        rows.start(host, rank, 2, *AUTO, **({"RESHUFFLE_STAGING": staging} if host == "b" else {}))
        for rank, host in enumerate("ab")
    ]
    rows.train(0)
    holder, share = rows.machines[1], copies()
    os.kill(sender := holder.nodes()["sender"], signal.SIGSTOP)
    for copy in share:
        copy.unlink()
    subprocess.run(
        ["mount", "-o", f"remount,size={shutil.disk_usage(staging).used + 4096}", staging], check=True
    )
    read = count_bytes_by_host(rows.store)
    os.kill(sender, signal.SIGKILL)
    wait_until(lambda: holder.log.read_text().count("no room in") >= 3, "it has tried three times")
    rows.train(1)
    assert read["b"] == 0
    subprocess.run(["mount", "-o", f"remount,size={2 * rows.bytes}", staging], check=True)
    wait_until(lambda: set(copies()) >= set(share), "it has its share again")
    rows.train(2)


@pytest.mark.slow
@pytest.mark.parametrize("senders", [1, 3])
def test_the_replacement_of_a_masters_machine_does_not_index_an_added_source(job, senders):  # noqa: F811
    manifest = ("--manifest", job.site.folder / "manifest")
    flags = ("--senders", senders, "--masters", 3, "--readers", 4, *manifest)
    job.use_shards("tar", [0.2] * 4)
    job.corpus = "s3://bucket/first"
    job.objects |= {f"first/{name}": job.objects.pop(name) for name in list(job.objects)}
    job.objects |= {f"news/{it}.tar": tar_of(random_rows(9 + it, 1)) for it in range(6)}
    output_of("index", job.corpus, "--no-staging", *manifest)
    machines = [job.start(host, rank, len(HOSTS), *flags) for rank, host in enumerate(HOSTS)]
    train(machines, 0, job.samples)
    output_of("corpus", machines[0].dir, "add", "news=s3://bucket/news")
    with reshuffle.open("s3://bucket/news") as news:
        job.samples |= {f"news/{key}": sample for key, sample in news.items()}
    train(machines, 1, job.samples)
    machines[2].cut_power()
    shutil.rmtree(machines[2].dir)
    read = count_bytes_by_host(job.store)
    machines[2] = job.start("c", 2, len(HOSTS), *flags)
    train(machines, 2, job.samples)
    wait_until(lambda: "master" in machines[2].nodes(), "it has taken over the master")
    for machine in machines[:2]:
        os.kill(machine.nodes()["master"], signal.SIGKILL)
    train(machines, 3, job.samples)
    assert read["c"] < 6e6


def test_an_earlier_share_of_another_source_makes_room(job):  # noqa: F811
    job.corpus = None
    job.objects.clear()
    job.objects |= {f"{name}/0.jsonl": SHARD_OF["jsonl"](random_rows(ord(name), 4)) for name in "wxyz"}
    sources = [word for name in "wxyz" for word in ("--source", f"{name}=s3://bucket/{name}")]
    for hosts in ["abcd", "edcba"]:
        for host in hosts:
            if not (staging := job.site.folder / f"staging-{host}").exists():
                job.mount(staging, 7e6)
        flags = ("--job", "j", "--readers", 20, "--senders", len(hosts), *sources)
        job.machines = [
            job.start(host, rank, len(hosts), *flags, RESHUFFLE_STAGING=job.site.folder / f"staging-{host}")
            for rank, host in enumerate(hosts)
        ]
        for machine in job.machines:
            machine.tell(0)
        for machine in job.machines:
            machine.answer()
        finish(job.machines)
