"""Shards that differ only as their writers make them differ are read as one corpus."""

import gzip
import shutil
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from test_bad_input import assert_refused
from test_corpus_lists import LINE, TAR, write
from test_formats import comparable, received, write_stream
from test_selection import indexed

pytestmark = pytest.mark.usefixtures("folder")


def in_order(rows):
    return [rows[key] for key in sorted(rows)]


def test_shards_that_pandas_wrote_one_by_one_read_as_in_pyarrow(up, folder):
    usual = {"id": [1, 2], "caption": ["a", "b"], "tags": [["x"], []], "box": [{"x": 1}, {"x": 2}]}
    frames = [
        pd.DataFrame(usual),
        pd.DataFrame(usual | {"caption": [None, None], "box": [{"x": None}, None]}),
        pd.DataFrame(usual | {"caption": [float("nan")] * 2, "tags": [[], []]}),
        pd.DataFrame(usual | {"id": [3, None], "tags": [None, None]}),
        pd.DataFrame(usual).astype({"id": "int8"}),
        pd.DataFrame(usual, index=["kept", "too"]),
        pd.DataFrame({name: [] for name in usual}),
        pd.DataFrame(),
    ]
    for number, frame in enumerate(frames):
        frame.to_parquet(folder / f"{number}.parquet")
    expected = comparable(pq.read_table(folder).to_pylist())
    cluster = up(2, "--spare", 0, corpus=folder)
    assert comparable(in_order(received(cluster))) == expected
    # A sender that stages anew must convert the same files in the same way.
    cluster.kill("s0")
    shutil.rmtree(cluster.run / "staged")
    cluster.restart("s0")
    assert comparable(in_order(received(cluster, 5))) == expected
    assert indexed(folder, "--columns", "caption")[0] == 12


def test_rows_follow_the_shards_that_are_there_now(up, folder):
    def rows_beside(columns):
        pq.write_table(pa.table(columns), folder / "b.parquet")
        indexed(folder)
        return comparable(received(up(1, corpus=folder))["a.parquet#0"])

    index = {"__index_level_0__": [7, 9]}
    pq.write_table(pa.table({"x": [1.0, None], "y": [None, None]} | index), folder / "a.parquet")
    assert rows_beside({"x": [1, 2], "y": ["a", "b"]}) == comparable({"x": 1, "y": None})
    as_stored = {"x": 1.0, "y": None, "__index_level_0__": 7}
    assert rows_beside({"x": [0.5, 1], "y": [1, 2]} | index) == comparable(as_stored)


@pytest.mark.parametrize("write_table", [pq.write_table, write_stream])
def test_types_that_give_the_same_values_agree(folder, write_table):
    ending = "parquet" if write_table is pq.write_table else "arrow"
    for name, price, unit in [("a", "1.5", "us"), ("b", "100.25", "ns")]:
        table = pa.table({"price": [Decimal(price)], "at": pa.array([0], pa.timestamp(unit))})
        write_table(table, folder / f"{name}.{ending}")
    write_table(pa.table({"price": [None], "at": [None]}), folder / f"c.{ending}")
    assert indexed(folder) == (3, "")


@pytest.mark.parametrize(
    "columns",
    [
        [[None], [1], ["a"]],
        [[[]], [[1]], [["a"]]],
        [[[]], ["a"]],
        [[1.0, None], [1], [0.5]],
        [[{"a": None}], [{"b": 1}]],
    ],
)
def test_an_empty_column_hides_no_conflict_between_others(folder, columns):
    for number, column in enumerate(columns):
        pq.write_table(pa.table({"x": column}), folder / f"{number}.parquet")
    assert_refused(["index", folder], "schema", "--columns")


def parquet_with_counts(path, total, last_group=3):
    """Six rows in two groups. Thrift stores a small count as twice its value."""
    pq.write_table(pa.table({"id": range(6)}), path, row_group_size=3)
    contents = path.read_bytes().replace(b"\x16\x0c\x19\x2c", bytes([0x16, 2 * total, 0x19, 0x2C]))
    before, _, after = contents.rpartition(b"\x16\x06\x26")
    path.write_bytes(before + bytes([0x16, 2 * last_group, 0x26]) + after)
    footer = pq.read_metadata(path)
    assert (footer.num_rows, footer.row_group(1).num_rows) == (total, last_group)


def test_parquet_gives_its_row_groups_though_its_footer_counts_fewer_rows(up, folder):
    for total in (0, 3):
        parquet_with_counts(folder / f"{total}.parquet", total)
    assert in_order(received(up(1, corpus=folder))) == 2 * [{"id": number} for number in range(6)]


@pytest.mark.parametrize("counts", [(9, 3), (3, 0)])
def test_parquet_whose_footer_has_lost_a_row_group_is_refused(folder, counts):
    parquet_with_counts(folder / "a.parquet", *counts)
    assert_refused(["index", folder], "a.parquet", "damaged")


def test_a_column_of_jsonl_is_a_typo_only_if_no_file_has_it(up, folder):
    write(folder, {"a.jsonl": {"text": "a"}, "b.jsonl": {"text": "b", "url": "u"}})
    rows = received(up(1, "--columns", "text,url", corpus=folder))
    assert in_order(rows) == [{"text": "a", "url": None}, {"text": "b", "url": "u"}]
    (folder / "b.jsonl").unlink()
    assert_refused(["index", folder, "--columns", "text,url"], '"url"', "--columns")


@pytest.mark.parametrize("padding", [1, 512, 10240])
def test_gzip_that_is_padded_with_zeros_is_read(folder, padding):
    write(folder, {"a.jsonl.gz": 2 * (gzip.compress(LINE) + bytes(padding))})
    write(folder, {"a.tar.gz": gzip.compress(TAR) + bytes(padding)})
    assert [indexed(folder / name)[0] for name in ("a.jsonl.gz", "a.tar.gz")] == [2, 1]


@pytest.mark.parametrize(
    "rest", [bytes(2 << 20), bytes(9) + b"and other bytes", gzip.compress(LINE)[:-8] + bytes(512)], ids=len
)
def test_zeros_that_a_stopped_download_left_are_no_padding(folder, rest):
    write(folder, {"a.jsonl.gz": gzip.compress(LINE) + rest})
    assert_refused(["index", folder], "a.jsonl.gz", "damaged")
