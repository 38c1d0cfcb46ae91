"""Under `--mix`, which states load, and which programs are refused. test_mixed_lives.py has many ranks."""

import re
from functools import partial
from itertools import chain, islice

import pytest
import torch
import torch.distributed as dist
from torch.utils.data import ConcatDataset, DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from cluster import PATIENCE_S, Cluster, run_group
from reshuffle import StateMismatch
from reshuffle._mixes import Mix, Schedule
from reshuffle.torch import Dataset, EpochLoader, Stream, load_loader_state

FIRST, LATE = "web=3,math=1", "web=1,math=3"
SAVED_FLAGS = f"`--epoch-samples 32 --mix {FIRST}`"


@pytest.fixture
def sources(folder):
    for name, count in {"web": 200, "math": 40}.items():
        (folder / name).mkdir()
        for number in range(count):
            (folder / name / str(number)).write_text(f"{name} {number}")
    return {name: folder / name for name in ("web", "math")}


def flags_of(*mixes):
    return ["--readers=4", "--epoch-samples=32", *(f"--mix={it}" for it in mixes)]


@pytest.fixture
def launch(sources):
    """`launch(*mixes)` gives a dataset of a new job, whose epochs have four batches of 8 keys."""
    return lambda *mixes, tail="pad": Dataset(
        corpus=sources, flags=flags_of(*mixes), tail=tail, transform=lambda key, _: key, timeout=PATIENCE_S
    )


class ByDataset:
    def __init__(self, dataset):
        self.dataset, self.loader, self.epoch = dataset, DataLoader(dataset, 8), 0

    def batches(self):
        while True:
            self.dataset.set_epoch(self.epoch)
            for number, batch in enumerate(self.loader, 1):
                self.count = number
                yield list(batch)
            self.epoch += 1

    def state_dict(self):
        return self.dataset.state_dict(batches=self.count)

    def load_state_dict(self, state):
        self.dataset.load_state_dict(state)
        self.epoch = state["resume_at"]


class ByStatefulLoader(ByDataset):
    def __init__(self, dataset):
        self.dataset, self.loader, self.epoch = dataset, StatefulDataLoader(dataset, 8), 0

    def state_dict(self):
        return self.epoch, self.loader.state_dict()

    def load_state_dict(self, state):
        self.epoch = state[0]
        load_loader_state(self.loader, state[1])


class ByEpochLoader:
    def __init__(self, dataset, *, has_sampler=False):
        batches = {"batch_sampler": dataset.batch_sampler(8)} if has_sampler else {"batch_size": 8}
        self.loader = EpochLoader(DataLoader(dataset, **batches))
        self.state_dict, self.load_state_dict = self.loader.state_dict, self.loader.load_state_dict

    def batches(self):
        while True:
            self.loader.set_epoch(self.loader.next_epoch)
            for number, batch in enumerate(self.loader, 1):
                self.loader.commit(number)
                yield list(batch)


class ByStream:
    def __init__(self, dataset):
        self.stream = Stream(dataset, reshuffle.group(lambda _: 0, 8, buffer=8), laggards="raise")
        self.state_dict, self.load_state_dict = self.stream.state_dict, self.stream.load_state_dict

    def batches(self):
        for batch, mark in self.stream.marked():
            self.stream.commit(mark)
            yield batch


WAYS = [ByDataset, ByStatefulLoader, ByEpochLoader, partial(ByEpochLoader, has_sampler=True), ByStream]


def refused(text, free):
    return pytest.raises(StateMismatch, match=f"{re.escape(text)}.* at @{free}ep")


