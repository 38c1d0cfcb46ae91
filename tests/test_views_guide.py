"""The examples of docs/views.md run as pasted, and so does the benchmark of views."""

import json
import re
import subprocess
import sys

import pytest
import torch

from pages import ROOT, code_blocks, paste

GUIDE = ROOT / "docs/views.md"
TRAINER = "import json, reshuffle; print(json.dumps(sorted(reshuffle.connect().epoch(0).keys)))"


@pytest.fixture(autouse=True)
def _own_folder_for_jobs(tmp_path, monkeypatch):
    monkeypatch.setenv("RESHUFFLE_DIR", str(tmp_path / "jobs"))


def test_the_job_gets_the_good_rows_but_for_the_blocked_one(tmp_path, folder):
    (folder / "a.jsonl").write_text("\n".join(json.dumps({"score": number / 10}) for number in range(10)))
    (tmp_path / "choose.py").write_text(*code_blocks(GUIDE, "python"))
    (tmp_path / "train.py").write_text(TRAINER)
    commands = [*code_blocks(GUIDE, "sh", "Make one"), *code_blocks(GUIDE, "sh", "Use it")]
    printed = paste("".join(["python choose.py\n", *commands]), tmp_path)
    assert json.dumps([f"a.jsonl#{row}" for row in (6, 8, 9)]) in printed


def test_the_example_learns_from_the_good_images(tmp_path):
    printed = paste(*code_blocks(GUIDE, "sh", "An example with images"), tmp_path)
    assert float(re.search(r"saved step 200, in epoch \d+: accuracy (.*)", printed)[1]) > 0.85


def test_the_example_resumes_exactly_and_does_worse_on_the_whole_corpus(tmp_path):
    (commands,) = code_blocks(GUIDE, "sh", "An example with images")
    launch = commands[commands.index("reshuffle run") :].rstrip()
    broken = launch.replace("pictures.pt", "broken.pt")
    unfiltered = (
        launch.replace("--view good", "").replace("job pictures", "job all").replace("pictures.pt", "all.pt")
    )
    printed = paste(f"{commands}{broken} --steps 70\n{broken}\n{unfiltered}", tmp_path)
    whole, resumed = (torch.load(tmp_path / name)["model"] for name in ("pictures.pt", "broken.pt"))
    torch.testing.assert_close(resumed, whole, rtol=0, atol=0)
    assert float(re.findall(r"accuracy (.*)", printed)[-1]) < 0.65


def test_the_benchmark_runs():
    benchmark = [sys.executable, ROOT / "benchmarks/views.py", "--keys", "3000"]
    printed = subprocess.run(benchmark, check=True, capture_output=True, text=True).stdout
    assert printed.count("CPU s") == 4
    assert printed.count("a lookup") == 2
