"""Neither a question nor a look makes a loader pass over batches."""

from contextlib import nullcontext, suppress
from functools import partial
from itertools import islice
from unittest.mock import patch

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from cluster import run_group
from loop_judge import Places, new_loader, places_in
from open_bugs import bug_shows
from reshuffle._course import Course
from test_epoch_loader import ORDER, train
from test_replicas import sockets_of
from wrappers import IN_STEP, PREFETCHERS, ahead, by_fours, through_a_queue


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


def resumed_after(socket, batches):
    (loader := new_loader(socket)).set_epoch(0)
    trained = train(loader, batches)
    (loader := new_loader(socket, loader.state_dict())).set_epoch(0)
    return loader, trained


@pytest.mark.parametrize("lead", [0, 2])
@pytest.mark.parametrize("stop", [4, 11])
def test_the_pass_length_stays_the_same_within_the_loop(socket, stop, lead):
    (loader, trained), waiting = resumed_after(socket, stop), []
    for number, batch in enumerate(ahead(lead)(loader) if lead else loader, 1):
        waiting += places_in([batch])
        if number == loader.next_pass_length() or number % 4 == 0:
            trained, waiting = trained + waiting, []
            loader.commit(number, ahead=True)
    assert (trained, loader.dataset.part.epoch) == (ORDER[:101], 0)
    assert loader.next_pass_length() == 13


def test_a_question_does_not_go_back_to_the_epoch_of_owed_batches(socket):
    list(loader := new_loader(socket))
    loader.commit(12, ahead=True)
    (loader := new_loader(socket, loader.state_dict())).set_epoch(1)
    answers = [(loader.next_pass_length(), loader.dataset.part.epoch) for _ in loader]
    assert answers == [(14, 0)] + [(14, 1)] * 13


def test_a_loop_that_takes_the_last_pass_length_for_the_next_raises(socket):
    loader, _ = resumed_after(socket, 4)
    for number, _ in enumerate(ahead(1)(loader), 1):
        loader.commit(number * (number < 9), ahead=True)
    assert loader.next_pass_length() == 9
    with pytest.raises(reshuffle.Error, match=r"has 13 batches.*set_epoch\(epoch\) before each pass"):
        next(iter(loader))
    loader.set_epoch(1)
    assert loader.next_pass_length() == len(list(loader)) == 13


@pytest.mark.parametrize("batch_size", [8, 101])
@pytest.mark.parametrize("is_marked", [False, True])
def test_a_commit_does_not_pass_over_an_epoch_that_was_only_looked_at(socket, is_marked, batch_size):
    (loader := new_loader(socket, batch_size=batch_size)).set_epoch(0)
    list(loader.marked() if is_marked else loader)
    ((_, mark),) = islice(loader.marked(), 1)
    with pytest.raises(reshuffle.PositionUnknown, match=r"only a look, call loader.set_epoch\(0\)"):
        loader.commit(mark)
    loader.set_epoch(0)
    assert train(loader) == ORDER[:101]


@pytest.mark.parametrize("names_epochs", [False, True])
@pytest.mark.parametrize("asks_from", [1, 9])
@pytest.mark.parametrize("wrapper", ["none", "progress bar", "one ahead", "whole epoch", "queue"])
def test_a_loop_that_reads_a_steps_batches_first_takes_its_last_step(
    socket, wrapper, asks_from, names_epochs
):
    """Its short last group runs the iterator out. It asks at each batch, or only from the rest's last on."""
    (loader, trained), waiting = resumed_after(socket, 4), []
    for epoch in range(2):
        if names_epochs:
            loader.set_epoch(epoch)
        for number, batch in enumerate(by_fours((IN_STEP | PREFETCHERS)[wrapper](loader)), 1):
            waiting += places_in([batch])
            if number % 4 == 0 or (number >= asks_from and number == loader.next_pass_length()):
                trained, waiting = trained + waiting, []
                loader.commit(number, ahead=True)
        assert (trained, loader.dataset.part.epoch) == (ORDER[: 101 * (epoch + 1)], epoch)


