"""EpochLoader's calls, one at a time. test_loops.py has whole programs."""

import json
import pickle
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from unittest.mock import patch

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader, IterableDataset, Subset, default_collate

import reshuffle
from as_saved import only_as_saved, switched_on
from cluster import run_group
from loop_judge import AHEAD, COUNTS, EPOCHS, MARKS, Places, judge, named, new_loader, places_in
from reshuffle.torch import EpochLoader
from reshuffle.torch._group import from_all_ranks
from stop_and_resume import fetch_ahead
from test_loops import epochs
from wrappers import progress_bar

ORDER = list(range(EPOCHS * 101))


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


def train(loader, batches=None, every=1):
    """Commits every so many batches of a pass, and returns the samples that it has read."""
    read = []
    for number, batch in enumerate(islice(loader, batches), 1):
        read += places_in([batch])
        if number % every == 0:
            loader.commit(number)
    return read


def resumed_after(socket, batches, every=1):
    train(saver := new_loader(socket), batches, every)
    return named(new_loader(socket, saver.state_dict()))


def rest_after(socket, state, **options):
    loader = new_loader(socket, batch_size=7)
    loader.load_state_dict(state, **options)
    loader.set_epoch(loader.next_epoch)
    return [place for _ in range(loader.next_epoch, EPOCHS) for place in train(loader)]


def test_each_pass_is_the_next_epoch_and_a_peek_is_free(socket):
    loader = new_loader(socket)
    assert places_in([next(iter(loader))]) == ORDER[:8]
    assert places_in(loader.peek(20)) == ORDER[:101]
    assert places_in(loader) + places_in(loader) == ORDER
    assert (len(loader), loader.next_epoch) == (13, 2)


@pytest.mark.parametrize("names_the_epoch", [False, True])
def test_a_state_from_any_batch_resumes_with_another_batch_size(socket, names_the_epoch):
    loader, read, saved = new_loader(socket, batch_size=30, num_workers=2), 0, []
    for epoch in range(EPOCHS):
        saved.append((epoch, read, loader.state_dict()))
        for number, batch in enumerate(loader, 1):
            read += len(batch["x"])
            loader.commit(number)
            saved.append((epoch, read, loader.state_dict()))

    for saved_epoch, read, state in saved:
        loader, rest = new_loader(socket, state, 7), []
        assert loader.state_dict() == state
        for epoch in range(saved_epoch if names_the_epoch else named(loader).next_epoch, EPOCHS):
            if names_the_epoch:
                loader.set_epoch(epoch)
            rest += train(loader)
        assert rest == ORDER[read:]


def test_loaders_that_a_count_could_not_resume_are_refused(socket):
    dataset = Places(socket)
    for options in ({"shuffle": True}, {"in_order": False}, {"batch_sampler": [[0]]}):
        with pytest.raises(ValueError, match="already shuffled and divided"):
            EpochLoader(DataLoader(dataset, **options))
    with pytest.raises(ValueError, match="same number of steps"):
        EpochLoader(DataLoader(Places(socket, tail="uneven")))
    with pytest.raises(TypeError, match="not a Subset"):
        EpochLoader(DataLoader(Subset(dataset, [0])))


def test_a_count_that_is_false_raises_and_moves_nothing(socket):
    loader = new_loader(socket)
    next(fetch_ahead(loader, 1))
    for count, ahead in (1, False), (3, False), (3, True):
        with pytest.raises(reshuffle.Error, match=r"handed out 2 batches.*ahead=True"):
            loader.commit(count, ahead=ahead)
    with pytest.raises(ValueError, match="cannot take -1"):
        loader.commit(-1)
    with pytest.raises(TypeError):
        loader.commit(1.0)
    loader.commit(0)
    assert rest_after(socket, loader.state_dict()) == ORDER
    loader.commit_current()
    assert rest_after(socket, loader.state_dict()) == ORDER[16:]


@pytest.mark.parametrize("ahead", [False, True])
def test_a_count_that_fits_two_passes_raises(socket, ahead):
    loader = new_loader(socket, batch_size=60)
    list(islice(_batches := iter(loader), 2))
    list(islice(loader, 2))
    with pytest.raises(reshuffle.PositionUnknown, match="this pass or the last"):
        loader.commit(2, ahead=ahead)


