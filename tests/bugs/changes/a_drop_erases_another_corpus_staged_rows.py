"""A drop erases staged rows of another corpus under the same `--staging`, if its shards have the same
names and sizes. That job must stage them again.

Cause: `contents::id_of` knows a copy by its path and size alone. Control: the other corpus's rows are
longer.
"""

import json

from _rig import CONTROL, begin, drop, finish, holders, keys, stop, up, write

begin()
for folder, word in [("a", "a"), ("b", "bb" if CONTROL else "b")]:
    write(
        {
            f"{folder}/s.jsonl": "".join(
                json.dumps({"text": f"{word} row {it:06}"}) + "\n" for it in range(100)
            ).encode()
        }
    )
other, trainers = up("B", "--corpus b --staging st --readers 1")
keys(trainers, 0)
stop(*trainers, other)
assert holders("st", b"b row 000000")
job, trainers = up("A", "--corpus a --staging st --readers 1")
keys(trainers, 0)
drop("A", "s.jsonl#0", more="--on-disks-only")
for epoch in (1, 2, 3):
    keys(trainers, epoch)
left = holders("st", b"b row 000000")
finish(not left, f"the other corpus's first row is in {len(left)} staged files")
