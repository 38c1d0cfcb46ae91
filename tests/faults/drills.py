"""Drills: one fault each, on a job of its own, at the moment when a broken promise would show.

Random faults cannot show these. The job recovers by itself, so a node that acknowledges too early or resends
too much only costs time, and nobody can say what random faults should cost. A drill prevents the recovery, or
counts its bytes. Drills only act and record. The checker judges.
"""

import contextlib
import errno
import operator
import shutil
import signal
import threading
import time
from functools import partial

from cluster import PATIENCE_S, in_parallel, wait_until, write_corpus
from faults.checker import Checker, list_corpus, read_lines
from faults.job import recorded_job
from faults.link_counters import COUNTERS
from faults.tap import Tap
from faults.trainer import Record, Trainer

WORKERS, SAMPLES, SAMPLE_BYTES, SPARE = 8, 499, 16_000, 2
# A disk on which the next epoch arrives before anyone asks for it, after which the link is idle.
PREFETCH_DISK_SLICES = 5

DRILLS = {}
"""{name: a function of the run's arguments and a folder, which returns a checker}"""


def drill(prefetch=True, standby=False, rate="120Mbit", loss=0, senders=1):
    """Adds a function to `DRILLS`, to run on a job with these settings."""

    def register(function):
        def run(args, folder):
            corpus = folder / "corpus"
            corpus_bytes = sum(map(len, write_corpus(corpus, SAMPLES, SAMPLE_BYTES).values()))
            disk = PREFETCH_DISK_SLICES * corpus_bytes // WORKERS if prefetch else None
            flags = ["--seed", args.seed, "--rate", rate, "--loss", loss, "--senders", senders]
            flags += ["--mtu", args.mtu] * (args.transport == "multicast")
            settings = {"scheme": args.scheme, "spare": SPARE, "disk": disk, "transport": args.transport}
            settings["readers"] = args.readers
            with (
                recorded_job(folder, corpus, WORKERS, flags, standby or args.standby, **settings) as job,
                contextlib.ExitStack() as taps,
            ):
                function(Drill(job, taps, args.patience_s, args.transport))
            return Checker(read_lines(job.records.iterdir()), list_corpus(corpus))

        DRILLS[function.__name__] = run
        return function

    return register


class Drill:
    """Trainers that ask when they are told to, and a count of the link's bytes from outside the job."""

    def __init__(self, job, taps, patience_s, transport):
        self.job, self.cluster, self.patience_s, self._taps = job, job.cluster, patience_s, taps
        self.workers, self.masters = self.cluster.workers, self.cluster.named("master")
        record = Record(job.records / "trainers.jsonl")
        self.trainers = {name: Trainer(self.cluster.socket(name), record) for name in self.workers}
        self.link_bytes = COUNTERS[transport](self)

    def tap(self, *arguments, **options):
        return self._taps.enter_context(contextlib.closing(Tap(*arguments, **options)))

    def restart_with(self, node, *flags):
        argv = self.cluster.nodes[node]["argv"]
        for flag, value in zip(flags[::2], flags[1::2], strict=True):
            at = argv.index(flag) if flag in argv else len(argv)
            argv[at : at + 2] = flag, value
        self.cluster.kill(node)
        self.job.restart(node)

    def ask(self, epoch, workers=None):
        in_parallel(lambda name: self.trainers[name].ask_without_waiting(epoch), workers or self.workers)

    def try_to_train(self, epoch, timeout):
        """Returns whether all have read their slices."""
        return all(in_parallel(lambda it: it.try_to_train(epoch, timeout=timeout), self.trainers.values()))

    def train(self, *epochs):
        for epoch in epochs:
            assert self.try_to_train(epoch, PATIENCE_S), f"epoch {epoch} did not come"

    def await_idle(self):
        """Returns the link's bytes so far, once every worker is ready and the stream is over."""
        self.job.await_status(
            lambda status: all_are_ready(status) and status["next"]["sent"] == 1, "all is sent"
        )
        return self.link_bytes()

    def replace_master(self):
        etcd = self.job.etcd
        leader = wait_until(lambda: etcd.value("/leader"), "a master has the lead") if etcd else "m0"
        self.cluster.kill(leader)
        self.job.restart(leader)

    @contextlib.contextmanager
    def recovery(self, name, before=None, wiped=0):
        """Records the link's bytes from idle, over the block, until it is idle again."""
        before = self.await_idle() if before is None else before
        yield
        self.job.record.write("recovery", name=name, wiped=wiped, link_bytes=self.await_idle() - before)

    def cut_all_power_when(self, condition, what, trigger, failing_syncs=0):
        """Calls `trigger`, and cuts every node's power as soon as a status meets the condition.

        Disks are as slow as can be: a sync ends only once a later status shows the condition unmet. The first
        `failing_syncs` of each worker fail, and lose what they were to save.
        """
        is_met, is_cut = threading.Event(), threading.Event()

        def note_condition(status):
            if status and condition(status):
                is_met.set()
            return is_met.is_set()

        def during_sync(errors):
            time.sleep(0.05)  # for a message that was sent as the sync began to reach the master
            if note_condition(self.job.live_status()):
                is_cut.wait(PATIENCE_S)
            return next(errors, 0)

        with contextlib.ExitStack() as stack:
            for worker in self.workers:
                errors = iter([errno.EIO] * failing_syncs)
                stack.enter_context(self.job.intercepting_syncs([worker], partial(during_sync, errors)))
            trigger()
            self.job.await_status(note_condition, what)
            self.job.cut_power(list(self.cluster.nodes))
            is_cut.set()


