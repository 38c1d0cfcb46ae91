"""docs/operating.md: `members add` "changes the membership of epochs not yet released".

The leader is cut off with one worker of five. `members A,B add w5` exits 0 and prints six members, with a
warning that the master's "own record holds this change". The standby takes over, and the change is gone for
good once the cut heals. One fault is enough: nothing crashes, and no disk is lost.

Cause: success after 2 s whatever the workers know (node/src/master/roster.rs:119);
cli/src/commands/members.rs:28 only warns.
"""

import time

from _rig import CONTROL, Job, case, in_thread, wait_until


def main():
    with Job() as job:
        names = job.start(5)
        job.master("b", 5)
        job.sender_and_relay("b")
        job.worker("w5")
        time.sleep(1)
        job.cut(["w0", "w5"], "b")
        if not CONTROL:
            job.cut(names[1:], "a")
        done = job.command("members", "ab", "add", "w5")
        if done.returncode != 0:
            return True, f"the command failed: {done.stderr.strip()}"
        job.cut(names[1:], "a")
        wait_until(lambda: job.status("b").get("leads"), "the standby leads")
        job.heal()
        time.sleep(5)
        in_thread(job.ask, 2, ["w5"], 30)
        members = job.epoch(2, names)["w0"].members
        return (
            "w5" in members,
            f"`members add w5` exited 0 and printed {done.stdout.strip()}; the next epoch went to {members}",
        )


case(main)
