"""Lists of keys as users save them give the same view as clean ones, or a message that names the cause."""

import gzip
import json
import subprocess

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import reshuffle
from recipes import command, refusal
from test_corpus_lists import write

KEYS = ["a/1.bin", "a/café 2.bin", "b/3.bin"]
SOURCES = ["x", "y", "x"]
LINES = [f"{key}\t{source}" for key, source in zip(KEYS, SOURCES, strict=True)]


@pytest.fixture
def index(folder, tmp_path):
    write(folder, {key: key.encode() * 3 for key in [*KEYS, "b/4.bin"]})
    return ["index", folder, "--manifest", tmp_path / "m", "--view", "v"]


def parquet(kind=None, **options):
    def save(path):
        columns = {"score": [0.5] * 3, "source": pa.array(SOURCES, kind), "key": pa.array(KEYS, kind)}
        pq.write_table(pa.table(columns), path, **options)

    return save


def text(content, encoding="utf-8"):
    return lambda path: path.write_bytes(content.encode(encoding))


def frame():
    return pd.DataFrame({"key": KEYS, "source": SOURCES, "nested": [[1], [], [2]]}, index=[7, 3, 9])


AS_SAVED = {
    "CRLF": text("\r\n".join(LINES) + "\r\n"),
    "byte-order mark": text("\n".join(LINES), "utf-8-sig"),
    "UTF-16": text("\r\n".join(LINES), "utf-16"),
    "joined, each with a mark": text("\ufeff" + "".join(f"\ufeff{line}\r\n" for line in LINES) + "\ufeff"),
    "joined UTF-16": lambda path: path.write_bytes(b"".join(f"{it}\r\n".encode("utf-16") for it in LINES)),
    "blank lines": text("\n \n" + "\n\n\t\n".join(LINES) + "\n\n"),
    "repeats, in another order": text("\n".join(LINES[::-1] + LINES)),
    "JSON strings": text("".join(f"{json.dumps(k)}\t{s}\n" for k, s in zip(KEYS, SOURCES, strict=True))),
    "all in quotes": lambda path: frame()[["key", "source"]].to_csv(
        path, sep="\t", header=False, index=False, quoting=1
    ),
    "padded sources": text("".join(f"{line} \t\n" for line in LINES)),
    "pandas": lambda path: frame().to_parquet(path),
    "pandas categories": lambda path: (
        frame().astype({"key": "category", "source": "category"}).to_parquet(path)
    ),
    "pandas index": lambda path: frame().set_index("key").to_parquet(path),
    "large strings": parquet(pa.large_string()),
    "string views": parquet(pa.string_view()),
    "bytes": parquet(pa.binary()),
    "dictionaries": parquet(pa.dictionary(pa.int8(), pa.string())),
    "no Arrow schema": parquet(store_schema=False, row_group_size=1),
    "delta pages": parquet(
        use_dictionary=False, column_encoding={"key": "DELTA_BYTE_ARRAY"}, data_page_version="2.0"
    ),
    **{name: parquet(compression=name) for name in ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]},
}


def test_every_way_of_saving_a_list_gives_the_same_view(index, tmp_path):
    text("\n".join(LINES))(path := tmp_path / "list")
    clean = command(*index, "--select", path)
    assert "the view v has 3 samples" in clean.stdout
    assert "x: 2 samples" in clean.stdout
    for name, save in AS_SAVED.items():
        save(path)
        # A view is written once, so any other outcome would be refused.
        done = command(*index, "--select", path)
        assert (name, done.returncode, done.stdout, done.stderr) == (name, 0, clean.stdout, "")


def table(**columns):
    return lambda path: pq.write_table(pa.table(columns), path)


def cut_short(path):
    parquet()(path)
    path.write_bytes(path.read_bytes()[:-20])


def with_a_bad_footer(path):
    parquet()(path)
    path.write_bytes(path.read_bytes()[:-48] + b"\xff" * 40 + path.read_bytes()[-8:])


def joined_tables(path):
    """The second file's footer fits the first one's rows."""
    parts = []
    for key in ["a/1.bin", "b/3.bin"]:
        table(key=[key])(path)
        parts.append(path.read_bytes())
    path.write_bytes(b"".join(parts))


AMBIGUOUS = [
    (text("\n \n"), "has no keys"),
    (table(key=pa.array([], pa.string())), "has no keys"),
    (text("key\na/1.bin"), 'lacks (1 of 2), first "key" (line 1)'),
    (text("a/1.bin\n\nb/3.bin \nb/5.bin"), 'lacks (2 of 3), first "b/3.bin " (line 3)'),
    (table(key=["a/1.bin", "./b/3.bin"]), 'first "./b/3.bin" (row 2)'),
    (text("a/1.bin,0.9\nb/3.bin,0.8"), 'matches no key of the corpus: its first is "a/1.bin,0.9"'),
    (text('a/1.bin\n"b/3.bin'), "line 2 is no JSON string"),
    (table(key=["a/1.bin", "\ufeffb/3.bin"]), r'first "\ufeffb/3.bin" (row 2)'),
    (text("a/1.bin\tx\nb/3.bin"), "a source in line 1, and none in line 2"),
    (table(key=KEYS, source=[None, "x", "x"]), "a source in row 2, and none in row 1"),
    (
        text("a/1.bin\tx\nb/3.bin\tx\na/1.bin\ty"),
        '"a/1.bin" (line 1) under the source x, and in line 3 under y',
    ),
    (text("a/1.bin\tx\t0.9"), r'the source "x\t0.9" in line 1'),
    (text("".join(f"a/1.bin\t{number}\n" for number in range(65))), "over 64 sources"),
    (table(path=KEYS, Key=KEYS), "no column `key`, only path, Key"),
    (table(key=[1, 2]), "Int64 in its column `key`"),
    (table(key=KEYS, source=[1, 2, 3]), "Int64 in its column `source`"),
    (table(key=[KEYS[0], None]), "null key in row 2"),
    (lambda path: path.write_bytes(gzip.compress(b"a/1.bin")), "unpack it"),
    (cut_short, "nor a whole Parquet file"),
    (joined_tables, "several Parquet files"),
    (with_a_bad_footer, "damaged Parquet file"),
    (text("x" * 100_000), "more than any key in line 1"),
    (lambda path: path.mkdir(), "is a folder"),
    (lambda _path: None, "No such file"),
]


