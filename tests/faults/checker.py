"""Judges the record of a run against the promises. Needs only Python, and knows no shuffle.

    python checker.py RECORD... [--corpus FOLDER_OR_LISTING] [--reference RECORD] [--skew-s 0.05]
    python checker.py --corpus FOLDER --list > LISTING

A record is JSON lines, each with a `kind` and a Unix time `t`. trainer.py writes `ask`, `got`, `read`,
`early read`, `read again`, `error`, `stale read`, `told`, `validated` and `validation error`.
Whoever operates the job may add these, and each enables more checks.
What has a `began` happened from then to `t`.

    job          members, scheme, spare, disk         the settings at the start; disk is bytes or null.
                                                      With `transport`, if that is peers, `readers`, and
                                                      `validation`, if a folder is held out
    members      began, add, remove, result           a change of membership
    evicted      worker                               the job evicted this worker
    status       began, epoch, term, members,         one answer of a running master, with the workers that
                 ready, reporting                     it calls ready, and those whose progress it shows
    disk         worker, sample_bytes, total_bytes    one measurement of a worker's folder
    fault        began, name, nodes                   what was done to whom
    record lost                                       the job record was destroyed
    empty        began, worker                        its disk was empty, and the master knew it to be down
    no senders   began                                none ran, and no disk had been tampered with
    kept         began, worker, samples               so many of its slice outlasted a power cut at `began`
    paced                                             the faults are over, and the link sets the readers' pace
    failure      message                              a node died by itself, or the job stalled

Trainers that resume the rest of an epoch write one line, once they have read all of it:

    resumed      worker, epoch, checkpoint, members, keys, hashes, and `saved`: the checkpoint and members of
                 the slices that it was taken in, and how many samples each member had `trained` on.
                 With readers it has `steps`, as `got` then does, and `saved` has only `from_step`

These give `link_bytes` on a link that lost nothing, counted outside the job:

    fill         replaced_masters                     from empty disks until all were ready
    step         epoch, status_bytes                  an epoch with no fault, and what `status` made of it
    recovery     name, wiped                          from when all were ready, over a fault, until they were
                                                      again; `wiped` counts the disks that it emptied
    going back   epoch                                likewise, over that epoch's `read again` lines
"""

import argparse
import hashlib
import json
import math
import os
import re
import statistics
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import chain, pairwise
from pathlib import Path

BOOKKEEPING_BYTES_A_SAMPLE = 128
BOOKKEEPING_BYTES = 256 * 1024
PASSES_FOR_ANY_EPOCH = 1.05
NEW_MASTER_FACTOR = 1.05
HEADER_FACTOR = 1.05
PASSES_BETWEEN_PEERS = 0.01
SLICES_FOR_A_WIPE_BETWEEN_PEERS = 2.5
# Greetings, heartbeats and orders.
CONTROL_BYTES = 32 * 1024


def read_lines(paths):
    """In order of time. A line that a crash tore was never acted on, and is passed over."""
    lines = []
    for path in paths:
        for text in Path(path).read_text(errors="replace").splitlines():
            try:
                lines.append(json.loads(text))
            except ValueError:
                continue
    return sorted(lines, key=lambda line: line["t"])


def list_corpus(path):
    """{key: [size, hash]} of a folder, or from a listing of one."""
    if not Path(path).is_dir():
        return json.loads(Path(path).read_text())
    files = (Path(folder, name) for folder, _, names in os.walk(path) for name in names)
    return {
        str(file.relative_to(path)): [file.stat().st_size, hashlib.sha256(file.read_bytes()).hexdigest()[:32]]
        for file in files
    }


@dataclass
class Release:
    epoch: int
    members: tuple
    seen_at: float
    """When a trainer first had it."""
    slices: dict = field(default_factory=dict)

    def __str__(self):
        return f"epoch {self.epoch} of {len(self.members)} members"


def _successive(statuses):
    """Pairs of answers of which the first had come before the second was asked for."""
    return [(before, after) for before, after in pairwise(statuses) if before["t"] <= after["began"]]


def _order(epoch):
    return -1 if epoch is None else epoch


def _hold_out(corpus, folder):
    """The listings of the training samples and of the validation split."""
    if not (corpus and folder):
        return corpus, {}
    split = {key: sample for key, sample in corpus.items() if key.startswith(f"{folder}/")}
    return {key: sample for key, sample in corpus.items() if key not in split}, split