def test_a_mark_that_goes_back_or_is_anothers_raises(socket):
    loader = new_loader(socket)
    (_, first), (_, second), (_, third) = islice(loader.marked(), 3)
    loader.commit(pickle.loads(pickle.dumps(second)))
    with pytest.raises(reshuffle.EpochRepeated, match="goes back"):
        loader.commit(first)
    loader.load_state_dict(loader.state_dict())
    loader.set_epoch(loader.next_epoch)
    for other in loader, new_loader(socket):
        with pytest.raises(reshuffle.Error, match="another loader's"):
            other.commit(third)
    assert places_in(loader) == ORDER[16:101]


@pytest.mark.parametrize("batches", [1, 2, 8])
def test_training_on_the_same_batches_again_raises_unless_the_epoch_is_set(socket, batches):
    train(loader := new_loader(socket), batches)
    with pytest.raises(reshuffle.EpochRepeated):
        train(loader, batches)
    for epoch in 0, 1:
        loader.set_epoch(epoch)
        assert train(loader, batches) == ORDER[101 * epoch :][: 8 * batches]


@pytest.mark.parametrize("wrap", [EpochLoader, lambda loader: loader], ids=["ours", "stock"])
@pytest.mark.parametrize(("batches", "allowed"), [(10, 2), (60, 1)])
def test_a_third_short_pass_raises_and_a_second_after_half(socket, wrap, batches, allowed):
    loader = wrap(DataLoader(dataset := Places(socket), 1))
    for epoch in range(EPOCHS):
        dataset.set_epoch(epoch)
        for _ in range(allowed):
            list(islice(loader, batches))
        with pytest.raises(reshuffle.EpochRepeated, match=r"\.set_epoch"):
            list(islice(loader, batches))


def test_a_new_loader_begins_at_epoch_0_again_only_if_it_is_told_to(socket):
    train(new_loader(socket), 6)  # a trial
    first = new_loader(socket)
    assert train(first) + train(first) == ORDER
    for loader in EpochLoader(DataLoader(first.dataset, 16)), new_loader(socket):
        with pytest.raises(reshuffle.EpochRepeated, match="keep one loader"):
            train(loader)
        loader.set_epoch(0)
        assert train(loader) == ORDER[:101]


@pytest.mark.parametrize(
    ("read", "untrained", "start"), [(5, 0, 40), (5, 2, 24), (13, 0, 101), (13, 1, 96), (15, 3, 96)]
)
def test_a_state_with_no_commit_warns_and_loads_only_with_a_count(socket, read, untrained, start):
    loader = new_loader(socket)
    list(islice((batch for _ in range(EPOCHS) for batch in loader), read))
    with pytest.warns(UserWarning, match=r"loader\.commit\(n\)"):
        state = loader.state_dict()
    assert list(state) == ["epoch", "is_over", "dataset", "turn", "layout"]
    with pytest.raises(reshuffle.PositionUnknown, match=r"loader\.commit\(n\).*untrained=k"):
        rest_after(socket, state)
    with pytest.raises(reshuffle.PositionUnknown):
        next(iter(pickle.loads(pickle.dumps(loader))))
    with pytest.raises(ValueError, match=f"from 0 to {read} "):
        rest_after(socket, state, untrained=read + 1)
    loader.load_state_dict(state, untrained=untrained)
    loader.set_epoch(first := loader.next_epoch)
    assert [place for _ in range(first, EPOCHS) for place in train(loader)] == ORDER[start:]


def test_end_epoch_ends_the_loops_epoch_and_vouches_for_no_later_batch(socket):
    loader = new_loader(socket)
    list(loader)
    next(iter(loader))
    loader.end_epoch()
    assert rest_after(socket, loader.state_dict()) == ORDER[101:]
    next(iter(loader))
    with pytest.warns(UserWarning, match="PositionUnknown"):
        loader.state_dict()


def test_end_epoch_gives_up_the_rest_of_a_pass_that_stopped_early(socket):
    train(loader := new_loader(socket), 2)
    loader.end_epoch()
    assert places_in(loader) == ORDER[101:]


