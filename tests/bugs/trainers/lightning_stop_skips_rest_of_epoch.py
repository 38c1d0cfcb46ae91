"""docs/lightning.md: "Lightning's own checkpoints hold the position, so a resume in mid-epoch repeats and
misses nothing."

A fit that `max_time`, `max_steps` or `should_stop` ends in mid-epoch saves the right position, but Lightning
counts the epoch as done. The resume then drops the position, and the rest of that epoch is never trained on.

Cause: lightning.py:79 follows Lightning's epoch number, and torch/_epoch_loader.py:129-130 forgets a state of
another epoch.
"""

from datetime import timedelta

import _rig

SAMPLES, EPOCHS = 120, 2


def main():
    from lightning.pytorch.callbacks import ModelCheckpoint, Timer
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    with _rig.job(SAMPLES) as (socket,):

        def fit(stop_after_steps):
            module = _rig.lightning_module()()

            class MaxTime(Timer):
                """What Trainer(max_time=...) adds, on a clock that runs out after so many steps."""

                def time_elapsed(self, stage=None):
                    return 60 * (module.global_step == stop_after_steps)

            callbacks = [MaxTime(timedelta(seconds=30)), ModelCheckpoint("saved", save_last=True)]
            dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
            trainer = _rig.quiet_lightning(max_epochs=EPOCHS, callbacks=callbacks)
            trainer.fit(module, datamodule=DataModule(DataLoader(dataset, 6)), ckpt_path="last")
            return module.trained

        first = fit(stop_after_steps=20 if _rig.CONTROL else 3)
        assert len(first) == (120 if _rig.CONTROL else 18)
        if problem := _rig.judge(first + fit(stop_after_steps=None), SAMPLES, EPOCHS):
            return f"stopped by max_time after {len(first)} samples and resumed from last.ckpt: {problem}"


_rig.run(main)
