"""Short fault runs, and proof that their checker notices each kind of breach."""

import copy
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import planted_bugs
from cluster import wait_until
from faults import run
from faults.checker import Checker
from faults.drills import DRILLS
from faults.inject import FAULTS, killed


@pytest.mark.parametrize(("seed", "scheme"), list(enumerate(run.SCHEMES, start=1)))
def test_the_promises_hold_under_every_fault(tmp_path, seed, scheme):
    standby = ["--standby"] if scheme == "ring" else []
    checker = run.random_faults(run.parse(["--scheme", scheme, "--seed", str(seed), *standby]), tmp_path)
    assert checker.breaches() == []
    need_etcd = [roles for _, roles in FAULTS if "etcd" in roles or roles.count("master") > 1]
    assert len(checker.lines["fault"]) == len(FAULTS) - (0 if standby else len(need_etcd))
    assert len({members for _, members in checker.releases}) > 1


@pytest.mark.parametrize(("seed", "scheme"), list(enumerate(run.SCHEMES, start=1)))
def test_the_promises_hold_under_every_fault_over_multicast(tmp_path, seed, scheme):
    flags = ["--transport", "multicast", "--mtu", "9000" if seed % 2 else "1500"]
    assert_no_breach_without_relays(tmp_path, ["--scheme", scheme, "--seed", str(seed), *flags])


@pytest.mark.parametrize(
    "flags", ["--seed 1 --scheme lookahead --spare 2", "--seed 2 --scheme ring --spare 0.1 --discard"]
)
def test_the_promises_hold_under_every_fault_between_peers(tmp_path, flags):
    assert_no_breach_without_relays(tmp_path, ["--transport", "peers", *flags.split()])


def assert_no_breach_without_relays(tmp_path, flags):
    checker = run.random_faults(run.parse(flags), tmp_path)
    assert checker.breaches() == []
    cannot_strike = [
        roles for _, roles in FAULTS if {"etcd", "relay"} & set(roles) or roles.count("master") > 1
    ]
    assert len(checker.lines["fault"]) == len(FAULTS) - len(cannot_strike)
    assert len({members for _, members in checker.releases}) > 1


@pytest.mark.slow
@pytest.mark.parametrize("part", ["random_faults", "elastic_resumes", "blackout_at_an_acknowledgement"])
def test_the_promises_hold_with_readers_and_stored_xors(tmp_path, part):
    assert run.PARTS[part](run.parse(["--seed", "1", "--readers", "12"]), tmp_path).breaches() == []


def test_the_promises_hold_when_force_follows_the_loss_of_the_ledger_and_most_folders(tmp_path, monkeypatch):
    def lose_most(job, rng, _passes):
        job.await_epochs(2)
        nodes = ["m0", *job.cluster.workers[:4]]
        with killed(job, rng, *nodes):
            job.record.write("record lost")
            for node in nodes:
                shutil.rmtree(job.folder(node))
        job.note_lost_records(*nodes)
        wait_until(lambda: '"forced"' in (job.records / "operator.jsonl").read_text(), "force is used")
        job.await_epochs(3)

    monkeypatch.setattr(run, "inject_rounds", lose_most)
    assert run.random_faults(run.parse(["--seed", "1"]), tmp_path).breaches() == []


def test_the_promises_hold_under_every_fault_from_an_early_start(tmp_path):
    assert run.random_faults(run.parse(["--seed", "6", "--early-start"]), tmp_path).breaches() == []


def test_the_promises_hold_under_every_fault_when_tiny_samples_share_blocks(tmp_path):
    flags = ["--seed", "5", "--samples", "2003", "--sample-size", "60"]
    assert run.random_faults(run.parse(flags), tmp_path).breaches() == []


def test_the_promises_hold_under_every_fault_while_trainers_discard(tmp_path):
    assert run.random_faults(run.parse(["--seed", "5", "--discard"]), tmp_path).breaches() == []


@pytest.mark.parametrize("drill", DRILLS)
def test_the_promises_hold_in_every_drill(tmp_path, drill):
    assert DRILLS[drill](run.parse([]), tmp_path).breaches() == []


