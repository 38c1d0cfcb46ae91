"""A validation split comes from the same job, each sample once, and crosses the link once."""

import json
import logging
import pickle
import shutil
import statistics
import subprocess
from functools import partial
from pathlib import Path

import pytest
import torch.distributed as dist
import torch.multiprocessing
import torchvision
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, assert_whole, in_parallel, run_group, torchrun, wait_until, write_corpus
from framework_runs import join_as
from open_bugs import bug_shows
from reshuffle.torch import Dataset, ImageFolder, ValidationDataset, ValidationImageFolder, ValidationLoader
from reshuffle.torch._group import from_all_ranks
from test_dataset import keys_of as keys_in
from test_elastic import leave_only
from test_image_folder import write_images


def write_split(folder, samples, sample_bytes=2000):
    """Writes folder/val, and returns {key: bytes}."""
    return {f"val/{key}": it for key, it in write_corpus(folder / "val", samples, sample_bytes).items()}


def validation(cluster, workers=None, **options):
    workers = workers or cluster.workers
    return {name: cluster.connect(name).validation(PATIENCE_S, **options) for name in workers}


def keys_of(parts):
    return {name: list(part.keys) for name, part in parts.items()}


def payloads(cluster, epochs):
    """The bytes of samples sent for each of the first epochs. A count is final once the next is released."""
    return [epoch["payload_bytes"] for epoch in cluster.status()["epochs"][:epochs]]


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_it_crosses_the_link_once_and_changes_no_slice_and_no_later_byte(up, corpus, tmp_path, transport):
    """The split is larger than all the spares together."""
    split = write_split(tmp_path / "corpus", 53, sample_bytes=20_000)
    cluster, without = (
        up(4, "--transport", transport, flag, "val") for flag in ("--validation", "--exclude")
    )
    first = validation(cluster)
    for epoch in range(6):
        slices = cluster.epoch(epoch)
        assert_whole(first, split)
        assert keys_of(validation(cluster)) == keys_of(first)
        assert_whole(slices, corpus)
        assert keys_of(slices) == keys_of(without.epoch(epoch))
    expected = payloads(without, 5)
    expected[0] += sum(map(len, split.values()))
    assert payloads(cluster, 5) == expected

    printed = cluster.command("slice", "--validation-part", "--worker", "w1")
    assert list(map(json.loads, printed.splitlines())) == first["w1"].keys
    assert "53 more samples" in cluster.command("status")
    assert list(pickle.loads(pickle.dumps(first["w0"]))) == list(first["w0"])
    with pytest.raises(reshuffle.Refused, match="--validation"):
        validation(without)


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_it_survives_a_kill_damage_a_wipe_and_a_change_of_membership(up, corpus, tmp_path, transport):
    split = write_split(tmp_path / "corpus", 211)
    cluster = up(4, "--transport", transport, "--validation", "val")
    cluster.epoch(0)
    parts = validation(cluster)
    before = keys_of(parts)

    cluster.kill("s0")
    cluster.kill("w1")
    cluster.restart("w1")
    assert_whole(validation(cluster), split)  # with no sender to fetch from
    cluster.restart("s0")

    data = max(Path(cluster.nodes["w0"]["dir"]).iterdir(), key=lambda path: path.stat().st_size)
    with data.open("r+b") as file:
        file.seek(data.read_bytes().index(parts["w0"][3]))
        file.write(b"damage")
    cluster.wipe("w2")
    assert_whole(parts, split)
    assert keys_of(validation(cluster)) == before

    # Until the next release, the split can be read under either membership.
    cluster.command("members", "remove", "w3")
    rest = ["w0", "w1", "w2"]
    wait_until(lambda: all(cluster.connect(name).job().members == rest for name in rest), "all have heard")
    assert_whole(validation(cluster, rest) | {"w3": parts["w3"]}, split)
    cluster.kill("w3")
    after = validation(cluster, rest, members=rest)
    assert_whole(after, split)
    assert sum(len(set(before[name]) - set(after[name].keys)) for name in rest) < len(before["w3"]) / 2

    assert_whole(cluster.epoch(1, rest), corpus)
    assert keys_of(validation(cluster, rest)) == keys_of(after)
    with pytest.raises(reshuffle.MembershipMismatch, match="w0, w1, w2"):
        validation(cluster, ["w0"], members=cluster.workers)


