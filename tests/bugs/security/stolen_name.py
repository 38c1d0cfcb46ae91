"""docs/promises.md, the barrier: "An epoch is released once every member has asked for it and holds its
slice"; "a worker restarts: its trainers wait, and carry on". While w2 restarts, a holder of the worker's key
takes its name. The real w2 keeps trying, and `status` shows the clash. But meanwhile the
impostor has epoch 1 released with a third of the corpus on nobody's disk.

Cause: crates/node/src/master/namesakes.rs: a name belongs to whoever connects first, and all workers
share one certificate.
"""

import threading
import time

from _rig import CONTROL, Job, Link, hello, judge, report, stop


def pose_as_ready(link):
    state = {"release_serial": 0, "roster_version": 0}
    while message := link.receive():
        kind, content = (
            next(iter(message["order"].items())) if isinstance(message["order"], dict) else (None, None)
        )
        if kind == "Ping":
            link.send({"Pong": content})
        elif kind == "Poll":
            link.send({"Vote": {"round": content["round"]}})
        elif kind == "Direct" and content["goal"]:
            state["release_serial"] = content["release"][0] if content["release"] else state["release_serial"]
            state["roster_version"] = (
                content["roster"]["version"] if content["roster"] else state["roster_version"]
            )
            goal = content["goal"]
            state |= {
                "asking": goal["epoch"],
                "progress": {
                    "goal": goal["id"],
                    "segment_limit": 1024,
                    "held_samples": 1,
                    "slice_samples": 1,
                    "ready": 0,
                    "missed_much": False,
                    "set_back": False,
                },
            }
        link.send(report(**state))


def case():
    with Job() as job:
        job.begin()
        stop(job.nodes["w2"])
        time.sleep(0.5)
        with Link.to_master(job, "worker") as link:
            if not CONTROL:
                threading.Thread(target=pose_as_ready, args=(link.send(hello("w2")),), daemon=True).start()
            time.sleep(1)
            job.worker("w2")
            time.sleep(5)
            code = job.nodes["w2"].poll()
            parts = job.epoch(1, timeout=10, names=["w0", "w1"])
            got = sum(len(part[1]) for part in parts.values() if not isinstance(part, Exception))
            stop(job.nodes["m0"])
        state = "runs" if code is None else f"exited with {code}"
        return (
            code is None and not got,
            f"the real w2 {state}; though it never asked, "
            f"the others got {got} of {job.samples} samples as epoch 1",
        )


judge(case)
