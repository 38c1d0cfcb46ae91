"""A job whose machines are network namespaces on one bridge. Needs root, iproute2 and util-linux.

The script runs itself again in namespaces of its own, so that no process or interface outlives it.
"""

import ctypes
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import reshuffle

os.environ["PATH"] += ":/usr/sbin:/sbin"


def sh(*argv):
    return subprocess.run(list(map(str, argv)), check=True, text=True, capture_output=True).stdout


def mount_stuck(folder):
    """Mounts a FUSE file system that never answers, so reads hang as on a dead NFS server. Once the
    descriptor that this returns is closed they fail with ENOTCONN instead, as when s3fs has crashed.
    """
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"stuck", bytes(folder), b"fuse", 0, options) == 0, "cannot mount FUSE"
    return device


class Job:
    """The master runs on the machine "head". Every other machine is made when it is first named."""

    def __init__(self, root):
        self.root, self.machines, self.nodes, self.samples = Path(root), {}, {}, {}
        sh("ip", "link", "add", "br0", "up", "type", "bridge", "mcast_snooping", "0")
        self.master = f"{self.address('head')}:7400"

    def make_corpus(self, sizes, seed=5):
        rng = random.Random(seed)
        (self.root / "corpus/data").mkdir(parents=True)
        for i, size in enumerate(sizes):
            self.samples[f"data/s{i:05}"] = data = rng.randbytes(size)
            (self.root / f"corpus/data/s{i:05}").write_bytes(data)

    def address(self, machine):
        if machine not in self.machines:
            holder, number = subprocess.Popen(["unshare", "-n", "sleep", "900"]), len(self.machines) + 1
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            self.machines[machine] = holder.pid, f"10.7.0.{number}"
            sh(
                "ip",
                "link",
                "add",
                f"to-{machine}",
                "master",
                "br0",
                "up",
                "type",
                "veth",
                "peer",
                "name",
                "eth0",
                "netns",
                holder.pid,
            )
            self.on(
                machine,
                "sh",
                "-c",
                f"ip addr add 10.7.0.{number}/24 dev eth0; ip link set eth0 up; ip link set lo up",
            )
        return self.machines[machine][1]

    def inside(self, machine):
        self.address(machine)
        return ["nsenter", f"--net=/proc/{self.machines[machine][0]}/ns/net"]

    def on(self, machine, *argv):
        return sh(*self.inside(machine), *argv)

    def narrow(self, machine, mbit, inwards=False):
        """Caps what leaves the machine, or what goes into it, with a queue of 100 ms."""
        cap = ["root", "tbf", "rate", f"{mbit}mbit", "burst", "128k", "latency", "100ms"]
        if inwards:
            sh("tc", "qdisc", "replace", "dev", f"to-{machine}", *cap)
        else:
            self.on(machine, "tc", "qdisc", "replace", "dev", "eth0", *cap)

    def carried(self, machine):
        """Bytes out of the machine, and into it."""
        stats = json.loads(sh("ip", "-s", "-j", "link", "show", f"to-{machine}"))[0]["stats64"]
        return stats["rx"]["bytes"], stats["tx"]["bytes"]

    def start(self, machine, role, name, *flags, corpus="corpus", env=None):
        flags += ("--dir", self.root / name) * (role in ("master", "worker"))
        flags += ("--listen", self.master) if role == "master" else ("--master", self.master)
        flags += ("--listen", f"{self.address(machine)}:7410") if role == "relay" else ()
        flags += ("--corpus", self.root / corpus, "--manifest", self.root / "manifest") * (
            role in ("master", "sender")
        )
        argv = [
            *self.inside(machine),
            "reshuffle",
            role,
            "--name",
            name,
            "--insecure",
            "--flags-only",
            *flags,
        ]
        with open(self.root / f"{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, env=env)
        while role == "master" and not (self.root / name / "job.json").exists():
            assert self.nodes[name].poll() is None, self.log(name)
            time.sleep(0.05)

    def kill(self, name):
        self.nodes[name].kill()
        self.nodes.pop(name).wait()

    def log(self, name):
        return (self.root / f"{name}.log").read_text()

    def status(self):
        return json.loads(self.on("head", "reshuffle", "status", self.master, "--json", "--insecure"))

    def epoch(self, epoch, workers, timeout, **options):
        """Whether every worker's trainer got the epoch in time. Their samples must be right."""
        keys = {}

        def train(name):
            try:
                with reshuffle.connect(self.root / name / "worker.sock", timeout=30) as worker:
                    part = worker.epoch(epoch, timeout, progress=False, **options)
                    keys[name] = [
                        key
                        for key, sample in zip(part.keys, part, strict=False)
                        if sample == self.samples[key]
                    ]
            except reshuffle.Timeout:
                keys[name] = None

        threads = [threading.Thread(target=train, args=[name], daemon=True) for name in workers]
        for it in threads:
            it.start()
        for it in threads:
            it.join()
        assert len(keys) == len(workers), "a trainer failed"
        if None in keys.values():
            return False
        assert sorted(key for part in keys.values() for key in part) == sorted(self.samples), "wrong samples"
        return True


def run(case):
    """`case(job)` returns whether all was well, and a line on what it saw."""
    if "RIG_FOLDER" not in os.environ:
        with tempfile.TemporaryDirectory() as root:
            argv = ["unshare", "-npf", "--mount-proc", "--kill-child", sys.executable, *sys.argv]
            code = (
                subprocess.call(argv, env={**os.environ, "RIG_FOLDER": root})
                if shutil.which("unshare")
                else 2
            )
        sys.exit({0: 0, 41: 1}.get(code, 2))
    try:
        is_well, line = case(Job(os.environ["RIG_FOLDER"]))
    except BaseException as error:
        traceback.print_exc()
        print(f"could not judge: {error!r}", flush=True)
        os._exit(2)
    print(("correct: " if is_well else "BUG: ") + line, flush=True)
    os._exit(0 if is_well else 41)