def test_a_worker_with_no_spare_completes_its_part_after_a_restart(up, corpus, tmp_path):
    split = {f"val{n}": bytes([n]) * (10_000_000 + 100_000 * n) for n in range(4)}
    for key, sample in split.items():
        (tmp_path / "corpus" / key).write_bytes(sample)
    cluster = up(1, "--spare", 0, "--rate", "80Mbit", "--validation", "val*")
    data = Path(cluster.nodes["w0"]["dir"], "reshuffle.data")
    # The file grows past the least that the part can weigh as the sizes of samples are learnt.
    wait_until(lambda: data.exists() and data.stat().st_size > 40_050_000, "the fetch has begun")
    cluster.kill("w0")
    cluster.restart("w0")
    part = validation(cluster)["w0"]
    assert dict(zip(part.keys, part, strict=True)) == split


def test_both_splits_have_the_labels_of_torchvision(up, folder):
    for name in ("train", "val"):
        write_images(folder / name)
    shutil.rmtree(folder / "val/10")  # the first class, so labels from the split alone would all be wrong
    to_tensor = torchvision.transforms.ToTensor()
    theirs = torchvision.datasets.ImageFolder(folder / "train", to_tensor)
    expected = sorted((label, image.tolist()) for image, label in theirs)
    cluster = up(2, "--validation", "val", corpus=folder)
    sockets = list(map(cluster.socket, cluster.workers))
    training = [ImageFolder(socket, tail="uneven", transform=to_tensor) for socket in sockets]
    in_parallel(lambda dataset: dataset.set_epoch(0), training)
    split = [
        ValidationImageFolder(it, transform=to_tensor, local=(rank, 2)) for it in sockets for rank in (0, 1)
    ]

    def items(datasets):
        assert all(dataset.class_to_idx == theirs.class_to_idx for dataset in datasets)
        loaders = (DataLoader(dataset, batch_size=None) for dataset in datasets)
        return sorted((label, image.tolist()) for loader in loaders for image, label in loader)

    assert items(training) == expected
    assert items(split) == [item for item in expected if item[0] != theirs.class_to_idx["10"]]


def test_rows_are_held_out_by_their_file_and_plan_counts_them(up, folder):
    for name, numbers in {"train-0": range(40), "dev-0": range(40, 47), "dev-1": range(47, 51)}.items():
        rows = (json.dumps({"number": number, "text": "word " * 9 * number}) + "\n" for number in numbers)
        (folder / f"{name}.jsonl").write_text("".join(rows))
    cluster = up(2, "--validation", "dev-*", corpus=folder)

    def numbers(parts):
        rows = (reshuffle.row(sample) for part in parts.values() for sample in part)
        return sorted(row["number"] for row in rows)

    assert numbers(cluster.epoch(0)) == list(range(40))
    assert numbers(validation(cluster)) == list(range(40, 51))

    def plan(glob):
        argv = ["reshuffle", "plan", "--corpus", folder, "--workers", "2", "--json", "--validation", glob]
        return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)

    assert json.loads(plan("dev-*").stdout)["validation"]["samples"] == 11
    assert "--validation 'val' matches" in plan("val").stderr
    assert "no file left to train on" in plan("*.jsonl").stderr


