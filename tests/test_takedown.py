"""`reshuffle takedown` with no job running: what it refuses, that it is never lost, and who heeds it."""

import json
import pickle
import shutil
import signal
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import reshuffle
from cluster import PATIENCE_S, Process, in_parallel, output_of, write_corpus
from recipes import command, refusal
from web_store import serving


@pytest.fixture
def samples(folder):
    return write_corpus(folder, 40, 200)


@pytest.fixture
def store(tmp_path):
    """It serves the folder in which manifests lie."""
    (tmp_path / "kept").mkdir()
    with serving(tmp_path / "kept") as server:
        yield server


@pytest.fixture
def path(store, folder, samples):
    output_of("index", folder, "--manifest", store.root / "job")
    return store.root / "job"


@pytest.fixture
def url(store, path):
    return f"{store.url}/job"


@pytest.fixture(params=["path", "url"])
def manifest(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def listing(tmp_path):
    """Writes keys into a new file."""
    numbers = iter(range(1000))

    def write(keys):
        (file := tmp_path / f"keys{next(numbers)}").write_text("\n".join(keys))
        return file

    return write


@pytest.fixture
def take_down(listing):
    return lambda manifest, keys: output_of("takedown", "--manifest", manifest, "--keys", listing(keys))


def visible(corpus, manifest, **flags):
    with reshuffle.open(corpus, manifest, **flags) as data:
        keys = list(data.keys())
        assert len(data) == len(keys)
    return set(keys)


def takedown_files(store):
    return sorted(file.name for file in store.root.glob("job.takedown-*"))


def test_open_and_show_heed_it_and_repeating_it_is_harmless(store, folder, samples, manifest, take_down):
    keys, before = list(samples), reshuffle.open(folder, manifest)
    flags = ["--corpus", folder, "--manifest", manifest, "--readers", 4, "--global-batch", 4, "--epoch", 0]

    def shown():
        return [json.loads(line) for line in output_of("show", *flags, "--step", "0:10").splitlines()]

    whole = shown()
    assert take_down(manifest, keys[:3] * 2) == f"took down 3 samples of {manifest}\n"
    assert take_down(manifest, keys[:3]) == f"took down 0 samples of {manifest}; 3 were down already\n"
    assert take_down(manifest, keys[2:5]) == f"took down 2 samples of {manifest}; 1 were down already\n"
    assert takedown_files(store) == ["job.takedown-1", "job.takedown-2"]
    assert shown() == [line | {"dropped": line["key"] in keys[:5]} for line in whole]
    assert visible(folder, manifest) == set(keys[5:])
    with before, pickle.loads(pickle.dumps(before)) as data:
        assert dict(data.items()) == {key: samples[key] for key in keys[5:]}
        assert keys[0] not in data
        with pytest.raises(KeyError):
            data[keys[4]]
        with pytest.raises(KeyError):
            data.get_many(keys[4:6])


def test_what_is_refused_changes_nothing(store, tmp_path, folder, samples, listing):
    manifest, keys = store.root / "job", [key for key in samples if not key.startswith("class0")]
    view = ["--view", "few", "--select", listing(keys[:5])]
    output_of("index", folder, "--manifest", manifest, "--validation", "class0", *view)
    output_of("index", folder)
    (cached,) = (tmp_path / "cache/reshuffle/manifests").glob("*.manifest")
    before = sorted(store.root.iterdir())
    for place, listed, cause in [
        (manifest, [keys[0], "typo", "other"], 'no training sample "typo" (line 2), nor 1 more'),
        (manifest, ["class0/0.bin"], "no training sample"),
        (manifest, [], "has no keys"),
        (manifest, [f"{keys[0]}\tweb", f"{keys[1]}\t{keys[2]}"], "after a tab in line 2"),
        (manifest, map(str, range(1_000_001)), "over the 1000000 keys"),
        (f"{manifest}.view-few", keys[:1], "is a view"),
        (f"{manifest}-typo", keys[:1], "job-typo"),
        (f"{store.url}/typo", keys[:1], "typo"),
        (cached, keys[:1], "is only a copy"),
    ]:
        done = command("takedown", "--manifest", place, "--keys", listing(listed))
        assert (done.returncode, done.stdout, cause in done.stderr) == (2, "", True), done.stderr
    assert sorted(store.root.iterdir()) == before


def test_lists_as_users_save_them(tmp_path, folder, samples, path):
    keys = list(samples)
    (tmp_path / "text").write_bytes(f'\ufeff{keys[0]}\r\n\r\n"{keys[1]}"\r\n'.encode())
    pq.write_table(pa.table({"score": [0.1, 0.2], "key": keys[2:4]}), tmp_path / "table")
    for name in ["text", "table"]:
        output_of("takedown", "--manifest", path, "--keys", tmp_path / name)
    assert visible(folder, path) == set(keys[4:])


def test_takedowns_that_race_in_a_folder_are_all_kept(folder, samples, path, take_down):
    keys = list(samples)
    in_parallel(lambda first: take_down(path, keys[first : first + 3]), range(0, 16, 2))
    assert visible(folder, path) == set(keys[17:])


def test_one_that_loses_its_number_in_a_store_takes_the_next(store, folder, samples, url, take_down):
    keys, rivals = list(samples), iter([slice(1, 3), slice(3, 4)])

    def let_a_rival_come_first(request):
        if request.command == "PUT" and "takedown-" in request.path and (rival := next(rivals, None)):
            take_down(store.root / "job", keys[rival])

    store.interfere = let_a_rival_come_first
    assert "took down 1 samples" in take_down(url, keys[:2])
    assert len(takedown_files(store)) == 3
    assert visible(folder, url) == set(keys[4:])


@pytest.mark.parametrize(
    "answer", ["ignores the condition", pytest.param("does not implement it", marks=pytest.mark.slow)]
)
def test_a_store_that_could_lose_one_is_refused(store, samples, url, listing, answer):
    def overwrite(request):
        if request.command == "PUT" and answer == "does not implement it":
            return 501, b""
        del request.headers["If-None-Match"]
        return None

    store.interfere = overwrite
    assert "only if it is new" in refusal("takedown", "--manifest", url, "--keys", listing(list(samples)[:1]))
    assert not takedown_files(store)


def test_a_failed_write_is_not_confirmed(store, samples, url, listing):
    store.interfere = lambda it: it.command == "PUT" and "takedown-" in it.path and (403, b"")
    done = command("takedown", "--manifest", url, "--keys", listing(list(samples)[:1]))
    assert (done.returncode, "not confirmed" in done.stderr, "403" in done.stderr) == (1, True, True)


def test_one_that_is_killed_at_any_request_is_whole_or_absent(store, samples, url, listing, take_down):
    keys, outcomes = list(samples), set()
    for spared in range(100):
        for file in store.root.glob("job.*take*"):
            file.unlink()
        requests, has_begun = iter(range(spared)), threading.Event()

        def kill(_request, requests=requests, has_begun=has_begun):
            if next(requests, None) is None and has_begun.wait(PATIENCE_S):
                taking.send_signal(signal.SIGKILL)
                return 503, b""
            return None

        store.interfere = kill
        with Process(["reshuffle", "takedown", "--manifest", url, "--keys", listing(keys[:4])]) as taking:
            has_begun.set()
            code = taking.exit_code()
        outcomes.add((code, take_down(store.root / "job", keys[:5]).split()[2]))
        if code == 0:
            break
    assert outcomes == {(-signal.SIGKILL, "5"), (-signal.SIGKILL, "1"), (0, "1")}, (
        "the next took down so many"
    )


@pytest.mark.parametrize("harm", ["missing", "damaged"])
def test_a_file_that_is_lost_is_never_taken_for_none(
    tmp_path, store, folder, samples, manifest, take_down, harm
):
    take_down(manifest, list(samples)[:1])
    file = store.root / "job.takedown-1"
    file.unlink() if harm == "missing" else file.write_text(file.read_text().replace("samples", "sample5"))
    with pytest.raises(reshuffle.Error, match=f"takedown-1.* {harm}"):
        reshuffle.open(folder, manifest)
    for readers in [[], ["--readers", 2]]:
        flags = ["--corpus", folder, "--manifest", manifest, "--dir", tmp_path / "run", *readers]
        assert harm in refusal("run", *flags, "--", "true")


def test_it_outlasts_indexing_anew_and_follows_samples_that_move(store, folder, take_down):
    manifest, rows = store.root / "job", [json.dumps({"text": f"row {it} " * 50}) for it in range(9)]
    for name, part in {"a": rows[:3], "b": rows[3:6], "c": rows[6:8]}.items():
        (folder / f"{name}.jsonl").write_text("\n".join(part))
    output_of("index", folder, "--manifest", manifest)
    take_down(manifest, ["a.jsonl#1", "b.jsonl#0", "c.jsonl#0"])
    (folder / "b.jsonl").rename(folder / "renamed.jsonl")
    (folder / "c.jsonl").write_text("\n".join([rows[8], *rows[6:8]]))
    assert '"c.jsonl#0"' in refusal("index", folder, "--manifest", manifest)
    (note,) = store.root.glob("job.found-*")
    (replaced,) = store.root.glob("job." + "[0-9a-f]" * 16)
    (folder / "c.jsonl").rename(folder / "d.jsonl")
    output_of("index", folder, "--manifest", manifest)
    left = {"a.jsonl#0", "a.jsonl#2", "renamed.jsonl#1", "renamed.jsonl#2", "d.jsonl#0", "d.jsonl#2"}
    assert visible(folder, manifest) == left
    (note,) = set(store.root.glob("job.found-*")) - {note}
    note.write_text(note.read_text().replace('"samples":"', '"samples":"AAAA'))
    assert visible(folder, manifest) == left
    # A takedown that raced with the indexing has the manifest that was replaced.
    take_down(replaced, ["a.jsonl#0"])
    take_down(manifest, ["a.jsonl#2"])
    assert visible(folder, manifest) == left - {"a.jsonl#0", "a.jsonl#2"}
    assert visible(folder, replaced) == {"b.jsonl#1", "b.jsonl#2", "c.jsonl#1"}


def test_a_link_and_its_target_share_it_even_once_the_link_is_moved(
    tmp_path, folder, samples, path, take_down
):
    keys, link = list(samples), tmp_path / "link"
    link.symlink_to(path)
    take_down(link, keys[:1])
    take_down(path, keys[1:2])
    assert visible(folder, link) == visible(folder, path) == set(keys[2:])
    link.unlink()
    link.symlink_to(shutil.copy(path, tmp_path / "copy"))
    assert visible(folder, link) == set(keys[1:])


def test_index_keeps_the_manifest_once_spent_files_are_deleted(folder, samples, manifest, listing, take_down):
    keys = list(samples)
    take_down(manifest, keys[:3])
    for key in keys[:3]:
        (folder / key).unlink()
    view = ["--view", "later", "--select", listing(keys[1:9])]
    assert "40 samples" in output_of("index", folder, "--manifest", manifest, *view)
    assert visible(folder, manifest, view="later") == set(keys[3:9])
