"""Where a run's time went, in Markdown. The observer prints it, and it can be made again from the records:

python -m benchmarks.machines.table DIR/JOB/records
"""

import json
import math
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from statistics import mean, median

from tests.faults.checker import read_lines

from . import histogram, usage
from .history import Epoch, History, Line, quantile
from .listing import PREFIX, synthetic_settings

PHASES = {
    "joined": "start: the worker has joined",
    "planned": "plan",
    "copied": "the slice has come",
    "ready": "synced and read back",
    "asked": "the trainer has read the slice before, and asks",
    "got": "release: the trainer has the slice",
}
IDLE_UNTIL = {
    "planned": "the start and the plan",
    "copied": "samples to come",
    "ready": "the sync and read-back",
    "done": "its own trainer",
}
ROLES = ("worker", "trainer", "sender", "relay", "master", "harness")
SHARES = (0.5, 0.9, 1.0)
LAST_SHOWN = 3
LAST_S = 5
# This much of an epoch's link bytes counts as its start, and as much as its end.
EDGE = 0.03
# A machine that is this busy, or has this much more to do than the median one, is late by itself.
BUSY_FROM = 0.75
MORE_WORK_FROM = 1.15


def describe(status: Line, lines: list[Line]) -> str:
    history = History(status, lines)
    if len(history.epochs) < 2:
        return ""
    parts = [limits, under_the_cap, limits_under_the_cap, phases, requests, shares, last_machines]
    return "\n".join(markdown(rows) for part in parts if len(rows := list(part(history))) > 1)


def markdown(rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]])


def limits(history: History) -> Iterator[list[str]]:
    """A later epoch moves a slice in and one out, writes one, reads one, and hashes two."""
    yield ["the limit", "bare rate: median, slowest", "mean machine, s", "slowest machine, s"]
    if not (history.bare and history.corpus.startswith(PREFIX)):
        return
    samples, size, _, _ = synthetic_settings(history.corpus)
    machine_bytes, machines = samples * size / len(history.bare), history.bare.values()

    def rates(loop: str) -> list[float]:
        return [it["loops"][loop]["bytes_per_s"] for it in machines]

    def cpu_rate(machine: Line) -> float:
        counts = {"exchange": 1, "write": 1, "read": 1, "hash": 2}
        cpu_s = sum(machine["loops"][loop]["cpu_s_per_byte"] * count for loop, count in counts.items())
        return machine["cores"] / max(cpu_s, 1e-15)

    bounds = {
        "network, each way at once": rates("exchange"),
        "disk, a write and a read": [
            1 / (1 / a + 1 / b) for a, b in zip(rates("write"), rates("read"), strict=True)
        ],
        "CPU, for those and two hashes": [*map(cpu_rate, machines)],
        "network, from the senders or relays": rates("fill"),
    }
    least_s = {name: machine_bytes / mean(values) for name, values in bounds.items()}
    for name, values in bounds.items():
        rate = f"{median(values) / 1e6:,.0f}, {min(values) / 1e6:,.0f} MB/s"
        yield [name, rate, f"{least_s[name]:.1f}", f"{machine_bytes / min(values):.1f}"]
    *later_s, fill_s = least_s.values()
    for name, epochs, limit_s in [
        ("epoch 0", history.epochs[:1], fill_s),
        ("later epochs", history.epochs[1:], max(later_s)),
    ]:
        periods = [epoch.released - epoch.began for epoch in epochs]
        took = ", ".join(f"{it:.1f}" for it in periods[:8])
        yield [f"**{name} took**", f"{took} s", f"**{median(periods) / limit_s:.2f} times the limit**", ""]


def under_the_cap(history: History) -> Iterator[list[str]]:
    """The link's idle time, divided at the looks by which it had carried the first and the last bytes."""
    columns = ["on the link, GB", "which need, s", "period, s", "over that, %"]
    yield ["epoch", *columns, "link idle at the start, s", "in the stream, s", "at the end, s"]
    for epoch in history.epochs if history.cap else []:
        all_bytes, period_s = epoch.figures["link_bytes"], epoch.released - epoch.began
        need_s = all_bytes * 8 / history.cap
        looks = [it for it in history.lines["link"] if epoch.began < it["t"] < epoch.released]
        idle_s = [
            it["t"] - epoch.began - it["bytes"] * 8 / history.cap
            for it in looks
            if EDGE < it["bytes"] / all_bytes < 1 - EDGE and it["epoch"] == epoch.number
        ] or [0.0]
        parts = [idle_s[0], idle_s[-1] - idle_s[0], period_s - need_s - idle_s[-1]]
        figures = [all_bytes / 1e9, need_s, period_s, 100 * (period_s / need_s - 1), *parts]
        yield [str(epoch.number), *(f"{it:.2f}" for it in figures)]


