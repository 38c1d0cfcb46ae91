"""ResNet-50 under DDP: samples a second through reshuffle, against the same JPEGs as local files.

    python benchmarks/gpu.py --dir /mnt/nvme

One rank and one worker. Epochs alternate between the two sources, and a first one of each is not counted. An
epoch's time runs from before `set_epoch` to the GPU's last step, so it includes any wait for the slice.
"""

import argparse
import io
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
import torchvision
from PIL import Image
from torch.utils.data import DataLoader
from torchvision.transforms import v2

import reshuffle.torch

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from cluster import Cluster

CLASSES = 100
AUGMENT = v2.Compose([v2.RandomResizedCrop(224), v2.RandomHorizontalFlip(), v2.PILToTensor()])


def write_image(folder, number):
    """Smooth colours with noise, in sizes that vary around ImageNet's 500 by 375 pixels and 110 KB."""
    rng = np.random.default_rng(number)
    size = (np.array([500, 375]) * rng.lognormal(0, 0.2)).astype(int)
    smooth = Image.fromarray(rng.integers(256, size=(12, 16, 3), dtype="uint8")).resize(tuple(size))
    pixels = np.asarray(smooth) + rng.normal(0, 24, (size[1], size[0], 3))
    jpeg = io.BytesIO()
    Image.fromarray(pixels.clip(0, 255).astype("uint8")).save(jpeg, "JPEG", quality=90)
    path = folder / f"class{number % CLASSES}/{number}.jpg"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(jpeg.getvalue())
    return jpeg.tell()


class Training:
    def __init__(self, device):
        self.device = device
        model = torchvision.models.resnet50(num_classes=CLASSES).to(device, memory_format=torch.channels_last)
        self.model = torch.nn.parallel.DistributedDataParallel(model)
        self.optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)

    def samples_per_s(self, loader):
        """Trains on one pass, and checks that it had each class as often as the files do."""
        started, seen = time.monotonic(), torch.zeros(CLASSES, dtype=torch.long)
        for images, labels in loader:
            seen += labels.bincount(minlength=CLASSES)
            images = images.to(self.device, non_blocking=True, memory_format=torch.channels_last) / 255
            with torch.autocast(self.device.type, torch.bfloat16, enabled=self.device.type == "cuda"):
                scores = self.model(images)
                loss = torch.nn.functional.cross_entropy(scores, labels.to(self.device, non_blocking=True))
            loss.backward()
            self.optimizer.step()
            self.optimizer.zero_grad()
        loss.item()  # waits for the GPU
        assert seen.min() == seen.max() > 0
        return seen.sum().item() / (time.monotonic() - started)


def compare(corpus, socket, options):
    has_gpu = torch.cuda.is_available()
    torch.backends.cudnn.benchmark = True
    dist.init_process_group("nccl" if has_gpu else "gloo", store=dist.HashStore(), rank=0, world_size=1)
    print(f"{torch.cuda.get_device_name() if has_gpu else 'no GPU'}, {dist.get_backend()}", flush=True)
    training = Training(torch.device("cuda" if has_gpu else "cpu"))
    same = {"num_workers": options.loaders, "pin_memory": has_gpu, "persistent_workers": True}
    files = DataLoader(torchvision.datasets.ImageFolder(corpus, AUGMENT), options.batch, shuffle=True, **same)
    dataset = reshuffle.torch.ImageFolder(socket, tail="pad", transform=AUGMENT)
    ours = reshuffle.torch.EpochLoader(DataLoader(dataset, options.batch, **same))

    ratios = []
    for epoch in range(options.epochs + 1):
        local, reshuffled = training.samples_per_s(files), training.samples_per_s(ours)
        ratios.append(reshuffled / local)
        print(f"epoch {epoch}: files {local:.0f}, reshuffle {reshuffled:.0f} samples/s", flush=True)
    print(f"reshuffle over files: median {statistics.median(ratios[1:]):.3f}, worst {min(ratios[1:]):.3f}")
    dist.destroy_process_group()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--dir", help="for the files and the worker's disk, which are deleted afterwards")
    parser.add_argument("--images-per-class", type=int, default=384)
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--batch", type=int, default=256)
    parser.add_argument("--loaders", type=int, default=max(len(os.sched_getaffinity(0)) - 2, 1))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as scratch:
        corpus, numbers = Path(scratch, "corpus"), range(CLASSES * options.images_per_class)
        with multiprocessing.get_context("fork").Pool(options.loaders) as pool:
            sizes = pool.starmap(write_image, [(corpus, number) for number in numbers])
        print(f"{len(sizes)} JPEGs of {statistics.mean(sizes) / 1000:.0f} KB", flush=True)
        with Cluster(corpus, Path(scratch, "run"), 1) as cluster:
            compare(corpus, cluster.socket("w0"), options)


if __name__ == "__main__":
    main()
