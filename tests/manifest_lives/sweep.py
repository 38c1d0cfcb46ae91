"""Lives many lives, and prints the story of each that ends in a breach."""

import argparse
import itertools
import random
import re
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
from .life import NEVER_STRUCK

# A running job looks again and again, and its later looks are like the first.
MOST_REPEATS = 3


def outcome_of(plan):
    """The kind of its breach or None, its story, and its requests."""
    story = []
    with tempfile.TemporaryDirectory(prefix="life") as root, pytest.MonkeyPatch.context() as monkeypatch:
        close_every_cloud(Path(root), monkeypatch)
        try:
            return None, story, live(plan, Path(root), story.append)
        except Breach as breach:
            return breach.kind, [*story, f"BREACH {breach}".replace(f"{root}/", "")], []
        except Exception:
            return "the check failed", [*story, traceback.format_exc()], []


def run(plan, shrinks):
    kind, story, _ = outcome_of(plan)
    for at in reversed(range(len(plan.steps) if kind and shrinks else 0)):
        shorter = replace(plan, steps=plan.steps[:at] + plan.steps[at + 1 :])
        if plan.steps[at][0] != "upgrade" and (outcome := outcome_of(shorter))[0] == kind:
            plan, story = shorter, outcome[1]
    return kind, plan, story


def faulty_lives():
    for setting in SETTINGS[1:]:
        kind, story, requests = outcome_of(short_life(setting))
        if kind:
            sys.exit("\n".join(story))
        requests = [it for it in requests if it.repeats_before < MOST_REPEATS]
        for fault in itertools.starmap(Fault, itertools.product(requests, FAULTS, (0, 2))):
            yield f"{setting} {fault}", short_life(setting, fault)


def rank(fault):
    """Writes come first, and looks for numbers far beyond the last file come last."""
    what = fault.request.what
    return not what.startswith("PUT"), bool(re.search(r"-([4-9]|\d\d)$|none$", what))


def main():
    parser = argparse.ArgumentParser(prog="make manifest-lives ARGS=", description=__doc__)
    parser.add_argument("--seeds", default="1000:1300", help="FIRST:END")
    parser.add_argument("--length", type=int, default=24, help="the steps of a life")
    parser.add_argument("--faults", action="store_true", help="short lives with one failing request each")
    parser.add_argument("--old-program", help="a folder with an earlier release's reshuffle and python")
    parser.add_argument(
        "--shrink", action="store_true", help="leave out the steps that a breach does not need"
    )
    parser.add_argument("--stories", action="store_true", help="print those of sound lives too")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    seeds = range(*map(int, args.seeds.split(":")))
    drawn = ((f"seed {seed}", draw(seed, args.length, args.old_program, may_wait=True)) for seed in seeds)
    if args.faults:
        drawn = list(faulty_lives())
        print(f"there are {len(drawn)} faults, which --seeds numbers", flush=True)
        random.Random(0).shuffle(drawn)
        drawn.sort(key=lambda it: rank(it[1].fault))
        drawn = drawn[seeds.start : seeds.stop]
    plans, kinds, never_struck = dict(drawn), Counter(), 0
    # A process keeps each port that it has claimed, so none lives long.
    with ProcessPoolExecutor(args.jobs, max_tasks_per_child=50) as pool:
        outcomes = pool.map(partial(run, shrinks=args.shrink), plans.values())
        for title, (kind, plan, story) in zip(plans, outcomes, strict=True):
            kinds[kind or "sound"] += 1
            never_struck += NEVER_STRUCK in story
            print(f"=== {title}: {kind or 'sound'}", flush=True)
            if kind or args.stories:
                print(plan, *story, sep="\n", flush=True)
    print(dict(kinds), f"; {never_struck} faults never struck" * args.faults)
    sys.exit(set(kinds) != {"sound"})
