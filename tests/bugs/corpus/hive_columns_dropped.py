"""docs/corpora.md: `reshuffle.row` gives what "pyarrow's `to_pylist()` does" (though it admits "Hive's
partition columns are only in the key").

Rows of a partitioned dataset lack the columns that it was partitioned by, which is often the label. No
warning says so.

Cause: crates/corpus/src/formats/parquet.rs:25 reads each file alone, and never looks at `name=value` in its
path.
"""

from _rig import CONTROL, deliver, main, reshuffle


def case(root):
    import pyarrow as pa
    import pyarrow.parquet as pq

    table = pa.table({"id": range(12), "label": ["cat", "dog", "a b/c"] * 4})
    pq.write_to_dataset(table, root / "corpus", partition_cols=None if CONTROL else ["label"])

    def by_id(rows):
        return sorted(rows, key=lambda row: row["id"])

    expected = by_id(pq.read_table(root / "corpus").to_pylist())
    samples, log = deliver(root, root / "corpus")
    if samples is None:
        return "label" in log, f"refused: {log}"
    rows = by_id(map(reshuffle.row, samples.values()))
    return rows == expected, f"pyarrow gives {expected[0]}, and a trainer got {rows[0]}"


main(case)
