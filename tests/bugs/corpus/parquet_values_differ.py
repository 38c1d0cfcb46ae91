"""docs/corpora.md: for Parquet, `reshuffle.row` gives what "pyarrow's `to_pylist()` does".

A zoned timestamp that the writer stored in another unit (any in seconds, or `coerce_timestamps`) comes in
UTC, so its hour and date are others. A UUID with no Arrow schema beside it (as any other writer leaves it)
comes as bytes, and a `bool8` as a number.

Cause: the library drops the zone of `ARROW:schema` when units differ
(crates/corpus/src/formats/parquet.rs:26); arrow_rows.rs:134 knows only a stored `arrow.uuid`.
"""

import datetime
import uuid

from _rig import CONTROL, deliver, main, reshuffle


def case(root):
    import pyarrow as pa
    import pyarrow.parquet as pq

    evening = datetime.datetime(2021, 7, 1, 22, 30)
    columns = {
        "seconds": (pa.array([evening] * 2, pa.timestamp("s", "Asia/Tokyo")), {}),
        "coerced": (pa.array([evening] * 2, pa.timestamp("ns", "Asia/Tokyo")), {"coerce_timestamps": "us"}),
        "uuid": (pa.array([uuid.UUID(int=7).bytes] * 2, pa.uuid()), {"store_schema": False}),
        "bool8": (pa.ExtensionArray.from_storage(pa.bool8(), pa.array([5, 5], pa.int8())), {}),
    }
    if CONTROL:
        columns = {"microseconds": (pa.array([evening] * 2, pa.timestamp("us", "Asia/Tokyo")), {})}
    wrong = []
    for name, (column, options) in columns.items():
        pq.write_table(pa.table({name: column}), path := root / f"{name}.parquet", **options)
        expected, (samples, _) = pq.read_table(path).to_pylist()[0][name], deliver(root, path)
        if samples is not None and str(found := reshuffle.row(samples[f"{path.name}#0"])[name]) != str(
            expected
        ):
            wrong.append(f"{name}: {found}, not {expected}")
    return not wrong, "; ".join(wrong) or "all values are pyarrow's"


main(case)
