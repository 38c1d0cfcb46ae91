"""The rules on what a job with readers draws: steps, weighted sources, and changes of the corpus."""

import collections
import functools
import itertools
import math


def source_of(key):
    return key.split("/")[0]


def times_an_epoch(weight):
    """At least and at most. An epoch of a fraction may begin and end within passes."""
    slack = weight != int(weight)
    return max(0, math.floor(weight) - slack), math.ceil(weight) + slack


def first_step(name):
    return int(name[1] or 0)


def with_editions(events):
    """Once the corpus has changed, an epoch that is released anew may rightly have other samples. So from
    then on each such release gets a number. It is known by a worker's second lease, or a release in between.
    """
    changed_at = min([it["began"] for it in events if it["kind"] == "corpus"], default=math.inf)
    editions, numbers, last, workers = {}, collections.Counter(), None, set()
    for event in sorted(events, key=lambda event: event["t"]):
        if event["kind"] == "got" and event["lease"] not in editions:
            name = event["epoch"], event["checkpoint"], tuple(event["members"])
            if name != last or event["worker"] in workers:
                last, workers = name, set()
                numbers[name] += event["t"] > changed_at
            workers.add(event["worker"])
            editions[event["lease"]] = [numbers[name]] * bool(numbers[name])
        yield event | {"edition": editions.get(event.get("lease"), ())}


