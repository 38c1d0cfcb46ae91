"""The dataset's default of discarding: the next epoch arrives during training, and reading again works."""

import random
import re
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import pytest
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from cluster import PATIENCE_S, in_parallel, wait_until, write_corpus
from reshuffle.torch import Dataset

WORKERS, SLICE_SAMPLES, BATCH = 12, 192, 4


@pytest.fixture(scope="module")
def corpus_folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("overlap")
    return folder, write_corpus(folder, WORKERS * SLICE_SAMPLES, 4000)


class Job:
    """Workers with the default disk, which has room for the next epoch only as trainers read this one."""

    def __init__(self, cluster, corpus, ranks=1, **options):
        self.cluster, self.corpus, self._ranks = cluster, corpus, ranks
        self.corpus_bytes = sum(map(len, corpus.values()))
        self._options = {"tail": "drop", "timeout": PATIENCE_S, **options}

    def begin(self, epoch, state=None):
        """New datasets, as after a restart of every trainer."""

        def begin(place):
            dataset = Dataset(self.cluster.socket(place[0]), local=(place[1], self._ranks), **self._options)
            dataset.load_state_dict(state or {})
            dataset.set_epoch(epoch)
            return dataset

        return in_parallel(begin, [(it, rank) for it in self.cluster.workers for rank in range(self._ranks)])

    def check(self, items):
        """Returns their keys."""
        items = list(items)
        assert all(sample == self.corpus[key] for key, sample in items)
        return [key for key, _ in items]

    def await_sent(self, share):
        wait_until(lambda: self.cluster.status()["next"]["sent"] >= share, "the next epoch is well under way")

    def await_ready(self):
        """Returns the status, once every worker holds its next slice."""

        def status_if_ready():
            status = self.cluster.status()
            return all(worker["ready"] for worker in status["workers"]) and status

        return wait_until(status_if_ready, "the next epoch is there")


@pytest.fixture
def job(up, corpus_folder):
    folder, corpus = corpus_folder
    return lambda *flags, **options: Job(up(WORKERS, *flags, corpus=folder), corpus, **options)


class Streamed(IterableDataset):
    def __init__(self, dataset):
        self.dataset = dataset

    def __iter__(self):
        process = get_worker_info()
        return (self.dataset[index] for index in range(process.id, len(self.dataset), process.num_workers))


@pytest.mark.parametrize(("transport", "wrap"), [("relay", lambda it: it), ("multicast", Streamed)])
def test_the_next_epoch_arrives_before_stock_loaders_ask_for_it(job, transport, wrap):
    job = job("--transport", transport, ranks=2)
    datasets = job.begin(0)
    loaders = [DataLoader(wrap(dataset), BATCH, num_workers=2, collate_fn=list) for dataset in datasets]
    keys = job.check(item for loader in loaders for batch in loader for item in batch)
    assert sorted(keys) == sorted(job.corpus)
    job.await_sent(1)


@pytest.mark.parametrize("spare", [2, 0.5])
def test_under_peers_a_discarded_sample_waits_for_its_next_owner(job, spare):
    """The trainers read one after another, so with little spare most next owners have no room at first."""
    job = job("--transport", "peers", "--spare", spare)
    datasets = job.begin(0)
    assert sorted(key for dataset in datasets for key in job.check(dataset)) == sorted(job.corpus)
    job.await_ready()
    assert sorted(key for dataset in job.begin(1) for key in job.check(dataset)) == sorted(job.corpus)
    assert job.cluster.status()["epochs"][-1]["payload_bytes"] == 0


def test_a_restart_from_a_recent_checkpoint_needs_no_sender(job):
    job = job()
    datasets, half, back = job.begin(0), SLICE_SAMPLES // 2, SLICE_SAMPLES // 64
    for dataset in datasets:
        job.check(dataset[index] for index in range(half))
    job.await_sent(0.2)
    job.cluster.kill("s0")
    resumed = job.begin(0, datasets[0].state_dict(half - back))
    for dataset in resumed:
        assert job.check(dataset[index] for index in range(back)) == dataset.part.keys[half - back : half]


