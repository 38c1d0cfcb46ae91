"""A trainer's timeout leaves out the time for which its process was suspended."""

import signal
import subprocess
import sys
import time

PROGRAM = """
import reshuffle, sys
reshuffle.connect(sys.argv[1]).epoch(0, timeout=15, on_wait=lambda _: print(flush=True))
"""


def test_a_trainer_waits_on_after_a_suspension_that_outlasts_its_timeout(up):
    with subprocess.Popen(
        [sys.executable, "-c", PROGRAM, up(2).socket("w0")], stdout=subprocess.PIPE
    ) as trainer:
        try:
            assert trainer.stdout.readline()
            trainer.send_signal(signal.SIGSTOP)
            time.sleep(16)
            trainer.send_signal(signal.SIGCONT)
            assert all(trainer.stdout.readline() for _ in range(40))
        finally:
            trainer.kill()
