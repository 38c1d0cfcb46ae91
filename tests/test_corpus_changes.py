"""`reshuffle corpus add` and `drop`, in mid-job."""

import json
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, in_parallel, wait_until, write_corpus
from grid_runs import read as read_in_order
from recipes import TRANSPORTS, command, launch, over, read, refusal
from test_bad_files import tar_of
from test_corpus_lists import write

pytestmark = pytest.mark.usefixtures("folder")


def change(job, *words):
    return json.loads(job.command("corpus", *words, "--json"))["from_epoch"]


def under(name, corpus):
    return {f"{name}/{key}": sample for key, sample in corpus.items()}


def lose_the_master(job):
    job.wipe("m0")


def holders(folder, samples):
    """The files that have part of any of these samples."""
    files = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    return [path for path, content in files.items() if any(sample[20:60] in content for sample in samples)]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_added_samples_cross_the_link_once_and_outlive_the_masters_record(up, folder, transport):
    old = under("a", write_corpus(folder / "a", 480))
    new = under("b", write_corpus(folder / "b", 50))
    job = up(4, "--source", f"a={folder}/a", "--readers", "4", *over(transport))
    assert read(job, 0) == sorted(old.items())
    held = job.epoch(1)["w1"]
    assert change(job, "add", f"b={folder}/b") == change(job, "add", f"b={folder}/b") == 2
    assert "cannot change" in refusal("corpus", job.run, "add", f"b={folder}/b", "--repeat", "b=3")
    assert list(held) == [old[key] for key in held.keys]
    assert read(job, 2) == read(job, 3) == sorted((old | new).items())
    sent = [epoch["payload_bytes"] / sum(map(len, old.values())) for epoch in job.status()["epochs"]]
    assert sent[2] < 0.35
    assert sent[3] < 0.25
    (folder / "a/class0/late.bin").write_bytes(b"late" * 500)
    assert change(job, "add", f"a={folder}/a") == 4
    lose_the_master(job)
    assert read(job, 4) == sorted((old | new | {"a/class0/late.bin": b"late" * 500}).items())
    assert read(job, 1) == sorted(old.items())


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_dropped_samples_leave_every_epoch_and_every_disk(tmp_path, folder, transport):
    corpus = write_corpus(folder, 480)
    flags = ["--readers", "8", *over(transport)]
    dropped = {key: corpus.pop(key) for key in list(corpus)[::12]}
    lines = [json.dumps(key) if number % 2 else key for number, key in enumerate(dropped)]
    (tmp_path / "keys").write_text("\n".join(lines))
    with Cluster(folder, tmp_path / "run", 4, *flags) as job:
        assert read(job, 0) == read(job, 1) == sorted((corpus | dropped).items())
        held = job.epoch(1)["w1"]
        assert holders(job.run, dropped.values())
        job.kill("w3")
        assert change(job, "drop", "--keys", tmp_path / "keys") == 2
        lose_the_master(job)
        job.restart("w3")
        assert list(held) == [(corpus | dropped)[key] for key in held.keys]
        assert read(job, 2) == read(job, 3) == sorted(corpus.items())
        assert not holders(job.run, dropped.values())
        for key in dropped:
            (folder / key).unlink()
        assert read(job, 0) == sorted(corpus.items())
    with Cluster(folder, tmp_path / "run", 4, *flags) as job:
        assert read(job, 9) == sorted(corpus.items())


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_an_epoch_in_rounds_keeps_its_samples_while_the_corpus_changes(up, tmp_path, folder, transport):
    old, new = (under(name, write_corpus(folder / name, count)) for name, count in [("a", 480), ("b", 50)])
    kept = dict(list(old.items())[40:])
    (tmp_path / "keys").write_text("\n".join(old.keys() - kept.keys()))
    job = up(4, "--source", f"a={folder}/a", "--readers", 4, "--rounds", 4, "--spare", 1, *over(transport))

    def read_all(parts):
        return sorted(pair for pairs in in_parallel(read_in_order, parts.values()) for pair in pairs)

    begun = job.epoch(0)
    assert change(job, "drop", "--keys", tmp_path / "keys") == change(job, "add", f"b={folder}/b") == 1
    assert read_all(begun) == sorted(old.items())
    assert read_all(job.epoch(1)) == read_all(job.epoch(2)) == sorted((kept | new).items())
    assert not holders(job.run, list(old.values())[:40])


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_job_with_a_validation_split_grows_and_keeps_that_split(up, folder, transport):
    old, new = (under(name, write_corpus(folder / name, count)) for name, count in [("a", 140), ("b", 50)])
    split = {key: old.pop(key) for key in list(old) if key.startswith("a/class0/")}
    job = up(2, "--source", f"a={folder}/a", "--validation", "class0/**", "--readers", 4, *over(transport))

    def validated():
        parts = [job.connect(name).validation(PATIENCE_S) for name in job.workers]
        listed = job.command("slice", "--validation-part", "--worker", "w0").splitlines()
        assert parts[0].keys == list(map(json.loads, listed))
        return sorted(pair for part in parts for pair in zip(part.keys, part, strict=True))

    assert (read(job, 0), validated()) == (sorted(old.items()), sorted(split.items()))
    assert change(job, "add", f"b={folder}/b") == 1
    job.wipe("w1")
    assert (read(job, 1), validated()) == (sorted((old | new).items()), sorted(split.items()))
    (folder / "a/class0/late.bin").write_bytes(b"late")
    (folder / "a/class1/late.bin").write_bytes(b"late")
    (folder / "a/class1/bad.bin").write_bytes(b"bad")
    assert "cannot change" in refusal("corpus", job.run, "add", f"a={folder}/a", "--repeat", "b=2")
    added = command("corpus", job.run, "add", f"a={folder}/a", "--exclude", "bad.bin")
    assert "validation split cannot grow" in added.stderr
    grown = old | new | {"a/class1/late.bin": b"late"}
    assert (read(job, 2), validated()) == (sorted(grown.items()), sorted(split.items()))


