"""Short rows of uneven length in one JSONL file, whose path makes their keys long or short."""

import base64
import random

LONG_PATH = "language=eng_Latn/snapshot=2024-10/quality=high/part-00000-8c1f2a7e-c000.jsonl"


def write_rows(corpus, path, rows, mean_bytes):
    chance, file = random.Random(1), corpus / path
    file.parent.mkdir(parents=True)
    with open(file, "w") as lines:
        for _ in range(rows):
            noise = chance.randbytes(int(chance.lognormvariate(0, 0.5) * (mean_bytes - 8) * 0.66))
            lines.write(f'{{"t":"{base64.b64encode(noise).decode()}"}}\n')


def train(job, epochs):
    """Reads and discards in batches. Returns the figures of the epochs after the first."""

    def read(name):
        part = job.worker(name).epoch(epoch, progress=False)
        for first in range(0, len(part), 256):
            part.discard(range(first, first + len(part[first : first + 256])))
        return True

    for epoch in range(epochs):  # noqa: B007
        got = job.on_each(read)
        assert all(it is True for it in got.values()), got
    return job.status()["epochs"][1:]