def all_are_ready(status):
    return sum(worker["ready"] for worker in status["workers"]) == WORKERS


def by_worker(status, field):
    return {worker["name"]: worker[field] for worker in status["workers"]}


@drill(prefetch=False, loss=0.02)
def blackout_at_a_release(drill):
    """The master must know of the release with no worker there, and workers have slices with no sender."""
    job, cluster = drill.job, drill.cluster
    for epoch, failing_syncs in [(0, 0), (2, 0), (4, 3)]:
        drill.cut_all_power_when(
            lambda status, epoch=epoch: status["epoch"] == epoch,
            f"epoch {epoch} is released",
            partial(drill.ask, epoch),
            failing_syncs,
        )
        began = time.time()
        job.restart(*drill.masters)
        job.await_status(bool, "a master answers")
        job.restart(*cluster.named("relay"), *drill.workers)
        is_whole = drill.try_to_train(epoch, drill.patience_s)
        job.record.write("no senders", began=began)
        if not is_whole:
            return
        cluster.restart("s0")
        drill.train(epoch + 1)


@drill()
def blackout_at_an_acknowledgement(drill):
    """Slices and side information that were acknowledged do not cross the link again."""
    drill.train(0, 1)
    drill.await_idle()
    drill.cut_all_power_when(
        lambda status: status["epoch"] == 2 and all_are_ready(status),
        "all have acknowledged epoch 3",
        lambda: drill.ask(2),
    )
    with drill.recovery("a blackout", before=drill.link_bytes()):
        drill.job.restart(*drill.cluster.nodes)
    drill.train(2, 3, 4)


@drill()
def blackout_during_a_jump(drill):
    """What came for a jump is kept while no trainer is back to ask, and they may then ask for another."""
    job = drill.job
    for jump, loses_record, then in [(7, False, 7), (40, False, 40), (90, True, 41)]:
        # Leave out the last worker, so that the epoch is not released.
        drill.ask(jump, drill.workers[:-1])
        job.await_status(lambda status, jump=jump: status["next"]["epoch"] == jump, "the link turns")
        with drill.recovery(f"a blackout on the way to epoch {jump}"):
            job.cut_power(list(drill.cluster.nodes))
            if loses_record:
                job.record.write("record lost")
                for master in drill.masters:
                    (job.folder(master) / "job.json").unlink(missing_ok=True)
            job.restart(*drill.cluster.nodes)
        drill.train(then)


@drill(rate="30Mbit")
def new_masters(drill):
    """Replaces the master during a stream, and after one. Neither new one resends what was acknowledged."""
    # Leave out the last worker, so that the epoch is not released and the next does not start.
    asking = threading.Thread(target=drill.ask, args=[0, drill.workers[:-1]])
    asking.start()
    drill.job.await_status(lambda status: status["next"]["sent"] >= 0.4, "the stream is under way")
    drill.replace_master()
    asking.join()
    drill.job.record.write("fill", replaced_masters=1, link_bytes=drill.await_idle())
    drill.train(0, 1)
    with drill.recovery("a change of master"):
        drill.replace_master()
    drill.train(2)


@drill(rate="30Mbit", senders=6)
def new_master_of_many_senders(drill):
    """Each sender has bursts on their way when the master dies. The limit is the same as for one sender."""
    asking = threading.Thread(target=drill.ask, args=[0, drill.workers[:-1]])
    asking.start()
    drill.job.await_status(lambda status: status["next"]["sent"] >= 0.2, "the stream is under way")
    drill.replace_master()
    asking.join()
    drill.job.record.write("fill", replaced_masters=1, link_bytes=drill.await_idle())
    drill.train(0)


@drill()
def wipe_at_the_barrier(drill):
    """A worker that had asked and was ready loses its disk. The others then ask, and must wait for it."""
    job, (victim, *others) = drill.job, drill.workers
    drill.train(0, 1)
    with drill.recovery("a wipe", wiped=1):
        drill.ask(2, [victim])
        job.await_status(lambda status: by_worker(status, "asking")[victim] == 2, f"{victim} has asked")
        drill.cluster.kill(victim)
        shutil.rmtree(job.folder(victim))
        job.await_status(
            lambda status: by_worker(status, "presence")[victim] == "absent", f"{victim} is missed"
        )
        began = time.time()
        job.live_status()
        drill.ask(2, others)
        job.await_status(
            lambda status: (
                status["epoch"] == 2 or all(by_worker(status, "asking")[name] == 2 for name in others)
            ),
            "the others have asked",
        )
        job.live_status()
        job.record.write("empty", began=began, worker=victim)
        job.restart(victim)
    drill.train(2, 3)


