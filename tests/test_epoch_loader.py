"""EpochLoader and the frameworks in one process, resumed from every kind of checkpoint.

Another batch size stands in for another number of machines: both change how many batches an epoch has.
"""

import gc
import json
import os
import pickle
import runpy
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial
from itertools import islice, pairwise, product
from pathlib import Path
from queue import Queue
from threading import Thread, current_thread

import pytest
import torch
from torch.utils.data import DataLoader, Subset

import reshuffle
from cluster import in_parallel
from reshuffle.torch import Dataset, EpochLoader
from stop_and_resume import WRAPPERS, fetch_ahead
from test_dataset import run_group

EPOCHS = 2


@pytest.fixture
def open_dataset(up):
    """`open_dataset()` gives a new dataset of 101 samples, whose items are their numbers."""
    socket = up(1).socket("w0")
    return lambda tail="pad": Dataset(socket, tail=tail, transform=lambda key, _: {"x": int(Path(key).stem)})


@pytest.fixture
def order(open_dataset):
    """The samples of all epochs, in the order in which the dataset alone gives them."""
    dataset, numbers = open_dataset(), []
    for epoch in range(EPOCHS):
        dataset.set_epoch(epoch)
        numbers += [item["x"] for item in dataset]
    return numbers


def numbers_in(batches):
    return [number for batch in batches for number in batch["x"].tolist()]