@pytest.mark.parametrize("drill", DRILLS)
@pytest.mark.parametrize("transport", ["multicast", "peers"])
def test_the_promises_hold_in_every_drill_without_relays(tmp_path, transport, drill):
    """In a process of its own, which enters a network namespace so that the kernel can count its bytes."""
    command = [sys.executable, "-m", "faults.run", "--transport", transport, "--only", drill]
    subprocess.run(command, cwd=Path(__file__).parent, env=os.environ | {"TMPDIR": str(tmp_path)}, check=True)


@pytest.mark.parametrize(
    ("seed", "scheme", "transport"),
    [(1, "ring", "relay"), (2, "structured", "multicast"), (3, "lookahead", "peers")],
)
def test_epochs_resume_on_other_machines_under_faults(tmp_path, seed, scheme, transport):
    flags = ["--seed", str(seed), "--scheme", scheme, "--transport", transport]
    checker = run.elastic_resumes(run.parse(flags), tmp_path)
    assert checker.breaches() == []
    assert any(line["saved"]["checkpoint"] for line in checker.lines["resumed"]), "no epoch was resumed twice"


@pytest.mark.parametrize(
    "flags", ["--seed 7 --discard --early-start", "--seed 8 --transport peers --spare 0.1"]
)
def test_a_validation_split_outlasts_every_fault(tmp_path, flags):
    checker = run.validation_split(run.parse(flags.split()), tmp_path)
    assert checker.breaches() == []
    assert len(checker.validation_parts) > 1


@pytest.mark.parametrize("bug", planted_bugs.BUGS)
def test_a_planted_bug_still_applies(bug):
    assert planted_bugs.edited(planted_bugs.BUGS[bug])


CORPUS = {key: [100, f"hash of {key}"] for key in "abcdefg"}
SPLIT = {f"val/{name}": [100, f"hash of val/{name}"] for name in "vwxyz"}
TIMEOUT = {"error": "Timeout", "message": "still waiting for w2"}


def status(t, **fields):
    members = ["w0", "w1", "w2"]
    usual = {"term": 2, "leads": True, "members": members, "ready": [], "reporting": members}
    return {"kind": "status", "began": t - 0.1, "t": t, **usual, **fields}


def honest_record():
    """Epoch t is asked for at time 10 t, and released at 10 t + 2. w2 leaves before epoch 5."""
    lines = [
        {"kind": "job", "t": -1, "members": ["w0", "w1", "w2"], "scheme": "ring", "spare": 1, "disk": None},
        {"kind": "members", "began": 45, "t": 46, "add": [], "remove": ["w2"], "result": ["w0", "w1"]},
        {"kind": "disk", "t": 15, "worker": "w0", "sample_bytes": 533, "total_bytes": 9000},
        status(23, epoch=2),
        {"kind": "record lost", "t": 24},
        status(24.5, epoch=None, term=1, leads=False, reporting=[]),
        status(24.7, epoch=2, leads=False, reporting=[]),
        status(24.9, epoch=2, term=0, leads=False, reporting=[]),
        status(26, epoch=2),
        {"kind": "empty", "began": 25, "t": 29, "worker": "w1"},
        {"kind": "no senders", "began": 27, "t": 29},
        {"kind": "fill", "t": 2, "link_bytes": 770, "replaced_masters": 1},
        {"kind": "recovery", "t": 8, "link_bytes": 500, "name": "a blackout", "wiped": 0},
        {"kind": "step", "t": 12, "epoch": 1, "link_bytes": 400, "status_bytes": 400},
    ]
    for epoch in range(6):
        members = ["w0", "w1", "w2"] if epoch < 5 else ["w0", "w1"]
        order = list(CORPUS)[epoch:] + list(CORPUS)[:epoch]
        for number, worker in enumerate(members):
            keys = order[number :: len(members)]
            who = {"worker": worker, "rank": 0, "ranks": 1, "epoch": epoch, "members": members}
            lines += [
                {"kind": "ask", "t": 10 * epoch, **who, "timeout_s": 1},
                {"kind": "got", "t": 10 * epoch + 2, **who, "asked": epoch, "samples": 7, "keys": keys},
                {"kind": "read", "t": 10 * epoch + 3, **who, "hashes": [CORPUS[key][1] for key in keys]},
            ]
    went_back = {"kind": "read again", "t": 24, "start": 1, "samples": [["g", "hash of g"]]}
    lines.append({**line(lines, "read"), **went_back})
    lines.append({"kind": "going back", "t": 24.1, "epoch": 2, "link_bytes": 210})
    lines.append({**line(lines, "ask"), "kind": "error", "t": 21.5, **TIMEOUT})
    return lines


