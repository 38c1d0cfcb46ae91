"""Follows a worker's log, for the times of its requests to peers and for its warnings."""

import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from .histogram import bin_of

FLAGS = ["--log-level", "debug", "--log-format", "json"]
TIMED = {"a peer greeted": "greetings", "a peer answered": "answers"}


class WorkerLog:
    def __init__(self, path: Path) -> None:
        path.write_bytes(b"")
        self.path, self._offset = path, 0

    def news(self) -> dict[str, Any]:
        """Sums up the lines since the last call. `owners` has the seconds for which each was awaited."""
        with self.path.open("rb") as file:
            file.seek(self._offset)
            *lines, unfinished = file.read().split(b"\n")
            self._offset = file.tell() - len(unfinished)
        news: dict[str, Any] = {name: Counter() for name in ("greetings", "answers", "owners", "warnings")}
        for text in lines:
            line = json.loads(text) if text.startswith(b"{") else {"level": "ERROR", "message": repr(text)}
            if kind := TIMED.get(line["message"]):
                news[kind][bin_of(line["took_s"])] += 1
                news["owners"][line["owner"]] += line["took_s"]
            elif line["level"] in ("WARN", "ERROR"):
                news["warnings"][line["message"]] += 1
                print(f"{self.path.stem}: {line['message']}", file=sys.stderr)
        news["owners"] = {name: round(seconds, 2) for name, seconds in news["owners"].items()}
        return {name: it for name, it in news.items() if it}
