"""`reshuffle show` prints the global batches that trainers get, with no node running."""

import contextlib
import fcntl
import json
import shutil
import sys
from itertools import chain

import pytest
from torch.utils.data import DataLoader

from cluster import PATIENCE_S, in_parallel, launch_port, output_of, run_reshuffle, wait_until, write_corpus
from reshuffle.torch import Dataset
from test_bad_input import assert_refused
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")

GLOBAL_BATCH = 12


def trained(cluster, epoch):
    """The keys of each global batch, over both machines."""

    def rank(worker):
        dataset = Dataset(
            cluster.socket(worker), tail="uneven", timeout=PATIENCE_S, transform=lambda key, _: key
        )
        loader = DataLoader(dataset, batch_sampler=dataset.batch_sampler(GLOBAL_BATCH), collate_fn=list)
        dataset.set_epoch(epoch)
        return list(loader)

    ranks = in_parallel(rank, cluster.workers)
    return [sorted(chain(*parts)) for parts in zip(*ranks, strict=True)]


def show(flags, epoch, steps):
    printed = output_of("show", *flags, "--global-batch", GLOBAL_BATCH, "--epoch", epoch, "--step", steps)
    return [json.loads(line) for line in printed.splitlines()]


def batches(lines, *, with_dropped=False):
    steps = sorted({line["step"] for line in lines})
    kept = [line for line in lines if with_dropped or not line["dropped"]]
    return [sorted(line["key"] for line in kept if line["step"] == step) for step in steps]


@pytest.fixture(params=["path", "url"])
def manifest(request, tmp_path):
    (kept := tmp_path / "kept").mkdir()
    with serving(kept) as server:
        yield f"{kept if request.param == 'path' else server.url}/manifest"


@pytest.mark.parametrize(
    "more",
    [
        ("--rounds", 3, "--job", "ours"),
        ("--transport", "peers", "--seed", 5, "--order-seed", 9, "--epoch-offset", 4),
    ],
)
def test_it_equals_a_running_job_through_a_drop_and_an_addition(up, tmp_path, folder, manifest, more):
    for name, samples in {"a": 101, "b": 38, "c": 47}.items():
        write_corpus(folder / name, samples, 200)
    sources = ["--source", f"a={folder}/a", "--source", f"b={folder}/b"]
    output_of("index", *sources, "--manifest", manifest)
    flags = [*sources, "--manifest", manifest, "--readers", 6, "--repeat", "b=2.5", *more]
    job = up(2, *flags, corpus=folder)
    epochs = [trained(job, 0)]
    gone = [epochs[0][1][0], epochs[0][4][-1], "c/class0/0.bin"]
    (tmp_path / "keys").write_text("\n".join(gone))
    job.command("corpus", "add", f"c={folder}/c")
    job.command("corpus", "drop", "--keys", tmp_path / "keys")
    epochs += [trained(job, epoch) for epoch in (1, 2)]
    job.stop()
    assert len(epochs[2]) > len(epochs[0])

    before = {path: path.stat().st_mtime_ns for path in tmp_path.glob("kept/*")}
    for epoch, real in enumerate(epochs):
        lines = show(flags, epoch, f"0:{len(real)}")
        assert batches(lines, with_dropped=epoch == 0) == real
        assert all(line["dropped"] == (line["key"] in gone) for line in lines)
        assert {line["reader"] for line in lines} == set(range(6))
        assert show(flags, epoch, 3) == [line for line in lines if line["step"] == 3]
        beyond = ["show", *flags, "--global-batch", GLOBAL_BATCH, "--epoch", epoch, "--step", len(real)]
        assert_refused(beyond, f"steps 0 to {len(real) - 1}")
    assert {line["key"] for line in lines if line["dropped"]} == set(gone)
    assert {path: path.stat().st_mtime_ns for path in tmp_path.glob("kept/*")} == before


def test_a_reader_is_on_the_worker_that_has_its_samples(up, tmp_path, corpus):
    job = up(6, "--readers", 6)
    lines = show(["--corpus", tmp_path / "corpus", "--readers", 6, "--transport", "relay"], 0, "0:9")
    by_reader = [[line["key"] for line in lines if line["reader"] == reader] for reader in range(6)]
    assert sorted(by_reader) == sorted(list(part.keys) for part in job.epoch(0).values())


def test_the_flags_of_a_launch_give_its_batches_before_it_has_run(tmp_path, corpus):
    flags = ["--corpus", tmp_path / "corpus", "--readers", 6]
    lines = show(flags, 0, "0:9")
    assert not (tmp_path / "cache/reshuffle/manifests").exists()
    script = "import json, reshuffle; print(json.dumps(list(reshuffle.connect().epoch(0).keys)))"
    place = ["--dir", tmp_path / "run", "--port", launch_port()]
    keys = json.loads(output_of("run", *flags, *place, "--", sys.executable, "-c", script))
    assert [line["key"] for line in lines] == keys
    assert show(flags, 0, "0:9") == lines


def first_step(tmp_path, *flags):
    return ["show", "--corpus", tmp_path / "corpus", *flags, "--global-batch", 12, "--epoch", 0, "--step", 0]


def await_notes(tmp_path, count):
    wait_until(lambda: len(list(tmp_path.rglob("manifest.reached-" + "?" * 16))) == count, "jobs are noted")


