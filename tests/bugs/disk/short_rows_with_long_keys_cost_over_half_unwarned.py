"""With short rows under a long path, `ring` sends over half, and at times more than uncoded delivery.
Nothing warns of it.

Promise: 5. "After the first epoch, `ring` sends at most half of what plain delivery would, given two
slices of spare disk and no failures. If your samples or disks rule that out, `plan`, `up` and `run` tell
you" (docs/promises.md). The known limit is rows under about 18 bytes (docs/known-issues.md).

Seen: 8 workers, every setting at its default, no fault. 120,000 rows of about 60 bytes, with keys of 85
bytes. `plan` says 0.34 of uncoded delivery. About three epochs from epoch 3 on cost 0.6 to 1.3, mostly in
plain fetches. With rows of 150 bytes they cost up to 0.6, and 0.67 under `grid`.

Cause: a record with a key of about 60 bytes or more passes its allowance by some 20 bytes, and
`Reservation::side_information_limit` (crates/worker/src/cache/reservation.rs) takes that from the data
file, in steps while the index grows. The forecast behind `plan` and the warning
(crates/forecast/src/caveat.rs) gives the layout the whole budget. What the lost side information would
have decoded is fetched plain, each sample with its whole key and hash.

Control: the same rows in a file called `a.jsonl`.
"""

import json

from _job import CONTROL, Job, command, main
from _rows import LONG_PATH, train, write_rows


def case(root):
    write_rows(root / "corpus", "a.jsonl" if CONTROL else LONG_PATH, 120_000, 60)
    plan = json.loads(command("plan", "--workers", 8, "--corpus", root / "corpus", "--json").stdout)
    job = Job(root / "run", 8, "--corpus", root / "corpus")
    costs = [round(it["link_bytes"] / it["uncoded_bytes"], 2) for it in train(job, 10)]
    is_warned = bool(plan["caveat"]) and "half" in job.said()
    seen = f"epochs cost {costs} of uncoded; the plan's worst is {plan['worst_epoch']['link_bytes'] / plan['uncoded_bytes']:.2f}; warned: {is_warned}"
    return max(costs) <= 0.5 or is_warned, seen


main(case)
