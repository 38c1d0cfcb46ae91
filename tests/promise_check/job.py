"""One job in the sandbox: a network namespace for each node, the trainers, the operator, and the record of
them all.
"""

import collections
import contextlib
import fcntl
import hashlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import mixes
import views
from bad_rows import write_shards
from reader_jobs import Curator

SIZE = int(os.environ.get("PROMISE_CHECK_MEMBERS", 5))
WORKERS = [f"w{i}" for i in range(SIZE + 1)]  # The last one is no member at first.
NEW_MACHINE = {name: f"new-{name}" for name in WORKERS}  # Where its replacement runs.
HOSTS = ["m0", "m1", "m2", "s0", "s1", "r0", "r1", "etcd", *WORKERS, *NEW_MACHINE.values()]
IP = {host: f"10.9.0.{i + 1}" for i, host in enumerate(HOSTS)}
ETCD = f"http://{IP['etcd']}:2379"
RANKS = {name: 2 if name == "w1" else 1 for name in WORKERS}
EVICT_AFTER = 6
NAME = "promises"
MIXTURE = ["train", "web"] * 3 + ["books"]
OWN_DISK = ["m0", "m1", "w2", "w3"]  # These can lose their power alone. The others share one disk.
# Covers a folder with a FUSE file system that never answers. Once this ends, reads there fail instead.
STUCK_MOUNT = """
import ctypes, os, sys, time
options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(b"stuck", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
print(flush=True)
time.sleep(900)
"""
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def sh(*argv, text=None):
    return subprocess.run(list(map(str, argv)), input=text, text=True, check=True, capture_output=True).stdout


def command(*argv, timeout):
    """The exit code, the output and the error."""
    try:
        done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=timeout)
        return done.returncode, done.stdout, done.stderr.strip()
    except subprocess.TimeoutExpired:
        return None, "", "no answer"


def etcd_argv(folder):
    urls = ["--listen-client-urls", ETCD, "--advertise-client-urls", ETCD]
    return ["etcd", "--data-dir", folder, *urls, "--log-level", "error"]


def fail_calls(pid, calls, effect):
    """Returns a process, during whose life those system calls have that effect, in strace's words."""
    inject = ["-e", f"trace={calls}", "-e", f"inject={calls}:{effect}"]
    return subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, *inject, "-p", str(pid)])


def mounts_of(process):
    return ["nsenter", "--mount", "--target", str(process.pid)]


def wire():
    """A bridge that floods multicast, and drops what goes between a pair of ports in `cut`, and UDP to those
    in `deaf`. The operator is never cut off.
    """
    # Each node gets a copy of our mounts. A disk that we unmount must leave those too.
    sh("mount", "--make-rshared", "/")
    os.makedirs("/run/netns", exist_ok=True)
    sh("mount", "-t", "tmpfs", "names", "/run/netns")
    lines = [
        "link set lo up",
        "link add br0 up type bridge mcast_snooping 0",
        "addr add 10.9.0.254/24 dev br0",
    ]
    for host in HOSTS:
        lines += [
            f"netns add {host}",
            f"link add {host} mtu 9000 master br0 up type veth peer name eth0 mtu 9000 netns {host}",
        ]
    sh("ip", "-batch", "-", text="\n".join(lines) + "\n")
    for host in HOSTS:
        sh(
            "ip",
            "-n",
            host,
            "-batch",
            "-",
            text=f"addr add {IP[host]}/24 dev eth0\nlink set eth0 up\nlink set lo up\n",
        )
    sh(
        "nft",
        "table bridge t { set cut { type ifname . ifname; }; set deaf { type ifname; }; "
        "chain c { type filter hook forward priority 0;",
        "ether type ip iifname . oifname @cut drop; ip protocol udp oifname @deaf drop; }; }",
    )


