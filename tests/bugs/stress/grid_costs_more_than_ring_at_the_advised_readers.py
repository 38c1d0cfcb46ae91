"""With uneven sample sizes, the grid sends more than `ring` at the number of readers that `plan`
recommends.

Promise: docs/grid.md: "with the same disks it sends fewer bytes than `ring`", given 120 samples for each
reader. Its only exceptions are a spare under 0.25, and "some jobs with few workers". CHANGELOG.md: "Fewer
bytes on the link".

Seen: 200 workers, 200,000 samples of sigma 1, a spare of 2. The advised readers cost 10% more than `ring`,
and 16% more than one reader a worker would. These are `plan`'s figures, which real jobs match. It does
mention that `ring` is cheaper.

Cause: crates/plan/src/grid/choice.rs, Rows::choose_shapes. A band is several whole rows in the order of
size, and an XOR is as long as its longest sample. With 120 or so rows a band spans a wide range of sizes,
so padding costs link and disk. The advice (spec.rs, GridSpec::advised_readers) counts only samples and
workers, and not the spread of sizes.

Control: equal sizes.
"""

import json
import subprocess
import sys

JOB = [
    "--workers",
    "200",
    "--samples",
    "200000",
    "--sample-size",
    "100kB",
    "--sigma",
    "0" if "--control" in sys.argv else "1",
]


def plan(*flags):
    return json.loads(
        subprocess.run(
            ["reshuffle", "plan", *JOB, *map(str, flags), "--json"],
            capture_output=True,
            check=True,
            timeout=100,
        ).stdout
    )


try:
    ring, fewest = plan(), plan("--readers", 200)
    advised = plan("--readers", readers := fewest["advised_readers"])
except (subprocess.SubprocessError, OSError, KeyError, ValueError) as error:
    print(f"could not judge: {error!r}")
    sys.exit(2)
over_ring, over_fewest = (advised["link_bytes"] / it["link_bytes"] for it in (ring, fewest))
print(
    f"the advised {readers} readers cost {over_ring:.3f} x ring's bytes, and {over_fewest:.3f} x those of 200 readers"
)
sys.exit(int(over_ring > 1))
