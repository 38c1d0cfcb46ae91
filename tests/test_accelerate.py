"""Accelerate, resumed from every kind of checkpoint. See framework_runs.py."""

import gc
import json
import pickle
import weakref
from functools import partial
from itertools import chain, islice
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader

import reshuffle
from cluster import run_group
from framework_runs import (
    EPOCHS,
    Linear,
    Recording,
    ahead,
    at_once,
    dropping,
    dropping_its_own,
    in_pairs,
    join_as,
    number_of,
    numbers_in,
    on_a_thread,
    own_bad_batch,
    pipe,
    refusals,
    samples,
    start_workers,
)
from reshuffle import one_for_one
from reshuffle.torch import EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore")


def test_accelerate_steps_at_the_last_batch_of_each_epoch(open_dataset):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=5)
    loader, steps = prepare(accelerator, DataLoader(open_dataset(), 8)), []
    for _ in range(EPOCHS):
        for number, _ in enumerate(loader, 1):
            with accelerator.accumulate():
                steps += [number] * accelerator.sync_gradients
    assert steps == [5, 10, 13] * EPOCHS


def passing_over_errors(loader):
    batches = iter(loader)
    while True:
        try:
            yield next(batches)
        except OSError:
            continue
        except StopIteration:
            return


def program(
    run,
    *,
    tells=None,
    points=("step", "epoch"),
    accumulation=1,
    wrap=iter,
    skips=(),
    raises=(),
    overflows_at=(),
    way="plain",
    peeks=False,
    **options,
):
    """`tells` is how the program says what is done: by "count", "marks", "one_for_one" or "stage"."""
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    def collate(items):
        if number_of(batch := torch.utils.data.default_collate(items)) in raises:
            raise OSError
        return batch

    def save(path):
        if accelerator.is_main_process:
            accelerator.save_state(path)
        accelerator.wait_for_everyone()

    def visit(point):
        if point in points:
            run.save(point, save)

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=accumulation)
    accelerator.scaler = torch.amp.GradScaler("cpu") if overflows_at else None
    loader = prepare(accelerator, run.loader(collate_fn=collate, **options))
    model, optimizer = accelerator.prepare(run.model, Recording(run.model))
    if way in ("two optimizers", "in turns"):
        other = accelerator.prepare(torch.optim.SGD([torch.zeros(1, requires_grad=True)]))
    if run.checkpoint:
        accelerator.load_state(run.checkpoint)
    else:
        loader.set_epoch(0)  # since this process may have run the job before
    if tells in ("count", "marks"):
        loader.commit(0)

    def train(batch):
        loss = model(**batch)["loss"] * (torch.inf if number_of(batch) in overflows_at else 1)
        loss.backward() if "own backward" in way else accelerator.backward(loss)
        visit("gradient")
        run.model.update() if "by hand" in way else optimizer.step()
        visit("between")
        if way == "two optimizers" or (way == "in turns" and number_of(batch) % 3 == 2):
            other.step()
        if "keeps gradients" not in way:
            optimizer.zero_grad()

    for epoch in range(loader.next_epoch, EPOCHS):
        # Gradients may carry over, or the loop has just been resumed.
        if (tells == "count" and accumulation > 1) or loader._course.needs_epoch:
            loader.set_epoch(epoch)
        if tells in ("one_for_one", "stage"):
            items = loader.through(wrap if tells == "stage" else one_for_one(wrap))
        else:
            items = wrap(loader.marked() if tells == "marks" else loader)
        for n, item in enumerate(items, 1):
            batch, at = item if tells == "marks" else (item, n)
            if peeks and number_of(batch) < 4:
                next(iter(loader))
            visit("batch")
            if number_of(batch) in skips:
                continue
            with accelerator.accumulate(model):
                for part in batch["x"].chunk(2 if way == "two steps for a batch" else 1):
                    visit("part" if number_of(batch) else "first part")
                    train({"x": part})
            if tells in ("count", "marks") and accelerator.sync_gradients:
                loader.commit(at, ahead=wrap not in (iter, passing_over_errors))
            visit("step")
        if tells and (skips or raises or tells in ("marks", "stage")):
            loader.end_epoch()
        visit("epoch")
    if run.model.weights.grad is not None:
        run.model.update()  # behind a prefetcher, Accelerate does not see which batch is the last


