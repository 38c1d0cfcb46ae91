"""A file that cannot be divided into samples is refused in one line, which names it."""

import gzip
import io
import json
import lzma
import pickle
import random
import re
import shutil
import subprocess
import tarfile

import datasets
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from PIL import Image
from pyarrow import feather

import streaming_library
from cluster import PATIENCE_S, run_reshuffle
from open_bugs import bug_shows
from test_bad_input import assert_refused
from test_formats import text_rows, write_mds, write_stream, write_text_parquet
from test_selection import indexed, plan_of, write_files

pytestmark = pytest.mark.usefixtures("folder")

TABLE = pa.Table.from_pylist(text_rows(range(20)))
LINES = "".join(json.dumps(row) + "\n" for row in TABLE.to_pylist()).encode()
TOKENS = ("--format", "tokens", "--window", 8, "--token-bytes", 2)


def tar_of(files):
    with tarfile.open(fileobj=(written := io.BytesIO()), mode="w") as archive:
        for name, contents in files.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(contents)
            archive.addfile(entry, io.BytesIO(contents))
    return written.getvalue()


def zstd(contents):
    return pa.compress(contents, "zstd", asbytes=True)


WRITERS = {
    "a.parquet": lambda path: pq.write_table(TABLE, path, write_page_checksum=True, write_statistics=False),
    "a.feather": lambda path: feather.write_feather(TABLE, path, "zstd"),
    "a.arrow": lambda path: write_stream(TABLE, path),
    "a.jsonl": lambda path: path.write_bytes(LINES),
    "a.jsonl.gz": lambda path: path.write_bytes(gzip.compress(LINES)),
    "a.jsonl.zst": lambda path: path.write_bytes(zstd(LINES)),
    "a.tar.gz": lambda path: path.write_bytes(gzip.compress(tar_of({"a.txt": LINES, "b.txt": LINES}))),
    "shard.00000.mds": lambda path: write_mds(path.parent, samples=5),
    "shard.00000.mds.zstd": lambda path: write_mds(path.parent, samples=5, compression="zstd"),
}


