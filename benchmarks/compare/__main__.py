"""One corpus, worker count, disk budget and capped link through reshuffle and its rivals.

`make compare` installs what this needs and runs it. README.md beside it has the method and the results.
"""

import argparse
import json
import multiprocessing
import re
import sys
import tempfile
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from dataclasses import replace
from functools import partial
from pathlib import Path

from .job import BATCH, Job
from .measure import measure
from .offline import forget_clouds, leave_the_network

leave_the_network()
try:
    from . import lit, mosaic, ours, ray_data, sampler, script, tables
except ModuleNotFoundError as error:
    sys.exit(f"{error.name} is not installed; `make compare` installs it and runs this")

SWEPT_SHARD_SAMPLES = [1, 2, 4, 8]
SWEEP_EPOCHS = 4
# Streaming's own default of 64 MiB would put most of this corpus in one shard.
DEFAULT_SHARDS_PER_WORKER = 8

OURS = {
    "reshuffle `ring`": partial(ours.start, flags=["--scheme", "ring"]),
    "reshuffle `lookahead`": partial(ours.start, flags=["--scheme", "lookahead"]),
    "reshuffle `peers`": partial(ours.start, flags=["--transport", "peers"]),
}


def global_streaming(shard_samples):
    """Fetches one batch ahead, not eight, which with large shards would be more than the cache holds."""
    return partial(mosaic.start, shard_samples=shard_samples, shuffle_algo="naive", predownload=BATCH)


def reshuffling_rivals(shard_samples):
    return {
        f"Streaming, global shuffle, {shard_samples} a shard": global_streaming(shard_samples),
        "LitData, global shuffle, 1 a chunk": partial(lit.start, chunk_samples=1, reshuffles=True),
        "DistributedSampler, no cache": sampler.start,
        "DistributedSampler, LRU cache": partial(sampler.start, policy=sampler.LeastRecentlyUsed),
        "DistributedSampler, cache with foresight": partial(sampler.start, policy=sampler.Foresight),
        "a script that copies from the last owner": script.start,
        "Ray Data, `random_shuffle`": ray_data.start,
    }


def staying_rivals(job):
    shard_samples = job.slice_samples // DEFAULT_SHARDS_PER_WORKER
    default = partial(mosaic.start, shard_samples=shard_samples)
    return {
        "Streaming, default": default,
        "Streaming, default, mixed when written": partial(default, mixed=True),
        "LitData, default": partial(lit.start, chunk_samples=shard_samples, reshuffles=False),
    }


def measure_all(job, contenders, at_once):
    """Each contender gets a new process, since Ray leaves threads and settings behind."""
    outcomes, running = {}, set()
    for name, start in contenders.items():
        if len(running) >= at_once:
            running = wait(running, return_when=FIRST_COMPLETED).not_done
        pool = ProcessPoolExecutor(1)
        outcomes[name] = pool.submit(measure, job, start)
        running.add(outcomes[name])
        pool.shutdown(wait=False)
    return {name: outcome.result() for name, outcome in outcomes.items()}


def best_shard_samples(job, at_once):
    """By bytes, with no cap: under one, time follows bytes, and large shards would take many minutes."""
    job = replace(job, bits_per_second=None, epochs=SWEEP_EPOCHS)
    runs = measure_all(job, {size: global_streaming(size) for size in SWEPT_SHARD_SAMPLES}, at_once)
    print(tables.sweep(job, runs), end="\n\n", flush=True)
    return min(runs, key=lambda size: tables.passes(job, runs[size], tables.LATER))


def compare(job, args):
    def chosen(contenders):
        return {name: start for name, start in contenders.items() if re.search(args.only, name)}

    our_own = chosen(OURS)
    rivals = chosen(reshuffling_rivals(args.shard_samples or best_shard_samples(job, args.at_once)))
    contenders = our_own | rivals | chosen(staying_rivals(job))
    runs = {name: [] for name in contenders}
    for seed in range(1, args.runs + 1):
        print(f"run {seed} of {args.runs}", file=sys.stderr)
        for name, run in measure_all(replace(job, seed=seed), contenders, args.at_once).items():
            runs[name].append(run)
        if args.json:
            args.json.write_text(json.dumps(runs))
    shares = tables.shares(job, runs, our_own, rivals)
    print(tables.cost(job, runs), tables.times(job, runs), shares, tables.mixing(runs), sep="\n\n")


def parse_args():
    parser = argparse.ArgumentParser(
        "make compare ARGS=...", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=16, help="each is a process with a disk of its own")
    parser.add_argument("--slice-samples", type=int, default=160, help="samples a worker")
    parser.add_argument("--sample-bytes", type=int, default=32_000, help="the size of every sample")
    parser.add_argument("--mbit", type=float, default=40, help="the cap on the shared link")
    parser.add_argument("--epochs", type=int, default=17, help="the first included")
    parser.add_argument("--runs", type=int, default=3, help="each has another seed")
    parser.add_argument(
        "--at-once", type=int, default=8, help="contenders side by side, each on its own link"
    )
    parser.add_argument(
        "--shard-samples", type=int, help="for Streaming's global shuffle, instead of the sweep"
    )
    parser.add_argument("--only", default="", metavar="REGEX", help="the contenders whose names it matches")
    parser.add_argument("--json", type=Path, help="also write every epoch's figures here")
    args = parser.parse_args()
    if min(args.workers, args.slice_samples, args.sample_bytes, args.mbit, args.runs, args.at_once) <= 0:
        parser.error("counts, sizes and the cap must be above 0")
    if args.slice_samples % BATCH:
        parser.error(f"--slice-samples must be a multiple of the batch, {BATCH}, so that no rival pads")
    if args.epochs <= tables.LAST_EPOCHS:
        parser.error(f"--epochs must be over {tables.LAST_EPOCHS}")
    return args


def main():
    args = parse_args()
    # Hundreds of trainers then share one import of torch.
    multiprocessing.set_start_method("fork", force=True)
    with tempfile.TemporaryDirectory(prefix="compare-") as folder:
        forget_clouds(Path(folder))
        sizes = args.workers, args.slice_samples, args.sample_bytes
        job = Job(Path(folder) / "corpus", *sizes, args.mbit * 1e6, args.epochs)
        job.write_corpus()
        pass_s = job.corpus_bytes * 8 / job.bits_per_second
        print(
            f"{job.workers} workers, {job.samples:,} x {job.sample_bytes:,} B, a pass of {pass_s:.1f} s\n",
            flush=True,
        )
        compare(job, args)


if __name__ == "__main__":
    main()
