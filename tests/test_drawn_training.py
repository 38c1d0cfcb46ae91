"""Each seed draws a job, a program, a change of the corpus and a resume, and judges what reaches the weights.

python -m pytest tests/test_drawn_training.py --training-seeds 0:500
"""

import json
import multiprocessing
import pickle
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from cluster import free_port, output_of, wait_until

PROGRAMS = ["plain", "stateful", "shuffled", "epoch_loader", "accelerate", "lightning", "transformers"]
READERS = 4
# The worker of each rank.
LAYOUTS = {1: [["w0"], ["w0"] * 2], 2: [["w0", "w1"], ["w0", "w0", "w1", "w1"]]}


def pytest_generate_tests(metafunc):
    seeds = range(*map(int, metafunc.config.getoption("training_seeds").split(":")))
    if "seed" in metafunc.fixturenames:
        metafunc.parametrize("seed", seeds)
    else:  # By default, each program once under each `on_error`.
        metafunc.parametrize("bad_seed", seeds[len(seeds) // 3 :])


def write_source(folder, numbers):
    folder.mkdir()
    for number in numbers:
        (folder / f"{number}.bin").write_bytes(random.Random(number).randbytes(100))
    return f"{folder.name}={folder}"


def outcomes_of(launch):
    """Its ranks are forked from a server that has imported the frameworks, which takes seconds."""
    from drawn_training import run_rank

    context, port = multiprocessing.get_context("forkserver"), free_port()
    context.set_forkserver_preload(["reshuffle.lightning", "reshuffle.transformers"])
    ranks = [context.Process(target=run_rank, args=(it, launch, port)) for it in range(len(launch.sockets))]
    try:
        for rank in ranks:
            rank.start()

        def have_ended():
            codes = [it.exitcode for it in ranks]
            return any(codes) or None not in codes

        wait_until(have_ended, "the ranks have ended")
        assert {it.exitcode for it in ranks} == {0}
    finally:
        for rank in filter(multiprocessing.process.BaseProcess.is_alive, ranks):
            rank.kill()
    return [pickle.loads((launch.folder / f"outcome{it}").read_bytes()) for it in range(len(ranks))]


def outcomes_with_a_restart(launch, job):
    """A worker is killed as soon as a sample has failed."""
    (failed := launch.folder / "failed").unlink(missing_ok=True)
    with ThreadPoolExecutor(1) as thread:
        outcomes = thread.submit(outcomes_of, launch)
        wait_until(lambda: failed.exists() or outcomes.done(), "a sample has failed")
        job.kill("w0")
        job.restart("w0")
        return outcomes.result()


def test_each_sample_reaches_the_weights_once_whatever_changes(up, tmp_path, seed):
    check_a_drawn_training(up, tmp_path, seed, "raise")


def test_each_good_sample_reaches_the_weights_among_bad_ones(up, tmp_path, bad_seed):
    check_a_drawn_training(up, tmp_path, bad_seed, ["skip", "replace"][bad_seed % 2])


def check_a_drawn_training(up, tmp_path, seed, on_error):
    from drawn_training import EPOCHS, Launch, number_of

    rng, program = random.Random(seed), PROGRAMS[seed % len(PROGRAMS)]
    has_readers, workers = rng.random() < 0.9, rng.choice([1, 1, 2])
    has_sampler = has_readers and program not in ("shuffled", "transformers") and rng.random() < 0.4
    may_be_uneven = has_sampler or program in PROGRAMS[:3]
    tail = rng.choice(["drop", "drop", "pad", *["uneven"] * may_be_uneven])
    if (program, tail) == ("shuffled", "uneven"):  # its sampler asks for a length that no epoch has fixed yet
        tail = "pad"
    web = range(rng.randint(130, 150))
    flags, weights, keys = ["--source", write_source(tmp_path / "web", web)], [], tmp_path / "keys"
    if rng.random() < 0.5:
        books = write_source(tmp_path / "books", range(200, 230))
        flags += ["--source", books]
        weights = ["--repeat", f"books={rng.choice([0.55, 2.5])}"]
    pinned = ["--manifest", tmp_path / "manifest"]
    output_of("index", *flags, *pinned)
    flags += ["--job", "drawn", "--readers", READERS, *weights, *["--rounds", 2] * (rng.random() < 0.2)]

    kind = rng.choice(["drop", "drop", "add"]) if has_readers else None
    when = kind and rng.choice(["before", "during", "after", "after"])
    dropped = set(rng.sample(web, 12)) if kind == "drop" else set()
    keys.write_text("".join(f"web/{it}.bin\n" for it in dropped))
    change = (
        ["drop", "--keys", keys] if dropped else ["add", write_source(tmp_path / "news", range(300, 390))]
    )
    # Only a job with no `--manifest` takes an addition before its first epoch.
    if (kind, when) == ("add", "before"):
        change.append("--on-disks-only")
    else:
        flags += pinned
    job = up(workers, *flags, corpus=tmp_path) if has_readers else up(workers, corpus=tmp_path / "web")

    def shape():
        sockets = list(map(job.socket, rng.choice(LAYOUTS[workers])))
        return {"sockets": sockets, "global_batch": rng.choice([16, 24, 32])}

    # Under "uneven" ranks may differ in an epoch's last step, so they save before that.
    stop = rng.randint(1, 3 if tail == "uneven" else 5)
    first = Launch(program, tail, has_sampler, rng.choice([1, 2]), tmp_path, stop=stop, **shape())
    if on_error != "raise":
        first.on_error, first.bad = on_error, frozenset(rng.sample(web, rng.choice([3, 12])))
    second = replace(first, stop=None, **(shape() if rng.random() < 0.6 else {}))
    # These come from a generator of their own, so that a seed keeps its other draws.
    first.threads, second.threads = random.Random(f"threads {seed}").choices([0, 1, 3], k=2)
    if when == "during":
        first.change = list(map(str, ["reshuffle", "corpus", job.run, *change]))
    print(flags, kind, when, first, second, sep="\n")

    if when == "before":
        job.command("corpus", *change)
    before = outcomes_of(first)
    assert {it.refusal for it in before} == {None}
    if rng.random() < 0.6:  # training had gone on after its checkpoint
        job.epoch(max(before[0].named) + 1)
    if when == "after":
        job.command("corpus", *change)
    after = outcomes_with_a_restart(second, job) if first.bad else outcomes_of(second)

    if after[0].refusal:
        # docs/resuming.md names the first of these, and docs/readers.md the second.
        needs_same_ranks = program == "shuffled" or (tail == "uneven" and has_readers and not has_sampler)
        assert needs_same_ranks, after[0].refusal
        assert first.sockets != second.sockets, after[0].refusal
        return
    assert not (after[0].weights - before[0].weights * (when != "before"))[:, list(dropped)].any()
    assert not after[0].weights[:, list(first.bad)].any()
    failed = {number_of(key) for it in before + after for key in it.failed}
    assert first.bad - dropped <= failed <= first.bad
    for epoch, weights in enumerate(after[0].weights.tolist()):
        lines = "".join(job.command("slice", "--epoch", epoch, "--worker", it) for it in job.workers)
        due = Counter(number_of(json.loads(it)) for it in lines.splitlines())
        trained = Counter({number: it for number, it in enumerate(weights) if number not in dropped})
        named = [it.named.get(epoch, ([], [])) for it in before + after]
        left_out, padded = (Counter(number_of(key) for it in named for key in it[at]) for at in (0, 1))
        may_pad = tail == "pad" or (tail == "drop" and dropped and when != "before")
        # Each read of a bad sample may repeat a good one. test_bad_samples.py says which.
        bad_reads = sum(due.pop(it, 0) + padded.pop(it, 0) for it in first.bad)
        if epoch in before[0].named:  # The first launch may have read some before they were dropped.
            bad_reads += len(dropped & {number_of(key) for it in before for key in it.failed})
        assert due - trained <= (left_out if tail == "drop" else Counter())
        assert (trained - due - (padded if may_pad else Counter())).total() <= bad_reads
    assert before[0].idle_steps + after[0].idle_steps == 0
    if program in ("lightning", "transformers"):
        assert {*before[0].validated, *after[0].validated} == {*range(EPOCHS)}
        assert len(set(after[0].validated)) == len(after[0].validated)