def limits_under_the_cap(history: History) -> Iterator[list[str]]:
    """A later epoch needs its bytes' time on the link, and a worker's intake at its machine's bare rate."""
    columns = ["a worker's machine received, GB", "wrote", "read", "the most that one read"]
    yield ["epoch", *columns, "the limit for the mean machine, s", "for the slowest, s", "period, s"]
    rates = [it["loops"]["fill"]["bytes_per_s"] for it in history.bare.values()]
    for epoch in history.epochs[1:] if history.cap else []:
        spent = [history.growth(worker, epoch.began, epoch.released) for worker in history.hosts]
        moved = [mean(it[f"{name}_bytes"] for it in spent) for name in ("received", "written", "read")]
        link_s = epoch.figures["link_bytes"] * 8 / history.cap
        limits_s = [max(link_s, moved[0] / pick(rates)) if rates else math.nan for pick in (mean, min)]
        sizes = [*moved, max(it["read_bytes"] for it in spent)]
        figures = [*(it / 1e9 for it in sizes), *limits_s, epoch.released - epoch.began]
        yield [str(epoch.number), *(f"{it:.2f}" for it in figures)]


def phases(history: History) -> Iterator[list[str]]:
    """Seconds since the start, or since the release before. Later epochs have the median of each figure."""
    yield ["seconds until", "epoch 0: half", "90%", "last", "later epochs: half", "90%", "last"]
    for milestone, name in PHASES.items():
        cells = []
        for epochs in (history.epochs[:1], history.epochs[1:]):
            for share in SHARES:
                times = [it.time_of(milestone, share) - it.began for it in epochs if it.times[milestone]]
                cells.append(f"{median(times):.1f}" if times else "")
        yield [name, *cells]


def requests(history: History) -> Iterator[list[str]]:
    yield ["single requests", "count", "typical, ms", "slowest 1%, ms", "slowest, ms"]
    kinds = {
        "dialling a peer, until it greets": (it.get("greetings", {}) for it in history.lines["log"]),
        "a request to a peer, of about 1 MB": (it.get("answers", {}) for it in history.lines["log"]),
        "a trainer's read, of about 1 MB": (it["reads"] for it in history.lines["summed"]),
    }
    for name, histograms in kinds.items():
        if counts := histogram.total(histograms):
            times = [f"{histogram.quantile_s(counts, it) * 1e3:,.1f}" for it in (0.5, 0.99, 1)]
            yield [name, f"{counts.total():,}", *times]


def shares(history: History) -> Iterator[list[str]]:
    yield ["until 90% are done, the workers' machines", "epoch 0", "later epochs"]
    columns = [time_shares(history, epochs) for epochs in (history.epochs[:1], history.epochs[1:])]
    for name in columns[0] | columns[1]:
        if max(column.get(name, 0) for column in columns) >= 0.5:
            yield [name, *(f"{column.get(name, 0):.0f}" for column in columns)]


