"""Each open bug still shows, and the README tells of it. See tests/bugs/README.md."""

import contextlib
import os
import re
import signal
import subprocess
import sys

import pytest

import open_bugs

BUGS = open_bugs.listed()
LIMIT_S = 420
SLOW_LIMIT_S = 1200


class BugShows(Exception):
    """The only failure that is expected. Any other means that the case could not judge."""


def pytest_generate_tests(metafunc):
    if "bug" not in metafunc.fixturenames:
        return
    params = []
    for bug in BUGS:
        if bug.is_case if metafunc.function is test_case else bug.is_rust:
            marks = [getattr(pytest.mark, mark) for mark in bug.marks & {"root", "slow"}]
            if not metafunc.config.getoption("control"):
                marks.append(bug.expected_failure(raises=BugShows))
            params.append(pytest.param(bug, marks=marks, id=" ".join([bug.name, *bug.arguments])))
    metafunc.parametrize("bug", params)


def control_arguments(bug):
    if named := re.search(r"Control: `([^`]+)`", bug.file.read_text()):
        return named[1].split()
    return ["control" if bug.file.parent.name in ("launch", "transports") else "--control"]


def run(argv, log, limit_s, **variables):
    """The exit code and the output. Ends whatever the program leaves running."""
    with log.open("w") as output:
        process = subprocess.Popen(
            ["env", "--default-signal", *argv],
            env=os.environ | variables,
            cwd=open_bugs.ROOT,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        process.wait(limit_s)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        print((printed := log.read_text(errors="replace"))[-20_000:])
    return process.returncode, printed


@pytest.mark.timeout(SLOW_LIMIT_S + 30)
def test_case(bug, tmp_path, request):
    argv = [sys.executable, "-B", "-u", bug.file, *bug.arguments]
    variables = {"OMP_NUM_THREADS": "1", "XDG_CACHE_HOME": str(tmp_path / "cache")}
    if request.config.getoption("control"):
        argv += control_arguments(bug)
        variables["CONTROL"] = "1"
    limit_s = SLOW_LIMIT_S if "slow" in bug.marks else LIMIT_S
    code, printed = run(argv, tmp_path / "log", limit_s, **variables)
    # Python exits with 1 too, if a script cannot even start.
    if code == 1 and (seen := re.search(r"^BUG: (.*)", printed, re.MULTILINE)):
        raise BugShows(seen[1])
    assert code == 0, "the case could not judge"


def test_ignored_rust_test(bug, tmp_path):
    argv = ["cargo", "test", "--workspace", "--all-targets", "--", "--ignored", bug.function]
    code, printed = run(argv, tmp_path / "log", LIMIT_S, MAKEFLAGS="")
    verdicts = re.findall(rf"^test (?:\S+::)?{bug.function} \.\.\. (ok|FAILED)", printed, re.MULTILINE)
    if verdicts == ["FAILED"]:
        raise BugShows(bug.name)
    assert (code, verdicts) == (0, ["ok"]), "the test did not run, or its name is not unique"


if not any(bug.is_rust for bug in BUGS):
    del test_ignored_rust_test  # Pytest would report it as skipped.


def test_the_list_names_every_case_and_nothing_that_is_gone():
    assert {bug.file for bug in BUGS if bug.is_case} == set(open_bugs.CASES.glob("*/[a-z]*.py"))
    assert len({(bug.name, bug.arguments) for bug in BUGS}) == len(BUGS)
    for bug in BUGS:
        assert bug.is_case or re.search(rf"\b(def|fn) {bug.function}\(", bug.file.read_text()), bug.name


def test_the_readme_tells_of_every_open_bug_and_of_no_other():
    section = open_bugs.known_issues()
    issues = open_bugs.ISSUE.findall(section)
    assert len(issues) == len(re.findall(r"^- ", section, re.MULTILINE)), "a known issue names no test"
    assert len(set(issues)) == len(issues)
    assert {name for _, names in issues for name in names.split(", ")} == {bug.name for bug in BUGS}
