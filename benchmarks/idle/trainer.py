"""A stock PyTorch loop in a process of its own, which sleeps in place of a model and records each step."""

import contextlib
import hashlib
import json
import logging
import multiprocessing
import os
import signal
import time

from torch.utils.data import DataLoader

from reshuffle.torch import Dataset

BATCH_SAMPLES = 8
LOADER_PROCESSES = 2


def digest(sample):
    return hashlib.sha256(sample).hexdigest()[:32]


def key_and_digest(key, sample):
    return key, digest(sample)


class Trainer:
    """One worker's trainer, and its record, which outlasts a kill.

    Every event has `kind`, `epoch` and `t`, its Unix time. The kinds are "ask", "got" and "step". A step ends
    at `t`, and has `samples`, `blocked_s` (its wait for the loader), and the dataset's `state` after it.
    """

    def __init__(self, socket, record, sample_s):
        self.sample_s = sample_s
        self._socket, self._record, self._process = socket, record, None
        record.touch()

    def start(self, epochs, *, state=None, after_step=None, **dataset_options):
        """Trains on these epochs, from `state` if there is one. Calls `after_step(dataset, state)`."""
        arguments = epochs, state, after_step, dataset_options
        self._process = multiprocessing.get_context("fork").Process(target=self._train, args=arguments)
        self._process.start()
        os.setpgid(self._process.pid, self._process.pid)

    def is_running(self):
        """Raises if it has failed."""
        assert not self._process.exitcode, f"the trainer at {self._socket} failed"
        return self._process.is_alive()

    def join(self, timeout_s=None):
        if self._process:
            self._process.join(timeout_s)

    def kill(self):
        """Kills it along with its loader's processes. `join` waits for its end."""
        if self._process and self._process.is_alive():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)

    def events(self, kind, epoch):
        return [event for event in self._events() if (event["kind"], event["epoch"]) == (kind, epoch)]

    def await_samples(self, epoch, samples):
        """Returns once it has trained on so many of that epoch."""
        while sum(len(step["samples"]) for step in self.events("step", epoch)) < samples:
            assert self.is_running()
            time.sleep(0.02)

    def roll_back(self, samples):
        """Strikes its last steps from the record, at least so many samples. Returns the state before them."""
        events = self._events()
        while samples > 0 or events[-1]["kind"] != "step":
            samples -= len(events.pop().get("samples", ()))
        self._record.write_text("".join(json.dumps(event) + "\n" for event in events))
        return events[-1]["state"]

    def _events(self):
        # What follows the last newline is still being written.
        return [json.loads(line) for line in self._record.read_text().split("\n")[:-1]]

    def _write(self, kind, epoch, **fields):
        with self._record.open("a") as record:
            record.write(json.dumps({"kind": kind, "epoch": epoch, "t": time.time(), **fields}) + "\n")

    def _train(self, epochs, state, after_step, dataset_options):
        logging.getLogger("reshuffle").setLevel(logging.ERROR)  # or each reports every long wait
        dataset = Dataset(self._socket, tail="uneven", transform=key_and_digest, **dataset_options)
        loader = DataLoader(
            dataset, BATCH_SAMPLES, num_workers=LOADER_PROCESSES, persistent_workers=True, collate_fn=list
        )
        if state:
            dataset.load_state_dict(state)
        for epoch in epochs:
            self._write("ask", epoch)
            dataset.set_epoch(epoch)
            self._write("got", epoch)
            consumed, waiting_since = 0, time.monotonic()
            # Steps end by the clock, so that neither the record nor a late wake-up makes training longer.
            step_ends_at = waiting_since
            for samples in loader:
                blocked_s = time.monotonic() - waiting_since
                step_ends_at += blocked_s + self.sample_s * len(samples)
                time.sleep(max(step_ends_at - time.monotonic(), 0))
                consumed += len(samples)
                state = dataset.state_dict(consumed)
                self._write("step", epoch, samples=samples, blocked_s=blocked_s, state=state)
                if after_step:
                    after_step(dataset, state)
                waiting_since = time.monotonic()
