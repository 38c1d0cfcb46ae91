"""How long trainers wait: at the start, between epochs, and after a restart. Every sample is checked.

make bench-idle ARGS='--rows steady restart --transport relay'

The default job needs 16 GB under --dir, and a row takes about three minutes.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests"))

from benchmarks.idle import early_start, elastic, overlap
from benchmarks.idle.job import Setup

ROWS = {
    "early": early_start.early_start,
    "steady": overlap.steady,
    "restart": overlap.restart,
    "restart-earlier": overlap.restart_in_the_epoch_before,
    "lost-machine": elastic.lost_machine,
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--transport", default="relay")
    parser.add_argument("--job", default="", help="more flags for `reshuffle up`, as one string")
    parser.add_argument("--dir", type=Path, help="where the corpus and the workers' disks go")
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--slice-samples", type=int, default=1000)
    parser.add_argument("--sample-size", type=int, default=64_000, help="the mean, in bytes")
    parser.add_argument("--sigma", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--pass-s", type=float, default=60.0, help="sets the link's rate")
    parser.add_argument(
        "--training", type=float, default=1.5, help="the slowest trainer's epoch, over the time of a stream"
    )
    parser.add_argument("--spread", type=float, default=0.2, help="how much faster the fastest trainer is")
    overlap.add_arguments(parser)
    elastic.add_arguments(parser)
    return parser.parse_args()


def main():
    args = parse_arguments()
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        setup, figures = Setup(args, Path(scratch)), []
        for row in args.rows:
            figures += [(row, figure) for figure in ROWS[row](setup)]
            # After every row, so that a run which is cut short still has its results.
            print(f"{setup}; every sample was right")
            print("".join(f"{row:16}{figure}\n" for row, figure in figures), flush=True)
    sys.exit(any(figure.is_missed for _, figure in figures))


if __name__ == "__main__":
    main()
