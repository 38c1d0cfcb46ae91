"""Injects faults. Each takes the job, a random generator and its victims, and is over when it returns."""

import contextlib
import errno
import resource
import shutil
import signal
import time

from cluster import wait_until
from faults.observe import DATA_FILE

FAULTS = []
"""(function, the roles of its victims). One that needs more of a role than the job has is left out."""


def fault(*roles_of_victims):
    """Adds a function to `FAULTS`, once for each list of roles."""

    def register(function):
        FAULTS.extend((function, roles.split()) for roles in roles_of_victims)
        return function

    return register


@contextlib.contextmanager
def killed(job, rng, *nodes):
    """Kills the nodes, runs the block, and restarts them after a random delay."""
    for node in nodes:
        job.cluster.kill(node)
    yield
    time.sleep(rng.uniform(0, 0.5))
    job.restart(*nodes)


def store_files(folder):
    return sorted(folder.glob("reshuffle.*"))


def corrupt(path, rng):
    """Overwrites a few stretches in place, as a bad disk would."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        size = file.seek(0, 2)
        for _ in range(rng.randint(1, 20) if size else 0):
            offset = file.seek(rng.randrange(size))
            file.write(rng.randbytes(min(rng.choice([1, 512, 20_000]), size - offset)))


@fault("worker", "sender", "relay", "master", "sender sender", "relay relay", "master worker worker")
def kill(job, rng, *nodes):
    with killed(job, rng, *nodes):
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
    with killed(job, rng, master):
        job.record.write("record lost")
        record = job.folder(master) / "job.json"
        if rng.random() < 0.5:
            record.unlink(missing_ok=True)
        else:
            record.write_bytes(rng.randbytes(100))
    job.note_lost_records(master)


@fault("worker")
def wipe(job, rng, worker):
    with killed(job, rng, worker):
        shutil.rmtree(job.folder(worker))
    job.note_lost_records(worker)


@fault("worker")
def wipe_while_running(job, rng, worker):
    if takes_all := rng.random() < 0.5:
        shutil.rmtree(job.folder(worker), ignore_errors=True)
    else:
        (job.folder(worker) / DATA_FILE).unlink(missing_ok=True)
    wait_until((job.folder(worker) / DATA_FILE).exists, f"{worker} starts afresh")
    job.restarted_at[worker] = time.time()
    if takes_all:
        job.note_lost_records(worker)


@fault("worker")
def roll_back(job, rng, worker):
    older = {}
    for path in store_files(job.folder(worker)):
        with contextlib.suppress(FileNotFoundError):
            older[path] = path.read_bytes()
    time.sleep(1)
    with killed(job, rng, worker):
        for path, content in older.items():
            path.write_bytes(content)


@fault("worker worker")
def swap_disks(job, rng, one, other):
    with killed(job, rng, one, other):
        temporary = job.folder(one).with_suffix(".aside")
        job.folder(one).rename(temporary)
        job.folder(other).rename(job.folder(one))
        temporary.rename(job.folder(other))
        for worker in (one, other):
            job.disks.make_durable(job.folder(worker))
    job.note_lost_records(one, other)


@fault("worker")
def damage_while_down(job, rng, worker):
    hits_the_record = False
    with killed(job, rng, worker):
        for path in store_files(job.folder(worker)):
            if rng.random() < 0.7:
                corrupt(path, rng)
                hits_the_record |= path.name.startswith("reshuffle.header")
    if hits_the_record:
        job.note_lost_records(worker)


@fault("worker")
def damage_while_running(job, rng, worker):
    for _ in range(3):
        for path in store_files(job.folder(worker)):
            corrupt(path, rng)
        time.sleep(rng.uniform(0, 0.3))
    job.note_lost_records(worker)


@fault("worker")
def truncate_while_running(job, rng, worker):
    with contextlib.suppress(FileNotFoundError), (job.folder(worker) / DATA_FILE).open("r+b") as file:
        file.truncate(int(file.seek(0, 2) * rng.random()))


@fault("worker", "master")
def fail_writes(job, rng, node):
    """Has the kernel refuse every write beyond an offset, to the node's log as well."""
    pid = job.cluster.nodes[node]["pid"]
    before = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (rng.choice([0, 100_000, 1_000_000]), before[1]))
    time.sleep(rng.uniform(0.5, 1.5))
    with contextlib.suppress(ProcessLookupError):  # the run reports the death
        resource.prlimit(pid, resource.RLIMIT_FSIZE, before)


