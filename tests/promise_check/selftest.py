"""Shows that the checker passes a sound record, and that each rule catches a doctored one."""

import itertools

from checker import RULES, checker_for
from reader_jobs import find, mark_of
from tokens import BUFFER, is_filtered, tokens_of

MEMBERS, KEYS = ["w0", "w1"], [f"train/{i}" for i in range(8)]


def event(kind, t, **fields):
    return {"kind": kind, "t": t, **fields}


def trained(t, epoch, slices, checkpoint=None, asks=True):
    """All ask at t, get their slices a second later, and read them."""
    request, events = {"epoch": epoch, "checkpoint": checkpoint, "members": None}, []
    for name, keys in slices.items():
        who = {"worker": name, "rank": 0, "lease": f"{t}{name}"}
        events += [event("ask", t, **who, **request)] * asks
        events += [
            event(
                "got", t + 1, **who, **request | {"members": list(slices)}, length=len(keys), asked=request
            ),
            event("read", t + 2, **who, seen=[[i, key, key] for i, key in enumerate(keys)]),
            event("done", t + 3, **who),
        ]
    return events


def sound():
    settings = {"spare": 2, "loss": 0, "transport": "relay", "scheme": "ring"}
    corpus = {key: [key, 1000] for key in [*KEYS, "val/0", "val/1"]}
    return [
        event(
            "job",
            0,
            settings=settings,
            corpus=corpus,
            members=MEMBERS,
            ranks={"w0": 1, "w1": 1},
            evict_after=6,
            disk=9000,
        ),
        event("expect", 1, rule="progress", bound=45),
        *trained(10, 0, {"w0": KEYS[:4], "w1": KEYS[4:]}),
        *trained(20, 1, {"w0": KEYS[::2], "w1": KEYS[1::2]}),
        event(
            "checkpoint", 29, epoch=1, checkpoint="c", after=None, members=MEMBERS, trained={"w0": 2, "w1": 2}
        ),
        *trained(30, 1, {"w0": KEYS[4::2], "w1": KEYS[5::2]}, "c"),
        *(
            event("validation", 34, worker=f"w{i}", members=MEMBERS, seen=[[0, f"val/{i}", f"val/{i}"]])
            for i in (0, 1)
        ),
        event("reference", 35, epoch=0, checkpoint=None, members=MEMBERS, name="w0", keys=KEYS[:4]),
        event("bytes", 24, first=0, last=1, bytes=1900),
        event("status", 24, master="m0", releases=[[1, 0, 2], [2, 1, 2]], next=None),
        event("disks", 24, bytes={"w0": [9000, 10_000]}),
        event("end", 200),
    ]


def changed(kind, **fields):
    events = sound()
    next(it for it in events if it["kind"] == kind).update(fields)
    return events


def evicted_early(*asks, silent_s=5):
    """w2 is cut off at 99, and then evicted. Each ask is a time, a worker, and the members it names."""
    names = [*MEMBERS, "w2"]
    request = {"rank": 0, "lease": "early", "epoch": 7, "checkpoint": None}
    return [
        sound()[0] | {"evict_after": 3600, "members": names, "ranks": dict.fromkeys(names, 1)},
        *trained(2, 0, {"w0": KEYS[::3], "w1": KEYS[1::3], "w2": KEYS[2::3]}),
        *(event("ask", t, worker=worker, members=members, **request) for t, worker, members in asks),
        event("fault", 99, silences=["w2"], what="cut", hosts=["w2"]),
        event("heal", 99 + silent_s),
        *trained(110, 2, {"w0": KEYS[:4], "w1": KEYS[4:]}),
        event("end", 200),
    ]


def replaced(*times):
    """A replacement gets the last slice of the sound record. The old process gets one at each of `times`."""
    halves = {"w0": KEYS[:4], "w1": KEYS[4:]}
    later = [it | {"is_replaced": True} for t in times for it in trained(t, t, halves)]
    return [event("replacement", 28, worker="w0"), *later]


def calm_again(sent):
    return [
        event("round", 36, name=""),
        event("bytes", 40, first=0, last=1, bytes=sent, began=37, members=MEMBERS),
    ]


def error(t, during, name):
    return event("error", t, worker="w0", rank=0, during=during, error=name, text="", lease="30w0")


def step(t, before, after, places, epoch=1):
    return event("step", t, before=before, after=after, places=list(places), epoch=epoch, ranks=2)


