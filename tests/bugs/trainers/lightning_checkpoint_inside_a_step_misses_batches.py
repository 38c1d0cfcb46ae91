"""docs/lightning.md: "Lightning's own checkpoints hold the position, so a resume in mid-epoch repeats and
misses nothing."

The position counts batches that have not reached the weights: those whose gradients were still accumulating
when a checkpoint was saved after validation, and one that an exception interrupted on its way to the device.
A resume never trains on them.

Cause: lightning.py:69-72 takes back only `ready - processed` batches, and not all that were handed out since
the optimizer's last step.
"""

import contextlib

import _rig

SAMPLES = 120


class Interrupted(Exception):
    pass


def main():
    import lightning
    import torch
    from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    class Module(lightning.LightningModule):
        def __init__(self, fail_after):
            super().__init__()
            self.model, self.fail_after = _rig.counting_model(SAMPLES), fail_after

        def on_after_batch_transfer(self, batch, _):
            if self.training and len(self.model.trained) == self.fail_after:
                raise Interrupted  # such as running out of memory in an augmentation
            return batch

        def training_step(self, batch):
            return self.model(**batch)

        def validation_step(self, batch):
            pass

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=1)

    with _rig.job(SAMPLES, held_out=8) as (socket,):

        def untouched(fail_after, path, callback, **options):
            for module, checkpoint in ((Module(fail_after), None), (Module(None), path)):
                training = DataLoader(reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode), 5)
                validation = DataLoader(reshuffle.torch.ValidationDataset(socket, transform=_rig.decode), 4)
                trainer = _rig.quiet_lightning(max_epochs=1, callbacks=callback(), **options)
                with contextlib.suppress(Interrupted):
                    trainer.fit(module, datamodule=DataModule(training, validation), ckpt_path=checkpoint)
            return int((module.model.weights == 0).sum())

        options = {"accumulate_grad_batches": 4, "val_check_interval": 8 if _rig.CONTROL else 7}
        accumulating = untouched(50, "a/last.ckpt", lambda: ModelCheckpoint("a", save_last=True), **options)
        moving = (
            0 if _rig.CONTROL else untouched(50, "b/on_exception.ckpt", lambda: OnExceptionCheckpoint("b"))
        )
        if accumulating or moving:
            return (
                f"of {SAMPLES} samples, {accumulating} never reached the weights "
                "after a checkpoint between two "
                f"optimizer steps, and {moving} after one on an exception"
            )


_rig.run(main)
