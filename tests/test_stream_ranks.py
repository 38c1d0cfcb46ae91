"""A `Stream` on Gloo ranks that use samples at different rates."""

import json
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import nullcontext, suppress
from functools import partial
from itertools import islice, takewhile
from threading import Thread, current_thread

import pytest
import torch
import torch.distributed as dist

import reshuffle
from cluster import PATIENCE_S, TORCH_VARIABLES, free_port, run_group, wait_until
from reshuffle import _progress
from reshuffle.torch._stream import laggards, share
from streams import BUCKET, PACK, PLACES, flat, open_stream, slice_keys, tokens_of, train, write_documents
from wrappers import ahead


@pytest.fixture
def corpus(tmp_path):
    return write_documents(tmp_path / "corpus")


def record(program, folder, rank, socket):
    (folder / f"{rank}.json").write_text(json.dumps(program(rank, socket)))


def on_ranks(cluster, workers, program):
    """What `program(rank, socket)` returns on one rank for each of these workers."""
    folder = cluster.run.parent / f"group{len(list(cluster.run.parent.glob('group*')))}"
    folder.mkdir()
    run_group(folder, partial(record, program, folder), list(map(cluster.socket, workers)))
    return [json.loads((folder / f"{rank}.json").read_text()) for rank in range(len(workers))]


def shares(cluster, workers, epochs):
    """Each rank's keys in each epoch."""
    slices = {it: [slice_keys(cluster, it, epoch) for epoch in range(epochs)] for it in set(workers)}
    return [
        [keys[workers[:rank].count(worker) :: workers.count(worker)] for keys in slices[worker]]
        for rank, worker in enumerate(workers)
    ]


def assert_packed_in_order(cluster, corpus, workers, tokens_by_rank, epochs):
    for tokens, own in zip(tokens_by_rank, shares(cluster, workers, epochs), strict=True):
        assert tokens == flat(corpus[key] for key in flat(own))[: len(tokens)]


def resume_from_many_steps(rank, socket):
    for stage, tail in [(BUCKET, "pad"), (PACK, "drop")]:
        stream, epochs = open_stream(socket, stage, tail=tail), []
        batches, states = train(stream, 34, after_step=lambda _: epochs.append(stream.epoch))  # noqa: B023
        own_states = train(open_stream(socket, stage, num_workers=rank % 2), 34, gathers=False)[1]
        dist.broadcast_object_list(states)
        for step in range(1, 24):
            state = (states if step % 2 else own_states)[step - 1]
            assert train(open_stream(socket, stage, state=state), 4)[0] == batches[step : step + 4]
    dist.broadcast_object_list(own_states)
    if rank:
        with pytest.raises(reshuffle.PositionUnknown, match="gather"):
            stream.load_state_dict(own_states[0])
    return flat(batches), epochs


def test_ranks_in_neighbouring_epochs_use_each_sample_once_and_resume_exactly(up, corpus):
    cluster, workers = up(2), ["w0", "w0", "w1", "w1"]
    tokens, epochs = zip(*on_ranks(cluster, workers, resume_from_many_steps), strict=True)
    assert_packed_in_order(cluster, corpus, workers, tokens, 5)
    assert any(len(set(at_step)) > 1 for at_step in zip(*epochs, strict=True))


def train_through_faults(folder, rank, socket):
    """Rank 1 is faster for good, so under some schemes the other falls behind before step 90."""
    runs = [], []
    for tokens in runs:
        stream = open_stream(socket, reshuffle.pack(32 + 5 * rank, 2), tail="uneven")
        with suppress(reshuffle.FellBehind):
            for step, batch in enumerate(islice(stream, 90), 1):
                dist.barrier()
                tokens += tokens_of(batch)
                (folder / f"step-{step}").touch()
                time.sleep(0.005)
    under_faults, undisturbed = runs
    assert under_faults == undisturbed
    return under_faults


@pytest.mark.parametrize(
    "flags",
    [
        "--scheme ring --transport relay",
        "--scheme structured --transport multicast",
        "--scheme lookahead --transport peers",
        "--scheme uncoded --spare 0",
    ],
)
def test_a_stream_is_the_same_while_nodes_are_killed(up, corpus, tmp_path, flags):
    cluster, killed = up(2, *flags.split()), []
    victims = ["w0", *cluster.named("master"), *cluster.named("sender"), "w1", "w0"]

    def kill_each():
        for step, name in zip([16, 34, 45, 55, 70], victims, strict=True):
            wait_until((tmp_path / f"step-{step}").exists, f"step {step}")
            cluster.kill(name)
            time.sleep(0.3)
            cluster.restart(name)
            killed.append(name)

    (killer := Thread(target=kill_each)).start()
    tokens = on_ranks(cluster, cluster.workers, partial(train_through_faults, tmp_path))
    killer.join()
    assert killed == victims
    assert_packed_in_order(cluster, corpus, cluster.workers, tokens, 7)