def launched(last=range(4, 8), code=0, epochs=2):
    """A sound record of `reshuffle run`, unless the arguments doctor it. A restart drops one step."""
    return [
        event("job", 0, settings={}, corpus={key: [key, 1000] for key in [*KEYS, "val/0"]}),
        event("validated", 1, places=[8]),
        event("launch", 1, hosts=MEMBERS),
        event("goal", 1, epochs=epochs),
        event("expect", 2, rule="launch_goes_on", bound=10),
        *(event("trained", 3 + epoch, epoch=epoch) for epoch in (0, 1)),
        step(3, None, "a", [*range(8), 0], epoch=0),
        step(4, "a", "b", range(4)),
        step(5, "b", "dropped", [4, 5]),
        step(6, "b", "c", last),
        event("finished", 7, weights="c"),
        event("expect", 20, rule="launch_ends", bound=10, hosts=MEMBERS, outcome="success"),
        *(event("ended", 21, host=host, code=code) for host in MEMBERS),
        event("end", 40),
    ]


def stepped(t, epoch, steps, members=MEMBERS):
    """A release of a job with two readers. Each of `steps` has a key for each reader, or None for a hole."""
    cells = {
        name: [
            (step, key)
            for step, keys in enumerate(steps)
            for reader, key in enumerate(keys)
            if key and reader % len(members) == number
        ]
        for number, name in enumerate(members)
    }
    events = trained(t, epoch, {name: [key for _, key in cells[name]] for name in members})
    return [it | {"steps": [step for step, _ in cells[it["worker"]]]} for it in events]


def with_readers(*events, weight=1, rounds=1):
    job = sound()[0] | {"disk": None}
    job["settings"] |= {"readers": 2, "rounds": rounds, "weights": {"train": weight}, "scheme": "grid"}
    return [job, *events, event("end", 200)]


def doctored_draws():
    steps = list(zip(KEYS[::2], KEYS[1::2], strict=True))
    first, holed, grown = stepped(10, 0, steps), [(None, KEYS[1]), *steps[1:]], [*steps, ("new/0", None)]
    alone = [*first, event("members", 16, began=15, verb="remove", names=["w1"], code=0, text="")]
    alone += stepped(20, 1, steps, ["w0"])
    drop = event("corpus", 16, began=15, verb="drop", keys=KEYS[:1], code=0, from_epoch=1)
    takedown = event("corpus", 16, began=15, verb="drop", keys=KEYS[:1], code=0, is_takedown=True)
    add = drop | {"verb": "add", "keys": {"new/0": ["new/0", 1000]}, "source": "new", "weight": 1}
    resume = [event("fault", t, what=it, hosts=[], silences=[]) for t, it in [(17, "power cut"), (18, "")]]
    late, other_is_late = (
        [
            it | {"t": it["t"] + 10 * (it["worker"] == worker and it["kind"] != "ask")}
            for it in stepped(10, 0, holed)
        ]
        for worker in ("w0", "w1")
    )
    passed_over = event("passed_over", 17, worker="w0", lease="10w0", position=0, key=KEYS[0])
    new = [f"new/{i}" for i in range(8)]
    doubled, pairs = add | {"keys": {key: [key, 1000] for key in new}}, zip(new[:4], new[4:], strict=True)
    return [
        (None, with_readers(*first, doubled, *stepped(20, 1, list(zip(KEYS, new, strict=True))))),
        ("by_weight", with_readers(*first, doubled, *stepped(20, 1, [*steps, *pairs]))),
        (None, with_readers(*alone, *stepped(30, 0, steps, ["w0"]))),
        ("same_steps", with_readers(*alone, *stepped(30, 0, steps[::-1], ["w0"]))),
        ("same_steps", with_readers(*stepped(10, 0, [KEYS[:4], KEYS[4:]]))),
        ("same_steps", with_readers(*stepped(10, 0, [(None, None), *steps]))),
        ("partition", with_readers(drop | {"keys": KEYS[1:2], "code": 1}, *stepped(20, 1, holed))),
        ("partition", with_readers(*stepped(20, 1, [*steps, steps[0]]))),
        (None, with_readers(*stepped(10, 0, steps[:2]), *stepped(20, 1, steps[2:]), weight=0.5)),
        ("by_weight", with_readers(*stepped(10, 0, steps[:2]), *stepped(20, 1, steps[1:3]), weight=0.5)),
        ("by_weight", with_readers(*first, weight=0.5)),
        (None, with_readers(*first, drop, *stepped(20, 1, holed), *stepped(30, 0, holed))),
        ("corpus_is_kept", with_readers(*first, drop, *stepped(20, 1, steps))),
        ("corpus_is_kept", with_readers(*first, drop, *stepped(20, 1, holed), *stepped(30, 0, steps))),
        (None, with_readers(*first, drop, *stepped(20, 0, holed))),
        ("corpus_is_kept", with_readers(*first, drop, *stepped(20, 0, steps))),
        (None, with_readers(*first, drop, *resume, *stepped(20, 0, holed))),
        ("corpus_is_kept", with_readers(*first, drop, *resume, *stepped(20, 0, steps))),
        (None, with_readers(*first, drop | {"code": 1}, *stepped(20, 1, steps))),
        (None, with_readers(*first, takedown, *stepped(20, 0, steps), *stepped(30, 1, holed))),
        ("corpus_is_kept", with_readers(*first, takedown, *stepped(20, 1, steps))),
        ("corpus_is_kept", with_readers(*first, takedown, *resume, *stepped(20, 0, steps))),
        (None, with_readers(*first, add, *stepped(20, 1, grown), *stepped(30, 0, steps))),
        ("corpus_is_kept", with_readers(*first, add, *stepped(20, 1, steps))),
        ("corpus_is_kept", with_readers(*first, add, *stepped(20, 1, grown), *stepped(30, 0, grown))),
        (None, with_readers(drop, *late)),
        ("partition", with_readers(drop, *other_is_late)),
        ("partition", with_readers(drop | {"began": 22, "t": 23}, *late)),
        (None, with_readers(*first, drop, passed_over)),
        ("known_errors", with_readers(*first, drop, passed_over | {"key": KEYS[2]})),
        ("known_errors", with_readers(*first, drop, passed_over | {"key": None, "position": 1})),
        ("known_errors", with_readers(*first, passed_over | {"key": None, "position": 9})),
        ("erased", with_readers(*first, drop, event("remains", 40, file="reshuffle.data", what=KEYS[0]))),
        (None, with_readers(*first, event("disks", 14, bytes={"w0": [12_000, 13_000]}), rounds=4)),
        ("disk_budget", with_readers(*first, event("disks", 14, bytes={"w0": [12_100, 13_000]}), rounds=4)),
    ]


