"""No wait for another rank outlasts its machine. The tests list losses beside the socket, as `run` does."""

import json
import re
import subprocess
import threading
import time
from functools import partial
from itertools import islice
from pathlib import Path

import pytest
import torch.distributed as dist

import reshuffle
from cluster import run_group, wait_until, write_corpus
from reshuffle.torch import Dataset, MachineLost, Stream, ValidationDataset, _losses, _store, _waits
from test_replicas import key_of, sockets_of


def list_as_lost(socket, worker):
    Path(f"{socket}.new").write_text(json.dumps({"ended": [[worker, 0]], "silent": {}}))
    Path(f"{socket}.new").replace(f"{socket}.losses")


def new_dataset(socket):
    return Dataset(socket, tail="pad", transform=key_of, elastic=True, timeout=20)


def for_a_first_batch(socket):
    return partial(next, iter(Stream(new_dataset(socket))))


def for_a_meeting(socket):
    list(islice(batches := iter(Stream(new_dataset(socket), laggards="skip")), 3))
    return partial(list, islice(batches, 10))


def for_an_epoch(socket):
    return partial(Dataset(socket, tail="pad", timeout=20).set_epoch, 5)


def for_a_replicas_batch(socket):
    new_dataset(socket)
    return partial(_store.collect, "a batch")


def wait_in_each_way(folder, rank, socket):
    """Rank 1 comes to none of these waits."""
    for prepare in for_a_first_batch, for_a_meeting, for_an_epoch, for_a_replicas_batch:
        wait = prepare(socket)
        dist.barrier()
        if not rank:
            list_as_lost(socket, "w1")
            with pytest.raises(MachineLost, match="w1 has left"):
                wait()
            began = time.monotonic()
            assert not _waits.wait_until(lambda: False, 20)
            assert time.monotonic() < began + 15
            Path(f"{socket}.losses").unlink()
        dist.barrier()
        dist.destroy_process_group()
        dist.init_process_group("gloo", f"file://{folder}/{prepare.__name__}", rank=rank, world_size=2)


def test_each_wait_ends_once_a_machine_of_the_group_is_lost(up, tmp_path):
    run_group(tmp_path, partial(wait_in_each_way, tmp_path), sockets_of(up(2)))


def validate_without_w2(remove, rank, socket):
    _losses.MISMATCH_GRACE_S, _elastic = 1, new_dataset(socket)
    split = ValidationDataset(socket, timeout=30)
    if not rank:
        if remove:
            threading.Timer(3, subprocess.check_call, [remove]).start()
        else:
            list_as_lost(socket, "w1")
        with pytest.raises(reshuffle.MembershipMismatch if remove else MachineLost, match="w1"):
            len(split)


@pytest.mark.parametrize("is_removed", [False, True])
def test_validation_stops_waiting_for_members_of_which_one_is_lost_too(up, tmp_path, is_removed):
    for name in "train", "val":
        write_corpus(tmp_path / "both" / name, 24, 200)
    job = up(3, "--validation", "val", "--evict-after", "never", corpus=tmp_path / "both")
    job.epoch(0)
    remove = ["reshuffle", "members", job.run, "remove", "w1"] * is_removed
    run_group(tmp_path, partial(validate_without_w2, remove), sockets_of(job)[:2])


def leave_a_stream_waiting(folder, rank, socket):
    stream = Stream(dataset := new_dataset(socket))
    dataset._timeout = 1
    with pytest.raises(reshuffle.Timeout, match="epoch 0, which waits for"):
        next(iter(stream))
    dist.barrier()
    dist.destroy_process_group()
    wait_until(lambda: not stream._epochs._thread.is_alive(), "it has hung up")
    dist.init_process_group("gloo", f"file://{folder}/again", rank=rank, world_size=2)  # for the rig's end


def test_an_old_stream_stops_asking_for_its_members_once_its_group_is_destroyed(up, tmp_path):
    job = up(3, "--evict-after", "never")
    run_group(tmp_path, partial(leave_a_stream_waiting, tmp_path), sockets_of(job)[:2])


def test_the_package_has_one_polling_loop():
    """The other pauses are those of threads that only listen, and that nobody waits for."""
    package = Path(reshuffle.__file__).parent
    sources = [it for folder in package.iterdir() for it in folder.rglob("*.py")]
    pause = re.compile(r"\bsleep\b|\.wait(_for)?\(|acquire\(timeout")
    found = {it.name for it in sources if pause.search(it.read_text())}
    assert found == {"_waits.py", "_listener.py", "_newcomers.py", "epochs.py"}
