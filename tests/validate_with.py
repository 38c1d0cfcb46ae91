"""One rank of a tiny run that trains and validates under each framework, for test_validation.py.

The model's loss is the mean of its samples' numbers, so a metric shows whether each sample counted once.
"""

import json
import os
import sys
from pathlib import Path

import lightning
import pytest
import torch
import torch.distributed as dist
import torchmetrics
import transformers
from accelerate import Accelerator
from torch.utils.data import DataLoader, DistributedSampler

import reshuffle.accelerate
import reshuffle.lightning
import reshuffle.torch
import reshuffle.transformers

BATCH = 4
RANK, RANKS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
FOLDER, SOCKETS = Path(sys.argv[1]), sys.argv[2:]
SOCKET = SOCKETS[RANK * len(SOCKETS) // RANKS]


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(1))

    def forward(self, labels):
        return {"loss": (self.weight * labels).mean(), "logits": labels[:, None].float()}


def decode(key, _sample):
    return {"labels": int(Path(key).stem)}


def datasets():
    training = reshuffle.torch.Dataset(SOCKET, tail="pad", transform=decode)
    return training, reshuffle.torch.ValidationDataset(SOCKET, transform=decode)


def with_lightning():
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model, self.loss = Model(), torchmetrics.MeanMetric()

        def training_step(self, batch):
            return self.model(**batch)

        def validation_step(self, batch):
            loss = self.model(**batch)["loss"]
            self.loss.update(loss, weight=len(batch["labels"]))
            self.log("loss", self.loss)
            dist.barrier()  # as a sharded model's every step is collective

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0)

    data = reshuffle.lightning.DataModule(*(DataLoader(dataset, BATCH) for dataset in datasets()))
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(
        accelerator="cpu", strategy="ddp", devices=RANKS, max_epochs=2, val_check_interval=0.5, **quiet
    )
    trainer.fit(Module(), datamodule=data)
    return {"loss": trainer.callback_metrics["loss"].item()}


def with_pytorch():
    _, dataset = datasets()
    with pytest.raises(reshuffle.DividedTwice, match="DistributedSampler"):
        list(DataLoader(dataset, BATCH, sampler=DistributedSampler(dataset)))
    own = [
        number for batch in DataLoader(dataset, BATCH, num_workers=1) for number in batch["labels"].tolist()
    ]
    by_rank = [None] * RANKS
    dist.all_gather_object(by_rank, own)
    return {"numbers": [number for numbers in by_rank for number in numbers]}


def with_replicas():
    """Each of the two replicas has a rank on either machine."""
    loader = reshuffle.torch.ValidationLoader(DataLoader(datasets()[1], BATCH), dp_rank=RANK % 2)
    by_rank = [None] * RANKS
    dist.all_gather_object(by_rank, [number for batch in loader for number in batch["labels"].tolist()])
    assert by_rank[:2] == by_rank[2:]
    return {"numbers": by_rank[0] + by_rank[1]}


def with_accelerate():
    accelerator, (_, dataset) = Accelerator(cpu=True), datasets()
    with pytest.raises(reshuffle.DividedTwice, match="BatchSamplerShard"):
        list(accelerator.prepare(DataLoader(dataset, BATCH)))
    loader = reshuffle.accelerate.prepare_validation(accelerator, DataLoader(dataset, 1))
    gathered = [reshuffle.accelerate.gather_uneven(accelerator, batch)["labels"] for batch in loader]
    return {"numbers": torch.cat(gathered).tolist()}


def with_transformers():
    arguments = transformers.TrainingArguments(
        FOLDER,
        use_cpu=True,
        num_train_epochs=2,
        learning_rate=0,
        per_device_train_batch_size=BATCH,
        per_device_eval_batch_size=BATCH,
        eval_strategy="steps",
        eval_steps=5,
        save_strategy="no",
        report_to=[],
    )
    training, validation = datasets()
    trainer = reshuffle.transformers.Trainer(
        Model(), arguments, train_dataset=training, eval_dataset=validation
    )
    trainer.train()
    predicted = trainer.predict(validation)
    assert predicted.predictions[:, 0].tolist() == predicted.label_ids.tolist()
    return {"loss": trainer.evaluate()["eval_loss"], "numbers": predicted.label_ids.tolist()}


if __name__ == "__main__":
    # Lightning comes first, since it makes the process group after its datasets.
    runs = [with_lightning, with_pytorch, with_replicas, with_accelerate, with_transformers]
    (FOLDER / f"rank{RANK}.json").write_text(json.dumps({run.__name__: run() for run in runs}))
    dist.barrier()
    dist.destroy_process_group()
