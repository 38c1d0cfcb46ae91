"""The row on losing a machine half-way through an epoch, and resuming without it."""

import signal
import time

from benchmarks.idle.job import Figure
from benchmarks.idle.overlap import first_step_after

from cluster import wait_until

# The layout heals within four epochs of a change of membership.
EPOCHS = range(8)
LOST_IN_EPOCH = 2


def add_arguments(parser):
    parser.add_argument("--lose", type=int, default=1, help="how many machines, in `lost-machine`")
    parser.add_argument(
        "--restart-s", type=float, default=5, help="from their removal to the trainers' return"
    )


def lost_machine(setup):
    args = setup.args

    def stop_half_way(_dataset, state):
        if state["epoch"] == LOST_IN_EPOCH and 2 * state["start"] >= args.slice_samples:
            signal.pause()

    with setup.job() as job:
        cluster, everybody = job.cluster, dict(job.trainers)
        # All stop at one step, as under DDP.
        job.start_trainers(EPOCHS, elastic=True, after_step=stop_half_way)
        for trainer in everybody.values():
            trainer.await_samples(LOST_IN_EPOCH, args.slice_samples / 2)
        job.kill_trainers()
        state = job.slowest.roll_back(0)
        lost = cluster.workers[: args.lose]
        for name in lost:
            cluster.kill(name)
            del job.trainers[name]
        cluster.command("members", "remove", *lost)
        for name in job.trainers:
            wait_until(lambda name=name: lost[0] not in cluster.connect(name).job().members, f"{name} knows")
        time.sleep(args.restart_s)

        resumed_at = time.time()
        job.start_trainers(EPOCHS[LOST_IN_EPOCH:], state=state, elastic=True)
        job.await_trainers()
        first_batch_at = max(first_step_after(resumed_at, it, LOST_IN_EPOCH) for it in job.trainers.values())
        job.trainers = everybody
        job.check_samples(EPOCHS)
        usual, rest, *later = cluster.status()["epochs"][LOST_IN_EPOCH:]

    # What came for the next epoch before the trainers were back counts towards that epoch.
    rest_bytes = rest["link_bytes"] - rest["abandoned_bytes"]
    later_bytes = rest["abandoned_bytes"] + sum(figures["link_bytes"] for figures in later)
    extra_bytes = later_bytes - len(later) * usual["link_bytes"]
    return [
        Figure(
            "link bytes for the rest", rest_bytes * args.workers / setup.corpus_bytes, "slice", 3 * args.lose
        ),
        Figure("until all have their first batch", first_batch_at - resumed_at, "s"),
        Figure("wait for the next epoch", later[0]["wait_s"], "s"),
        Figure(f"extra in the next {len(later)} epochs", extra_bytes / setup.corpus_bytes, "pass"),
    ]
