"""`corpus add` adds an MDS shard that the job has a second time, once its compressed form lies beside it.

Promise: B1 (no sample duplicated), S87 (`add` takes a source's new files), C120 (MDS is held to
index.json, which lists the packed and unpacked forms as one shard).

Seen: a source is Streaming's unpacked cache. It is synced with its remote, which brings the .zstd forms
and one new shard. `add` exits with 0, and later epochs have the old shard's rows twice. No file of the
job's samples has changed.

Cause: `keep_listed_mds` (crates/corpus/src/index/records.rs) now prefers the packed form, and
`index_new_files` (recover.rs) tells new files by their paths alone.

Control: only the new shard arrives. Run it from the project's root, for tests/streaming_library.py.
"""

import zstd
from _adding import *  # noqa: F403

import reshuffle

sys.path.append(os.path.abspath("tests"))  # noqa: F405
enter()  # noqa: F405
import streaming_library  # noqa: E402

shards = []
for number in range(2):
    writer = streaming_library.load("format").MDSWriter
    with writer(out=f"new/{number}", columns={"id": "int"}, compression="zstd") as out:
        for it in range(8):
            out.write({"id": 8 * number + it})
    [shard] = json.loads(Path(f"new/{number}/index.json").read_text())["shards"]  # noqa: F405
    for form in ("raw_data", "zip_data"):
        shard[form]["basename"] = f"{number}/{shard[form]['basename']}"
    shards.append(shard)
    Path("new" if number else "data", "index.json").write_text(json.dumps({"version": 2, "shards": shards}))  # noqa: F405
write(Path("data/0/shard.00000.mds"), zstd.decompress(Path("new/0/shard.00000.mds.zstd").read_bytes()))  # noqa: F405
if CONTROL:  # noqa: F405
    shutil.rmtree("new/0")  # noqa: F405
code, said, samples = add_and_read()  # noqa: F405
ids = [reshuffle.row(it)["id"] for it in samples.values()]
is_right = sorted(ids) == list(range(8 if code else 16))
finish(int(not is_right), f"add exited with {code} ({said}); {len(ids)} rows, {len(set(ids))} distinct")  # noqa: F405
