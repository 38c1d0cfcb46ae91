"""A framework's checkpoint resumes before any batch that was read and had not reached the weights."""

import json
from itertools import islice
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader

import reshuffle
from as_saved import only_as_saved
from framework_runs import Linear, numbers_in

pytestmark = pytest.mark.filterwarnings("ignore")


def moved_to(state, samples):
    """The state of a release that counted all that had been read."""
    return state | {
        "dataset": json.dumps(json.loads(state["dataset"]) | {"start": samples, "trained": samples})
    }


def fit(dataset, module, checkpoint=None, untrained=None, **flags):
    import lightning

    from reshuffle.lightning import DataModule

    trainer = lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=1, **flags)
    trainer.fit(module, DataModule(DataLoader(dataset, 8), untrained=untrained), ckpt_path=checkpoint)
    return trainer


def test_lightning_yields_a_batch_again_that_the_module_may_have_kept(open_dataset, order, tmp_path):
    from lightning_modules import Plain

    class InPairs(Plain):
        def training_step(self, batch, index):
            return super().training_step(batch) if index % 2 else None

    fit(open_dataset(), InPairs(Linear()), max_steps=5).save_checkpoint(tmp_path / "saved")
    fit(open_dataset(), resumed := Plain(Linear()), tmp_path / "saved")
    assert resumed.model.trained_on == order[32:101]


def test_lightning_takes_a_state_of_0_1_0_back_to_its_last_step(open_dataset, order, tmp_path):
    from lightning_modules import Plain

    class Saving(Plain):
        def on_train_batch_end(self, _outputs, _batch, index):
            if index == 6:
                self.trainer.save_checkpoint(tmp_path / "saved")

    fit(open_dataset(), Saving(Linear()), accumulate_grad_batches=4)
    saved = torch.load(tmp_path / "saved")
    saved["DataModule"]["reshuffle"] = moved_to(saved["DataModule"]["reshuffle"], 56)
    saved["loops"]["fit_loop"]["state_dict"]["combined_loader"] = [dict(saved["DataModule"]["reshuffle"])]
    saved["loops"] = {name: it for name, it in saved["loops"].items() if not name.startswith("reshuffle")}
    torch.save(saved, tmp_path / "old")
    only_as_saved(
        fit, open_dataset(), resumed := Plain(Linear()), tmp_path / "old", accumulate_grad_batches=4
    )
    assert resumed.model.trained_on == order[32:101]


def resume_an_old_checkpoint(open_dataset, path, kept, then, now, untrained=None):
    """It is from after the seventh batch, with `then` batches a step. Of our counts it has those `kept`."""
    from lightning_modules import Plain

    class Saving(Plain):
        def on_train_batch_end(self, _outputs, _batch, index):
            if index == 6:
                self.trainer.save_checkpoint(path)

    fit(open_dataset(), Saving(Linear()), accumulate_grad_batches=then)
    saved = torch.load(path)
    state = saved["DataModule"]["reshuffle"] = moved_to(saved["DataModule"]["reshuffle"], 56)
    saved["loops"]["fit_loop"]["state_dict"]["combined_loader"] = [dict(state)]
    for name in {"reshuffle_counts", "reshuffle_epoch_batches"}.difference(kept):
        del saved["loops"][name]
    torch.save(saved, path)
    fit(open_dataset(), resumed := Plain(Linear()), path, untrained, accumulate_grad_batches=now)
    return resumed.model.trained_on


@pytest.mark.parametrize("kept", [[], ["reshuffle_epoch_batches"]], ids=["0.1.0", "0.2.0"])
def test_an_old_state_from_a_step_stands_under_another_accumulation(open_dataset, order, tmp_path, kept):
    assert resume_an_old_checkpoint(open_dataset, tmp_path / "old", kept, 7, 4) == order[56:101]


def test_lightning_asks_about_a_state_of_0_1_0_from_another_accumulation(open_dataset, order, tmp_path):
    with pytest.raises(reshuffle.PositionUnknown, match="untrained=k"):
        resume_an_old_checkpoint(open_dataset, tmp_path / "old", [], 4, 2)
    assert resume_an_old_checkpoint(open_dataset, tmp_path / "old", [], 4, 2, untrained=3) == order[32:101]


def test_the_trainer_asks_about_a_state_of_0_2_0_that_is_beyond_its_own_count(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    def train(*checkpoint, **options):
        arguments = TrainingArguments(tmp_path, use_cpu=True, num_train_epochs=1, save_steps=7)
        trainer = Trainer(Linear(), arguments, train_dataset=open_dataset())
        trainer.train(*checkpoint, **options)
        return trainer.model.trained_on

    train()
    path = Path(checkpoint := tmp_path / "checkpoint-7", "trainer_state.json")
    state = json.loads(path.read_text())
    position = state["stateful_callbacks"]["ReshufflePosition"]
    position.pop("is_committed", None)
    path.write_text(json.dumps(state))
    assert train(checkpoint) == order[56:101]
    position["loader"] = moved_to(position["loader"], 72)
    path.write_text(json.dumps(state))
    with pytest.raises(reshuffle.PositionUnknown, match="untrained=2"):
        train(checkpoint)
    assert train(checkpoint, untrained=2) == order[56:101]


def test_accelerate_takes_a_checkpoint_of_0_1_0_back_to_its_last_step(open_dataset, order, tmp_path):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    saver, resumer = (Accelerator(cpu=True, gradient_accumulation_steps=4) for _ in range(2))
    loader, resumed = (prepare(it, DataLoader(open_dataset(), 8)) for it in (saver, resumer))
    optimizer = saver.prepare(torch.optim.SGD((model := Linear()).parameters()))
    for batch in islice(loader, 7):
        with saver.accumulate(model):
            saver.backward(model(**batch)["loss"])
            optimizer.step()
    saver.save_state(tmp_path / "old")
    torch.save(moved_to(loader.state_dict(), 56), tmp_path / "old/custom_checkpoint_0.pkl")
    with pytest.raises(reshuffle.PositionUnknown, match="k is 3"):
        resumer.load_state(tmp_path / "old")
    resumed = prepare(resumer, DataLoader(open_dataset(), 8), untrained=3)
    resumer.load_state(tmp_path / "old")
    resumed.set_epoch(0)
    assert numbers_in(resumed) == order[32:101]

    # Under another accumulation, the seven batches look like one whole step.
    resumer = Accelerator(cpu=True, gradient_accumulation_steps=7)
    prepare(resumer, DataLoader(open_dataset(), 8))
    only_as_saved(resumer.load_state, tmp_path / "old")
    resumed = prepare(resumer, DataLoader(open_dataset(), 8), untrained=3)
    resumer.load_state(tmp_path / "old")
    resumed.set_epoch(0)
    assert numbers_in(resumed) == order[32:101]


@pytest.mark.parametrize("limit", [None, 5])
def test_lightning_steps_an_epochs_schedule_once_though_a_resume_leaves_no_batch(
    open_dataset, tmp_path, limit
):
    from lightning_modules import Plain

    class Scheduled(Plain):
        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters())
            return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)]

        def on_train_batch_end(self, *_):
            if self.global_step == 5:
                self.trainer.save_checkpoint(tmp_path / "saved")

    fit(open_dataset(), Scheduled(Linear()), limit_train_batches=limit)
    resumed = fit(open_dataset(), Scheduled(Linear()), tmp_path / "saved", limit_train_batches=5)
    assert resumed.lr_scheduler_configs[0].scheduler.last_epoch == 1
