"""Ordinary training loops over an EpochLoader, whose state is judged after every backward pass and step.

A state is right if it lies behind every sample that has reached the weights, and before every one that will.
"""

import copy
import json
import os
from contextlib import nullcontext
from itertools import chain, count, cycle, islice
from pathlib import Path

import pytest
import torch
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader
from tqdm import tqdm

from cluster import in_parallel
from reshuffle.torch import Dataset, EpochLoader
from stop_and_resume import Preloading, fetch_ahead

SAMPLES, BATCH, EPOCHS = 101, 8, 2
BATCHES = 13 * EPOCHS


class Places(Dataset):
    """Each sample is its place in the order of all epochs."""

    def __getitem__(self, index):
        super().__getitem__(index)
        return {"x": self.part.epoch * SAMPLES + index}


class Loop:
    def __init__(self, loader):
        self.loader, self.model = loader, torch.nn.Linear(1, 1)
        self.optimizer = torch.optim.SGD(self.model.parameters())
        self.waiting, self.trained, self.saved = [], [], []

    def loss(self, batch):
        self.waiting += batch["x"].tolist()
        return self.model(batch["x"][:, None] / 100).mean()

    def step(self):
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.note_update()

    def note_update(self):
        self.trained += self.waiting
        self.waiting = []
        self.save()

    def save(self):
        state = self.loader.state_dict()
        start = json.loads(state["dataset"] or "{}").get("start", 0)
        self.saved.append(
            (max(self.trained, default=-1), SAMPLES * (state["epoch"] + state["is_over"]) + start)
        )

    def wrong_states(self):
        return [
            (last + 1, position)
            for last, position in self.saved
            if not last < position <= min((it for it in self.trained if it > last), default=SAMPLES * EPOCHS)
        ]


def on_device(batch):
    return {"x": batch["x"].clone()}


def plain(loop, batch, _number):
    loop.loss(batch).backward()
    loop.save()
    loop.step()


def accumulating(loop, batch, number):
    loop.loss(batch).backward()
    loop.save()
    if number % 3 == 1:
        loop.step()


def twice(loop, batch, number):
    loop.loss(batch).backward()
    plain(loop, batch, number)


def with_penalty(loop, batch, _number):
    loss = loop.loss(batch)
    (gradient,) = torch.autograd.grad(loss, loop.model.weight, create_graph=True)
    (loss + gradient.square().sum()).backward()
    loop.step()


def checkpointed(loop, batch, _number):
    loss = loop.loss(batch)
    checkpoint(torch.sin, checkpoint(torch.sin, loss, use_reentrant=True), use_reentrant=False).backward()
    loop.step()


def with_anomaly_mode(loop, batch, number):
    with torch.autograd.set_detect_anomaly(True):
        plain(loop, batch, number)


def by_hand(loop, batch, _number):
    loop.loss(batch).backward()
    loop.model.weight.data -= 0.01
    loop.model.zero_grad()
    loop.note_update()


def by_hand_beside_an_optimizer(loop, batch, number):
    if not loop.trained:
        loop.model = copy.deepcopy(loop.model)
    by_hand(loop, batch, number)


def by_grad_beside_an_optimizer(loop, batch, _number):
    loop.model = copy.deepcopy(loop.model)
    loop.model.weight.data -= 0.01 * torch.autograd.grad(loop.loss(batch), loop.model.weight)[0]
    loop.note_update()


def with_evaluation(loop, batch, number):
    plain(loop, batch, number)
    with torch.inference_mode():
        for other in islice(loop.loader, 2 * (number == 5)):
            loop.model(other["x"][:, None] / 100)


def saving_on_a_thread(loop, batch, number):
    plain(loop, batch, number)
    in_parallel(lambda _: loop.save(), [0])


WORK = [
    *(plain, accumulating, twice, with_penalty, checkpointed, with_anomaly_mode, with_evaluation),
    *(by_hand, by_hand_beside_an_optimizer, by_grad_beside_an_optimizer, saving_on_a_thread),
]


def for_statement(loader, train, wrap=iter):
    for _ in range(EPOCHS):
        for batch in wrap(loader):
            train(batch)


def progress_bar(loader, train):
    with Path(os.devnull).open("w") as nowhere:
        for _ in range(EPOCHS):
            for _, (_, batch) in enumerate(zip(count(), tqdm(loader, file=nowhere))):
                batch = on_device(batch)
                train(batch)


