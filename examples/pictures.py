"""Writes images of three shapes as WebDataset shards, and a table of their scores: pictures.py FOLDER

They are scikit-learn's digits, stretched. Those with a score under 0.4 have the wrong label.
"""

import io
import random
import sys
import tarfile
from pathlib import Path

import pandas as pd
from digits import add_entry
from PIL import Image
from sklearn.datasets import load_digits

SHAPES = [(16, 16), (16, 16), (24, 12), (12, 24)]
SHARDS = 4


def main(folder: Path) -> None:
    (folder / "train").mkdir(parents=True, exist_ok=True)
    digits, rng, rows = load_digits(), random.Random(0), []
    for shard_number in range(SHARDS):
        with tarfile.open(folder / f"train/{shard_number}.tar", "w") as shard:
            for number in range(shard_number, len(digits.target), SHARDS):
                image = Image.fromarray((digits.images[number] * 15).astype("uint8"))
                image.resize(rng.choice(SHAPES)).save(png := io.BytesIO(), "PNG")
                score = rng.random()
                label = (
                    digits.target[number]
                    if score >= 0.4
                    else (digits.target[number] + rng.randint(1, 9)) % 10
                )
                add_entry(shard, f"{number}.png", png.getvalue())
                add_entry(shard, f"{number}.cls", str(label).encode())
                rows.append({"key": f"{shard_number}.tar/{number}", "score": score})
    pd.DataFrame(rows).to_parquet(folder / "scores.parquet")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
