"""One local rank. Trains epoch after epoch, and prints each request before it is made, and each answer.

Its one argument is JSON: see `Job.start_trainers`. A request is {epoch, checkpoint, members, early}.
"""

import contextlib
import ctypes
import hashlib
import inspect
import json
import os
import pickle
import random
import signal
import sys
import time
from pathlib import Path

from pauses import was_paused

import reshuffle

PR_SET_PDEATHSIG = 1
SAMPLE_DROPPED = getattr(reshuffle, "SampleDropped", ())  # 0.1.0 and 0.2.0 run this program too
NAMES_EPOCHS = "epoch" in inspect.signature(reshuffle.checkpoint).parameters

me = json.loads(sys.argv[1])
rng, last_request = random.Random(me["seed"]), None
worker = reshuffle.connect(me["socket"], local_rank=me["rank"], local_ranks=me["ranks"], timeout=None)


def say(kind, **fields):
    print(
        json.dumps(
            {"kind": kind, "t": time.monotonic(), "worker": me["worker"], "rank": me["rank"], **fields}
        ),
        flush=True,
    )


def failed(during, error, **fields):
    say("error", during=during, error=type(error).__name__, text=str(error)[:300], **fields)


@contextlib.contextmanager
def timed(call, timeout):
    """Records a call that has outlasted its timeout by over a second, unless this process was paused."""
    was_paused()
    began = time.monotonic()
    try:
        yield
    finally:
        if (took := time.monotonic() - began) > timeout + 1 and not was_paused():
            say("overran", call=call, timeout=timeout, took=took)


def bare(checkpoint):
    """The record names a checkpoint as `reshuffle status` does, with no job or epoch."""
    return checkpoint and checkpoint.partition("@")[0]


def as_saved(request):
    """The text that `reshuffle.checkpoint` gives with job= and epoch=, in versions that take both."""
    if request["checkpoint"] and NAMES_EPOCHS:
        return f"{request['checkpoint']}@{me['job_id']}@{request['epoch']}"
    return request["checkpoint"]


def orders():
    return json.loads(Path(me["orders"]).read_text())


def plain(epoch):
    return {"epoch": epoch, "checkpoint": None, "members": None, "early": me["request"]["early"]}


def ask(request, timeout):
    """The slice, or the error's name."""
    global last_request
    if request != last_request:
        say("ask", **request)
    last_request = request
    try:
        with timed("epoch", timeout):
            part = worker.epoch(
                request["epoch"],
                timeout,
                checkpoint=as_saved(request),
                members=request["members"],
                early_start=request["early"],
                progress=False,
            )
    except Exception as error:
        if not isinstance(error, reshuffle.Timeout):
            failed("ask", error)
            time.sleep(0.3)
        return type(error).__name__
    me["job_id"] = getattr(part, "job", None)
    say(
        "got",
        epoch=part.epoch,
        checkpoint=bare(part.checkpoint),
        job_id=me["job_id"],
        members=part.members,
        lease=part.lease,
        length=len(part),
        asked=request,
    )
    last_request = None
    return part


def obtain(request, insists, follows, finished):
    """Waits for a slice. One that is new to the job, or has restarted alone, follows `worker.job()`, as the
    guide says.
    """
    began = time.monotonic()
    while isinstance(part := ask(request, 0.4), str):
        try:
            with timed("job", 0.4):
                job = worker.job(0.4)
        except reshuffle.Error:
            continue
        if (
            not job
            or job.epoch is None
            or (insists and (me["worker"] in job.members or time.monotonic() < began + 2))
        ):
            continue
        insists, follows = False, follows or not job.has_slice
        if follows:
            request = plain(job.epoch + (not job.has_slice or job.epoch == finished))
    return part


def say_read(part, seen):
    steps = [part.steps[position] for position, *_ in seen if me["has_readers"]]
    say("read", lease=part.lease, seen=seen, steps=steps)


