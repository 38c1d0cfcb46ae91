"""No check of a corpus passes on a denial, and keys for the corpus's own prefix need no flag."""

import gzip
import hashlib
import io
import struct
from collections.abc import Callable
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from memory_bucket import bucket
from test_bad_files import tar_of
from test_bad_input import assert_refused
from test_selection import indexed, plan_of

pytestmark = pytest.mark.usefixtures("folder")

DENIED = (403, b"", {})
CORPUS = "s3://bucket/t/train"
ROWS = b'{"id": 1}\n{"id": 2}\n'
TARS = {f"t/train/{it}.tar": tar_of({f"{it}.txt": b"%d" % it}) + bytes(10_240) for it in range(2)}
CARD = b"---\nconfigs: [{data_files: [{split: train, path: train/a*}, {split: test, path: train/b*}]}]\n---"
TOKENS = {
    "t/train/a.bin": struct.pack("<400i", *range(400)),
    "t/train/a.idx": b"MMIDIDX\0\0" + struct.pack("<QBQQiqqq", 1, 4, 1, 2, 400, 0, 0, 1),
}
WRONG_SUMS = "".join(f"{hashlib.sha256(b'').hexdigest()}  {it}.tar\n" for it in range(1, 2)).encode()
# The objects of a faulty corpus, the one that shows its fault, and the words that index it.
FAULTS = {
    "a checksum": (
        TARS | {"t/train/SHA256SUMS": WRONG_SUMS},
        "t/train/1.tar",
        [CORPUS, "--exclude", "SHA256SUMS"],
    ),
    "a count": (TARS | {"t/train/1_stats.json": b'{"successes": 2}'}, "t/train/1_stats.json", [CORPUS]),
    "a copy": (
        {"t/train/a.jsonl": ROWS, "t/train/a.jsonl.gz": gzip.compress(ROWS)},
        "t/train/a.jsonl",
        [CORPUS],
    ),
    "a width": (
        TOKENS,
        "t/train/a.idx",
        [f"{CORPUS}/a.bin", "--format", "tokens", "--window", 10, "--token-bytes", 2],
    ),
    "a split": (
        TARS | {"t/.nv-meta/split.yaml": b"split_parts: {train: [train/0.tar], val: [train/1.tar]}"},
        "t/.nv-meta/split.yaml",
        [CORPUS],
    ),
    "a card": (
        {"t/train/a.jsonl": ROWS, "t/train/b.jsonl": b"{}", "t/README.md": CARD},
        "t/README.md",
        [CORPUS],
    ),
}


def outside(prefix: str) -> Callable[[Any], object]:
    return lambda request: None if prefix in unquote(request.path) else DENIED


@pytest.mark.parametrize("times", [1, 1000])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_denial_switches_no_check_off(monkeypatch: pytest.MonkeyPatch, fault: str, times: int) -> None:
    (objects, key, words), denials = FAULTS[fault], [DENIED] * times

    def deny(request: Any) -> object:
        return denials.pop() if denials and unquote(request.path) == f"/bucket/{key}" else None

    with bucket(monkeypatch, objects, interfere=deny):
        assert_refused(["index", *words])
        assert len(denials) < times
        denials.clear()
        assert_refused(plan_of(*words))


@pytest.mark.parametrize("verbs", [["GET"], ["GET", "HEAD"]], ids=" and ".join)
def test_a_card_above_that_may_be_seen_and_not_read_is_refused(
    monkeypatch: pytest.MonkeyPatch, verbs: list[str]
) -> None:
    def deny(request: Any) -> object:
        return DENIED if request.command in verbs and request.path.endswith("/README.md") else None

    with bucket(monkeypatch, FAULTS["a card"][0], interfere=deny):
        assert_refused(["index", CORPUS], "t/README.md", "--exclude README.md")
        assert indexed(CORPUS, "--exclude", "README.md")[0] == 3


def test_keys_for_the_corpus_alone_need_no_flag(monkeypatch: pytest.MonkeyPatch) -> None:
    with bucket(monkeypatch, TARS, interfere=outside("t/train")):
        assert indexed(CORPUS) == (2, "")


def test_parquet_needs_a_word_if_no_log_may_be_looked_for_and_that_waives_nothing_else(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pq.write_table(pa.table({"id": [1]}), file := io.BytesIO())
    objects = {"t/train/a-0-of-2.parquet": file.getvalue()}
    with bucket(monkeypatch, objects, interfere=outside("t/train")):
        assert_refused(["index", CORPUS, "--allow-missing-shards"], "table", "--not-a-table")
        assert_refused(["index", CORPUS, "--not-a-table"], "a-1-of-2.parquet is missing")
        assert indexed(CORPUS, "--not-a-table", "--allow-missing-shards")[0] == 1
    objects[f"t/_delta_log/{0:020}.json"] = b"{}"
    with bucket(monkeypatch, objects):
        assert_refused(["index", CORPUS, "--not-a-table"], "is a Delta table")
