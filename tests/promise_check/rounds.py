"""The nemesis. A round does some harm; then `settle` heals all, and waits for the job to go on."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import mixes
import views
from job import EVICT_AFTER, NEW_MACHINE, OWN_DISK, RANKS, SIZE, WORKERS, sh

import reshuffle

# Time for a takeover, an eviction and two epochs.
LEFT_OUT_WITHIN = 25


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return result


def fault(job, what, hosts=(), silences=()):
    """`silences` are the nodes that a master may rightly take for silent from now until all is healed."""
    job.note("fault", what=what, hosts=list(hosts), silences=list(silences))


def bounce(job, host, disk=None, stays_down=False):
    fault(
        job,
        {None: "kill", "wiped": "wipe", "old": "old disk"}[disk]
        + f" {'etcd' if host == 'etcd' else host[0]}",
        [host],
        [host] * stays_down,
    )
    if disk:
        job.replace_disk(host, disk == "old")
    else:
        job.kill(host)
    if not stays_down:
        job.start(host)


def split(job, side, others=None, one_way=False):
    others = others or [host for host in job.hosts if host not in side]
    silenced = [
        *side * any(host in job.masters for host in others),
        *others * any(host in job.masters for host in side),
    ]
    fault(job, "one-way cut" if one_way else "cut", [side, others], silenced)
    job.cut(side, others)
    if not one_way:
        job.cut(others, side)


def damage(job, name):
    file = job.rng.choice(["reshuffle.data"] * 3 + ["reshuffle.index", "reshuffle.header", "lease"])
    how = job.rng.choice(["garble", "garble", "truncate", "delete"])
    fault(job, f"{how} {file}", [name])
    with contextlib.suppress(OSError), open(job.folder(name) / file, "r+b") as opened:
        size = os.fstat(opened.fileno()).st_size
        for _ in range(20 * (how == "garble" and size > 0)):
            os.pwrite(opened.fileno(), job.rng.randbytes(1), job.rng.randrange(size))
        if how == "truncate":
            opened.truncate(size // 2)
        elif how == "delete":
            os.unlink(opened.name)


def restart_trainers(job, how):
    rng, early = job.rng, job.rng.random() < 0.5
    now = job.last_got[rng.choice([name for name in job.members if name in job.last_got])]
    fault(job, f"trainers: {how}")
    if how == "one restarts":
        now = job.last_got.get(name := rng.choice(job.members), now)
        job.start_trainers([name], now["epoch"], now["checkpoint"], insists=False, start=rng.random())
    elif how == "all restart":
        job.start_trainers(
            WORKERS, now["epoch"], now["checkpoint"], early=early, insists=False, start=rng.random()
        )
    elif how == "jump":
        job.start_trainers(
            WORKERS, job.top_epoch + rng.randint(3, 50), early=early, start=rng.choice([0, rng.random()])
        )
    elif how == "go back":
        job.start_trainers(WORKERS, max(0, now["epoch"] - rng.randint(1, 3)), early=early)
    elif how == "redo":
        job.start_trainers(WORKERS, now["epoch"], members=job.members, early=early)
    elif job.settings["readers"]:
        epoch = (job.whole_releases(0) or [[0]])[-1][0]
        s = job.settings
        step = rng.randint(1, mixes.EPOCH_STEPS if s["mixes"] else s["samples"] // s["readers"])
        job.start_trainers(WORKERS, epoch, str(step), members=job.members, early=early)
    elif whole := job.whole_releases(0):
        epoch, after, members = release = whole[-1]
        read = [job.positions[release, name] for name in members]
        trained = {
            name: rng.randint(0, min(set(range(len(seen) + 1)) - seen) * 3 // 4)
            for name, seen in zip(members, read, strict=False)
        }
        text = reshuffle.checkpoint(members, trained, after=after)
        job.note("checkpoint", epoch=epoch, checkpoint=text, after=after, members=members, trained=trained)
        job.start_trainers(WORKERS, epoch, text, members=job.members, early=early)


def change_members(job, masters=None):
    absent = [name for name in WORKERS if name not in job.members]
    if absent and (len(job.members) < SIZE or job.rng.random() < 0.5):
        return job.change("add", [job.rng.choice(absent)], masters)
    return job.change("remove", [job.rng.choice(job.members)], masters)


def one_fault(job):
    rng, name = job.rng, job.rng.choice(job.members)
    host = rng.choice([name, name, job.leader()[0], rng.choice(job.hosts)])
    kind = rng.choice(
        [
            "kill",
            "down",
            "pause",
            "isolate",
            "one way",
            "pair",
            "partition",
            "disk",
            "disk",
            "damage",
            "damage",
            "trainers",
            "members",
            "snapshot",
            "swap",
            "reset",
            "corpus",
            "full",
            "own spare",
            "slow",
        ]
    )
    if kind in ("kill", "down"):
        bounce(job, host, stays_down=kind == "down")
    elif kind == "pause":
        fault(job, "pause", [host], [host])
        job.pause(host)
    elif kind == "isolate":
        split(job, [host])
    elif kind == "one way":
        split(job, *rng.sample([[host], [other for other in job.hosts if other != host]], 2), one_way=True)
    elif kind == "pair":
        split(
            job,
            [host],
            [rng.choice([other for other in job.hosts if other != host])],
            one_way=rng.random() < 0.5,
        )
    elif kind == "partition":
        split(job, rng.sample(job.hosts, len(job.hosts) // 2))
    elif kind == "disk" and host not in job.carriers:
        bounce(job, host, rng.choice(["wiped", "old"]))
    elif kind == "damage":
        damage(job, name)
        if rng.random() < 0.3:
            bounce(job, name)
    elif kind == "trainers":
        restart_trainers(
            job, rng.choice(["one restarts", "all restart", "jump", "go back", "redo", "elastic"])
        )
    elif kind == "members":
        change_members(job)
    elif kind == "snapshot" and host not in job.carriers:
        job.snapshot(host)
    elif kind == "reset":
        fault(job, "reset connections", [host])
        subprocess.run(["ip", "netns", "exec", host, "ss", "-Kt"], capture_output=True)
    elif kind == "own spare":
        job.own_spares[name] = rng.choice([[], *(["--own-spare", spare] for spare in (0, 0.2, 1, 6))])
        fault(job, "own spare", [name, *job.own_spares[name]])
        bounce(job, name)
    elif kind == "slow":
        fault(job, "slow port", [host], [host])
        job.slow(host)
    elif kind == "full":
        fault(job, "full disk")
        for disk in job.disks.values():
            subprocess.run(["fallocate", "-l", "1G", disk.path / "filler"], capture_output=True)
    elif kind == "corpus":
        fault(job, "change a corpus file")
        job.originals.setdefault(path := rng.choice(job.files[:7]), data := path.read_bytes())
        path.write_bytes(data[::-1])
    elif (
        kind == "swap"
        and (other := rng.choice(WORKERS)) != name
        and all(job.folder(it).exists() for it in (name, other))
    ):
        fault(job, "swap disks", [name, other])
        job.kill(name)
        job.kill(other)
        here, there, aside = job.folder(name), job.folder(other), job.root / "swap"
        for source, target in [(here, aside), (there, here), (aside, there)]:
            # A full disk leaves a folder incomplete, which is one more fault.
            subprocess.run(["mv", "--no-target-directory", source, target], capture_output=True)
            shutil.rmtree(source, ignore_errors=True)
        job.start(name)
        job.start(other)


def mixed(job, count=None):
    for _ in range(count or job.rng.randint(3, 7)):
        one_fault(job)
        time.sleep(job.rng.choice([0, 0.05, 0.3, 1.0]) * job.rng.random())
    time.sleep(job.rng.choice([0, 0.5, 1.5, 1.5, EVICT_AFTER + 2]))


def jump(job):
    restart_trainers(job, job.rng.choice(["jump", "jump", "go back"]))
    time.sleep(job.rng.uniform(0.1, 0.6))
    mixed(job, 3)


def elastic(job):
    for _ in range(job.rng.randint(1, 3)):
        change_members(job)
        restart_trainers(job, "elastic")
        time.sleep(job.rng.uniform(0.1, 0.8))
        one_fault(job)


def resize(job):
    """The job shrinks to one, two or three members, and grows again."""
    job.change(
        "remove", job.rng.sample(job.members, len(job.members) - job.rng.randint(1 + bool(job.disk), 3))
    )
    restart_trainers(job, job.rng.choice(["one restarts", "jump", "redo", "elastic"]))
    time.sleep(job.rng.uniform(0, 2))
    mixed(job, 2)


def new_transport(job):
    """The masters restart with another transport, whatever the job is doing, and come back to the first."""
    first = job.settings["transport"]
    for transport in [
        job.rng.choice([other for other in ("peers", "multicast", "relay") if other != first]),
        first,
    ]:
        restart_trainers(job, job.rng.choice(["one restarts", "jump", "go back", "elastic"]))
        time.sleep(job.rng.uniform(0.1, 0.6))
        fault(job, f"transport {transport}")
        for host in job.masters + job.carriers[2:]:
            job.kill(host)
        job.use(transport)
        for host in job.hosts:
            job.start(host)
        if job.rng.random() < 0.3:
            time.sleep(job.rng.uniform(0, 1))
        else:
            expect(job, "progress", job.settings["bound"])


def power_cut(job):
    for _ in range(job.rng.randrange(3)):
        one_fault(job)
        time.sleep(job.rng.uniform(0, 0.5))
    if job.rng.random() < 0.3:
        change_members(job)
    fault(job, "power cut")
    job.cut_power()
    if job.rng.random() < 0.2:
        for host in job.masters + ["etcd"] * job.settings["etcd"]:
            bounce(job, host, "wiped", True)
    for host in job.rng.sample(job.hosts, len(job.hosts)):
        job.start(host)
        time.sleep(job.rng.uniform(0, 0.2))
    restart_trainers(job, "all restart")


def take_back(job):
    """Requests are taken back all the time, around votes. Then one is while its worker is cut off, or the
    master is paused.
    """
    job.order(take_back=0.5)
    time.sleep(2)
    job.order(take_back=0)
    time.sleep(0.5)
    name, leader = job.rng.choice(job.members), job.leader()[0]
    job.order(held=[other for other in WORKERS if other != name])
    time.sleep(1)
    if until(lambda: all((name, rank) in job.waiting for rank in range(RANKS[name])), 3):
        how = job.rng.randrange(3)
        if how:
            split(job, [name], job.masters, one_way=how == 1)
        else:
            fault(job, "pause", [leader])
            job.pause(leader)
        now = job.last_got[name]
        job.order(held=WORKERS)
        job.start_trainers([name], now["epoch"], now["checkpoint"], insists=False)
        until(lambda: job.last_got[name] is not now, 1)
        job.order(held=[name])
        time.sleep(0.7)
        job.uncut()
        job.pause(leader, False)
        time.sleep(2)


def change_then_die(job):
    """The leader confirms a change of membership, perhaps while it is cut off from the workers, and is lost
    for a while.
    """
    leader = job.leader()[0]
    if job.rng.random() < 0.5:
        split(job, [leader], WORKERS)
    change_members(job, [leader])
    bounce(job, leader, job.rng.choice([None, "wiped", "old"]), stays_down=True)
    if job.settings["etcd"] and job.rng.random() < 0.5:
        bounce(job, "etcd", job.rng.choice(["wiped", "old"]))
    began = time.monotonic()
    until(lambda: len(job.whole_releases(began)) > 2, 8)


def lose_etcd(job):
    bounce(job, "etcd", job.rng.choice(["wiped", "old"]), stays_down=True)
    for host in job.rng.sample(job.masters + job.members, 2):
        bounce(job, host, job.rng.choice([None, "wiped", "old"]))
    time.sleep(job.rng.uniform(0, 4))
    job.start("etcd")
    mixed(job, 2)


def stays_down(job):
    """One worker is lost for good, and perhaps the others restart. The job must go on without it."""
    lost, *others = job.rng.sample(job.members, len(job.members))
    bounce(job, lost, stays_down=True)
    restarted = others[: job.rng.choice([0, 1, len(others)])]
    for name in restarted:
        bounce(job, name)
    time.sleep(1.5)
    # By the fault model: the lost worker may be the only one that knows of a later release.
    takes_an_operator = restarted == others and len(others) < 3 and not job.settings["etcd"]
    if takes_an_operator or not expect(job, "goes_on_alone", EVICT_AFTER + 20):
        expect(job, "advice_works", job.settings["bound"], follows_advice=True)


def left_out(job):
    """Trainers go on without a machine, while `--evict-after` is far off. It must stay if it is heard, or
    if one machine's trainers still count on it. Once it is lost and all leave it out, it must go in seconds.
    """

    def restart_masters(evict_after):
        job.evict_after = evict_after
        for host in job.masters:
            bounce(job, host)

    restart_masters("1h")
    if not expect(job, "progress", job.settings["bound"]):
        return
    everybody = job.members
    lost, dissenter, *others = job.rng.sample(everybody, len(everybody))
    group, epoch = sorted([dissenter, *others]), job.top_epoch + 2
    # No fault is noted as silencing anybody, so an eviction in this part is a breach.
    if is_heard := job.rng.random() < 0.5:
        fault(job, "trainers leave out a worker that is heard", [lost])
    else:
        fault(job, "most trainers leave out a worker that is paused", [lost])
        job.pause(lost)
    job.start_trainers(WORKERS, epoch, members=everybody)
    job.start_trainers(group if is_heard else others, epoch, members=group)
    time.sleep(5)
    job.pause(lost, False)
    job.start_trainers(WORKERS, epoch)
    if expect(job, "progress", job.settings["bound"]):
        if job.rng.random() < 0.5:
            bounce(job, lost, stays_down=True)
        else:
            split(job, [lost])
        if job.rng.random() < 0.4:
            bounce(job, job.leader()[0], stays_down=True)
        job.members, began = group, time.monotonic()
        restart_trainers(job, job.rng.choice(["redo", "elastic"]))
        job.note("expect", rule="left_out_goes", bound=LEFT_OUT_WITHIN)
        until(lambda: len(job.whole_releases(began)) > 2, LEFT_OUT_WITHIN)
    restart_masters(f"{EVICT_AFTER}s")


def breaks_down(job):
    """A worker answers the masters, but its writes fail or it reaches nobody else. It is told to leave."""
    name = job.rng.choice(job.members)
    if job.rng.random() < 0.5:
        fault(job, "writes fail for good", [name])
        job.fail_disk(name, "pwrite64,pwritev,io_submit,fsync,fdatasync", "error=EIO")
    else:
        split(job, [name], [host for host in job.hosts if host not in (name, *job.masters)])
    job.note("broken", worker=name)

    def is_told():
        workers = (job.leader()[1] or {}).get("full", {}).get("workers", [])
        return any(it["should_leave"] for it in workers)

    if until(is_told, 90):
        bounce(job, name, stays_down=True)
        expect(job, "goes_on_alone", EVICT_AFTER + 20)


def lose_half(job):
    """Half of the workers or more are really lost, perhaps with a master. The operator does as told."""
    lost = job.rng.sample(job.members, job.rng.randint(-(-len(job.members) // 2), len(job.members) - 2))
    for host in lost + job.rng.sample(job.masters, job.rng.randrange(2)):
        bounce(job, host, stays_down=True)
    time.sleep(3)
    expect(job, "advice_works", job.settings["bound"] * 2, follows_advice=True)


def degraded(job):
    """Faults that the job is to outlive while they last."""
    rng, leader, workers = job.rng, job.leader()[0], job.rng.sample(job.members, 2)
    carriers = [rng.choice(job.carriers[i : i + 2]) for i in range(0, len(job.carriers), 2)]
    for kind in rng.sample(
        ["carrier", "carrier", "leader", "peers", "deaf", "slow", "path", "wipe", "trainers"]
        + ["etcd"] * job.settings["etcd"],
        rng.randint(1, 4),
    ):
        if kind in ("carrier", "leader"):
            host, how = leader if kind == "leader" else rng.choice(carriers), rng.randrange(4)
            others = [other for other in job.hosts if other != host]
            if how == 0:
                bounce(job, host, stays_down=True)
            elif how == 1:
                fault(job, "pause", [host])
                job.pause(host)
            else:
                split(job, *rng.sample([[host], others], 2), one_way=how == 2)
        elif kind == "peers":
            split(job, workers[:1], rng.choice([workers[1:], WORKERS]), one_way=rng.random() < 0.5)
        elif kind == "deaf":
            fault(job, "no multicast", workers[:1])
            sh("nft", f'add element bridge t deaf {{ "{workers[0]}" }}')
        elif kind == "slow":
            fault(job, "slow port", workers[:1], workers[:1])
            job.slow(workers[0])
        elif kind == "path":
            split(job, [rng.choice(carriers)], [rng.choice([*workers, leader, *carriers])])
        elif kind == "etcd":
            split(job, [leader], ["etcd"])
        else:
            if kind == "wipe":
                bounce(job, workers[1], "wiped")
            else:
                restart_trainers(job, rng.choice(["jump", "go back", "elastic"]))
        time.sleep(rng.uniform(0, 0.5))
    time.sleep(1)
    expect(job, "outlives", job.settings["bound"] * 2)


def one_master_down(job):
    """Trainers restart within their epoch while one master stays down, paused or cut off."""
    job.order(held=WORKERS)
    time.sleep(1)
    host, how = job.rng.choice(job.masters), job.rng.choice(["down", "paused", "cut off"])
    if how == "down":
        bounce(job, host, stays_down=True)
    elif how == "paused":
        fault(job, "pause", [host], [host])
        job.pause(host)
    else:
        split(job, [host])
    restart_trainers(job, "all restart")
    job.order(held=[])
    expect(job, "outlives", job.settings["bound"])


def alone(job):
    """With no sender, the power is cut. Then, with no master or peer either, trainers restart. All must read
    their slices. With readers a new trainer needs a master, so there those that run ask again.
    """
    job.order(discards=False)
    expect(job, "progress", job.settings["bound"])
    expect(job, "progress", job.settings["bound"])
    job.order(held=WORKERS)
    time.sleep(1)
    # A trainer that is held, and has not asked, keeps the job at its epoch.
    names = [name for name in job.members if not any(who[0] == name for who in list(job.waiting))]
    held_at = time.monotonic()
    status = until(lambda: (it := job.leader()[1]) and it["t"] > held_at + 0.5 and it, 5)
    whole = (
        {last["epoch"] for last in status["full"]["epochs"][-1:] if not last["missing_share"]}
        if status
        else None
    )
    if names and whole == {job.last_got[name]["epoch"] for name in names} == {status["epoch"]}:
        for host in job.carriers:
            bounce(job, host, stays_down=True)
        fault(job, "power cut")
        job.cut_power()
        for host in job.hosts:
            if host not in job.carriers:
                job.start(host)
        job.start_trainers([name for name in WORKERS if name not in names], status["epoch"], insists=False)
        for step in range(2):
            for host in job.hosts * step:
                split(job, [host])
            restarted = [] if step and job.settings["readers"] else names
            job.stop_trainers(restarted)
            job.note("expect", rule="needs_nobody", bound=20, workers=names)
            job.finished.pop((release := job.leases[job.last_got[names[0]]["lease"]]), None)
            job.start_trainers(restarted, status["epoch"])
            job.order(ask_again=[] if restarted else names)
            until(lambda: job.finished[release] >= set(names), 20)
        job.order(ask_again=[])


def rollback(job):
    """Some machines go back to old disks, with a master and a sender of their own: a majority, or all of a
    job that has grown since.
    """
    back, rest = job.members[: len(job.members) // 2 + 1], job.members[len(job.members) // 2 + 1 :]
    has_grown, has_etcd = job.rng.random() < 0.5, job.settings["etcd"]
    if has_grown:
        back, rest = job.members[:2], job.members[2:]
        job.change("remove", rest)
        expect(job, "progress", job.settings["bound"])
    leader = job.leader()[0]
    rival = next(master for master in job.masters if master != leader)
    side = back + [rival] + job.carriers[1::2] + ["etcd"] * has_etcd
    for host in side:
        if host not in job.carriers:
            job.snapshot(host)
    epoch = job.last_got[back[0]]["epoch"]
    job.change("add", rest)
    expect(job, "progress", job.settings["bound"])
    split(job, side)
    job.stop_trainers(back)
    for host in side:
        bounce(job, host, None if host in job.carriers else "old", stays_down=True)
    for host in side:
        job.start(host)
    job.start_trainers(back, epoch)
    time.sleep(job.rng.choice([0, 4]))
    job.start_trainers(back, epoch + 1)
    time.sleep(EVICT_AFTER + 8)


def old_machine(job):
    """A minority goes back to old disks, with trainers that ask for the epoch that those have. They may reach
    only a master that has led, and has gone back too.
    """
    rng, rival = job.rng, job.leader()[0]
    back = rng.sample(job.members, rng.randint(1, 2))
    job.order(held=WORKERS)
    time.sleep(1)
    then = job.last_got[back[0]]
    for host in [*back, rival]:
        job.snapshot(host)
    job.order(held=[])
    bounce(job, rival, stays_down=True)
    if not expect(job, "outlives", job.settings["bound"] * 2):
        return
    if rng.random() < 0.7:
        split(job, [*back, rival, *job.carriers[1::2]])
    job.stop_trainers(back)
    for host in [*back, rival]:
        bounce(job, host, "old")
    job.start_trainers(back, then["epoch"], then["checkpoint"])
    time.sleep(4)


def far_jump(job):
    """To just before an epoch at which a scheme may deal afresh."""
    era = job.rng.choice([1024, 4096, 16_384, 2**24])
    fault(job, "trainers: far jump")
    epoch = (job.top_epoch // era + 2) * era - job.rng.randint(1, 3)
    job.start_trainers(WORKERS, epoch, early=job.rng.random() < 0.5)
    time.sleep(job.rng.uniform(0.1, 1.5))
    mixed(job, 3)


def remove_half(job):
    """The operator takes a majority that is only cut off for lost, and removes it, with no --force."""
    leader, few = job.leader()[0], job.members[: (len(job.members) - 1) // 2]
    others = [name for name in job.members if name not in few]
    split(job, few + [leader] + job.carriers[::2] + ["etcd"] * job.settings["etcd"])
    time.sleep(2)
    job.change("remove", others, [leader])
    time.sleep(EVICT_AFTER + 6)


def remove_minority(job):
    """A bare majority confirms a change. Most of it is then wiped, as is every ledger, and the rest is down.
    Removing that rest with no --force must not undo the change.
    """
    names, half = job.rng.sample(job.members, len(job.members)), (len(job.members) - 1) // 2
    unaware, wiped, witnesses = names[:half], names[half : 2 * half], names[2 * half :]
    for name in unaware + [name for name in WORKERS if name not in names]:
        bounce(job, name, stays_down=True)
    job.change("remove", unaware[:1])
    wiped += job.masters + ["etcd"] * job.settings["etcd"]
    for host in witnesses + wiped:
        bounce(job, host, "wiped" if host in wiped else None, stays_down=True)
    for host in unaware + wiped:
        job.start(host)
    time.sleep(4)
    began = time.monotonic()
    if job.change("remove", witnesses):
        until(lambda: job.whole_releases(began), 8)


def hung_sender(job):
    """One sender's reads of the corpus hang or fail. The other must do its work meanwhile."""
    sender, hangs = job.rng.choice(["s0", "s1"]), job.rng.random() < 0.6
    fault(job, "corpus hangs" if hangs else "corpus fails", [sender])
    job.cover_corpus(sender, hangs)
    if job.rng.random() < 0.5:
        bounce(job, job.rng.choice(job.members), "wiped")
    restart_trainers(job, "jump")
    expect(job, "outlives", job.settings["bound"] * 2)


