"""The Hugging Face Trainer, resumed from every kind of checkpoint. See framework_runs.py."""

from contextlib import suppress
from functools import partial
from itertools import islice
from unittest.mock import patch

import pytest
import torch

import reshuffle
from cluster import run_group
from framework_runs import (
    EPOCHS,
    Linear,
    Recording,
    Run,
    ahead,
    copies,
    dropping,
    dropping_its_own,
    in_pairs,
    join_as,
    number_of,
    on_a_thread,
    own_bad_batch,
    pipe,
    refusals,
    samples,
    start_workers,
    wrapped,
)
from reshuffle import one_for_one
from reshuffle.torch import EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore")


def test_the_hugging_face_trainer_resumes_from_every_checkpoint(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    def train(batch_size, checkpoint=None, **options):
        arguments = TrainingArguments(
            tmp_path,
            use_cpu=True,
            num_train_epochs=EPOCHS,
            per_device_train_batch_size=batch_size,
            gradient_accumulation_steps=2,
            save_strategy="no" if checkpoint else "steps",
            save_steps=1,
            disable_tqdm=True,
            **options,
        )
        trainer = Trainer(Linear(), arguments, train_dataset=open_dataset())
        trainer.train(checkpoint)
        assert trainer.state.global_step == trainer.state.max_steps
        return trainer.model.trained_on

    assert train(20) == order
    for step, trained in enumerate([40, 80, 101, 141, 181], 1):
        for batch_size in (7, 20, 60):
            assert train(batch_size, tmp_path / f"checkpoint-{step}") == order[trained:], (step, batch_size)
    assert train(20, True, restore_callback_states_from_checkpoint=True) == []
    # Four steps were taken, and an epoch now has eight, so counting from the steps would end too soon.
    assert len(train(7, tmp_path / "checkpoint-4", max_steps=11)) == 61 + 2 * 14


def test_the_hugging_face_trainer_trains_whole_epochs_after_a_short_rest(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    def train(batch_size, checkpoint=None, largest_batch=100, **options):
        def refuse_large_batches(_model, _arguments, batch):
            if len(batch["x"]) > largest_batch:
                raise RuntimeError("CUDA out of memory.")

        model = Linear()
        model.register_forward_pre_hook(refuse_large_batches, with_kwargs=True)
        options |= {"use_cpu": True, "num_train_epochs": EPOCHS, "per_device_train_batch_size": batch_size}
        Trainer(model, TrainingArguments(tmp_path, **options), train_dataset=open_dataset()).train(checkpoint)
        return model.trained_on

    train(10, max_steps=9)
    saved = {"checkpoint": tmp_path / "checkpoint-9", "save_strategy": "no"}
    assert train(10, largest_batch=9, auto_find_batch_size=True, **saved) == order[90:]
    assert train(20, dataloader_drop_last=True, ignore_data_skip=True, **saved) == order[101:201]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_the_hugging_face_trainers_save_state_has_the_position(open_dataset, order, tmp_path, is_interrupted):
    from transformers import TrainerCallback, TrainingArguments

    from reshuffle.transformers import Trainer

    class Stop(TrainerCallback):
        def on_step_end(self, _arguments, state, control, **_):
            control.should_training_stop = state.global_step == 17
            if control.should_training_stop and is_interrupted:
                raise InterruptedError

    def train(checkpoint=None, **options):
        arguments = TrainingArguments(tmp_path, use_cpu=True, num_train_epochs=EPOCHS, save_steps=12)
        trainer = Trainer(Linear(), arguments, train_dataset=open_dataset(), **options)
        with suppress(InterruptedError):
            trainer.train(checkpoint)
        trainer.save_model()
        trainer.save_state()
        return trainer.model.trained_on

    assert train(callbacks=[Stop]) + train(str(tmp_path)) == order


def test_a_trainer_that_saves_no_checkpoint_may_wrap_its_loader(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Wrapping(Trainer):
        def get_train_dataloader(self):
            return wrapped(super().get_train_dataloader(), copies, passes_on=("dataset",))

    arguments = TrainingArguments(tmp_path, use_cpu=True, num_train_epochs=1, save_strategy="no")
    trainer = Wrapping(Linear(), arguments, train_dataset=open_dataset())
    trainer.train()
    trainer.save_state()
    assert trainer.model.trained_on == order[:101]


def program(
    run,
    *,
    is_told,
    hooks=("on_step_end", "on_epoch_end"),
    wrap=None,
    place="around",
    is_one_for_one=True,
    length=len,
    ends_epoch_at=None,
    overflows_at=(),
    resuming=None,
    **arguments,
):
    """Accumulates two batches. `wrap` is around the loader, in its `__iter__` or in `get_batch_samples`."""
    import transformers

    from reshuffle.transformers import Trainer

    class Subclass(EpochLoader):
        def __iter__(self):
            return wrap(super().__iter__())

    class Mine(Trainer):
        source = None

        def get_train_dataloader(self):
            if wrap and is_told:
                return super().get_train_dataloader().through(one_for_one(wrap) if is_one_for_one else wrap)
            if place == "__iter__":
                return Subclass(run.loader())
            if place == "around its own":
                return wrapped(EpochLoader(run.loader()), wrap, passes_on="all")
            loader = super().get_train_dataloader()
            return wrapped(loader, wrap, length, passes_on=()) if wrap and place == "around" else loader

        def get_batch_samples(self, batches, *others):
            if place == "get_batch_samples" and not is_told:
                if self.source is not batches:
                    self.source, self.batches = batches, wrap(batches)
                batches = self.batches
            return super().get_batch_samples(batches, *others)

        def compute_loss(self, model, inputs, **_):
            self.control.should_epoch_stop = number_of(inputs) == ends_epoch_at
            return model(**inputs)["loss"] * (torch.inf if number_of(inputs) in overflows_at else 1)

    def save(path):
        """As on SIGTERM, under `enable_jit_checkpoint`."""
        trainer._save_checkpoint(trainer.model, None)
        trainer.accelerator.wait_for_everyone()  # Each rank writes into the folder.
        if trainer.args.should_save:
            (run.folder / f"checkpoint-{trainer.state.global_step}").rename(path)
        trainer.accelerator.wait_for_everyone()

    saving = transformers.TrainerCallback()
    for hook in hooks:
        setattr(saving, hook, lambda *_, hook=hook, **__: run.save(hook, save))
    arguments = {
        "gradient_accumulation_steps": 2,
        "save_strategy": "no",
        "disable_tqdm": True,
        "max_grad_norm": 0,
    } | arguments
    arguments |= {"use_cpu": True, "num_train_epochs": EPOCHS, "per_device_train_batch_size": run.batch_size}
    trainer = Mine(
        run.model,
        transformers.TrainingArguments(run.folder, **arguments),
        train_dataset=run.loader().dataset,
        optimizers=(Recording(run.model), None),
        callbacks=[saving],
    )
    if overflows_at:
        trainer.accelerator.scaler = torch.amp.GradScaler("cpu")
    with patch("gc.collect"):  # which would take most of the time
        trainer.train(run.checkpoint and str(run.checkpoint), **resuming or {})


def judge(socket, folder, row, *, is_told):
    options = {name: row[name] for name in ("expected", "resumed_batch", "twice") if name in row}
    train = partial(program, is_told=is_told, **{name: row[name] for name in row.keys() - options.keys()})
    return refusals(train, socket, folder / f"told-{is_told}", **options)


EVERYWHERE = (
    "on_epoch_begin",
    "on_step_begin",
    "on_substep_end",
    "on_pre_optimizer_step",
    "on_optimizer_step",
    "on_step_end",
    "on_epoch_end",
)
REGROUPS = {"is_one_for_one": False}

# These need no line of ours.
ORDINARY = {
    "plain": {"gradient_accumulation_steps": 1},
    "accumulating, with a short last step": {"gradient_accumulation_steps": 3, "hooks": EVERYWHERE},
    "resuming twice": {"twice": True, "restore_callback_states_from_checkpoint": True},
    "another batch size": {"resumed_batch": 5, "twice": True},
    "ignore_data_skip": {"ignore_data_skip": True},
    "num_workers": {
        "dataloader_num_workers": 1,
        "dataloader_persistent_workers": True,
        "gradient_accumulation_steps": 4,
    },
    "max_steps": {"max_steps": 6, "expected": samples()[:82]},
    "a scaler skips steps": {"overflows_at": (1, 6), "expected": samples((0, 1, 6))},
    "should_epoch_stop": {"ends_epoch_at": 3, "expected": samples((4, 5, 6))},
}

# These need `through`.
UNUSUAL = {
    **{
        f"fetches ahead, {place}": {"wrap": pipe(ahead, copies), "place": place}
        for place in ("around", "around its own", "__iter__", "get_batch_samples")
    },
    "a thread": {"wrap": on_a_thread},
    "drops": {
        "wrap": dropping(0, 3, 6),
        **REGROUPS,
        "length": lambda _: 4,
        "max_steps": 4,
        "expected": samples((0, 3, 6)),
    },
    "merges": {"wrap": pipe(ahead, in_pairs), **REGROUPS, "length": lambda _: 4, "max_steps": 4},
}


@pytest.mark.parametrize("name", ORDINARY)
def test_an_ordinary_program_resumes_exactly(up, tmp_path, name):
    assert not judge(*start_workers(up, tmp_path), tmp_path, ORDINARY[name], is_told=False)


@pytest.mark.parametrize("name", UNUSUAL)
def test_a_resume_is_exact_with_a_stage_and_else_exact_or_refused(up, tmp_path, name):
    (socket,) = start_workers(up, tmp_path)
    assert not judge(socket, tmp_path, UNUSUAL[name], is_told=True)
    assert set(judge(socket, tmp_path, UNUSUAL[name], is_told=False)) == {"on_step_end"}


def test_a_loader_that_ends_each_epoch_early_resumes_only_between_epochs(up, tmp_path):
    row = {"wrap": lambda it: islice(it, 4), "place": "__iter__", "expected": samples((4, 5, 6))}
    assert judge(*start_workers(up, tmp_path), tmp_path, row, is_told=False) == ["on_step_end"] * 4


def test_a_checkpoint_with_no_position_loads_with_untrained(up, tmp_path):
    (socket,), train = start_workers(up, tmp_path), partial(program, is_told=False, wrap=ahead)
    train(first := Run(socket, tmp_path, saves=[]))
    resumed = Run(socket, tmp_path, checkpoint=first.saves[0][1])
    with pytest.raises(reshuffle.PositionUnknown, match=r"train\(checkpoint, untrained=k\)"):
        train(resumed)
    train(resumed, resuming={"untrained": 2})
    assert resumed.model.trained == samples()[16:]


def resume_on_two_ranks(folder, rank, socket):
    join_as(rank)
    own = {"wrap": dropping_its_own, **REGROUPS, "expected": samples((own_bad_batch(),)), "max_steps": 6}
    assert not judge(socket, folder, own, is_told=True)
    assert judge(socket, folder, own | {"place": "get_batch_samples"}, is_told=False)


def test_ranks_may_each_drop_other_batches(up, tmp_path):
    run_group(tmp_path, partial(resume_on_two_ranks, tmp_path), start_workers(up, tmp_path, 2))


def test_a_checkpoint_that_was_half_written_over_an_earlier_runs_is_not_whole(open_dataset, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer, last_checkpoint

    def trainer():
        arguments = TrainingArguments(tmp_path / "out", use_cpu=True, max_steps=4, save_steps=2)
        return Trainer(Linear(), arguments, train_dataset=open_dataset())

    trainer().train()
    assert last_checkpoint(tmp_path / "out").endswith("checkpoint-4")
    with patch.object(Trainer, "_save_rng_state", side_effect=SystemExit), pytest.raises(SystemExit):
        trainer().train(str(tmp_path / "out/checkpoint-2"))
    assert last_checkpoint(tmp_path / "out").endswith("checkpoint-2")
