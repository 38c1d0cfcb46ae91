"""What `--mix` costs: trainers' idle time, bytes on the link, and the time of `plan` and `show`.

python benchmarks/mixes.py idle|link|commands [--transport peers] [--dir /dev/shm]
"""

import argparse
import json
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, in_parallel, output_of, wait_until


def sources(samples: dict[str, int], size: int) -> list[str]:
    places = (
        f"{name}=synthetic:samples={count},size={size},seed={seed},manifest=computed"
        for seed, (name, count) in enumerate(samples.items())
    )
    return [word for place in places for word in ("--source", place)]


def idle(args: argparse.Namespace, folder: Path) -> None:
    """Four trainers read 130 million samples in short epochs. The mix changes on the way."""
    flags = [*sources({"web": 90_000_000, "code": 40_000_000, "math": 20_000}, 4096), "--readers", 32]
    flags += ["--epoch-samples", 64_000, "--transport", args.transport, "--rate", "1Gbit"]
    flags += ["--mix", "web=86,code=14,math=0", "--mix", "web=50,code=0,math=50@2ep"]
    with Cluster(None, folder / "run", 4, *flags) as job:

        def train(name: str) -> list[float]:
            worker, waits = job.connect(name), []
            for epoch in range(5):
                asked = time.monotonic()
                part = worker.epoch(epoch)
                began = time.monotonic()
                waits.append(began - asked)
                for number, _ in enumerate(part, 1):
                    if number % 100 == 0 or number == len(part):
                        time.sleep(max(0, began + args.epoch_s * number / len(part) - time.monotonic()))
            return waits

        waits = [max(it) for it in zip(*in_parallel(train, job.workers), strict=True)]
    print(
        f"{args.transport}: the longest wait for each epoch was", ", ".join(f"{it:.3f}" for it in waits), "s"
    )
    print(f"idle for {sum(waits[1:]) / (args.epoch_s * len(waits[1:])):.2%} of the time after the first")


def link(args: argparse.Namespace, folder: Path) -> None:
    """Eight workers go through a change of the mix, which was planned or else decided at a relaunch."""
    readers, size = 16, 1024
    one_pass = {"web": 4000, "code": 600, "math": 40, "new": 60}
    many = {"web": 300, "code": 120, "math": 20, "new": 30}
    for title, rows, steps, epochs, change, before, after in (
        ("one pass", one_pass, 200, 24, 20, "web=86,code=13,math=1,new=0", "web=50,code=15,math=20,new=15"),
        ("many passes", many, 440, 16, 10, "web=300,code=120,math=20,new=0", "web=45,code=20,math=25,new=10"),
    ):
        first = [*sources({name: it * readers for name, it in rows.items()}, size), "--readers", readers]
        first += ["--epoch-samples", steps * readers, "--transport", args.transport, "--mix", before]
        both = [*first, "--mix", f"{after}@{change}ep"]
        for when, launches in (
            ("planned", [(both, range(epochs))]),
            ("decided late", [(first, range(change + 1)), (both, range(change, epochs))]),
        ):
            keys: dict[int, list[str]] = {}
            for flags, some in launches:
                with Cluster(None, folder / f"{title} {when}".replace(" ", "-"), 8, *flags) as job:
                    for epoch in some:
                        keys[epoch] = [key for part in job.epoch(epoch).values() for key in part.keys]
                    last = some[-1]
                    wait_until(
                        lambda it=job, last=last: it.status()["epochs"][-1]["epoch"] == last, "it counts"
                    )
                    sent = sum(it["payload_bytes"] for it in job.status()["epochs"]) / size
            beyond = (sent - len(set().union(*keys.values()))) / (steps * readers)
            print(f"{title}, {when}: {beyond:.2f} epochs' bytes beyond each sample once")


def commands(_: argparse.Namespace, __: Path) -> None:
    """64 sources of 34 million samples, and 20 mixes over 10,000 epochs."""
    names = [f"s{it}" for it in range(64)]
    flags = [*sources(dict.fromkeys(names, 34_000_000), 8192), "--readers", 256, "--epoch-samples", 1_024_000]
    for mix in range(20):
        shares = ",".join(f"{name}={1 + (number + mix) % 7}" for number, name in enumerate(names))
        flags += ["--mix", f"{shares}@{500 * mix}ep"]

    def timed(title: str, words: Sequence[object]) -> str:
        began = time.monotonic()
        printed = output_of(*words, *flags)
        print(f"{title}: {time.monotonic() - began:.2f} s")
        return printed

    assert len(json.loads(timed("plan", ["plan", "--workers", 32, "--json"]))["mixes"]) == 20
    for epoch in (0, 5000, 1_000_000):
        lines = timed(f"show, epoch {epoch}", ["show", "--global-batch", 1024, "--step", 1000 * epoch + 7])
        assert len(lines.splitlines()) > 1000


def main() -> None:
    parts = {it.__name__: it for it in (idle, link, commands)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--transport", default="peers")
    parser.add_argument(
        "--epoch-s", type=float, default=60, help="how long an epoch's training takes, for idle"
    )
    parser.add_argument("--dir", help="for the workers' folders")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        parts[args.part](args, Path(folder))


if __name__ == "__main__":
    main()
