"""`slice` prints what trainers get, or refuses, even where the master's own notes have gaps."""

import json
import shutil

from cluster import Cluster, output_of, run_reshuffle


def test_slice_does_not_divide_an_epoch_with_no_figures_among_later_members(up):
    job, pair = up(3), ["w0", "w1"]
    keys = list(job.epoch(0)["w0"].keys)
    job.command("members", "remove", "w2")
    job.epoch(1, pair)
    job.wipe("m0")
    job.epoch(2, pair)
    done = run_reshuffle("slice", job.run, "--worker", "w0", "--epoch", 0)
    if "give --members" not in done.stderr:
        assert list(map(json.loads, done.stdout.splitlines())) == keys


def test_slice_of_a_backup_has_the_changes_that_were_confirmed_since(corpus, folder, tmp_path):
    output_of("index", tmp_path / "corpus", "--manifest", manifest := tmp_path / "kept/job")
    with Cluster(tmp_path / "corpus", tmp_path / "run", 1, "--readers", 4, "--manifest", manifest) as job:
        (tmp_path / "keys").write_text(job.epoch(0)["w0"].keys[0])
        (backup := tmp_path / "backup").mkdir()
        shutil.copy(job.run / "masters/m0/job.json", backup)
        job.command("corpus", "drop", "--keys", tmp_path / "keys")
        job.command("corpus", "add", "news=synthetic:samples=8,size=40")
        keys = list(job.epoch(1)["w0"].keys)
    printed = output_of("slice", backup, "--worker", "w0", "--epoch", 1)
    assert list(map(json.loads, printed.splitlines())) == keys
