"""Resuming the rest of an epoch on other machines or ranks, against real workers."""

import copy
import itertools
import json
import shutil
from collections import Counter
from functools import partial
from itertools import islice

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from as_saved import only_as_saved, switched_on
from cluster import PATIENCE_S, Cluster, assert_whole, in_parallel, run_group, wait_until, write_corpus
from reshuffle.torch import Dataset, EpochLoader, load_loader_state
from test_dataset import keys_of


def set_members(cluster, members):
    now = set(cluster.status()["members"])
    for change, names in [("add", set(members) - now), ("remove", now - set(members))]:
        if names:
            cluster.command("members", change, *names)


def resume(cluster, state, epoch, members, ranks, tail):
    """A dataset for each rank of each member, all of which have loaded the state and begun the epoch."""
    set_members(cluster, members)
    options = {"tail": tail, "elastic": True, "discard": True, "timeout": PATIENCE_S}
    datasets = [
        Dataset(cluster.socket(name), local=(rank, ranks), **options)
        for name in members
        for rank in range(ranks)
    ]
    for dataset in datasets:
        dataset.load_state_dict(json.loads(json.dumps(state)))
    in_parallel(lambda dataset: dataset.set_epoch(epoch, members=members), datasets)
    return datasets


def train(datasets, batch, steps=None):
    """Returns the keys that all have trained on, and the first rank's state."""
    keys = [keys_of(itertools.islice(DataLoader(dataset, batch), steps)) for dataset in datasets]
    return [key for own in keys for key in own], datasets[0].state_dict(len(keys[0]))


def assert_once_but_for_the_tail(trained, datasets, corpus):
    dropped = [key for dataset in datasets for key in dataset.dropped_keys]
    repeated = [key for dataset in datasets for key in dataset.repeated_keys]
    assert Counter(trained + dropped) == Counter(list(corpus) + repeated)
    assert len(dropped + repeated) < len(datasets)


@pytest.mark.parametrize(
    ("scheme", "tail", "transport"),
    [
        ("ring", "drop", "relay"),
        ("lookahead", "pad", "multicast"),
        ("structured", "uneven", "relay"),
        ("uncoded", "pad", "relay"),
        ("ring", "pad", "peers"),
    ],
)
def test_each_sample_is_trained_on_once_however_the_machines_change(up, corpus, scheme, tail, transport):
    cluster = up(6, "--scheme", scheme, "--transport", transport, "--spare", 1)
    w = cluster.workers
    state, trained = {}, []
    # Fewer machines, the same again, more, and then only other ranks.
    stages = [(w[:5], 1, 2, 2), (w[1:5], 2, 1, 3), (w[1:5], 2, 1, 1), (w, 1, 3, 1), (w, 2, 2, None)]
    for members, ranks, batch, steps in stages:
        datasets = resume(cluster, state, 1, members, ranks, tail)
        assert len({len(dataset) for dataset in datasets}) == 1 or tail == "uneven"
        keys, state = train(datasets, batch, steps)
        trained += keys
    assert_once_but_for_the_tail(trained, datasets, corpus)
    assert [figures["is_rest"] for figures in cluster.status()["epochs"]] == [False, True, True, True]

    def printed(*flags):
        return list(map(json.loads, cluster.command("slice", "--worker", "w0", *flags).splitlines()))

    assert datasets[0].part.keys == printed("--epoch", 1, "--checkpoint", cluster.status()["checkpoint"])
    datasets = resume(cluster, state, 2, w, 1, tail)
    assert_whole({dataset.part.worker: dataset.part for dataset in datasets}, corpus)
    assert datasets[0].part.keys == printed("--epoch", 2)


