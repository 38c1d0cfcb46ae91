"""Compressed shards, which a sender stages, and a search for their samples in a machine's staging folder."""

import io
import random
import tarfile

from _rig import ROOT


def write_shard(path, count=40):
    path.parent.mkdir(exist_ok=True)
    samples = [random.randbytes(30_000) for _ in range(count)]
    with tarfile.open(path, "w:gz") as tar:
        for number, sample in enumerate(samples):
            entry = tarfile.TarInfo(f"{number}.bin")
            entry.size = len(sample)
            tar.addfile(entry, io.BytesIO(sample))
    return samples


def copies(machine):
    return {
        it: it.read_bytes() for it in (ROOT / machine / "cache/reshuffle/staged").rglob("*") if it.is_file()
    }


def readable(machine, samples):
    found = copies(machine).values()
    return sum(any(sample[100:164] in copy for copy in found) for sample in samples)