def test_a_job_drops_over_a_hundred_thousand_samples(up, tmp_path, folder):
    (folder / "tokens.bin").write_bytes(random.Random(0).randbytes(120_000 * 8))
    job = up(
        1,
        "--readers",
        2,
        "--format",
        "tokens",
        "--window",
        4,
        "--token-bytes",
        2,
        "--transport",
        "peers",
        corpus=folder,
    )
    keys = list(job.epoch(0)["w0"].keys)
    (tmp_path / "keys").write_text("\n".join(keys[1000:]))
    assert change(job, "drop", "--keys", tmp_path / "keys") == 1
    lose_the_master(job)
    assert job.epoch(0)["w0"].keys == keys[:1000]
    assert sorted(job.epoch(1)["w0"].keys) == sorted(keys[:1000])


def test_one_trainer_may_restart_after_a_drop_and_a_restart_of_every_worker(up, tmp_path, corpus):
    job = up(2, "--readers", "2")
    held = job.epoch(0)
    keys = {name: list(part.keys) for name, part in held.items()}
    (tmp_path / "keys").write_text(keys["w0"][0])
    assert change(job, "drop", "--keys", tmp_path / "keys") == 1
    for name in job.nodes:
        job.kill(name)
    for name in job.nodes:
        job.restart(name)
    wait_until(lambda: job.status()["term"] > 1, "the master leads again")
    assert list(held["w0"]) == [corpus[key] for key in keys["w0"]]
    with reshuffle.connect(job.socket("w1")) as worker:
        assert list(worker.epoch(0, timeout=10).keys) == keys["w1"]


def test_a_launch_goes_on_with_the_changes_of_the_last(tmp_path, folder):
    keys = set(under("a", write_corpus(folder / "a", 60))) - {"a/class0/0.bin"}
    keys |= set(under("b", write_corpus(folder / "b", 9)))
    (tmp_path / "keys").write_text("a/class0/0.bin")
    flags, corpus = ["--source", f"a={folder}/a", "--readers", 4], f"corpus {tmp_path}/m0"
    changes = [f"{corpus} drop --keys {tmp_path}/keys", f"{corpus} add b={folder}/b"]
    # An addition needs it. The next launch leaves it out, and so goes by the disks alone.
    pinned = ["--manifest", tmp_path / "kept/job"]
    assert command("index", *flags[:2], *pinned).returncode == 0
    launch(tmp_path, [0, *changes, 1], *flags, *pinned, machines=2)
    (folder / "a/class0/0.bin").unlink()
    [one], [other] = launch(tmp_path, [2], *flags, "--moved-from", pinned[1], machines=2)[0]
    assert sorted(one + other) == sorted(keys)


@pytest.mark.parametrize("options", [{}, {"members": ["w0", "w1"]}])
def test_a_restarted_job_resumes_its_last_epoch_without_the_dropped(tmp_path, folder, options):
    corpus, (gone, keys) = write_corpus(folder, 60), ("class0/0.bin", tmp_path / "keys")
    keys.write_text(gone)
    with Cluster(folder, tmp_path / "run", 2, "--readers", 4) as job:
        job.epoch(1, **options)
        change(job, "drop", "--keys", keys)
    with Cluster(folder, tmp_path / "run", 2, "--readers", 4) as job:
        assert {key for part in job.epoch(1, **options).values() for key in part.keys} == corpus.keys() - {
            gone
        }


