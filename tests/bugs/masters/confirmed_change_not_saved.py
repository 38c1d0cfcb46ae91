"""node/src/master/roster.rs: "a change is safe only once a quorum knows"; the operator is answered "once the
change is durable".

`members remove w3` exits 0 with no warning as soon as workers have the roster in memory. They crash before it
is synced, and the master's disk is lost. Its replacement has w3 as a member again. Here syncs are held up, to
widen the window.

Cause: a report gives the roster in memory, not the saved one (node/src/worker/event_loop/report.rs:51), and
`confirm_changes` goes by that.
"""

import time

from _rig import CONTROL, Job, SlowSyncs, case, wait_until


def main():
    with Job() as job:
        names, disks = ["w0", "w1", "w2", "w3"], SlowSyncs()
        job.master("a", 4, founds=True)
        job.sender_and_relay("a")
        for name in names:
            job.worker(name, "a", environment=disks.environment)
        job.epoch(0, names)
        time.sleep(1)
        if not CONTROL:
            disks.is_fast.clear()
        done = job.command("members", "a", "remove", "w3")
        if done.returncode != 0:
            return True, f"the command failed: {done.stderr.strip()}"
        time.sleep(1)
        job.kill(*names)
        job.kill("a", wipe=True)
        disks.is_fast.set()

        job.master("a", 4)
        for name in names:
            job.worker(name, "a")
        wait_until(lambda: job.status("a").get("leads"), "the replacement leads")
        members = job.status("a")["members"]
        return (
            "w3" not in members,
            f"`members remove w3` exited 0 with stderr {done.stderr!r}; the members are {members}",
        )


case(main)
