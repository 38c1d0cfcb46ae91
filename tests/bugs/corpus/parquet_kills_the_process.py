"""docs/corpora.md: a damaged file is refused by name, and "so is a decompression bomb".

Two small Parquet files abort the indexing process, which names no file. One of 350 bytes repeats a
dictionary's value 100,000 times, and takes all memory (3 GB are allowed here). The other nests its schema
30,000 deep, which overflows the stack; pyarrow refuses that.

Cause: crates/corpus/src/formats/parquet.rs:75 trusts optional statistics, and :60 parses any depth;
`catch_unwind` cannot catch an abort.
"""

import io
import os
import resource

from _rig import CONTROL, command, main, write


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def bomb():
    import pyarrow as pa
    import pyarrow.parquet as pq

    values = pa.DictionaryArray.from_arrays(
        pa.array([0] * 100_000), pa.array(["a" * 10**6], pa.large_string())
    )
    table = pa.table({"texts": pa.ListArray.from_arrays([0, 100_000], values)})
    pq.write_table(
        table, file := io.BytesIO(), compression="zstd", store_schema=False, dictionary_pagesize_limit=1 << 30
    )
    # The optional size statistic becomes 0, as if the writer had left it out.
    honest = varint(2 * 10**11)
    assert honest in file.getvalue()
    return (
        file.getvalue() if CONTROL else file.getvalue().replace(honest, b"\x80" * (len(honest) - 1) + b"\0")
    )


def deep():
    depth = 30 if CONTROL else 30_000
    schema = (
        b"\x48\x01r\x15\x02\x00" + b"\x35\x00\x18\x01a\x15\x02\x00" * depth + b"\x15\x02\x25\x00\x18\x01x\x00"
    )
    footer = b"\x15\x02\x19\xfc" + varint(depth + 2) + schema + b"\x16\x00\x19\x0c\x00"
    return b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1"


def limit():
    resource.setrlimit(resource.RLIMIT_DATA, (3 * 10**9,) * 2)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def case(root):
    deaths = []
    for make in [bomb, deep]:
        write(path := root / f"{make.__name__}.parquet", make())
        done = command(
            "index",
            path,
            preexec_fn=limit,
            env=os.environ | {"RAYON_NUM_THREADS": "2", "RUST_BACKTRACE": "0"},
        )
        if done.returncode and (done.returncode < 0 or path.name not in done.stderr):
            deaths.append(
                f"{path.name} ({path.stat().st_size} bytes): status {done.returncode}, "
                f"{done.stderr.strip().splitlines()[0]}"
            )
    return not deaths, "; ".join(deaths) or "each was refused by name"


main(case)
