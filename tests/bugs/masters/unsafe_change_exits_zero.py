"""wire/src/control.rs: `ChangeMembers` is "answered by `Status` once the change is durable";
docs/operating.md: it "changes the membership".

The head machine is replaced, and the workers have yet to reach the new one. `members remove w3` exits 0 and
prints the new members, with a warning that the master's "own record holds this change". The first worker to
come overwrites it, with no further fault and no word.

Cause: success after 2 s whatever the workers know (node/src/master/roster.rs:119), and `restore` drops the
roster (restore.rs:82).
"""

from _rig import CONTROL, Job, case, wait_until


def main():
    with Job() as job:
        names = job.start(4, "a")
        if not CONTROL:
            job.cut(names, "a")
        job.kill("a", wipe=True)
        job.kill("relay-a", "sender-a")
        job.master("a", 4)
        job.sender_and_relay("a")
        wait_until(lambda: job.status("a"), "the replacement listens")
        done = job.command("members", "a", "remove", "w3")
        if done.returncode != 0:
            return True, f"the command failed: {done.stderr.strip()}"
        job.heal()
        wait_until(lambda: job.status("a").get("leads"), "the replacement leads")
        members = job.status("a")["members"]
        return (
            "w3" not in members,
            f"`members remove w3` exited 0 and printed {done.stdout.strip()}; the members are {members}",
        )


case(main)
