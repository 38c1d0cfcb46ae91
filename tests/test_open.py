"""`reshuffle.open` gives by key the bytes that a trainer gets, and disturbs no job."""

import contextlib
import fcntl
import gzip
import io
import json
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import feather
from torch.utils.data import DataLoader

import reshuffle
import streaming_library
from cluster import PATIENCE_S, await_end, family, in_parallel, output_of, wait_until, write_corpus
from memory_bucket import bucket
from stored_manifests import CORPORA
from test_formats import received, text, text_rows
from test_stored_manifests import job_of, unpack
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")


def jsonl(numbers):
    return "".join(json.dumps(row) + "\n" for row in text_rows(numbers)).encode()


def shard(numbers):
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w") as archive:
        for number in numbers:
            (entry := tarfile.TarInfo(f"part/{number}.txt")).size = len(body := text(number).encode())
            archive.addfile(entry, io.BytesIO(body))
    return out.getvalue()


def write_format(kind, folder):
    """Writes a corpus of that kind, and returns the flags that it needs."""
    halves = {"a": range(30), "b": range(30, 50)}
    folder.mkdir(exist_ok=True)
    if kind == "files":
        write_corpus(folder, 50)
        (folder / "class0/empty#1").touch()
        (folder / "class0" / os.fsdecode(b"odd\xff\n")).write_bytes(b"odd")
    elif kind == "mds":
        writer = streaming_library.load("format.mds").MDSWriter
        with writer(out=str(folder), columns={"id": "int", "text": "str"}, size_limit=40_000) as out:
            for number in range(50):
                out.write({"id": number, "text": text(number)})
    for name, numbers in halves.items():
        table = pa.Table.from_pylist(text_rows(numbers))
        if kind == "tar":
            (folder / f"{name}.tar").write_bytes(shard(numbers))
        elif kind == "tar.gz":
            (folder / f"{name}.tar.gz").write_bytes(gzip.compress(shard(numbers)))
        elif kind == "jsonl":
            (folder / f"{name}.jsonl.gz").write_bytes(gzip.compress(b"{oops\n" + jsonl(numbers)))
        elif kind == "parquet":
            (folder / f"label={name}").mkdir()
            pq.write_table(table, folder / f"label={name}/0.parquet", row_group_size=7)
        elif kind == "arrow":
            feather.write_feather(table, folder / f"{name}.arrow")
        elif kind == "tokens":
            np.save(folder / f"{name}.npy", np.arange(numbers.start * 9, numbers.stop * 9, dtype=np.uint16))
    return {
        "jsonl": {"max_bad_rows": 2},
        "arrow": {"columns": ["id", "text"]},
        "tokens": {"format": "tokens", "window": 8},
    }.get(kind, {})


def words(flags):
    values = {name: ",".join(it) if isinstance(it, list) else it for name, it in flags.items()}
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items()]


def index(corpus, *flags):
    manifest = Path(os.environ["XDG_CACHE_HOME"]).with_name("manifest")
    output_of("index", *([corpus] if corpus else []), "--manifest", manifest, *flags)
    return manifest


def assert_holds(data, samples):
    """Looks keys up before it lists any, since listed ones are found another way."""
    keys = random.Random(0).sample(sorted(samples), len(samples))
    assert data[keys[0]] == samples[keys[0]]
    assert data.get_many([*keys, keys[0]]) == [samples[key] for key in [*keys, keys[0]]]
    assert all(key in data for key in keys)
    key = keys[0]
    for absent in ["", "/", "nothing", f"{key}#0", f"{key}999", f"./{key}", f"../data/{key}", "\ud800", "\0"]:
        assert absent not in data
        with pytest.raises(KeyError) as error:
            data.get_many([key, absent])
        assert error.value.args == (absent,)
    assert sorted(data.keys()) == sorted(samples)
    assert dict(iter(data.items())) == samples
    assert list(iter(data.values())) == [samples[key] for key in data]


@pytest.mark.parametrize("kind", ["files", "tar", "tar.gz", "jsonl", "parquet", "arrow", "mds", "tokens"])
def test_every_format_gives_a_trainers_bytes(up, folder, kind):
    flags = write_format(kind, folder)
    with reshuffle.open(folder, **flags) as data:
        samples = received(up(1, *words(flags), corpus=folder), decode=bytes)
        assert len(samples) >= 50
        assert_holds(data, samples)
        with pytest.raises(TypeError, match="manifest"):
            len(data)
    for staging in (["--no-staging"], []):
        with reshuffle.open(folder, index(folder, *words(flags), *staging)) as data:
            assert len(data) == len(samples)
            assert_holds(data, samples)