@pytest.mark.parametrize("name", WRITERS)
def test_a_truncated_file_is_named(folder, name):
    WRITERS[name](path := folder / name)
    whole = path.read_bytes()
    # The last of these takes only the marker that ends an Arrow stream, or gzip's checksum.
    for length in [3, len(whole) // 3, len(whole) - 8]:
        path.write_bytes(whole[:length])
        assert_refused(["index", folder], path)


@pytest.mark.parametrize("name", ["a.parquet", "a.jsonl.gz", "a.tar.gz"])
def test_a_flipped_bit_is_found_where_the_format_has_checksums(folder, name):
    WRITERS[name](path := folder / name)
    damaged = bytearray(path.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    path.write_bytes(damaged)
    assert_refused(["index", folder], path, "damaged")


@pytest.mark.parametrize("name", WRITERS)
def test_no_damage_makes_indexing_crash(folder, name):
    WRITERS[name](path := folder / name)
    whole, rng = path.read_bytes(), random.Random(name)
    for _ in range(40):
        damaged = bytearray(whole)
        for _ in range(3):  # lengths and offsets lie near the ends
            damaged[rng.randrange(-600, 600)] = rng.choice([0, 0x7F, 0xFF, rng.randrange(256)])
        path.write_bytes(damaged)
        done = subprocess.run(["reshuffle", "index", folder], capture_output=True, timeout=PATIENCE_S)
        assert done.returncode == 0 or str(path).encode() in done.stderr.splitlines()[-1], done.stderr


@pytest.mark.parametrize("line", [b'{"a": 1', b"[1, 2]", b'{"a": "\xff"}', b'{"a": 1} {"a": 2}'])
def test_a_bad_line_is_named_by_its_number(folder, line):
    (folder / "a.jsonl").write_bytes(b"{}\n\n" + line + b"\n{}\n")
    assert_refused(["index", folder], folder / "a.jsonl", "line 3")


def test_a_file_of_many_samples_is_not_taken_whole_under_another_name(folder):
    shard, long_line = tar_of({"a.txt": b"1"}), json.dumps({"text": "a" * 2_000_000}).encode()
    write_stream(TABLE, folder / "stream")
    for name, contents, word in [
        ("stream", (folder / "stream").read_bytes(), "--format arrow"),
        ("part-0000.gz", gzip.compress(LINES), "--format jsonl"),
        ("part-0000", zstd(long_line + b"\n" + LINES), "--format jsonl"),
        ("long.json", long_line + b"\r\n" + LINES, "--format jsonl"),
        ("shard.gz", gzip.compress(shard), "tar shard"),
        ("shard.txz", lzma.compress(shard), "zstd or gzip"),
        ("shard.tar.lzma", lzma.compress(shard), "zstd or gzip"),
        ("shard.00000.mds.zip", b"PK", "zstd or gzip"),
        ("train.tfrecord", b"", "--format files"),
    ]:
        (folder / name).write_bytes(contents)
        assert_refused(["index", folder], folder / name, word)
        (folder / name).unlink()

    two_entries = tar_of({"a.txt": b"1", "b.txt": b"2"})
    one_each = {"a.json": long_line + b"\n", "b.gz": gzip.compress(long_line), "c.rtf": b"{\\rtf}\n{}"}
    for name, contents in (one_each | {"d.TAR": two_entries, "e.tzst": zstd(two_entries)}).items():
        (folder / name).write_bytes(contents)
    assert subprocess.check_output(["reshuffle", "index", folder]).startswith(b"7 samples")


def test_a_mixture_of_formats_is_refused(folder):
    for name in ["a.parquet", "a.jsonl"]:
        WRITERS[name](folder / name)
    assert_refused(["index", folder], folder / "a.jsonl", folder / "a.parquet", "--exclude")
    assert_refused(["index", folder, "--format", "jsonl"], folder / "a.parquet", "not JSONL")
    assert_refused(["index", folder, "--format", "parquet"], folder / "a.jsonl", "not Parquet")


@pytest.mark.parametrize("write", [pq.write_table, write_stream])
def test_a_changed_schema_is_refused_unless_its_column_is_left_out(folder, write):
    paths = [folder / f"{name}.{'parquet' if write is pq.write_table else 'arrow'}" for name in "ab"]
    write(pa.table({"text": ["a"], "label": [1]}), paths[0])
    subprocess.run(["reshuffle", "index", folder], check=True)
    write(pa.table({"label": ["one"], "text": pa.array(["b"], pa.large_string())}), paths[1])
    assert_refused(["index", folder], *paths, "label: int64", "label: string", "--columns")
    subprocess.run(["reshuffle", "index", folder, "--columns", "text"], check=True)


@pytest.mark.parametrize("name", ["a.parquet", "a.arrow", "a.jsonl", "shard.00000.mds"])
def test_a_mistyped_column_is_refused(folder, name):
    WRITERS[name](folder / name)
    assert_refused(["index", folder, "--columns", "txet"], folder / name, "txet", "--columns")


def test_mds_shards_are_held_to_their_index(folder):
    write_mds(folder)
    (folder / "shard.00001.mds").rename(folder / "stray.mds")
    assert_refused(["index", folder], folder / "shard.00001.mds", "missing")
    (folder / "shard.00001.mds").write_bytes(b"left out")
    assert_refused(["index", folder, "--exclude", "shard.00001.*"], folder / "stray.mds", "index.json")


def write_numbers_as_mds(folder, numbers, **options):
    writer = streaming_library.load("format.mds").MDSWriter
    with writer(out=str(folder), columns={"id": "int"}, **options) as out:
        for number in numbers:
            out.write({"id": number})


@pytest.mark.parametrize(
    "algorithm",
    [
        *("blake2b", "blake2s", "md5", "sha1", "sha256", "sha512", "sha3_224", "sha3_256"),
        *("xxh32", "xxh64", "xxh128", "xxh3_64", "xxh3_128"),
    ],
)
@pytest.mark.parametrize("compression", [None, "zstd"])
def test_an_mds_shard_is_held_to_its_hash_in_the_index(folder, algorithm, compression):
    write_numbers_as_mds(folder, range(9), hashes=[algorithm], compression=compression)
    assert indexed(folder)[0] == 9
    index = json.loads((folder / "index.json").read_text())
    hashes = index["shards"][0]["zip_data" if compression else "raw_data"]["hashes"]
    hashes[algorithm] = hashes[algorithm][::-1]
    (folder / "index.json").write_text(json.dumps(index))
    assert_refused(plan_of(folder), "shard.00000.mds", algorithm)


def test_an_mds_shard_of_another_write_is_refused(tmp_path, folder):
    write_numbers_as_mds(folder, range(9))
    write_numbers_as_mds(tmp_path / "other", range(3))
    shutil.copy(tmp_path / "other/shard.00000.mds", folder)
    assert_refused(["index", folder], "shard.00000.mds", "3 rows", "says 9")


@pytest.mark.parametrize("lost", ["a/data-00001-of-00002.arrow", "b", "shard.00001.mds"])
def test_what_a_record_lists_is_missed_until_it_is_excluded(folder, lost):
    if lost.endswith(".mds"):
        write_numbers_as_mds(folder, range(200), size_limit=1000)
    else:
        rows = datasets.Dataset(TABLE)
        datasets.DatasetDict(a=rows, b=rows).save_to_disk(folder, num_shards={"a": 2, "b": 1})
    whole = indexed(folder)[0]
    (folder / lost).rename(folder.with_name("lost"))
    assert_refused(["index", folder], folder / lost, "is missing", "--exclude")
    assert 0 < indexed(folder, "--exclude", lost)[0] < whole


@pytest.mark.parametrize("footer", ["names the encoding", "hides it"])
@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    ("encoding", "before_count", "run"),
    [
        (None, b"\x4c\x15", 0),
        ("DELTA_LENGTH_BYTE_ARRAY", b"\x80\x01\x04", 0),
        ("DELTA_BYTE_ARRAY", b"\x80\x01\x04", 0),
        ("DELTA_BYTE_ARRAY", b"\x80\x01\x04", 1),
    ],
)
def test_a_page_that_overstates_its_count_is_named(folder, footer, version, encoding, before_count, run):
    texts = [[f"{number**3}", None] for number in range(300)] + [None]
    options = {"column_encoding": encoding, "use_dictionary": not encoding, "data_page_version": version}
    pq.write_table(pa.table({"texts": texts}), path := folder / "a.parquet", compression="none", **options)
    assert indexed(folder)[0] == len(texts)
    whole = bytearray(path.read_bytes())
    if footer == "hides it":
        # The column's type, and then its list of encodings: RLE and deltas become RLE and PLAIN.
        whole = bytearray(re.sub(rb"(\x15\x0c\x19\x25\x06)[\x0c\x0e]", b"\\1\0", whole))
        assert encoding not in pq.read_metadata(io.BytesIO(whole)).row_group(0).column(0).encodings
    at = [found.end() for found in re.finditer(re.escape(before_count), whole)][run]
    # The count takes two bytes. What follows it moves up, over some values.
    lie, end = b"\xfe\xff\xff\xff\x0f", at + 100
    whole[at:end] = (lie + whole[at + 2 : end])[: end - at]
    path.write_bytes(whole)
    assert_refused(["index", folder], "a.parquet", "counts more values")


def shard_with_a_long_record(folder, contents, *flags):
    (folder / "a.jpg").write_bytes(contents)
    subprocess.run(["tar", *flags, "-cf", "0.tar", "--remove-files", "a.jpg"], cwd=folder, check=True)
    return folder / "0.tar"


@pytest.mark.parametrize("form", ["gnu", "pax", "ustar"])
def test_a_shard_with_an_unusual_blocking_factor_is_read(folder, form):
    shard_with_a_long_record(folder, b"x" * 1000, "-b", "126", f"--format={form}")
    assert indexed(folder)[0] == 1


def test_a_shard_whose_long_record_starts_like_damage_is_read(folder):
    shard_with_a_long_record(folder, b"x" * (4096 - 512), "-b", "1000")
    with bug_shows():
        assert indexed(folder)[0] == 1


def test_a_download_that_stopped_within_its_last_record_shows_only_by_a_count(folder):
    for name in ["a.jpg", "b.jpg"]:
        (folder / name).write_bytes(b"x" * 512)
    subprocess.run(["tar", "-cf", "0.tar", "--remove-files", "a.jpg", "b.jpg"], cwd=folder, check=True)
    whole = (folder / "0.tar").read_bytes()
    subprocess.run(["tar", "--delete", "-f", "0.tar", "b.jpg"], cwd=folder, check=True)
    assert (folder / "0.tar").read_bytes() == whole[:1024].ljust(len(whole), b"\0")
    (folder / "sizes.json").write_text('{"0.tar": 2}')
    assert_refused(plan_of(folder), folder / "0.tar", "1 of the 2 samples")


def captioned(samples):
    fields = {"jpg": b"x" * 3000, "txt": b"a caption"}
    return {f"{number}.{field}": data for number in range(samples) for field, data in fields.items()}


def stopped_at(shard, offset):
    return shard[:offset].ljust(len(shard), b"\0")


@pytest.mark.parametrize("lost", [b"a caption", b"caption", b"x" * 100])
def test_a_download_that_stopped_within_its_last_text_is_refused(folder, lost):
    shard = tar_of(captioned(20))
    (folder / "0.tar").write_bytes(shard)
    (folder / "1.tar").write_bytes(stopped_at(shard, shard.rindex(lost)))
    assert_refused(plan_of(folder), folder / "1.tar", "cut short", "--train-on")
    assert indexed(folder, "--train-on", "1.tar")[0] == 40


def encoded(field, seed):
    """A few kB of noise, from the usual writer of a format."""
    pixels, written = np.random.default_rng(seed).integers(1, 256, (24, 24, 3), "u1"), io.BytesIO()
    if field in ("jpeg", "png", "gif"):
        Image.fromarray(pixels).save(written, field)
    elif field in ("npy", "npz"):
        (np.save if field == "npy" else np.savez)(written, pixels)
    others = {
        "pyd": pickle.dumps(pixels),
        "gz": gzip.compress(pixels.tobytes()),
        "cls": b"%d" % (seed + 1000),
    }
    return others.get(field, written.getvalue())


@pytest.mark.parametrize("field", ["jpeg", "png", "gif", "npz", "pyd", "gz", "cls"])
def test_a_download_that_stopped_within_an_entry_that_marks_its_end_is_refused(folder, field):
    files = {f"{number}.{field}": encoded(field, number) for number in range(10)}
    shard, last = tar_of(files), files[f"9.{field}"]
    (folder / "0.tar").write_bytes(shard)
    assert indexed(folder)[0] == 10
    for kept in {0, 1, len(last) // 2, max(len(last) - 7, 0)}:
        (folder / f"cut-{kept}").mkdir()
        (folder / f"cut-{kept}/0.tar").write_bytes(stopped_at(shard, shard.rindex(last) + kept))
        assert_refused(["index", folder / f"cut-{kept}"], "0.tar", "cut short", "--train-on")


@pytest.mark.parametrize("field", ["jpeg", "png", "npy"])
def test_only_the_last_entry_may_be_padded_or_end_in_silence(folder, field):
    files = {f"{number}.{field}": encoded(field, number) for number in range(20)}
    files[f"19.{field}"] += bytes(600)
    (folder / "0.tar").write_bytes(tar_of(files))
    assert indexed(folder)[0] == 20


@pytest.mark.parametrize(
    "last",
    [
        {"19.txt": bytes(range(250, 0, -1)) + bytes(600)},
        {"19.jpg": bytes(range(250, -1, -1)), "19.txt": None},
    ],
)
def test_the_last_entry_alone_may_be_binary_and_end_in_zeros(folder, last):
    (folder / "0.tar").write_bytes(
        tar_of({key: data for key, data in (captioned(20) | last).items() if data})
    )
    assert indexed(folder)[0] == 20


@pytest.mark.parametrize(("fields", "kept"), [(["npy"], 0), (["npy", "cls"], 1000)])
def test_a_cut_array_shows_by_its_lost_start_or_a_lost_label(folder, fields, kept):
    files = {f"{number}.{field}": encoded(field, number) for number in range(10) for field in fields}
    shard = tar_of(files)
    (folder / "0.tar").write_bytes(stopped_at(shard, shard.rindex(files["9.npy"]) + kept))
    assert_refused(["index", folder], "0.tar", "cut short", "--train-on")


@pytest.mark.parametrize("caption", [None, bytes(8)])
def test_a_last_sample_may_be_odd_in_a_way_that_others_are(folder, caption):
    for name, odd in [("0.tar", "3.txt"), ("1.tar", "19.txt")]:
        files = captioned(20) | {odd: caption}
        (folder / name).write_bytes(tar_of({key: data for key, data in files.items() if data}))
    assert indexed(folder)[0] == 40


@pytest.mark.parametrize(("usual", "label"), [(b"7", None), (b"\7\0\0\0", None), (b"\7\0\0\0", bytes(4))])
def test_only_the_last_sample_may_lack_a_label_or_have_one_of_zeros(folder, usual, label):
    fields = {"jpg": b"x" * 3000, "cls": usual}
    files = {f"{number}.{field}": data for number in range(20) for field, data in fields.items()}
    files["19.cls"] = label
    (folder / "0.tar").write_bytes(tar_of({key: data for key, data in files.items() if data}))
    assert indexed(folder)[0] == 20


@pytest.mark.parametrize("samples", range(5, 10))
def test_lost_samples_show_in_shards_whose_writer_fills_no_record(folder, samples):
    shard = tar_of({f"{number}.txt": b"x" * 512 for number in range(samples + 5)})
    shard = shard.rstrip(b"\0") + bytes(1024)
    if len(shard) % 10240 == 0:
        shard = tar_of({"a.txt": b"x" * 512})[:1024] + shard
    for name in "012":
        (folder / f"{name}.tar").write_bytes(shard)
    assert indexed(folder)[0] == 3 * (len(shard) // 1024 - 1)
    (folder / "1.tar").write_bytes(stopped_at(shard, len(shard) - 2048))
    assert_refused(["index", folder], folder / "1.tar", "more zeros", "--train-on")


def test_a_cut_download_has_the_very_bytes_of_such_a_shard(folder):
    sound = shard_with_a_long_record(folder, b"x" * (4096 - 512), "-b", "1000").read_bytes()
    rest = tarfile.TarInfo("b.jpg")
    rest.size = len(sound) - 4096 - 512 - 1024
    whole = sound[:4096] + rest.tobuf(tarfile.GNU_FORMAT) + b"y" * rest.size + bytes(1024)
    assert whole[:4096].ljust(len(whole), b"\0") == sound
    assert_refused(plan_of(folder), folder / "0.tar", "zeros")
    (other := folder / "whole").mkdir()
    (other / "0.tar").write_bytes(whole)
    assert indexed(other)[0] == 2


def test_the_top_index_of_mds_says_which_shards_count(folder):
    write_numbers_as_mds(folder / "a", range(9))
    write_numbers_as_mds(folder / "b", range(3))
    assert indexed(folder)[0] == 12
    index = json.loads((folder / "a/index.json").read_text())
    index["shards"][0]["raw_data"]["basename"] = "a/shard.00000.mds"
    (folder / "index.json").write_text(json.dumps(index))
    assert_refused(plan_of(folder), folder / "b/shard.00000.mds", "index.json")
    assert indexed(folder, "--exclude", "b")[0] == 9


@pytest.mark.parametrize("exclude", ["*.json", "index.json"])
def test_an_unpacked_mds_shard_counts_once_without_its_index(tmp_path, folder, exclude):
    write_numbers_as_mds(folder, range(9), compression="zstd")
    write_numbers_as_mds(tmp_path / "plain", range(9))
    shutil.copy(tmp_path / "plain/shard.00000.mds", folder)
    assert indexed(folder, "--exclude", exclude)[0] == 9


@pytest.mark.parametrize(
    ("kind", "log", "globs"),
    [
        ("Delta", "_delta_log/0.json", ["_delta_log"]),
        ("Hudi", ".hoodie/hoodie.properties", [".hoodie"]),
        ("Iceberg", "metadata/v1.metadata.json", ["metadata", "*.metadata.json"]),
    ],
)
def test_a_table_with_a_log_is_refused_unless_the_log_is_excluded_by_name(folder, kind, log, globs):
    (data := (table := folder / "table") / "data").mkdir(parents=True)
    for path in (folder / "a.parquet", data / "a.parquet"):
        pq.write_table(TABLE, path)
    assert (indexed(folder)[0], indexed(data)[0]) == (40, 20)
    write_files(table, log)
    assert_refused(plan_of(data), table, kind)
    assert indexed(data, "--exclude", globs[-1])[0] == 20
    assert_refused(plan_of(folder), table, kind, *globs)
    assert_refused(["index", folder, "--exclude", f"/table/{log[:3]}*"], table, kind)
    assert indexed(folder, *(f"--exclude={glob}" for glob in globs))[0] == 40
    assert indexed(folder, "--exclude", "table")[0] == 20


def test_a_file_that_only_ends_like_icebergs_log_makes_no_table(folder):
    write_files(folder, "metadata/books.metadata.json data/README.md")
    pq.write_table(TABLE, folder / "data/a.parquet")
    assert indexed(folder / "data")[0] == 20


def test_an_excluded_name_of_a_record_need_not_be_readable(folder):
    write_files(folder, "a.jsonl")
    for name in ("metadata", "index.json"):
        (folder / name).symlink_to("absent")
    assert indexed(folder, "--exclude", "metadata", "--exclude", "*.json")[0] == 1


def test_what_is_not_read_is_refused_with_the_remedy(tmp_path):
    pq.write_table(TABLE, tmp_path / "a.parquet", compression="brotli")
    assert_refused(["index", tmp_path / "a.parquet"], "a.parquet", "Brotli", "zstd")
    (tmp_path / "a.jsonl.xz").write_bytes(b"\xfd7zXZ\0")
    assert_refused(["index", tmp_path / "a.jsonl.xz"], "a.jsonl.xz", "zstd or gzip")
    write_stream(
        pa.table({"span": pa.array([(1, 2, 3)], pa.month_day_nano_interval())}), tmp_path / "a.arrow"
    )
    assert_refused(["index", tmp_path / "a.arrow"], "a.arrow", "span", "--columns")


def test_token_files_are_held_to_their_settings(folder):
    np.save(path := folder / "a.npy", np.arange(100, dtype=np.uint32))
    assert_refused(["index", folder, *TOKENS], path, "<u4", "--token-bytes")
    assert_refused(["index", folder, "--format", "tokens"], "--window")
    assert_refused(["index", folder, *TOKENS[2:]], "--format tokens")
    assert_refused(["index", folder, "--columns", "a"], "--columns")
    np.save(path, np.arange(100, dtype=np.uint16))
    path.write_bytes(path.read_bytes()[:-16])
    assert_refused(["index", folder, *TOKENS], path, "truncated")
    path.write_bytes(b"odd")
    assert_refused(["index", folder, *TOKENS], path, "truncated")
    (folder / "a.idx").write_bytes(b"no tokens!")
    assert_refused(["index", folder, *TOKENS], folder / "a.idx", "--exclude")


@pytest.mark.parametrize("name", ["a.npy.gz", "a.npz", "a.bin.zst", "zstd.bin"])
def test_packed_tokens_are_not_cut_into_windows(folder, name):
    tokens = np.arange(1000, dtype=np.uint16)
    np.savez(archive := io.BytesIO(), tokens)
    packed = {"a.npy.gz": gzip.compress(tokens), "a.npz": archive.getvalue()}.get(
        name, zstd(tokens.tobytes())
    )
    (folder / name).write_bytes(packed + bytes(len(packed) % 2))
    assert_refused(["index", folder, *TOKENS], folder / name, "unpack")


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def test_a_schema_that_nests_without_end_is_named(folder):
    group, depth = b"\x35\x00\x18\x01a\x15\x02\x00", 30_000
    schema = b"\x48\x01r\x15\x02\x00" + group * depth + b"\x15\x02\x25\x00\x18\x01x\x00"
    footer = b"\x15\x02\x19\xfc" + varint(depth + 2) + schema + b"\x16\x00\x19\x0c\x00"
    (folder / "a.parquet").write_bytes(b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    assert_refused(["index", folder], folder / "a.parquet", "too deeply")


def test_a_bomb_whose_footer_hides_its_size_is_named_before_it_takes_all_memory(folder):
    values = pa.DictionaryArray.from_arrays([0] * 100_000, pa.array(["a" * 10**6], pa.large_string()))
    table = pa.table({"texts": pa.ListArray.from_arrays([0, 100_000], values)})
    options = {"compression": "zstd", "store_schema": False, "dictionary_pagesize_limit": 1 << 30}
    pq.write_table(table, path := folder / "a.parquet", **options)
    size = varint(2 * 10**11)
    assert size in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(size, b"\x80" * (len(size) - 1) + b"\0"))
    limited = ["env", "RAYON_NUM_THREADS=2", "prlimit", "--data=3000000000", "--core=0"]
    done = subprocess.run([*limited, "reshuffle", "index", folder], capture_output=True, text=True)
    assert f"{path} has a sample of over" in done.stderr


def parquet_that_claims(values, unpacked_bytes=None):
    """One row in each of 8 columns, whose footer, page and two runs of deltas agree on so many `values`."""
    number = lambda it: varint(2 * it)  # noqa: E731
    page = 2 * (varint(1 << 30) + b"\x01" + varint(values) + b"\0\0\0")
    sizes = b"\x15" + number(unpacked_bytes or len(page)) + b"\x15" + number(len(page))
    chunk = b"\x15\0" + sizes + b"\x2c\x15" + number(values) + b"\x15\x0e\x15\x06\x15\x06\0\0" + page
    schema, columns = b"\x48\x01r\x15\x10\0", b""
    for at, name in enumerate(bytes([letter]) for letter in b"abcdefgh"):
        schema += b"\x15\x0c\x25\0\x18\x01" + name + b"\0"
        columns += b"\x26\0\x1c\x15\x0c\x19\x15\x0e\x19\x18\x01" + name
        columns += b"\x15" + number(bool(unpacked_bytes)) + b"\x16" + number(values)
        columns += 2 * (b"\x16" + number(len(chunk))) + b"\x26" + number(4 + at * len(chunk)) + b"\0\0"
    footer = b"\x15\x02\x19\x9c" + schema + b"\x16\x02\x19\x1c\x19\x8c" + columns + b"\x16\0\x16\x02\0\0"
    return b"PAR1" + 8 * chunk + footer + len(footer).to_bytes(4, "little") + b"PAR1"


@pytest.mark.parametrize("claims", [(32_000_000,), (1, 2**31 - 1)])
def test_a_file_that_lies_alike_everywhere_is_named_before_it_takes_all_memory(folder, claims):
    (folder / "a.parquet").write_bytes(parquet_that_claims(*claims))
    limited = ["env", "RAYON_NUM_THREADS=2", "prlimit", "--data=1500000000", "--core=0"]
    done = subprocess.run([*limited, "reshuffle", "index", folder], capture_output=True, text=True)
    assert re.search("a.parquet .* bomb", done.stderr), done.stderr


def huge_tar_entry(path):
    entry = tarfile.TarInfo("a.bin")
    entry.size = 8 << 30
    path.write_bytes(gzip.compress(entry.tobuf()) + gzip.compress(bytes(16 << 20)) * 512)


def zeros(megabytes):
    return pa.table({"zeros": pa.chunked_array([pa.array([bytes(1 << 20)] * 64)] * (megabytes // 64))})


BOMBS = {
    "one-line.jsonl.gz": lambda path: path.write_bytes(gzip.compress(b" " * (16 << 20)) * 512),
    "tiny-rows.jsonl.zst": lambda path: path.write_bytes(zstd(b"{}\n" * 1_000_000) * 1000),
    "no-rows.jsonl.zst": lambda path: path.write_bytes(zstd((b" " * 9999 + b"\n") * 1000) * 100),
    "one-entry.tar.gz": huge_tar_entry,
    "zeros.parquet": lambda path: pq.write_table(zeros(512), path, compression="zstd"),
    "zeros.feather": lambda path: feather.write_feather(zeros(512), path, "zstd"),
}


@pytest.mark.parametrize("name", BOMBS)
def test_a_decompression_bomb_is_named(folder, name):
    BOMBS[name](folder / name)
    assert_refused(["index", folder], folder / name, "bomb")


def test_staging_says_when_room_is_short_and_resumes_when_there_is_more(tmp_path, folder, disks, monkeypatch):
    write_text_parquet(folder)
    (staging := tmp_path / "staging").mkdir()
    for name, value in disks.environment.items():
        monkeypatch.setenv(name, value)
    index = ["index", folder, "--staging", staging]
    disks.set_capacity(staging, 100_000)
    assert_refused(index, "no room", staging, ".parquet", "--staging")
    # With a manifest the size is known, and nothing need be read to see that it does not fit.
    subprocess.run(["reshuffle", *index, "--no-staging"], check=True)
    assert_refused(index, "no room", staging, "are free")
    disks.set_capacity(staging, 10_000_000)
    subprocess.run(["reshuffle", *index], check=True)
    assert len(list(staging.glob("*/*.samples"))) == 3


def test_a_pax_value_may_hold_newlines(folder):
    with tarfile.open(folder / "0.tar", "w", format=tarfile.PAX_FORMAT) as shard:
        for entry in map(tarfile.TarInfo, ["a.txt", "b.txt"]):
            entry.size, entry.pax_headers = 1, {"SCHILY.acl.access": "user::rw-\n14 path=c.txt\n"}
            shard.addfile(entry, io.BytesIO(b"7"))
    assert indexed(folder)[0] == 2


def test_a_rewritten_corpus_needs_no_room_for_its_old_copies(tmp_path, folder, disks, monkeypatch):
    (staging := tmp_path / "staging").mkdir()
    for name, value in disks.environment.items():
        monkeypatch.setenv(name, value)
    disks.set_capacity(staging, 1_400_000)
    for version in "12":
        for name in "abcd":
            text = random.Random(version + name).randbytes(250_000).hex()
            (folder / f"{name}.jsonl").write_text(f'{{"text": "{text}"}}')
        subprocess.run(["reshuffle", "index", folder, "--staging", staging], check=True)
        assert len(list(staging.glob("*/*.samples"))) == 4


@pytest.mark.parametrize("kind", ["gnu", "posix"])
def test_a_shard_with_a_volume_label_is_read(tmp_path, folder, kind):
    for name in "a.txt", "b.txt":
        (tmp_path / name).write_text(name)
    packing = ["tar", f"--format={kind}", "--label=field", "-cf", folder / "0.tar", "a.txt", "b.txt"]
    subprocess.run(packing, cwd=tmp_path, check=True)
    assert run_reshuffle("index", folder).stdout.startswith("2 samples")