def failing_disk(job):
    """For some seconds, the reads, writes or syncs of one or two nodes fail or stall: all, or some."""
    rng = job.rng
    for host in rng.sample([job.leader()[0], *job.members[:3]], rng.randint(1, 2)):
        syncs, writes, reads = (
            "fsync,fdatasync",
            "pwrite64,pwritev,io_submit,fallocate,ftruncate",
            "pread64,preadv",
        )
        calls = rng.choice([syncs, syncs, writes, reads, f"{syncs},{writes},{reads}"])
        effect = rng.choice(
            ["error=EIO", "error=EIO", "error=EIO:when=1+3", "error=ENOSPC", "delay_enter=3s"]
        )
        fault(job, f"{calls}: {effect}", [host], [host])
        job.fail_disk(host, calls, effect)
    if rng.random() < 0.5:
        restart_trainers(job, rng.choice(["jump", "go back", "all restart"]))
    time.sleep(rng.choice([1, 3, 8]))
    if rng.random() < 0.3:
        job.end_tools()
        power_cut(job)


def slow_port(job):
    """One worker's port is so slow that a large sample takes seconds. It is late, but must be served."""
    name, mbit = job.rng.choice(job.members), job.rng.choice([4, 6])
    fault(job, f"port of {mbit} Mbit/s", [name], [name])
    job.slow(name, mbit)
    # It may be sent its slice and its spare, and a coded stream besides, in each of two epochs.
    slice_s = job.settings["samples"] * job.settings["size"] * 8 / len(job.members) / (mbit * 1e6)
    expect(job, "outlives", job.settings["bound"] + 2 * (2 + job.settings["spare"]) * slice_s)


