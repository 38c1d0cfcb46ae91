"""The faults. Each takes the job, a random generator and its victims, and undoes itself before it returns."""

import contextlib
import resource
import shutil
import signal
import time

from cluster import wait_until
from faults.job import DATA_FILE

FAULTS = []
"""(function, the roles of its victims)"""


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
    for node in nodes:
        job.cluster.restart(node)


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
        status = wait_until(lambda: (s := job.live_status()) and worker not in s["members"] and s, "eviction")
        job.record.write("members", began=began, add=[], remove=[worker], result=status["members"])
    job.change_members("add", worker)
