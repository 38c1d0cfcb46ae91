"""Dropped rows come back and others come twice, if you add a newer copy of the corpus in which a shard has
grown and been gzipped.

S84, and recipes.md: "refused if a file only looks like a copy". A changed shard is matched only by its
exact path. Control: it has grown but is not gzipped, and the addition is refused.
"""

import gzip

from _rig import *  # noqa: F403

begin()  # noqa: F405
write({"v1/x.jsonl": rows(0), "v1/y.jsonl": rows(4)})  # noqa: F405
job = Job("--source v1=v1")  # noqa: F405
job.read(0)
job.drop("v1/y.jsonl#0")
write({"v2/x.jsonl": rows(0)})  # noqa: F405
write({"v2/y.jsonl": rows(4, 5)} if CONTROL else {"v2/y.jsonl.gz": gzip.compress(rows(4, 5))})  # noqa: F405
job.add("v2=v2")
ids = sorted(row["id"] for _, row in job.read(1))
finish(4 in ids or len({*ids}) < len(ids), f"epoch 1 has {ids}")  # noqa: F405
