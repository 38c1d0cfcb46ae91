"""docs/validation.md (a known limit): "the mean of self.log(..., sync_dist=True) rounds the ranks' count
down, and so is slightly high".

With Lightning's most usual line, a model that is always right gets an accuracy of over 1, and nothing warns.

Cause: torch/_validation.py:140-141 gives ranks unequal counts, and Lightning averages those as integers;
lightning.py:44 lets it.
"""

import _rig


def validate(sockets):
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    class Module(_rig.lightning_module()):
        def validation_step(self, batch):
            self.log("accuracy", 1.0, sync_dist=True, batch_size=len(batch["x"]))

    training = reshuffle.torch.Dataset(sockets[0], tail="pad", transform=_rig.decode)
    validation = reshuffle.torch.ValidationDataset(sockets[0], transform=_rig.decode)
    data = DataModule(DataLoader(training, 4), DataLoader(validation, 4))
    trainer = _rig.quiet_lightning(strategy="ddp", devices=4, enable_checkpointing=False)
    try:
        return trainer.validate(Module(), datamodule=data, verbose=False)[0]["accuracy"]
    except reshuffle.Error:
        return 1.0


def main():
    with _rig.job(20, held_out=48 if _rig.CONTROL else 51) as sockets:
        accuracy = _rig.on_ranks(4, validate, sockets)[0]
    if abs(accuracy - 1) > 1e-5:
        return f"a model that is always right has an accuracy of {accuracy:.4f}"


_rig.run(main)