@pytest.mark.parametrize(
    ("tail", "options"),
    [
        ("drop", {}),
        ("pad", {"num_workers": 1, "snapshot_every_n_steps": 2}),
        ("uneven", {"num_workers": 2, "persistent_workers": True}),
    ],
    ids=str,
)
def test_a_stateful_loaders_state_resumes_however_the_machines_change(up, corpus, tail, options):
    cluster = up(3)
    w, state, trained = cluster.workers, {}, []

    def loaders_in(epoch, members, ranks, batch):
        set_members(cluster, members)
        datasets = [
            Dataset(cluster.socket(name), local=(rank, ranks), tail=tail, elastic=True, timeout=PATIENCE_S)
            for name in members
            for rank in range(ranks)
        ]
        loaders = [StatefulDataLoader(dataset, batch, **options) for dataset in datasets]
        for loader in loaders:
            load_loader_state(loader, state)
        in_parallel(lambda dataset: dataset.set_epoch(epoch, members=members), datasets)
        return loaders

    # Fewer machines, the same again, and then more.
    for members, ranks, batch, steps in [(w, 1, 2, 3), (w[1:], 2, 1, 5), (w[1:], 2, 3, 3), (w, 1, 4, None)]:
        loaders = loaders_in(0, members, ranks, batch)
        trained += [key for loader in loaders for key in keys_of(itertools.islice(loader, steps))]
        state = copy.deepcopy(loaders[0].state_dict())
    assert_once_but_for_the_tail(trained, [loader.dataset for loader in loaders], corpus)

    # Saved once the next epoch is set, the count is still the last one's.
    in_parallel(lambda loader: loader.dataset.set_epoch(1), loaders)
    state = copy.deepcopy(loaders[0].state_dict())
    (loader,) = loaders_in(1, w[:1], 1, 8)
    assert sorted(keys_of(loader)) == sorted(corpus)


def test_a_stateful_loader_that_shuffles_resumes_only_on_the_same_ranks(up):
    cluster = up(1)
    (saver,) = resume(cluster, {}, 0, ["w0"], 1, "drop")
    loader = StatefulDataLoader(saver, 8, shuffle=True)
    keys = keys_of(itertools.islice(loader, 3))
    state = copy.deepcopy(loader.state_dict())

    def rest_on(ranks):
        loader = StatefulDataLoader(resume(cluster, {}, 0, ["w0"], ranks, "drop")[0], 8, shuffle=True)
        load_loader_state(loader, state)
        return keys_of(loader)

    assert sorted(keys + rest_on(1)) == sorted(saver.part.keys)
    with pytest.raises(reshuffle.StateMismatch, match="does not say how far"):
        rest_on(2)


def test_padding_keeps_the_steps_equal_with_fewer_samples_left_than_machines(up, corpus):
    cluster = up(4)
    trained, state = train(resume(cluster, {}, 0, ["w0", "w1"], 1, "pad"), 7, 7)
    datasets = resume(cluster, state, 0, cluster.workers, 2, "pad")
    assert [len(dataset) for dataset in datasets] == [1] * 8
    keys, state = train(datasets, 7)
    assert_once_but_for_the_tail(trained + keys, datasets, corpus)

    # An epoch that is over has no rest.
    assert [len(dataset) for dataset in resume(cluster, state, 0, ["w0"], 2, "pad")] == [0, 0]


def test_only_the_lost_machines_unread_samples_cross_the_link(up, tmp_path):
    corpus = write_corpus(tmp_path / "large", samples=800, sample_bytes=10_000)
    # On such disks the next epoch arrives unasked, and the link is then idle.
    cluster = up(8, "--disk", 6_000_000, corpus=tmp_path / "large")
    cluster.epoch(0)
    unread = {name: list(part.keys)[50:] for name, part in cluster.epoch(1).items()}
    checkpoint = reshuffle.checkpoint(cluster.workers, 50, epoch=1)
    cluster.kill("w3")
    cluster.command("members", "remove", "w3")
    survivors = [name for name in cluster.workers if name != "w3"]
    wait_until(lambda: sum(it["ready"] for it in cluster.status()["workers"]) == 7, "epoch 2 has arrived")

    parts = cluster.epoch(1, survivors, members=survivors, checkpoint=checkpoint)
    assert_whole(parts, {key: corpus[key] for keys in unread.values() for key in keys})
    assert all(list(parts[name].keys)[:50] == unread[name] for name in survivors)
    cluster.epoch(2, survivors)
    rest, following = cluster.status()["epochs"][2:]
    lost_bytes = sum(len(corpus[key]) for key in unread["w3"])
    assert rest["uncoded_bytes"] == lost_bytes
    assert 0 < rest["link_bytes"] - rest["abandoned_bytes"] - rest["control_bytes"] <= 1.05 * lost_bytes
    assert following["payload_bytes"] == 0, "what had come for it was kept"


