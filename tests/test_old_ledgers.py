"""A master's record of 0.1.0 has no checksum, and may hold no job at all. The workers' copies decide."""

import json
import shutil

import pytest

from cluster import Cluster, run_reshuffle, wait_until
from stored_state import EPOCH, WORKERS, keys_of, unpack


@pytest.fixture
def assert_resumes_after(tmp_path):
    def check(edit):
        saved = unpack("0.1.0", tmp_path)
        (ledger,) = (tmp_path / "up").rglob("job.json")
        record = json.loads(ledger.read_text())
        edit(record)
        ledger.write_text(json.dumps(record))
        with Cluster(tmp_path / "corpus", tmp_path / "up", WORKERS, "--seed", 7) as cluster:
            assert keys_of(cluster.epoch(EPOCH)) == saved["up"]["slices"]
            assert cluster.status()["released_members"] == cluster.workers

    return check


def test_a_flipped_bit_in_a_record_of_0_1_0_changes_no_slice(assert_resumes_after):
    def flip(record):
        record["state"]["release"]["members"][0] = "v0"

    assert_resumes_after(flip)


def test_a_master_of_0_1_0_that_only_stood_by_takes_the_job_from_the_workers(assert_resumes_after):
    def make_idle(record):
        record.update(term=2, epochs=[])
        record["state"]["release"] = None
        record["state"]["roster"].update(run=12345, version=1)

    assert_resumes_after(make_idle)


def test_damage_in_a_record_of_0_1_0_is_not_believed_though_no_worker_has_a_copy(tmp_path):
    saved = unpack("0.1.0", tmp_path)["up"]["slices"]
    record = json.loads((ledger := tmp_path / "up/masters/m0/job.json").read_text())
    record["state"]["release"]["members"][0] = "v0"
    ledger.write_text(json.dumps(record))
    shutil.rmtree(tmp_path / "up/workers")
    with Cluster(tmp_path / "corpus", tmp_path / "up", WORKERS, "--seed", 7) as job:
        wait_until(lambda: all(job.worker_status(it).get("presence") == "live" for it in saved), "all are up")
        for name, keys in saved.items():
            done = run_reshuffle("slice", job.run, "--worker", name, "--epoch", EPOCH)
            assert done.returncode or list(map(json.loads, done.stdout.splitlines())) == keys
