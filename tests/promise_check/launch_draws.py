"""The rules on a launched job that has readers or a `Stream`."""

import collections

import mixes
from draws import source_of, times_an_epoch
from lineages import Breach, Draws, GlobalBatches, PaddedEpochs, Streams
from tokens import BUFFER, MOST_TOKENS


class LaunchDraws:
    """Takes the place of the rule of `checker.LaunchChecker` on the weights."""

    def __init__(self, events):
        super().__init__(events)
        self.keys = [*self.corpus, *(key for it in self.of["offered"] for key in it["keys"])]
        self.places = {key: place for place, key in enumerate(self.keys)}
        self.trainable = {place for key, place in self.places.items() if not key.startswith("val")}
        self.drops = [it for it in self.of["corpus"] if it["verb"] == "drop"]
        self.adds = [it for it in self.of["corpus"] if it["verb"] == "add" and it["code"] == 0]
        self.dropped = {self.places[key] for it in self.drops for key in it["keys"]}
        self.weights = (self.settings["weights"] or {"train": 1}) | {
            it["source"]: it["weight"] for it in self.adds
        }

    def launch_at(self, t):
        return max(it["t"] for it in self.of["launch"] if it["t"] <= t)

    def offset_at(self, t):
        return [0, *(it["offset"] for it in self.of["second_job"] if it["t"] <= t)][-1]

    def has_reached(self, t, epoch, change):
        return epoch + self.offset_at(t) >= change["from_epoch"] + self.offset_at(change["t"])

    def line_at(self, t):
        """How often the mixes had been changed."""
        return sum(it["t"] <= t for it in self.of["new_mix"])

    def draws_of(self, line, references):
        return [it for it in references if it.get("line", 0) == line]

    def judge_for(self, references):
        draws = {
            it["epoch"]: Draws(
                [self.places[key] for key in it["keys"] if self.places[key] not in self.dropped],
                dict(it["starts"]),
            )
            for it in references
        }
        readers = self.settings["readers"]
        if self.settings["stage"]:
            return Streams(draws, len(self.keys))
        if self.settings["by_steps"]:
            return GlobalBatches(draws, readers)
        if self.settings["weights"] or self.of["corpus"]:
            lots = [*(self.settings["weights"] or ["train"]), *(it["source"] for it in self.adds)]
            holes = [*lots * (readers - 1), *(source_of(self.keys[it]) for it in self.dropped)]
            return PaddedEpochs(draws, sum(times_an_epoch(self.weights[it])[1] for it in holes))
        return PaddedEpochs(draws, -len(self.trainable) % readers)

    def check_weights(self):
        for of in self.jobs():
            if not of["draws"]:  # The job has hung, which another rule reports.
                continue
            lines = range(len(self.of["new_mix"]) + 1)
            judges = [self.judge_for(self.draws_of(line, of["draws"])) for line in lines]
            held = {None: judges[0].first}
            for step in of["step"]:
                t = step["t"]
                judge = judges[self.line_at(t)]
                if step["before"] not in held:
                    yield "trained_once", t, "a step began with weights that no step of this job had made"
                state, held[step["after"]] = held.get(step["before"]), None  # Say nothing of what descends.
                # A restart may go back to before an epoch, which an addition then changes.
                is_outdated = any(
                    t < it["began"] and self.has_reached(t, step["epoch"], it) for it in self.adds
                )
                if not self.trainable.issuperset(places_of(step)):
                    yield "right_bytes", t, f"epoch {step['epoch']} was trained on wrong bytes"
                elif state and not is_outdated:
                    try:
                        held[step["after"]] = judge.after(state, self.without_dropped(step))
                    except Breach as breach:
                        yield breach.args[0], t, breach.args[1]
            for goal in of["goal"]:
                ends = [held.get(weights) for weights in self.final_weights(goal)]
                if not ends or not all(judges[-1].ends_on(it, goal["epochs"]) for it in ends if it):
                    yield "all_epochs", goal["t"], f"the weights did not end on {goal['epochs']} epochs"

    def without_dropped(self, step):
        if "tokens" in step:
            return step | {"tokens": [it for it in step["tokens"] if it // MOST_TOKENS not in self.dropped]}
        return step | {"places": [it for it in step["places"] if it not in self.dropped]}

    def check_draws(self):
        """What the steps were held to is itself the corpus, with its weights and its confirmed changes."""
        for it in () if self.settings.get("mixes") else self.of["draws"]:
            t, counts = it["t"], collections.Counter(it["keys"])
            later = {key for add in self.of["offered"] for key in add["keys"]}
            unsure = {key for change in self.of["corpus"] if change["code"] != 0 for key in change["keys"]}
            keys = {self.keys[place] for place in self.trainable} - later
            for add in self.adds:
                keys |= (
                    add["keys"].keys() if add["t"] < t and self.has_reached(t, it["epoch"], add) else set()
                )
            keys -= {key for drop in self.drops if drop["t"] < t for key in drop["keys"]}
            for key in (keys | counts.keys()) - unsure:
                least, most = times_an_epoch(self.weights[source_of(key)]) if key in keys else (0, 0)
                if not least <= counts[key] <= most:
                    rule = "corpus_is_kept" if key in later or key not in keys else "partition"
                    yield rule, t, f"epoch {it['epoch']} draws {key} {counts[key]} times"
                    break

    def check_mixes(self):
        """What the steps were held to has each line's shares, and a new mix has changed no earlier epoch."""
        first = [{"epoch": 0, "mixes": self.settings["mixes"]}] if self.settings.get("mixes") else []
        before = {}
        for number, line in enumerate(first + self.of["new_mix"]):
            draws = {it["epoch"]: it for it in self.draws_of(number, self.of["draws"])}
            counts = {epoch: collections.Counter(it["keys"]) for epoch, it in draws.items()}
            readers = self.settings["readers"]
            for epoch, text in mixes.breaches(line["mixes"], readers, counts, self.keys, set()):
                yield "by_mix", draws[epoch]["t"], text
            for epoch in draws.keys() & before.keys():
                if epoch < line["epoch"] and draws[epoch]["keys"] != before[epoch]["keys"]:
                    yield "by_mix", line["t"], f"a mix at epoch {line['epoch']} has changed epoch {epoch}"
            before = draws

    def check_drops(self):
        """A dropped sample may come until the ranks restart or reach its `from_epoch`, or from a buffer."""
        for drop in [it for it in self.drops if it["code"] == 0]:
            places, in_buffer = {self.places[key] for key in drop["keys"]}, 0
            for step in [it for it in self.of["step"] if it["t"] > drop["t"]]:
                t, is_past = step["t"], self.has_reached(step["t"], step["epoch"], drop)
                started_at = max(it["t"] for it in self.of["launch"] + self.of["plan"] if it["t"] <= t)
                in_buffer = in_buffer - 1 if is_past else BUFFER + 1 if self.settings["stage"] else 0
                is_excused = started_at < drop["t"] and (not is_past or in_buffer >= 0)
                if not is_excused and (keys := [self.keys[it] for it in places & set(places_of(step))]):
                    yield "corpus_is_kept", t, f"epoch {step['epoch']} was trained on the dropped {keys}"

    def check_resumed_streams(self):
        """From one state, the same ranks get the same batches, unless the corpus has changed."""
        for of in self.jobs() if self.settings["stage"] else ():
            last = {}
            for step in of["step"]:
                other = last.get(start := (step["before"], str(step["layout"])), step)
                since = self.launch_at(other["t"])
                has_changed = any(since < it["t"] and it["began"] < step["t"] for it in self.of["corpus"])
                has_changed |= any(
                    other["t"] < it["t"] < step["t"] and it["epoch"] <= max(step["epochs"]) + 1
                    for it in self.of["new_mix"]
                )
                if other["after"] != step["after"] and not has_changed:
                    text = f"the step at {other['t']:.3f} began at the same state, and had other batches"
                    yield "same_batches", step["t"], text
                last[start] = step

    def check_alarms(self):
        for it in self.of["alarm"]:
            if len(set(it["raised"])) > 1:
                yield "known_errors", it["t"], f"after one batch, the ranks raised {it['raised']}"
            if "fell_behind" in it["raised"] and len(set(it["epochs"])) == 1:
                yield (
                    "known_errors",
                    it["t"],
                    f"FellBehind was raised with the ranks in epochs {it['epochs']}",
                )

    def check_erasure(self):
        for it in self.of["remains"]:
            yield "erased", it["t"], f"{it['file']} still has {it['what']}"


def places_of(step):
    return [it // MOST_TOKENS for it in step["tokens"]] if "tokens" in step else step["places"]
