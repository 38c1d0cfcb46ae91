"""README and docs/promises.md: no sample is lost. docs/corpora.md: a shard is WebDataset's, and a bad one "is
refused, by name".

Two neighbouring samples with one `__key__` make WebDataset raise "duplicate file name". reshuffle joins them
into one sample, and `fields` gives only the second, so the first is never trained on and nothing says so.

Cause: crates/corpus/src/formats/tar.rs:29 does not look for a repeated name, and
python/reshuffle/_webdataset.py:20 overwrites.
"""

from _rig import CONTROL, deliver, main, reshuffle
from _tar import write_shard


def case(root):
    keys = ["a", "b", "c" if CONTROL else "b", "d"]
    written = [{"jpg": b"image %d" % number, "cls": b"%d" % number} for number in range(len(keys))]
    write_shard(
        root / "corpus/0.tar",
        [
            (f"{key}.{name}", data)
            for key, sample in zip(keys, written, strict=False)
            for name, data in sample.items()
        ],
    )
    samples, log = deliver(root, root / "corpus")
    if samples is None:
        return "0.tar" in log, f"refused: {log}"
    try:
        found = list(map(reshuffle.fields, samples.values()))
    except ValueError as error:
        return True, f"`fields` raised: {error}"
    lost = [sample for sample in written if sample not in found]
    return (
        not lost,
        f"{len(written)} samples were written, and trainers got {len(found)}; lost with no error: {lost}",
    )


main(case)