def keeping_every_batch(loader, train):
    kept = []
    for _ in range(EPOCHS):
        for batch in loader:
            kept.append(batch)
            train(batch)


def endless(loader):
    while True:
        yield from loader


def endless_generator(loader, train):
    for batch in islice(endless(loader), BATCHES):
        train(batch)


def copying_generator(loader, train):
    def batches():
        for batch in chain.from_iterable([loader] * EPOCHS):
            batch = on_device(batch)
            yield batch

    for batch in batches():
        train(batch)


def calls_of_next(loader, train, mode=nullcontext):
    batches = iter(loader)
    for _ in range(BATCHES):
        with mode():
            try:
                batch = next(batches)
            except StopIteration:
                batch = next(batches := iter(loader))
        batch = on_device(batch)
        train(batch)


def fetches_in_inference_mode(loader, train):
    calls_of_next(loader, train, torch.inference_mode)


def helper_function(loader, train):
    batches = endless(loader)

    def get_batch():
        return on_device(next(batches))

    for _ in range(BATCHES):
        train(batch := get_batch())
    return batch


def prefetcher(loader, train):
    for_statement(loader, train, lambda it: fetch_ahead(map(on_device, it), 1))


def preloader(loader, train):
    for_statement(loader, train, lambda it: Preloading(map(on_device, it)))


LOOPS = [
    *(for_statement, progress_bar, keeping_every_batch, endless_generator, copying_generator),
    *(calls_of_next, fetches_in_inference_mode, helper_function),
]
SKIPS = [(), (0,), (0, 1, 2, 3, 4), (1,), (0, 2, 3, 7), (12, 13, 14), range(0, 26, 2), range(1, 26, 3)]


def wrong_states(dataset, run, work=plain, skips=()):
    loop, numbers = Loop(EpochLoader(DataLoader(dataset, BATCH))), count()

    def train(batch):
        if (number := next(numbers)) not in skips:
            work(loop, batch, number)

    run(loop.loader, train)
    if loop.waiting:
        loop.step()
    assert loop.trained
    return loop.wrong_states()


@pytest.fixture
def dataset(up):
    return Places(up(1).socket("w0"), tail="pad")


@pytest.mark.parametrize("run", LOOPS)
def test_a_loop_may_pass_over_any_batches(dataset, run):
    for skips in SKIPS:
        for work in (plain, accumulating):
            assert not wrong_states(dataset, run, work, skips), (skips, work)


@pytest.mark.parametrize("work", WORK)
def test_a_loop_may_work_on_a_batch_in_any_way(dataset, work):
    for run in LOOPS:
        assert not wrong_states(dataset, run, work, (0, 4)), run


@pytest.mark.parametrize("run", [prefetcher, preloader])
def test_a_wrapper_may_hold_copies_and_the_loop_pass_over_some(dataset, run):
    for skips in SKIPS:
        for work in (plain, accumulating, twice):
            assert not wrong_states(dataset, run, work, skips), (skips, work)


def joined(batches):
    return {"x": torch.cat([it["x"] for it in batches])}


def in_groups(batches, sizes):
    batches = iter(batches)
    for size in cycle(sizes):
        if not (group := list(islice(batches, size))):
            return
        yield group


def keeps_an_example(loop):
    batches = endless(loop.loader)
    example = on_device(next(batches))
    for batch in islice(batches, BATCHES - 1):
        batch = on_device(batch)
        plain(loop, batch, 0)
    return example


def skips_by_a_helper(loop):
    def skip(batches):
        for _ in range(4):
            next(batches)

    skip(batches := endless(loop.loader))
    for batch in islice(batches, BATCHES - 4):
        plain(loop, batch, 0)


def filters_in_a_generator(loop):
    for _ in range(EPOCHS):
        for batch in (on_device(it) for it in loop.loader if it["x"][0] % SAMPLES > 10):
            plain(loop, batch, 0)


def drops_a_loss_that_is_not_finite(loop):
    for number, batch in enumerate(islice(endless(loop.loader), BATCHES)):
        loss = loop.loss(batch)
        if number % 13 < 2:
            loop.waiting.clear()
            continue
        loss.backward()
        loop.step()


