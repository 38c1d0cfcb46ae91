"""What the link carries when an epoch is interrupted half-way and the membership changes.

    python benchmarks/resume_bytes.py --changes 32:31 32:16 16:32 --job '--scheme ring'

Each change runs twice: resuming the rest of the epoch, and redoing the epoch. Figures are in slices of the
first membership. `make develop` builds what it needs, into target/venv.
"""

import argparse
import shlex
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests"))

import reshuffle
from cluster import Cluster, assert_whole, write_corpus

INTERRUPTED_EPOCH = 2
# The layout has healed by then.
LATER_EPOCHS = 5


def link_bytes(folder, corpus, before, after, flags, resumes):
    """Of an ordinary epoch, of the interrupted one, and of each later one."""
    with Cluster(folder / "corpus", tempfile.mktemp(dir=folder), max(before, after), *flags) as cluster:
        first, then = cluster.workers[:before], cluster.workers[:after]
        if before < after:
            cluster.command("members", "remove", *then[before:])
        for epoch in range(INTERRUPTED_EPOCH + 1):
            parts = cluster.epoch(epoch, first)
        half = len(corpus) // before // 2
        trained = {key for part in parts.values() for key in part.keys[:half]} if resumes else set()
        for part in parts.values():
            part.discard(range(half))
        for name in first[after:]:
            cluster.kill(name)
        cluster.command(
            "members", *(["add", *then[before:]] if before < after else ["remove", *first[after:]])
        )
        checkpoint = reshuffle.checkpoint(first, half, epoch=INTERRUPTED_EPOCH) if resumes else None
        parts = cluster.epoch(INTERRUPTED_EPOCH, then, members=then, checkpoint=checkpoint)
        assert_whole(parts, {key: sample for key, sample in corpus.items() if key not in trained})
        for epoch in range(LATER_EPOCHS):
            assert_whole(cluster.epoch(INTERRUPTED_EPOCH + 1 + epoch, then), corpus)
        usual, interrupted, following, *later = cluster.status()["epochs"][INTERRUPTED_EPOCH:]
    early = interrupted["abandoned_bytes"]
    bytes_of_later = [following["link_bytes"] + early, *(figures["link_bytes"] for figures in later)]
    return usual["link_bytes"], interrupted["link_bytes"] - early, bytes_of_later


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--changes", nargs="+", default=["32:31", "31:32", "32:16", "16:32"], metavar="FROM:TO"
    )
    parser.add_argument("--samples", type=int, default=9600)
    parser.add_argument("--sample-size", type=int, default=8000)
    parser.add_argument("--job", default="", help="more flags for `reshuffle up`, as one string")
    args = parser.parse_args()
    print("change   how     usual  that epoch  the next  all later ones")
    with tempfile.TemporaryDirectory() as scratch:
        corpus = write_corpus(Path(scratch, "corpus"), args.samples, args.sample_size)
        for change in args.changes:
            before, after = map(int, change.split(":"))
            slice_bytes = sum(map(len, corpus.values())) / before
            for how in ("resume", "redo"):
                flags = shlex.split(args.job)
                usual, interrupted, later = link_bytes(
                    Path(scratch), corpus, before, after, flags, how == "resume"
                )
                figures = (f"{it / slice_bytes:10.2f}" for it in (usual, interrupted, later[0], sum(later)))
                print(f"{change:9}{how:6}", *figures, flush=True)


if __name__ == "__main__":
    main()
