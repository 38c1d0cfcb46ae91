"""How soon a machine that is replaced in mid-epoch has its first batch, with readers and an early start.

    pip install . && python benchmarks/replaced_machine.py

Each time a worker is killed, loses its folder, and starts again under its old name. Its trainer then resumes
halfway through the slice. Times count from the start of the new worker's process.
"""

import argparse
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from cluster import Cluster, in_parallel

BATCH = 256


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--slice-samples", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--transport", default="relay", help="under peers, the other workers refill it")
    parser.add_argument("--keep-folder", action="store_true", help="only restart the worker")
    parser.add_argument("--program", default="reshuffle")
    args = parser.parse_args()

    corpus = f"synthetic:samples={args.slice_samples * args.workers},size=200"
    flags = ["--readers", 8 * args.workers, "--transport", args.transport]
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(corpus, Path(folder, "run"), args.workers, *flags, program=args.program) as cluster,
    ):
        in_parallel(lambda name: cluster.connect(name).epoch(0, progress=False), cluster.workers)
        print("worker | has its slice, s | has its first batch, s | has ten batches, s")
        for name in (cluster.workers[run % args.workers] for run in range(args.runs)):
            cluster.kill(name)
            if not args.keep_folder:
                shutil.rmtree(cluster.nodes[name]["dir"])
            began, first = time.monotonic(), args.slice_samples // 2
            cluster.restart(name)
            part = cluster.connect(name).epoch(0, early_start=True, first_position=first, progress=False)
            times = [time.monotonic()]
            for position in range(first, first + 10 * BATCH):
                part[position]
                if position - first + 1 in (BATCH, 10 * BATCH):
                    times.append(time.monotonic())
            print(name, *(f"{it - began:.2f}" for it in times), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
