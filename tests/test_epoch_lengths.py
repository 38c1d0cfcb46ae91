"""Lightning and the Hugging Face Trainer ask for the length once, and follow epochs whose length changes."""

import importlib
from collections import Counter

import pytest
import torch
from torch.utils.data import DataLoader

from framework_runs import Linear
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader
from test_stamps import add, drop, start

pytestmark = pytest.mark.filterwarnings("ignore")


def open_dataset(job, tail="pad"):
    return Dataset(job.socket("w0"), tail=tail, transform=lambda *_: {"x": 1})


def fit(package, make_data, at_first_step=lambda: None, **flags):
    """Each of three epochs' batches, with those after which it was validated."""
    lightning, batches, validated = importlib.import_module(package), Counter(), [[], [], []]

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            if self.global_step == 0:
                at_first_step()
            batches[self.current_epoch] += 1
            return self.model(**batch)

        def validation_step(self, _):
            validated[self.current_epoch].append(batches[self.current_epoch])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.01)

    module = Module()
    module.model = Linear()
    lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=3, **flags).fit(module, *make_data())
    return list(zip(batches.values(), validated, strict=True))


def with_data_module(dataset):
    from lightning_modules import Validated

    return [Validated(DataLoader(dataset, 24))]


def bare(dataset):
    loader = EpochLoader(DataLoader(dataset, 24))
    loader.set_epoch(0)
    return [loader, DataLoader([0])]


@pytest.mark.parametrize(
    ("package", "give", "flags", "first", "later"),
    [
        ("lightning", with_data_module, {}, (10, [10]), (20, [20])),
        ("lightning", with_data_module, {"reload_dataloaders_every_n_epochs": 1}, (10, [10]), (20, [20])),
        ("lightning", with_data_module, {"val_check_interval": 0.5}, (10, [5, 10]), (20, [10, 20])),
        ("lightning", with_data_module, {"limit_train_batches": 0.5}, (5, [5]), (10, [10])),
        ("lightning", with_data_module, {"limit_train_batches": 10}, (10, [10]), (10, [10])),
        ("lightning", with_data_module, {"limit_train_batches": 15}, (10, [10]), (15, [15])),
        ("pytorch_lightning", bare, {}, (10, [10]), (20, [20])),
    ],
)
def test_lightning_follows_an_addition(up, tmp_path, package, give, flags, first, later):
    job = start(up, tmp_path)
    assert fit(package, lambda: give(open_dataset(job)), lambda: add(job), **flags) == [first, later, later]


@pytest.mark.parametrize("flags", [{}, {"val_check_interval": 10}])
@pytest.mark.parametrize("give", [with_data_module, bare])
def test_lightning_validates_an_epoch_that_is_shorter_than_it_was_told(up, tmp_path, give, flags):
    drop(job := start(up, tmp_path), range(30))
    for batches, validated in fit("lightning", lambda: give(open_dataset(job, "drop")), **flags):
        assert validated == [batches] != [10]


def test_a_pass_that_owed_batches_lead_has_the_length_of_its_own_epoch(up, tmp_path):
    job, lengths = start(up, tmp_path, "--repeat", "web=0.55"), set()
    for epoch in range(4):
        loader = EpochLoader(DataLoader(open_dataset(job), 8))
        loader.set_epoch(epoch)
        loader.commit(sum(1 for _ in loader) - 1, ahead=True)
        loader.load_state_dict(loader.state_dict())
        loader.set_epoch(epoch + 1)
        lengths.add(told := loader.next_pass_length())
        assert told == sum(1 for _ in loader)
    assert len(lengths) > 1


def rates_of_training(dataset, folder, at_first_step=lambda: None, checkpoint=None, subclass=None, **options):
    from transformers import TrainerCallback, TrainingArguments

    from reshuffle.transformers import Trainer

    rates = []

    class Watch(TrainerCallback):
        def on_pre_optimizer_step(self, *_, optimizer, **__):
            if not rates:
                at_first_step()
            rates.append(optimizer.param_groups[0]["lr"])

    options = {"per_device_train_batch_size": 24, "learning_rate": 1.0, "save_strategy": "no"} | options
    arguments = TrainingArguments(folder, use_cpu=True, **options)
    (subclass or Trainer)(Linear(), arguments, train_dataset=dataset, callbacks=[Watch]).train(checkpoint)
    return rates


@pytest.mark.parametrize(("epochs", "steps"), [(3, 50), (2.5, 40)])
def test_the_trainer_fits_its_schedule_to_an_addition(up, tmp_path, epochs, steps):
    job = start(up, tmp_path)
    rates = rates_of_training(open_dataset(job), tmp_path, lambda: add(job), num_train_epochs=epochs)
    assert rates[10:] == pytest.approx([1 - it / steps for it in range(10, steps)])


def test_a_resume_before_a_longer_epoch_has_the_rates_of_an_unbroken_run(up, tmp_path):
    job = start(up, tmp_path)
    rates = rates_of_training(open_dataset(job), tmp_path, lambda: add(job), save_strategy="epoch")
    assert rates_of_training(open_dataset(job), tmp_path, checkpoint=tmp_path / "checkpoint-10") == rates[10:]


def test_a_schedule_that_a_subclass_makes_with_its_optimizer_stays(up, tmp_path):
    from reshuffle.transformers import Trainer

    class Constant(Trainer):
        def create_optimizer(self, *arguments):
            optimizer = super().create_optimizer(*arguments)
            self.lr_scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: 1.0)
            return optimizer

    job = start(up, tmp_path)
    assert rates_of_training(open_dataset(job), tmp_path, lambda: add(job), subclass=Constant) == [1.0] * 50


def test_a_subclasss_create_scheduler_need_take_no_optimizer(up, tmp_path):
    from reshuffle.transformers import Trainer

    class Spread(Trainer):
        def create_scheduler(self, num_training_steps):
            self.lr_scheduler = torch.optim.lr_scheduler.LambdaLR(
                self.optimizer, lambda _: 1 / num_training_steps
            )

    job = start(up, tmp_path)
    assert rates_of_training(open_dataset(job), tmp_path, lambda: add(job), subclass=Spread)[-1] == 1 / 50


def test_the_trainer_reaches_max_steps_however_short_the_epochs_are(up, tmp_path):
    drop(job := start(up, tmp_path), range(150))
    assert len(rates_of_training(open_dataset(job, "drop"), tmp_path, max_steps=20)) == 20


def test_divided_samples_are_those_of_the_weighted_epoch(up, tmp_path):
    part = start(up, tmp_path, "--repeat", "web=3").epoch(0)["w0"]
    assert part.divided_samples == len(part) == 720


def test_with_readers_the_length_under_drop_is_known_before_the_first_epoch(up, tmp_path):
    drop(job := start(up, tmp_path), range(30))
    dataset, lengths = open_dataset(job, "drop"), []
    told = len(dataset)
    for epoch in range(6):
        dataset.set_epoch(epoch)
        lengths.append(len(dataset))
    with bug_shows():
        assert lengths == [told] * 6
