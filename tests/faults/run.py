"""Runs jobs under faults, records them, and has the checker judge the records.

    make faults ARGS='--scheme ring --seed 1 --passes 3'

First come the drills, each of which aims one fault at one promise. Then come random faults, under load: a
pass holds every fault once, in rounds of up to four at a time. The seed fixes the schedule, though not what
the job is doing when each fault strikes. They strike again while epochs are resumed on other machines,
and while trainers validate after every epoch.
A run that breaks a promise leaves its folder behind.
"""

import argparse
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

import reshuffle
from cluster import PATIENCE_S, in_parallel, write_corpus
from faults.checker import Checker, list_corpus, read_lines, report
from faults.drills import DRILLS
from faults.inject import FAULTS
from faults.job import recorded_job
from faults.link_counters import enter_own_network
from faults.reference import record_reference
from faults.resumes import ResumingLauncher

SCHEMES = ["ring", "lookahead", "structured", "uncoded"]
EVICT_AFTER_S = 5
SPLIT_FOLDER = "val"


def draw_rounds(rng, job, passes, among=FAULTS):
    """Yields lists of (fault, victims), in which no node is a victim twice."""
    workers = job.cluster.workers
    candidates = {"member": workers, "trainer": workers[:2], "outsider": workers[-1:]}
    candidates |= {role: job.cluster.named(role) for role in ("master", "sender", "relay", "worker")}
    candidates["etcd"] = ["etcd"] if job.etcd else []
    everybody = [node["role"] for node in job.cluster.nodes.values()]
    kinds = [(function, everybody if roles == ["everybody"] else roles) for function, roles in among]
    kinds = [
        (it, roles)
        for it, roles in kinds
        if all(roles.count(role) <= len(candidates[role]) for role in roles)
    ]
    pending = [fault for _ in range(passes) for fault in rng.sample(kinds, len(kinds))]
    while pending:
        faults, taken = [], set()
        for function, roles in pending[: rng.randint(2, 4)]:
            victims = []
            for role in roles:
                free = [name for name in candidates[role] if name not in taken and name not in victims]
                victims += rng.sample(free, min(len(free), 1))
            if len(victims) == len(roles):
                pending.remove((function, roles))
                faults.append((function, victims))
                taken.update(victims)
        yield faults


def inject_fault(job, function, victims, seed):
    rng = random.Random(seed)
    time.sleep(rng.uniform(0, 0.3))
    began = time.time()
    try:
        function(job, rng, *victims)
    finally:
        job.record.write("fault", name=function.__name__, nodes=victims, began=began)


def inject_rounds(job, rng, passes):
    job.await_epochs(rng.randint(0, 1))
    for faults in draw_rounds(rng, job, passes):
        in_parallel(lambda drawn: inject_fault(job, *drawn), [(*fault, rng.random()) for fault in faults])
        # Sometimes do not wait, so that the next round strikes a job that is still recovering.
        job.await_epochs(rng.choice([0, 1, 2]))
    job.await_epochs(6)


