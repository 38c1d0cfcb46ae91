"""A corpus to serve, and the check that an epoch has delivered it."""

import random
from pathlib import Path

import reshuffle


def write_corpus(
    folder: Path, samples: int, sample_bytes: int = 2000, seed: int | None = None
) -> dict[str, bytes]:
    """Writes random files of sizes around `sample_bytes`, and returns {key: bytes}."""
    rng = random.Random(samples if seed is None else seed)
    corpus = {
        f"class{number % 7}/{number}.bin": rng.randbytes(
            rng.randint(sample_bytes // 2, sample_bytes * 3 // 2)
        )
        for number in range(samples)
    }
    for key, sample in corpus.items():
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(sample)
    return corpus


def assert_whole(parts: dict[str, reshuffle.Slice], corpus: dict[str, bytes]) -> None:
    """The slices in {worker: slice} hold each sample of {key: bytes} once, and are of even lengths."""
    assert sorted(pair for part in parts.values() for pair in zip(part.keys, part, strict=True)) == sorted(
        corpus.items()
    )
    assert max(map(len, parts.values())) - min(map(len, parts.values())) <= 1
