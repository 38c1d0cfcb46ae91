"""With int16 and uint16 token files, indexing names the first file's type for all, so large tokens turn
negative.

Promise: "indexing logs the type for your `frombuffer`" (docs/corpora.md, Tokens).

Seen: "the tokens are int16, as their files say", though b.npy says uint16. Its token 50000 is read as
-15536.

Cause: `stated_type` (crates/corpus/src/index/vetting/token_indexes.rs) compares only the widths.

Control: both files are uint16.
"""

import numpy
from _adding import *  # noqa: F403

enter()  # noqa: F405
numpy.save("data/a.npy", numpy.arange(16, dtype="uint16" if CONTROL else "int16"))  # noqa: F405
numpy.save("data/b.npy", numpy.arange(50000, 50016, dtype="uint16"))
_, said, samples = add_and_read("--format", "tokens", "--window", 8, line="true", may_refuse=True)  # noqa: F405
logged = re.search(r"the tokens are (\w+)", said)[1]  # noqa: F405
first = numpy.frombuffer(samples["web/b.npy#0"], logged).tolist()[0]
finish(int(first != 50000), f"the log says {logged}, by which the token 50000 is {first}")  # noqa: F405