def launched_draws(*events, **settings):
    """A launch of a job with two readers, each of whose epochs draws the samples in order."""
    settings = {"readers": 2, "weights": None, "stage": None, "by_steps": True} | settings
    job = event("job", 0, settings=settings, corpus={key: [key, 1000] for key in KEYS})
    starts = [[it, 2 * it] for it in range(4)]
    draws = [event("draws", 90, epoch=epoch, keys=KEYS, starts=starts) for epoch in range(5)]
    return [job, event("launch", 1, hosts=MEMBERS), *events, *draws, event("end", 99)]


def batches(*places, tail="pad", steps=2):
    """A step on each of these (epoch, places), and a goal of two epochs."""
    names, shape = [None, *range(len(places))], {"batches": 1, "batch_steps": steps, "tail": tail}
    taken = [step(2 + i, names[i], i, it, epoch) | shape for i, (epoch, it) in enumerate(places)]
    return [event("goal", 1, epochs=2), *taken, event("finished", 50, weights=names[-1])]


def doctored_batches():
    halves = [(epoch, range(first, first + 4)) for epoch in (0, 1) for first in (0, 4)]
    short = [(0, range(6)), (1, range(6))]
    padded = [short[0], (0, [6, 7] * 3), short[1], (1, [6, 7] * 3)]
    drop = event("corpus", 3.5, began=3.2, verb="drop", keys=KEYS[:1], code=0, from_epoch=1)

    def after_drop(*events):
        return [
            it | {"keys": KEYS[1:], "starts": []} if "starts" in it else it for it in launched_draws(*events)
        ]

    holed = [*halves[:2], (1, range(1, 4)), halves[3]]
    relaunch = event("launch", 1.9, hosts=MEMBERS)
    early_drop = drop | {"t": 1.5, "began": 1.2}
    cost = event("first_epoch", 8, has_new_seed=False, passes=0.2, ordinary=0.2)
    foreign = event("foreign_state", 8, until=10)
    killed = event("fault", 8, what="SIGKILL", hosts=MEMBERS)
    lost_store = event("error", 9, host="w0", error="StoreLost", text="")
    refusal = event("error", 9, host="w0", error="StateMismatch", text="")
    return [
        (None, launched_draws(*batches(*halves))),
        ("same_batches", launched_draws(*batches((0, [0, 1, 2, 4]), (0, [3, 5, 6, 7]), *halves[2:]))),
        ("same_batches", launched_draws(*batches((0, range(3)), (0, range(3, 7)), (0, [7]), *halves[2:]))),
        ("same_batches", launched_draws(*batches(halves[0], *halves))),
        ("trained_once", launched_draws(*batches(halves[0], *halves[2:], tail="drop"))),
        ("all_epochs", launched_draws(*batches(*halves[:3]))),
        (None, launched_draws(*batches(*short, tail="drop", steps=3))),
        ("trained_once", launched_draws(*batches(*short, steps=3))),
        (None, launched_draws(*batches(*padded, steps=3))),
        (None, launched_draws(*batches((0, [*range(8), 0]), (1, range(8))), by_steps=False)),
        ("trained_once", launched_draws(*batches((0, range(7)), (1, range(8))), by_steps=False)),
        ("trained_once", launched_draws(*batches((0, [*range(8), 0, 1]), (1, range(8))), by_steps=False)),
        (None, after_drop(drop, *batches(*holed))),
        ("corpus_is_kept", after_drop(drop, *batches(*halves))),
        (None, after_drop(early_drop, *batches(*holed))),
        ("corpus_is_kept", after_drop(early_drop, relaunch, *batches(*holed))),
        ("corpus_is_kept", launched_draws(drop)),
        ("partition", after_drop()),
        (None, [*launched(), cost, foreign, refusal]),
        ("second_job", [*launched(), cost | {"passes": 0.4}]),
        ("second_job", [*launched(), cost | {"has_new_seed": True, "passes": 0.03}]),
        ("second_job", [*launched(), foreign]),
        ("known_errors", [*launched(), refusal]),
        (None, [*launched(), killed, lost_store]),
        ("known_errors", [*launched(), killed | {"what": "kill worker"}, lost_store]),
        (None, [*launched(), killed, lost_store | {"error": "MachineLost"}]),
        ("known_errors", [*launched(), killed | {"what": "pause"}, lost_store | {"error": "MachineLost"}]),
        ("trained_once", [*launched(), event("second_job", 30, offset=0), step(31, "c", "d", [0], epoch=0)]),
    ]


