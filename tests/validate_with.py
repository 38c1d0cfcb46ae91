"""One rank of a tiny run that trains and validates under each framework, for test_validation.py.

The model's loss is the mean of its samples' numbers, so a metric shows whether each sample counted once.
"""

import json
import os
import sys
from contextlib import nullcontext
from pathlib import Path

import lightning
import pytest
import torch
import torch.distributed as dist
import torchmetrics
import transformers
from accelerate import Accelerator
from torch.distributed.device_mesh import init_device_mesh
from torch.utils.data import ConcatDataset, DataLoader, DistributedSampler

import reshuffle.accelerate
import reshuffle.lightning
import reshuffle.torch
import reshuffle.transformers
from cluster import let_gloo_finish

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
            self.log("logged", loss, sync_dist=True, batch_size=len(batch["labels"]))
            dist.barrier()  # as a sharded model's every step is collective

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0)

    data = reshuffle.lightning.DataModule(*(DataLoader(dataset, BATCH) for dataset in datasets()))
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(
        accelerator="cpu", strategy="ddp", devices=RANKS, max_epochs=2, val_check_interval=0.5, **quiet
    )
    trainer.fit(Module(), datamodule=data)
    return {name: value.item() for name, value in trainer.callback_metrics.items()}


def with_pytorch():
    _, dataset = datasets()
    with pytest.raises(reshuffle.DividedTwice, match="DistributedSampler"):
        list(DataLoader(dataset, BATCH, sampler=DistributedSampler(dataset)))
    wrapped = ConcatDataset([dataset])
    with pytest.raises(reshuffle.DividedTwice, match="DistributedSampler"):
        list(DataLoader(wrapped, BATCH, sampler=DistributedSampler(wrapped)))
    # This machine's two ranks take turns by hand.
    by_hand = DataLoader(wrapped, BATCH, sampler=range(RANK % 2, len(wrapped), 2))
    with pytest.raises(reshuffle.DividedTwice, match="every 2") if RANK % 2 else nullcontext():
        list(by_hand)
    assert len(list(DataLoader(wrapped, sampler=range(4, 8)))) == 4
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
    assert {len(it["labels"]) - loader._latest_samples for it in loader} == {0}
    return {"numbers": by_rank[0] + by_rank[1]}


def with_accelerate():
    accelerator, (_, dataset) = Accelerator(cpu=True), datasets()
    with pytest.raises(reshuffle.DividedTwice, match="BatchSamplerShard"):
        list(accelerator.prepare(DataLoader(dataset, BATCH)))
    loader = reshuffle.accelerate.prepare_validation(accelerator, DataLoader(dataset, 1))
    gathered = [reshuffle.accelerate.gather_uneven(accelerator, batch)["labels"] for batch in loader]
    return {"numbers": torch.cat(gathered).tolist()}


def with_a_split_model():
    """A mesh stands in for tensor parallelism, which needs GPUs."""
    accelerator = Accelerator(cpu=True)
    accelerator.state.device_mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp_replicate", "tp"))
    loader = reshuffle.accelerate.prepare_validation(accelerator, DataLoader(datasets()[1], BATCH))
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


def with_a_language_model():
    """Its loss is a mean over tokens, of which samples have different numbers."""

    def tokenize(key, _sample=None):
        number = int(Path(key).stem)
        tokens = torch.randint(50, (8,), generator=torch.Generator().manual_seed(number))
        return {"input_ids": tokens, "labels": tokens.where(torch.arange(8) < 2 + number % 7, -100)}

    def label(key, _sample=None):
        return tokenize(key) | {"labels": int(Path(key).stem) % 2}

    class Generating(reshuffle.transformers.Trainer, transformers.Seq2SeqTrainer):
        pass

    def unshifted(outputs, labels, num_items_in_batch):
        total = torch.nn.functional.cross_entropy(outputs.logits.mT, labels, reduction="sum")
        return total / num_items_in_batch

    def check(model, transform, kind=reshuffle.transformers.Trainer, loss=None, **options):
        split = reshuffle.torch.ValidationDataset(SOCKET, transform=transform)
        whole = torch.utils.data.default_collate(
            [transform(str(it)) for it in range(split.part.split_samples)]
        )
        arguments = transformers.Seq2SeqTrainingArguments(
            FOLDER, use_cpu=True, per_device_eval_batch_size=2, **options
        )
        trainer = kind(
            model, arguments, eval_dataset=split, compute_metrics=lambda _: {}, compute_loss_func=loss
        )
        outputs, labels = model.eval()(**whole), whole["labels"]
        expected = loss(outputs, labels, (labels >= 0).sum()) if loss else outputs.loss
        assert trainer.evaluate()["eval_loss"] == pytest.approx(expected.item(), rel=1e-5), type(model)

    torch.manual_seed(0)
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=50, **sizes)).eval()
    for averages in (True, False):
        check(model, tokenize, average_tokens_across_devices=averages)
    # These are given the count of labels, and the first passes it by.
    check(transformers.BertForSequenceClassification(transformers.BertConfig(vocab_size=50, **sizes)), label)
    check(transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=50, **sizes)), tokenize)
    check(
        transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=50, **sizes)),
        tokenize,
        loss=unshifted,
    )
    config = transformers.T5Config(vocab_size=50, d_model=8, d_ff=8, num_layers=1, decoder_start_token_id=0)
    model = transformers.T5ForConditionalGeneration(config)
    check(model, tokenize, Generating, predict_with_generate=True, generation_max_length=2)


if __name__ == "__main__":
    # Lightning comes first, since it makes the process group after its datasets.
    runs = [
        with_lightning,
        with_pytorch,
        with_replicas,
        with_accelerate,
        with_transformers,
        with_a_language_model,
        with_a_split_model,
    ]
    (FOLDER / f"rank{RANK}.json").write_text(json.dumps({run.__name__: run() for run in runs}))
    dist.barrier()
    dist.destroy_process_group()
    let_gloo_finish()
