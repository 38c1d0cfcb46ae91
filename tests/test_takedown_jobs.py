"""A takedown binds every job and view of its manifest, whether that runs now or later."""

# ruff: noqa: F811

import contextlib
import itertools
import json
import shutil
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, Nodes, output_of, wait_until, write_corpus
from recipes import TRAINER, command, launch, read, refusal
from reshuffle.torch import Dataset
from test_bad_files import tar_of
from test_corpus_changes import holders, under
from test_erasure import write_shard
from test_takedown import listing, manifest, path, samples, store, take_down, url  # noqa: F401
from web_store import serving


def keys_of(job, epoch):
    """Unlike `read`, it needs no store."""
    return {key for part in job.epoch(epoch).values() for key in part.keys}


def test_running_jobs_and_views_lack_it_in_their_next_epoch(
    up, folder, samples, manifest, listing, take_down
):
    keys = list(samples)
    output_of("index", folder, "--manifest", manifest, "--view", "odd", "--select", listing(keys[1::2]))
    whole = up(2, "--job", "whole", "--manifest", manifest, "--readers", 4, corpus=folder)
    view = up(
        1, "--manifest", manifest, "--view", "odd", "--readers", 2, "--transport", "peers", corpus=folder
    )
    held = whole.epoch(0)["w0"]
    assert keys_of(view, 0) == set(keys[1::2])
    for epoch, gone in enumerate([1, 4, 9], start=1):
        take_down(manifest, keys[:gone])
        if epoch == 1:
            assert list(held) == [samples[key] for key in held.keys]
        if epoch == 3:
            view.kill("m0")
            view.restart("m0")
            whole.wipe("m0")
        assert read(whole, epoch) == sorted((key, samples[key]) for key in keys[gone:])
        assert keys_of(view, epoch) == set(keys[1::2]) - set(keys[:gone])
    assert len(whole.status()["spec"]["grid"]["removals"]) == 3


def test_later_jobs_on_several_sources_do_without_the_deleted_files(
    tmp_path, store, folder, listing, take_down
):
    corpus = under("a", write_corpus(folder / "a", 30)) | under("b", write_corpus(folder / "b", 9))
    (folder / "c").mkdir()
    for name in "xy":
        (folder / f"c/{name}.jsonl").write_text("".join(f'{{"text": "{name}{row}"}}\n' for row in range(3)))
    sources = [word for name in "abc" for word in ["--source", f"{name}={folder / name}"]]
    flags, keys = [*sources, "--manifest", store.root / "job"], list(corpus)
    rows = [f"c/{name}.jsonl#{row}" for name in "xy" for row in range(3)]
    output_of("index", *flags)
    take_down(store.root / "job", gone := [keys[0], *keys[30:], *rows[:4]])
    shutil.rmtree(folder / "b")
    shutil.rmtree(tmp_path / "cache")
    for name in [keys[0], "c/x.jsonl"]:
        (folder / name).unlink()
    left = {*keys, *rows} - set(gone)
    slices = launch(tmp_path / "first", [0], *flags, "--readers", 4, machines=2)[0]
    assert sorted(key for (part,) in slices for key in part) == sorted(left)
    (folder / "c/y.jsonl").unlink()
    assert "y.jsonl" in refusal("run", *flags, "--readers", 4, "--dir", tmp_path / "second", "--", "true")


def test_a_job_without_readers_is_refused_unless_its_view_blocks_them(
    tmp_path, folder, samples, path, listing
):
    flags, gone = ["--corpus", folder, "--manifest", path], listing(list(samples)[:2])
    taking = f"takedown --manifest {path} --keys {gone}"
    done = command("run", *flags, "--dir", tmp_path / "m0", "--", sys.executable, "-c", TRAINER, 0, taking, 1)
    assert (done.returncode != 0, done.stdout, "--block" in done.stderr) == (True, "", True), done.stderr
    assert "--block" in refusal("run", *flags, "--dir", tmp_path / "m0", "--", "true")
    assert "--block" in refusal("bench", *flags, "--workers", 1, "--epochs", 1)
    assert "--block" in refusal("up", *flags, "--dir", tmp_path / "up", "--workers", 1)
    output_of("index", folder, "--manifest", path, "--view", "rest", "--block", gone)
    ((keys,),) = launch(tmp_path / "view", [0], *flags, "--view", "rest", machines=1)[0]
    assert set(keys) == set(list(samples)[2:])