def judge(socket, folder, row, *, is_told):
    options = {name: row[name] for name in ("expected", "resumed_batch", "twice") if name in row}
    row = row | {"tells": row.get("tells", "count") if is_told else None}
    train = partial(program, **{name: row[name] for name in row.keys() - options.keys()})
    return refusals(train, socket, folder / f"told-{is_told}", **options)


EVERYWHERE = {"points": ("batch", "gradient", "step", "epoch")}

# These need no line of ours.
ORDINARY = {
    "plain": EVERYWHERE,
    "accumulating, with a short last step": {"accumulation": 3, **EVERYWHERE},
    "peeking": {"accumulation": 2, "peeks": True, **EVERYWHERE},
    "resuming twice": {"accumulation": 3, "twice": True, **EVERYWHERE},
    "another batch size": {"accumulation": 3, "resumed_batch": 5, "twice": True},
    "num_workers": {"num_workers": 1},
    "a scaler skips steps": {"accumulation": 2, "overflows_at": (1, 6), "expected": samples((0, 1, 6))},
    "two optimizers": {"way": "two optimizers"},
    "batches that raise": {
        "wrap": passing_over_errors,
        "raises": (0, 3, 4, 6),
        "expected": samples((0, 3, 4, 6)),
    },
}

# These need a commit or a stage.
UNUSUAL = {
    **{
        f"{lead} ahead, accumulating {count}": {"wrap": partial(ahead, lead=lead), "accumulation": count}
        for lead in (1, 3)
        for count in (1, 3)
    },
    "reads as it is made": {"wrap": at_once},
    "a thread, as a stage": {"wrap": on_a_thread, "tells": "one_for_one"},
    "ahead, as a stage": {"wrap": ahead, "tells": "one_for_one", "accumulation": 3, **EVERYWHERE},
    "merges, as a stage": {"wrap": in_pairs, "tells": "stage"},
    "drops, with marks": {"wrap": pipe(dropping(1, 6), ahead), "tells": "marks", "expected": samples((1, 6))},
    "passes over batches": {"skips": (0, 1, 4), "accumulation": 2, "expected": samples((0, 1, 4))},
    "passes over batches, num_workers": {
        "skips": (0, 1, 4),
        "accumulation": 2,
        "num_workers": 1,
        "expected": samples((0, 1, 4)),
    },
    "passes over the last": {"skips": (6,), "expected": samples((6,))},
    "batches that raise, ahead": {
        "wrap": pipe(passing_over_errors, ahead),
        "raises": (0, 3, 6),
        "expected": samples((0, 3, 6)),
    },
    "two steps for a batch": {"way": "two steps for a batch"},
    "between two optimizers": {"way": "in turns"},
    **{way: {"way": way} for way in ("own backward", "by hand", "by hand, own backward, keeps gradients")},
}


@pytest.mark.parametrize("name", ORDINARY)
def test_an_ordinary_program_resumes_exactly(up, tmp_path, name):
    assert not judge(*start_workers(up, tmp_path), tmp_path, ORDINARY[name], is_told=False)


@pytest.mark.parametrize("name", UNUSUAL)
def test_a_resume_is_exact_with_its_commit_and_else_exact_or_refused(up, tmp_path, name):
    (socket,) = start_workers(up, tmp_path)
    assert not judge(socket, tmp_path, UNUSUAL[name], is_told=True)
    assert judge(socket, tmp_path, UNUSUAL[name], is_told=False)


def test_a_checkpoint_between_two_optimizers_steps_is_refused(up, tmp_path):
    row = {"way": "two optimizers", "points": ("between",)}
    assert len(judge(*start_workers(up, tmp_path), tmp_path, row, is_told=False)) == 14


@pytest.mark.parametrize("way", ["by hand, own backward", "by hand, keeps gradients"])
def test_an_optimizer_that_never_steps_vouches_for_no_batch(up, tmp_path, way):
    row = {"way": way, "points": ("step",)}
    assert len(judge(*start_workers(up, tmp_path), tmp_path, row, is_told=False)) == 14