class Model(torch.nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.trained_on = []

    def forward(self, x):
        self.trained_on += x.tolist()
        return {"loss": super().forward(x[:, None] / 100).mean()}


def test_each_pass_is_the_next_epoch_and_a_peek_is_free(open_dataset, order):
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    assert numbers_in([next(iter(loader))]) == order[:8]
    assert numbers_in(loader) + numbers_in(loader) == order
    assert (len(loader), loader.next_epoch) == (13, 2)


def test_passes_that_stop_early_raise_unless_the_epoch_is_set(open_dataset, order):
    loader = EpochLoader(DataLoader(open_dataset(), 8))

    def short_pass():
        return numbers_in(batch for _, batch in zip(range(8), loader, strict=False))

    short_pass()
    with pytest.raises(reshuffle.EpochRepeated, match=r"loader\.set_epoch"):
        short_pass()
    loader.set_epoch(1)
    assert short_pass() == order[101:165]


@pytest.mark.parametrize("names_the_epoch", [False, True])
def test_a_state_from_any_batch_resumes_at_the_next(open_dataset, order, names_the_epoch):
    loader, read, saved = EpochLoader(DataLoader(open_dataset(), 30, num_workers=2)), 0, []
    for epoch in range(EPOCHS):
        saved.append((epoch, read, loader.state_dict()))
        for batch in loader:
            read += len(batch["x"])
            saved.append((epoch, read, loader.state_dict()))

    for saved_epoch, read, state in saved:
        loader, rest = EpochLoader(DataLoader(open_dataset(), 7)), []
        loader.load_state_dict(json.loads(json.dumps(state)))
        assert loader.state_dict() == state
        for epoch in range(saved_epoch if names_the_epoch else loader.next_epoch, EPOCHS):
            if names_the_epoch:
                loader.set_epoch(epoch)
            rest += numbers_in(loader)
        assert rest == order[read:]


def test_a_state_from_between_two_machines_turns_needs_those_machines(open_dataset):
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    layout = json.dumps({"batch_size": 8, "workers": [["w0", "w1"]]})
    with pytest.raises(reshuffle.StateMismatch, match="same machines and batch size"):
        loader.load_state_dict(loader.state_dict() | {"turn": 1, "layout": layout})


def test_loaders_that_a_count_could_not_resume_are_refused(open_dataset):
    dataset = open_dataset()
    for options in ({"shuffle": True}, {"in_order": False}, {"batch_sampler": [[0]]}):
        with pytest.raises(ValueError, match="already shuffled and divided"):
            EpochLoader(DataLoader(dataset, **options))
    with pytest.raises(ValueError, match="same number of steps"):
        EpochLoader(DataLoader(open_dataset("uneven")))
    with pytest.raises(TypeError, match="not a Subset"):
        EpochLoader(DataLoader(Subset(dataset, [0])))


def stepper():
    """A function that takes a step with a new optimizer."""
    return torch.optim.SGD(Model().parameters()).step


def rest_after(state, open_dataset):
    loader = EpochLoader(DataLoader(open_dataset(), 7))
    loader.load_state_dict(state)
    return [number for _ in range(loader.next_epoch, EPOCHS) for number in numbers_in(loader)]


@pytest.mark.parametrize("steps", [False, True])
@pytest.mark.parametrize("processes", [{}, {"num_workers": 1, "persistent_workers": True}], ids=str)
def test_a_peek_moves_neither_the_pass_nor_the_position(open_dataset, order, steps, processes):
    loader, step = EpochLoader(DataLoader(open_dataset(), 20, **processes)), steps and stepper()
    trained, saved = [], []
    for batch in loader:
        trained += numbers_in([batch])
        if steps:
            step()
        next(iter(loader))
        saved.append((len(trained), loader.state_dict()))
    assert trained == order[:101]
    for count, state in saved:
        assert rest_after(state, open_dataset) == order[count:]


def test_a_peek_at_the_last_batch_of_a_resumed_epoch_does_not_use_it_up(open_dataset, order):
    loader = EpochLoader(DataLoader(open_dataset(), 20))
    list(islice(loader, 5))
    loader.load_state_dict(loader.state_dict())
    next(iter(loader))
    assert numbers_in(loader) == order[100:101]


def test_a_position_leaves_out_the_batches_since_the_last_step(open_dataset, order):
    loader, step = EpochLoader(DataLoader(open_dataset(), 8)), stepper()
    for number, _ in enumerate(islice(loader, 3), 1):
        if number == 2:
            step()
    assert rest_after(loader.state_dict(), open_dataset) == order[16:]


@pytest.mark.parametrize("steps", [False, True])
@pytest.mark.parametrize("wrap", [EpochLoader, lambda loader: loader], ids=["ours", "stock"])
def test_short_passes_over_the_same_batches_raise_but_one_may_precede_training(open_dataset, wrap, steps):
    dataset, step = open_dataset(), stepper() if steps else lambda: None
    loader = wrap(DataLoader(dataset, 1))

    def short_passes(count):
        for _ in range(count):
            for _ in islice(loader, 10):
                step()

    dataset.set_epoch(0)
    list(islice(loader, 10))
    short_passes(1)
    dataset.set_epoch(1)
    with pytest.raises(reshuffle.EpochRepeated):
        short_passes(3)


def test_a_new_loader_may_begin_epoch_0_again_only_for_a_new_optimizer(open_dataset):
    dataset = open_dataset()

    def train_an_epoch(step):
        for _ in EpochLoader(DataLoader(dataset, 8)):
            step()

    train_an_epoch(stepper())
    train_an_epoch(step := stepper())
    with pytest.raises(reshuffle.EpochRepeated, match="keep one loader"):
        train_an_epoch(step)


def test_nor_may_a_loader_of_a_new_dataset_but_after_a_trial(open_dataset):
    def train(batches, step):
        for _ in islice(EpochLoader(DataLoader(open_dataset(), 8)), batches):
            step()

    train(None, stepper())
    train(6, step := stepper())
    train(None, step)
    with pytest.raises(reshuffle.EpochRepeated, match="keep one loader"):
        train(None, step)


def test_a_new_loader_for_each_stage_does_not_begin_the_shuffles_again_in_silence(open_dataset):
    dataset, step, epochs = open_dataset(), stepper(), []
    with suppress(reshuffle.EpochRepeated):
        for batch_size in (8, 16):
            loader = EpochLoader(DataLoader(dataset, batch_size))
            for _ in range(2):
                for _ in loader:
                    step()
                epochs.append(dataset.part.epoch)
    assert len(set(epochs)) == len(epochs)


def test_a_peek_at_all_of_a_short_epoch_does_not_end_the_pass_around_it(open_dataset, order):
    loader, step, trained = EpochLoader(DataLoader(open_dataset(), 60)), stepper(), []
    for batch in loader:
        if not trained:
            list(islice(loader, 3))
        trained += numbers_in([batch])
        step()
        loader.state_dict()
    assert trained + numbers_in(loader) == order


def test_a_compiled_step_is_seen_and_compiled_only_once(open_dataset, order):
    model, graphs = Model(), []
    optimizer, loader = torch.optim.SGD(model.parameters()), EpochLoader(DataLoader(open_dataset(), 8))
    model(torch.ones(1))["loss"].backward()
    step = torch.compile(lambda: optimizer.step(), backend=lambda graph, _: graphs.append(graph) or graph)
    for number, _ in enumerate(islice(loader, 6), 1):
        if number < 6:
            step()
    assert len(graphs) == 1
    assert rest_after(loader.state_dict(), open_dataset) == order[40:]


def test_a_loader_may_be_pickled(up):
    loader = EpochLoader(DataLoader(Dataset(up(1).socket("w0"), tail="pad"), 8))
    list(islice(loader, 5))
    assert pickle.loads(pickle.dumps(loader)).state_dict() == loader.state_dict()


@pytest.mark.parametrize("batches", [0, 5, 13])
def test_a_pickled_loader_goes_on_from_its_position(up, batches):
    loader, step = EpochLoader(DataLoader(Dataset(up(1).socket("w0"), tail="pad"), 8)), stepper()
    for _ in islice(loader, batches):
        step()
    loader = pickle.loads(pickle.dumps(loader))
    assert sum(1 for _ in range(loader.next_epoch, EPOCHS) for _ in loader) == 13 * EPOCHS - batches


def test_a_loader_may_be_pickled_on_a_thread_once_its_last_gradients_are_dropped(up):
    loader = EpochLoader(DataLoader(Dataset(up(1).socket("w0"), tail="pad"), 8))
    weight = torch.zeros(1, requires_grad=True)
    optimizer = torch.optim.SGD([weight])
    for number, _ in enumerate(loader, 1):
        weight.sum().backward()
        if number % 5 == 0:
            optimizer.step()
    optimizer.zero_grad()
    with ThreadPoolExecutor(1) as thread:
        pickled = thread.submit(pickle.dumps, loader).result()
    assert pickle.loads(pickled).state_dict()["is_over"]


def test_a_pickled_loader_stays_in_a_finished_epoch_that_the_loop_has_named(up):
    dataset = Dataset(up(1).socket("w0"), tail="pad")
    loader = EpochLoader(DataLoader(dataset, 8))
    list(loader)
    loader.load_state_dict(loader.state_dict())
    dataset.set_epoch(0)
    for it in (pickle.loads(pickle.dumps(loader)), loader):
        assert (it.next_epoch, len(list(it)), it.next_epoch, len(list(it))) == (0, 0, 1, 13)


class OwnsItsTransform:
    def __init__(self, socket):
        dataset = Dataset(socket, tail="pad", transform=self.decode)
        self.loader = EpochLoader(DataLoader(dataset, 8, num_workers=1, multiprocessing_context="spawn"))

    def decode(self, key, _sample):
        return {"x": int(Path(key).stem)}


def test_a_spawned_process_may_get_a_dataset_whose_transform_refers_to_the_loader(up):
    loader, loop = OwnsItsTransform(up(1).socket("w0")).loader, Loop()
    with suppress(RuntimeError):  # the DataLoader's process has died
        train_from_next_epoch(loader, loop)
    assert len(loop.stepped_on) == 101 * EPOCHS


def test_a_position_from_before_the_first_step_leaves_out_its_batches(open_dataset, order):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    _optimizer = torch.optim.SGD(model.parameters())
    for batch in islice(loader, 2):
        model(**batch)["loss"].backward()
    assert rest_after(loader.state_dict(), open_dataset) == order


def test_an_optimizer_is_found_though_the_collector_is_frozen(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    gc.freeze()
    try:
        for batch in islice(loader, 5):
            loop.backward(batch)
        assert samples_before(loader) == 0
    finally:
        gc.unfreeze()


@pytest.mark.parametrize("way", ["max_norm", "mask"])
def test_a_forward_pass_that_writes_to_its_weights_is_no_update(open_dataset, way):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    embedding = torch.nn.Embedding.from_pretrained(
        torch.ones(5, 2), False, max_norm=2 if way == "max_norm" else None
    )
    embedding.weight.data[2:] = 9
    _optimizer = torch.optim.SGD([*model.parameters(), embedding.weight])
    for number, batch in enumerate(islice(loader, 5)):
        if way == "mask":
            embedding.weight.data[0] = 0
        (model(**batch)["loss"] + embedding(torch.tensor(number)).sum()).backward()
        assert samples_before(loader) == 0
    model.weight.data += 1
    assert samples_before(loader) == 40


def test_a_position_from_before_the_first_gradient_leaves_out_its_batch(open_dataset, order):
    loader, _optimizer = EpochLoader(DataLoader(open_dataset(), 8)), torch.optim.SGD(Model().parameters())
    states = [loader.state_dict() for _ in islice(loader, 1)]
    assert rest_after(states[0], open_dataset) == order


def test_one_rank_may_peek_before_the_others_have_come_to_the_epoch(up):
    socket = up(1).socket("w0")
    loader = EpochLoader(DataLoader(Dataset(socket, tail="pad", local=(0, 2), timeout=2), 8))
    batch = None
    with suppress(reshuffle.Timeout):
        batch = next(iter(loader))
    assert batch


def prepared_by_accelerate(loader):
    from accelerate import Accelerator

    return Accelerator(cpu=True).prepare(loader)


@pytest.mark.parametrize("wrap", [EpochLoader, prepared_by_accelerate])
@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_loader_with_a_count_of_its_own_follows_the_dataset(open_dataset, wrap, is_made_anew):
    dataset, loader = open_dataset(), None
    for epoch in (3, 4, 4, 7):
        if is_made_anew or loader is None:
            loader = wrap(DataLoader(dataset, 8))
        dataset.set_epoch(epoch)
        assert {dataset.part.epoch for _ in loader} == {epoch}
    assert {dataset.part.epoch for _ in loader} == {8}


@pytest.mark.parametrize("wrap", [EpochLoader, prepared_by_accelerate])
def test_a_loader_with_a_count_of_its_own_follows_the_datasets_state(open_dataset, order, wrap):
    saver, dataset = open_dataset(), open_dataset()
    saver.set_epoch(1)
    dataset.load_state_dict(saver.state_dict(consumed=30))
    assert numbers_in(wrap(DataLoader(dataset, 8))) == order[131:]


def test_a_loader_that_is_made_in_a_resumed_epoch_has_the_whole_length(open_dataset):
    dataset = open_dataset()
    dataset.set_epoch(0)
    dataset.load_state_dict(dataset.state_dict(consumed=90))
    assert [len(EpochLoader(DataLoader(dataset, 8, drop_last=drops))) for drops in (False, True)] == [13, 12]


def test_a_state_from_between_the_epochs_of_another_job_is_refused(open_dataset, up):
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    list(loader)
    other = Dataset(up(1, "--seed", 1).socket("w0"), tail="pad")
    with pytest.raises(reshuffle.StateMismatch, match="saved with job"):
        EpochLoader(DataLoader(other, 8)).load_state_dict(loader.state_dict())
    other.load_state_dict(loader.dataset.state_dict(consumed=101))
    with pytest.raises(reshuffle.StateMismatch, match="saved with job"):
        other.set_epoch(1)


def copies(batches):
    return ({"x": it["x"].clone()} for it in batches)


@pytest.mark.parametrize("bad", [{11}, {5, 11}, {10, 11}], ids=str)
def test_a_loop_may_pass_over_the_last_batch_but_one_behind_a_prefetcher(open_dataset, bad):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for epoch in range(EPOCHS):
        for number, batch in enumerate(fetch_ahead(copies(loader), 1)):
            if number not in bad:
                loop.train(batch)
                assert samples_before(loader) == 101 * epoch + min(8 * (number + 1), 101)
        assert loader.state_dict()["is_over"]


@pytest.mark.parametrize(("bad", "last"), [(0, 6), (1, 2)])
def test_a_loop_that_keeps_labels_may_pass_over_an_early_batch_behind_a_prefetcher(open_dataset, bad, last):
    loader, loop, labels = EpochLoader(DataLoader(open_dataset(), 8)), Loop(), []
    for number, batch in enumerate(fetch_ahead(copies(loader), 1)):
        labels.append(batch["x"])
        if number != bad:
            loop.train(batch)
        if number == last:
            assert samples_before(loader) == 8 * (last + 1)


def test_a_prefetcher_may_look_for_the_end_as_soon_as_it_has_the_last_batch(open_dataset):
    def with_the_end(batches):
        yield from islice(batches, 12)
        yield from list(batches)

    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in islice(fetch_ahead(with_the_end(iter(loader)), 1), 12):
        loop.train(batch)
    assert samples_before(loader) == 96


def prefetch_a_copy(batches):
    held = None
    for batch in batches:
        batch = {"x": batch["x"].clone()}
        if held:
            yield held
        held = batch
    yield held


def test_a_prefetcher_that_copies_may_read_from_another(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for number, batch in enumerate(prefetch_a_copy(prefetch_a_copy(loader)), 1):
        loop.train(batch)
        assert samples_before(loader) == min(8 * number, 101)


def test_a_prefetcher_may_read_from_a_filter_that_drops_the_second_batch(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in islice(prefetch_a_copy(it for number, it in enumerate(loader) if number != 1), 5):
        loop.train(batch)
    assert samples_before(loader) == 48


def test_one_ranks_own_backward_pass_leaves_its_state_alone_behind_a_prefetcher(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for number, batch in enumerate(fetch_ahead(copies(loader), 1)):
        if number != 12:
            loop.train(batch)
    of_other_ranks = loader.state_dict()
    torch.ones(1, requires_grad=True).backward()
    assert loader.state_dict() == of_other_ranks


def resumed_after(batches, open_dataset):
    """A new loader of batches of 8, with the state of a loop that has stepped on so many."""
    saver, step = EpochLoader(DataLoader(open_dataset(), 8)), stepper()
    for _ in islice(saver, batches):
        step()
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    loader.load_state_dict(saver.state_dict())
    return loader


def test_a_resumed_loop_is_known_to_step_before_its_first_gradient(open_dataset, order):
    loader = resumed_after(5, open_dataset)
    states = [loader.state_dict() for _ in islice(loader, 1)]
    assert rest_after(states[0], open_dataset) == order[40:]


def test_a_peek_at_all_that_a_resume_left_is_undone_by_naming_the_epoch(open_dataset, order):
    loader = resumed_after(11, open_dataset)
    list(islice(loader, 3))
    loader.set_epoch(0)
    assert numbers_in(loader) == order[88:101]


def test_a_peek_at_all_that_a_resume_left_does_not_use_it_up(open_dataset, order):
    loader = resumed_after(11, open_dataset)
    list(islice(loader, 3))
    assert numbers_in(loader) == order[88:101]


def test_a_long_look_in_mid_pass_may_reach_the_end_of_a_resumed_epoch(open_dataset, order):
    loader, step, trained = resumed_after(8, open_dataset), stepper(), []
    saved = {}
    for batch in islice(loader, 4):
        list(islice(loader, 6))
        saved[64 + len(trained)] = loader.state_dict()
        trained += numbers_in([batch])
        step()
    assert trained == order[64:96]
    for count, state in saved.items():
        assert rest_after(state, open_dataset) == order[count:]


def test_a_peek_that_stays_open_does_not_hold_a_short_rest_back(open_dataset, order):
    """The rest's gradients wait for a step in the next epoch."""
    loader = resumed_after(11, open_dataset)
    next(_peek := iter(loader))
    assert numbers_in(loader) + numbers_in(loader) == order[88:]


def test_a_step_before_any_batch_does_not_stop_the_count_of_a_loop_with_no_optimizer(open_dataset, order):
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    stepper()()
    list(islice(loader, 5))
    assert rest_after(loader.state_dict(), open_dataset) == order[40:]


def test_a_first_step_is_noticed_though_a_warm_up_has_left_gradients(open_dataset, order):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    _optimizer = torch.optim.SGD(model.parameters())
    model(torch.ones(1))["loss"].backward()
    for batch in islice(loader, 2):
        model(**batch)["loss"].backward()
    assert rest_after(loader.state_dict(), open_dataset) == order


def test_a_position_leaves_out_a_batch_that_a_wrapper_has_fetched_ahead(open_dataset, order):
    loader, step = EpochLoader(DataLoader(open_dataset(), 8)), stepper()
    for _batch, _next in islice(pairwise(loader), 5):
        step()
    assert rest_after(loader.state_dict(), open_dataset) == order[40:]


def accelerated(loader):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    return prepare(Accelerator(cpu=True), loader)


@pytest.mark.parametrize("wrap", [EpochLoader, accelerated])
def test_a_loop_that_counts_epochs_itself_resumes_after_batches_that_took_no_step(open_dataset, order, wrap):
    def resumed(state):
        loader = wrap(DataLoader(open_dataset(), 8))
        loader.load_state_dict(state)
        return loader

    loader, step = wrap(DataLoader(open_dataset(), 8)), stepper()
    for number, _ in enumerate(loader, 1):
        if number % 4 == 0:
            step()
        at_last_batch = loader.state_dict()
    assert numbers_in(resumed(at_last_batch)) == order[96:101]

    for state in [loader.state_dict(), *(loader.state_dict() for _ in islice(loader, 2))]:
        counting, naming = resumed(resumed(state).state_dict()), resumed(state)
        next(iter(counting))
        assert counting.next_pass_length() == 14
        assert numbers_in(batch for batch in counting if not step()) == order[96:]
        assert counting.next_epoch == EPOCHS
        naming.set_epoch(0)
        assert numbers_in(naming) == order[96:101]
        assert rest_after(state, open_dataset) == order[96:]


def after_batches_that_took_no_step(dataset):
    """A new loader of batches of 4, with the state of a loop that has left epoch 0 after one such batch."""
    saver, step = EpochLoader(DataLoader(dataset, 4)), stepper()
    for number, _ in enumerate(saver, 1):
        if number < len(saver):
            step()
    loader = EpochLoader(DataLoader(dataset, 4))
    loader.load_state_dict(saver.state_dict())
    return loader


def log_the_next_epoch_on_some_ranks(rank, socket):
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: key)
    for readers, asks_length in product(([0], [1], [0, 1]), (False, True)):
        loader = after_batches_that_took_no_step(dataset)
        state, length = loader.state_dict(), 1 + len(loader)
        if rank in readers:
            assert loader.next_epoch == 1
        assert loader.state_dict() == state
        assert not asks_length or loader.next_pass_length() == length
        assert sum(1 for _ in loader) == length
        torch.distributed.barrier()


def test_ranks_get_equal_passes_whichever_of_them_read_the_next_epoch(up, tmp_path):
    run_group(tmp_path, log_the_next_epoch_on_some_ranks, [up(1).socket("w0")] * 2)


SENT_PROGRAM = """
dataset = Dataset(socket, tail="pad", transform=lambda key, _: key, local=local)
loader = after_batches_that_took_no_step(dataset)
for epoch in range(loader.next_epoch, EPOCHS):
    lengths.append(loader.next_pass_length())
    break
"""


def run_with_the_source_on_one_rank(folder, rank, socket, is_placed_by_hand=False, is_stale=False):
    """As under Ray, which sends a function to other machines without its file."""
    (own := folder / f"machine{rank}").mkdir()
    os.chdir(own)
    if rank == 0 or is_stale:
        (own / "sent.py").write_text("# an earlier version\n" * rank + SENT_PROGRAM)
    lengths = []
    names = {name: it for name, it in globals().items() if not name.startswith("__")}
    names["local"] = (rank, 2) if is_placed_by_hand else None
    exec(compile(SENT_PROGRAM, "sent.py", "exec"), names | {"socket": socket, "lengths": lengths})
    (folder / f"{rank}.json").write_text(json.dumps(lengths))


def test_ranks_get_equal_passes_whichever_of_them_have_the_programs_source(up, tmp_path):
    run_group(tmp_path, partial(run_with_the_source_on_one_rank, tmp_path), [up(1).socket("w0")] * 2)
    assert [(tmp_path / f"{rank}.json").read_text() for rank in range(2)] == ["[1]"] * 2


def expect_equal_passes(up, folder, **options):
    run_group(folder, partial(run_with_the_source_on_one_rank, folder, **options), [up(1).socket("w0")] * 2)
    assert (folder / "0.json").read_text() == (folder / "1.json").read_text()


def test_ranks_get_equal_passes_though_one_has_an_earlier_version_of_the_source(up, tmp_path):
    expect_equal_passes(up, tmp_path, is_stale=True)


def test_ranks_that_are_placed_by_hand_get_equal_passes_though_one_lacks_the_source(up, tmp_path):
    expect_equal_passes(up, tmp_path, is_placed_by_hand=True)


def overflow_on_one_rank(rank, socket):
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})
    loader, loop = EpochLoader(DataLoader(dataset, 4)), Loop()
    for number, batch in enumerate(loader):
        (loop.model(**batch)["loss"] * (torch.inf if (rank, number) == (1, 12) else 1)).backward()
        if number < 12:
            loop.step()
    assert not loader.state_dict()["is_over"]


def test_an_overflow_on_one_rank_ends_no_epoch(up, tmp_path):
    run_group(tmp_path, overflow_on_one_rank, [up(1).socket("w0")] * 2)


def skip_the_last_step_on_all_ranks(folder, rank, socket):
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})
    loader, loop, scaler = EpochLoader(DataLoader(dataset, 4)), Loop(), torch.amp.GradScaler("cpu")
    for number, batch in enumerate(loader):
        loop.optimizer.zero_grad()
        scaler.scale(loop.model(**batch)["loss"] * (torch.inf if number == 12 else 1)).backward()
        scaler.step(loop.optimizer)
        scaler.update()
    loader.load_state_dict(loader.state_dict())
    (folder / f"{rank}.json").write_text(json.dumps(list(range(loader.next_epoch, EPOCHS))))


