"""docs/pytorch.md (a known limit): "Where a peek at one batch reads the whole epoch, you may peek once, and
it is the third pass that raises."

With 8 batches a rank and the guide's num_workers=4, two passes with one set_epoch train on the same samples,
with no error.

Cause: torch/_passes.py:99-107 judges in the loader's process, which cannot tell read-ahead from what the
trainer took.
"""

import _rig


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch

    with _rig.job(64) as (socket,):
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
        loader = DataLoader(dataset, 8, num_workers=0 if _rig.CONTROL else 4)
        dataset.set_epoch(0)
        try:
            passes = [[x for batch in loader for x in batch["x"].tolist()] for _ in range(2)]
        except reshuffle.Error:
            return None
        return (
            passes[0] == passes[1]
            and "the second pass gave the first one's 64 samples again, in the same order"
        )


_rig.run(main)
