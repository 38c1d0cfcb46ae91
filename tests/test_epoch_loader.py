"""EpochLoader and the frameworks in one process, resumed from every kind of checkpoint.

Another batch size stands in for another number of machines: both change how many batches an epoch has.
"""

import json
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader, Subset

import reshuffle
from reshuffle.torch import Dataset, EpochLoader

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


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("validates", [False, True])
@pytest.mark.parametrize("limit", [{}, {"max_steps": 1000}])
def test_lightning_resumes_from_every_checkpoint(open_dataset, order, tmp_path, validates, limit):
    import lightning

    from reshuffle.lightning import DataModule

    class Module(lightning.LightningModule):
        def __init__(self, fail_after=None):
            super().__init__()
            self.model, self.fail_after = Model(), fail_after

        def training_step(self, batch):
            if len(self.model.trained_on) == self.fail_after:
                raise ZeroDivisionError
            return self.model(**batch)

        def validation_step(self, batch):
            pass

        def configure_optimizers(self):
            assert self.trainer.estimated_stepping_batches  # which makes Lightning ask for the loader early
            return torch.optim.SGD(self.parameters())

    class Data(DataModule):
        def val_dataloader(self):
            return [0]

    class SaveEverywhere(lightning.Callback):
        def save(self, trainer, module, *_):
            path = tmp_path / f"{len(saved)}.ckpt"
            trainer.save_checkpoint(path)
            saved[path] = len(module.model.trained_on)

        on_train_epoch_start = on_train_batch_end = on_validation_end = on_train_epoch_end = save
        on_train_end = on_exception = save

    def fit(module, batch_size, checkpoint=None, callbacks=None):
        trainer = lightning.Trainer(
            accelerator="cpu",
            max_epochs=EPOCHS,
            callbacks=callbacks,
            limit_val_batches=int(validates),
            barebones=True,
            **limit,
        )
        trainer.fit(module, Data(DataLoader(open_dataset(), batch_size)), ckpt_path=checkpoint)
        return module.model.trained_on

    saved = {}
    with pytest.raises(ZeroDivisionError):
        fit(Module(fail_after=101 + 80), 40, callbacks=SaveEverywhere())
    assert fit(Module(), 40, callbacks=SaveEverywhere()) == order
    for checkpoint, trained in saved.items():
        for batch_size in (15, 40, 60):
            assert fit(Module(), batch_size, checkpoint) == order[trained:], (checkpoint.name, batch_size)


@pytest.mark.filterwarnings("ignore")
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
        trainer = Trainer(Model(), arguments, train_dataset=open_dataset())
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