def doctored_mixes():
    """An epoch has two rows, and so half of the samples."""
    line, steps = [(0, {"train": 2})], list(zip(KEYS[::2], KEYS[1::2], strict=True))

    def mixed(*epochs):
        events = with_readers(*(it for i, rows in enumerate(epochs) for it in stepped(10 * i + 10, i, rows)))
        events[0]["settings"] |= {"mixes": line}
        return events

    def relaunched(first, second, epoch=0):
        lines = [(0, 0, KEYS[:4]), (0, 1, KEYS[4:]), (1, 0, first), (1, 1, second)]
        draws = [event("draws", 90, line=it, epoch=epoch, keys=keys, starts=[]) for it, epoch, keys in lines]
        job, launch, *_ = launched_draws(mixes=line)
        return [job, launch, event("new_mix", 5, epoch=epoch, mixes=line), *draws]

    return [
        (None, mixed(steps[:2], steps[2:], steps[1:3])),
        ("by_mix", mixed(steps[:2], steps[1:3])),
        ("by_mix", mixed(steps[:1])),
        ("by_mix", mixed(steps[:3])),
        (None, relaunched(KEYS[4:], KEYS[:4])),
        ("by_mix", relaunched(KEYS[4:], KEYS[:4], epoch=1)),
        ("by_mix", relaunched(KEYS[:4], KEYS[3:7], epoch=1)),
    ]


