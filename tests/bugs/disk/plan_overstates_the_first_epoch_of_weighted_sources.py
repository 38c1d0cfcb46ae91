"""With a `--repeat` over 1, `plan` says that the first epoch costs over a quarter more than it does.

Promise: "Bytes are within about 2% of a real run's" (docs/planning.md).

Seen: 16 workers, two sources at the weights of docs/recipes.md, samples of 4 kB, a spare of 0.5 and
default disks. The first epoch sends 0.79 of what `plan` says.

Cause: `Bands::stream` (crates/forecast/src/readers/stream.rs) counts the packets of every tick. In a real
job, workers skip the blocks of a band's second and third ticks whose samples its fill has brought already.

Control: the same sources at a weight of 1.
"""

import json

from _job import CONTROL, Job, command, main, wait_for


def case(root):
    flags = [
        "--source",
        "a=synthetic:samples=6000,size=4000",
        "--source",
        "b=synthetic:samples=3000,size=4000,seed=1",
    ]
    flags += ["--readers", 64, "--spare", 0.5, *["--repeat", "a=0.3", "--repeat", "b=2.5"] * (not CONTROL)]
    planned = json.loads(command("plan", "--workers", 16, *flags, "--json").stdout)["first_epoch"][
        "link_bytes"
    ]
    job = Job(root / "run", 16, *flags)
    job.train(0)
    sent = wait_for(lambda: job.status()["epochs"], 30, "the first epoch in status")[0]["link_bytes"]
    return abs(sent / planned - 1) < 0.05, f"the first epoch sent {sent} bytes, and plan said {planned}"


main(case)
