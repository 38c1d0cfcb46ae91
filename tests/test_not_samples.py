"""A file that only stands for data, or holds many records, does not pass for one sample."""

import gzip
import io
import random
import struct
import zipfile
import zlib

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import orc

from memory_bucket import bucket
from test_bad_files import tar_of
from test_bad_input import assert_refused
from test_corpus_lists import TAR, write
from test_formats import received
from test_selection import indexed

pytestmark = pytest.mark.usefixtures("folder")

# Two empty records: a length, its masked CRC-32C, and that of no data.
TFRECORD = 2 * bytes.fromhex("0000000000000000 29039807 d8ea82a2")
LFS = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"0" * 64 + b"\nsize 12345\n"


def orc_file():
    orc.write_table(pa.table({"id": [1, 2]}), written := io.BytesIO())
    return written.getvalue()


NO_SAMPLES = {
    "pets-train.tfrecord-00000-of-00001": (b"", "TFRecord"),
    "train-00000-of-00001": (TFRECORD, "TFRecord"),
    "train.record": (gzip.compress(TFRECORD), "TFRecord"),
    "train.zz": (zlib.compress(TFRECORD), "TFRecord"),
    "grain": (bytes.fromhex("83af70d10d884a3f") + bytes(56), "ArrayRecord"),
    "train.rec": (struct.pack("<2I", 0xCED7230A, 4) + b"data", "RecordIO"),
    "data.mdb": (bytes(16) + struct.pack("<2I", 0xBEEFC0DE, 1), "LMDB"),
    "000000_0": (orc_file(), "ORC"),
    "part-m-0": (b'Obj\x01\x02\x16avro.schema\x0c"long"', "Avro"),
    "part-r-0": (b"SEQ\x06\x19org.apache.hadoop.io.Text", "SequenceFile"),
    "000005.ldb": (bytes(40) + struct.pack("<Q", 0xDB4775248B80FB57), "LevelDB"),
    "images.db": (b"SQLite format 3\0", "SQLite"),
    "crawl.warc.wet.gz": (gzip.compress(b"WARC/1.0\r\n"), "WARC"),
    "t.lance/data/0.lance": (b"LANC", "Lance"),
    "chunk-0-0.bin": (struct.pack("<4I", 2, 16, 17, 18) + b"ab", "LitData"),
    "chunk-0-0.zstd.bin": (b"packed", "LitData"),
    "train-00000-of-00001.csv": (b"a,b\n1,2\n", "shards of .csv"),
    "part_00000_of_00001.hdf5": (b"\x89HDF\r\n\x1a\n", "shards of .hdf5"),
    "wiki_shard_3.h5": (b"\x89HDF\r\n\x1a\n", "shards of .h5"),
    "train-00000-of-00001.txt": (b"one\ntwo\n", "shards of .txt"),
    "train-00000-of-00001.json": (b"[{}, {}]", "shards of .json"),
    "shard_000.npy": (b"\x93NUMPY", "--format tokens"),
    "news.en-00001-of-00001": (b"one\ntwo\n", "shards"),
    "c4-00000-of-00001.json": (b"[{}, {}]", "shards of .json"),
    "shard-0": (TAR, "tar shard"),
    "cat/8.bin": (tar_of(dict.fromkeys(["a.jpg", "a.cls", "b.jpg", "b.cls"], b"1")), "tar shard"),
    "store": (b"SQLite format 3\0", "SQLite"),
    "part-00000-3fa85f64-5717-4562-b3fc-2c963f66afa6-c000.csv": (b"a,b\n1,2\n", "shards of .csv"),
    "data_batch_1": (b"\x80\x02}", "shards"),
    "cat/2.jpg": (LFS, "Git LFS"),
    "cat/3.jpg": (b"/annex/objects/SHA256E-s9--00.jpg\n", "git-annex"),
    "cat/4.jpg": (b"../.git/annex/objects/a/b/SHA256E-s9--00.jpg", "git-annex"),
    "cat/5.jpg": (b"# xet version 0\nfilesize = 9\n", "Xet"),
    "dog.dvc": (b"outs:\n- md5: 00.dir\n  path: dog\n", "DVC"),
    "cat/6.jpg.crdownload": (b"\xff\xd8", "did not finish"),
    "cat/7.jpg_.gstmp": (b"\xff\xd8", "did not finish"),
}