class Draws:
    """Takes the place of those rules of `checker.Checker` that assume equal slices of one fixed corpus."""

    def __init__(self, events):
        super().__init__(list(with_editions(events)))
        self.readers, self.weights = self.settings["readers"], dict(self.settings["weights"] or {"train": 1})
        self.first_keys = self.left(0, None)[0]
        for change in self.of["corpus"]:
            if change["verb"] == "add":
                self.corpus = self.corpus | change["keys"]
                self.weights[change["source"]] = change["weight"]
        self.steps = collections.defaultdict(dict)  # Like `slices`, with each position's step.
        for read in self.of["read"]:
            for (position, *_), step in zip(read["seen"], read["steps"], strict=True):
                self.steps[self.release_of(read), read["worker"]].setdefault(position, step)
        self.cells = {
            name: collections.Counter(
                (step, self.slices[name, worker][position])
                for worker in name[2]
                for position, step in self.steps[name, worker].items()
            )
            for name in self.seen
        }

    def is_all_read(self, name):
        lengths = self.lengths[name]
        return len(lengths) == len(name[2]) and sum(lengths.values()) == self.cells[name].total()

    def counts(self, name):
        return collections.Counter(key for _, key in self.cells[name].elements())

    @functools.cached_property
    def first_asks(self):
        return {it["epoch"]: it["t"] for it in sorted(self.of["ask"], key=lambda it: -it["t"])}

    def follows(self, got, change):
        """Whether the lease is of a later release than a confirmed change. The last release before that is
        of the epoch before `from_epoch`, and trainers may get it late. A takedown holds for each epoch that
        is first asked for afterwards.
        """
        if change.get("is_takedown"):
            return change["code"] == 0 and change["t"] < self.first_asks.get(got["epoch"], 0)
        seen = self.seen[self.release_of(got)]
        return change["code"] == 0 and any(
            change["t"] < t <= seen and name[0] != change["from_epoch"] - 1 for name, t in self.seen.items()
        )

    def corpus_of(self, got):
        """The keys that a lease's epoch must draw from, and those that it may."""
        must, may, gone, may_be_gone = set(self.first_keys), set(self.first_keys), set(), set()
        for change in [it for it in self.of["corpus"] if it["began"] < got["t"]]:
            is_drop = change["verb"] == "drop"
            (may_be_gone if is_drop else may).update(change["keys"])
            if not is_drop and change["code"] == 0 and got["epoch"] < change["from_epoch"]:
                gone.update(change["keys"])
            elif self.follows(got, change):
                (gone if is_drop else must).update(change["keys"])
        return must - may_be_gone - gone, may - gone

    def times_an_epoch(self, key):
        return times_an_epoch(self.weights[source_of(key)])

    def check_divisions(self):
        last_got = {self.release_of(got): got for got in self.leases.values()}
        for got in self.leases.values():
            name, t = self.release_of(got), got["t"]
            may, counts, lengths = self.corpus_of(got)[1], self.counts(name), self.lengths[name]
            # A worker that hands its slice over late rightly leaves out what was dropped meanwhile.
            must = self.corpus_of(last_got[name])[0]
            if strays := sorted(counts.keys() - may):
                yield "corpus_is_kept", t, f"{name} has {strays[:3]}, which were dropped or not yet added"
            if extra := [key for key in may if counts[key] > self.times_an_epoch(key)[1]]:
                yield "partition", t, f"in {name} {extra[:3]} came too often"
            if first_step(name) or len(lengths) < len(name[2]):
                continue
            least = {key: self.times_an_epoch(key)[0] for key in must}
            if self.is_all_read(name) and (lost := {key for key in must if counts[key] < least[key]}):
                rule = "partition" if lost & self.first_keys else "corpus_is_kept"
                yield rule, t, f"{name} lacks {sorted(lost)[:3]}"
            elif sum(lengths.values()) < sum(least.values()):
                yield "partition", t, f"{name} has {lengths} of {sum(least.values())} samples"

    def check_late_omissions(self):
        """What was dropped during a release may be missing only from slices that were handed over later."""
        for name in [it for it in self.seen if not first_step(it) and self.is_all_read(it)]:
            gots = [got for got in self.leases.values() if self.release_of(got) == name]
            counts, must = self.counts(name), self.corpus_of(gots[0])[0]
            late = {got["worker"] for got in gots if must - self.corpus_of(got)[0]}
            missing = sum(max(0, self.times_an_epoch(key)[0] - counts[key]) for key in must)
            steps = 1 + max([step for step, _ in self.cells[name]], default=0)
            cells = steps * math.ceil(self.readers / len(name[2]))
            if late and missing > sum(cells - self.lengths[name][worker] for worker in late):
                yield "partition", gots[-1]["t"], f"{name} lacks {missing} samples, more than {late} left out"

    def check_steps(self):
        for read in self.of["read"]:
            steps = self.steps[name := self.release_of(read), read["worker"]]
            if [steps[position] for position, *_ in read["seen"]] != read["steps"]:
                yield "same_steps", read["t"], f"a position of {read['worker']} in {name} has had two steps"
        for name, t in self.seen.items():
            for worker in name[2]:
                steps = [step for _, step in sorted(self.steps[name, worker].items())]
                widest = max(collections.Counter(steps).values(), default=0)
                if [first_step(name), *steps] != sorted([first_step(name), *steps]):
                    yield "same_steps", t, f"{worker}'s slice of {name} does not go step by step"
                if widest > math.ceil(self.readers / len(name[2])):
                    yield "same_steps", t, f"{worker} has {widest} samples of one step of {name}"
            widths = collections.Counter(step for step, _ in self.cells[name].elements())
            if max(widths.values(), default=0) > self.readers:
                yield "same_steps", t, f"a step of {name} has more samples than there are readers"
            holes = (max(widths, default=-1) + 1 - first_step(name)) * self.readers - widths.total()
            if self.is_all_read(name) and holes > self.most_holes(t):
                yield "same_steps", t, f"{name} has {holes} holes"

    def most_holes(self, t):
        changes = {(it["verb"], *it["keys"]) for it in self.of["corpus"] if it["began"] < t}
        lots = [*{source_of(key) for key in self.first_keys}, *(it[1] for it in changes if it[0] == "add")]
        dropped = {key for verb, *keys in changes if verb == "drop" for key in keys}
        return sum(self.times_an_epoch(it)[1] for it in [*lots * (self.readers - 1), *dropped])

    def check_memberships_agree(self):
        """Releases of one epoch have the same steps, unless the corpus grew between them."""
        adds = [it for it in self.of["corpus"] if it["verb"] == "add"]
        gots = {self.release_of(got): got for got in reversed(self.leases.values())}
        for whole, other in itertools.product(filter(self.is_all_read, self.seen), self.seen):
            if whole[0] != other[0] or whole == other:
                continue
            first, last = sorted([gots[whole], gots[other]], key=lambda got: got["t"])
            unsettled = self.corpus_of(last)[1] - self.corpus_of(first)[0]
            if any(unsettled >= it["keys"].keys() - self.dropped() for it in adds):
                continue
            must = self.corpus_of(gots[whole])[0]
            odd = self.cells[other] - self.cells[whole]
            if odd := [(step, key) for step, key in odd if step >= first_step(whole) and key in must]:
                yield "same_steps", last["t"], f"{other} has (step, key) {odd[:3]}, and {whole} has not"

    def dropped(self):
        return {key for it in self.of["corpus"] if it["verb"] == "drop" for key in it["keys"]}

    def check_weights(self):
        """From epoch 0 on, no sample of a source gets two reads ahead of another, and each source keeps to
        its weight, but for a step and for dropped samples.
        """
        whole = {name[0]: name for name in self.seen if not first_step(name) and self.is_all_read(name)}
        totals, kept = collections.Counter(), self.first_keys - self.dropped()
        for epoch in itertools.takewhile(whole.__contains__, itertools.count()):
            totals += self.counts(whole[epoch])
            for source in {source_of(key) for key in kept}:
                counts = [totals[key] for key in kept if source_of(key) == source]
                passes = self.weights[source] * (epoch + 1)
                slack = (self.readers + len(self.dropped())) / len(counts)
                if max(counts) - min(counts) > 1 or abs(sum(counts) / len(counts) - passes) > slack:
                    text = f"by epoch {epoch}, reads of {source} are {dict(collections.Counter(counts))}"
                    yield "by_weight", self.seen[whole[epoch]], text

    def check_proportions(self):
        """Any stretch of steps is within two samples of each source's share of the epoch, but for holes."""
        for name in [it for it in self.seen if not first_step(it) and self.is_all_read(it)]:
            cells = collections.Counter((step, source_of(key)) for step, key in self.cells[name].elements())
            steps = 1 + max([step for step, _ in cells], default=0)
            for source in self.weights:
                counts = [0, *itertools.accumulate(cells[step, source] for step in range(steps))]
                leads = [count - counts[-1] * step / steps for step, count in enumerate(counts)]
                if (error := max(leads) - min(leads)) > 2 + max(0, steps * self.readers - cells.total()):
                    text = f"a stretch of {name} is {error:.1f} samples off the share of {source}"
                    yield "by_weight", self.seen[name], text

    def check_resumes(self):
        """Once the whole job has stopped, no trainer has a slice to keep."""
        stops = [it["t"] for it in self.of["fault"] if it["what"] == "power cut" and not it["hosts"]]
        for drop in [it for it in self.of["corpus"] if it["verb"] == "drop" and it["code"] == 0]:
            stop = min([t for t in stops if t > drop["t"]], default=self.end)
            # Trainers of before may read on for the moment that it takes to end them.
            resumed = min([it["t"] for it in self.of["fault"] if it["t"] > stop], default=self.end)
            for read in [it for it in self.of["read"] if it["t"] > resumed]:
                if keys := [key for _, key, _ in read["seen"] if key in drop["keys"]]:
                    yield "corpus_is_kept", read["t"], f"{read['worker']} resumed on the dropped {keys}"

    def check_later_requests(self):
        """A slice that is asked for after a drop lacks its samples, also in the epoch in hand."""
        asked_at, latest, keys = {}, {}, collections.defaultdict(set)
        for it in sorted(self.of["ask"] + self.of["got"], key=lambda it: it["t"]):
            who = it["worker"], it["rank"], it.get("is_replaced")
            if it["kind"] == "ask":
                asked_at[who] = it["t"]
            elif who in asked_at:
                latest[it["lease"]] = max(asked_at[who], latest.get(it["lease"], 0))
        for read in self.of["read"]:
            keys[read["lease"]].update(key for _, key, _ in read["seen"])
        for drop in [it for it in self.of["corpus"] if it["verb"] == "drop" and it["code"] == 0]:
            # A takedown reaches the epoch in hand only some seconds later.
            for lease, t in () if drop.get("is_takedown") else latest.items():
                if t > drop["t"] and (kept := sorted(keys[lease] & set(drop["keys"]))):
                    text = f"{self.leases[lease]['worker']} asked {t - drop['t']:.2f} s after their drop"
                    yield "corpus_is_kept", t, f"{text}, and got {kept}"

    def check_erasure(self):
        for it in self.of["remains"]:
            yield "erased", it["t"], f"{it['file']} still has {it['what']}"

    def default_budget(self, slices, count, t):
        """The spare counts in slices of the worker's own readers. Two rounds take the place of a slice."""
        added = {key for it in self.of["corpus"] if it["began"] < t for key in it["keys"]}
        epoch = sum(self.corpus[key][1] * self.weights[source_of(key)] for key in self.first_keys | added)
        share, rounds = epoch * math.ceil(self.readers / count) / self.readers, self.settings["rounds"]
        in_hand = max(slices, default=epoch) if rounds <= 2 else share * 2 / rounds
        return in_hand * 1.02 + self.settings["spare"] * share

    def most_of_uncoded(self):
        s = self.settings
        if min(self.weights.values()) < 1:
            return None
        if s["transport"] == "peers" and min(1, 2 / s["rounds"]) + s["spare"] >= 1.1:
            return 0.05
        return 0.5 if s["scheme"] == "grid" and s["spare"] >= 2 else None
