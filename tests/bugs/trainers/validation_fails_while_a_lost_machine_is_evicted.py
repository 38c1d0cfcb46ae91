"""docs/resuming.md: after losing a machine, change the membership "by --evict-after; set_epoch waits for
that"; docs/validation.md: "Read it whenever you like".

Elastic torchrun may restart the survivors' trainers before the lost worker is evicted. The training dataset
waits, but making a ValidationLoader (as Lightning does before its first batch) raises MembershipMismatch
after 5 s, and so uses up a restart.

Cause: torch/_validation.py:69 and :138 do not wait for the membership;
crates/node/src/worker/trainers/validation.rs:31 gives it 5 s.
"""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import _rig

HELD_OUT = 12


def restart(sockets, lost_pid):
    import torch.distributed as dist
    from torch.utils.data import DataLoader

    import reshuffle.torch

    dist.init_process_group("gloo")
    if dist.get_rank() == 0:
        os.kill(lost_pid, signal.SIGKILL)
    dist.barrier()
    socket = _rig.own_socket(sockets)
    training = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode, elastic=True)
    if _rig.CONTROL:
        training.set_epoch(1)
    try:
        split = reshuffle.torch.ValidationDataset(socket, transform=_rig.decode)
        validation = reshuffle.torch.ValidationLoader(DataLoader(split, 4))
        training.set_epoch(1)
        return [x for batch in validation for x in batch["x"].tolist()]
    except reshuffle.MembershipMismatch as error:
        return str(error)


def main():
    import reshuffle

    with _rig.job(30, workers=3, held_out=HELD_OUT, flags=["--evict-after", "20s"]) as sockets:
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(lambda socket: reshuffle.connect(socket).epoch(0, 60), sockets))
        lost = next(
            node for node in json.loads(Path("run/cluster.json").read_text())["nodes"] if node["name"] == "w2"
        )
        ranks = _rig.on_ranks(2, restart, sockets[:2], lost["pid"])
    if isinstance(ranks[0], str):
        return f"the survivors' trainers died of MembershipMismatch: {ranks[0]}"
    return _rig.judge(ranks[0] + ranks[1], HELD_OUT)


_rig.run(main)
