"""How well a run mixed, judged only by what its trainers received."""

import itertools
import math
from collections import Counter
from statistics import mean

from .job import BATCH


def judge(job, history):
    """`history[epoch][worker]` is a slice, as sample numbers in training order."""
    owners = [{number: rank for rank, part in enumerate(epoch) for number in part} for epoch in history]
    steps = list(itertools.pairwise(owners))
    slices = [[job.class_of(number) for number in part] for epoch in history for part in epoch]
    batches = [part[start : start + BATCH] for part in slices for start in range(0, len(part), BATCH)]
    return {
        "moved": mean(before[number] != after[number] for before, after in steps for number in before),
        "same_company": mean(same_company(job, before, after) for before, after in steps),
        "commonest_class": mean(max(Counter(part).values()) / len(part) for part in slices),
        "classes_in_batch": mean(len(set(batch)) for batch in batches),
    }


def same_company(job, before, after):
    """The share of pairs with one worker that have one worker in the next epoch too, over that by chance."""
    together = Counter((before[number], after[number]) for number in before)
    pairs = job.workers * math.comb(job.slice_samples, 2)
    chance = (job.slice_samples - 1) / (job.samples - 1)
    return sum(math.comb(count, 2) for count in together.values()) / pairs / chance
