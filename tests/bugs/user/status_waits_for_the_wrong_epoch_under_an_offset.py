"""Under --epoch-offset, `status` says that trainers must ask for another epoch than the one that comes
next.

Promise: docs/monitoring.md: `status` shows what the job waits for. docs/recipes.md: with --epoch-offset T,
trainers count epochs from 0, and "epoch t" has the slices of T + t.

Seen: with --epoch-offset 30, after epochs 0 and 1, `status` shows "epoch 1" and "of epoch 2 sent", and
then "waiting for w0, w1 to ask for epoch 32". A trainer that did so would jump over 30 epochs.

Cause: crates/master/src/director/status.rs, where the reasons for a wait are listed, formats
`self.state.coming()` in the nodes' numbering. The offset is taken off the status's numbers, but not off
this text.

Control: the job has no --epoch-offset.
"""

import re

from _rig import CONTROL, judge, reach, succeed, until, write_jsonl


def case(site):
    write_jsonl("web/a.jsonl", 120)
    flags = "--job lm --source web=web --readers 6 --order-seed 1" + " --epoch-offset 30" * (not CONTROL)
    launch = site.launch("ab", flags, "_read.py", 0, 1, "go", 2)
    reach(launch, "go")
    found = until(
        lambda: re.search(r"waiting for .* to ask for epoch (\d+)", site.cli("status a/disk")[1]),
        20,
        "status",
    )
    succeed(launch, "go")
    return found[1] != "2", f"after epoch 1, status says: {found[0]}"


judge(case)
