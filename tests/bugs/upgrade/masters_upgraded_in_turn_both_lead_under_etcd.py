"""With etcd and credentials, a job whose masters are upgraded one after the other stalls after the
upgrade's `init`.

Promise: nodes of mixed versions keep waiting, "so you can restart them in any order". With `--job NAME` on
every node and one `reshuffle init`, the job keeps its record, and goes on once every member and master
runs the new version (docs/upgrades.md).

Seen: a job of 0.2.0 has two masters, etcd with no --etcd-job, and credentials. The standby is upgraded and
named, and is at once "elected to lead" beside the old leader, which releases two more epochs. Then all
other nodes are upgraded. `init` exits with 0, and no epoch is released: the masters hand the lease back
and forth every 10 s, and `status` asks for `init` again. Workers are told to empty their folders.

Cause: --job moves the lease to another prefix in etcd. The first upgraded master saves the record of that
moment there (`Candidate::read`, shell/src/ledger/etcd/election.rs), and turns away the workers, whose
later records have no seal. It takes `init`, and loses the lease as no worker follows it. The next leader
finds etcd behind its own copy and starts blank, which forgets that `init`.

Control: the job had --etcd-job from the start.
"""

import time

from _rig import CONTROL, free_port, main, need, until, write_files

WORKERS = ["w0", "w1", "w2"]
SECURE = "--credentials keys"


def scenario(site):
    def master(number, version, name=""):
        line = f"master --name m{number} --listen {addresses[number]} --dir m{number} --corpus corpus --workers 3"
        return site.start(f"{line} --transport peers {etcd} {SECURE} {name}", version)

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
    site.etcd(port := free_port())
    etcd = f"--etcd http://127.0.0.1:{port}" + " --etcd-job imagenet" * CONTROL
    addresses = [f"127.0.0.1:{free_port()}" for _ in range(2)]
    listed = ",".join(addresses)
    leader = master(0, "0.2.0")
    until(lambda: site.status(f"{addresses[0]} {SECURE}", "0.2.0"), "m0")
    standby, others = master(1, "0.2.0"), followers("0.2.0")
    site.train(WORKERS, (0, 1), "0.2.0").succeeds()
    time.sleep(7)  # for the standby to copy the record

    standby.stop()
    standby = master(1, None, "--job x")
    time.sleep(5)
    before = site.train(WORKERS, (2, 3), "0.2.0").succeeds()
    both_led = "elected to lead" in standby.output()
    leader.stop()
    master(0, None, "--job x")
    others.stop()
    others = followers(None, "--job x")
    time.sleep(2)
    print("init:", site.cli(f"init {listed} {SECURE}"))
    after = site.train(WORKERS, (3, 4), timeout=45)
    if set(after.wait()) == {0}:
        return after.keys(3) != before.keys(3), "the job went on"
    need("has no seal" in others.output(10**6), f"{after.output(300)}\nthe job waits for another reason")
    return (
        True,
        f"no epoch in 45 s after the upgrade's steps; an old and a new master led at once: {both_led}",
    )


main(scenario)