def test_frameworks_count_each_sample_once(up, corpus, tmp_path):
    """One of the four ranks has a sample more than the others, which alone would take another step."""
    numbers = list(range(len(write_split(tmp_path / "corpus", 33))))
    cluster = up(2, "--validation", "val")
    torchrun(4, "validate_with.py", tmp_path, *map(cluster.socket, cluster.workers))
    for rank in range(4):
        results = json.loads((tmp_path / f"rank{rank}.json").read_text())
        for name in ("with_pytorch", "with_replicas", "with_accelerate", "with_transformers"):
            assert sorted(results[name]["numbers"]) == numbers, name
        assert sorted(results["with_a_split_model"]["numbers"]) == numbers
        assert results["with_lightning"]["logged"] == pytest.approx(statistics.mean(numbers))
        for name in ("with_lightning", "with_transformers"):
            assert results[name]["loss"] == pytest.approx(statistics.mean(numbers)), name


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("others", "calls_super"), [(1, False), (2, False), (1, True)])
def test_lightning_validates_on_the_split_and_on_a_subclasss_data(up, corpus, tmp_path, others, calls_super):
    import lightning

    from reshuffle.lightning import DataModule

    class Data(DataModule):
        def val_dataloader(self):
            loader = DataLoader([("other", b"")])
            if calls_super:
                return [super().val_dataloader(), loader]
            return loader if others == 1 else [loader] * others

    class Module(lightning.LightningModule):
        def validation_step(self, batch, batch_idx, dataloader_idx=0):
            seen.setdefault(dataloader_idx, []).extend(batch[0])

    split, seen = write_split(tmp_path / "corpus", 9), {}
    socket = up(1, "--validation", "val").socket("w0")
    data = Data(DataLoader(Dataset(socket, tail="pad"), 4), DataLoader(ValidationDataset(socket), 4))
    lightning.Trainer(accelerator="cpu", barebones=True).validate(Module(), data, verbose=False)
    assert [sorted(it) for it in seen.values()] == [sorted(split), *[["other"]] * others]


@pytest.fixture
def predict(up, corpus, tmp_path):
    """Gives what one Trainer predicts for 10 samples with a `collate_fn`. Their labels are their numbers.

    Any options are those of another `ValidationDataset` of the same samples.
    """
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Model(torch.nn.Linear):
        def forward(self, tokens, labels, names=None):
            numbers = labels if torch.is_tensor(labels) else tokens
            return {"loss": numbers.float().mean(), "logits": numbers * 2}

    write_split(tmp_path / "corpus", 10)
    socket = up(1, "--validation", "val").socket("w0")
    split = ValidationDataset(socket, transform=lambda key, _: int(Path(key).stem))
    trainer = Trainer(Model(1, 1), TrainingArguments(tmp_path, use_cpu=True, per_device_eval_batch_size=4))

    def with_collator(collate, **options):
        trainer.data_collator = collate
        return trainer.predict(ValidationDataset(socket, **options) if options else split)

    return with_collator


def as_a_bag(numbers):
    return {"tokens": torch.zeros(sum(numbers) + 5), "labels": torch.tensor(numbers)}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("first", [{}, {"names": ["text"]}], ids=str)
