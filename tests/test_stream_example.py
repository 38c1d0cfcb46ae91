"""The language model's example, on three weighted sources and two machines under `reshuffle run`."""

import re
import subprocess
import sys

import pytest
import torch

from cluster import TORCHRUN, free_port
from test_examples import EXAMPLES


@pytest.mark.parametrize("transport", ["peers", "relay", "multicast"])
def test_the_language_model_learns_and_after_a_power_cut_ends_with_the_same_weights(
    site, tmp_path, transport
):
    subprocess.run([sys.executable, EXAMPLES / "texts.py", tmp_path / "corpus"], check=True)

    def launch(checkpoint, *flags):
        script = [EXAMPLES / "train_language_model.py", "--checkpoint", checkpoint, "--steps", 260, *flags]
        command = [*TORCHRUN, *script]
        job = ["--transport", transport, "--readers", 8, "--repeat=code=0.5", "--repeat=docstrings=2.5"]
        job += [f"--source={it.name}={it}" for it in (tmp_path / "corpus").iterdir()]
        return site.launch("ab", *job, command=command, MASTER_PORT=free_port(), RESHUFFLE_CORPUS=None)

    whole, broken = tmp_path / "whole.pt", tmp_path / "broken.pt"
    machines = launch(whole)
    assert [it.exit_code() for it in machines] == [0, 0]
    epoch, loss = re.search(r"step 260, in epoch (\d+): loss (.*)", machines[0].log.read_text()).groups()
    assert int(epoch) >= 1
    assert float(loss) < 2.8

    machines = launch(broken, "--step-s", 0.01)
    machines[0].await_line("saved step 100")
    for machine in machines:
        machine.cut_power()
    assert torch.load(broken)["step"] < 260
    assert [it.exit_code() for it in launch(broken)] == [0, 0]
    torch.testing.assert_close(torch.load(broken)["model"], torch.load(whole)["model"], rtol=0, atol=0)
