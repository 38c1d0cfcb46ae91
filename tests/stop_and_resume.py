"""One rank of runs that stop at random and resume: stop_and_resume.py FRAMEWORK FOLDER SEEDS SOCKET...

The model has a weight for each sample in each epoch, which counts the optimizer's steps on it. A run goes on
from a checkpoint and nothing else, so the last weights are the whole record. SEEDS is FIRST:END.
"""

import gc
import importlib
import logging
import os
import random
import shutil
import sys
import warnings
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from itertools import count, islice
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle.torch

SAMPLES = 47
EPOCHS = 3
STOPS = 4


class Stop(Exception):
    pass


class Numbers(reshuffle.torch.Dataset):
    def __getitem__(self, index):
        return {"x": self.part.epoch * SAMPLES + int(Path(super().__getitem__(index)[0]).stem)}


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.steps = torch.nn.Parameter(torch.zeros(EPOCHS * SAMPLES))

    def forward(self, x):
        return {"loss": self.steps[x].sum()}


class Counting(torch.optim.Optimizer):
    def __init__(self, model):
        super().__init__(model.parameters(), {"lr": 1.0})

    def step(self, closure=None):
        loss = closure and closure()
        (steps,) = self.param_groups[0]["params"]
        if steps.grad is not None:
            steps.data += steps.grad != 0
        return loss


@dataclass
class Run:
    """From a start or a resume to the next stop. All ranks draw the same."""

    chance: random.Random
    folder: Path
    socket: str
    may_stop: bool

    def __post_init__(self):
        self.batch_size = self.chance.choice([2, 3, 5, 9])
        self.accumulation = self.chance.choice([1, 2, 3, 5])
        self.has_processes = self.chance.random() < 0.15
        self.peek_rate = self.chance.choice([0, 0.03 if self.has_processes else 0.2])
        self.has_stopped = False
        self.places, self.notes = [], []
        self._visits_left = self.chance.choice([1, 2, self.chance.randint(1, 12)])

    def loader(self):
        processes = {"num_workers": 1, "persistent_workers": True} if self.has_processes else {}
        return DataLoader(Numbers(self.socket, tail="pad"), self.batch_size, **processes)

    def stops_at(self, *places):
        self.places = [self.chance.choice(places)]

    def is_stop(self, place):
        if not self.may_stop or self.has_stopped or place not in self.places:
            return False
        self._visits_left -= 1
        self.has_stopped = self._visits_left == 0
        return self.has_stopped

    def maybe_peek(self, loader, most=3, *, on_one_rank=False):
        batches, is_time = self.chance.randint(1, 3), self.chance.random() < self.peek_rate
        if is_time and most > 0 and not (on_one_rank and dist.get_rank()):
            assert list(islice(loader, min(batches, most)))


