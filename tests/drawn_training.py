"""The programs of test_drawn_training.py. Their weights count how often each sample has reached them."""

import os
import pickle
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

import lightning
import torch
import torch.distributed as dist
from accelerate import Accelerator
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader
from transformers import TrainerCallback, TrainingArguments

import reshuffle.accelerate
import reshuffle.lightning
import reshuffle.torch
import reshuffle.transformers

EPOCHS, NUMBERS = 3, 400


@dataclass
class Launch:
    """What one launch of a program is to do."""

    program: str
    tail: str
    has_sampler: bool
    accumulation: int
    folder: Path
    sockets: list[str]
    global_batch: int
    stop: int | None
    """After how many steps it saves and ends. With None it resumes, and trains to the end."""
    change: list[str] | None = None
    """A command for rank 0 to run as it reads its first sample."""
    on_error: str = "raise"
    bad: frozenset[int] = frozenset()
    """The samples on which the transform raises."""
    threads: int = 0


@dataclass
class Outcome:
    weights: torch.Tensor | None = None
    refusal: str | None = None
    named: dict[int, tuple[list[str], list[str]]] = field(default_factory=dict)
    """By epoch, the rank's `dropped_keys` and `repeated_keys`."""
    validated: list[int] = field(default_factory=list)
    idle_steps: int = 0
    failed: list[str] = field(default_factory=list)


def number_of(key):
    return int(Path(key).stem)


