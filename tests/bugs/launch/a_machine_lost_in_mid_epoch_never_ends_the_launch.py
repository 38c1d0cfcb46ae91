"""If a machine loses power in the middle of an epoch of DDP, `run` does not exit at --launch-timeout or
--evict-after.

Promise: "the lost machine does not return: ... exits with 2. A launch that never evicts exits as soon as
`--launch-timeout` or `--evict-after` has passed" (docs/run.md). The failure table of docs/promises.md says
the same.

Seen: two machines under torchrun, with `--evict-after 10s --launch-timeout 15s`. b loses power between two
steps. A minute later `run` on a still holds the machine and has printed nothing, though `status` has long
called w1 silent. Only the process group's own timeout is left to end it, which is 30 minutes under Gloo.

Cause: `Stalls::why_trainers_wait` (launch/src/stall.rs) gives no reason unless some trainer waits in a
call of ours. Ranks that wait for the lost one in a collective never do.

Control: b loses power while the ranks evaluate, so that a's next call is `set_epoch`. `run` exits with 2.
"""

import time
from pathlib import Path

from _rig import CONTROL, main, until, within

TRAIN = """
import time, torch, torch.distributed as dist, reshuffle.torch
dist.init_process_group("gloo")
dataset = reshuffle.torch.Dataset(tail="pad", transform=lambda key, sample: len(sample))
for epoch in range(100):
    dataset.set_epoch(epoch)
    for batch in torch.utils.data.DataLoader(dataset, 2):
        dist.all_reduce(batch)
        print("reading", flush=True)
        time.sleep(0.3)
    print("evaluating", flush=True)
    time.sleep(5)
"""


def scenario(site):
    site.corpus()
    site.name_the_hosts("ab")
    Path("train.py").write_text(TRAIN)
    line = "reshuffle run --job j --corpus corpus --launch-timeout 15s --evict-after 10s -- torchrun --nnodes 2 --master-addr a"
    a, b = (
        site.start(m, f"{line} --node-rank {r} train.py", GLOO_SOCKET_IFNAME="eth0")
        for r, m in enumerate("ab")
    )
    until("training", lambda: a.lines("evaluating") if CONTROL else len(a.lines("reading")) >= 3, 200)
    site.cut("b")
    b.kill()
    lost_at = time.monotonic()
    if within(60, a.has_ended):
        return (
            False,
            f"`run` exited with {a.code()}, {time.monotonic() - lost_at:.0f} s after b had lost power",
        )
    return (
        True,
        f"`run` still runs 60 s after b lost power; the job waits for {site.status('a')['next']['waiting_for']}",
    )


main(scenario)
