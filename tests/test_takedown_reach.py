"""What a takedown binds once the corpus, the job or its keys have changed."""

# ruff: noqa: F811

import json
import shutil
import subprocess
from contextlib import closing

import pytest

import reshuffle
from cluster import PATIENCE_S, Nodes, output_of, wait_until, write_corpus
from recipes import command, launch, read, refusal
from reshuffle.torch import Dataset
from test_corpus_changes import under
from test_takedown import listing, path, samples, store, take_down, takedown_files, url, visible  # noqa: F401
from test_takedown_jobs import keys_of
from web_store import serving


@pytest.fixture
def index_rows(store, folder):
    """Makes these numbers the corpus's rows, and indexes it."""

    def index(numbers, manifest=store.root / "job", **more):
        folder.mkdir(exist_ok=True)
        (folder / "a.jsonl").write_text("".join(json.dumps({"text": it, **more}) + "\n" for it in numbers))
        return command("index", folder, "--manifest", manifest)

    return index


def rows_of(folder, manifest):
    with reshuffle.open(folder, manifest) as data:
        return "".join(sorted(reshuffle.row(sample)["text"] for _, sample in data.items()))


def test_rows_that_move_up_stay_until_they_are_taken_down_too(store, folder, index_rows, take_down):
    job = store.root / "job"
    index_rows("0123456")
    take_down(job, ["a.jsonl#1", "a.jsonl#3"])
    assert index_rows("02456").returncode == 0
    assert rows_of(folder, job) == "02456"
    assert "took down 1 " in take_down(job, ["a.jsonl#1"])
    assert "2 of its samples are taken down" in index_rows("65432").stderr
    assert rows_of(folder, job) == "456"


def test_a_repeat_on_a_new_manifest_marks_the_samples_new_key(store, folder, index_rows, take_down):
    index_rows("012")
    take_down(store.root / "job", ["a.jsonl#0"])
    index_rows("120")
    for _ in range(2):
        assert "1 were down already" in take_down(store.root / "job", ["a.jsonl#2"])
        assert len(takedown_files(store)) == 2
    index_rows("120", score=1)
    take_down(store.root / "job", ["a.jsonl#0"])
    assert '"a.jsonl#2"' in refusal("index", folder, "--manifest", store.root / "job")


def test_a_rewritten_sample_is_refused_until_its_takedown_is_repeated(
    tmp_path, store, folder, index_rows, take_down
):
    job = store.root / "job"
    index_rows("0123")
    take_down(job, ["a.jsonl#1"])
    done = index_rows("0123", score=1)
    assert (done.returncode, '"a.jsonl#1"' in done.stderr, "other bytes" in done.stderr) == (2, True, True)
    with pytest.raises(reshuffle.Error, match="repeat its takedown"):
        reshuffle.open(folder, job)
    flags = ["--corpus", folder, "--manifest", job, "--readers", 2, "--dir", tmp_path / "run"]
    assert "repeat its takedown" in refusal("run", *flags, "--", "true")
    take_down(job, ["a.jsonl#1"])
    assert rows_of(folder, job) == "023"
    assert index_rows("1230", score=1).returncode == 0
    assert rows_of(folder, job) == "023"


def test_an_old_copy_does_not_vouch_for_a_rewritten_sample(store, folder, index_rows, take_down):
    job = store.root / "job"
    index_rows("0123")
    take_down(job, ["a.jsonl#1"])
    shutil.copy(folder / "a.jsonl", folder / "old.jsonl")
    done = index_rows("0123", score=1)
    assert (done.returncode, '"a.jsonl#1"' in done.stderr) == (2, True)
    take_down(job, ["a.jsonl#1"])
    assert rows_of(folder, job) == "002233"


def test_at_a_new_url_only_the_former_manifest_shows_that_rows_have_moved_up(
    store, folder, index_rows, take_down
):
    index_rows("0123")
    take_down(store.root / "job", ["a.jsonl#1"])
    for name in ["takedown-1", "made-taken-1"]:
        shutil.copy(store.root / f"job.{name}", store.root / f"new.{name}")
    error = index_rows("023", new := f"{store.url}/new").stderr
    wanted = error.partition(f"taken down from to {store.url}/")[2].partition(",")[0]
    shutil.copy(store.root / "job", store.root / wanted)
    output_of("index", folder, "--manifest", new)
    assert rows_of(folder, new) == "023"