def test_an_epoch_is_over_if_the_scalers_of_several_ranks_skip_its_last_step(up, tmp_path):
    run_group(tmp_path, partial(skip_the_last_step_on_all_ranks, tmp_path), [up(1).socket("w0")] * 2)
    assert [(tmp_path / f"{rank}.json").read_text() for rank in range(2)] == ["[1]"] * 2


def train_a_head_under_fsdp(folder, accumulation, rank, socket):
    """Only the last rank's shard has gradients. The last batch has no step."""
    from torch.distributed.fsdp import FullyShardedDataParallel

    layers = torch.nn.Sequential(torch.nn.Embedding(101, 4).requires_grad_(False), torch.nn.Linear(4, 1))
    model = FullyShardedDataParallel(layers, use_orig_params=True, device_id=torch.device("cpu"))
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: int(Path(key).stem))
    loader, optimizer = EpochLoader(DataLoader(dataset, 4)), torch.optim.SGD(model.parameters())
    for number, batch in enumerate(loader, 1):
        model(batch).sum().backward()
        if number % accumulation == 0 and number < 13:
            optimizer.step()
            optimizer.zero_grad()
    if accumulation > 1:
        optimizer.zero_grad()
    (folder / f"{rank}.json").write_text(json.dumps(loader.state_dict()["is_over"]))