def test_a_checkpoint_between_two_steps_on_one_batch_is_refused(up, tmp_path):
    row = {"way": "two steps for a batch", "points": ("part",)}
    assert judge(*start_workers(up, tmp_path), tmp_path, row, is_told=False)


def resume_on_two_ranks(folder, rank, socket):
    join_as(rank)
    own = {"wrap": dropping_its_own, "expected": samples((own_bad_batch(),))}
    assert not judge(socket, folder, ORDINARY["a scaler skips steps"], is_told=False)
    assert not judge(socket, folder, own | {"tells": "marks"}, is_told=True)
    assert not judge(socket, folder, own | {"tells": "stage"}, is_told=True)
    assert judge(socket, folder, own, is_told=False)


def test_ranks_may_each_drop_other_batches_though_only_one_saves(up, tmp_path):
    run_group(tmp_path, partial(resume_on_two_ranks, tmp_path), start_workers(up, tmp_path, 2))


def prepared(dataset, **options):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)
    return accelerator, prepare(accelerator, DataLoader(dataset, 8), **options)


def test_a_rank_says_that_it_has_lost_count_before_it_joins_the_backward_pass(open_dataset):
    """Another rank may save as soon as it has."""
    (accelerator, loader), model, events = prepared(open_dataset()), Linear(), []
    loader._lost_counts = SimpleNamespace(add=lambda: events.append("lost"))
    model.weight.register_hook(lambda _: events.append("backward"))
    for batch in islice(loader, 1, 2):
        accelerator.backward(model(**batch)["loss"])
    assert events == ["lost", "backward"]


def test_gradients_may_wait_for_a_step_in_the_next_epoch(open_dataset, order):
    (accelerator, loader), model = prepared(open_dataset()), Linear()
    optimizer = accelerator.prepare(torch.optim.SGD(model.parameters()))
    for number, batch in enumerate(loader, 1):
        accelerator.backward(model(**batch)["loss"])
        if number % 4 == 0:
            optimizer.step()
    asking, naming, counting = (prepared(open_dataset())[1] for _ in range(3))
    for resumed in (asking, naming, counting):
        resumed.load_state_dict(loader.state_dict())
    asking.set_epoch(asking.next_epoch)
    assert (asking.next_epoch, numbers_in(asking)) == (0, order[96:101])
    naming.set_epoch(1)
    assert (naming.next_pass_length(), numbers_in(naming)) == (14, order[96:])
    with pytest.raises(reshuffle.PositionUnknown, match="set_epoch"):
        numbers_in(counting)


def test_a_resumed_rest_may_be_shorter_than_a_step(open_dataset, order):
    (accelerator, loader), model = prepared(open_dataset()), Linear()
    accelerator.prepare(torch.optim.SGD(model.parameters()))
    loader.commit(len(list(islice(loader, 12))))
    loader.load_state_dict(loader.state_dict())
    loader.set_epoch(0)
    for batch in islice(chain(loader, loader), 2):
        accelerator.backward(model(**batch)["loss"])
    assert model.trained_on == order[96:109]


def test_a_watched_optimizer_may_be_scheduled_and_pickled(open_dataset):
    accelerator, loader = prepared(open_dataset())
    optimizer = accelerator.prepare(torch.optim.SGD((model := Linear()).parameters()))
    for batch in islice(loader, 1):
        accelerator.backward(model(**batch)["loss"])
    assert pickle.loads(pickle.dumps(optimizer)).param_groups
    torch.optim.lr_scheduler.StepLR(optimizer, 1)
    optimizer.step()
    assert json.loads(loader.state_dict()["dataset"])["start"] == 8


def test_a_checkpoint_with_no_position_loads_with_untrained(open_dataset, order, tmp_path):
    saver, loader = prepared(open_dataset())
    numbers_in(islice(loader, 5))
    saver.save_state(tmp_path / "saved")
    with pytest.raises(reshuffle.PositionUnknown, match=r"prepare\(accelerator, loader, untrained=k\)"):
        prepared(open_dataset())[0].load_state(tmp_path / "saved")
    resumer, resumed = prepared(open_dataset(), untrained=1)
    resumer.load_state(tmp_path / "saved")
    resumed.set_epoch(0)
    assert numbers_in(resumed) == order[32:101]


