"""Jobs with readers on running nodes, where workers store XORs."""

import pytest

from cluster import write_corpus
from grid_runs import data_file, passes, train, wipe


@pytest.fixture
def corpus(tmp_path):
    return write_corpus(tmp_path / "corpus", samples=1499, sample_bytes=8000)


@pytest.mark.parametrize(
    ("flags", "most"),
    [
        ("--loss 0.01", 0.19),
        ("--transport multicast", 0.19),
        ("--transport peers", 0.01),
        ("--scheme uncoded", 0.9),
    ],
)
def test_later_epochs_cost_a_fraction_of_a_pass(up, corpus, flags, most):
    cluster = up(5, "--readers", 12, *flags.split())
    train(cluster, corpus, range(7, 11), early_start=True)
    assert max(passes(cluster, corpus, range(8, 11))) < most


def test_a_disk_that_rots_under_its_worker_costs_only_plain_sends(up, corpus):
    cluster = up(6, "--readers", 12)
    train(cluster, corpus, range(4))
    with data_file(cluster, "w1").open("r+b") as file:
        for offset in range(0, data_file(cluster, "w1").stat().st_size, 3000):
            file.seek(offset)
            file.write(b"rot")
    train(cluster, corpus, range(4, 13))
    calm, *later = passes(cluster, corpus, range(3, 13))
    assert 0.1 < sum(later) - calm * len(later) < 5 / 6
    assert later[-1] < 1.05 * calm


def test_a_wiped_worker_and_a_smaller_membership_heal(up, corpus):
    cluster = up(6, "--readers", 12)
    train(cluster, corpus, range(3))
    wipe(cluster, "w2")
    train(cluster, corpus, range(3, 5))
    cluster.command("members", "remove", "w5")
    train(cluster, corpus, range(5, 13), workers=cluster.workers[:5])
    calm, *later = passes(cluster, corpus, range(2, 13))
    assert later[-1] < 1.05 * calm


def test_slice_refuses_more_members_than_readers(up, corpus):
    cluster = up(2, "--readers", 2)
    with pytest.raises(AssertionError, match="--readers 2 is fewer than 3 workers"):
        cluster.command("slice", "--epoch", 0, "--worker", "w0", "--members", "w0,w1,w2")


def test_xors_outlast_a_restart_of_every_node(up, corpus):
    cluster = up(6, "--readers", 12)
    for epoch in range(4):
        cluster.epoch(epoch)
    for change in (cluster.kill, cluster.restart):
        for name in cluster.nodes:
            change(name)
    train(cluster, corpus, range(4, 7))
    assert max(passes(cluster, corpus, range(4, 7))) < 0.19


@pytest.mark.slow
def test_xors_of_samples_that_take_several_blocks_are_kept(up, tmp_path):
    corpus = write_corpus(tmp_path / "large", samples=130, sample_bytes=3_000_000)
    cluster = up(5, "--readers", 5, corpus=tmp_path / "large")
    train(cluster, corpus, range(6))
    assert max(passes(cluster, corpus, range(1, 6))) < 0.3
