"""`on_error` passes over samples on which the transform raises, and changes no position."""

import io
import json
import logging
import os
import signal
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from torch.utils.data import ConcatDataset, DataLoader, Subset
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from cluster import in_parallel, run_group, write_corpus
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader, ImageFolder, Stream, ValidationDataset, ValidationLoader
from streams import flat, slice_keys
from wrappers import ahead

# Seats in the first epoch's batches of 8: one and two of a batch, a whole batch, and all of the last.
BAD = [0, 9, 12, *range(24, 33), *range(96, 101)]


def key_unless(bad, key, _sample, error=ValueError):
    if key in bad:
        raise error(f"cannot decode {key}")
    return key


@pytest.fixture
def job(up):
    return up(1)


@pytest.fixture
def keys(job):
    return slice_keys(job, "w0", 0)


def open_dataset(job, bad, on_error="skip", kind=Dataset, **options):
    transform = partial(key_unless, set(bad))
    return kind(job.socket("w0"), tail="pad", transform=transform, on_error=on_error, **options)


def expected(batches, bad, on_error):
    """What the guide promises, for one rank's batches of an epoch."""
    result = []
    for at, batch in enumerate(batches):
        others = flat(batches[at + 1 :]) + flat(batches[:at])[::-1]
        good = [it for it in batch if it not in bad] or [next(it for it in others if it not in bad)]
        result.append(good if on_error == "skip" else [good[0] if it in bad else it for it in batch])
    return result


def readers_in(job):
    """Each reader's keys of epoch 0, in order."""
    part, readers = job.epoch(0)["w0"], {}
    cells = [it for it in part._table.cells if it not in part._table.holes]
    for cell, key in zip(cells, part.keys, strict=True):
        readers.setdefault(cell % len(part._table.readers), []).append(key)
    return readers.values()


def from_the_same_reader(batches, bad, readers):
    """What the guide promises under "replace" in a job with readers."""
    others = {key: [*keys[at:], *keys[:at][::-1]] for keys in readers for at, key in enumerate(keys)}
    return [[next(it for it in others[key] if it not in bad) for key in batch] for batch in batches]


def in_eights(keys):
    return [keys[at : at + 8] for at in range(0, len(keys), 8)]


@pytest.mark.parametrize("processes", [0, 1])
def test_a_count_of_batches_is_refused_after_a_look_with_another_batch_size(job, processes):
    (dataset := open_dataset(job, [], discard=False)).set_epoch(0)
    list(islice(DataLoader(dataset, 4, num_workers=processes), 5))
    next(iter(DataLoader(dataset, 4, drop_last=True)))
    assert (state := dataset.state_dict(batches=5)) == dataset.state_dict(20)
    next(iter(DataLoader(dataset, 16, num_workers=processes)))
    with pytest.raises(reshuffle.Error, match="must have the same batch_size"):
        dataset.state_dict(batches=5)
    assert dataset.state_dict(20) == state
    dataset.set_epoch(1)
    next(iter(DataLoader(dataset, 16)))
    assert dataset.state_dict(batches=1) == dataset.state_dict(16)


class Subclass(Dataset):
    def __getitem__(self, index):
        return super().__getitem__(index)