def test_a_new_job_resumes_a_rest_and_then_lays_its_layout_in_one_pass(up, tmp_path):
    corpus = write_corpus(tmp_path / "large", samples=800, sample_bytes=10_000)
    cluster = up(8, corpus=tmp_path / "large")
    parts = only_as_saved(cluster.epoch, 5, checkpoint=reshuffle.checkpoint(["a", "b"], {"a": 400, "b": 200}))
    assert sum(map(len, parts.values())) == 200
    for epoch in (6, 7, 8):
        assert_whole(cluster.epoch(epoch), corpus)
    assert all(it["link_bytes"] < it["uncoded_bytes"] / 2 for it in cluster.status()["epochs"][2:])


def test_a_rest_is_released_only_to_those_that_all_ask_for_it(up):
    cluster = up(3)
    whole = list(cluster.epoch(0)["w2"].keys)
    ours, other = (reshuffle.checkpoint(cluster.workers, count, epoch=0) for count in (10, 20))
    for name, checkpoint in [("w0", ours), ("w1", ours), ("w2", other)]:
        with pytest.raises(reshuffle.Timeout):
            cluster.connect(name).epoch(0, 0, checkpoint=checkpoint)
    wait_until(
        lambda: "w2 to ask for the rest of epoch 0 (checkpoint" in cluster.status()["next"]["waiting_for"],
        "the master names the one that differs",
    )
    assert cluster.epoch(0, checkpoint=ours)["w2"].keys == whole[10:]
    assert cluster.epoch(0)["w2"].keys == whole


def test_a_state_resumes_elsewhere_only_if_asked_and_counted(up):
    cluster = up(1)
    (saver,) = resume(cluster, {}, 0, ["w0"], 1, "drop")
    uncounted = StatefulDataLoader(saver).state_dict()["dataset_state"]
    for elastic, state, remedy in [
        (False, saver.state_dict(5), "elastic=True"),
        (True, uncounted, "consumed=N"),
    ]:
        dataset = Dataset(cluster.socket("w0"), tail="drop", local=(0, 2), elastic=elastic)
        dataset.load_state_dict(state)
        with pytest.raises(reshuffle.StateMismatch, match=remedy):
            dataset.set_epoch(0)


def test_a_dataset_that_is_not_elastic_redoes_the_epoch_under_the_members_that_it_names(up):
    cluster = up(2)
    _, state = train(resume(cluster, {}, 0, cluster.workers, 1, "drop"), 5, 1)
    cluster.command("members", "remove", "w1")
    dataset = Dataset(cluster.socket("w0"), tail="drop", timeout=PATIENCE_S)
    dataset.load_state_dict(state)
    dataset.set_epoch(0, members=["w0"])
    assert len(dataset) == 101


def leave_only(cluster, *members):
    set_members(cluster, members)
    wait_until(
        lambda: all(cluster.connect(name).job(PATIENCE_S).members == list(members) for name in members),
        "the workers have heard of the change",
    )


def elastic_loader(cluster, state, name="w0", **options):
    dataset = Dataset(cluster.socket(name), tail="pad", elastic=True, timeout=PATIENCE_S, **options)
    loader = EpochLoader(DataLoader(dataset, 4))
    if state:
        loader.load_state_dict(state)
        loader.set_epoch(loader.next_epoch)
    return loader


def state_after_epoch_0(cluster):
    """Saved on all machines, which have then begun epoch 1."""
    loaders = [elastic_loader(cluster, {}, name) for name in cluster.workers]
    in_parallel(keys_of, loaders)
    loaders[0].end_epoch()
    state = loaders[0].state_dict()
    cluster.epoch(1)
    return state


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_survivor_with_no_process_group_gets_all_of_an_epoch_that_had_begun(up, corpus, ranks):
    cluster = up(2)
    state = state_after_epoch_0(cluster)
    leave_only(cluster, "w0")
    places = [None] if ranks == 1 else [(0, 2), (1, 2)]
    loaders = [elastic_loader(cluster, state, local=it) for it in places]
    trained = [key for keys in in_parallel(keys_of, loaders) for key in keys]
    assert loaders[0].dataset.part.epoch == 1
    assert_once_but_for_the_tail(trained, [it.dataset for it in loaders], corpus)


def test_a_survivor_with_no_process_group_gets_all_of_a_rest_that_others_had_resumed(up, corpus):
    cluster = up(3)
    trained, state = train(resume(cluster, {}, 0, ["w0", "w1"], 1, "pad"), 4, 3)
    resume(cluster, state, 0, cluster.workers, 1, "pad")
    leave_only(cluster, "w0")
    dataset = Dataset(cluster.socket("w0"), tail="pad", elastic=True, timeout=PATIENCE_S)
    dataset.load_state_dict(state)
    dataset.set_epoch(0)
    assert sorted(trained + train([dataset], 4)[0]) == sorted(corpus)


