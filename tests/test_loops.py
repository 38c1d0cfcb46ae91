"""Training loops over an EpochLoader, each resumed from every save point. See loop_judge.py."""

import copy
import io
from functools import partial
from itertools import islice

import pytest
import torch
from torch.utils.checkpoint import checkpoint
from tqdm import tqdm

from cluster import in_parallel
from loop_judge import AHEAD, COUNTS, EPOCH_BATCHES, EPOCHS, MARKS, UNTOLD, Run, judge, number_of, outcomes
from reshuffle import Error, one_for_one
from reshuffle.torch._checks.length import LengthDiffers
from wrappers import IN_STEP, PREFETCHERS, REGROUPERS, in_groups, joined, merged, on_device

WRAPPERS = IN_STEP | PREFETCHERS | REGROUPERS


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


def way_of(wrapper):
    return COUNTS if wrapper in IN_STEP else AHEAD if wrapper in PREFETCHERS else MARKS


def plain(run, batch):
    run.loss(batch).backward()
    run.save()
    run.step()


def accumulating(run, batch):
    """Leaves the last two batches of each epoch waiting."""
    run.loss(batch).backward()
    run.save()
    if number_of(batch) % EPOCH_BATCHES % 3 == 1:
        run.step()


def epochs(run, wrap=iter, work=plain, skips=(), names_them=False):
    """A loop that may owe an epoch's last batches names each epoch."""
    for _ in run.named_epochs() if names_them or skips or work is not plain else run.epochs:
        for batch in wrap(run):
            run.save()
            if number_of(batch) not in skips:
                work(run, batch)
        run.save()


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_loop_may_read_through_any_wrapper(socket, wrapper):
    for work in plain, accumulating:
        judge(socket, partial(epochs, wrap=WRAPPERS[wrapper], work=work), way_of(wrapper))


SKIPS = [
    *((0,), (0, 1, 2, 3, 4), (1,), (0, 2, 3, 7), (12, 13, 14), range(0, 26, 2), range(1, 26, 3)),
    *((1, 5), (4,), (5, 11), (10, 11)),
]


@pytest.mark.parametrize(
    ("wrapper", "skips"),
    [
        *((wrapper, skips) for wrapper in ("none", "copied before") for skips in SKIPS),
        *((wrapper, (0, 4, 12, 14, 24)) for wrapper in ("next", "keeping all", "preloading", "groups")),
        *((wrapper, (0, 4, 12, 14, 24)) for wrapper in ("thread of copies", "queue")),
    ],
    ids=str,
)
def test_a_loop_may_pass_over_batches(socket, wrapper, skips):
    for work in plain, accumulating:
        judge(socket, partial(epochs, wrap=WRAPPERS[wrapper], work=work, skips=skips), way_of(wrapper))


def twice(run, batch):
    run.loss(batch).backward()
    plain(run, batch)


def with_penalty(run, batch):
    loss = run.loss(batch)
    (gradient,) = torch.autograd.grad(loss, run.model.weight, create_graph=True)
    (loss + gradient.square().sum()).backward()
    run.step()


def checkpointed(run, batch):
    inner = checkpoint(torch.sin, run.loss(batch), use_reentrant=True)
    checkpoint(torch.sin, inner, use_reentrant=False).backward()
    run.step()


def with_anomaly_mode(run, batch):
    with torch.autograd.set_detect_anomaly(number_of(batch) < 3):
        plain(run, batch)


def by_hand(run, batch):
    run.loss(batch).backward()
    run.model.weight.data -= 0.01
    run.model.zero_grad()
    run.updated()


def by_grad_beside_an_optimizer(run, batch):
    run.model = copy.deepcopy(run.model)
    run.model.weight.data -= 0.01 * torch.autograd.grad(run.loss(batch), run.model.weight)[0]
    run.updated()


def by_functions(run, batch):
    run.loss(batch)
    run.model.bias.data -= torch.func.grad(lambda bias: (bias * batch["x"]).mean())(run.model.bias.data)
    run.updated()


def with_no_backward_pass(run, batch):
    run.loss(batch)
    run.updated()


def with_a_closure(run, batch):
    def closure():
        run.waiting.clear()
        (loss := run.loss(batch).abs()).backward()
        return loss

    torch.optim.LBFGS(run.model.parameters(), max_iter=2).step(closure)
    run.updated()


def with_a_scaler(run, batch):
    """It skips some steps. Their batches are done with all the same."""
    scaler = torch.amp.GradScaler("cpu")
    scaler.scale(run.loss(batch) * (1 if number_of(batch) % 3 else torch.inf)).backward()
    scaler.step(run.optimizer)
    run.optimizer.zero_grad()
    run.updated()