@pytest.mark.parametrize("accumulation", [1, 4])
def test_ranks_agree_that_an_epoch_is_over_though_only_one_has_gradients(up, tmp_path, accumulation):
    run_group(tmp_path, partial(train_a_head_under_fsdp, tmp_path, accumulation), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def test_an_epoch_is_over_if_several_ranks_drop_its_last_gradients(up, tmp_path):
    run_group(tmp_path, partial(train_a_head_under_fsdp, tmp_path, 4), [up(1).socket("w0")] * 2)
    assert [(tmp_path / f"{rank}.json").read_text() for rank in range(2)] == ["true"] * 2


def step_at_the_length_under_no_sync(rank, socket):
    def syncs(number, batches):
        return number % 4 == 0 or number == batches

    dataset = Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})
    loader, loop = EpochLoader(DataLoader(dataset, 4)), Loop()
    model = torch.nn.parallel.DistributedDataParallel(loop.model)
    for batch in islice(loader, 4):
        model(**batch)["loss"].backward()
        loop.step()
    loader.load_state_dict(loader.state_dict())
    for number, batch in enumerate(loader, 1):
        with nullcontext() if syncs(number, len(loader)) else model.no_sync():
            model(**batch)["loss"].backward()
        if number % 4 == 0 or number == len(loader):
            loop.step()
    torch.distributed.all_gather_object(weights := [None] * 2, loop.model.weight.item())
    assert weights[0] == weights[1]


def test_a_resumed_length_brings_no_step_on_gradients_that_are_not_synchronized(up, tmp_path):
    run_group(tmp_path, step_at_the_length_under_no_sync, [up(1).socket("w0")] * 2)


def test_a_loop_that_counts_epochs_itself_may_log_the_next_epoch_on_all_ranks(open_dataset, order):
    loader = after_batches_that_took_no_step(open_dataset())
    print(loader.next_epoch)
    assert numbers_in(loader) == order[100:]


def test_a_position_follows_updates_by_hand_beside_an_optimizer_that_never_steps(open_dataset, order):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    optimizer = torch.optim.SGD(model.parameters())
    for batch in islice(loader, 5):
        optimizer.zero_grad()
        model(**batch)["loss"].backward()
        loader.state_dict()
        model.weight.data -= model.weight.grad
    assert rest_after(loader.state_dict(), open_dataset) == order[40:]


