"""docs/resuming.md: "Training goes on from the sample after the checkpoint, with none repeated or missed."

torch.distributed.checkpoint loads only the keys that a fresh state has, and a fresh dataset's is {}. The
position is dropped with no error, and the epoch starts again: for Dataset.state_dict, and for
load_loader_state, where the loader's own load_state_dict is right.

Cause: torch/_dataset.py:214-215 gives {} before the first epoch, which torch/_state.py:64 and
torch/_stateful.py:43-44 take for no state.
"""

from itertools import islice

import _rig

SAMPLES, BATCH, STEPS = 120, 6, 15


def main():
    import torch.distributed.checkpoint as dcp
    from torchdata.stateful_dataloader import StatefulDataLoader

    import reshuffle.torch

    with _rig.job(SAMPLES) as (socket,):

        def problem(get_state, set_state):
            def make():
                return StatefulDataLoader(
                    reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode), BATCH
                )

            loader = make()
            loader.dataset.set_epoch(0)
            trained = [x for batch in islice(loader, STEPS) for x in batch["x"].tolist()]
            saved = {"epoch": 0, "data": get_state(loader, STEPS * BATCH)}
            dcp.save(saved, checkpoint_id="saved")

            loader = make()
            try:
                state = {"epoch": 0, "data": get_state(loader, 0)}
                dcp.load(state, checkpoint_id="saved")
                set_state(loader, (saved if _rig.CONTROL else state)["data"])
                loader.dataset.set_epoch(state["epoch"])
            except (reshuffle.Error, dcp.CheckpointException):
                return None
            return _rig.judge(trained + [x for batch in loader for x in batch["x"].tolist()], SAMPLES)

        problems = {
            "Dataset": problem(
                lambda it, count: it.dataset.state_dict(count),
                lambda it, state: it.dataset.load_state_dict(state),
            ),
            "load_loader_state": problem(lambda it, _: it.state_dict(), reshuffle.torch.load_loader_state),
        }
        return "; ".join(f"{way}: {problem}" for way, problem in problems.items() if problem)


_rig.run(main)
