"""A job's manifest outlasts damage, a power cut, other runs of `index`, and an upgrade."""

import fcntl
import shutil
import subprocess

from cluster import wait_until
from recipes import command
from test_job_identity import succeed, write_later
from test_job_names import nodes  # noqa: F401
from test_named_launch import go_on


def test_a_damaged_manifest_is_made_again_though_the_corpus_has_grown(site, corpus, tmp_path):
    go_on(site, corpus, "a", 0, "--job", "mine")
    write_later(tmp_path / "corpus/new", b"new")
    shutil.rmtree(tmp_path / "a/mine/worker")
    with (tmp_path / "a/mine/manifest").open("r+b") as manifest:
        manifest.seek(1024)
        manifest.write(bytes(1024))
    go_on(site, corpus, "a", 1, "--job", "mine")


NOTE_SYNCS = """
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    struct stat it;
    if (fstat(file, &it) == 0) dprintf(2, "synced %lu \\n", it.st_ino);
    return syscall(SYS_fsync, file);
}
"""


def test_run_syncs_the_manifest_that_it_keeps(site, corpus, tmp_path):
    compiler = ["cc", "-shared", "-fPIC", "-o", tmp_path / "syncs.so", "-xc", "-"]
    subprocess.run(compiler, input=NOTE_SYNCS, text=True, check=True)
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    machine = site.start("a", "--manifest", "manifest", command=["true"], LD_PRELOAD=tmp_path / "syncs.so")
    assert machine.exit_code() == 0
    assert f"synced {(tmp_path / 'a/run-0/manifest').stat().st_ino} " in machine.log.read_text()


def test_index_sets_aside_the_manifest_that_is_there_when_its_turn_comes(corpus, tmp_path):
    path, other = tmp_path / "manifest", tmp_path / "other"
    for made in (path, other):
        succeed("index", tmp_path / "corpus", "--manifest", made)
        (tmp_path / "corpus" / f"after-{made.name}").write_bytes(b"new")
    replaced = other.read_bytes()
    with (tmp_path / "manifest.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        index = subprocess.Popen(["reshuffle", "index", tmp_path / "corpus", "--manifest", path])
        wait_until(lambda: lock.name in subprocess.getoutput(f"ls -l /proc/{index.pid}/fd"), "it waits")
        other.rename(path)
    assert index.wait() == 0
    assert replaced in [beside.read_bytes() for beside in tmp_path.glob("manifest.*")]


def test_slice_finds_the_jobs_manifest_under_another_versions_name(nodes, corpus, tmp_path):  # noqa: F811
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "new.manifest")
    keys = list(nodes.found("--manifest", "new.manifest")["w0"].keys)
    (tmp_path / "new.manifest").rename(tmp_path / "old.manifest")
    assert len(command("slice", tmp_path / "m0", "--epoch", 0, "--worker", "w0").stdout.splitlines()) == len(
        keys
    )
