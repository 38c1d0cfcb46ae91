"""A shard that its writer had only just opened at one `corpus add` is never added, and later adds exit
with 0.

Promise: S87 (`add` takes a source's new files); B1 (no sample lost); S6 (a changed file is named).

Seen: b.jsonl is finished, and c.jsonl is still empty, as `add` runs. Once c.jsonl is whole, `add` exits
with 0: "has no file that is new to the job". Its rows are in no epoch, and a later launch is accepted too,
with the same samples.

Cause: `index_new_files` (crates/corpus/src/index/recover.rs) puts all paths of the earlier manifests into
`left_out`, also those `without_samples`, and does not compare their sizes. Rows appended to any earlier
file pass in silence too.

Control: c.jsonl does not exist at the first `add`.
"""

from _adding import *  # noqa: F403

import reshuffle

enter()  # noqa: F405
for number, name in enumerate(["data/a", "new/b", "new/c"]):
    Path(f"{name}.jsonl").write_bytes(rows(range(8 * number, 8 * number + 8)))  # noqa: F405
opened = "true" if CONTROL else "touch data/c.jsonl"  # noqa: F405
line = f"cp new/b.jsonl data; {opened}; {ADD} web=data; cp new/c.jsonl data; {ADD} web=data"  # noqa: F405
code, said, samples = add_and_read(line=line)  # noqa: F405
ids = sorted(reshuffle.row(it)["id"] for it in samples.values())
finish(  # noqa: F405
    int(code == 0 and ids != list(range(24))),
    f"the last add exited with {code} ({said}); {len(ids)} of 24 rows",
)
