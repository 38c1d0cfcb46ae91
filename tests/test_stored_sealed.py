"""The seals that earlier versions made still hold. If one of these fails, mend the code, and not the archive.

stored_sealed.py made the archive, and says what is in it.
"""

import json
import shutil

import pytest
import xxhash

from cluster import Process, wait_until
from etcd_server import Etcd
from stored_sealed import JOBS, MEMBERS, ask, job_in
from stored_state import EPOCH, keys_of, moved_from, unpack


@pytest.fixture(params=JOBS)
def kind(request):
    return request.param


@pytest.fixture(params=["0.4.0", "0.5.0", "0.6.0"])
def saved(request, tmp_path, kind, monkeypatch):
    saved = unpack(f"{request.param}-sealed", tmp_path)[kind]
    if kind == "readers":
        monkeypatch.setenv("RESHUFFLE_MOVED_FROM", moved_from(tmp_path / kind)[1])
    return saved


def assert_goes_on(job, saved):
    assert keys_of(job.epoch(EPOCH, MEMBERS)) == saved["slices"]
    status = json.loads(ask(job, "status", "--json"))
    assert (status["members"], status["evicted"]) == (MEMBERS, ["w3"])


def edit_headers(folder, old, new):
    """Changes every worker's record as a holder of its disk could, with a checksum to match."""
    line = b"reshuffle store 2\n"
    for header in folder.glob("workers/*/reshuffle.header"):
        fields = header.read_bytes()[len(line) + 8 :].replace(old, new)
        header.write_bytes(line + xxhash.xxh3_64_intdigest(fields, 2).to_bytes(8, "little") + fields)


def test_a_blank_master_takes_a_sealed_record_from_the_workers_disks(tmp_path, kind, saved):
    for _ in ("as the earlier version stored it", "as this one has"):
        shutil.rmtree(tmp_path / kind / "masters")
        with job_in(tmp_path, kind) as job:
            assert_goes_on(job, saved)


def test_an_earlier_seal_outlasts_an_upgrade_that_stops_before_its_first_ballot(tmp_path, kind, saved):
    """A worker rewrites its copy in the new format as it starts, and only a ballot replaces the seal."""
    headers = [tmp_path / kind / "workers" / name / "reshuffle.header" for name in MEMBERS]
    for name, header in zip(MEMBERS, headers, strict=True):
        flags = ["--name", name, "--dir", header.parent, "--credentials", tmp_path / "keys"]
        with Process(["reshuffle", "worker", "--master", "127.0.0.1:1", *flags]):
            wait_until(lambda it=header: b"earlier_voters" in it.read_bytes(), "it has rewritten its copy")
    for folder in ("masters", "workers/w3", "workers/w4"):
        shutil.rmtree(tmp_path / kind / folder)
    with job_in(tmp_path, kind) as job:
        assert_goes_on(job, saved)


def test_a_blank_master_refuses_an_earlier_record_that_was_changed_under_its_seal(tmp_path, kind, saved):
    for folder in ("masters", "workers/w3", "workers/w4"):
        shutil.rmtree(tmp_path / kind / folder)
    for length in (b"\x02", b"\xa2"):  # a name's length in postcard, and in MessagePack
        edit_headers(tmp_path / kind, length + b"w4", length + b"w9")
    readers = ["--readers", 6, "--manifest", "kept/job"] if kind == "readers" else []
    argv = ["reshuffle", "up", "--corpus", "corpus", "--dir", kind, "--workers", 5, "--job", kind, *readers]
    log = tmp_path / "up.log"
    with log.open("w") as errors, Process([*argv, "--credentials", "keys"], cwd=tmp_path, stderr=errors):
        wait_until(lambda: "has no seal of these credentials" in log.read_text(), "it refuses the record")


def test_a_master_takes_an_earlier_record_from_etcd_and_stores_it_anew(tmp_path, kind, saved):
    etcd = Etcd(tmp_path / "etcd")
    try:
        for key, value in saved["etcd"].items():
            etcd.ctl("put", key, value)
        for _ in ("as the earlier version stored it", "as this one has"):
            shutil.rmtree(tmp_path / kind / "masters")
            with job_in(tmp_path, kind, "--etcd", etcd.url) as job:
                assert_goes_on(job, saved)
                # Only etcd has the figures of past epochs.
                assert json.loads(ask(job, "status", "--json"))["epochs"][0]["epoch"] == 0
            assert json.loads(etcd.value("/record/job"))["version"] == 6
    finally:
        etcd.kill()
