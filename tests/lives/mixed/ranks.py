"""Training programs, written as the guides say. Each rank records its batches and steps, and its end.

As a program it imports a way's libraries once, which takes seconds, and forks the ranks of each launch.
A line of its input has the plan and each rank's variables, and it answers once all have ended.
"""

import datetime
import faulthandler
import importlib
import json
import os
import signal
import sys
import time
import traceback
from itertools import count
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle.torch
from cluster import PATIENCE_S, wait_until

from .model import READERS
from .plan import BUFFER, SOURCES, Plan, is_bad, number_of, shape_of, tokens_of

MODULES = {"lightning": "lightning", "trainer": "transformers", "accelerate": "accelerate"}
MOST_TOKENS = 8


def note(plan, **fields):
    with Path(plan.folder, f"rank-{os.environ['RANK']}.jsonl").open("a") as record:
        print(json.dumps({"at": time.monotonic(), **fields}), file=record)


def code_of(key):
    return number_of(key) * len(SOURCES) + SOURCES.index(key.partition("/")[0])


def key_of(code):
    return f"{SOURCES[code % len(SOURCES)]}/{code // len(SOURCES)}"


def make_dataset(plan):
    def decode(key, sample):
        assert sample.decode().strip() == key
        if plan.on_error != "raise" and is_bad(key):
            raise ValueError("a bad sample")
        if plan.way == "pack":
            return code_of(key) * MOST_TOKENS + np.arange(len(tokens_of(key)))
        return key if plan.way == "group" else {"codes": code_of(key)}

    return reshuffle.torch.Dataset(tail=plan.tail, transform=decode, on_error=plan.on_error, elastic=True)


def make_loader(plan):
    dataset, samples = make_dataset(plan), plan.batch_steps * READERS
    if plan.has_sampler:
        return DataLoader(dataset, batch_sampler=dataset.batch_sampler(samples), num_workers=plan.num_workers)
    return DataLoader(dataset, samples // dist.get_world_size(), num_workers=plan.num_workers)


class Model(torch.nn.Module):
    def __init__(self, plan):
        super().__init__()
        self.weight, self.plan = torch.nn.Parameter(torch.zeros(1)), plan

    def forward(self, codes):
        note(self.plan, batch=[*map(key_of, codes.tolist())])
        return {"loss": self.weight.sum()}


class Optimizer(torch.optim.SGD):
    def __init__(self, model):
        super().__init__(model.parameters(), lr=0.1)
        self.plan, self.steps = model.plan, model.plan.first_step

    def step(self, closure=None):
        loss, plan = super().step(closure), self.plan
        self.steps += 1
        note(plan, step=self.steps)
        if self.steps == plan.killed_at:
            note(plan, end=None)
        if self.steps == plan.pauses_at and dist.get_rank() == 0:
            Path(plan.folder, "reached").touch()
            wait_until(Path(plan.folder, "go").exists, "the operator is done")
        dist.barrier()
        if self.steps == plan.killed_at:
            os.killpg(0, signal.SIGKILL)
        return loss

    def is_time_to_save(self):
        return self.steps % self.plan.save_every == 0 or self.steps == self.plan.max_steps

    def save(self, state):
        if dist.get_rank() == 0:
            torch.save(state, Path(self.plan.folder, f"checkpoint-{self.steps}"))


def with_dataset(plan, model, optimizer):
    loader, first = make_loader(plan), 0
    if plan.resume:
        loader.dataset.load_state_dict(state := torch.load(plan.resume))
        first = state["resume_at"]
    for epoch in count(first):
        loader.dataset.set_epoch(epoch)
        for number, batch in enumerate(loader, 1):
            model(**batch)
            optimizer.step()
            if optimizer.is_time_to_save():
                optimizer.save(loader.dataset.state_dict(batches=number))
            if optimizer.steps == plan.max_steps:
                return


def with_loader(plan, model, optimizer):
    loader = reshuffle.torch.EpochLoader(make_loader(plan))
    if plan.resume:
        loader.load_state_dict(torch.load(plan.resume))
    for epoch in count(loader.next_epoch):
        loader.set_epoch(epoch)
        for number, batch in enumerate(loader, 1):
            model(**batch)
            optimizer.step()
            loader.commit(number)
            if optimizer.is_time_to_save():
                optimizer.save(loader.state_dict())
            if optimizer.steps == plan.max_steps:
                return


def with_stream(plan, _model, optimizer):
    stage = reshuffle.pack(8, 4) if plan.way == "pack" else reshuffle.group(shape_of, 4, buffer=BUFFER)
    stream = reshuffle.torch.Stream(make_dataset(plan), stage, laggards="skip", num_workers=plan.num_workers)
    if plan.resume:
        stream.load_state_dict(torch.load(plan.resume))
    skipped = stream.skipped
    for batch, mark in stream.marked():
        if plan.way == "pack":
            batch = [f"{key_of(it // MOST_TOKENS)}+{it % MOST_TOKENS}" for it in batch.flatten().tolist()]
        assert set(mark.keys) == {it.partition("+")[0] for it in batch}
        note(plan, batch=batch, epoch=stream.epoch, skipped=stream.skipped - skipped)
        optimizer.step()
        stream.commit(mark)
        if optimizer.is_time_to_save():
            stream.gather()
            optimizer.save(stream.state_dict())
        if optimizer.steps == plan.max_steps:
            return


def with_accelerate(plan, model, own_optimizer):
    from accelerate import Accelerator

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=plan.accumulation)
    loader = reshuffle.accelerate.prepare(accelerator, make_loader(plan))
    model, optimizer = accelerator.prepare(model, own_optimizer)
    if plan.resume:
        accelerator.load_state(plan.resume)
    for epoch in count(loader.next_epoch):
        loader.set_epoch(epoch)
        for batch in loader:
            with accelerator.accumulate(model):
                accelerator.backward(model(**batch)["loss"])
                optimizer.step()
                optimizer.zero_grad()
            if accelerator.sync_gradients and own_optimizer.is_time_to_save():
                accelerator.save_state(Path(plan.folder, f"checkpoint-{own_optimizer.steps}"))
                if own_optimizer.steps == plan.max_steps:
                    return


