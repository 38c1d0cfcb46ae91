"""reshuffle.lightning.DataModule: the loader "may be made before the process group"; docs/lightning.md: "The
Trainer needs no flags."

Under ddp_spawn, ddp_notebook or mp.spawn, all ranks get the dataset's shared memory, which is meant for one
rank's loaders. They add up each other's reads, so an ordinary fit with short epochs dies of EpochRepeated.

Cause: torch/_shared.py:12-35 is shared with every child, and torch/_base.py:39-43 makes no new one when a
process becomes a rank.
"""

import _rig


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    with _rig.job(256) as (socket,):
        dataset = reshuffle.torch.Dataset(
            socket, tail="pad", transform=_rig.decode, check_reads=not _rig.CONTROL
        )
        trainer = _rig.quiet_lightning(
            strategy="ddp_fork", devices=2, max_epochs=3, enable_checkpointing=False
        )
        try:
            trainer.fit(
                _rig.lightning_module()(), datamodule=DataModule(DataLoader(dataset, 8, num_workers=4))
            )
        except Exception as error:
            if "EpochRepeated" not in str(error):
                raise
            return "a plain fit on two forked ranks, with 16 batches an epoch, raised EpochRepeated"


_rig.run(main)