def test_a_release_costs_one_look_and_rides_out_a_short_outage(up, store, folder, samples, url, take_down):
    job, keys = up(1, "--manifest", url, "--readers", 2, corpus=folder), list(samples)
    job.epoch(0)
    asked, is_back = [], threading.Event()
    store.interfere = lambda request: asked.append(request.path) if "take" in request.path else None
    for epoch in range(1, 21):
        job.epoch(epoch)
    # Routine looks add one every ten seconds.
    assert 20 <= asked.count("/job.takedown-1") < 40
    store.interfere = lambda _request: is_back.wait(10 * PATIENCE_S) and None
    try:
        take_down(store.root / "job", keys[:2])
        assert keys_of(job, 21) == keys_of(job, 22) == set(keys)
        assert "goes on without any new takedowns" in job.status()["unread_takedowns"]
        assert "goes on without any new takedowns" in job.command("status")
    finally:
        is_back.set()
    wait_until(lambda: "unread_takedowns" not in job.status(), "the store has answered")
    assert keys_of(job, 23) == set(keys[2:])


def test_no_epoch_is_released_past_a_damaged_takedown(up, tmp_path, folder, samples, path, take_down):
    job, keys = up(1, "--manifest", path, "--readers", 2, corpus=folder), list(samples)
    job.epoch(0)
    take_down(shutil.copy(path, tmp_path / "twin"), keys[:2])
    path.with_name("job.takedown-1").write_text("{")
    with ThreadPoolExecutor() as pool:
        epoch = pool.submit(keys_of, job, 1)
        wait_until(lambda: "damaged" in (job.status()["next"]["blocked"] or ""), "status names the file")
        (tmp_path / "twin.takedown-1").replace(path.with_name("job.takedown-1"))
    assert epoch.result() == set(keys[2:])


def test_a_launch_that_it_races_with_lacks_it(tmp_path, store, folder, samples, url, take_down):
    """It comes after the launch has read the takedowns, as its master begins to."""
    keys, looks = list(samples), itertools.count()

    def come_between(request):
        if request.path == "/job.takedown-1" and next(looks) == 1:
            take_down(store.root / "job", keys[:2])

    store.interfere = come_between
    slices = launch(tmp_path, [0], "--corpus", folder, "--manifest", url, "--readers", 2, machines=1)[0]
    assert set(slices[0][0]) == set(keys[2:])


def test_a_jobs_own_changes_go_with_it_and_others_are_warned(tmp_path, folder, samples, path, listing):
    keys, flags = list(samples), ["--corpus", folder, "--manifest", path, "--readers", 2]
    more = under("more", write_corpus(tmp_path / "more", 5))

    def run(machine, *steps, name="trunk", view=()):
        slices, _, log = launch(tmp_path / machine, steps, *flags, "--job", name, *view, machines=1)
        return set(slices[0][-1]), log

    def taking(some):
        return f"takedown --manifest {path} --keys {listing(some)}"

    trunk = f"corpus {tmp_path}/trunk/m0/trunk"
    steps = [
        taking(keys[:2]),
        f"{trunk} drop --keys {listing(keys[1:5])}",
        f"{trunk} add more={tmp_path}/more",
    ]
    left = {*keys[5:], *more} - {keys[9]}
    assert run("trunk", 0, *steps, taking([keys[4], keys[9]]), 1)[0] == left
    again, log = run("new", 1)
    assert (again, "has dropped" in log) == (left, False)
    branch, log = run("branch", 1, name="branch")
    assert (branch, "the job trunk" in log, "has dropped 2 samples" in log) == (
        left - {*more} | {*keys[2:4]},
        True,
        True,
    )
    output_of("index", folder, "--manifest", path, "--view", "odd", "--select", listing(keys[1::2]))
    assert (
        f'1 samples that this job trains on, such as "{keys[3]}"'
        in run("view", 0, name="odd", view=["--view", "odd"])[1]
    )


