"""With a stage that merges items by length before `bucket`, a resumed Stream gives other batches.

Promise: "A resume gives the same batches as an unbroken run, with what lay in a stage's buffer". Your own
stages before `bucket` "may change, drop or merge items" (docs/packing.md).

Seen: a stage with no randomness joins neighbouring documents for as long as they fit into 100 tokens.
After a resume on the same rank, nearly all of the next 30 batches differ from those of the unbroken run.

Cause: `Source.pairs` (python/reshuffle/torch/_stream/source.py) feeds all owed samples to the stages as
one run. The state does not keep where each waiting item began and ended (`Source.position` flattens the
ranges that `_Waiting` gives). So samples of items that were never neighbours are merged with each other.

Control: the stage joins every two documents, whatever their lengths.
"""

from itertools import islice

from _ranks import Job, main

import reshuffle
import reshuffle.torch


def train(_rank, by_length, state, steps):
    def merge(pairs):
        held, count, last = [], 0, None
        for item, mark in pairs:
            if len(held) + len(item) > 100 if by_length else count == 2:
                yield held, last
                held, count = [], 0
            held, count, last = held + item, count + 1, mark

    def tokens(_, sample):
        number = int(sample[:8])
        return [number] * (5 + number * 37 % 90)

    dataset = reshuffle.torch.Dataset(tail="uneven", transform=tokens)
    stream = reshuffle.torch.Stream(dataset, merge, reshuffle.bucket(budget=400, buffer=40))
    if state:
        stream.load_state_dict(state)
    batches, states = [], []
    for batch, mark in islice(stream.marked(), steps):
        stream.commit(mark)
        batches.append(batch), states.append(stream.state_dict())
    stream.close()
    return batches, states


def check(is_control):
    with Job() as job:
        job.start(1, "--corpus", job.source("texts", 1000))
        ((unbroken, states),) = job.ranks([1], train, not is_control, None, 50)
        ((resumed, _),) = job.ranks([1], train, not is_control, states[19], 30)
    differing = sum(one != other for one, other in zip(unbroken[20:], resumed, strict=True))
    return differing > 0, f"{differing} of the 30 batches after the resume differ from the unbroken run's"


main(check)
