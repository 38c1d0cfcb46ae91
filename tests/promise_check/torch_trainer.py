"""One rank under `reshuffle run` and torchrun, written as the guides say. Its argument is the job's folder.

The model has a weight for each sample, which counts how often a gradient of that sample has reached it. Rank
0 records what each optimizer step changed. Nothing but a checkpoint carries the weights to the next launch.
"""

import datetime
import faulthandler
import hashlib
import importlib
import itertools
import json
import os
import random
import shutil
import sys
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
import torch.distributed as dist
from mixes import BATCH_STEPS
from tokens import BUFFER, MOST_TOKENS, is_filtered, tokens_of
from torch.utils.data import DataLoader

import reshuffle.torch

ROOT = Path(sys.argv[1])
# Version 0.1.0 saves a right position only after a step, and cannot find the Trainer's last checkpoint.
IS_EARLIER = "--earlier" in sys.argv
SAVED = ROOT / "checkpoints"
with (ROOT / "record.jsonl").open() as first_lines:
    JOB = json.loads(first_lines.readline())
SETTINGS, PLACES = JOB["settings"], {}
# The last weight counts samples that came with the wrong bytes. Before it there is room for additions.
WRONG = len(JOB["corpus"]) + 200


def note(kind, **fields):
    with (ROOT / "record.jsonl").open("ab", buffering=0) as record:
        record.write(json.dumps({"kind": kind, "t": time.monotonic(), **fields}).encode() + b"\n")


def place_of(key, sample):
    if key not in PLACES:
        lines = [it for it in (ROOT / "record.jsonl").read_text().splitlines() if '"kind": "offered"' in it]
        keys = JOB["corpus"] | {key: it for line in lines for key, it in json.loads(line)["keys"].items()}
        PLACES.update({key: (place, digest) for place, (key, (digest, _)) in enumerate(keys.items())})
    place, digest = PLACES.get(key, (WRONG, None))
    return place if digest == hashlib.sha256(sample).hexdigest()[:12] else WRONG


def decode(key, sample):
    return {"places": place_of(key, sample)}


def tokenize(key, sample):
    return np.array(tokens_of(place_of(key, sample)))


def tokenize_or_fail(key, sample):
    """Fails on the samples that the stream's filter would leave out."""
    if is_filtered(place := place_of(key, sample)) and place != WRONG:
        raise ValueError("a bad sample")
    return tokenize(key, sample)


def from_all(own):
    everyone = [None] * dist.get_world_size()
    dist.all_gather_object(everyone, own)
    return everyone


def from_rank_0(make):
    box = [make() if dist.get_rank() == 0 else None]
    dist.broadcast_object_list(box)
    return box[0]


def is_told_to_stop():
    return from_rank_0((ROOT / "stop").exists)


