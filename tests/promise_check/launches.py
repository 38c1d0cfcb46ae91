"""Real trainers under `reshuffle run` and torchrun, on machines that fail, and a scheduler that launches them
again.
"""

import contextlib
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import launch_references
import mixes
import views
from checker import load
from job import ETCD, IP, NAME, WORKERS, Disk, command, etcd_argv, fail_calls, sh, write_corpus
from reader_jobs import Curator
from rounds import until
from store import Store

MACHINES = WORKERS[:5]
STAGES = ["pack", "bucket", "group"]  # A loop over a `Stream` with this stage.
FRAMEWORKS = ["ddp", "epoch_loader", "accelerate", "lightning", "transformers", *STAGES]
EVICT_AFTER_S, LAUNCH_TIMEOUT_S = 15, 30
BOUND_S = 150  # PyTorch's own timeouts, of 30 s, may follow each other.


def settings_for(frameworks, base, rng):
    if base["mixes"]:  # These two cannot take a batch sampler, which mixes need on changing machines.
        frameworks = [it for it in frameworks if it not in ("ddp", "transformers")]
    framework = rng.choice([it for it in frameworks if it not in STAGES or not base["upgrade_from"]])
    settings = {"framework": framework, "masters": rng.choice([1, 1, 2, 3])}
    # The first launch that has a `--job`. Any after launch 1 adopts the job.
    settings["named_from"] = rng.choice([None, 2, 3] + [1, 1] * (not base["upgrade_from"]))
    if (framework in STAGES or base["readers"]) and base["samples"] < 601:
        settings |= {"samples": 601, "size": 12_000}
    if framework in STAGES:
        settings |= {"stage": framework, "has_a_laggard": rng.random() < 0.25}
        settings["on_error"] = rng.choice(["raise", "skip", "replace"])
    if base["readers"]:
        settings["by_steps"] = framework in ("epoch_loader", "accelerate", "lightning") and (
            rng.random() < 0.85 or bool(base["mixes"])
        )
        settings["readers"] = rng.choice([15, 16, 24]) if settings["by_steps"] else 24
        if not settings["by_steps"] and framework not in STAGES:
            # A `batch_size` resumes on other machines only if its batches are whole steps.
            settings |= {"readers": 120, "samples": 1195, "size": 6000}
    return settings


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
        self.runs, self.hosts, self.launches, self.etcd = {}, [], 0, None
        # Whether the launch may have more machines than it begins with.
        self.has_room = True
        self.evict_after_s = EVICT_AFTER_S
        self.seed, self.order, self.begins_anew, self.began = settings["seed"], [], False, 0
        self.lines = [settings["mixes"]]  # The launches have had these mixes, in this order.

    def __enter__(self):
        corpus, self.row_flags = write_corpus(self.root / "corpus", self.settings, self.rng)
        corpus, lists = views.choose(self.root, corpus, self.settings)
        self.note("job", settings=self.settings, corpus=corpus)
        sh("reshuffle", "credentials", self.root / "keys")
        self.corpus_bytes = sum(size for _, size in corpus.values())
        self.curator = Curator(self, corpus) if self.settings["changes"] else None
        if self.curator or lists:
            sh("reshuffle", "index", *(it for it in self.selection() if it != "--corpus"), *lists)
        self.disks = {host: Disk(self.root / host) for host in MACHINES}
        self.start_etcd()
        self.store = Store(self.root / "corpus") if self.settings["has_store"] else None
        return self

    def __exit__(self, *_):
        self.kill_etcd()
        for host in MACHINES:
            self.kill(host)
            for log in self.disks[host].path.glob("*/*/logs/*.log"):
                shutil.copy(log, self.root / f"{host}-{log.name}")
            self.disks[host].unmount()
        self.plug_in()
        if self.store:
            self.store.close()
        for log in self.root.glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.note("exit", node=log.stem, code="a panic", text=line)
        self.note("end")

    def note(self, kind, **fields):
        with (self.root / "record.jsonl").open("a") as record:
            record.write(json.dumps({"kind": kind, "t": time.monotonic(), **fields}) + "\n")

    def command(self, *argv, timeout):
        return command("reshuffle", *argv, "--credentials", self.root / "keys", timeout=timeout)

    def addresses(self, _masters=None):
        """Of the masters, as a running worker has them."""
        lines = [it for host in self.runs for it in processes(host).values() if it[1:2] == ["worker"]]
        found = [re.search(r"--master[ =](\S+)", " ".join(it))[1] for it in lines]
        return found[0] if found else f"{self.head}:7400"

    def selection(self):
        """The guide asks for a manifest if the corpus may change, and a view needs one."""
        s, corpus = self.settings, "s3://bucket" if self.settings["has_store"] else self.root / "corpus"
        flags = views.sources(corpus, s) or ["--corpus", corpus]
        return (
            flags
            + self.row_flags
            + ["--validation=val"] * s["validation"]
            + [f"--manifest={self.root}/manifest"] * (s["changes"] or s["view"])
            + views.flags(s)
        )

    def job_flags(self, line=None):
        """All that decides the slices."""
        s = self.settings
        flags = mixes.flags(s, line or self.lines[-1])
        flags += [f"--seed={self.seed}", *(f"--{it}={s[it]}" for it in ["transport", "scheme", "spare"])]
        flags += [f"--readers={s['readers']}", f"--rounds={s['rounds']}"] * bool(s["readers"])
        return self.selection() + flags + self.order

    def is_named(self):
        return self.launches >= (self.settings["named_from"] or math.inf)

    def start_etcd(self):
        if self.settings["etcd"]:
            with (self.root / "etcd.log").open("a") as log:
                argv = ["ip", "netns", "exec", "etcd", *etcd_argv(self.root / "etcd")]
                self.etcd = subprocess.Popen(argv, stdout=log, stderr=log)

    def kill_etcd(self, wipes=False):
        if self.etcd:
            self.etcd.kill()
            self.etcd.wait()
        if wipes:
            shutil.rmtree(self.root / "etcd", ignore_errors=True)

    def launch(self, hosts=None, without=None, ranks=None, begins_anew=False, has_room=True):
        """On three or four machines. The first has torchrun's store. It is also the head, unless the launch
        is one that can outlive its head.
        """
        machines = [host for host in MACHINES if host != without]
        hosts = hosts or self.rng.sample(machines, self.rng.choice([3, 4]))
        earlier, self.hosts, self.begins_anew = self.hosts, hosts, begins_anew
        # Only here does the guide ask for the operator's word: the silent machine may go on with a majority.
        evicts = self.settings["is_elastic"] or self.settings["masters"] > 1
        is_minority = 2 * len(set(earlier) & set(self.hosts)) < len(earlier)
        has_a_master = bool(without) and any(argv[1:2] == ["master"] for argv in processes(without).values())
        self.replaces = has_a_master and evicts and is_minority and not self.settings["etcd"]
        self.head = self.hosts[self.settings["is_elastic"] and self.settings["masters"] > 1]
        self.launches, self.has_room = self.launches + 1, has_room
        self.ranks = ranks or self.rng.choice([1, 1, 2])
        self.note("launch", hosts=self.hosts, head=self.head, replaces=self.replaces)
        for host in self.rng.sample(self.hosts, len(self.hosts)):
            self.start(host)

    def start(self, host):
        settings, store = self.settings, self.hosts[0]
        flags = f"--evict-after {self.evict_after_s}s --launch-timeout {LAUNCH_TIMEOUT_S}s"
        flags += "".join(f" --{name} {settings['masters']}" for name in ["masters", "senders", "relays"])
        flags += " --direct-writes-from 1" * settings["direct_writes"]
        if self.store:
            flags = re.sub(r"--senders \d+", "--senders auto", flags)
        flags += f" --etcd {ETCD}" * settings["etcd"] + f" --head {self.head}" * (self.head != store)
        flags += " --replace" * self.replaces + f" --job {NAME}" * self.is_named()
        flags += " --new-job" * (self.begins_anew and self.is_named())
        if settings["is_elastic"]:
            most = len(MACHINES) if self.has_room else len(self.hosts)
            place = f"--nnodes 2:{most} --max-restarts 100 --rdzv-backend c10d --rdzv-endpoint {store}:29400"
            # These two put SIGTERM off until a batch ends, so torchrun may need 30 s more to restart them.
            join_s = 60 if settings["framework"] in ("lightning", "transformers") else 30
            place += f" --rdzv-conf last_call_timeout=5,join_timeout={join_s},read_timeout=30"
        else:
            place = f"--nnodes {len(self.hosts)} --node-rank {self.hosts.index(host)} --master-addr {store}"
            place += " --rdzv-conf timeout=30"
        machine = ["ip", "netns", "exec", host, "unshare", "--uts"]
        machine += ["sh", "-c", 'hostname "$0" && exec "$@"', host]
        earlier = self.launches == 1 and settings["upgrade_from"]
        program, python = (
            (f"{earlier}/reshuffle", f"{earlier}/python") if earlier else ("reshuffle", sys.executable)
        )
        run = [program, "run", *self.job_flags(), "--credentials", self.root / "keys"]
        run += ["--dir", self.disks[host].path / "dir", *flags.split(), "--"]
        torchrun = ["torchrun", *place.split(), "--nproc-per-node", str(self.ranks), "--no-python"]
        trainer = [python, "-B", Path(__file__).with_name("torch_trainer.py"), self.root]
        trainer += ["--earlier"] * bool(earlier)
        variables = os.environ | {"GLOO_SOCKET_IFNAME": "eth0", "OMP_NUM_THREADS": "1", "TMPDIR": self.root}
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

    def cut_power(self, *hosts):
        """Nobody is told, and what was not synced is lost."""
        self.note("fault", what="power cut", hosts=hosts)
        for host in hosts:
            self.unplug(host)
            send(processes(host), signal.SIGSTOP)
        for host in hosts:
            with self.disks[host].power_cut():
                self.kill(host)

    def wipe(self, host):
        self.note("fault", what="blank disk", hosts=[host])
        shutil.rmtree(self.disks[host].path / "dir", ignore_errors=True)

    def worker_on(self, host):
        """The name of the worker that runs there, if one does."""
        return next((argv[3] for argv in nodes_of("worker", [host]).values()), None)

    def has_a_command(self):
        return any(
            argv[1].endswith("/torchrun")
            for host in self.runs
            for argv in processes(host).values()
            if argv[1:]
        )

    def epochs(self):
        """How many have been trained to their end. One that was trained again counts again."""
        return (self.root / "record.jsonl").read_text().count('"kind": "trained"')

    def goes_on(self):
        """Waits for two more epochs."""
        self.note("expect", rule="launch_goes_on", bound=BOUND_S)
        wanted = self.epochs() + 2
        until(lambda: time.sleep(0.1) or self.epochs() >= wanted or self.has_ended(), BOUND_S)
        return self.epochs() >= wanted

    def has_ended(self):
        return all(run.poll() is not None for run in self.runs.values())

    def last_epochs(self):
        """As `status` has them."""
        code, out, _ = self.command("status", self.addresses(), "--json", timeout=20)
        return json.loads(out)["epochs"] if code == 0 else []

    def logs(self):
        """Of the latest launch."""
        return [(self.root / f"{host}.log").read_text().rpartition("--- launch")[2] for host in self.hosts]

    def steps(self):
        """Those of the latest job."""
        events = load(self.root / "record.jsonl")
        return [it for it in events if it["kind"] == "step" and it["t"] > self.began]

    def goes_on_or_ends(self, only_for_replace=False):
        """Either will do. The machines are then launched again."""
        wanted = self.epochs() + 2
        until(lambda: time.sleep(0.1) or self.has_ended() or self.epochs() >= wanted, BOUND_S)
        if self.epochs() >= wanted:
            preempted(self)
        else:
            self.ends("failure", bound=1)
            if only_for_replace:
                self.note("could_not_tell", asks_for_replace=any("--replace" in it for it in self.logs()))
            self.launch()

    def ends(self, outcome, hosts=None, bound=BOUND_S):
        """Waits for `run` to end there, or everywhere. `outcome` is "failure", "success" or "any"."""
        runs = {host: self.runs[host] for host in hosts or self.runs}
        self.note("expect", rule="launch_ends", bound=bound, hosts=list(runs), outcome=outcome)
        deadline = time.monotonic() + bound
        for host, run in runs.items():
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.note("ended", host=host, code=run.wait(max(0, deadline - time.monotonic())))
                until(lambda host=host: not processes(host), 10)
                if left := processes(host):
                    self.note("left", host=host, processes=list(map(" ".join, left.values())))
        for host in runs:
            self.kill(host)
        self.plug_in()

    def ends_well(self):
        """A machine that was about to join an elastic launch finds nobody left."""
        self.ends("any" if self.settings["is_elastic"] else "success")

    def stop(self):
        """The trainers stop by themselves after their next batch, and save."""
        (self.root / "stop").touch()
        self.ends_well()
        (self.root / "stop").unlink()


