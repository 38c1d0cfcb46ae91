"""A change that etcd keeps is not lost to a master whose folder has another record of the job."""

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
