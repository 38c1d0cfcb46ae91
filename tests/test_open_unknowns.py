"""What a job cannot know, or does not look for. Each test is one of the known issues."""

# ruff: noqa: F811

import signal
import subprocess
import threading
from itertools import count, islice
from types import SimpleNamespace

import numpy as np
import pytest

import reshuffle
from cluster import PATIENCE_S, GaveUp, RigError, output_of, run_reshuffle, wait_until
from launches import run_an_epoch, train
from open_bugs import bug_shows
from poor_locks import answering_flock
from streams import open_stream
from test_bad_files import stopped_at, tar_of
from test_confirmed_changes import GONE, drop, keys_in, pinned, up_in  # noqa: F401
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder", "corpus")


@pytest.mark.parametrize("removal", ["drop", "takedown"])
def test_new_machines_miss_no_removal_though_the_files_beside_the_manifest_are_gone(
    tmp_path, pinned, removal
):
    with up_in(tmp_path, "first", "--job", "ours", *pinned) as job:
        job.epoch(0)
        if removal == "drop":
            drop(tmp_path, job.run, GONE).check_returncode()
    if removal == "takedown":
        (tmp_path / "keys").write_text(GONE)
        output_of("takedown", "--manifest", pinned[-1], "--keys", tmp_path / "keys", "--no-wait")
    with up_in(tmp_path, "second", "--job", "ours", *pinned) as job:
        assert GONE not in keys_in(job, 1)
    for file in (tmp_path / "kept").glob("job.*"):
        file.unlink()
    with up_in(tmp_path, "third", "--job", "ours", *pinned) as job:
        keys = keys_in(job, 1)
    with bug_shows():
        assert GONE not in keys


def test_credentials_that_read_only_the_manifest_and_its_first_witness_miss_no_drop(tmp_path, pinned):
    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job"
        with up_in(tmp_path, "first", "--job", "ours", *pinned) as job:
            drop(tmp_path, job.run, GONE).check_returncode()
        (tmp_path / "kept/job.made-0").touch()
        server.interfere = lambda it: it.path.partition("?")[0] not in ("/job", "/job.made-0") and (403, b"")
        with up_in(tmp_path, "second", "--job", "ours", *pinned) as job:
            keys = keys_in(job, 1)
    with bug_shows():
        assert GONE not in keys


def test_a_download_that_stopped_within_its_last_array_is_refused(folder):
    array = np.linspace(1, 2, 150, dtype=np.float32).tobytes()
    shard = tar_of({f"{number}.bin": array for number in range(4)})
    (folder / "0.tar").write_bytes(shard)
    (folder / "1.tar").write_bytes(stopped_at(shard, shard.rindex(array) + 300))
    with bug_shows():
        assert run_reshuffle("index", folder).returncode == 2


def test_a_marks_keys_have_a_sample_that_was_merged_in_place_into_any_object(up):
    def mix_up(pairs):
        for (first, _), (second, mark) in zip(pairs, pairs, strict=False):
            second.keys.insert(0, *first.keys)
            yield second, mark

    stream = open_stream(up(1).socket("w0"), mix_up, transform=lambda key, _: SimpleNamespace(keys=[key]))
    item, mark = next(stream.marked())
    assert len(item.keys) == 2
    with bug_shows():
        assert mark.keys == item.keys


def test_a_stage_may_drop_a_constant_for_some_samples_and_yield_it_for_others(up):
    def drop_or_blank_out(pairs):
        for number, (item, mark) in enumerate(pairs):
            if item is not blank:
                yield blank if number == 5 else item, mark

    blank, numbers = np.zeros(4), count()
    stream = open_stream(
        up(1).socket("w0"),
        drop_or_blank_out,
        transform=lambda *_: blank if next(numbers) == 2 else np.ones(4),
    )
    with bug_shows(reshuffle.Error, saying="reorder"):
        list(islice(stream, 100))


def test_with_no_etcd_new_machines_take_the_names_of_a_job_that_has_shrunk(site, corpus):
    run_an_epoch(site, corpus, "abc")
    assert run_an_epoch(site, corpus, "ac")[0] == ["w0", "w2"]
    names, _ = run_an_epoch(site, corpus, "de")
    with bug_shows():
        assert names == ["w0", "w2"]


@pytest.mark.slow
def test_a_machine_whose_command_hangs_is_evicted_once_the_others_go_on_without_it(site, corpus):
    flags = ("--machines", "2:3", "--head", "127.0.0.1", "--evict-after", "10s")
    machines = [site.start(host, *flags, "--machine-rank", rank) for rank, host in enumerate("abc")]
    names = train(machines, 0, corpus)
    for machine in machines[:2]:
        machine.tell(f"1 {names[0]} {names[1]}")
    with bug_shows(GaveUp):
        machines[0].answer(25)


@pytest.mark.slow
def test_two_jobs_on_one_head_may_take_the_default_port_and_the_next_free_one(network, corpus):
    train(network.launch("ab", "--job", "first", RESHUFFLE_PORT=7400), 0, corpus)
    second = network.launch("ab", "--job", "second", "--launch-timeout", "10s", RESHUFFLE_PORT=7402)
    with bug_shows(RigError, saying="7401"):
        train(second, 0, corpus)


@pytest.mark.slow
def test_with_no_locks_an_index_that_was_paused_ends_beside_its_successor(tmp_path, folder):
    def hold_the_last_file(request):
        if request.command == "GET" and request.path.endswith("3.jsonl") and not is_reading.is_set():
            is_reading.set()
            may_answer.wait(PATIENCE_S)

    def index():
        argv = ["reshuffle", "index", f"{server.url}/{{0..3}}.jsonl", "--manifest", tmp_path / "manifest"]
        return subprocess.Popen(argv, preexec_fn=answering_flock(0))

    for shard in range(4):
        (folder / f"{shard}.jsonl").write_text("".join(f'{{"id": [{shard}, {it}]}}\n' for it in range(200)))
    is_reading, may_answer = threading.Event(), threading.Event()
    with serving(folder) as server:
        server.interfere = hold_the_last_file
        with index() as paused:
            try:
                wait_until(is_reading.is_set, "it reads the corpus")
                paused.send_signal(signal.SIGSTOP)
                may_answer.set()
                assert index().wait(PATIENCE_S) == 0
            finally:
                paused.send_signal(signal.SIGCONT)
    with bug_shows():
        assert paused.returncode == 0
