"""Lives many lives, and prints the story of each that ends in a breach."""

import argparse
import itertools
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest

from no_cloud import close_every_cloud

from . import FAULTS, SETTINGS, Breach, Fault, draw, live, short_life


def outcome_of(plan):
    """The kind of its breach or None, its story, and its count of requests."""
    story = []
    with tempfile.TemporaryDirectory(prefix="life") as root, pytest.MonkeyPatch.context() as monkeypatch:
        close_every_cloud(Path(root), monkeypatch)
        try:
            return None, story, live(plan, Path(root), story.append)
        except Breach as breach:
            return breach.kind, [*story, f"BREACH {breach}".replace(f"{root}/", "")], 0
        except Exception:
            return "the check failed", [*story, traceback.format_exc()], 0


def run(plan, shrinks):
    kind, story, _ = outcome_of(plan)
    for at in reversed(range(len(plan.steps) if kind and shrinks else 0)):
        shorter = replace(plan, steps=plan.steps[:at] + plan.steps[at + 1 :])
        if plan.steps[at][0] != "upgrade" and (outcome := outcome_of(shorter))[0] == kind:
            plan, story = shorter, outcome[1]
    return kind, plan, story


def faulty_lives(every):
    for setting in SETTINGS[1:]:
        kind, story, requests = outcome_of(short_life(setting))
        if kind:
            sys.exit("\n".join(story))
        faults = itertools.product(range(requests), FAULTS, (0, 2))
        for fault in itertools.islice(faults, 0, None, every):
            yield f"{setting} {fault}", short_life(setting, Fault(*fault))


def main():
    parser = argparse.ArgumentParser(prog="make manifest-lives ARGS=", description=__doc__)
    parser.add_argument("--seeds", default="100:400", help="FIRST:END")
    parser.add_argument("--length", type=int, default=24, help="the steps of a life")
    parser.add_argument("--faults", type=int, metavar="N", help="short lives instead, with every Nth fault")
    parser.add_argument("--old-program", help="a folder with an earlier release's reshuffle and python")
    parser.add_argument("--shrink", action="store_true", help="leave out the steps that a breach does not need")
    parser.add_argument("--stories", action="store_true", help="print those of sound lives too")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    seeds = range(*map(int, args.seeds.split(":")))
    drawn = ((f"seed {seed}", draw(seed, args.length, args.old_program, may_wait=True)) for seed in seeds)
    plans, kinds = dict(faulty_lives(args.faults) if args.faults else drawn), Counter()
    # A process keeps each port that it has claimed, so none lives long.
    with ProcessPoolExecutor(args.jobs, max_tasks_per_child=50) as pool:
        outcomes = pool.map(partial(run, shrinks=args.shrink), plans.values())
        for title, (kind, plan, story) in zip(plans, outcomes, strict=True):
            kinds[kind or "sound"] += 1
            print(f"=== {title}: {kind or 'sound'}", flush=True)
            if kind or args.stories:
                print(plan, *story, sep="\n", flush=True)
    print(dict(kinds))
    sys.exit(set(kinds) != {"sound"})