def test_a_list_must_name_all_copies_and_they_stay_down_under_any_name(
    store, folder, samples, listing, take_down
):
    job, copies = store.root / "job", [f"class0/bad{number}x.bin" for number in range(12)]
    for key in copies:
        (folder / key).write_bytes(b"forbidden")
    output_of("index", folder, "--manifest", job)
    done = command("takedown", "--manifest", job, "--keys", listing(copies[:2]))
    assert (done.returncode, "10 other samples" in done.stderr, takedown_files(store)) == (2, True, [])
    take_down(job, copies[:2] + done.stdout.splitlines())
    (folder / "class0").rename(folder / "moved")
    (folder / "one more.bin").write_bytes(b"forbidden")
    output_of("index", folder, "--manifest", job)
    assert visible(folder, job) == {key.replace("class0", "moved") for key in samples}


def test_the_validation_split_keeps_its_copies_and_takes_no_new_one(
    tmp_path, store, folder, samples, take_down
):
    job = store.root / "job"
    flags = ["--manifest", job, "--validation", "class0"]
    launching = ["--corpus", folder, *flags, "--readers", 2]
    shutil.copy(folder / "class0/0.bin", folder / "leak.bin")
    output_of("index", folder, *flags)
    take_down(job, ["leak.bin", "class1/1.bin"])
    (folder / "leak.bin").unlink()
    (folder / "new.bin").write_bytes(b"new")
    output_of("index", folder, *flags)
    assert visible(folder, job) == {*samples, "new.bin"} - {"class1/1.bin"}
    launch(tmp_path, [0], *launching, machines=1)
    (folder / "class1/1.bin").rename(folder / "class0/moved.bin")
    output_of("index", folder, *flags)
    assert "moved.bin" in refusal("run", *launching, "--dir", tmp_path / "later", "--", "true")


def test_it_binds_what_a_job_has_added_or_adds_later(up, folder, samples, path, take_down):
    flags, old = ["--job", "ours", "--readers", 2], next(iter(samples))
    take_down(path, [old])
    job = up(1, *flags, "--manifest", path, corpus=folder)
    job.epoch(0)
    more = under("more", write_corpus(folder / "more", 5))
    shutil.copy(folder / old, folder / "more/copy.bin")
    job.command("corpus", "add", f"more={folder}/more", "--as-new", "copy.bin")
    left = {key: sample for key, sample in (samples | more).items() if key != old}
    assert dict(read(job, 1)) == left
    output_of("index", folder, "--manifest", path)
    first, second, *_ = more
    take_down(path, [first])
    del left[first]
    assert dict(read(job, 2)) == left
    job.stop()
    take_down(path, [second])
    del left[second]
    (replaced,) = path.parent.glob("job." + "[0-9a-f]" * 16)
    assert dict(read(up(1, *flags, "--manifest", replaced, corpus=folder), 2)) == left


def allow(store, *stems):
    """As S3 treats keys that may not list, and may read only the manifest and the files with these stems."""

    def deny(request):
        is_allowed = request.path == "/job" or request.path.removeprefix("/job.").startswith(stems)
        return not (is_allowed and (store.root / request.path[1:]).exists()) and (403, b"")

    store.interfere = deny


def test_keys_that_see_only_the_change_files_learn_that_they_miss_one(
    tmp_path, store, folder, samples, url, take_down
):
    output_of("index", folder, "--manifest", url)
    allow(store, "change-", "made-", "reached-")
    assert visible(folder, url) == set(samples)
    take_down(store.root / "job", list(samples)[:1])
    with pytest.raises(reshuffle.Error, match=r"takedown-1.*let these keys read"):
        reshuffle.open(folder, url)
    flags = ["--corpus", folder, "--manifest", url, "--dir", tmp_path / "run"]
    assert "let these keys read" in refusal("run", *flags, "--", "true")


def test_a_witness_shows_a_takedown_though_an_earlier_one_was_killed_before_its_own(
    store, folder, samples, url, take_down, monkeypatch
):
    take_down(url, list(samples)[:1])
    (store.root / "job.made-taken-1").unlink()
    take_down(url, list(samples)[1:2])
    allow(store, "made-")
    monkeypatch.setenv("RESHUFFLE_NO_TAKEDOWNS", "1")
    with pytest.raises(reshuffle.Error, match=r"takedown-1.*let them read all"):
        reshuffle.open(folder, url)


def test_keys_for_the_manifest_alone_open_no_sample_that_is_taken_down(
    tmp_path, store, folder, samples, url, take_down
):
    take_down(url, list(samples)[:1])
    allow(store)
    with pytest.raises(reshuffle.Error, match=r"let them read all.*RESHUFFLE_NO_TAKEDOWNS=1"):
        reshuffle.open(folder, url)
    flags = ["--corpus", folder, "--manifest", url]
    assert "RESHUFFLE_NO_TAKEDOWNS=1" in refusal("run", *flags, "--dir", tmp_path / "run", "--", "true")
    assert "RESHUFFLE_NO_TAKEDOWNS=1" in refusal("bench", *flags, "--workers", 1, "--epochs", 1)


