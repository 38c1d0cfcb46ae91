"""One rank of a tiny training run, for test_frameworks.py to start under torchrun.

Each framework is used in its stock way, plus the fixes that are asked for. The rank records the samples that
reach its training step. Frameworks are imported only when used, since each takes seconds.
"""

import argparse
import json
import os
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

import reshuffle.torch
from cluster import let_gloo_finish

BATCH = 4
EPOCHS = 3
RANK = int(os.environ["RANK"])
RANKS = int(os.environ["WORLD_SIZE"])


class Model(torch.nn.Module):
    def __init__(self, dataset):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(1))
        self.dataset = dataset

    def forward(self, number):
        step = {"epoch": self.dataset().part.epoch, "numbers": number.tolist()}
        with (options.folder / f"rank{RANK}.jsonl").open("a") as record:
            print(json.dumps(step), file=record)
        return {"loss": (self.weight * number).mean()}


class Wrapper(torch.utils.data.Dataset):
    def __init__(self, dataset):
        self.dataset = dataset

    def __len__(self):
        return len(self.dataset)

    def __getitem__(self, index):
        return self.dataset[index]


class IterableWrapper(IterableDataset):
    def __init__(self, dataset):
        self.dataset = dataset

    def __iter__(self):
        return iter(self.dataset)


def decode(key, _sample):
    return {"number": int(Path(key).stem)}


def open_dataset():
    socket = options.sockets[RANK * len(options.sockets) // RANKS]
    return reshuffle.torch.Dataset(socket, tail="pad", transform=decode)


def train_in_a_loop(model, loader, dataset, backward):
    for epoch in range(EPOCHS):
        if epoch == 0 or options.fix_epochs:
            dataset.set_epoch(epoch)
        for batch in loader:
            backward(model(**batch)["loss"])


def with_pytorch():
    dist.init_process_group("gloo")
    dataset = open_dataset()
    wrapper = Wrapper(dataset)
    sampler = None if options.fix_division else DistributedSampler(wrapper)
    loader = DataLoader(wrapper, BATCH, sampler=sampler, num_workers=1)
    model = torch.nn.parallel.DistributedDataParallel(Model(lambda: dataset))
    train_in_a_loop(model, loader, dataset, torch.Tensor.backward)


def with_accelerate(wrap=lambda dataset: dataset, **loader_options):
    from accelerate import Accelerator, DataLoaderConfiguration

    accelerator = Accelerator(cpu=True, dataloader_config=DataLoaderConfiguration(**loader_options))
    dataset = open_dataset()
    loader = accelerator.prepare(DataLoader(wrap(dataset), BATCH))
    train_in_a_loop(accelerator.prepare(Model(lambda: dataset)), loader, dataset, accelerator.backward)


def with_fabric():
    from lightning import Fabric

    fabric = Fabric(accelerator="cpu", strategy="ddp", devices=RANKS)
    fabric.launch()
    dataset = open_dataset()
    fix = {"use_distributed_sampler": False} if options.fix_division else {}
    loader = fabric.setup_dataloaders(DataLoader(dataset, BATCH), **fix)
    train_in_a_loop(fabric.setup_module(Model(lambda: dataset)), loader, dataset, fabric.backward)


def with_lightning():
    from lightning import LightningModule, Trainer

    class Module(LightningModule):
        def __init__(self):
            super().__init__()
            self.model = Model(lambda: self.dataset)

        def setup(self, stage):
            self.dataset = open_dataset()

        def train_dataloader(self):
            self.dataset.set_epoch(self.current_epoch)
            return DataLoader(self.dataset, BATCH, num_workers=1)

        def training_step(self, batch):
            return self.model(**batch)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    fixes = {"use_distributed_sampler": False} if options.fix_division else {}
    Trainer(accelerator="cpu", strategy="ddp", devices=RANKS, max_epochs=EPOCHS, barebones=True, **fixes).fit(
        Module()
    )


def with_transformers():
    from transformers import Trainer, TrainingArguments

    class UndividedTrainer(Trainer):
        def get_train_dataloader(self):
            return DataLoader(self.train_dataset, BATCH, collate_fn=self.data_collator)

    arguments = TrainingArguments(
        options.folder,
        use_cpu=True,
        num_train_epochs=EPOCHS,
        per_device_train_batch_size=BATCH,
        save_strategy="no",
        report_to=[],
    )
    dataset = open_dataset()
    dataset.set_epoch(0)
    trainer = UndividedTrainer if options.fix_division else Trainer
    trainer(Model(lambda: dataset), arguments, train_dataset=dataset).train()


FRAMEWORKS = {
    "pytorch": with_pytorch,
    "accelerate": with_accelerate,
    "accelerate-dispatch": lambda: with_accelerate(dispatch_batches=True),
    "accelerate-iterable": lambda: with_accelerate(IterableWrapper, dispatch_batches=False),
    "fabric": with_fabric,
    "lightning": with_lightning,
    "transformers": with_transformers,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("framework", choices=FRAMEWORKS)
    parser.add_argument("folder", type=Path, help="for the record")
    parser.add_argument("sockets", nargs="+", help="the workers, which get equal numbers of ranks")
    parser.add_argument("--fix-division", action="store_true", help="keep the framework from dividing")
    parser.add_argument("--fix-epochs", action="store_true", help="call set_epoch before each pass")
    options = parser.parse_args()
    FRAMEWORKS[options.framework]()
    dist.barrier()
    dist.destroy_process_group()
    let_gloo_finish()