def first(lines, kind):
    return next(it for it in lines if it["kind"] == kind)


def line(lines, kind, worker="w1", epoch=2):
    wanted = (kind, worker, epoch)
    return next(it for it in lines if (it["kind"], it.get("worker"), it.get("epoch")) == wanted)


def again(lines, kind="got", **changes):
    lines.append({**copy.deepcopy(line(lines, "got")), "kind": kind, "t": 25, **changes})


def deal(lines, worker, keys):
    line(lines, "got", worker)["keys"] = list(keys)
    line(lines, "read", worker)["hashes"] = [f"hash of {key}" for key in keys]


def never_serve(lines):
    lines.remove(line(lines, "got"))
    lines.remove(line(lines, "read"))


def ask_again_in_vain(lines):
    again(lines, "ask", t=27.5, timeout_s=1)
    again(lines, "error", t=28.9, **TIMEOUT)


def expire(lines, worker, epoch, t):
    """The slice expires after its first sample."""
    read = line(lines, "read", worker, epoch)
    read.update(t=t, hashes=read["hashes"][:1], stopped_by="SliceExpired")
    lines.append({**read, "kind": "error", "error": "SliceExpired", "message": ""})


def expire_before_the_other_rank_asks(lines):
    asks = [it for it in lines if it["kind"] == "ask" and it["worker"] == "w1"]
    for ask in asks:
        ask["ranks"] = 2
        lines.append({**ask, "rank": 1, "t": ask["t"] + 1})
    expire(lines, "w1", 2, t=30.5)


def read_early(lines, worker, position, began, t, **changes):
    got = line(lines, "got", worker)
    key, of = got["keys"][position], len(got["keys"])
    sample = {"position": position, "of": of, "key": key, "hash": CORPUS[key][1]}
    lines.append({**got, "kind": "early read", "began": began, "t": t, **sample, **changes})


def wait_for_the_stream(lines):
    lines.append({"kind": "paced", "t": 22})
    read_early(lines, "w1", 0, 22.1, 22.9)
    for position in range(2):
        read_early(lines, "w0", position, 22.2 + position / 5, 22.3 + position / 5)


def lose_what_was_read(lines):
    read_early(lines, "w1", 0, 22.1, 22.2)
    lines.append({"kind": "kept", "began": 22.5, "t": 22.6, "worker": "w1", "samples": 0})


def release_without_a_rank(lines):
    for it in lines:
        if it["kind"] == "ask" and it["worker"] == "w1":
            it["ranks"] = 2


def resume(lines, w0="fb", w1="ga"):
    """Without w2, after one sample each of epoch 2. Returns the last line."""
    saved = {"checkpoint": None, "members": ["w0", "w1", "w2"], "trained": {"w0": 1, "w1": 1, "w2": 1}}
    rest = {"kind": "resumed", "t": 24, "epoch": 2, "checkpoint": "w0,w1,w2:1", "members": ["w0", "w1"]}
    for worker, keys in [("w0", w0), ("w1", w1)]:
        hashes = [f"hash of {key}" for key in keys]
        lines.append({**rest, "worker": worker, "saved": saved, "keys": list(keys), "hashes": hashes})
    return lines[-1]


def validate(lines, **parts):
    """Holds SPLIT out, and has each worker read its part after epoch 2. Returns the last line."""
    lines[0]["validation"] = "val"
    for worker, names in ({"w0": "vw", "w1": "xy", "w2": "z"} | parts).items():
        keys = [f"val/{name}" for name in names]
        read = {"kind": "validated", "t": 23.5, "keys": keys, "hashes": [f"hash of {key}" for key in keys]}
        lines.append({**line(lines, "read", worker), **read})
    return lines[-1]


