"""With readers, few workers and a small spare, `plan` forecasts up to half as many bytes again as the job
sends.

Promise: docs/planning.md: "Bytes are within about 2% of a real run's." Its exception for a spare under 0.1
is only for peers, and that of docs/grid.md only for a small --disk.

Seen: 3 workers, 24 readers, relay. With --spare 0, `plan` says 1.01 passes an epoch and warns of "up to
1.52 of uncoded delivery". The job sends 0.68 passes. With --spare 0.25 the forecast is 12% over; with 8
workers, 14% and 5%.

Cause: probably crates/forecast/src/readers/mod.rs. Its figure is the same for 3 workers as for 8, so it
seems to count samples that move between two readers of one worker, which the job does not send.

Control: --spare 2 on 8 workers.
"""

import json
import subprocess

from _rig import CONTROL, judge, must, succeed


def case(site):
    machines = "abcdefgh" if CONTROL else "abc"
    flags = f"--corpus synthetic:samples=5760,size=5000 --readers 24 --transport relay --spare {2 if CONTROL else 0}"
    plan = subprocess.run(
        f"reshuffle plan {flags} --workers {len(machines)} --json".split(), capture_output=True
    )
    forecast = json.loads(plan.stdout)["link_bytes"]
    succeed(site.launch(machines, f"--job small {flags}", "_read.py", *range(6)))
    epochs = json.loads(must(site, "status a/disk --json"))["epochs"][1:]
    sent = sum(it["link_bytes"] for it in epochs) // len(epochs)
    return abs(forecast / sent - 1) > 0.1, f"plan says {forecast} bytes an epoch, and the job sent {sent}"


judge(case)
