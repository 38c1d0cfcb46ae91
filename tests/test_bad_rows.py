"""`--max-bad-rows` leaves out malformed JSONL lines, and the manifest remembers them."""

import gzip
import json
import re
import shutil

import pytest

from recipes import command, launch, read, refusal
from test_corpus_changes import change
from test_corpus_lists import write
from test_not_samples import LFS
from test_selection import indexed, plan_of

FLAG = "--max-bad-rows"
BAD_LINES = [b'{"cut": "sho', b"\xff\xfe", b"[1, 2]"]


def write_rows(folder, name, bad=(), count=12):
    """Writes a shard in which the rows of these numbers are malformed. Returns the others by their keys."""
    rows = [json.dumps({"text": f"{name} {number} " * 9}).encode() for number in range(count)]
    lines = [BAD_LINES[number % 3] if number in bad else row for number, row in enumerate(rows)]
    text = b"\n\n".join(lines)
    write(folder, {name: gzip.compress(text) if name.endswith(".gz") else text})
    return {f"{name}#{number}": row for number, row in enumerate(rows) if number not in bad}


def keys_in(text):
    return re.findall(r"[\w/.]+#\d+", text)


@pytest.fixture
def rows(folder):
    return write_rows(folder, "a.jsonl", [0, 4]) | write_rows(folder, "b.jsonl.gz", [11])


@pytest.mark.parametrize("columns", [[], ["--columns", "text"]])
def test_the_limit_is_for_all_files_together(folder, rows, columns):
    assert re.search(f"line \\d+ is not.*{FLAG}", refusal("index", folder, *columns))
    for most in 1, 2, 0:
        assert FLAG in refusal("index", folder, *columns, FLAG, most)
    count, said = indexed(folder, *columns, FLAG, 3)
    assert (count, keys_in(said)) == (len(rows), ["a.jsonl#0", "a.jsonl#4", "b.jsonl.gz#11"])
    for most in 2, 0:
        assert FLAG in refusal(*plan_of(folder, *columns, FLAG, most))
        assert FLAG in refusal("index", folder, *columns, FLAG, most)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (b'{"a": 1}\r' * 9, "carriage return"),
        (b'{"a": 0}\n' + b'{"a": 1}\r' * 9, "carriage return"),
        (json.dumps([{"a": 1}] * 9).encode(), "no line that is a whole JSON object"),
        (b'{"a": 1}' * 9, "no line that is a whole JSON object"),
    ],
    ids=["returns", "returns after a good line", "array", "no line ends"],
)
def test_a_whole_file_of_rows_is_not_one_bad_row(folder, text, cause):
    write(folder, {"a.jsonl": b'{"a": 1}\r\n', "b.jsonl": text})
    assert re.search(f"b.jsonl.*{cause}", refusal("index", folder, FLAG, 1))


def test_the_limit_is_for_all_sources_together(folder):
    sources = [f"--source={name}={folder / name}" for name in "xy"]
    for name in "xy":
        write_rows(folder / name, "a.jsonl", [1, 2])
    for most in 3, 0:
        assert FLAG in refusal("index", *sources, FLAG, most)
    said = command("index", *sources, FLAG, 4).stderr
    assert keys_in(said) == [f"{name}/a.jsonl#{row}" for name in "xy" for row in (1, 2)]


def test_recorded_rows_need_no_flag_and_new_ones_do(folder, rows):
    indexed(folder, FLAG, 3)
    (folder / "a.jsonl").touch()
    assert command(*plan_of(folder)).returncode == 0
    more = write_rows(folder, "c.jsonl")
    assert indexed(folder)[0] == len(rows | more)
    write_rows(folder, "a.jsonl", [0, 5])
    assert "a.jsonl#5" in refusal("index", folder)


def test_the_flag_leaves_no_trace_in_a_sound_corpus(tmp_path, folder):
    write_rows(folder, "a.jsonl")
    for most in 0, 5:
        indexed(folder, FLAG, most, "--manifest", tmp_path / str(most))
    assert (tmp_path / "0").read_bytes() == (tmp_path / "5").read_bytes()


def test_a_pointer_to_a_file_is_no_bad_row(folder, rows):
    write(folder, {"c.jsonl": LFS})
    assert "Git LFS" in refusal("index", folder, FLAG, 100)


