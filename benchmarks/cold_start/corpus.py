"""The corpus in each loader's own format. Each sample is its number, and then random bytes."""

import io
import os
import random
import sys
import tarfile
from itertools import accumulate, pairwise
from pathlib import Path

NUMBER_BYTES = 8


def shard_lengths(samples: int, shards: int, sigma: float) -> list[int]:
    """The samples of each shard, drawn from a log-normal law."""
    rng = random.Random(0)
    edges = [0, *accumulate(rng.lognormvariate(0, sigma) for _ in range(shards))]
    cuts = [round(edge / edges[-1] * samples) for edge in edges]
    return [end - start for start, end in pairwise(cuts)]


def sample(number: int, sample_bytes: int) -> bytes:
    return number.to_bytes(NUMBER_BYTES, "little") + os.urandom(sample_bytes - NUMBER_BYTES)


def write_tars(folder: Path, lengths: list[int], sample_bytes: int) -> None:
    for shard, (start, end) in enumerate(pairwise([0, *accumulate(lengths)])):
        with tarfile.open(folder / f"{shard:04}.tar", "w", format=tarfile.USTAR_FORMAT) as tar:
            for number in range(start, end):
                entry = tarfile.TarInfo(f"{number}.bin")
                entry.size = sample_bytes
                tar.addfile(entry, io.BytesIO(sample(number, sample_bytes)))


def write_mds(folder: Path, lengths: list[int], sample_bytes: int) -> None:
    """Streaming's writer cuts even shards."""
    from streaming import MDSWriter

    shard_bytes = sum(lengths) * (sample_bytes + 16) // len(lengths)
    with MDSWriter(out=str(folder), columns={"bin": "bytes"}, size_limit=shard_bytes) as writer:
        for number in range(sum(lengths)):
            writer.write({"bin": sample(number, sample_bytes)})


def write_chunks(folder: Path, lengths: list[int], sample_bytes: int) -> None:
    """LitData's writer cuts even chunks."""
    from litdata.streaming import Cache

    writer = Cache(str(folder), chunk_size=-(-sum(lengths) // len(lengths)))
    for number in range(sum(lengths)):
        writer[number] = sample(number, sample_bytes)
    writer.done()
    writer.merge()


WRITERS = {"tar": write_tars, "mds": write_mds, "chunks": write_chunks}

if __name__ == "__main__":
    kind, folder, samples, shards, sigma, sample_bytes = sys.argv[1:]
    Path(folder).mkdir(parents=True)
    WRITERS[kind](Path(folder), shard_lengths(int(samples), int(shards), float(sigma)), int(sample_bytes))
