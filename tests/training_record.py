"""A record of the digits that an example trains on, taken by PyTorch's hooks with no help from it."""

import itertools
import json
import os
import tarfile
from collections import Counter, defaultdict
from pathlib import Path

import torch
from torch.nn.modules.module import register_module_forward_pre_hook
from torch.optim.optimizer import register_optimizer_step_post_hook

import reshuffle


def start_recording(folder, crash_after=None, crash=lambda: os._exit(1)):
    """Appends a line to this rank's file for each optimizer step, and calls `crash` after so many."""
    step, steps_taken = defaultdict(list), 0

    def see_images(module, inputs):
        # Later stages of a pipeline get activations, which need a gradient.
        if isinstance(module, torch.nn.Sequential) and not inputs[0].requires_grad:
            step["images"] += [bytes(image).hex() for image in (inputs[0] * 16).byte().tolist()]

    def see_labels(scores, labels, cross_entropy=torch.nn.functional.cross_entropy):
        step["labels"] += labels.tolist()
        return cross_entropy(scores, labels)

    def see_step(*_):
        nonlocal steps_taken
        if not step:
            return  # torch.distributed.checkpoint takes an empty step, to create the optimizer's state
        if steps_taken == crash_after:
            crash()
        steps_taken += 1
        with Path(folder, f"rank{os.environ['RANK']}.jsonl").open("a") as record:
            print(json.dumps({"epoch": reshuffle.connect().job().epoch, **step}), file=record)
        step.clear()

    register_module_forward_pre_hook(see_images)
    torch.nn.functional.cross_entropy = see_labels
    # Lightning runs the model inside the step, so record after it.
    register_optimizer_step_post_hook(see_step)


def take_record(folder):
    """Each rank's steps. Leaves the folder empty."""
    files = sorted(Path(folder).glob("rank*.jsonl"))
    ranks = [[json.loads(line) for line in file.read_text().splitlines()] for file in files]
    for file in files:
        file.unlink()
    return ranks


def labels_of(digits):
    """{image: label} of the training set, read from its shards. No two digits have the same pixels."""
    labels = {}
    for path in (digits / "train").iterdir():
        with tarfile.open(path) as shard:
            images = (shard.extractfile(entry).read() for entry in shard if entry.name.endswith(".pixels"))
            labels |= dict.fromkeys((image.hex() for image in images), int(path.stem))
    return labels


def assert_each_once(ranks, digits, epochs, padding):
    """In each epoch these ranks trained on every digit once, and on exactly `padding` more.

    `padding` is one number, or a list with one for each epoch.
    """
    trained = defaultdict(Counter)
    for step in itertools.chain(*ranks):
        trained[step["epoch"]].update(step["images"])
    assert sorted(trained) == list(range(epochs))
    corpus = Counter(labels_of(digits).keys())
    assert [len(corpus - trained[epoch]) for epoch in range(epochs)] == [0] * epochs, "samples missed"
    repeats = [(trained[epoch] - corpus).total() for epoch in range(epochs)]
    assert repeats == (padding if isinstance(padding, list) else [padding] * epochs)