@drill(prefetch=False)
def trainers_go_back(drill):
    """All resume from a checkpoint after the next epoch has taken their room; then with new workers too."""
    job, trainers, start = drill.job, drill.trainers.values(), SAMPLES // WORKERS * 15 // 16

    def records():
        return [(job.folder(name) / "reshuffle.header").read_bytes() for name in drill.workers]

    for epoch, restarted in enumerate([[], drill.workers]):
        drill.train(epoch)
        job.await_status(lambda status: all(by_worker(status, "slice_samples").values()), "all plan the next")
        unsaved = records()
        for trainer in trainers:
            trainer.discard_slice()
        before = drill.await_idle()
        wait_until(lambda old=unsaved: all(map(operator.ne, records(), old)), "the discards are saved")
        for name in restarted:
            drill.cluster.kill(name)
        job.restart(*restarted)
        in_parallel(lambda trainer, epoch=epoch: trainer.go_back(epoch, start, PATIENCE_S), trainers)
        job.record.write("going back", epoch=epoch, link_bytes=drill.await_idle() - before)
    drill.train(2)


@drill(standby=True)
def an_old_master_is_heard_again(drill):
    """The leader is paused past its lease, and wakes. Its lease silences it, which leaves the terms untried.

    So what it once sent is replayed, as if by a master whose clock had stood still: to a worker that has
    run all along, and to one that has since lost power.
    """
    job, cluster, victims = drill.job, drill.cluster, drill.workers[:2]
    addresses = [cluster.nodes[name]["address"].split(":") for name in drill.masters]
    taps = {}
    for victim in victims:
        taps[victim] = [drill.tap(("127.0.0.1", 0), address, recording=True) for address in addresses]
        drill.restart_with(victim, "--master", ",".join(tap.address for tap in taps[victim]))
    drill.train(0, 1)
    old = job.etcd.value("/leader")
    cluster.signal(old, signal.SIGSTOP)
    recordings = {
        victim: bytes(max((recording for tap in taps[victim] for recording in tap.recordings), key=len))
        for victim in taps
    }
    drill.train(2, 3)
    cluster.signal(old, signal.SIGCONT)
    drill.train(4)

    for victim in victims:
        for tap in taps[victim]:
            tap.replay(recordings[victim])
    job.cut_power(victims[1:])
    job.restart(*victims[1:])
    drill.replace_master()
    for victim in victims:
        wait_until(lambda victim=victim: any(tap.replays_ended for tap in taps[victim]), f"{victim} hangs up")
        drill.trainers[victim].record_last_epoch()
        for tap in taps[victim]:
            tap.replay(None)
    drill.train(5)


@drill(prefetch=False, rate="4Mbit", loss=0.02, senders=2)
def faults_in_an_early_start(drill):
    """What was read outlasts a power cut. Then a sender, a disk and the master are lost, and reads go on."""
    job, cluster, victim = drill.job, drill.cluster, drill.workers[0]
    for trainer in drill.trainers.values():
        trainer.early_start = True

    def await_held(samples):
        job.await_status(lambda it: min(by_worker(it, "held_samples").values()) >= samples, "samples arrive")

    training = threading.Thread(target=drill.try_to_train, args=[0, PATIENCE_S], daemon=True)
    training.start()
    await_held(4)
    began = time.time()
    job.cut_power(list(cluster.nodes))
    job.restart(*(name for name in cluster.nodes if name not in cluster.named("sender")))
    status = job.await_status(lambda it: all(by_worker(it, "slice_samples").values()), "workers report")
    for worker, samples in by_worker(status, "held_samples").items():
        job.record.write("kept", began=began, worker=worker, samples=samples)
    job.restart(*cluster.named("sender"))
    await_held(8)
    drill.replace_master()
    await_held(12)
    cluster.kill("s1")
    cluster.kill(victim)
    shutil.rmtree(job.folder(victim))
    # Let the stream go on without it, past what its trainer waits for.
    job.await_status(lambda it: by_worker(it, "held_samples")[drill.workers[1]] >= 18, "the others go on")
    job.restart(victim)
    await_held(1)
    job.record.write("paced")
    training.join(PATIENCE_S)
    assert not training.is_alive(), "a read never ended"
    drill.train(1)


@drill()
def no_fault(drill):
    """What an epoch costs, and whether `status` tells the truth about it."""
    drill.ask(0, drill.workers[:-1])
    counts = [drill.await_idle()]
    drill.job.record.write("fill", replaced_masters=0, link_bytes=counts[0])
    for epoch in range(6):
        drill.train(epoch)
        counts.append(drill.await_idle())
    released = drill.job.await_status(bool, "a master answers")["epochs"]
    assert len(released) <= 6, "an epoch was released that nobody asked for"
    for figures in released[1:]:
        epoch, reported = figures["epoch"], figures["link_bytes"]
        drill.job.record.write(
            "step", epoch=epoch, link_bytes=counts[epoch] - counts[epoch - 1], status_bytes=reported
        )
