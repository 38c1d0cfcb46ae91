"""Judges a record against PROMISES.md. It knows no shuffle, and imports nothing of the product. `python
checker.py RECORD` judges one again.
"""

import collections
import functools
import itertools
import json
import math
import operator
import sys

from draws import Draws
from launch_draws import LaunchDraws
from mixes import MixedDraws

RULES = {
    "right_bytes": "B1 B2",
    "partition": "B1 D2",
    "one_slice": "B1 D3",
    "as_asked": "D4",
    "barrier": "D8",
    "slice_stays": "D10",
    "take_back": "D11",
    "slice_expires": "D12",
    "never_back": "D12 D33",
    "known_errors": "D14",
    "keeps_timeout": "D15",
    "rest_once": "D20",
    "validation_parts": "D21 D72",
    "one_history": "B1 D23",
    "release_is_kept": "B4 D24",
    "change_is_kept": "D26 D206",
    "fair_eviction": "D27 D33",
    "goes_on_alone": "D28",
    "left_out_goes": "D230",
    "broken_leaves": "D231",
    "progress": "D30",
    "no_crash": "D35",
    "disk_budget": "D39 D40",
    "half_the_bytes": "B5 D50",
    "outlives": "D31 D46 D47 D51 D198",
    "needs_nobody": "B3 D9 D13 D38",
    "advice_works": "D29 D91",
    "stands_still": "D34 D194 D195 D207",
    "same_steps": "G2 G3",
    "by_weight": "G8 G9",
    "by_mix": "P10 P14",
    "corpus_is_kept": "G10 G11 G21",
    "erased": "G12",
    "trained_once": "D20 D66 D68",
    "all_epochs": "D68 D99",
    "launch_goes_on": "D74 D76 D235",
    "launch_ends": "D74 D79",
    "right_place": "D232 D233",
    "nothing_left": "D75",
    "same_batches": "G14 P2",
    "streamed_once": "P1 P2 P3",
    "second_job": "G15",
}
LEFT_OUT_AFTER_S = 3
LEAVE_AFTER_S, LEAVES_WITHIN_S = 50, 85
OVERRUN_S = 1.5 + 3  # What is documented, and what a busy machine may add.
# Other rules judge `Removed` and `SliceExpired`.
ERRORS = {
    "ask": {"Unreachable", "Removed"},
    "read": {"SliceExpired"},
    "reopen": {"Unreachable"},
    "old_read": {"SliceExpired"},
    "validation": {"Timeout", "Unreachable", "Removed", "MembershipMismatch"},
}
ENDS_RANKS = {"SIGKILL", "SIGTERM", "kill ranks", "power cut", "cut off", "frozen"}


def portion(event):
    return event["epoch"], event["checkpoint"]


def release(event):
    return event["epoch"], event["checkpoint"], tuple(event["members"]), *event.get("edition", ())


class Record:
    """Each `check_` method yields (rule, time, text) for every breach."""

    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self.of[event["kind"]].append(event)
        self.job, self.end = self.of["job"][0], max(event["t"] for event in events)
        self.corpus, self.settings = self.job["corpus"], self.job["settings"]

    def round_at(self, t):
        return [it for it in [{"t": 0, "name": "start"}, *self.of["round"]] if it["t"] <= t][-1]

    def breaches(self):
        found = [
            breach for name in dir(self) if name.startswith("check_") for breach in getattr(self, name)()
        ]
        return [
            {
                "rule": rule,
                "promises": RULES[rule],
                "t": t,
                "round": self.round_at(t)["name"],
                "text": text,
            }
            for rule, t, text in sorted(found, key=lambda b: b[1])
        ]