def time_shares(history: History, epochs: Iterable[Epoch]) -> dict[str, float]:
    spent: Counter[str] = Counter()
    for epoch in epochs:
        end = epoch.time_of("done", 0.9)
        for worker in epoch.times["done"]:
            start = epoch.began
            for milestone in [*IDLE_UNTIL, None]:
                until = min(max(epoch.times[milestone][worker], start), end) if milestone else end
                spent.update(grown := history.growth(worker, start, until))
                spent[f"idle {milestone}"] += grown["idle_s"]
                start = until
    if not spent["core_s"]:
        return {}
    known_s = spent["kernel threads"] + sum(spent[f"{it} user"] + spent[f"{it} kernel"] for it in ROLES)
    of_cores = {
        **{f"computing: {role}": spent[f"{role} user"] for role in ROLES},
        **{
            f"sending and disk: {it}'s system calls": spent[f"{it} kernel"] for it in ROLES if it != "trainer"
        },
        "sending: interrupts, and other programs such as a tunnel": spent["busy_s"] - known_s,
        "disk: trainer's system calls": spent["trainer kernel"],
        "sending and disk: the kernel's threads": spent["kernel threads"],
        "waiting for the disk": spent["io_wait_s"],
        "waiting for a core that the host withholds": spent["stolen_s"],
        **{f"waiting for {what}": spent[f"idle {milestone}"] for milestone, what in IDLE_UNTIL.items()},
        "waiting for other machines, when done": spent["idle None"],
    }
    threads = {name.removeprefix("thread "): it for name, it in spent.items() if name.startswith("thread ")}
    of_time = {f"some task stalled on {it}": spent[f"{it}_pressure_s"] for it in ("cpu", "io", "memory")}
    of_time["the disk had requests"] = spent["disk_busy_s"]
    return {
        **{f"{name}, % of cores": 100 * it / spent["core_s"] for name, it in of_cores.items()},
        **{
            f"(the worker's threads `{name}`, % of cores)": 100 * it / spent["core_s"]
            for name, it in threads.items()
        },
        **{f"({name}, % of the time)": 100 * it / spent["seconds"] for name, it in of_time.items()},
        **{
            f"({it}, MB/s)": spent[f"{it}_bytes"] / 1e6 / spent["seconds"]
            for it in ("received", "sent", "read", "written")
        },
    }


def last_machines(history: History) -> Iterator[list[str]]:
    yield [
        "epoch",
        "worker",
        "done, s",
        "last step",
        "CPU a byte",
        "bytes",
        "busy, stolen, disk wait in the tail, %",
        "why",
    ]
    for epoch in history.epochs[:8]:
        done = epoch.times["done"]
        spent = {worker: history.growth(worker, epoch.began, epoch.released) for worker in done}
        moved = {worker: it["received_bytes"] + it["sent_bytes"] + 1 for worker, it in spent.items()}
        cost = {worker: it["busy_s"] / moved[worker] + 1e-18 for worker, it in spent.items()}
        for worker in sorted(done, key=lambda it: -done[it])[:LAST_SHOWN]:
            since = min(epoch.time_of("done", 0.5), done[worker] - 1)
            tail = history.growth(worker, since, done[worker])
            busy, stolen, disk = (
                tail[it] / max(tail["core_s"], 1e-9) for it in ("busy_s", "stolen_s", "io_wait_s")
            )
            step = min([*IDLE_UNTIL], key=lambda it: done[worker] - epoch.times[it][worker] > 1)
            work = moved[worker] / median(moved.values())
            if work >= MORE_WORK_FROM and busy + stolen + disk >= BUSY_FROM:
                why = "more work"
            elif busy + stolen + disk >= BUSY_FROM or step == "done":
                why = "a slower disk" if disk > busy + stolen else "a slower machine"
            else:
                why = awaited(history, epoch, worker, since)
            yield [
                str(epoch.number),
                worker,
                f"{done[worker] - epoch.began:.1f}",
                IDLE_UNTIL[step],
                f"{cost[worker] / quantile(cost.values(), 0.5):.2f} of the median's",
                f"{work:.2f}",
                f"{busy * 100:.0f}, {stolen * 100:.0f}, {disk * 100:.0f}",
                why,
            ]


def awaited(history: History, epoch: Epoch, worker: str, since: float) -> str:
    """What a worker with time to spare waited for."""
    done = epoch.times["done"][worker]
    for fault in history.lines["fault"] + history.lines["evicted"] + history.lines["replaced"]:
        if epoch.began < fault["t"] < done:
            return f"a fault: {fault.get('name', fault['kind'])}, {fault.get('worker') or fault['nodes']}"
    if owners := history.logged(worker, "owners", since, done):
        ((name, seconds),) = owners.most_common(1)
        return f"waiting for {len(owners)} peers, {seconds / max(owners.total(), 1e-9):.0%} of it for {name}"
    sent = {name: usage.growth(it, done - LAST_S, done)["sent_bytes"] for name, it in history.usage.items()}
    name = max(sent, key=lambda it: sent[it])
    return f"waiting for senders: {sent[name] / max(sum(sent.values()), 1):.0%} of the last bytes left {name}"


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    print(describe(json.loads((folder / "status.json").read_text()), read_lines(folder.glob("*.jsonl"))))
