"""Shards that other files describe, or that a range names, in `index` and `corpus add`."""

import gzip
import io
import json
import shutil
import tarfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import run_reshuffle
from open_bugs import bug_shows
from recipes import command, refusal
from test_additions import drop, ids, rows, samples
from test_bad_files import write_numbers_as_mds
from test_corpus_changes import change
from test_corpus_lists import plan_of, write
from test_kept_changes import launch
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")


def test_an_addition_notices_mds_shards_that_were_rewritten_at_the_same_size(up, folder):
    def export(numbers):
        shutil.rmtree(folder)
        write_numbers_as_mds(folder / "a", numbers, hashes=["sha1"])

    export(range(8))
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    job.epoch(0)
    export(range(100, 108))
    write_numbers_as_mds(folder / "b", range(8, 16))
    assert "a/shard.00000.mds " in refusal("corpus", job.run, "add", f"web={folder}")
    export(range(8))
    write_numbers_as_mds(folder / "b", range(8, 16))
    assert ids(job, change(job, "add", f"web={folder}")) == [*range(16)]


def shard(text):
    with tarfile.open(fileobj=(file := io.BytesIO()), mode="w") as tar:
        for number in range(8):
            entry, body = tarfile.TarInfo(f"{number}.txt"), f"{text}{number}".encode()
            entry.size = len(body)
            tar.addfile(entry, io.BytesIO(body))
    return file.getvalue()


def test_an_addition_tells_a_rewritten_tar_from_one_with_other_exclusions(up, folder):
    def split(shards, exclude):
        text = json.dumps({"split_parts": {"train": shards}, "exclude": exclude})
        return {".nv-meta/split.yaml": text.encode()}

    write(folder, {"a.tar": shard("a"), **split(["a.tar"], ["a.tar/1", "a.tar/2"])})
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    assert len(samples(job, 0)) == 6
    write(folder, {"a.tar": shard("z"), "b.tar": shard("b"), **split(["a.tar", "b.tar"], [])})
    assert "a.tar " in refusal("corpus", job.run, "add", f"web={folder}")
    write(folder, {"a.tar": shard("a")})
    assert len(samples(job, change(job, "add", f"web={folder}"))) == 14


def test_tokens_of_another_width_are_added_only_on_request(up, tmp_path, folder):
    np.save(folder / "a.npy", np.arange(64, dtype="uint16"))
    np.save(tmp_path / "b.npy", np.arange(64, 128, dtype="uint16"))
    np.save(tmp_path / "c.npy", np.arange(64, dtype="int32"))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--format", "tokens", "--window", 8)
    assert "tokens of 4 bytes" in refusal("corpus", job.run, "add", f"wide={tmp_path}/c.npy")
    change(job, "add", f"same={tmp_path}/b.npy")
    first = change(job, "add", f"wide={tmp_path}/c.npy", "--window", 8, "--token-bytes", 4)
    assert sorted(map(len, samples(job, first))) == [16] * 16 + [32] * 8


@pytest.mark.parametrize("named", ["singly", "by a range", "below the index"])
@pytest.mark.parametrize("fault", ["does not have the sha1", "is not in"])
def test_mds_shards_are_held_to_an_index_that_no_listing_shows(folder, named, fault):
    write_numbers_as_mds(folder / "a", range(200), hashes=["sha1"], size_limit=1000)
    path = folder / "a/index.json"
    if named == "below the index":
        path = path.rename(folder / "index.json")
        path.write_text(path.read_text().replace('"shard.0', '"a/shard.0'))
    second = folder / "a/shard.00001.mds"
    with serving(folder) as server:
        corpus = {"singly": second, "by a range": server.url + "/a/shard.{00000..00001}.mds"}.get(
            named, folder / "a"
        )
        assert command("index", corpus).returncode == 0
        second.write_bytes(second.read_bytes()[:-1] + b"\1")
        if fault == "is not in":
            path.write_text(json.dumps({"shards": json.loads(path.read_text())["shards"][:1]}))
        for _ in range(2):
            said = refusal("index", corpus)
            assert all(it in said for it in (second.name, fault, "index.json")), said
        assert command("index", corpus, "--exclude", "index.json").returncode == 0