def node_dies(site):
    for _ in range(site.rng.randint(1, 3)):
        host = site.rng.choice([site.head, *site.runs])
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


def preempted(site, number=None):
    number = number or site.rng.choice([signal.SIGTERM, signal.SIGKILL])
    site.note("fault", what=number.name, hosts=list(site.runs))
    send([run.pid for run in site.runs.values()], number)
    site.ends("failure")
    site.launch()


def stopped(site):
    site.stop()
    site.launch()


def recover(site, host, waits=True):
    """An elastic launch goes on without the machine, and takes it back. Any other ends, and is made again."""
    if host == site.hosts[0] != site.head:
        # The job is whole, but torchrun has lost its store. It then hangs, also with no `run` around it.
        # Once it does, it ignores SIGTERM. Where it ends instead, so must `run`.
        waits_it_out = site.rng.random() < 0.3
        seconds = BOUND_S if waits_it_out else site.rng.uniform(0, 30)
        if until(lambda: time.sleep(0.5) or not site.has_a_command(), seconds) and waits_it_out:
            site.ends("failure")
            site.launch()
        else:
            preempted(site, signal.SIGKILL if waits_it_out else None)
        return
    if not site.settings["is_elastic"] or host == site.hosts[0]:
        site.ends("failure")
        site.launch()
        return
    if waits or host == site.head:
        time.sleep(2)
        site.goes_on()
    site.plug_in()
    if host == site.head:
        preempted(site)
    else:
        site.kill(host)
        site.start(host)
        time.sleep(15)


