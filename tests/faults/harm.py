"""The faults. Each takes the job, a random generator and its victims, and undoes itself before it returns."""

import contextlib
import errno
import resource
import shutil
import signal
import time

from cluster import wait_until
from faults.job import DATA_FILE

FAULTS = []
"""(function, the roles of its victims). One that needs more of a role than the job has is left out."""


def fault(*roles_of_victims):
    def register(function):
        FAULTS.extend((function, roles.split()) for roles in roles_of_victims)
        return function

    return register


@contextlib.contextmanager
def down(job, rng, *nodes):
    for node in nodes:
        job.cluster.kill(node)
    yield
    time.sleep(rng.uniform(0, 0.5))
    job.restart(*nodes)


def store_files(folder):
    return sorted(folder.glob("reshuffle.*"))


def scramble(path, rng):
    """Overwrites a few stretches in place, as a bad disk would."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        size = file.seek(0, 2)
        for _ in range(rng.randint(1, 20) if size else 0):
            offset = file.seek(rng.randrange(size))
            file.write(rng.randbytes(min(rng.choice([1, 512, 20_000]), size - offset)))


@fault("worker", "sender", "relay", "master", "sender sender", "relay relay", "master worker worker")
def kill(job, rng, *nodes):
    with down(job, rng, *nodes):
        pass


@fault("worker", "sender", "relay", "master")
def pause(job, rng, node):
    job.cluster.signal(node, signal.SIGSTOP)
    time.sleep(rng.uniform(0.2, 2.5))
    job.cluster.signal(node, signal.SIGCONT)


@fault("master", "worker")
def kill_again_during_recovery(job, rng, node):
    for _ in range(3):
        job.cluster.kill(node)
        job.cluster.restart(node)
        time.sleep(rng.uniform(0, 0.2))


@fault("master")
def lose_record(job, rng, master):
    with down(job, rng, master):
        job.record.write("record lost")
        record = job.folder(master) / "job.json"
        if rng.random() < 0.5:
            record.unlink(missing_ok=True)
        else:
            record.write_bytes(rng.randbytes(100))


@fault("worker")
def wipe(job, rng, worker):
    with down(job, rng, worker):
        shutil.rmtree(job.folder(worker))


@fault("worker")
def wipe_while_running(job, rng, worker):
    if rng.random() < 0.5:
        shutil.rmtree(job.folder(worker), ignore_errors=True)
    else:
        (job.folder(worker) / DATA_FILE).unlink(missing_ok=True)
    wait_until((job.folder(worker) / DATA_FILE).exists, f"{worker} starts afresh")


@fault("worker")
def roll_back(job, rng, worker):
    older = {}
    for path in store_files(job.folder(worker)):
        with contextlib.suppress(FileNotFoundError):
            older[path] = path.read_bytes()
    time.sleep(1)
    with down(job, rng, worker):
        for path, content in older.items():
            path.write_bytes(content)


@fault("worker worker")
def swap_disks(job, rng, one, other):
    with down(job, rng, one, other):
        aside = job.folder(one).with_suffix(".aside")
        job.folder(one).rename(aside)
        job.folder(other).rename(job.folder(one))
        aside.rename(job.folder(other))
        for worker in (one, other):
            job.disks.settle(job.folder(worker))


@fault("worker")
def damage_while_down(job, rng, worker):
    with down(job, rng, worker):
        for path in store_files(job.folder(worker)):
            if rng.random() < 0.7:
                scramble(path, rng)


@fault("worker")
def damage_while_running(job, rng, worker):
    for _ in range(3):
        for path in store_files(job.folder(worker)):
            scramble(path, rng)
        time.sleep(rng.uniform(0, 0.3))


@fault("worker")
def truncate_while_running(job, rng, worker):
    with contextlib.suppress(FileNotFoundError), (job.folder(worker) / DATA_FILE).open("r+b") as file:
        file.truncate(int(file.seek(0, 2) * rng.random()))


@fault("worker", "master")
def fail_writes(job, rng, node):
    """The kernel refuses every write beyond an offset, to the node's log as well."""
    pid = job.cluster.nodes[node]["pid"]
    before = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (rng.choice([0, 100_000, 1_000_000]), before[1]))
    time.sleep(rng.uniform(0.5, 1.5))
    with contextlib.suppress(ProcessLookupError):  # the run reports the death
        resource.prlimit(pid, resource.RLIMIT_FSIZE, before)


@fault("worker", "worker", "master", "everybody")
def cut_power(job, rng, *nodes):
    """Syncs are slow beforehand, so that the cut often falls inside one."""
    with job.meddling(nodes, lambda: time.sleep(rng.uniform(0, 0.1))):
        time.sleep(rng.uniform(0.1, 0.6))
        trainers = job.cut_power(nodes, rng)
    time.sleep(rng.uniform(0, 0.5))
    job.restart(*nodes)
    for worker, rank in trainers:
        job.start_trainer(worker, rank)


@fault("worker", "master")
def fail_syncs(job, rng, node):
    share, error = rng.choice([0.3, 1]), rng.choice([errno.EIO, errno.ENOSPC])
    with job.meddling([node], lambda: error if rng.random() < share else 0):
        time.sleep(rng.uniform(0.5, 1.5))


@fault("worker")
def fail_every_write(job, rng, worker):
    with job.disks.failing_writes(job.folder(worker), rng.choice([errno.EIO, errno.ENOSPC])):
        time.sleep(rng.uniform(0.5, 1.5))


@fault("worker")
def slow_syncs(job, rng, worker):
    with job.meddling([worker], lambda: time.sleep(rng.uniform(0, 0.7))):
        time.sleep(rng.uniform(1, 2))


@fault("master master")
def pause_past_the_lease(job, rng, *masters):
    """The old leader wakes to find another in its place, at work or just elected."""
    leader = wait_until(lambda: job.etcd.value("/leader"), "a master leads")
    job.cluster.signal(leader, signal.SIGSTOP)
    wait_until(lambda: job.etcd.value("/leader") not in (None, leader), "the standby leads")
    time.sleep(rng.uniform(0, 2))
    job.cluster.signal(leader, signal.SIGCONT)


@fault("etcd")
def lose_etcd(job, rng, _):
    """For less or more than a lease."""
    job.etcd.process.send_signal(signal.SIGSTOP)
    time.sleep(rng.uniform(0.5, 4))
    job.etcd.process.send_signal(signal.SIGCONT)


@fault("trainer", "trainer")
def restart_trainer(job, rng, worker):
    rank = rng.randrange(job.ranks(worker))
    job.kill_trainer(worker, rank)
    time.sleep(rng.uniform(0, 0.3))
    job.start_trainer(worker, rank)


@fault("member", "member", "outsider")
def join_or_leave(job, rng, worker):
    """Not undone, unless the job would get too small."""
    if worker not in job.members:
        job.change_members("add", worker)
        return
    job.change_members("remove", worker)
    if len(job.members) < len(job.cluster.workers) - 2 or rng.random() < 0.3:
        time.sleep(rng.uniform(0, 1))
        job.change_members("add", worker)


@fault("member")
def evict(job, rng, worker):
    job.change_members("add", worker)
    with down(job, rng, worker):
        began = time.time()
        status = job.await_status(lambda status: worker not in status["members"], "eviction")
        job.record.write("members", began=began, add=[], remove=[worker], result=status["members"])
    job.change_members("add", worker)
