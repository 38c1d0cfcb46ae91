"""Runs jobs under faults for about --seconds, and judges them. Exits with 0 if clean, 1 on a breach, and 2 if
the run is void.
"""

import argparse
import collections
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import checker
import job as sandbox
import mixes
import reader_jobs
import rounds
import selftest

import launches


def settings_for(args, rng):
    spare = rng.choice([2, 2, 2, 1, 0.3, 0]) if args.spare is None else args.spare
    samples, size = (
        (4003, 1500)
        if spare == 0 and args.transport != "peers" and rng.random() < 0.5
        else rng.choice([(601, 12_000), (601, 12_000), (203, 60_000), (37, 900_000)])
    )
    has_large_samples = args.large_samples or (not args.launches and rng.random() < 0.1)
    if has_large_samples:
        samples, size = 2 * args.members + 1, 4_000_000
    settings = {
        "seed": rng.randrange(1 << 30),
        "transport": args.transport,
        "etcd": args.etcd,
        "masters": rng.choice([2, 3]),
        "bound": args.bound,
        "spare": spare,
        "samples": samples,
        "size": size,
        "sigma": rng.choice([0] if has_large_samples else [0, 0.5, 1]),
        "scheme": rng.choice(["ring", "ring", "ring", "lookahead", "lookahead", "structured", "uncoded"]),
        "loss": rng.choice([0, 0, 0.01, 0.05]),
        "rate": rng.choice(["100Mbit", "400Mbit"] if samples > 99 else ["800Mbit"]),
        "disk": rng.choice([None, None, 0.8 if samples > 99 else None]),
        "discards": rng.random() < 0.7,
        "validation": rng.random() < 0.5,
        "upgrade_from": args.upgrade_from,
        "is_elastic": (rng.random() < 0.4 or args.elastic) and args.launches,
        "readers": None,
        "rounds": 1,
        "weights": None,
        "changes": False,
        "stage": None,
        "mixes": None,
    }
    if args.readers is not None:
        settings |= reader_jobs.settings_for(args.readers or reader_jobs.KINDS, settings, args.members, rng)
    if args.mix:
        settings |= {"samples": 601, "size": 12_000, "changes": settings["changes"] and not args.launches}
        settings |= mixes.settings_for(settings)
    if args.launches:
        settings |= launches.settings_for(args.frameworks, settings, rng)
    if args.tiles:
        # Each of one member more still has the 8 MiB from which a slice lies in tiles.
        settings |= {"samples": 1501 * (args.members + 1), "size": 6000, "rate": "800Mbit", "disk": None}
        settings |= {"spare": max(1, settings["spare"]), "scheme": "uncoded"}
    if args.direct_writes:
        # Only a stretch of 256 KiB is written directly, and a small corpus has few of those.
        settings |= {"size": max(settings["size"], 48_000_000 // settings["samples"]), "rate": "800Mbit"}
    # A generator of its own leaves a seed's other settings as they are.
    is_drawn = random.Random(f"bad rows {settings['seed']}").random() < 0.2
    has_files = settings["changes"] or args.upgrade_from or args.tiles
    settings["bad_rows"] = (args.bad_rows or is_drawn) and not has_files
    is_drawn = random.Random(f"direct writes {settings['seed']}").random() < 0.3
    settings["direct_writes"] = (args.direct_writes or is_drawn) and not args.upgrade_from
    is_drawn = random.Random(f"view {settings['seed']}").random() < 0.25
    settings["view"] = (args.view or is_drawn) and not args.upgrade_from
    settings["has_store"] = args.automatic_senders and args.readers is None and not args.upgrade_from
    settings["view"] = settings["view"] and not settings["has_store"]
    return settings


def run_job(root, settings, choices, deadline):
    with sandbox.Job(root, settings) as job:
        goes_on = rounds.calm(job)
        choices = {play: weight for play, weight in choices.items() if rounds.suits(play, settings)}
        # Rounds come from a generator of their own, so that timing has no say in them.
        plays = random.Random(settings["seed"]).choices(list(choices), list(choices.values()), k=8)
        for play in ([rounds.upgrade] * bool(job.outdated) + plays) * goes_on:
            job.note("round", name=play.__name__)
            play(job)
            goes_on = play is not rounds.all_wiped and rounds.settle(job) and play not in rounds.MAY_SPLIT
            if not goes_on or time.monotonic() > deadline:
                break
        if goes_on:
            rounds.calm_again(job)
        rounds.references(job)


def inside(args):
    sandbox.wire()
    # etcd dials its own address, and would do so through https_proxy.
    for name in ("no_proxy", "NO_PROXY"):
        os.environ[name] = ",".join(filter(None, [os.environ.get(name), sandbox.IP["etcd"]]))
    if args.launches:
        launches.name_the_machines(Path(args.inside))
    rng = random.Random(args.seed)
    deadline = time.monotonic() + args.seconds
    totals = collections.Counter()
    broken = collections.Counter()
    choices = {
        play: weight
        for play, weight in (launches if args.launches else rounds).ROUNDS.items()
        if play.__name__ in (args.only or [play.__name__])
        and play.__name__ not in args.skip
        and (args.etcd or play not in (rounds.lose_etcd, launches.etcd_restarts))
    }
    while not totals["jobs"] or time.monotonic() < deadline - 15:
        root, settings = Path(args.inside) / str(totals["jobs"]), settings_for(args, rng)
        print(f"job {totals['jobs']}: {settings}", flush=True)
        try:
            (launches.run_job if args.launches else run_job)(root, settings, choices, deadline)
            judge = checker.checker_for(checker.load(root / "record.jsonl"))
            checker.report(breaches := judge.breaches())
        except Exception as error:
            traceback.print_exc()
            print(getattr(error, "stderr", ""), file=sys.stderr)
            judge, breaches = None, []
        if args.keep and (breaches or not judge):
            kept = Path(args.keep) / f"{args.transport}{'-etcd' * args.etcd}-{args.seed}-{totals['jobs']}"
            kept.mkdir(parents=True, exist_ok=True)
            for file in [*root.glob("*.log"), root / "record.jsonl"]:
                shutil.copy(file, kept)
        broken.update({f"{breach['promises']} ({breach['rule']})" for breach in breaches})
        shutil.rmtree(root, ignore_errors=True)
        releases = judge and len(judge.of["trained"] if args.launches else judge.seen)
        totals.update(jobs=1, void=int(not releases))
        if judge:
            totals.update(
                rounds=len(judge.of["round"]),
                faults=len(judge.of["fault"]),
                changes=len(judge.of["members"]),
                releases=releases,
                reads=sum(len(read["seen"]) for read in judge.of["read"] + judge.of["validation"]),
            )
    print(f"{dict(totals)}; jobs with a breach, by promise: {dict(broken) or 'none'}")
    return 1 if broken else 2 if totals["void"] else 0


def main():
    names = list(dict.fromkeys(play.__name__ for play in rounds.ROUNDS | launches.ROUNDS))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transport", choices=["peers", "multicast", "relay"], default="peers")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--etcd", action="store_true")
    parser.add_argument(
        "--members", type=int, default=5, help="5 or more; from 16, a stream may leave slow workers behind"
    )
    parser.add_argument("--launches", action="store_true", help="real trainers under `reshuffle run`")
    parser.add_argument("--elastic", action="store_true", help="every such launch has --nnodes MIN:MAX")
    parser.add_argument(
        "--automatic-senders", action="store_true", help="such launches read a store, with --senders auto"
    )
    parser.add_argument(
        "--frameworks", nargs="+", choices=launches.FRAMEWORKS, default=launches.FRAMEWORKS, help="for those"
    )
    parser.add_argument(
        "--readers", nargs="*", choices=reader_jobs.KINDS, help="jobs with readers: of these kinds, or of all"
    )
    parser.add_argument("--large-samples", action="store_true", help="of 4 MB, in every job")
    parser.add_argument(
        "--bad-rows", action="store_true", help="malformed JSONL lines, in every job whose corpus is fixed"
    )
    parser.add_argument("--view", action="store_true", help="every job is on a view of a larger corpus")
    parser.add_argument("--mix", action="store_true", help="every job has readers, and shares that change")
    parser.add_argument("--direct-writes", action="store_true", help="past the page cache, in every job")
    parser.add_argument("--tiles", action="store_true", help="slices that peers lay out in tiles")
    parser.add_argument(
        "--upgrade-from", metavar="BIN", help="has an earlier `reshuffle` and `python`, which begin each job"
    )
    parser.add_argument("--spare", type=float, help="instead of one drawn for each job")
    parser.add_argument(
        "--bound", type=float, default=45, help="seconds within which a healed job must deliver two epochs"
    )
    parser.add_argument("--only", nargs="+", choices=names, help="play only these rounds")
    parser.add_argument("--skip", nargs="+", choices=names, default=[])
    parser.add_argument(
        "--keep", metavar="DIR", help="where to keep the record and the logs of each job with a breach"
    )
    parser.add_argument(
        "--selftest",
        action="store_true",
        help="show that each rule catches a doctored record; starts no node",
    )
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.mix and args.readers is None:
        args.readers = []
    if args.tiles and (args.transport != "peers" or args.mix or args.large_samples):
        parser.error("--tiles needs --transport peers, and goes with neither --mix nor --large-samples")
    if args.readers is not None and (args.upgrade_from or args.large_samples):
        parser.error("--readers goes with neither --upgrade-from nor --large-samples")
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if args.selftest or args.inside:
        return selftest.main() if args.selftest else inside(args)
    # Namespaces of its own for the network, mounts and pids: nothing gets out, and nothing outlives it.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="promises", ignore_cleanup_errors=True) as root:
        unshare = [
            "setpriv",
            "--pdeathsig",
            "KILL",
            "unshare",
            "--net",
            "--mount-proc",
            "--pid",
            "--fork",
            "--kill-child",
        ]
        subprocess.run([*unshare, "true"], check=True)
        code = subprocess.run(
            [*unshare, sys.executable, __file__, *sys.argv[1:], "--inside", root],
            env=os.environ | {"XDG_CACHE_HOME": root, "PROMISE_CHECK_MEMBERS": str(args.members)},
        ).returncode
    return code if code in (0, 1) else 2


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
