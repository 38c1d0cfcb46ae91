"""What a launch cannot tell. Each test is one of the README's known issues."""

import shutil
import sys
import time

import pytest

from launches import train
from test_job_identity import resume_with_no_manifest, write_later
from test_named_launch import go_on

pytestmark = pytest.mark.slow

NAMED = ("--job", "mine")


def test_a_lost_manifest_is_made_again_though_a_copy_has_kept_no_time(site, corpus, tmp_path):
    go_on(site, corpus, "a", 0, *NAMED)
    write_later(tmp_path / "corpus/class3/new.bin", b"new")
    write_later(copy := tmp_path / "copy", corpus[min(corpus)])
    copy.rename(tmp_path / "corpus" / min(corpus))
    resume_with_no_manifest(site)


def test_new_machines_resume_a_job_whose_excluded_file_is_gone(site, corpus, tmp_path):
    (bad := tmp_path / "corpus/class3/bad.bin").write_bytes(b"bad")
    go_on(site, corpus, "a", 0, *(line := [*NAMED, "--exclude", "class3/bad.bin"]))
    bad.unlink()
    shutil.rmtree(tmp_path / "cache")
    go_on(site, corpus, "b", 1, *line)


def test_a_minority_of_an_elastic_launch_goes_on_though_its_head_was_lost(network, corpus):
    def launch(hosts, *more):
        flags = ("--machines", f"1:{len(hosts)}", "--head", hosts[0], "--masters", 2, *more)
        return [network.start(host, *NAMED, *flags) for host in hosts]

    train(first := launch("abc"), 0, corpus)
    network.lose(first[0])
    network.lose(first[1])
    first[2].cut_power()
    train(launch("cd", "--launch-timeout", "20s"), 1, corpus)


@pytest.mark.usefixtures("corpus")
def test_a_launcher_that_a_program_starts_is_refused(site, tmp_path):
    (tmp_path / "start.py").write_text("import os\nos.system(f'echo torchrun --nnodes {1 + 1} train.py')\n")
    assert site.start("a", command=[sys.executable, "start.py"]).exit_code() == 2


def test_a_launch_waits_for_you_over_a_lost_worker_that_it_cannot_evict(site, corpus):
    head, lost = machines = site.launch("ab", "--evict-after", "5s")
    train(machines, 0, corpus)
    lost.cut_power()
    time.sleep(20)
    assert head.process.poll() is None
