"""docs/pytorch.md: "You may peek at dataset[0] or at a loader's first three batches as often as you like".

A Lightning hook logs one batch on rank 0 as training starts, which is harmless with a stock DataLoader. Ours
asks for the epoch then, and waits for the other ranks, while those wait for rank 0 in a collective call. The
job hangs.

Cause: torch/_epoch_loader.py:80 and :135 make a peek the first call of set_epoch, which needs every rank.
"""

import faulthandler
from pathlib import Path

import _rig

SAMPLES = 48


def fit(sockets):
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    class Module(_rig.lightning_module()):
        def on_train_start(self):
            faulthandler.dump_traceback_later(45, exit=True)
            if self.trainer.is_global_zero or _rig.CONTROL:
                next(iter(self.trainer.train_dataloader))

    dataset = reshuffle.torch.Dataset(sockets[0], tail="pad", transform=_rig.decode)
    module, trainer = (
        Module(),
        _rig.quiet_lightning(strategy="ddp", devices=2, max_epochs=1, enable_checkpointing=False),
    )
    trainer.fit(module, datamodule=DataModule(DataLoader(dataset, 4)))
    return module.trained


def main():
    with _rig.job(SAMPLES) as sockets:
        try:
            return _rig.judge([x for rank in _rig.on_ranks(2, fit, sockets) for x in rank], SAMPLES)
        except AssertionError:
            log = Path("ranks.log").read_text()
            if "Timeout (0:00:45)" in log:
                return "an epoch of six steps had not ended after 45 s"
            if "reshuffle.errors." not in log:
                raise


_rig.run(main)
