"""The list of open bugs, tests/bugs/open.txt, and the README's known issues, which name them.

python tests/open_bugs.py ENTRY ...    # strikes fixed bugs from both
python tests/open_bugs.py              # strikes from the README whatever the list does not name
"""

import re
import sys
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from cluster import RigError

ROOT = Path(__file__).absolute().parents[1]
LIST = ROOT / "tests/bugs/open.txt"
PAGE = ROOT / "README.md"

ISSUE = re.compile(r"^(- .*) <sub>(.*)</sub>\n", re.MULTILINE)


class BugShows(AssertionError):
    """The only failure that a listed test may end in. Any other means that it could not judge."""


@contextmanager
def bug_shows(*symptoms, saying=""):
    """Marks the lines in which an open bug shows: by a failed assertion, or by one of `symptoms` if given.

    Keep the set-up outside. A failure of the rig counts only if it is named here, as `GaveUp` is for a hang.
    The failure's message must contain `saying`.
    """
    expected = symptoms or (AssertionError,)
    try:
        yield
    except expected as failure:
        if (isinstance(failure, RigError) and not symptoms) or saying not in str(failure):
            raise
        raise BugShows(str(failure)) from failure


@dataclass(frozen=True)
class Bug:
    """One line of the list."""

    name: str
    is_chance: bool

    @classmethod
    def parse(cls, line):
        if not (words := line.partition("#")[0].split()):
            return None
        name, *marks = words
        assert "::" in name or name.startswith("tests/bugs/"), f"{LIST}: {line}"
        assert marks in ([], ["+chance"]), f"{LIST}: {line}"
        return cls(name, is_chance=bool(marks))

    @property
    def is_rust(self):
        return ".rs::" in self.name

    @property
    def is_script(self):
        return "::" not in self.name

    @property
    def file(self):
        return ROOT / self.name.partition("::")[0]

    @property
    def function(self):
        return self.name.rpartition("::")[2].partition("[")[0]

    def expected_failure(self):
        return pytest.mark.xfail(reason="a known issue", raises=BugShows, strict=not self.is_chance)


def listed():
    return [bug for line in LIST.read_text().splitlines() if (bug := Bug.parse(line))]


def strike(names):
    unknown = set(names) - {bug.name for bug in listed()}
    if unknown:
        sys.exit(f"{LIST} does not name {', '.join(sorted(unknown))}")

    def stays(line):
        bug = Bug.parse(line)
        return bug is None or bug.name not in names

    LIST.write_text("".join(filter(stays, LIST.read_text().splitlines(keepends=True))))
    still_open = {bug.name for bug in listed()}

    def pruned(issue):
        left = [name for name in issue[2].split(", ") if name in still_open]
        return f"{issue[1]} <sub>{', '.join(left)}</sub>\n" if left else ""

    PAGE.write_text(ISSUE.sub(pruned, PAGE.read_text()))


if __name__ == "__main__":
    strike(sys.argv[1:])