def test_a_list_that_is_ambiguous_is_refused_with_the_cause_and_makes_no_view(index, tmp_path):
    for number, (save, cause) in enumerate(AMBIGUOUS):
        save(path := tmp_path / f"list{number}")
        said = refusal(*index, "--select", path)
        assert cause in said
        assert f"--select {path} " in said
    assert not list(tmp_path.glob("m.view*"))


@pytest.mark.parametrize("flag", ["--select", "--block"])
def test_unknown_keys_are_ignored_only_on_request_and_never_all(index, folder, tmp_path, flag):
    text("no.bin\nnone.bin")(path := tmp_path / "list")
    assert "matches no key" in refusal(*index, flag, path, "--ignore-unknown-keys")
    text("no.bin\na/1.bin\nno.bin")(path)
    assert "--ignore-unknown-keys" in refusal(*index, flag, path)
    assert '(1 of 2), first "no.bin"' in command(*index, flag, path, "--ignore-unknown-keys").stderr
    with reshuffle.open(folder, tmp_path / "m", view="v") as data:
        assert (len(data), "a/1.bin" in data) == ((1, True) if flag == "--select" else (3, False))


@pytest.mark.parametrize("source", ["", "\tx"])
def test_lists_that_were_joined_within_a_line_let_no_blocked_key_through(index, tmp_path, source):
    text(f"\ufeffb/4.bin\na/1.bin{source}\ufeffb/3.bin")(path := tmp_path / "list")
    assert "byte-order mark inside line 2" in refusal(*index, "--block", path, "--ignore-unknown-keys")


@pytest.mark.parametrize("rest", ["{}", ' "{}"', '0.5\t"{}"', "x, {}", "['x', '{}']", "copy of {}"])
def test_no_key_after_a_tab_is_passed_over(index, folder, tmp_path, rest):
    text(f"b/4.bin\tx\na/1.bin\t{rest.format('b/3.bin')}\r\n")(path := tmp_path / "list")
    for words in [(*index, "--block"), ("takedown", "--manifest", tmp_path / "m", "--keys")]:
        assert '"b/3.bin" after a tab in line 2' in refusal(*words, path)


def test_a_source_that_is_a_key_is_taken_only_from_a_column_of_that_name(index, folder, tmp_path):
    write(folder, {"5.bin": b"five"})
    text("a/1.bin\t5.bin")(path := tmp_path / "list")
    assert f'--select {path} has the key "5.bin" after a tab' in refusal(*index, "--select", path)
    table(key=["a/1.bin"], source=["5.bin"])(path)
    assert "the view v has 1 sample" in command(*index, "--select", path).stdout


@pytest.mark.parametrize("line", ["b/3.bin ", " b/3.bin\tx", "b/3.bin\r\r"])
def test_a_padded_key_is_not_ignored_as_unknown(index, tmp_path, line):
    text(f"a/1.bin\n{line}\n")(path := tmp_path / "list")
    assert "spaces around it in line 2" in refusal(*index, "--block", path, "--ignore-unknown-keys")


def test_a_block_list_may_have_anything_as_sources(index, tmp_path):
    for save in [
        *(table(key=KEYS, source=source) for source in ([1, 2, 3], [None] * 3, [[1], [], [2]])),
        text("".join(f'{key}\t"reported" twice\n' for key in KEYS)),
    ]:
        save(path := tmp_path / "list")
        assert "the view v has 1 sample" in command(*index, "--block", path).stdout


def test_a_column_of_nulls_names_no_source(index, tmp_path):
    table(key=KEYS, source=[None] * 3)(path := tmp_path / "list")
    assert "the view v has 3 samples" in command(*index, "--select", path).stdout


@pytest.mark.parametrize(("empty", "given"), [("BLOCK", "--select"), ("SELECT", "--block")])
def test_an_empty_variable_is_not_taken_for_no_list(index, tmp_path, monkeypatch, empty, given):
    text("a/1.bin")(path := tmp_path / "list")
    monkeypatch.setenv(f"RESHUFFLE_{empty}", "")
    assert f"$RESHUFFLE_{empty} is empty" in refusal(*index, given, path)


def test_a_list_may_come_through_a_pipe(index):
    def piped(keys):
        words = ["reshuffle", *map(str, index), "--select", "/dev/stdin"]
        return subprocess.run(words, input=keys, capture_output=True, text=True, check=False)

    assert "the key in line 2" in piped("a/1.bin\nno.bin").stderr
    assert "has 2 samples" in piped("a/1.bin\nb/3.bin").stdout


def test_a_list_whose_lines_end_in_carriage_returns_is_refused(index, folder, tmp_path):
    write(folder, {f"a/{it} (2).bin": b"%d copy" % it for it in range(2)})
    (path := tmp_path / "list").write_bytes(b"a/0 (2).bin\tcomplaint\ra/1 (2).bin\tcomplaint")
    assert "carriage return inside line 1" in refusal(*index, "--block", path)