def test_it_shows_only_a_job_that_has_run_once_any_has(up, tmp_path, corpus):
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    flags = ["--manifest", tmp_path / "manifest", "--readers", 6]
    line = first_step(tmp_path, *flags)
    assert "no job with this --job and these flags" in run_reshuffle(*line).stderr
    keys = list(up(1, *flags).epoch(0)["w0"].keys)[:12]
    await_notes(tmp_path, 1)
    # The job keeps its scheme if it is resumed under another transport.
    for transport in ([], ["--transport", "relay"], ["--transport", "peers"]):
        done = run_reshuffle(*line, *transport)
        assert ([json.loads(it)["key"] for it in done.stdout.splitlines()], done.stderr) == (keys, "")
    for flag, value in {"--job": "typo", "--seed": 1, "--order-seed": 1, "--scheme": "uncoded"}.items():
        assert_refused([*line, flag, value], flag)
    unnoted = [*line, "--job", "could-not-write", "--transport", "relay"]
    assert_refused(unnoted, "may not write there, give --trust-flags")
    assert [json.loads(it)["key"] for it in output_of(*unnoted, "--trust-flags").splitlines()] == keys
    up(1, *flags, "--transport", "peers").epoch(0)
    await_notes(tmp_path, 2)
    for transport in ([], ["--transport", "peers"]):
        assert_refused([*line, *transport], "--scheme")
    assert output_of(*line, "--scheme", "grid") != output_of(*line, "--scheme", "uncoded")


def test_a_forgotten_order_is_refused_before_and_after_a_drop(up, tmp_path, corpus, manifest):
    output_of("index", tmp_path / "corpus", "--manifest", manifest)
    flags = ["--manifest", manifest, "--readers", 6, "--job", "ours"]
    line, seed, offset = first_step(tmp_path, *flags), ["--order-seed", 9], ["--epoch-offset", 2]
    job = up(1, *flags, *seed, *offset)
    job.epoch(0)
    await_notes(tmp_path, 1)
    if not manifest.startswith("http"):  # a web server gives no listing
        assert_refused([*line, *offset], "--order-seed")
    (tmp_path / "keys").write_text("class0/0.bin")
    job.command("corpus", "drop", "--keys", tmp_path / "keys")
    for given in ([], seed, offset):
        assert_refused([*line, *given], "--order-seed 9 --epoch-offset 2")
    assert run_reshuffle(*line, *seed, *offset).stderr == ""


@contextlib.contextmanager
def jobs_cache_is_locked_and_stays(tmp_path):
    def state():
        files = (it for it in (tmp_path / "cache").rglob("*") if "inspected" not in it.parts and it.is_file())
        return {it: it.stat().st_mtime_ns for it in files}

    with contextlib.ExitStack() as locks:
        for path in (before := state()):
            fcntl.flock(locks.enter_context(path.open()), fcntl.LOCK_EX)
        yield
    assert state() == before


def test_it_uses_no_lock_or_file_of_jobs_for_an_addition(up, tmp_path, corpus, manifest):
    output_of("index", tmp_path / "corpus", "--manifest", manifest)
    write_corpus(tmp_path / "more", 20, 100)
    job = up(1, *(flags := ["--manifest", manifest, "--readers", 6]))
    job.epoch(0)
    job.command("corpus", "add", f"more={tmp_path}/more")
    real = sorted(job.epoch(2)["w0"].keys)
    job.stop()
    shutil.rmtree(tmp_path / "cache")
    flags += ["--corpus", tmp_path / "corpus"]
    with jobs_cache_is_locked_and_stays(tmp_path):
        assert sorted(line["key"] for line in show(flags, 2, "0:11")) == real
        [added] = tmp_path.glob("kept/manifest.added-*")
        added.unlink()
        assert_refused(["show", *flags, "--global-batch", 12, "--epoch", 2, "--step", 0], added.name)


@pytest.mark.parametrize("is_indexed", [False, True])
def test_it_uses_no_lock_or_file_of_jobs_without_a_manifest(tmp_path, folder, is_indexed):
    for name in "ab":
        write_corpus(folder / name, 30, 100)
    for corpus in ([f"--corpus={folder}/a"], [f"--source={name}={folder}/{name}" for name in "ab"]):
        if is_indexed:
            output_of("index", *(word.removeprefix("--corpus=") for word in corpus))
        (folder / "a/class0/0.bin").touch()
        with jobs_cache_is_locked_and_stays(tmp_path):
            assert len(show([*corpus, "--readers", 6], 0, 0)) == GLOBAL_BATCH


@pytest.mark.parametrize(
    ("flags", "word"),
    [
        ("--readers 6 --global-batch 12 --step 0", "--epoch"),
        ("--global-batch 12 --epoch 0 --step 0", "--readers"),
        ("--readers 6 --global-batch 8 --epoch 0 --step 0", "multiple of the 6 readers"),
        ("--readers 6 --global-batch 0 --epoch 0 --step 0", "multiple of the 6 readers"),
        ("--readers 6 --global-batch 12 --epoch 0 --step 3:3", "7:9"),
        ("--readers 6 --global-batch 12 --epoch 0 --step -1", "7:9"),
        ("--readers 6 --global-batch 12 --epoch 0 --step 2:10", "steps 0 to 8"),
    ],
)
def test_mistakes_are_named(tmp_path, corpus, flags, word):
    done = run_reshuffle("show", "--corpus", tmp_path / "corpus", *flags.split())
    assert (done.returncode, done.stdout) == (2, "")
    assert word in done.stderr
