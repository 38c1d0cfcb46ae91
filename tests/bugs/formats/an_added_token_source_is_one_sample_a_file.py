"""In a job of token windows, the guide's `corpus add news=PATH` makes each whole token file one sample.

Promise: C94, C121 (a token file's samples are its windows). docs/corpora.md: `--format` and `--window`
"are settings of the job, like its seed: the job record keeps them". docs/recipes.md shows `add` of a new
source with no such flag, and does not say that they must be repeated. So this rests on that reading of the
documents.

Seen: a job has `--format tokens --window 8 --token-bytes 2`, for all sources. `add news=new` exits with 0,
"added 2 samples". Trainers then get samples of 4,000 tokens among those of 8. The job's `--validation
keep.jsonl` does not reach a new source either: its keep.jsonl is trained on (seen once, not in this
script).

Cause: `Args::add` (crates/cli/src/commands/corpus.rs) inherits a selection only from a source that it
extends.

Control: the flags are repeated on `add`.
"""

import numpy
from _adding import *  # noqa: F403

enter()  # noqa: F405
numpy.arange(64, dtype="uint16").tofile("data/a.bin")
numpy.arange(4000, dtype="uint16").tofile("new/b.bin")
numpy.arange(4000, 8000, dtype="uint16").tofile("new/c.bin")
flags = "--format tokens --window 8 --token-bytes 2"
code, said, samples = add_and_read(*flags.split(), line=f"{ADD} news=new {flags if CONTROL else ''}")  # noqa: F405
lengths = {len(it) // 2 for it in samples.values()}
finish(int(lengths != {8}), f"add exited with {code} ({said}); samples have {sorted(lengths)} tokens")  # noqa: F405