def test_a_mixture_gives_a_trainers_bytes(up, folder):
    sources = {kind.replace(".", "-"): folder / kind for kind in ("files", "parquet", "tar.gz")}
    for place in sources.values():
        write_format(place.name, place)
    flags = [word for name, place in sources.items() for word in ("--source", f"{name}={place}")]
    samples = received(up(1, "--readers", 2, *flags, corpus=folder), decode=bytes)
    for manifest in (None, index(None, *flags, "--no-staging")):
        with reshuffle.open(sources, manifest) as data:
            assert_holds(data, samples)
    with pytest.raises(reshuffle.Error, match="another corpus"):
        reshuffle.open(folder, manifest)


def test_a_generated_corpus_gives_a_trainers_bytes(up):
    corpus = "synthetic:samples=40,size=100,sigma=0.5,seed=1"
    samples = received(up(1, corpus=corpus), decode=bytes)
    for manifest in (None, index(corpus)):
        with reshuffle.open(corpus, manifest) as data:
            assert data.get_many(samples) == list(samples.values())
            assert sorted(data) == sorted(samples)
            assert not any(key in data for key in ["40", "01", "+1"])


@pytest.mark.parametrize("name", CORPORA)
def test_a_manifest_of_the_first_release_gives_its_jobs_bytes(tmp_path, name):
    with job_of("0.1.0", name, tmp_path) as job:
        samples = received(job, decode=bytes)
    unpack("0.1.0", name, tmp_path)
    with reshuffle.open(tmp_path / "corpus", tmp_path / "manifest") as data:
        assert data.get_many(samples) == list(samples.values())


def test_the_validation_split_is_there_and_what_is_left_out_is_not(folder):
    for number, name in enumerate(["a", "b", "val"]):
        (folder / f"{name}.tar").write_bytes(shard(range(3 * number, 3 * number + 3)))
    (folder / ".nv-meta").mkdir()
    splits = {"split_parts": {"train": ["a.tar", "b.tar"], "val": ["val.tar"]}, "exclude": ["a.tar/part/1"]}
    (folder / ".nv-meta/split.json").write_text(json.dumps(splits))
    flags = {"exclude": "b.tar", "validation": "val.tar"}
    keys = ["a.tar/part/0", "a.tar/part/2", *(f"val.tar/part/{number}" for number in range(6, 9))]
    for manifest in (None, index(folder, *words(flags))):
        with reshuffle.open(folder, manifest, **flags) as data:
            assert all(key in data for key in keys)
            assert "a.tar/part/1" not in data
            assert "b.tar/part/3" not in data
            assert sorted(data) == keys


def test_in_a_store_only_the_file_of_the_sample_is_read(monkeypatch):
    objects = {f"rows/{name}.jsonl": jsonl(range(20)) for name in "abcde"}
    with bucket(monkeypatch, objects) as log:
        objects["job.manifest"] = index("s3://bucket/rows", "--no-staging").read_bytes()
        for manifest, downloads in [
            (None, False),
            *(("s3://bucket/job.manifest", it) for it in (True, False)),
        ]:
            log.clear()
            with reshuffle.open("s3://bucket/rows", manifest) as data:
                assert reshuffle.row(data["c.jsonl#7"])["id"] == 7
            read = {key for method, key in log if method == "GET" and key in objects}
            assert read == {"rows/c.jsonl", *["job.manifest"] * downloads}
        with pytest.raises(reshuffle.Error, match="does not exist"):
            reshuffle.open("s3://bucket/rows", "s3://bucket/other.manifest")


def test_with_a_manifest_only_the_sample_is_read_of_a_shard_on_the_web(folder):
    (folder / "0.tar").write_bytes(shard(range(200)))
    with serving(folder) as server:
        manifest = index(f"{server.url}/0.tar", "--no-staging")
        with reshuffle.open(f"{server.url}/0.tar", manifest) as data:
            server.bytes_sent = 0
            assert reshuffle.fields(data["0.tar/part/150"]) == {"txt": text(150).encode()}
            assert server.bytes_sent < 10_000


