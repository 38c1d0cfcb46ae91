"""A confirmed change is not lost to a machine whose folder has another record of the job, as from a trial."""

import pytest

from cluster import output_of
from test_confirmed_changes import GONE, NEWS, drop, end, keys_on

pytestmark = pytest.mark.usefixtures("folder", "corpus")

LINE = ["--job", "web", "--readers", 4]


@pytest.mark.parametrize("trial", ["of an earlier run", "later, with no etcd"])
def test_a_head_that_had_a_trial_keeps_the_changes_in_etcd(tmp_path, site, etcd, trial):
    def launch(host, *flags):
        keys = keys_on(machines := site.launch(host, *LINE, *flags), 2)
        end(machines)
        return keys

    store = ["--etcd", etcd.url]
    launch("a", *([] if trial == "of an earlier run" else store))
    keys_on(job := site.launch("b", *LINE, *store), 0)
    assert drop(tmp_path, tmp_path / "b", GONE).returncode == 0
    output_of("corpus", tmp_path / "b", "add", NEWS)
    end(job)
    if trial == "later, with no etcd":
        launch("a")
    for host in "ac":
        keys_on(job := site.launch(host, *LINE, *store), 0)
        keys = keys_on(job, 5)
        assert (GONE in keys, len(keys)) == (False, 108)
        end(job)


@pytest.mark.parametrize("trial_has", ["other credentials", "the launch's credentials"])
def test_new_credentials_and_a_trials_machine_lose_no_drop(tmp_path, site, trial_has):
    def line(credentials):
        if not (tmp_path / credentials).exists():
            output_of("credentials", tmp_path / credentials)
        return [*LINE, "--credentials", tmp_path / credentials, "--replace"]

    keys_on(job := site.launch("ab", *line("first")), 0)
    assert drop(tmp_path, tmp_path / "a", GONE, "--on-disks-only", *line("first")[-3:-1]).returncode == 0
    end(job)
    keys_on(trial := site.launch("c", *line("second")), 0)
    end(trial)
    if trial_has == "the launch's credentials":
        job = site.launch("cb", *line("second"), "--launch-timeout", "10s")
        job[0].await_line("launch with new credentials")
        assert {machine.exit_code() for machine in job} == {2}
    assert GONE not in keys_on(site.launch("cb", *line("third")), 1)
