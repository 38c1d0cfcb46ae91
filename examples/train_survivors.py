"""Training that outlives a machine with no restart: the survivors make a new process group, and go on.

Run one process on each machine, in a job with --readers. docs/survivors.md has the commands.
The lines that reshuffle needs are marked.
"""

import argparse
import itertools
import os
import sys
import time
from datetime import timedelta
from pathlib import Path

import torch.distributed as dist
from common import accuracy, decode, make_model, make_optimizer
from torch import nn
from torch.utils.data import DataLoader

import reshuffle.torch

GLOBAL_BATCH = 48
# A collective call or an epoch's start that takes longer than this is taken for a lost machine.
TIMEOUT_S = 60
# The survivors all notice a loss within this time of each other.
ROLL_CALL_S = 2


def call_the_roll(store, launch_rank, last_group):
    """The ranks that have answered in time. The first to close the roll decides for all."""
    store.append("present", f"{launch_rank} ")
    time.sleep(ROLL_CALL_S)
    group = sorted(map(int, store.compare_set("closed", "", store.get("present").decode()).split()))
    if launch_rank not in group or 2 * len(group) <= len(last_group):
        sys.exit(f"rank {launch_rank} is not among a majority of survivors: those are {group}")
    return group


def make_loader(state):
    """A dataset belongs to one process group, so each group needs a new one."""
    dataset = reshuffle.torch.Dataset(tail="drop", transform=decode, elastic=True, timeout=TIMEOUT_S)
    sampler = dataset.batch_sampler(GLOBAL_BATCH)  # reshuffle
    loader = reshuffle.torch.EpochLoader(DataLoader(dataset, batch_sampler=sampler))  # reshuffle
    if state:
        loader.load_state_dict(state)  # reshuffle
    loader.commit(0)  # reshuffle
    return loader


class Trainer:
    """The weights change only together with the loader's commit, so they always match its position."""

    def __init__(self):
        self.model, self.loader, self.steps = make_model(), None, 0
        self.optimizer = make_optimizer(self.model)

    def agree(self):
        """The last step may have ended on only some ranks, so all take the state of the first."""
        data_state = self.loader.state_dict() if self.loader else None  # reshuffle
        state = [self.model.state_dict(), self.optimizer.state_dict(), data_state, self.steps]
        dist.broadcast_object_list(state)
        self.loader, self.steps = make_loader(state[2]), state[3]
        self.model.load_state_dict(state[0])
        self.optimizer.load_state_dict(state[1])

    def train(self, epochs, step_s):
        for epoch in range(self.loader.next_epoch, epochs):
            self.loader.set_epoch(epoch)  # reshuffle
            for n, (images, labels) in enumerate(self.loader, 1):
                self.optimizer.zero_grad()
                loss = nn.functional.cross_entropy(self.model(images), labels, reduction="sum") / GLOBAL_BATCH
                loss.backward()
                for tensor in [loss := loss.detach(), *(it.grad for it in self.model.parameters())]:
                    dist.all_reduce(tensor)
                self.optimizer.step()
                self.loader.commit(n)  # reshuffle
                self.steps += 1
                if dist.get_rank() == 0:
                    print(f"step {self.steps}: loss {loss:.5f} on {dist.get_world_size()} ranks", flush=True)
                time.sleep(step_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("digits", type=Path, help="the folder that examples/digits.py wrote")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--step-s", type=float, default=0, help="slows each step, to leave time for a kill")
    options = parser.parse_args()
    launch_rank, group = int(os.environ["RANK"]), list(range(int(os.environ["WORLD_SIZE"])))
    store = dist.TCPStore(
        os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"]), len(group), launch_rank == 0
    )

    trainer = Trainer()
    for generation in itertools.count():
        own_store = dist.PrefixStore(f"generation {generation}", store)
        if generation:
            group = call_the_roll(own_store, launch_rank, group)
        rank, timeout = group.index(launch_rank), timedelta(seconds=TIMEOUT_S)
        dist.init_process_group("gloo", store=own_store, rank=rank, world_size=len(group), timeout=timeout)
        try:
            trainer.agree()
            trainer.train(options.epochs, options.step_s)
            dist.barrier()
            break
        except (RuntimeError, reshuffle.Timeout) as error:
            if generation >= int(os.environ["WORLD_SIZE"]):
                raise  # more failures than machines: something else is wrong
            print(f"rank {launch_rank} makes a new process group, after: {error}", file=sys.stderr)
        finally:
            dist.destroy_process_group()
    if rank == 0:
        print(f"accuracy {accuracy(trainer.model, options.digits):.3f}")


if __name__ == "__main__":
    main()
