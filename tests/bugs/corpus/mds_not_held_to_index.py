"""docs/corpora.md: "MDS shards are held to their `index.json`", and damage in a value shows "where the writer
added checksums".

Only the shards' names are compared. Accepted with no warning: a shard that fails the index's SHA-1; a shard
of another write, with fewer rows than the index says; and a folder that the top index does not list. Nor does
a cached manifest notice a new index.

Cause: crates/corpus/src/formats/mds.rs:106 reads only `basename`; index/listing.rs:155 joins all indexes, and
:35 leaves them out of the fingerprint.
"""

import json
import shutil

from _rig import CONTROL, command, deliver, main, reshuffle, streaming


def write(folder, numbers):
    writer = streaming("format.mds").MDSWriter
    with writer(out=str(folder), columns={"text": "str"}, hashes=["sha1"], size_limit=4000) as out:
        for number in numbers:
            out.write({"text": f"row {number:04} " * 10})


def damage(corpus):
    shard = corpus / "shard.00001.mds"
    shard.write_bytes(shard.read_bytes()[:-3] + b"XXX")


def mix_two_writes(corpus):
    write(corpus.with_name("other"), range(500, 503))
    shutil.copy(corpus.with_name("other") / "shard.00000.mds", corpus)


def add_unlisted_folder(corpus):
    write(corpus / "holdout", range(500, 520))


def drop_from_index_after_indexing(corpus):
    assert command("index", corpus).returncode == 0
    index = json.loads((corpus / "index.json").read_text())
    (corpus / "index.json").write_text(json.dumps(index | {"shards": index["shards"][1:]}))
    return index["shards"][0]["samples"]


def case(root):
    wrong = []
    for change in [damage, mix_two_writes, add_unlisted_folder, drop_from_index_after_indexing]:
        write(corpus := root / change.__name__, range(100))
        first = (not CONTROL and change(corpus)) or 0
        expected = {f"row {number:04} " * 10 for number in range(first, 100)}
        samples, _ = deliver(root, corpus)
        if (
            samples is not None
            and (found := {reshuffle.row(sample)["text"] for sample in samples.values()}) != expected
        ):
            wrong.append(
                f"{change.__name__} ({len(expected - found)} rows lost, {len(found - expected)} wrong)"
            )
    return not wrong, f"accepted against index.json: {'; '.join(wrong) or 'nothing'}"


main(case)
