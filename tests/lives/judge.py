"""What a job's epochs must hold, going by what its operator was told. Each file is known by its bytes."""

from collections import Counter
from collections.abc import Iterable


class Judge:
    def __init__(self, first: Iterable[bytes]) -> None:
        self.first_epochs = dict.fromkeys(first, 0)
        self.dropped: set[bytes] = set()
        self.released: dict[int, set[bytes]] = {}

    def note_addition(self, offered: Iterable[bytes], from_epoch: int) -> None:
        self.first_epochs = dict.fromkeys(offered, from_epoch) | self.first_epochs

    def check(self, epoch: int, samples: Iterable[bytes]) -> None:
        times = Counter(samples)
        got = set(times)
        due = {it for it, first in self.first_epochs.items() if first <= epoch} - self.dropped
        breaches = {
            "a confirmed drop has returned": got & self.dropped,
            "a file comes twice": {it for it in got if times[it] > 1},
            "a sample is missing": due - got,
            "a sample was never added": got - due,
            "a released epoch has changed": got - self.released.setdefault(epoch, got),
        }
        for breach, found in breaches.items():
            assert not found, f"{breach} in epoch {epoch}: {min(found).strip()!r} and {len(found) - 1} more"
