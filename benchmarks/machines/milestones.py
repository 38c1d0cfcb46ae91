"""When the master first showed each worker as having come so far in each epoch, and the link's bytes."""

from typing import Any

from tests.faults.trainer import Record


class MilestoneRecorder:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._seen: set[tuple[int, str, str]] = set()

    def write(self, status: dict[str, Any]) -> None:
        epoch, reached = status["next"]["epoch"], []
        for worker in status["workers"]:
            has_planned = worker["slice_samples"] > 0
            states = [
                (0, "joined", worker["presence"] == "live"),
                (epoch, "planned", has_planned),
                (epoch, "copied", has_planned and worker["held_samples"] == worker["slice_samples"]),
                (epoch, "ready", worker["ready"]),
                (worker["asking"], "asked", True),
            ]
            reached += [(of, name, worker["name"]) for of, name, holds in states if holds and of is not None]
        self._record.write("link", epoch=epoch, bytes=status["next"]["link_bytes"])
        if news := set(reached) - self._seen:
            self._seen |= news
            self._record.write("milestones", reached=sorted(news))