@pytest.mark.parametrize("is_indexed", [False, True])
def test_a_sender_that_lost_its_copies_stages_the_same_rows(up, tmp_path, folder, rows, is_indexed):
    if is_indexed:
        indexed(folder, FLAG, 3, "--no-staging")
    job = up(3, "--scheme", "uncoded", "--spare", 0, *[FLAG, 3] * (not is_indexed), corpus=folder)
    assert dict(read(job, 0)) == rows
    job.kill("s0")
    copies = list(tmp_path.rglob("*.samples"))
    assert len(copies) == 2
    for copy in copies:
        copy.unlink()
    job.restart("s0")
    for epoch in 1, 2, 3:
        assert dict(read(job, epoch)) == rows


def test_senders_share_the_indexing_and_a_relaunch_needs_no_flag(tmp_path, folder):
    def run(*flags):
        flags = ["--corpus", folder, "--senders", 2, "--transport", "relay", *flags]
        slices, *_ = launch(tmp_path, [0, 1], *flags, machines=2)
        return slices, json.loads((tmp_path / "m0/run-0/launch.json").read_text())["job"]

    rows = {key: row for name in "abcdef" for key, row in write_rows(folder, f"{name}.jsonl", [3]).items()}
    first = run(FLAG, 6)
    assert sorted(key for machine in first[0] for key in machine[0]) == sorted(rows)
    shutil.rmtree(tmp_path / "cache")
    (folder / "a.jsonl").touch()
    assert run() == first
    shutil.rmtree(tmp_path / "cache")
    for manifest in tmp_path.glob("m1/**/manifest"):
        manifest.unlink()
    assert run() == first


def test_new_machines_need_only_the_manifest(tmp_path, folder, rows):
    indexed(folder, FLAG, 3, "--manifest", tmp_path / "manifest")
    shutil.rmtree(tmp_path / "cache")
    (folder / "a.jsonl").touch()
    slices, *_ = launch(tmp_path, [0], "--corpus", folder, "--manifest", tmp_path / "manifest", machines=2)
    assert sorted(key for (keys,) in slices for key in keys) == sorted(rows)


def test_an_addition_counts_only_its_own_bad_rows(up, folder, rows):
    def add(name, *flags):
        return command("corpus", job.run, "add", f"{name}={folder}", "--json", *flags)

    def samples(added):
        assert added.returncode == 0, added.stderr
        return dict(read(job, json.loads(added.stdout)["from_epoch"]))

    job = up(2, "--readers", 2, "--source", f"web={folder}", FLAG, 3)
    expected = {f"web/{key}": row for key, row in rows.items()}
    expected |= {f"clean/{key}": row for key, row in write_rows(folder, "c.jsonl").items()}
    assert samples(add("clean")) == expected
    expected |= {f"more/{key}": row for key, row in write_rows(folder, "d.jsonl", [7]).items()}
    assert FLAG in add("more").stderr
    added = add("more", FLAG, 1)
    assert keys_in(added.stderr) == ["more/d.jsonl#7"]
    assert samples(added) == expected


def test_a_drop_erases_the_right_row_of_another_copy(up, tmp_path, folder):
    lines = [b"{", *(b'{"n": "row %d"}' % number for number in range(1, 5))]
    write(folder, {"a.jsonl": b"\n".join(lines)})
    indexed(folder, FLAG, 1, "--columns", "n", "--manifest", tmp_path / "elsewhere")
    (copy,) = tmp_path.glob("cache/**/*.samples")
    job = up(1, "--readers", 2, FLAG, 1, corpus=folder)
    assert len(read(job, 0)) == 4
    (tmp_path / "keys").write_text("a.jsonl#2")
    change(job, "drop", "--keys", tmp_path / "keys")
    assert [len(read(job, epoch)) for epoch in (1, 2)] == [3, 3]
    assert re.findall(rb"row (\d)", copy.read_bytes()) == [b"1", b"3", b"4"]


@pytest.mark.parametrize("layout", ["[\n%s\n]\n", "[%s\n]", '{\n"rows": [\n%s\n]\n}\n'])
def test_the_last_object_of_an_array_is_no_row(folder, layout):
    (folder / "a.jsonl").write_text(layout % ",\n".join(json.dumps({"n": it}) for it in range(9)))
    assert "one JSON value" in refusal("index", folder, FLAG, 100)