def test_a_checkpoint_stays_valid_across_changes(up, tmp_path, folder):
    from torch.utils.data import DataLoader

    from reshuffle.torch import Dataset, EpochLoader

    old, new = (under(name, write_corpus(folder / name, count)) for name, count in [("a", 96), ("b", 16)])
    job = up(1, "--source", f"a={folder}/a", "--readers", 4)

    def open_loader():
        dataset = Dataset(job.socket("w0"), tail="uneven", transform=lambda key, _: key)
        return EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(global_batch=8)))

    loader, batches = open_loader(), []
    for count, batch in enumerate(loader, 1):
        batches.append(list(batch))
        loader.commit(count)
        if count == 5:
            state = loader.state_dict()
    gone = [batches[1][0], batches[8][0]]
    (tmp_path / "keys").write_text("\n".join(gone))
    assert change(job, "drop", "--keys", tmp_path / "keys") == change(job, "add", f"b={folder}/b") == 1
    assert set(job.epoch(1)["w0"].keys) == (old | new).keys() - gone
    resumed = open_loader()
    resumed.load_state_dict(state)
    resumed.set_epoch(resumed.next_epoch)
    assert list(map(list, resumed)) == [[key for key in batch if key not in gone] for batch in batches[5:]]


@pytest.mark.parametrize("members", [["w0"], ["w1"]])
def test_a_checkpoint_is_refused_once_samples_have_been_added_to_its_epoch(up, folder, members):
    from torch.utils.data import DataLoader

    from reshuffle.torch import Dataset, EpochLoader, Stream

    write_corpus(folder / "a", 96), write_corpus(folder / "b", 16)
    job = up(2, "--source", f"a={folder}/a", "--readers", 4)
    job.command("members", "remove", "w1")

    def open_both(worker):
        datasets = [Dataset(job.socket(worker), tail="uneven", elastic=True) for _ in range(2)]
        loader = DataLoader(datasets[0], batch_sampler=datasets[0].batch_sampler(8), collate_fn=list)
        return EpochLoader(loader), Stream(datasets[1])

    loader, stream = open_both("w0")
    loader.set_epoch(1)
    next(iter(loader))
    loader.commit(1)
    assert len(list(islice(stream, 100))) == 100
    stream.commit(100, ahead=True)
    stream.close()
    job = up(2, "--source", f"a={folder}/a", "--readers", 4)
    job.command("members", "remove", "w1")
    job.epoch(0, ["w0"])
    assert change(job, "add", f"b={folder}/b") == 1
    if members == ["w1"]:
        job.command("members", "add", "w1")
        job.command("members", "remove", "w0")
        job.await_added("w1")
    for saved, resumed in zip([loader, stream], open_both(members[0]), strict=True):
        resumed.load_state_dict(saved.state_dict())
        with pytest.raises(reshuffle.StateMismatch, match="had 24 steps and now has 28"):
            next(iter(resumed))


@pytest.mark.parametrize("keeper", ["master", "workers"])
def test_an_addition_after_a_rollback_changes_no_epoch_that_was_released(up, corpus, keeper):
    job = up(2, "--readers", 4)
    released = {name: list(part.keys) for name, part in job.epoch(4).items()}
    job.epoch(1), job.epoch(2)
    job.kill("m0")
    for name in job.workers:
        job.kill(name)
        job.restart(name)
    if keeper == "workers":
        shutil.rmtree(job.nodes["m0"]["dir"])
    job.restart("m0")
    job.epoch(3)
    added = command("corpus", job.run, "add", "b=synthetic:samples=8,size=40")
    assert (json.loads(added.stdout), "gone back" in added.stderr) == ({"from_epoch": 5}, True)
    assert {name: list(part.keys) for name, part in job.epoch(4).items()} == released
    assert len(read(job, 5)) == len(corpus) + 8


def test_a_checkpoint_is_refused_by_a_job_that_lacks_its_changes(up, tmp_path, corpus):
    from torch.utils.data import DataLoader

    from reshuffle import StateMismatch
    from reshuffle.torch import Dataset, EpochLoader

    def open_loader(job):
        dataset = Dataset(job.socket("w0"), tail="uneven", transform=lambda key, _: key)
        return EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(global_batch=8)))

    first, second = up(1, "--readers", 4), up(1, "--readers", 4)
    (tmp_path / "keys").write_text("class0/0.bin")
    change(first, "drop", "--keys", tmp_path / "keys")
    loader, resumed = open_loader(first), open_loader(second)
    for count, _ in enumerate(loader, 1):
        loader.commit(count)
        if count == 1:
            state = loader.state_dict()
    resumed.load_state_dict(state)
    with pytest.raises(StateMismatch, match="added or dropped"):
        next(iter(resumed))


