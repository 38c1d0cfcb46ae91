"""docs/monitoring.md: "Once a job is under way no node exits" for a corpus file that changed; it carries on
when "it is put back".

A standby master "needs no record" (docs/standby-masters.md). One that is started while a file differs exits
with 2, which the systemd unit does not restart. The file is put back, and the job has no master.

Cause: crates/cli/src/commands/master.rs:83-86 lists the corpus unless its own folder holds the record, even
if etcd or the workers do.

Control: `control` (the file is put back first).
"""

import contextlib
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle

NAMES = ["w0", "w1", "w2"]


def address():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


def main(stack):
    root, masters = Path(stack.enter_context(tempfile.TemporaryDirectory())), [address(), address()]
    (root / "corpus").mkdir()
    for i in range(90):
        (root / "corpus" / str(i)).write_bytes(random.Random(i).randbytes(9000))
    corpus = ["--corpus", root / "corpus", "--manifest", root / "manifest"]
    subprocess.run(["reshuffle", "index", *corpus[1:]], check=True, capture_output=True)

    def start(role, name, *flags):
        with open(root / f"{name}.log", "w") as log:
            node = subprocess.Popen(
                ["reshuffle", role, "--name", name, *flags],
                stderr=log,
                env=os.environ | {"XDG_CACHE_HOME": str(root)},
            )
        stack.callback(lambda: (node.kill(), node.wait()))
        return node

    def master(i):
        return start(
            "master",
            f"m{i}",
            "--dir",
            root / f"m{i}",
            "--listen",
            masters[i],
            "--metrics",
            address(),
            "--workers",
            "3",
            "--transport",
            "peers",
            *corpus,
        )

    def epoch(t):
        with ThreadPoolExecutor(3) as pool:
            return list(
                pool.map(
                    lambda name: reshuffle.connect(root / name / "worker.sock").epoch(t, 30, progress=False),
                    NAMES,
                )
            )

    first = master(0)
    start("sender", "s0", "--master", ",".join(masters), *corpus)
    for name in NAMES:
        start("worker", name, "--dir", root / name, "--master", ",".join(masters))
    epoch(0)

    file = root / "corpus" / "5"
    original = file.read_bytes()
    file.write_bytes(original if sys.argv[1:] == ["control"] else original[::-1])
    first.kill()
    standby = master(1)
    time.sleep(5)
    file.write_bytes(original)
    try:
        epoch(1)
    except reshuffle.Timeout:
        if standby.poll() is None:
            raise
        said = (root / "m1.log").read_text().splitlines()[-1].replace(str(root), "")
        print(
            "BUG: the file is back, but no epoch came in 30 s: "
            f"the standby had exited with {standby.returncode}: {said}"
        )
        return 1
    print("the standby took over, and the job carried on")
    return 0


if __name__ == "__main__":
    try:
        with contextlib.ExitStack() as stack:
            code = main(stack)
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)
