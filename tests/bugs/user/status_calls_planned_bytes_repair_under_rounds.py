"""With --rounds between peers, `status` counts nearly every byte of a job with no fault as repair.

Promise: docs/peers.md: `repair_bytes` is what senders send when a peer fails, and "If repair_bytes is near
a slice or more in every epoch, some worker is slow or cannot be dialled. ... Check its port, its firewall
and --interface."

Seen: the flags of docs/grid.md (--rounds 8 --spare 0.25) on two healthy machines. The link's bytes are
what `plan` forecasts, but `status` calls 87% of epoch 0 repair, and over 99% of each later epoch, which is
more than a slice.

Cause: inferred from the figures. Between peers only an epoch's first round is streamed. Workers ask a
sender for all else that no peer holds, as planned, and whatever a sender gives on request is counted as
repair.

Control: --transport relay, where the same job shows next to no repair.
"""

import json
import os
from pathlib import Path

from _rig import CONTROL, judge, must, succeed


def case(site):
    Path("images").mkdir()
    for number in range(1200):
        Path(f"images/{number}.jpg").write_bytes(b"image" + os.urandom(10_000))
    flags = "--job big --corpus images --readers 8 --rounds 8 --spare 0.25" + " --transport relay" * CONTROL
    succeed(site.launch("ab", flags, "_read.py", 0, 1, 2, 3))
    epochs = json.loads(must(site, "status a/disk --json"))["epochs"][:3]
    shares = [it["repair_bytes"] / it["link_bytes"] for it in epochs]
    return max(shares) > 0.5, "with no fault, repair is " + ", ".join(
        f"{it:.0%}" for it in shares
    ) + " of epochs 0 to 2"


judge(case)