@pytest.mark.parametrize("processes", [{}, {"num_workers": 1, "persistent_workers": True}], ids=str)
def test_a_look_in_mid_pass_moves_neither_the_pass_nor_the_position(socket, processes):
    loader, trained, saved = new_loader(socket, batch_size=20, **processes), [], []
    for number, batch in enumerate(loader, 1):
        trained += places_in([batch])
        next(iter(loader))
        loader.peek(6)
        loader.commit(number)
        saved.append((len(trained), loader.state_dict()))
    assert trained + places_in(loader) == ORDER
    for count, state in saved:
        assert rest_after(socket, state) == ORDER[count:]


def test_an_evaluation_on_the_epoch_is_not_trained_on_after_a_resume(socket):
    train(loader := resumed_after(socket, 4))
    loader.set_epoch(0)
    assert places_in(loader) == ORDER[:101]
    assert rest_after(socket, loader.state_dict()) == ORDER[101:]


@pytest.mark.parametrize("left", [1, 2, 3])
@pytest.mark.parametrize("epoch", [0, 1])
def test_a_short_rest_that_is_read_with_no_commit_raises_until_an_epoch_is_named(socket, left, epoch):
    """Naming its own epoch says that this was a look, and naming the next that it was training."""
    loader, rest = resumed_after(socket, 13 - left), ORDER[8 * (13 - left) : 101]
    assert places_in(loader.peek(3)) == places_in(islice(loader, 3)) == rest
    assert loader.next_epoch == 0
    with pytest.raises(reshuffle.PositionUnknown, match=r"peek\(n\).*set_epoch"):
        next(iter(loader))
    loader.set_epoch(epoch)
    assert places_in(loader) == (ORDER[101:] if epoch else rest)


def test_a_first_commit_raises_if_a_long_look_has_used_up_the_rest(socket):
    list(islice(loader := resumed_after(socket, 8), 5))
    with pytest.raises(reshuffle.PositionUnknown, match=r"peek\(n\)"):
        train(loader, 1)


def test_end_epoch_raises_after_a_long_look_at_the_next_pass(socket):
    train(loader := new_loader(socket))
    list(islice(loader, 4))
    with pytest.raises(reshuffle.PositionUnknown, match="could mean epoch 0 or 1"):
        loader.end_epoch()
    assert rest_after(socket, loader.state_dict()) == ORDER[101:]


def test_batches_that_untrained_leaves_owed_raise_in_a_loop_that_names_no_epoch(socket):
    list(saver := new_loader(socket))
    with pytest.warns(UserWarning, match="PositionUnknown"):
        (loader := new_loader(socket)).load_state_dict(saver.state_dict(), untrained=2)
    with pytest.raises(reshuffle.PositionUnknown, match="set_epoch"):
        next(iter(loader))


@pytest.mark.parametrize("epoch", [0, 1])
def test_a_loop_that_has_read_next_epoch_starts_at_the_epoch_that_it_names(socket, epoch):
    train(saver := new_loader(socket), every=4)
    naming, silent = (new_loader(socket, saver.state_dict()) for _ in range(2))
    assert naming.next_epoch == silent.next_epoch == 0
    naming.set_epoch(epoch)
    assert [place for _ in range(epoch, EPOCHS) for place in train(naming)] == ORDER[96:]
    with pytest.raises(reshuffle.PositionUnknown):
        train(silent)


def test_a_loop_with_its_own_count_of_epochs_may_log_next_epoch(socket):
    train(saver := new_loader(socket), every=4)
    loader = new_loader(socket, saver.state_dict())
    print(loader.next_epoch)
    with pytest.raises(reshuffle.PositionUnknown, match="your loop's own count") as refusal:
        train(loader)
    assert "next_epoch" not in str(refusal.value)
    loader.set_epoch(1)
    assert [place for _ in range(1, EPOCHS) for place in train(loader)] == ORDER[96:]