@torch.compile(backend="aot_eager", dynamic=True)
def compiled_update(weight, x):
    (weight * x).mean().backward()
    with torch.no_grad():
        weight.sub_(0.01)


def compiled(run, batch):
    run.loss(batch)
    compiled_update(run.model.bias, batch["x"])
    run.updated()


def with_evaluation(run, batch):
    plain(run, batch)
    with torch.inference_mode():
        for other in islice(run.loader, 2 * (number_of(batch) == 5)):
            run.model(other["x"][:, None] / 100)
    run.save()


def saving_on_a_thread(run, batch):
    run.loss(batch).backward()
    in_parallel(lambda _: run.step(), [0])


def beside_another_optimizer(run, batch):
    accumulating(run, batch)
    probe = torch.nn.Linear(1, 1)
    probe(torch.ones(1)).backward()
    torch.optim.SGD(probe.parameters()).step()
    run.save()


def writing_to_its_weights(run, batch):
    run.model.weight.data.clamp_(-1, 1)
    accumulating(run, batch)


def accumulating_out_of_sight(run, batch):
    """As under ZeRO."""
    accumulating(run, batch)
    run.optimizer.zero_grad()


WORK = [
    *(twice, with_penalty, checkpointed, with_anomaly_mode, with_a_closure, with_a_scaler, compiled),
    *(by_hand, by_grad_beside_an_optimizer, by_functions, with_no_backward_pass, with_evaluation),
    *(saving_on_a_thread, beside_another_optimizer, writing_to_its_weights, accumulating_out_of_sight),
]


@pytest.mark.parametrize("work", WORK, ids=lambda it: it.__name__)
def test_a_loop_may_work_on_a_batch_in_any_way(socket, work):
    judge(socket, partial(epochs, wrap=WRAPPERS["one ahead"], work=work, skips=(0, 4)), AHEAD)


def endless(run, says_where_it_starts=True, names_epochs=False):
    """Knows nothing of epochs, and ends after the job's last batch."""
    if says_where_it_starts:
        run.loader.set_epoch(run.loader.next_epoch)
    while not run.trained or run.trained[-1] < EPOCHS * 101 - 1:
        for batch in run:
            yield batch
            if number_of(batch) == EPOCHS * EPOCH_BATCHES - 1:
                return
        if names_epochs:
            run.loader.set_epoch(run.loader.next_epoch)


@pytest.mark.parametrize("wrapper", ["none", "one ahead", "three ahead", "preloading", "merges copies"])
def test_marks_run_on_across_epochs(socket, wrapper):
    def program(run, work, **options):
        for batch in WRAPPERS[wrapper](endless(run, **options)):
            work(run, batch)

    for work in plain, accumulating:
        loop = partial(program, work=work)
        if (wrapper, work) == ("merges copies", accumulating):  # it takes no step in all of epoch 0
            with pytest.raises(Error, match=r"none of it was committed.*set_epoch\(epoch\) before each"):
                outcomes(socket, loop, MARKS)
            loop = partial(loop, names_epochs=True)
        judge(socket, loop, MARKS)
        assert not outcomes(socket, partial(loop, says_where_it_starts=False), MARKS)["wrong"]


def drops_a_loss_that_is_not_finite(run):
    for batch in endless(run):
        loss = run.loss(batch)
        if number_of(batch) % EPOCH_BATCHES < 2:
            run.waiting.clear()
            continue
        loss.backward()
        run.step()


def gathers_for_one_step(run):
    for _ in run.epochs:
        for group in in_groups(run, [3, 2, 2, 4]):
            for batch in group:
                run.loss(batch).backward()
                run.save()
            run.step()


def gathers_for_one_backward_pass(run):
    epochs(run, merged(3, 2, 1, 4))


def sums_losses(run):
    for _ in run.epochs:
        for group in in_groups(run, [3, 2, 4, 4]):
            sum(map(run.loss, group)).backward()
            run.step()


def gathers_on_into_the_next_epoch(run):
    group = []
    for _ in run.named_epochs():
        for batch in run:
            if len(group := [*group, batch]) == 2:
                plain(run, joined(group))
                group = []
        run.save()


def compares_with_the_batch_before(run):
    batches, batch = endless(run), None
    while True:
        before, batch = batch, next(batches, None)
        if batch is None:
            return before
        if number_of(batch):
            plain(run, batch)


def fetches_within_a_step(run):
    """Before the backward pass in the first epoch, and after it in the second."""
    for epoch in run.epochs:
        batch = next(batches := iter(run))
        while batch:
            loss = run.loss(batch)
            batch = batch if epoch else next(batches, None)
            loss.backward()
            batch = next(batches, None) if epoch else batch
            run.step()