def machine_lost(site):
    """It comes back with its disk or a blank one: into an elastic launch, and else perhaps into the next."""
    site.cut_power(host := site.rng.choice(site.hosts))
    if site.rng.random() < 0.4:
        site.wipe(host)
    recover(site, host, waits=site.rng.random() < 0.6)


def launch_anew(site, has_room):
    """Returns a machine whose loss the launch outlives, its worker's name, and a blank machine outside it."""
    site.note("fault", what="SIGKILL", hosts=list(site.runs))
    send([run.pid for run in site.runs.values()], signal.SIGKILL)
    site.ends("failure")
    site.launch(site.rng.sample(MACHINES, 4), has_room=has_room)
    until(lambda: time.sleep(0.2) or all(map(site.worker_on, site.hosts)), BOUND_S)
    site.goes_on()
    host = site.rng.choice([it for it in site.hosts[1:] if it != site.head])
    [outsider] = set(MACHINES) - set(site.hosts)
    site.wipe(outsider)
    return host, site.worker_on(host), outsider


def takes_over(site, newcomer, host, name):
    until(lambda: time.sleep(0.2) or site.worker_on(newcomer), BOUND_S)
    site.note("place", host=newcomer, expected=name, found=site.worker_on(newcomer))
    site.hosts[site.hosts.index(host)] = newcomer
    site.plug_in()
    site.goes_on()


