"""The row on an early start: how soon trainers begin, and what that costs against a normal start."""

import itertools
from typing import NamedTuple

from benchmarks.idle.job import Figure

from cluster import wait_until

FIRST_SAMPLES = 64


class FirstEpoch(NamedTuple):
    """Times count from the first trainer's request, which starts the stream."""

    all_asked_s: float
    first_samples_s: float
    trained_s: float
    period_s: float
    link_bytes: int


def early_start(setup):
    pass_s = setup.args.pass_s
    normal, early = first_epoch(setup, is_early=False), first_epoch(setup, is_early=True)
    return [
        Figure(f"first {FIRST_SAMPLES} samples, normal start", normal.first_samples_s, "s"),
        Figure("the last trainer's request", early.all_asked_s, "s"),
        Figure(f"first {FIRST_SAMPLES} samples", early.first_samples_s, "s"),
        Figure("that, of a pass", 100 * early.first_samples_s / pass_s, "%", 10),
        Figure("end of epoch 0", early.trained_s, "s"),
        Figure(
            "that, over a pass or its training", early.trained_s / max(pass_s, setup.training_s), "x", 1.1
        ),
        Figure("period, over a normal start's", early.period_s / normal.period_s, "x"),
        Figure("more bytes than a normal start", 100 * (early.link_bytes / normal.link_bytes - 1), "%", 1),
    ]


def first_epoch(setup, is_early):
    with setup.job() as job:
        job.start_trainers([0], early_start=is_early)
        job.await_trainers()
        job.check_samples([0])
        asked_at = [event["t"] for event in job.events("ask", 0)]
        first_at = max(had_first_samples_at(trainer) for trainer in job.trainers.values())
        ended_at = max(step["t"] for step in job.events("step", 0))
        figures = wait_until(lambda: job.cluster.status()["epochs"], "every slice is whole")[0]
    times = (moment - min(asked_at) for moment in (max(asked_at), first_at, ended_at))
    return FirstEpoch(*times, figures["period_s"], figures["link_bytes"])


def had_first_samples_at(trainer):
    """When it was handed the batch that completes them. It has trained on the earlier ones by then."""
    steps = trainer.events("step", 0)
    counts = itertools.accumulate(len(step["samples"]) for step in steps)
    step = next(step for step, count in zip(steps, counts, strict=True) if count >= FIRST_SAMPLES)
    return step["t"] - trainer.sample_s * len(step["samples"])
