"""The faults. Each returns once it is over, and leaves the launch a majority of its machines."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator
from random import Random

from .fleet import Fleet

Fault = Callable[[Fleet, Random, float | None], None]
FAULTS: dict[str, Fault] = {}
# Only `--all-faults` draws these. Those in a rendezvous can end the launch, as under bare torchrun.
FURTHER = {"split", "cut_the_head", "pause_the_head", "short_pause", "short_cut_beside_a_spare"}
FURTHER |= {"pause_in_a_rendezvous", "displace_in_a_rendezvous", "cut_a_master"}
FURTHER |= {"head_beside_a_spare", "relaunch_behind_a_cut"}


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
def cut_a_master(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    """As `cut`, of a machine that still hears its own master. The head's is left alone."""
    hosts = [it for it in fleet.members() if it != fleet.head and "master" in fleet.machines[it].nodes()]
    if hosts:
        lasts_s = rng.randint(40, 110) if lasts_s is None else lasts_s
        fleet.note_fault(f"cut_a_master:{lasts_s:g} {(host := rng.choice(hosts))}")
        with unplugged(fleet, host):
            time.sleep(lasts_s)


@fault
def split(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    """The largest minority is cut off from the head's side, and its machines still reach each other."""
    lasts_s = rng.randint(5, 130) if lasts_s is None else lasts_s
    others = [host for host in fleet.members() if host != fleet.head]
    hosts = rng.sample(others, (fleet.options.machines - 1) // 2)
    fleet.note_fault(f"cut:{lasts_s:g} {' '.join(hosts)}")
    fleet.network.sh(None, "ip link add br1 up type bridge")
    for host in hosts:
        fleet.network.sh(None, f"ip link set to-{host} master br1")
    time.sleep(lasts_s)
    for host in hosts:
        fleet.plug(host, is_in=True)
    fleet.network.sh(None, "ip link del br1")


@fault
def cut_the_head(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    lasts_s = rng.randint(2, 45) if lasts_s is None else lasts_s
    fleet.note_fault(f"cut:{lasts_s:g} {fleet.head}, the head")
    with unplugged(fleet, fleet.head):
        time.sleep(lasts_s)


@fault
def pause_the_head(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    lasts_s = rng.randint(2, 30) if lasts_s is None else lasts_s
    fleet.note_fault(f"pause:{lasts_s:g} {fleet.head}, the head")
    with frozen(fleet, fleet.head):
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


@contextlib.contextmanager
def harmless(fleet: Fleet) -> Iterator[None]:
    """What happens meanwhile must cost no machine its place, and the ranks no restart."""

    def state() -> tuple[list[str], int]:
        return fleet.members(), sum(event["kind"] == "group" for event in fleet.events())

    before = state()
    yield
    fleet.await_training()
    if (after := state()) != before:
        fleet.breaches.append(f"{fleet.faults[-1][1]} changed members and groups from {before} to {after}")


@fault
def short_pause(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    with harmless(fleet):
        pause(fleet, rng, lasts_s or 30)


@fault
def short_cut_beside_a_spare(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    waiting = fleet.machines[fleet.start()]
    waiting.await_line("spare")
    with harmless(fleet):
        cut(fleet, rng, lasts_s or 9.5)
    waiting.process.terminate()
    waiting.exit_code()


@fault
def pause_in_a_rendezvous(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    """The others wait some 50 s for a machine that has died. One of them is frozen meanwhile."""
    kill(fleet, rng, None)
    time.sleep(rng.uniform(5, 45))
    pause(fleet, rng, lasts_s)


@fault
def displace_in_a_rendezvous(fleet: Fleet, rng: Random, wakes_after_s: float | None) -> None:
    """As `pause_in_a_rendezvous`, but new machines take both places before the frozen one wakes."""
    kill(fleet, rng, None)
    time.sleep(rng.uniform(5, 25))
    wakes_after_s = rng.randint(0, 15) if wakes_after_s is None else wakes_after_s
    fleet.note_fault(f"displace_in_a_rendezvous:{wakes_after_s:g} {(host := victim(fleet, rng))}")
    with frozen(fleet, host):
        for newcomer in [fleet.start(), fleet.start()]:
            fleet.machines[newcomer].await_line("this machine is w")
        time.sleep(wakes_after_s)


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


@fault
def head_beside_a_spare(fleet: Fleet, rng: Random, _: float | None) -> None:
    fleet.machines[fleet.start()].await_line("spare")
    head(fleet, rng, None)


@fault
def relaunch_behind_a_cut(fleet: Fleet, rng: Random, lasts_s: float | None) -> None:
    """The machine that is cut off is not stopped. Only etcd keeps its ranks from running on."""
    lasts_s = rng.randint(5, 60) if lasts_s is None else lasts_s
    fleet.note_fault(f"relaunch_behind_a_cut:{lasts_s:g} {(host := victim(fleet, rng))}")
    with unplugged(fleet, host):
        fleet.launch(leaving=host)
        time.sleep(lasts_s)
    fleet.machines[host].process.stop(grace_s=45)