# In epoch 2 the honest slices are cfb, dg and ea.
DOCTORED = {
    "dealt twice": lambda lines: deal(lines, "w1", "dc"),
    "6 of 7 samples were dealt": lambda lines: deal(lines, "w0", "cf"),
    "even share": lambda lines: (deal(lines, "w0", "cfbd"), deal(lines, "w1", "g")),
    "not in the corpus": lambda lines: deal(lines, "w1", "dz"),
    "than in the reference": lambda lines: deal(lines, "w1", "gd"),
    "when it asked again": lambda lines: again(lines, keys=["g", "d"]),
    "somebody else's slice": lambda lines: line(lines, "got").update(asked=3),
    "wrong bytes": lambda lines: line(lines, "read")["hashes"].reverse(),
    "before w1 had asked": lambda lines: line(lines, "ask").update(t=22.5),
    "released before w1": release_without_a_rank,
    "could still read": lambda lines: again(lines, "stale read"),
    "under 2 memberships": lambda lines: again(lines, members=["w0", "w1"]),
    "is with w2, against the operator": lambda lines: lines[1].update(began=35, t=36),
    "is without w2, against the operator": lambda lines: lines.pop(1),
    "Unreadable": lambda lines: again(lines, "error", error="Unreadable", message=""),
    "SliceExpired": lambda lines: again(lines, "error", error="SliceExpired", message=""),
    "Removed": lambda lines: again(lines, "error", error="Removed", message=""),
    "was released after epoch 3": lambda lines: [
        it.update(t=it["t"] + 15) for it in lines if it.get("epoch") == 2
    ],
    "534 sample bytes": lambda lines: lines[2].update(sample_bytes=534),
    "300000 in all": lambda lines: lines[2].update(total_bytes=300_000),
    "budget of 500": lambda lines: lines[0].update(disk=500),
    "read 1 of its 2": lambda lines: line(lines, "read")["hashes"].pop(),
    "w2 read 1 of its 2": lambda lines: expire(lines, "w2", 2, t=23),
    "w1 read 1 of its 2": expire_before_the_other_rank_asks,
    "read 3 of its 2": lambda lines: line(lines, "read")["hashes"].append("more"),
    "with no timeout set": lambda lines: again(lines, "error", **TIMEOUT),
    "after 0.500 of 1 s": lambda lines: line(lines, "error").update(t=20.5),
    "was not told why": lambda lines: line(lines, "error").update(message="still waiting for "),
    "without ever giving it": never_serve,
    "had not saved its slice": ask_again_in_vain,
    "counted as ready": lambda lines: lines.append(status(27, epoch=2, ready=["w1"])),
    "while the disk of w1 was empty": lambda lines: lines.append(status(27, epoch=3)),
    "then a master was at epoch 1": lambda lines: lines.append(status(30, epoch=1)),
    "then a master was at epoch None": lambda lines: lines.remove(first(lines, "record lost")),
    "and then a master was at epoch None": lambda lines: lines.append(status(30, epoch=None, leads=False)),
    "released, and then a master was at epoch None": lambda lines: lines.append(
        status(24.8, epoch=None, leads=False, reporting=[])
    ),
    "and then a master was at epoch 1": lambda lines: lines.append(status(25.5, epoch=1)),
    "obeyed term 1 after term 2": lambda lines: lines.append(status(30, epoch=2, term=1)),
    "went back from epoch 2 to 1": lambda lines: again(lines, "told", epoch=1),
    "took 1.10 passes": lambda lines: first(lines, "fill").update(replaced_masters=0),
    "sent again after a blackout": lambda lines: first(lines, "recovery").update(link_bytes=40_000),
    "status says 400": lambda lines: first(lines, "step").update(link_bytes=40_000),
    "though peers had its samples": lambda lines: lines[0].update(transport="peers"),
    "over half": lambda lines: lines[0].update(spare=2),
    "trained on twice": lambda lines: resume(lines, w1="ge"),
    "never be trained on": lambda lines: resume(lines, w1="g"),
    "an even part": lambda lines: resume(lines, "fba", "g"),
    "did not keep its own": lambda lines: resume(lines, "fa", "gb"),
    "another rest": lambda lines: (resume(lines), resume(lines, w1="ag")),
    "misread the rest": lambda lines: resume(lines)["hashes"].reverse(),
    "no trainer got any validation part": lambda lines: lines[0].update(validation="val"),
    "in two validation parts": lambda lines: validate(lines, w2="zv"),
    "in no validation part": lambda lines: validate(lines, w1="x"),
    "from 1 to 3 samples": lambda lines: validate(lines, w0="vwx", w1="y"),
    "another validation part": lambda lines: (validate(lines), validate(lines, w1="yx")),
    "misread its validation part": lambda lines: validate(lines).update(hashes=["hash of val/v"]),
    "could not validate": lambda lines: again(
        lines, "validation error", error="MembershipMismatch", message=""
    ),
    "734 sample bytes": lambda lines: (validate(lines), lines[2].update(sample_bytes=734)),
    "out of its place": lambda lines: read_early(lines, "w1", 0, 22.1, 22.2, key="g", hash="hash of g"),
    "wrong bytes early": lambda lines: read_early(lines, "w1", 0, 22.1, 22.2, hash="hash of g"),
    "waited half of the stream": wait_for_the_stream,
    "kept 0 over a power cut": lose_what_was_read,
    "other samples than the first time": lambda lines: line(lines, "read again").update(start=0),
    "read bad bytes": lambda lines: line(lines, "read again").update(samples=[["g", "hash of d"]]),
    "again took 40000": lambda lines: first(lines, "going back").update(link_bytes=40_000),
    "it stalled": lambda lines: again(lines, "failure", message="it stalled"),
    "no trainer got any epoch": list.clear,
}


