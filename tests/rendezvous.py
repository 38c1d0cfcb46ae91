"""The state that elastic torchrun's agents share, for tests that must not depend on the wall clock.

Torchrun takes an agent for dead once its heartbeat is old by the wall clock, and that agent never beats
again. If this befalls all of them, as when the machine is paused, they do not see a newcomer by themselves.
So tests let no heartbeat expire unless they mean it to. See
journal/bugs/launches/torchrun-forgets-its-agents.md.

    rendezvous.py PORT PID...    calls `expire`, for a store in another network namespace
"""

import pickle
import sys
from datetime import timedelta

from torch.distributed import TCPStore
from torch.distributed.elastic.rendezvous.c10d_rendezvous_backend import C10dRendezvousBackend

from cluster import PATIENCE_S, wait_until

# For --rdzv-conf. A heartbeat then lasts for weeks.
NO_EXPIRY = "keep_alive_max_attempt=1000000"
GATE = """
import os, pathlib, socket, time, torch
kind, folder = "rank" if "LOCAL_RANK" in os.environ else "agent", pathlib.Path(__file__).parent
if kind == "rank":
    import reshuffle.torch
(folder / f"{kind}-{socket.gethostname()}").touch()
while len(list(folder.glob(f"{kind}-*"))) < int(os.environ["HOSTS_AT_THE_GATE"]):
    time.sleep(0.02)
"""


def start_together(folder, hosts):
    """Variables under which no agent begins until each host's has imported torch, and likewise no rank.

    On a busy machine those imports end further apart than the rendezvous waits.
    """
    (gate := folder / "gate").mkdir()
    (gate / "sitecustomize.py").write_text(GATE)
    return {"PYTHONPATH": gate, "HOSTS_AT_THE_GATE": hosts}


def expire(port, *pids):
    """Makes the heartbeat of the agent among these processes a year older, so that the others drop it."""

    def the_agent(nodes):
        [node] = [node for node in nodes if node.pid in pids]
        return [node]

    _backdate(port, the_agent)


def expire_all(port):
    """Leaves the heartbeats as a suspension of the whole job does."""
    _backdate(port, list)


def _backdate(port, choose):
    backend = _connect(port, PATIENCE_S)

    def backdate():
        pickled, token = backend.get_state()
        state = pickle.loads(pickled)
        for node in choose(state.last_heartbeats):
            state.last_heartbeats[node] -= timedelta(days=365)
        *_, is_set = backend.set_state(pickle.dumps(state), token)
        return is_set

    wait_until(backdate, "no agent writes at the same moment")


def describe(port):
    pickled, _ = _connect(port, 5).get_state() or (None, None)
    return f"rendezvous: {pickled and vars(pickle.loads(pickled))}"


def _connect(port, timeout_s):
    store = TCPStore("127.0.0.1", port, timeout=timedelta(seconds=timeout_s))
    return C10dRendezvousBackend(store, run_id="none")  # torchrun's default --rdzv-id


if __name__ == "__main__":
    expire(*map(int, sys.argv[1:]))
