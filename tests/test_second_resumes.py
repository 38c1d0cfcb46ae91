"""Resumes that the tables of test_loops.py leave out: second ones, and those from odd places."""

from itertools import islice

import pytest
from torch.utils.data import DataLoader

import reshuffle
from cluster import in_parallel, run_group
from framework_runs import refusals, start_workers
from loop_judge import COUNTS, EPOCHS, MARKS, SAMPLES, UNTOLD, Places, Run, named, new_loader, places_in
from reshuffle.torch import EpochLoader
from test_loops import WRAPPERS, accumulating, plain, way_of

with_wrappers = pytest.mark.parametrize("wrapper", ["none", "one ahead"])


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


def train(loader, way, wrapper, work, trained=()):
    """Counts epochs by its scheduler's steps, and also saves just after it has named one."""
    run = Run(loader, way, trained)
    run.saves = []
    run.save()
    for epoch in range(run.trained.count("scheduler"), EPOCHS):
        loader.set_epoch(epoch)
        run.save()
        for batch in WRAPPERS[wrapper](run):
            work(run, batch)
        if run.waiting and epoch + 1 == EPOCHS:
            run.step()
        run.trained.append("scheduler")
        run.save()
    return run


@with_wrappers
def test_a_resumed_run_resumes_from_each_of_its_own_save_points(socket, wrapper):
    for way in way_of(wrapper), MARKS:
        whole, saves = train(new_loader(socket), way, wrapper, accumulating), []
        for state, trained in (pending := list(whole.saves)):
            if (state, trained) not in saves:
                saves.append((state, trained))
                resumed = train(new_loader(socket, state), way, wrapper, accumulating, trained)
                assert resumed.trained == whole.trained, state
                pending += resumed.saves


@pytest.mark.parametrize("work", [plain, accumulating])
@with_wrappers
def test_naming_an_epoch_commits_nothing(socket, wrapper, work):
    whole, exact = train(new_loader(socket), UNTOLD, wrapper, work), 0
    for state, trained in whole.saves:
        try:
            loader = new_loader(socket, state)
        except reshuffle.PositionUnknown:
            continue
        assert train(loader, UNTOLD, wrapper, work, trained).trained == whole.trained, state
        exact += 1
    assert 0 < exact < len(whole.saves)


@with_wrappers
def test_a_count_of_untrained_batches_leaves_them_owed_at_an_epochs_end(socket, wrapper):
    whole = train(new_loader(socket), UNTOLD, wrapper, accumulating)
    state, trained = next(it for it in whole.saves if "scheduler" in it[1])
    (loader := new_loader(socket)).load_state_dict(state, untrained=2)
    assert train(loader, way_of(wrapper), wrapper, accumulating, trained).trained == whole.trained


@with_wrappers
def test_a_state_keeps_the_epoch_that_was_named_while_batches_were_owed(socket, wrapper):
    run = Run(new_loader(socket), way_of(wrapper))
    for batch in WRAPPERS[wrapper](run):
        accumulating(run, batch)
    run.loader.set_epoch(1)
    resumed = new_loader(socket, run.loader.state_dict())
    assert resumed.next_epoch == 1
    assert run.trained + places_in(named(resumed)) == list(range(EPOCHS * SAMPLES))


def test_ranks_that_are_placed_by_hand_resume_their_owed_batches_from_one_state(socket):
    def run(rank, state=None, trained=()):
        loader = EpochLoader(DataLoader(Places(socket, local=(rank, 2)), 4))
        if state:
            loader.load_state_dict(state)
        return train(loader, COUNTS, "none", accumulating, trained)

    def resume(rank):
        return run(rank, between[0][0], between[rank][1]).trained

    wholes = [(it.trained, it.saves) for it in in_parallel(run, range(2))]
    between = [next(it for it in saves if "scheduler" in it[1]) for _, saves in wholes]
    assert list(in_parallel(resume, range(2))) == [trained for trained, _ in wholes]


def commit_after_gathering(rank, socket):
    loader = new_loader(socket, batch_size=4)
    whole = places_in(loader.peek(13))
    marks = [mark for _, mark in islice(loader.marked(), 6)]
    loader.commit(marks[rank])
    loader.gather()
    loader.commit(marks[-1])
    assert places_in(named(new_loader(socket, loader.state_dict(), batch_size=4))) == whole[24:]


def test_a_state_has_a_commit_that_followed_gather(socket, tmp_path):
    run_group(tmp_path, commit_after_gathering, [socket] * 2)


def test_a_look_at_all_of_a_short_epoch_does_not_end_the_pass_around_it(socket):
    loader, trained = new_loader(socket, batch_size=60), []
    for number, batch in enumerate(loader, 1):
        if not trained:
            list(islice(loader, 3))
        trained += places_in([batch])
        loader.commit(number)
    assert trained + places_in(loader) == list(range(EPOCHS * SAMPLES))


@pytest.mark.parametrize("processes", [0, 2])
@pytest.mark.parametrize("consumed", [80, 96])
def test_a_datasets_short_rest_outlasts_a_peek(socket, consumed, processes):
    (dataset := Places(socket)).set_epoch(0)
    dataset.load_state_dict(dataset.state_dict(consumed))
    dataset.set_epoch(0)
    next(iter(loader := DataLoader(dataset, 8, num_workers=processes)))
    dataset.set_epoch(0)
    assert places_in(loader) == list(range(consumed, SAMPLES))


@pytest.mark.filterwarnings("ignore")
def test_lightnings_checkpoint_between_two_optimizers_steps_is_refused(up, tmp_path, monkeypatch):
    from lightning_programs import Manual, Program

    def two_optimizers(module, batch):
        module.manual_backward(module.loss(batch) + module.other.sum())
        module.step(1)
        module.run.save("between", module.trainer.save_checkpoint)
        module.step(0)

    monkeypatch.setattr(Manual, "two_optimizers", two_optimizers)
    program = Program(is_told=True, manual="two_optimizers", hooks=())
    assert refusals(program, *start_workers(up, tmp_path), tmp_path / "saved") == ["between"] * 14
