"""Files from each format's real writer reach trainers as that format's own reader gives them."""

import datetime
import gzip
import io
import json
import random
import shutil
import subprocess
import tarfile
import uuid
from decimal import Decimal
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from PIL import Image
from pyarrow import feather

import reshuffle
import streaming_library
from cluster import PATIENCE_S, assert_whole
from test_bad_input import assert_refused

pytestmark = pytest.mark.usefixtures("folder")

WORDS = " ".join(topics.values()).split()


def text(number):
    rng = random.Random(number)
    start = rng.randrange(len(WORDS) - 500)
    return " ".join(WORDS[start : start + rng.randint(200, 500)])


def text_rows(numbers):
    return [{"id": number, "text": text(number), "tags": ["a"] * (number % 4)} for number in numbers]


def keyed(path, rows):
    return {f"{path}#{number}": row for number, row in enumerate(rows)}


def received(cluster, epoch=0, decode=reshuffle.row):
    """{key: decoded sample} over all workers, none of which may share a key."""
    parts = cluster.epoch(epoch).values()
    samples = {key: decode(sample) for part in parts for key, sample in zip(part.keys, part, strict=True)}
    assert len(samples) == sum(map(len, parts))
    return samples


def comparable(value):
    """A form whose `==` also compares types, time zones, arrays and pixels."""
    match value:
        case dict():
            return {name: comparable(item) for name, item in value.items()}
        case list() | tuple():
            return type(value), [comparable(item) for item in value]
        case np.ndarray():
            return value.dtype, value.shape, value.tobytes()
        case Image.Image():
            return type(value), value.mode, value.size, value.tobytes()
        case datetime.datetime():
            return value, value.utcoffset()
        case datetime.timedelta():
            return value
        case _:
            return type(value), str(value)


def table_of_every_type():
    noon = datetime.datetime(2021, 7, 1, 12, 30, 15, 250_000)
    columns = {
        "null": (pa.null(), [None, None]),
        "bool": (pa.bool_(), [True, False]),
        "int8": (pa.int8(), [-128, 127]),
        "int32": (pa.int32(), [-70_000, 70_000]),
        "int64": (pa.int64(), [-(2**63), 2**63 - 1]),
        "uint16": (pa.uint16(), [0, 2**16 - 1]),
        "uint64": (pa.uint64(), [2**40, 2**64 - 1]),
        "float16": (pa.float16(), [0.1, -2.5]),
        "float32": (pa.float32(), [0.1, float("inf")]),
        "float64": (pa.float64(), [0.1, float("nan")]),
        "string": (pa.string(), ["", "猫\0" * 40_000]),
        "large_string": (pa.large_string(), ["a", "b" * 300]),
        "string_view": (pa.string_view(), ["a", "longer than twelve bytes"]),
        "binary": (pa.binary(), [b"", b"\xff\0"]),
        "fixed": (pa.binary(16), [b"a" * 16, b"b" * 16]),
        "uuid": (pa.uuid(), [uuid.UUID(int=1).bytes, uuid.UUID(int=2**127).bytes]),
        "decimal": (pa.decimal128(10, 3), [Decimal("-1.500"), Decimal("0.000")]),
        "decimal256": (pa.decimal256(60, 2), [Decimal("1" * 50 + ".25"), Decimal("0.01")]),
        "date": (pa.date32(), [datetime.date(1, 1, 1), datetime.date(2024, 2, 29)]),
        "time_ms": (pa.time32("ms"), [noon.time(), datetime.time()]),
        "time_ns": (pa.time64("ns"), [noon.time(), datetime.time(23, 59, 59, 999_999)]),
        "naive": (pa.timestamp("us"), [noon, datetime.datetime(1900, 1, 1)]),
        "seconds": (pa.timestamp("s", "UTC"), [0, -1]),
        "zoned_seconds": (pa.list_(pa.timestamp("s", "Asia/Tokyo")), [[0, -1], []]),
        "zoned": (pa.timestamp("ms", "Asia/Tokyo"), [noon, 0]),
        "offset": (pa.timestamp("us", "-03:30"), [noon, 0]),
        "nanoseconds": (pa.timestamp("ns", "UTC"), [1_000_000_001, 1000]),
        "duration": (pa.duration("ns"), [-1500, 86_400 * 10**9]),
        "list": (pa.list_(pa.int32()), [[], [1, None, *range(70_000)]]),
        "nested": (pa.large_list(pa.list_(pa.string())), [[["a"], None, []], []]),
        "embedding": (pa.list_(pa.float32(), 2), [[0.5, 1.5], [0.1, 0.2]]),
        "struct": (
            pa.struct({"bytes": pa.binary(), "on": pa.date32()}),
            [{"bytes": b"x"}, {"on": noon.date()}],
        ),
        "map": (pa.map_(pa.string(), pa.date32()), [[("a", noon.date()), ("b", None)], []]),
        "category": (pa.dictionary(pa.int32(), pa.string()), ["cat", "dog"]),
    }
    arrays = {name: pa.array([*values, None], kind) for name, (kind, values) in columns.items()}
    arrays["bool8"] = pa.ExtensionArray.from_storage(pa.bool8(), pa.array([5, 0, None], pa.int8()))
    return pa.table(arrays)