def steps_before_the_backward_pass(run):
    for batch in endless(run):
        run.step()
        run.loss(batch).backward()
        run.save()


def evaluates_on_its_own_batches(run):
    """As in nanoGPT, also before the first step."""
    batches = map(on_device, endless(run))
    batch = next(batches, None)
    while batch:
        if number_of(batch) % 9 == 0:
            with torch.no_grad():
                list(islice(batches, 5))
            batch = next(batches)
        loss, batch = run.loss(batch), next(batches, None)
        loss.backward()
        run.step()


def carries_gradients_unnamed(run):
    """Its last step comes after the loop, whose start is computed."""
    settings = {"first": run.epochs.start}
    for _ in range(settings["first"], EPOCHS):
        for batch in run:
            accumulating(run, batch)
        run.save()


def goes_on_while_epochs_are_left(run):
    while run.epochs and run.loader.next_epoch < EPOCHS:
        for batch in run:
            accumulating(run, batch)
        run.save()


def counts_its_epochs(run):
    """Gradients carry over, and the scheduler steps once for each epoch. It only logs `next_epoch`."""
    print(run.loader.next_epoch)
    for epoch in range(run.trained.count("scheduler"), EPOCHS):
        if run.way != UNTOLD:
            run.loader.dataset.set_epoch(epoch)
        for batch in run:
            accumulating(run, batch)
        if epoch + 1 < EPOCHS:
            run.trained.append("scheduler")
            run.save()


def warms_up(run):
    for batch in run.loader.peek(3) if run.epochs else ():
        run.model(batch["x"][:, None] / 100).sum().backward()
    run.save()
    epochs(run)


