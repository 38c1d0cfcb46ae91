"""docs/corpora.md: "Point `--corpus` at your data as it is", and rows come as the format's own reader gives
them.

`save_to_disk` into a folder that it has used before leaves the old shards, and `state.json` lists only the
new ones. reshuffle trains on both, with no warning: filtered rows come back, and the others come twice.

Cause: `state.json` is passed over unread (crates/corpus/src/file_kind.rs:26), unlike MDS's index
(index/listing.rs:145).
"""

from _rig import CONTROL, deliver, main, reshuffle


def case(root):
    import datasets

    raw = datasets.Dataset.from_dict({"id": range(90), "is_clean": [number % 3 > 0 for number in range(90)]})
    if not CONTROL:
        raw.save_to_disk(root / "corpus", num_shards=3)
    raw.filter(lambda row: row["is_clean"]).save_to_disk(root / "corpus", num_shards=2)
    expected = sorted(datasets.load_from_disk(root / "corpus")["id"])

    samples, log = deliver(root, root / "corpus")
    if samples is None:
        return "-of-00003.arrow" in log, f"refused: {log}"
    rows = list(map(reshuffle.row, samples.values()))
    ids, dirty = sorted(row["id"] for row in rows), sum(not row["is_clean"] for row in rows)
    return ids == expected, (
        f"load_from_disk gives {len(expected)} rows; trainers got {len(ids)}, "
        f"with {len(ids) - len(set(ids))} repeats and {dirty} that were filtered out"
    )


main(case)
