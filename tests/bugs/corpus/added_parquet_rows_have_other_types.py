"""Parquet files that `corpus add` brings to a source give other values than pyarrow, and than the source's
other rows.

Promise: `reshuffle.row` gives what pyarrow's `to_pylist()` does. Rows under folders such as `label=cat/`
"have that column too, as in pyarrow", and "integers that pandas made floats for a null's sake are integers
again, if another shard has them so" (docs/corpora.md). A source's new files "are selected as its earlier
ones were" (docs/recipes.md).

Seen: a source has `code=en/` and `code=001/`, whose rows have the codes "en" and "001", and integer
labels. `code=002/` is added. Its rows have the code 2, an integer, where pyarrow gives "002", and the
label 3.0 in place of 3. No warning.

Cause: `index_after` (crates/corpus/src/index/files.rs) drops the `left_out` files before
`Partitioning::of` and `SchemaCheck`. So `index_new_files` (recover.rs) infers the columns' types from the
new files alone.

Control: `code=002/` is there when the job begins. Its rows have "002" and 3.
"""

import os
import re

import pandas
from _rig import CONTROL, Process, begin, finish

TRAIN = """
import os, subprocess, sys, reshuffle
with reshuffle.connect() as worker:
    worker.epoch(0)
    if os.path.exists("new"):
        os.rename("new", "data/code=002")
        subprocess.run(["reshuffle", "corpus", "127.0.0.1:7400", "add", "shop=data"], check=True)
    part = worker.epoch(1, timeout=40)
    print("ROW", reshuffle.row(part[list(part.keys).index("shop/code=002/rows.parquet#0")]))
"""
os.chdir(begin())
labels = {
    "data/code=en": [1] * 8,
    "data/code=001": [2] * 8,
    "data/code=002" if CONTROL else "new": [3] * 7 + [None],
}
for folder, column in labels.items():
    os.makedirs(folder)
    pandas.DataFrame({"label": column}).to_parquet(f"{folder}/rows.parquet")
flags = ["--job", "shop", "--source", "shop=data", "--readers", 2, "--dir", "disk", "--port", 7400]
job = Process("reshuffle", "run", *flags, "--", "python", "-c", TRAIN)
assert job.wait(80) == 0, job.output
[row] = re.findall(r"ROW (.*)", job.output)
finish(int(row != "{'label': 3, 'code': '002'}"), f"the first row of code=002/ is {row}")