def test_a_dropped_row_leaves_the_staging_folder(up, tmp_path, folder):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    rows = [random.Random(number).randbytes(2000) for number in range(40)]
    parquet.write_table(arrow.table({"bytes": rows}), folder / "rows.parquet")
    job = up(2, "--readers", "2", corpus=folder)
    assert len(read(job, 0)) == 40
    assert any(path.suffix == ".samples" for path in holders(job.run, rows[7:8]))
    (tmp_path / "keys").write_text("rows.parquet#7\n")
    assert change(job, "drop", "--keys", tmp_path / "keys") == 1
    assert len(read(job, 1)) == len(read(job, 2)) == 39
    wait_until(lambda: not holders(job.run, rows[7:8]), "the row is erased")


def test_a_sender_with_an_empty_cache_makes_the_added_manifests_again(up, tmp_path, folder):
    corpus = under("a", write_corpus(folder / "a", 20))
    job = up(4, "--source", f"a={folder}/a", "--readers", "4")
    for name in ["one", "two"]:
        corpus[f"a/class0/{name}.bin"] = name.encode() * 500
        (folder / f"a/class0/{name}.bin").write_bytes(name.encode() * 500)
        assert change(job, "add", f"a={folder}/a") == 0
    job.kill("s0")
    shutil.rmtree(tmp_path / "cache")
    job.restart("s0")
    assert read(job, 0) == sorted(corpus.items())


def test_the_samples_of_an_addition_that_was_overruled_never_pass_for_a_later_ones(tmp_path, folder):
    first = under("a", write_corpus(folder / "a", 40, seed=0))
    lost, later = (under(name, write_corpus(folder / name, 40)) for name in "bc")
    run, flags = tmp_path / "run", ["--source", f"a={folder}/a", "--readers", "4"]
    with Cluster(None, run, 4, *flags) as job:
        read(job, 0)
    shutil.copytree(run, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
    with Cluster(None, run, 4, *flags) as job:
        change(job, "add", f"b={folder}/b")
        assert read(job, 1) == sorted((first | lost).items())
    run.rename(tmp_path / "lost")
    (tmp_path / "backup").rename(run)
    for _ in range(2):  # a later term than the lost history's
        Cluster(None, run, 4, *flags).stop()
    with Cluster(None, run, 4, *flags) as job:
        change(job, "add", f"c={folder}/c")
        job.kill("w3")
        shutil.rmtree(run / "workers/w3")
        (tmp_path / "lost/workers/w3").rename(run / "workers/w3")
        job.restart("w3")
        assert read(job, 1) == sorted((first | later).items())


@pytest.mark.parametrize("entries", [1, 40])
def test_a_source_may_not_be_named_so_that_one_key_names_two_samples(up, folder, entries):
    shard = tar_of({f"{number}.txt": b"text" for number in range(entries)})
    write(folder, {"old/0.tar": shard, "old/train/0": b"old", "new/0": b"new"})
    job = up(1, "--readers", "1", corpus=folder / "old")
    assert "another name" in refusal("corpus", job.run, "add", f"train={folder}/new")
    change(job, "add", f"tr={folder}/new")
    assert dict(read(job, 0)).items() >= {"train/0": b"old", "tr/0": b"new"}.items()


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_job_that_waits_for_missing_files_goes_on_once_they_are_dropped(up, tmp_path, folder, transport):
    corpus = write_corpus(folder, 240)
    job = up(6, "--readers", "6", *over(transport), corpus=folder)
    job.epoch(0)
    missing = list(corpus)[::12]
    for key in missing:
        (folder / key).unlink()
        del corpus[key]
    (tmp_path / "keys").write_text("\n".join(missing))
    for name in job.workers:
        job.kill(name)
        (Path(job.nodes[name]["dir"]) / "reshuffle.data").write_bytes(b"")
        job.restart(name)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(read, job, 1)
        wait_until(lambda: "went missing" in job.command("status"), "the job waits for the files")
        change(job, "drop", "--keys", tmp_path / "keys")
        assert waiting.result() == read(job, 2) == read(job, 3) == sorted(corpus.items())


def test_a_bad_change_is_refused_and_changes_nothing(up, tmp_path, corpus):
    job, keys = up(2, "--readers", "2"), tmp_path / "keys"
    for text, line in [
        ("class0/0.bin\nnone.bin", 'no sample "none.bin"'),
        ("\ufeffclass0/0.bin\r\nnone.bin", 'no sample "none.bin"'),
        ("", "has no keys"),
        ('"class0/0.bin', "line 1 is no JSON string"),
        ("\n".join(corpus), "not all that it has"),
    ]:
        keys.write_text(text)
        assert line in refusal("corpus", job.run, "drop", "--keys", keys)
    for source, line in [
        (f"b={tmp_path}/none", "does not exist"),
        (f"b={tmp_path}/corpus", "no file that is new"),
        (f"b/c={tmp_path}/corpus", "cannot name a source"),
    ]:
        assert line in refusal("corpus", job.run, "add", source)
    assert read(job, 0) == sorted(corpus.items())
    assert "only a job with --readers" in refusal("corpus", up(1).run, "drop", "--keys", keys)