@pytest.mark.parametrize("name", ["a.tar", "a.jsonl", "a.txt"])
def test_changed_bytes_raise_until_they_are_put_back(folder, name):
    whole = {"a.tar": shard([1]), "a.jsonl": jsonl([1]), "a.txt": text(1).encode()}[name]
    (folder / name).write_bytes(whole)
    with reshuffle.open(folder, index(folder, "--no-staging")) as data:
        [key] = data
        at = whole.index(max(filter(str.isalpha, text(1).split()), key=len).encode())
        for wrong in (whole[:at] + b"0" + whole[at + 1 :], whole[:-1], whole + b"\n"):
            (folder / name).write_bytes(wrong)
            with pytest.raises(reshuffle.Error, match=f"{name} changed"):
                data[key]
        (folder / name).write_bytes(whole)
        assert data[key] in whole


@pytest.mark.parametrize("is_in_a_store", [False, True])
@pytest.mark.parametrize(
    ("name", "before", "after"),
    [
        ("a.txt", b"", b"full"),
        ("a.txt", b"old", b"new"),
        ("a.txt", b"old", b"newer"),
        ("a.jsonl", b'{"a":1}\n', b'{"a":2}\n'),
        ("a.jsonl", b'{"a":1}\n', b'{"a":22}\n'),
        ("a.bin", b"\1\0\2\0", b"\3\0\4\0"),
    ],
)
def test_without_a_manifest_a_change_after_opening_raises(
    folder, monkeypatch, is_in_a_store, name, before, after
):
    flags = {"format": "tokens", "window": 2, "token_bytes": 2} if name == "a.bin" else {}
    objects, place = {}, "s3://bucket" if is_in_a_store else folder

    def write(content):
        objects[name] = content
        (folder / name).write_bytes(content)

    write(before)
    with bucket(monkeypatch, objects):
        with reshuffle.open(place, **flags) as used, reshuffle.open(place, **flags) as unused:
            [(key, sample)] = iter(used.items())
            assert sample == before.strip()
            write(after)
            for data in (used, unused):
                with pytest.raises(reshuffle.Error, match=f"{name} changed.*open it again"):
                    data[key]
        with reshuffle.open(place, **flags) as data:
            assert data[key] == after.strip()


def test_keys_are_a_trainers_in_any_locale(folder):
    (folder / os.fsdecode("é猫.txt".encode())).write_bytes(b"1")
    script = f"""if True:
        import reshuffle
        data, key = reshuffle.open({str(folder)!r}), {"é猫.txt"!a}
        assert list(data) == [key] and key in data and data[key] == b"1" """
    environment = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0"}
    subprocess.run([sys.executable, "-c", script], env=environment, check=True, timeout=PATIENCE_S)


