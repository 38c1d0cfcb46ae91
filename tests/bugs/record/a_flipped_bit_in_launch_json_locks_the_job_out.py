"""S94, S25: the same line resumes the job with no cleaning up; a damaged disk costs only time.

A job on one machine drops 10 samples, and stops. One bit of its launch.json flips, so that the seed reads
1 for 0 (or, with --id, in the job's id). The master's and the worker's records are intact, and have
checksums. The same line is then refused with a false cause ("began with --seed 1", "the corpus no longer
gives the samples"), and the advice to delete the job. The control flips nothing.

Cause: launch.json (launch/src/last_launch.rs) has no checksum, and `recall` (folder/contents.rs) believes
any that parses without holding it against the nodes' records.
"""

import json
import re
import sys

import _disks
from _nodes import CONTROL, CORPUS, command, main

TRAIN = """
import json, pathlib, reshuffle, subprocess, sys
root, epoch = pathlib.Path(sys.argv[1]), int(sys.argv[2])
keys = list(reshuffle.connect().epoch(epoch, 20).keys)
if epoch == 0:
    (root / "dropped").write_text("\\n".join(keys[:10]))
    line = ["reshuffle", "corpus", next(root.rglob("launch.json")).parent, "drop"]
    accepts = ["--on-disks-only"] * (b"--on-disks-only" in subprocess.check_output([*line, "--help"]))
    subprocess.run([*line, "--keys", root / "dropped", *accepts], check=True)
(root / "keys").write_text(json.dumps(keys))
"""


def case(nodes):
    flags = ["--dir", nodes.root / "run", "--corpus", CORPUS, "--readers", 2, "--job", "j"]
    line = ["run", *flags, "--", sys.executable, "-c", TRAIN, nodes.root]
    for epoch in range(2):
        assert (done := command(*line, epoch)).returncode == 0, done.stderr
    path = next(nodes.root.rglob("launch.json"))
    text = bytearray(path.read_bytes())
    text[
        re.search(rb'"job":\{"id":\D*\d+' if "--id" in sys.argv else rb'"seed":\d', text).end() - 1
    ] ^= not CONTROL
    path.write_bytes(text)
    if (done := command(*line, 2)).returncode != 0:
        return False, f"the same line is refused: {done.stderr.strip()}"
    back = set((nodes.root / "dropped").read_text().split()) & set(
        json.loads((nodes.root / "keys").read_text())
    )
    return not back, f"epoch 2 has {len(back)} dropped samples; run said {done.stderr.strip()!r}"


_disks.isolate()
main(case)
