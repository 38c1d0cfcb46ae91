"""The faults. Each returns once it is over, and leaves the launch a majority of its machines."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator
from random import Random

from .fleet import Fleet

Fault = Callable[[Fleet, Random, float | None], None]
FAULTS: dict[str, Fault] = {}


def fault(strike: Fault) -> Fault:
    """Its last argument is a number of seconds, or None to have that drawn."""
    FAULTS[strike.__name__] = strike
    return strike


def victim(fleet: Fleet, rng: Random) -> str:
    return rng.choice([host for host in fleet.members() if host != fleet.head])


def die(fleet: Fleet, host: str) -> None:
    """The machine's connections are reset, and then it answers nothing."""
    fleet.machines[host].cut_power()
    time.sleep(0.3)
    fleet.plug(host, is_in=False)


@contextlib.contextmanager
def unplugged(fleet: Fleet, host: str) -> Iterator[None]:
    fleet.plug(host, is_in=False)
    yield
    fleet.plug(host, is_in=True)


@contextlib.contextmanager
def frozen(fleet: Fleet, host: str) -> Iterator[None]:
    fleet.machines[host].signal_all(signal.SIGSTOP)
    yield
    fleet.machines[host].signal_all(signal.SIGCONT)


@fault
def kill(fleet: Fleet, rng: Random, _: float | None) -> None:
    fleet.note_fault(f"kill {(host := victim(fleet, rng))}")
    die(fleet, host)


@fault
def sigterm(fleet: Fleet, rng: Random, _: float | None) -> None:
    fleet.note_fault(f"sigterm {(host := victim(fleet, rng))}")
    fleet.machines[host].process.terminate()
    fleet.machines[host].exit_code()


@fault
def power_loss(fleet: Fleet, rng: Random, _: float | None) -> None:
    fleet.note_fault(f"power_loss {(host := victim(fleet, rng))}")
    fleet.network.lose(fleet.machines[host])


@fault
def replace(fleet: Fleet, rng: Random, late_s: float | None) -> None:
    late_s = rng.choice([0, 0, 5, 25]) if late_s is None else late_s
    fleet.note_fault(f"replace:{late_s:g} {(host := victim(fleet, rng))}")
    die(fleet, host)
    time.sleep(late_s)
    fleet.start()


@fault
def replace_a_quarter(fleet: Fleet, rng: Random, _: float | None) -> None:
    others = [host for host in fleet.members() if host != fleet.head]
    hosts = rng.sample(others, max(1, fleet.options.machines // 4))
    fleet.note_fault(f"replace_a_quarter {' '.join(hosts)}")
    for host in hosts:
        die(fleet, host)
    fleet.fill()


@fault
def spare(fleet: Fleet, rng: Random, waits_s: float | None) -> None:
    fleet.start()
    time.sleep(rng.uniform(3, 10) if waits_s is None else waits_s)
    fleet.note_fault(f"spare {(host := victim(fleet, rng))}")
    die(fleet, host)


@fault
def cut(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    lasts_s = rng.choice([rng.randint(2, 40), rng.randint(40, 110)]) if lasts_s is None else lasts_s
    fleet.note_fault(f"cut:{lasts_s:g} {(host := victim(fleet, rng))}")
    with unplugged(fleet, host):
        time.sleep(lasts_s)


@fault
def pause(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    lasts_s = rng.choice([rng.randint(2, 30), rng.randint(30, 110)]) if lasts_s is None else lasts_s
    fleet.note_fault(f"pause:{lasts_s:g} {(host := victim(fleet, rng))}")
    with frozen(fleet, host):
        time.sleep(lasts_s)


@fault
def displace(fleet: Fleet, rng: Random, wakes_after_s: float | None) -> None:
    """A machine is frozen until another has had its place for so long."""
    wakes_after_s = rng.randint(0, 15) if wakes_after_s is None else wakes_after_s
    fleet.note_fault(f"displace:{wakes_after_s:g} {(host := victim(fleet, rng))}")
    # The head's word is lost for some seconds more, so the machine's torchrun finds its store first.
    ports = f"{fleet.site.port - 1}-{fleet.site.port}"
    rule = f"ip rule {{}} to {fleet.network.address(host)} sport {ports} blackhole"
    with frozen(fleet, host):
        fleet.network.sh(fleet.head, rule.format("add"))
        fleet.machines[fleet.start()].await_line("this machine is w")
        time.sleep(wakes_after_s)
    time.sleep(rng.randint(1, 10))
    fleet.network.sh(fleet.head, rule.format("del"))


@fault
def master(fleet: Fleet, rng: Random, _: float | None) -> None:
    """One master's process is killed. `run` starts it again."""
    host = rng.choice([host for host in fleet.members() if "master" in fleet.machines[host].nodes()])
    fleet.note_fault(f"master {host}")
    fleet.machines[host].nodes()["master"].send_signal(signal.SIGKILL)


@fault
def head(fleet: Fleet, _rng: Random, _: float | None) -> None:
    """The head has the first master, and torchrun's store. So this takes a new launch."""
    fleet.note_fault(f"head {fleet.head}")
    die(fleet, fleet.head)
    fleet.launch()