@pytest.mark.parametrize("way", WAYS, ids=["dataset", "stateful", "loader", "sampler", "stream"])
def test_a_state_loads_if_the_rows_agree_in_every_epoch_that_it_has_begun(launch, way):
    first, before, states = way(launch(FIRST)), [], []
    for batch in islice(first.batches(), 9):
        before.append(batch)
        states.append(first.state_dict())
    unbroken = list(islice(way(launch(FIRST, f"{LATE}@2ep")).batches(), 12))
    assert unbroken[:8] == before[:8]
    assert sum(key.startswith("math/") for batch in unbroken[8:] for key in batch) == 24

    for trained in 5, 8:  # within epoch 1, and at its end
        annealed = way(launch(f"{LATE}@2ep", "math=25,web=75"))
        annealed.load_state_dict(states[trained - 1])
        assert list(islice(annealed.batches(), 12 - trained)) == unbroken[trained:]
    with refused(SAVED_FLAGS, 3):
        annealed.load_state_dict(states[8])
    with refused(SAVED_FLAGS, 2):
        way(launch(FIRST, f"{LATE}@1ep")).load_state_dict(states[7])
    with refused(SAVED_FLAGS, 1):
        way(launch(LATE)).load_state_dict(states[0])


def schedule(*mixes):
    """Each is like "3@5", for that many of four rows from epoch 5 on."""
    parsed = [(int(it.partition("@")[2] or 0), int(it[0])) for it in mixes]
    return Schedule(
        16, tuple(Mix(at, f"a={it},b={4 - it}" + f"@{at}ep" * (at > 0), {"a": it}) for at, it in parsed)
    )


@pytest.mark.parametrize(
    ("saved", "line", "problem"),
    [
        ("3 1@5", "3 2@5", None),
        ("3 1@5", "3 1@3", None),
        ("3 1@5", "3 3@5", None),
        ("3 1@5", "3 3@5 1@7", None),
        ("3 3@5", "3 2@4", None),
        ("3 3@1", "3", None),
        ("3 1@5", "3", "planned for epoch 5 (to cancel that, add `--mix a=3,b=1@5ep`)"),
        ("3 1@5", "3 1@7", "planned for epoch 5"),
        ("3 1@5", "3 2@4", "add `--mix a=2,b=2@5ep`"),
        ("3 1@1", "3", "would change epoch 1"),
        ("3", "3 1@1 3@2", "would change epoch 1"),
        ("3 1@1 2@2", "3 2@1 1@2", "would change epoch 1"),
    ],
)
def test_later_mixes_may_change_but_none_may_be_forgotten(saved, line, problem):
    check = partial(Schedule.parse(str(schedule(*saved.split()))).check_launch, schedule(*line.split()), 3)
    if problem:
        with refused(problem, 3):
            check()
    else:
        check()


def test_batches_that_were_only_read_begin_no_epoch(launch):
    loader = EpochLoader(DataLoader(launch(FIRST), 8))
    for number, _ in enumerate(loader, 1):
        loader.commit(number)
    loader.set_epoch(1)
    assert len(list(islice(loader, 3))) == 3
    stream = Stream(launch(FIRST), laggards="raise")
    stream.commit(list(islice(stream.marked(), 40))[31][1])

    annealed = EpochLoader(DataLoader(launch(FIRST, f"{LATE}@1ep"), 32))
    annealed.load_state_dict(loader.state_dict())
    annealed.set_epoch(1)
    (batch,) = annealed
    assert sum(key.startswith("math/") for key in batch) == 24
    resumed = Stream(annealed.dataset, laggards="raise")
    resumed.load_state_dict(stream.state_dict())
    assert list(islice(resumed, 32)) == list(batch)


def test_a_state_names_the_launchs_mixes_before_it_has_read_anything(launch):
    loader = EpochLoader(DataLoader(launch(FIRST), 8))
    loader.set_epoch(4)
    planned = EpochLoader(DataLoader(launch(FIRST, f"{LATE}@4ep"), 8))
    planned.load_state_dict(loader.state_dict())
    with refused("planned for epoch 4", 4):
        loader.load_state_dict(planned.state_dict())


def test_a_count_behind_a_wrapper_and_a_finished_pass_are_held_to_their_mixes(launch):
    def loaders(*mixes):
        (dataset := launch(*mixes)).set_epoch(1)
        return StatefulDataLoader(ConcatDataset([dataset]), 8), StatefulDataLoader(dataset, 8)

    wrapped, bare = loaders(FIRST)
    next(iter(wrapped))
    within = wrapped.state_dict()
    assert len(list(bare)) == 4
    wrapped, other = loaders(FIRST, f"{LATE}@1ep")
    wrapped.load_state_dict(within)
    with refused(SAVED_FLAGS, 2):
        iter(wrapped)
    with refused(SAVED_FLAGS, 2):
        load_loader_state(other, bare.state_dict())