class Counts(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weights, self.scale = torch.nn.Parameter(torch.zeros(EPOCHS * NUMBERS)), lambda: 1

    def forward(self, x):
        return {"loss": -self.weights[x].sum() * self.scale()}


class Program:
    def __init__(self, launch, socket):
        self.launch, self.outcome, self.model = launch, Outcome(), Counts()
        self.saved, self.ranks = launch.folder / "saved", len(launch.sockets)
        self.dataset = reshuffle.torch.Dataset(
            socket,
            tail=launch.tail,
            elastic=True,
            transform=self.item,
            on_error=launch.on_error,
            threads=launch.threads,
        )

    def item(self, key, _):
        if (epoch := self.dataset.part.epoch) not in self.outcome.named:
            if self.launch.change and not self.outcome.named and dist.get_rank() == 0:
                subprocess.run(self.launch.change, check=True)
            self.outcome.named[epoch] = self.dataset.dropped_keys, self.dataset.repeated_keys
        if number_of(key) in self.launch.bad:
            (self.launch.folder / "failed").touch()
            raise UnicodeError("undecodable")
        return {"x": epoch * NUMBERS + number_of(key)}

    def batches(self, kind=DataLoader, **options):
        if self.launch.has_sampler:
            return kind(self.dataset, batch_sampler=self.dataset.batch_sampler(self.launch.global_batch))
        return kind(self.dataset, self.launch.global_batch // self.ranks, **options)

    def optimizer(self):
        """Any rate above 0 makes a whole step."""
        outcome = self.outcome

        class Optimizer(torch.optim.SGD):
            def step(self, closure=None):
                (group,) = self.param_groups
                rate, group["lr"] = group["lr"], float(group["lr"] > 0)
                outcome.idle_steps += rate <= 0
                super().step(closure)
                group["lr"] = rate

        return Optimizer(self.model.parameters(), 1.0)

    def own_loop(self, first_epoch, begin, save):
        """Each rank keeps its own weights, which are added up in the end."""
        optimizer, steps = self.optimizer(), 0
        for epoch in range(first_epoch, EPOCHS):
            samples = 0
            for number, batch in enumerate(begin(epoch), 1):
                self.model(**batch)["loss"].backward()
                optimizer.step()
                optimizer.zero_grad()
                steps, samples = steps + 1, samples + len(batch["x"])
                if steps == self.launch.stop:
                    state = epoch, save(number, samples)
                    dist.all_reduce(self.model.weights.data)
                    if dist.get_rank() == 0:
                        self.saved.write_bytes(pickle.dumps((self.model.weights.data, *state)))
                    return
        dist.all_reduce(self.model.weights.data)

    def own_checkpoint(self):
        if self.launch.stop:
            return 0, None
        weights, epoch, state = pickle.loads(self.saved.read_bytes())
        self.model.weights.data += weights * (dist.get_rank() == 0)
        return epoch, state

    def plain(self):
        loader, (_, state), dataset = self.batches(), self.own_checkpoint(), self.dataset
        dataset.load_state_dict(state or {})
        first = state["resume_at"] if state else 0

        def save(batches, samples):
            return dataset.state_dict(batches=batches) if self.launch.bad else dataset.state_dict(samples)

        self.own_loop(first, lambda it: dataset.set_epoch(it) or loader, save)

    def stateful(self, **options):
        loader, (first, state) = self.batches(StatefulDataLoader, **options), self.own_checkpoint()
        if state:
            reshuffle.torch.load_loader_state(loader, state)
        self.own_loop(first, lambda it: self.dataset.set_epoch(it) or loader, lambda *_: loader.state_dict())

    def shuffled(self):
        self.stateful(shuffle=True, generator=torch.Generator().manual_seed(1))

    def epoch_loader(self):
        loader, (_, state) = reshuffle.torch.EpochLoader(self.batches()), self.own_checkpoint()
        if state:
            loader.load_state_dict(state)

        def save(batches, _):
            loader.commit(batches)
            return loader.state_dict()

        self.own_loop(loader.next_epoch, lambda it: loader.set_epoch(it) or loader, save)

    def accelerate(self):
        accumulation, steps = self.launch.accumulation, 0
        accelerator = Accelerator(cpu=True, gradient_accumulation_steps=accumulation)
        loader = reshuffle.accelerate.prepare(accelerator, self.batches())
        model, optimizer = accelerator.prepare(self.model, self.optimizer())
        self.model.scale = lambda: self.ranks * accumulation
        if not self.launch.stop:
            accelerator.load_state(self.saved)
        for epoch in range(loader.next_epoch, EPOCHS):
            loader.set_epoch(epoch)
            for batch in loader:
                with accelerator.accumulate(model):
                    accelerator.backward(model(**batch)["loss"])
                    optimizer.step()
                    optimizer.zero_grad()
                if (steps := steps + accelerator.sync_gradients) == self.launch.stop:
                    accelerator.save_state(self.saved)
                    return

    def lightning(self):
        program, launch = self, self.launch
        self.model.scale = lambda: self.ranks * launch.accumulation

        class Module(lightning.LightningModule):
            def training_step(self, batch):
                return self.model(**batch)

            def validation_step(self, _):
                program.outcome.validated.append(self.current_epoch)

            def configure_optimizers(self):
                return program.optimizer()

        class Data(reshuffle.lightning.DataModule):
            def val_dataloader(self):
                return [0]

        module = Module()
        module.model = self.model
        trainer = lightning.Trainer(
            accelerator="cpu",
            devices=self.ranks,
            strategy="ddp",
            barebones=True,
            max_epochs=EPOCHS,
            max_steps=launch.stop or -1,
            accumulate_grad_batches=launch.accumulation,
        )
        data = Data(self.batches())
        trainer.fit(module, datamodule=data, ckpt_path=None if launch.stop else self.saved)
        trainer.save_checkpoint(self.saved)

    def transformers(self):
        program, launch = self, self.launch

        class Stop(TrainerCallback):
            def on_step_end(self, _, state, control, **__):
                if state.global_step == launch.stop:
                    control.should_save = control.should_training_stop = True

        class Trainer(reshuffle.transformers.Trainer):
            def evaluate(self, *_, **__):
                program.outcome.validated.append(program.dataset.part.epoch)
                self.control.should_evaluate = False
                return {}

        arguments = TrainingArguments(
            self.saved,
            use_cpu=True,
            num_train_epochs=EPOCHS,
            per_device_train_batch_size=launch.global_batch // self.ranks,
            gradient_accumulation_steps=launch.accumulation,
            max_grad_norm=0,
            save_strategy="no",
            eval_strategy="epoch",
            disable_tqdm=True,
        )
        data = {"train_dataset": self.dataset, "eval_dataset": [0]}
        trainer = Trainer(
            self.model, arguments, optimizers=(self.optimizer(), None), callbacks=[Stop], **data
        )
        self.model.scale = lambda: self.ranks * trainer.current_gradient_accumulation_steps
        trainer.train(not launch.stop)


def run_rank(rank, launch, port):
    ranks = len(launch.sockets)
    place = {"RANK": rank, "LOCAL_RANK": rank, "WORLD_SIZE": ranks, "LOCAL_WORLD_SIZE": ranks}
    group = {
        "MASTER_ADDR": "127.0.0.1",
        "MASTER_PORT": port,
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": 1,
    }
    os.environ.update({name: str(value) for name, value in (place | group).items()})
    torch.set_num_threads(1)
    dist.init_process_group(
        "gloo", f"file://{launch.folder}/group-{launch.stop}", rank=rank, world_size=ranks
    )
    program = Program(launch, launch.sockets[rank])
    try:
        getattr(program, launch.program)()
        program.outcome.weights = program.model.weights.data.view(EPOCHS, NUMBERS).round().long()
        program.outcome.failed = program.dataset.failed_keys
    except reshuffle.StateMismatch as error:
        program.outcome.refusal = str(error)
    (launch.folder / f"outcome{rank}").write_bytes(pickle.dumps(program.outcome))
    dist.barrier()