@pytest.mark.parametrize("name", NO_SAMPLES)
def test_a_file_that_is_no_sample_is_refused_with_the_flags_that_settle_it(folder, name):
    contents, word = NO_SAMPLES[name]
    write(folder, {"cat/1.jpg": b"\xff\xd8", name: contents})
    assert_refused(["index", folder], folder / name, word, "--exclude", "--format files")
    assert indexed(folder, "--format", "files")[0] == 2


def test_ordinary_files_that_look_a_little_like_those_are_samples(folder):
    rng = random.Random(0)
    files = {f"noise/{number}": rng.randbytes(rng.randrange(40)) for number in range(2000)}
    files |= {
        f"text/{word}.txt": f"{word} is a word".encode() for word in ("ORC", "SEQ", "Obj", "The odd DUCK")
    }
    files |= {"zeros.bin": bytes(2048), "chunk-0-0.bin": b"speech", "wheel.part": b"solid", "a.rec": b"sound"}
    files |= {"scan.h5": b"\x89HDF\r\n\x1a\n", "book.cbt": TAR, "lfs.md": LFS + b"explained " * 100}
    files |= {"page-00001-of-00003.txt": b"text", "glass_shard_1.jpg": b"", "train_0001.npy": b""}
    write(folder, files)
    assert indexed(folder) == (len(files), "")


@pytest.mark.parametrize("name", ["a.parquet", "a.arrow", "a.jsonl", "a.jsonl.gz", "a.tar", "a.mds"])
def test_a_pointer_in_place_of_a_shard_is_named_as_such(folder, name):
    write(folder, {name: LFS})
    assert_refused(["index", folder], name, "Git LFS pointer")


@pytest.mark.parametrize(
    ("chunk", "record", "word"), [("chunk-0-0.bin", "index.json", "LitData"), ("x/0.0", "x/.zarray", "Zarr")]
)
def test_a_chunk_is_known_by_the_record_beside_it(folder, chunk, record, word):
    write(folder, {chunk: b"packed", record: {}, "a.json": {}})
    assert_refused(["index", folder, "--exclude", "*.json"], chunk, word, "--format files")


@pytest.mark.parametrize("name", ["0.tar.idx", "0.idx", "0_stats.json", "sizes.json", "_SUCCESS"])
def test_an_index_of_tar_shards_is_no_sample(folder, name):
    write(folder, {"0.tar": TAR, name: b"{}"})
    samples, log = indexed(folder)
    assert samples == 1
    assert f"leaving out {name}" in log
    assert [indexed(folder, flag, name)[0] for flag in ("--exclude", "--train-on")] == [1, 2]
    write(folder, {"val/0.tar": TAR, f"val/{name}": b"{}"})
    assert indexed(folder, "--train-on", "val")[0] == 2


@pytest.mark.parametrize("name", ["train.h5", "x_train.npy", "TrainData.npz", "train.csv.gz", "train.bin"])
def test_a_whole_split_in_one_container_is_no_sample(folder, name):
    write(folder, {name: b"rows", "labels.npy": b"labels"})
    assert_refused(["index", folder], name, "whole split", "--format files")
    write(folder, {f"{word}.npy": b"" for word in "abcdefghijklmnopqr"})
    assert indexed(folder) == (20, "")


def array(*shape):
    np.save(written := io.BytesIO(), np.zeros(shape, "u1"))
    return written.getvalue()


def archive(files):
    with zipfile.ZipFile(written := io.BytesIO(), "w") as zipped:
        for number in range(files):
            zipped.writestr(f"{number}.jpg", b"")
    return written.getvalue()


