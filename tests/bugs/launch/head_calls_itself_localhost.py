"""docs/run.md: `run` takes torchrun with "its usual flags". Giving machine 0 `--master-addr localhost`, and
the others its name, works under plain torchrun. Under `run` the head then listens on loopback alone, though
it has credentials, and all wait for --launch-timeout (15 minutes) with no hint of why.

Cause: launch/prepare.rs:93. `control` runs the same lines without `run`.
"""

import subprocess
import sys

from _rig import TORCHRUN, judge, within


def case(site):
    train = [
        "--no-python",
        sys.executable,
        "-c",
        "import torch.distributed as d; d.init_process_group('gloo'); d.barrier()",
    ]
    lines = {
        host: [*TORCHRUN, "--nnodes", "2", "--node-rank", rank, "--master-addr", head, *train]
        for host, rank, head in [("a", "0", "localhost"), ("b", "1", "a")]
    }
    if "control" in sys.argv:
        codes = [
            plain.wait(60)
            for plain in [subprocess.Popen([*site.machine(host), *line]) for host, line in lines.items()]
        ]
        return codes == [0, 0], f"plain torchrun exits with {codes}"
    a, b = [site.run(host, "--launch-timeout", "20s", command=line) for host, line in lines.items()]
    within(70, lambda: a.code is not None and b.code is not None)
    is_told = a.said("loopback") or a.said("localhost")
    return (a.code, b.code) == (
        0,
        0,
    ) or is_told, f"exit codes {a.code}, {b.code}; the head names the cause: {is_told}"


judge(case)
