"""Token files are read as their headers, indexes and shapes say, and no flag may contradict those."""

import pickle
import struct

import numpy as np
import pytest

from memory_bucket import bucket
from test_bad_input import assert_refused
from test_corpus_lists import GAP, write
from test_formats import keyed, received
from test_selection import indexed, plan_of

pytestmark = pytest.mark.usefixtures("folder")


def tokens(width):
    return np.arange(1000, 1064, dtype=f"<u{width}")


def flags(width, window=16):
    return ("--format", "tokens", "--window", window, "--token-bytes", width)


def llmc_header(magic, version):
    return struct.pack("<3i", magic, version, 64).ljust(1024, b"\0")


HEADERS = {
    "llm.c": (llmc_header(20240520, 1), 2),
    "llm.c for Llama 3": (llmc_header(20240801, 7), 4),
    "llm.c, widened": (llmc_header(20240520, 1), 4),
    "llm.c with another magic": (llmc_header(278895051, 1), 2),
    "lit-gpt": (b"LITPKDS" + struct.pack("<QBQ", 1, 8, 64), 2),
    "lit-gpt in int32": (b"LITPKDS" + struct.pack("<QBQ", 1, 4, 64), 4),
}


@pytest.mark.parametrize("width", [2, 4])
def test_no_header_is_trained_on(up, folder, width):
    headers = {f"{name}.bin": header for name, (header, its_width) in HEADERS.items() if its_width == width}
    write(folder, {name: header + tokens(width).tobytes() for name, header in headers.items()})
    windows = [window.tobytes() for window in tokens(width).reshape(4, 16)]
    expected = {key: window for name in headers for key, window in keyed(name, windows).items()}
    assert received(up(2, *flags(width), corpus=folder), decode=bytes) == expected


@pytest.mark.parametrize("writer", HEADERS)
def test_flags_that_contradict_a_header_are_refused(folder, writer):
    header, width = HEADERS[writer]
    write(folder, {"a.bin": header + tokens(width).tobytes()})
    assert_refused(["index", folder, *flags(6 - width)], "a.bin", f"--token-bytes {width}")
    assert_refused(["index", folder], "a.bin", "--format tokens")