CARD = b"---\nconfigs:\n- config_name: default\n  data_files: '*.csv'\n---\n"
DATASETS = {
    "lone json": {"alpaca.json": [{"text": "a"}, {"text": "b"}], "README.md": b"# Alpaca"},
    "lone h5": {"data.h5": b"\x89HDF\r\n\x1a\n"},
    "lone npy": {"digits.npy": array(20, 8, 8)},
    "lone txt": {"input.txt": b"a line\n" * 1000},
    "json": {"a.json": [{"text": "a"}] * 1000},
    "csv": {"a.csv.gz": gzip.compress(b"text,label\n" + b"a fine film,1\n" * 1000)},
    "zip": {"a.zip": archive(1000)},
    "npy": {"images.npy": array(20, 8, 8), "labels.npy": array(20)},
    "labelled": {f"{name}.CSV": b"id,Text,label\n" + b"1,a fine film,1\n" * 100 for name in "abcdef"},
    "chats": {f"{number}.json": [{"messages": [{"role": "user"}]}] * 100 for number in range(20)},
    "instructions": {f"{name}.json": [{"instruction": "a", "output": "b"}] * 100 for name in "ab"},
    "parts": {f"part_{number}.zip": archive(100) for number in range(20)},
    "numbered split": {f"train-{number}.json": [{"text": "a"}] * 100 for number in range(3)},
    "card": {f"{name}.csv": b"title\n" + b"some words\n" * 5 for name in "ab"} | {"README.md": CARD},
}


@pytest.mark.parametrize("files", DATASETS.values(), ids=DATASETS)
def test_a_dataset_in_a_few_files_is_known_by_what_they_hold(folder, files):
    write(folder, files)
    assert_refused(["index", folder], next(iter(files)), "would be one sample", "--format files")
    assert indexed(folder, "--format", "files")[0] == len(files)


@pytest.mark.parametrize(
    ("ending", "contents"),
    [
        ("csv", b"time,volts\n" + b"2020-01-01T00:00:00Z,1e-3\n" * 5000),
        ("npy", array(5000, 80)),
        ("npy", array(5000)),
        ("json", [{"move": "e4"}] * 1500),
        ("zip", archive(1200)),
        ("csv", b"t,activity\n" + b"1,walking\n" * 2000),
        ("txt", b"a line\n" * 5000),
        ("h5", b"\x89HDF\r\n\x1a\n"),
    ],
    ids=lambda it: it if isinstance(it, str) else "",
)
def test_a_few_recordings_or_documents_are_samples(folder, ending, contents):
    write(folder, {f"{name}.{ending}": contents for name in "ab"})
    assert indexed(folder) == (2, "")


def test_no_kind_of_folder_marker_is_a_sample(up, monkeypatch):
    files = {"a/1.jpg": b"1", "b-2": b"", "b.jpg": b"2", "b/1.jpg": b"3", "c&d/1.jpg": b"4"}
    files |= {"e": b"a file too", "e/1.jpg": b"5", "empty": b""}
    markers = {"a_$folder$": b"", "a/": b"", "b": b"", "c&d/": b"folder", "e/": b"", "no&files/": b"folder"}
    markers |= {"s3fs": b"", "azure": b"", "notes": b"", "": b"folder"}
    headers = {
        "d/s3fs": {"Content-Type": "application/x-directory; charset=UTF-8"},
        "d/azure": {"x-amz-meta-hdi_isfolder": "true"},
    }
    objects = {f"d/{key}": body for key, body in (files | markers | {"notes/a.txt": b"6"}).items()}
    with bucket(monkeypatch, objects, headers) as requests:
        assert received(up(2, "--exclude", "*.txt", corpus="s3://bucket/d"), decode=bytes) == files
    asked = {key for method, key in requests if method == "HEAD" and key.startswith("d/")}
    assert asked == {"d/b-2", "d/e", "d/empty", "d/s3fs", "d/azure"}


def test_hadoops_marker_in_a_copy_of_a_bucket_is_passed_over(folder):
    write(folder, {"day=1_$folder$": b"", "day=1/a.jsonl": {}})
    assert indexed(folder) == (1, "")
