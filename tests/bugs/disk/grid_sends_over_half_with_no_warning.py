"""With a few large samples, `grid` sends three times what `plan` says, and well over half, and nothing
warns of it.

Promise: 5. It "holds under `grid` if the job reads its whole corpus and has two slices of spare disk", and
"if your samples or disks rule that out, `plan`, `up` and `run` tell you" (docs/promises.md). `plan`'s
"bytes are within about 2%" (docs/planning.md).

Seen: 16 workers, 32 readers, the default spare and disk, no fault. Of 4,000 samples six have 3 MB, which
is less than the spare, and the others 2 kB. `plan` says 0.23 of uncoded delivery, and neither it nor `up`
warns. The mean epoch costs about 0.68. Log-normal sizes are off too: with 32 workers and 4,000 samples, by
33% at sigma 2 and by 70% at sigma 2.5.

Cause: the forecast of a job with readers adds up bands. `Room::new` (crates/forecast/src/readers/room.rs)
takes all disks together, and assumes that the default budget holds the layout. A worker that is dealt two
large records cannot keep them, and fetches plain. `readers::caveat` (advice.rs) goes by that forecast
alone, and has no `UnevenSamples` case as `ring` has.

Control: the same bytes in samples of one size.
"""

import json
import os

from _job import CONTROL, Job, command, main


def case(root):
    (root / "corpus").mkdir()
    for number in range(4000):
        size = 6500 if CONTROL else 3_000_000 if number < 6 else 2000
        (root / "corpus" / f"{number}.bin").write_bytes(os.urandom(size))
    flags = ["--corpus", root / "corpus", "--format", "files", "--readers", 32]
    plan = json.loads(command("plan", "--workers", 16, *flags, "--json").stdout)
    job = Job(root / "run", 16, *flags)
    for epoch in range(13):
        job.train(epoch)
    later = job.status()["epochs"][1:]
    costs = [it["link_bytes"] / it["uncoded_bytes"] for it in later]
    of_plan = sum(it["link_bytes"] for it in later) / len(later) / plan["link_bytes"]
    is_warned = bool(plan["caveat"]) and "half" in job.said()
    seen = (
        f"{sum(cost > 0.5 for cost in costs)} of {len(costs)} epochs cost over half (mean {sum(costs) / len(costs):.2f}, "
        f"worst {max(costs):.2f}), which is {of_plan:.2f} times the plan; warned: {is_warned}"
    )
    return (max(costs) <= 0.5 or is_warned) and of_plan < 1.25, seen


main(case)