@pytest.mark.parametrize("batches", [5, 13])
def test_a_resumed_loop_may_only_look_until_it_names_its_epoch(socket, batches):
    train(saver := new_loader(socket), batches)
    loader, rest = new_loader(socket, saver.state_dict()), ORDER[40:101] if batches == 5 else ORDER[101:]
    loader.commit(0)
    assert places_in(loader.peek(4)) == places_in(islice(loader, 4)) == rest[:32]
    for it in loader, pickle.loads(pickle.dumps(loader)):
        for call in partial(train, it, 1), partial(next, iter(it)), it.end_epoch:
            with pytest.raises(reshuffle.PositionUnknown, match=r"set_epoch\(epoch\) before each pass"):
                call()
    assert loader.state_dict() == saver.state_dict()
    loader.dataset.set_epoch(loader.next_epoch)
    assert train(loader) == rest


SWALLOWS_ERRORS = """
try:
    list(loader)
except Exception:
    pass
"""


@pytest.mark.parametrize("remedy", ["", "loader.set_epoch(0)"])
def test_a_refused_pass_whose_error_was_swallowed_fails_the_process(socket, remedy):
    status, log = end_of_resumed(socket, resumed_after(socket, 5).state_dict(), SWALLOWS_ERRORS + remedy)
    assert (status, "set_epoch(epoch)" in log) == ((0, False) if remedy else (1, True))


@pytest.mark.parametrize("error", [reshuffle.StateMismatch, reshuffle.Timeout])
@pytest.mark.parametrize("remedy", ["a new iterator", "set_epoch", "give up"])
def test_no_epoch_is_left_after_an_error_has_ended_its_pass(socket, error, remedy):
    loader = resumed_after(socket, 5)
    state = loader.state_dict()
    with patch.object(loader.dataset, "set_epoch", side_effect=error("the cause")), suppress(error):
        list(loader)
    loader.dataset._asked_epoch = 1  # as `dataset.set_epoch(1)` leaves it
    assert loader.state_dict() == state
    for call in partial(list, loader), partial(loader.set_epoch, 1), loader.end_epoch:
        with pytest.raises(reshuffle.PositionUnknown, match=r"the cause.*set_epoch\(0\)"):
            call()
    if remedy != "a new iterator":
        loader.set_epoch(0)
    if remedy != "give up":
        assert train(loader, 2) == ORDER[40:56]
    loader.set_epoch(1)
    assert train(loader) == ORDER[101:]


ON_A_THREAD = """
import threading
loader.set_epoch(0)
(thread := threading.Thread(target=list, args=[loader])).start()
thread.join()
"""


def test_a_refusal_on_a_prefetchers_thread_fails_the_process_in_the_last_epoch(socket):
    state = resumed_after(socket, 5).state_dict()
    state["dataset"] = json.dumps(json.loads(state["dataset"]) | {"local_ranks": [2]})
    status, log = end_of_resumed(socket, state, ON_A_THREAD)
    assert (status, "since the pass over epoch 0 ended in StateMismatch" in log) == (1, True)


def test_a_rest_of_only_a_bad_batch_needs_no_commit(socket):
    loader = named(new_loader(socket, resumed_after(socket, 12).state_dict(), collate_fn=raising_at(100)))
    assert [places_in(passing_over_errors(loader)) for _ in range(2)] == [[], ORDER[101:]]


def test_a_look_at_each_step_may_reach_the_end_of_a_resumed_rest(socket):
    loader, trained = resumed_after(socket, 10), []
    for number, batch in enumerate(loader, 1):
        trained += places_in([batch])
        loader.commit(number)
        list(islice(loader, 3))
    assert trained + train(loader) == ORDER[80:]


def test_a_look_that_stays_open_does_not_hold_a_short_rest_back(socket):
    loader = resumed_after(socket, 11)
    next(_look := iter(loader))
    assert train(loader) + train(loader) == ORDER[88:]


@pytest.mark.parametrize("look", [0, 1, 3, 5])
def test_owed_batches_lead_the_epoch_that_the_loop_names(socket, look):
    loader = resumed_after(socket, None, every=4)
    loader.set_epoch(1)
    assert places_in(islice(loader, look)) == ORDER[96:][: max(8 * look - 3, 0)]
    assert places_in(loader.peek(look)) == (ORDER[96:101] if look else []), "a peek stays in one epoch"
    assert (loader.next_epoch, loader.next_pass_length()) == (1, 14)
    trained = []
    for number, batch in enumerate(loader, 1):
        trained += places_in([batch])
        list(islice(loader, 2 * (number < 14)))
        loader.commit(number)
        assert number != 2 or json.loads(loader.state_dict()["dataset"])["start"] == 8
    assert (trained, loader.next_epoch) == (ORDER[96:], 2)


