"""Under Accelerate, a resume loses the tokens that the program's own packer held, with no error.

Limit: a step finishes the batch in hand (docs/accelerate.md). A packer that carries its rest over makes
the same calls as one that throws it away.

Seen: a generator cuts each batch into rows of 80 tokens, and carries the rest over. The program never
commits. A checkpoint after step 3 loses the 60 tokens that were carried, and so the epoch's last 20 fill
no row.

Cause: `PreparedLoader.on_step` (python/reshuffle/accelerate/_loader.py) takes a step to cover the whole
batch in hand.

Control: the checkpoint is after step 4, when the packer holds nothing.
"""

import torch
from _ranks import Job, main
from accelerate import Accelerator
from torch.utils.data import DataLoader

import reshuffle
import reshuffle.accelerate
import reshuffle.torch

TOKENS = 10  # in a sample


def in_rows(batches, length):
    """One batch of whole rows for each batch that it reads. The rest waits for the next."""
    rest = torch.zeros(0, dtype=torch.long)
    for batch in batches:
        tokens = torch.cat([rest, batch.flatten()])
        whole = len(tokens) // length * length
        rest = tokens[whole:]
        yield tokens[:whole].view(-1, length)


def train(_rank, folder, saves_at, resumes):
    accelerator = Accelerator(cpu=True)
    dataset = reshuffle.torch.Dataset(
        tail="pad", transform=lambda _, it: int(it[:8]) * TOKENS + torch.arange(TOKENS)
    )
    loader = reshuffle.accelerate.prepare(accelerator, DataLoader(dataset, batch_size=10))
    model = torch.nn.Embedding.from_pretrained(torch.zeros(240 * TOKENS, 1), freeze=False)
    counts = model.weight
    model, optimizer = accelerator.prepare(model, torch.optim.SGD(model.parameters(), lr=1.0))
    if resumes:
        try:
            accelerator.load_state(folder)
        except reshuffle.PositionUnknown:
            return None
    loader.set_epoch(0)
    for step, rows in enumerate(in_rows(loader, 80), 1):
        accelerator.backward(-model(rows).sum())
        optimizer.step(), optimizer.zero_grad()
        if step == saves_at and not resumes:
            return accelerator.save_state(folder) and None
    return counts.flatten().round().long().tolist()


def check(is_control):
    with Job() as job:
        job.start(1, "--corpus", job.source("web", 240))
        for resumes in (False, True):
            (counts,) = job.ranks([1], train, str(job.folder / "saved"), 4 if is_control else 3, resumes)
        print((job.folder / "rank0.log").read_text())
    if counts is None:
        assert not is_control
        return False, "loading raised PositionUnknown"
    return set(counts) != {
        1
    }, f"after a resume, {counts.count(0)} of the epoch's {len(counts)} tokens never reached the weights"


main(check)
