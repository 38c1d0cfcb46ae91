"""What operators look at: `status`, `status --watch` on a terminal, and `report`."""

import contextlib
import fcntl
import json
import os
import pty
import re
import shutil
import signal
import struct
import subprocess
import termios
import xml.etree.ElementTree as xml
from html import unescape

import pytest

import reshuffle
from cluster import Process, free_port, wait_until

HOME = "\x1b[H"
FAULT_COLOUR = "#D55E00"


@contextlib.contextmanager
def watching(cluster, rows, columns):
    """Yields a function that waits for a whole picture that holds some text, and returns its lines."""
    screen, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("4H", rows, columns, 0, 0))
    watch = Process(["reshuffle", "status", cluster.run, "--watch", "--every=0.1"], stdout=terminal)
    os.close(terminal)
    unread = b""

    def next_picture():
        nonlocal unread
        while HOME.encode() not in unread:
            unread += os.read(screen, 1 << 16)
        picture, _, unread = unread.partition(HOME.encode())
        return re.sub(r"\x1b\[[JK]", "", picture.decode())

    def picture_with(text):
        return wait_until(lambda: text in (picture := next_picture()) and picture, f"it shows {text!r}")

    try:
        yield lambda text: picture_with(text).splitlines()
    finally:
        watch.kill_family()
        os.close(screen)


@pytest.fixture
def long_job(up):
    """A stopped job whose record is as full as a record gets."""
    cluster = up(2)
    cluster.epoch(0)
    path = cluster.run / "masters/m0/job.json"
    # No release waits for its figures to be saved.
    wait_until(lambda: re.search(r'"epochs":\s*\[\s*{', path.read_text()), "the figures")
    cluster.stop()
    record = json.loads(path.read_text())
    log = record["logbook"]
    log["epochs"] = [{**log["epochs"][0], "serial": n + 1, "epoch": n} for n in range(500, 2500)]
    text = "worker w1: <script>\x1b[2J"
    log["events"] = [{"unix_s": 0, "serial": 12 * n, "kind": "fault", "text": text} for n in range(200)]
    # The format of 0.1.0 has no checksum, so the release can be moved on to match.
    state = record["holder"]["record"]["payload"]
    state["release"] |= {"serial": 2500, "epoch": 2499}
    state["roster"] |= {"run": 1, "term": 1, "members": cluster.workers, "removed": [], "evicted": []}
    path.write_text(json.dumps({"version": 2, "term": 1, "state": state, **log}))
    return cluster


def test_status_stays_short_however_long_the_job(long_job):
    text = long_job.command("status")
    assert len(text.splitlines()) < 40
    assert re.search(r"^ 2499 ", text, re.MULTILINE)
    assert "1988 earlier" in text
    assert "\x1b" not in text
    assert len(long_job.command("status", "--all").splitlines()) > 2200


def test_watch_fits_a_small_terminal(long_job):
    with watching(long_job, rows=16, columns=50) as picture_with:
        lines = picture_with("latest events")
    assert len(lines) < 16
    assert max(map(len, lines)) < 50
    assert any(line.startswith(" 2499 ") for line in lines)


def test_watch_names_a_straggler_and_outlasts_the_master(up):
    cluster = up(3, "--rate", "1Gbit")
    cluster.epoch(0)
    with watching(cluster, rows=24, columns=100) as picture_with:
        picture_with("of the cap")
        cluster.signal("w1", signal.SIGSTOP)
        lines = picture_with("straggler, silent")
        assert lines[lines.index("slowest workers") + 1].split()[0] == "w1"
        cluster.signal("w1", signal.SIGCONT)
        cluster.kill("m0")
        picture_with("no master is running")
        cluster.restart("m0")
        cluster.epoch(1)
        picture_with("epoch   1; gain")


def test_watch_shows_the_whole_remedy_of_a_blocked_job(up, tmp_path, corpus):
    cluster = up(2)
    (tmp_path / "corpus" / min(corpus)).unlink()
    for name in cluster.workers:
        with pytest.raises(reshuffle.Timeout):
            cluster.connect(name).epoch(0, 0)
    wait_until(lambda: cluster.status()["next"]["blocked"], "the job is blocked")
    with watching(cluster, rows=24, columns=80) as picture_with:
        words = " ".join(picture_with("waiting for sender")).split()
    assert "and start a new job" in " ".join(words)


