"""Ports that stay free from their choice until their use, though many tests run at once."""

import random
import socket
from pathlib import Path


def free_port(among: range = range(10_000, 32_000)) -> int:
    """A port that is claimed as `up` claims its own, so it stays free until used, and across a restart.

    It lies below those that the kernel gives to outgoing connections.
    """
    while True:
        port = random.SystemRandom().choice(among)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as claim:
            if _binds(claim, f"\0reshuffle-port-{port}") and _is_unused(port):
                claim.detach()  # held until this process ends
                return port


def launch_port() -> int:
    """A `--port` for `reshuffle run`, whose machines meet one below it.

    Only the head claims `--port`, and the others dial it after that is lost. So it lies where no other
    test's master is put, whose job would have the same corpus and names.
    """
    while not _is_unused(port := free_port(range(2400, 7000, 2)) + 1):
        pass
    return port


def udp_overflows() -> int:
    """How often any UDP socket of this machine has had no room for what arrived."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Udp: "))
    return int(values[names.index("RcvbufErrors")])


def _is_unused(port: int) -> bool:
    """Whether any server could bind it. With SO_REUSEADDR a probe would miss connections in TIME_WAIT."""
    with socket.socket() as probe:
        is_unused = _binds(probe, ("", port))
        # A child that another thread forks now keeps the probe open for a while.
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return is_unused


def _binds(endpoint: socket.socket, address: str | tuple[str, int]) -> bool:
    try:
        endpoint.bind(address)
    except OSError:
        return False
    return True