def train_on(loader):
    numbers = numbers_in(loader)
    loader.end_epoch()
    return numbers


def train_with_retries(open_dataset, folder, last_epoch, fails_at=None):
    """What the last try has trained on. Batches of 8 run out of memory at an epoch, or before the load."""
    from accelerate import Accelerator, find_executable_batch_size

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)

    @find_executable_batch_size(starting_batch_size=8)
    def train(batch_size):
        def reach(point):
            if batch_size == 8 and point == fails_at:
                raise RuntimeError("CUDA out of memory.")

        accelerator.free_memory()
        loader, trained = prepare(accelerator, DataLoader(open_dataset(), batch_size)), []
        reach("start")
        if folder.exists():
            accelerator.load_state(folder)
        for epoch in range(loader.next_epoch, last_epoch + 1):
            reach(epoch)
            loader.set_epoch(epoch)
            trained += train_on(loader)
            accelerator.save_state(folder)
        return trained

    return train()


def test_accelerate_saves_one_position_after_a_retry_with_another_loader(open_dataset, order, tmp_path):
    train = partial(train_with_retries, open_dataset)
    assert train(tmp_path / "early", 0, fails_at=0) + train(tmp_path / "early", 1) == order
    assert train(tmp_path / "late", 1, fails_at=1) == order[101:]


def prepare_what_fits(accelerator, openers, most):
    """A loader for each opener, from a search for a batch size of at most that."""
    from accelerate import find_executable_batch_size

    from reshuffle.accelerate import prepare

    @find_executable_batch_size(starting_batch_size=8)
    def search(batch_size):
        accelerator.free_memory()
        loaders = [prepare(accelerator, DataLoader(it(), batch_size)) for it in openers]
        if batch_size > most:
            raise RuntimeError("CUDA out of memory.")
        return loaders

    return search()


@pytest.mark.parametrize("is_tried", [False, True])
def test_accelerate_frees_stock_loaders_beside_ours(open_dataset, is_tried):
    from accelerate import Accelerator, find_executable_batch_size

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)

    def prepare_both(batch_size=8):
        stock = accelerator.prepare(DataLoader([0]))
        prepare(accelerator, DataLoader(open_dataset(), batch_size))
        return weakref.ref(stock)

    stock = (find_executable_batch_size(prepare_both, 8) if is_tried else prepare_both)()
    accelerator.free_memory()
    gc.collect()
    assert stock() is None


def test_accelerate_saves_one_position_after_a_retry_by_hand(open_dataset, tmp_path):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)
    for batch_size in (8, 4):
        accelerator.free_memory()
        prepare(accelerator, DataLoader(open_dataset(), batch_size))
    accelerator.save_state(tmp_path / "saved")
    assert len(list(tmp_path.glob("saved/custom_checkpoint_*"))) == 1


def test_an_earlier_versions_checkpoint_has_a_state_for_each_try(open_dataset, open_other_job, tmp_path):
    from accelerate import Accelerator

    saver, resumer, openers = Accelerator(cpu=True), Accelerator(cpu=True), [open_dataset, open_other_job]
    loaders = [EpochLoader(DataLoader(it(), 8)) for it in openers * 3]
    loaders[-2].set_epoch(1)
    saver.register_for_checkpointing(before := Linear(), *loaders, after := Linear())
    saver.save_state(tmp_path / "old")

    resumer.register_for_checkpointing(first := Linear())
    loaders = prepare_what_fits(resumer, openers, 7)
    resumer.register_for_checkpointing(last := Linear())
    for folder in ("old", "new"):
        resumer.load_state(tmp_path / folder)
        assert [it.next_epoch for it in loaders] == [1, 0]
        assert (first.weight, last.weight) == (before.weight, after.weight)
        resumer.save_state(tmp_path / "new")
    assert len(list(tmp_path.glob("new/custom_checkpoint_*"))) == 3


