"""docs/standby-masters.md admits: "a change of membership that no worker had yet heard of must be made
again".

While the workers are cut off, `members remove w3` exits 0. etcd is then wiped and the leader lost, within the
5 s by which a standby's copy lags. The standby has w3 as a member. Correct: the change lasts, or the command
had not exited 0.

Cause: success after 2 s whatever the workers know (node/src/master/roster.rs:119);
cli/src/commands/members.rs:28 only warns.
"""

from _rig import CONTROL, Etcd, Job, case, wait_until


def main():
    with Job() as job:
        etcd = Etcd(job)
        names = job.start(4)
        job.master("b", 4)
        wait_until(lambda: (job.root / "b/job.json").exists(), "the standby has just made its copy")
        if not CONTROL:
            job.cut(names, "a")
        done = job.command("members", "a", "remove", "w3")
        if done.returncode != 0:
            return True, f"the command failed: {done.stderr.strip()}"
        job.kill("a")
        job.kill("etcd", wipe=True)
        etcd.start()
        wait_until(lambda: job.status("b").get("leads"), "the standby leads")
        members = job.status("b")["members"]
        return (
            "w3" not in members,
            f"`members remove w3` exited 0 and printed {done.stdout.strip()}; the members are {members}",
        )


case(main)
