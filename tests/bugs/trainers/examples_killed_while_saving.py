"""docs/accelerate.md, docs/transformers.md: "Kill it and run it again, and it goes on from the sample after
its last checkpoint."

A kill during a save leaves half a checkpoint, and every later run of the example dies on it.

Cause: examples/train_accelerate.py:34 overwrites its only checkpoint in place; train_transformers.py:45 takes
the newest, whole or not.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import _rig

EXAMPLES = Path(__file__).absolute().parents[3] / "examples"


def main():
    problems = []
    with _rig.scratch():
        subprocess.run([sys.executable, EXAMPLES / "digits.py", "digits"], check=True)
        is_saving = {
            "accelerate": lambda out: (
                (out / "checkpoint/random_states_0.pkl").exists()
                and any(file.stat().st_size == 0 for file in out.glob("checkpoint/*.bin"))
            ),
            "transformers": lambda out: any(
                not (it / "trainer_state.json").exists() for it in out.glob("checkpoint-??")
            ),
        }
        for name, condition in is_saving.items():
            argv = [
                "reshuffle",
                "run",
                "--corpus",
                "digits/train",
                "--dir",
                "disk",
                "--",
                "sh",
                "-c",
                'echo $$ >pid; exec "$@"',
                "sh",
            ]
            argv += [sys.executable, EXAMPLES / f"train_{name}.py", "digits", name]
            first = subprocess.Popen(
                argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
            )
            try:
                deadline = time.monotonic() + 60
                while first.poll() is None and time.monotonic() < deadline:
                    if condition(Path(name)):
                        os.kill(int(Path("pid").read_text()), signal.SIGKILL)
                        break
                first.wait(30)
            finally:
                _rig.end_group(first)
            again = subprocess.run(argv, capture_output=True, text=True, timeout=90)
            if again.returncode:
                problems.append(
                    f"{name}: {[line for line in again.stderr.splitlines() if 'Error' in line][-1]:.120}"
                )
    return "; ".join(problems)


_rig.run(main)
