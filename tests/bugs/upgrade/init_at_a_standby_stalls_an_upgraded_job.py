"""With credentials, the upgrade's `reshuffle init ADDRESS` exits with 0 and stalls the job, if it reaches
a master that was not the last leader.

Promise: "Add the same `--job NAME` to every node, and run `reshuffle init ADDRESS` once they are up. The
job keeps its record and disks", and "goes on once every member and every listed master runs the new
version" (docs/upgrades.md).

Seen: a job of 0.2.0 has two masters, no etcd, and credentials. m0 was once restarted, so m1 leads. All
nodes are upgraded, with all their folders, and `init` is given m0's address. No epoch is released: the
workers leave m1 for m0 about twice a second, and m0 turns them away as having "no seal of these
credentials", and advises to empty their folders. Given both addresses, `init` picks either master by
chance.

Cause: `Standing::rank` (wire/src/ballot.rs) puts the master that has had `init` above the one with the
later record. That master will not take the workers' unsealed records (`objection_to_hearsay`,
master/src/council/intake.rs), and does not fetch the same record from the other master's ledger, which it
would believe. `find_leader` (shell/src/operator.rs) breaks its tie without regard to the records.

Control: `init` is given m1's address.
"""

import time

from _rig import CONTROL, free_port, main, need, until, write_files

WORKERS = ["w0", "w1", "w2"]
SECURE = "--credentials keys"


def scenario(site):
    def master(number, version, name=""):
        line = f"master --name m{number} --listen {addresses[number]} --dir m{number} --corpus corpus --workers 3"
        return site.start(f"{line} --transport peers {SECURE} {name}", version)

    def followers(version, name=""):
        group = site.start(f"sender --master {listed} --corpus corpus {SECURE} {name}", version)
        for worker in WORKERS:
            site.start(
                f"worker --master {listed} --name {worker} --dir {worker} {SECURE} {name}",
                version,
                group=group,
            )
        return group

    write_files("corpus", 120)
    site.must("credentials keys", "0.2.0")
    addresses = [f"127.0.0.1:{free_port()}" for _ in range(2)]
    listed = ",".join(addresses)
    old = [master(0, "0.2.0"), master(1, "0.2.0")]
    until(lambda: site.status(f"{addresses[0]} {SECURE}", "0.2.0"), "m0")
    old.append(followers("0.2.0"))
    site.train(WORKERS, (0, 1), "0.2.0").succeeds()
    old[0].stop()
    before = site.train(WORKERS, (2, 3), "0.2.0").succeeds()
    old[0] = master(0, "0.2.0")
    time.sleep(3)
    for group in reversed(old):
        group.stop()

    new = [master(0, None, "--job x"), master(1, None, "--job x"), followers(None, "--job x")]
    time.sleep(5)
    print("init:", site.cli(f"init {addresses[CONTROL]} {SECURE}"))
    after = site.train(WORKERS, (3, 4), timeout=45)
    if set(after.wait()) == {0}:
        return after.keys(3) != before.keys(3), "the job went on"
    need("has no seal" in new[2].output(10**6), f"{after.output(300)}\nthe job waits for another reason")
    moves = new[2].logs[1].read_text().count("moving to another master")
    return True, f"no epoch in 45 s after the upgrade's steps; w0 changed its master {moves} times"


main(scenario)