@pytest.mark.parametrize(
    ("contents", "word"),
    [
        (HEADERS["llm.c"][0] + bytes(100), "truncated"),
        (HEADERS["llm.c"][0][:100], "truncated"),
        (HEADERS["lit-gpt"][0] + bytes(100), "truncated"),
        (2 * (HEADERS["llm.c"][0] + bytes(128)), "more follows"),
        (llmc_header(20240522, 1) + bytes(128), "evaluation set"),
        (struct.pack("<3I", 1, 12, 140) + bytes(128), "LitData"),
        (pickle.dumps(list(range(64))), "another format"),
        (struct.pack("<Q", 8) + b'{"a":{}}' + bytes(128), "another format"),
        (b"version https://git-lfs.github.com/spec/v1\n ", "Git LFS"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_file_that_is_not_just_its_tokens_is_refused(folder, contents, word):
    write(folder, {"a.bin": bytes(128), "chunk-0-0.bin": contents})
    assert_refused(["index", folder, *flags(2)], "chunk-0-0.bin", word)


def megatron_index(lengths, has_documents=True):
    """For int32. fairseq's has no documents."""
    lengths, documents = np.array(lengths, "<i4"), np.arange(len(lengths) + 1, dtype="<i8")
    header = b"MMIDIDX\0\0" + struct.pack("<QBQ", 1, 4, len(lengths))
    table = lengths.tobytes() + (4 * (lengths.cumsum(dtype="<i8") - lengths)).tobytes()
    return header + (
        struct.pack("<Q", len(documents)) + table + documents.tobytes() if has_documents else table
    )


INDEXES = {
    "Megatron": ("a.bin", {"a.idx": megatron_index([40, 24])}),
    "Megatron, long": ("a.bin", {"a.idx": megatron_index([40] + [0] * 20_000 + [24])}),
    "fairseq": ("a.bin", {"a.idx": megatron_index([40, 24], has_documents=False)}),
    "datatrove": ("a.ds", {"a.ds.metadata": b"gpt2|4\n64\n64 T", "a.ds.index": bytes(8)}),
    "datatrove, older": ("a.ds", {"a.ds.metadata": b"gpt2\n64\n64 T", "all.ds.metadata": b"gpt2\n64\n64 T"}),
}


@pytest.mark.parametrize("writer", INDEXES)
def test_tokens_are_held_to_the_index_beside_them(folder, writer):
    name, beside = INDEXES[writer]
    index, *_ = beside
    write(folder, beside | {name: tokens(4).tobytes()})
    for corpus in [(folder,), (folder, "--exclude", f"*.{index.split('.')[-1]}"), (folder / name,)]:
        assert indexed(*corpus, *flags(4)) == (4, "")
        assert_refused(plan_of(*corpus, *flags(2)), name, index, "--token-bytes")
    assert indexed(folder, *flags(2), "--exclude", index)[0] == 8
    write(folder, {name: tokens(4)[:48].tobytes()})
    assert_refused(["index", folder, *flags(4)], name, "truncated", "64 tokens")


def test_megatrons_files_are_read_as_they_are_from_a_bucket(up, monkeypatch):
    objects = {"0.bin": tokens(4).tobytes(), "0.idx": megatron_index([64])}
    with bucket(monkeypatch, objects) as requests:
        assert_refused(["index", "s3://bucket", *flags(2)], "int32", "--token-bytes 4")
        assert [key for _, key in requests if key] == ["0.idx"]
        assert_refused(["index", "s3://bucket/{0..0}.bin", *flags(2)], "int32", "--token-bytes 4")
        windows = received(up(1, *flags(4), corpus="s3://bucket"), decode=bytes)
        assert windows == keyed("0.bin", map(bytes, tokens(4).reshape(4, 16)))
        objects["1.idx"] = objects["0.idx"]
        assert_refused(["index", "s3://bucket", *flags(4)], "1.bin", "is missing", GAP)


@pytest.mark.parametrize("shape", [(4, 16), (4, 1, 16), (4, 16, 1)])
def test_no_window_cuts_across_the_sequences_of_an_npy(folder, shape):
    np.save(folder / "a.npy", tokens(2).reshape(shape))
    for window in (15, 17, 32):
        assert_refused(["index", folder, *flags(2, window)], "a.npy", "16 tokens", "--window")
    assert [indexed(folder, *flags(2, window))[0] for window in (16, 8)] == [4, 8]


def test_no_window_cuts_across_the_last_axis_of_three(folder):
    np.save(folder / "a.npy", tokens(2)[:48].reshape(2, 4, 6))
    assert_refused(["index", folder, *flags(2, 8)], "a.npy", "6 tokens", "--window")
    assert [indexed(folder, *flags(2, window))[0] for window in (3, 6, 12, 24)] == [16, 8, 4, 2]


@pytest.mark.parametrize("shape", [(64,), (1, 64), (64, 1)])
def test_an_npy_of_one_sequence_takes_any_window(folder, shape):
    np.save(folder / "a.npy", tokens(2).reshape(shape))
    assert indexed(folder, *flags(2, 15))[0] == 4


@pytest.mark.parametrize("writer", HEADERS)
def test_a_header_gives_the_width(up, folder, writer):
    header, width = HEADERS[writer]
    write(folder, {"a.bin": header + tokens(width).tobytes()})
    windows = received(up(1, *flags(width)[:-2], corpus=folder), decode=bytes)
    assert windows == keyed("a.bin", map(bytes, tokens(width).reshape(4, 16)))


def test_signed_beside_unsigned_tokens_are_named_by_the_type_that_reads_both(folder):
    np.save(folder / "a.npy", np.arange(16, dtype="int16"))
    np.save(folder / "b.npy", np.arange(50_000, 50_016, dtype="uint16"))
    assert "the tokens are uint16" in indexed(folder, *flags(2)[:-2])[1]


def test_an_index_gives_the_width_of_its_own_file_only(up, folder):
    write(folder, {"a.bin": tokens(4).tobytes(), "a.idx": megatron_index([64])})
    no_width = flags(4)[:-2]
    assert "the tokens are int32" in indexed(folder, *no_width)[1]
    windows = received(up(1, *no_width, corpus=folder), decode=bytes)
    assert windows == keyed("a.bin", map(bytes, tokens(4).reshape(4, 16)))
    write(folder, {"b.bin": tokens(4).tobytes()})
    assert_refused(["index", folder, *no_width], "b.bin", "give --token-bytes")
    write(folder, {"b.bin": llmc_header(20240520, 1) + tokens(2).tobytes()})
    assert_refused(["index", folder, *no_width], "b.bin", "uint16", "a.bin", "int32")
