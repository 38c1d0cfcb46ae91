"""The examples of docs/views.md run as pasted, and so does the benchmark of views."""

import json
import subprocess
import sys

from cluster import launch_port
from pages import ROOT, code_blocks, paste

GUIDE = ROOT / "docs/views.md"
TRAINER = "import json, reshuffle; print(json.dumps(sorted(reshuffle.connect().epoch(0).keys)))"


def test_the_job_gets_the_good_rows_but_for_the_blocked_one(tmp_path, folder, monkeypatch):
    (folder / "a.jsonl").write_text("\n".join(json.dumps({"score": number / 10}) for number in range(10)))
    (tmp_path / "choose.py").write_text(*code_blocks(GUIDE, "python"))
    (tmp_path / "train.py").write_text(TRAINER)
    monkeypatch.setenv("RESHUFFLE_DIR", str(tmp_path / "job"))
    monkeypatch.setenv("RESHUFFLE_PORT", str(launch_port()))
    printed = paste(f"{sys.executable} choose.py\n" + "".join(code_blocks(GUIDE, "sh")), tmp_path)
    assert json.dumps([f"a.jsonl#{row}" for row in (6, 8, 9)]) in printed


def test_the_benchmark_runs():
    benchmark = [sys.executable, ROOT / "benchmarks/views.py", "--keys", "3000"]
    printed = subprocess.run(benchmark, check=True, capture_output=True, text=True).stdout
    assert printed.count("CPU s") == 4
    assert printed.count("a lookup") == 2