def marked_reader(kind, socket, **options):
    dataset = Dataset(socket, tail="pad", timeout=PATIENCE_S, **options)
    return Stream(dataset, laggards="raise") if kind is Stream else EpochLoader(DataLoader(dataset, 1))


def save_apart(kind, folder, rank, socket):
    """Both have read into epoch 1, but only rank 1 has committed some of it."""

    def marked(epoch):
        if kind is EpochLoader:
            reader.set_epoch(epoch)
        return reader.marked()

    reader = marked_reader(kind, socket)
    pairs = chain.from_iterable(map(marked, range(2)))
    reader.commit(list(islice(pairs, 18))[14 + 2 * rank][1])
    own = reader.state_dict()
    reader.gather()
    torch.save([own, reader.state_dict()], folder / f"state-{rank}")
    dist.barrier()
    if kind is Stream:
        reader.close()


@pytest.fixture
def start(sources, tmp_path):
    """`start(*mixes)` gives a job with one worker, which has the same disk each time."""
    named = [it for name, at in sources.items() for it in ("--source", f"{name}={at}")]
    return lambda *mixes: Cluster(None, tmp_path / "run", 1, *named, *flags_of(*mixes))


@pytest.mark.parametrize("kind", [Stream, pytest.param(EpochLoader, marks=pytest.mark.slow)])
def test_one_ranks_commit_begins_an_epoch_for_all(start, tmp_path, kind):
    with start(FIRST) as cluster:
        run_group(tmp_path, partial(save_apart, kind, tmp_path), [cluster.socket("w0")] * 2)
    (behind, gathered), (ahead, _) = (torch.load(tmp_path / f"state-{it}") for it in range(2))
    with start(FIRST, f"{LATE}@1ep") as cluster:
        readers = [marked_reader(kind, cluster.socket("w0"), local=(it, 2)) for it in range(2)]
        readers[0].load_state_dict(behind)
        for reader, state in zip(readers, [gathered, ahead], strict=True):
            with refused(SAVED_FLAGS, 2):
                reader.load_state_dict(state)


def test_a_trainer_that_outlives_its_launch_is_held_to_its_mixes(start):
    with start(FIRST) as cluster:
        loader = ByEpochLoader(Dataset(cluster.socket("w0"), tail="pad", timeout=PATIENCE_S))
        assert len(list(islice(loader.batches(), 8))) == 8
    with start(FIRST, f"{LATE}@1ep"), refused(SAVED_FLAGS, 2):
        next(loader.batches())


def test_loaders_that_would_lose_samples_in_every_epoch_are_refused(launch):
    dropping, padding = launch(FIRST, tail="drop"), launch(FIRST)
    for make in len, lambda it: EpochLoader(DataLoader(it, 8)):
        with pytest.raises(ValueError, match='tail="drop" with a batch_size'):
            make(dropping)
    dropping.set_epoch(0)
    with pytest.raises(ValueError, match='tail="drop" with a batch_size'):
        next(iter(DataLoader(dropping, 8)))
    padding.set_epoch(0)
    for make in (
        lambda: dropping.batch_sampler(12),
        lambda: EpochLoader(DataLoader(padding, 12)),
        lambda: next(iter(DataLoader(padding, 12))),
    ):
        with pytest.raises(ValueError, match="global batch of 12 does not divide --epoch-samples 32"):
            make()
    assert len(list(DataLoader(dropping, batch_sampler=dropping.batch_sampler(16)))) == 2
    with pytest.raises(ValueError, match='laggards="skip"'):
        Stream(padding)


