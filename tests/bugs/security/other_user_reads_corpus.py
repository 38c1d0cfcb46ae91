"""README's `reshuffle run --corpus C -- python train.py` has no credentials. docs/security.md: "A worker's
folder, socket and files are open to its own user only", but "without credentials, loopback is open to every
user". With stock commands, another user of the machine makes himself the only member, and is sent a corpus
whose folder has mode 700. Needs root.

Cause: crates/shell/src/security/mod.rs:76-84: Security::Loopback lets in any caller, of whichever user.
"""

import os
import shutil
import sys

from _rig import CONTROL, OTHER_USER, Launches, judge, wait_until

TRAIN = (
    "import reshuffle, time; reshuffle.connect().epoch(0, 30, progress=False); print('training', "
    "flush=True); time.sleep(60)"
)


def case():
    with Launches() as site:
        site.root.chmod(0o755)
        site.corpus.chmod(0o700)
        his = site.root / "his"
        his.mkdir()
        program = shutil.copy(shutil.which("reshuffle"), his)
        os.chown(his, OTHER_USER["user"], OTHER_USER["group"])
        site.spawn(
            "run",
            "run",
            "--corpus",
            site.corpus,
            "--dir",
            site.root / "disk",
            "--port",
            site.port,
            "--metrics",
            "127.0.0.1:0",
            *(["--credentials", site.keys] if CONTROL else []),
            "--",
            sys.executable,
            "-c",
            TRAIN,
        )
        assert wait_until(lambda: "training" in site.log("run"), 40), site.log("run")

        master, as_him = f"127.0.0.1:{site.port}", {"program": program, "cwd": his, **OTHER_USER}
        site.spawn("his", "worker", "--name", "guest", "--dir", his / "disk", "--master", master, **as_him)
        codes = [
            site.spawn("his", "members", master, *change, **as_him).wait(30)
            for change in (("add", "guest"), ("remove", "w0"))
        ]
        samples = [path.read_bytes() for path in site.corpus.iterdir()]

        def taken():
            data = b"".join(path.read_bytes() for path in (his / "disk").glob("*") if path.is_file())
            return sum(sample in data for sample in samples)

        wait_until(lambda: taken() == len(samples), 10)
        return (
            not taken() and 0 not in codes,
            f"another user's `members add` and `remove` exited with {codes}, "
            f"and he has {taken()} of {len(samples)} samples",
        )


judge(case)