@pytest.mark.filterwarnings("ignore")
def test_parameters_whose_values_cannot_be_read_do_not_disturb_the_position(open_dataset, order):
    freed = torch.ones(4)
    freed.untyped_storage().resize_(0)
    odd = [freed, torch.ones(0, 3), torch.ones(()), torch.ones(2, 3).T, torch.full((2,), torch.nan)]
    odd += [torch.ones(2, device="meta"), torch.ones(2).to_sparse(), torch.eye(2).to_sparse_csr()]
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    _optimizer = torch.optim.SGD([*model.parameters(), *torch.nn.LazyLinear(1).parameters(), *odd])
    for batch in islice(loader, 2):
        model(**batch)["loss"].backward()
    assert rest_after(loader.state_dict(), open_dataset) == order


def test_a_position_awaits_the_first_step_of_an_optimizer_on_copies_of_the_weights(open_dataset, order):
    """As under DeepSpeed's ZeRO, whose copies have gradients only during a step."""
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    _optimizer = torch.optim.SGD([it.detach().clone() for it in model.parameters()])
    for batch in islice(loader, 7):
        model(**batch)["loss"].backward()
        state = loader.state_dict()
    assert rest_after(state, open_dataset) == order


def test_a_step_after_a_peek_is_not_taken_for_an_update_by_hand(open_dataset, order):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    optimizer = torch.optim.SGD(model.parameters())
    for batch in islice(loader, 3):
        model(**batch)["loss"].backward()
    optimizer.step()
    assert rest_after(loader.state_dict(), open_dataset) == order


@pytest.mark.parametrize(("consumed", "processes"), [(96, 0), (72, 2)])
def test_a_datasets_short_rest_outlasts_a_peek_but_not_training(open_dataset, order, consumed, processes):
    dataset = open_dataset()
    dataset.set_epoch(0)
    dataset.load_state_dict(dataset.state_dict(consumed))
    dataset.set_epoch(0)
    loader, step = DataLoader(dataset, 8, num_workers=processes), stepper()
    next(iter(loader))
    dataset.set_epoch(0)
    assert numbers_in(batch for batch in loader if not step()) == order[consumed:101]
    dataset.set_epoch(0)
    assert numbers_in(loader) == order[:101]


class Loop:
    """A model and its optimizer. `stepped_on` has the samples that have reached the weights."""

    def __init__(self):
        self.model, self.stepped_on = Model(), []
        self.optimizer = torch.optim.SGD(self.model.parameters())

    def backward(self, *batches):
        self.model(torch.cat([batch["x"] for batch in batches]))["loss"].backward()

    def step(self):
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.stepped_on = list(self.model.trained_on)

    def train(self, *batches):
        self.backward(*batches)
        self.step()


def samples_before(loader):
    """How many of all epochs' samples a state of the loader leaves behind, on one rank."""
    state = loader.state_dict()
    return 101 * (state["epoch"] + state["is_over"]) + json.loads(state["dataset"]).get("start", 0)


@pytest.mark.parametrize("spans_epochs", [False, True])
@pytest.mark.parametrize("accumulation", [1, 3])
@pytest.mark.parametrize("wrap", WRAPPERS.values(), ids=WRAPPERS)
def test_every_position_is_exact_under_a_wrapper_that_fetches_ahead(
    open_dataset, wrap, accumulation, spans_epochs
):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    passes = [(batch for _ in range(EPOCHS) for batch in loader)] if spans_epochs else [loader] * EPOCHS
    for number, batch in enumerate((batch for batches in passes for batch in wrap(batches)), 1):
        assert samples_before(loader) == len(loop.stepped_on)
        loop.backward(batch)
        if number % accumulation == 0:
            loop.step()
        assert samples_before(loader) == len(loop.stepped_on)


def loader_that_raises(dataset, bad, error=OSError, **options):
    """A DataLoader of batches of 8, of which each raises that has one of these samples."""
    decode = dataset.transform

    def transform(key, sample):
        if int(Path(key).stem) in bad:
            raise error(key)
        return decode(key, sample)

    dataset.transform = transform
    return DataLoader(dataset, 8, **options)


def passing_over_errors(loader):
    batches = iter(loader)
    while True:
        try:
            yield next(batches)
        except OSError:
            continue
        except StopIteration:
            return


def good_batches(order, bad):
    """Where each begins in the order of all epochs, and its samples."""
    starts = [start for first in range(0, len(order), 101) for start in range(first, first + 101, 8)]
    batches = {start: order[start:end] for start, end in pairwise([*starts, len(order)])}
    return {start: batch for start, batch in batches.items() if not bad & set(batch)}


def prepared_by_us(loader):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    return prepare(Accelerator(cpu=True), loader)


@pytest.mark.parametrize(("wrap", "processes"), [(EpochLoader, 0), (EpochLoader, 2), (prepared_by_us, 0)])
@pytest.mark.parametrize("lead", [0, 2])
def test_a_loop_may_pass_over_batches_that_raise(open_dataset, order, wrap, processes, lead):
    bad = {order[0], order[40], order[48], order[100]}
    loader, loop = wrap(loader_that_raises(open_dataset(), bad, num_workers=processes)), Loop()
    good = good_batches(order, bad)
    for _ in range(EPOCHS):
        for batch in fetch_ahead(passing_over_errors(loader), lead) if lead else passing_over_errors(loader):
            loop.train(batch)
            before = samples_before(loader)
            assert loop.stepped_on == [it for start in good if start < before for it in good[start]]
    assert loop.stepped_on == [it for batch in good.values() for it in batch]


@pytest.mark.parametrize("steps", [False, True])
def test_a_run_that_a_bad_batch_ends_resumes_at_it(open_dataset, order, steps):
    loader, loop = EpochLoader(loader_that_raises(open_dataset(), {order[40]})), Loop()
    with pytest.raises(OSError, match="bin"):  # noqa: PT012
        for batch in loader:
            if steps:
                loop.train(batch)
    assert samples_before(loader) == 40


def test_a_resume_may_have_only_a_bad_batch_left(open_dataset, order):
    bad = {order[100]}
    saver, loop = EpochLoader(loader_that_raises(open_dataset(), bad)), Loop()
    for batch in passing_over_errors(saver):
        loop.train(batch)
    loader = EpochLoader(loader_that_raises(open_dataset(), bad))
    loader.load_state_dict(saver.state_dict())
    for _ in range(loader.next_epoch, EPOCHS):
        for batch in passing_over_errors(loader):
            loop.train(batch)
    assert loop.stepped_on == [it for batch in good_batches(order, bad).values() for it in batch]


@pytest.mark.parametrize("steps", [False, True])
def test_a_loop_that_counts_its_batches_may_pass_over_the_last(open_dataset, order, steps):
    bad, read = {order[100]}, []
    loader, loop = EpochLoader(loader_that_raises(open_dataset(), bad)), Loop()
    for _ in range(EPOCHS):
        batches = iter(loader)
        for _ in range(len(loader)):
            with suppress(OSError):
                read.append(next(batches))
                if steps:
                    loop.train(read[-1])
    assert numbers_in(read) == [it for batch in good_batches(order, bad).values() for it in batch]


def test_a_pass_that_was_interrupted_does_not_seem_to_be_over(open_dataset, order):
    batches = iter(EpochLoader(loader_that_raises(open_dataset(), {order[0]}, KeyboardInterrupt)))
    with pytest.raises(KeyboardInterrupt):
        next(batches)
    with pytest.raises(reshuffle.Error, match="cannot go on after KeyboardInterrupt"):
        next(batches)


def pass_over_a_bad_batch_in_one_replica(_, socket):
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})
    loader = EpochLoader(loader_that_raises(dataset, {7}), dp_rank=0)
    assert len(list(passing_over_errors(loader))) == len(loader) - 1


