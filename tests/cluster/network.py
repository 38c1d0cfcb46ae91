"""Machines that each type `reshuffle run`, in network namespaces of their own."""

import subprocess
from typing import Any

from .errors import require
from .machines import Machine, Site
from .processes import Process, output_of


class Network:
    """Hosts on one bridge, each with an address, a name and ports of its own. Nothing leads out of it."""

    HOSTS = "abcdef"

    def __init__(self, site: Site) -> None:
        self.site = site
        self.holders = {}
        self.switch = self._hold(["unshare", "--map-root-user", "--net"])
        self.sh(None, "ip link add br0 up type bridge")
        output_of("credentials", site.folder / "credentials")

    def _hold(self, argv: list[str]) -> Process:
        holder = Process([*argv, "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        require(holder.stdout.readline(), "no network namespace was made")
        return holder

    def prefix(self, host: str | None) -> list[str]:
        """Runs a command on the host, or with None on the bridge."""
        enter = ["nsenter", "--preserve-credentials", "--user", "--net", "--target"]
        if host is None:
            return [*enter, str(self.switch.pid)]
        if host not in self.holders:
            self.set_names(host)
            self.holders[host] = self._hold([*self.prefix(None), "unshare", "--net", "--uts", "--mount"])
            self.sh(host, f"hostname {host}; mount --bind hosts-{host} /etc/hosts; ip link set lo up")
            self.plug_in(host)
        return [*enter, str(self.holders[host].pid), "--uts", "--mount", f"--wd={self.site.folder}"]

    def plug_in(self, host: str) -> None:
        """Gives the host a new interface, always with the same addresses."""
        peer = f"eth0 address 02:00:00:00:00:{self.HOSTS.index(host) + 10:02x} netns {self.holders[host].pid}"
        self.sh(None, f"ip link add to-{host} type veth peer {peer}; ip link set to-{host} master br0 up")
        self.sh(host, f"ip addr add {self.address(host)}/24 dev eth0; ip link set eth0 up")

    def sh(self, host: str | None, line: str) -> None:
        subprocess.run([*self.prefix(host), "sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {line}"], check=True)

    def address(self, host: str) -> str:
        return f"10.9.0.{self.HOSTS.index(host) + 1}"

    def set_names(self, host: str, **addresses: str) -> None:
        """What the host finds under each name, where that is not the truth."""
        known = {"localhost": "127.0.0.1"} | {name: self.address(name) for name in self.HOSTS} | addresses
        (self.site.folder / f"hosts-{host}").write_text("".join(f"{known[name]} {name}\n" for name in known))

    def start(self, host: str, *flags: object, **options: Any) -> Machine:
        options = {"RESHUFFLE_CREDENTIALS": "credentials", "GLOO_SOCKET_IFNAME": "eth0"} | options
        return self.site.start(host, *flags, prefix=self.prefix(host), **options)

    def launch(self, hosts: str, *flags: object, **options: Any) -> list[Machine]:
        place = {"NNODES": len(hosts), "MASTER_ADDR": hosts[0]}
        return [
            self.start(host, *flags, NODE_RANK=rank, **place, **options) for rank, host in enumerate(hosts)
        ]

    def lose(self, machine: Machine) -> None:
        """Nobody is told, not even by a closed connection."""
        self.sh(None, f"ip link set to-{machine.dir.name} nomaster")
        machine.cut_power()

    def close(self) -> None:
        for holder in [*self.holders.values(), self.switch]:
            holder.communicate()
