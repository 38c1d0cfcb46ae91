"""Changes of the corpus outlast all of a job's machines, beside its `--manifest`."""

import json
import shutil
import sys

import pytest

from cluster import Cluster, output_of, wait_until, write_corpus
from recipes import TRAINER, command, launch, read, refusal
from test_corpus_changes import change, under
from web_store import serving


@pytest.fixture
def sources(folder):
    return {name: under(name, write_corpus(folder / name, count)) for name, count in [("a", 60), ("b", 9)]}


@pytest.fixture(params=["path", "url"])
def manifest(request, tmp_path, folder, sources):
    (tmp_path / "kept").mkdir()
    with serving(tmp_path / "kept") as server:
        place = tmp_path / "kept/job" if request.param == "path" else f"{server.url}/job"
        output_of("index", "--source", f"a={folder}/a", "--manifest", place)
        yield place


def test_machines_that_are_new_or_out_of_date_go_on_with_the_changes(tmp_path, folder, sources, manifest):
    flags = ["--job", "ours", "--source", f"a={folder}/a", "--readers", 4, "--manifest", manifest]
    gone, corpus = ["a/class0/0.bin", "b/class0/0.bin"], f"corpus {tmp_path}/changing/m0"
    (tmp_path / "keys").write_text("\n".join(gone))

    def keys(machines, *epochs):
        slices = launch(tmp_path / machines, epochs, *flags, machines=2)[0]
        return [sorted(one + other) for one, other in zip(*slices, strict=True)]

    assert keys("old", 0) == [sorted(sources["a"])]
    changed = keys("changing", 0, f"{corpus} add b={folder}/b", f"{corpus} drop --keys {tmp_path}/keys", 1, 2)
    assert changed[1] == sorted((sources["a"] | sources["b"]).keys() - gone)
    for key in gone:
        (folder / key).unlink()
    for machines in ["new", "old"]:
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        assert keys(machines, 0, 1, 2) == [sorted(sources["a"].keys() - gone), *changed[1:]]


def test_jobs_that_share_a_manifest_keep_their_own_changes(tmp_path, folder, sources, manifest):
    def start(run, name):
        flags = ["--job", name, "--source", f"a={folder}/a", "--readers", 4, "--manifest", manifest]
        return Cluster(None, tmp_path / run, 1, *flags)

    keys = list(sources["a"])
    with start("one", "one") as one, start("other", "other") as other:
        for job, key in [(one, keys[0]), (other, keys[1]), (one, keys[2])]:
            (tmp_path / "keys").write_text(key)
            change(job, "drop", "--keys", tmp_path / "keys")
    for name, gone in [("one", {keys[0], keys[2]}), ("other", {keys[1]}), ("third", set())]:
        with start(f"new-{name}", name) as job:
            assert dict(read(job, 0)).keys() == set(keys) - gone


def test_a_change_is_confirmed_only_once_it_is_kept(tmp_path, folder, sources):
    (tmp_path / "kept").mkdir()
    (tmp_path / "keys").write_text("class0/0.bin")
    with serving(tmp_path / "kept") as server:
        flags = ["--readers", 4, "--manifest", f"{server.url}/job"]
        output_of("index", folder / "a", *flags[2:])
        with Cluster(folder / "a", tmp_path / "run", 1, *flags) as job:
            server.interfere = lambda it: it.command == "PUT" and "change-" in it.path and (403, b"")
            line = refusal("corpus", job.run, "drop", "--keys", tmp_path / "keys")
            assert all(part in line for part in ["not confirmed", "job.change-1", "403"])
            server.interfere = lambda _: None
            done = command("corpus", job.run, "drop", "--keys", tmp_path / "keys", "--json")
            assert (json.loads(done.stdout), done.stderr) == ({"from_epoch": 0}, "")
        (tmp_path / "kept/job.change-1").write_text("{")
        line = refusal("up", "--corpus", folder / "a", "--dir", tmp_path / "new", "--workers", 1, *flags)
        assert "job.change-1" in line


def test_with_no_place_for_a_change_the_command_and_the_next_checkpoint_tell(up, tmp_path, corpus, folder):
    from reshuffle import StateMismatch
    from reshuffle.torch import Dataset

    first, second = up(1, "--readers", 4), up(1, "--readers", 4)
    dataset = Dataset(first.socket("w0"), tail="pad")
    dataset.set_epoch(0)
    (tmp_path / "keys").write_text("class0/0.bin")
    done = command("corpus", first.run, "drop", "--keys", tmp_path / "keys")
    assert (done.returncode, "own disks" in done.stderr, "with --manifest" in done.stderr) == (0, True, True)
    wait_until(lambda: "+" in dataset.state_dict(consumed=4)["job"], "the worker has heard")
    state, resumed = dataset.state_dict(consumed=4), Dataset(second.socket("w0"), tail="pad")
    resumed.load_state_dict(state)
    with pytest.raises(StateMismatch, match="added or dropped"):
        resumed.set_epoch(0)


def test_a_launch_says_when_it_may_train_on_dropped_samples(tmp_path, folder, sources):
    flags = ["--source", f"a={folder}/a", "--readers", 4, "--members", "w0"]
    (tmp_path / "keys").write_text("a/class0/0.bin")
    drop = f"corpus {tmp_path}/m0 drop --keys {tmp_path}/keys"
    assert "is forgotten" in launch(tmp_path, [0, drop, 1], *flags, machines=1)[2]
    assert "is forgotten" not in launch(tmp_path, [1], *flags, machines=1)[2]
    assert "had added or dropped 1 samples" in launch(tmp_path, [0], *flags, "--seed", 1, machines=1)[2]