def replaced(site):
    """A blank machine comes for one that has died silently, in a launch that has room for both."""
    host, name, newcomer = launch_anew(site, has_room=True)
    site.cut_power(host)
    time.sleep(site.rng.uniform(0, 20))
    site.start(newcomer)
    takes_over(site, newcomer, host, name)


def spare_waits(site):
    """A spare outwaits the launch's timeout and a short cut, and then takes a lost machine's place."""
    host, name, spare = launch_anew(site, has_room=False)
    site.start(spare)
    time.sleep(LAUNCH_TIMEOUT_S - 10)
    site.note("fault", what="cut", hosts=[host])
    site.unplug(host)
    time.sleep(site.rng.uniform(6, 9.5))
    site.plug_in()
    time.sleep(6)
    site.note("place", host=host, expected=name, found=site.worker_on(host))
    site.note("place", host=spare, expected=None, found=site.worker_on(spare))
    site.cut_power(host)
    takes_over(site, spare, host, name)


def lost_in_a_wait(site):
    """A machine is lost while no rank is in a collective call, and `--evict-after` is of no help."""
    site.evict_after_s = 3600
    host, _, _ = launch_anew(site, has_room=True)
    site.note("fault", what="pause worker", hosts=[host])
    send(nodes_of("worker", [host]), signal.SIGSTOP)  # All ranks then come to wait for the next epoch.
    time.sleep(8)
    if number := site.rng.choice([signal.SIGTERM, signal.SIGKILL, None]):
        site.note("fault", what=number.name, hosts=[host])
        site.runs[host].send_signal(number)
    else:
        site.cut_power(host)
    if site.goes_on():
        site.kill(host)
        site.evict_after_s = EVICT_AFTER_S
        preempted(site, signal.SIGKILL)