def test_a_survivor_with_no_process_group_raises_until_the_membership_changes(up, corpus):
    cluster = up(2)
    loader = elastic_loader(cluster, state_after_epoch_0(cluster))
    cluster.kill("w1")
    with pytest.raises(reshuffle.MembershipMismatch, match="reshuffle members RUN remove"):
        next(iter(loader))
    cluster.command("members", "remove", "w1", "--force")
    leave_only(cluster, "w0")
    assert sorted(keys_of(loader)) == sorted(corpus)


def save_at_the_end_of_epoch_0(path, _rank, socket):
    loader = EpochLoader(DataLoader(Dataset(socket, tail="pad", timeout=PATIENCE_S), 4))
    loader.commit(len(list(loader)))
    path.write_text(json.dumps([loader.state_dict(), loader.dataset.state_dict(len(loader.dataset))]))


def test_a_survivor_that_is_not_elastic_raises_in_an_epoch_that_had_begun(up, tmp_path):
    cluster, path = up(2), tmp_path / "states.json"
    run_group(tmp_path, partial(save_at_the_end_of_epoch_0, path), [*map(cluster.socket, cluster.workers)])
    cluster.epoch(1)
    for members, saver in itertools.product([("w0", "w1"), ("w0",)], range(2)):
        leave_only(cluster, *members)
        loader = EpochLoader(DataLoader(Dataset(cluster.socket("w0"), tail="pad", timeout=PATIENCE_S), 4))
        (loader, loader.dataset)[saver].load_state_dict(json.loads(path.read_text())[saver])
        with pytest.raises(reshuffle.MembershipMismatch, match="elastic=True"):
            next(iter(loader))


@pytest.mark.parametrize(
    ("left", "elastic"), [(["w0", "w1"], True), (["w0"], True), (["w0"], False)], ids=str
)
def test_a_trainer_with_no_process_group_restarts_in_its_own_slice(up, left, elastic):
    """An elastic one could also mean to take the epoch over, and so has to say."""
    cluster = up(3)
    parts = cluster.epoch(0)
    keys, removed = list(parts["w0"].keys), parts["w2"]
    leave_only(cluster, *left)
    dataset = Dataset(cluster.socket("w0"), tail="uneven", elastic=elastic, timeout=PATIENCE_S)
    if elastic:
        with pytest.raises(reshuffle.MembershipMismatch, match=r"members=\['w0', 'w1', 'w2'\]"):
            dataset.set_epoch(0)
    dataset.set_epoch(0, members=cluster.workers if elastic else None)
    assert [key for key, _ in dataset] == keys
    assert list(removed)


def elastic_in_epoch_0(cluster, name, timeout=PATIENCE_S, **options):
    dataset = Dataset(cluster.socket(name), tail="pad", elastic=True, timeout=timeout, **options)
    dataset.set_epoch(0)
    return dataset


def test_a_lone_members_trainer_restarts_in_its_own_slice_while_a_removed_one_reads_on(up, corpus):
    cluster = up(2)
    datasets = in_parallel(lambda name: elastic_in_epoch_0(cluster, name), ["w0", "w1"])
    trained = [key for key, _ in datasets[1]]
    leave_only(cluster, "w0")
    datasets[0] = elastic_in_epoch_0(cluster, "w0")
    assert_once_but_for_the_tail(trained + [key for key, _ in datasets[0]], datasets, corpus)


def test_one_of_a_lone_members_ranks_may_restart_by_itself(up, monkeypatch):
    cluster = up(2)
    places = list(itertools.product(["w0", "w1"], [(0, 2), (1, 2)]))
    datasets = in_parallel(lambda it: elastic_in_epoch_0(cluster, it[0], local=it[1]), places)
    keys = [key for key, _ in datasets[0]]
    leave_only(cluster, "w0")
    assert [key for key, _ in elastic_in_epoch_0(cluster, "w0", local=(0, 2))] == keys

    resumed = Dataset(cluster.socket("w0"), tail="pad", elastic=True, timeout=PATIENCE_S, local=(0, 2))
    resumed.load_state_dict(datasets[0].state_dict(4))
    monkeypatch.setattr("reshuffle.torch._survivors.RANKS_GRACE_S", 0)
    with pytest.raises(reshuffle.MembershipMismatch, match="restart all of its ranks"):
        resumed.set_epoch(0)
    assert len(list(datasets[1])) == len(keys)


