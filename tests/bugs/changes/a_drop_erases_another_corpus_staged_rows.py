"""A drop erases staged rows of another corpus under the same `--staging`, if its shards have the same
names and sizes. That job must stage them again.

Cause: `contents::id_of` knows a copy by its path and size alone. Control: the other corpus's rows are
longer.
"""

from _rig import *  # noqa: F403

begin()  # noqa: F405
for folder, word in [("a", "a"), ("b", "bb" if CONTROL else "b")]:  # noqa: F405
    write(  # noqa: F405
        {
            f"{folder}/s.jsonl": "".join(
                json.dumps({"text": f"{word} row {it:06}"}) + "\n"
                for it in range(100)  # noqa: F405
            ).encode()
        }
    )
other, trainers = up("B", "--corpus b --staging st --readers 1")  # noqa: F405
keys(trainers, 0)  # noqa: F405
stop(*trainers, other)  # noqa: F405
assert holders("st", b"b row 000000")  # noqa: F405
job, trainers = up("A", "--corpus a --staging st --readers 1")  # noqa: F405
keys(trainers, 0)  # noqa: F405
drop("A", "s.jsonl#0", more="--on-disks-only")  # noqa: F405
for epoch in (1, 2, 3):
    keys(trainers, epoch)  # noqa: F405
left = holders("st", b"b row 000000")  # noqa: F405
finish(not left, f"the other corpus's first row is in {len(left)} staged files")  # noqa: F405
