"""`plan` overstates a large job with a fractional `--repeat` and no spare by about 10%.

Cause: the job is too large for its disks to be followed, and `share_that_moves` knows only roughly what they hold
already. See journal/bugs/forecasts/plan-overstated-rounds-and-repeats.md. Control: no repeats.
"""

import json

from _job import CONTROL, Job, command, main


def case(root):
    flags = ["--source=a=synthetic:samples=104000,size=1000", "--readers=8", "--spare=0", "--transport=relay"]
    flags += [] if CONTROL else ["--repeat=a=1.2"]
    planned = json.loads(command("plan", "--workers", 8, *flags, "--json").stdout)["link_bytes"]
    job = Job(root / "run", 8, *flags)
    for epoch in range(6):
        job.train(epoch)
    sent = [it["link_bytes"] for it in job.status()["epochs"][1:]]
    ratio = planned * len(sent) / sum(sent)
    return abs(ratio - 1) < 0.05, f"plan says {ratio:.2f} times what was sent"


main(case)
