"""What a user may expect, and a stated limit denies. Each test is one of the known issues."""

import json
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest

import reshuffle
from cluster import describe_copy, output_of, run_group, run_reshuffle, wait_until, write_corpus
from open_bugs import bug_shows
from test_bad_files import captioned, stopped_at, tar_of
from test_drops_in_an_epoch import Cuttable
from test_launch import evicting_launch, train
from test_two_masters import slices_within, status_of


@pytest.fixture
def changing(up, corpus, tmp_path, monkeypatch):
    """A job whose corpus may change, in its first epoch."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    cluster = up(2, "--job", "a", "--readers", 4, "--manifest", tmp_path / "manifest")
    cluster.epoch(0)
    return cluster


def drop(cluster, key):
    (keys := cluster.run.with_suffix(".keys")).write_text(key)
    cluster.command("corpus", "drop", "--keys", keys)


def test_no_epoch_is_released_again_after_everything_was_put_back_together(up, tmp_path):
    cluster, pair = up(3), ["w0", "w1"]
    folders = {
        Path(cluster.nodes[name]["dir"]): tmp_path / f"{name}.old" for name in ("m0", *cluster.workers)
    }
    cluster.epoch(0)
    for name in cluster.nodes:
        cluster.kill(name)
    for folder, backup in folders.items():
        shutil.copytree(folder, backup, ignore=shutil.ignore_patterns("*.sock"))
    for name in cluster.nodes:
        cluster.restart(name)
    wait_until(lambda: status_of(cluster, "m0").get("leads"), "the job goes on")
    cluster.command("members", "remove", "w2")
    first = cluster.epoch(1, pair)["w0"].members

    for name in cluster.nodes:
        cluster.kill(name)
    for folder, backup in folders.items():
        shutil.rmtree(folder)
        backup.rename(folder)
    for name in cluster.nodes:
        cluster.restart(name)
    with bug_shows():
        assert all(part.members == first for part in slices_within(cluster, 1, cluster.workers, 60) if part)


def test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_on_new_machines(network, corpus):
    left = evicting_launch(network, corpus, "abc", "elastic")
    left.pop("c").cut_power()
    train(network.launch("de"), 1, corpus)
    for machine in left.values():
        machine.tell(1)
    wait_until(lambda: left["a"].process.poll() or left["a"].status()["epoch"], "it ends or goes on")
    with bug_shows():
        assert left["a"].status()["epoch"] == 0


def test_a_download_that_stopped_within_its_last_record_is_refused(folder):
    for name in ["a.jpg", "b.jpg"]:
        (folder / name).write_bytes(b"x" * 512)
    subprocess.run(["tar", "-cf", "0.tar", "--remove-files", "a.jpg", "b.jpg"], cwd=folder, check=True)
    whole = (folder / "0.tar").read_bytes()
    (folder / "0.tar").write_bytes(whole[:1024].ljust(len(whole), b"\0"))
    with bug_shows():
        assert run_reshuffle("index", folder).returncode == 2


def test_a_download_that_stopped_before_its_last_caption_is_refused(folder):
    shard = tar_of(captioned(20))
    (folder / "0.tar").write_bytes(shard)
    (folder / "1.tar").write_bytes(stopped_at(shard, shard.rindex(b"19.txt")))
    with bug_shows():
        assert run_reshuffle("index", folder).returncode == 2


def test_no_holder_of_the_workers_key_takes_the_name_of_a_worker_that_stays_down(up, tmp_path):
    cluster = up(3)
    cluster.epoch(0)
    cluster.kill("w2")
    describe_copy(cluster, "w2", "other", name="w2", dir=tmp_path / "other")
    cluster.nodes["other"]["socket"] = tmp_path / "other/worker.sock"
    cluster.restart("other")
    with bug_shows():
        assert not any(slices_within(cluster, 1, ["w0", "w1", "other"], 90))


def test_a_manifest_does_not_keep_the_key_of_a_dropped_sample(changing, tmp_path):
    drop(changing, "class0/0.bin")
    for epoch in (1, 2, 3):
        changing.epoch(epoch)
    with bug_shows():
        assert b"class0/0.bin" not in (tmp_path / "manifest").read_bytes()


def test_a_dropped_file_can_be_corrected_and_added_under_its_own_name(changing, tmp_path):
    write_corpus(tmp_path / "news", 8)
    changing.command("corpus", "add", f"news={tmp_path / 'news'}")
    drop(changing, "news/class0/0.bin")
    (tmp_path / "news/class0/0.bin").write_bytes(b"corrected")
    added = json.loads(changing.command("corpus", "add", f"news={tmp_path / 'news'}", "--json"))
    with bug_shows():
        assert any(b"corrected" in list(part) for part in changing.epoch(added["from_epoch"]).values())


def test_with_readers_a_restarted_trainer_gets_its_epoch_while_no_master_answers(changing):
    changing.kill("m0")
    trainer = "import reshuffle, sys; reshuffle.connect(sys.argv[1]).epoch(0, timeout=10)"
    with bug_shows():
        assert subprocess.run([sys.executable, "-c", trainer, changing.socket("w0")]).returncode == 0


def test_with_etcd_a_job_outlives_a_power_cut_that_a_standby_does_not(up, etcd):
    cluster = up(3, "--masters", 2, "--etcd", etcd.url)
    cluster.epoch(0)
    for name in cluster.nodes:
        cluster.signal(name, signal.SIGSTOP)
    for name in cluster.nodes:
        cluster.kill(name)
    for name in set(cluster.nodes) - {"m1"}:
        cluster.restart(name)
    with bug_shows():
        assert all(slices_within(cluster, 1, cluster.workers, 20))


def test_a_job_with_no_spare_takes_short_rows_under_a_long_path_in_capitals(up, folder):
    (folder / f"{'K' * 100}.jsonl").write_text("".join(f'{{"x": "{n:0200}"}}\n' for n in range(80_000)))
    cluster = up(2, "--spare", 0, corpus=folder)
    with bug_shows():
        assert all(slices_within(cluster, 0, cluster.workers, 20)), cluster.log.read_text()


def count_samples(rank, socket):
    from reshuffle.torch import Dataset

    try:
        (dataset := Dataset(socket, tail="pad")).set_epoch(0)
    except reshuffle.Error:
        return
    Path(socket).with_name(f"rank{rank}").write_text(str(len(dataset)))


def test_padding_serves_machines_with_unequal_numbers_of_ranks(up, corpus, tmp_path):
    cluster = up(2)
    run_group(tmp_path, count_samples, [cluster.socket(name) for name in ("w0", "w1", "w1")])
    samples = sum(int(count.read_text()) for count in cluster.run.rglob("rank?"))
    with bug_shows():
        assert len(corpus) <= samples <= len(corpus) + 3


def test_new_machines_keep_a_jobs_default_scheme_under_another_transport(up):
    jobs = [up(3, "--job", "a", "--transport", it) for it in ["relay", "peers"]]
    first, second = (list(job.epoch(2)["w0"].keys) for job in jobs)
    with bug_shows():
        assert first == second


def test_a_removal_outlives_every_copy_of_the_record(up):
    first = up(3, "--job", "a")
    first.epoch(0)
    first.command("members", "remove", "w2")
    with bug_shows():
        assert "w2" not in up(3, "--job", "a").epoch(1)["w0"].members


def test_a_process_that_asks_again_gets_no_dropped_sample_though_no_master_answers(up):
    job = up(3, "--readers", 9)
    argv = job.nodes["w0"]["argv"]
    at = argv.index("--master") + 1
    with closing(Cuttable(("127.0.0.1", 0), tuple(argv[at].split(":")))) as line:
        job.kill("w0")
        argv[at] = line.address
        job.restart("w0")
        key = job.epoch(0)["w0"].keys[0]
        line.is_cut = True
        wait_until(lambda: job.worker_status("w0")["presence"] != "live", "it is cut off")
        drop(job, key)
        with bug_shows():
            assert key not in job.epoch(0, ["w0"])["w0"].keys


@pytest.mark.slow
def test_indexing_takes_no_more_memory_for_more_loose_files(folder):
    peaks = []
    for numbers in (range(20_000), range(20_000, 120_000)):
        for number in numbers:
            (folder / f"{number}.txt").touch()
        index = subprocess.Popen(["reshuffle", "index", folder, "--format", "files"])
        peak = 0
        while index.poll() is None:
            found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{index.pid}/status").read_text())
            peak = int(found[1]) * 1024 if found else peak
            time.sleep(0.01)
        peaks.append(peak)
    with bug_shows():
        assert (peaks[1] - peaks[0]) / 100_000 * 20_000_000 < 4e9
