"""Writes scikit-learn's digits as WebDataset shards of PNG images, in FOLDER/train and FOLDER/val."""

import argparse
import io
import tarfile
from pathlib import Path

from digits import HOLD_OUT_EVERY, add_entry
from PIL import Image
from sklearn.datasets import load_digits

SHARDS = 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder, digits = parser.parse_args().folder, load_digits()
    numbers = range(len(digits.target))
    splits = {"train": [it for it in numbers if it % HOLD_OUT_EVERY], "val": numbers[::HOLD_OUT_EVERY]}
    for split, chosen in splits.items():
        (folder / split).mkdir(parents=True, exist_ok=True)
        for shard_number in range(SHARDS):
            with tarfile.open(folder / split / f"{shard_number}.tar", "w") as shard:
                for number in chosen[shard_number::SHARDS]:
                    Image.fromarray((digits.images[number] * 15).astype("uint8")).save(
                        png := io.BytesIO(), "PNG"
                    )
                    add_entry(shard, f"{number}.png", png.getvalue())
                    add_entry(shard, f"{number}.cls", str(digits.target[number]).encode())


if __name__ == "__main__":
    main()
