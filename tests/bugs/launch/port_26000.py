"""docs/run.md: "If you give torchrun a port of its own, these two follow from that, so jobs can share a
head." With `--master-port 26000` the port that follows for the head is 26000 itself (with 25999, the master's
is), so torchrun finds its port taken by `run` and the job can never start. Under c10d it hangs, dialling our
head.

Cause: launch/place/mod.rs:177, `10_001 + port % 9000 * 2`, has these fixed points. `control` uses 26001.
"""

import sys

from _rig import TORCHRUN, judge, within


def case(site):
    port = 26001 if "control" in sys.argv else 26000

    def line(rank):
        return [
            *TORCHRUN,
            "--nnodes",
            2,
            "--node-rank",
            rank,
            "--master-addr",
            "a",
            "--master-port",
            port,
            "--no-python",
            "true",
        ]

    a, b = [site.run(host, command=line(rank)) for rank, host in enumerate("ab")]
    within(60, lambda: (a.code is not None and b.code is not None) or a.said("EADDRINUSE"))
    return (
        (a.code, b.code) == (0, 0),
        f"with --master-port {port}: exit codes {a.code}, {b.code}; torchrun found its port in use: "
        f"{a.said('EADDRINUSE')}",
    )


judge(case)