def _judge_rest(left, slices, members):
    """Yields how `slices` fail to be a division of what workers had `left` among so many members."""
    untrained, dealt = (Counter(key for keys in it.values() for key in keys) for it in (left, slices))
    if repeated := dealt - untrained:
        yield f"{repeated.total()} samples would be trained on twice, such as {min(repeated)!r}"
    if len(slices) == members and (missed := untrained - dealt):
        yield f"{missed.total()} samples would never be trained on, such as {min(missed)!r}"
    even = untrained.total() / members
    for worker, keys in slices.items():
        if not math.floor(even) <= len(keys) <= math.ceil(even):
            yield f"{worker} has {len(keys)} samples where an even part is {even:.1f}"
        kept = left.get(worker, [])[: len(keys)]
        if keys[: len(kept)] != kept:
            yield f"{worker} did not keep its own samples"


class Checker:
    """Each `check_` method yields a line for each breach that it finds."""

    def __init__(self, lines, corpus=None, reference=None, skew_s=0.0):
        self.skew_s = skew_s
        self.lines = defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
        self.job = next(iter(self.lines["job"]), None)
        self.readers = self.job and self.job.get("readers")
        self.corpus, self.split = _hold_out(corpus, self.job and self.job.get("validation"))
        self.reference = None if reference is None else Checker(reference, self.corpus)
        if self.reference:
            self.reference.readers = self.readers
        self.validation_parts = defaultdict(dict)
        for line in self.lines["validated"]:
            self.validation_parts[tuple(line["members"])].setdefault(line["worker"], line["keys"])
        self.releases = {}
        for got in self.lines["got"]:
            identity = got["epoch"], tuple(got["members"])
            release = self.releases.setdefault(identity, Release(*identity, got["t"]))
            release.slices.setdefault(got["worker"], got["keys"])
        self.trainers = defaultdict(list)
        for line in lines:
            if "rank" in line:
                self.trainers[line["worker"], line["rank"]].append(line)
        self.first_asks, self.ranks = {}, {}
        for ask in self.lines["ask"]:
            self.first_asks.setdefault((ask["worker"], ask["rank"], ask["epoch"]), ask["t"])
            self.ranks[ask["worker"]] = ask["ranks"]

    def breaches(self):
        checks = [name for name in vars(Checker) if name.startswith("check_")]
        return [f"{name[6:]}: {line}" for name in checks for line in getattr(self, name)()]

    def check_liveness(self):
        """The job made progress, and no node died by itself."""
        if not self.releases:
            yield "no trainer got any epoch"
        yield from (line["message"] for line in self.lines["failure"])

    def check_slices(self):
        """Disjoint, balanced to one sample, together the whole corpus. For readers, see `check_steps`."""
        for got in self.lines["got"]:
            if got["epoch"] != got["asked"] or got["worker"] not in got["members"]:
                yield f"{got['worker']} asked for epoch {got['asked']} and got somebody else's slice"
        samples = (
            len(self.corpus) if self.corpus else max((g["samples"] for g in self.lines["got"]), default=0)
        )
        for release in self.releases.values():
            even = samples / len(release.members)
            for worker, keys in release.slices.items():
                if not (self.readers or math.floor(even) <= len(keys) <= math.ceil(even)):
                    yield f"{release}: {worker} has {len(keys)} samples where an even share is {even:.1f}"
            owners = Counter(key for keys in release.slices.values() for key in keys)
            if doubled := [key for key, count in owners.items() if count > 1]:
                yield f"{release}: {len(doubled)} samples were dealt twice, such as {doubled[0]!r}"
            if self.corpus and (foreign := owners.keys() - self.corpus.keys()):
                yield f"{release}: {min(foreign)!r} is not in the corpus"
            if len(release.slices) == len(release.members) and len(owners) != samples:
                yield f"{release}: {len(owners)} of {samples} samples were dealt"

    def check_steps(self):
        """With readers: a sample has one step in an epoch, on any members. Slices differ by one reader."""
        if not (self.readers and self.corpus):
            return
        steps, step_of, portions = math.ceil(len(self.corpus) / self.readers), {}, defaultdict(dict)
        for line in self.lines["got"] + self.lines["resumed"]:
            first = line["saved"]["from_step"] if "saved" in line else 0
            listed = dict(zip(line["keys"], line["steps"], strict=True))
            portions[line["epoch"], first, tuple(line["members"])][line["worker"]] = line["keys"]
            what, even = f"epoch {line['epoch']}: {line['worker']}", self.readers / len(line["members"])
            if any(step_of.setdefault((line["epoch"], key), step) != step for key, step in listed.items()):
                yield f"{what} has a sample at another step than it had under other members"
            if line["steps"] != sorted(line["steps"]) or not set(line["steps"]) <= set(range(first, steps)):
                yield f"{what} has steps that are out of order, or are not from {first} to {steps}"
            if max(Counter(line["steps"]).values(), default=0) > math.ceil(even):
                yield f"{what} has over {math.ceil(even)} samples in a step"
            if len(listed) <= math.floor(even) * (steps - first) - self.readers:
                yield f"{what} has only {len(listed)} samples"
        for (epoch, first, members), slices in portions.items():
            left = [key for key in self.corpus if step_of.get((epoch, key), first) >= first]
            if len(slices) == len(members) and sorted(chain(*slices.values())) != sorted(left):
                yield f"epoch {epoch} from step {first} does not have each later sample once"

    def check_history(self):
        """Epoch and membership alone fix a slice and its order."""
        for got in self.lines["got"]:
            release = self.releases[got["epoch"], tuple(got["members"])]
            if got["keys"] != release.slices[got["worker"]]:
                yield f"{release}: {got['worker']} got another slice when it asked again"
        if self.reference is None:
            return
        yield from (f"in the reference, {line}" for line in self.reference.check_slices())
        for identity, release in self.releases.items():
            other = self.reference.releases.get(identity)
            for worker, keys in release.slices.items():
                if other is None or other.slices.get(worker) != keys:
                    yield f"{release}: {worker} has another slice than in the reference"

    def check_bytes(self):
        """A slice is read to its end. With no corpus at hand, a key must always bring the same bytes."""
        hashes = {key: digest for key, (_, digest) in (self.corpus or {}).items()}
        for checker in filter(None, [self.reference, self]):
            for read in checker.lines["read"]:
                release = checker.releases[read["epoch"], tuple(read["members"])]
                keys, count = release.slices[read["worker"]], len(read["hashes"])
                expired = read.get("stopped_by") == "SliceExpired" and checker._may_have_expired(read)
                if count > len(keys) or (count < len(keys) and not expired):
                    yield f"{release}: {read['worker']} read {count} of its {len(keys)} samples"
                for key, digest in zip(keys, read["hashes"], strict=False):
                    if hashes.setdefault(key, digest) != digest:
                        yield f"{release}: {read['worker']} read wrong bytes for {key!r}"

    def check_resumes(self):
        """The rest of an epoch is what was left untrained, evenly divided. Survivors keep what they can."""
        slices = {(it.epoch, None, it.members): it.slices for it in self.releases.values()}
        saved_by_rest = {}
        for line in self.lines["resumed"]:
            rest, worker, keys = (
                (line["epoch"], line["checkpoint"], tuple(line["members"])),
                line["worker"],
                line["keys"],
            )
            saved_by_rest[rest] = line["saved"]
            if slices.setdefault(rest, {}).setdefault(worker, keys) != keys:
                yield f"{worker} got another rest of epoch {line['epoch']} when it asked again"
            if self.corpus and line["hashes"] != [self.corpus.get(key, [0, None])[1] for key in keys]:
                yield f"{worker} misread the rest of epoch {line['epoch']}"
        for (epoch, checkpoint, members), saved in [] if self.readers else saved_by_rest.items():
            before = slices[epoch, saved["checkpoint"], tuple(saved["members"])]
            left = {worker: keys[saved["trained"][worker] :] for worker, keys in before.items()}
            breaches = _judge_rest(left, slices[epoch, checkpoint, members], len(members))
            yield from (f"the rest of epoch {epoch} after {checkpoint}: {line}" for line in breaches)

    def check_validation(self):
        """The membership alone divides the split, evenly. A part is there until the job has moved on."""
        if self.split and not self.validation_parts:
            yield "no trainer got any validation part"
        for line in self.lines["validated"]:
            worker, keys = line["worker"], line["keys"]
            if keys != self.validation_parts[tuple(line["members"])][worker]:
                yield f"{worker} got another validation part in epoch {line['epoch']} than before"
            if self.split and line["hashes"] != [self.split.get(key, [0, None])[1] for key in keys]:
                yield f"{worker} misread its validation part in epoch {line['epoch']}"
        for members, parts in self.validation_parts.items():
            counts, lengths = (
                Counter(key for keys in parts.values() for key in keys),
                {*map(len, parts.values())},
            )
            if doubled := [key for key, count in counts.items() if count > 1]:
                yield f"{doubled[0]!r} is in two validation parts of {len(members)} members"
            if len(parts) == len(members) and (missed := self.split.keys() - counts.keys()):
                yield f"{min(missed)!r} is in no validation part of {len(members)} members"
            if max(lengths) - min(lengths) > 1:
                yield f"validation parts have from {min(lengths)} to {max(lengths)} samples"
        for line in self.lines["validation error"]:
            if line["error"] != "MembershipMismatch" or not self._may_have_expired(line):
                yield f"{line['worker']} could not validate: {line['error']}: {line['message']}"

    def check_going_back(self):
        """Discarded samples are right when read again. They cost their bytes, and as many that make way."""
        read_bytes = Counter()
        for line in self.lines["read again"]:
            release, worker = self.releases[line["epoch"], tuple(line["members"])], line["worker"]
            if [key for key, _ in line["samples"]] != release.slices.get(worker, [])[line["start"] :]:
                yield f"{release}: {worker} went back, and read other samples than the first time"
            for key, digest in line["samples"] if self.corpus else []:
                size, true_digest = self.corpus.get(key, (0, None))
                read_bytes[release.epoch] += size
                if digest != true_digest:
                    yield f"{release}: {worker} went back, and read bad bytes for {key!r}"
        for line in self.lines["going back"] if self.corpus else []:
            sent, read = line["link_bytes"], read_bytes[line["epoch"]]
            if sent > 2 * read * HEADER_FACTOR + CONTROL_BYTES:
                yield f"reading {read} bytes of epoch {line['epoch']} again took {sent}"

    def check_barrier(self):
        """Nobody is released before every rank of every member has asked."""
        for release in self.releases.values():
            for worker in release.members:
                if self._all_ranks_asked_at(worker, release.epoch) > release.seen_at + self.skew_s:
                    yield f"{release} was released before {worker} had asked"
        for line in self.lines["stale read"]:
            yield f"{line['worker']} could still read epoch {line['epoch']} after it got the next"

    def check_membership(self):
        """Trainers released together share one membership, and it is the one that the operator made."""
        for epoch, count in Counter(epoch for epoch, _ in self.releases).items():
            if count > 1:
                yield f"epoch {epoch} was released under {count} memberships, and nobody asked for a redo"
        if not self.job:
            return
        names = {*self.job["members"], *(name for line in self.lines["members"] for name in line["add"])}
        for release in self.releases.values():
            asked_at = max(self._all_ranks_asked_at(worker, release.epoch) for worker in release.members)
            for name in sorted(names.union(release.members)):
                is_member = name in release.members
                if is_member not in self._may_be_member(
                    name, min(asked_at, release.seen_at), release.seen_at
                ):
                    yield f"{release} is {'with' if is_member else 'without'} {name}, against the operator"

    def check_errors(self):
        """Faults may cost time, and nothing else."""
        for line in self.lines["error"]:
            worker, epoch = line["worker"], line["epoch"]
            could_be_out = not self.job or False in self._may_be_member(
                worker, self.first_asks[worker, line["rank"], epoch], line["t"]
            )
            is_allowed = {"Removed": could_be_out, "SliceExpired": self._may_have_expired(line)}
            if line["error"] != "Timeout" and not is_allowed.get(line["error"]):
                yield f"{worker} in epoch {epoch}: {line['error']}: {line['message']}"

    def check_timeouts(self):
        """A timeout ends only an ask that set one, no sooner than that, and says why. The ask stands."""
        for (worker, _), lines in self.trainers.items():
            served = {line["epoch"] for line in lines if line["kind"] == "got"}
            for ask, line in pairwise([{"kind": None}, *lines]):
                if line.get("error") != "Timeout":
                    continue
                what = f"{worker} timed out in epoch {line['epoch']}"
                if ask["kind"] != "ask" or ask["timeout_s"] is None:
                    yield f"{what}, with no timeout set: {line['message']}"
                elif line["t"] - ask["t"] < ask["timeout_s"] - self.skew_s:
                    yield f"{what} after {line['t'] - ask['t']:.3f} of {ask['timeout_s']} s"
                elif not re.search(r"waiting for \S", line["message"]):
                    yield f"{what}, and was not told why: {line['message']}"
                elif line["epoch"] not in served and self._was_skipped(worker, line["epoch"], ask["t"]):
                    yield f"{what}, and the job went on without ever giving it that epoch"

    def check_durability(self):
        """A release means that every member holds its slice, durably. So nothing more need be sent."""
        for outage in self.lines["no senders"]:
            released = {status["epoch"] for status in self.lines["status"] if status["t"] < outage["began"]}
            for line in self.lines["error"]:
                if line["epoch"] in released and outage["began"] < line["t"] < outage["t"]:
                    yield f"epoch {line['epoch']} was released, but {line['worker']} had not saved its slice"

    def check_early_start(self):
        """A read gets its own sample, durable, and does not wait while the others read half of theirs."""
        reads = self.lines["early read"]
        for read in reads:
            worker, position = read["worker"], read["position"]
            release = self.releases.get((read["epoch"], tuple(read["members"])))
            if release and (keys := release.slices.get(worker)) and keys[position] != read["key"]:
                yield f"{release}: {worker} read {read['key']!r} early, out of its place"
            if self.corpus and self.corpus.get(read["key"], [0, None])[1] != read["hash"]:
                yield f"{worker} read wrong bytes early for {read['key']!r}"
        for paced in self.lines["paced"]:
            # The next epoch is whole at its release, so there only the threads' turns decide who reads first.
            streamed = min(read["epoch"] for read in reads)
            later = [read for read in reads if read["t"] > paced["t"] and read["epoch"] == streamed]
            for read in later:
                meanwhile = Counter(it["worker"] for it in later if read["began"] < it["began"] < read["t"])
                if meanwhile and statistics.median(meanwhile.values()) > read["of"] / 2:
                    yield f"{read['worker']} waited half of the stream for position {read['position']}"
        for kept in self.lines["kept"]:
            own = [read for read in reads if read["worker"] == kept["worker"] and read["t"] < kept["began"]]
            if (count := len({read["position"] for read in own})) > kept["samples"]:
                yield f"{kept['worker']} read {count} samples, and kept {kept['samples']} over a power cut"

    def check_map(self):
        """Nothing counts as held by a disk that is gone."""
        for empty in self.lines["empty"]:
            worker = empty["worker"]
            seen = [
                it for it in self.lines["status"] if empty["began"] < it["began"] and it["t"] < empty["t"]
            ]
            seen = [status for status in seen if worker in status["members"]]
            if any(worker in status["ready"] for status in seen):
                yield f"{worker} counted as ready while its disk was empty"
            if len({status["epoch"] for status in seen}) > 1:
                yield f"epoch {seen[-1]['epoch']} was released while the disk of {worker} was empty"

    def check_master(self):
        """A replacement resumes the same epoch. Only with its record lost may it need workers for that."""
        for before, after in pairwise(self.releases.values()):
            if after.epoch < before.epoch:
                yield f"{after} was released after {before}"
        for before, after in _successive(self.lines["status"]):
            was_lost = any(before["began"] < line["t"] < after["t"] for line in self.lines["record lost"])
            if _order(after["epoch"]) < _order(before["epoch"]) and not was_lost:
                yield f"epoch {before['epoch']} was released, and then a master was at epoch {after['epoch']}"

    def check_terms(self):
        """Nodes refuse older terms, so a master that was replaced takes nobody back to its own time."""
        obeyed = [status for status in self.lines["status"] if {*status["members"]} <= {*status["reporting"]}]
        for before, after in _successive(obeyed):
            if after["term"] < before["term"]:
                yield f"the workers obeyed term {after['term']} after term {before['term']}"
        for told in self.lines["told"]:
            lines = self.trainers[told["worker"], told["rank"]]
            got = [line["epoch"] for line in lines if line["kind"] == "got" and line["t"] < told["t"]]
            if got and told["epoch"] is not None and told["epoch"] < got[-1]:
                yield f"{told['worker']} went back from epoch {got[-1]} to {told['epoch']}"

    def check_link(self):
        """The bytes counted outside the job stay within the limits, and agree with `status`."""
        if not (self.job and self.corpus):
            return
        corpus_bytes = sum(size for size, _ in self.corpus.values())
        for fill in self.lines["fill"]:
            passes = fill["link_bytes"] / corpus_bytes
            if passes > PASSES_FOR_ANY_EPOCH * NEW_MASTER_FACTOR ** fill["replaced_masters"]:
                yield f"the first epoch took {passes:.2f} passes"
        # The most that an empty disk can be owed: the slice being read, the next one, and the spare.
        has_peers = self.job.get("transport") == "peers"
        refill_slices = (
            SLICES_FOR_A_WIPE_BETWEEN_PEERS if has_peers else (2 + self.job["spare"]) * HEADER_FACTOR
        )
        refill_bytes = refill_slices * corpus_bytes / self._slices_in_corpus(len(self.job["members"]))
        for recovery in self.lines["recovery"]:
            if (sent := recovery["link_bytes"]) > recovery["wiped"] * refill_bytes + CONTROL_BYTES:
                yield f"{sent} bytes were sent again after {recovery['name']}, though all were acknowledged"
        for step in self.lines["step"]:
            epoch, sent, reported = step["epoch"], step["link_bytes"], step["status_bytes"]
            if max(sent, reported) > min(sent, reported) * HEADER_FACTOR + CONTROL_BYTES:
                yield f"epoch {epoch} took {sent} bytes, and status says {reported}"
            if has_peers and sent > PASSES_BETWEEN_PEERS * corpus_bytes:
                yield f"epoch {epoch} took {sent} bytes, though peers had its samples"
            moved = self._moved_bytes(epoch)
            if self.job["scheme"] in ("ring", "grid") and self.job["spare"] >= 2 and sent > moved / 2:
                yield f"epoch {epoch} took {sent} bytes, over half of the {moved} that changed owner"

    def check_budget(self):
        """No worker's files outgrow its disk budget."""
        if not (self.job and self.corpus and self.releases):
            return
        smallest = max(min(size for size, _ in (self.corpus | self.split).values()), 1)
        sizes = sorted((size for size, _ in self.corpus.values()), reverse=True)
        # Allow for the fewest members, since a worker may fetch for a membership that no trainer ever sees.
        fewest = self._slices_in_corpus(self._fewest_members())
        holes = -len(sizes) % (self.readers or 1)
        corpus_bytes = sum(sizes)
        largest_budget = (
            sum(sizes[: math.ceil((len(sizes) + holes) / fewest)]) + self.job["spare"] * corpus_bytes / fewest
        )
        # While the members change, a worker keeps its validation part under both memberships.
        held_out = sorted((size for size, _ in self.split.values()), reverse=True)
        largest_budget += sum(held_out[: 2 * math.ceil(len(held_out) / self._fewest_members())])
        most_samples, over = len(sizes) + len(held_out), set()
        for usage in self.lines["disk"]:
            worker = usage["worker"]
            budget = (
                self.job["disk"] or self._steady_budget(worker, usage["t"], corpus_bytes) or largest_budget
            )
            bookkeeping = BOOKKEEPING_BYTES + BOOKKEEPING_BYTES_A_SAMPLE * min(
                most_samples, budget / smallest
            )
            too_much = usage["sample_bytes"] > budget or usage["total_bytes"] > budget + bookkeeping
            if too_much and worker not in over:
                over.add(worker)
                used = f"{usage['sample_bytes']} sample bytes and {usage['total_bytes']} in all"
                yield f"{worker} had {used} at {usage['t']:.3f}, with a budget of {budget:.0f}"

    def _slices_in_corpus(self, members):
        """By the largest slice, since readers are dealt whole."""
        return self.readers / math.ceil(self.readers / members) if self.readers else members

    def _moved_bytes(self, epoch):
        before, after = (
            {(worker, key) for worker, keys in release.slices.items() for key in keys}
            for wanted in (epoch - 1, epoch)
            for release in self.releases.values()
            if release.epoch == wanted
        )
        return sum(self.corpus.get(key, [0])[0] for _, key in after - before)

    def _may_have_expired(self, line):
        """Whether a trainer's slice could rightly be gone by the time that it wrote this line."""
        worker, epoch = line["worker"], line["epoch"]
        # A rank's dead predecessor may have asked for the next epoch. Once all have, the slice is given up.
        if self._all_ranks_asked_at(worker, epoch + 1) < line["t"]:
            return True
        return any(
            all(self._all_ranks_asked_at(member, later) < line["t"] + self.skew_s for member in members)
            for later, members in self.releases
            if later > epoch and worker not in members
        )

    def _was_skipped(self, worker, epoch, asked_at):
        later = next((release for release in self.releases.values() if release.epoch > epoch), None)
        was_in = any(it == epoch and worker in members for it, members in self.releases)
        if not (later and was_in):
            return False
        return not self.job or False not in self._may_be_member(worker, asked_at, later.seen_at)

    def _all_ranks_asked_at(self, worker, epoch):
        ranks = range(self.ranks.get(worker, 1))
        return max(self.first_asks.get((worker, rank, epoch), math.inf) for rank in ranks)

    def _may_be_member(self, name, start, end):
        """Which of True and False could hold at some time from `start` to `end`."""
        changes = [(line["began"], line["t"], True) for line in self.lines["members"] if name in line["add"]]
        changes += [(c["began"], c["t"], False) for c in self.lines["members"] if name in c["remove"]]
        changes += [(line["t"], line["t"], False) for line in self.lines["evicted"] if line["worker"] == name]
        states = {name in self.job["members"]}
        for began, ended, is_member in sorted(changes, key=lambda change: change[1]):
            if ended < start - self.skew_s:
                states = {is_member}
            elif began <= end + self.skew_s:
                states.add(is_member)
        return states

    def _fewest_members(self):
        counts = [len(line["members"]) for line in self.lines["status"]]
        counts += [len(self._members_left_by(line)) for line in self.lines["members"] if line["remove"]]
        return min(counts + [len(members) for _, members in self.releases])

    def _members_left_by(self, removal):
        """A command prints the membership as it ends, by when another may have added to it."""
        meanwhile = [
            c for c in self.lines["members"] if c["began"] <= removal["t"] and removal["began"] <= c["t"]
        ]
        added = {name for change in meanwhile for name in change["add"]}
        newcomers = {
            name for name in added if False in self._may_be_member(name, removal["began"], removal["t"])
        }
        return set(removal["result"]) - newcomers

    def _steady_budget(self, worker, t, corpus_bytes):
        """The exact budget, if the membership is steady and the disk is the worker's own.

        A worker learns of a release before its trainers do, and shrinks after, so `t` is placed only to
        within a release on either side.
        """
        releases = list(self.releases.values())
        now = sum(release.seen_at <= t for release in releases) - 1
        around = releases[max(now - 1, 0) : now + 3]
        if len(around) < 4 or len({release.members for release in around}) > 1:
            return None
        if any(worker not in release.slices for release in around):
            return None
        disturbances = self.lines["members"] + [
            line for line in self.lines["fault"] if worker in line["nodes"]
        ]
        disturbances += [{"began": line["t"], **line} for line in self.lines["evicted"]]
        if any(line["began"] <= t and line["t"] >= around[0].seen_at for line in disturbances):
            return None
        fullest = max(sum(self.corpus.get(key, [0])[0] for key in r.slices[worker]) for r in around)
        part = self.validation_parts.get(around[0].members, {}).get(worker, self.split)
        part_bytes = sum(self.split.get(key, [0])[0] for key in part)
        return (
            fullest
            + part_bytes
            + self.job["spare"] * corpus_bytes / self._slices_in_corpus(len(around[0].members))
        )

    def summary(self):
        whole = sum(len(release.slices) == len(release.members) for release in self.releases.values())
        return (
            f"{len(self.releases)} epochs ({whole} seen whole) under "
            f"{len({members for _, members in self.releases})} memberships, "
            f"{sum(len(read['hashes']) for read in self.lines['read'])} samples read, "
            f"{len(self.lines['fault'])} faults, {len(self.lines['disk'])} looks at disks"
        )


def report(checker):
    """Prints the verdict, and returns an exit code."""
    breaches = checker.breaches()
    print(*breaches[:40], f"{checker.summary()}: {len(breaches)} breaches", sep="\n")
    return 1 if breaches else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("records", nargs="*")
    parser.add_argument("--corpus", help="its folder, or a listing made with --list")
    parser.add_argument("--list", action="store_true", help="print the corpus's listing")
    parser.add_argument("--reference", help="the record of the same epochs with no faults; see reference.py")
    parser.add_argument("--skew-s", type=float, default=0.0, help="how far the machines' clocks may differ")
    args = parser.parse_args()
    corpus = args.corpus and list_corpus(args.corpus)
    if args.list:
        return json.dump(corpus, sys.stdout)
    reference = args.reference and read_lines([args.reference])
    return report(Checker(read_lines(args.records), corpus, reference, args.skew_s))


if __name__ == "__main__":
    sys.exit(main())
