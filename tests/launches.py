"""Machines that each type `reshuffle run`, on loopback, and a trainer for them that the test directs.

Run as a script, this is that trainer. It reads a line at a time: an epoch's number and perhaps its
members, to which it answers with what it got, or `exit CODE`.
"""

import contextlib
import json
import os
import select
import signal
import subprocess
import sys
from pathlib import Path

import reshuffle
from cluster import PATIENCE_S, Pid, free_port, in_parallel, is_running, wait_until

TRAINER = [sys.executable, __file__]


def family(pid):
    """A process and its descendants. Torchrun puts each rank in a session of its own."""
    pid = pid if isinstance(pid, Pid) else Pid(pid)
    found = [Pid(child) for child in children_of(pid)]
    # An id may have passed on between the listing and the look at its process.
    still_listed = children_of(pid)
    if pid.is_reaped():
        return []
    return [pid] + [descendant for child in found if child in still_listed for descendant in family(child)]


def children_of(pid):
    children, threads = [], []
    with contextlib.suppress(OSError):
        threads = list(Path(f"/proc/{pid}/task").iterdir())
    for thread in threads:
        with contextlib.suppress(OSError):
            children += map(int, (thread / "children").read_text().split())
    return children


class Machine:
    """One `reshuffle run`. Its `host` stands for a disk, which outlasts it."""

    def __init__(self, folder, host, arguments, variables, prefix, stdin):
        self.dir = folder / host
        self.log = folder / f"{host}-{len(list(folder.glob(f'{host}-*.log')))}.log"
        variables = {
            "XDG_CACHE_HOME": folder / "cache",
            "GLOO_SOCKET_IFNAME": "lo",
            "OMP_NUM_THREADS": 1,
        } | variables
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*prefix, "reshuffle", "run", "--dir", self.dir, *map(str, arguments)],
                env=os.environ | {name: str(value) for name, value in variables.items() if value is not None},
                stdin=stdin,
                stdout=subprocess.PIPE if str(arguments[-1]) == __file__ else log,
                stderr=log,
                cwd=folder,
                text=True,
            )

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def answer(self):
        assert select.select([self.process.stdout], [], [], PATIENCE_S)[0], "the trainer does not answer"
        line = self.process.stdout.readline()
        assert line, self.log.read_text()
        return json.loads(line)

    def await_line(self, text):
        wait_until(lambda: text in self.log.read_text() or self.process.poll() is not None, text)
        assert text in self.log.read_text()

    def exit_code(self):
        return self.process.wait(PATIENCE_S)

    def processes(self):
        """Empty once `run` has been reaped, since its id may then be another test's."""
        return family(self.process.pid) if self.process.returncode is None else []

    def nodes(self):
        """{role: pid} of its nodes and its keeper."""
        nodes = {}
        for pid in self.processes()[1:]:
            with contextlib.suppress(OSError):
                argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if argv[0].endswith("/reshuffle"):
                    nodes[argv[1]] = pid
        return nodes

    def signal_all(self, number):
        """Signals every process of the machine, and returns their ids."""
        pids = self.processes()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                pid.send_signal(number)
        return pids

    def cut_power(self):
        if self.process.poll() is None:
            self.signal_all(signal.SIGSTOP)
            await_end(self.signal_all(signal.SIGKILL))
            self.process.wait()

    def status(self):
        """By the record of the master that ran here."""
        return json.loads(subprocess.check_output(["reshuffle", "status", self.dir, "--json"]))


class Site:
    """Starts machines, and ends those that are left."""

    def __init__(self, folder):
        self.folder = folder
        self.machines = []
        self.new_port()

    def new_port(self):
        """As another head would have. The machines meet one below `--port`.

        Only the head claims `--port`, and the others dial it after that is lost. So it lies where no other
        test's master is put, whose job would have the same corpus and names.
        """
        self.port = free_port(range(2400, 7000, 2)) + 1

    def start(self, host, *flags, command=TRAINER, prefix=(), stdin=subprocess.PIPE, **variables):
        variables = {"RESHUFFLE_CORPUS": self.folder / "corpus", "RESHUFFLE_PORT": self.port} | variables
        self.machines.append(Machine(self.folder, host, [*flags, "--", *command], variables, prefix, stdin))
        return self.machines[-1]

    def launch(self, hosts, *flags, **options):
        """One machine for each letter of `hosts`, ranked in that order."""
        place = {"NNODES": len(hosts), "MASTER_ADDR": "127.0.0.1"}
        return [
            self.start(host, *flags, NODE_RANK=rank, **place, **options) for rank, host in enumerate(hosts)
        ]

    def close(self):
        for machine in self.machines:
            machine.cut_power()
            machine.process.communicate()
            print(f"--- {machine.log.name}, exit code {machine.process.returncode}")
            print(machine.log.read_text()[-3000:])