@pytest.mark.parametrize("kind", [Dataset, Subclass])
@pytest.mark.parametrize("on_error", ["skip", "replace"])
def test_batches_and_their_marks_lack_the_bad_samples(job, keys, on_error, kind, caplog):
    bad = [keys[it] for it in BAD]
    loader = EpochLoader(DataLoader(dataset := open_dataset(job, bad, on_error, kind), 8))
    loader.peek(3)
    batches, marks = zip(*loader.marked(), strict=True)
    assert list(batches) == [it.keys for it in marks] == expected(in_eights(keys), bad, on_error)
    assert sorted(dataset.failed_keys) == sorted(bad)
    lines = [it.getMessage() for it in caplog.records if it.levelno == logging.WARNING]
    assert [sum(f"ValueError: cannot decode {key}" in it for it in lines) for key in bad] == [1] * len(bad)


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_loader_processes_share_the_failures_and_their_limit(job, keys, method):
    bad, options = [keys[it] for it in BAD], {"num_workers": 2, "multiprocessing_context": method}
    dataset = open_dataset(job, bad, max_errors=len(bad))
    loader = EpochLoader(DataLoader(dataset, 8, persistent_workers=True, **options))
    for epoch in range(2):
        loader.set_epoch(epoch)
        batches, marks = zip(*loader.marked(), strict=True)
        wanted = expected(in_eights(slice_keys(job, "w0", epoch)), bad, "skip")
        assert list(batches) == [it.keys for it in marks] == wanted
        assert sorted(dataset.failed_keys) == sorted(bad)
    (dataset := open_dataset(job, [keys[0], keys[8]], max_errors=1)).set_epoch(0)
    with pytest.raises(reshuffle.TooManyErrors, match=r"(?s)2 of .* max_errors is 1.*cannot decode"):
        list(DataLoader(dataset, 8, **options))


@pytest.mark.parametrize("on_error", ["skip", "replace"])
@pytest.mark.parametrize("flags", ["", "--readers 4", "--readers 4 --rounds 2"])
def test_states_are_those_of_a_clean_corpus_and_resume_exactly(up, on_error, flags):
    def open_loader(bad):
        dataset = open_dataset(job, bad, on_error)
        how = {"batch_sampler": dataset.batch_sampler(8)} if flags else {"batch_size": 8}
        (loader := EpochLoader(DataLoader(dataset, **how))).set_epoch(0)
        return loader

    def run(loader):
        steps = ((it, loader.commit(n) or loader.state_dict()) for n, it in enumerate(loader, 1))
        return map(list, zip(*steps, strict=True))

    job = up(1, *flags.split())
    clean, clean_states = run(open_loader([]))
    bad = [*(flat(clean)[it] for it in BAD), *clean[-1]]
    batches, states = run(open_loader(bad))
    wanted = expected(clean, bad, on_error)
    if flags and on_error == "replace":
        wanted = from_the_same_reader(clean, bad, readers_in(job))
    assert (batches, states) == (wanted, clean_states)
    for step in 2, 3, len(batches) - 1:
        (loader := open_loader(bad)).load_state_dict(states[step - 1])
        loader.set_epoch(0)
        assert [(it, mark.keys) for it, mark in loader.marked()] == [(it, it) for it in batches[step:]]


@pytest.mark.parametrize("kind", [Dataset, Subclass])
def test_a_plain_or_stateful_loader_resumes_after_short_batches(job, keys, kind):
    bad = [keys[it] for it in BAD]
    wanted = expected(in_eights(keys), bad, "skip")
    (dataset := open_dataset(job, bad, kind=kind)).set_epoch(0)
    loader = StatefulDataLoader(dataset, 8)
    assert list(islice(loader, 5)) == wanted[:5]
    state, loaders_state = dataset.state_dict(5 * 8), loader.state_dict()
    (dataset := open_dataset(job, bad, kind=kind)).load_state_dict(state)
    dataset.set_epoch(0)
    assert list(DataLoader(dataset, 8)) == wanted[5:]
    loader = StatefulDataLoader(dataset := open_dataset(job, bad, kind=kind), 8)
    reshuffle.torch.load_loader_state(loader, loaders_state)
    dataset.set_epoch(0)
    assert list(loader) == wanted[5:]


def test_a_wrapper_that_reads_single_samples_gets_the_next_good_one(job, keys):
    (dataset := open_dataset(job, keys[1:3])).set_epoch(0)
    assert next(iter(DataLoader(ConcatDataset([dataset]), 4))) == [keys[0], *[keys[3]] * 3]


def test_a_replacement_is_a_copy_which_a_collate_function_may_change(job, keys):
    def transform(key, sample):
        return {"key": key_unless(keys[:1], key, sample)}

    (dataset := Dataset(job.socket("w0"), tail="pad", transform=transform, on_error="replace")).set_epoch(0)
    loader = DataLoader(dataset, 2, collate_fn=lambda items: [it.pop("key") for it in items])
    assert next(iter(loader)) == [keys[1]] * 2