def test_owed_batches_raise_in_a_loop_that_neither_asks_for_an_epoch_nor_names_one(socket):
    train(saver := new_loader(socket), every=4)
    for state in [saver.state_dict(), *(saver.state_dict() for _ in islice(saver, 2))]:
        loader = new_loader(socket, new_loader(socket, state).state_dict())
        with pytest.raises(reshuffle.PositionUnknown, match=r"set_epoch.*end_epoch"):
            next(iter(loader))
        loader.set_epoch(0)
        assert (loader.next_epoch, places_in(loader)) == (0, ORDER[96:101])


def test_a_loop_that_stops_at_its_last_batch_has_not_left_its_epoch(socket):
    assert places_in(resumed_after(socket, 13, every=4)) == ORDER[96:101]


def test_a_loop_of_a_fixed_count_raises_if_owed_batches_lead_its_pass(socket):
    state = resumed_after(socket, 13, every=5).state_dict()
    early, late, listing = loaders = [new_loader(socket, state) for _ in range(3)]
    for loader in loaders:
        loader.set_epoch(1)
    with pytest.raises(reshuffle.Error, match=r"has 16 batches.*next_pass_length"):
        next(islice(early, len(early)))
    _batches = iter(late)
    with pytest.raises(reshuffle.Error, match="has 16 batches"):
        len(late)
    assert places_in(tuple(listing)) == ORDER[80:]


def test_a_progress_bar_does_not_go_by_the_loaders_length(socket):
    loader = resumed_after(socket, 8, every=4)
    for number, _ in enumerate(progress_bar(loader), 1):
        if number == 4:
            loader.commit(number)
    assert number == 5


def test_an_iterator_raises_once_the_epoch_is_set_under_it(socket):
    next(batches := iter(loader := new_loader(socket)))
    loader.set_epoch(1)
    with pytest.raises(reshuffle.Error, match="make a new iterator"):
        next(batches)


