"""Fetches the epochs of a record again from a job with no faults and another history.

    PYTHONPATH=tests python -m faults.reference RECORD... --corpus CORPUS --out FILE --job='--scheme ring'

It starts with more workers than the record's job ever had, and goes through the epochs backwards.
Workers must be named w0, w1 and so on.
"""

import argparse
import shlex
import tempfile
from pathlib import Path

from cluster import PATIENCE_S, Cluster, in_parallel, wait_until
from faults.checker import Checker, read_lines
from faults.trainer import Record, Trainer


def record_reference(lines, corpus, out, job_flags):
    releases = sorted(Checker(lines).releases, reverse=True)
    workers = 2 + max((int(name[1:]) for _, members in releases for name in members), default=0)
    record = Record(out)
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(corpus, Path(scratch, "run"), workers, *job_flags) as cluster,
    ):
        trainers = {name: Trainer(cluster.socket(name), record) for name in cluster.workers}
        current = set(cluster.workers)
        for epoch, members in releases:
            for change, names in [("add", set(members) - current), ("remove", current - set(members))]:
                if names:
                    cluster.command("members", change, *names)
            current = set(members)
            in_parallel(lambda name, epoch=epoch: train_once_added(trainers[name], epoch), members)


def train_once_added(trainer, epoch):
    wait_until(lambda: (job := trainer.worker.job()) and trainer.name in job.members, "the worker is added")
    trainer.train(epoch, timeout=PATIENCE_S)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--corpus", required=True)
    parser.add_argument("--out", required=True)
    parser.add_argument("--job", default="", help="the job's --seed, --scheme and --spare")
    args = parser.parse_args()
    record_reference(read_lines(args.records), args.corpus, args.out, shlex.split(args.job))


if __name__ == "__main__":
    main()
