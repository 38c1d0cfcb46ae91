"""Machines on one host, each with its own network namespace, capped port, disk and shared memory."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SUBNET = "10.91.0"
STORE_HOST = f"{SUBNET}.254"


def sh(script: str, inside: list[str] | None = None) -> None:
    subprocess.run([*(inside or []), "sh", "-ec", script], check=True)


@contextlib.contextmanager
def running(command: list[object], **options: Any) -> Iterator[subprocess.Popen[str]]:
    """Ends the command's process group afterwards."""
    with subprocess.Popen([*map(str, command)], start_new_session=True, text=True, **options) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@dataclass
class Machine:
    address: str
    disk: Path
    # The words that run a command on it.
    inside: list[str]
    port: str

    def received_bytes(self) -> int:
        [link] = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link", "show", self.port]))
        return link["stats64"]["tx"]["bytes"]

    def clear_shared_memory(self) -> None:
        sh("mount -t tmpfs none /dev/shm", self.inside)


def cap(device: str, mbit: int) -> str:
    """A command. 0 Mbit/s is no cap."""
    return f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 512k latency 20ms" if mbit else ":"


def mac_address(number: int) -> str:
    return f"02:00:00:00:00:{number + 1:02x}"


def make_switch(store_mbit: int) -> None:
    sh("ip link set lo up; ip link add switch address 02:00:00:00:00:fe mtu 9000 up type bridge")
    sh(f"ip addr add {STORE_HOST}/24 dev switch; {cap('switch', store_mbit)}")


@contextlib.contextmanager
def machine(number: int, count: int, disk: Path, disk_bytes: int, port_mbit: int) -> Iterator[Machine]:
    """One of `count`. The disk is in memory, and is empty each time."""
    disk.mkdir(exist_ok=True)
    mounts = f"mount -t tmpfs none /dev/shm; mount -t tmpfs -o size={disk_bytes},mode=755 none {disk}"
    holder = ["unshare", "--net", "--mount", "sh", "-ec", f"{mounts}; echo; exec cat"]
    with running(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        inside = ["nsenter", "--net", "--mount", f"--target={process.pid}", f"--wd={disk.parent}"]
        port, address = f"port{number}", f"{SUBNET}.{number + 1}"
        peer = f"peer eth0 address {mac_address(number)} mtu 9000 netns {process.pid}"
        sh(f"ip link add {port} mtu 9000 up master switch type veth {peer}; {cap(port, port_mbit)}")
        sh("ip link set lo up; ip link set eth0 up", inside)
        sh(f"ip addr add {address}/24 dev eth0; {cap('eth0', port_mbit)}", inside)
        # All namespaces of a host together can learn only 1,024 neighbours.
        known = (
            f"neighbour replace {SUBNET}.{it + 1} lladdr {mac_address(it)} dev eth0\n" for it in range(count)
        )
        subprocess.run([*inside, "ip", "-batch", "-"], input="".join(known), text=True, check=True)
        try:
            yield Machine(address, disk, inside, port)
        finally:
            sh(f"ip link delete {port}")
