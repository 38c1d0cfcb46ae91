"""One Lightning program with many variations, for test_lightning_resumes.py."""

import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import lightning
import torch
import torch.distributed as dist
from lightning.pytorch.plugins import MixedPrecision

from framework_runs import EPOCHS, Recording, number_of, rank, wrapped
from reshuffle import one_for_one
from reshuffle.lightning import DataModule

logging.getLogger("lightning.pytorch").setLevel(logging.ERROR)


def save(trainer, path):
    """Only the first rank makes a checkpoint, as on an exception there. The others just meet its barrier."""
    if rank() == 0:
        trainer.save_checkpoint(path)
    else:
        dist.barrier()


@dataclass
class Program:
    is_told: bool
    """Whether it has the lines that docs/lightning.md asks of it."""
    trainer: dict | Callable = field(default_factory=dict)
    """Options, or a function of the batch size that gives them."""
    hooks: tuple = ("on_train_batch_end", "on_train_epoch_end")
    """Where it saves."""
    loader: dict = field(default_factory=dict)
    beside: object = None
    """Another loader for Lightning to read."""
    wrap: Callable | None = None
    wrapper: dict = field(default_factory=dict)
    """The options of `wrapped`."""
    is_one_for_one: bool = True
    is_an_iterator: bool = False
    cut: int | None = None
    """After how many samples a wrapper ends each epoch, or else `limit_train_batches` does."""
    skips_rest_at: int | None = None
    overflows_at: tuple = ()
    manual: str | None = None
    """Which method of `Manual` trains."""
    every: int = 3
    fetches: bool = False

    def __call__(self, run):
        options = dict(self.trainer(run.batch_size) if callable(self.trainer) else self.trainer)
        if self.cut and self.is_told:
            options["limit_train_batches"] = self.cut // run.batch_size
        if self.overflows_at:
            options["plugins"] = MixedPrecision("16-mixed", "cpu", torch.amp.GradScaler("cpu"))
        if dist.is_initialized():
            options |= {"strategy": "ddp", "devices": dist.get_world_size()}
        saving = lightning.Callback()
        for hook in self.hooks:
            setattr(saving, hook, lambda trainer, *_, hook=hook: run.save(hook, partial(save, trainer)))
        options = {"max_epochs": EPOCHS, "limit_val_batches": 0, "callbacks": saving} | options
        module = (Manual if self.manual else Fetching if self.fetches else Module)(self, run)
        trainer = lightning.Trainer(accelerator="cpu", barebones=True, **options)
        trainer.fit(module, Data(self, run), ckpt_path=run.checkpoint)