@pytest.mark.parametrize("error", [StopIteration, IndexError, OSError, TimeoutError])
def test_any_exception_of_the_transform_is_a_bad_sample(job, keys, error):
    (dataset := open_dataset(job, [])).set_epoch(0)
    dataset.transform = partial(key_unless, keys[:1], error=error)
    assert flat(DataLoader(dataset, 8)) == keys[1:]


def wrapped(message):
    error = ValueError(message)
    error.__cause__ = reshuffle.Unreadable("it keeps failing its hash")
    return error


def test_a_failure_of_ours_or_an_interrupt_is_no_bad_sample(job, keys):
    (dataset := open_dataset(job, [], check_reads=False)).set_epoch(0)
    for error in reshuffle.Unreachable, reshuffle.SliceExpired, reshuffle.Error, wrapped, KeyboardInterrupt:
        dataset.transform = partial(key_unless, keys[:1], error=error)
        with pytest.raises(type(error("")), match="cannot decode"):
            dataset[0]
    dataset.transform = partial(key_unless, [])
    for epoch in 1, 2, 3, 4:
        list(job.epoch(epoch)["w0"])
    with pytest.raises(reshuffle.SliceExpired):
        list(DataLoader(dataset, 8))
    assert dataset.failed_keys == []


def test_a_transform_that_always_fails_ends_a_loader_and_a_stream(job, corpus):
    for most in 0, 100, 10**9:
        (dataset := open_dataset(job, corpus, max_errors=most)).set_epoch(0)
        with pytest.raises(reshuffle.TooManyErrors, match="cannot decode"):
            next(iter(DataLoader(dataset, 8)))
        with pytest.raises(reshuffle.TooManyErrors, match="cannot decode"):
            next(iter(stream := Stream(open_dataset(job, corpus, max_errors=most))))
        stream.close()


def test_bad_arguments_are_refused(job):
    for options in {"on_error": "ignore"}, {"max_errors": -1}, {"max_errors": None}, {"max_errors": 0.5}:
        with pytest.raises(ValueError, match=next(iter(options))):
            Dataset(job.socket("w0"), tail="pad", **options)
    with pytest.raises(ValueError, match="each sample once"):
        ValidationDataset(job.socket("w0"), on_error="replace")


@pytest.mark.parametrize(("on_error", "num_workers"), [("skip", 0), ("replace", 2)])
def test_a_stream_skips(job, keys, on_error, num_workers):
    bad = [keys[it] for it in BAD]
    stream = Stream(open_dataset(job, bad, on_error, max_errors=len(bad)), num_workers=num_workers)
    wanted = [it for epoch in range(3) for it in slice_keys(job, "w0", epoch) if it not in bad]
    assert list(islice(stream, len(wanted))) == wanted
    assert stream.dataset.failed_keys == bad
    with pytest.raises(reshuffle.TooManyErrors):
        list(islice(Stream(open_dataset(job, bad, on_error, max_errors=len(bad) - 1)), 101))


def stream_in_a_rank(dataset, method, failed):
    torch.multiprocessing.set_start_method(method, force=True)
    stream = Stream(dataset, num_workers=1)
    assert len({*islice(stream, 101 - len(failed))} - {*failed}) == 101 - len(failed)
    assert dataset.failed_keys == failed
    stream.close()


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_streams_processes_need_not_be_forked(job, keys, method):
    arguments = open_dataset(job, keys[:3]), method, keys[:3]
    (
        rank := torch.multiprocessing.get_context("spawn").Process(target=stream_in_a_rank, args=arguments)
    ).start()
    rank.join()
    assert rank.exitcode == 0


