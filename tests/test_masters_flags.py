"""A named master that is started by hand takes each flag that it lacks from the record, and ignores none."""

import pytest

from recipes import command
from test_job_identity import succeed
from test_job_names import WORKERS, nodes  # noqa: F401

ORDER = ("--readers", 4, "--seed", 7, "--order-seed", 3, "--epoch-offset", 2)


def keys_of(parts):
    return {name: list(part.keys) for name, part in parts.items()}


@pytest.mark.parametrize("given", [ORDER[:4], (*ORDER[:2], *ORDER[4:6]), (*ORDER[:2], *ORDER[6:])], ids=str)
def test_a_master_with_fewer_flags_keeps_the_order(nodes, given):  # noqa: F811
    before = keys_of(nodes.found(*ORDER))
    nodes.stop("m0", "s0", *WORKERS)
    nodes.master("--job", "a", *given)
    nodes.followers("--job", "a")
    assert keys_of(nodes.epoch(0)) == before


def test_a_master_exits_over_an_order_that_the_running_job_has_not(nodes, tmp_path):  # noqa: F811
    before = keys_of(nodes.found(*ORDER))
    nodes.stop("m0")
    place = ["--dir", tmp_path / "m0", "--listen", nodes.address, "--metrics", "127.0.0.1:0", "--job", "a"]
    done = command(
        "master", *place, "--workers", 2, "--transport", "peers", "--readers", 4, "--order-seed", 5
    )
    assert (done.returncode, "--order-seed 3 --epoch-offset 2" in done.stderr) == (2, True)
    nodes.master("--job", "a", *ORDER)
    assert keys_of(nodes.epoch(0)) == before


def test_a_master_with_no_corpus_keeps_changes_beside_its_manifest(nodes, corpus, tmp_path):  # noqa: F811
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "pinned")
    nodes.found("--readers", 4, "--manifest", "pinned")
    nodes.stop("m0", wiped=True)
    nodes.master("--job", "a", "--manifest", "pinned")
    nodes.epoch(1)
    (tmp_path / "keys").write_text(min(corpus))
    succeed("corpus", nodes.address, "drop", "--keys", tmp_path / "keys", "--manifest", tmp_path / "pinned")
    assert (tmp_path / "pinned.change-1").exists()
