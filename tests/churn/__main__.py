"""Runs an elastic launch under real torchrun, fails its machines at random, and judges the record.

    make churn ARGS='--seed 7 --minutes 60'
    make churn ARGS='--faults cut:55 kill -- --masters 3 --senders 3'

Each machine has a network namespace, from which nothing leads out. Flags after `--` go to `reshuffle run`,
which otherwise has its default settings and a capped link. A fault takes about a minute, most of which
torchrun waits.

It fails unless each sample is committed once an epoch with the right bytes, the launch ends only with its
head, and no process group is late or stalls. If it fails, it keeps its folder, with each machine's log.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random
from statistics import median

import pytest

from cluster import RigError
from no_cloud import close_every_cloud

from . import judge
from .faults import FAULTS, FURTHER
from .fleet import Fleet, LaunchEnded


def named_fault(text: str) -> tuple[str, float | None]:
    name, _, seconds = text.partition(":")
    if name not in FAULTS:
        raise argparse.ArgumentTypeError(f"{name} is none of {', '.join(FAULTS)}")
    return name, float(seconds) if seconds else None


def parse(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "churn", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("--seed", type=int, default=0)
    add("--minutes", type=float, default=10, help="for how long faults are drawn")
    add(
        "--faults",
        nargs="+",
        type=named_fault,
        metavar="NAME[:SECONDS]",
        help=f"in order; of {', '.join(FAULTS)}",
    )
    add("--all-faults", action="store_true", help=f"also draw {', '.join(sorted(FURTHER))}")
    add("--machines", type=int, default=4, help="torchrun's MAX; its MIN is a majority of them")
    add("--max-restarts", type=int, default=1000, help="torchrun's")
    add(
        "--group-timeout-s",
        type=float,
        default=60,
        help="what a silent loss costs; PyTorch's default is 1800",
    )
    add("--steps", type=int, default=20, help="in an epoch")
    add("--step-s", type=float, default=0.25)
    add(
        "--pass-epochs",
        type=float,
        default=0.5,
        help="how many epochs of training a pass over the link takes",
    )
    add("--etcd", action="store_true", help="with an etcd; the ranks of two launches must then never overlap")
    add("--mix", action="store_true", help="a job of three sources, whose shares change twice")
    add("--in-the-fill", action="store_true", help="the first fault comes while all ranks wait for epoch 0")
    add("--stall-limit-s", type=float, default=10, help="from a new process group until the next epoch")
    add("--regroup-limit-s", type=float, default=300, help="from a fault until a new process group")
    add("--keep", action="store_true", help="keep the folder in any case")
    add("flags", nargs="*", help="of `reshuffle run`")
    return parser.parse_args(arguments)


def drawn_faults(rng: Random, options: argparse.Namespace) -> Iterator[tuple[str, None]]:
    deadline = time.monotonic() + 60 * options.minutes
    names = [name for name in FAULTS if options.all_faults or name not in FURTHER]
    while time.monotonic() < deadline:
        yield rng.choice(names), None


def churn(fleet: Fleet, options: argparse.Namespace) -> Iterator[str]:
    """Yields a line for each launch that has ended by itself."""

    def settle() -> Iterator[str]:
        try:
            fleet.await_training()
        except LaunchEnded as log:
            yield f"the launch ended after {fleet.faults[-1][1]}:\n{log}"
            fleet.launch()
            fleet.await_training()

    rng, is_in_the_fill = Random(options.seed), options.in_the_fill
    fleet.launch()
    if is_in_the_fill:
        fleet.await_event(lambda it: it["kind"] == "waiting" and it["t"] > fleet.events()[0]["t"] + 3)
    else:
        yield from settle()
    for name, seconds in options.faults or drawn_faults(Random(options.seed), options):
        if len(fleet.live()) < options.machines:
            fleet.note_fault("join")
            fleet.fill()
            time.sleep(3)
            yield from settle()
        if not is_in_the_fill:
            time.sleep(rng.uniform(0, options.steps * options.step_s))
        FAULTS[name](fleet, rng, seconds)
        is_in_the_fill = False
        yield from settle()


def report(fleet: Fleet, options: argparse.Namespace) -> Iterator[str]:
    """Prints each resume, and yields the breaches."""
    resumes = list(judge.resumes(fleet.events(), fleet.faults, options.step_s))
    print("\nat, s | after | until the group, s | ranks | then until a batch, s | later stalls, s")
    for it in resumes:
        first = f"{it.until_a_batch:.1f}" + ("" if it.has_trained else ", and none came")
        at = it.began_at - fleet.began_at
        print(
            f"{at:.0f} | {it.cause} | {it.since_the_cause:.1f} | {it.ranks} | {first} | {it.later_stalls:.1f}"
        )
    # The first group waits for the first fill.
    resumed = [it for it in resumes if it is not resumes[0]]
    steps = judge.committed_steps(fleet.events())
    print(
        f"\n{len(fleet.faults) - 1} faults and joinings, {len({it['epoch'] for it in steps})} epochs", end=""
    )
    if stalls := [it.stall for it in resumed]:
        print(
            f", {len(stalls)} resumes; stalls: median {median(stalls):.1f} s, longest {max(stalls):.1f} s",
            end="",
        )
    print()
    yield from fleet.breaches
    yield from judge.breaches(fleet.events(), fleet.checksums, fleet.mixes)
    if options.etcd:
        yield from judge.overlaps(fleet.beats())
    for seconds, cause in judge.standstills(fleet.events(), fleet.faults):
        if seconds > options.stall_limit_s + options.pass_epochs * options.steps * options.step_s:
            yield f"a group that had trained stood for {seconds:.1f} s after {cause}"
    rest_of_the_fill_s = options.in_the_fill * options.pass_epochs * options.steps * options.step_s
    for it in resumed:
        if it.stall > options.stall_limit_s + (rest_of_the_fill_s if it is resumed[0] else 0):
            yield f"a group stalled for {it.stall:.1f} s after {it.cause}"
        if it.since_the_cause > options.regroup_limit_s:
            yield f"a group came only {it.since_the_cause:.0f} s after {it.cause}"


def main(arguments: list[str]) -> list[str]:
    """Returns the breaches."""
    options, folder = parse(arguments), Path(tempfile.mkdtemp(prefix="churn"))
    breaches = []
    with pytest.MonkeyPatch.context() as environment:
        close_every_cloud(folder, environment)
        fleet = Fleet(folder, options)
        try:
            for breach in churn(fleet, options):
                breaches.append(breach)
                fleet.say(breach)
        except (LaunchEnded, RigError, KeyboardInterrupt) as error:
            breaches.append(f"the run was cut short after {fleet.faults[-1][1]}: {error!r}")
        finally:
            # `timeout` sends its signal twice, and the machines must not outlive the run.
            handler = signal.signal(signal.SIGTERM, signal.SIG_IGN)
            try:
                breaches += report(fleet, options)
            finally:
                fleet.close()
                signal.signal(signal.SIGTERM, handler)
    if breaches or options.keep:
        print(f"the logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return breaches


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit("\n".join(main(sys.argv[1:])) or 0)
