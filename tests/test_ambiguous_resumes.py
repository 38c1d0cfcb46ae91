"""Checkpoints that could mean two things. See journal/a-missing-field-is-never-guessed.md."""

from functools import partial
from itertools import islice

import pytest
from torch.utils.data import DataLoader

import reshuffle
from as_saved import only_as_saved
from test_stamps import assert_each_once, drop, lose_a_batchs_worth, read, start
from test_unstepped_batches import resume_an_old_checkpoint

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_sum_of_lengths_is_refused_once_a_batchs_worth_was_dropped(up, tmp_path):
    """It is also what a loop behind a prefetcher would give for 54 steps."""
    dataset = lose_a_batchs_worth(up, tmp_path)
    assert sum(map(len, islice(DataLoader(dataset, 4), 55))) == 54 * 4
    with pytest.raises(reshuffle.PositionUnknown, match=r"state_dict\(batches=N\)"):
        dataset.state_dict(54 * 4)
    assert [dataset.state_dict(batches=it)["trained"] for it in (54, 55)] == [54 * 4, 55 * 4]
    assert [dataset.state_dict(it * 4)["trained"] for it in (50, 55)] == [50 * 4, 55 * 4]


def test_a_state_of_0_3_0_holds_in_an_epoch_that_was_begun_anew_after_a_drop(up, tmp_path):
    dropped = read(job := start(up, tmp_path), "dataset", stop=3, tail="drop")[0]
    drop(job, dropped)
    job.epoch(1)
    state = read(job, "dataset", stop=15, tail="drop")[1]
    old = state | {"tail": "drop in 30", "job": state["job"].partition("+")[0] + "+24"}
    rest = only_as_saved(read, job, "dataset", old, tail="drop")[0]
    # The switch says that the pass began before the drop. Here that is false, yet no sample is lost.
    assert set(read(job, "dataset", state, tail="drop")[0]) <= set(rest)


def shuffled_as_of_0_3_0(job, changed):
    first, state = read(job, "stateful", stop=15, tail="drop", shuffle=True)
    own = state["dataset_state"]
    own |= {"tail": "drop in 30", "job": own["job"].partition("+")[0] + f"+{changed}" * bool(changed)}
    return first, state


@pytest.mark.parametrize("kind", ["stateful", "late stateful"])
def test_a_shuffled_state_of_0_3_0_is_refused_if_its_epoch_may_have_been_begun_anew(up, tmp_path, kind):
    drop(job := start(up, tmp_path), read(job, "dataset", stop=1, tail="drop")[0])
    job.epoch(1)
    with pytest.raises(reshuffle.StateMismatch, match=r"began before a drop.*RESHUFFLE_AS_SAVED=1"):
        read(job, kind, shuffled_as_of_0_3_0(job, 8)[1], tail="drop", shuffle=True)


@pytest.mark.parametrize(("changed", "goes_back"), [(0, True), (8, False), (8, True)])
def test_a_shuffled_state_of_0_3_0_holds_in_an_epoch_begun_before_a_drop(up, tmp_path, changed, goes_back):
    first, state = shuffled_as_of_0_3_0(job := start(up, tmp_path), changed)
    drop(job, dropped := first[:8])
    if goes_back:
        job.epoch(1)
    resume = partial(read, job, "stateful", state, tail="drop", shuffle=True)
    assert_each_once(first + (only_as_saved(resume) if changed and goes_back else resume())[0], dropped)


def test_a_checkpoint_of_0_1_0_holds_under_a_slightly_other_accumulation(open_dataset, order, tmp_path):
    resume = partial(resume_an_old_checkpoint, open_dataset, tmp_path / "old", [], 4)
    with pytest.raises(reshuffle.PositionUnknown, match=r"accumulate_grad_batches=6.*untrained=k"):
        resume(6)
    assert resume(6, untrained=3) == order[32:101]


def test_a_checkpoint_that_names_no_job_is_refused_by_another(up):
    part = (job := up(1)).epoch(0)["w0"]
    keys, nameless = list(part.keys), reshuffle.checkpoint(part.members, 10).partition("@")[0]
    other = up(1, "--seed", 77)
    for text in nameless, f"{nameless}@{part.job},{other.epoch(0)['w0'].job}@0":
        with pytest.raises(reshuffle.StateMismatch, match="does not say which job"):
            other.epoch(0, checkpoint=text)
    rest = only_as_saved(job.epoch, 0, checkpoint=nameless)["w0"]
    assert (list(rest.keys), rest.checkpoint) == (keys[10:], f"{nameless}@{part.job}@0")


def test_a_checkpoint_that_names_no_epoch_skips_nothing_in_another(up, corpus):
    part = (job := up(1)).epoch(0)["w0"]
    keys, worker = list(part.keys), job.connect("w0")
    for stages in "w0:10", "w0:10/:0/pad", "w0,w1:0,10", "10":
        with pytest.raises(reshuffle.StateMismatch, match=r"does not say which epoch.*epoch=part\.epoch"):
            worker.epoch(1, checkpoint=f"{stages}@{part.job}")
    assert list(only_as_saved(worker.epoch, 0, checkpoint=f"w0:10@{part.job}").keys) == keys[10:]
    assert len(worker.epoch(1, checkpoint="w0:0")) == len(corpus), "this leaves nothing out"


def test_a_checkpoint_from_bare_names_is_given_its_epoch(up):
    part = (job := up(1)).epoch(0)["w0"]
    keys, saved = list(part.keys), reshuffle.checkpoint(["w0"], 10, job=part.job, epoch=0)
    with pytest.raises(reshuffle.StateMismatch, match="only for epoch 0"):
        job.epoch(1, checkpoint=saved)
    with pytest.raises(reshuffle.StateMismatch, match="only for epoch 0"):
        reshuffle.checkpoint(["w0"], 5, after=saved, epoch=1)
    assert list(job.epoch(0, checkpoint=saved)["w0"].keys) == keys[10:]
    up(1, "--seed", 77).epoch(0)
    with pytest.raises(ValueError, match=r"job=part\.job"):
        reshuffle.checkpoint(["w0"], 10, epoch=0)
