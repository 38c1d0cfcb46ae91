"""The machines of one elastic job, and a scheduler that launches it again when it has ended."""

import json
import subprocess
import sys
import time
import zlib
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from cluster import TORCHRUN, GaveUp, Machine, Network, Process, Site, write_corpus
from etcd_server import Etcd

from .judge import Event, Mixes
from .trainer import BATCH

SAMPLE_BYTES = 16_384
BRIDGE = "10.9.0.254"
# Longer than `--evict-after`, so that a wait for it shows as a stall.
GIVE_UP_AFTER_S = 800
# With `--mix`: each source's quarters of an epoch, from the given epoch on.
QUARTERS = {
    0: {"class0": 3, "class1": 1, "class2": 0},
    6: {"class0": 1, "class1": 0, "class2": 3},
    20: {"class0": 1, "class1": 2, "class2": 1},
}


class ManyHosts(Network):
    HOSTS = tuple(f"h{number}" for number in range(240))


class LaunchEnded(Exception):
    pass


class Fleet:
    def __init__(self, folder: Path, options: Namespace) -> None:
        self.folder, self.options = folder, options
        # Three more than the ranks can share, so that epochs end in padding.
        epoch_samples = options.machines * options.steps * BATCH
        corpus = write_corpus(folder / "corpus", (7 if options.mix else 1) * epoch_samples + 3, SAMPLE_BYTES)
        self.checksums = {key: zlib.crc32(sample) for key, sample in corpus.items()}
        bits, pass_s = (
            8 * sum(map(len, corpus.values())) // (7 if options.mix else 1),
            options.pass_epochs * options.steps * options.step_s,
        )
        self.flags = ["--job", "churn", "--rate", f"{round(bits / pass_s)}bit", *options.flags]
        self.mixes = self._add_mixes(epoch_samples) if options.mix else None
        self.site = Site(folder)
        self.network = ManyHosts(self.site)
        self.etcd = self._start_etcd() if options.etcd else None
        self.machines: dict[str, Machine] = {}
        self.head = ManyHosts.HOSTS[0]
        self.began_at = time.monotonic()
        self.faults: list[tuple[float, str]] = []
        self.breaches: list[str] = []
        self._events: list[Event] = []
        (folder / "events.jsonl").touch()
        (folder / "beats.jsonl").touch()
        self._record = (folder / "events.jsonl").open("rb")
        self._unfinished_line = b""

    def _start_etcd(self) -> Etcd:
        self.network.sh(
            None,
            f"ip link set lo up; ip link set br0 address 02:00:00:00:01:00; ip addr add {BRIDGE}/24 dev br0",
        )
        etcd = Etcd(self.folder / "etcd", prefix=self.network.prefix(None))
        # It listens only on the bridge's loopback.
        forward = f"Tap(({BRIDGE!r}, 2379), ('127.0.0.1', {urlsplit(etcd.url).port}))"
        argv = [sys.executable, "-c", f"import sys; from faults.tap import Tap; {forward}; sys.stdin.read()"]
        self.network.holders["etcd"] = Process(
            [*self.network.prefix(None), *argv], stdin=subprocess.PIPE, cwd=Path(__file__).parents[1]
        )
        self.flags += ["--etcd", f"http://{BRIDGE}:2379"]
        return etcd

    def _add_mixes(self, epoch_samples: int) -> Mixes:
        """The sources are folders of the corpus, under their own names, so that the keys stay the same."""
        mixes = Mixes(2 * self.options.machines, {})
        self.flags += ["--readers", mixes.readers, "--epoch-samples", epoch_samples]
        for name in QUARTERS[0]:
            self.flags += ["--source", f"{name}={self.folder / 'corpus' / name}"]
        for epoch, quarters in QUARTERS.items():
            shares = ",".join(f"{name}={share}" for name, share in quarters.items())
            self.flags += ["--mix", shares + (f"@{epoch}ep" if epoch else "")]
            mixes.places[epoch] = {name: share * epoch_samples // 4 for name, share in quarters.items()}
        return mixes

    def say(self, line: str) -> None:
        print(f"{time.monotonic() - self.began_at:7.1f} s  {line}", flush=True)

    def note_fault(self, name: str) -> None:
        self.faults.append((time.monotonic(), name))
        (self.folder / "faults.json").write_text(json.dumps(self.faults))
        self.say(name)

    def live(self) -> list[str]:
        return [host for host, machine in self.machines.items() if machine.process.poll() is None]

    def members(self) -> list[str]:
        """The live machines that are no spares."""
        return [host for host in self.live() if "worker" in self.machines[host].nodes()]

    def start(self, host: str | None = None) -> str:
        """Runs the line on that host, or on a new one, which has an empty disk and another address."""
        host = host or self._unused_host()
        options = self.options
        torchrun = ["--nnodes", f"{options.machines // 2 + 1}:{options.machines}", "--rdzv-backend", "c10d"]
        torchrun += ["--rdzv-endpoint", f"{self.head}:29400", "--max-restarts", options.max_restarts]
        script = [Path(__file__).with_name("trainer.py"), options.step_s, options.group_timeout_s]
        script += [options.machines * BATCH] if self.mixes else []
        corpus = {"RESHUFFLE_CORPUS": None} if self.mixes else {}
        command = [*TORCHRUN, *torchrun, *script]
        self.machines[host] = self.network.start(host, *self.flags, command=command, **corpus)
        return host

    def _unused_host(self) -> str:
        """Hosts that were lost are used again in the end, so that a run can last for hours."""
        if fresh := next((host for host in ManyHosts.HOSTS if host not in self.machines), None):
            return fresh
        host = next(host for host in self.machines if host not in self.live())
        self.network.sh(None, f"rm -rf {self.machines.pop(host).dir}")
        self.plug(host, is_in=True)
        return host

    def fill(self) -> None:
        for _ in range(self.options.machines - len(self.live())):
            self.start()

    def launch(self, *, leaving: str | None = None) -> None:
        """Stops what is left of the last launch, and starts the next on those machines and on new ones.

        The host that it is `leaving` alone is not stopped, and gets no place.
        """
        kept = [host for host in self.live() if host != leaving]
        for host in kept:
            self.machines[host].process.terminate()
        for host in kept:
            self.machines[host].process.stop(grace_s=45)
        self.head = kept[0] if kept else self._unused_host()
        self.note_fault("launch")
        for host in kept or [self.head]:
            self.start(host)
        for _ in range(self.options.machines - max(1, len(kept))):
            self.start()

    def plug(self, host: str, *, is_in: bool) -> None:
        """A machine that is unplugged closes no connection."""
        self.network.sh(None, f"ip link set to-{host} {'master br0' if is_in else 'nomaster'}")

    def events(self) -> list[Event]:
        *lines, self._unfinished_line = (self._unfinished_line + self._record.read()).split(b"\n")
        self._events += map(json.loads, lines)
        return self._events

    def beats(self) -> list[Event]:
        return [json.loads(line) for line in (self.folder / "beats.jsonl").read_text().split("\n")[:-1]]

    def await_event(self, is_it: Callable[[Event], bool]) -> Event:
        """The first from now on."""
        seen, deadline = len(self.events()), time.monotonic() + GIVE_UP_AFTER_S
        while not (found := next(filter(is_it, self.events()[seen:]), None)):
            if "keep-command" not in self.machines[self.head].nodes() and self._has_the_head_trained():
                raise LaunchEnded(self.machines[self.head].log.read_text()[-1500:])
            if time.monotonic() > deadline:
                raise GaveUp(f"training has stood for {GIVE_UP_AFTER_S} s")
            time.sleep(0.1)
        return found

    def _has_the_head_trained(self) -> bool:
        launched_at = max(at for at, name in self.faults if name == "launch")
        return self.head not in self.live() or any(event["t"] > launched_at for event in self._events[-1:])

    def await_training(self) -> None:
        """Until all members train, and have begun an epoch together."""
        while True:
            first = self.await_event(lambda it: it["kind"] == "step")
            step = self.await_event(lambda it, first=first: "samples" in it and it["epoch"] > first["epoch"])
            group = next(it for it in self._events if it["group"] == step["group"])
            if step["group"] == first["group"] and group["ranks"] >= len(self.members()):
                return

    def close(self) -> None:
        for machine in self.site.machines:
            machine.cut_power()
        if self.etcd:
            self.etcd.kill()
        self.network.close()
        self._record.close()