@pytest.mark.parametrize("status", [403, 404])
def test_a_dropped_shard_of_a_range_may_be_deleted(up, folder, status):
    write(folder, {f"s-{it}.jsonl": rows(8 * it) for it in range(4)})
    with serving(folder) as server:
        job = up(1, "--readers", 2, "--source", f"web={server.url}/s-{{0..2}}.jsonl")
        job.epoch(0)
        drop(job, *[f"web/s-1.jsonl#{it}" for it in range(8)])
        longer = f"more={server.url}/s-{{0..3}}.jsonl"
        server.interfere = lambda request: "s-2" in request.path and (status, b"")
        assert "s-2.jsonl" in refusal("corpus", job.run, "add", longer)
        server.interfere = lambda request: "s-1" in request.path and (status, b"")
        assert ids(job, change(job, "add", longer)) == [*range(8), *range(16, 32)]


def test_new_machines_do_without_a_dropped_shard_that_is_refused(tmp_path, folder):
    write(folder, {f"s-{it}.tar": shard(f"{it}-") for it in range(3)})
    (tmp_path / "keys").write_text("\n".join(f"s-1.tar/{it}" for it in range(8)))
    with serving(folder) as server:
        corpus = [server.url + "/s-{0..2}.tar", "--manifest", tmp_path / "manifest"]
        assert command("index", *corpus).returncode == 0
        flags = ["--corpus", *corpus, "--readers", 2, "--job", "ours"]
        dropping = f"corpus {tmp_path}/old/m0 drop --keys {tmp_path}/keys"
        first = launch(tmp_path / "old", [0, dropping, 1, 2], *flags, machines=2)[0]
        server.interfere = lambda request: "s-1" in request.path and (403, b"")
        assert launch(tmp_path / "new", [2], *flags, machines=2)[0] == [it[2:] for it in first]


def test_a_cached_manifest_does_not_vouch_for_a_later_mds_index(folder):
    write_numbers_as_mds(folder, range(200), size_limit=1000)
    path, second = folder / "index.json", folder / "shard.00001.mds"
    assert command("index", second).returncode == 0
    index = json.loads(path.read_text())
    index["shards"][1]["raw_data"]["hashes"] = {"sha1": "0" * 40}
    path.write_text(json.dumps(index))
    assert "sha1" in refusal("index", second)


def test_an_addition_notices_a_rewritten_file_though_its_partition_columns_changed(up, folder):
    def table(first):
        numbers = pa.table({"id": range(first, first + 8)})
        pq.write_table(numbers, file := io.BytesIO(), compression="none")
        return file.getvalue()

    write(folder, {"a.parquet": table(0)})
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    job.epoch(0)
    write(folder, {"a.parquet": table(100), "day=2/b.parquet": table(8)})
    assert "a.parquet changed" in refusal("corpus", job.run, "add", f"web={folder}")


def test_an_mds_shard_that_was_compressed_afterwards_counts_as_listed(folder):
    write_numbers_as_mds(folder / "a", range(8), hashes=["sha1"])
    write(folder, {"a/shard.00000.mds.gz": gzip.compress((folder / "a/shard.00000.mds").read_bytes())})
    assert command("index", folder / "a/shard.00000.mds.gz").stdout.startswith("8 ")


