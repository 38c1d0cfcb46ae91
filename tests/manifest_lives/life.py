"""Draws a life from a seed, and lives it."""

import contextlib
import random
from dataclasses import dataclass

from . import steps
from .store import SETTINGS, Fault, Request
from .user import User

WEIGHTS = {
    "index": 4,
    "view": 2,
    "grow": 2,
    "rename": 1,
    "retype": 1.5,
    "cut": 1,
    "take_down": 6,
    "drop": 2,
    "add": 2,
    "copy": 1.5,
    "move": 1.5,
    "relink": 2,
    "back_up": 1,
    "restore": 1,
    "begin": 2,
    "relaunch": 7,
    "resume_on_new_machines": 1,
    "resume_from_a_copy": 1,
    "resume_from_a_stale_copy": 0.5,
    "replace_a_machine": 1,
    "lose_a_file": 1,
    "crash_a_node": 1,
    "restart_the_trainer": 2,
    "go_on": 5,
    "stop": 1,
}
# What an earlier release does before the upgrade.
OLD_STEPS = ("grow", "drop", "go_on", "add", "take_down", "take_down")
NEVER_STRUCK = "# the request that was to fail did not come"


@dataclass(frozen=True)
class Plan:
    """Each step has a seed of its own, so that leaving one out changes little of the others."""

    setting: str
    steps: tuple[tuple[str, int], ...]
    ending: str = "jsonl"
    has_sources: bool = True
    is_corpus_in_bucket: bool = False
    machines: int = 1
    old_program: str | None = None
    fault: Fault | None = None


def draw(seed, length=24, old_program=None, may_wait=False):
    """`old_program` is a folder with an earlier release's `reshuffle` and `python`, which begin the life."""
    rng, setting = random.Random(seed), SETTINGS[seed % len(SETTINGS)]
    # Each life does without some kinds of step, so that the others meet more often.
    weights = {name: it for name, it in WEIGHTS.items() if it > 3 or rng.random() < 0.7}
    weights |= {"take_down_unheard": 0.3} if may_wait else {}
    names = ["back_up", *["relink"] * (rng.random() < 0.4), "begin"]
    if old_program:
        names = ["begin", *rng.sample(OLD_STEPS, 3), "upgrade", "back_up"]
    names += [*rng.choices(list(weights), list(weights.values()), k=length), "go_on", "relaunch"]
    return Plan(
        setting,
        tuple((name, rng.randrange(1000)) for name in names),
        ending=rng.choice(["jsonl", "parquet"]),
        has_sources=rng.random() < 0.6,
        is_corpus_in_bucket=setting != "folder" and rng.random() < 0.5,
        machines=rng.choice([1, 1, 1, 2]),
        old_program=old_program,
    )


def short_life(setting, fault=None):
    """One of each kind of request, for a fault to strike."""
    names = ["take_down", "begin", "drop", "take_down", "add", "go_on", "resume_on_new_machines"]
    names += ["resume_from_a_copy", "stop", "view", "take_down", "begin"]
    return Plan(setting, tuple(zip(names, range(len(names)), strict=True)), fault=fault)


@contextlib.contextmanager
def begun(plan, root, write=print):
    """A user who has indexed a small corpus at a first place. `write` is given the life's story."""

    def say(what, outcome=None):
        write((f"{what}\n    -> {outcome}" if outcome else what).replace(f"{root}/", ""))

    with contextlib.closing(User(root, plan, say)) as user:
        user.rng = random.Random(0)
        for size in (4, 5, 4):
            user.corpus.grow(size)
        user.index(user.places.new().name)
        yield user


def live(plan, root, write=print):
    """Raises `Breach`, or returns the requests that the store got."""
    with begun(plan, root, write) as user:
        for name, seed in plan.steps:
            user.store.step += 1
            user.rng = random.Random(seed)
            getattr(steps, name)(user)
            user.places.check_manifests()
            for launch in user.running.values():
                user.overhear(launch)
    if plan.fault and not user.store.failures:
        write(NEVER_STRUCK)
    return [Request(*it, repeats) for it, count in user.store.requests.items() for repeats in range(count)]
