"""A job that is upgraded in the epoch in which 0.2.0 evicted a worker waits for that worker, until an
operator removes it again.

Promise: "The job goes on once every member and every listed master runs the new version"
(docs/upgrades.md, CHANGELOG.md).

Seen: nodes of 0.2.0 are started by hand. w3 dies, and is evicted, so the members are w0, w1 and w2. As
training is down anyway, all nodes are upgraded. The master "hears 3 of 3 workers", and releases nothing.
`status` asks for `members remove w3`.

Cause: `OldState::voters` (wire/src/legacy.rs) keeps the evicted among the voters of the converted record,
and the first ballot needs every voter.

Control: this version runs the job from the start, with the same eviction and the same restart of all
nodes.
"""

import time

from _rig import CONTROL, free_port, main, need, program, until, write_files

WORKERS = ["w0", "w1", "w2", "w3"]


def scenario(site):
    def start(version, workers):
        lines = {
            "master": f"master --listen {master} --dir m0 --corpus corpus --workers 4 --transport peers --evict-after 5s",
            "sender": f"sender --master {master} --corpus corpus",
        }
        lines |= {name: f"worker --master {master} --name {name} --dir {name}" for name in workers}
        return {name: site.start(line, version) for name, line in lines.items()}

    program("reshuffle", "0.2.0")
    write_files("corpus", 120)
    master, first = f"127.0.0.1:{free_port()}", None if CONTROL else "0.2.0"
    nodes = start(first, WORKERS)
    site.train(WORKERS, (0, 1), first).succeeds()
    nodes["w3"].stop(9)
    until(lambda: site.status(master, first).get("members") == WORKERS[:3], "the eviction")
    time.sleep(2)
    for node in nodes.values():
        node.stop()

    start(None, WORKERS[:3])
    if set(site.train(WORKERS[:3], (2, 3)).wait()) == {0}:
        return False, "the job went on"
    waits = [line for line in site.must(f"status {master}").splitlines() if line.startswith("waiting")]
    need(waits and "w3" in waits[0], f"the job waits for something else: {waits}")
    return True, f"no epoch in 30 s with every member upgraded: {waits[0]}"


main(scenario)