def doctored_streams():
    def streamed(change=lambda tokens: tokens, skipped=0, again=None):
        """Three epochs, each longer than a buffer. `change` gets the tokens of the first one's last step."""
        events, places = [], [None] * BUFFER + [it for it in range(8) if not is_filtered(it)]
        for i, (epoch, place) in enumerate(itertools.product(range(3), places)):
            tokens, is_changed = [] if place is None else [*tokens_of(place)], i == len(places) - 1
            tokens = change(tokens) if is_changed else tokens
            what = {"tokens": tokens, "epoch": epoch, "epochs": [epoch] * 2, "skipped": skipped * is_changed}
            events.append(event("step", 2 + i, before=i or None, after=i + 1, layout=MEMBERS, **what))
        events += [events[3] | {"t": 60} | again] if again else []
        return launched_draws(*events, stage="pack")

    return [
        (None, streamed()),
        ("streamed_once", streamed(lambda tokens: tokens[1:])),
        ("streamed_once", streamed(lambda tokens: tokens + tokens[:1])),
        ("streamed_once", streamed(lambda tokens: [*tokens, tokens_of(3)[0]])),
        ("streamed_once", streamed(lambda _: [])),
        (None, streamed(lambda _: [], skipped=1)),
        ("right_bytes", streamed(lambda _: [*tokens_of(99)])),
        (None, streamed(again={"after": 4})),
        ("same_batches", streamed(again={"after": "other"})),
        (None, streamed(again={"after": "other", "layout": MEMBERS[:1]})),
        (None, [*streamed(), event("alarm", 50, epochs=[1, 3], raised=["fell_behind"] * 2)]),
        ("known_errors", [*streamed(), event("alarm", 50, epochs=[3, 3], raised=["fell_behind"] * 2)]),
        ("known_errors", [*streamed(), event("alarm", 50, epochs=[3, 3], raised=["out_of_memory", None])]),
    ]


