"""A job whose master is stopped just after a release does not resume under new credentials, though no disk
has lost anything.

Promise: "To replace credentials, make new ones and restart every node with them; the job resumes where it
was" (docs/security.md).

Seen: while short epochs go by, every node is stopped, the master first, and started with new credentials.
In some rounds the master turns the workers away, as having "no seal of these credentials", and waits for
`members keep --force`, or for their folders to be emptied. With a fast disk that is about one round in ten
or twenty, so the master's syncs take 0.3 s here.

Cause: workers hear of a commit while the master's ledger is still saving that (`Council::commit`,
master/src/council/voting.rs), so the ledger may be left with the same record as a mere proposal. The
workers' copies then rank higher, and `objection_to_hearsay` (master/src/council/intake.rs) refuses them,
without noticing that they say just what its own ledger does.

Control: the nodes are restarted with the credentials that they had.
"""

import time

from _rig import CONTROL, free_port, main, need, within, write_files

WORKERS = ["w0", "w1", "w2"]
ROUNDS = 8
SLOW_DISK = """
#include <unistd.h>
int fdatasync(int file) {
    usleep(300000);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


def scenario(site):
    site.preload("head", SLOW_DISK)
    write_files("corpus", 60)
    address, epoch, give_up_at = f"127.0.0.1:{free_port()}", 0, time.time() + 80
    for restarts in range(ROUNDS):
        site.must(f"credentials keys{restarts}")
        secure = f"--credentials keys{0 if CONTROL else restarts}"
        line = f"master --listen {address} --dir m0 --corpus corpus --workers 3 --transport peers {secure}"
        master = site.start(line, machine="head")
        others = site.start(f"sender --master {address} --corpus corpus {secure}")
        for name in WORKERS:
            site.start(f"worker --master {address} --name {name} --dir {name} {secure}", group=others)
        trainers = site.train(WORKERS, (epoch, epoch + 10_000))
        if not within(20, lambda: trainers.notes(epoch + 1)):  # noqa: B023
            need(
                "has no seal" in others.output(), f"{trainers.output(300)}\nthe job waits for another reason"
            )
            return True, f"after restart {restarts}, no epoch in 20 s: the master wants `keep --force`"
        master.stop()
        time.sleep(0.3)
        others.stop()
        trainers.stop()
        epoch = max(note["epoch"] for note in trainers.notes())
        if time.time() > give_up_at:
            break
    need(restarts >= 4, "too few rounds fit into the time")
    return False, f"the job resumed after each of {restarts} restarts"


main(scenario)
