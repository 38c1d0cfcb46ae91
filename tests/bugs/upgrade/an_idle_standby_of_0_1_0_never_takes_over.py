"""A standby master that has never led under 0.1.0 turns the job's workers away after the upgrade, so the
job has no failover.

Promise: later versions resume an earlier one's folders, and a job with several masters "keeps its record
and disks" (docs/upgrades.md). "When the leader is lost, the workers move to another master, which goes on
from the latest copy" (docs/standby-masters.md).

Seen: a job of 0.1.0 has the leader m0, and m1, which has only stood by, and was once restarted. All nodes
are upgraded and named, and the job trains on. Then m0 dies. m1 says that each worker's folder "belongs to
another run of this job", and no epoch is released. If the upgrade's `init` is given both addresses it may
reach m1, and the job does not even resume.

Cause: 0.1.0 saved an idle master's flags with a random run, and raised its term at each restart.
`OldMasterRecord::is_blank` (wire/src/legacy.rs) takes only term 0 for that, as 0.2.0 wrote it, and so
converts the file into the record of another run.

Control: 0.2.0 begins the job.
"""

import time

from _rig import CONTROL, free_port, main, need, program, until, write_files

WORKERS = ["w0", "w1", "w2"]


def scenario(site):
    def master(number, version, name=""):
        line = f"master --name m{number} --listen {addresses[number]} --dir m{number} --corpus corpus --workers 3"
        group = site.start(f"{line} --transport peers {name}", version)
        until(lambda: site.status(addresses[number], version), "a master")
        return group

    def followers(version, name=""):
        others = site.start(f"sender --master {listed} --corpus corpus {name}", version)
        for worker in WORKERS:
            site.start(
                f"worker --master {listed} --name {worker} --dir {worker} {name}", version, group=others
            )
        return others

    program("reshuffle", "0.1.0")
    write_files("corpus", 120)
    addresses, first = [f"127.0.0.1:{free_port()}" for _ in range(2)], "0.2.0" if CONTROL else "0.1.0"
    listed = ",".join(addresses)
    old = [followers(first), master(0, first)]
    site.train(WORKERS, (0, 1), first).succeeds()
    for _ in range(2):
        standby = master(1, first)
        time.sleep(1)
        standby.stop()
    for group in old:
        group.stop()

    leader, _, others = master(0, None, "--job x"), master(1, None, "--job x"), followers(None, "--job x")
    time.sleep(2)
    site.must(f"init {addresses[0]}")
    site.train(WORKERS, (1, 2)).succeeds()
    leader.stop(9)
    after = site.train(WORKERS, (3, 3))
    if set(after.wait()) == {0}:
        return False, "the standby took over"
    need("another run" in others.output(), f"{after.output(300)}\nthe job waits for another reason")
    return (
        True,
        "no epoch in 30 s after the leader died: the standby says that the workers belong to another run",
    )


main(scenario)
