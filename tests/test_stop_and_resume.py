"""However a run stops and resumes, each sample reaches the weights once an epoch, apart from the tail.

For more seeds, give pytest `--timeout 0 --resume-seeds 8:200`.
"""

import pytest

from cluster import PATIENCE_S, torchrun, write_corpus
from stop_and_resume import SAMPLES


@pytest.mark.parametrize(
    "framework",
    ["dataset", "epoch_loader", "wrappers", "accelerate", "lightning", "lightning_by_hand", "transformers"],
)
def test_each_sample_reaches_the_weights_once_an_epoch(up, tmp_path, pytestconfig, framework):
    write_corpus(tmp_path / "numbers", SAMPLES, 100)
    cluster, seeds = up(2, corpus=tmp_path / "numbers"), pytestconfig.getoption("resume_seeds")
    first, end = map(int, seeds.split(":"))
    sockets = map(cluster.socket, cluster.workers)
    torchrun(
        2, "stop_and_resume.py", framework, tmp_path, seeds, *sockets, timeout=(end - first + 2) * PATIENCE_S
    )
