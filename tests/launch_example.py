"""Starts the ranks of an example as torchrun would, and records them: launch_example.py NAME RECORD ARGUMENTS

Importing a framework takes longer than the training, so this imports it once and forks the ranks. Each line
of input is a launch, {"sockets": one a machine, "ranks": on each, "port": P, "crash_after": steps,
"crash_in_save": number}, and is answered with a line of exit codes.
"""

import importlib
import itertools
import json
import multiprocessing
import os
import sys
from pathlib import Path

import torch

from training_record import start_recording


def crash_in_a_save(number):
    """Leaves the optimizer's file of that checkpoint empty."""
    saves, save = itertools.count(1), torch.save

    def save_or_crash(state, path, *options, **more):
        if Path(path).stem == "optimizer" and next(saves) == number:
            Path(path).write_bytes(b"")
            os._exit(1)
        save(state, path, *options, **more)

    torch.save = save_or_crash


def run_rank(example, record, rank, sockets, ranks, port, crash_after, crash_in_save):
    machine, local_rank = divmod(rank, ranks)
    variables = {
        "RESHUFFLE_SOCKET": sockets[machine],
        "MASTER_ADDR": "127.0.0.1",
        "MASTER_PORT": port,
        "RANK": rank,
        "WORLD_SIZE": len(sockets) * ranks,
        "LOCAL_RANK": local_rank,
        "LOCAL_WORLD_SIZE": ranks,
        "GROUP_RANK": machine,
        "GROUP_WORLD_SIZE": len(sockets),
        "TORCHELASTIC_RUN_ID": "test",
    }
    os.environ.update({name: str(value) for name, value in variables.items()})
    start_recording(record, crash_after)
    if crash_in_save:
        crash_in_a_save(crash_in_save)
    example.main()


def main():
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    name, record, *sys.argv[1:] = sys.argv[1:]
    sys.path.insert(0, str(Path(__file__).parent.parent / "examples"))
    example, context = importlib.import_module(name), multiprocessing.get_context("fork")
    for launch in map(json.loads, sys.stdin):
        processes = [
            context.Process(target=run_rank, args=(example, record, rank), kwargs=launch)
            for rank in range(len(launch["sockets"]) * launch["ranks"])
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        print(json.dumps([process.exitcode for process in processes]), file=answers, flush=True)


if __name__ == "__main__":
    main()
