"""`corpus add` adds a file of the job's a second time if it has been gzipped or renamed since.

Promise: B1 (no sample duplicated); S87 (`add` takes a source's new files); S6 and C104 (a file that goes
missing or changes is named, and the change never reaches a trainer).

Seen: `gzip day1.jsonl`, a new day2.jsonl, and `add`. It exits with 0 and no warning, and later epochs have
day1's rows twice. With `--rotate`: now.jsonl is renamed old.jsonl, and a new now.jsonl is written. The old
rows come twice, and the new ones never. The next launch is then refused for the missing or changed file.
With `gzip -k`, `add` does refuse.

Cause: `index_new_files` (crates/corpus/src/index/recover.rs) takes only the paths from the earlier
manifests. It never asks whether those files are still there and the same, nor compares the new files'
hashes with theirs. The sender serves the old rows from its staged copy, so nothing else notices.

Control: the old file is left alone.
"""

from _adding import *  # noqa: F403

import reshuffle

enter()  # noqa: F405
if "--rotate" in sys.argv and not CONTROL:  # noqa: F405
    first, second, change = "now", "now", "mv data/now.jsonl data/old.jsonl"
else:
    first, second, change = "day1", "day2", "true" if CONTROL else "gzip data/day1.jsonl"  # noqa: F405
Path(f"data/{first}.jsonl").write_bytes(rows(range(8)))  # noqa: F405
Path(f"new/{second}.jsonl").write_bytes(rows(range(8, 16)))  # noqa: F405
code, said, samples = add_and_read(line=f"{change} && cp new/* data && {ADD} web=data")  # noqa: F405
ids = [reshuffle.row(it)["id"] for it in samples.values()]
is_right = sorted(ids) == list(range(8 if code else 16))
finish(  # noqa: F405
    int(not is_right),
    f"add exited with {code} ({said}); {len(ids)} rows, {len(set(ids))} distinct, of 16 in the files",
)
