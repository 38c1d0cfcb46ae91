"""Seeded random lives of one manifest, on the real commands. `make manifest-lives` runs many.

Rows carry their own ids, so a slice is judged by its bytes, whatever its keys say. Three things must hold:

1. A slice lacks the confirmed takedowns and drops of its job's declared place, and nothing else. A launch may
   wait or be refused instead, unless the guides promise it.
2. A refusal's advice, carried out, leads on, and never to a job without its takedowns.
3. Only `index` changes a manifest.
"""

from .jobs import Line
from .life import NEVER_STRUCK, Plan, begun, draw, live, short_life
from .oracle import Breach
from .store import FAULTS, SETTINGS, Fault, Request

__all__ = [
    "FAULTS",
    "NEVER_STRUCK",
    "SETTINGS",
    "Breach",
    "Fault",
    "Line",
    "Plan",
    "Request",
    "begun",
    "draw",
    "live",
    "short_life",
]