def judge(lines):
    corpus = CORPUS | SPLIT if any("validation" in it for it in lines) else CORPUS
    return Checker(sorted(lines, key=lambda it: it["t"]), corpus, honest_record()).breaches()


def test_the_checker_passes_an_honest_record():
    assert judge(honest_record()) == []


def test_the_checker_passes_an_honest_validation_and_its_room():
    lines = honest_record()
    validate(lines)
    first(lines, "disk")["sample_bytes"] += 200
    assert judge(lines) == []


def test_the_checker_passes_an_honest_resume():
    lines = honest_record()
    resume(lines)
    assert judge(lines) == []


@pytest.mark.parametrize(("worker", "epoch", "t"), [("w1", 2, 31), ("w2", 4, 51)])
def test_a_slice_may_expire_once_its_worker_or_the_job_has_moved_on(worker, epoch, t):
    lines = honest_record()
    expire(lines, worker, epoch, t)
    assert judge(lines) == []


@pytest.mark.parametrize(
    ("added", "added_at", "is_excused"), [("w3", 70.5, True), ("w0", 70.5, False), ("w3", 69, False)]
)
def test_disks_may_grow_between_a_removal_and_an_addition_that_overlaps_it(added, added_at, is_excused):
    result = ["w0", "w3"]
    removal = {"kind": "members", "began": 70, "t": 71, "add": [], "remove": ["w1"], "result": result}
    addition = {**removal, "began": added_at - 0.1, "t": added_at, "add": [added], "remove": []}
    for_one_member = {"kind": "disk", "t": 70.2, "worker": "w0", "sample_bytes": 1400, "total_bytes": 9000}
    breaches = judge([*honest_record(), removal, addition, for_one_member])
    assert any("budget" in breach for breach in breaches) != is_excused


@pytest.mark.parametrize("breach", DOCTORED)
def test_the_checker_notices_a_doctored_record(breach):
    lines = honest_record()
    DOCTORED[breach](lines)
    assert any(breach in found for found in judge(lines)), judge(lines)


@pytest.mark.parametrize(
    ("keys", "steps", "breach"),
    [
        ("defg", [1, 1, 1, 2], None),
        ("degf", [1, 1, 1, 2], "at another step"),
        ("def", [1, 1, 1], "each later sample once"),
        ("cdefg", [0, 1, 1, 1, 2], "are not from 1"),
    ],
)
def test_the_checker_holds_a_resume_from_a_step_against_the_whole_epoch(keys, steps, breach):
    who = {"t": 1, "epoch": 0, "worker": "w0", "members": ["w0"]}
    lines = [
        {"kind": "job", "t": 0, "readers": 3},
        {"kind": "got", **who, "keys": list(CORPUS), "steps": [0, 0, 0, 1, 1, 1, 2]},
        {"kind": "resumed", **who, "keys": list(keys), "steps": steps, "saved": {"from_step": 1}},
    ]
    found = list(Checker(lines, CORPUS).check_steps())
    assert any(breach in it for it in found) if breach else found == []