class Data(DataModule):
    def __init__(self, program, run):
        super().__init__(run.loader(**program.loader))
        self.program = program

    def train_dataloader(self):
        loader, program = super().train_dataloader(), self.program
        if program.wrap and program.is_told:
            loader = loader.through(one_for_one(program.wrap) if program.is_one_for_one else program.wrap)
        elif program.is_an_iterator:
            loader = program.wrap(loader)
        elif program.cut:
            loader = wrapped(loader, program.wrap, lambda it: program.cut // it.batch_size)
        elif program.wrap:
            loader = wrapped(loader, program.wrap, **program.wrapper)
        return loader if program.beside is None else {"ours": loader, "other": program.beside}

    def val_dataloader(self):
        return torch.utils.data.DataLoader([0, 1])


class Module(lightning.LightningModule):
    def __init__(self, program, run):
        super().__init__()
        self.program, self.run, self.model = program, run, run.model

    def loss(self, batch):
        batch = batch.get("ours", batch)
        return self.model(**batch)["loss"] * (
            torch.inf if number_of(batch) in self.program.overflows_at else 1
        )

    def on_train_batch_start(self, batch, _):
        at = self.program.skips_rest_at
        return -1 if at is not None and number_of(batch) == at else None

    def training_step(self, batch):
        return self.loss(batch)

    def validation_step(self, _):
        pass

    def configure_optimizers(self):
        return Recording(self.model)


class Fetching(Module):
    """Holds the next batch while it trains on one."""

    held, steps = None, 0

    def training_step(self, dataloader_iter):
        batch, self.held = self.held or next(dataloader_iter), None
        with suppress(StopIteration):
            self.held = next(dataloader_iter)
        self.steps += 1
        loss = self.loss(batch[0])
        if dataloader_iter.done and self.held:
            loss, self.held, self.steps = loss + self.loss(self.held[0]), None, self.steps + 1
        return loss

    def optimizer_step(self, *arguments):
        super().optimizer_step(*arguments)
        if self.program.is_told:
            self.trainer.train_dataloader.commit(self.steps, ahead=True)

    def on_train_epoch_end(self):
        self.steps = 0


class Manual(Module):
    """Steps at every few batches and at the job's last, so gradients wait from one epoch for the next."""

    automatic_optimization = False

    def __init__(self, program, run):
        super().__init__(program, run)
        self.other = torch.nn.Parameter(torch.ones(1), requires_grad=not dist.is_initialized())
        self.is_stale = False

    def configure_optimizers(self):
        if self.program.manual in ("two_optimizers", "in_turns"):
            return Recording(self.model), torch.optim.SGD([self.other])
        return None if self.program.manual == "no_optimizer" else Recording(self.model)

    def on_train_start(self):
        if self.program.is_told:
            self.trainer.train_dataloader.commit(0)

    def training_step(self, batch, batch_idx):
        self.is_last = self.trainer.is_last_batch and self.current_epoch == EPOCHS - 1
        self.is_due = (batch_idx + 1) % self.program.every == 0 or self.is_last
        getattr(self, self.program.manual)(batch)
        if "training_step" in self.program.hooks:
            self.run.save("training_step", partial(save, self.trainer))

    def on_train_batch_end(self, *_):
        if self.program.manual == "in_a_hook" and self.is_due:
            self.step()

    def on_train_epoch_start(self):
        if self.program.manual == "at_epoch_start":
            self.step()

    def step(self, index=0):
        optimizer = self.optimizers()[index] if len(self.trainer.optimizers) > 1 else self.optimizers()
        optimizer.step()
        optimizer.zero_grad()

    def commit(self):
        if self.program.is_told:
            self.trainer.train_dataloader.commit_current()

    def accumulating(self, batch):
        self.manual_backward(self.loss(batch))
        if self.is_due:
            self.step()

    at_epoch_start = accumulating

    def in_a_hook(self, batch):
        self.manual_backward(self.loss(batch))

    def beside_a_norm(self, batch):
        self.accumulating(batch)
        self.other.data *= 0.9

    def past_lightning(self, batch):
        self.loss(batch).backward()
        if self.is_due:
            self.trainer.optimizers[0].step()
            self.zero_grad()

    def step_first(self, batch):
        if self.model.weights.grad is not None:
            self.step()
        self.manual_backward(self.loss(batch))
        if self.is_last:
            self.step()

    def dropping_the_last(self, batch):
        self.is_due &= not self.trainer.is_last_batch
        self.accumulating(batch)
        if self.trainer.is_last_batch:
            self.zero_grad()
            self.commit()

    def two_optimizers(self, batch):
        self.manual_backward(self.loss(batch))
        self.step(0)
        self.manual_backward(self.other.sum())
        self.step(1)

    def in_turns(self, batch):
        self.manual_backward(self.loss(batch))
        self.step(0)
        if self.is_due:
            self.step(1)
        else:
            self.commit()

    def by_hand(self, batch):
        self.clearing_late(batch)
        if self.is_due:
            self.zero_grad()

    no_optimizer = by_hand

    def clearing_late(self, batch):
        if self.is_stale:
            self.zero_grad()
        self.manual_backward(self.loss(batch))
        self.is_stale = self.is_due
        if self.is_due:
            self.model.update()
            self.commit()
