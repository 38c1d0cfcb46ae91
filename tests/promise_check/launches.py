"""PyTorch trainers under `reshuffle run` and torchrun, on machines that fail, and a scheduler that launches
them again.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from job import IP, WORKERS, Disk, sh, write_corpus
from rounds import until

MACHINES = WORKERS[:5]
EVICT_AFTER_S, LAUNCH_TIMEOUT_S = 15, 30
BOUND_S = 150  # PyTorch's own timeouts, of 30 s, may follow each other.


def processes(host):
    """{pid: argv} of what runs on a machine."""
    found = {}
    for pid in map(int, sh("ip", "netns", "pids", host).split()):
        with contextlib.suppress(OSError):
            found[pid] = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Site:
    def __init__(self, root, settings):
        self.root, self.settings, self.rng = root, settings, random.Random(settings["seed"])
        self.runs, self.hosts, self.launches = {}, [], 0

    def __enter__(self):
        corpus = write_corpus(self.root / "corpus", self.settings, self.rng)
        self.note("job", settings=self.settings, corpus=corpus)
        sh("reshuffle", "credentials", self.root / "keys")
        self.disks = {host: Disk(self.root / host) for host in MACHINES}
        return self

    def __exit__(self, *_):
        for host in MACHINES:
            self.kill(host)
            for log in self.disks[host].path.glob("*/*/logs/*.log"):
                shutil.copy(log, self.root / f"{host}-{log.name}")
            self.disks[host].unmount()
        self.plug_in()
        for log in self.root.glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.note("exit", node=log.stem, code="a panic", text=line)
        if (self.root / "checkpoint").exists():
            saved = json.loads((self.root / "checkpoint").read_text())
            self.note("ledger", epochs=saved["ledger"], resume_at=saved["state"]["resume_at"])
        self.note("end")

    def note(self, kind, **fields):
        with (self.root / "record.jsonl").open("a") as record:
            record.write(json.dumps({"kind": kind, "t": time.monotonic(), **fields}) + "\n")

    def launch(self, hosts=None):
        """On three or four machines. The first is the head."""
        self.hosts = hosts or self.rng.sample(MACHINES, self.rng.choice([3, 4]))
        self.launches += 1
        self.ranks = self.rng.choice([1, 1, 2])
        self.note("launch", hosts=self.hosts)
        for host in self.rng.sample(self.hosts, len(self.hosts)):
            self.start(host)

    def start(self, host):
        settings, head = self.settings, self.hosts[0]
        flags = f"--evict-after {EVICT_AFTER_S}s --launch-timeout {LAUNCH_TIMEOUT_S}s"
        flags += "".join(f" --{name} {settings[name]}" for name in ["seed", "transport", "scheme", "spare"])
        if settings["is_elastic"]:
            place = f"--nnodes 2:5 --max-restarts 100 --rdzv-backend c10d --rdzv-endpoint {head}:29400"
            place += " --rdzv-conf last_call_timeout=5,join_timeout=30,read_timeout=30"
        else:
            place = f"--nnodes {len(self.hosts)} --node-rank {self.hosts.index(host)} --master-addr {head}"
            place += " --rdzv-conf timeout=30"
        machine = ["ip", "netns", "exec", host, "unshare", "--uts"]
        machine += ["sh", "-c", 'hostname "$0" && exec "$@"', host]
        run = ["reshuffle", "run", "--corpus", self.root / "corpus", "--credentials", self.root / "keys"]
        run += ["--dir", self.disks[host].path / "dir", *flags.split(), "--"]
        torchrun = ["torchrun", *place.split(), "--nproc-per-node", str(self.ranks), "--no-python"]
        trainer = [sys.executable, "-B", Path(__file__).with_name("torch_trainer.py"), self.root]
        variables = os.environ | {"GLOO_SOCKET_IFNAME": "eth0", "OMP_NUM_THREADS": "1"}
        with (self.root / f"{host}.log").open("a") as log:
            print(f"--- launch {self.launches} started at {time.monotonic():.3f}", file=log, flush=True)
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.runs[host] = subprocess.Popen(machine + run + torchrun + trainer, env=variables, **streams)

    def kill(self, host):
        while found := processes(host):
            send(found, signal.SIGKILL)
            time.sleep(0.05)
        if run := self.runs.pop(host, None):
            run.wait()

    def unplug(self, host):
        sh("ip", "link", "set", host, "nomaster")

    def plug_in(self):
        for host in MACHINES:
            sh("ip", "link", "set", host, "master", "br0")

    def cut_power(self, host):
        """Nobody is told, and what was not synced is lost."""
        self.note("fault", what="power cut", hosts=[host])
        self.unplug(host)
        send(processes(host), signal.SIGSTOP)
        with self.disks[host].power_cut():
            self.kill(host)

    def goes_on(self):
        """Waits for two more epochs."""
        self.note("expect", rule="launch_goes_on", bound=BOUND_S)

        def epochs():
            return (self.root / "record.jsonl").read_text().count('"kind": "trained"')

        wanted = epochs() + 2
        return until(lambda: time.sleep(0.1) or epochs() >= wanted, BOUND_S)

    def ends(self, outcome):
        """Waits for every `run` to end. `outcome` is "failure", "success" or "any"."""
        self.note("expect", rule="launch_ends", bound=BOUND_S, hosts=list(self.runs), outcome=outcome)
        deadline = time.monotonic() + BOUND_S
        for host, run in list(self.runs.items()):
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.note("ended", host=host, code=run.wait(max(0, deadline - time.monotonic())))
                until(lambda host=host: not processes(host), 10)
                if left := processes(host):
                    self.note("left", host=host, processes=list(map(" ".join, left.values())))
        for host in list(self.runs):
            self.kill(host)
        self.plug_in()


def node_dies(site):
    for _ in range(site.rng.randint(1, 3)):
        host = site.rng.choice([site.hosts[0], *site.runs])
        roles = ("master", "sender", "relay", "worker")
        if nodes := [(argv[1], pid) for pid, argv in processes(host).items() if set(argv[1:2]) & set(roles)]:
            role, pid = site.rng.choice(sorted(nodes))
            site.note("fault", what=f"kill {role}", hosts=[host])
            send([pid], signal.SIGKILL)
        time.sleep(site.rng.random())


def blip(site):
    """One machine is cut off or paused, for less than any timeout. Or all are suspended."""
    host, how = site.rng.choice(list(site.runs)), site.rng.choice(["cut", "pause", "suspend"])
    hosts = list(site.runs) if how == "suspend" else [host]
    site.note("fault", what=how, hosts=hosts)
    paused = [pid for it in hosts for pid in processes(it) if how != "cut"]
    send(paused, signal.SIGSTOP)
    if how == "cut":
        site.unplug(host)
    time.sleep(site.rng.uniform(0.5, 5))
    site.plug_in()
    send(paused, signal.SIGCONT)


def rank_dies(site):
    host = site.rng.choice(list(site.runs))
    site.note("fault", what="kill ranks", hosts=[host])
    send([pid for pid, argv in processes(host).items() if argv[1:2] == ["-B"]], signal.SIGKILL)
    if not site.settings["is_elastic"]:
        site.ends("failure")
        site.launch(site.hosts)


def preempted(site):
    number = site.rng.choice([signal.SIGTERM, signal.SIGKILL])
    site.note("fault", what=number.name, hosts=list(site.runs))
    send([run.pid for run in site.runs.values()], number)
    site.ends("failure")
    site.launch()


def machine_lost(site):
    """It comes back with its disk or a blank one: into an elastic launch, and else perhaps into the next."""
    host = site.rng.choice(site.hosts)
    site.cut_power(host)
    if site.rng.random() < 0.4:
        shutil.rmtree(site.disks[host].path / "dir", ignore_errors=True)
    if site.settings["is_elastic"] and host != site.hosts[0]:
        if site.rng.random() < 0.6:
            time.sleep(2)
            site.goes_on()
        site.plug_in()
        site.start(host)
        time.sleep(15)
    else:
        site.ends("failure")
        site.launch()


def lost_at_the_start(site):
    preempted(site)
    time.sleep(site.rng.uniform(0, 6))
    site.cut_power(host := site.rng.choice(site.hosts))
    if site.settings["is_elastic"] and host != site.hosts[0]:
        site.goes_on()
        site.plug_in()
        site.start(host)
        time.sleep(15)
    else:
        site.ends("failure")
        site.launch()


ROUNDS = {node_dies: 2, blip: 2, rank_dies: 1, preempted: 2, machine_lost: 2, lost_at_the_start: 1}


def name_the_machines(folder):
    (folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{IP[it]} {it}\n" for it in MACHINES))
    sh("mount", "--bind", folder / "hosts", "/etc/hosts")


def run_job(root, settings, choices, deadline):
    with Site(root, settings) as site:
        site.launch()
        for play in random.Random(settings["seed"]).choices(list(choices), list(choices.values()), k=8):
            if not site.goes_on():
                return
            if time.monotonic() > deadline:
                break
            site.note("round", name=play.__name__)
            time.sleep(site.rng.random())
            play(site)
        if site.goes_on():
            site.note("round", name="finish")
            (root / "finish").touch()
            site.ends("any" if settings["is_elastic"] else "success")
