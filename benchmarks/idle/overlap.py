"""The rows on overlapping the next epoch's stream with training, and on what that costs at a restart."""

import functools
import statistics
import time

from benchmarks.idle.job import Figure
from benchmarks.idle.trainer import BATCH_SAMPLES

# A copy that a worker gives up is paid for only when it is due, up to four epochs later.
EPOCHS = range(9)
SETTLED_EPOCHS = slice(5, None)
KILLED_IN_EPOCH = 2


def add_arguments(parser):
    parser.add_argument("--kill-at", type=float, default=0.7, help="the share of its epoch, in `restart`")
    parser.add_argument("--back", type=float, default=0.1, help="the share of an epoch that a restart loses")
    # After a restart into the epoch before, over relays, all had a batch in 3.3 s in place of 45.1
    # (on 60 workers). Off, as in the dataset. Turn it on to measure that. See
    # journal/no-gap-by-default.md and journal/an-early-start.md.
    parser.add_argument("--early-start", action="store_true", help="for the trainers that come back")
    parser.add_argument(
        "--discard",
        choices=["default", "never", "checkpoint"],
        default="default",
        help="`checkpoint` discards only what a checkpoint has passed, with one in every --back of an epoch",
    )


def steady(setup):
    with setup.job() as job:
        job.start_trainers(EPOCHS, **discard_options(setup))
        job.await_trainers()
        job.check_samples(EPOCHS)
        wait_s = statistics.mean(barrier_wait_s(job, epoch) for epoch in EPOCHS[1:])
        blocked_s = statistics.mean(
            sum(step["blocked_s"] for step in job.slowest.events("step", epoch)) for epoch in EPOCHS[1:]
        )
        link_bytes = job.link_bytes()
    sent, least = (sum(each[SETTLED_EPOCHS]) for each in (link_bytes, link_bytes_without_discarding(setup)))
    more_bytes = Figure("more bytes than with no discards", 100 * (sent / least - 1), "%", 3)
    if setup.args.transport == "peers":
        # The link then carries little but heartbeats, so a ratio would only compare the two jobs' lengths.
        more_bytes = Figure(more_bytes.name, (sent - least) / setup.corpus_bytes, "pass")
    return [
        Figure("mean wait", wait_s, "s"),
        Figure("slowest trainer's blocked reads", blocked_s, "s"),
        Figure("both, of the training time", 100 * (wait_s + blocked_s) / setup.training_s, "%", 3),
        more_bytes,
    ]


def restart(setup):
    return kill_and_resume(setup, setup.args.kill_at, most_extra_passes=0.15)


def restart_in_the_epoch_before(setup):
    # Early enough that the fastest trainer's checkpoint too lies in the epoch before.
    return kill_and_resume(setup, setup.args.back / 4, most_extra_passes=None)


def kill_and_resume(setup, kill_at, most_extra_passes):
    """Kills all trainers when the slowest has done that share of an epoch, and sets each back by --back."""
    args, options = setup.args, discard_options(setup)
    with setup.job() as job:
        job.start_trainers(EPOCHS, **options)
        job.slowest.await_samples(KILLED_IN_EPOCH, kill_at * args.slice_samples)
        job.kill_trainers()
        killed_at, trainers = time.time(), job.trainers.values()
        states = [trainer.roll_back(args.back * args.slice_samples) for trainer in trainers]
        epoch = min(state["epoch"] for state in states)
        assert all(state["epoch"] == epoch for state in states), "a trainer was too far ahead at the kill"
        resumed_at = time.time()
        for trainer, state in zip(trainers, states, strict=True):
            trainer.start(EPOCHS[epoch:], state=state, early_start=args.early_start, **options)
        job.await_trainers()
        job.check_samples(EPOCHS)

        first_batch_at = max(first_step_after(resumed_at, trainer, epoch) for trainer in trainers)
        began_at = max(event["t"] for event in job.events("got", EPOCHS[0]))
        run_s = max(step["t"] for step in job.events("step", EPOCHS[-1])) - began_at
        idle_s = run_s - (resumed_at - killed_at) - (len(EPOCHS) + args.back) * setup.training_s
        link_bytes = job.link_bytes()
    extra_bytes = sum(link_bytes[1:]) - sum(link_bytes_without_discarding(setup)[1:])
    return [
        Figure("extra link bytes", extra_bytes / setup.corpus_bytes, "pass", most_extra_passes),
        Figure("until all have their first batch", first_batch_at - resumed_at, "s"),
        Figure(f"idle over {len(EPOCHS)} epochs", idle_s, "s"),
    ]


@functools.cache
def link_bytes_without_discarding(setup):
    """Each epoch's, in a job with no restart. Nothing overlaps there, so its trainers need not sleep."""
    with setup.job() as job:
        for trainer in job.trainers.values():
            trainer.sample_s = 0
        job.start_trainers(EPOCHS, discard=False)
        job.await_trainers()
        job.check_samples(EPOCHS)
        return job.link_bytes()


def barrier_wait_s(job, epoch):
    """From the last trainer's request until the last trainer has its slice."""
    asked_at, got_at = (max(event["t"] for event in job.events(kind, epoch)) for kind in ("ask", "got"))
    return got_at - asked_at


def first_step_after(moment, trainer, epoch):
    """When that step had its batch."""
    step = next(step for step in trainer.events("step", epoch) if step["t"] > moment)
    return step["t"] - trainer.sample_s * len(step["samples"])


def discard_options(setup):
    every = round(setup.args.back * setup.args.slice_samples)

    def discard_at_a_checkpoint(dataset, state):
        if state["start"] % every < BATCH_SAMPLES:
            dataset.part.discard(range(state["start"]))

    return {
        "default": {},
        "never": {"discard": False},
        "checkpoint": {"discard": False, "after_step": discard_at_a_checkpoint},
    }[setup.args.discard]
