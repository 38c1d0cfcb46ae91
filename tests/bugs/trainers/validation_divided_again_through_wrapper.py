"""docs/validation.md: "A sampler or a framework that would divide the dataset again raises DividedTwice."

Behind a wrapper dataset it does not. Our own Hugging Face Trainer, Accelerate, and a DistributedSampler on a
ConcatDataset each compute their metric on 1/ranks of the split, with no error. So does sampler=range(rank,
len(split), ranks), with no wrapper.

Cause: torch/_validation.py:77-84 checks only in __getitems__, which wrappers do not forward, and only for a
sampler's count of ranks.
"""

import contextlib

import _rig

HELD_OUT = 240


def validate(sockets):
    import torch
    import torch.distributed as dist
    from accelerate import Accelerator
    from torch.utils.data import ConcatDataset, DataLoader, DistributedSampler

    import reshuffle.torch
    from reshuffle.transformers import Trainer

    class Wrapper(torch.utils.data.Dataset):
        def __len__(self):
            return len(split)

        def __getitem__(self, index):
            return split[index]

    def with_the_trainer():
        model = _rig.counting_model(HELD_OUT)
        Trainer(model, _rig.hf_arguments(per_device_eval_batch_size=4), eval_dataset=wrapped).evaluate()
        return model.trained

    def with_accelerate():
        return [x for batch in accelerator.prepare(DataLoader(wrapped, 4)) for x in batch["x"].tolist()]

    def with_a_sampler():
        joined = split if _rig.CONTROL else ConcatDataset([split])
        return [
            x
            for batch in DataLoader(joined, 4, sampler=DistributedSampler(joined))
            for x in batch["x"].tolist()
        ]

    def with_a_stride():
        own = None if _rig.CONTROL else range(dist.get_rank(), len(split), dist.get_world_size())
        return [x for batch in DataLoader(split, 4, sampler=own) for x in batch["x"].tolist()]

    accelerator = Accelerator(cpu=True)
    split = reshuffle.torch.ValidationDataset(_rig.own_socket(sockets), transform=_rig.decode)
    wrapped, seen = split if _rig.CONTROL else Wrapper(), {}
    for way in (with_a_sampler, with_a_stride, with_accelerate, with_the_trainer):
        with contextlib.suppress(reshuffle.Error):
            seen[way.__name__] = way()
    dist.barrier()
    return seen


def main():
    with _rig.job(20, workers=2, held_out=HELD_OUT) as sockets:
        ranks = _rig.on_ranks(2, validate, sockets)
    problems = {
        way: _rig.judge([x for rank in ranks for x in rank[way]], HELD_OUT)
        for way in ranks[0]
        if way in ranks[1]
    }
    return "; ".join(f"{way}: {problem}" for way, problem in problems.items() if problem)


_rig.run(main)
