"""With standby masters and no quorum, `status` and `members` choose a master that no worker is with.

Promise: "After a power cut, a worker that does not return is not evicted. `status` gives the command that
removes it" (docs/standby-masters.md, which gives commands all the masters' addresses). "If the survivors
cannot prove how far the job had come, ... `status` prints the command with which you can go on"
(docs/promises.md).

Seen: two masters and no etcd. m0 was paused once, so m1 took over, and the job trained on. Later the
workers' machines lose power, and w2 stays down. w0 and w1 are connected to m0. But `status m0,m1` answers
from m1: it calls every worker absent, and says "start the workers, or mend the network". `members m0,m1
remove w2` exits with 2 every time: "no master answers ...; start one". If the masters restart too
(`--power-cut`), they tie, and each command picks one by chance.

Cause: `find_leader` in crates/shell/src/operator.rs. If no master leads, it takes the one with the highest
`term`, or in a tie the last to answer, and never looks where the workers are. `Master::status` in
crates/master/src/advice.rs gives the term in which a master last led, while workers gather by
`Standing::rank`, which prefers the one listed first.

Control: the same faults, but the commands are given only the address of the master that the workers are
with.
"""

import sys
import time

from _nodes import CONTROL, CORPUS, address, command, main, status, until

WORKERS, TRIES = ["w0", "w1", "w2"], 12


def live(shown):
    return sorted(
        worker["name"] for worker in (shown or {}).get("workers", []) if worker["presence"] == "live"
    )


def case(nodes):
    at = {"m0": address(), "m1": address()}
    both = ",".join(at.values())
    for name, listen in at.items():
        nodes.master(name, listen, "--job", "j", "--corpus", CORPUS, "--workers", 3, "--evict-after", "5s")
    nodes.init(at["m0"])
    nodes.sender("s0", both, "--job", "j")
    for name in WORKERS:
        nodes.worker(name, both, "--job", "j")
    nodes.train(WORKERS, 0)

    if "--power-cut" in sys.argv:
        nodes.kill(*list(nodes.running))
        back = ["m0", "m1", "s0", "w0", "w1"]
    else:
        nodes.pause("m0")
        nodes.train(WORKERS, 1)
        nodes.resume("m0")
        time.sleep(2)
        nodes.train(WORKERS, 2)
        time.sleep(1)
        nodes.kill(*WORKERS)
        back = ["w0", "w1"]
    for name in back:
        nodes.start(name)

    def advises(shown):
        return live(shown) == ["w0", "w1"] and "remove w2" in (shown["next"]["blocked"] or "")

    host = until(
        lambda: next((it for it in at.values() if advises(status(it))), None), 40, "a master's advice"
    )
    time.sleep(6)
    run = host if CONTROL else both
    wrong = [shown for shown in (status(run) for _ in range(TRIES)) if not advises(shown)]
    refusals = []
    while len(refusals) < TRIES and (done := command("members", run, "remove", "w2")).returncode != 0:
        refusals.append(f"exit {done.returncode}, {done.stderr.strip()}")
    if not wrong and not refusals:
        nodes.train(["w0", "w1"], 3)
        return (
            True,
            f"`status` gave the command {TRIES} times of {TRIES}, it worked at once, and the job went on",
        )
    seen = f"{len(wrong)} of {TRIES} `status` calls did not give the command"
    if wrong:
        seen += f" (live workers: {live(wrong[0])}; blocked: {wrong[0]['next']['blocked']!r})"
    seen += f"; `members remove w2` failed {len(refusals)} times in a row" + (
        f" ({refusals[0]})" if refusals else ""
    )
    return False, seen


main(case)
