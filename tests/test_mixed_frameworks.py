"""Under `--mix`, Lightning and the Trainer train on every sample of each short epoch, or refuse."""

import pytest
import torch
from torch.utils.data import DataLoader

from reshuffle.torch import EpochLoader
from test_mixed_states import FIRST, launch, sources  # noqa: F401

lightning = pytest.importorskip("lightning")


@pytest.fixture
def dataset(launch):  # noqa: F811
    return launch(FIRST)


def keys_of(dataset, epochs):
    keys = []
    for epoch in range(epochs):
        dataset.set_epoch(epoch)
        keys += [key for batch in DataLoader(dataset, 8) for key in batch]
    return keys


class Module(lightning.LightningModule):
    """Notes the keys whose gradients have reached a step."""

    def __init__(self):
        super().__init__()
        self.weight, self.waiting, self.trained_on = torch.nn.Parameter(torch.ones(1)), [], []

    def training_step(self, batch):
        self.waiting += batch
        return self.weight.sum()

    def on_before_optimizer_step(self, _):
        self.trained_on, self.waiting = self.trained_on + self.waiting, []

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


def fit(module, data, checkpoint=None, **options):
    lightning.Trainer(accelerator="cpu", barebones=True, **options).fit(module, data, ckpt_path=checkpoint)
    return module.trained_on


def data_module(loader):
    import reshuffle.lightning

    return reshuffle.lightning.DataModule(loader)


@pytest.mark.parametrize("way", [data_module, EpochLoader])
def test_lightning_loses_nothing_to_accumulation_and_refuses_to_cut_epochs_short(dataset, way):
    with pytest.raises(ValueError, match="limit_train_batches=3 would leave out"):
        fit(Module(), way(DataLoader(dataset, 8)), max_steps=4, limit_train_batches=3)
    trained_on = fit(Module(), way(DataLoader(dataset, 8)), max_steps=6, accumulate_grad_batches=3)
    assert trained_on == keys_of(dataset, 3)


def test_the_trainer_loses_nothing_to_accumulation_and_refuses_to_drop_batches(dataset, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Model(Module):
        def forward(self, keys):
            return {"loss": self.training_step(keys)}

    def train(**options):
        options |= {"per_device_train_batch_size": 8, "gradient_accumulation_steps": 3, "max_steps": 6}
        arguments = TrainingArguments(tmp_path, use_cpu=True, remove_unused_columns=False, **options)
        trainer = Trainer(model := Model(), arguments, lambda it: {"keys": list(it)}, dataset)
        trainer.create_optimizer().register_step_pre_hook(lambda *_: model.on_before_optimizer_step(None))
        trainer.train()
        return model.trained_on

    with pytest.raises(ValueError, match="drop_last=True would leave out"):
        train(dataloader_drop_last=True)
    assert train(save_strategy="no") == keys_of(dataset, 3)


@pytest.mark.parametrize("validates", [False, True])
@pytest.mark.parametrize(
    ("way", "commits"), [(EpochLoader, False), (EpochLoader, True), (data_module, False)]
)
def test_lightning_resumes_at_an_epochs_end_under_max_steps(dataset, tmp_path, way, commits, validates):
    saved, epochs = {}, []

    class Saving(Module):
        def val_dataloader(self):
            return [0] * validates

        def validation_step(self, _batch):
            pass

        def on_train_epoch_start(self):
            epochs.append(self.current_epoch)

        def on_train_batch_end(self, *_):
            if commits:
                self.trainer.train_dataloader.commit_current()

        def on_validation_end(self):
            if commits:
                self.save("validation")

        def on_train_epoch_end(self):
            self.save("epoch")

        def save(self, hook):
            if self.global_step == 8 and not self.trainer.ckpt_path:
                self.trainer.save_checkpoint(saved.setdefault(hook, tmp_path / hook))

    options = {"max_steps": 14, "limit_val_batches": int(validates)}
    order = fit(Saving(), way(DataLoader(dataset, 8)), **options)
    assert len(saved) == 1 + (commits and validates)
    for checkpoint in saved.values():
        epochs.clear()
        assert fit(Saving(), way(DataLoader(dataset, 8)), checkpoint, **options) == order[64:]
        assert epochs == [2, 3]
