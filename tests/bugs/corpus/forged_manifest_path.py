"""docs/corpora.md: a forged manifest "cannot name a path outside the corpus".

Entries are checked, but the summary's list of staged files is not. With `../` there, a sender opens and
unpacks a file outside the corpus, and its error quotes the file's column names. No row of it reaches a
trainer unless the forger already knows its hash.

Cause: crates/corpus/src/manifest/read.rs:164 validates no path in `Files`, which staging/restore.rs:60 then
reads.
"""

import subprocess

import xxhash

from _rig import CONTROL, command, main


def case(root):
    import pyarrow as pa
    import pyarrow.parquet as pq

    (root / "corpus").mkdir()
    inside, outside, manifest = root / "corpus/abcd.parquet", root / "x.parquet", root / "manifest"
    pq.write_table(pa.table({"public": [1, 2]}), inside)
    pq.write_table(pa.table({"secret": [3, 4]}), outside)
    assert inside.stat().st_size == outside.stat().st_size
    flags = ["--columns", "public", "--manifest", manifest]
    assert command("index", inside.parent, "--no-staging", *flags).returncode == 0

    # The file ends in: a checksum, the summary, and their length.
    data = manifest.read_bytes()
    start = len(data) - int.from_bytes(data[-8:], "little")
    summary = data[start:-8]
    assert xxhash.xxh3_64_intdigest(summary).to_bytes(8, "little") == data[start - 8 : start]
    assert b"abcd.parquet" in summary
    summary = summary if CONTROL else summary.replace(b"abcd.parquet", b"../x.parquet")
    manifest.write_bytes(
        data[: start - 8] + xxhash.xxh3_64_intdigest(summary).to_bytes(8, "little") + summary + data[-8:]
    )

    argv = ["timeout", 4, "reshuffle", "sender", "--master", "127.0.0.1:1", "--corpus", inside.parent, *flags]
    said = (
        subprocess.run(list(map(str, argv)), capture_output=True, text=True)
        .stderr.strip()
        .replace(str(root), "")
    )
    return "secret" not in said, f"the sender said: {(said or 'nothing').splitlines()[-1]}"


main(case)