@pytest.mark.parametrize("how", ["batch_size", "drop_last", "batch_sampler"])
@pytest.mark.parametrize("depth", [0, 3])
def test_a_count_after_short_batches_is_exact_or_refused(up, how, depth):
    def open_loader(bad, state=None):
        dataset = open_dataset(job, bad, discard=False)
        options = {"batch_size": 4, "drop_last": how == "drop_last"}
        options = {"batch_sampler": dataset.batch_sampler(4)} if how == "batch_sampler" else options
        dataset.load_state_dict(state or {})
        dataset.set_epoch(0)
        return dataset, DataLoader(dataset, **options)

    job = up(1, "--readers", 4)
    bad = flat(clean := list(open_loader([])[1]))[2::3]
    (dataset, loader), samples, states = open_loader(bad), 0, []
    list(islice(loader, 3))  # a look, which reads some short batches twice
    for step, batch in enumerate(ahead(depth)(loader) if depth else loader, 1):
        samples += len(batch)
        states.append(dataset.state_dict(batches=step))
        full = len(flat(clean[:step]))
        assert depth or dataset.state_dict(full) == states[-1]
        if step < len(clean) - depth - 1:
            for count in [samples] + [full] * bool(depth):
                with pytest.raises(reshuffle.PositionUnknown, match=r"state_dict\(batches=N\)"):
                    dataset.state_dict(count)
    assert states[-1]["resume_at"] == 1
    for step, state in enumerate(states[:-1], 1):
        assert list(open_loader(bad, state)[1]) == expected(clean, bad, "skip")[step:]


def test_a_count_of_batches_needs_a_loader_that_says_what_they_are(job):
    (dataset := open_dataset(job, [], check_reads=False)).set_epoch(0)
    assert dataset.state_dict(batches=0) == dataset.state_dict(0)
    for options in {"batches": -1}, {"batches": 1, "consumed": 8}:
        with pytest.raises(ValueError, match="batches"):
            dataset.state_dict(**options)
    wrapped = DataLoader(ConcatDataset([dataset, dataset]), 8)
    for loader in [None], wrapped, DataLoader(dataset, batch_sampler=[[0], [1, 2]]):
        next(iter(loader))
        with pytest.raises(reshuffle.Error, match="with a batch_size"):
            dataset.state_dict(batches=1)


@pytest.mark.parametrize("kind", [Dataset, Subclass])
def test_a_mark_names_its_own_read_of_a_sample_that_fails_now_and_then(job, keys, kind):
    loader = EpochLoader(DataLoader(dataset := open_dataset(job, keys[:1], kind=kind), 8))
    loader.peek(1)
    dataset.transform = partial(key_unless, [])
    batch, mark = next(loader.marked())
    dataset.transform = partial(key_unless, keys[1:2])
    dataset.__getitems__(range(8))
    assert batch == mark.keys == keys[:8]


@pytest.fixture
def split(up):
    """The keys of a validation split, and a function that opens it with some of them bad."""
    socket = up(1, "--validation", "class1/*").socket("w0")

    def open_split(bad, **options):
        return ValidationDataset(socket, transform=partial(key_unless, bad), on_error="skip", **options)

    return list(ValidationDataset(socket).part.keys), open_split


def test_validation_skips(split):
    keys, open_split = split
    dataset = open_split(bad := [keys[1], *keys[5:9], keys[14]], max_errors=6)
    wanted = [[keys[0], *keys[2:5]], keys[9:10], keys[10:14]]
    assert list(DataLoader(dataset, 5, num_workers=1)) == wanted
    assert sorted(dataset.failed_keys) == sorted(bad)
    assert list(DataLoader(Subset(dataset, range(10)), 5)) == wanted[:2]
    assert list(ValidationLoader(DataLoader(dataset, 5))) == wanted
    with pytest.raises(reshuffle.TooManyErrors, match="max_errors is 5"):
        list(DataLoader(open_split(bad, max_errors=5), 5))


def test_validation_never_repeats_a_sample(split):
    keys, open_split = split
    dataset = open_split(keys[5:10])
    loaders = DataLoader(dataset, 1), DataLoader(dataset, 5, num_workers=1)
    for loader in *loaders, ValidationLoader(loaders[1]), DataLoader(ConcatDataset([dataset]), 8):
        with pytest.raises(reshuffle.TooManyErrors, match=r"(?s)larger batch_size.*cannot decode"):
            list(loader)


