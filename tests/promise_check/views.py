"""Jobs on a view. The checker is told only of the chosen samples, so no other may come."""

import json
import random

NAME = "chosen"
# The first samples are empty or twins, or faults write to them.
ALWAYS_CHOSEN = 10


def extras(settings):
    """How many more training samples, and how many more held-out ones, the corpus has than its view."""
    return (settings["samples"] // 2, 5 * settings["validation"]) if settings["view"] else (0, 0)


def has_sources_in_its_list(settings):
    """Half of the weighted views are of one plain corpus, and take their sources from the list."""
    return bool(settings["view"] and settings["weights"]) and settings["seed"] % 2 == 0


def choose(root, corpus, settings):
    """Returns the view's part of the corpus, and the flags with which `index` makes the view."""
    if not settings["view"]:
        return corpus, []
    rng, (training, held_out) = random.Random(f"view {settings['seed']}"), extras(settings)
    split = [key for key in corpus if key.startswith("val/")]
    keys = [key for key in corpus if not key.startswith("val/")]
    left_out = rng.sample(keys[ALWAYS_CHOSEN:], training)
    unselected, blocked = set(left_out[::2]), left_out[1::2] + rng.sample(split, held_out)
    selected = [key for key in keys if key not in unselected]
    rng.shuffle(selected)
    has_sources = has_sources_in_its_list(settings)
    lines = [json.dumps(key) + f"\t{key.split('/')[0]}" * has_sources for key in selected]
    (root / "select").write_text("\n".join(lines))
    (root / "block").write_text("\n".join(["no/such/key", *blocked, left_out[0]]))
    gone = unselected.union(blocked)
    flags = ["--select", root / "select", "--block", root / "block", "--ignore-unknown-keys"]
    return {key: it for key, it in corpus.items() if key not in gone}, flags


def flags(settings):
    """For every command that is given the manifest."""
    return [f"--view={NAME}"] * settings["view"]


def sources(folder, settings):
    """The `--source` flags, if the corpus is a mixture."""
    names = () if has_sources_in_its_list(settings) else settings["weights"] or ()
    return [f"--source={name}={folder / name}" for name in names]
