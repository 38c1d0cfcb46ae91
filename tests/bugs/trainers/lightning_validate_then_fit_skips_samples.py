"""docs/lightning.md: "The Trainer needs no flags. Each epoch gets a fresh shuffle".

After trainer.validate(ckpt_path=...), a fit with no checkpoint starts at that checkpoint's position.
Fine-tuning for one epoch, after measuring a model that was trained for one, trains on nothing at all and ends
without an error.

Cause: lightning.py:50-53 keeps any state that Lightning loads, also outside fit(), and :37 hands it to the
next fit.
"""

import _rig

SAMPLES = 120


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    class Module(_rig.lightning_module()):
        def validation_step(self, batch):
            pass

    with _rig.job(SAMPLES, held_out=8) as (socket,):

        def make():
            training = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
            validation = reshuffle.torch.ValidationDataset(socket, transform=_rig.decode)
            trainer = _rig.quiet_lightning(max_epochs=1, enable_checkpointing=False)
            return trainer, Module(), DataModule(DataLoader(training, 6), DataLoader(validation, 4))

        trainer, module, data = make()
        trainer.fit(module, datamodule=data)
        trainer.save_checkpoint("pretrained.ckpt")

        trainer, module, data = make()
        trainer.validate(module, None, None if _rig.CONTROL else "pretrained.ckpt", False, datamodule=data)
        make()[0].fit(module, datamodule=data)
        if problem := _rig.judge(module.trained, SAMPLES):
            return f"a new fit after validate(ckpt_path=...): {problem}"


_rig.run(main)