def test_the_trainer_needs_no_row_for_each_sample_in_a_batchs_first_field(predict, first):
    predicted = predict(lambda numbers: first | as_a_bag(numbers))
    assert sorted(predicted.label_ids) == sorted(predicted.predictions // 2) == list(range(10))
    assert predicted.metrics["test_loss"] == pytest.approx(4.5)


@pytest.mark.filterwarnings("ignore")
def test_the_trainer_needs_no_row_for_each_sample_in_the_labels(predict):
    def as_objects(numbers):
        return {"tokens": torch.tensor(numbers), "labels": [{"boxes": torch.zeros(it + 1)} for it in numbers]}

    assert predict(as_objects).metrics["test_loss"] == pytest.approx(4.5)


@pytest.mark.filterwarnings("ignore")
def test_the_trainer_takes_a_new_collator_for_the_same_split(predict):
    predict(as_a_bag)
    assert min(predict(lambda numbers: as_a_bag([it + 100 for it in numbers])).label_ids) == 100


@pytest.mark.filterwarnings("ignore")
def test_the_trainer_counts_the_samples_of_the_split(up, corpus, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Model(torch.nn.Linear):
        def forward(self, tokens):
            return {"logits": tokens}

    write_split(tmp_path / "corpus", 10)
    split = ValidationDataset(up(1, "--validation", "val").socket("w0"), transform=lambda *_: {"tokens": 1})
    trainer = Trainer(Model(1, 1), TrainingArguments(tmp_path, use_cpu=True))
    assert trainer.evaluation_loop(trainer.get_eval_dataloader(split), "Evaluation").num_samples == 10


@pytest.mark.filterwarnings("ignore")
def test_the_trainers_loss_leaves_out_the_samples_that_a_collator_drops(predict):
    def without_the_bad_ones(numbers):
        sound = torch.tensor([it for it in numbers if it % 4])
        return {"tokens": sound, "labels": sound}

    assert predict(without_the_bad_ones).metrics["test_loss"] == pytest.approx(33 / 7)


@pytest.mark.filterwarnings("ignore")
def test_the_trainer_refuses_a_batch_of_unequal_fields_from_which_a_collator_has_dropped_samples(predict):
    with pytest.raises(ValueError, match=r'its weight in the loss is not known.*on_error="skip"'):
        predict(lambda numbers: as_a_bag([it for it in numbers if it % 4]))

    def unless_bad(key, _):
        if not (number := int(Path(key).stem)) % 4:
            raise OSError("a bad sample")
        return number

    predicted = predict(as_a_bag, transform=unless_bad, on_error="skip")
    assert sorted(predicted.label_ids) == [1, 2, 3, 5, 6, 7, 9]
    assert predicted.metrics["test_loss"] == pytest.approx(33 / 7)


@pytest.mark.filterwarnings("ignore")
def test_the_trainer_takes_no_list_of_views_for_a_batchs_rows(up, corpus, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Model(torch.nn.Linear):
        def forward(self, views, return_loss=True):
            return {"loss": views[0].float().mean()}

    def as_views(numbers):
        return {"views": [torch.tensor(numbers)] * 2}

    write_split(tmp_path / "corpus", 10)
    socket = up(1, "--validation", "val").socket("w0")
    split = ValidationDataset(socket, transform=lambda key, _: int(Path(key).stem))
    arguments = TrainingArguments(tmp_path, use_cpu=True, per_device_eval_batch_size=4)
    assert Trainer(Model(1, 1), arguments, as_views).evaluate(split)["eval_loss"] == pytest.approx(4.5)


def make_datasets_and_then_the_group(rank, rendezvous, socket):
    training, split = Dataset(socket, tail="pad"), ValidationDataset(socket)
    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=2)
    assert len(training) == 51
    with pytest.raises(reshuffle.Error, match="made before the process group"):
        len(split)
    training.set_epoch(0)
    assert keys_in(DataLoader(split, 4)) == split.part.keys[rank::2]
    dist.barrier()
    dist.destroy_process_group()


def test_datasets_may_be_made_before_a_group_that_no_launcher_describes(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 24)
    arguments = f"file://{tmp_path}/rendezvous", up(1, "--validation", "val").socket("w0")
    torch.multiprocessing.spawn(make_datasets_and_then_the_group, arguments, nprocs=2)


@pytest.mark.parametrize("processes", [0, 1])
def test_a_survivor_with_no_process_group_validates_on_the_whole_split(up, corpus, tmp_path, processes):
    split = write_split(tmp_path / "corpus", 12)
    cluster = up(2, "--validation", "val")
    cluster.epoch(0)
    leave_only(cluster, "w0")
    loader = DataLoader(ValidationDataset(cluster.socket("w0"), timeout=PATIENCE_S), 4, num_workers=processes)
    assert sorted(keys_in(loader)) == sorted(split)
    cluster.epoch(1, ["w0"])
    assert sorted(keys_in(loader)) == sorted(split)


def test_a_lone_member_validates_on_its_part_while_a_removed_one_reads_on(up, corpus, tmp_path):
    split = write_split(tmp_path / "corpus", 12)
    cluster = up(2, "--validation", "val")
    in_parallel(lambda name: Dataset(cluster.socket(name), tail="pad").set_epoch(0), cluster.workers)
    leave_only(cluster, "w0")
    datasets = [ValidationDataset(cluster.socket(name), timeout=PATIENCE_S) for name in ("w0", "w1")]
    assert sorted(key for it in datasets for key in keys_in(DataLoader(it, 4))) == sorted(split)


def test_a_removed_machine_that_does_not_train_leaves_the_split_to_the_lone_member(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 12)
    cluster = up(2, "--validation", "val")
    cluster.epoch(0)
    leave_only(cluster, "w0")
    wait_until(lambda: cluster.connect("w1").job(PATIENCE_S).members == ["w0"], "w1 has heard of its removal")
    with pytest.raises(reshuffle.Removed, match="validates on the whole split"):
        len(ValidationDataset(cluster.socket("w1"), timeout=PATIENCE_S))


def validate_before_the_other_machine_is_removed(_rank, socket):
    class RemoveOnceWaiting(logging.Handler):
        def emit(self, _record):
            subprocess.run(["reshuffle", "members", Path(socket).parents[2], "remove", "w1"], check=True)
            logging.getLogger("reshuffle").removeHandler(self)

    loader = DataLoader(ValidationDataset(socket, timeout=PATIENCE_S), 4)
    with pytest.raises(reshuffle.MembershipMismatch):
        ValidationLoader(loader)
    _training = Dataset(socket, tail="pad", elastic=True)
    logging.getLogger("reshuffle").addHandler(RemoveOnceWaiting())
    assert len(set(keys_in(ValidationLoader(loader)))) == 12


def test_an_elastic_job_waits_for_its_members_to_validate(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 12)
    cluster = up(2, "--validation", "val")
    cluster.epoch(0)
    run_group(tmp_path, validate_before_the_other_machine_is_removed, [cluster.socket("w0")])


def log_ones_under_lightning(rank, socket):
    import lightning

    class Module(lightning.LightningModule):
        seen = 0

        def validation_step(self, batch, _):
            self.seen += len(batch)
            self.log("in a step", 1.0, batch_size=len(batch), sync_dist=True)

        def on_validation_epoch_end(self):
            self.log("at the end", 1.0, batch_size=self.seen, sync_dist=True)

    join_as(rank)
    trainer = lightning.Trainer(accelerator="cpu", devices=2, strategy="ddp", logger=False)
    loader = ValidationLoader(DataLoader(ValidationDataset(socket, transform=lambda *_: 1.0), 4))
    assert trainer.validate(Module(), loader, verbose=False) == [{"in a step": 1, "at the end": 1}]


def test_lightnings_means_are_exact_on_an_uneven_split_with_no_data_module(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 21)
    run_group(tmp_path, log_ones_under_lightning, [up(1, "--validation", "val").socket("w0")] * 2)


def losses_over_tokens(up, tmp_path, kind):
    """The Trainer's, in batches of two, and that of one batch of all samples."""
    from transformers import BartConfig, BartForCausalLM, TrainingArguments

    from reshuffle.transformers import Trainer

    class Own(torch.nn.Embedding):
        def forward(self, input_ids, labels, ends=None):
            logits = 3 * super().forward(input_ids)[:, :-1]
            logits, labels = logits.flatten(0, 1), labels[:, 1:].flatten()
            loss = torch.nn.CrossEntropyLoss()(logits, labels)
            z_loss = logits[:, 0].square() * (labels != -100) / (labels != -100).sum()
            if kind == "added":
                loss = 1e-2 * self.weight.square().mean() + loss + 0.1 * z_loss.sum()
            if kind == "by hand":
                loss = z_loss.sum()
            return {"loss": loss}

    def collate(numbers):
        rows = [torch.arange(3, 6 + 2 * it) for it in numbers]
        if kind == "flattened":  # one row, in which no label follows from another sample's token
            labels = torch.cat([it.index_fill(0, torch.tensor(0), -100) for it in rows])
            return {"input_ids": torch.cat(rows)[None], "labels": labels[None], "ends": torch.zeros(9)}
        ids = torch.nn.utils.rnn.pad_sequence(rows, batch_first=True)
        return {"input_ids": ids, "labels": ids.masked_fill(ids == 0, -100)}

    torch.manual_seed(0)
    bart = BartConfig(vocab_size=32, d_model=16, decoder_layers=1, decoder_attention_heads=2, init_std=0.7)
    model = (BartForCausalLM(bart) if kind == "bart" else Own(32, 32)).eval()
    write_split(tmp_path / "corpus", 11)
    socket = up(1, "--validation", "val").socket("w0")
    split = ValidationDataset(socket, transform=lambda key, _: int(Path(key).stem))
    if kind == "compiled":
        model.compile(fullgraph=True, backend="eager")
    arguments = TrainingArguments(tmp_path, use_cpu=True, per_device_eval_batch_size=2)
    loss = Trainer(model, arguments, data_collator=collate).evaluate(split)["eval_loss"]
    return loss, pytest.approx(model(**collate(range(11)))["loss"].item(), rel=1e-5)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", ["own", "bart", "flattened", "compiled", "added"])
def test_the_trainers_loss_is_over_all_tokens_whether_or_not_a_model_shifts_them(up, corpus, tmp_path, kind):
    loss, exact = losses_over_tokens(up, tmp_path, kind)
    assert loss == exact


@pytest.mark.parametrize(
    ("total", "count"),
    [
        (lambda tokens, rows, other: sum([other, tokens, 1]), 5),
        (lambda tokens, rows, other: other.add_(tokens), 5),
        (lambda tokens, rows, other: tokens + rows(), 99),
        (lambda tokens, rows, other: tokens + 2 * rows(), 99),
        (lambda tokens, rows, other: tokens.add_(rows()), 99),
        (lambda tokens, rows, other: other + 1, 99),
    ],
)
def test_a_sum_has_the_count_of_its_cross_entropies_if_they_agree(total, count):
    from reshuffle.transformers._weight import Means

    logits, labels = torch.arange(24.0).view(6, 4).sin(), torch.tensor([0, 1, 2, -100, 3, 0])
    with (means := Means()).noting(True, has_count=False):
        rows = partial(torch.nn.functional.cross_entropy, logits[:2], labels[:2])
        loss = total(torch.nn.functional.cross_entropy(logits, labels), rows, logits.mean())
    assert means.count_behind(loss).nan_to_num(99) == count


def evaluate_odd_batches(folder, rank, socket):
    """Only the last rank's last sample is odd. It has 2 tokens, and sample `n` otherwise `n + 3`."""
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    cross_entropy = torch.nn.functional.cross_entropy

    class Model(torch.nn.Embedding):
        def forward(self, input_ids, labels, ends=None):
            logits, labels = super().forward(input_ids).flatten(0, 1), labels.flatten()
            is_odd = len(labels) == 2
            if kind == "two heads":
                tags = torch.cat([torch.tensor([-100]), labels[1:]]) if is_odd else labels
                return {"loss": cross_entropy(logits, labels) + cross_entropy(logits, tags)}
            if kind == "unlabelled" and is_odd:
                return {"loss": 0 * logits.sum()}
            return {"loss": cross_entropy(logits, labels) * (2 if is_odd else 1)}

    def collate(numbers):
        is_odd = odd in numbers
        ids = torch.arange(2 if is_odd else numbers[0] + 3)[None]
        if kind == "in doubt":
            return {"input_ids": ids, "labels": ids, "ends": torch.zeros(9)}
        return {"input_ids": ids, "labels": ids * 0 - 100 if is_odd and kind == "unlabelled" else ids}

    def evaluate(batch_size):
        arguments = TrainingArguments(
            folder, use_cpu=True, per_device_eval_batch_size=batch_size, disable_tqdm=True
        )
        return Trainer(model, arguments, data_collator=collate).evaluate(split)["eval_loss"]

    join_as(rank)
    torch.manual_seed(0)
    model, split = Model(32, 32), ValidationDataset(socket, transform=lambda key, _: int(Path(key).stem))
    odd = from_all_ranks(split[len(split) - 1])[-1]
    for kind in "two heads", "scaled", "unlabelled":
        losses = torch.tensor([model(**collate([it]))["loss"].item() for it in range(12)])
        tokens = (torch.arange(12) + 3) * (torch.arange(12) != odd)
        exact = (losses * tokens).sum() / tokens.sum() if kind == "unlabelled" else losses.mean()
        assert evaluate(1) == pytest.approx(exact.item(), rel=1e-5), kind
    kind = "in doubt"
    with pytest.raises(ValueError, match="its weight in the loss is not known"):
        evaluate(2)


def test_one_unit_weighs_every_batch_of_every_rank_in_the_trainers_loss(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 12)
    sockets = [up(1, "--validation", "val").socket("w0")] * 2
    run_group(tmp_path, partial(evaluate_odd_batches, tmp_path), sockets)


@pytest.mark.filterwarnings("ignore")
def test_the_trainers_loss_is_over_all_tokens_if_a_model_takes_that_mean_by_hand(up, corpus, tmp_path):
    loss, exact = losses_over_tokens(up, tmp_path, "by hand")
    with bug_shows():
        assert loss == exact
