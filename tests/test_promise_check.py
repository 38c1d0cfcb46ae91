"""The check of promises in tests/promise_check can still judge."""

import os
import signal
import subprocess
import sys
from pathlib import Path

RUN = [sys.executable, Path(__file__).parent / "promise_check/run.py"]


def test_each_rule_catches_a_doctored_record():
    subprocess.run([*RUN, "--selftest"], check=True)


def test_a_trainer_knows_of_a_pause_as_soon_as_it_wakes():
    script = """
from pauses import was_paused
import signal, threading
for _ in range(8):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
for _ in range(300):
    assert not was_paused()
    signal.raise_signal(signal.SIGSTOP)
    assert was_paused()
"""
    with subprocess.Popen([sys.executable, "-Bc", script], cwd=RUN[1].parent) as trainer:
        while (
            os.waitid(os.P_PID, trainer.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED
        ):
            trainer.send_signal(signal.SIGCONT)
    assert trainer.returncode == 0