def test_every_rank_of_a_replica_passes_over_a_bad_batch(up, tmp_path):
    run_group(tmp_path, pass_over_a_bad_batch_in_one_replica, [up(1).socket("w0")] * 2)


def test_a_batch_that_is_fetched_between_a_backward_pass_and_its_step_is_not_counted(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    batch = next(batches := iter(loader))
    while batch:
        loop.backward(batch)
        batch = next(batches, None)
        loop.step()
        assert samples_before(loader) == len(loop.stepped_on)


def test_a_step_before_the_backward_pass_is_not_on_the_batch_in_hand(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for number, batch in enumerate(batch for _ in range(EPOCHS) for batch in loader):
        if number:
            loop.step()
        loop.backward(batch)
        assert samples_before(loader) == len(loop.stepped_on)


@pytest.mark.parametrize("steps_on_each", [False, True])
def test_batches_may_be_fetched_in_groups(open_dataset, steps_on_each):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for epoch in range(EPOCHS):
        batches = iter(loader)
        while group := list(islice(batches, 4)):
            for batch in group:
                loop.backward(batch)
                if steps_on_each or batch is group[-1]:
                    loop.step()
                if len(loop.stepped_on) > 32 or not steps_on_each:
                    assert samples_before(loader) == len(loop.stepped_on), epoch


def test_a_loop_that_passes_over_its_first_batch_still_ends_its_epoch(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for epoch in range(EPOCHS):
        for batch in islice(loader, 1, None):
            loop.train(batch)
        assert samples_before(loader) == 101 * (epoch + 1)


def test_a_position_counts_a_first_batch_that_the_loop_passed_over(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in islice(loader, 1, 5):
        loop.train(batch)
    assert samples_before(loader) == 40


def test_a_first_step_of_two_backward_passes_leaves_out_a_batch_fetched_ahead(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    batch = next(_batches := fetch_ahead(loader, 1))
    loop.backward(batch)
    loop.train(batch)
    assert samples_before(loader) == 8


def test_a_loop_with_no_backward_pass_and_no_step_may_fetch_ahead(open_dataset):
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    list(islice(fetch_ahead(loader, 1), 5))
    assert samples_before(loader) == 40


def fetch_on_a_thread(loader, lead):
    batches = fetch_ahead(loader, lead)
    with ThreadPoolExecutor(1) as thread:
        while batch := thread.submit(next, batches, None).result():
            yield batch


@pytest.mark.parametrize("lead", [0, 2])
def test_a_state_is_refused_while_a_thread_is_ahead_of_the_loop(open_dataset, lead):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in fetch_on_a_thread(loader, lead):
        loop.train(batch)
        if lead and len(loop.stepped_on) < 101:
            with pytest.raises(reshuffle.Error, match=r"dataset\.state_dict\(consumed=N\)"):
                loader.state_dict()
        else:
            assert samples_before(loader) == len(loop.stepped_on)
    assert samples_before(loader) == 101


def test_a_thread_that_fetches_reads_no_gradients_which_the_loop_may_be_freeing(open_dataset):
    readers = set()

    class Watched(torch.nn.Parameter):
        def __getattribute__(self, name):
            if name == "grad" and has_stepped:
                readers.add(current_thread())
            return super().__getattribute__(name)

    has_stepped, weight = False, Watched(torch.zeros(1))
    loader, optimizer = EpochLoader(DataLoader(open_dataset(), 8)), torch.optim.SGD([weight])
    for _ in range(EPOCHS):
        for number, _ in enumerate(fetch_on_a_thread(loader, 2), 1):
            weight.sum().backward()
            if number % 4 == 0:
                optimizer.step()
                optimizer.zero_grad()
                has_stepped = True
    assert readers == {current_thread()}


def test_an_epoch_is_over_if_its_last_gradients_are_dropped_behind_a_thread(open_dataset):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    optimizer = torch.optim.SGD(model.parameters())
    for number, batch in enumerate(fetch_on_a_thread(loader, 0), 1):
        model(**batch)["loss"].backward()
        if number % 4 == 0:
            optimizer.step()
            optimizer.zero_grad()
    optimizer.zero_grad()
    assert loader.state_dict()["is_over"]


def accumulate_behind_a_thread(loader, loop, bursts, passes=1):
    """Steps at every fifth batch. Before each batch the thread fetches one of the `bursts`."""
    batches, held = iter(loader), []
    with ThreadPoolExecutor(1) as thread:
        for number, burst in enumerate(bursts, 1):
            held += thread.submit(list, islice(batches, burst)).result()
            batch = held.pop(0)
            for _ in range(passes):
                loop.backward(batch)
            if number % 5 == 0:
                loop.step()


@pytest.mark.parametrize("passes", [1, 2])
def test_a_state_leaves_out_the_batches_whose_gradients_wait_after_a_threads_pass(open_dataset, passes):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for epoch in range(EPOCHS):
        accumulate_behind_a_thread(loader, loop, [2] * 13, passes)
        assert samples_before(loader) == 101 * epoch + 80
    loop.optimizer.zero_grad()
    assert samples_before(loader) == 101 * EPOCHS


def test_a_state_has_all_that_was_stepped_on_after_the_pass_of_a_thread_that_fell_behind(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    accumulate_behind_a_thread(loader, loop, [4, 1, 0, 0, *[1] * 9])
    assert samples_before(loader) == 80


def test_a_state_is_given_after_a_threads_pass_of_which_a_batch_was_passed_over(open_dataset):
    loader, loop, samples = EpochLoader(DataLoader(open_dataset(), 8)), Loop(), None
    for number, batch in enumerate(fetch_on_a_thread(loader, 2)):
        if number != 4:
            loop.train(batch)
    with suppress(reshuffle.Error):
        samples = samples_before(loader)
    assert samples == 101


def pass_over_a_batch_under_a_thread(folder, is_one_late, rank, socket):
    """A late thread has yet to find the pass at its end when the loop has trained on the last batch."""
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})
    loader, loop, is_over = EpochLoader(DataLoader(dataset, 4)), Loop(), None
    source = iter(loader)
    batches = fetch_on_a_thread(islice(source, 13) if is_one_late and rank else source, 2)
    for number, batch in enumerate(batches):
        if number != 4:
            loop.train(batch)
    with suppress(reshuffle.Error):
        is_over = loader.state_dict()["is_over"]
    (folder / f"{rank}.json").write_text(json.dumps(is_over))


def test_ranks_answer_alike_at_an_epochs_end_though_ones_thread_is_late(up, tmp_path):
    run_group(tmp_path, partial(pass_over_a_batch_under_a_thread, tmp_path, True), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def test_several_ranks_get_a_state_after_a_threads_pass_of_which_a_batch_was_passed_over(up, tmp_path):
    run_group(tmp_path, partial(pass_over_a_batch_under_a_thread, tmp_path, False), [up(1).socket("w0")] * 2)
    assert [(tmp_path / f"{rank}.json").read_text() for rank in range(2)] == ["true"] * 2


def copy_on_a_thread(loader):
    def fetch():
        for batch in loader:
            batches.put({"x": batch["x"].clone()})
        batches.put(None)

    batches = Queue(2)
    (thread := Thread(target=fetch, daemon=True)).start()
    for left in reversed(range(len(loader))):
        batch = batches.get()
        if left == 1:
            thread.join()
        yield batch
    batches.get()


@pytest.mark.parametrize("passed_over", [0, 4, 11, 12])
def test_a_state_is_given_once_a_threads_queue_has_run_dry(open_dataset, passed_over):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for epoch in range(EPOCHS):
        for number, batch in enumerate(copy_on_a_thread(loader)):
            if number != passed_over:
                loop.train(batch)
            if number == 11:
                with pytest.raises(reshuffle.Error, match="a thread fetches"):
                    loader.state_dict()
        assert samples_before(loader) == 101 * (epoch + 1)


def test_a_state_is_given_after_a_threads_pass_of_copies_in_futures(open_dataset):
    loader, loop, samples = EpochLoader(DataLoader(open_dataset(), 8)), Loop(), None
    for number, batch in enumerate(fetch_on_a_thread(({"x": it["x"].clone()} for it in loader), 2)):
        if number != 4:
            loop.train(batch)
    with suppress(reshuffle.Error):
        samples = samples_before(loader)
    assert samples == 101


def is_refused_or_leaves_out_the_rest(loader, loop):
    with suppress(reshuffle.Error):
        return samples_before(loader) <= len(loop.stepped_on)
    return True


def test_a_state_leaves_out_the_last_batches_of_a_thread_that_a_second_wrapper_holds(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in fetch_ahead(copy_on_a_thread(loader), 2):
        loop.train(batch)
        assert is_refused_or_leaves_out_the_rest(loader, loop)


def test_a_state_leaves_out_a_threads_last_batch_until_the_loop_has_trained_on_it(open_dataset):
    def fetch():
        for batch in loader:
            batches.put(batch)

    loader, loop, batches = EpochLoader(DataLoader(open_dataset(), 8)), Loop(), Queue(2)
    (thread := Thread(target=fetch, daemon=True)).start()
    for _ in range(len(loader) - 1):
        loop.train(batches.get())
    batches.get()
    thread.join()
    assert is_refused_or_leaves_out_the_rest(loader, loop)


def test_a_state_may_be_saved_on_a_thread(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in fetch_ahead(loader, 1):
        loop.train(batch)
        assert in_parallel(samples_before, [loader]) == [len(loop.stepped_on)]


def test_an_evaluation_on_the_epoch_is_not_trained_on_after_a_resume(open_dataset, order):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in loader:
        loop.train(batch)
    loader.set_epoch(0)
    assert numbers_in(loader) == order[:101]
    assert rest_after(loader.state_dict(), open_dataset) == order[101:]


def test_lbfgs_may_run_each_batch_many_times(open_dataset):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    optimizer = torch.optim.LBFGS(model.parameters(), max_iter=5)

    def closure():
        optimizer.zero_grad()
        (loss := (model(**batch)["loss"] - len(model.trained_on) % 7).abs()).backward()
        return loss

    for number, batch in enumerate(fetch_ahead(loader, 2), 1):  # noqa: B007
        optimizer.step(closure)
        assert samples_before(loader) == min(8 * number, 101)


def test_steps_that_the_scaler_skips_do_not_hide_what_is_fetched_ahead(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    scaler, positions = torch.amp.GradScaler("cpu"), []
    for factor, batch in zip([torch.inf, torch.inf, 1, torch.inf, 1], fetch_ahead(loader, 1), strict=False):
        scaler.scale(loop.model(**batch)["loss"] * factor).backward()
        scaler.step(loop.optimizer)
        scaler.update()
        loop.optimizer.zero_grad()
        positions.append(samples_before(loader))
    assert positions[2:] == [24, 24, 40]


def train_sharded(_rank, socket):
    from torch.distributed.checkpoint.state_dict import get_state_dict
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    dataset = Dataset(socket, tail="pad", transform=lambda *_: torch.ones(4))
    mesh = init_device_mesh("cpu", (2,))
    for is_by_hand in False, True:
        model = fully_shard(torch.nn.Linear(4, 4), mesh=mesh)
        loader, optimizer = EpochLoader(DataLoader(dataset, 4)), torch.optim.SGD(model.parameters())
        for number, batch in enumerate(islice(fetch_ahead(loader, 1), 5)):
            get_state_dict(model, optimizer)  # which takes an empty step
            assert samples_before(loader) == 4 * number
            model(batch).sum().backward()
            if is_by_hand:
                with torch.no_grad():
                    model.weight -= model.weight.grad
            else:
                optimizer.step()
            optimizer.zero_grad()
            assert samples_before(loader) == 4 * number + 4
        torch.distributed.barrier()
    # DTensor's caches keep the mesh, and through it the group's threads.
    getattr(mesh, "_pg_registry", {}).clear()


def test_a_position_follows_sharded_weights(up, tmp_path):
    run_group(tmp_path, train_sharded, [up(1).socket("w0")] * 2)


@pytest.mark.parametrize("names_the_epoch", [False, True])
@pytest.mark.parametrize("peeks", [0, 1, 3])
def test_batches_that_took_no_step_lead_the_next_epoch_in_any_loop(
    open_dataset, order, names_the_epoch, peeks
):
    loader = after_batches_that_took_no_step(open_dataset())
    list(islice(loader, peeks))
    assert loader.next_epoch == 1
    if names_the_epoch:
        loader.set_epoch(1)
    assert numbers_in(loader) == order[100:]
    assert loader.next_epoch == 2


def test_a_step_after_the_last_epoch_gets_the_batches_that_waited_for_it(open_dataset, order):
    loader = after_batches_that_took_no_step(open_dataset())
    assert [number for _ in range(loader.next_epoch, 1) for number in numbers_in(loader)] == order[100:101]


@pytest.mark.parametrize(
    ("head", "starts_a_loop"),
    [
        ("for _ in range(\n    loader.next_epoch, 1\n):", True),
        ("for _ in range(  # resumes\n    loader.next_epoch,\n    1,\n):", True),
        ("for _, _ in zip('#',\n    range(loader.next_epoch, 1)):", True),
        ("while (\n    loader.next_epoch\n    < 1\n):", True),
        ("start = (\n    loader.next_epoch\n)\nfor _ in range(  # resumes\n    start, 1\n):", True),
        ("def start():\n    return (\n        loader.next_epoch\n    )\nfor _ in range(start(), 1):", True),
        ("str(\n    loader.next_epoch\n)\nfor _ in range(1):", False),
        ("for _ in range(\n    1\n):\n    str(loader.next_epoch)", False),
    ],
)
def test_a_loop_from_the_next_epoch_may_be_broken_over_lines(
    open_dataset, order, tmp_path, head, starts_a_loop
):
    script = tmp_path / "loop.py"
    script.write_text(f"read = []\n{head}\n    read += numbers_in(loader)\n")
    names = {"loader": after_batches_that_took_no_step(open_dataset()), "numbers_in": numbers_in}
    assert runpy.run_path(str(script), names)["read"] == (order[100:101] if starts_a_loop else order[100:])


def test_a_loop_from_the_next_epoch_may_have_a_broken_body_on_its_line(open_dataset, order, tmp_path):
    script = tmp_path / "loop.py"
    script.write_text("for _ in range(loader.next_epoch, 1): read += numbers_in(\n    loader)\n")
    names = {"loader": after_batches_that_took_no_step(open_dataset()), "numbers_in": numbers_in, "read": []}
    assert runpy.run_path(str(script), names)["read"] == order[100:101]


def test_a_peek_in_a_for_statement_does_not_use_up_what_a_resume_left(open_dataset, order):
    loader = resumed_after(11, open_dataset)
    for _ in islice(loader, 3):
        pass
    assert numbers_in(loader) == order[88:101]


def test_a_loop_that_calls_next_may_pass_over_all_that_a_resume_left(open_dataset, order):
    loader, read = resumed_after(11, open_dataset), []
    for _ in range(EPOCHS):
        batches = iter(loader)
        while batch := next(batches, None):
            read += batch["x"].tolist()
    assert read == order[88:]


@pytest.mark.parametrize(("left", "asks"), [(1, True), (2, True), (3, False)])
def test_a_loop_that_counts_its_batches_leaves_a_short_rest_that_had_no_step(open_dataset, order, left, asks):
    loader, loop = resumed_after(13 - left, open_dataset), Loop()
    for length in left, 13:
        assert not asks or loader.next_pass_length() == length
        batches = iter(loader)
        for _ in range(length):
            loop.backward(next(batches))
    assert loop.model.trained_on == order[8 * (13 - left) :]


@pytest.mark.parametrize("closes", [False, True])
def test_a_loop_of_a_fixed_count_gets_the_batches_that_waited_for_a_step(open_dataset, order, closes):
    def train(epoch, state=None):
        loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
        if state:
            loader.load_state_dict(state)
        loader.set_epoch(epoch)
        batches = iter(loader)
        for number in range(1, len(loader) + 1):
            loop.backward(next(batches))
            if number % 5 == 0:
                loop.step()
        if closes:
            batches.close()
        return loop, loader.state_dict()

    first, state = train(0)
    with suppress(reshuffle.Error):
        assert first.stepped_on + train(1, state)[0].model.trained_on == order


@pytest.mark.parametrize("warms_up", [False, True])
@pytest.mark.parametrize(("left", "asked"), [(1, 1), (3, 3), (2, 3)])
def test_what_comes_before_the_loop_does_not_use_up_a_short_rest(open_dataset, order, left, asked, warms_up):
    loader, loop = resumed_after(13 - left, open_dataset), Loop()
    loader.next_pass_length()
    for batch in islice(loader, asked):
        if warms_up:
            loop.backward(batch)
    loop.model.trained_on.clear()
    for _ in range(loader.next_epoch, EPOCHS):
        for batch in loader:
            loop.train(batch)
    assert loop.stepped_on == order[8 * (13 - left) :]


def train_from_next_epoch(loader, loop):
    for _ in range(loader.next_epoch, EPOCHS):
        for batch in loader:
            loop.train(batch)
    return loop.stepped_on


def test_a_look_after_a_warm_up_does_not_use_up_a_short_rest(open_dataset, order):
    loader, loop = resumed_after(11, open_dataset), Loop()
    for batch in islice(loader, 3):
        Loop().backward(batch)
    next(iter(loader))
    assert train_from_next_epoch(loader, loop) == order[88:]


def test_a_short_rest_may_be_trained_on_before_the_loop(open_dataset, order):
    loader, loop = resumed_after(11, open_dataset), Loop()
    for batch in loader:
        loop.backward(batch)
    assert train_from_next_epoch(loader, loop) == order[88:]


def test_a_short_rest_may_be_trained_on_before_the_loop_by_one_that_can_stop(open_dataset, order):
    loader, loop = resumed_after(11, open_dataset), Loop()
    for batch in loader:
        if len(loop.model.trained_on) > 1000:
            break
        loop.backward(batch)
    assert train_from_next_epoch(loader, loop) == order[88:]


def warm_up_by_islice(loader, most):
    for batch in islice(loader, most):
        Loop().backward(batch)


def warm_up_by_zip(loader, most):
    for _, batch in zip(range(most), loader, strict=False):
        Loop().backward(batch)


def warm_up_by_break(loader, most):
    for number, batch in enumerate(loader):
        if number == most:
            break
        Loop().backward(batch)


@pytest.mark.parametrize("warm_up", [warm_up_by_islice, warm_up_by_zip, warm_up_by_break])
@pytest.mark.parametrize("left", [1, 2])
def test_a_loop_that_counts_its_epochs_gets_a_short_rest_after_warm_ups(open_dataset, order, warm_up, left):
    loader = resumed_after(13 - left, open_dataset)
    warm_up(loader, 3)
    warm_up(loader, 3)
    assert (loader.next_epoch, loader.next_pass_length()) == (0, left)
    assert numbers_in(loader) == order[8 * (13 - left) : 101]


def test_a_loop_that_is_bounded_by_its_pass_leaves_a_short_rest_that_had_no_step(open_dataset, order):
    loader, loop = resumed_after(11, open_dataset), Loop()
    for _ in range(EPOCHS):
        length = loader.next_pass_length()
        for batch in islice(loader, length):
            loop.backward(batch)
    assert loop.model.trained_on == order[88:]


def test_looks_of_unknown_length_do_not_use_up_a_short_rest(open_dataset, order):
    loader = resumed_after(11, open_dataset)
    for _ in range(2):
        for batch in islice(loader, 1 + 2):
            Loop().backward(batch)
    assert [number for _ in range(loader.next_epoch, EPOCHS) for number in numbers_in(loader)] == order[88:]


def test_a_look_of_unknown_length_may_precede_a_loop_that_counts_its_epochs(open_dataset, order):
    loader = resumed_after(11, open_dataset)
    for _ in islice(loader, 1 + 2):
        pass
    assert numbers_in(loader) == order[88:101]


def test_a_warm_up_does_not_use_up_a_rest_of_one_batch(open_dataset, order):
    loader = resumed_after(12, open_dataset)
    Loop().backward(next(iter(loader)))
    assert numbers_in(loader) == order[96:101]


def test_a_loop_that_an_exception_stops_at_its_last_batch_has_not_left_its_epoch(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 60)), Loop()
    try:
        for batch in loader:
            loop.backward(batch)
            if loop.stepped_on:
                raise KeyboardInterrupt
            loop.step()
    except KeyboardInterrupt:
        loader.load_state_dict(loader.state_dict())
    assert (loader.next_epoch, loader.next_pass_length()) == (0, 1)


def test_a_loop_may_fetch_a_whole_epoch_before_it_trains(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()
    for batch in loader:
        loop.train(batch)
    for batch in [batch for batch in loader if batch]:
        assert samples_before(loader) == len(loop.stepped_on)
        loop.train(batch)
    with torch.no_grad():
        numbers_in(loader)
    assert samples_before(loader) == 303


def test_a_compiled_function_may_hold_both_the_backward_pass_and_the_step(open_dataset):
    loader, loop = EpochLoader(DataLoader(open_dataset(), 8)), Loop()

    @torch.compile(backend="eager")
    def train(batch):
        torch.nn.Linear.forward(loop.model, batch["x"][:, None] / 100).mean().backward()
        loop.optimizer.step()
        loop.optimizer.zero_grad()

    for _ in range(5):
        loop.backward({"x": torch.ones(1)})  # a warm-up
    for number, batch in enumerate(fetch_ahead(loader, 2), 1):
        train(batch)
        if number < 12:
            assert samples_before(loader) == 8 * number
    assert samples_before(loader) == 101


def update_by_hand_beside_an_optimizer_of_other_weights(open_dataset, batches):
    loader, model = EpochLoader(DataLoader(open_dataset(), 8)), Model()
    _optimizer = torch.optim.SGD(Model().parameters())
    for batch in islice(loader, batches):
        model(**batch)["loss"].backward()
        model.weight.data -= model.weight.grad
    return samples_before(loader)


def test_a_position_follows_updates_by_hand_beside_an_optimizer_of_other_weights(open_dataset):
    assert update_by_hand_beside_an_optimizer_of_other_weights(open_dataset, 5) == 40


def test_an_optimizer_of_other_weights_holds_a_position_back_only_within_an_epoch(open_dataset):
    assert update_by_hand_beside_an_optimizer_of_other_weights(open_dataset, None) == 101