def gathers_for_one_backward_pass(loop):
    for _ in range(EPOCHS):
        for group in in_groups(loop.loader, [3, 2, 1, 4]):
            plain(loop, joined(group), 0)


def gathers_for_one_step(loop):
    for _ in range(EPOCHS):
        for group in in_groups(loop.loader, [3, 2, 2, 4]):
            for batch in group:
                loop.loss(batch).backward()
            loop.step()


def packs_in_a_generator(loop):
    for _ in range(EPOCHS):
        for batch in map(joined, in_groups(loop.loader, [3, 2, 2, 4])):
            plain(loop, batch, 0)


def sums_losses(loop):
    for _ in range(EPOCHS):
        total = 0
        for number, batch in enumerate(loop.loader, 1):
            total += loop.loss(batch)
            if number in (3, 5, 9, 13):
                total.backward()
                loop.step()
                total = 0


def takes_two_batches_a_step(loop):
    batches = endless(loop.loader)
    for _ in range(BATCHES // 2):
        first, second = next(batches), next(batches)
        plain(loop, joined([first, second]), 0)


def compares_with_the_batch_before(loop):
    before = None
    for _ in range(EPOCHS):
        for batch in loop.loader:
            if before:
                plain(loop, batch, 0)
            before = batch


def keeps_all_labels(loop):
    batches, labels = endless(loop.loader), []
    for number in range(BATCHES):
        labels.append((batch := next(batches))["x"])
        if number % 13:
            plain(loop, batch, 0)


def fetches_before_the_backward_pass(loop):
    batches = islice(endless(loop.loader), BATCHES)

    def get_batch():
        batch = next(batches, None)
        return batch and on_device(batch)

    batch = get_batch()
    for number in range(1, BATCHES + 1):
        loss, before, batch = loop.loss(batch), batch, get_batch()
        loss.backward()
        if number % 2 == 0:
            loop.step()
    return before


def prefetches_into_buffers(loop):
    def prefetch(batches):
        buffers = cycle(torch.zeros(2, BATCH, dtype=torch.long).unbind())
        held = None
        for batch in batches:
            new = next(buffers)[: len(batch["x"])].copy_(batch["x"])
            if held is not None:
                yield {"x": held}
            held = new
        yield {"x": held}

    for _ in range(EPOCHS):
        for batch in prefetch(loop.loader):
            plain(loop, batch, 0)


def is_compiled(loop):
    @torch.compile(backend="aot_eager")
    def train(x):
        loop.model(x[:, None] / 100).mean().backward()
        loop.optimizer.step()

    for batch in islice(endless(loop.loader), 1, BATCHES):
        train(batch["x"])
        loop.waiting = batch["x"].tolist()
        loop.note_update()


def updates_by_functions(loop):
    weight = torch.ones(())
    for batch in islice(endless(loop.loader), 1, BATCHES):
        weight -= torch.func.grad(lambda weight, x: (weight * x).mean())(weight, batch["x"])
        loop.waiting = batch["x"].tolist()
        loop.note_update()


def extracts_features(loop):
    batches = endless(loop.loader)
    with torch.no_grad():
        for _ in range(BATCHES):
            loop.loss(next(batches))
            loop.note_update()


PROGRAMS = [
    *(keeps_an_example, skips_by_a_helper, filters_in_a_generator, drops_a_loss_that_is_not_finite),
    *(gathers_for_one_backward_pass, gathers_for_one_step, packs_in_a_generator, sums_losses),
    *(takes_two_batches_a_step, compares_with_the_batch_before, fetches_before_the_backward_pass),
    *(keeps_all_labels, prefetches_into_buffers, is_compiled, updates_by_functions, extracts_features),
]


@pytest.mark.parametrize("program", PROGRAMS)
def test_every_state_of_a_program_is_right(dataset, program):
    program(loop := Loop(EpochLoader(DataLoader(dataset, BATCH))))
    assert loop.saved
    assert not loop.wrong_states()


@pytest.mark.parametrize(("wrap", "skips"), [(iter, 1), (endless, 1), (lambda it: fetch_ahead(it, 1), 0)])
def test_a_batch_may_have_no_tensors(up, wrap, skips):
    dataset = Dataset(up(1).socket("w0"), tail="pad", transform=lambda key, _: key)
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for number, _keys in enumerate(islice(wrap(loop.loader), skips, 6), skips):
        plain(loop, {"x": torch.arange(BATCH) + BATCH * number}, 0)
    assert [position for _, position in loop.saved[1::2]] == list(range(BATCH * (skips + 1), 49, BATCH))


def test_reading_runs_no_backward_pass(dataset):
    """On a machine with a GPU, the first would start CUDA and threads, and no fork could then run one."""

    def next_number():
        leaf, numbers = torch.zeros((), requires_grad=True), []
        leaf.register_hook(lambda _: numbers.append(torch._C._current_graph_task_id()))
        leaf.backward()
        return numbers[0]

    loader, first = EpochLoader(DataLoader(dataset, BATCH)), next_number()
    for _ in loader:
        loader.state_dict()
    assert next_number() == first + 1


@pytest.mark.parametrize("wrap", [EpochLoader, lambda loader: loader], ids=["ours", "stock"])
def test_three_short_passes_may_measure_and_calibrate(dataset, wrap):
    loader = wrap(DataLoader(dataset, 1))

    def measure():
        return sum(batch["x"] for batch in islice(loader, 10))

    dataset.set_epoch(0)
    measure()
    measure()
    measure()
    dataset.set_epoch(1)
    with torch.no_grad():
        for _ in range(3):
            measure()


@pytest.mark.parametrize("processes", [0, 2])
def test_accelerate_may_pass_over_batches(dataset, processes):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2)
    loop = Loop(prepare(accelerator, DataLoader(dataset, BATCH, num_workers=processes)))
    optimizer = accelerator.prepare(loop.optimizer)
    for number, batch in enumerate(islice(endless(loop.loader), BATCHES)):
        if number not in (0, 1, 5, 13):
            with accelerator.accumulate(loop.model):
                accelerator.backward(loop.loss(batch))
                optimizer.step()
            (loop.note_update if accelerator.sync_gradients else loop.save)()
    assert not loop.wrong_states()


