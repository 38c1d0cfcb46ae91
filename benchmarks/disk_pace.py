"""Can this disk take a job's writes at all? Overwrites a file at the job's pace, with none of our code.

    python benchmarks/disk_pace.py

The defaults are the scaled job's: 630 MB/s over 21 GB, in epochs of 11.39 s. The writes are long, aligned
and in order, one at a time. If this loop's epochs run late, expect the job's to.
"""

import argparse
import mmap
import os
import tempfile
import time

BLOCK_BYTES = 1 << 20


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--mb-per-s", type=float, default=630)
    parser.add_argument("--gb", type=float, default=21)
    parser.add_argument("--epoch-s", type=float, default=11.39)
    parser.add_argument("--epochs", type=int, default=12)
    args = parser.parse_args()

    block = mmap.mmap(-1, BLOCK_BYTES)  # page-aligned, as O_DIRECT needs
    block.write(os.urandom(BLOCK_BYTES))
    blocks = int(args.gb * 1e9 / BLOCK_BYTES)
    block_s = BLOCK_BYTES / (args.mb_per_s * 1e6)
    with tempfile.NamedTemporaryFile() as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        for number in range(blocks):
            os.pwrite(descriptor, block, number * BLOCK_BYTES)
        for epoch in range(1, args.epochs + 1):
            start = time.monotonic()
            for step in range(1, round(args.epoch_s / block_s) + 1):
                time.sleep(max(0, start + step * block_s - time.monotonic()))
                number = (number + 1) % blocks
                os.pwrite(descriptor, block, number * BLOCK_BYTES)
            os.fdatasync(descriptor)
            print(f"epoch {epoch}: {time.monotonic() - start:.2f} s", flush=True)


if __name__ == "__main__":
    main()
