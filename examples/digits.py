"""Writes scikit-learn's handwritten digits as WebDataset shards: python examples/digits.py FOLDER

Each shard holds one class, the worst order to train in, so a model learns only if the shuffle is real.
"""

import io
import sys
import tarfile
from pathlib import Path

from sklearn.datasets import load_digits

HOLD_OUT_EVERY = 6


def add_entry(shard, name, data):
    entry = tarfile.TarInfo(name)
    entry.size = len(data)
    shard.addfile(entry, io.BytesIO(data))


def main(folder):
    images, labels = load_digits(return_X_y=True)
    images = images.astype("uint8")
    (folder / "train").mkdir(parents=True, exist_ok=True)
    for digit in range(10):
        with tarfile.open(folder / f"train/{digit}.tar", "w") as shard:
            for number, (image, label) in enumerate(zip(images, labels, strict=True)):
                if label == digit and number % HOLD_OUT_EVERY:
                    add_entry(shard, f"{number}.pixels", image.tobytes())
                    add_entry(shard, f"{number}.cls", str(label).encode())
    held_out = zip(images[::HOLD_OUT_EVERY], labels[::HOLD_OUT_EVERY], strict=True)
    (folder / "held-out.txt").write_text(
        "".join(f"{label} {image.tobytes().hex()}\n" for image, label in held_out)
    )


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
