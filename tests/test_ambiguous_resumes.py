"""Known issues: each of these has a twin that must pass. See journal/resumes-that-cannot-be-told-apart.md."""

from contextlib import suppress
from itertools import islice

import pytest
from torch.utils.data import DataLoader

import reshuffle
from open_bugs import bug_shows
from test_stamps import assert_each_once, drop, lose_a_batchs_worth, read, start
from test_unstepped_batches import resume_an_old_checkpoint

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_sum_of_lengths_holds_though_a_batchs_worth_was_dropped(up, tmp_path):
    dataset = lose_a_batchs_worth(up, tmp_path)
    with bug_shows():
        assert dataset.state_dict(sum(map(len, islice(DataLoader(dataset, 4), 55))))["trained"] == 55 * 4


def test_a_state_of_0_3_0_holds_in_an_epoch_that_was_begun_anew_after_a_drop(up, tmp_path):
    dropped = read(job := start(up, tmp_path), "dataset", stop=3, tail="drop")[0]
    drop(job, dropped)
    job.epoch(1)
    state = read(job, "dataset", stop=15, tail="drop")[1]
    old = state | {"tail": "drop in 30", "job": state["job"].partition("+")[0] + "+24"}
    assert read(job, "dataset", old, tail="drop")[0] == read(job, "dataset", state, tail="drop")[0]


def shuffled_as_of_0_3_0(job, changed):
    first, state = read(job, "stateful", stop=15, tail="drop", shuffle=True)
    own = state["dataset_state"]
    own |= {"tail": "drop in 30", "job": own["job"].partition("+")[0] + f"+{changed}" * bool(changed)}
    return first, state


@pytest.mark.parametrize("kind", ["stateful", "late stateful"])
def test_a_shuffled_state_of_0_3_0_is_refused_if_its_epoch_may_have_been_begun_anew(up, tmp_path, kind):
    drop(job := start(up, tmp_path), read(job, "dataset", stop=1, tail="drop")[0])
    job.epoch(1)
    with pytest.raises(reshuffle.StateMismatch, match="begun_before_drop"):
        read(job, kind, shuffled_as_of_0_3_0(job, 8)[1], tail="drop", shuffle=True)


@pytest.mark.parametrize(("changed", "goes_back"), [(0, True), (8, False), (8, True)])
def test_a_shuffled_state_of_0_3_0_holds_in_an_epoch_begun_before_a_drop(up, tmp_path, changed, goes_back):
    first, state = shuffled_as_of_0_3_0(job := start(up, tmp_path), changed)
    drop(job, dropped := first[:8])
    if goes_back:
        job.epoch(1)
    told = {"begun_before_drop": True} if changed and goes_back else {}
    assert_each_once(first + read(job, "stateful", state | told, tail="drop", shuffle=True)[0], dropped)


def test_a_checkpoint_of_0_1_0_holds_under_a_slightly_other_accumulation(open_dataset, order, tmp_path):
    with suppress(reshuffle.PositionUnknown):
        assert resume_an_old_checkpoint(open_dataset, tmp_path / "old", [], 4, 6) == order[32:101]


def test_a_checkpoint_that_names_no_job_is_refused_by_another(up):
    part, resumed = up(1).epoch(0)["w0"], None
    nameless = reshuffle.checkpoint(part.members, 10).partition("@")[0]
    with suppress(reshuffle.StateMismatch):
        resumed = up(1, "--seed", 77).epoch(0, checkpoint=nameless)
    assert resumed is None


def test_a_checkpoint_that_names_no_epoch_skips_nothing_in_another(up, corpus):
    part = (job := up(1)).epoch(0)["w0"]
    with suppress(reshuffle.StateMismatch):
        assert len(job.epoch(1, checkpoint=f"w0:10@{part.job}")["w0"]) == len(corpus)