def test_a_validation_loader_leaves_no_bad_sample_alone_in_a_last_batch(split):
    keys, open_split = split
    loader = DataLoader(open_split(keys[-1:]), len(keys) - 1)
    with pytest.raises(reshuffle.TooManyErrors, match="ValidationLoader if a short last batch"):
        list(loader)
    assert flat(ValidationLoader(loader)) == keys[:-1]


class ShoutingBatches(ValidationDataset):
    def __getitems__(self, indices):
        return [it.upper() for it in super().__getitems__(indices)]


@pytest.mark.parametrize("on_error", ["raise", "skip"])
def test_a_validation_subclass_may_build_on_the_read_of_a_batch(split, on_error):
    keys, open_split = split
    bad = keys[:1] if on_error == "skip" else []
    dataset = ShoutingBatches(open_split([])._socket, transform=partial(key_unless, bad), on_error=on_error)
    assert flat(DataLoader(dataset, 4)) == [it.upper() for it in keys[len(bad) :]]


class Shouting:
    def __init__(self, dataset):
        self.dataset = dataset

    def __len__(self):
        return len(self.dataset)

    def __getitem__(self, index):
        return self.dataset[index].upper()

    def __getattr__(self, name):
        return getattr(self.dataset, name)


def test_validation_does_not_bypass_a_wrapper_that_forwards_attributes(split):
    keys, open_split = split
    for wrapper in Shouting(open_split([])), Subset(Shouting(open_split([])), range(len(keys))):
        assert flat(DataLoader(wrapper, 4)) == [it.upper() for it in keys]


class MeanLabel(torch.nn.Linear):
    def forward(self, patches, labels):
        return {"loss": labels.mean()}


def test_the_trainer_weighs_a_short_batch_by_what_it_holds(split, tmp_path):
    transformers = pytest.importorskip("transformers")
    from reshuffle.transformers import Trainer

    def collate(items):
        labels = torch.tensor([float(it == keys[0]) for it in items])
        return {"patches": torch.zeros(3 * len(items)), "labels": labels}

    keys, open_split = split
    arguments = transformers.TrainingArguments(
        tmp_path / "out", use_cpu=True, per_device_eval_batch_size=5, remove_unused_columns=False
    )
    trainer = Trainer(MeanLabel(1, 1), arguments, data_collator=collate, eval_dataset=open_split(keys[1:5]))
    assert trainer.evaluate()["eval_loss"] == pytest.approx(1 / (len(keys) - 4))


def pixels(image):
    return torch.tensor(image.getpixel((0, 0)), dtype=torch.float32)


def train_on_images(folder, rank, socket):
    dataset = ImageFolder(socket, tail="pad", transform=pixels, on_error="skip")
    model, seen = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(3, 1)), []
    for images, _ in EpochLoader(DataLoader(dataset, 4)):
        model(images).sum().backward()
        seen += images[:, 0].int().tolist()
    (folder / f"{rank}.json").write_text(json.dumps([seen, dataset.failed_keys]))


def test_a_bad_image_does_not_hang_ddp(up, folder, tmp_path):
    from PIL import Image

    for number in range(40):
        Image.new("RGB", (2, 2), (number, 0, 0)).save(file := io.BytesIO(), "png")
        (path := folder / f"class{number % 2}/{number}.png").parent.mkdir(exist_ok=True)
        path.write_bytes(file.getvalue()[: 45 if number == 7 else None])
    job = up(2, corpus=folder)
    run_group(tmp_path, partial(train_on_images, tmp_path), [job.socket("w0"), job.socket("w1")])
    seen, failed = zip(*(json.loads((tmp_path / f"{it}.json").read_text()) for it in range(2)), strict=True)
    assert Counter(flat(seen)) == {it: 1 for it in range(40) if it != 7}
    assert sorted(failed) == [[], ["class1/7.png"]]


def is_seventh(key):
    return int(Path(key).stem) % 7 == 0


