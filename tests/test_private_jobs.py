"""`Dataset(corpus=...)` runs a job of its own, which touches no other and leaves nothing behind."""

import contextlib
import copy
import gc
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import torch.distributed as dist
from torch.testing._internal.distributed.fake_pg import FakeStore
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, assert_whole, await_end, family, output_of, run_group, wait_until
from reshuffle import _private_job
from reshuffle.torch import Dataset, EpochLoader

pytestmark = pytest.mark.usefixtures("folder")


@pytest.fixture
def temporary(tmp_path, monkeypatch):
    """The folder for temporary files. Its name is too long for a socket's address."""
    (path := tmp_path / ("temporary " * 12)).mkdir()
    monkeypatch.setenv("TMPDIR", str(path))
    monkeypatch.setattr(tempfile, "tempdir", str(path))
    return path


def left_in(temporary):
    return list(temporary.glob("reshuffle*"))


def private(tmp_path, *flags, **options):
    return Dataset(corpus=tmp_path / "corpus", flags=flags, tail="pad", timeout=PATIENCE_S, **options)


@pytest.mark.parametrize("context", [None, "fork", "spawn"])
def test_it_trains_and_ends_with_the_dataset(tmp_path, corpus, context):
    before, dataset = set(family(os.getpid())), private(tmp_path)
    started, folder = set(family(os.getpid())) - before, dataset._socket.split("/job/")[0]
    options = {"num_workers": 2, "multiprocessing_context": context} if context else {}
    loader, orders = EpochLoader(DataLoader(dataset, 8, collate_fn=list, **options)), []
    for epoch in range(2):
        loader.set_epoch(epoch)
        orders.append([pair for batch in loader for pair in batch])
        assert sorted(orders[-1]) == sorted(corpus.items())
    assert orders[0] != orders[1]
    del dataset, loader
    gc.collect()
    await_end(list(started))
    assert not os.path.exists(folder)
    assert not (tmp_path / "cache").exists()


def test_a_worker_that_is_killed_is_started_again(tmp_path, corpus, monkeypatch):
    monkeypatch.setattr(_private_job, "show_log_line", (lines := []).append)
    before, dataset = set(family(os.getpid())), private(tmp_path)
    wait_until(lambda: any(it.startswith("up: ") for it in lines), "the job is up")
    dataset.set_epoch(0)
    started = set(family(os.getpid())) - before
    (worker,) = (it for it in started if Path(f"/proc/{it}/cmdline").read_text().split("\0")[1] == "worker")
    worker.send_signal(signal.SIGKILL)
    await_end([worker])
    dataset.set_epoch(1)
    assert sorted(dataset) == sorted(corpus.items())


def test_a_mixture_has_the_global_batches_that_show_prints(tmp_path, corpus, temporary):
    sources = {name: tmp_path / "corpus" / name for name in ("class1", "class2")}
    flags = ["--readers", "4", "--repeat", "class1=2"]
    dataset = Dataset(corpus=sources, flags=flags, tail="drop", transform=lambda key, _: key)
    batches = DataLoader(dataset, batch_sampler=dataset.batch_sampler(8), collate_fn=list)
    dataset.set_epoch(0)
    typed = [f"--source={name}={place}" for name, place in sources.items()]
    shown = output_of("show", *typed, *flags, "--global-batch", 8, "--epoch", 0, "--step", 2)
    assert list(batches)[2] == [json.loads(line)["key"] for line in shown.splitlines()]


@pytest.mark.parametrize("ending", ["exit", "kill", "kill group", "interrupt group", "terminate all"])
def test_nothing_is_left_when_the_program_ends(corpus, temporary, processes, ending):
    script = """if True:
        import sys
        from torch.utils.data import DataLoader
        from reshuffle.torch import Dataset
        dataset = Dataset(corpus="corpus", tail="pad")
        dataset.set_epoch(0)
        loader = DataLoader(dataset, 4, num_workers=1, collate_fn=list, persistent_workers=True)
        print(len(list(loader)), flush=True)
        sys.stdin.readline()"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "start_new_session": True}
    # A suite that runs as a background job ignores SIGINT, and the program would inherit that.
    program = processes.start("program", ["env", "--default-signal", sys.executable, "-c", script], **pipes)
    assert int(program.stdout.readline()) == 26
    everyone = family(program.pid)
    assert len(everyone) > 5
    assert left_in(temporary)
    {
        "exit": program.stdin.close,
        "kill": program.kill,
        "kill group": lambda: os.killpg(program.pid, signal.SIGKILL),
        "interrupt group": lambda: os.killpg(program.pid, signal.SIGINT),
        "terminate all": lambda: program.signal_family(signal.SIGTERM),
    }[ending]()
    await_end(everyone)
    assert not left_in(temporary)


def run_script(script):
    whole = f"from reshuffle._private_job import PrivateJob\nif True:{script}"
    return subprocess.run([sys.executable, "-c", whole], capture_output=True, text=True, timeout=PATIENCE_S)


def test_nothing_is_left_when_the_program_is_killed_as_its_job_starts(tmp_path, corpus, temporary):
    done = run_script(f"""
        import os, time
        for turn in range(40):
            if not (pid := os.fork()):
                job = PrivateJob({str(tmp_path / "corpus")!r}, [])
                time.sleep(60)
                os._exit(0)
            time.sleep(turn * turn / 100_000)
            os.kill(pid, 9)
            os.waitpid(pid, 0)""")
    assert done.returncode == 0, done.stderr

    def running():
        """The processes whose command lines name a folder of this test's jobs."""
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if bytes(temporary) in path.read_bytes():
                    yield int(path.parent.name)

    try:
        wait_until(lambda: not any(running()) and not left_in(temporary), "every job has gone")
    finally:
        for pid in running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def test_a_job_that_is_stopped_at_once_reports_no_error(tmp_path, corpus, temporary):
    done = run_script(f"""
        for _ in range(5):
            PrivateJob({str(tmp_path / "corpus")!r}, []).stop()""")
    assert done.returncode == 0
    assert "error" not in done.stderr
    assert not left_in(temporary)


@pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
def test_it_needs_no_standard_error(tmp_path, corpus, monkeypatch):
    monkeypatch.setattr(sys, "stderr", None)
    dataset = private(tmp_path)
    dataset.set_epoch(0)
    assert dict(iter(dataset)) == corpus
    with pytest.raises(reshuffle.Error, match="--typo"):
        private(tmp_path, "--typo")


def test_it_leaves_alone_a_running_job_with_the_same_flags(up, tmp_path, corpus, monkeypatch):
    (tmp_path / "kept").mkdir()
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "kept/manifest")
    flags = [
        "--job",
        "ours",
        "--readers",
        4,
        "--manifest",
        tmp_path / "kept/manifest",
        "--transport",
        "peers",
    ]
    job = up(1, *flags)
    job.epoch(0)

    def kept():
        return {path: path.read_bytes() for path in (tmp_path / "kept").iterdir()}

    wait_until(
        lambda: [it.read_text() for it in (tmp_path / "kept").glob("*.reached-" + "?" * 16)] == ["1\n"],
        "it has noted its epoch",
    )
    before = kept()
    with monkeypatch.context() as patch:
        for name, value in {"DIR": job.run, "ETCD": "http://127.0.0.1:1", "SEED": 3, "PORT": 1}.items():
            patch.setenv(f"RESHUFFLE_{name}", str(value))
        datasets = [private(tmp_path, *flags) for _ in range(2)]
    for dataset, epoch in zip(datasets, (7, 1), strict=True):
        dataset.set_epoch(epoch)
    assert kept() == before
    assert job.status()["epoch"] == 0
    assert_whole(parts := job.epoch(1), corpus)
    assert list(datasets[1].part.keys) == list(parts["w0"].keys)


def test_a_copy_keeps_the_job_alive(tmp_path, corpus):
    dataset = copy.deepcopy(private(tmp_path))
    gc.collect()
    dataset.set_epoch(0)
    assert dict(iter(dataset)) == corpus


def test_what_is_refused_leaves_nothing(tmp_path, corpus, temporary, monkeypatch):
    before = set(family(os.getpid()))
    for flags, kind, word in [
        (["--etcd=http://127.0.0.1:1"], ValueError, "--etcd"),
        (["--port", "7400"], ValueError, "--port"),
        (["--dir", tmp_path], ValueError, "--dir"),
        (["--transport", "multicast"], ValueError, "multicast"),
        (["--manifest", "s3://bucket/job"], ValueError, "download"),
        (["--manifest", tmp_path / "absent"], FileNotFoundError, "absent"),
        (["--typo"], reshuffle.Error, "--typo"),
        (["--exclude", "typo"], reshuffle.Error, "matches nothing"),
    ]:
        with pytest.raises(kind, match=word):
            private(tmp_path, *flags)
    with pytest.raises(reshuffle.Error, match="2 ranks"):
        private(tmp_path, local=(0, 2))
    with pytest.raises(ValueError, match="not both"):
        private(tmp_path, socket="worker.sock")
    for name, value, word in [
        ("RESHUFFLE_SOCKET", "worker.sock", "has a job"),
        ("WORLD_SIZE", "2", "2 ranks"),
    ]:
        with monkeypatch.context() as patch:
            patch.setenv(name, value)
            with pytest.raises(reshuffle.Error, match=word):
                private(tmp_path)
    assert not left_in(temporary)
    assert set(family(os.getpid())) <= before


def refuses_its_group(_rank, corpus):
    with pytest.raises(reshuffle.Error, match="2 ranks"):
        Dataset(corpus=corpus, tail="pad")


def test_a_process_group_of_several_ranks_is_refused(tmp_path, corpus):
    run_group(tmp_path, refuses_its_group, [tmp_path / "corpus"] * 2)


def test_a_group_that_comes_after_the_dataset_is_refused_too(tmp_path, corpus):
    dataset = private(tmp_path)
    dist.init_process_group("fake", store=FakeStore(), rank=0, world_size=2)
    try:
        with pytest.raises(reshuffle.Error, match="2 ranks"):
            EpochLoader(DataLoader(dataset, 4)).set_epoch(0)
        with pytest.raises(reshuffle.Error, match="rank"):
            dataset.set_epoch(0)
    finally:
        dist.destroy_process_group()