def peek_on_rank_0(elastic, rank, socket):
    """The other ranks wait for rank 0 in a collective call, as in making a DistributedDataParallel."""

    def peek():
        peeked = places_in(loader.peek(2)) if rank == 0 else []
        dist.barrier()
        return peeked

    def check_pass(batches=None):
        peeked, trained = peek(), train(loader, batches)
        assert (len(peeked), trained[: len(peeked)]) == (8 * (rank == 0), peeked)
        return trained

    def open_loader():
        return EpochLoader(DataLoader(Places(socket, elastic=elastic, timeout=20), 4))

    loader = open_loader()
    trained = [check_pass(), check_pass(3)]  # before any epoch, and after a whole pass
    loader.set_epoch(2)  # after a pass that stopped early
    trained.append(check_pass(3))
    state, loader = loader.state_dict(), open_loader()
    loader.set_epoch(3)
    train(loader, 1)
    loader.load_state_dict(state)
    peek()
    loader.set_epoch(2)
    trained[2] += train(loader)
    assert [len(it) for it in trained] == [34, 12, 34]
    for epoch in 0, 2:
        everyone = from_all_ranks({(socket, it) for it in trained[epoch]})  # places count in each slice
        assert (len(set(chain(*everyone))), {it // 101 for it in trained[epoch]}) == (101, {epoch})


@pytest.mark.parametrize("elastic", [False, True])
def test_one_rank_may_peek_before_the_others_have_come_to_the_epoch(up, tmp_path, elastic):
    job = up(3 if elastic else 1)
    run_group(tmp_path, partial(peek_on_rank_0, elastic), [job.socket(f"w{it * elastic}") for it in range(3)])


def peek_while_another_rank_trains(rank, socket):
    loader = EpochLoader(DataLoader(Places(socket, elastic=True, timeout=20), 4))
    trained = []
    for number, batch in enumerate(loader, 1):
        time.sleep(1.5 * (rank == 1 and number == 2))
        trained += places_in([batch])
        loader.commit(number)
    peeked = places_in(loader.peek()) if rank == 0 else []  # and rank 1 goes straight on to the next pass
    assert (len(set(trained)), train(loader)[: len(peeked)]) == (51, peeked)


def test_a_peek_at_the_next_epoch_takes_no_slice_from_a_slower_rank(socket, tmp_path):
    run_group(tmp_path, peek_while_another_rank_trains, [socket] * 2)


def test_stages_give_bare_batches_whose_count_commits_their_marks(socket):
    loader, prefetch = new_loader(socket), reshuffle.one_for_one(partial(fetch_ahead, lead=2))
    assert len(loader.through(prefetch)) == 13
    staged = loader.through(lambda pairs: islice(pairs, 1, None), prefetch)
    with pytest.raises(TypeError, match="no len"):
        len(staged)
    assert train(staged, 3) == ORDER[8:32]
    assert rest_after(socket, staged.state_dict()) == ORDER[32:]


@pytest.mark.parametrize(
    ("stage", "problem"),
    [
        (reshuffle.one_for_one(lambda batches: islice(batches, 1, None)), "fewer batches"),
        (reshuffle.one_for_one(lambda batches: (it for it in batches for _ in range(2))), "more batches"),
        (lambda pairs: reversed(list(pairs)), "not split or reorder"),
        (lambda pairs: (batch for batch, _ in pairs), "must yield"),
    ],
)
def test_a_stage_that_would_make_marks_false_raises(socket, stage, problem):
    with pytest.raises((reshuffle.Error, TypeError), match=problem):
        places_in(new_loader(socket).through(stage))


@pytest.mark.parametrize("batches", [0, 5, 13])
def test_a_pickled_loader_goes_on_from_its_position(socket, batches):
    trained = train(loader := new_loader(socket), batches)
    with ThreadPoolExecutor(1) as thread:
        twin = pickle.loads(thread.submit(pickle.dumps, loader).result())
    assert twin.state_dict() == loader.state_dict()
    assert trained + [it for _ in range(twin.next_epoch, EPOCHS) for it in train(twin)] == ORDER


def test_a_pickled_loader_stays_in_a_finished_epoch_that_the_loop_has_named(socket):
    loader = resumed_after(socket, 13)
    loader.dataset.set_epoch(0)
    for it in (pickle.loads(pickle.dumps(loader)), loader):
        assert (it.next_epoch, len(list(it)), it.next_epoch, len(list(it))) == (0, 0, 1, 13)


def test_a_spawned_process_may_get_a_dataset_that_refers_to_the_loader(socket):
    loader = new_loader(socket, num_workers=1, multiprocessing_context="spawn")
    loader.dataset.owner = loader
    assert train(loader) + train(loader) == ORDER


def prepared_by_accelerate(dataset):
    from accelerate import Accelerator

    return Accelerator(cpu=True).prepare(DataLoader(dataset, 8))


def test_a_stock_accelerate_loader_raises_if_its_count_is_not_the_programs_epoch(socket):
    loader = prepared_by_accelerate(dataset := Places(socket))
    next(iter(loader))
    assert places_in(loader) + places_in(islice(loader, 6)) == ORDER[:149]
    for other in loader, prepared_by_accelerate(dataset):
        with pytest.raises(reshuffle.EpochRepeated, match=r"set_epoch\(epoch\) on that loader"):
            next(iter(other))
    state = dataset.state_dict(consumed=30)
    for tell in (lambda it: it.set_epoch(1)), (lambda it: it.load_state_dict(state)):
        tell(dataset := Places(socket))
        with pytest.raises(reshuffle.EpochRepeated, match="epoch 0 in place of epoch 1"):
            next(iter(loader := prepared_by_accelerate(dataset)))
    loader.set_epoch(1)
    assert places_in(loader) == ORDER[131:]
    assert {dataset.part.epoch for _ in loader} == {2}


def test_a_wrapper_may_set_the_epoch_under_a_stock_accelerate_loader(socket):
    class Wrapper(IterableDataset):
        def __iter__(self):
            dataset.set_epoch(1)
            return iter(dataset)

    dataset = Places(socket)
    assert places_in(prepared_by_accelerate(Wrapper())) == ORDER[101:]


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_loader_with_a_count_of_its_own_follows_the_dataset(socket, is_made_anew):
    dataset, loader = Places(socket), None
    for epoch in (3, 4, 4, 7):
        if is_made_anew or loader is None:
            loader = EpochLoader(DataLoader(dataset, 8))
        dataset.set_epoch(epoch)
        assert {dataset.part.epoch for _ in loader} == {epoch}
    assert {dataset.part.epoch for _ in loader} == {8}


def test_a_loader_with_a_count_of_its_own_follows_the_datasets_state(socket):
    saver, dataset = Places(socket), Places(socket)
    saver.set_epoch(1)
    dataset.load_state_dict(saver.state_dict(consumed=30))
    assert places_in(EpochLoader(DataLoader(dataset, 8))) == ORDER[131:]


def test_a_loader_that_is_made_in_a_resumed_epoch_has_the_whole_length(socket):
    dataset = Places(socket)
    dataset.set_epoch(0)
    dataset.load_state_dict(dataset.state_dict(consumed=90))
    assert [len(EpochLoader(DataLoader(dataset, 8, drop_last=drops))) for drops in (False, True)] == [13, 12]


def test_a_dataset_that_is_set_back_behind_a_loaded_state_raises_but_not_in_a_save(socket):
    train(saver := resumed_after(socket, 13), 2)
    loader = new_loader(socket, state := saver.state_dict())
    loader.dataset.set_epoch(0)
    assert loader.state_dict() == state
    with pytest.raises(reshuffle.StateMismatch, match="start the loop at"):
        next(iter(loader))


def test_a_state_from_between_the_epochs_of_another_job_is_refused(socket, up):
    train(loader := new_loader(socket))
    other = new_loader(up(1, "--seed", 1).socket("w0"))
    with pytest.raises(reshuffle.StateMismatch, match="saved with job"):
        other.load_state_dict(loader.state_dict())
    other.dataset.load_state_dict(loader.dataset.state_dict(consumed=101))
    with pytest.raises(reshuffle.StateMismatch, match="saved with job"):
        other.dataset.set_epoch(1)


def test_a_state_from_between_two_machines_turns_needs_those_machines(socket):
    loader, layout = new_loader(socket), json.dumps({"batch_size": 8, "workers": [["w0", "w1"]]})
    with pytest.raises(reshuffle.StateMismatch, match="same machines and batch size"):
        loader.load_state_dict(loader.state_dict() | {"turn": 1, "layout": layout})


MID_EPOCH = {"version": 2, "epoch": 0, "checkpoint": None, "members": ["w0"], "local_ranks": [1]}
MID_EPOCH |= {"tail": "pad", "start": 96, "trained": 96, "resume_at": 0}


@pytest.mark.parametrize(
    ("is_over", "fields", "next_epoch", "start"),
    [
        (False, None, 0, 0),
        (True, {}, 1, 101),
        (False, MID_EPOCH, 0, 96),
        (True, {"at_step": True}, 1, 101),
        (False, MID_EPOCH | {"at_step": True}, 0, 96),
        (False, MID_EPOCH | {"at_step": True, "loop_epoch": 1}, 1, 96),
    ],
)
def test_the_states_of_earlier_versions_load_as_committed(socket, is_over, fields, next_epoch, start):
    dataset = "" if fields is None else json.dumps({"job": Places(socket)._await_job().id} | fields)
    state = {"epoch": 0, "is_over": is_over, "dataset": dataset, "turn": 0, "layout": ""}

    def resume():
        return new_loader(socket, state).next_epoch, rest_after(socket, state)

    assert (only_as_saved(resume) if "loop_epoch" in dataset else resume()) == (next_epoch, ORDER[start:])


RESUME = """
import json, sys, torch, reshuffle.torch as ours
loader = ours.EpochLoader(torch.utils.data.DataLoader(ours.Dataset(sys.argv[1], tail="pad"), 8))
loader.load_state_dict(json.loads(sys.argv[2]))
"""


def end_of_resumed(socket, state, program):
    """The exit status and the log of a process that loads the state and runs the program."""
    arguments = [sys.executable, "-c", RESUME + program, socket, json.dumps(state)]
    process = subprocess.run(arguments, capture_output=True, text=True, check=False)
    return process.returncode, process.stderr


@pytest.mark.parametrize("remedy", ["", "loader.end_epoch()", "loader.set_epoch(0); (_,) = loader"])
def test_owed_batches_of_0_2_0_that_get_no_pass_fail_the_process(socket, remedy):
    dataset = json.dumps({"job": Places(socket)._await_job().id, "loop_epoch": 1} | MID_EPOCH)
    state = {"epoch": 0, "is_over": False, "dataset": dataset, "turn": 0, "layout": ""}
    with switched_on():
        status, log = end_of_resumed(socket, state, f"assert not range(loader.next_epoch, 1)\n{remedy}")
    assert (status, "loader.set_epoch(0)" in log) == ((0, False) if remedy else (1, True))


def test_carried_gradients_that_0_4_0_saved_after_a_gather_need_no_switch(socket):
    train(saver := new_loader(socket), every=4)
    saver.set_epoch(1)
    state = saver.state_dict()
    notes = json.loads(state["dataset"])
    del notes["read_epoch"]  # 0.4.0 left it out of a gathered state
    (loader := new_loader(socket, state | {"dataset": json.dumps(notes)})).set_epoch(1)
    assert train(loader) == ORDER[96:]


BY_A_BARS_TOTAL = """
import tqdm
loader.set_epoch(0)
for number, _ in enumerate(bar := tqdm.tqdm(loader), 1):
    if number % 4 == 0 or number == bar.total:
        loader.commit(number)
"""


@pytest.mark.parametrize("remedy", ["", "loader.end_epoch()", "loader.commit(number)"])
def test_a_last_step_that_waits_for_a_progress_bars_total_fails_the_process(socket, remedy):
    state = resumed_after(socket, 8, every=4).state_dict()
    status, log = end_of_resumed(socket, state, BY_A_BARS_TOTAL + remedy)
    assert (status, "next_pass_length" in log) == ((0, False) if remedy else (1, True))


def raising_at(*places, error=OSError):
    def collate(items):
        if any(it["x"] in places for it in items):
            raise error("a bad sample")
        return default_collate(items)

    return collate


def passing_over_errors(batches):
    batches = iter(batches)
    with suppress(StopIteration):
        while True:
            with suppress(OSError):
                yield next(batches)


@pytest.mark.parametrize(("way", "lead"), [(COUNTS, 0), (AHEAD, 2), (MARKS, 2)])
def test_a_loop_may_pass_over_batches_that_raise(socket, way, lead):
    program = partial(epochs, wrap=lambda it: fetch_ahead(passing_over_errors(it), lead), names_them=True)
    judge(socket, program, way, collate_fn=raising_at(0, 40, 48, 100))


@pytest.mark.parametrize("processes", [0, 2])
def test_a_loop_that_counts_its_batches_may_pass_over_some_that_raise(socket, processes):
    loader, read = new_loader(socket, collate_fn=raising_at(0, 100), num_workers=processes), []
    for _ in range(EPOCHS):
        batches = iter(loader)
        for _ in range(len(loader)):
            with suppress(OSError):
                read.append(next(batches))
    assert places_in(read) == ORDER[8:96] + ORDER[101:]


def test_a_run_that_a_bad_batch_ends_resumes_at_it(socket):
    loader = new_loader(socket, collate_fn=raising_at(40))
    with pytest.raises(OSError, match="a bad sample"):
        train(loader)
    assert rest_after(socket, loader.state_dict()) == ORDER[40:]


def test_a_pass_that_was_interrupted_does_not_seem_to_be_over(socket):
    batches = iter(new_loader(socket, collate_fn=raising_at(0, error=KeyboardInterrupt)))
    with pytest.raises(KeyboardInterrupt):
        next(batches)
    with pytest.raises(reshuffle.Error, match="cannot go on after KeyboardInterrupt"):
        next(batches)