def shifted(batch):
    return {"x": batch["x"][:, None].expand(-1, 3).clone()}


def ahead(batches, prepare):
    held = None
    for batch in batches:
        new = prepare(batch)
        if held:
            yield held
        held = new
    yield held


class Stage(Preloading):
    """Keeps only its copy of a batch."""

    def __init__(self, batches, prepare):
        super().__init__(map(prepare, batches))


def one_by_one(groups):
    for group in groups:
        yield from group


PIPELINES = {
    "reshaping": lambda it: ahead(it, shifted),
    "reshaping object": lambda it: Stage(it, shifted),
    "two stages": lambda it: ahead(fetch_ahead(map(on_device, it), 1), shifted),
    "two objects": lambda it: Stage(Stage(it, on_device), on_device),
    "groups": lambda it: one_by_one(in_groups(it, [4])),
}


def train_through(dataset, pipeline):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for _ in range(EPOCHS):
        for batch in pipeline(loop.loader):
            plain(loop, {"x": batch["x"].view(len(batch["x"]), -1)[:, 0]}, 0)
    return loop


@pytest.mark.parametrize("pipeline", PIPELINES.values(), ids=PIPELINES)
def test_wrappers_may_reshape_follow_each_other_or_fetch_in_groups(dataset, pipeline):
    assert not train_through(dataset, pipeline).wrong_states()


def copied_groups(batches):
    return one_by_one(in_groups(map(on_device, batches), [4]))


def test_a_wrapper_may_copy_whole_groups(dataset):
    loop = train_through(dataset, copied_groups)
    del loop.saved[:8]
    assert not loop.wrong_states()


def test_a_state_may_lie_within_the_first_group_that_a_wrapper_has_copied(dataset):
    assert not train_through(dataset, copied_groups).wrong_states()


def test_a_wrapper_may_hold_a_batch_as_plain_numbers(dataset):
    def pipeline(batches):
        return ({"x": torch.tensor(it)} for it in ahead(batches, lambda batch: batch["x"].tolist()))

    assert not train_through(dataset, pipeline).wrong_states()


def test_a_wrapper_may_begin_to_fetch_ahead_in_mid_pass(dataset):
    def pipeline(batches):
        yield next(batches := iter(batches))
        yield from fetch_ahead(batches, 1)

    assert not train_through(dataset, pipeline).wrong_states()


