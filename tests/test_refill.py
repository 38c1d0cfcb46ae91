"""Under `peers`, what a lost machine held comes from the other workers. Bytes are judged, and no speed."""

import signal

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, wait_until, write_corpus
from open_bugs import bug_shows

WORKERS, SLICE_SAMPLES = 6, 200
READERS = pytest.mark.parametrize("readers", [None, 5 * WORKERS])


class Job:
    """A job whose trainers are halfway through an epoch, and have discarded what they have read."""

    def __init__(self, up, tmp_path, readers=None, epoch=1):
        self.corpus = write_corpus(tmp_path / "samples", WORKERS * SLICE_SAMPLES, 10_000)
        flags = ["--transport", "peers", *(["--readers", readers] if readers else [])]
        self.cluster = up(WORKERS, *flags, corpus=tmp_path / "samples")
        for earlier in range(epoch):
            self.cluster.epoch(earlier)
        self.epoch, self.parts = epoch, self.cluster.epoch(epoch)
        self.trained = self.train(self.parts, 0, SLICE_SAMPLES // 2)
        wait_until(
            lambda: all(self.cluster.worker_status(name).get("ready") for name in self.cluster.workers),
            "the next slices are whole",
        )

    def train(self, parts, start=0, stop=None):
        keys = []
        for part in parts.values():
            for position in range(start, stop or len(part)):
                assert part[position] == self.corpus[part.keys[position]]
                keys.append(part.keys[position])
                part.discard(position)
        return keys

    def slices_from_senders(self, members=None):
        """Ends two more epochs, and returns what senders have sent beyond the first pass."""
        for epoch in [self.epoch + 1, self.epoch + 2]:
            assert_whole(self.cluster.epoch(epoch, members), self.corpus)
        sent = sum(it["payload_bytes"] for it in self.cluster.status()["epochs"][1:])
        return sent * WORKERS / sum(map(len, self.corpus.values()))


@READERS
@pytest.mark.parametrize("early_start", [False, True])
def test_a_replacement_in_mid_epoch_is_refilled_by_its_peers(up, tmp_path, readers, early_start):
    job = Job(up, tmp_path, readers)
    job.cluster.wipe("w2")
    first = SLICE_SAMPLES // 2
    parts = job.cluster.epoch(1, early_start=early_start, first_position=first * early_start)
    assert sorted(job.trained + job.train(parts, first)) == sorted(job.corpus)
    assert job.slices_from_senders() < 0.1


def test_a_small_job_that_loses_a_machine_in_its_first_epoch_takes_a_tenth_of_a_slice(up, tmp_path):
    job = Job(up, tmp_path, epoch=0)
    job.cluster.wipe("w2")
    assert_whole(job.cluster.epoch(0), job.corpus)
    slices = job.slices_from_senders()
    with bug_shows():
        assert slices < 0.1


def test_a_replacement_is_refilled_by_peers_that_have_restarted_too(up, tmp_path):
    job = Job(up, tmp_path)
    for name in job.cluster.workers:
        job.cluster.kill(name)
        job.cluster.restart(name)
    wait_until(
        lambda: all(job.cluster.worker_status(name).get("ready") for name in job.cluster.workers),
        "the workers are back",
    )
    job.cluster.wipe("w2")
    assert_whole(job.cluster.epoch(1), job.corpus)
    assert job.slices_from_senders() < 0.1


@READERS
@pytest.mark.parametrize("early_start", [False, True])
def test_a_job_that_shrinks_takes_the_lost_machines_samples_from_peers(up, tmp_path, readers, early_start):
    job = Job(up, tmp_path, readers)
    part, others = job.parts["w0"], [name for name in job.cluster.workers if name != "w2"]
    if readers:
        where = {"from_step": SLICE_SAMPLES // 2 * WORKERS // readers}
    else:
        where = {"checkpoint": reshuffle.checkpoint(part.members, SLICE_SAMPLES // 2, job=part.job, epoch=1)}
    job.cluster.kill("w2")
    job.cluster.command("members", "remove", "w2")
    rest = job.cluster.epoch(1, others, members=others, early_start=early_start, **where)
    assert sorted(job.trained + job.train(rest)) == sorted(job.corpus)
    assert job.slices_from_senders(others) < 0.1


def test_a_refill_passes_a_paused_holder_over(up, tmp_path):
    job = Job(up, tmp_path)
    keys = list(job.parts["w2"].keys)
    job.cluster.wipe("w2")
    worker = job.cluster.connect("w2")
    part = worker.epoch(1, PATIENCE_S, early_start=True, first_position=SLICE_SAMPLES - 1)
    job.cluster.signal("w4", signal.SIGSTOP)
    assert job.train({"w2": part}) == keys
    job.cluster.signal("w4", signal.SIGCONT)
    assert job.slices_from_senders() < 0.25