def test_going_back_fetches_only_what_is_read_again_and_spares_the_next_epoch(job):
    job = job()
    datasets, start = job.begin(0), SLICE_SAMPLES * 3 // 4
    for dataset in datasets:
        job.check(dataset)
    job.await_sent(1)
    for dataset in job.begin(0, datasets[0].state_dict(start)):
        assert job.check(dataset) == dataset.part.keys[start:]
    assert sorted(key for dataset in job.begin(1) for key in job.check(dataset)) == sorted(job.corpus)
    assert 0.05 < job.cluster.status()["epochs"][-1]["fetch_bytes"] / job.corpus_bytes < 0.25


def test_a_sample_and_a_whole_epoch_may_be_read_twice(job):
    job = job()
    datasets = job.begin(0)
    orders = [job.check(dataset) for dataset in datasets]
    job.await_sent(1)
    assert [job.check([dataset[0], dataset[0]]) for dataset in datasets] == [2 * it[:1] for it in orders]
    for dataset, order in zip(datasets, orders, strict=True):
        dataset.set_epoch(0)
        assert job.check(dataset) == order
    assert sorted(key for dataset in job.begin(1) for key in job.check(dataset)) == sorted(job.corpus)


def test_a_worker_stops_discarding_for_trainers_that_read_at_random(job):
    """As mixup does. Otherwise most of the second reads would each wait for the link."""
    job, rng = job("--scheme", "uncoded", "--spare", 0, check_reads=False), random.Random(0)
    datasets = job.begin(0)
    for dataset in datasets:
        job.check(dataset)
    before = job.await_ready()["next"]["link_bytes"]
    job.check(datasets[0][rng.randrange(SLICE_SAMPLES)] for _ in range(10 * SLICE_SAMPLES))
    assert (job.cluster.run / "logs/w0.log").read_text().count("pass Dataset(discard=False)") == 1
    assert job.cluster.status()["next"]["link_bytes"] - before < 3 * job.corpus_bytes / WORKERS


def test_status_the_metrics_and_the_report_show_how_long_trainers_waited(job, tmp_path):
    job = job()
    cluster, datasets = job.cluster, job.begin(0)
    for dataset in datasets:
        job.check(dataset)
    job.await_ready()
    cluster.kill("s0")

    def train(name):
        if name == "w0":
            job.check(zip(datasets[0].part.keys, datasets[0].part, strict=True))
        cluster.connect(name).epoch(1, PATIENCE_S)

    with ThreadPoolExecutor(1) as thread:
        training = thread.submit(in_parallel, train, cluster.workers)
        wait_until(lambda: cluster.worker_status("w0")["read_wait_s"] > 2, "w0 has waited in a read")
        assert (
            cluster.worker_status("w0")["barrier_wait_s"] == 0 < cluster.worker_status("w1")["barrier_wait_s"]
        )
        cluster.restart("s0")
        training.result()
    epochs = cluster.status()["epochs"]
    last = epochs[-1]
    assert 2 < last["worst_read_wait_s"] < last["period_s"]
    assert last["worst_read_wait_s"] / WORKERS <= last["read_wait_s"] + 0.001 < last["worst_read_wait_s"]
    assert last["wait_s"] + 1 < last["barrier_wait_s"] < last["period_s"]

    def shown():
        """None while workers still report the moment that trainers waited after the release."""
        open_waits = cluster.status()["open_waits"]
        cluster.command("report", "--output", tmp_path / "report.html")
        page = urlopen(f"http://{cluster.nodes['m0']['metrics']}/metrics").read().decode()
        return (open_waits, page) if cluster.status()["open_waits"] == open_waits else None

    open_waits, page = wait_until(shown, "the waits stand still")
    assert open_waits["barrier_wait_s"] == 0
    for kind, words in ("barrier", "at barriers"), ("read", "in reads"):
        total_s = sum(figures[f"{kind}_wait_s"] for figures in [*epochs, open_waits])
        assert float(
            re.search(rf"^reshuffle_{kind}_wait_seconds_total (.*)", page, re.M)[1]
        ) == pytest.approx(total_s)
        assert f"<b>{total_s:.2f} s</b>waited {words}" in (tmp_path / "report.html").read_text()
        assert float(re.search(rf"([0-9.]+) s {words}", cluster.command("status"))[1]) > total_s - 0.01