def test_a_loop_that_calls_next_may_pass_over_its_first_batch_and_read_the_one_before(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    batch = next(batches := iter(loop.loader))
    for _ in range(5):
        before, batch = batch, next(batches)
        assert before is not batch
        plain(loop, batch, 0)
    assert not loop.wrong_states()


def test_another_optimizer_may_step_on_other_data_while_gradients_accumulate(dataset):
    loop, probe = Loop(EpochLoader(DataLoader(dataset, BATCH))), torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(probe.parameters())
    for number, batch in enumerate(islice(loop.loader, 6)):
        accumulating(loop, batch, number + 2)
        probe(torch.ones(1)).backward()
        optimizer.step()
        loop.save()
    assert not loop.wrong_states()


def test_a_first_step_leaves_out_what_is_fetched_ahead_if_the_loop_has_only_a_copy(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for _, batch in enumerate(fetch_ahead(loop.loader, 1)):
        batch = on_device(batch)
        plain(loop, batch, 0)
    assert not loop.wrong_states()


def test_later_steps_leave_out_what_is_fetched_ahead_if_the_loop_has_only_a_copy(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for _, batch in enumerate(ahead(loop.loader, shifted)):
        batch = {"x": batch["x"][:, 0].clone()}
        plain(loop, batch, 0)
    del loop.saved[:3]
    assert not loop.wrong_states()


def test_a_loop_may_pass_over_batches_beside_a_wrapper_that_fetches_in_groups(dataset):
    def run(loader, train):
        for_statement(loader, train, PIPELINES["groups"])

    assert not wrong_states(dataset, run, plain, (1, 5))


def test_a_forward_pass_may_come_before_the_next_batch_is_fetched_and_read(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    batch = next(batches := iter(loop.loader))
    for _ in range(5):
        loss, _before, batch = loop.loss(batch), batch, next(batches)
        assert len(batch["x"]) == BATCH
        loss.backward()
        loop.step()
    del loop.saved[0]
    assert not loop.wrong_states()


@pytest.mark.parametrize("prepare", [on_device, dict])
@pytest.mark.parametrize(("every", "draws"), [(1, 1), (4, 2), (20, 5), (20, 70)])
@pytest.mark.parametrize("fetches_ahead", [False, True])
def test_an_evaluation_may_draw_from_the_loops_own_batches(dataset, prepare, every, draws, fetches_ahead):
    """As in nanoGPT, also before the first step."""
    loop = Loop(EpochLoader(DataLoader(dataset, 1)))
    batches = endless(loop.loader)

    def get_batch():
        return prepare(next(batches))

    @torch.no_grad()
    def estimate_loss():
        for _ in range(draws):
            other = get_batch()
            loop.model(other["x"][:, None] / 100)

    batch = get_batch()
    for number in range(12):
        if number % every == 0:
            estimate_loss()
        if not fetches_ahead:
            batch = get_batch()
        loss = loop.loss(batch)
        if fetches_ahead:
            batch = get_batch()
        loss.backward()
        loop.step()
    del loop.saved[-1]
    assert not loop.wrong_states()


def test_a_compiled_step_is_not_on_the_next_batch_of_a_first_group(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    step = torch.compile(lambda: loop.optimizer.step(), backend="eager")
    for batch in islice(PIPELINES["groups"](loop.loader), 4):
        loop.note_update()
        loop.loss(batch).backward()
        step()
    loop.note_update()
    assert not loop.wrong_states()


def test_a_loop_may_step_on_each_of_a_group_that_a_filter_has_thinned(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for group in in_groups((it for number, it in enumerate(loop.loader) if number not in (0, 3, 4)), [3]):
        for batch in group:
            plain(loop, batch, 0)
        del loop.saved[-2 * len(group) : -1]
    assert not loop.wrong_states()


def test_a_loop_may_join_batches_that_a_wrapper_has_copied(dataset):
    def copied(batches):
        for batch in batches:
            yield on_device(batch)

    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    batches = copied(loop.loader)
    while group := [it for it in islice(batches, 3)]:  # noqa: C416
        plain(loop, joined(group), 0)
    assert not loop.wrong_states()


@pytest.mark.parametrize("size", [2, 3, 4])
def test_a_loop_may_join_batches_that_a_wrapper_has_copied_and_fetched_ahead(dataset, size):
    loop = Loop(EpochLoader(DataLoader(dataset, 4)))
    batches = ahead(loop.loader, on_device)
    while group := list(islice(batches, size)):
        plain(loop, joined(group), 0)
    del loop.saved[-4:]
    assert not loop.wrong_states()


def test_a_for_statement_may_train_on_the_batch_before(dataset):
    loop, before = Loop(EpochLoader(DataLoader(dataset, BATCH))), None
    for batch in loop.loader:
        if before:
            plain(loop, before, 0)
        before = batch
    assert not loop.wrong_states()


def test_a_loop_may_replace_all_of_a_batch_that_was_fetched_ahead(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for batch in fetch_ahead(loop.loader, 1):
        batch = on_device(batch)
        plain(loop, batch, 0)
    assert not loop.wrong_states()


def starts_a_range(loader):
    first = loader.next_epoch
    print(first)
    for _ in range(first, 1):
        yield from loader


def starts_a_while_statement(loader):
    while loader.next_epoch < 1:
        yield from loader


def starts_from_a_helper(loader):
    def resume():
        return loader.next_epoch

    epoch = resume()
    while epoch < 1:
        yield from loader
        epoch += 1


def hands_on_a_name(loader):
    class Trainer:
        def fit(self, epochs, first=0):
            return [batch for _ in range(first, epochs) for batch in loader]

    start = loader.next_epoch
    return Trainer().fit(1, first=start)


def resumed_with_waiting_batches(dataset):
    """A loader whose state has left epoch 0 with its last two batches waiting for a step."""
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for number, batch in enumerate(loop.loader):
        accumulating(loop, batch, number)
    loop.loader.load_state_dict(loop.loader.state_dict())
    return loop.loader


@pytest.mark.parametrize(
    "program", [starts_a_range, starts_a_while_statement, starts_from_a_helper, hands_on_a_name]
)
def test_a_loop_from_the_next_epoch_has_a_pass_for_batches_that_took_no_step(dataset, program):
    assert len(list(program(resumed_with_waiting_batches(dataset)))) == 2


def test_a_loop_may_be_handed_the_next_epoch_as_an_argument(dataset):
    def passes(first):
        return [batch for _ in range(first, 1) for batch in loader]

    loader = resumed_with_waiting_batches(dataset)
    assert len(passes(loader.next_epoch)) == 2


def test_a_loop_may_compute_its_start_from_the_next_epoch(dataset):
    loader = resumed_with_waiting_batches(dataset)
    settings = {"first": loader.next_epoch}
    assert len([batch for _ in range(settings["first"], 1) for batch in loader]) == 2


def test_a_function_may_be_handed_the_next_epoch_only_to_log_it(dataset):
    def report(epochs, first):
        return [first for _ in range(epochs, 2)]

    loader = resumed_with_waiting_batches(dataset)
    assert report(1, loader.next_epoch) == [1]
    assert loader.next_pass_length() == 2 + 13


def test_a_rank_that_reads_the_next_epoch_for_all_gets_the_same_passes_as_they(dataset):
    def program(loader):
        first = loader.next_epoch
        first = json.loads(json.dumps(first))
        for _ in range(first, EPOCHS):
            yield loader.next_pass_length()

    assert list(program(resumed_with_waiting_batches(dataset))) == [2 + 13]


def passes_over_the_short_batch(loop):
    for batch in loop.loader:
        if len(batch["x"]) == BATCH:
            plain(loop, batch, 0)


def overflows_at_the_last_batch(loop, clears_late=False):
    scaler = torch.amp.GradScaler("cpu")
    for batch in loop.loader:
        loop.optimizer.zero_grad()
        scaler.scale(loop.loss(batch) * (1 if len(batch["x"]) == BATCH else torch.inf)).backward()
        scaler.step(loop.optimizer)
        scaler.update()
        if not clears_late:
            loop.optimizer.zero_grad()


def keeps_gradients_that_overflowed(loop):
    overflows_at_the_last_batch(loop, clears_late=True)


def leaves_gradients(loop):
    loop.optimizer.zero_grad()
    for number, batch in enumerate(loop.loader):
        accumulating(loop, batch, number)


def drops_its_last_gradients(loop):
    leaves_gradients(loop)
    loop.optimizer.zero_grad()


def gathers_on_into_the_next_epoch(loop):
    group = []
    for batch in loop.loader:
        if len(group := [*group, batch]) == 2:
            plain(loop, joined(group), 0)
            group = []


def accumulates_out_of_sight(loop):
    """As under ZeRO."""
    for number, batch in enumerate(loop.loader):
        accumulating(loop, batch, number)
        loop.optimizer.zero_grad()


def steps_on_two_groups_out_of_sight(loop):
    """ZeRO steps its inner optimizer once for each group of parameters."""
    for number, batch in enumerate(loop.loader):
        loop.loss(batch).backward()
        for _ in range(2 * (number % 3 == 2)):
            loop.optimizer.step()
        loop.optimizer.zero_grad()


def overflows_as_it_accumulates(loop):
    """Under `no_sync` the other ranks see nothing of it, and their states must be the same."""
    leaves_gradients(loop)
    loop.model.weight.grad += torch.inf


def first_epoch_of_a_resume(dataset, *epochs):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for epoch in epochs:
        epoch(loop)
    loop.loader.load_state_dict(loop.loader.state_dict())
    return range(loop.loader.next_epoch, EPOCHS).start


@pytest.mark.parametrize(
    "epoch",
    [
        passes_over_the_short_batch,
        overflows_at_the_last_batch,
        keeps_gradients_that_overflowed,
        drops_its_last_gradients,
    ],
)
@pytest.mark.parametrize("epochs", [1, 2])
def test_an_epoch_is_over_if_its_last_batches_wait_for_no_step(dataset, epoch, epochs):
    assert first_epoch_of_a_resume(dataset, *[epoch] * epochs) == epochs


@pytest.mark.parametrize(
    "epoch",
    [
        *(leaves_gradients, gathers_on_into_the_next_epoch, overflows_as_it_accumulates),
        *(accumulates_out_of_sight, steps_on_two_groups_out_of_sight),
    ],
)
def test_an_epoch_is_not_over_while_its_last_batches_may_wait_for_one(dataset, epoch):
    assert first_epoch_of_a_resume(dataset, epoch) == 0


def carries_gradients_on(loop):
    for number, batch in enumerate(loop.loader):
        accumulating(loop, batch, number)


def test_an_epoch_is_not_over_in_a_loop_that_drops_gradients_only_now_and_then(dataset):
    def goes_on(loop):
        loop.optimizer.zero_grad()
        carries_gradients_on(loop)

    assert first_epoch_of_a_resume(dataset, carries_gradients_on, goes_on) == 1


def test_an_epoch_is_over_if_each_next_one_begins_by_dropping_its_gradients(dataset):
    assert first_epoch_of_a_resume(dataset, leaves_gradients, leaves_gradients) == 2


def test_an_epoch_is_over_if_a_scaler_skips_the_last_step_of_a_loop_that_accumulates(dataset):
    def epoch(loop):
        scaler = torch.amp.GradScaler("cpu")
        for number, batch in enumerate(loop.loader, 1):
            scaler.scale(loop.loss(batch) * (torch.inf if number == 13 else 1)).backward()
            if number % 4 == 0 or number == 13:
                scaler.step(loop.optimizer)
                scaler.update()
                loop.optimizer.zero_grad()

    assert first_epoch_of_a_resume(dataset, epoch) == 1


def by_its_index(loader, train):
    for i, batch in enumerate(loader):
        train(batch, i + 1 == len(loader))


def by_its_pass(loader, train):
    length = loader.next_pass_length()
    for i, batch in enumerate(loader):
        train(batch, i + 1 == length)


def from_where_it_resumed(loader, train):
    for i, batch in enumerate(loader, len(loader) - loader.next_pass_length()):
        train(batch, i + 1 == len(loader))


def adding_where_it_resumed(loader, train):
    done = len(loader) - loader.next_pass_length()
    for i, batch in enumerate(loader):
        train(batch, i + done + 1 == len(loader))


def moving_its_index(loader, train):
    done = len(loader) - loader.next_pass_length()
    for i, batch in enumerate(loader):
        i += done
        train(batch, i + 1 == len(loader))


def skipping_turns(loader, train):
    done = len(loader) - loader.next_pass_length()
    batches = iter(loader)
    for i in range(len(loader)):
        if i >= done:
            train(next(batches), i == len(loader) - 1)


def expect_a_last_step(dataset, epoch):
    """The loop steps on every fourth batch and on the last, and drops what is left. It resumes in epoch 0."""
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for batch in islice(loop.loader, 4):
        plain(loop, batch, 0)
    loop.loader.load_state_dict(loop.loader.state_dict())

    def train(batch, is_last):
        loop.loss(batch).backward()
        if is_last or len(loop.waiting) == 4 * BATCH:
            loop.step()

    for _ in range(loop.loader.next_epoch, EPOCHS):
        epoch(loop.loader, train)
        loop.waiting.clear()
    assert len(loop.trained) == EPOCHS * SAMPLES


@pytest.mark.parametrize(
    "epoch",
    [
        by_its_pass,
        from_where_it_resumed,
        adding_where_it_resumed,
        moving_its_index,
        skipping_turns,
    ],
)
def test_a_resumed_loop_may_find_its_last_batch_by_the_length_of_its_pass(dataset, epoch):
    expect_a_last_step(dataset, epoch)


def test_a_resumed_loop_may_find_its_last_batch_by_the_loaders_length(dataset):
    expect_a_last_step(dataset, by_its_index)


def test_a_resumed_loop_may_count_on_from_its_own_checkpoint_to_the_loaders_length(dataset):
    saved = [4]

    def counting_on(loader, train):
        for i, batch in enumerate(loader, saved.pop() if saved else 0):
            train(batch, i + 1 == len(loader))

    expect_a_last_step(dataset, counting_on)


def test_gradients_that_a_resumed_pass_has_left_get_the_next_epochs_step(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for batch in islice(loop.loader, 4):
        plain(loop, batch, 0)
    loop.loader.load_state_dict(loop.loader.state_dict())
    for _ in range(loop.loader.next_epoch, EPOCHS):
        for i, batch in enumerate(loop.loader):
            loop.loss(batch).backward()
            if (i + 1) % 4 == 0 or i + 1 == len(loop.loader):
                loop.step()
    assert len(loop.trained) == EPOCHS * SAMPLES


def test_an_epochs_last_batch_is_not_marked_again_when_it_had_waited_for_a_step(dataset):
    loader, ends = resumed_with_waiting_batches(dataset), []
    for epoch in range(loader.next_epoch, EPOCHS):
        for number, _ in enumerate(loader, 1):
            if number == len(loader):
                ends.append(epoch)
    assert ends == [1]


def test_a_length_that_serves_all_epochs_is_a_whole_ones(dataset):
    loader = resumed_with_waiting_batches(dataset)
    length, ends = len(loader), []
    for _ in range(loader.next_epoch, EPOCHS):
        for number, _ in enumerate(loader, 1):
            if number == length:
                ends.append(number)
    assert ends == [13]


def test_an_update_by_hand_may_change_a_single_weight(dataset):
    loop, model = Loop(EpochLoader(DataLoader(dataset, BATCH))), torch.nn.Embedding(1000, 1)
    optimizer = torch.optim.SGD(model.parameters())
    for batch in islice(loop.loader, 3):
        model(torch.tensor(1)).backward()
        model.weight.data -= model.weight.grad
        optimizer.zero_grad()
        loop.waiting = batch["x"].tolist()
        loop.note_update()
    assert not loop.wrong_states()


def test_a_loops_first_step_leaves_out_a_batch_that_it_has_fetched_ahead_itself(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    batch, _next = islice(_batches := iter(loop.loader), 2)
    plain(loop, batch, 0)
    assert loop.saved[-1] == (BATCH - 1, BATCH)


def test_a_loop_that_calls_next_may_pass_over_its_first_batch_and_keep_the_one_before(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    batch = next(batches := iter(loop.loader))
    for _ in range(5):
        _before, batch = batch, next(batches)
        plain(loop, batch, 0)
    assert not loop.wrong_states()


def test_a_loop_with_no_backward_pass_counts_its_first_batches_beside_an_idle_optimizer(dataset):
    loop = Loop(EpochLoader(DataLoader(dataset, BATCH)))
    for batch in islice(loop.loader, 3):
        loop.loss(batch)
        loop.note_update()
    assert not loop.wrong_states()