class Network:
    """Hosts on one bridge, each with an address, a name and ports of its own. Nothing leads out of it."""

    HOSTS = "abcdef"

    def __init__(self, site):
        self.site = site
        self.holders = {}
        self.switch = self._hold(["unshare", "--map-root-user", "--net"])
        self.sh(None, "ip link add br0 up type bridge")
        subprocess.run(["reshuffle", "credentials", site.folder / "credentials"], check=True)

    def _hold(self, argv):
        holder = subprocess.Popen(
            [*argv, "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert holder.stdout.readline()
        return holder

    def prefix(self, host):
        """Runs a command on the host, or with None on the bridge."""
        enter = ["nsenter", "--preserve-credentials", "--user", "--net", "--target"]
        if host is None:
            return [*enter, str(self.switch.pid)]
        if host not in self.holders:
            self.set_names(host)
            self.holders[host] = self._hold([*self.prefix(None), "unshare", "--net", "--uts", "--mount"])
            self.sh(None, f"ip link add to-{host} type veth peer eth0 netns {self.holders[host].pid}")
            self.sh(None, f"ip link set to-{host} master br0 up")
            self.sh(host, f"hostname {host}; mount --bind hosts-{host} /etc/hosts; ip link set lo up")
            self.sh(host, f"ip addr add {self.address(host)}/24 dev eth0; ip link set eth0 up")
        return [*enter, str(self.holders[host].pid), "--uts", "--mount", f"--wd={self.site.folder}"]

    def sh(self, host, line):
        subprocess.run([*self.prefix(host), "sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {line}"], check=True)

    def address(self, host):
        return f"10.9.0.{self.HOSTS.index(host) + 1}"

    def set_names(self, host, **addresses):
        """What the host finds under each name, where that is not the truth."""
        known = {"localhost": "127.0.0.1"} | {name: self.address(name) for name in self.HOSTS} | addresses
        (self.site.folder / f"hosts-{host}").write_text("".join(f"{known[name]} {name}\n" for name in known))

    def start(self, host, *flags, **options):
        options = {"RESHUFFLE_CREDENTIALS": "credentials", "GLOO_SOCKET_IFNAME": "eth0"} | options
        return self.site.start(host, *flags, prefix=self.prefix(host), **options)

    def launch(self, hosts, *flags, **options):
        place = {"NNODES": len(hosts), "MASTER_ADDR": hosts[0]}
        return [
            self.start(host, *flags, NODE_RANK=rank, **place, **options) for rank, host in enumerate(hosts)
        ]

    def lose(self, machine):
        """Nobody is told, not even by a closed connection."""
        self.sh(None, f"ip link set to-{machine.dir.name} nomaster")
        machine.cut_power()

    def close(self):
        for holder in [*self.holders.values(), self.switch]:
            holder.communicate()


def await_end(pids):
    wait_until(lambda: not any(map(is_running, pids)), "the processes have ended")


def train(machines, epoch, corpus):
    """Has all machines read an epoch, which must hold each sample once. Returns their workers' names."""
    for machine in machines:
        machine.tell(epoch)
    parts = in_parallel(Machine.answer, machines)
    names = [part["worker"] for part in parts]
    assert all(part["members"] == sorted(names) for part in parts), parts[0]["members"]
    samples = [(key, bytes.fromhex(sample)) for part in parts for key, sample in part["samples"]]
    assert sorted(samples) == sorted(corpus.items())
    return names


def assert_refused_by_all(machines, text):
    for machine in machines:
        assert machine.exit_code() == 2
        assert text in machine.log.read_text()


def finish(machines):
    for machine in machines:
        machine.tell("exit 0")
    assert [machine.exit_code() for machine in machines] == [0] * len(machines)


def run_an_epoch(site, corpus, hosts, *flags):
    """Returns the workers' names, and the job's scheme."""
    machines = site.launch(hosts, *flags)
    names = train(machines, 0, corpus)
    finish(machines)
    return names, machines[0].status()["spec"]["scheme"]


def write_as_the_first_release(note):
    """Leaves in a `launch.json` only what 0.1.0 wrote there."""
    last = json.loads(note.read_text())
    note.write_text(json.dumps({key: last[key] for key in ("id", "job", "worker", "members", "rank")}))


def main():
    for line in sys.stdin:
        if line.startswith("exit"):
            sys.exit(int(line.split()[1]))
        epoch, *members = line.split()
        part = reshuffle.connect().epoch(int(epoch), PATIENCE_S, members=members or None)
        samples = [(key, bytes(sample).hex()) for key, sample in zip(part.keys, part, strict=True)]
        print(
            json.dumps({"worker": part.worker, "members": list(part.members), "samples": samples}), flush=True
        )


if __name__ == "__main__":
    main()
