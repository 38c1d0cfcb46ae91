"""A second job on the disks of the first."""

import shutil

import pytest

from cluster import Cluster, output_of, write_corpus
from recipes import TRANSPORTS, launch, over, read, refusal


def link_passes(status, corpus):
    return [epoch["payload_bytes"] / sum(map(len, corpus.values())) for epoch in status["epochs"]]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_another_order_goes_on_where_the_disks_stand(tmp_path, folder, transport):
    corpus = write_corpus(folder, 960)
    flags = ["--corpus", folder, "--readers", 8, *over(transport)]
    _, _, log = launch(tmp_path, [0, 1, 2], *flags)
    assert "--epoch-offset 3" in log
    order = ["--order-seed", 7, "--epoch-offset", 3]
    second, status, _ = launch(tmp_path, [0, 1], *flags, *order)
    assert [epoch["epoch"] for epoch in status["epochs"]] == [0, 1]
    assert max(link_passes(status, corpus)) < 0.25
    assert launch(tmp_path / "empty", [0, 1], *flags, *order)[0] == second


def test_another_order_has_the_same_slices_and_outlives_every_node(tmp_path, corpus):
    def start(*flags):
        return Cluster(tmp_path / "corpus", tmp_path / "run", 4, "--readers", "4", *flags)

    with start() as job:
        first = list(job.epoch(5)["w0"].keys)
    with start("--order-seed", "7", "--epoch-offset", "5") as job:
        part = job.epoch(0)["w0"]
        second = list(part.keys)
        assert second != first
        assert sorted(second) == sorted(first)
        for name in ["m0", "w0", "s0"]:
            job.kill(name)
            job.restart(name)
        assert list(job.epoch(0)["w0"].keys) == second
        assert list(part) == [corpus[key] for key in second]
        job.epoch(1)
        assert job.status()["epoch"] == 1
    with start() as job:
        assert list(job.epoch(5)["w0"].keys) == first


@pytest.mark.parametrize("readers", [[], ["--readers", 8]])
def test_between_peers_any_new_seed_keeps_the_samples(tmp_path, folder, readers):
    corpus = write_corpus(folder, 960)
    launch(tmp_path, [0, 1], "--corpus", folder, *readers)
    second, status, _ = launch(tmp_path, [0, 1], "--corpus", folder, "--seed", 1, *readers)
    assert sum(link_passes(status, corpus)) < 0.02
    assert launch(tmp_path / "empty", [0, 1], "--corpus", folder, "--seed", 1, *readers)[0] == second


@pytest.mark.parametrize("readers", [[], ["--readers", 8]])
def test_up_hands_its_samples_to_a_new_seed_between_peers_and_to_no_other_job(tmp_path, folder, readers):
    corpus, flags = write_corpus(folder, 960), ["--transport", "peers", *readers]
    line = ["up", "--corpus", folder, "--dir", tmp_path / "run", "--workers", 4, "--seed", 1, *flags]
    with Cluster(folder, tmp_path / "run", 4, *flags, "--job", "first") as job:
        first = list(job.epoch(1)["w0"].keys)
    for others in [[], ["--job", "first"], ["--job", "second", "--spare", 1]]:
        assert "belongs to" in refusal(*line, *others)
    with Cluster(folder, tmp_path / "run", 4, *flags, "--seed", 1, "--job", "second") as job:
        assert read(job, 0) == sorted(corpus.items())
        assert read(job, 1) == sorted(corpus.items())
        assert job.epoch(1)["w0"].keys != first
        assert sum(link_passes(job.status(), corpus)) < 0.02


@pytest.mark.parametrize(
    "job",
    [
        "--corpus {} --spare 0.3",
        "--corpus {} --spare 0.1 --readers 6",
        "--corpus {} --spare 1.5 --readers 6 --rounds 4",
        "--source a={} --spare 0.3 --readers 6 --repeat a=2.5",
        "--source a={} --spare 2 --readers 6 --repeat a=0.5",
    ],
)
def test_a_new_seed_keeps_the_samples_with_a_small_spare(tmp_path, folder, job):
    corpus, flags = write_corpus(folder, 960), job.format(folder).split()
    launch(tmp_path, [0, 1, 2], *flags, machines=3)
    _, status, _ = launch(tmp_path, [0, 1], *flags, "--seed", 1, machines=3)
    assert sum(link_passes(status, corpus)) < 0.02


def test_a_new_seed_keeps_the_samples_of_machines_that_come_in_another_order(tmp_path, folder):
    corpus, flags = write_corpus(folder, 960), ["--corpus", folder, "--spare", 0.5]
    launch(tmp_path, [0], *flags, machines=3)
    for old, new in [("m1", "aside"), ("m2", "m1"), ("aside", "m2")]:
        (tmp_path / old).rename(tmp_path / new)
    assert sum(link_passes(launch(tmp_path, [0], *flags, "--seed", 1, machines=3)[1], corpus)) < 0.02


def test_a_new_seed_keeps_the_first_samples_of_a_job_that_has_changed(tmp_path, folder):
    corpus, flags = write_corpus(folder / "a", 960), ["--source", f"a={folder}/a", "--readers", 6]
    write_corpus(folder / "b", 60)
    (tmp_path / "keys").write_text("a/class0/0.bin")
    changes = [f"corpus {tmp_path}/m0 {it}" for it in (f"add b={folder}/b", f"drop --keys {tmp_path}/keys")]
    output_of("index", *flags[:2], "--manifest", tmp_path / "manifest")
    flags += ["--manifest", tmp_path / "manifest"]
    launch(tmp_path, [0, *changes, 1, 2], *flags, machines=3)
    keys, status, _ = launch(tmp_path, [0], *flags, "--seed", 1, machines=3)
    assert sorted(key for (own,) in keys for key in own) == sorted(f"a/{key}" for key in corpus)
    assert sum(link_passes(status, corpus)) < 0.02


def test_workers_that_are_told_of_a_new_seed_keep_their_samples(up, corpus):
    job = up(3, "--transport", "peers")
    job.epoch(0)
    for name in job.nodes:
        job.kill(name)
    shutil.rmtree(job.nodes["m0"]["dir"])
    argv = job.nodes["m0"]["argv"]
    argv[argv.index("--seed") + 1] = "1"
    for name in job.workers:
        job.nodes[name]["argv"] += ["--new-seed", "1"]
    for name in job.nodes:
        job.restart(name)
    assert read(job, 0) == sorted(corpus.items())
    job.kill("w0")
    job.restart("w0")
    assert read(job, 1) == sorted(corpus.items())
    assert (job.status()["spec"]["seed"], sum(link_passes(job.status(), corpus)) < 0.02) == (1, True)


def test_the_samples_of_another_corpus_are_not_kept(tmp_path, folder):
    write_corpus(folder / "one", 100)
    other = write_corpus(folder / "other", 101)
    launch(tmp_path, [0], "--corpus", folder / "one", machines=2)
    _, status, _ = launch(tmp_path, [0], "--corpus", folder / "other", machines=2)
    assert link_passes(status, other)[0] >= 1