def lost_at_the_start(site):
    earlier, had_a_master = set(site.hosts), {it for it in site.hosts if nodes_of("master", [it])}
    preempted(site)
    time.sleep(site.rng.uniform(0, 6))
    site.cut_power(host := site.rng.choice(site.hosts))
    # A known issue: the earlier launch may be going on behind a partition, for all that the rest can tell.
    is_minority = 2 * len(earlier & set(site.hosts) - {host}) < len(earlier)
    cannot_tell = host in had_a_master and is_minority and not site.settings["etcd"]
    if host == site.head != site.hosts[0]:  # Whether the others can go on depends on how far they had come.
        site.goes_on_or_ends()
    elif cannot_tell and site.settings["is_elastic"] and host != site.hosts[0]:
        site.goes_on_or_ends(only_for_replace=True)
    else:
        recover(site, host)


def one_run_ends(site):
    host, number = site.rng.choice(site.hosts), site.rng.choice([signal.SIGTERM, signal.SIGKILL])
    site.note("fault", what=number.name, hosts=[host])
    site.runs[host].send_signal(number)
    site.ends("failure", [host])
    recover(site, host, waits=site.rng.random() < 0.5)


def cut_off(site):
    """For longer than every timeout, while all on the machine runs on."""
    site.note("fault", what="cut off", hosts=[host := site.rng.choice(site.hosts)])
    site.unplug(host)
    recover(site, host)


def earlier_launch_wakes(site):
    """One machine is frozen while the others are launched again without it."""
    site.note("fault", what="frozen", hosts=[host := site.rng.choice(site.hosts)])
    send(processes(host), signal.SIGSTOP)
    others = [it for it in site.runs if it != host]
    send([site.runs[it].pid for it in others], signal.SIGTERM)
    site.ends("failure", others)
    site.launch(without=host)
    if site.rng.random() < 0.5:
        site.goes_on()
    else:
        time.sleep(site.rng.uniform(0, 8))
    send(processes(host), signal.SIGCONT)
    if site.settings["is_elastic"]:  # It may rightly join.
        time.sleep(10)
        site.runs[host].terminate()
    site.ends("failure", [host])


def blackout(site):
    """All machines lose their power. Some come back blank, and so may etcd."""
    site.cut_power(*site.runs)
    site.kill_etcd(wipes=site.rng.random() < 0.3)
    for host in MACHINES:
        if site.rng.random() < 0.2:
            site.wipe(host)
    site.plug_in()
    site.start_etcd()
    site.launch()


def samples_damaged(site):
    """A running worker's samples are deleted or written over."""
    host, deletes = site.rng.choice(list(site.runs)), site.rng.random() < 0.4
    site.note("fault", what="delete samples" if deletes else "damage samples", hosts=[host])
    for path in site.disks[host].path.glob("dir/**/reshuffle.data"):
        if deletes:
            path.unlink()
            continue
        with path.open("r+b") as file:
            for _ in range(30):
                file.seek(site.rng.randrange(max(1, path.stat().st_size - 100)))
                file.write(site.rng.randbytes(100))