def test_takedowns_alone_tie_no_name_to_a_jobs_settings(tmp_path, folder, samples, path, take_down):
    take_down(path, list(samples)[:2])
    for number, more in enumerate([[], ["--job", "ours"], ["--job", "ours", "--seed", 1]]):
        flags = ["--corpus", folder, "--manifest", path, "--readers", 2, *more]
        assert len(launch(tmp_path / str(number), [0, 1], *flags, machines=1)[0][0][1]) == 38


@pytest.mark.parametrize("tail", ["drop", "uneven"])
def test_a_branch_resumes_exactly_from_a_checkpoint_before_it(up, folder, samples, path, take_down, tail):
    def opened(name):
        job = up(1, "--job", name, "--manifest", path, "--readers", 4, corpus=folder)
        return Dataset(job.socket("w0"), tail=tail, timeout=PATIENCE_S, transform=lambda key, _: key)

    def batches(dataset):
        dataset.set_epoch(1)
        return list(DataLoader(dataset, batch_sampler=dataset.batch_sampler(8), collate_fn=list))

    take_down(path, list(samples)[:3])
    whole = batches(trunk := opened("trunk"))
    state = json.dumps(trunk.state_dict(batches=2))
    gone = [whole[0][0], whole[2][1], whole[3][0]]
    take_down(path, gone)
    branch = opened("branch")
    branch.load_state_dict(json.loads(state))
    assert batches(branch) == [[key for key in batch if key not in gone] for batch in whole[2:]]


@pytest.mark.parametrize("kept_as", ["staged", "mirrored"])
def test_its_bytes_leave_the_disks_and_its_files_may_go_at_once(
    up, tmp_path, store, folder, take_down, kept_as
):
    names = [f"{it}.tar" + ".gz" * (kept_as == "staged") for it in "01"]
    members = [write_shard(folder, name) for name in names]
    if kept_as == "mirrored":  # only a corpus of some megabytes is
        for name, own in zip(names, members, strict=True):
            padded = {f"{number}.bin": it.ljust(250_000, b".") for number, it in enumerate(own)}
            (folder / name).write_bytes(tar_of(padded))
    with serving(folder) as bucket:
        corpus = f"{bucket.url}/{{0..1}}.tar" if kept_as == "mirrored" else folder
        flags = ["--manifest", f"{store.url}/job", "--staging", tmp_path / "staging", "--readers", 2]
        output_of("index", corpus, "--no-staging", *flags[:2])
        job, gone = up(2, *flags, corpus=corpus), members[0] + members[1][:5]
        assert len(read(job, 0)) == 40
        wait_until(lambda: holders(tmp_path / "staging", members[1][:5]), "the sender has its copies")
        take_down(store.root / "job", [f"{names[it // 20]}/{it % 20}" for it in range(25)])
        (folder / names[0]).unlink()
        job.wipe("w0")
        assert len(read(job, 1)) == len(read(job, 2)) == 15
        assert not holders(job.run, gone) + holders(tmp_path / "staging", gone)
        job.kill("s0")
        shutil.rmtree(tmp_path / "staging")
        job.restart("s0")
        job.wipe("w1")
        assert len(read(job, 3)) == 15