class Counts(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weights = torch.nn.Parameter(torch.zeros(WRONG + 1))
        self.validated, self.since_step, self.batches = [], 0, 0

    def forward(self, places):
        if torch.is_grad_enabled():
            self.since_step += len(places)
            self.batches += 1
        else:
            self.validated += places.tolist()
        time.sleep(0.5 * len(places) * dist.get_world_size() / len(JOB["corpus"]))
        return {"loss": self.weights[places].sum()}

    def end_validation(self):
        parts, self.validated = from_all(self.validated), []
        if dist.get_rank() == 0:
            note("validated", places=[place for part in parts for place in part])

    def validate(self, loader):
        if loader is not None:
            with torch.no_grad():
                for batch in loader:
                    self(**batch)
            self.end_validation()

    def name(self):
        """None while they are untrained."""
        weights = self.weights.detach()
        return hashlib.sha256(weights.numpy().tobytes()).hexdigest()[:16] if weights.any() else None


class Counter(torch.optim.Optimizer):
    """Frameworks scale and clip a gradient as a whole, so it is scaled back to the samples that went in."""

    def __init__(self, model, dataset, plan):
        super().__init__(model.parameters(), {"lr": 1.0})
        self.model, self.dataset, self.plan, self.epoch = model, dataset, plan, None

    def step(self, closure=None):
        faulthandler.dump_traceback_later(60)  # The log then shows where a rank hangs.
        loss = closure and closure()
        before, gradient = self.model.name(), self.model.weights.grad
        dist.all_reduce(samples := torch.tensor(self.model.since_step))
        counts, self.model.since_step = (gradient * samples / gradient.sum()).round(), 0
        self.model.weights.data += counts
        batches, self.model.batches = self.model.batches, 0
        if dist.get_rank() == 0:
            epoch, ranks = self.dataset.part.epoch, dist.get_world_size()
            places = torch.repeat_interleave(counts.long()).tolist()
            shape = {
                "ranks": ranks,
                "batches": batches,
                "batch_steps": self.plan.steps,
                "tail": "pad" if SETTINGS["mixes"] else self.plan.tail,  # Under mixes "drop" pads too.
            }
            note("step", before=before, after=self.model.name(), places=places, epoch=epoch, **shape)
            if self.epoch not in (None, epoch):
                note("trained", epoch=self.epoch)
            self.epoch = epoch
        return loss


def load(model):
    saved = from_rank_0(lambda: (SAVED / "last").exists() and torch.load(SAVED / "last"))
    if saved:
        model.load_state_dict(saved["model"])
    return saved and saved["data"]


def save(model, state):
    if dist.get_rank() == 0:
        torch.save({"model": model.state_dict(), "data": state}, temporary := SAVED / str(os.getpid()))
        temporary.rename(SAVED / "last")


def with_ddp(model, optimizer, loader, held_out, plan):
    dataset, first = loader.dataset, 0
    if state := load(model):
        dataset.load_state_dict(state)
        first = state["resume_at"]
    parallel = torch.nn.parallel.DistributedDataParallel(model)
    for epoch in range(first, plan.epochs):
        model.validate(held_out)
        dataset.set_epoch(epoch)
        for number, batch in enumerate(loader, 1):
            parallel(**batch)["loss"].backward()
            if number % plan.accumulation and number < len(loader):
                continue
            optimizer.step()
            optimizer.zero_grad()
            stops = is_told_to_stop()
            if stops or number % plan.save_every == 0 or number == len(loader):
                save(model, dataset.state_dict(min(number * plan.batch, len(dataset))))
            if stops:
                return


def with_epoch_loader(model, optimizer, loader, held_out, plan):
    loader = reshuffle.torch.EpochLoader(loader)
    held_out = held_out and reshuffle.torch.ValidationLoader(held_out)
    if state := load(model):
        loader.load_state_dict(state)
    parallel = torch.nn.parallel.DistributedDataParallel(model)
    commit = getattr(loader, "commit", lambda _: None)  # 0.1.0 and 0.2.0 run this program too
    commit(0)
    for epoch in range(loader.next_epoch, plan.epochs):
        loader.set_epoch(epoch)
        number = 0
        for number, batch in enumerate(loader, 1):
            parallel(**batch)["loss"].backward()
            if number % plan.accumulation == 0:
                optimizer.step()
                optimizer.zero_grad()
                commit(number)
            stops = is_told_to_stop()
            if stops or number % plan.save_every == 0:
                save(model, loader.state_dict())
            if stops:
                return
        if number % plan.accumulation:
            optimizer.step()
            optimizer.zero_grad()
            commit(number)
        model.validate(held_out)


def with_accelerate(model, optimizer, loader, held_out, plan):
    from accelerate import Accelerator

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=plan.accumulation)
    loader = reshuffle.accelerate.prepare(accelerator, loader)
    held_out = held_out and reshuffle.accelerate.prepare_validation(accelerator, held_out)
    parallel, optimizer = accelerator.prepare(model, optimizer)
    if last := from_rank_0(lambda: max(SAVED.glob("whole-*"), default=None)):
        accelerator.load_state(last)
    for epoch in range(loader.next_epoch, plan.epochs):
        loader.set_epoch(epoch)
        for number, batch in enumerate(loader, 1):
            with accelerator.accumulate(parallel):
                accelerator.backward(parallel(**batch)["loss"])
                optimizer.step()
                optimizer.zero_grad()
            stops = is_told_to_stop()
            if stops or number % plan.save_every == 0:
                accelerator.save_state(folder := SAVED / from_rank_0(lambda: str(time.time_ns())))
                accelerator.wait_for_everyone()
                if accelerator.is_main_process:
                    folder.rename(SAVED / f"whole-{folder.name}")
                    for old in sorted(SAVED.glob("whole-*"))[:-3]:
                        shutil.rmtree(old, ignore_errors=True)
            if stops:
                return
        model.validate(held_out)


