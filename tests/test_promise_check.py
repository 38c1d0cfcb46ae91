"""The check of promises in tests/promise_check can still judge."""

import subprocess
import sys
from pathlib import Path

RUN = [sys.executable, Path(__file__).parent / "promise_check/run.py"]


def test_each_rule_catches_a_doctored_record():
    subprocess.run([*RUN, "--selftest"], check=True)