def read(part, positions, pause=0.0, discards=False):
    """False if a read raised."""
    seen = []
    try:
        for position in positions:
            key = None
            try:
                key = part.keys[position]
                seen.append([position, key, hashlib.sha256(part[position]).hexdigest()[:12]])
            except SAMPLE_DROPPED:
                say("passed_over", lease=part.lease, position=position, key=key)
            if discards:
                part.discard(position)
            if len(seen) > len(part) // 6:
                say_read(part, seen)
                seen.clear()
                time.sleep(pause)
        return True
    except Exception as error:
        failed("read", error, lease=part.lease)
        return False
    finally:
        say_read(part, seen)


def read_again(part):
    return read(part, rng.sample(range(len(part)), min(3, len(part))))


def ask_and_read_again(part):
    """A trainer that runs on asks for the slice that it is reading."""
    again = ask(plain(part.epoch) | {"checkpoint": bare(part.checkpoint)}, 5)
    if not isinstance(again, str) and read(again, range(len(again))):
        say("done", lease=again.lease)


def read_in_a_loader(part):
    """As a DataLoader's process does, which inherits the slice or unpickles it."""
    parent, unpickles = os.getpid(), rng.random() < 0.5
    if child := os.fork():
        if (code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) not in (0, 1):
            say("exit", node=f"a loader of {me['worker']}", code=code, text="")
        return code == 0
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    try:
        is_fine = os.getppid() == parent and read_again(
            pickle.loads(pickle.dumps(part)) if unpickles else part
        )
    except Exception as error:
        is_fine = isinstance(error, reshuffle.Unreachable)
        failed("reopen" if is_fine else "read", error, lease=part.lease)
    os._exit(not is_fine)


def validate():
    try:
        with timed("validation", 0.4):
            part = worker.validation(0.4)
        say(
            "validation",
            members=part.members,
            seen=[[i, part.keys[i], hashlib.sha256(part[i]).hexdigest()[:12]] for i in range(len(part))],
        )
    except Exception as error:
        failed("validation", error)


def train(part, start):
    # Local ranks all read the whole slice, so what one discards may cross the link again for another.
    discards = orders()["discards"] and (me["ranks"] == 1 or not orders()["idle"])
    positions = range(int(start * len(part)), len(part))
    if me["has_rounds"]:  # These go on only as samples are discarded, so the ranks divide the slice.
        positions, discards = [it for it in positions if it % me["ranks"] == me["rank"]], True
    is_fine = read(part, positions, rng.uniform(0, 0.04), discards)
    if is_fine:
        say("done", lease=part.lease)
    if is_fine and not orders()["idle"] and rng.random() < 0.2:
        is_fine = read_in_a_loader(part)
    if me["validates"] and rng.random() < 0.15:
        validate()
    # A trainer that is held is one whose epoch takes long: it goes on reading, unless bytes are being
    # counted.
    while is_fine and me["worker"] in orders()["held"]:
        is_fine = (orders()["idle"] or read_again(part)) and not time.sleep(0.05)
        if me["worker"] in orders()["ask_again"]:
            ask_and_read_again(part)
    return is_fine


request, insists, follows, start, old = me["request"], me["insists"], not me["insists"], me["start"], None
while os.getppid() == me["parent"]:
    part = obtain(request, insists, follows, old.epoch if old is not None else None)
    if old is not None and len(old) and old.lease != part.lease and rng.random() < 0.3:
        try:
            old[0]
            say("old_read", lease=old.lease)
        except Exception as error:
            failed("old_read", error, lease=old.lease)
    is_fine = train(part, start)
    request = plain(part.epoch + 1)
    insists = False
    follows = False
    start = 0
    old = part
    # As a trainer that restarts into its epoch does, but within milliseconds of the vote.
    if (
        is_fine
        and rng.random() < orders()["take_back"]
        and isinstance(ask(request, rng.uniform(0.001, 0.1)), str)
    ):
        again = ask(plain(part.epoch) | {"checkpoint": bare(part.checkpoint)}, 0.2)
        if not isinstance(again, str) and read_again(again):
            time.sleep(rng.uniform(0, 0.1))
            read_again(again)