def compare_keys_in_a_split_model(bad, _rank, socket):
    dataset = Dataset(socket, tail="pad", transform=partial(key_unless, bad), on_error="skip")
    loader = EpochLoader(DataLoader(dataset, 8), dp_rank=0)
    pairs = list(islice(loader.marked(), 5))
    loader.commit(5)  # in the middle of a round of turns
    loader.load_state_dict(loader.state_dict())
    loader.set_epoch(0)
    pairs += loader.marked()
    assert all(batch == mark.keys for batch, mark in pairs)
    assert len({*flat(batch for batch, _ in pairs)}) == 101 - len(bad)
    dist.barrier()


def test_each_rank_of_a_split_model_knows_the_keys_of_every_machines_batches(up, corpus, tmp_path):
    check = partial(compare_keys_in_a_split_model, set(filter(is_seventh, corpus)))
    run_group(tmp_path, check, list(map(up(2).socket, ["w0", "w0", "w1"])))


def global_batches(job, ranks, bad, on_error, global_batch, kind=Dataset):
    def read(rank):
        dataset = open_dataset(job, bad, on_error, kind, local=(rank, ranks))
        loader = DataLoader(dataset, batch_sampler=dataset.batch_sampler(global_batch))
        dataset.set_epoch(0)
        return list(loader)

    return [Counter(flat(parts)) for parts in zip(*in_parallel(read, range(ranks)), strict=True)]


@pytest.mark.parametrize("kind", [Dataset, Subclass])
def test_replacements_leave_the_global_batches_the_same_on_any_ranks(up, corpus, kind):
    job, bad = up(1, "--readers", 4), sorted(corpus)[::7]
    alone, *others = (global_batches(job, it, bad, "replace", 12, kind) for it in (1, 3, 4))
    assert others == [alone] * 2
    assert set(flat(alone)) == set(corpus).difference(bad)


def test_skips_leave_the_global_batches_the_same_though_a_ranks_whole_part_is_bad(up, tmp_path):
    bad = sorted(write_corpus(tmp_path / "even", 100, 200))[::7]
    job = up(1, "--readers", 4, corpus=tmp_path / "even")
    alone, apart = (global_batches(job, it, bad, "skip", 4) for it in (1, 4))
    with bug_shows():
        assert alone == apart


class Preempted(Exception):
    pass


def stop(*_):
    raise Preempted


def stop_with_no_arguments_left(number, frame):
    del number, frame
    raise Preempted


HANDLERS = [stop, lambda _number, _frame: stop(), partial(stop, "a reason"), stop_with_no_arguments_left]
TIMERS = {"ALRM": signal.ITIMER_REAL, "VTALRM": signal.ITIMER_VIRTUAL, "PROF": signal.ITIMER_PROF}


@pytest.fixture
def handle(request):
    """Installs a handler. Pytest's own timeout gets its handler and its timer back afterwards."""

    def install(name, handler=stop):
        number = signal.Signals[f"SIG{name}"]
        if name in TIMERS:
            request.addfinalizer(partial(signal.setitimer, TIMERS[name], *signal.setitimer(TIMERS[name], 0)))
        request.addfinalizer(partial(signal.signal, number, signal.signal(number, handler)))
        return number

    return install


def with_first_transform(job, first):
    def transform(key, _):
        if key == dataset.part.keys[0]:
            first()
        return key

    (dataset := Dataset(job.socket("w0"), tail="pad", transform=transform, on_error="skip")).set_epoch(0)
    return dataset


def spin(timer=None):
    """Until a handler raises."""
    if timer is not None:
        signal.setitimer(timer, 0.01)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        pass


@pytest.mark.parametrize("handler", HANDLERS)
def test_an_exception_of_a_signal_handler_is_no_bad_sample(job, handler, handle):
    dataset = with_first_transform(job, partial(signal.raise_signal, handle("USR1", handler)))
    with pytest.raises(Preempted):
        dataset[0]
    assert dataset.failed_keys == []


def test_an_exception_of_a_signal_handler_is_no_bad_sample_though_a_decoder_turns_it_into_its_own(
    job, handle
):
    number = handle("USR1")

    def decode():
        try:
            signal.raise_signal(number)
        except Exception:
            raise ValueError("not an image") from None

    with pytest.raises(ValueError, match="not an image"):
        (dataset := with_first_transform(job, decode))[0]
    assert dataset.failed_keys == []