def with_lightning(model, optimizer, loader, held_out, plan):
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = model

        def training_step(self, batch):
            return self.model(**batch)["loss"]

        def validation_step(self, batch):
            self.model(**batch)

        def on_validation_end(self):
            model.end_validation()

        def configure_optimizers(self):
            return optimizer

        def on_train_batch_end(self, *_):
            self.trainer.should_stop = is_told_to_stop()

    saves = ModelCheckpoint(
        SAVED, save_top_k=0, save_last=True, every_n_train_steps=plan.save_every, enable_version_counter=False
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=int(os.environ["LOCAL_WORLD_SIZE"]),
        num_nodes=int(os.environ["GROUP_WORLD_SIZE"]),
        strategy="ddp",
        max_epochs=plan.epochs,
        max_steps=10**9 if SETTINGS["mixes"] else -1,
        accumulate_grad_batches=plan.accumulation,
        callbacks=[saves, *[OnExceptionCheckpoint(SAVED, "last")] * plan.saves_when_hit],
        limit_val_batches=float(held_out is not None),
        num_sanity_val_steps=-plan.validates_first,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(Module(), datamodule=reshuffle.lightning.DataModule(loader, held_out), ckpt_path="last")
    trainer.save_checkpoint(SAVED / "last.ckpt")


def with_transformers(model, optimizer, loader, held_out, plan):
    from transformers import TrainerCallback, TrainingArguments

    class Hooks(TrainerCallback):
        def on_evaluate(self, *_, **__):
            model.end_validation()

        def on_step_end(self, args, state, control, **_):
            if is_told_to_stop():
                control.should_save = control.should_training_stop = True

    arguments = TrainingArguments(
        SAVED,
        use_cpu=True,
        num_train_epochs=plan.epochs,
        per_device_train_batch_size=plan.batch,
        gradient_accumulation_steps=plan.accumulation,
        dataloader_num_workers=plan.loaders,
        save_steps=plan.save_every,
        save_total_limit=3,
        enable_jit_checkpoint=plan.saves_when_hit,
        eval_strategy="no" if held_out is None else "epoch",
        eval_on_start=held_out is not None and plan.validates_first,
        per_device_eval_batch_size=plan.batch,
        label_names=["places"],
        disable_tqdm=True,
    )
    trainer = reshuffle.transformers.Trainer(
        model,
        arguments,
        train_dataset=loader.dataset,
        eval_dataset=held_out and held_out.dataset,
        optimizers=(optimizer, None),
        callbacks=[Hooks()],
    )
    trainer.train(
        resume_from_checkpoint=None if IS_EARLIER else reshuffle.transformers.last_checkpoint(SAVED)
    )


def make_stream(dataset, plan, skips, is_slow, spill_dir):
    def without_some(pairs):
        return ((item, mark) for item, mark in pairs if not is_filtered(item[0] // MOST_TOKENS))

    stage = reshuffle.pack(length=8, batch_size=3 - is_slow)
    if SETTINGS["stage"] == "bucket":
        stage = reshuffle.bucket(budget=8 * (3 - is_slow), buffer=BUFFER)
    if SETTINGS["stage"] == "group":
        stage = reshuffle.group(len, 3 - is_slow, buffer=BUFFER)
    options = {"num_workers": plan.loaders, "laggards": "skip" if skips else "raise", "spill_dir": spill_dir}
    stages = [without_some, stage] if plan.on_error == "raise" else [stage]
    return reshuffle.torch.Stream(dataset, *stages, **options)


def shrink_memory(pages):
    """From now on this machine seems to have only so many."""
    sysconf = os.sysconf
    os.sysconf = lambda name: pages if name == "SC_PHYS_PAGES" else sysconf(name)


def with_stream(model, plan):
    """A hash of all batches so far stands for the weights. Once a rank falls behind, it is let to skip. Once
    one has no memory for its rest, all get a folder.
    """
    transform = tokenize if plan.on_error == "raise" else tokenize_or_fail
    options = {"on_error": plan.on_error, "max_errors": WRONG, "elastic": True, **plan.reading}
    dataset = reshuffle.torch.Dataset(tail=plan.tail, transform=transform, **options)
    rank = reshuffle.connect().name(), int(os.environ["LOCAL_RANK"])
    layout, held_out = from_all(rank), validation_loader(plan)
    is_slow = SETTINGS["has_a_laggard"] and rank == min(layout)
    saved = load(model) or {"name": None, "skips": False, "stream": None}
    spill_dir = None
    if plan.memory_pages is not None:
        shrink_memory(plan.memory_pages)
    while True:
        stream = make_stream(dataset, plan, saved["skips"], is_slow, spill_dir)
        name, epoch = saved["name"], None
        if saved["stream"]:
            stream.load_state_dict(saved["stream"])
        stream.commit(0)
        pairs, skipped = stream.marked(), stream.skipped
        for number in itertools.count(1):
            faulthandler.dump_traceback_later(60)
            try:
                batch, mark = next(pairs)
                own = np.concatenate(batch).tolist()
            except reshuffle.FellBehind:
                own = "fell_behind"
            except reshuffle.Unreadable as error:
                if plan.memory_pages is None or "in memory" not in str(error):
                    raise
                own = "out_of_memory"
            everyone = sorted(from_all((rank, own, stream.epoch, stream.skipped - skipped)))
            _, batches, epochs, skips = zip(*everyone, strict=True)
            alarms = [it if isinstance(it, str) else None for it in batches]
            if any(alarms):
                break
            before, name = name, hashlib.sha256(repr((name, batches)).encode()).hexdigest()[:16]
            stream.commit(mark)
            skipped, tokens = stream.skipped, [token for it in batches for token in it]
            time.sleep(0.1 * len(tokens) / len(JOB["corpus"]))
            if dist.get_rank() == 0:
                what = {"tokens": tokens, "epochs": epochs, "epoch": min(epochs), "skipped": sum(skips)}
                note("step", before=before, after=name, layout=[sorted(layout), saved["skips"]], **what)
            if epoch is not None and min(epochs) > epoch:
                if dist.get_rank() == 0:
                    note("trained", epoch=epoch)
                model.validate(held_out)
            epoch = min(epochs)
            stops = is_told_to_stop() or epoch >= plan.epochs
            if stops or number % (5 * plan.save_every) == 0:
                stream.gather()
                save(model, saved | {"name": name, "stream": stream.state_dict()})
            if stops:
                stream.close()
                return name
        if dist.get_rank() == 0:
            note("alarm", epochs=epochs, raised=alarms)
        stream.gather()
        spill_dir = ROOT if "out_of_memory" in alarms else spill_dir
        skips = saved["skips"] or "fell_behind" in alarms
        saved = {"name": name, "skips": skips, "stream": stream.state_dict()}
        stream.close()


def validation_loader(plan):
    if not SETTINGS["validation"]:
        return None
    return DataLoader(reshuffle.torch.ValidationDataset(transform=decode), plan.batch)


def with_loader(model, plan):
    dataset = reshuffle.torch.Dataset(tail=plan.tail, transform=decode, elastic=True, **plan.reading)
    if SETTINGS.get("by_steps"):
        sampler = dataset.batch_sampler(global_batch=plan.steps * SETTINGS["readers"])
        loader = DataLoader(dataset, batch_sampler=sampler, num_workers=plan.loaders)
    else:
        loader = DataLoader(dataset, plan.batch, num_workers=plan.loaders)
    train = globals()[f"with_{SETTINGS['framework']}"]
    train(model, Counter(model, dataset, plan), loader, validation_loader(plan), plan)
    return model.name()


def make_plan():
    """Each start of the ranks has its own."""
    goal, readers = ROOT / "epochs", SETTINGS["readers"]
    return SimpleNamespace(
        epochs=int(goal.read_text()) if goal.exists() else 100_000,
        batch=readers // dist.get_world_size() if readers else random.choice([3, 8, 16]),
        steps=random.choice(BATCH_STEPS if SETTINGS["mixes"] else [3, 4, 7]),
        tail=random.choice(["drop", "pad"]) if SETTINGS.get("by_steps") or SETTINGS["stage"] else "pad",
        loaders=random.choice([0, 0, 2]),
        accumulation=1 if IS_EARLIER else random.choice([1, 1, 2, 3]),
        save_every=random.choice([1, 2, 5]),
        saves_when_hit=not IS_EARLIER and random.random() < 0.5,
        memory_pages=random.choice([None, None, 0, 300]),
        validates_first=random.random() < 0.5,
        on_error=SETTINGS.get("on_error", "raise"),
        reading={} if IS_EARLIER else {"threads": random.choice([0, 1, 3])},
    )


def main():
    framework = SETTINGS["framework"]
    if framework in ("accelerate", "lightning", "transformers"):
        importlib.import_module(f"reshuffle.{framework}")  # Slow, so before the group's timeout begins.
    dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=30))
    SAVED.mkdir(exist_ok=True)
    plan, model = from_rank_0(make_plan), Counts()
    if dist.get_rank() == 0:
        note("plan", **vars(plan), ranks=dist.get_world_size())
    weights = (with_stream if SETTINGS["stage"] else with_loader)(model, plan)
    if dist.get_rank() == 0:
        note("finished", weights=weights, may_be_early=framework == "transformers" and plan.saves_when_hit)
    dist.barrier()
    os._exit(0)  # Gloo's threads may abort a normal exit.


try:
    main()
except Exception as error:
    origin = Path(traceback.extract_tb(error.__traceback__)[-1].filename)
    if isinstance(error, reshuffle.Error) or origin.is_relative_to(Path(reshuffle.__file__).parent):
        note("error", host=os.uname().nodename, error=type(error).__name__, text=str(error)[-300:])
    raise
