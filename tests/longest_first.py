"""Starts the long tests first, so that none is left running alone at the end.

make test-python PYTEST_ADDOPTS=--junitxml=target/report.xml
python tests/longest_first.py target/report.xml    # renews tests/longest.txt

A stale list only costs time.
"""

import sys
from itertools import zip_longest
from pathlib import Path
from xml.etree import ElementTree

LIST = Path(__file__).with_name("longest.txt")
LONG_S = 20


def ordered(items):
    places = {name: place for place, name in enumerate(LIST.read_text().split())}
    long = sorted((it for it in items if it.originalname in places), key=lambda it: places[it.originalname])
    short = [it for it in items if it.originalname not in places]
    # Each of xdist's processes holds the test after its current one, which should not be long too.
    return [item for pair in zip_longest(long, short) for item in pair if item]


def renew(report):
    cases = sorted(ElementTree.parse(report).iter("testcase"), key=lambda it: -float(it.get("time")))
    names = [case.get("name").partition("[")[0] for case in cases if float(case.get("time")) > LONG_S]
    LIST.write_text("".join(f"{name}\n" for name in dict.fromkeys(names)))


if __name__ == "__main__":
    renew(sys.argv[1])
