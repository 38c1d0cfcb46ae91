"""Promise (S97, run.md): "Two launches of one job could overwrite each other's checkpoints, so the new
launch waits for the earlier one to end". Only without etcd may both run behind a partition: "Stop the
earlier launch, or use etcd".

What happens: a launch with --etcd is cut off from etcd and the other machines in mid-epoch. The same line
on new machines starts with no --replace, and finishes the training with exit 0. The first launch's command
still runs, and overwrites the final checkpoint with one of epoch 0. --etcd-only cuts just the old head
from etcd: its master then refuses connections, which counts as gone. --control has no cut: the new launch
waits.
Cause: `Stranger::objection` (launch/src/etcd.rs) waits only GONE_AFTER for a launch with no lease, and
`Earlier::objection` not at all if `shares_etcd`; but that launch stops its command only after
--launch-timeout (stall.rs). etcd fences releases, and not commands.
"""

import json
import sys
import time

import _etcd
from _rig import CONTROL, HERE, CannotJudge, Path, main, sh, until, within


def scenario(site):
    site.corpus(600)
    _etcd.start()

    def launch(machines, **variables):
        head = site.machine(machines[0])
        return [
            site.start(
                m,
                f"reshuffle run --job j --corpus corpus --etcd {_etcd.URL} --machines 2 --machine-rank {r} --head {head} -- python {HERE / '_saver.py'}",
                **variables,
            )
            for r, m in enumerate(machines)
        ]

    def saved():
        return json.loads(Path("checkpoint").read_text())

    old = launch("ab", WHO="old", STEP_S=1)
    until("a checkpoint", Path("checkpoint").exists, 40)
    if not CONTROL and "--etcd-only" in sys.argv:
        sh("ip -n a route add blackhole 10.77.0.250")
    elif not CONTROL:
        sh("ip link add rack up type bridge && ip link set to-a master rack && ip link set to-b master rack")
    began = time.monotonic()
    new = launch("cd", WHO="new", STEP_S=0.002)
    if not within(35, lambda: all(it.has_ended() for it in new)):
        if "earlier launch" not in new[0].output():
            raise CannotJudge("the new launch neither ends nor waits")
        return False, "the new launch waits"
    if any(it.code() for it in new):
        raise CannotJudge("the new launch failed")
    took = time.monotonic() - began
    time.sleep(5)
    return (
        saved()["by"] == "old",
        f"the new launch finished both epochs {took:.0f} s after the cut; 5 s later the checkpoint is {saved()}, and the old launch's exit codes are {[it.code() for it in old]}",
    )


main(scenario)