def lossy_job(args, folder, *flags, validation=None):
    write_corpus(folder / "corpus", args.samples, args.sample_size)
    if validation:
        write_corpus(folder / "corpus" / validation, args.samples // 4, args.sample_size)
    flags += ("--seed", args.seed, "--rate", args.rate)
    flags += ("--loss", args.loss, "--loss-burst", 1 + args.seed % 3)
    flags += ("--senders", 2, "--relays", 2)
    flags += ("--mtu", args.mtu) * (args.transport == "multicast")
    settings = {"scheme": args.scheme, "spare": args.spare, "disk": args.disk, "transport": args.transport}
    settings |= {"validation": validation, "readers": args.readers}
    return recorded_job(folder, folder / "corpus", args.workers + 1, flags, args.standby, **settings)


def random_faults(args, folder, validation=None):
    """Runs a job under every fault, and returns its record's checker. The last worker starts as no member."""
    corpus, records = folder / "corpus", folder / "records"
    with lossy_job(args, folder, "--evict-after", EVICT_AFTER_S, validation=validation) as job:
        job.change_members("remove", job.cluster.workers[-1])
        job.start_trainers(
            [
                "--train-s",
                args.train_s,
                *(["--discard"] * args.discard),
                *(["--early-start"] * args.early_start),
                *(["--validate"] if validation else []),
            ]
        )
        inject_rounds(job, random.Random(args.seed), args.passes)
    lines = read_lines(records.iterdir())
    constants = ["--scheme", args.scheme, "--seed", args.seed, "--spare", args.spare]
    constants += ["--exclude", validation] if validation else []
    constants += ["--readers", args.readers] if args.readers else []
    try:
        record_reference(lines, corpus, folder / "reference.jsonl", constants)
    except (reshuffle.Error, AssertionError) as failure:
        lines.append({"kind": "failure", "t": time.time(), "message": f"with no fault at all: {failure}"})
    return Checker(lines, list_corpus(corpus), read_lines([folder / "reference.jsonl"]))


def elastic_resumes(args, folder):
    """Resumes every epoch on other machines, under every fault but those of members and trainers."""
    rng = random.Random(args.seed)
    faults = [(it, roles) for it, roles in FAULTS if not {"member", "outsider", "trainer"} & set(roles)]
    with lossy_job(args, folder) as job, ResumingLauncher(job, args.seed, bool(args.readers)) as launcher:
        for drawn in draw_rounds(rng, job, args.passes, faults):
            in_parallel(lambda fault: inject_fault(job, *fault), [(*fault, rng.random()) for fault in drawn])
            launcher.await_resumes(rng.choice([0, 1, 2]))
        launcher.await_resumes(3)
        job.await_epochs(0)
    return Checker(read_lines((folder / "records").iterdir()), list_corpus(folder / "corpus"))


def validation_split(args, folder):
    """As `random_faults`, with a split that trainers read after every epoch. The reference excludes it."""
    return random_faults(args, folder, SPLIT_FOLDER)


PARTS = DRILLS | {part.__name__: part for part in (random_faults, elastic_resumes, validation_split)}


def parse(argv=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scheme", choices=[*SCHEMES, "grid"], help="by default ring, or grid with readers")
    parser.add_argument(
        "--readers", type=int, help="8 or more. With over 13 the corpus has too few rows for XORs"
    )
    parser.add_argument("--seed", type=int, default=0, help="of the shuffle and of the schedule")
    parser.add_argument(
        "--only", nargs="+", choices=PARTS, default=list(PARTS), metavar="PART", help="%(choices)s"
    )
    parser.add_argument("--transport", choices=["relay", "multicast", "peers"], default="relay")
    parser.add_argument("--mtu", type=int, default=9000, help="under multicast")
    parser.add_argument("--standby", action="store_true", help="adds a master, elected through a real etcd")
    parser.add_argument(
        "--patience-s", type=float, default=PATIENCE_S, help="for a slice that should be there"
    )
    group = parser.add_argument_group("all parts but the drills")
    group.add_argument("--passes", type=int, default=1, help="how often each fault strikes")
    group.add_argument("--workers", type=int, default=6, help="at the start; 5 or more")
    group.add_argument("--samples", type=int, default=499)
    group.add_argument("--sample-size", type=int, default=10_000, help="the mean, in bytes")
    group.add_argument("--spare", type=float, default=2)
    group.add_argument("--disk", type=int, help="in bytes")
    group.add_argument("--rate", default="120Mbit")
    group.add_argument("--loss", type=float, default=0.02)
    group.add_argument("--train-s", type=float, default=0.05)
    group.add_argument("--discard", action="store_true", help="trainers discard what they have read")
    group.add_argument("--early-start", action="store_true", help="trainers ask for an early start")
    args = parser.parse_args(argv)
    args.scheme = args.scheme or ("grid" if args.readers else "ring")
    return args


def main():
    args = parse()
    if args.transport != "relay":
        enter_own_network()
    folder, failed = Path(tempfile.mkdtemp(prefix="reshuffle-faults-")), []
    for name in args.only:
        print(f"== {name}", flush=True)
        failed += [name] if report(PARTS[name](args, folder / name)) else []
    if failed:
        sys.exit(f"failed: {', '.join(failed)}; the records and the logs are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
