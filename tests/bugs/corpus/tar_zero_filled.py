"""docs/corpora.md: "A shard is refused, by name, if it is truncated or damaged".

A download that reserved its space and stopped (aria2c, s5cmd, a crash) leaves a shard of the right size that
ends in zeros. It is accepted with no warning: one image is half zeros, and all later samples are gone. A hole
that ends at a header is alike.

Cause: crates/corpus/src/formats/tar.rs:81 takes any number of zero blocks for end markers, where tar pads by
at most 10 KiB by default.
"""

import os
import random

from _rig import CONTROL, deliver, main, reshuffle
from _tar import write_shard


def case(root):
    images = [random.Random(number).randbytes(50_000) for number in range(400)]
    write_shard(
        shard := root / "corpus/0.tar", [(f"{number}.jpg", image) for number, image in enumerate(images)]
    )
    size = shard.stat().st_size
    os.truncate(shard, size if CONTROL else 2 << 20)
    os.truncate(shard, size)
    samples, log = deliver(root, root / "corpus")
    if samples is None:
        return "0.tar" in log, f"refused: {log}"
    found = {reshuffle.fields(sample)["jpg"] for sample in samples.values()}
    return found == set(
        images
    ), f"of {len(images)} samples trainers got {len(found)}, of which {len(found - set(images))} damaged"


main(case)