def write_corpus(folder, settings, rng):
    """Returns {key: [digest, size]}, and the flags that indexing needs. One sample may be empty, and two are
    the same.
    """
    samples, sigma = {}, settings["sigma"]
    more_training, more_held_out = views.extras(settings)
    for i in range(settings["samples"] + more_training + 23 * settings["validation"] + more_held_out):
        is_training = i < settings["samples"] + more_training
        mean = settings["size"] if is_training else min(settings["size"], 900_000)
        data = rng.randbytes(int(mean * rng.lognormvariate(-(sigma**2) / 2, sigma)))
        if i == 7 and sigma:
            data = b""
        elif i in (8, 9):
            data = b"twin" * (mean // 4)
        source = MIXTURE[i % len(MIXTURE)] if settings["weights"] and i >= 10 else "train"
        samples[f"{source if is_training else 'val'}/{i}"] = data
    if settings["bad_rows"]:
        return write_shards(folder, samples, rng)
    for key, data in samples.items():
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(data)
    return {key: [hashlib.sha256(data).hexdigest()[:12], len(data)] for key, data in samples.items()}, []


class Disk:
    """An ext4 on a loop device, which can lose its power."""

    def __init__(self, path, size="1G"):
        self.path, self.image = path, path.with_suffix(".image")
        path.mkdir(parents=True)
        sh("mkfs.ext4", "-qm0", "-N1024", "-Elazy_journal_init", self.image, size)
        sh("mount", "-o", "loop", self.image, path)

    def unmount(self):
        """A process that was killed may take a moment to close its files."""
        deadline = time.monotonic() + 30
        while subprocess.run(["umount", self.path], capture_output=True).returncode:
            assert time.monotonic() < deadline, f"{self.path} stays busy"
            time.sleep(0.05)

    @contextlib.contextmanager
    def power_cut(self):
        """What was not synced is lost. End the processes that use it inside."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(descriptor)
        yield
        self.unmount()
        # A process that is still exiting may hold the dead file system, and a mount would get that again.
        while sh("losetup", "--associated", self.image):
            time.sleep(0.02)
        sh("mount", "-o", "loop", self.image, self.path)


class Job:
    def __init__(self, root, settings):
        self.root, self.settings, self.rng = Path(root), settings, random.Random(settings["seed"])
        self.masters, self.members = HOSTS[: settings["masters"]], sorted(WORKERS[:SIZE])
        self.own_spares, self.slowed = {}, set()
        self.use(settings["transport"])
        self.nodes = {}
        self.trainers = {}
        self.paused = set()
        self.lock = threading.RLock()
        self.is_over = False
        # What the rounds steer by. The checker uses only the record.
        self.waiting = {}
        self.last_got = {}
        self.last_read = collections.defaultdict(list)
        self.leases = {}
        self.statuses = {}
        self.finished = collections.defaultdict(set)
        self.positions = collections.defaultdict(set)
        self.first_seen = {}
        self.first_got = {}
        self.top_epoch = 0
        self.originals = {}
        self.tools, self.covered, self.liar = [], [], None
        self.evict_after = f"{EVICT_AFTER}s"
        self.machines, self.replaced = {}, set()
        self.root.mkdir()
        # Those that still run an earlier version: nodes, each with its trainers, and the operator.
        self.outdated = {*HOSTS, "operator"} if settings["upgrade_from"] else set()
        # A version that has no `init` has no names for jobs either.
        self.begins_named = command(self.program("operator"), "init", "--help", timeout=60)[0] == 0
        self.record = (self.root / "record.jsonl").open("w")

    def use(self, transport):
        self.settings = self.settings | {"transport": transport}
        self.carriers = ["s0", "s1"] + ["r0", "r1"] * (transport == "relay")
        self.hosts = ["etcd"] * self.settings["etcd"] + self.masters + self.carriers + WORKERS

    def program(self, host, name="reshuffle"):
        if host in self.outdated:
            return str(Path(self.settings["upgrade_from"], name))
        return sys.executable if name == "python" else name

    def note(self, kind, **fields):
        self.take({"kind": kind, "t": time.monotonic(), **fields})

    def take(self, event):
        with self.lock:
            print(json.dumps(event), file=self.record, flush=True)
            kind, who = event["kind"], (event.get("worker"), event.get("rank"))
            if kind == "ask" and not event["is_replaced"]:
                self.waiting[who] = event
            elif kind == "got":
                if not event["is_replaced"]:
                    self.waiting.pop(who, None)
                    self.last_got[who[0]] = event
                self.top_epoch = max(self.top_epoch, event["epoch"])
                self.leases[event["lease"]] = release = (
                    event["epoch"],
                    event["checkpoint"],
                    tuple(event["members"]),
                )
                self.first_seen.setdefault(release, event["t"])
                self.first_got.setdefault((release, who[0]), event)
            elif kind == "read":
                self.positions[self.leases[event["lease"]], who[0]].update(
                    position for position, _, _ in event["seen"]
                )
                self.last_read[who[0]] = [key for _, key, _ in event["seen"]] or self.last_read[who[0]]
            elif kind == "done":
                self.finished[self.leases[event["lease"]]].add(who[0])

    def whole_releases(self, since):
        """Those first seen since then, which every member has read to the end."""
        with self.lock:
            return [
                release
                for release, t in self.first_seen.items()
                if t > since and self.finished[release] == set(release[2])
            ]

    def __enter__(self):
        settings, rng = self.settings, self.rng
        corpus, self.row_flags = write_corpus(self.root / "corpus", settings, rng)
        corpus, lists = views.choose(self.root, corpus, settings)
        self.files = [*dict.fromkeys(self.root / "corpus" / key.partition("#")[0] for key in corpus)]
        self.keys = ["--credentials", self.root / "keys"]
        self.selection = ["--manifest", self.root / "manifest"] + ["--validation", "val"] * settings[
            "validation"
        ]
        self.selection += views.flags(settings)
        self.disk = settings["disk"] and int(settings["disk"] * sum(size for _, size in corpus.values()))
        sh(self.program("operator"), "credentials", self.root / "keys")
        self.sources = views.sources(self.root / "corpus", settings)
        index = ["index", *(self.sources or [self.root / "corpus"]), *self.selection, *self.row_flags]
        sh(self.program("operator"), *index, *lists)
        self.curator = Curator(self, corpus) if settings["changes"] else None
        if self.curator:
            shutil.copytree(self.root / "corpus", self.root / "first-corpus")
        self.note(
            "job",
            settings=settings,
            corpus=corpus,
            members=self.members,
            ranks=RANKS,
            evict_after=EVICT_AFTER,
            disk=self.disk,
        )
        self.disks = {host: Disk(self.root / f"disk-{host}", "256M") for host in OWN_DISK}
        self.disks["shared"] = Disk(self.root / "disk-shared")
        self.order(held=[], ask_again=[], take_back=0, idle=True, discards=settings["discards"])
        self.uncut()
        for host in rng.sample(self.hosts, len(self.hosts)):
            self.start(host)
        if self.begins_named:
            self.init()
        self.start_trainers(WORKERS, 0, early=rng.random() < 0.3)
        self.watchers = [
            threading.Thread(target=self.watch, args=[master]) for master in [None, *self.masters]
        ]
        for thread in self.watchers:
            thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.end_tools()
        self.stop_trainers(WORKERS)
        for host in self.hosts:
            self.kill(host)
        for thread in self.watchers:
            thread.join()
        for disk in self.disks.values():
            disk.unmount()
        for log in self.root.glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.note("exit", node=log.stem, code="a panic", text=line)
        self.note("end")

    def addresses(self, masters=None):
        return ",".join(f"{IP[master]}:7400" for master in masters or self.masters)

    def folder(self, host):
        host = self.machines.get(host, host)
        return (self.root if host == "etcd" else self.disks.get(host, self.disks["shared"]).path) / host

    def argv(self, host, name=NAME, has_corpus=True):
        """A node of a job with another name has another folder."""
        s, folder = self.settings, self.folder(host) if name == NAME else self.root / f"{name}-{host}"
        if host == "etcd":
            return etcd_argv(folder)
        # Another job lacks this one's drops, and so needs the files that have been deleted since.
        files = self.root / ("first-corpus" if name != NAME and self.curator else "corpus")
        corpus = [*(views.sources(files, s) or ["--corpus", files]), *self.selection]
        if s["bad_rows"]:
            # The manifest records the rows, so a node may start with or without the flag.
            corpus += self.row_flags * self.rng.randrange(2) + ["--staging", folder] * (host[0] == "s")
        master = ["--master", self.addresses()]
        readers = ["--readers", s["readers"], "--rounds", s["rounds"]] * bool(s["readers"])
        weights = mixes.flags(s)
        if host == self.liar:
            master[1] = ",".join(f"{IP[host]}:{7500 + i}" for i in range(len(self.masters)))
        flags = {
            "m": [
                "master",
                "--dir",
                folder,
                "--listen",
                f"{IP[host]}:7400",
                "--workers",
                SIZE,
                *(corpus + weights) * has_corpus,
                *readers,
                "--evict-after",
                self.evict_after,
                *["--etcd", ETCD] * s["etcd"],
                *(
                    word
                    for flag in ["seed", "transport", "scheme", "spare", "rate", "loss"]
                    for word in (f"--{flag}", s[flag])
                ),
            ],
            "s": ["sender", *corpus, *master],
            "r": ["relay", "--listen", f"{IP[host]}:7410", *master],
            "w": [
                "worker",
                "--dir",
                folder,
                *master,
                *(["--disk", self.disk] if self.disk else self.own_spares.get(host, [])),
                # A worker may come back to a file that it had written in the other way.
                *["--direct-writes-from=1"] * (s["direct_writes"] and random.random() < 0.8),
            ],
        }[host[0]]
        job = ["--job", name] * (self.begins_named or host not in self.outdated)
        return [self.program(host), *flags, *job, "--name", host, *self.keys]

    def init(self):
        """Founds the job, or gives it its name after an upgrade. The masters may have yet to listen."""
        for _ in range(60):
            code, _, text = self.command("init", self.addresses(), timeout=60)
            if code == 0:
                return
            time.sleep(0.5)
        self.note("exit", node="init", code=code, text=text)

    def start(self, host, **how):
        with self.lock, open(self.root / f"{host}.log", "a") as log:
            if host not in self.nodes:
                print(f"--- started at {time.monotonic():.3f}", file=log, flush=True)
                argv = ["ip", "netns", "exec", self.machines.get(host, host)]
                argv += map(str, self.argv(host, **how))
                self.nodes[host] = subprocess.Popen(argv, stdout=log, stderr=log)

    def kill(self, host):
        with self.lock:
            node = self.nodes.pop(host, None)
            self.paused.discard(host)
        if node:
            node.kill()
            node.wait()

    def pause(self, host, is_paused=True):
        if node := self.nodes.get(host):
            node.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            (self.paused.add if is_paused else self.paused.discard)(host)

    def cut(self, sources, targets):
        if pairs := [f'"{a}" . "{b}"' for a in sources for b in targets if a != b]:
            sh("nft", f"add element bridge t cut {{ {', '.join(pairs)} }}")

    def uncut(self):
        sh("nft", "flush set bridge t cut; flush set bridge t deaf")
        while self.slowed:
            sh("tc", "qdisc", "del", "dev", self.slowed.pop(), "root")

    def slow(self, host, mbit=20):
        self.slowed.add(host)
        sh(*f"tc qdisc replace dev {host} root tbf rate {mbit}mbit burst 64k limit 256k".split())

    def fail_disk(self, host, calls, effect):
        """These system calls of the node fail or stall, until `end_tools`."""
        if node := self.nodes.get(host):
            self.tools.append(fail_calls(node.pid, calls, effect))

    def cover_corpus(self, host, hangs):
        """The node's reads of the corpus hang or fail, until `end_tools`."""
        if node := self.nodes.get(host):
            argv = [*mounts_of(node), sys.executable, "-c", STUCK_MOUNT, self.root / "corpus"]
            self.tools.append(tool := subprocess.Popen(argv, stdout=subprocess.PIPE))
            assert tool.stdout.readline(), "cannot mount FUSE"
            self.covered.append(node)
            if not hangs:
                tool.kill()

    def lie(self, host):
        """The worker restarts behind liar.py, until `end_tools`."""
        me = {"keys": str(self.root / "keys"), "masters": [IP[it] for it in self.masters], "names": WORKERS}
        script = [
            sys.executable,
            Path(__file__).with_name("liar.py"),
            json.dumps(me | {"seed": self.rng.random()}),
        ]
        with open(self.root / "liar.log", "a") as log:
            self.tools.append(
                subprocess.Popen(["ip", "netns", "exec", host, *script], stdout=log, stderr=log)
            )
        self.kill(host)
        self.liar = host
        self.start(host)

    def replace(self, name):
        """From now on the name stands for a new machine. Returns the old worker and its trainers, which run
        on until `end_tools`.
        """
        with self.lock:
            trainers = [self.trainers.pop((name, rank))[0] for rank in range(RANKS[name])]
            old = [self.nodes.pop(name), *trainers]
            self.tools += old
            self.replaced.update(old)
            self.machines[name] = NEW_MACHINE[name]
        return old

    def end_tools(self):
        while self.tools:
            (tool := self.tools.pop()).kill()
            tool.wait()
        while self.covered:
            if (node := self.covered.pop()).poll() is None:
                sh(*mounts_of(node), "umount", "--lazy", "--no-canonicalize", self.root / "corpus")
        if self.liar:
            self.kill(self.liar)
            self.liar = None

    def snapshot(self, host):
        """Keeps the folder as a crash at this moment would leave it."""
        was_paused, copy = host in self.paused, self.root / f"{host}.old"
        self.pause(host)
        shutil.rmtree(copy, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.folder(host), copy], capture_output=True)
        self.pause(host, was_paused)

    def replace_disk(self, host, is_old):
        self.kill(host)
        shutil.rmtree(self.folder(host), ignore_errors=True)
        if is_old and (self.root / f"{host}.old").exists():
            subprocess.run(
                ["cp", "-a", "--sparse=always", self.root / f"{host}.old", self.folder(host)],
                capture_output=True,
            )

    def cut_power(self, alone=None):
        """Every node and trainer dies at once, or those of one machine. What was not synced is lost."""
        hosts = [alone] if alone else self.hosts
        for host in hosts:
            self.pause(host)
        self.stop_trainers(hosts)
        with self.lock, contextlib.ExitStack() as stack:
            for disk in [self.disks[alone]] if alone else self.disks.values():
                stack.enter_context(disk.power_cut())
            for host in hosts:
                self.kill(host)

    def order(self, **orders):
        self.orders = getattr(self, "orders", {}) | orders
        (self.root / "orders.new").write_text(json.dumps(self.orders))
        (self.root / "orders.new").rename(self.root / "orders")

    def stop_trainers(self, names, rank=None):
        stopped = [
            self.trainers.pop(who)
            for who in list(self.trainers)
            if who[0] in names and rank in (None, who[1])
        ]
        for process, _ in stopped:
            process.kill()
        for process, thread in stopped:
            process.wait()
            thread.join()

    def start_trainers(
        self, names, epoch, checkpoint=None, members=None, early=False, insists=True, start=0.0, rank=None
    ):
        """Kills these workers' trainers, and starts new ones. Those that insist wait for just this epoch."""
        self.stop_trainers(names, rank)
        request = {"epoch": epoch, "checkpoint": checkpoint, "members": members, "early": early}
        self.top_epoch = max(self.top_epoch, epoch)
        for who in [(name, it) for name in names for it in range(RANKS[name]) if rank in (None, it)]:
            self.waiting.pop(who, None)
            me = {
                "worker": who[0],
                "rank": who[1],
                "ranks": RANKS[who[0]],
                "socket": str(self.folder(who[0]) / "worker.sock"),
                "orders": str(self.root / "orders"),
                "job_id": next((it["job_id"] for it in list(self.last_got.values())), None),
                "parent": os.getpid(),
                "seed": self.rng.random(),
                "request": request,
                "insists": insists,
                "start": start,
                "has_readers": bool(self.settings["readers"]),
                "has_rounds": self.settings["rounds"] > 1,
                "validates": self.settings["validation"],
            }
            with open(self.root / "trainers.log", "a") as log:
                process = subprocess.Popen(
                    [
                        self.program(who[0], "python"),
                        "-B",
                        Path(__file__).with_name("trainer.py"),
                        json.dumps(me),
                    ],
                    stdout=subprocess.PIPE,
                    stderr=log,
                )
            self.trainers[who] = process, threading.Thread(target=self.listen, args=[process, who])
            self.trainers[who][1].start()

    def listen(self, process, who):
        for line in process.stdout:
            if line.endswith(b"\n"):
                self.take(json.loads(line) | {"is_replaced": process in self.replaced})
        if process.wait() != -signal.SIGKILL:
            self.note(
                "exit",
                node=f"the trainer of {who[0]}",
                code=process.returncode,
                text=(self.root / "trainers.log").read_text()[-300:],
            )

    def command(self, *argv, timeout):
        return command(self.program("operator"), *argv, *self.keys, timeout=timeout)

    def change(self, verb, names, masters=None, force=False):
        began = time.monotonic()
        code, out, text = self.command(
            "members", self.addresses(masters), verb, *names, *["--force"] * force, timeout=20
        )
        self.note("members", began=began, verb=verb, names=names, code=code, text=text)
        if code == 0:
            self.members = out.strip().split(",")
        return code == 0

    def leader(self):
        """The name and the status of the master that last said that it leads."""
        fresh = [
            (status["term"], name)
            for name, status in list(self.statuses.items())
            if status["leads"] and status["t"] > time.monotonic() - 2
        ]
        return (name := max(fresh)[1], self.statuses[name]) if fresh else (self.masters[0], None)

    def watch(self, master):
        """Records one master's status, or else nodes that exit and the size of the workers' files."""
        while not self.is_over and not time.sleep(0.4):
            asked_at = time.monotonic()
            if (
                master
                and (answer := self.command("status", self.addresses([master]), "--json", timeout=2))[0] == 0
            ):
                full = json.loads(answer[1])
                status = {
                    key: full[key] for key in ["epoch", "checkpoint", "term", "leads", "members", "next"]
                } | {"asked_at": asked_at, "t": time.monotonic()}
                self.statuses[master] = status | {"full": full}
                self.note(
                    "status",
                    master=master,
                    should_leave=[it["name"] for it in full["workers"] if it.get("should_leave")],
                    releases=[[e["serial"], e["epoch"], e["workers"]] for e in full["epochs"][-12:]],
                    **status,
                )
            elif not master:
                with self.lock:
                    for host in [
                        host
                        for host, node in self.nodes.items()
                        if node.poll() is not None and host != "etcd"
                    ]:
                        self.note(
                            "exit",
                            node=host,
                            code=self.nodes.pop(host).returncode,
                            text=(self.root / f"{host}.log").read_text()[-300:],
                        )
                with self.lock, contextlib.suppress(OSError):
                    self.note(
                        "disks",
                        bytes={
                            name: [
                                (self.folder(name) / "reshuffle.data").stat().st_size,
                                sum(file.stat().st_size for file in self.folder(name).iterdir()),
                            ]
                            for name in WORKERS
                            if (self.folder(name) / "reshuffle.data").exists()
                        },
                    )

    def link_bytes(self):
        """All that the senders have sent, as the kernel counts it."""
        return sum(
            port["stats64"]["rx"]["bytes"]
            for port in json.loads(sh("ip", "-s", "-j", "link"))
            if port["ifname"] in ("s0", "s1")
        )