@fault("worker", "worker", "master", "everybody")
def cut_power(job, rng, *nodes):
    """Cuts the nodes' power. Their syncs are slow beforehand, so that the cut often falls inside one."""
    with job.intercepting_syncs(nodes, lambda: time.sleep(rng.uniform(0, 0.1))):
        time.sleep(rng.uniform(0.1, 0.6))
        trainers = job.cut_power(nodes, rng)
    time.sleep(rng.uniform(0, 0.5))
    job.restart(*nodes)
    for worker, rank in trainers:
        job.start_trainer(worker, rank)


@fault("worker", "master")
def fail_syncs(job, rng, node):
    failure_rate, error = rng.choice([0.3, 1]), rng.choice([errno.EIO, errno.ENOSPC])
    with job.intercepting_syncs([node], lambda: error if rng.random() < failure_rate else 0):
        time.sleep(rng.uniform(0.5, 1.5))


@fault("worker")
def fail_every_write(job, rng, worker):
    with job.disks.failing_writes(job.folder(worker), rng.choice([errno.EIO, errno.ENOSPC])):
        time.sleep(rng.uniform(0.5, 1.5))


@fault("worker")
def slow_syncs(job, rng, worker):
    with job.intercepting_syncs([worker], lambda: time.sleep(rng.uniform(0, 0.7))):
        time.sleep(rng.uniform(1, 2))


@fault("master master")
def pause_past_the_lease(job, rng, *masters):
    """Pauses the leader until the standby leads, so that it wakes to find itself replaced."""
    leader = wait_until(lambda: job.etcd.value("/leader"), "a master leads")
    job.cluster.signal(leader, signal.SIGSTOP)
    wait_until(lambda: job.etcd.value("/leader") not in (None, leader), "the standby leads")
    time.sleep(rng.uniform(0, 2))
    job.cluster.signal(leader, signal.SIGCONT)


@fault("etcd")
def lose_etcd(job, rng, _):
    """Pauses etcd, for less or more than a lease."""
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
    """Adds or removes a member. A removal is undone at random, and if the job would get too small."""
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
    epochs = job.await_status(lambda _: True, "a master answers")["epochs"]
    # Whoever took part in that release had caught up.
    all_caught_up_at = epochs[-1]["released_unix_s"] if epochs else 0
    with killed(job, rng, worker):
        began = time.time()
        status = job.await_status(
            lambda status: (
                worker not in status["members"] or needs_operator(job, status, worker, all_caught_up_at)
            ),
            "eviction",
        )
        if worker in status["members"]:
            job.change_members("remove", worker, "--force")
        else:
            job.record.write("members", began=began, add=[], remove=[worker], result=status["members"])
    job.change_members("add", worker)


def needs_operator(job, status, worker, all_caught_up_at):
    """Whether the master asks for the worker's removal by force, and is right to.

    Those that have run throughout must be no majority. And either a ledger has lost its record, or too few
    workers have kept their folders: no majority with etcd, and without it under half once one is left out.
    """
    voters = status["released_members"] or status["members"]
    others = set(voters) & set(status["members"]) - {worker}
    lost = {node for node, at in job.record_lost_at.copy().items() if at > all_caught_up_at}
    steady = [name for name in others - lost if job.restarted_at.get(name, 0) <= all_caught_up_at]
    folders = len(others - lost)
    are_enough = 2 * folders > len(voters) if job.etcd else 2 * (folders - 1) >= len(voters)
    could_evict = are_enough and (job.etcd or not lost - set(job.cluster.workers))
    asks = (status["next"]["blocked"] or "").endswith(f" --force remove {worker}`")
    return asks and 2 * len(steady) <= len(voters) and not could_evict
