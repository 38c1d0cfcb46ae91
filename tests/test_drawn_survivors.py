"""Each seed draws a job, a way to read it, and a wait before which one of three machines is lost.

The survivors go on in the same processes, as docs/survivors.md says.
"""

import json
import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import count, islice
from pathlib import Path

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, run_group, wait_until, write_corpus
from reshuffle.torch import Dataset, EpochLoader, Stream, _store, collate_buffer
from reshuffle.torch._group import from_all_ranks
from test_bad_samples import key_unless
from test_replicas import sockets_of
from test_waits import list_as_lost

SAMPLES, EPOCHS, BATCH = 216, 2, 6
# A stream takes this many samples in all: one epoch and a part of the next.
STREAMED = 324


@dataclass
class Program:
    folder: Path
    sockets: list[str]
    way: str
    threads: int
    on_error: str
    bad: set[str]
    accumulation: int
    lost_at: int
    """How many waits the last rank comes to."""

    def reader(self, socket, state):
        transform = None if self.on_error == "raise" else partial(key_unless, self.bad)
        options = {"threads": self.threads, "on_error": self.on_error, "transform": transform}
        dataset = Dataset(socket, tail="pad", elastic=True, timeout=PATIENCE_S, **options)
        if self.way in ("raise", "skip"):
            reader = Stream(dataset, reshuffle.group(bool, BATCH, BATCH), laggards=self.way)
        else:
            by_steps = self.way == "batch_sampler"
            sizes = {"batch_sampler": dataset.batch_sampler(3 * BATCH)} if by_steps else {"batch_size": BATCH}
            reader = EpochLoader(
                DataLoader(dataset, collate_fn=list if transform else collate_buffer, **sizes)
            )
        if state:
            reader.load_state_dict(state)
        reader.commit(0)
        return reader

    def batches(self, reader, trained):
        """Yields each batch's epoch, count and mark's keys, and whether it is its pass's last."""
        if isinstance(reader, Stream):
            steps = (STREAMED - len(trained)) // (BATCH * dist.get_world_size())
            for number, (_, mark) in enumerate(islice(reader.marked(), steps), 1):
                yield 0, number, mark.keys, number == steps
            return
        for epoch in range(reader.next_epoch, EPOCHS):
            reader.set_epoch(epoch)
            for number, (batch, mark) in enumerate(reader.marked(), 1):
                assert mark.keys == (batch if isinstance(batch, list) else batch.keys)
                yield epoch, number, mark.keys, number == reader.next_pass_length()

    def train(self, socket, saved):
        reader, waiting = self.reader(socket, saved["state"]), []
        for epoch, number, keys, is_last in self.batches(reader, saved["trained"]):
            waiting += [(epoch, it) for it in keys]
            if number % self.accumulation == 0 or is_last:
                step, waiting = [it for of_rank in from_all_ranks(waiting) for it in of_rank], []
                reader.commit(number)
                if isinstance(reader, Stream):
                    reader.gather()
                saved |= {"state": reader.state_dict(), "trained": saved["trained"] + step}

    def end_at_a_wait(self):
        waits = count(1)

        def ending(call):
            def method(*arguments, **options):
                if next(waits) == self.lost_at:
                    for socket in self.sockets[:2]:
                        list_as_lost(socket, "w2")
                    (self.folder / "lost").touch()
                    os._exit(0)
                return call(*arguments, **options)

            return method

        reshuffle.Worker.epoch, _store.Board.contribute = map(
            ending, (reshuffle.Worker.epoch, _store.Board.contribute)
        )
        dist.all_gather_object = ending(dist.all_gather_object)

    def run(self, rank, socket):
        saved = {"state": None, "trained": []}
        if rank == 2:
            self.end_at_a_wait()
        with pytest.raises(RuntimeError):
            self.train(socket, saved)
        dist.destroy_process_group()
        dist.init_process_group("gloo", f"file://{self.folder}/survivors", rank=rank, world_size=2)
        self.train(socket, saved := from_all_ranks(saved)[0])
        (self.folder / f"trained{rank}").write_text(json.dumps(saved["trained"]))


@pytest.mark.parametrize("seed", range(int(os.environ.get("SURVIVOR_SEEDS", "8"))))
def test_survivors_train_on_each_good_sample_once(up, tmp_path, seed):
    rng, keys = random.Random(seed), sorted(write_corpus(tmp_path / "drawn", SAMPLES, 200))
    way, on_error = (
        ["batch_sampler", "skip", "batch_size", "raise"][seed % 4],
        rng.choice(["skip", "replace"]),
    )
    on_error = on_error if seed % 3 else "raise"
    has_readers = way == "batch_sampler" or rng.random() < 0.6
    flags = ["--readers", 6, "--rounds", rng.choice([1, 2])] * has_readers
    job, bad = up(3, *flags, corpus=tmp_path / "drawn"), set(rng.sample(keys, 5 * (on_error != "raise")))
    options = rng.choice([0, 1, 3]), on_error, bad, rng.choice([1, 3]), rng.randint(3, 14)
    print(flags, program := Program(tmp_path, sockets_of(job), way, *options))
    with ThreadPoolExecutor(1) as thread:
        ranks = thread.submit(run_group, tmp_path, program.run, program.sockets)
        wait_until(lambda: (tmp_path / "lost").exists() or ranks.done(), "a machine is lost")
        job.kill("w2")
        ranks.result()
    trained, good = json.loads((tmp_path / "trained0").read_text()), set(keys) - bad
    for epoch in range(1 if way in ("raise", "skip") else EPOCHS):
        counts = Counter(key for of, key in trained if of == epoch)
        assert counts.keys() == good
        if way in ("raise", "skip"):
            assert max(counts.values()) == 2
        else:
            assert counts.total() - len(good) <= len(bad) * (on_error == "replace")