def test_a_sender_also_erases_what_its_view_has_not_chosen(up, tmp_path, store, folder, listing, take_down):
    members, keys = write_shard(folder), [f"all.tar.gz/{number}" for number in range(20)]
    flags = ["--manifest", store.root / "job", "--staging", tmp_path / "staging", "--view", "most"]
    output_of("index", folder, *flags, "--block", listing(keys[:3]))
    job = up(1, *flags, corpus=folder)
    assert keys_of(job, 0) == set(keys[3:])
    assert holders(tmp_path / "staging", members[:2])
    take_down(store.root / "job", keys[:2])
    wait_until(lambda: not holders(tmp_path / "staging", members[:2]), "the sender has erased them")
    job.wipe("w0")
    assert len(read(job, 1)) == 17


@pytest.mark.parametrize("readers", [[], ["--readers", 2]])
def test_a_blank_master_with_no_corpus_finds_it_by_the_record(
    tmp_path, folder, samples, path, listing, take_down, readers
):
    keys, nodes = list(samples), Nodes(tmp_path)
    output_of("index", folder, "--manifest", path, "--view", "odd", "--select", listing(keys[1::2]))
    corpus = ["--corpus", folder, "--manifest", path, "--view", "odd"]
    master = [
        "--job",
        "ours",
        "--dir",
        "m0",
        "--listen",
        nodes.address,
        "--workers",
        1,
        "--transport",
        "peers",
        *readers,
    ]
    take_down(path, keys[6:7])
    (folder / keys[6]).unlink()
    with contextlib.closing(nodes):
        nodes.start("master", "m0", *master, *corpus)
        nodes.start("sender", "s0", "--master", nodes.address, *corpus)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        assert keys_of(nodes, 0) == set(keys[1::2])
        nodes.stop("m0", wiped=True)
        nodes.start("master", "m0", *master)
        take_down(path, keys[:1])
        assert keys_of(nodes, 1) == set(keys[1::2])
        take_down(path, keys[:4])
        if readers:
            assert keys_of(nodes, 2) == set(keys[5::2])
            done = nodes.command("corpus", "drop", "--keys", listing(keys[5:6]))
            assert (done.returncode, done.stderr) == (0, "dropped 1 samples\n")
            assert path.with_name("job.change-1").exists()
        else:
            wait_until(lambda: times_out(nodes, 2) and nodes.processes.ended(), "the master has refused")
            nodes.await_log("m0", "--block")


def times_out(nodes, epoch):
    with pytest.raises(reshuffle.Timeout):
        nodes.epoch(epoch, timeout=2)
    return True


def test_under_a_mix_it_leaves_holes_and_moves_no_other_sample(up, store, folder, take_down):
    corpus = under("a", write_corpus(folder / "a", 30)) | under("b", write_corpus(folder / "b", 9))
    flags = ["--source", f"a={folder}/a", "--source", f"b={folder}/b", "--manifest", store.root / "job"]
    output_of("index", *flags)
    flags += ["--readers", 2, "--epoch-samples", 16, "--mix", "a=3,b=1", "--mix", "a=1,b=1@2ep"]
    job, gone = up(1, *flags, "--transport", "peers", corpus=folder), set(list(corpus)[::3])
    planned = [job.epoch(epoch)["w0"].keys[:] for epoch in range(4)]
    take_down(store.root / "job", gone)
    for each in [job, up(1, *flags, "--job", "branch", corpus=folder)]:
        for epoch in range(3):
            assert each.epoch(epoch)["w0"].keys[:] == [key for key in planned[epoch] if key not in gone]


def test_a_private_job_heeds_those_of_the_manifest_that_it_copies(folder, samples, path, take_down):
    keys, flags = list(samples), ["--manifest", path, "--readers", "2"]
    take_down(path, keys[:2])
    dataset = Dataset(corpus=folder, flags=flags, tail="uneven", transform=lambda key, _: key)
    for epoch in range(2):
        dataset.set_epoch(epoch)
        assert set(DataLoader(dataset, batch_size=None)) == set(keys[2 + epoch :])
        take_down(path, keys[:3])
    assert not list(path.parent.glob("*.reached-*"))