def test_loaders_of_one_job_keep_their_positions_only_under_names(open_dataset, order, tmp_path):
    from reshuffle.accelerate import prepare

    def prepare_two(name):
        accelerator, first = prepared(open_dataset())
        accelerator.free_memory()
        prepare(accelerator, DataLoader(open_dataset(), 4), name=name)
        return accelerator, first

    (saver, loader), (resumer, resumed), (unnamed, replaced) = map(prepare_two, ["other", "other", None])
    trained = train_on(loader)
    saver.save_state(tmp_path / "saved")
    resumer.load_state(tmp_path / "saved")
    resumed.set_epoch(resumed.next_epoch)
    assert trained + numbers_in(resumed) == order
    with pytest.raises(reshuffle.Error, match="give each a name"):
        numbers_in(replaced)
    with pytest.raises(reshuffle.StateMismatch, match="'other'"):
        unnamed.load_state(tmp_path / "saved")


def test_skip_first_batches_is_refused_with_advice(open_dataset):
    accelerator, loader = prepared(open_dataset())
    with pytest.raises(reshuffle.Error, match="remove that call"):
        accelerator.skip_first_batches(loader, 0)


def train_in_parts(dataset, parts, *, saves=None, resumes=None, commits=False, **options):
    """Takes so many steps on each batch in turn. It stops at the first, if it `saves`."""
    (accelerator, loader), model = prepared(dataset, **options), Linear()
    optimizer = accelerator.prepare(torch.optim.SGD(model.parameters()))
    if resumes:
        accelerator.load_state(resumes)
    loader.set_epoch(0)
    if commits:
        loader.commit(0, ahead=True)
    for number, (batch, steps) in enumerate(zip(loader, parts, strict=False), 1):
        for part in batch["x"].chunk(steps):
            accelerator.backward(model(part)["loss"])
            optimizer.step()
            if saves:
                accelerator.save_state(saves)
                return model.trained_on
        if commits:
            loader.commit(number)
    return model.trained_on


def test_a_loop_with_several_steps_a_batch_refuses_the_checkpoint_of_its_first(open_dataset, order, tmp_path):
    saved, halves = tmp_path / "saved", [2] * 13
    assert train_in_parts(open_dataset(), halves, saves=saved) == order[:4]
    with pytest.raises(reshuffle.PositionUnknown, match="several steps on a batch"):
        train_in_parts(open_dataset(), halves, resumes=saved)
    assert train_in_parts(open_dataset(), halves, resumes=saved, untrained=0) == order[8:101]
    train_in_parts(open_dataset(), halves, saves=saved, commits=True)
    assert train_in_parts(open_dataset(), halves, resumes=saved, commits=True, untrained=1) == order[:101]


@pytest.mark.parametrize(("parts", "commits"), [([1] * 13, False), ([1] + [2] * 12, False), ([2] * 13, True)])
def test_the_checkpoint_of_a_plain_first_step_resumes(open_dataset, order, tmp_path, parts, commits):
    first = train_in_parts(open_dataset(), [1], saves=(saved := tmp_path / "saved"))
    assert first + train_in_parts(open_dataset(), parts, resumes=saved, commits=commits) == order[:101]


def test_a_first_steps_checkpoint_is_still_refused_once_it_is_saved_again(open_dataset, order, tmp_path):
    train_in_parts(open_dataset(), [2], saves=(saved := tmp_path / "saved"))
    accelerator, _ = prepared(open_dataset())
    accelerator.load_state(saved)
    accelerator.save_state(saved)
    with pytest.raises(reshuffle.PositionUnknown, match="several steps on a batch"):
        train_in_parts(open_dataset(), [2] * 13, resumes=saved)
    assert train_in_parts(open_dataset(), [1] * 13, resumes=saved) == order[8:101]


def test_a_first_steps_state_with_no_note_loses_nothing(open_dataset, order, tmp_path):
    first = train_in_parts(open_dataset(), [2], saves=(saved := tmp_path / "saved"))
    file = saved / "custom_checkpoint_0.pkl"
    torch.save({"reshuffle": torch.load(file, weights_only=False)["reshuffle"]}, file)
    with pytest.raises(reshuffle.PositionUnknown, match="several steps on a batch"):
        train_in_parts(open_dataset(), [2] * 13, resumes=saved)
    assert first == order[:4]
    assert train_in_parts(open_dataset(), [2] * 13, resumes=saved, untrained=0) == order[8:101]
    assert train_in_parts(open_dataset(), [1] * 13, resumes=saved) == order[8:101]