PROGRAMS = {
    drops_a_loss_that_is_not_finite: [COUNTS, MARKS],
    gathers_for_one_step: [COUNTS],
    gathers_for_one_backward_pass: [COUNTS],
    sums_losses: [COUNTS],
    gathers_on_into_the_next_epoch: [COUNTS],
    compares_with_the_batch_before: [MARKS],
    fetches_within_a_step: [AHEAD],
    steps_before_the_backward_pass: [MARKS],
    evaluates_on_its_own_batches: [MARKS],
    carries_gradients_unnamed: [MARKS],
    goes_on_while_epochs_are_left: [MARKS],
    counts_its_epochs: [COUNTS, MARKS],
    warms_up: [COUNTS],
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_program_resumes_from_every_save_point(socket, program):
    judge(socket, program, *PROGRAMS[program])


@pytest.mark.parametrize("wrapper", ["none", "one ahead"])
@pytest.mark.parametrize("way", [AHEAD, MARKS])
def test_a_loop_that_counts_its_epochs_and_names_none_is_exact_or_raises(socket, way, wrapper):
    def program(run):
        for epoch in range(run.trained.count("scheduler"), EPOCHS):
            for batch in WRAPPERS[wrapper](run):
                accumulating(run, batch)
            run.trained.append("scheduler")
            if epoch + 1 < EPOCHS:
                run.save()

    assert set(outcomes(socket, program, way)) == {"exact", "refused"}


@pytest.mark.parametrize("count", ["of passes", "of committed epochs"])
def test_a_loop_that_commits_marks_and_names_no_epoch_is_exact_or_raises(socket, count):
    """Both counts make the same calls, but differ in a pass that has had no commit yet."""

    def program(run):
        passes, samples = run.trained.count("pass"), len(run.trained) - run.trained.count("pass")
        for _ in range(passes if count == "of passes" else samples // 101, EPOCHS):
            for batch in run:
                accumulating(run, batch)
            if count == "of passes":
                run.trained.append("pass")

    assert set(outcomes(socket, program, MARKS)) == {"exact", "refused"}


def passes_over_the_short_batch(run, batches):
    for batch in batches:
        if number_of(batch) % EPOCH_BATCHES < 12:
            plain(run, batch)
    run.drop()


def drops_its_last_gradients(run, batches):
    run.optimizer.zero_grad()
    for batch in batches:
        accumulating(run, batch)
    run.drop()


def overflows_at_the_last_step(run, batches):
    scaler, length = torch.amp.GradScaler("cpu"), run.loader.next_pass_length()
    for number, batch in enumerate(batches, 1):
        scaler.scale(run.loss(batch) * (torch.inf if number == length else 1)).backward()
        if number % 4 == 0 or number == length:
            scaler.step(run.optimizer)
            scaler.update()
            run.optimizer.zero_grad()
            run.updated()


def scheduled(run, train_an_epoch, wrap=iter):
    """Saves only between epochs, after the scheduler's step."""
    for epoch in run.epochs:
        saves, run.saves = run.saves, None
        train_an_epoch(run, wrap(run))
        run.trained.append(f"scheduler {epoch}")
        run.saves = saves
        run.save()


ENDINGS = [passes_over_the_short_batch, drops_its_last_gradients, overflows_at_the_last_step]


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_resume_from_an_epochs_end_does_not_repeat_its_number(socket, ending):
    for wrapper in "none", "copied before", "thread in step":
        judge(socket, partial(scheduled, train_an_epoch=ending, wrap=WRAPPERS[wrapper]), way_of(wrapper))


def steps_at_the_last_batch(run, find_last, wrap=iter):
    """Also on every fourth. Whatever is left at an epoch's end would be lost."""
    for _ in run.epochs:
        is_last = find_last(run)
        for number, batch in enumerate(wrap(run), 1):
            run.loss(batch).backward()
            if number % 4 == 0 or is_last(number):
                run.step()
        run.waiting.clear()


def by_the_pass(run):
    return run.loader.next_pass_length().__eq__


def from_where_it_resumed(run):
    done = len(run.loader) - run.loader.next_pass_length()
    return lambda number: done + number == len(run.loader)


def by_its_own_checkpoint(run):
    done = len(run.trained) % 101 // 8
    return lambda number: done + number == len(run.loader)


@pytest.mark.parametrize("find_last", [by_the_pass, from_where_it_resumed, by_its_own_checkpoint])
def test_a_resumed_loop_may_find_its_last_batch(socket, find_last):
    judge(socket, partial(steps_at_the_last_batch, find_last=find_last), COUNTS)


@pytest.mark.parametrize("wrapper", ["none", "one ahead"])
@pytest.mark.parametrize(
    "find_last",
    [lambda run: lambda number: number == len(run.loader), lambda run: len(run.loader).__eq__],
    ids=["at each batch", "beforehand"],
)
def test_a_resumed_loop_that_goes_by_the_loaders_length_is_exact_or_raises(socket, find_last, wrapper):
    program = partial(steps_at_the_last_batch, find_last=find_last, wrap=WRAPPERS[wrapper])
    assert outcomes(socket, program, way_of(wrapper), LengthDiffers) == {"exact": 2, "refused": 6}


@pytest.mark.parametrize("idiom", ["steps at its first", "the bar's total", "asks for both"])
def test_other_ways_to_go_by_the_loaders_length_are_exact_or_raise(socket, idiom):
    def program(run):
        for _ in run.epochs:
            total = run.loader.next_pass_length() if idiom == "asks for both" else None
            for index, batch in enumerate(bar := tqdm(run.loader, file=io.StringIO(), total=total)):
                run.loss(batch | {"at": index + 1}).backward()
                last = bar.total if idiom == "the bar's total" else len(run.loader)
                if (index + (idiom != "steps at its first")) % 4 == 0 or index + 1 == last:
                    run.step()
        run.waiting.clear()

    assert set(outcomes(socket, program, COUNTS, Error)) == {"exact", "refused"}


@pytest.mark.parametrize("ending", [Run.step, Run.drop, Run.save], ids=["steps after", "drops", "carries"])
def test_a_loop_may_log_the_length_once_a_whole_pass_has_shown_that_it_does_not_go_by_it(socket, ending):
    def program(run):
        for epoch in run.named_epochs():
            for number, batch in enumerate(run, 1):
                print(number, "of", len(run.loader))
                accumulating(run, batch)
            if run.saves and not epoch:
                run.saves.clear()
            ending(run)

    assert set(outcomes(socket, program, COUNTS, refusal=())) == {"exact"}


@pytest.mark.parametrize(
    "look",
    [
        lambda it: islice(it, 5),
        lambda it: islice(it.through(one_for_one(WRAPPERS["one ahead"])), 1),
        lambda it: islice(it.marked(), 1),
    ],
    ids=["five batches", "through a stage", "with marks"],
)
def test_a_look_before_the_loop_never_uses_up_a_resumed_rest(socket, look):
    def program(run):
        list(look(run.loader))
        if not names_the_epoch:
            run.epochs = range(run.loader.next_epoch, EPOCHS)
        epochs(run)

    names_the_epoch = False
    assert set(outcomes(socket, program, COUNTS, Error)) == {"exact", "refused"}
    names_the_epoch = True
    found = outcomes(socket, program, COUNTS, Error)
    assert (found["wrong"], found["exact"] > found["refused"]) == (0, True), found
