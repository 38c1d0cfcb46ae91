"""What the tests of mixtures, second jobs and changing corpora share."""

import json
import sys

from cluster import in_parallel, launch_port, status_at
from cluster import run_reshuffle as command

TRANSPORTS = ["relay", "multicast", "peers"]

# Prints the keys of each epoch that is named. Any other argument is a command for `reshuffle`.
TRAINER = """
import json, subprocess, sys, reshuffle
worker = reshuffle.connect()
epochs = []
for epoch in sys.argv[1:]:
    if not epoch.isdigit():
        subprocess.run(["reshuffle", *epoch.split()], check=True, stdout=sys.stderr)
        continue
    part = worker.epoch(int(epoch))
    epochs.append(list(part.keys))
    for position in range(len(part)):
        assert part[position]
        part.discard(position)
print(json.dumps(epochs))
"""


def refusal(*words):
    """The one line with which a command fails."""
    done = command(*words)
    assert done.returncode != 0
    assert done.stderr.count("\n") == 1, done.stderr
    return done.stderr


def over(transport):
    return ["--transport", transport, "--rate", "400Mbit"]


def read(job, epoch):
    """Every (key, bytes) of an epoch, sorted. Each slice must be the one that `reshuffle slice` prints."""
    parts = job.epoch(epoch)
    listed = job.command("slice", "--epoch", epoch, "--worker", "w0")
    assert list(parts["w0"].keys) == [json.loads(line) for line in listed.splitlines()]
    return sorted(pair for part in parts.values() for pair in zip(part.keys, part, strict=True))


def launch(root, epochs, *flags, machines=4):
    """Reads epochs under `reshuffle run`. Returns each machine's keys, the status and the head's log."""
    head = ["--head", "127.0.0.1", "--port", launch_port()]

    def on_machine(rank):
        place = ["--machines", machines, "--machine-rank", rank, *head, "--dir", root / f"m{rank}"]
        done = command("run", *place, *flags, "--", sys.executable, "-c", TRAINER, *epochs)
        assert done.returncode == 0, done.stderr
        return done

    ended = in_parallel(on_machine, range(machines))
    status = status_at(root / "m0")
    return [json.loads(done.stdout) for done in ended], status, ended[0].stderr