def test_a_file_that_a_url_names_may_go_once_it_is_dropped(tmp_path, folder):
    for number in range(3):
        (folder / f"{number}.jsonl").write_text(f'{{"text": "{number}"}}\n')
    (tmp_path / "keys").write_text("1.jsonl#0")
    with serving(folder) as server:
        flags = ["--corpus", f"{server.url}/{{0..2}}.jsonl", "--readers", 1]
        launch(tmp_path, [0, f"corpus {tmp_path}/m0 drop --keys {tmp_path}/keys"], *flags, machines=1)
        (folder / "1.jsonl").unlink()
        assert sorted(launch(tmp_path, [0], *flags, machines=1)[0][0][0]) == ["0.jsonl#0", "2.jsonl#0"]
        (folder / "2.jsonl").unlink()
        assert "2.jsonl went missing" in refusal("run", *flags, "--dir", tmp_path / "m0", "--", "true")


def test_a_start_after_a_change_excuses_just_the_files_that_hold_nothing_else(tmp_path, folder):
    for name in "abc":
        (folder / f"{name}.jsonl").write_text("".join(f'{{"text": "{name}{row}"}}\n' for row in range(3)))
    (tmp_path / "keys").write_text("a.jsonl#0\na.jsonl#1\na.jsonl#2\nb.jsonl#1")
    flags = ["--corpus", folder, "--readers", 2]
    launch(tmp_path, [0, f"corpus {tmp_path}/m0 drop --keys {tmp_path}/keys", 1, 2], *flags, machines=1)
    with Cluster(folder, tmp_path / "run", 1, "--readers", 2) as job:
        change(job, "drop", "--keys", tmp_path / "keys")
    (folder / "a.jsonl").unlink()
    shutil.rmtree(tmp_path / "cache")
    assert len(launch(tmp_path, [3], *flags, machines=1)[0][0][0]) == 5
    with Cluster(folder, tmp_path / "run", 1, "--readers", 2) as job:
        assert len(read(job, 0)) == 5
    (folder / "b.jsonl").unlink()
    assert "b.jsonl went missing" in refusal("up", *flags, "--dir", tmp_path / "run", "--workers", 1)
    assert "b.jsonl went missing" in refusal("run", *flags, "--dir", tmp_path / "m0", "--", "true")


def test_a_new_head_names_a_job_whose_dropped_file_is_deleted(tmp_path, folder, sources):
    flags = ["--source", f"a={folder}/a", "--manifest", tmp_path / "manifest"]
    assert command("index", *flags).returncode == 0
    flags += ["--readers", 4]
    (tmp_path / "keys").write_text("a/class0/0.bin")
    drop = f"corpus {tmp_path}/m0 drop --keys {tmp_path}/keys"
    first = launch(tmp_path, [0, drop, 1, 2], *flags, machines=2)[0]
    (folder / "a/class0/0.bin").unlink()
    for old, new in [("m0", "aside"), ("m1", "m0"), ("aside", "m1")]:
        (tmp_path / old).rename(tmp_path / new)
    second = launch(tmp_path, [2], *flags, "--job", "ours", "--launch-timeout", "10s", machines=2)[0]
    assert second == [it[2:] for it in reversed(first)]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_first_name_keeps_an_unnamed_jobs_drop_or_is_refused(tmp_path, folder, sources, is_deleted):
    flags = ["--source", f"a={folder}/a", "--manifest", tmp_path / "manifest"]
    assert command("index", *flags).returncode == 0
    flags += ["--readers", 4]
    gone, named = "a/class0/0.bin", [*flags, "--job", "ours"]
    (tmp_path / "keys").write_text(gone)

    def keys(machines):
        slices = launch(tmp_path / machines, [2], *named, machines=3)[0]
        return sorted(key for (part,) in slices for key in part)

    drop = f"corpus {tmp_path}/old/m0 drop --keys {tmp_path}/keys"
    launch(tmp_path / "old", [0, drop, 1, 2], *flags, machines=3)
    if is_deleted:
        (folder / gone).unlink()
    refused = command("run", *named, "--dir", tmp_path / "refused", "--", sys.executable, "-c", TRAINER, 0)
    assert (refused.returncode, refused.stdout) == (2, "")
    assert "without --job" in refused.stderr
    shutil.rmtree(tmp_path / "old/m0")
    assert keys("old") == keys("new") == sorted(sources["a"].keys() - {gone})


PRINTS_PEAK_MEMORY = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:])
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024)
"""


def test_a_huge_change_file_is_not_read_whole(site, corpus, tmp_path):
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    with (tmp_path / "manifest.change-1").open("wb") as sparse:
        sparse.truncate(size := 512 << 20)
    flags = ("--readers", 2, "--manifest", tmp_path / "manifest")
    machine = site.start("a", *flags, command=["true"], prefix=[sys.executable, "-c", PRINTS_PEAK_MEMORY])
    machine.exit_code()
    assert "is damaged" in machine.log.read_text()
    assert int(machine.log.read_text().split()[-1]) < size
