"""docs/corpora.md: "A file whose name ends in `.tar` is a WebDataset shard".

WebDataset passes over entries with no extension, `__meta__` names, and the `._x.jpg` and `.DS_Store` that
macOS's tar adds at the top. reshuffle trains on each, with no warning; `._x.jpg` even has a `jpg` field.
`--exclude` cannot reach into a shard.

Cause: crates/corpus/src/formats/tar.rs:24 takes every plain file.
"""

from _rig import CONTROL, deliver, main, reshuffle
from _tar import in_webdataset, write_shard


def case(root):
    entries = [("README", b"about"), (".DS_Store", b"\0\0\0\1Bud1"), ("__meta__/info.json", b"{}")] * (
        not CONTROL
    )
    for number in range(5):
        entries += [(f"._{number}.jpg", b"\0\5\x16\7 Mac OS X")] * (not CONTROL) + [
            (f"{number}.jpg", b"image %d" % number)
        ]
    write_shard(root / "corpus/0.tar", entries)
    expected = in_webdataset(root / "corpus/0.tar")

    samples, log = deliver(root, root / "corpus")
    if samples is None:
        return "0.tar" in log, f"refused: {log}"
    extra = sorted(key for key, sample in samples.items() if reshuffle.fields(sample) not in expected)
    return not extra and len(samples) == len(
        expected
    ), f"WebDataset gives {len(expected)} samples; trainers got {len(samples)}, of which no data: {extra}"


main(case)