def with_lightning(plan, model, optimizer):
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = model

        def training_step(self, batch):
            return self.model(**batch)["loss"]

        def configure_optimizers(self):
            return optimizer

    class Saves(ModelCheckpoint):
        FILE_EXTENSION = ""

    names = {"filename": "checkpoint-{step}", "auto_insert_metric_name": False}
    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=int(os.environ["LOCAL_WORLD_SIZE"]),
        num_nodes=int(os.environ["GROUP_WORLD_SIZE"]),
        strategy="ddp",
        max_steps=plan.max_steps,
        accumulate_grad_batches=plan.accumulation,
        callbacks=[Saves(plan.folder, save_top_k=-1, every_n_train_steps=plan.save_every, **names)],
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(Module(), datamodule=reshuffle.lightning.DataModule(make_loader(plan)), ckpt_path=plan.resume)
    trainer.save_checkpoint(Path(plan.folder, f"checkpoint-{trainer.global_step}"))


def with_trainer(plan, model, optimizer):
    from transformers import TrainingArguments

    arguments = TrainingArguments(
        plan.folder,
        use_cpu=True,
        max_steps=plan.max_steps,
        per_device_train_batch_size=plan.batch_steps * READERS // dist.get_world_size(),
        gradient_accumulation_steps=plan.accumulation,
        dataloader_num_workers=plan.num_workers,
        save_steps=plan.save_every,
        disable_tqdm=True,
    )
    trainer = reshuffle.transformers.Trainer(
        model, arguments, train_dataset=make_dataset(plan), optimizers=(optimizer, None)
    )
    trainer.train(resume_from_checkpoint=plan.resume)


def be_a_rank(plan, variables):
    """Never returns. It leads a process group, so that its loader's processes end with it."""
    os.setpgid(0, 0)
    try:
        os.environ.update(variables)
        os.dup2(2, 1)
        faulthandler.dump_traceback_later(2 * PATIENCE_S, exit=True)
        timeout, place = datetime.timedelta(seconds=PATIENCE_S), f"file://{plan.folder}/rendezvous"
        rank, ranks = int(variables["RANK"]), int(variables["WORLD_SIZE"])
        dist.init_process_group("gloo", place, timeout, ranks, rank)
        train, model = with_stream if plan.is_stream else globals()[f"with_{plan.way}"], Model(plan)
        try:
            train(plan, model, Optimizer(model))
            note(plan, end=None)
        except reshuffle.StateMismatch as refusal:
            note(plan, end=str(refusal))
        dist.barrier()
    except BaseException:
        note(plan, error=traceback.format_exc())
    finally:
        os.killpg(0, signal.SIGKILL)


def main():
    import torch.distributed.nn  # noqa: F401  # which the first optimizer would import in every rank

    importlib.import_module("torch._dynamo")
    if module := MODULES.get(sys.argv[1]):
        importlib.import_module(f"reshuffle.{module}")
    for line in sys.stdin:
        plan, everyone = json.loads(line)
        for pid in [os.fork() or be_a_rank(Plan(*plan), it) for it in everyone]:
            os.waitpid(pid, 0)
        print("ended", flush=True)


if __name__ == "__main__":
    main()