def test_keys_for_the_manifest_alone_do_once_we_are_told_that_there_are_none(
    up, store, folder, samples, url, take_down, monkeypatch
):
    monkeypatch.setenv("RESHUFFLE_NO_TAKEDOWNS", "1")
    allow(store)
    assert visible(folder, url) == keys_of(up(1, "--manifest", url, corpus=folder), 0) == set(samples)
    take_down(store.root / "job", gone := list(samples)[:1])
    store.interfere = lambda _request: None
    assert visible(folder, url) == set(samples) - set(gone)


def test_a_master_by_hand_begins_no_job_whose_takedowns_it_may_not_read(
    tmp_path, store, folder, samples, url, take_down
):
    take_down(url, list(samples)[:1])
    allow(store)
    with closing(Nodes(tmp_path)) as nodes:
        flags = ["--corpus", folder, "--manifest", url, "--job", "ours", "--workers", 1]
        nodes.start("master", "m0", "--listen", nodes.address, "--dir", "m0", "--transport", "peers", *flags)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        wait_until(lambda: nodes.command("init").returncode == 0, "the master has the word")
        wait_until(lambda: "RESHUFFLE_NO_TAKEDOWNS=1" in nodes.command("status").stdout, "status says why")
        assert nodes.status()["run"] is None


def test_keys_that_may_list_go_by_the_listing(up, store, folder, samples, path, take_down, monkeypatch):
    with serving(store.root.parent, signature="sesame") as azure:
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "account")
        monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", azure.url)
        monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", "sig=sesame")
        azure.interfere = lambda request: request.path.startswith("/kept/job.") and (403, b"")
        job = up(1, "--manifest", "az://kept/job", corpus=folder)
        assert visible(folder, "az://kept/job") == keys_of(job, 0) == keys_of(job, 1) == set(samples)
        take_down(path, list(samples)[:1])
        monkeypatch.setenv("RESHUFFLE_NO_TAKEDOWNS", "1")
        with pytest.raises(reshuffle.Error, match="keys may not read"):
            reshuffle.open(folder, "az://kept/job")
        with pytest.raises(reshuffle.Timeout):
            job.connect("w0").epoch(2, 1)
        wait_until(lambda: "keys may not read" in job.command("status"), "status says why")


@pytest.mark.parametrize("missing", ["not found", "denied"])
def test_one_denial_before_a_release_hides_no_takedown(up, store, folder, samples, url, take_down, missing):
    output_of("index", folder, "--manifest", url)
    job, keys = up(1, "--manifest", url, "--readers", 2, corpus=folder), list(samples)
    denials = iter([403, 403])  # A web server that denies a HEAD is asked with a GET too.
    job.epoch(0)

    def deny(request):
        exists = (store.root / request.path[1:]).exists()
        if exists and request.path == "/job.takedown-1":
            return (status := next(denials, None)) and (status, b"")
        return not exists and missing == "denied" and request.command != "PUT" and (403, b"")

    store.interfere = deny
    take_down(store.root / "job", keys[:2])
    assert keys_of(job, 1) == set(keys[2:]) or "goes on without any new takedowns" in job.log.read_text()


def test_a_drop_ignores_no_key_after_a_tab(up, folder, samples, path, listing):
    job, (first, second, *_) = up(1, "--manifest", path, "--readers", 2, corpus=folder), samples
    assert "after a tab" in refusal("corpus", job.run, "drop", "--keys", listing([f"{first}\t{second}"]))
    job.command("corpus", "drop", "--keys", listing([f"{first}\tweb"]))
    assert keys_of(job, 0) == set(samples) - {first}


def test_a_private_jobs_refusal_names_the_users_manifest(folder, samples, path, take_down):
    take_down(path, list(samples)[:1])
    with pytest.raises(reshuffle.Error, match=f"--manifest {path} --block"):
        Dataset(corpus=folder, flags=["--manifest", path], tail="uneven").set_epoch(0)


def test_a_takedown_that_cannot_be_reported_is_confirmed(folder, samples, path, listing):
    argv = ["reshuffle", "takedown", "--manifest", path, "--keys", listing(list(samples)[:1])]
    with open("/dev/full", "w") as full:
        assert subprocess.run(argv, stdout=full, timeout=PATIENCE_S).returncode == 0
    assert len(visible(folder, path)) == 39