def test_a_lone_members_second_dataset_leaves_the_first_its_slice(up):
    cluster = up(2)
    first, _ = in_parallel(lambda name: elastic_in_epoch_0(cluster, name, discard=False), ["w0", "w1"])
    leave_only(cluster, "w0")
    elastic_in_epoch_0(cluster, "w0", discard=False)
    assert len(list(first)) == len(first)


def test_a_state_may_be_loaded_after_set_epoch(up):
    cluster = up(1)
    (saver,) = resume(cluster, {}, 0, ["w0"], 1, "drop")
    state, whole = saver.state_dict(41), list(saver.part.keys)
    datasets = resume(cluster, {}, 0, ["w0"], 2, "drop")
    in_parallel(lambda dataset: dataset.load_state_dict(state), datasets)
    assert [[key for key, _ in dataset] for dataset in datasets] == [whole[41::2], whole[42::2]]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_state_outlasts_a_peek_and_a_second_set_epoch(up, ranks):
    cluster = up(1)
    (saver,) = resume(cluster, {}, 0, ["w0"], 1, "drop")
    loader = EpochLoader(DataLoader(saver, 1))
    trained = keys_of(itertools.islice(loader, 41))
    loader.commit(41)
    rest = list(saver.part.keys)[len(trained) :]

    def with_a_loader(dataset):
        resumed = EpochLoader(DataLoader(dataset, 1))
        resumed.load_state_dict(loader_state)
        return resumed.next_pass_length()

    def with_the_dataset(dataset):
        dataset.load_state_dict(state)
        for _ in range(2):
            dataset.set_epoch(0)
            assert dataset[0][0] in rest
        return len(dataset)

    state, loader_state = saver.state_dict(41), loader.state_dict()
    for load in (with_a_loader, with_the_dataset):
        datasets = resume(cluster, {}, 0, ["w0"], ranks, "drop")
        assert in_parallel(load, datasets) == [len(rest) // ranks] * ranks


def resume_unequal_ranks(rank, socket):
    dataset = Dataset(socket, tail="uneven", elastic=True, timeout=PATIENCE_S)
    dataset.set_epoch(0)
    untrained = list(dataset.part.keys)[10 if rank == 1 else 20 :]
    state = dataset.state_dict(consumed=10)

    dataset = Dataset(socket, tail="drop", elastic=True, timeout=PATIENCE_S)
    dataset.load_state_dict(state | {"trained": 10 + (rank == 2)})
    with pytest.raises(reshuffle.StateMismatch, match="ranks 0 and 2 go on from different points"):
        dataset.set_epoch(0)

    dataset.load_state_dict(state)
    with pytest.raises(reshuffle.Error, match="unequal numbers"):
        dataset.set_epoch(0)

    # Another tail makes it another division.
    dataset = Dataset(socket, tail="uneven", elastic=True, timeout=PATIENCE_S)
    dataset.load_state_dict(state | {"tail": "drop"})
    dataset.set_epoch(0)
    assert dataset.part.divided_samples == 71
    assert list(dataset.part.keys)[:30] == untrained[:30]


def test_a_process_group_agrees_on_one_state_whatever_its_ranks_a_machine(up, tmp_path):
    cluster = up(2)
    run_group(tmp_path, resume_unequal_ranks, [cluster.socket(name) for name in ("w0", "w1", "w0")])


def resume_twice_from_a_rank_that_has_run_out(rank, socket):
    """Ranks 0 and 2 share a machine, and have run out after 26 steps. Rank 1 goes on."""
    state = [{}]
    for steps in (30, 5, 0):
        dataset = Dataset(socket, tail="uneven", elastic=True, timeout=PATIENCE_S)
        dataset.load_state_dict(state[0])
        dataset.set_epoch(0)
        state = [dataset.state_dict(consumed=steps)]
        dist.broadcast_object_list(state, src=0)
    assert [key for key, _ in dataset] == (dataset.part.keys[35:] if rank == 1 else [])


def test_a_rank_that_has_run_out_still_counts_the_steps_of_the_others(up, tmp_path):
    cluster = up(2)
    sockets = [cluster.socket(name) for name in ("w0", "w1", "w0")]
    run_group(tmp_path, resume_twice_from_a_rank_that_has_run_out, sockets)


def test_members_that_were_kept_from_long_ago_still_tie_a_checkpoint_to_its_job(up):
    cluster = up(1)
    first = cluster.epoch(0)["w0"]
    members, job = first.members, first.job
    for _ in range(40):
        assert cluster.epoch(0)["w0"].members == members
    assert reshuffle.checkpoint(members, 20) == reshuffle.checkpoint(["w0"], 20, job=job) + "@0"
    cluster.epoch(1)
    assert reshuffle.checkpoint(members, 20) == reshuffle.checkpoint(["w0"], 20, job=job)


def test_a_process_that_reads_several_jobs_resumes_a_checkpoint_of_either_only_as_saved(up):
    jobs = [up(1, "--seed", seed) for seed in range(3)]
    parts = [job.epoch(0)["w0"] for job in jobs[:2]]
    assert [reshuffle.checkpoint(part.members, 5) for part in parts] == [f"w0:5@{it.job}@0" for it in parts]
    either = reshuffle.checkpoint(["w0"], 5)
    for job in jobs[:2]:
        only_as_saved(job.epoch, 0, checkpoint=either)
        job.command("slice", "--epoch", "0", "--worker", "w0", "--checkpoint", either)
        job.stop()
    with switched_on(), pytest.raises(reshuffle.StateMismatch):
        jobs[2].epoch(0, checkpoint=either)
    # Jobs that have ended say nothing of the next.
    only_as_saved(jobs[2].epoch, 0, checkpoint=reshuffle.checkpoint(["w0"], 5))


def test_a_process_resumes_two_jobs_one_after_the_other_from_names_that_it_has_saved(up):
    for worker in [up(1, "--seed", seed).connect("w0") for seed in range(2)]:
        only_as_saved(worker.epoch, 0, PATIENCE_S, checkpoint=reshuffle.checkpoint(["w0"], 5))


def test_a_job_that_has_ended_does_not_tie_the_checkpoints_of_the_next_at_its_socket(corpus, tmp_path):
    for seed in range(2):
        with Cluster(tmp_path / "corpus", tmp_path / "run", 1, "--seed", seed) as job:
            only_as_saved(job.epoch, 0, checkpoint=reshuffle.checkpoint(["w0"], 5))
        shutil.rmtree(job.run)


def test_a_checkpoint_is_refused_by_a_job_that_shuffles_differently(up):
    ours, other = up(1), up(1, "--seed", 1)
    part = ours.epoch(0)["w0"]
    rest = list(part.keys)[20:]
    assert list(only_as_saved(ours.epoch, 0, checkpoint="w0:20")["w0"].keys) == rest, "as 0.1.0 wrote it"
    copied = json.loads(json.dumps(part.members))
    for members, job in [
        (part.members, None),
        (sorted(part.members), None),
        (copied, None),
        (["w0"], part.job),
    ]:
        saved = reshuffle.checkpoint(members, 20, job=job)
        with pytest.raises(reshuffle.StateMismatch, match=part.job):
            other.epoch(0, checkpoint=saved)
        resume = partial(ours.epoch, 0, checkpoint=saved)
        resumed = (resume() if members is part.members else only_as_saved(resume))["w0"]
        assert (list(resumed.keys), resumed.checkpoint) == (rest, f"w0:20@{part.job}@0")
    with pytest.raises(reshuffle.StateMismatch):
        other.epoch(0, checkpoint=reshuffle.checkpoint(["w0"], 5, after=saved))
    asked = ["--epoch", "0", "--worker", "w0", "--checkpoint", saved]
    assert len(ours.command("slice", *asked).splitlines()) == len(rest)
    with pytest.raises(AssertionError, match="of another job"):
        other.command("slice", *asked)


def test_a_stateful_loader_that_shuffles_is_refused_a_share_that_is_shorter_than_its_count(up):
    job = up(1)
    (saver := Dataset(job.socket("w0"), tail="drop", elastic=True)).set_epoch(0)
    list(islice(loader := StatefulDataLoader(saver, 8, shuffle=True), 10))
    state = loader.state_dict()

    def resume(rank):
        dataset = Dataset(job.socket("w0"), tail="drop", elastic=True, local=(rank, 2))
        load_loader_state(loader := StatefulDataLoader(dataset, 8, shuffle=True), state)
        dataset.set_epoch(0)
        with pytest.raises(reshuffle.StateMismatch, match="same machines and ranks"):
            iter(loader)

    in_parallel(resume, range(2))