def main():
    halves = {"w0": KEYS[:4], "w1": KEYS[4:]}
    removal = event("members", 36, began=35, verb="remove", names=["w1"], code=0, text="")
    next_ask = [
        event("ask", 40, worker=name, rank=0, epoch=2, checkpoint=None, members=None) for name in MEMBERS
    ]
    silence = [event("fault", 33, silences=["w1"])]
    doctored = [
        (None, sound()),
        (None, [*sound(), removal, *trained(40, 2, {"w0": KEYS})]),
        (None, sound() + silence + trained(40, 2, {"w0": KEYS})),
        ("right_bytes", changed("read", seen=[[0, KEYS[0], "other bytes"]])),
        ("partition", sound() + trained(40, 2, {"w0": KEYS[:4], "w1": KEYS[3:7]})),
        ("partition", sound() + trained(40, 2, {"w0": KEYS[:4], "w1": KEYS[4:7]})),
        ("one_slice", changed("reference", keys=KEYS[3::-1])),
        ("one_slice", sound() + trained(40, 0, {"w0": KEYS[4:], "w1": KEYS[:4]})),
        ("as_asked", changed("got", asked={"epoch": 5, "checkpoint": None, "members": None})),
        ("barrier", sound() + trained(40, 2, halves, asks=False) + next_ask[:1]),
        ("slice_stays", [*sound(), error(41, "read", "SliceExpired")]),
        ("take_back", sound() + next_ask + [error(41, "read", "SliceExpired")]),
        ("slice_expires", [*sound(), event("old_read", 41, worker="w0")]),
        ("known_errors", [*sound(), error(41, "read", "Unreadable")]),
        ("keeps_timeout", [*sound(), event("overran", 41, worker="w0", call="epoch", timeout=0.4, took=6)]),
        ("never_back", [*sound(), next(it for it in sound() if it["kind"] == "got") | {"t": 40}]),
        ("one_history", sound() + replaced(40, 50)),
        (None, sound() + replaced(40)),
        ("rest_once", changed("checkpoint", trained={"w0": 3, "w1": 1})),
        ("validation_parts", changed("validation", seen=[[0, "val/1", "val/1"]])),
        (
            "one_history",
            sound()
            + silence
            + next_ask
            + trained(40, 2, {"w0": KEYS})
            + trained(50, 2, {"w0": KEYS[:4], "w1": KEYS[4:]}, asks=False),
        ),
        ("release_is_kept", [*sound(), event("status", 40, master="m1", releases=[[2, 7, 2]], next=None)]),
        ("release_is_kept", [*sound(), event("realign", 40, asked_at=39, epoch=0, epochs=[0])]),
        # Trainers got epoch 1 at 21: just before the status was asked for, or just after.
        ("release_is_kept", [*sound(), event("realign", 22, asked_at=21.1, epoch=0, epochs=[0])]),
        (None, [*sound(), event("realign", 22, asked_at=20.9, epoch=0, epochs=[0])]),
        ("change_is_kept", [*sound(), removal, *trained(40, 2, halves)]),
        ("fair_eviction", sound() + trained(40, 2, {"w0": KEYS})),
        ("fair_eviction", [*sound(), error(41, "ask", "Removed")]),
        (None, evicted_early((100, "w0", MEMBERS), (100, "w1", MEMBERS))),
        ("fair_eviction", evicted_early((100, "w0", MEMBERS), (100, "w1", MEMBERS), silent_s=0.1)),
        ("fair_eviction", evicted_early((9, "w0", MEMBERS), (9, "w1", MEMBERS), (40, "w1", None))),
        ("fair_eviction", evicted_early((100, "w0", ["w0"]))),
        ("left_out_goes", [*sound(), event("expect", 40, rule="left_out_goes", bound=25)]),
        ("broken_leaves", [*sound(), event("broken", 40, worker="w1")]),
        ("broken_leaves", changed("status", should_leave=["w1"])),
        ("goes_on_alone", [*sound(), event("expect", 40, rule="goes_on_alone", bound=26)]),
        (
            "progress",
            [
                *sound(),
                event("expect", 40, rule="progress", bound=45),
                *trained(90, 2, halves),
                *trained(100, 3, halves),
            ],
        ),
        ("outlives", [*sound(), event("expect", 40, rule="outlives", bound=90), *trained(50, 2, halves)]),
        (
            "needs_nobody",
            [
                *sound(),
                event("expect", 40, rule="needs_nobody", bound=20, workers=MEMBERS),
                event("done", 41, worker="w0", lease="30w0"),
            ],
        ),
        ("no_crash", [*sound(), event("exit", 40, node="w0", code=101, text="")]),
        ("disk_budget", changed("disks", bytes={"w0": [9001, 10_000]})),
        ("half_the_bytes", changed("bytes", bytes=2100)),
        (None, sound() + calm_again(1900)),
        ("half_the_bytes", sound() + calm_again(2100)),
        ("advice_works", [*sound(), event("expect", 40, rule="advice_works", bound=45)]),
        ("progress", [*sound(), event("refused", 40)]),
        ("stands_still", [*sound(), event("stood_still", 40, began=15)]),
        (None, [*sound(), event("stood_still", 40, began=25)]),
        (None, launched()),
        ("trained_once", [*launched(), step(8, "dropped", "d", [0, 6], epoch=2)]),
        ("trained_once", [*launched(), step(8, "dropped", "d", [5, 6])]),
        ("trained_once", [*launched(), step(8, "c", "d", [0, 1])]),
        ("trained_once", [*launched(), step(8, "unknown", "d", [0, 1])]),
        ("trained_once", launched(range(2, 8))),
        ("right_bytes", launched(range(5, 9))),
        ("all_epochs", launched(range(4, 7))),
        ("validation_parts", [*launched(), event("validated", 8, places=[8, 8])]),
        ("all_epochs", launched(epochs=1)),
        ("all_epochs", [*launched(), event("finished", 4.5, weights="b")]),
        (None, [*launched(), event("finished", 4.5, weights="b", may_be_early=True)]),
        ("all_epochs", [it for it in launched() if it["kind"] != "finished"]),
        ("known_errors", [*launched(), event("error", 8, host="w0", error="SliceExpired", text="")]),
        ("launch_goes_on", [*launched(), event("expect", 5, rule="launch_goes_on", bound=10)]),
        (None, [*launched(), event("could_not_tell", 8, asks_for_replace=True)]),
        ("launch_goes_on", [*launched(), event("could_not_tell", 8, asks_for_replace=False)]),
        ("launch_ends", launched(code=1)),
        (None, [*launched(), event("place", 8, host="w4", expected="w1", found="w1")]),
        ("right_place", [*launched(), event("place", 8, host="w4", expected="w1", found="w4")]),
        ("right_place", [*launched(), event("place", 8, host="w4", expected=None, found="w1")]),
        ("stands_still", [*launched(), event("lone_head", 8, host="w0", leads=True)]),
        ("stands_still", [*launched(), event("lone_standby", 8, host="w1", leads=True)]),
        ("launch_ends", [it for it in launched() if it.get("host") != "w1"]),
        ("nothing_left", [*launched(), event("left", 22, host="w0", processes=["python"])]),
        *doctored_draws(),
        *doctored_batches(),
        *doctored_mixes(),
        *doctored_streams(),
    ]
    failures = len(set(RULES) - {rule for rule, _ in doctored})
    sample = bytes(range(40))
    failures += sum(len([*find({mark_of(sample): ""}, bytes(offset) + sample)]) != 1 for offset in range(9))
    for rule, events in doctored:
        found = {breach["rule"] for breach in checker_for(events).breaches()}
        failures += found != {rule} - {None}
        print(
            f"{'ok' if found == {rule} - {None} else 'FAILED':6} {rule or 'a sound record'}: {sorted(found)}"
        )
    return int(failures > 0)
