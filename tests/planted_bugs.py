"""Plants bugs one at a time in a scratch copy of the source, and shows which tests catch each.

    make planted-bugs ARGS='--fault-runs 3'

Fails if the simulation misses a bug, if the copy fails with none planted, or if a bug no longer applies.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Each edit is (file under crates/, text that must occur exactly once, its replacement).
TRAINERS_SKIP_THE_HASH = ("client/src/slice.rs", "if blake3::hash(buffer) == *hash {", "if true {")
NODES_IGNORE_THE_TERM = ("node/src/master_link.rs", "_ if term < self.term => false,", "")
BUGS = {
    "acknowledge before sync": [
        ("node/src/worker/shelf.rs", " || self.intake.is_settled())", ")"),
        ("node/src/worker/shelf.rs", " && self.unsynced_since.is_none()", ""),
    ],
    "skip the hash after decoding": [
        ("store/src/store.rs", "if !label.matches(bytes) {", "if false {"),
        TRAINERS_SKIP_THE_HASH,
    ],
    "skip the hash after a restart": [
        ("store/src/recover.rs", "if !data::has_hash(", "if false && !data::has_hash("),
        TRAINERS_SKIP_THE_HASH,
    ],
    "ignore the term": [
        NODES_IGNORE_THE_TERM,
        ("node/src/master/door.rs", "let outdated =", "let outdated = false; let _ ="),
    ],
    "ignore the term, in nodes only": [NODES_IGNORE_THE_TERM],
    "trust a wiped worker's old map": [
        (
            "node/src/master/peers.rs",
            "(slot.link, slot.report, slot.needs, slot.told,",
            "(slot.link, slot.told,",
        ),
    ],
    "release before all have asked": [
        ("node/src/master/barrier.rs", "self.ask_of(slot) == Some(goal.epoch) && ", ""),
    ],
    "release before all hold their slices": [
        ("node/src/master/barrier.rs", " && slot.is_ready(goal.id))", ")"),
    ],
    "release before all local ranks have asked": [
        (
            "node/src/worker/desk.rs",
            "self.asks.len() == usize::from(self.local_ranks)",
            "!self.asks.is_empty()",
        ),
    ],
    "release without saving the record": [
        ("node/src/master/barrier.rs", "self.save(out);", ""),
    ],
    "overrun the disk budget": [
        (
            "plan/src/intake/room.rs",
            "slice_bytes.saturating_add(spare_bytes)",
            "slice_bytes * 9 / 8 + spare_bytes",
        ),
    ],
    "resend what was acknowledged": [
        ("node/src/worker/mod.rs", "needs: shelf.intake.needs()", "needs: resent(shelf.intake.needs())"),
        (
            "node/src/worker/mod.rs",
            "pub struct WorkerConfig",
            "use reshuffle_plan::Needs;"
            "fn resent(needs: Needs) -> Needs { Needs { lacks: needs.lacks, ..Needs::NO_EXCEPTIONS } }"
            "pub struct WorkerConfig",
        ),
    ],
}


def edited(edits):
    """{file: its text with the edits made}"""
    texts = {}
    for file, old, new in edits:
        text = texts.get(file) or (ROOT / "crates" / file).read_text()
        if text.count(old) != 1:
            sys.exit(f"{old!r} occurs {text.count(old)} times in crates/{file}; bring {__file__} up to date")
        texts[file] = text.replace(old, new)
    return texts


def build(tree, *packages):
    argv = ["cargo", "build", "--quiet", "--profile", "sim", "--target-dir", tree / "target"]
    built = subprocess.run(
        [*argv, *(f"-p{name}" for name in packages)], cwd=tree, capture_output=True, text=True
    )
    if built.returncode != 0:
        sys.exit(built.stderr)


def simulate(tree, seeds):
    """The breach of each seed that fails."""
    argv = [tree / "target/sim/reshuffle-sim", "sweep", "--seeds", str(seeds)]
    swept = subprocess.run(argv, capture_output=True, text=True)
    if f" of {seeds} seeds failed" not in swept.stdout:
        sys.exit(swept.stderr)
    return re.findall(r"^seed \d+: .*", swept.stdout, re.MULTILINE)


def run_faults(tree, runs):
    """The first breach of each run on real processes that fails."""
    shutil.copy(tree / "target/sim/libreshuffle_native.so", tree / "python/reshuffle/_native.abi3.so")
    with ThreadPoolExecutor(max_workers=3) as pool:
        return [words for words in pool.map(partial(run_once, tree), range(1, runs + 1)) if words]


def run_once(tree, seed):
    with tempfile.TemporaryDirectory() as scratch:
        paths = {"PATH": f"{tree}/target/sim:{os.environ['PATH']}", "TMPDIR": scratch}
        environment = {**os.environ, **paths, "PYTHONPATH": f"{tree}/python:{tree}/tests"}
        argv = [sys.executable, "-m", "faults.run", "--seed", str(seed)]
        run = subprocess.run(argv, env=environment, capture_output=True, text=True)
    if run.returncode != 0:
        return f"seed {seed}: {(run.stdout.splitlines() or run.stderr.splitlines()[-1:])[0]}"


def try_bug(tree, name, texts, args):
    """Returns whether the simulation failed, and whether a fault run did."""
    for file, text in texts.items():
        (tree / "crates" / file).write_text(text)
    build(tree, "reshuffle-sim", *(["reshuffle", "reshuffle-python"] if args.fault_runs else []))
    outcomes = [("seeds", args.seeds, simulate(tree, args.seeds))]
    outcomes += (
        [("fault runs", args.fault_runs, run_faults(tree, args.fault_runs))] if args.fault_runs else []
    )
    print(name)
    for what, count, failures in outcomes:
        print(f"    {len(failures)} of {count} {what} fail. {''.join(failures[:1]):.130}", flush=True)
    return [bool(failures) for *_, failures in outcomes]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=600, help="of the simulation; as many as in `make test`")
    parser.add_argument("--fault-runs", type=int, default=0, help="on real processes, for each bug")
    parser.add_argument("--only", default="", help="the bugs with this in their names")
    args = parser.parse_args()
    bugs = {name: edited(edits) for name, edits in BUGS.items() if args.only in name}
    originals = {file: (ROOT / "crates" / file).read_text() for texts in bugs.values() for file in texts}

    with tempfile.TemporaryDirectory(prefix="reshuffle-planted-") as scratch:
        tree = Path(scratch) / "tree"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("target", ".*"))
        if any(try_bug(tree, "no bug", {}, args)):
            sys.exit("the tests fail with no bug planted; mend that first")
        missed = []
        for name, texts in bugs.items():
            if not try_bug(tree, name, texts, args)[0]:
                missed.append(name)
            for file in texts:
                (tree / "crates" / file).write_text(originals[file])
    if missed:
        sys.exit(f"the simulation missed: {'; '.join(missed)}")


if __name__ == "__main__":
    main()
