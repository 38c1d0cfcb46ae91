"""The language model of docs/mixes.md runs as pasted."""

import json
import re
from collections import Counter

import torch

from pages import ROOT, code_blocks, paste

GUIDE, SECTION = ROOT / "docs/mixes.md", "An example with a language model"


def test_the_language_model_anneals_at_a_relaunch_and_a_step_can_be_looked_at(tmp_path, monkeypatch):
    monkeypatch.setenv("RESHUFFLE_DIR", str(tmp_path / "jobs"))
    (tmp_path / "look.py").write_text(*code_blocks(GUIDE, "python", SECTION))
    printed = paste("".join([*code_blocks(GUIDE, "sh", SECTION), "python look.py"]), tmp_path)

    losses = dict(re.findall(r"saved step (\d+), in epoch \d+: loss (.*)", printed))
    assert printed.count("saved step 100,") == 1
    assert float(losses["200"]) < float(losses["20"])
    packed = Counter(re.findall(r"^(\w+)/texts.jsonl#\d+ ", printed, re.MULTILINE))
    assert packed["docstrings"] > packed["code"] == 0
    shown = [json.loads(line)["key"] for line in printed.splitlines() if line.startswith('{"step":48,')]
    assert {key.partition("/")[0] for key in shown} == {"help", "docstrings"}


def test_a_mix_that_is_appended_at_a_relaunch_gives_the_weights_of_a_planned_one(tmp_path, monkeypatch):
    monkeypatch.setenv("RESHUFFLE_DIR", str(tmp_path / "jobs"))
    first, annealing, _ = code_blocks(GUIDE, "sh", SECTION)
    paste(f"{first}{annealing}mv model.pt appended.pt\n{annealing}", tmp_path)
    appended, planned = (torch.load(tmp_path / name)["model"] for name in ("appended.pt", "model.pt"))
    torch.testing.assert_close(appended, planned, rtol=0, atol=0)
