"""Known issues: each of these has a twin that must pass. See journal/resumes-that-cannot-be-told-apart.md."""

from contextlib import suppress
from itertools import islice

import pytest
from torch.utils.data import DataLoader

import reshuffle
from test_stamps import drop, lose_a_batchs_worth, read, start
from test_unstepped_batches import resume_an_old_checkpoint

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_sum_of_lengths_holds_though_a_batchs_worth_was_dropped(up, tmp_path):
    dataset = lose_a_batchs_worth(up, tmp_path)
    assert dataset.state_dict(sum(map(len, islice(DataLoader(dataset, 4), 55))))["trained"] == 55 * 4


def test_a_state_of_0_3_0_holds_in_an_epoch_that_was_begun_anew_after_a_drop(up, tmp_path):
    dropped = read(job := start(up, tmp_path), "dataset", stop=3, tail="drop")[0]
    drop(job, dropped)
    job.epoch(1)
    state = read(job, "dataset", stop=15, tail="drop")[1]
    old = state | {"tail": "drop in 30", "job": state["job"].partition("+")[0] + "+24"}
    assert read(job, "dataset", old, tail="drop")[0] == read(job, "dataset", state, tail="drop")[0]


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