def write_stream(table, path, **options):
    with pa.ipc.new_stream(path, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        writer.write_table(table, max_chunksize=2)


def test_parquet_of_every_type_and_codec_reads_as_in_pyarrow(up, folder):
    expected = {}
    for codec in ["none", "snappy", "gzip", "zstd", "lz4"]:
        path = folder / f"{codec}.parquet"
        version = "2.0" if codec == "zstd" else "1.0"
        pq.write_table(table_of_every_type(), path, 2, compression=codec, data_page_version=version)
        expected |= keyed(path.name, pq.read_table(path).to_pylist())
    pq.write_table(table_of_every_type()[:0], folder / "empty.parquet")
    assert comparable(received(up(2, corpus=folder))) == comparable(expected)


@pytest.mark.parametrize(
    "options",
    [
        {"store_schema": False},
        {"coerce_timestamps": "us", "allow_truncated_timestamps": True},
        {"use_deprecated_int96_timestamps": True},
        {"use_compliant_nested_type": False, "use_dictionary": False},
    ],
)
def test_parquet_reads_as_in_pyarrow_however_its_types_were_stored(up, folder, options):
    table = table_of_every_type()
    table = table.append_column("ids", pa.StructArray.from_arrays([table["uuid"].chunk(0)], ["id"]))
    pq.write_table(table, path := folder / "a.parquet", **options)
    expected = keyed(path.name, pq.read_table(path).to_pylist())
    assert comparable(received(up(1, corpus=folder))) == comparable(expected)


def test_parquet_with_a_dictionary_of_any_type_reads_as_in_pyarrow(up, folder):
    table, indices = table_of_every_type(), pa.array([1, 0, None, 1])
    names = ["bool", "int8", "float32", "binary", "fixed", "decimal", "decimal256", "date", "zoned"]
    columns = {name: pa.DictionaryArray.from_arrays(indices, table[name].chunk(0)[:2]) for name in names}
    columns["null"] = pa.DictionaryArray.from_arrays(pa.nulls(4, pa.int32()), pa.nulls(0))
    pq.write_table(pa.table(columns), path := folder / "a.parquet")
    expected = keyed(path.name, pq.read_table(path).to_pylist())
    assert comparable(received(up(1, corpus=folder))) == comparable(expected)


def test_rows_have_the_columns_that_they_were_partitioned_by(up, folder):
    table = pa.table({"id": range(6), "label": ["7", "a b/c", None] * 2, "year": [1999, -1] * 3})
    pq.write_to_dataset(table, folder, partition_cols=["label", "year"])
    subprocess.run(["reshuffle", "index", folder, "--no-staging"], check=True)

    def assert_as_in_pyarrow(*columns):
        flags = [f"--columns={column}" for column in columns]
        rows = received(up(1, *flags, corpus=folder)).values()
        expected = pyarrow.dataset.dataset(folder, partitioning="hive").to_table(
            columns=list(columns) or None
        )
        assert sorted(map(repr, rows)) == sorted(map(repr, expected.to_pylist()))

    assert_as_in_pyarrow()
    assert_as_in_pyarrow("year")
    # The labels that are left are all numbers.
    shutil.rmtree(folder / "label=a%20b%2Fc")
    shutil.copytree(folder / "label=7", folder / "label=0x1F")
    subprocess.run(["reshuffle", "index", folder], check=True)
    assert_as_in_pyarrow()


def test_arrow_files_and_streams_of_every_type_read_as_in_pyarrow(up, folder):
    table = table_of_every_type()
    for codec in ["uncompressed", "lz4", "zstd"]:
        feather.write_feather(table, folder / f"{codec}.feather", codec, chunksize=2)
    write_stream(table, folder / "plain.arrows")
    write_stream(table, folder / "zstd.arrow", compression="zstd")
    expected = {
        key: row for path in folder.iterdir() for key, row in keyed(path.name, table.to_pylist()).items()
    }
    assert comparable(received(up(2, corpus=folder))) == comparable(expected)


def test_what_datasets_writes_reads_as_in_datasets(up, tmp_path):
    import datasets

    datasets.Dataset.from_list(text_rows(range(60))).save_to_disk(tmp_path / "arrow", num_shards=2)
    dataset = datasets.load_from_disk(tmp_path / "arrow")
    dataset.map(lambda row: {"id": -1})  # leaves a cache of other rows beside the data
    dataset.to_parquet(tmp_path / "one.parquet")
    dataset.to_json(tmp_path / "lines/train.json")
    assert list((tmp_path / "arrow").glob("cache-*.arrow"))
    for corpus, flags in [("arrow", ()), ("one.parquet", ()), ("lines", ("--format", "jsonl"))]:
        rows = received(up(2, *flags, corpus=tmp_path / corpus)).values()
        assert sorted(rows, key=lambda row: row["id"]) == list(dataset)


def test_shards_that_an_earlier_save_to_disk_left_are_no_samples(up, folder):
    import datasets

    raw = datasets.Dataset.from_list(text_rows(range(30)))
    datasets.DatasetDict(train=raw, earlier=raw).save_to_disk(folder, num_shards={"train": 3, "earlier": 1})
    kept = raw.filter(lambda row: row["id"] % 3)
    datasets.DatasetDict(train=kept).save_to_disk(folder, num_shards={"train": 2})
    assert list(datasets.load_from_disk(folder)) == ["train"]
    for corpus, flags in [(folder, ()), (folder / "train", ("--exclude", "*.json"))]:
        rows = received(up(2, *flags, corpus=corpus)).values()
        assert sorted(rows, key=lambda row: row["id"]) == list(kept)
    (folder / "train/data-00001-of-00002.arrow").unlink()
    assert_refused(["index", folder], "data-00001-of-00002.arrow", "missing", "state.json")


def test_an_image_column_of_datasets_decodes_as_in_datasets(up, folder):
    import datasets

    images = [mds_sample(number)["png"][1] for number in range(4)]
    features = datasets.Features({"id": datasets.Value("int64"), "image": datasets.Image()})
    dataset = datasets.Dataset.from_dict({"id": range(4), "image": images}, features)
    dataset.to_parquet(folder / "a.parquet")
    rows = {key: features.decode_example(row) for key, row in received(up(2, corpus=folder)).items()}
    assert comparable(rows) == comparable(keyed("a.parquet", dataset))


def test_json_lines_come_as_they_were_written(up, folder):
    lines = [
        json.dumps(row).encode() for row in [*text_rows(range(30)), {"loss": float("nan"), "猫": "\ud800"}]
    ]
    written = b"\n".join(lines) + b"\n"
    (folder / "a.jsonl").write_bytes(written)
    (folder / "b.json.gz").write_bytes(gzip.compress(written))
    (folder / "c.jsonl.zst").write_bytes(pa.compress(written, "zstd", asbytes=True))
    expected = {key: line for path in folder.iterdir() for key, line in keyed(path.name, lines).items()}
    cluster = up(3, corpus=folder)
    for epoch in range(3):
        assert_whole(cluster.epoch(epoch), expected)


def mds_sample(number):
    pixels = np.random.default_rng(number).integers(0, 256, (9, 7, 3), np.uint8)
    image = Image.fromarray(pixels)
    return {
        "bytes": ("bytes", b"\0" * number),
        "str": ("str", text(number)),
        "int": ("int", -number),
        "uint8": ("uint8", number),
        "float16": ("float16", number / 7),
        "any_array": ("ndarray", np.arange(300 + number, dtype=np.int16)),
        "typed_array": ("ndarray:float32", pixels.astype(np.float32)),
        "fixed_array": ("ndarray:uint8:9,7,3", pixels),
        "str_int": ("str_int", 10**30 + number),
        "str_float": ("str_float", number / 3),
        "str_decimal": ("str_decimal", Decimal(number) / 8),
        "json": ("json", {"a": [number, None]}),
        "pil": ("pil", image),
        "jpeg": ("jpeg", image),
        "png": ("png", image),
        "pngs": ("list[png]", [image] * (number % 3)),
        "jpegs": ("jpeg_array", [jpeg_bytes(image)] * 2),
        "pkl": ("pkl", {number}),
    }


def jpeg_bytes(image):
    image.save(file := io.BytesIO(), "JPEG")
    return file.getvalue()


def write_mds(folder, samples=30, compression=None):
    writer = streaming_library.load("format.mds").MDSWriter
    columns = {name: encoding for name, (encoding, _) in mds_sample(0).items()}
    with writer(out=str(folder), columns=columns, compression=compression, size_limit=60_000) as out:
        for number in range(samples):
            out.write({name: value for name, (_, value) in mds_sample(number).items()})


@pytest.mark.parametrize("compression", [None, "zstd", "gz:1"])
def test_mds_reads_as_in_streaming(up, tmp_path, folder, compression):
    write_mds(tmp_path / "plain")
    write_mds(folder, compression=compression)
    # Streaming leaves a shard that it has unpacked beside the compressed one.
    shutil.copy(tmp_path / "plain/shard.00001.mds", folder)
    dataset = streaming_library.load("local").LocalDataset(str(tmp_path / "plain"))
    samples = received(up(2, corpus=folder), decode=bytes)
    rows = [reshuffle.row(sample, allow_unsafe_types=True) for sample in samples.values()]
    assert comparable(sorted(rows, key=lambda row: -row["int"])) == comparable(dataset[:])
    with pytest.raises(ValueError, match="allow_unsafe_types"):
        reshuffle.row(samples.popitem()[1])


def test_compressed_shards_read_as_in_webdataset(up, folder):
    import webdataset

    with webdataset.ShardWriter(str(folder / "%d.tar.gz"), maxcount=20, verbose=0) as writer:
        for number in range(50):
            writer.write(
                {"__key__": f"s/{number}", "txt": text(number), "cls": number, "meta.json": {"a": 1}}
            )
    expected = {
        f"{Path(sample['__url__']).name}/{sample['__key__']}": {
            name: value for name, value in sample.items() if not name.startswith("__")
        }
        for sample in webdataset.WebDataset(list(map(str, folder.iterdir())), shardshuffle=False)
    }
    assert len(expected) == 50
    assert received(up(2, corpus=folder), decode=reshuffle.fields) == expected


@pytest.mark.parametrize("mode", ["w", "w:gz"])
def test_entries_that_webdataset_passes_over_are_no_samples(up, folder, mode):
    import webdataset

    path = folder / ("0.tar" if mode == "w" else "0.tar.gz")
    names = "README .DS_Store __meta__/a.json ._0.cls 0.cls ._0.jpg 0.jpg ._1.jpg 1.jpg LICENSE"
    with tarfile.open(path, mode) as shard:
        for name in names.split():
            entry = tarfile.TarInfo(name)
            entry.size = len(name)
            shard.addfile(entry, io.BytesIO(name.encode()))
    expected = {
        f"{path.name}/{sample['__key__']}": {name: sample[name] for name in sample if name[0] != "_"}
        for sample in webdataset.WebDataset(str(path), shardshuffle=False)
    }
    cluster = up(1, corpus=folder)
    assert received(cluster, decode=reshuffle.fields) == expected
    assert "leaving out 7 entries" in cluster.log.read_text()


@pytest.mark.parametrize(("name", "dtype"), [("train.bin", np.uint16), ("train.npy", np.int32)])
def test_tokens_come_in_the_windows_of_numpy(up, folder, name, dtype):
    tokens = np.random.default_rng(0).integers(0, 50_000, 129 * 40 + 100).astype(dtype)
    np.save(folder / name, tokens) if name.endswith(".npy") else tokens.tofile(folder / name)
    flags = ("--format", "tokens", "--window", 129, "--token-bytes", tokens.itemsize)
    windows = received(
        up(2, *flags, corpus=folder / name), decode=lambda sample: np.frombuffer(sample, dtype)
    )
    assert comparable(windows) == comparable(keyed(name, tokens[: 129 * 40].reshape(40, 129)))


@pytest.mark.parametrize("ending", ["parquet", "arrow", "jsonl", "mds"])
def test_only_the_chosen_columns_are_sent(up, folder, ending):
    rows = [{"id": number, "noise": random.randbytes(5000).hex(), "text": "NaN"} for number in range(20)]
    if ending == "mds":
        with streaming_library.load("format.mds").MDSWriter(
            out=str(folder), columns={"id": "int", "noise": "str", "text": "str"}
        ) as out:
            for row in rows:
                out.write(row)
    elif ending == "jsonl":
        (folder / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    else:
        (pq.write_table if ending == "parquet" else write_stream)(
            pa.Table.from_pylist(rows), folder / f"a.{ending}"
        )
    cluster = up(2, "--columns", "text,id", corpus=folder)
    assert sorted(received(cluster).values(), key=lambda row: row["id"]) == [
        {"id": n, "text": "NaN"} for n in range(20)
    ]
    assert cluster.status()["epochs"][0]["link_bytes"] < 10_000
    assert "--columns 'id' --columns 'text'" in cluster.command("status")


def write_text_parquet(folder, rows=600, **options):
    """Returns the rows by key."""
    folder.mkdir(exist_ok=True)
    expected = {}
    for file in range(3):
        part = text_rows(range(file, rows, 3))
        pq.write_table(pa.Table.from_pylist(part), folder / f"{file}.parquet", **options)
        expected |= keyed(f"{file}.parquet", part)
    return expected


@pytest.mark.parametrize("scheme", ["ring", "lookahead", "structured", "uncoded"])
def test_text_stays_compressed_on_the_link_and_on_disk(up, folder, scheme):
    expected = write_text_parquet(folder)
    text_bytes = sum(len(row["text"]) for row in expected.values())
    cluster = up(6, "--scheme", scheme, "--senders", 2, corpus=folder)
    for epoch in range(4):
        assert received(cluster, epoch) == expected
    status = cluster.status()
    assert status["epochs"][0]["link_bytes"] < 0.65 * text_bytes
    assert max(worker["disk_used_bytes"] for worker in status["workers"]) < 0.65 * 3 * text_bytes / 6


@pytest.mark.parametrize("spare", [0, 2])
def test_rows_that_compress_unevenly_survive_loss_and_faults(up, folder, spare):
    """Rows of one length are stored in 30 to 4,000 bytes, so a worker cannot foresee their room."""
    rng = random.Random(0)
    rows = [{"data": rng.randbytes(rng.choice([0, 500, 4000])).ljust(4000)} for _ in range(1500)]
    pq.write_table(pa.Table.from_pylist(rows), folder / "a.parquet")
    cluster = up(6, "--spare", spare, "--loss", 0.02, "--senders", 2, corpus=folder)
    for epoch, victim in enumerate([None, "s0", "w1", None, "m0", "w4", None]):
        if victim:
            cluster.kill(victim)
            if victim == "w4":
                shutil.rmtree(cluster.nodes[victim]["dir"])
            cluster.restart(victim)
        assert received(cluster, epoch) == keyed("a.parquet", rows)


def write_rows_whose_longest_alone_do_not_compress(folder, noise=200):
    rng = random.Random(2)
    rows = [rng.randbytes(noise).ljust(8000) if number % 6 else rng.randbytes(9000) for number in range(6000)]
    pq.write_table(pa.table({"data": rows}), folder / "a.parquet", compression="zstd")


def test_epochs_cost_under_half_though_only_rows_of_some_sizes_compress(up, folder):
    write_rows_whose_longest_alone_do_not_compress(folder)
    cluster = up(8, "--transport", "relay", corpus=folder)
    for epoch in range(6):
        cluster.epoch(epoch)
    assert all(it["link_bytes"] < it["uncoded_bytes"] / 2 for it in cluster.status()["epochs"][1:])


def test_slices_do_not_depend_on_how_the_files_were_written(up, tmp_path):
    write_text_parquet(tmp_path / "a", compression="zstd", compression_level=19)
    write_text_parquet(tmp_path / "b", compression="snappy", row_group_size=7, use_dictionary=False)
    first, second = (up(3, corpus=tmp_path / name).epoch(2) for name in "ab")
    assert all((first[name].job, first[name].keys) == (second[name].job, second[name].keys) for name in first)


def test_a_job_goes_on_when_its_staged_copies_are_lost_or_rot(up, folder):
    expected = write_text_parquet(folder)
    cluster = up(4, "--spare", 0, corpus=folder)
    assert received(cluster, 0) == expected
    lost, rotten, _ = cluster.run.glob("staged/*/*.samples")
    lost.unlink()
    with rotten.open("r+b") as file:
        file.write(bytes(rotten.stat().st_size))
    for epoch in range(1, 4):
        assert received(cluster, epoch) == expected

    cluster.kill("s0")
    shutil.rmtree(cluster.run / "staged")
    cluster.restart("s0")
    for epoch in range(4, 7):
        assert received(cluster, epoch) == expected


def test_a_job_reads_no_file_again_that_was_indexed_ahead(up, tmp_path, folder):
    expected = write_text_parquet(folder)
    subprocess.run(["reshuffle", "index", folder], check=True, timeout=PATIENCE_S)
    cluster = up(2, corpus=folder)
    shutil.rmtree(folder)
    assert received(cluster) == expected
    assert not (cluster.run / "staged").exists()


def test_a_sender_on_another_machine_stages_for_itself(up, tmp_path, folder):
    expected = write_text_parquet(folder)
    cluster = up(2, corpus=folder)
    cluster.kill("s0")
    argv = cluster.nodes["s0"]["argv"]
    for flag in ["--manifest", "--staging"]:
        argv[argv.index(flag) + 1] = str(tmp_path / f"its-own{flag}")
    cluster.restart("s0")
    for epoch in (0, 7):
        assert received(cluster, epoch) == expected
    assert len(list(tmp_path.glob("its-own--staging/*/*.samples"))) == 3


def test_a_data_loader_gets_rows(up, folder):
    from torch.utils.data import DataLoader

    from reshuffle.torch import Dataset

    expected = write_text_parquet(folder, rows=30)
    socket = up(1, corpus=folder).socket("w0")
    dataset = Dataset(socket, tail="uneven", transform=lambda _, sample: reshuffle.row(sample))
    dataset.set_epoch(0)
    rows = DataLoader(dataset, batch_size=None, num_workers=2)
    assert sorted(rows, key=lambda row: row["id"]) == sorted(expected.values(), key=lambda row: row["id"])


@pytest.mark.parametrize(
    "sample", [b"", b"\xff\xd8\xff", b"\x89PNG\r\n", b"\x81\xa1a", b"\x80\x80", b"\x81" * 9999]
)
def test_other_bytes_are_no_row(sample):
    with pytest.raises(ValueError, match="not a row"):
        reshuffle.row(sample)