def test_watch_gives_a_program_one_line_each_time(up):
    cluster = up(2)
    argv = ["reshuffle", "status", cluster.run, "--watch", "--json", "--every=0.1"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as watch:
        assert json.loads(watch.stdout.readline())["epoch"] is None
        cluster.epoch(0)
        wait_until(lambda: json.loads(watch.stdout.readline())["epoch"] == 0, "it shows the release")
    assert watch.returncode == 0


def plots_of(page):
    found = re.findall(r"<section><h2>(\w+)</h2>.*?(<svg.*?</svg>)", page, re.DOTALL)
    return {title: xml.fromstring(svg) for title, svg in found}


def test_the_report_puts_a_fault_and_its_cost_in_their_epoch(up, tmp_path):
    cluster = up(4)
    for epoch in range(5):
        if epoch == 3:
            cluster.wipe("w2")
        cluster.epoch(epoch)
    cluster.stop()
    path = tmp_path / "report.html"
    assert cluster.command("report", "--output", path) == f"{path}\n"
    page = path.read_text()

    assert "<td>3</td><td>worker w2 came back with another disk</td>" in page
    plots = plots_of(page)
    assert list(plots) == ["Bytes", "Waits", "Repair", "Faults"]
    dots = [(int(dot.get("cx")), int(dot.get("cy"))) for dot in plots["Bytes"].iterfind("{*}circle")]
    assert len(dots) == 2 * 5
    link_bytes = [figures["link_bytes"] for figures in cluster.status()["epochs"]]
    heights = [-y for _, y in dots[5:]]
    assert [height for _, height in sorted(zip(link_bytes, heights, strict=True))] == sorted(heights)
    (bar,) = plots["Faults"].iterfind(f"{{*}}rect[@fill='{FAULT_COLOUR}'][@opacity='1']")
    assert int(bar.get("x")) < dots[3][0] < int(bar.get("x")) + int(bar.get("width"))


def test_a_folder_stands_for_its_own_job_and_not_for_whoever_has_its_port_now(up):
    port = free_port()
    with up(2, "--port", port) as ended:
        ended.epoch(3)
    running = up(2, "--port", port)
    running.epoch(0)
    assert (ended.status()["epoch"], running.status()["epoch"]) == (3, 0)
    with pytest.raises(AssertionError, match="another master has that port now"):
        ended.command("members", "remove", "w1")
    assert running.status()["members"] == ["w0", "w1"]


def test_a_copy_of_a_folder_does_not_stand_for_the_job_that_runs_in_the_original(up, tmp_path):
    running = up(3)
    running.epoch(0)
    shutil.copytree(running.run / "masters", tmp_path / "copy/masters")
    running.epoch(1)
    original, running.run = running.run, tmp_path / "copy"
    assert running.status()["epoch"] == 0
    with pytest.raises(AssertionError, match="no master of"):
        running.command("members", "remove", "w2")
    running.run = tmp_path / "link"
    running.run.symlink_to(original)
    assert running.command("members", "remove", "w1") == "w0,w2\n"


def test_a_folder_that_was_moved_still_gives_its_slices(up, tmp_path):
    with up(1) as ended:
        keys = list(ended.epoch(0)["w0"].keys)
    ended.run = ended.run.rename(tmp_path / "moved")
    assert list(map(json.loads, ended.command("slice", "--epoch", 0, "--worker", "w0").splitlines())) == keys


def test_the_report_loads_nothing_and_runs_nothing(long_job):
    page = long_job.command("report", "--output", "-")
    assert len(plots_of(page)) == 4
    assert not re.search(r"<script|<link|<img|src=|href=|url\(|@import", page)
    assert "worker w1: <script>" in unescape(page)
    assert len(page) < 1_000_000


def test_the_report_groups_like_events_and_loses_none(long_job):
    events = []
    for number in range(85):
        events += [
            ("fault", f"worker w{number % 40} fell silent"),
            ("recovery", f"worker w{number % 40} is heard again"),
        ]
    events += [("fault", f"worker w{number}: {number}5 MB are free") for number in (1, 2, 1)]
    events += [("fault", "sender w1 fell silent"), ("fault", "worker w7 disconnected")]
    events += [("membership", f"--evict-after removed w{number}") for number in (7, 8)]
    path = long_job.run / "masters/m0/job.json"
    record = json.loads(path.read_text())
    record["events"] = [
        {"unix_s": at, "serial": 601 + at, "kind": kind, "text": text}
        for at, (kind, text) in enumerate(events)
    ]
    path.write_text(json.dumps(record))
    page = long_job.command("report", "--output", "-")

    table = xml.fromstring(re.search("<h2>Events</h2>(<table>.*?</table>)", page)[1])
    rows = [(epoch.text, what.text or what.findtext(".//summary")) for _, epoch, what in list(table)[1:]]
    assert rows == [
        ("600 to 768", "each of 40 workers fell silent (85 events)"),
        ("601 to 769", "each of 40 workers is heard again (85 events)"),
        ("770 to 772", "each of workers w1, w2: 15 MB are free (3 events)"),
        ("773", "sender w1 fell silent"),
        ("774", "worker w7 disconnected"),
        ("775", "--evict-after removed w7"),
        ("776", "--evict-after removed w8"),
    ]
    assert len(table.findall(".//p")) == 85 + 85 + 3
    assert "<b>90</b>faults on record, of 4 kinds" in page


def test_a_job_with_no_epoch_yet_has_a_report(up):
    assert "No epoch has been released yet" in up(2).command("report", "--output", "-")
