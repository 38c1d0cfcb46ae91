"""A job keeps its samples, its id and its disks while its corpus grows."""

import json
import shutil
import subprocess

import pytest

from cluster import Cluster, assert_whole
from launches import assert_refused_by_all, finish, train
from stored_state import keys_on
from test_bad_input import assert_refused
from test_selection import indexed, write_files
from web_store import serving


def trained(machines, corpus, epoch=0):
    """Trains to the end. Returns the job, its slices, and what the head has said."""
    train(machines, epoch, corpus)
    slices = keys_on(machines, epoch)
    finish(machines)
    log = machines[0].log.read_text()
    assert "replacing" not in log
    return (json.loads((machines[0].dir / "run-0/launch.json").read_text())["job"], slices), log


@pytest.fixture
def url(folder):
    """Of a manifest that nobody has written yet, which will be `folder/job`."""
    with serving(folder) as server:
        yield f"{server.url}/job"


def test_run_keeps_a_job_whose_new_files_are_excluded(site, corpus, tmp_path):
    job, _ = trained(site.launch("ab"), corpus)
    write_files(tmp_path / "corpus", "new.bin newer.bin")
    assert_refused_by_all(site.launch("ab", command=["true"]), "new.bin was added")
    assert_refused_by_all(site.launch("ab", "--exclude=new.bin", command=["true"]), "newer.bin was added")
    assert_refused_by_all(
        site.launch("ab", "--exclude=new*", "--exclude=typo", command=["true"]), "matches nothing"
    )
    for flags in (["--exclude=new*"], ["--exclude=new.bin", "--exclude=newer.bin", "--format=files"]):
        assert trained(site.launch("ab", *flags), corpus)[0] == job
    shutil.rmtree(tmp_path / "cache")
    assert_refused_by_all(site.launch("ab", command=["true"]), "new.bin was added")


def test_up_keeps_a_job_under_flags_that_select_the_same_samples(up, folder):
    write_files(folder, "a.jsonl b.jsonl old.jsonl val.jsonl")
    first = ["--exclude=old.jsonl", "--validation=val.jsonl"]
    cluster = up(1, *first, corpus=folder)
    job = cluster.epoch(0)["w0"].job
    cluster.stop()
    write_files(folder, "new.jsonl")
    for flags in (
        [*first, "--exclude=new.jsonl"],
        ["--exclude={old,new}.*", "--validation=v*", "--format=jsonl"],
    ):
        with Cluster(folder, cluster.run, 1, *flags) as resumed:
            assert resumed.epoch(1)["w0"].job == job
    assert len(list(cluster.run.glob("staged/*"))) == 1

    line = ["up", "--dir", cluster.run, "--corpus", folder, "--workers", 1, "--exclude=new.jsonl"]
    for others in ("--exclude=b.jsonl", "--validation=b.jsonl", "--format=files", "--columns=other"):
        assert_refused([*line, *first, others], "belongs to a job with")
    assert_refused([*line, "--validation=val.jsonl"], "belongs to a job with")


def test_a_manifest_at_a_url_holds_a_job_on_machines_that_are_all_new(site, corpus, tmp_path, url, folder):
    flags = ("--manifest", url, "--senders", 2)
    indexed(tmp_path / "corpus", "--manifest", url)
    job, log = trained(site.launch("ab", *flags), corpus)
    assert " new " not in log
    written = (folder / "job").stat().st_mtime_ns
    shutil.rmtree(tmp_path / "cache")
    # A new job would be refused for each of these.
    write_files(tmp_path / "corpus", "half.parquet val/0.bin")
    (tmp_path / "corpus/link").symlink_to("nowhere")
    same_job, log = trained(site.launch("cd", *flags), corpus)
    assert same_job == job
    assert "2 files are new" in log
    assert (folder / "job").stat().st_mtime_ns == written

    own = tmp_path / "corpus" / min(corpus)
    own.write_bytes(bytes(own.stat().st_size))
    assert_refused_by_all(site.launch("cd", *flags, command=["true"]), f"{min(corpus)} changed")
    own.unlink()
    assert_refused_by_all(site.launch("ef", *flags, command=["true"]), f"{min(corpus)} went missing")


def test_a_stored_job_is_pinned_by_a_url_that_is_given_only_later(site, corpus, tmp_path, url, folder):
    job, _ = trained(machines := site.launch("a"), corpus)
    shutil.copy(machines[0].dir / "run-0/manifest", folder / "job")
    write_files(tmp_path / "corpus", "new.bin")
    for host in "ab":
        same_job, log = trained(site.launch(host, "--manifest", url), corpus)
        assert same_job == job
        assert "1 file is new" in log


def test_index_writes_a_url_and_up_senders_and_slice_read_it(up, corpus, tmp_path, url):
    for _ in range(2):
        assert indexed(tmp_path / "corpus", "--manifest", url)[0] == len(corpus)
    write_files(tmp_path / "corpus", "new.bin")
    cluster = up(2, "--manifest", url, "--scheme", "uncoded", "--spare", 0)
    assert_whole(cluster.epoch(0), corpus)
    assert "1 file is new" in cluster.log.read_text()
    cluster.kill("s0")
    argv = cluster.nodes["s0"]["argv"]
    argv[argv.index("--manifest") + 1] = url
    cluster.restart("s0")
    assert_whole(parts := cluster.epoch(5), corpus)
    printed = cluster.command("slice", "--epoch", 5, "--worker", "w0", "--manifest", url)
    assert list(map(json.loads, printed.splitlines())) == list(parts["w0"].keys)


@pytest.mark.parametrize("moment", ["PUT", "POST"])
def test_a_manifest_that_goes_in_parts_does_not_replace_one_that_came_meanwhile(folder, monkeypatch, moment):
    write_files(folder, "first/a.jsonl bucket/notes")
    indexed(folder / "first", "--manifest", folder / "rival")
    (folder / "a.bin").write_bytes(bytes(2 * 700_000))
    stored, replaced = folder / "bucket/manifest", []

    def upload_in_parts(request):
        if request.command == "POST" and "uploadId" not in request.path:
            return 200, b"<Result><UploadId>1</UploadId></Result>"
        if request.command == moment:
            shutil.copy(folder / "rival", stored)
        if request.command == "POST":
            replaced.append(request.headers["If-None-Match"] != "*")
            return 412, b""
        return request.command == "PUT" and (200, b"", {"ETag": '"1"'})

    with serving(folder) as server:
        server.interfere = upload_in_parts
        monkeypatch.setenv("AWS_ENDPOINT_URL", server.url)
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        index = ["index", folder / "a.bin", "--format", "tokens", "--window", 1, "--token-bytes", 2]
        argv = ["reshuffle", *map(str, index), "--manifest", "s3://bucket/manifest"]
        assert "other samples" in subprocess.run(argv, capture_output=True, text=True).stderr
    assert replaced == [False] * (moment == "POST")


def test_a_url_that_cannot_hold_a_manifest_is_refused(corpus, tmp_path, folder):
    write_files(folder, "notes")
    with serving(folder) as server:
        index = ["index", tmp_path / "corpus", "--manifest"]
        assert_refused([*index, f"{server.url}/notes"], f"{server.url}/notes", "not a manifest")
        assert_refused([*index, server.url], "name a file")
        assert_refused(["index", f"{server.url}/a", "--manifest", f"{server.url}/a/job"], "inside the corpus")
        server.interfere = lambda request: request.command == "PUT" and (403, b"")
        assert_refused([*index, f"{server.url}/job"], "cannot be written: 403")
    assert (folder / "notes").read_text() == '{"id": 12}\n '