def etcd_restarts(site):
    wipes = site.rng.random() < 0.5
    site.note("fault", what="wipe etcd" if wipes else "kill etcd", hosts=["etcd"])
    site.kill_etcd(wipes)
    time.sleep(site.rng.uniform(0, 8))
    site.start_etcd()


def etcd_stays_down(site):
    """The outage is long enough for `run` to pause every command. They must go on after it."""
    site.note("fault", what="kill etcd", hosts=["etcd"])
    site.kill_etcd()
    time.sleep(site.rng.uniform(13, 20))
    site.start_etcd()


def resumed(site):
    """On as many machines and ranks, perhaps new ones, and from a checkpoint that is some steps back."""
    site.note("fault", what="SIGKILL", hosts=list(site.runs))
    send([run.pid for run in site.runs.values()], signal.SIGKILL)
    site.ends("failure")
    site.launch(site.rng.sample(MACHINES, len(site.hosts)), ranks=site.ranks)


def requeued(site):
    """On machines that are all new."""
    site.note("fault", what="SIGTERM", hosts=list(site.runs))
    send([run.pid for run in site.runs.values()], signal.SIGTERM)
    site.ends("failure")
    for host in MACHINES:
        site.wipe(host)
    site.launch()


def nodes_of(role, hosts):
    return {pid: argv for host in hosts for pid, argv in processes(host).items() if argv[1:2] == [role]}


def folder_of(argv):
    return Path(re.search(r"--dir[ =](\S+)", " ".join(argv))[1])


