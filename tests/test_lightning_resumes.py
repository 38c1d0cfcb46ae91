"""Lightning programs, each resumed from every one of its checkpoints. See framework_runs.py."""

from functools import partial
from itertools import repeat

import pytest

from cluster import run_group
from framework_runs import (
    ahead,
    at_once,
    copies,
    dropping,
    dropping_its_own,
    in_pairs,
    join_as,
    on_a_thread,
    own_bad_batch,
    pipe,
    refusals,
    samples,
    start_workers,
)

pytestmark = pytest.mark.filterwarnings("ignore")

ENDS = ("on_train_batch_end", "on_train_epoch_end")
EVERYWHERE = (
    *ENDS,
    "on_train_start",
    "on_train_epoch_start",
    "on_train_batch_start",
    "on_after_backward",
    "on_before_optimizer_step",
    "on_train_end",
)
VALIDATING = {"hooks": (*ENDS, "on_validation_start", "on_validation_end")}
ACCUMULATING = {"accumulate_grad_batches": 3}
REGROUPS = {"is_one_for_one": False}
NO_LENGTH = {"wrapper": {"length": None}}

# These need no line of ours.
ORDINARY = {
    "plain": {"hooks": EVERYWHERE},
    "accumulating, with a short last step": {"trainer": ACCUMULATING, "hooks": EVERYWHERE},
    "resuming twice": {"trainer": ACCUMULATING, "twice": True},
    "another batch size": {"trainer": ACCUMULATING, "resumed_batch": 5, "twice": True},
    "num_workers": {
        "loader": {"num_workers": 1},
        "trainer": ACCUMULATING,
        "hooks": ("on_before_optimizer_step",),
    },
    "limit_train_batches": {
        "trainer": lambda size: {"limit_train_batches": 32 // size, **ACCUMULATING},
        "resumed_batch": 4,
        "expected": samples((4, 5, 6)),
    },
    "max_steps": {"trainer": {"max_steps": 4, **ACCUMULATING}, "expected": samples()[:74]},
    "val_check_interval": {
        "trainer": {"val_check_interval": 2, "limit_val_batches": 1, **ACCUMULATING},
        **VALIDATING,
    },
    "a scaler skips steps": {
        "trainer": ACCUMULATING,
        "overflows_at": (1, 6),
        "expected": samples((0, 1, 2, 6)),
    },
    "a hook ends the epoch": {"skips_rest_at": 4, "expected": samples((4, 5, 6))},
    "beside a loader with no length": {"beside": repeat(0), "trainer": {"limit_train_batches": 7}},
    "manual, at every batch": {"manual": "accumulating", "every": 1, "hooks": (*ENDS, "training_step")},
    "manual, two optimizers": {"manual": "two_optimizers"},
    "manual, a scaler skips steps": {
        "manual": "accumulating",
        "every": 1,
        "overflows_at": (0, 6),
        "expected": samples((0, 6)),
    },
}

# These need `through`, `limit_train_batches` or a commit.
UNUSUAL = {
    "passes batches on": {"wrap": iter},
    "fetches ahead": {"wrap": ahead},
    "fetches ahead, no length": {"wrap": ahead, **NO_LENGTH},
    "fetches ahead, no sampler": {"wrap": ahead, "wrapper": {"passes_on": ()}},
    "fetches ahead, no sampler or length": {"wrap": ahead, "wrapper": {"passes_on": (), "length": None}},
    "fetches copies ahead, accumulating": {
        "wrap": pipe(ahead, copies),
        "trainer": ACCUMULATING,
        "wrapper": {"passes_on": "all"},
    },
    "reads as its iterator is made": {"wrap": pipe(at_once, copies)},
    "reads as it is made": {
        "wrap": at_once,
        "is_an_iterator": True,
        "trainer": {"max_epochs": 1},
        "expected": samples()[:50],
    },
    "a thread": {"wrap": pipe(copies, on_a_thread)},
    "a thread, no length": {"wrap": pipe(copies, on_a_thread), **NO_LENGTH},
    "drops its first, fetches ahead": {
        "wrap": pipe(dropping(0), ahead, copies),
        **REGROUPS,
        "expected": samples((0,)),
    },
    "drops its second and last, on a thread": {
        "wrap": pipe(dropping(1, 6), copies, on_a_thread),
        **REGROUPS,
        "expected": samples((1, 6)),
    },
    "drops, under limit_train_batches": {
        "wrap": dropping(1),
        **REGROUPS,
        "wrapper": {"length": lambda _: 6},
        "trainer": {"limit_train_batches": 4},
        "expected": samples((1, 5, 6)),
    },
    "merges, with the loader's length": {"wrap": in_pairs, **REGROUPS},
    "merges, no length": {"wrap": in_pairs, **REGROUPS, **NO_LENGTH, "resumed_batch": 5},
    "merges, accumulating, no sampler": {
        "wrap": in_pairs,
        **REGROUPS,
        "wrapper": {"length": lambda _: 4, "passes_on": ()},
        "trainer": ACCUMULATING,
    },
    "merges what it has fetched ahead": {
        "wrap": pipe(ahead, in_pairs),
        **REGROUPS,
        "wrapper": {"length": lambda _: 4},
    },
    "ends early": {"wrap": iter, "cut": 32, "expected": samples((4, 5, 6))},
    "ends early, another batch size": {
        "wrap": iter,
        "cut": 32,
        "resumed_batch": 4,
        "expected": samples((4, 5, 6)),
    },
    "dataloader_iter": {"fetches": True},
    "gradients wait": {
        "manual": "accumulating",
        "hooks": (*ENDS, "training_step", "on_train_epoch_start"),
        "twice": True,
    },
    "gradients wait, limit_train_batches": {
        "manual": "accumulating",
        "trainer": {"limit_train_batches": 5},
        "expected": samples((5, 6)),
    },
    "gradients wait a whole epoch": {"manual": "accumulating", "every": 9},
    "gradients wait a whole limited epoch": {
        "manual": "accumulating",
        "every": 9,
        "trainer": {"limit_train_batches": 2},
        "expected": samples(range(2, 7)),
    },
    "gradients wait for the epoch's start": {"manual": "at_epoch_start"},
    "gradients wait, and a validation drops them": {
        "manual": "accumulating",
        "trainer": {"limit_val_batches": 1},
        "expected": samples((6,), [0]) + samples((), [1]),
        **VALIDATING,
    },
    "gradients wait behind a prefetcher": {
        "manual": "accumulating",
        "wrap": ahead,
        "wrapper": {"passes_on": ()},
    },
    "gradients wait behind a filter": {
        "manual": "accumulating",
        "every": 4,
        "wrap": dropping(1),
        **REGROUPS,
        **NO_LENGTH,
        "expected": samples((1,)),
        "twice": True,
    },
    "gradients wait behind a prefetcher that ends early": {
        "manual": "accumulating",
        "wrap": pipe(ahead, copies),
        "cut": 32,
        "expected": samples((4, 5, 6)),
    },
    "steps in a hook": {"manual": "in_a_hook", "hooks": (*ENDS, "on_train_batch_start")},
    "steps past Lightning": {"manual": "past_lightning"},
    "steps before its backward pass": {"manual": "step_first"},
    "steps in turns": {"manual": "in_turns"},
    "drops its last gradients": {"manual": "dropping_the_last", "expected": samples((6,))},
    "scales a norm": {"manual": "beside_a_norm"},
    "no optimizer": {"manual": "no_optimizer", "every": 1, "hooks": (*ENDS, "on_train_batch_start")},
    **{
        f"{way}, every {every}": {"manual": way, "every": every}
        for way in ("by_hand", "clearing_late")
        for every in (1, 3, 9)
    },
}


def judge(socket, folder, row, *, is_told):
    from lightning_programs import Program

    options = {name: row[name] for name in ("expected", "resumed_batch", "twice") if name in row}
    program = Program(is_told, **{name: row[name] for name in row.keys() - options.keys()})
    return refusals(program, socket, folder / f"told-{is_told}", **options)


@pytest.mark.parametrize("name", ORDINARY)
def test_an_ordinary_program_resumes_exactly(up, tmp_path, name):
    assert not judge(*start_workers(up, tmp_path), tmp_path, ORDINARY[name], is_told=False)


@pytest.mark.parametrize("name", UNUSUAL)
def test_a_resume_is_exact_with_its_commit_and_else_exact_or_refused(up, tmp_path, name):
    (socket,), row = start_workers(up, tmp_path), UNUSUAL[name]
    assert not judge(socket, tmp_path, row, is_told=True)
    refused = judge(socket, tmp_path, row, is_told=False)
    assert "manual" in row or "fetches" in row or "on_train_epoch_end" not in refused


def resume_on_two_ranks(folder, rank, socket):
    join_as(rank)
    own = {
        "wrap": pipe(dropping_its_own, ahead),
        **REGROUPS,
        **NO_LENGTH,
        "expected": samples((own_bad_batch(),)),
    }
    assert not judge(socket, folder, ORDINARY["a scaler skips steps"], is_told=False)
    assert not judge(socket, folder, own | {"trainer": {"accumulate_grad_batches": 2}}, is_told=True)
    assert not judge(socket, folder, own | {"manual": "by_hand", "every": 2}, is_told=True)
    assert judge(socket, folder, own, is_told=False)


def test_ranks_may_each_drop_other_batches(up, tmp_path):
    run_group(tmp_path, partial(resume_on_two_ranks, tmp_path), start_workers(up, tmp_path, 2))