def fall_behind(rank, socket):
    stream, tokens = open_stream(socket, PACK), []
    with pytest.raises(reshuffle.FellBehind, match=r'rank w1/0 has fallen .* laggards="skip"'):  # noqa: PT012
        for batch in islice(stream, 200):
            dist.barrier()
            tokens += tokens_of(batch)

    # Here the counts of batches say nothing about who is behind.
    laggards.IDLE_S = 0.5
    batches = iter(open_stream(socket, PACK))
    next(batches)
    if rank < 2:
        with pytest.raises(reshuffle.FellBehind):
            list(islice(batches, 200))
    dist.barrier()
    if rank == 2:
        with pytest.raises(reshuffle.FellBehind):
            next(batches)
    return tokens


def test_a_rank_that_falls_an_epoch_behind_raises_on_all_ranks_at_one_step(up, corpus):
    cluster, workers = up(2), ["w0", "w0", "w1"]
    tokens = on_ranks(cluster, workers, fall_behind)
    assert len(set(map(len, tokens))) == 1
    assert_packed_in_order(cluster, corpus, workers, tokens, 5)


def skip_under_other_timings(rank, socket):
    open_skipping = partial(open_stream, socket, laggards="skip")
    for stage, laggards.SAMPLES_PER_BATCH_APART in [(BUCKET, 16), (PACK, 16), (PACK, 4096)]:
        stream = open_skipping(stage)
        batches, states = train(stream, 70)
        for slow_rank in (0, 2):
            again = open_skipping(stage, num_workers=slow_rank // 2)
            for step, batch in enumerate(list(islice(ahead(4)(jittered(again, rank == slow_rank)), 70))):
                assert tokens_of(batch) == batches[step]
        for step in range(20, 50, 4):
            resumed = open_skipping(stage, state=states[step - 1])
            assert train(resumed, 8) == (batches[step : step + 8], states[step : step + 8])
    return flat(batches), stream.skipped


def prefetch_unequally(rank, socket):
    laggards.IDLE_S = 0.5
    expected, states = train(open_stream(socket, PACK, laggards="skip"), 60)
    stream, held = open_stream(socket, PACK, laggards="skip"), []
    pairs = stream.marked()
    for step, tokens in enumerate(expected):
        held += islice(pairs, max(1 + 3 * ((rank + step // 10) % 3) - len(held), 0))
        batch, mark = held.pop(0)
        assert tokens_of(batch) == tokens
        stream.commit(mark)
        stream.gather()
        assert stream.state_dict() == states[step]
    stream.close()
    dist.barrier()


def test_skipping_ranks_may_read_unequally_far_ahead(up, corpus):
    on_ranks(up(2), ["w0", "w0", "w1"], prefetch_unequally)


def count_pauses(rank, socket):
    laggards.IDLE_S, stream, pauses = 3, open_stream(socket, PACK, laggards="skip"), 0
    for _ in range(2):
        stream.commit(next(pairs := stream.marked())[1])
        dist.barrier()
        last = time.monotonic()
        for _, mark in islice(ahead(2 * rank)(pairs), 6):
            dist.all_reduce(torch.zeros(1))
            stream.commit(mark)
            pauses, last = pauses + (time.monotonic() - last) // (0.9 * laggards.IDLE_S), time.monotonic()
        stream.load_state_dict(stream.state_dict())
    dist.barrier()
    return pauses


def test_unequal_prefetchers_pause_a_skipping_stream_once_for_all_ranks_and_loads(up, tmp_path):
    write_documents(tmp_path / "long", 600)
    assert max(on_ranks(up(1, corpus=tmp_path / "long"), ["w0"] * 4, count_pauses)) <= 1


def skip_behind_a_merger_by_length(_rank, socket):
    def merger(pairs):
        held, last = [], None
        for item, mark in pairs:
            if held and len(held) + len(item) > 40:
                yield held, last
                held = []
            held, last = held + item.tolist(), mark

    open_skipping = partial(open_stream, socket, merger, PACK, laggards="skip")
    batches, states = train(stream := open_skipping(), 70)
    for step in range(4, 60, 8):
        assert train(open_skipping(state=states[step - 1]), 6)[0] == batches[step : step + 6]
    return stream.skipped > 0


def test_skipping_ranks_resume_exactly_behind_a_merger_that_looks_at_the_next_item(up, corpus):
    assert on_ranks(up(2), ["w0", "w0", "w1"], skip_behind_a_merger_by_length) == [False, False, True]


def pause_before_accumulating(rank, socket):
    def note_thread(pairs):
        for pair in pairs:
            threads.add(current_thread().name)
            yield pair

    laggards.IDLE_S, threads = 0.2, set()
    batches = iter(stream := open_stream(socket, note_thread, PACK, laggards="skip"))
    for _ in range(3):
        list(islice(batches, 4))
        dist.barrier()
        time.sleep(0 if rank else 1)
    stream.close()
    dist.barrier()
    return sorted(threads)


def test_stages_stay_on_the_thread_of_a_rank_that_only_pauses(up, corpus):
    assert on_ranks(up(2), ["w0", "w1"], pause_before_accumulating) == [["MainThread"]] * 2


def jittered(batches, is_slow):
    for batch in batches:
        time.sleep(random.random() * 0.004 * is_slow)
        yield batch


def test_skipped_samples_are_counted_and_the_same_whatever_the_timing(up, corpus):
    cluster, workers = up(2), ["w0", "w0", "w1"]
    results = on_ranks(cluster, workers, skip_under_other_timings)
    assert [bool(skipped) for _, skipped in results] == [False, False, True]
    for (tokens, skipped), own in zip(results, shares(cluster, workers, 9), strict=True):
        used, left_out = [f"{it // PLACES}.doc" for it in tokens if it % PLACES == 0], 0
        assert tokens == flat(corpus[key] for key in used)[: len(tokens)]
        for keys in own:
            common = next((at for at, key in enumerate(keys) if used[at : at + 1] != [key]), len(keys))
            used = used[common:]
            left_out += len(keys) - common if used else 0
        assert (used, left_out) == ([], skipped)


def go_on_elastically(states, steps, rank, socket):
    results = []
    for stage, state in zip([PACK, BUCKET], states, strict=True):
        if state and len(json.loads(state["stream"])["positions"]) != dist.get_world_size():
            with pytest.raises(reshuffle.StateMismatch, match="elastic=True"):
                open_stream(socket, stage, state=state)
        count = steps if stage is PACK else steps * 2 // 3
        first, (*_, state) = train(open_stream(socket, stage, state=state, elastic=True), 1)
        rest, (*_, state) = train(open_stream(socket, stage, state=state, elastic=True), max(count - 1, 1))
        results.append((flat(first + rest), state))
    return results


@pytest.mark.parametrize("job", ["", "--readers 8", "--readers 8 --rounds 3"])
def test_an_elastic_resume_uses_each_token_once_an_epoch(up, corpus, job):
    cluster, states, used = up(2, *job.split()), [None, None], [Counter(), Counter()]
    for change, workers, steps in [
        (None, ["w0", "w0", "w1", "w1"], 10),
        ("remove", ["w0", "w0"], 2),
        ("add", ["w0", "w1", "w1"], 14),
    ]:
        if change:
            cluster.command("members", change, "w1")
        for results in on_ranks(cluster, workers, partial(go_on_elastically, states, steps)):
            states = [state for _, state in results]
            for counts, (tokens, _) in zip(used, results, strict=True):
                counts.update(tokens)
    cluster.command("members", "remove", "w1")
    wait_until(lambda: cluster.connect("w0").job().members == ["w0"], "w0 knows that it is alone")
    for counts, state in zip(used, states, strict=True):
        stream = open_stream(cluster.socket("w0"), reshuffle.pack(1, 1), state=state, elastic=True)
        for batch in stream:
            if stream.epoch == 5:
                break
            counts.update(tokens_of(batch))
        assert counts == dict.fromkeys(flat(corpus.values()), 5)


def test_an_elastic_resume_tells_apart_the_uses_of_a_sample_that_is_repeated(up, corpus, tmp_path):
    cluster = up(1, "--readers", 8, "--repeat", "a=3", "--source", f"a={tmp_path}/corpus")
    ranks = on_ranks(cluster, ["w0"] * 3, partial(go_on_elastically, [None, None], 30))
    for results in zip(*ranks, strict=True):
        counts = Counter(flat(tokens for tokens, _ in results))
        stream = open_stream(cluster.socket("w0"), reshuffle.pack(1, 1), state=results[0][1], elastic=True)
        counts.update(flat(map(tokens_of, takewhile(lambda _, it=stream: it.epoch < 2, stream))))
        assert counts == dict.fromkeys(flat(corpus.values()), 6)


def lose_the_spill_folder(folder, rank, socket):
    laggards.IDLE_S = 0.5
    (own := folder / f"spill{rank}").mkdir()
    with pytest.raises(reshuffle.Error, match="for each local rank"):
        open_stream(socket, local=(0, 2))
    stream = open_stream(socket, PACK, spill_dir=own, local=(0, 1))
    own.rmdir()
    batches = iter(stream)
    next(batches)
    for turn in range(2):
        if turn == rank:
            with pytest.raises(reshuffle.Error, match=r"cannot keep the rest of its epoch in .*spill1"):
                list(islice(batches, 100))
        dist.barrier()


def test_a_rank_that_cannot_set_its_rest_aside_tells_those_who_wait(up, tmp_path):
    on_ranks(up(2), ["w0", "w1"], partial(lose_the_spill_folder, tmp_path))


def run_an_epoch_ahead(rank, socket):
    """Rank 1 has nearly all of epoch 0 to keep."""
    tempfile.tempdir, laggards.IDLE_S = "/no/such/folder", 0.5
    refusal = pytest.raises(reshuffle.Error, match=r"in memory.*spill_dir")
    for has_room in True, False:
        share.MEMORY_FRACTION *= has_room
        batches = iter(open_stream(socket, transform=lambda key, _: key))
        keys = [next(batches)]
        for turn in range(2):
            if turn == rank:
                with nullcontext() if has_room else refusal:
                    keys += islice(batches, 79)
            dist.barrier()
        if has_room:
            kept = keys
    return kept


def test_a_rank_keeps_its_rest_on_no_disk_and_in_bounded_memory(up):
    cluster = up(2)
    keys = on_ranks(cluster, cluster.workers, run_an_epoch_ahead)
    assert keys == [flat(own)[:80] for own in shares(cluster, cluster.workers, 2)]


def run_out_of_memory(folder, rank, socket):
    """Each step has a collective call, and takes one batch or several, as when gradients accumulate."""
    share.MEMORY_FRACTION, stops = 0, []
    for policy, batches_a_step in [("raise", 1), ("raise", 7), ("skip", 1), ("skip", 7)]:
        open_ours = partial(open_stream, socket, reshuffle.pack(32 + 8 * rank, 1), laggards=policy)
        stream, batches = open_ours(), []
        with pytest.raises(reshuffle.Unreadable, match=r"rank w0/0 cannot keep .*spill_dir"):  # noqa: PT012
            for count, batch in enumerate(stream, 1):
                batches.append(tokens_of(batch))
                stream.commit(count)
                if count % batches_a_step == 0:
                    dist.barrier()
        stream.gather()
        batches += train(open_ours(state=stream.state_dict(), spill_dir=folder), 5)[0]
        assert batches == train(open_ours(spill_dir=folder), len(batches))[0]
        stops.append(len(batches))
    return stops


def test_ranks_with_no_room_for_a_rest_all_raise_at_one_batch_and_can_save(up, tmp_path):
    one, other = on_ranks(up(2), ["w0", "w1"], partial(run_out_of_memory, tmp_path))
    assert one == other


def resume_out_of_memory(folder, rank, socket):
    share.MEMORY_FRACTION, stops = 0, []
    for policy in "raise", "skip":
        open_ours = partial(open_stream, socket, reshuffle.pack(32 + 16 * rank, 1), laggards=policy)
        unbroken = train(open_ours(spill_dir=folder), 40)[0]
        batches = train(stream := open_ours(spill_dir=folder), 34)[0]
        assert stream.epoch == rank
        for _ in range(2):
            stream = open_ours(state=stream.state_dict())
            with pytest.raises(reshuffle.Unreadable, match=r"rank w0/0 cannot keep"):  # noqa: PT012
                for count, batch in enumerate(stream, 1):
                    batches.append(tokens_of(batch))
                    stream.commit(count)
                    dist.barrier()
            stream.gather()
            stops.append(len(batches))
        batches += train(open_ours(state=stream.state_dict(), spill_dir=folder), 4)[0]
        assert batches[:40] == unbroken
    return stops


def test_ranks_that_resume_in_two_epochs_with_no_room_all_raise_at_one_batch(up, tmp_path):
    one, other = on_ranks(up(2), ["w0", "w1"], partial(resume_out_of_memory, tmp_path))
    assert one == other


def miss_a_meeting(rank, socket):
    """Rank 0 stays in a collective call while rank 1 makes the batch that begins epoch 1."""
    share.MEMORY_FRACTION, laggards.IDLE_S = 0, 0.5
    batches = iter(open_stream(socket, reshuffle.pack(1000 if rank else 32, 1), laggards="skip"))
    next(batches)
    for turn in 1, 0:
        if turn == rank:
            with pytest.raises(reshuffle.Unreadable, match=r"rank w0/0 cannot keep"):
                list(islice(batches, 2))
        dist.barrier()


def test_a_rank_does_not_wait_to_compare_epochs_with_one_that_has_given_up(up):
    on_ranks(up(2), ["w0", "w1"], miss_a_meeting)


def test_a_loop_that_waits_for_ranks_with_batches_left_is_told_why(up, monkeypatch, caplog):
    monkeypatch.setattr(_progress, "EXPLAIN_AFTER_S", 0)
    cluster = up(2)
    with pytest.raises(reshuffle.Timeout) as before_any_epoch:
        cluster.connect("w0").epoch(0, timeout=0.1)
    assert "Stream" not in f"{before_any_epoch.value}{caplog.text}"
    cluster.epoch(0)

    def timeout():
        with pytest.raises(reshuffle.Timeout) as raised:
            cluster.connect("w0").epoch(1, timeout=0.5)
        return "w1 to ask" in str(raised.value) and str(raised.value)

    assert "ran out of batches" in wait_until(timeout, "the wait is for w1")
    assert caplog.text.count("reshuffle.torch.Stream") == 1


def test_a_trainer_whose_epoch_is_released_is_not_told_that_ranks_ran_dry(caplog):
    with (hint := _progress.StallHint("a socket")):
        pass
    hint.observe(reshuffle.Progress(1, 3600, 5, 5, "w0, w1 to ask for epoch 12"))
    assert not caplog.text
    hint.observe(reshuffle.Progress(12, 3600, 5, 5, "w1 to ask for epoch 12"))
    assert "ran out of batches" in caplog.text


def time_two_iterators(rank, worker):
    laggards.IDLE_S, seconds = 10, []
    stream = open_stream(worker, PACK, laggards="skip")
    for _ in range(2):
        pairs, held, began = stream.marked(), [], time.monotonic()
        for _ in range(8):
            held += islice(pairs, 1 + 3 * rank - len(held))
            dist.all_reduce(torch.zeros(1))
            stream.commit(held.pop(0)[1])
        seconds.append(time.monotonic() - began)
    stream.close()
    return seconds


def test_skipping_ranks_behind_unequal_prefetchers_pause_only_once(up, folder):
    write_documents(folder / "documents")
    seconds, _ = on_ranks(up(2, corpus=folder / "documents"), ["w0", "w1"], time_two_iterators)
    assert seconds[1] < 10, seconds


LOSES_RANK_0 = """
import itertools, os, sys, reshuffle, torch.distributed as dist
from reshuffle.torch import Dataset, Stream
dist.init_process_group("gloo")
batches = iter(Stream(Dataset(sys.argv[1], tail="drop", timeout=20), laggards="skip"))
next(batches)
dist.barrier()
print("has begun", flush=True)
sys.stdin.read()
try:
    list(itertools.islice(batches, 500))
except Exception as error:
    print("raised", type(error), flush=True)
os._exit(0)
"""


def test_a_stream_raises_an_error_of_ours_once_rank_0_is_dead(up, processes, tmp_path):
    cluster = up(2)
    place = TORCH_VARIABLES | {"WORLD_SIZE": 2, "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": free_port()}
    for rank, name in enumerate(cluster.workers):
        argv, log = [sys.executable, "-c", LOSES_RANK_0, cluster.socket(name)], tmp_path / f"rank{rank}.log"
        processes.start(rank, argv, variables=place | {"RANK": rank}, log=log, stdin=subprocess.PIPE)
    processes[1].await_line("has begun")
    processes.kill(0)
    processes[1].communicate(timeout=PATIENCE_S)
    raised = [line for line in processes[1].log.read_text().splitlines() if line.startswith("raised")]
    assert "reshuffle" in raised[0]