@pytest.mark.parametrize(("files", "most_repeats"), [(60, 0), (300, 300 // 32)])
def test_going_through_all_items_reads_each_file_once(monkeypatch, files, most_repeats):
    """Once 64 requests have shown what is usual, one in 32 may be made again for being late."""
    rng = random.Random(0)
    rows = {
        f"{file}.jsonl": [b'{"a":"%s"}' % (b"x" * rng.randrange(300)) for _ in range(4500 // files)]
        for file in range(files)
    }
    samples = {f"{name}#{number}": row for name, own in rows.items() for number, row in enumerate(own)}
    with bucket(monkeypatch, {name: b"\n".join(own) for name, own in rows.items()}) as log:
        for manifest in (None, index("s3://bucket", "--no-staging")):
            with reshuffle.open("s3://bucket", manifest) as data:
                log.clear()
                assert sorted(iter(data.items())) == sorted(samples.items())
                read = [key for method, key in log if method == "GET"]
                assert set(read) == set(rows)
                assert len(read) <= files + most_repeats


def test_a_token_window_is_read_alone(folder):
    np.save(folder / "a.npy", tokens := np.arange(2_000_003, dtype=np.uint32))
    with reshuffle.open(folder, format="tokens", window=1000) as data:
        for number, most in [(1999, 200_000), (700, 5000)]:
            before = bytes_read_by(child_of(data))
            assert data[f"a.npy#{number}"] == tokens[number * 1000 :][:1000].tobytes()
            assert bytes_read_by(child_of(data)) - before < most
        assert not any(f"a.npy#{number}" in data for number in ["2000", "07", "+7", ""])


@pytest.mark.parametrize("has_manifest", [False, True])
def test_a_parquet_row_is_read_from_its_row_group_on(folder, has_manifest):
    rng = random.Random(0)
    values = [rng.randbytes(1000) for _ in range(12_000)]
    pq.write_table(pa.table({"a": values}), path := folder / "a.parquet", row_group_size=600)
    with reshuffle.open(folder, index(folder, "--no-staging") if has_manifest else None) as data:
        for number in (11_999, 0, 6000):
            before = bytes_read_by(child_of(data))
            assert reshuffle.row(data[f"a.parquet#{number}"]) == {"a": values[number]}
            assert bytes_read_by(child_of(data)) - before < path.stat().st_size / 8
        for number in rng.sample(range(len(values)), 200):
            assert reshuffle.row(data[f"a.parquet#{number}"]) == {"a": values[number]}
        assert "a.parquet#12000" not in data
        rows = {key: reshuffle.row(sample)["a"] for key, sample in data.items()}
        assert rows == {f"a.parquet#{number}": value for number, value in enumerate(values)}


def test_rows_before_a_malformed_line_can_be_read(folder):
    (folder / "a.jsonl").write_bytes(jsonl(range(3)) + b"{oops\n" + jsonl([4]))
    with reshuffle.open(folder) as data:
        with pytest.raises(reshuffle.Error, match="line 4"):
            data["a.jsonl#4"]
        assert reshuffle.row(data["a.jsonl#2"])["id"] == 2


def test_lookups_in_any_order_among_many_large_files(folder):
    for name in range(7):
        (folder / f"{name}.jsonl").write_text("".join(f'{{"n":[{name},{n}]}}\n' for n in range(9000)))
    rng = random.Random(1)
    with reshuffle.open(folder) as data:
        for name, n in ((rng.randrange(7), rng.randrange(min(9000, 100 * turn))) for turn in range(1, 200)):
            assert json.loads(data[f"{name}.jsonl#{n}"]) == {"n": [name, n]}
        assert list(data) == [f"{name}.jsonl#{n}" for name in range(7) for n in range(9000)]


def child_of(data):
    return data._child._process.pid


def bytes_read_by(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def test_a_lookup_reads_little_of_a_manifest_and_then_has_an_index(tmp_path, folder):
    rows = [b'{"n":%d,"pad":"%s"}' % (n, b"x" * (n % 40)) for n in range(200_000)]
    (folder / "a.jsonl").write_bytes(b"\n".join(rows))
    manifest = index(folder)

    def cost_of_lookups(data, numbers):
        before = bytes_read_by(child_of(data))
        assert data.get_many(f"a.jsonl#{n}" for n in numbers) == [rows[n] for n in numbers]
        return (bytes_read_by(child_of(data)) - before) / len(numbers)

    def indexes():
        return list((tmp_path / "cache/reshuffle/inspected").glob("*.keys-1"))

    many = range(0, len(rows), 397)
    with reshuffle.open(folder, manifest) as data:
        assert cost_of_lookups(data, [123_456]) < manifest.stat().st_size / 50
        cost_of_lookups(data, many)
        [table] = wait_until(indexes, "the index is made")
    with reshuffle.open(folder, manifest) as data:
        assert cost_of_lookups(data, many) < 5000
        assert "a.jsonl#200000" not in data
        table.write_bytes(bytes(table.stat().st_size))
        cost_of_lookups(data, many)


def test_without_a_manifest_a_loaders_process_notices_a_change_but_not_growth(folder: Path) -> None:
    (folder / "a.jsonl").write_bytes(jsonl([1, 2]))
    with reshuffle.open(folder) as data:
        first = data["a.jsonl#0"]
        (folder / "b.jsonl").write_bytes(jsonl([3]))
        with pickle.loads(pickle.dumps(data)) as copy:
            assert copy["a.jsonl#0"] == first
        (folder / "a.jsonl").write_bytes(jsonl([2]))
        with pytest.raises(reshuffle.Error, match=r"changed.*open it again"):
            next(iter(DataLoader(data, sampler=["a.jsonl#0"], num_workers=1)))


def test_it_takes_no_lock_and_changes_no_file_of_a_job(up, tmp_path, folder):
    write_format("parquet", folder)
    (tmp_path / "kept").mkdir()
    with serving(tmp_path / "kept") as server, contextlib.ExitStack() as locks:
        url, staging = f"{server.url}/job", tmp_path / "staging"
        output_of("index", folder, "--no-staging", "--manifest", url)
        job = up(1, "--readers", 2, "--manifest", url, "--staging", staging, corpus=folder)
        samples = received(job, decode=bytes)
        job.stop()
        damaged, missing = staging.rglob("*.samples")
        damaged.write_bytes(bytes(damaged.stat().st_size))
        missing.unlink()

        def state():
            paths = (it for top in ("cache", "kept", "staging", "data") for it in (tmp_path / top).rglob("*"))
            kept = (it for it in paths if "inspected" not in it.parts and it.is_file())
            return {it: (it.stat().st_ino, it.stat().st_mtime_ns) for it in kept}

        for path in (before := state()):
            fcntl.flock(locks.enter_context(path.open()), fcntl.LOCK_EX)
        assert any(path.suffix == ".fetched" for path in before)
        for manifest in (url, None):
            with reshuffle.open(folder, manifest, staging=staging) as data:
                assert_holds(data, samples)
        assert state() == before


@pytest.mark.parametrize("context", ["fork", "spawn"])
def test_loader_processes_and_threads_read_beside_their_parent(tmp_path, corpus, monkeypatch, context):
    monkeypatch.chdir(tmp_path)
    with reshuffle.open("corpus", index("corpus").name) as data:
        monkeypatch.chdir(tmp_path / "corpus")
        keys, child = list(corpus), child_of(data)
        options = {"num_workers": 2, "multiprocessing_context": context, "timeout": PATIENCE_S}
        batches = iter(DataLoader(data, 5, sampler=keys, collate_fn=list, **options))
        assert in_parallel(data.__getitem__, keys[:8]) == [corpus[key] for key in keys[:8]]
        assert [sample for batch in batches for sample in batch] == list(corpus.values())
        assert data[keys[0]] == corpus[keys[0]]
        assert child_of(data) == child


def test_a_child_that_dies_is_replaced_unless_the_manifest_was(folder):
    samples = write_corpus(folder, 5000, 4)
    with reshuffle.open(folder, index(folder)) as data:
        keys, copy = iter(data), pickle.dumps(data)
        first = next(keys)
        os.kill(child_of(data), signal.SIGKILL)
        assert sorted([first, *keys]) == sorted(samples)
        os.kill(child_of(data), signal.SIGKILL)
        assert data[first] == samples[first]
        child = child_of(data)
    await_end([child])
    with pytest.raises(ValueError, match="closed"):
        data[first]
    shutil.rmtree(folder / "class1")
    index(folder)
    with pytest.raises(reshuffle.Error, match="replaced"):
        pickle.loads(copy)[first]


def test_an_interrupt_ends_a_wait_and_spoils_no_later_answer(monkeypatch):
    go_on = threading.Event()

    def interrupt(request):
        if request.path.endswith("slow.txt"):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            go_on.wait(PATIENCE_S)

    with bucket(monkeypatch, {"slow.txt": b"slow", "b.txt": b"b"}, interfere=interrupt):
        usual = signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            with reshuffle.open("s3://bucket") as data:
                with pytest.raises(KeyboardInterrupt):
                    data["slow.txt"]
                go_on.set()
                assert data["b.txt"] == b"b"
        finally:
            signal.signal(signal.SIGINT, usual)


def test_the_child_ends_with_a_killed_program_though_its_fork_lives(tmp_path, corpus, processes):
    script = """if True:
        import os, sys, reshuffle
        data = reshuffle.open("corpus")
        if os.fork():
            print(data._child._process.pid, flush=True)
        sys.stdin.read()"""
    program = processes.start(
        "program", [sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    child = int(program.stdout.readline())
    everyone = family(program.pid)
    program.kill()
    await_end([next(pid for pid in everyone if pid == child)])
    program.stdin.close()
    await_end(everyone)


def test_mistakes_are_named(tmp_path, corpus, monkeypatch):
    folder, manifest = tmp_path / "corpus", index(tmp_path / "corpus")
    for arguments, flags, words_of_error in [
        ([tmp_path / "absent"], {}, "does not exist"),
        ([tmp_path / "data"], {}, "holds no samples"),
        ([folder, tmp_path / "absent"], {}, "cannot be opened"),
        ([folder], {"view": "x"}, "--view"),
        ([folder], {"format": "tokens"}, "--window"),
        ([folder], {"exclude": ["typo"]}, "matches nothing"),
        ([folder, manifest], {"exclude": ["class1"]}, "was made with"),
    ]:
        with pytest.raises(reshuffle.Error, match=words_of_error):
            reshuffle.open(*arguments, **flags)
    monkeypatch.setenv("RESHUFFLE_EXCLUDE", "class1")
    with reshuffle.open(folder) as data:
        assert sorted(data) == sorted(corpus)
        for mistake in (lambda: data[0], lambda: data.get_many("class0/0.bin")):
            with pytest.raises(TypeError):
                mistake()
