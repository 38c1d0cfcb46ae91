"""docs/corpora.md: "Point `--corpus` at your data as it is."

A Delta table keeps the Parquet files of deleted and rewritten rows until it is vacuumed; only `_delta_log`
says which count. reshuffle trains on all, with no warning: deleted rows come back, and the rest of their file
comes twice. Hudi's `.hoodie` is alike.

Cause: crates/corpus/src/file_kind.rs:97 passes over the log as if it only described the data.
"""

from _rig import CONTROL, deliver, lines, main, reshuffle, write


def case(root):
    import pyarrow as pa
    import pyarrow.parquet as pq

    table, kept = root / "table", [number for number in range(40) if number % 4]
    old, new = "part-00000-aaaa-c000.snappy.parquet", "part-00000-bbbb-c000.snappy.parquet"
    table.mkdir()
    pq.write_table(pa.table({"id": kept}), table / new)
    if not CONTROL:  # what `DELETE FROM table WHERE id % 4 = 0` leaves
        pq.write_table(pa.table({"id": range(40)}), table / old)

        def add(name):
            return {
                "add": {
                    "path": name,
                    "partitionValues": {},
                    "size": (table / name).stat().st_size,
                    "dataChange": True,
                }
            }

        write(
            table / f"_delta_log/{0:020}.json",
            lines([{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, add(old)]),
        )
        write(
            table / f"_delta_log/{1:020}.json",
            lines([{"remove": {"path": old, "dataChange": True}}, add(new)]),
        )

    samples, log = deliver(root, table)
    if samples is None:
        return "delta" in log.lower(), f"refused: {log}"
    ids = sorted(reshuffle.row(sample)["id"] for sample in samples.values())
    return (
        ids == kept,
        f"the table has {len(kept)} rows; trainers got {len(ids)}, "
        f"with {len(set(ids) - set(kept))} deleted ones and {len(ids) - len(set(ids))} repeats",
    )


main(case)
