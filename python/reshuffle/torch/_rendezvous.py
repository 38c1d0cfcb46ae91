"""Has an elastic torchrun make a new process group, without using up one of its `--max-restarts`.

torchrun restarts the ranks of all machines, and does not count that, when a machine is on its wait list. So
a rank puts an entry there that stands for no machine. It sends no heartbeats, and torchrun soon forgets it.
"""

import dataclasses
import json
import os
import pickle
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta

# `reshuffle run` sets it for an elastic torchrun whose rendezvous is in a c10d store.
VARIABLE = "RESHUFFLE_TORCH_RENDEZVOUS"
ASK_EVERY_S = 5.0

_asked_at = -ASK_EVERY_S


@dataclass(frozen=True)
class Rendezvous:
    host: str
    port: int
    least_machines: int
    timeout_s: float
    """A torchrun that cannot reach the store for so long gives up."""

    @classmethod
    def of_this_rank(cls) -> "Rendezvous | None":
        told = os.environ.get(VARIABLE)
        return cls(**json.loads(told)) if told and "TORCHELASTIC_RUN_ID" in os.environ else None

    def ask_for_a_new_group(self) -> None:
        """Call it until torchrun ends this rank. If it fails, the rank merely waits on."""
        global _asked_at
        if os.environ.get("LOCAL_RANK") == "0" and time.monotonic() >= _asked_at + ASK_EVERY_S:
            with suppress(Exception):
                self._join_the_wait_list()
            _asked_at = time.monotonic()

    def _join_the_wait_list(self) -> None:
        from torch._C._distributed_c10d import TCPStore
        from torch.distributed.elastic.rendezvous.c10d_rendezvous_backend import C10dRendezvousBackend

        store = TCPStore(self.host, self.port, timeout=timedelta(seconds=ASK_EVERY_S))
        backend = C10dRendezvousBackend(store, os.environ["TORCHELASTIC_RUN_ID"])
        if (found := backend.get_state()) is None:
            return
        # This machine's torchrun unpickles the same bytes every second.
        state, token = pickle.loads(found[0]), found[1]
        if state.complete and not state.wait_list:
            # With the oldest heartbeat, the entry does not outlast a lost machine that is still listed.
            oldest, heartbeat = min(state.last_heartbeats.items(), key=lambda it: it[1])
            nobody = dataclasses.replace(oldest, local_id=-1)
            state.wait_list.add(nobody)
            state.last_heartbeats[nobody] = heartbeat
            backend.set_state(pickle.dumps(state), token)
