"""README: no sample is duplicated. The journal: "Streaming leaves an unpacked shard beside the compressed
one", and only one may count.

With `--exclude '*.json'`, the example of docs/corpora.md, or if `index.json` was not copied, both count:
every row is trained on twice, unwarned.

Cause: crates/corpus/src/index/listing.rs:155 pairs the two only through an `index.json` that is in the
listing.
"""

import shutil

from _rig import CONTROL, deliver, main, reshuffle, streaming


def case(root):
    for folder, compression in [("corpus", "zstd"), ("unpacked", None)]:
        with streaming("format.mds").MDSWriter(
            out=str(root / folder), columns={"id": "int"}, compression=compression
        ) as out:
            for number in range(30):
                out.write({"id": number})
    shutil.copy(root / "unpacked/shard.00000.mds", root / "corpus")
    samples, log = deliver(root, root / "corpus", *([] if CONTROL else ["--exclude", "*.json"]))
    if samples is None:
        return "shard.00000.mds" in log or "index.json" in log, f"refused: {log}"
    ids = sorted(reshuffle.row(sample)["id"] for sample in samples.values())
    return ids == list(range(30)), f"the dataset has 30 rows, and trainers got {len(ids)}"


main(case)
