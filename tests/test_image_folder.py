"""A tree with a folder for each class gives the images, classes and labels of torchvision's ImageFolder."""

import numpy as np
import pytest
import torchvision
from PIL import Image
from torch.utils.data import DataLoader

import reshuffle
from cluster import in_parallel
from reshuffle.torch import ImageFolder, ValidationImageFolder

# Sorting by path would put "a-b" before "a". Some workers get no sample of the rare class.
COUNTS = {"a": 9, "a-b": 7, "B": 5, "10": 4, "9": 3, "猫": 1}


def write_images(folder):
    rng = np.random.default_rng(0)
    for name, count in COUNTS.items():
        (folder / name / "deep").mkdir(parents=True)
        for number in range(count):
            image = Image.fromarray(rng.integers(0, 256, (8, 8, 3), np.uint8))
            mode, path = ("L", f"deep/{number}.jpg") if number % 2 else ("RGB", f"{number}.png")
            image.convert(mode).save(folder / name / path)


def test_images_and_labels_are_those_of_torchvision(up, folder):
    write_images(folder)
    transforms = {"transform": torchvision.transforms.ToTensor(), "target_transform": float}
    theirs = torchvision.datasets.ImageFolder(folder, **transforms)
    cluster = up(3, corpus=folder)
    datasets = [ImageFolder(cluster.socket(name), tail="uneven", **transforms) for name in cluster.workers]
    assert all(
        (ours.classes, ours.class_to_idx) == (theirs.classes, theirs.class_to_idx) for ours in datasets
    )

    def sorted_items(items):
        return sorted((label, image.tolist()) for image, label in items)

    for epoch in range(2):
        in_parallel(lambda dataset, epoch=epoch: dataset.set_epoch(epoch), datasets)
        items = [item for ours in datasets for item in DataLoader(ours, batch_size=None, num_workers=1)]
        assert sorted_items(items) == sorted_items(theirs)


@pytest.mark.parametrize("stray", ["README.md", "a/Thumbs.db"])
def test_a_file_that_is_no_labelled_image_is_named(up, folder, stray):
    write_images(folder)
    (folder / stray).write_text("no image")
    dataset = ImageFolder(up(1, corpus=folder).socket("w0"), tail="uneven")
    dataset.set_epoch(0)
    with pytest.raises(reshuffle.Error, match=f"{stray} .* --exclude"):
        list(DataLoader(dataset, batch_size=None))


@pytest.mark.parametrize(("flag", "count"), [("--validation", 2), ("--exclude", 2), ("--train-on", 4)])
def test_labels_are_the_classes_whatever_becomes_of_a_split_with_the_name_of_one(up, folder, flag, count):
    classes = ["invalid", "valid"]
    for split in ("train", "valid"):
        for name in classes:
            (folder / split / name).mkdir(parents=True)
            (folder / split / name / "0.png").write_text(name)
    socket = up(1, flag, "/valid", corpus=folder).socket("w0")
    datasets = [ImageFolder(socket, tail="uneven", loader=bytes.decode)]
    datasets[0].set_epoch(0)
    if flag == "--validation":
        datasets.append(ValidationImageFolder(socket, loader=bytes.decode))
    for dataset in datasets:
        assert (dataset.classes, len(dataset)) == (classes, count)
        assert all(classes[label] == name for name, label in DataLoader(dataset, batch_size=None))


def test_a_corpus_with_no_folders_has_no_classes(up, folder):
    (folder / "a.png").write_bytes(b"")
    with pytest.raises(reshuffle.Error, match="no classes"):
        ImageFolder(up(1, corpus=folder).socket("w0"), tail="uneven")