def test_a_dropped_mds_shard_that_has_gone_bad_stops_no_addition(up, folder):
    write_numbers_as_mds(folder / "a", range(200), hashes=["sha1"], size_limit=1000)
    counts = [it["samples"] for it in json.loads((folder / "a/index.json").read_text())["shards"]]
    with serving(folder / "a") as server:
        job = up(1, "--readers", 2, "--source", f"web={server.url}/shard.{{00000..00001}}.mds")
        job.epoch(0)
        drop(job, *[f"web/shard.00001.mds#{it}" for it in range(counts[1])])
        second = folder / "a/shard.00001.mds"
        second.write_bytes(second.read_bytes()[:-1] + b"\1")
        first = change(job, "add", f"more={server.url}/shard.{{00000..00002}}.mds")
        assert len(ids(job, first)) == counts[0] + counts[2]


def test_a_brief_failure_of_a_web_server_does_not_hide_an_index(folder):
    write_numbers_as_mds(folder / "a", range(8), hashes=["sha1"])
    path, failures = folder / "a/shard.00000.mds", [(503, b"")] * 4
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    with serving(folder) as server:
        server.interfere = lambda it: it.path == "/a/index.json" and failures and failures.pop()
        assert "sha1" in run_reshuffle("index", f"{server.url}/a/{path.name}").stderr


def test_a_file_that_a_web_server_keeps_failing_for_is_named_and_holds_nothing_up(folder):
    write(folder, {"a.tar": shard("a")})
    with serving(folder) as server:
        server.interfere = lambda it: it.path in ("/SHA256SUMS", "/README.md") and (500, b"")
        corpus = f"{server.url}/a.tar"
        said = refusal("index", corpus)
        assert all(it in said for it in ("README.md", "keeps failing", "--trust-corpus")), said
        done = command("index", corpus, "--trust-corpus")
        assert (done.stdout[:2], "README.md" in done.stderr) == ("8 ", True), done.stderr
        # The manifest in the cache neither hides the doubt, nor keeps it once the server answers.
        server.interfere = lambda it: it.path == "/SHA256SUMS" and (500, b"")
        assert "SHA256SUMS" in refusal(*plan_of(corpus))
        server.interfere = lambda _: None
        command(*plan_of(corpus))


def test_a_longer_failure_for_an_index_is_outlasted(folder):
    write_numbers_as_mds(folder / "a", range(8), hashes=["sha1"])
    path, failures = folder / "a/shard.00000.mds", [(500, b"")] * 8
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    with serving(folder) as server:
        server.interfere = lambda it: it.path == "/a/index.json" and failures and failures.pop()
        said = run_reshuffle("index", f"{server.url}/a/{path.name}").stderr
    assert ("sha1" in said, "keeps failing" in said) == (True, False), said


def test_an_index_is_not_hidden_while_made_up_names_fail_too(folder):
    write_numbers_as_mds(folder / "a", range(8), hashes=["sha1"])
    path, failures = folder / "a/shard.00000.mds", [(503, b"")] * 1000
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    with serving(folder) as server:
        server.interfere = lambda it: not it.path.endswith(".mds") and failures and failures.pop()
        assert "keeps failing" in refusal("index", f"{server.url}/a/{path.name}")
        failures.clear()
        assert "sha1" in refusal("index", f"{server.url}/a/{path.name}")


@pytest.mark.parametrize(
    ("stale", "written", "has_twin", "fault"),
    [
        (range(5), {}, False, "has 5 rows"),
        (range(1, 9), {"hashes": ["sha1"]}, False, "sha1"),
        (range(1, 9), {}, True, "other contents"),
        (range(1, 9), {"compression": "zstd"}, True, "other contents"),
    ],
)
def test_a_stale_compressed_mds_shard_is_refused(tmp_path, folder, stale, written, has_twin, fault):
    def pack(numbers, name):
        write_numbers_as_mds(tmp_path / name, numbers, hashes=written.get("hashes"))
        write(folder, {"a/shard.00000.mds.gz": gzip.compress((tmp_path / name / shard).read_bytes())})

    shard = "shard.00000.mds"
    write_numbers_as_mds(folder / "a", range(8), **written)
    index = (folder / "a/index.json").rename(folder / "index.json")
    listed = json.loads(index.read_text().replace('"shard.0', '"a/shard.0'))
    if "compression" in written:
        # A shard's header names its compression, so the size would give this one away.
        del listed["shards"][0]["raw_data"]["bytes"]
    index.write_text(json.dumps(listed))
    if not has_twin:
        (folder / "a" / shard).unlink()
    if "compression" not in written:
        pack(range(8), "sound")
        assert command("index", folder / "a").stdout.startswith("8 ")
    pack(stale, "stale")
    for _ in range(2):
        said = refusal("index", folder / "a")
        assert all(it in said for it in (f"{shard}.gz", fault, "index.json")), said


