"""docs/promises.md, promise 5: every later epoch "costs at most half of uncoded delivery", or else "`plan`
and `up` say so".

With one row in six an image that does not compress, and the others a little shorter and padded, every fourth
epoch costs over 0.7, unwarned.

Cause: lanes hold equal bytes before compression (crates/plan/src/ring/lanes.rs:57), so one phase holds nearly
all the stored bytes. The warning sorts the stored sizes again (crates/forecast/src/caveat.rs:152), and so
forecasts another job.
"""

import json
import random

from _rig import CONTROL, command, main


def case(root):
    import pyarrow as pa
    import pyarrow.parquet as pq

    rng = random.Random(2)

    def light():
        return rng.randbytes(200) + bytes(0 if CONTROL else 7800)

    rows = [rng.randbytes(9000) if number % 6 == 0 else light() for number in range(12_000)]
    pq.write_table(pa.table({"data": rows}), root / "rows.parquet", compression="zstd")
    done = command("bench", "--corpus", root / "rows.parquet", "--workers", 8, "--epochs", 10, "--json")
    costs = [
        round(epoch["link_bytes"] / epoch["uncoded_bytes"], 2)
        for epoch in json.loads(done.stdout)["epochs"][1:]
    ]
    is_warned = "half of uncoded" in done.stderr
    return max(
        costs
    ) <= 0.5 or is_warned, f"epochs cost {costs} of uncoded, with {'a' if is_warned else 'no'} warning"


main(case)
