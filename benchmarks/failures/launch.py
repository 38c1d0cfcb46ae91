"""An elastic launch under real torchrun, with a network namespace for each machine."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from cluster import TORCHRUN, Machine, Network, Site, write_corpus

HOSTS, STEPS, BATCH, SAMPLE_BYTES = "abcd", 20, 8, 32_768
STEP_S = 0.4
# A pass over the link takes half of an epoch's training.
PASS_S = STEPS * STEP_S / 2
# The first fill of a launch that fails while its ranks wait for that.
LONG_FILL_S = 90
GIVE_UP_AFTER_S = 700

Event = dict[str, Any]


@dataclass
class Cost:
    """In seconds. The three add up to all that training has lost."""

    until_the_group: float
    until_the_batch: float
    later_stalls: float


class Launch:
    def __init__(self, folder: Path, transport: str, *, fails_in_the_fill: bool = False) -> None:
        self.fails_in_the_fill = fails_in_the_fill
        corpus_bits = len(HOSTS) * STEPS * BATCH * SAMPLE_BYTES * 8
        write_corpus(folder / "corpus", len(HOSTS) * STEPS * BATCH, SAMPLE_BYTES)
        self.folder, self.site = folder, Site(folder)
        self.network = Network(self.site)
        self.flags: list[object] = [
            "--job",
            "failures",
            "--transport",
            transport,
            "--rate",
            f"{round(corpus_bits / (LONG_FILL_S if fails_in_the_fill else PASS_S))}bit",
        ]
        self.machines: dict[str, Machine] = {}
        self.head, self.group_timeout_s = HOSTS[0], 1800
        (folder / "events.jsonl").touch()

    def start(self, hosts: str, **variables: object) -> None:
        torchrun = (
            f"--nnodes 2:{len(HOSTS)} --max-restarts 9 --rdzv-backend c10d --rdzv-endpoint {self.head}:29400"
        )
        script = [Path(__file__).with_name("trainer.py"), STEP_S, self.group_timeout_s]
        for host in hosts:
            command = [*TORCHRUN, *torchrun.split(), *script]
            self.machines[host] = self.network.start(host, *self.flags, command=command, **variables)

    def events(self, after: float) -> list[Event]:
        lines = (self.folder / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["t"] > after]

    def await_event(self, is_it: Callable[[Event], bool], after: float = 0) -> Event:
        deadline = time.monotonic() + GIVE_UP_AFTER_S
        while not (found := next(filter(is_it, self.events(after)), None)):
            if time.monotonic() > deadline or all(
                it.process.poll() is not None for it in self.machines.values()
            ):
                logs = (f"--- {host}\n{it.log.read_text()[-1500:]}" for host, it in self.machines.items())
                raise RuntimeError("training does not go on\n" + "\n".join(logs))
            time.sleep(0.05)
        return found

    def await_time_to_fail(self) -> None:
        """Returns halfway through an epoch that is not the first, or once all ranks wait for the first."""
        if self.fails_in_the_fill:
            self.await_event(lambda it: it["kind"] == "group" and it["ranks"] == len(HOSTS))
            time.sleep(2)
            if any(it["kind"] == "batch" for it in self.events(0)):
                raise RuntimeError("the fill has ended before the failure")
            return
        place = {"step": STEPS // 2, "ranks": len(HOSTS)}.items()
        self.await_event(lambda it: place <= it.items() and it["epoch"] > 0, time.monotonic())

    def cost_since(self, failed_at: float, *, regroups: bool = True) -> Cost:
        """Later stalls count until the next epoch's first batch."""
        since = self.await_event(lambda it: it["kind"] == "group", failed_at)["t"] if regroups else failed_at
        first = self.await_event(lambda it: it["kind"] == "batch", since)
        last = self.await_event(lambda it: it.get("epoch", -1) > first["epoch"], since)
        events = [it for it in self.events(failed_at) if it["t"] <= last["t"]]
        group_at = max(
            [failed_at, *(it["t"] for it in events if it["kind"] == "group" and it["t"] < first["t"])]
        )
        times = [it["t"] for it in events if it["kind"] == "batch" and it["t"] >= first["t"]]
        stalls = sum(max(0, later - earlier - STEP_S) for earlier, later in pairwise(times))
        return Cost(group_at - failed_at, first["t"] - group_at, stalls)

    def close(self) -> None:
        for machine in self.site.machines:
            machine.cut_power()
        self.network.close()