def files_in(folder):
    return {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def standby_missed_the_launch(site):
    """The standbys sleep as a launch begins, which must hold it up, and again once it has taken effect. They
    come back empty, or as they were before it, when its master is silent and every worker is wiped, and must
    not begin it again.
    """
    site.note("fault", what="SIGKILL", hosts=list(site.runs))
    send([run.pid for run in site.runs.values()], signal.SIGKILL)
    site.ends("failure")
    before = {
        it
        for disk in site.disks.values()
        for at in disk.path.glob("dir/*/master")
        for it in files_in(at).items()
    }
    site.launch()
    standbys, others = {}, [host for host in site.hosts if host != site.head]

    def are_all_paused():
        for host in others:
            send(found := nodes_of("master", [host]), signal.SIGSTOP)
            standbys.update(found)
        return len(standbys) == site.settings["masters"] - 1

    def watch(kind, addresses, seconds):
        """Notes who leads, and says whether any has answered."""
        deadline, has_answered = time.monotonic() + seconds, False
        while time.monotonic() < deadline:
            for address in addresses:
                code, out, _ = site.command("status", address, "--json", timeout=2)
                if code == 0:
                    has_answered = True
                    site.note(kind, host=address, leads=json.loads(out)["leads"])
            time.sleep(0.5)
        return has_answered

    def begins_once_they_wake():
        old.update({folder_of(argv): files_in(folder_of(argv)) for argv in standbys.values()})
        # One that has saved anything since the last launch may have been paused too late to hold this up.
        is_held_up = any(files.items() <= before for files in old.values())
        watch("lone_head", [f"{site.head}:7400"] * is_held_up, 5)
        send(standbys, signal.SIGCONT)
        has_begun = site.goes_on()
        send(standbys, signal.SIGSTOP)
        return has_begun

    old = {}
    if until(are_all_paused, LAUNCH_TIMEOUT_S) and begins_once_they_wake() and site.goes_on():
        site.note("fault", what="wipe workers", hosts=site.hosts)
        addresses = site.addresses().split(",")
        send(leader := nodes_of("master", [site.head]), signal.SIGSTOP)
        send(workers := nodes_of("worker", site.hosts), signal.SIGSTOP)
        wiped = workers | nodes_of("master", others)
        for folder in map(folder_of, wiped.values()):
            shutil.rmtree(folder)
            if folder in old and site.rng.random() < 0.5:
                site.note("fault", what="old ledger", hosts=others)
                for path, content in old[folder].items():
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(content)
        send(wiped, signal.SIGKILL)
        has_answered = until(lambda: watch("lone_standby", addresses, 15), 30)
        send(leader, signal.SIGCONT)
        assert has_answered, "no standby has answered, so the round has judged nothing"
    send(standbys, signal.SIGCONT)
    site.goes_on_or_ends()


def corpus_changes(site):
    """Samples are added and dropped just before another round's fault."""
    for _ in range(site.rng.randint(1, 3)):
        site.curator.change()
        time.sleep(site.rng.choice([0, 0, 1]) * site.rng.random())
    plays = [node_dies, blip, rank_dies, preempted, resumed, requeued, stopped, blackout, machine_lost]
    site.rng.choice(plays)(site)
    if not site.goes_on():
        return
    if not site.curator.repeat_unconfirmed():
        site.note("refused")
    elif site.goes_on():
        site.curator.search([site.disks[host].path for host in site.runs])


def bad_files_dropped(site):
    """Files go missing, and every worker loses its samples. The ranks that then wait go on after a drop."""
    what, words = site.curator.removal()
    site.note("fault", what="bad files", hosts=list(site.runs))
    send(workers := nodes_of("worker", site.runs), signal.SIGSTOP)
    samples = [path for host in site.runs for path in site.disks[host].path.glob("dir/**/reshuffle.data")]
    for path in samples + [site.curator.paths[key] for key in what["keys"]]:
        path.unlink()
    send(workers, signal.SIGKILL)
    time.sleep(site.rng.uniform(0, 6))
    if not until(lambda: site.curator.put(what, words), 30):
        site.note("refused")


def second_job(site):
    """Another order or seed, on the same disks. It must refuse the first job's checkpoint."""
    s, before = site.settings, site.last_epochs()[-3:]
    has_new_seed = (
        s["transport"] == "peers" and not s["changes"] and (not s["readers"] or site.rng.random() < 0.4)
    )
    site.stop()
    launch_references.note_draws(site)
    logs = site.logs()
    offset = (
        0 if has_new_seed else max(map(int, re.findall(r"--epoch-offset (\d+)", "".join(logs))), default=0)
    )
    if has_new_seed:
        site.seed, site.order = site.seed + 1, []
        for host in set(MACHINES) - set(site.hosts) if site.is_named() else ():
            site.wipe(host)  # Or the machines that hold the deleted job may come to be the most.
    else:
        site.order = [f"--order-seed={site.rng.randrange(1 << 30)}", f"--epoch-offset={offset}"]
    if s["named_from"] and not site.is_named():
        s["named_from"] += 2  # A first name adopts only the same job.
    site.began = time.monotonic()
    site.note("second_job", offset=offset)
    is_tried = not s["is_elastic"] and site.rng.random() < 0.5  # An elastic torchrun would try for ever.
    if is_tried:
        site.launch(site.hosts, begins_anew=has_new_seed)
        site.ends("failure")
        site.note("foreign_state", t=site.began, until=time.monotonic())
    shutil.rmtree(site.root / "checkpoints")
    site.launch(site.hosts, begins_anew=has_new_seed and not is_tried)
    if not site.goes_on() or not (after := site.last_epochs()) or not before:
        return
    # A new seed is free only if the disks hold the whole corpus between them.
    is_whole = s["rounds"] == 1 and s["spare"] >= 0.1 and min((s["weights"] or {"": 1}).values()) >= 1
    if (
        after[0]["epoch"] == 0
        and after[0]["workers"] == before[-1]["workers"]
        and (is_whole or not has_new_seed)
    ):
        site.note(
            "first_epoch",
            has_new_seed=has_new_seed,
            passes=after[0]["payload_bytes"] / site.corpus_bytes,
            ordinary=max(it["payload_bytes"] for it in before + after[1:]) / site.corpus_bytes,
        )


def disk_fails(site):
    """For some seconds, a worker's reads, writes or syncs fail."""
    calls = site.rng.choice(["fsync,fdatasync", "pwrite64,pwritev,io_submit,fallocate", "pread64,preadv"])
    effect, host = site.rng.choice(["error=EIO", "error=EIO:when=1+3"]), site.rng.choice(list(site.runs))
    site.note("fault", what=f"{calls}: {effect}", hosts=[host])
    for pid in nodes_of("worker", [host]):
        tracer = fail_calls(pid, calls, effect)
        time.sleep(site.rng.choice([1, 3]))
        tracer.kill()
        tracer.wait()


def ends_abruptly(site):
    """Perhaps amid a fault of a disk. Some machines come back blank."""
    site.rng.choice([disk_fails, samples_damaged, node_dies])(site)
    if site.rng.random() < 0.5:
        site.cut_power(*site.runs)
        site.plug_in()
    else:
        site.note("fault", what="SIGKILL", hosts=list(site.runs))
        send([run.pid for run in site.runs.values()], signal.SIGKILL)
        site.ends("failure")
    for host in MACHINES:
        if site.rng.random() < 0.15:
            site.wipe(host)


def new_mix(site):
    """A relaunch changes the mix of an epoch that the disks hold. In a branch they have also released it,
    and trainers have gone past it. Nodes and disks fail as the new launch begins.
    """
    checkpoints, kept = site.root / "checkpoints", site.root / "kept-checkpoints"
    ends_abruptly(site)
    # A stream's buffer may have begun the next epoch.
    begun = max(max(it.get("epochs", [it["epoch"]])) for it in site.steps()) + bool(site.settings["stage"])
    if site.rng.random() < 0.5:
        shutil.copytree(checkpoints, kept)
        site.launch()
        if not (site.goes_on() and site.goes_on()):
            return
        ends_abruptly(site)
        shutil.rmtree(checkpoints)
        kept.rename(checkpoints)
    site.lines.append(sorted((dict(site.lines[-1]) | {begun + 1: mixes.draw_rows(site.rng)}).items()))
    site.note("new_mix", epoch=begun + 1, mixes=site.lines[-1])
    site.launch()
    until(lambda: time.sleep(0.2) or site.has_a_command(), BOUND_S)
    time.sleep(site.rng.uniform(0, 8))
    site.rng.choice([disk_fails, samples_damaged, node_dies])(site)


def upgrade(site):
    """The first launch is an earlier version's. Machines that it had bring its folders to later ones."""
    site.rng.choice([preempted, blackout])(site)


ROUNDS = {
    node_dies: 2,
    blip: 2,
    rank_dies: 1,
    preempted: 2,
    machine_lost: 2,
    replaced: 1,
    spare_waits: 1,
    lost_in_a_wait: 1,
    lost_at_the_start: 1,
    stopped: 1,
    one_run_ends: 1,
    cut_off: 1,
    earlier_launch_wakes: 1,
    blackout: 1,
    samples_damaged: 1,
    etcd_restarts: 1,
    etcd_stays_down: 1,
    resumed: 2,
    requeued: 1,
    standby_missed_the_launch: 2,
    corpus_changes: 14,
    bad_files_dropped: 4,
    second_job: 3,
    new_mix: 25,
}


def suits(play, settings):
    if play in (replaced, spare_waits, lost_in_a_wait):
        return settings["is_elastic"]
    if play is etcd_stays_down:
        return settings["etcd"]
    if play is standby_missed_the_launch:
        return settings["masters"] > 1 and not settings["etcd"]
    if play is second_job:
        return (settings["readers"] or settings["transport"] == "peers") and not settings["mixes"]
    if play is new_mix:
        return settings["mixes"]
    return play not in (corpus_changes, bad_files_dropped) or settings["changes"]


def name_the_machines(folder):
    (folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{IP[it]} {it}\n" for it in MACHINES))
    sh("mount", "--bind", folder / "hosts", "/etc/hosts")


def run_job(root, settings, choices, deadline):
    choices = {play: weight for play, weight in choices.items() if suits(play, settings)} or {resumed: 1}
    plays = random.Random(settings["seed"]).choices(list(choices), list(choices.values()), k=8)
    with Site(root, settings) as site:
        site.launch()
        goes_on = site.goes_on()
        for play in [upgrade] * bool(settings["upgrade_from"]) + plays:
            if not goes_on or (time.monotonic() > deadline and play is not upgrade):
                break
            site.note("round", name=play.__name__)
            time.sleep(site.rng.random())
            play(site)
            goes_on = site.goes_on()
        if goes_on:
            site.note("round", name="finish")
            site.stop()
            epochs = max(it["epoch"] for it in site.steps()) + 3
            (root / "epochs").write_text(str(epochs))
            site.note("goal", epochs=epochs)
            site.launch()
            site.ends_well()
        if goes_on or not site.curator:  # Or no folder may have all the changes.
            launch_references.note_draws(site)