@pytest.mark.parametrize("wrapper", [iter, by_fours, through_a_queue])
@pytest.mark.parametrize("word", ["set_epoch", "end_epoch", None])
def test_a_loop_that_leaves_its_last_batch_gets_the_next_pass_length_or_an_error(socket, word, wrapper):
    loader, _ = resumed_after(socket, 4)
    for _, mark in wrapper(loader.marked()):
        if not mark.is_last:
            loader.commit(mark)
    {"set_epoch": partial(loader.set_epoch, 1), "end_epoch": loader.end_epoch, None: list}[word]()
    assert (loader.next_pass_length(), loader.dataset.part.epoch) == ((13, 1) if word else (9, 0))
    with nullcontext() if word else pytest.raises(reshuffle.Error, match="ask after that"):
        assert places_in(loader) == ORDER[101:202]


@pytest.mark.parametrize("asks_within", [False, True])
def test_a_length_from_just_before_set_epoch_is_checked_unless_the_loop_always_asks(socket, asks_within):
    loader, _ = resumed_after(socket, 4)
    batches = iter(loader)
    for number in range(1, 10):
        next(batches)
        assert not asks_within or loader.next_pass_length() == 9
        loader.commit(number * (number < 9))
    assert loader.next_pass_length() == 9
    loader.set_epoch(1)
    with nullcontext() if asks_within else pytest.raises(reshuffle.Error, match="ask after that"):
        next(iter(loader))


def test_a_prefetcher_may_hand_out_the_last_batch_during_the_question(socket):
    loader, _ = resumed_after(socket, 4)
    list(islice(batches := iter(loader), 8))
    loader.commit(2, ahead=True)
    awaits_commit = Course.awaits_commit.fget
    with patch.object(Course, "awaits_commit", property(lambda it: (awaits_commit(it), list(batches))[0])):
        assert (loader.next_pass_length(), loader.dataset.part.epoch) == (9, 0)


def test_a_look_through_a_whole_resumed_pass_of_marks_skips_no_batch(socket):
    loader, trained = resumed_after(socket, 4)
    with suppress(reshuffle.PositionUnknown):
        list(loader.marked())
        for batch, mark in loader.marked():
            loader.commit(mark)
            trained += places_in([batch])
        with bug_shows():
            assert trained[:101] == ORDER[:101]


def load_and_read_another_epoch(socket, read):
    (saving := Places(socket)).set_epoch(1)
    state = saving.state_dict(consumed=len(list(islice(saving, 40))))
    (dataset := Places(socket)).load_state_dict(state)
    dataset.set_epoch(0)
    read(dataset)
    return dataset, state


@pytest.mark.parametrize("look", [len, lambda it: it[0], lambda it: next(iter(DataLoader(it, 32)))])
@pytest.mark.parametrize("resumes", [True, False])
def test_a_look_at_an_earlier_epoch_does_not_drop_a_datasets_loaded_state_in_silence(socket, look, resumes):
    dataset, state = load_and_read_another_epoch(socket, look)
    for _ in range(2):
        with pytest.raises(reshuffle.PositionUnknown, match="load it again"):
            dataset.set_epoch(1)
    dataset.load_state_dict(state if resumes else {})
    dataset.set_epoch(1)
    assert len(dataset) == 101 - 40 * resumes


@pytest.mark.parametrize(
    "train",
    [
        list,
        lambda it: list(DataLoader(it, 64)),
        lambda it: list(islice(DataLoader(it, 2), 4)),
        lambda it: list(DataLoader(it, 8, num_workers=2, multiprocessing_context="fork")),
    ],
)
def test_a_dataset_may_load_a_state_and_start_over(socket, train):
    dataset, _ = load_and_read_another_epoch(socket, train)
    dataset.set_epoch(1)
    assert len(dataset) == 101


def ask_after_an_uneven_filter(wrapper, names_epochs, rank, socket):
    """Rank 1 drops its last batch, and rank 0 its first. A timeout stands for a hang."""
    loader = new_loader(socket)
    loader.dataset._timeout = 60
    for epoch in range(3):
        length = loader.next_pass_length()
        dist.barrier()
        if names_epochs:
            loader.set_epoch(epoch)
        marks = []
        for _, mark in wrapper(loader.marked()):
            if not (mark.is_last if rank else not marks):
                loader.commit(mark)
            marks.append(mark)
        assert [(it.epoch, it.batches) for it in marks] == [(epoch, it + 1) for it in range(length)]
        dist.barrier()


@pytest.mark.parametrize("names_epochs", [False, True])
@pytest.mark.parametrize("wrapper", [iter, through_a_queue])
def test_ranks_get_the_next_pass_length_after_an_uneven_filter(up, tmp_path, wrapper, names_epochs):
    run_group(tmp_path, partial(ask_after_an_uneven_filter, wrapper, names_epochs), sockets_of(up(2)))
