"""The examples under real torchrun agents, each of which stands for one machine."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import torch

import record_elastic
import rendezvous
from cluster import PATIENCE_S, free_port, is_running, wait_until
from launches import await_end, family
from training_record import assert_each_once

EXAMPLES = Path(__file__).parent.parent / "examples"
TRAINING_SAMPLES = 1497


class Training:
    """Torchrun agents that write to one log. At first there is one for each member."""

    def __init__(self, cluster, log, agent_flags, script_flags, script=EXAMPLES / "train.py"):
        self.log, self.agents = log, []
        self._cluster, self.port = cluster, free_port()
        self._agent_flags, self._script = agent_flags, [script, *script_flags]
        for worker in cluster.status()["members"]:
            self.start(worker)

    def start(self, worker):
        node = self._cluster.workers.index(worker)
        flags = self._agent_flags.format(port=self.port, node=node, is_host=int(node == 0)).split()
        argv = [sys.executable, "-m", "torch.distributed.run", *flags, *self._script]
        variables = {
            "RESHUFFLE_SOCKET": self._cluster.socket(worker),
            "GLOO_SOCKET_IFNAME": "lo",
            "OMP_NUM_THREADS": "1",
            "PYTHONFAULTHANDLER": "1",
        }
        with self.log.open("ab") as output:
            self.agents.append(
                subprocess.Popen(argv, env=os.environ | variables, stdout=output, stderr=output)
            )

    def wait_for(self, line):
        wait_until(lambda: line in self.log.read_text() or self.agents[0].poll() is not None, line)
        assert line in self.log.read_text()

    def kill(self, agent):
        if agent.poll() is None:
            for pid in family(agent.pid):
                with contextlib.suppress(ProcessLookupError):
                    pid.send_signal(signal.SIGKILL)
            agent.wait()
        self.agents.remove(agent)

    def finish(self):
        """Returns the accuracy on held-out digits."""
        assert [agent.wait(PATIENCE_S) for agent in self.agents] == [0] * len(self.agents)
        return float(re.search(r"accuracy ([\d.]+)", self.log.read_text())[1])

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        try:
            if failure:
                self._show_state()
        finally:
            for agent in list(self.agents):
                self.kill(agent)
            print(self.log.read_text())

    def _show_state(self):
        """Prints what the job and the agents believe. Then ends each process, which logs its stacks."""
        print("exit codes of the agents:", {agent.pid: agent.poll() for agent in self.agents})
        for ask in (lambda: self._cluster.command("status"), lambda: rendezvous.describe(self.port)):
            try:
                print(ask())
            except Exception as error:
                print(f"no answer: {error!r}")
        processes = [(it.pid, pid) for it in self.agents if it.poll() is None for pid in family(it.pid)]
        # All are stopped first, so that none sees another end.
        for _, pid in processes:
            with contextlib.suppress(ProcessLookupError):
                pid.send_signal(signal.SIGSTOP)
        for agent, pid in reversed(processes):
            if is_running(pid):
                with self.log.open("a") as log:
                    print(f"--- process {pid} of agent {agent}", file=log)
                pid.send_signal(signal.SIGABRT)
                pid.send_signal(signal.SIGCONT)
                await_end([pid])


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
