"""A trainer that writes down what it asks for and what it receives, as JSON lines.

    python trainer.py SOCKET RECORD --epochs 20

Needs only the `reshuffle` package. It may be killed at any moment and started again on the same record.
"""

import argparse
import contextlib
import hashlib
import json
import os
import threading
import time
from pathlib import Path

import reshuffle

# How often a waiting trainer checks whether the job has moved on. Its request stands after the timeout.
ASK_TIMEOUT_S = 0.5


def digest(sample):
    return hashlib.sha256(sample).hexdigest()[:32]


class Record:
    """A file of JSON lines. Each is durable when `write` returns, so a power cut cannot hide a request."""

    def __init__(self, path):
        self.path = Path(path)
        self._lock = threading.Lock()
        with self.path.open("a") as file:
            file.write("\n")  # ends a line that a crash tore

    def write(self, kind, **fields):
        line = json.dumps({"kind": kind, "t": time.time(), **fields})
        with self._lock, self.path.open("a") as file:
            file.write(line + "\n")
            file.flush()
            os.fdatasync(file.fileno())


def listing(part):
    """A slice's keys, and their steps if the job has readers."""
    keys = {"keys": list(part.keys)}
    with contextlib.suppress(reshuffle.Error):
        return keys | {"steps": list(part.steps)}
    return keys


class Trainer:
    def __init__(self, socket, record, rank=0, ranks=1, discard=False, early_start=False):
        self.worker = reshuffle.connect(socket, local_rank=rank, local_ranks=ranks, timeout=None)
        self.record, self._discard, self.early_start = record, discard, early_start
        self.name = self.worker.name()
        self._identity = {"worker": self.name, "rank": rank, "ranks": ranks}
        self._part = None

    def record_event(self, kind, **fields):
        self.record.write(kind, **self._identity, **fields)

    def receive(self, epoch, timeout=None):
        """Asks for the epoch, and returns its slice unread.

        After an early start the keys come only with the samples. Each is then read and recorded as it comes.
        """
        self.record_event("ask", epoch=epoch, timeout_s=timeout)
        part = self.worker.epoch(epoch, timeout, early_start=self.early_start, progress=False)
        release, got_at = {"epoch": part.epoch, "members": part.members}, time.time()
        for position in range(len(part) if self.early_start else 0):
            began = time.time()
            sample = {"key": part.keys[position], "hash": digest(part[position])}
            self.record_event("early read", **release, **sample, position=position, of=len(part), began=began)
        self.record_event(
            "got", t=got_at, **release, asked=epoch, samples=part.corpus_samples, **listing(part)
        )
        return part

    def train(self, epoch, seconds=0.0, timeout=None):
        """Asks for the epoch, reads all of its slice over `seconds`, and returns it."""
        part = self.receive(epoch, timeout)
        release = {"epoch": part.epoch, "members": part.members}
        self._try_stale_handle(epoch)
        self._part, hashes = part, []
        try:
            for position, sample in enumerate(part):
                hashes.append(digest(sample))
                if self._discard:
                    part.discard(position)
                time.sleep(seconds / len(part))
        except reshuffle.Error as error:
            self.record_event("read", **release, hashes=hashes, stopped_by=type(error).__name__)
            raise
        self.record_event("read", **release, hashes=hashes)
        return part

    def validate(self):
        """Reads the worker's part of the validation split, under the membership of the slice read last."""
        release = {"epoch": self._part.epoch, "members": self._part.members}
        try:
            part = self.worker.validation(members=self._part.members)
            hashes = list(map(digest, part))
        except reshuffle.Error as error:
            self.record_event("validation error", **release, error=type(error).__name__, message=str(error))
        else:
            self.record_event("validated", **release, keys=list(part.keys), hashes=hashes)

    def discard_slice(self):
        """Discards all of the slice that it read last."""
        self._part.discard(range(len(self._part)))

    def go_back(self, epoch, start, timeout=None):
        """Asks for the epoch again, as after a restart, and reads and discards from that position on."""
        part, samples = self.worker.epoch(epoch, timeout, progress=False), []
        for position in range(start, len(part)):
            samples.append((part.keys[position], hashlib.sha256(part[position]).hexdigest()[:32]))
            part.discard(position)
        self.record_event("read again", epoch=part.epoch, members=part.members, start=start, samples=samples)

    def try_to_train(self, epoch, seconds=0.0, timeout=None):
        """Returns whether it read the slice, and records the error if not."""
        try:
            self.train(epoch, seconds, timeout)
        except reshuffle.Error as error:
            self.record_event("error", epoch=epoch, error=type(error).__name__, message=str(error))
            return False
        return True

    def ask_without_waiting(self, epoch):
        """Makes a request, which stands. If the slice is there at once, it is not read."""
        self.record_event("ask", epoch=epoch, timeout_s=0)
        with contextlib.suppress(reshuffle.Timeout):
            self.worker.epoch(epoch, 0, progress=False)

    def record_last_epoch(self):
        """Records which epoch the worker takes for the last one released."""
        job = self.worker.job()
        self.record_event("told", epoch=job and job.epoch)

    def follow_job(self, first, last, seconds, validates=False):
        """Takes part in every epoch up to `last` that this worker is a member of."""
        done = None
        while True:
            job = self.worker.job()
            if job and job.has_slice and job.epoch != done:
                epoch = job.epoch  # after a restart or a timeout
            elif job and job.epoch is not None and job.epoch >= last:
                return
            elif job and self.name in job.members:
                epoch = first if job.epoch is None else job.epoch + 1
            else:
                time.sleep(0.05)
                continue
            if self.try_to_train(epoch, seconds, ASK_TIMEOUT_S):
                done = epoch
                if validates:
                    self.validate()

    def _try_stale_handle(self, epoch):
        """Records it if the last epoch's slice can still be read, which it must not be."""
        if self._part and self._part.epoch != epoch:
            try:
                self._part[0]
            except reshuffle.SliceExpired:
                return
            self.record_event("stale read", epoch=self._part.epoch)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("socket")
    parser.add_argument("record", help="the file to append to; one for each trainer")
    parser.add_argument("--epochs", type=int, default=2**32, help="how many [default: until killed]")
    parser.add_argument("--first", type=int, default=0, help="the epoch to start the job at")
    parser.add_argument("--train-s", type=float, default=0.0, help="spreads an epoch's reads over this long")
    parser.add_argument("--rank", type=int, default=0)
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--discard", action="store_true", help="discard each sample once it is read")
    parser.add_argument("--early-start", action="store_true", help="begin before the slice is whole")
    parser.add_argument("--validate", action="store_true", help="read the validation part after each epoch")
    args = parser.parse_args()
    trainer = Trainer(args.socket, Record(args.record), args.rank, args.ranks, args.discard, args.early_start)
    trainer.follow_job(args.first, args.first + args.epochs - 1, args.train_s, args.validate)


if __name__ == "__main__":
    main()
