"""Each open bug still shows, and the README tells of it. See tests/bugs/README.md."""

import os
import re
import subprocess
import sys

import pytest

import open_bugs
from cluster import GaveUp, RigError, wait_and_kill_group
from open_bugs import BugShows, bug_shows

BUGS = open_bugs.listed()
LIMIT_S = 420


def each(bugs):
    params = [pytest.param(bug, marks=bug.expected_failure(), id=bug.name) for bug in bugs]
    return pytest.mark.parametrize("bug", params)


def run(argv, log):
    """The exit code and the output. Ends whatever the program leaves running."""
    with log.open("w") as output:
        process = subprocess.Popen(
            ["env", "--default-signal", *argv],
            env=os.environ | {"MAKEFLAGS": ""},
            cwd=open_bugs.ROOT,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        wait_and_kill_group(process, LIMIT_S)
    finally:
        print((printed := log.read_text(errors="replace"))[-20_000:])
    return process.returncode, printed


@pytest.mark.slow
@pytest.mark.root
@pytest.mark.timeout(LIMIT_S + 60)
@each(bug for bug in BUGS if bug.is_script)
def test_script(bug, tmp_path):
    for name in set(re.findall(r"OLD_\d_\d_\d", bug.file.read_text())) - set(os.environ):
        pytest.skip(f"set {name} to a folder with that release's `reshuffle` and `python`")
    argv = ["OMP_NUM_THREADS=1", f"PYTHON_EXEC={sys.executable}", "RESHUFFLE_ON_DISKS_ONLY=1", sys.executable]
    code, printed = run([*argv, "-B", "-u", bug.file], tmp_path / "log")
    # Python also exits with 1 if the script itself is broken.
    if code == 1 and not re.search(r"^(ModuleNotFound|Import|Name|Syntax)Error.*\n\Z", printed, re.MULTILINE):
        raise BugShows(bug.name)
    assert code == 0, "the script could not judge"


@each(bug for bug in BUGS if bug.is_rust)
def test_ignored_rust_test(bug, tmp_path):
    argv = ["cargo", "test", "--workspace", "--all-targets", "--", "--ignored", bug.function]
    code, printed = run(argv, tmp_path / "log")
    verdicts = re.findall(rf"^test (?:\S+::)?{bug.function} \.\.\. (ok|FAILED)", printed, re.MULTILINE)
    if verdicts == ["FAILED"]:
        raise BugShows(bug.name)
    assert (code, verdicts) == (0, ["ok"]), "the test did not run, or its name is not unique"


if not any(bug.is_rust for bug in BUGS):
    del test_ignored_rust_test  # Pytest would report it as skipped.


@pytest.mark.parametrize(
    ("failure", "symptoms", "is_the_bug"),
    [
        (AssertionError, (), True),
        (RigError, (), False),
        (ImportError, (), False),
        (GaveUp, (GaveUp,), True),
        (RigError, (GaveUp,), False),
        (AssertionError, (GaveUp,), False),
    ],
)
def test_only_a_bugs_own_failure_is_expected(failure, symptoms, is_the_bug):
    with pytest.raises(BugShows if is_the_bug else failure) as raised, bug_shows(*symptoms):
        raise failure
    assert isinstance(raised.value, BugShows) == is_the_bug


def test_the_list_names_each_test_once_and_none_that_is_gone():
    assert len({bug.name for bug in BUGS}) == len(BUGS)
    for bug in BUGS:
        assert bug.is_script or re.search(rf"\b(def|fn) {bug.function}\(", bug.file.read_text()), bug.name


def test_the_list_names_just_the_scripts_that_are_kept():
    assert {bug.file for bug in BUGS if bug.is_script} == set(open_bugs.LIST.parent.glob("*/[a-z]*.py"))


def test_the_list_names_just_the_rust_tests_that_are_ignored_as_known_issues():
    ignored = {
        (file, function)
        for file in open_bugs.ROOT.glob("crates/**/*.rs")
        for function in re.findall(r'#\[ignore = "a known issue"\].*?fn (\w+)', file.read_text(), re.DOTALL)
    }
    assert ignored == {(bug.file, bug.function) for bug in BUGS if bug.is_rust}


def test_each_proven_limit_has_a_listed_test_that_shows_it_and_a_passing_one_of_what_holds():
    table = (open_bugs.ROOT / "journal/the-limits-and-their-proofs.md").read_text()
    rows = [row.split(" | ")[-2:] for row in re.findall(r"^\| .*` \|$", table, re.MULTILINE)]
    files = [*open_bugs.ROOT.glob("tests/test_*.py"), *open_bugs.ROOT.glob("crates/*/tests/**/*.rs")]
    defined = {name for file in files for name in re.findall(r"\b(?:def|fn) (\w+)\(", file.read_text())}
    listed = {bug.file.stem if bug.is_script else bug.function for bug in BUGS}
    assert len(rows) > 20
    for shows, holds in rows:
        assert set(re.findall(r"`(\w+)`", shows)) <= listed
        assert set(re.findall(r"`(\w+)`", holds)) <= defined - listed


def test_the_known_issues_tell_of_every_open_bug_and_of_no_other():
    page = open_bugs.PAGE.read_text().partition("<details>")[2]
    issues = open_bugs.ISSUE.findall(page)
    assert len(issues) == len(re.findall(r"^- ", page, re.MULTILINE)), "a known issue names no test"
    assert len(set(issues)) == len(issues)
    assert {name for _, names in issues for name in names.split(", ")} == {bug.name for bug in BUGS}
