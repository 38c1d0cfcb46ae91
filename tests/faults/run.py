"""Runs a job under a seeded schedule of faults, records it, and has the checker judge the record.

    make faults ARGS='--scheme ring --seed 1 --passes 3'

A pass holds every fault once, in rounds of up to four at a time. The seed fixes the schedule, though not
what the job is doing when each fault strikes. A run that breaks a promise leaves its folder behind.
"""

import argparse
import json
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster, in_parallel, write_corpus
from faults.checker import Checker, list_corpus, read_lines, report
from faults.harm import FAULTS
from faults.job import RecordedJob
from faults.reference import record_reference

SCHEMES = ["ring", "lookahead", "structured", "uncoded"]
EVICT_AFTER_S = 5


def draw_rounds(rng, cluster, passes):
    """Yields lists of (fault, victims), in which no node is a victim twice."""
    pools = {"member": cluster.workers, "trainer": cluster.workers[:2], "outsider": cluster.workers[-1:]}
    for name, node in cluster.nodes.items():
        pools.setdefault(node["role"], []).append(name)
    deck = [fault for _ in range(passes) for fault in rng.sample(FAULTS, len(FAULTS))]
    while deck:
        faults, taken = [], set()
        for function, roles in deck[: rng.randint(2, 4)]:
            victims = []
            for role in roles:
                free = [name for name in pools[role] if name not in taken and name not in victims]
                victims += rng.sample(free, min(len(free), 1))
            if len(victims) == len(roles):
                deck.remove((function, roles))
                faults.append((function, victims))
                taken.update(victims)
        yield faults


def inflict(job, function, victims, seed):
    rng = random.Random(seed)
    time.sleep(rng.uniform(0, 0.3))
    began = time.time()
    try:
        function(job, rng, *victims)
    finally:
        job.record.write("fault", name=function.__name__, nodes=victims, began=began)


def torment(job, rng, passes):
    job.await_epochs(rng.randint(0, 1))
    for faults in draw_rounds(rng, job.cluster, passes):
        in_parallel(lambda drawn: inflict(job, *drawn), [(*fault, rng.random()) for fault in faults])
        # With no wait, the next round strikes a job that is still recovering.
        job.await_epochs(rng.choice([0, 1, 2]))
    job.await_epochs(6)


def run(args, folder):
    """Returns the checker of the run's record."""
    corpus, records = folder / "corpus", folder / "records"
    write_corpus(corpus, args.samples, args.sample_size)
    records.mkdir()
    constants = ["--scheme", args.scheme, "--seed", args.seed, "--spare", args.spare]
    flags = ["--rate", args.rate, "--loss", args.loss, "--loss-burst", 1 + args.seed % 3]
    flags += ["--senders", 2, "--relays", 2, "--evict-after", EVICT_AFTER_S]
    flags += ["--disk", args.disk] if args.disk else []
    flags += ["--masters", 2, "--etcd", args.etcd] if args.etcd else []
    trainer_flags = ["--train-s", args.train_s, *(["--release"] if args.release else [])]
    with (
        Cluster(corpus, folder / "run", args.workers + 1, *constants, *flags) as cluster,
        RecordedJob(cluster, records, trainer_flags, spare=args.spare, disk=args.disk) as job,
    ):
        try:
            torment(job, random.Random(args.seed), args.passes)
        except AssertionError as failure:
            waiting_for = job.status and job.status["next"]["waiting_for"]
            job.record.write("failure", message=f"{failure}; the job waits for {waiting_for}")
            (folder / "status.json").write_text(json.dumps(job.status))
    lines = read_lines(records.iterdir())
    record_reference(lines, corpus, folder / "reference.jsonl", constants)
    return Checker(lines, list_corpus(corpus), read_lines([folder / "reference.jsonl"]))


def parse(argv=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scheme", choices=SCHEMES, default="ring")
    parser.add_argument("--seed", type=int, default=0, help="of the shuffle and of the schedule")
    parser.add_argument("--passes", type=int, default=1, help="how often each fault strikes")
    parser.add_argument("--workers", type=int, default=6, help="at the start; 5 or more")
    parser.add_argument("--samples", type=int, default=499)
    parser.add_argument("--sample-size", type=int, default=10_000, help="the mean, in bytes")
    parser.add_argument("--spare", type=float, default=2)
    parser.add_argument("--disk", type=int, help="in bytes")
    parser.add_argument("--rate", default="120Mbit")
    parser.add_argument("--loss", type=float, default=0.02)
    parser.add_argument("--train-s", type=float, default=0.05)
    parser.add_argument("--release", action="store_true", help="trainers release what they have read")
    parser.add_argument("--etcd", metavar="URL", help="adds a standby master, elected there")
    return parser.parse_args(argv)


def main():
    args, folder = parse(), Path(tempfile.mkdtemp(prefix="reshuffle-faults-"))
    if report(run(args, folder)) != 0:
        sys.exit(f"the record and the logs are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