class Checker(Record):
    """Judges a job whose nodes the check starts itself."""

    def __init__(self, events):
        super().__init__(events)
        self.leases = {}
        self.seen = {}
        self.asks = collections.defaultdict(list)
        self.slices = collections.defaultdict(dict)
        self.lengths, self.first_ask = collections.defaultdict(dict), {}
        for got in self.of["got"]:
            self.leases.setdefault(got["lease"], got)
            self.seen.setdefault(release(got), got["t"])
            self.lengths[release(got)].setdefault(got["worker"], got["length"])
        for ask in self.of["ask"]:
            self.asks[ask["worker"]].append(ask)
            self.first_ask.setdefault((portion(ask), ask["worker"], ask["rank"]), ask["t"])
        for read in self.of["read"]:
            for position, key, _ in read["seen"]:
                self.slices[release(self.leases[read["lease"]]), read["worker"]].setdefault(position, key)

    def release_of(self, event):
        return release(self.leases[event["lease"]])

    def check_reads(self):
        for read in self.of["read"] + self.of["validation"]:
            for position, key, digest in read["seen"]:
                if self.corpus.get(key, [None])[0] != digest or key.startswith("val") != (
                    read["kind"] == "validation"
                ):
                    yield (
                        "right_bytes",
                        read["t"],
                        f"{read['worker']} read wrong bytes, or a sample of the wrong split, as {key}",
                    )
                if (
                    read["kind"] == "read"
                    and self.slices[name := release(self.leases[read["lease"]]), read["worker"]][position]
                    != key
                ):
                    yield (
                        "one_slice",
                        read["t"],
                        f"{read['worker']} had two samples at position {position} of {name}",
                    )
        for ref in self.of["reference"]:
            seen, length = self.slices[release(ref), ref["name"]], self.lengths[release(ref)][ref["name"]]
            if length != len(ref["keys"]) or any(
                ref["keys"][position] != key for position, key in seen.items()
            ):
                yield (
                    "one_slice",
                    self.seen[release(ref)],
                    f"{ref['name']}'s slice of {release(ref)} is not the one that `reshuffle slice` prints",
                )
        for got in self.of["got"]:
            if (
                portion(got) != portion(got["asked"])
                or got["asked"]["members"] not in (None, got["members"])
                or got["worker"] not in got["members"]
            ):
                yield (
                    "as_asked",
                    got["t"],
                    f"{got['worker']} asked for {got['asked']}, and got {release(got)}",
                )
            if release(got) != self.release_of(got):
                yield "one_slice", got["t"], f"{release(got)} has the lease of {self.release_of(got)}"
            if got["length"] != self.lengths[release(got)][got["worker"]]:
                yield "one_slice", got["t"], f"{got['worker']}'s slice of {release(got)} has had two lengths"

    def left(self, epoch, checkpoint):
        """The keys that are still to be trained on, and the checkpoint's event."""
        if checkpoint is None:
            return {key for key in self.corpus if not key.startswith("val")}, None
        saved = next(saved for saved in self.of["checkpoint"] if portion(saved) == (epoch, checkpoint))
        before = epoch, saved["after"], tuple(saved["members"])
        return self.left(epoch, saved["after"])[0] - {
            self.slices[before, name][i] for name, count in saved["trained"].items() for i in range(count)
        }, saved

    @staticmethod
    def division(whole, members, lengths, keys):
        """What is wrong with dividing `whole` so, as far as the parts were seen."""
        if len(set(keys)) < len(keys) or not set(keys) <= whole:
            yield "a sample came twice, or should not have come"
        if any(
            length not in (len(whole) // len(members), -(-len(whole) // len(members))) for length in lengths
        ):
            yield f"{len(whole)} samples were divided as {lengths}"
        elif len(lengths) == len(members) and sum(lengths) != len(whole):
            yield f"the parts have {sum(lengths)} samples of {len(whole)}"

    def check_divisions(self):
        for name, t in self.seen.items():
            (whole, saved) = self.left(*name[:2])
            keys = [key for worker in name[2] for key in self.slices[name, worker].values()]
            for text in self.division(whole, name[2], list(self.lengths[name].values()), keys):
                yield "rest_once" if saved else "partition", t, f"in {name} {text}"
            for worker, count in saved["trained"].items() if saved else ():
                before = self.slices[(name[0], saved["after"], tuple(saved["members"])), worker]
                if any(
                    before.get(count + position, key) != key
                    for position, key in self.slices[name, worker].items()
                ):
                    yield "rest_once", t, f"in {name} {worker} did not keep its own samples, in order"

    def check_validation(self):
        parts = collections.defaultdict(dict)
        # One that is no member rightly has an empty part.
        for read in [
            read for read in self.of["validation"] if read["seen"] or read["worker"] in read["members"]
        ]:
            members, keys = tuple(read["members"]), [key for _, key, _ in read["seen"]]
            if parts[members].setdefault(read["worker"], keys) != keys:
                yield "validation_parts", read["t"], f"{read['worker']} had two parts under {members}"
            for text in self.division(
                {key for key in self.corpus if key.startswith("val")},
                members,
                [*map(len, parts[members].values())],
                functools.reduce(operator.iadd, parts[members].values(), []),
            ):
                yield "validation_parts", read["t"], f"under {members} {text}"

    def changes_of(self, worker, start, end):
        """The last change that was confirmed before `start`, and the verbs that may hold until `end`."""
        changes = [
            change for change in self.of["members"] if worker in change["names"] and change["began"] < end
        ]
        sure = [change for change in changes if change["code"] == 0 and change["t"] < start]
        last = (
            sure[-1]
            if sure
            else {
                "verb": "add" if worker in self.job["members"] else "remove",
                "began": 0,
                "t": 0,
                "text": "",
            }
        )
        return last, {last["verb"]} | {change["verb"] for change in changes if change["t"] > last["began"]}

    def standing(self, worker, start, end):
        """Between these times: whether the worker can have been a member, whether it can have been none, and
        the last change that was confirmed before.
        """
        last, verbs = self.changes_of(worker, start, end)
        for fault in self.of["fault"]:
            healed = min([heal["t"] for heal in self.of["heal"] if heal["t"] > fault["t"]], default=end)
            # After a cut TCP may back off for as long again.
            backed_off = healed + (healed - fault["t"])
            silent_until = min(end, backed_off + 3)
            if worker not in fault["silences"] or silent_until <= last["began"]:
                continue
            due_at = max(fault["t"] + LEFT_OUT_AFTER_S - 1, last["began"])
            if silent_until - fault["t"] > self.job["evict_after"] - 1.5 or self.was_left_out(
                worker, due_at, min(end, backed_off + 1)
            ):
                verbs.add("remove")
        return "add" in verbs, "remove" in verbs, last

    def was_left_out(self, worker, start, end):
        """Whether at some time between these, the latest asks of all the other members named just those."""
        latest = {}
        asks = [ask for ask in self.of["ask"] if ask["t"] < end] if start < end else []
        for ask, following in itertools.zip_longest(asks, asks[1:]):
            latest[ask["worker"]] = frozenset(ask["members"] or ())
            if following and following["t"] <= start:
                continue
            t = max(ask["t"], start)
            for group in set(latest.values()):
                is_agreed = group and all(latest.get(name) == group for name in group)
                outside = self.job["ranks"].keys() - group
                if is_agreed and worker in outside and all(self.may_be_away(name, t) for name in outside):
                    return True
        return False

    def may_be_away(self, worker, t):
        """Whether the worker may be no member by then, or has been silenced since it was last added."""
        last, verbs = self.changes_of(worker, t, t)
        faults = [fault for fault in self.of["fault"] if last["began"] < fault["t"] < t]
        return "remove" in verbs or any(worker in fault["silences"] for fault in faults)

    def check_releases(self):
        reported = set()
        for name, t in self.seen.items():
            asked = [
                self.first_ask.get((name[:2], worker, rank), t + 1)
                for worker in name[2]
                for rank in range(self.job["ranks"][worker])
            ]
            if max(asked) > t:
                yield "barrier", t, f"{name} was released before every rank had asked for it"
                continue
            for worker in self.job["ranks"]:
                may_be_in, may_be_out, last = self.standing(worker, max(asked), t)
                if (
                    not (may_be_in if worker in name[2] else may_be_out)
                    and (worker, last["t"]) not in reported
                ):
                    reported.add((worker, last["t"]))
                    is_change = last["verb"] == "remove" or not any(
                        worker in other[2] for other, at in self.seen.items() if last["t"] < at < t
                    )
                    said = (
                        f"`members {last['verb']} {worker}` had exited 0 {max(asked) - last['t']:.1f} s "
                        f"before all had asked ({last['text'] or 'no warning'})"
                    )
                    yield (
                        ("change_is_kept", t, f"{name} was released, though {said}")
                        if is_change
                        else (
                            "fair_eviction",
                            t,
                            f"{name} lacks {worker}, which was a member, "
                            "and has been neither removed nor silent",
                        )
                    )

    def never_left(self, worker, wanted, t0, t1):
        """An epoch is rightly released anew if trainers redo it, or have all turned away and come back."""
        asks = [ask for ask in self.asks[worker] if ask["t"] < t1]
        times = [ask["t"] for ask in asks if portion(ask) == wanted] or [t1]
        return all(
            portion(ask) == wanted and not ask["members"] for ask in asks if times[0] <= ask["t"] <= times[-1]
        ) and all(worker in other[2] for other, at in self.seen.items() if t0 < at < t1)

    def check_history(self):
        by_portion = collections.defaultdict(list)
        for name, t in self.seen.items():
            by_portion[name[:2]].append((name[2], t))
        for wanted, seen in by_portion.items():
            for (first, t0), (second, t1) in itertools.combinations(seen, 2):
                both = set(first) & set(second)
                stayed = not both or any(self.never_left(worker, wanted, t0, t1) for worker in both)
                if first != second and stayed:
                    yield "one_history", t1, f"epoch {wanted[0]} was released to {first} and also to {second}"
        serials = {}
        for status in self.of["status"]:
            for serial, *what in status["releases"]:
                known = serials.setdefault(serial, [what])
                if what not in known:
                    known.append(what)
                    yield (
                        "one_history" if what[0] == known[0][0] else "release_is_kept",
                        status["t"],
                        f"release {serial} was [epoch, workers] {known[0]}, "
                        f"and {status['master']} now says {what}",
                    )
        for realign in self.of["realign"]:
            # A status answers for what trainers had got when it was asked for, and for nothing later.
            last = [got for got in self.leases.values() if got["t"] < realign["asked_at"]][-6:]
            if last and not any(
                got["epoch"] in [realign["epoch"], *realign["epochs"]]
                for got in last
                if got["t"] >= max(self.seen[release(got)] for got in last)
            ):
                yield (
                    "release_is_kept",
                    realign["t"],
                    f"trainers have had epoch {last[-1]['epoch']}, but the leader is at {realign['epoch']}",
                )

    def check_order(self):
        """A release that is made anew has a new lease, so no trainer gets a lease again after a later one."""
        had = collections.defaultdict(list)
        for got in self.of["got"]:
            leases = had[got["worker"], got["rank"], got.get("is_replaced")]
            if got["lease"] in leases[:-1] and got["lease"] != leases[-1]:
                yield "never_back", got["t"], f"{got['worker']} got {release(got)} again, after a later slice"
            leases.append(got["lease"])

    def check_replacements(self):
        """Once a replacement has had a slice, the process before may get only one that was on its way."""
        for replacement in self.of["replacement"]:
            name = replacement["worker"]
            gots = [got for got in self.of["got"] if got["worker"] == name and got["t"] > replacement["t"]]
            later = itertools.dropwhile(lambda got: got.get("is_replaced"), gots)
            if len(old := {release(got): got["t"] for got in later if got.get("is_replaced")}) > 1:
                yield "one_history", max(old.values()), f"{name} went on beside its replacement: {list(old)}"

    def check_standstills(self):
        """With no master of the job, or no record of it, trainers get only a release that was on its way."""
        for it in self.of["stood_still"]:
            if len(new := [name for name, t in self.seen.items() if it["began"] < t <= it["t"]]) > 1:
                yield "stands_still", it["t"], f"no master could rightly lead, but trainers got {new[:2]}"

    def check_leavers(self):
        told = [(name, it["t"]) for it in self.of["status"] for name in it.get("should_leave", ())]
        for broken in self.of["broken"]:
            deadline = broken["t"] + LEAVES_WITHIN_S
            is_told = any(name == broken["worker"] and broken["t"] < t <= deadline for name, t in told)
            if deadline <= self.end and not is_told:
                yield "broken_leaves", deadline, f"{broken['worker']} is broken, and was not told to leave"
        for name, t in told:
            since = [t - it["t"] for it in self.of["broken"] if it["worker"] == name]
            if not any(LEAVE_AFTER_S <= it <= 2 * LEAVES_WITHIN_S for it in since):
                yield "broken_leaves", t, f"{name} was told to leave, and had not been broken for long"
                break

    def check_timeouts(self):
        for it in self.of["overran"]:
            if it["took"] > it["timeout"] + OVERRUN_S:
                text = f"`{it['call']}` took {it['took']:.1f} s, with a timeout of {it['timeout']:.1f} s"
                yield "keeps_timeout", it["t"], f"{it['worker']}: {text}"

    def check_errors(self):
        for error in self.of["error"]:
            worker, t = error["worker"], error["t"]
            if error["error"] not in ERRORS[error["during"]]:
                yield (
                    "known_errors",
                    t,
                    f"{worker}: {error['during']} raised {error['error']}: {error['text']}",
                )
            elif error["error"] == "Removed":
                _, may_be_out, last = self.standing(
                    worker, max([0] + [r["t"] - 3 for r in self.of["round"] if r["t"] < t]), t
                )
                if not may_be_out:
                    yield (
                        "change_is_kept" if last["text"] else "fair_eviction",
                        t,
                        f"{worker} said Removed, and was neither removed nor silent since it was added "
                        f"({last['text'] or 'no warning'})",
                    )
            elif error["during"] == "read":
                got = self.leases[error["lease"]]
                if not self.standing(worker, got["t"] - 1, t)[1]:
                    had_left = {
                        ask["rank"]
                        for ask in self.asks[worker]
                        if got["t"] < ask["t"] < t and (portion(ask) != portion(got) or ask["members"])
                    }
                    rule = "take_back" if len(had_left) == self.job["ranks"][worker] else "slice_stays"
                    yield (
                        rule,
                        t,
                        f"{worker}'s slice of epoch {got['epoch']} expired while rank {error['rank']}, "
                        "whose last request it had met, was reading it",
                    )
        for read in self.of["old_read"]:
            yield (
                "slice_expires",
                read["t"],
                f"{read['worker']} could read its old slice after it had got the next",
            )
        for exit in self.of["exit"]:
            yield "no_crash", exit["t"], f"{exit['node']} ended with {exit['code']}: {exit['text']!r}"

    def check_passed_over(self):
        """Only a dropped sample raises `SampleDropped`. With rounds its key may be out of reach too."""
        nameless = collections.defaultdict(set)
        most_draws = max(2, *(math.ceil(it) + 1 for it in (self.settings.get("weights") or {"": 1}).values()))
        for it in self.of["passed_over"]:
            drops = [drop for drop in self.of["corpus"] if drop["verb"] == "drop" and drop["began"] < it["t"]]
            dropped = {key for drop in drops for key in drop["keys"]}
            key = it["key"] or self.slices[self.release_of(it), it["worker"]].get(it["position"])
            if key is None:
                nameless[it["lease"]].add(it["position"])
            if key not in {None, *dropped} or len(nameless[it["lease"]]) > most_draws * len(dropped):
                text = f"{it['worker']}: {key or it['position']} raised SampleDropped, and was not dropped"
                yield "known_errors", it["t"], text

    def check_progress(self):
        done = collections.defaultdict(dict)
        for event in self.of["done"]:
            done[release(self.leases[event["lease"]])].setdefault(event["worker"], event["t"])
        whole = [
            (self.seen[name], max(times.values()))
            for name, times in done.items()
            if set(times) == set(name[2])
        ]
        for refusal in self.of["refused"]:
            yield "progress", refusal["t"], "a change was refused, though all was healed and the job went on"
        for expect in self.of["expect"]:
            start, end = expect["t"], expect["t"] + expect["bound"]
            if "workers" in expect:
                if late := set(expect["workers"]) - {
                    event["worker"] for event in self.of["done"] if start < event["t"] <= end
                }:
                    yield (
                        expect["rule"],
                        start,
                        f"{sorted(late)} could not read their released slices again in {expect['bound']} s",
                    )
            elif end <= self.end and sum(start < seen and read <= end for seen, read in whole) < 2:
                last = {
                    status["master"]: status["next"]
                    for status in self.of["status"]
                    if end - 3 < status["t"] < end
                }
                yield (
                    expect["rule"],
                    start,
                    f"no two epochs in {expect['bound']} s; the masters say "
                    f"{ ({name: it and (it['blocked'] or it['waiting_for']) for name, it in last.items()}) }",
                )

    def check_budgets(self):
        first_round = min([r["t"] for r in self.of["round"]], default=self.end)
        marks = [mark for mark in self.of["bytes"] if mark["t"] < first_round]
        yield from self.budgets(self.job["members"], self.job["ranks"], (0, first_round - 2), marks)
        for mark in self.of["bytes"][len(marks) :]:
            yield from self.budgets(mark["members"], mark["members"], (mark["began"], mark["t"]), [mark])

    def default_budget(self, slices, count, t):
        whole = sum(self.corpus[key][1] for key in self.left(0, None)[0])
        return max(slices, default=whole) * 1.02 + self.settings["spare"] * whole / count

    def most_of_uncoded(self):
        """The share of uncoded delivery's bytes that senders may send, if any is promised."""
        s = self.settings
        if s["transport"] == "peers" and s["spare"] >= 0.1:
            return 0.05
        return 0.5 if s["scheme"] == "ring" and s["spare"] >= 2 else None

    def budgets(self, members, workers, calm_times, marks):
        def size(keys):
            return sum(self.corpus[key][1] for key in keys)

        s = self.settings
        count = len(members)
        whole, split = size(self.left(0, None)[0]), size(key for key in self.corpus if key.startswith("val"))
        calm = {
            name: keys for name, keys in self.slices.items() if list(name[0][2]) == members and not name[0][1]
        }
        # The default budget is judged only while the membership is steady, against the largest slice that was
        # seen.
        slices = [size(keys.values()) for keys in calm.values()]
        budget = self.job["disk"] or self.default_budget(slices, count, calm_times[1]) + split
        for disks in self.of["disks"]:
            is_judged = self.job["disk"] or calm_times[0] <= disks["t"] < calm_times[1]
            for worker in set(workers) & set(disks["bytes"]) if is_judged else ():
                samples, everything = disks["bytes"][worker]
                allowance = 128 * len(self.corpus) * min(1, budget / whole) + 256 * 1024
                if samples > budget or everything > budget + allowance:
                    yield (
                        "disk_budget",
                        disks["t"],
                        f"{worker} has {samples} bytes of samples and {everything} in all, "
                        f"on a budget of {budget:.0f} + {allowance:.0f}",
                    )
        largest = max(length for _, length in self.corpus.values())
        for mark in marks if not s["loss"] and largest <= whole / count * min(s["spare"], 0.25) else ():
            held = {(name[0], key, worker) for (name, worker), keys in calm.items() for key in keys.values()}
            moved = size(
                key
                for epoch, key, worker in held
                if mark["first"] < epoch <= mark["last"] and (epoch - 1, key, worker) not in held
            )
            most = self.most_of_uncoded()
            if most and mark["bytes"] > most * moved:
                yield (
                    "half_the_bytes",
                    mark["t"],
                    f"senders sent {mark['bytes']} bytes, where uncoded delivery would send {moved}",
                )


class ReadersChecker(Draws, Checker):
    """Judges such a job if it has readers."""


class MixesChecker(MixedDraws, ReadersChecker):
    """Judges such a job under `--mix`."""


class LaunchChecker(Record):
    """Judges a job under `reshuffle run`."""

    def jobs(self):
        """The events by kind, of the first job and of each that followed it on the same disks."""
        for start, end in itertools.pairwise([0, *(it["t"] for it in self.of["second_job"]), math.inf]):
            yield {
                kind: [it for it in self.of[kind] if start <= it["t"] < end]
                for kind in ("step", "draws", "goal")
            }

    def final_weights(self, goal):
        finished = [it for it in self.of["finished"] if it["t"] > goal["t"]]
        # When torchrun restarts its ranks, a Trainer that saves on SIGTERM returns as if it were done.
        return [it["weights"] for it in finished if it is finished[-1] or not it.get("may_be_early")]

    def check_weights(self):
        for of in self.jobs():
            yield from self.descents(of)

    def descents(self, of):
        """Follows every line of descent of the weights, also those that a restart has dropped. An epoch ends
        with the step that brings its last sample, and only that step may repeat any, to pad the tail.
        """
        count = sum(not key.startswith("val") for key in self.corpus)
        held = {None: (0, frozenset())}  # By the weights' name: whole epochs, and the samples of the next.
        for step in of["step"]:
            t, places = step["t"], step["places"]
            if step["before"] not in held:
                yield "trained_once", t, "a step began with weights that no step had made"
            state, held[step["after"]] = held.get(step["before"]), None  # Say nothing of what descends.
            if max(places) >= count:
                yield "right_bytes", t, f"epoch {step['epoch']} was trained on wrong bytes, or held-out ones"
            elif state:
                epoch, before = state
                after = before | set(places)
                repeated, is_last = len(before) + len(places) - len(after), len(after) == count
                if step["epoch"] != epoch or repeated >= (step["ranks"] if is_last else 1):
                    yield (
                        "trained_once",
                        t,
                        f"weights with {epoch} epochs and {len(before)} samples of {count} took a step "
                        f"on {len(places)} samples of epoch {step['epoch']}, of which {repeated} came again",
                    )
                else:
                    held[step["after"]] = (epoch + 1, frozenset()) if is_last else (epoch, after)
        for goal in of["goal"]:
            ends = [held.get(weights) for weights in self.final_weights(goal)]
            found = [(epochs, len(samples)) for epochs, samples in filter(None, ends)]
            if not ends or set(found) - {(goal["epochs"], 0)}:
                yield "all_epochs", goal["t"], f"{goal['epochs']} epochs ended on (epochs, samples) {found}"

    def check_validation(self):
        split = [place for place, key in enumerate(self.corpus) if key.startswith("val")]
        for it in self.of["validated"]:
            if sorted(it["places"]) != split:
                yield "validation_parts", it["t"], f"the split is {split}, and the ranks read {it['places']}"

    def check_errors(self):
        """A program that is right is told only that it has lost its worker or its place. Or it hears that
        the process group's store is gone, which we use too, once ranks have been ended or cut off. Only
        then may it hear that a machine is lost, and never after a pause or a node's death.
        """
        for error in self.of["error"]:
            faults = [it for it in self.of["fault"] if self.round_at(error["t"])["t"] <= it["t"] < error["t"]]
            was_away = any(
                error["host"] in it["hosts"] and it["what"] in ("cut off", "frozen") for it in faults
            )
            is_foreign = any(it["t"] < error["t"] < it["until"] for it in self.of["foreign_state"])
            known = ["Unreachable", "Removed", "MembershipMismatch"]
            known += ["SliceExpired"] * was_away + ["StateMismatch"] * is_foreign
            known += ["StoreLost", "MachineLost"] * any(it["what"] in ENDS_RANKS for it in faults)
            if error["error"] not in known:
                yield "known_errors", error["t"], f"{error['host']} raised {error['error']}: {error['text']}"

    def check_standbys(self):
        for it in self.of["lone_head"]:
            if it["leads"]:
                yield "stands_still", it["t"], f"{it['host']} leads a launch of which a standby has not heard"
        for it in self.of["lone_standby"]:
            if it["leads"]:
                text = f"{it['host']} leads, though no worker remembers the launch and its master is silent"
                yield "stands_still", it["t"], text

    def check_places(self):
        for it in self.of["place"]:
            if it["found"] != it["expected"]:
                yield (
                    "right_place",
                    it["t"],
                    f"{it['host']} has the worker {it['found']}, not {it['expected']}",
                )

    def check_second_jobs(self):
        for it in self.of["foreign_state"]:
            errors = [error["error"] for error in self.of["error"] if it["t"] < error["t"] < it["until"]]
            if "StateMismatch" not in errors:
                yield "second_job", it["t"], "the first job's checkpoint was not refused"
        for it in self.of["first_epoch"]:
            if it["passes"] > (most := 0.02 if it["has_new_seed"] else it["ordinary"] + 0.1):
                yield (
                    "second_job",
                    it["t"],
                    f"its first epoch cost {it['passes']:.3f} passes, over {most:.3f}",
                )

    def check_launches(self):
        for expect in self.of["expect"]:
            rule, start, bound = expect["rule"], expect["t"], expect["bound"]
            if rule == "launch_goes_on":
                if sum(start < trained["t"] <= start + bound for trained in self.of["trained"]) < 2:
                    yield rule, start, f"no two epochs in {bound} s"
                continue
            end = min([launch["t"] for launch in self.of["launch"] if launch["t"] > start], default=self.end)
            # A machine may join the launch again, so its first end counts.
            ended = [it for it in reversed(self.of["ended"]) if it["host"] in expect["hosts"]]
            codes = {it["host"]: it["code"] for it in ended if start < it["t"] <= end}
            if late := sorted(set(expect["hosts"]) - set(codes)):
                yield rule, start, f"`run` had not ended on {late} after {bound} s"
            elif expect["outcome"] != "any" and any(
                (code == 0) != (expect["outcome"] == "success") for code in codes.values()
            ):
                yield rule, start, f"the launch was a {expect['outcome']}, and its exit codes were {codes}"
        for refusal in self.of["refused"]:
            yield "launch_goes_on", refusal["t"], "a change was refused, though the launch went on"
        for it in self.of["could_not_tell"]:
            if not it["asks_for_replace"]:
                yield "launch_goes_on", it["t"], "the launch ended, and did not ask for --replace"
        for left in self.of["left"]:
            yield "nothing_left", left["t"], f"{left['host']} still runs {left['processes']}"
        for exit in self.of["exit"]:
            yield "no_crash", exit["t"], f"{exit['node']} ended with {exit['code']}: {exit['text']!r}"


class LaunchDrawsChecker(LaunchDraws, LaunchChecker):
    """Judges such a job if it has readers or a `Stream`."""


def checker_for(events):
    settings = next(event["settings"] for event in events if event["kind"] == "job")
    if any(event["kind"] == "launch" for event in events):
        return (LaunchDrawsChecker if settings.get("readers") or settings.get("stage") else LaunchChecker)(
            events
        )
    if settings.get("mixes"):
        return MixesChecker(events)
    return (ReadersChecker if settings.get("readers") else Checker)(events)


def load(path):
    with open(path) as record:
        return [json.loads(line) for line in record]


def report(breaches):
    """One line for each rule and round."""
    for (rule, name), group in itertools.groupby(
        sorted(breaches, key=lambda b: (b["rule"], b["round"])), lambda b: (b["rule"], b["round"])
    ):
        first, *others = group
        print(
            f"BREACH of {first['promises']} ({rule}) in round {name}, at {first['t']:.3f}: {first['text']}"
            + f" (and {len(others)} more)" * bool(others),
            flush=True,
        )


if __name__ == "__main__":
    report(found := checker_for(load(sys.argv[1])).breaches())
    sys.exit(bool(found))