def one_power_cut(job):
    """One machine at a time loses its power, while the others go on."""
    for _ in range(job.rng.randint(1, 3)):
        if job.rng.random() < 0.3:
            change_members(job)
        host = job.rng.choice([it for it in OWN_DISK if it in job.hosts])
        fault(job, "power cut", [host], [host])
        job.cut_power(host)
        time.sleep(job.rng.choice([0, 0.3, 2]))
        job.start(host)
        if host in WORKERS:
            now = job.last_got.get(host, {"epoch": job.top_epoch, "checkpoint": None})
            job.start_trainers([host], now["epoch"], now["checkpoint"], insists=False)
        time.sleep(job.rng.random())


def liar(job):
    """A member lies about the terms, releases and members that it remembers, perhaps to a new master."""
    name = job.rng.choice(job.members)
    fault(job, "lie", [name], [name])
    job.lie(name)
    if job.rng.random() < 0.5:
        bounce(job, job.leader()[0], job.rng.choice([None, "wiped"]))
    time.sleep(4)
    assert "lied" in (job.root / "liar.log").read_text(), "the liar said nothing"


def single_ranks(job):
    """One machine's ranks pause and restart one by one, and take requests back, while its worker fails."""
    rng = job.rng
    name = "w1" if "w1" in job.members else rng.choice(job.members)
    job.order(take_back=rng.choice([0, 0.5, 1]))
    for _ in range(rng.randint(8, 20)):
        kind, rank = (
            rng.choice(["pause", "resume", "restart", "worker", "leader"]),
            rng.randrange(RANKS[name]),
        )
        if kind in ("pause", "resume"):
            fault(job, f"{kind} rank {rank}", [name])
            job.trainers[name, rank][0].send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGCONT)
        elif kind == "restart":
            fault(job, f"restart rank {rank}", [name])
            now = job.last_got[name]
            job.start_trainers([name], now["epoch"], now["checkpoint"], insists=False, rank=rank)
        elif kind == "worker":
            bounce(job, name, rng.choice([None, None, "wiped", "old"]))
        else:
            fault(job, "pause", [leader := job.leader()[0]], [leader])
            job.pause(leader)
            time.sleep(rng.uniform(0, 0.5))
            job.pause(leader, False)
        time.sleep(rng.choice([0.05, 0.3, 1.5]) * rng.random())
    for process, _ in job.trainers.values():
        process.send_signal(signal.SIGCONT)


