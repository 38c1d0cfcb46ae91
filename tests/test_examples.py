"""The examples under real torchrun agents, each of which stands for one machine."""

import json
import re
from pathlib import Path

import torch

import record_elastic
import rendezvous
from cluster import Agents, wait_until
from training_record import assert_each_once

EXAMPLES = Path(__file__).parent.parent / "examples"
TRAINING_SAMPLES = 1497


class Training(Agents):
    def __init__(self, cluster, log, agent_flags, script_flags, script=EXAMPLES / "train.py"):
        super().__init__(cluster, log, agent_flags, [script, *script_flags])

    def finish(self):
        """Returns the accuracy on held-out digits."""
        assert [agent.exit_code() for agent in self.agents] == [0] * len(self.agents)
        return float(re.search(r"accuracy ([\d.]+)", self.log.read_text())[1])

    def describe(self):
        super().describe()
        try:
            print(rendezvous.describe(self.port))
        except Exception as error:
            print(f"the rendezvous does not answer: {error!r}")


def test_ddp_learns_and_after_a_kill_resumes_to_the_same_weights(up, digits, tmp_path):
    cluster = up(2, corpus=digits / "train")
    agents = "--nnodes 2 --nproc-per-node 2 --node-rank {node} --master-addr 127.0.0.1 --master-port {port}"
    whole, broken = tmp_path / "whole.pt", tmp_path / "broken.pt"
    with Training(cluster, tmp_path / "whole.log", agents, [digits, "--checkpoint", whole]) as training:
        assert training.finish() > 0.9

    flags = [digits, "--checkpoint", broken]
    with Training(cluster, tmp_path / "killed.log", agents, [*flags, "--step-s", "0.15"]) as training:
        training.wait_for("epoch 1: saved after step 5")
    saved = torch.load(broken)["data"]
    remaining = -(-TRAINING_SAMPLES // 4) - saved["start"]
    assert min(saved["start"], remaining) > 0, "the kill must fall inside an epoch"

    with Training(cluster, tmp_path / "resumed.log", agents, flags) as training:
        training.finish()
        assert f"epoch {saved['epoch']}: {remaining} samples a rank" in training.log.read_text()
    # A new DDP sums its first step's gradients in another order, which moves the last bits.
    torch.testing.assert_close(torch.load(broken)["model"], torch.load(whole)["model"], rtol=0, atol=1e-5)

    with Training(cluster, tmp_path / "longer.log", agents, [*flags, "--epochs", "7"]) as training:
        training.finish()
        assert re.findall(r"epoch (\d+): \d+ samples", training.log.read_text()) == ["6"]


def test_elastic_training_loses_a_machine_and_gains_one_and_trains_on_each_sample_once(
    up, digits, tmp_path, monkeypatch
):
    monkeypatch.setenv("TORCH_DISABLE_SHARE_RDZV_TCP_STORE", "1")  # as docs/resuming.md says
    cluster, record = up(4, corpus=digits / "train"), tmp_path / "record"
    cluster.command("members", "remove", "w3")
    record.mkdir()
    agents = (
        "--nnodes 2:3 --max-restarts 3 --local-addr 127.0.0.1 --rdzv-backend c10d "
        "--rdzv-endpoint 127.0.0.1:{port} "
        "--rdzv-conf is_host={is_host},last_call_timeout=5,keep_alive_interval=2," + rendezvous.NO_EXPIRY
    )
    # An epoch has 32 steps. Both stalls are in epoch 1, two steps after a checkpoint.
    stalls = json.dumps({"w2": 39, "w1": 49})
    flags = [record, stalls, digits, "--checkpoint", tmp_path / "model.pt", "--elastic", "--epochs", "4"]
    with Training(cluster, tmp_path / "elastic.log", agents, flags, record_elastic.__file__) as training:
        wait_until((record / "w2-stalled").exists, "w2 is at its step")
        training.kill(lost := training.agents[2])
        cluster.kill("w2")
        cluster.command("members", "remove", "w2")
        rendezvous.expire(training.port, lost.pid)
        wait_until((record / "w1-stalled").exists, "w1 is at its step")
        cluster.command("members", "add", "w3")
        training.start("w3")
        assert training.finish() > 0.9
        log = training.log.read_text()
    for samples, members in [(499, "w0 w1 w2"), (629, "w0 w1"), (313, "w0 w1 w3")]:
        assert f"epoch 1: {samples} samples a rank, on {members}\n" in log
    launches = record_elastic.steps_that_count(record)
    assert [list(map(len, ranks)) for ranks in launches] == [[37] * 3, [10] * 2, [20 + 64] * 3]
    assert_each_once([steps for ranks in launches for steps in ranks], digits, 4, padding=[0, 2, 0, 0])
    assert torch.load(tmp_path / "model.pt")["data"]["members"] == ["w0", "w1", "w3"]
