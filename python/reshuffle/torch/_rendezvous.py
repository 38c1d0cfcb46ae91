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
from datetime import datetime, timedelta, timezone
from typing import Any

# `reshuffle run` sets it for an elastic torchrun whose rendezvous is in a c10d store.
VARIABLE = "RESHUFFLE_TORCH_RENDEZVOUS"
ASK_EVERY_S = 5.0
# An agent looks at the wait list about once a second.
ENTRY_LASTS_AT_LEAST = timedelta(seconds=3)

_asked_at = -ASK_EVERY_S


@dataclass(frozen=True)
class Rendezvous:
    host: str
    port: int
    least_machines: int
    timeout_s: float
    """A torchrun that cannot reach the store for so long gives up."""
    heartbeat_s: float = 15
    """torchrun forgets an agent whose last heartbeat is this old by the wall clock."""

    @classmethod
    def of_this_rank(cls) -> "Rendezvous | None":
        told = os.environ.get(VARIABLE)
        return cls(**json.loads(told)) if told and "TORCHELASTIC_RUN_ID" in os.environ else None

    def ask_for_a_new_group(self) -> None:
        """Call it until torchrun ends this rank. If it fails, the rank merely waits on."""
        global _asked_at
        if os.environ.get("LOCAL_RANK") == "0" and time.monotonic() >= _asked_at + ASK_EVERY_S:
            with suppress(Exception):
                self.join_the_wait_list()
            _asked_at = time.monotonic()

    def present_round(self) -> int | None:
        """This rank's own or a later one. None if the store does not say."""
        with suppress(Exception):
            return int(pickle.loads(self._backend().get_state()[0]).round)
        return None

    def _backend(self) -> Any:
        from torch._C._distributed_c10d import TCPStore
        from torch.distributed.elastic.rendezvous.c10d_rendezvous_backend import C10dRendezvousBackend

        store = TCPStore(self.host, self.port, timeout=timedelta(seconds=ASK_EVERY_S))
        return C10dRendezvousBackend(store, os.environ["TORCHELASTIC_RUN_ID"])

    def join_the_wait_list(self, *, if_later_than: float | None = None) -> bool:
        """Returns whether it has added an entry.

        Args:
            if_later_than: Only if other agents are in a round after this one, or in one that is still open.
                Neither is this rank's, and an agent leaves its own only after it has ended its ranks.
        """
        backend = self._backend()
        if (found := backend.get_state()) is None:
            return False
        # This machine's torchrun unpickles the same bytes every second.
        state, token = pickle.loads(found[0]), found[1]
        is_due = (
            state.complete if if_later_than is None else not state.complete or state.round > if_later_than
        )
        if not (state.participants and is_due):
            return False
        oldest, heartbeat = min(state.last_heartbeats.items(), key=lambda it: it[1])
        # Earlier releases of PyTorch keep these times with no zone.
        now = datetime.now(timezone.utc).replace(tzinfo=heartbeat.tzinfo)
        expired = now - timedelta(seconds=self.heartbeat_s)
        if any(state.last_heartbeats[it] > expired for it in state.wait_list):
            return False
        nobody, brief = dataclasses.replace(oldest, local_id=-1), expired + ENTRY_LASTS_AT_LEAST
        state.wait_list.add(nobody)
        # The ranks restart for as long as the entry lasts. With the oldest heartbeat, it does not outlast a
        # lost machine that is still listed, which the next round waits for anyway.
        state.last_heartbeats[nobody] = max(heartbeat, brief) if if_later_than is None else brief
        answer = backend.set_state(pickle.dumps(state), token)
        return bool(answer and answer[2])
