"""docs/resuming.md: a state "from other machines or ranks" raises StateMismatch unless the dataset is
elastic, and then "each sample is trained on once".

If a StatefulDataLoader reads the dataset through a wrapper, load_loader_state lets it skip its count of
batches in whatever division there is now. On other ranks, samples are missed or repeated with no error,
elastic or not.

Cause: torch/_stateful.py:23-25 falls back on the loader's own load_state_dict, though the state has nothing
of the dataset's.
"""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import _rig

SAMPLES, BATCH = 120, 5


def main():
    from torchdata.stateful_dataloader import StatefulDataLoader

    import reshuffle.torch

    class Wrapper:
        def __init__(self, dataset):
            self.dataset = dataset

        def __len__(self):
            return len(self.dataset)

        def __getitem__(self, index):
            return self.dataset[index]

    with _rig.job(SAMPLES) as (socket,), ThreadPoolExecutor(2) as threads:

        def train(local, state=None, steps=None):
            options = {"transform": _rig.decode, "elastic": True, "local": local, "timeout": 30}
            dataset = reshuffle.torch.Dataset(socket, tail="pad", **options)
            loader = StatefulDataLoader(dataset if _rig.CONTROL else Wrapper(dataset), BATCH)
            if state:
                reshuffle.torch.load_loader_state(loader, state)
            dataset.set_epoch(0, members=["w0"])
            return [x for batch in islice(loader, steps) for x in batch["x"].tolist()], loader.state_dict()

        (first, state), (second, _) = threads.map(lambda rank: train((rank, 2), steps=8), range(2))
        try:
            rest, _ = train((0, 1), state)
        except (reshuffle.Error, TypeError, ValueError):
            return None
        if problem := _rig.judge(first + second + rest, SAMPLES):
            return f"saved on two ranks and resumed on one: {problem}"


_rig.run(main)