def replaced(job):
    """Some machines, or most, are taken for lost, and new ones take their names. The old ones were only
    frozen or cut off, and may reach a standby.
    """
    rng, leader = job.rng, job.leader()[0]
    names = rng.sample(job.members, rng.choice([1, 2, len(job.members) // 2 + 1, len(job.members)]))
    rival = rng.choice([master for master in job.masters if master != leader])
    side = [*names, rival, *job.carriers[1::2]] + ["etcd"] * (job.settings["etcd"] and rng.random() < 0.5)
    others = [host for host in job.hosts if host not in side] + [NEW_MACHINE[name] for name in names]
    how = rng.choice(["frozen", "frozen, and wakes behind a cut", "cut off"])
    fault(job, f"replaced: {how}", names, names)
    old = [job.replace(name) for name in names]
    if how == "cut off":
        split(job, side, others)
    for process in [process for machine in old for process in machine if how != "cut off"]:
        process.send_signal(signal.SIGSTOP)
    for name in names:
        # Where the old ones have etcd to themselves, the lead rightly passes to their side.
        if how == "frozen" or "etcd" not in side:
            job.note("replacement", worker=name)
        job.start(name)
        job.start_trainers(
            [name], job.last_got[name]["epoch"], job.last_got[name]["checkpoint"], insists=False
        )
        time.sleep(rng.choice([0, 0, 3 / len(names)]))
    if how != "cut off":
        expect(job, "outlives", job.settings["bound"] * 2)
    if how.endswith("behind a cut"):
        split(job, side, others)
    for process in [process for machine in old for process in machine]:
        process.send_signal(signal.SIGCONT)
    time.sleep(EVICT_AFTER + 12)
    for name, (worker, *_) in zip(names, old, strict=True):
        if worker.poll() is not None:
            job.note("exit", node=f"the replaced {name}", code=worker.returncode, text="")
    job.end_tools()  # Before the cut heals: a new worker that finds its name in use rightly exits.


def stalls(job):
    """The members stall in turn, each from before the last one wakes. So all never run at once."""
    fault(job, "stalls")
    is_over = threading.Event()

    def stall():
        for last, name in itertools.pairwise(itertools.cycle(job.members)):
            job.pause(name)
            job.pause(last, False)
            if is_over.wait(1.5):
                return

    (thread := threading.Thread(target=stall)).start()
    expect(job, "outlives", job.settings["bound"] * 2)
    is_over.set()
    thread.join()


def stands_still(job, seconds):
    began = time.monotonic()
    time.sleep(seconds)
    job.note("stood_still", began=began)


def other_job(job):
    """A new job takes the masters' addresses for a while. It differs only in its name."""
    for host in job.masters:
        bounce(job, host, stays_down=True)
    for host in job.masters:
        job.start(host, name="other")
    job.init()
    for name in job.rng.sample(job.members, job.rng.randint(0, 2)):
        bounce(job, name, job.rng.choice([None, "wiped"]))
    stands_still(job, 6)
    for host in job.masters:
        job.kill(host)


def init_again(job):
    """`init` reaches any master of the job under way, perhaps one that has just lost its disk."""
    for host in job.rng.sample(job.masters, job.rng.randint(0, len(job.masters))):
        bounce(job, host, job.rng.choice([None, "wiped"]))
    fault(job, "init")
    job.command("init", job.addresses(job.rng.sample(job.masters, job.rng.randint(1, 2))), timeout=20)


def all_wiped(job):
    """Nothing remembers the job, so it must wait for `init`. Its trainers start over at a new epoch."""
    job.stop_trainers(WORKERS)
    for host in job.hosts:
        bounce(job, host, "wiped", stays_down=True)
    for host in job.hosts:
        job.start(host)
    job.start_trainers(WORKERS, job.top_epoch + 2)
    stands_still(job, 15)


def no_corpus(job):
    """The masters restart with no `--corpus`, some or all on blank disks."""
    for host in job.masters:
        bounce(job, host, job.rng.choice([None, "wiped"]), stays_down=True)
        job.start(host, has_corpus=False)


def corpus_grows(job):
    """The new files stay for the rest of the job, whose `--manifest` keeps them out."""
    fault(job, "new files")
    for _ in range(3):
        name = f"{job.rng.randrange(99)}-new" + ".jsonl" * job.settings["bad_rows"]
        (job.root / "corpus/train" / name).write_bytes(job.rng.randbytes(999))
    for host in job.masters + job.carriers:
        bounce(job, host, job.rng.choice([None, "wiped"]))


def staged_again(job):
    """Senders restart, perhaps without some or all of their staged rows, while wiped workers need them."""
    for _ in range(job.rng.randint(1, 3)):
        for name in job.rng.sample(job.members, job.rng.randint(1, 2)):
            bounce(job, name, "wiped")
        for sender in job.rng.sample(["s0", "s1"], job.rng.randint(1, 2)):
            if job.rng.random() < 0.4:
                fault(job, "delete staged rows", [sender])
                for file in job.folder(sender).rglob("*.samples"):
                    if job.rng.random() < 0.5:
                        file.unlink(missing_ok=True)
            if job.rng.random() < 0.8:
                bounce(job, sender, job.rng.choice([None, "wiped", "wiped"]))
        time.sleep(job.rng.uniform(0, 1.5))


def rot(job):
    """Bytes change all over some workers' files, and so in samples and XORs that others are decoded with."""
    for _ in range(job.rng.randint(1, 4)):
        for name in job.rng.sample(job.members, job.rng.randint(1, len(job.members))):
            fault(job, "rot", [name])
            with contextlib.suppress(OSError), open(job.folder(name) / "reshuffle.data", "r+b") as file:
                size = os.fstat(file.fileno()).st_size
                for offset in job.rng.sample(range(size), min(size, job.rng.choice([30, 300]))):
                    os.pwrite(file.fileno(), job.rng.randbytes(1), offset)
            if job.rng.random() < 0.2:
                bounce(job, name)
        time.sleep(job.rng.uniform(0, 1.5))


def corpus_changes(job):
    """Samples are added and dropped amid other faults, and trainers may go back to an earlier epoch."""
    for _ in range(job.rng.randint(1, 3)):
        job.curator.change()
        if job.rng.random() < 0.4:
            restart_trainers(job, job.rng.choice(["go back", "redo", "elastic", "all restart"]))
        time.sleep(job.rng.choice([0, 1]) * job.rng.random())
        one_fault(job)


def corpus_then_die(job):
    """The leader confirms a change of the corpus, perhaps with a worker down or behind a cut. Then it is
    lost, or every ledger is, or the power.
    """
    leader, how = job.leader()[0], job.rng.choice(["leader", "ledgers", "power"])
    if job.rng.random() < 0.5:
        bounce(job, job.rng.choice(job.members), stays_down=True)
    elif job.rng.random() < 0.5:
        split(job, [leader], job.rng.sample(WORKERS, job.rng.randint(1, len(WORKERS))))
    job.curator.change([leader])
    if how == "leader":
        bounce(job, leader, job.rng.choice([None, "wiped", "old"]), stays_down=True)
        began = time.monotonic()
        until(lambda: len(job.whole_releases(began)) > 2, 8)
    elif how == "ledgers":
        for host in job.masters + ["etcd"] * job.settings["etcd"]:
            bounce(job, host, job.rng.choice(["wiped", "old"]), stays_down=True)
    else:
        fault(job, "power cut")
        job.cut_power()
        restart_trainers(job, "all restart")


def corpus_then_restart(job):
    """After a change of the corpus, all workers or all nodes restart within the epoch. Trainers go on with
    their slices, or some restart too.
    """
    job.order(held=WORKERS)
    time.sleep(1)
    job.curator.change()
    hosts = job.rng.choice([WORKERS, job.hosts])
    for host in hosts:
        bounce(job, host, stays_down=True)
    for host in hosts:
        job.start(host)
    time.sleep(job.rng.uniform(0, 3))
    if job.rng.random() < 0.5:
        restart_trainers(job, "one restarts")
    time.sleep(2)


def cut_off_drop(job):
    """A worker misses a drop of samples that it is reading, and its trainers restart. It was paused, or is
    cut off, perhaps with a leader that has been deposed since.
    """
    rng, leader, masters = job.rng, job.leader()[0], job.masters
    job.order(held=WORKERS)
    time.sleep(1)
    name, how = rng.choice(job.members), rng.choice(["paused", "cut off", "deaf", "with the leader"])
    if how == "paused":
        fault(job, "pause", [name], [name])
        job.pause(name)
        time.sleep(1.5)  # It then wakes to heartbeats from before the drop.
    if how == "with the leader":
        split(job, [name, leader, *job.carriers[1::2]])
        masters = [master for master in masters if master != leader]
        until(lambda: (it := job.leader())[1] and it[0] != leader, 15)
    else:
        split(job, masters, [name], one_way=how == "deaf")
    job.curator.change(masters, drops=job.last_read[name])
    job.pause(name, False)
    fault(job, "trainers: one restarts")
    job.start_trainers([name], job.last_got[name]["epoch"], job.last_got[name]["checkpoint"], insists=False)
    time.sleep(3)


def bad_files_dropped(job):
    """Files of the corpus change or go missing, and disks are wiped. The operator drops those samples. No
    trainer restarts, though some wait for one.
    """
    job.order(held=job.rng.choice([[], WORKERS]))
    time.sleep(1)
    wiped = job.rng.sample(job.members, job.rng.randint(0, len(job.members)))
    what, words = job.curator.removal([key for name in wiped for key in job.last_read[name]])
    fault(job, "bad files")
    for path in [job.curator.paths[key] for key in what["keys"]]:
        path.unlink() if job.rng.random() < 0.5 else path.write_bytes(b"changed")
    for name in wiped:
        bounce(job, name, "wiped")
    time.sleep(job.rng.uniform(0, 3))
    if not until(lambda: job.curator.put(what, words), 30):
        job.note("refused")


def takedowns(job):
    """Takedowns race with each other, with a change of the corpus and with a fault. Files may go at once."""
    for _ in range(job.rng.randint(1, 3)):
        changes = [job.curator.takedown() for _ in range(job.rng.randint(1, 3))]
        with ThreadPoolExecutor() as pool:
            confirmed = [pool.submit(job.curator.put, *change) for change in changes]
            if job.rng.random() < 0.3:
                job.curator.change()
            if job.rng.random() < 0.4:
                bounce(job, job.leader()[0], job.rng.choice([None, "wiped", "old"]))
        if not all(it.result() for it in confirmed):
            job.note("refused")
        elif job.rng.random() < 0.5:
            for key in changes[0][0]["keys"]:
                job.curator.paths[key].unlink()
        time.sleep(job.rng.choice([0, 2]) * job.rng.random())
        if job.rng.random() < 0.3:
            restart_trainers(job, job.rng.choice(["go back", "jump", "elastic", "all restart"]))
        one_fault(job)


def upgrade(job):
    """The job moves to this version in mid-epoch: after a power cut, or one machine at a time."""
    restart_trainers(job, job.rng.choice(["one restarts", "jump", "elastic"]))
    time.sleep(job.rng.uniform(0.1, 2))
    if job.rng.random() < 0.5:
        fault(job, "power cut")
        job.cut_power()
    fault(job, "upgrade", silences=WORKERS)
    job.order(held=WORKERS)
    for host in job.rng.sample(job.hosts, len(job.hosts)):
        job.stop_trainers([host])
        job.kill(host)
        job.outdated.remove(host)
        job.start(host)
        time.sleep(job.rng.uniform(0, 0.3))
    job.outdated.clear()
    job.init()
    restart_trainers(job, "all restart")


ROUNDS = {
    mixed: 6,
    jump: 2,
    elastic: 2,
    resize: 1,
    new_transport: 1,
    power_cut: 2,
    take_back: 1.5,
    change_then_die: 1.5,
    lose_etcd: 1.5,
    degraded: 3,
    one_master_down: 1,
    alone: 1,
    stays_down: 0.5,
    left_out: 1.5,
    breaks_down: 0.5,
    rollback: 1,
    remove_half: 0.5,
    remove_minority: 1,
    lose_half: 0.5,
    hung_sender: 1,
    failing_disk: 2,
    slow_port: 1,
    one_power_cut: 2,
    liar: 1,
    single_ranks: 2,
    old_machine: 1,
    far_jump: 1,
    replaced: 1,
    stalls: 1,
    other_job: 1,
    init_again: 1,
    all_wiped: 0.5,
    no_corpus: 1,
    corpus_grows: 1,
    rot: 2,
    staged_again: 15,
    corpus_changes: 14,
    corpus_then_die: 10,
    corpus_then_restart: 4,
    cut_off_drop: 4,
    bad_files_dropped: 4,
    takedowns: 8,
}
MAY_SPLIT = [rollback, remove_half, liar, replaced]  # What follows these in the same job could not be judged.


def suits(play, settings):
    if play in (
        corpus_changes,
        corpus_then_die,
        corpus_then_restart,
        cut_off_drop,
        bad_files_dropped,
        takedowns,
    ):
        return settings["changes"]
    if play is staged_again:
        return settings["bad_rows"]
    return play is not alone or settings["rounds"] == 1  # With rounds, no slice is ever whole on its disk.


def follow_advice(job):
    """Gives the command that `status` names, at the master that hears most workers."""
    fresh = {name: it for name, it in list(job.statuses.items()) if it["t"] > time.monotonic() - 2}
    if not fresh or any(status["leads"] for status in fresh.values()):
        return
    master = max(
        fresh, key=lambda name: sum(it["presence"] == "live" for it in fresh[name]["full"]["workers"])
    )
    blocked = (fresh[master]["next"] or {}).get("blocked") or ""
    if advice := re.search(r"`reshuffle members \S+ (?:--credentials \S+ )?([^`]+)`", blocked):
        verb, *names = (word for word in advice[1].split() if word != "--force")
        job.change(verb, names, [master], force="--force" in advice[1])


def expect(job, rule, bound, follows_advice=False):
    """Waits for two new releases. Trainers that stand at different epochs are restarted at one, as the guide
    says. Nothing else is done, unless the round's faults call for an operator.
    """
    began = asked = time.monotonic()
    job.note("expect", rule=rule, bound=bound)
    while not until(lambda: len(job.whole_releases(began)) >= 2, 0.5):
        if time.monotonic() > began + bound:
            job.note(
                "gave_up",
                statuses={name: status["full"] for name, status in job.statuses.items()},
                waiting=list(job.waiting.values()),
            )
            return False
        if not (status := job.leader()[1]):
            if follows_advice and time.monotonic() > began + 8:
                follow_advice(job)
            asked = time.monotonic()
            continue
        asks = [
            ask
            for (name, _), ask in list(job.waiting.items())
            if name in status["members"] and name in job.nodes
        ]
        wanted = {
            (ask["epoch"], ask["checkpoint"])
            for ask in asks
            if ask["worker"] not in (status["full"]["released_members"] or [])
            or (ask["epoch"], ask["checkpoint"], ask["members"])
            != (status["epoch"], status["checkpoint"], None)
        }
        is_confused = len(wanted) > 1 or any(ask["members"] not in (None, status["members"]) for ask in asks)
        if not is_confused:
            asked = time.monotonic()
        elif time.monotonic() > asked + 2.5:
            job.note(
                "realign",
                asked_at=status["asked_at"],
                epoch=status["epoch"],
                epochs=[e["epoch"] for e in status["full"]["epochs"][-12:]],
                waiting=asks,
            )
            job.start_trainers(WORKERS, job.top_epoch + 2)
            asked = time.monotonic()
    return True


def settle(job):
    job.note("heal")
    job.uncut()
    job.end_tools()
    for disk in job.disks.values():
        (disk.path / "filler").unlink(missing_ok=True)
    job.order(held=[], take_back=0, discards=job.settings["discards"])
    while job.originals:
        path, data = job.originals.popitem()
        path.write_bytes(data)
    for host in list(job.paused):
        job.pause(host, False)
    for host in job.hosts:
        job.start(host)
    if not expect(job, "progress", job.settings["bound"]):
        return False
    job.members = (until(lambda: job.leader()[1], 5) or {"members": job.members})["members"]
    # Confirm the membership, so that the checker knows it again. Bring evicted workers back.
    wanted = (
        job.members + [name for name in WORKERS if name not in job.members][: max(0, SIZE - len(job.members))]
    )
    if not job.change("add", wanted) or (job.curator and not job.curator.repeat_unconfirmed()):
        job.note("refused")
        return False
    return expect(job, "progress", job.settings["bound"]) and (not job.curator or audit(job))


def audit(job):
    """Looks for dropped samples on the disks, and asks the leader for a slice of the changed corpus."""
    # The first of the two releases since the last change may have been made before it.
    began = time.monotonic()
    if not until(lambda: max(job.first_seen.copy().values()) > began, 5) and not expect(
        job, "progress", job.settings["bound"]
    ):
        return False
    job.curator.search([job.folder(name) for name in WORKERS])
    where = [job.addresses(), *job.keys]
    if any("--manifest" not in job.nodes[master].args for master in job.masters):  # As `slice` then asks.
        where += ["--manifest", job.root / "manifest", *views.flags(job.settings)]
    reference(job, max(job.last_got.copy().values(), key=lambda got: got["t"]), *where)
    return True


def count_bytes(job):
    """Of eight calm epochs. Trainers are held at both ends, so that the link has run ahead alike."""
    marks = []
    if not expect(job, "progress", job.settings["bound"]):
        return False
    for epochs in (0, 8):
        last = job.top_epoch + epochs
        job.order(held=[])
        while job.top_epoch < last:
            if not expect(job, "progress", job.settings["bound"]):
                return False
        job.order(held=job.members[:1])
        time.sleep(1)
        marks.append((job.top_epoch, job.link_bytes(), time.monotonic()))
    (first, before, began), (last, after, _) = marks
    job.note("bytes", first=first, last=last, bytes=after - before, began=began, members=job.members)
    job.order(held=[], idle=False)
    return True


def calm_again(job):
    """Faults must leave no lasting cost, on the link or on a disk."""
    job.note("round", name="calm_again")
    job.order(idle=True)
    while job.own_spares:
        bounce(job, job.own_spares.popitem()[0])
    job.start_trainers(WORKERS, job.top_epoch + 2)
    if settle(job) and count_bytes(job):
        expect(job, "progress", job.settings["bound"])


def calm(job):
    if not count_bytes(job):
        return False
    for host in job.hosts:
        if host not in job.carriers:
            job.snapshot(host)
    shutil.copytree(job.root / f"{job.leader()[0]}.old", job.root / "reference")
    return True


def reference(job, got, *where):
    """Notes a trainer's slice as `reshuffle slice` derives it."""
    flags = ["--epoch", got["epoch"], "--worker", got["worker"], "--members", ",".join(got["members"])]
    if got["checkpoint"]:
        flags += ["--from-step" if job.settings["readers"] else "--checkpoint", got["checkpoint"]]
    job.note(
        "reference",
        **{field: got[field] for field in ["epoch", "checkpoint", "members", "lease"]},
        name=got["worker"],
        keys=[*map(json.loads, sh("reshuffle", "slice", *where, *flags).split())],
    )


def references(job):
    """Some of the slices, from the record as it was before any fault or change of the corpus."""
    changed_at = job.curator.began if job.curator else time.monotonic()
    slices = sorted(job.positions, key=str) if (job.root / "reference").exists() else []
    gots = [got for it in slices if (got := job.first_got.get(it)) and got["t"] < changed_at]
    for host in job.masters * bool(job.curator):  # Or `slice` would ask them for the changes.
        job.kill(host)
    # Or it would read them here.
    for path in [it for stem in ["change-", "made-", "take"] for it in job.root.glob(f"manifest.{stem}*")]:
        path.rename(path.with_name(f"later.{path.name}"))
    for got in job.rng.sample(gots, min(40, len(gots))):
        reference(job, got, job.root / "reference")
