"""node/src/master/roster.rs: "a change is safe only once a quorum knows", and `members` warns when it is not.

The leader's disk takes 2.5 s to save `members remove w3`, and meanwhile it loses its workers. The command
exits 0 with no warning, though no worker ever hears of it. The standby releases the next epoch to w3 too.
(Two slow saves in a row do the same with no cut.)

Cause: the 2 s run out during the save (roster.rs:119), and the warning goes by `leads`, which a master's own
stall keeps true (master/reports.rs:154).
"""

import time

from _rig import CONTROL, Job, SlowSyncs, case, in_thread, wait_until


def main():
    with Job() as job:
        names, disk = ["w0", "w1", "w2", "w3"], SlowSyncs()
        job.master("a", 4, founds=True, environment=disk.environment)
        wait_until(lambda: job.status("a"), "the master listens")
        job.sender_and_relay("a")
        for name in names:
            job.worker(name)
        job.epoch(0, names)
        job.master("b", 4)
        job.sender_and_relay("b")
        time.sleep(1)

        def stall():
            disk.is_waited_for.wait()
            if not CONTROL:
                job.cut(names, "a")
                time.sleep(2.5)
            disk.is_fast.set()

        disk.is_fast.clear()
        in_thread(stall)
        done = job.command("members", "ab", "remove", "w3")
        if done.returncode != 0:
            return True, f"the command failed: {done.stderr.strip()}"
        job.cut(names, "a")
        wait_until(lambda: job.status("b").get("leads"), "the standby leads")
        job.heal()
        members = job.ask(1, names, 30)["w0"].members
        return (
            "w3" not in members,
            f"`members remove w3` exited 0 with stderr {done.stderr!r}; the next epoch went to {members}",
        )


case(main)
