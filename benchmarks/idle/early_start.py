"""The row on an early start: how soon trainers begin, and what that costs against a normal start."""

import itertools

from benchmarks.idle.job import Figure

from cluster import wait_until

FIRST_SAMPLES = 64


def early_start(setup):
    pass_s = setup.args.pass_s
    (normal_s, _, normal), (first_s, epoch_s, early) = (first_epoch(setup, it) for it in (False, True))
    return [
        Figure(f"first {FIRST_SAMPLES} samples, normal start", normal_s, "s"),
        Figure(f"first {FIRST_SAMPLES} samples", first_s, "s"),
        Figure("that, of a pass", 100 * first_s / pass_s, "%", 10),
        Figure("end of epoch 0", epoch_s, "s"),
        Figure("that, over a pass or its training", epoch_s / max(pass_s, setup.training_s), "x", 1.1),
        Figure("period, over a normal start's", early["period_s"] / normal["period_s"], "x"),
        Figure(
            "more bytes than a normal start", 100 * (early["link_bytes"] / normal["link_bytes"] - 1), "%", 1
        ),
    ]


def first_epoch(setup, is_early):
    """Seconds until every trainer has its first samples, and has trained on all; and the master's figures.

    Both count from the first trainer's request, which starts the stream.
    """
    with setup.job() as job:
        job.start_trainers([0], early_start=is_early)
        job.await_trainers()
        job.check_samples([0])
        began_at = min(event["t"] for event in job.events("ask", 0))
        first_at = max(had_first_samples_at(trainer) for trainer in job.trainers.values())
        ended_at = max(step["t"] for step in job.events("step", 0))
        figures = wait_until(lambda: job.cluster.status()["epochs"], "every slice is whole")[0]
    return first_at - began_at, ended_at - began_at, figures


def had_first_samples_at(trainer):
    """When it was handed the batch that completes them. It has trained on the earlier ones by then."""
    steps = trainer.events("step", 0)
    counts = itertools.accumulate(len(step["samples"]) for step in steps)
    step = next(step for step, count in zip(steps, counts, strict=True) if count >= FIRST_SAMPLES)
    return step["t"] - trainer.sample_s * len(step["samples"])