def test_drop_last_is_refused_under_every_tail(launch):
    for tail, size in ("uneven", 12), ("uneven", 8), ("pad", 8):
        (dataset := launch(FIRST, tail=tail)).set_epoch(0)
        with pytest.raises(ValueError, match="drop_last=True would leave out"):
            next(iter(DataLoader(dataset, size, drop_last=True)))
    with pytest.raises(ValueError, match="drop_last=True would leave out"):
        EpochLoader(DataLoader(dataset, 8, drop_last=True))


def test_an_elastic_job_may_end_its_epochs_in_a_short_batch(sources):
    dataset = Dataset(corpus=sources, flags=flags_of(FIRST), tail="pad", elastic=True, timeout=PATIENCE_S)
    batches = list(EpochLoader(DataLoader(dataset, 12, collate_fn=dict)))
    assert (list(map(len, batches)), len(set(chain(*batches)))) == ([12, 12, 8], 32)


def test_another_global_batch_in_mid_epoch_leaves_nothing_out(launch):
    first = ByEpochLoader(launch(FIRST, tail="drop"), has_sampler=True)
    batches = first.batches()
    next(batches)
    state, rest = first.state_dict(), list(chain(*islice(batches, 3)))
    dataset = launch(FIRST, tail="drop")
    larger = EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(16)))
    larger.load_state_dict(state)
    larger.set_epoch(0)
    assert list(chain(*larger)) == rest + rest[16:]
    assert dataset.repeated_keys == rest[16:]


def test_a_checkpoint_needs_only_the_additions_that_it_has_read(start, launch, folder):
    (folder / "new").mkdir()
    for number in range(8):
        (folder / "new" / str(number)).write_text(f"new {number}")

    def loader_at(cluster):
        return ByEpochLoader(Dataset(cluster.socket("w0"), tail="pad", timeout=PATIENCE_S))

    with start(FIRST) as cluster:
        cluster.epoch(0)
        cluster.command("corpus", "add", f"new={folder / 'new'}")
    with start(FIRST, "web=1,math=0,new=1@1ep") as cluster:
        (trunk := loader_at(cluster)).loader.set_epoch(0)
        states = [trunk.state_dict() for _ in islice(trunk.batches(), 5)]
    (resumed := ByEpochLoader(launch(FIRST, f"{FIRST}@1ep"))).load_state_dict(states[3])
    assert len(next(resumed.batches())) == 8
    with refused("would change epoch 1", 2):
        resumed.load_state_dict(states[4])


def test_a_mix_whose_samples_were_all_dropped_raises(start, tmp_path):
    (keys := tmp_path / "keys").write_text("".join(f"math/{it}\n" for it in range(40)))
    with start("web=1,math=0", "web=0,math=1@1ep", "web=1,math=0@3ep", "web=0,math=1@4ep") as cluster:
        cluster.epoch(0)
        cluster.command("corpus", "drop", "--keys", keys)
        dataset = Dataset(cluster.socket("w0"), tail="uneven", timeout=PATIENCE_S)
        stream = iter(Stream(dataset, laggards="skip"))
        assert len(list(islice(stream, 64))) == 64
        with pytest.raises(reshuffle.Error, match=r"epochs 4 to 19 have no sample.* at @4ep"):
            next(stream)


def test_frameworks_need_max_steps(launch, tmp_path):
    import lightning
    from transformers import TrainingArguments

    import reshuffle.lightning
    import reshuffle.transformers

    class Module(lightning.LightningModule):
        def training_step(self, _batch):
            pytest.fail("it trains")

        def configure_optimizers(self):
            return None

    loader = DataLoader(launch(FIRST), 8)
    for data in reshuffle.lightning.DataModule(loader), EpochLoader(loader):
        trainer = lightning.Trainer(accelerator="cpu", max_epochs=3, barebones=True)
        with pytest.raises(ValueError, match="give max_steps to Lightning's Trainer"):
            trainer.fit(Module(), data)
    arguments = TrainingArguments(tmp_path, use_cpu=True, remove_unused_columns=False)
    trainer = reshuffle.transformers.Trainer(torch.nn.Linear(1, 1), arguments, train_dataset=loader.dataset)
    with pytest.raises(ValueError, match="give max_steps to TrainingArguments"):
        trainer.train()
