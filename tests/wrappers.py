"""What programs put between a loader and their loop."""

import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, cycle, islice, pairwise
from pathlib import Path
from queue import Queue
from threading import Thread

import torch
from tqdm import tqdm

from loop_judge import EPOCH_BATCHES, number_of
from stop_and_resume import Preloading, fetch_ahead


def on_device(batch):
    return batch | {"x": batch["x"].clone()}


def joined(batches):
    return batches[-1] | {"x": torch.cat([it["x"] for it in batches])}


def pipe(*wrappers):
    def wrap(batches):
        for wrapper in wrappers:
            batches = wrapper(batches)
        return batches

    return wrap


def each(change):
    return partial(map, lambda batch: batch | {"x": change(batch["x"])})


copies = each(torch.clone)


def ahead(lead):
    return partial(fetch_ahead, lead=lead)


def without(*numbers):
    return partial(filter, lambda batch: number_of(batch) % EPOCH_BATCHES not in numbers)


def in_groups(batches, sizes):
    batches = iter(batches)
    for size in cycle(sizes):
        if not (group := list(islice(batches, size))):
            return
        yield group


def by_fours(batches):
    return chain.from_iterable(in_groups(batches, [4]))


def merged(*sizes):
    return lambda batches: map(joined, in_groups(batches, sizes))


def progress_bar(batches):
    with Path(os.devnull).open("w") as nowhere:
        yield from tqdm(batches, file=nowhere)


def keeping_all(batches):
    kept = []
    for batch in batches:
        kept.append(batch)
        yield batch


def by_next(batches):
    return iter(partial(next, iter(batches), None), None)


def in_inference_mode(batches):
    batches = iter(batches)
    return copies(iter(torch.inference_mode()(lambda: next(batches, None)), None))


def into_buffers(batches):
    buffers = cycle(torch.zeros(2, 100, dtype=torch.long).unbind())
    return fetch_ahead(each(lambda x: next(buffers)[: len(x)].copy_(x))(batches), 1)


def ahead_from_mid_pass(batches):
    yield from islice(batches := iter(batches), 1)
    yield from fetch_ahead(batches, 1)


def looking_for_the_end(batches):
    for batch in (batches := iter(batches)):
        if number_of(batch) % EPOCH_BATCHES == EPOCH_BATCHES - 1:
            yield from [batch, *batches]
        else:
            yield batch


def in_futures(*bursts):
    """Before each batch, a thread fetches one of these numbers of batches, and later one."""

    def wrap(batches):
        batches, held, sizes = iter(batches), [], iter(bursts)
        with ThreadPoolExecutor(1) as thread:
            while held := held + thread.submit(list, islice(batches, next(sizes, 1))).result():
                yield held.pop(0)

    return wrap


def through_a_queue(batches):
    def fetch():
        try:
            for batch in batches:
                queue.put(batch)
        finally:
            queue.put(None)

    queue = Queue(2)
    Thread(target=fetch, daemon=True).start()
    return iter(queue.get, None)


# These hold nothing back.
IN_STEP = {
    "none": iter,
    "progress bar": progress_bar,
    "copies": copies,
    "keeping all": keeping_all,
    "next": by_next,
    "inference mode": in_inference_mode,
}
# These yield one batch for each, but later.
PREFETCHERS = {
    "one ahead": ahead(1),
    "three ahead": ahead(3),
    "preloading": pipe(copies, Preloading),
    "pairwise": lambda batches: (batch for batch, _ in pairwise(chain(batches, [None]))),
    "copied before": pipe(copies, ahead(1)),
    "copied after": pipe(ahead(1), copies),
    "reshaping": pipe(each(lambda x: x[:, None].expand(-1, 3).clone()), ahead(1), each(lambda x: x[:, 0])),
    "plain numbers": pipe(each(torch.Tensor.tolist), ahead(1), each(torch.tensor)),
    "buffers": into_buffers,
    "two that copy": pipe(copies, ahead(1), copies, ahead(1)),
    "two objects": pipe(copies, Preloading, copies, Preloading),
    "groups": by_fours,
    "copied groups": pipe(copies, by_fours),
    "whole epoch": list,
    "from mid-pass": ahead_from_mid_pass,
    "looks for the end": pipe(looking_for_the_end, ahead(1)),
    "thread in step": in_futures(),
    "thread of copies": pipe(copies, in_futures(3)),
    "thread falls behind": in_futures(4, 1, 0, 0),
    "queue": pipe(copies, through_a_queue),
    "queue and prefetcher": pipe(copies, through_a_queue, ahead(2)),
}
# These drop or merge batches, and so need marks.
REGROUPERS = {
    "filter": pipe(without(0, 1), copies),
    "filter and prefetcher": pipe(without(1), copies, ahead(1)),
    "thinned groups": pipe(without(0, 3, 4), by_fours),
    "merges unequally": merged(3, 2, 1, 4),
    "merges copies": pipe(copies, merged(3)),
    "merges what is ahead": pipe(copies, ahead(2), merged(2)),
}