def test_a_sample_is_bad_though_it_is_read_as_the_program_handles_a_signals_exception(job, handle):
    dataset = with_first_transform(job, stop)
    try:
        signal.raise_signal(handle("USR1"))
    except Preempted:
        item = dataset[0]
    assert item == dataset.part.keys[1]


@pytest.mark.parametrize("name", TIMERS)
def test_a_timer_that_the_program_has_set_makes_no_sample_bad(job, handle, name):
    """The timer repeats, so that it is sure to come within the transform, where alone the handler raises."""

    def stop_a_transform(_number, frame):
        if frame.f_code is spin.__code__:
            stop()

    handle(name, stop_a_transform)
    dataset = with_first_transform(job, spin)
    signal.setitimer(TIMERS[name], 0.05, 0.05)
    try:
        with pytest.raises(Preempted):
            dataset[0]
    finally:
        signal.setitimer(TIMERS[name], 0)
    assert dataset.failed_keys == []


@pytest.mark.parametrize("handler", HANDLERS)
@pytest.mark.parametrize(("name", "programs_s"), [*((it, 0) for it in TIMERS), ("ALRM", 3600)])
def test_a_sample_is_bad_if_its_transform_runs_into_its_own_timer(job, handle, handler, name, programs_s):
    handle(name, handler)
    dataset = with_first_transform(job, partial(spin, TIMERS[name]))
    signal.setitimer(TIMERS[name], programs_s)
    assert (dataset[0], dataset.failed_keys) == (dataset.part.keys[1], [dataset.part.keys[0]])


def test_a_timers_signal_that_another_process_sends_makes_no_sample_bad(job, handle):
    handle("ALRM")

    def interrupted():
        os.system(f"kill -ALRM {os.getpid()}")
        spin()

    with suppress(Preempted):
        (dataset := with_first_transform(job, interrupted))[0]
    with bug_shows():
        assert dataset.failed_keys == []


def resume_with_one_sample_each(state, good, bad, options, rank, socket):
    dataset = Dataset(socket, tail="pad", transform=partial(key_unless, {bad}), on_error="skip", elastic=True)
    (loader := EpochLoader(DataLoader(dataset, 11, **options))).load_state_dict(state)
    loader.set_epoch(0)
    if not options and rank == 0:
        with suppress(reshuffle.TooManyErrors):  # it cannot borrow alone
            loader.peek()
    dist.barrier()
    assert list(loader) == [[good]]


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "multiprocessing_context": "fork"}], ids=str)
def test_a_machine_that_a_resume_leaves_only_a_bad_sample_borrows_anothers(up, tmp_path, options):
    job = up(2)
    job.command("members", "remove", "w1")
    (loader := EpochLoader(DataLoader(open_dataset(job, []), 11))).set_epoch(0)
    *_, (good, bad) = loader
    loader.commit(9, ahead=True)
    job.command("members", "add", "w1")
    resume = partial(resume_with_one_sample_each, loader.state_dict(), good, bad, options)
    run_group(tmp_path, resume, [job.socket("w0"), job.socket("w1")])


def test_a_replacement_is_the_same_after_a_resume_that_fetches_only_the_last_step(up, tmp_path):
    def last_batch(state):
        dataset = open_dataset(job, bad, "replace")
        loader = EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(4)))
        if state:
            loader.load_state_dict(state)
        loader.set_epoch(0)
        *_, batch = loader
        loader.commit(0 if state else 24, ahead=True)
        return batch, loader.state_dict()

    write_corpus(tmp_path / "even", 100, 200)
    job = up(1, "--readers", 4, "--rounds", 2, corpus=tmp_path / "even")
    bad = slice_keys(job, "w0", 0)[-1:]
    unbroken, state = last_batch(None)
    job.epoch(1)
    resumed, _ = last_batch(state)
    with bug_shows():
        assert resumed == unbroken