@pytest.mark.parametrize("new", ["day=2/b.parquet", "b.parquet"])
def test_an_addition_tells_a_rewritten_table_from_one_that_is_read_in_another_way(up, folder, new):
    def table(first, kind):
        column = pa.array([*range(first, first + 7), None], kind)
        numbers = pa.table({"id": column, "text": [f"{first:03} " * 99] * 8})
        pq.write_table(numbers, file := io.BytesIO(), compression="none")
        return file.getvalue()

    # Integers beside them make integers of the floats, in a place that is not the source's own.
    kind = pa.float64() if "=" in new else pa.int64()
    write(folder, {"old/a.parquet": table(0, pa.float64())})
    job = up(1, "--readers", 2, "--source", f"web={folder}/old")
    job.epoch(0)
    write(folder, {"old/a.parquet": table(100, pa.float64()), new: table(8, kind)})
    assert "a.parquet changed" in refusal("corpus", job.run, "add", f"more={folder}")
    write(folder, {"old/a.parquet": table(0, pa.float64())})
    assert len(samples(job, change(job, "add", f"more={folder}"))) == 16


def test_arrow_shards_of_a_range_are_held_to_the_state_beside_them(folder):
    def save(shards):
        names = [f"data-{it:05}-of-{shards:05}.arrow" for it in range(shards)]
        for name in [*names, "own.arrow"]:
            with pa.ipc.new_stream(folder / name, (table := pa.table({"id": [name]})).schema) as writer:
                writer.write_table(table)
        (folder / "state.json").write_text(json.dumps({"_data_files": [{"filename": it} for it in names]}))

    save(2)
    with serving(folder) as server:
        earlier = server.url + "/data-{00000..00001}-of-00002.arrow"
        assert command("index", earlier).stdout.startswith("2 ")
        save(3)
        said = refusal(*plan_of(earlier))
        assert all(it in said for it in ("data-00000-of-00002.arrow", "state.json")), said
        for flags in (["--exclude", "state.json"], ["--train-on", "*.arrow"]):
            assert command("index", earlier, *flags).stdout.startswith("2 ")
        assert command("index", server.url + "/data-{00000..00002}-of-00003.arrow").stdout.startswith("3 ")
    assert command("index", folder / "own.arrow").stdout.startswith("1 ")


@pytest.mark.parametrize("codec", ["br", "bz2", "snappy"])
def test_mds_shards_in_an_unread_codec_are_refused_by_its_name(folder, codec):
    write_numbers_as_mds(folder, range(8))
    index = json.loads((folder / "index.json").read_text())
    index["shards"][0] |= {"compression": codec, "zip_data": {"basename": f"shard.00000.mds.{codec}"}}
    write(folder, {"index.json": json.dumps(index).encode(), f"shard.00000.mds.{codec}": b"packed"})
    said = refusal("index", folder)
    assert all(it in said for it in (f"compressed as .{codec}", "zstd or gzip")), said
    assert command("index", folder, "--exclude", f"*.{codec}").stdout.startswith("8 ")


def test_mds_shards_in_bz2_need_no_conversion(folder):
    write_numbers_as_mds(folder, range(8), compression="bz2")
    done = run_reshuffle("index", folder)
    with bug_shows():
        assert done.stdout.startswith("8 "), done.stderr