def with_dataset(run):
    """The loop keeps the count, and so saves only after a step."""
    model, loader, path = Model(), run.loader(), run.folder / "saved"
    optimizer, dataset, first_epoch = Counting(model), loader.dataset, 0
    run.stops_at("step")
    if path.exists():
        saved = torch.load(path)
        model.load_state_dict(saved["model"])
        dataset.load_state_dict(saved["data"])
        first_epoch = saved["data"]["resume_at"]
    if first_epoch < EPOCHS:
        dataset.set_epoch(first_epoch)
        run.maybe_peek(loader, min(len(loader) // 2 - 2 * run.has_processes, 1))
    parallel = torch.nn.parallel.DistributedDataParallel(model)
    for epoch in range(first_epoch, EPOCHS):
        dataset.set_epoch(epoch)
        for number, batch in enumerate(loader, 1):
            parallel(**batch)["loss"].backward()
            if number % run.accumulation == 0 or number == len(loader):
                optimizer.step()
                optimizer.zero_grad()
                if run.is_stop("step"):
                    save(path, model, dataset.state_dict(number * run.batch_size))
                    return model
    return model


def with_epoch_loader(run):
    """Gradients are carried over from one epoch to the next."""
    model, loader, path = Model(), reshuffle.torch.EpochLoader(run.loader()), run.folder / "saved"
    optimizer, batches = Counting(model), 0
    run.stops_at("batch", "gradient", "step", "epoch")
    loader.set_epoch(0)  # since earlier runs in this process have read it
    loader.commit(0)
    run.maybe_peek(loader, 1)
    if path.exists():
        saved = torch.load(path)
        model.load_state_dict(saved["model"])
        loader.load_state_dict(saved["data"])
    parallel = torch.nn.parallel.DistributedDataParallel(model)
    set_epoch = run.chance.choice([loader.set_epoch, loader.dataset.set_epoch, loader.sampler.set_epoch])

    def visit(place):
        if run.is_stop(place):
            raise Stop

    try:
        for epoch in range(loader.next_epoch, EPOCHS):
            set_epoch(epoch)
            run.maybe_peek(
                loader, min(loader.next_pass_length() - 1, 3 if batches >= run.accumulation else 1)
            )
            left = loader.next_pass_length()
            for number, batch in enumerate(loader, 1):
                left -= 1
                visit("batch")
                parallel(**batch)["loss"].backward()
                batches += 1
                run.maybe_peek(loader, left)
                visit("gradient")
                if batches % run.accumulation == 0:
                    optimizer.step()
                    optimizer.zero_grad()
                    loader.commit(number)
                    visit("step")
            visit("epoch")
        optimizer.step()
    except Stop:
        save(path, model, loader.state_dict())
    return model


def fetch_ahead(batches, lead):
    held = deque()
    for batch in batches:
        held.append(batch)
        if len(held) > lead:
            yield held.popleft()
    yield from held


class Preloading:
    """Holds one batch, as the CUDA prefetcher of NVIDIA's examples does."""

    def __init__(self, batches):
        self.batches = iter(batches)
        self.held = next(self.batches, None)

    def __iter__(self):
        return self

    def __next__(self):
        batch, self.held = self.held, next(self.batches, None)
        if batch is None:
            raise StopIteration
        return batch


WRAPPERS = {
    "none": lambda batches: batches,
    "one ahead": lambda batches: fetch_ahead(batches, 1),
    "three ahead": lambda batches: fetch_ahead(batches, 3),
    "preloading": Preloading,
}


def plain_steps(model, _chance):
    optimizer = Counting(model)

    def train(batch):
        model(**batch)["loss"].backward()
        optimizer.step()
        optimizer.zero_grad()

    return train


def compiled_steps(model, _chance):
    optimizer = Counting(model)
    torch.compiler.reset()
    step = torch.compile(lambda: optimizer.step(), backend="eager")

    def train(batch):
        model(**batch)["loss"].backward()
        step()
        optimizer.zero_grad()

    return train


def two_optimizers(model, chance):
    """As in a GAN. The second steps less often."""
    other = torch.nn.Linear(1, 1)
    train_first, optimizer = plain_steps(model, chance), torch.optim.SGD(other.parameters())

    def train(batch):
        train_first(batch)
        if chance.random() < 0.3:
            other(torch.ones(1)).backward()
            optimizer.step()

    return train


def closures(model, chance):
    """As under LBFGS, which runs a batch any number of times."""
    optimizer = Counting(model)

    def run(batch):
        for _ in range(chance.randint(5, 9)):
            optimizer.zero_grad()
            model(**batch)["loss"].backward()

    return lambda batch: optimizer.step(lambda: run(batch))


def scaled_steps(model, chance):
    """The scaler skips the step of a batch that overflows, which is then tried again with a lower scale."""
    optimizer, scaler = Counting(model), torch.amp.GradScaler("cpu")

    def train(batch):
        for factor in [torch.inf] * chance.choice([0, 0, 4]) + [1]:
            scaler.scale(model(**batch)["loss"] * factor).backward()
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()

    return train


def steps_in_backward(model, _chance):
    optimizer = Counting(model)
    model.steps.register_post_accumulate_grad_hook(lambda _: optimizer.step() or optimizer.zero_grad())
    return lambda batch: model(**batch)["loss"].backward()


def updates_by_hand(model, _chance):
    def train(batch):
        model(**batch)["loss"].backward()
        model.steps.data += model.steps.grad != 0
        optimizer.zero_grad()

    optimizer = Counting(model)
    return train


STEPS = [
    plain_steps,
    compiled_steps,
    two_optimizers,
    closures,
    scaled_steps,
    steps_in_backward,
    updates_by_hand,
]


def with_wrappers(run):
    """Steps of every kind, on batches that may have been fetched ahead. Each rank has its own weights."""
    model, loader = Model(), reshuffle.torch.EpochLoader(run.loader())
    path, chance, epoch = run.folder / str(dist.get_rank()), run.chance, 0
    # A program keeps its kind of step when it resumes.
    steps, wrapper = random.Random(run.folder.name).choice(STEPS), chance.choice(list(WRAPPERS))
    train, wrap, spans_epochs = steps(model, chance), WRAPPERS[wrapper], chance.random() < 0.3
    run.notes += [steps.__name__, wrapper, spans_epochs, run._visits_left]
    run.stops_at("batch", "step", "epoch")
    loader.set_epoch(0)  # since earlier runs in this process have read it
    loader.commit(0)
    if path.exists():
        saved = torch.load(path)
        model.load_state_dict(saved["model"])
        loader.load_state_dict(saved["data"])
        epoch = chance.choice([saved["epoch"] if saved["counts"] else loader.next_epoch, loader.next_epoch])
        if loader._course.needs_epoch:
            loader.set_epoch(epoch)

    def visit(place):
        if run.is_stop(place):
            state = {"model": model.state_dict(), "data": loader.state_dict(), "epoch": epoch}
            torch.save(state | {"counts": place == "epoch" and not spans_epochs}, path)
            raise Stop

    with suppress(Stop):
        while epoch < EPOCHS:
            passes = range(EPOCHS - epoch if spans_epochs else 1)
            pairs = (pair for _ in passes for pair in loader.marked())
            for batch, at in wrap(pairs) if spans_epochs else zip(wrap(loader), count(1)):
                visit("batch")
                train(batch)
                loader.commit(at, ahead=True)
                with torch.no_grad():
                    model(**batch)  # an evaluation
                visit("step")
            epoch += len(passes)
            visit("epoch")
    dist.all_reduce(model.steps.data)
    return model


def save(path, model, data):
    if dist.get_rank() == 0:
        torch.save({"model": model.state_dict(), "data": data}, path)


def with_accelerate(run):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator, model = Accelerator(cpu=True, gradient_accumulation_steps=run.accumulation), Model()
    loader, path = prepare(accelerator, run.loader()), run.folder / "saved"
    parallel, optimizer = accelerator.prepare(model, Counting(model))
    run.stops_at("batch", "gradient", "step", "epoch")
    loader.set_epoch(0)  # since earlier runs in this process have read it
    if path.exists():
        accelerator.load_state(path)
        loader.set_epoch(loader.next_epoch)

    def visit(place):
        if run.is_stop(place):
            raise Stop

    try:
        for _ in range(loader.next_epoch, EPOCHS):
            left = loader.next_pass_length()
            # Only `peek` may look at all of a short rest.
            run.maybe_peek(loader if left > 3 else loader.peek(left), left)
            for batch in loader:
                left -= 1
                run.maybe_peek(loader, left)
                visit("batch")
                with accelerator.accumulate(parallel):
                    accelerator.backward(parallel(**batch)["loss"])
                    visit("gradient")
                    optimizer.step()
                    optimizer.zero_grad()
                visit("step")
            visit("epoch")
    except Stop:
        accelerator.save_state(path)
    return model


def with_lightning(run, by_hand=False):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    logging.getLogger("lightning.pytorch").setLevel(logging.ERROR)
    path, chance = run.folder / "saved.ckpt", run.chance
    hooks = ["on_train_start", "on_train_epoch_start", "on_train_batch_start", "on_before_backward"]
    hooks += ["on_before_optimizer_step", "on_train_batch_end", "on_train_epoch_end"]
    hooks += ["on_validation_batch_start", "on_validation_end"]
    way = chance.choice(["kill", "exception", "should_stop", "max_steps"])
    last_hook = chance.choice(["on_train_epoch_end", "on_train_end"])
    is_resumed, reads_length_early = path.exists(), chance.random() < 0.5
    run.stops_at(*hooks)

    class Module(Plain):
        def validation_step(self, batch):
            pass

        def val_dataloader(self):
            return [0]

        def configure_optimizers(self):
            assert not reads_length_early or self.trainer.estimated_stepping_batches
            return Counting(self.model)

    class ByHand(Module):
        """Gradients are carried over from one epoch to the next."""

        automatic_optimization = False

        def on_train_start(self):
            self.trainer.train_dataloader.commit(0)

        def training_step(self, batch, batch_idx):
            self.manual_backward(self.model(**batch)["loss"])
            is_last = self.trainer.is_last_batch and self.current_epoch == EPOCHS - 1
            if (batch_idx + 1) % run.accumulation == 0 or is_last:
                self.optimizers().step()
                self.optimizers().zero_grad()

        def on_validation_model_zero_grad(self):
            pass

    class Events(lightning.Callback):
        def on_exception(self, trainer, *_):
            if way == "exception":
                trainer.save_checkpoint(path)

    def on(hook):
        def visit(_self, trainer, *_):
            if hook != "on_train_end":
                run.maybe_peek(trainer.train_dataloader, on_one_rank=True)
            if way != "max_steps" and run.is_stop(hook):
                trainer.should_stop = way == "should_stop"
                if way == "kill":
                    trainer.save_checkpoint(path)
                if not trainer.should_stop:
                    raise Stop
            run.has_stopped |= trainer.global_step == trainer.max_steps
            if run.has_stopped and hook in (last_hook, "on_train_end") and not saved:
                trainer.save_checkpoint(path)
                saved.append(hook)

        setattr(Events, hook, visit)

    saved = []
    for hook in (*hooks, "on_train_end"):
        on(hook)
    max_steps = chance.choice([-1, 1000])
    if way == "max_steps" and run.may_stop:
        max_steps = (torch.load(path)["global_step"] if is_resumed else 0) + chance.randint(1, 8)
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp",
        devices=dist.get_world_size(),
        max_epochs=EPOCHS,
        max_steps=max_steps,
        accumulate_grad_batches=1 if by_hand else run.accumulation,
        val_check_interval=chance.choice([1.0, 2]),
        limit_val_batches=chance.choice([0, 1]),
        reload_dataloaders_every_n_epochs=chance.choice([0, 0, 1]),
        use_distributed_sampler=True,
        callbacks=Events(),
        barebones=True,
    )
    module = (ByHand if by_hand else Module)(Model())
    with suppress(Stop):
        trainer.fit(module, datamodule=DataModule(run.loader()), ckpt_path=path if is_resumed else None)
    return module.model


def with_lightning_by_hand(run):
    return with_lightning(run, by_hand=True)


def with_transformers(run):
    import transformers

    from reshuffle.transformers import Trainer

    transformers.logging.set_verbosity_error()
    hooks = ["on_epoch_begin", "on_step_begin", "on_substep_end", "on_pre_optimizer_step", "on_step_end"]
    hooks += ["on_epoch_end"]
    way = run.chance.choice(["sigterm", "exception", "should_training_stop"])
    run.stops_at(*hooks)

    class Events(transformers.TrainerCallback):
        pass

    def on(hook):
        def visit(_self, _arguments, _state, control, train_dataloader, **_):
            run.maybe_peek(train_dataloader, on_one_rank=True)
            if not run.is_stop(hook):
                return
            if way == "exception":
                raise Stop
            control.should_training_stop = True
            if way == "sigterm":
                trainer._save_checkpoint(trainer.model, None)  # as enable_jit_checkpoint does

        setattr(Events, hook, visit)

    for hook in ("on_train_begin", *hooks):
        on(hook)
    loader, model = run.loader(), Model()
    arguments = transformers.TrainingArguments(
        run.folder,
        use_cpu=True,
        num_train_epochs=EPOCHS,
        per_device_train_batch_size=run.batch_size,
        gradient_accumulation_steps=run.accumulation,
        dataloader_num_workers=loader.num_workers,
        dataloader_persistent_workers=loader.persistent_workers,
        ignore_data_skip=run.chance.random() < 0.3,
        save_strategy=run.chance.choice(["steps", "epoch"]),
        save_steps=run.chance.choice([1, 3]),
        disable_tqdm=True,
        logging_strategy="no",
        ddp_find_unused_parameters=False,
    )
    trainer = Trainer(
        model,
        arguments,
        train_dataset=loader.dataset,
        optimizers=(Counting(model), None),
        callbacks=[Events()],
    )
    trainer.remove_callback(transformers.PrinterCallback)
    is_resumed = any(run.folder.glob("checkpoint-*"))
    dist.barrier()
    with suppress(Stop):
        trainer.train(is_resumed)
    return model


def check(train, folder, socket, seed):
    chance, runs = random.Random(seed), []
    while not runs or runs[-1].has_stopped:
        runs.append(Run(chance, folder, socket, may_stop=len(runs) < STOPS))
        model = train(runs[-1])
        gc.collect()  # or else a later loader's process inherits this run's loader, and may crash freeing it
        dist.barrier()
    padding = -SAMPLES % dist.get_world_size()
    for epoch, steps in enumerate(model.steps.detach().view(EPOCHS, SAMPLES)):
        missed, repeated = int((steps == 0).sum()), int((steps - 1).relu().sum())
        story = [(run.batch_size, run.accumulation, run.places, run.peek_rate, *run.notes) for run in runs]
        assert not missed, f"seed {seed}, epoch {epoch}: {missed} missed in {story}"
        assert repeated <= padding, f"seed {seed}, epoch {epoch}: {repeated} repeated in {story}"


def main():
    framework, folder, seeds, *sockets = sys.argv[1:]
    warnings.simplefilter("ignore")
    if (package := framework.partition("_")[0]) in ("accelerate", "lightning", "transformers"):
        importlib.import_module(f"reshuffle.{package}")
    gc.freeze()  # keeps those collections short
    dist.init_process_group("gloo")
    socket = sockets[dist.get_rank() * len(sockets) // dist.get_world_size()]
    for seed in range(*map(int, seeds.split(":"))):
        own = Path(folder, str(seed))
        own.mkdir(exist_ok=True)
        if dist.get_rank() == 0:
            print("seed", seed, flush=True)
        check(globals()[f"with_{framework}"], own, socket, seed)
        dist.barrier()
        shutil.rmtree(own, ignore_errors=True)
    os._exit(0)  # Gloo's threads may abort a normal exit


if __name__ == "__main__":
    main()
