"""With etcd, the commands of two launches never run at once."""

import signal
from urllib.parse import urlsplit

import pytest

from cluster import wait_until
from faults.tap import Tap
from launches import assert_refused_by_all, finish, train


class Line(Tap):
    """A way to etcd that can be cut."""

    is_cut = False

    def _count(self, chunk):
        if self.is_cut:
            raise ConnectionResetError


def saver(name):
    """As under torchrun, the process that saves has a session of its own. SIGTERM causes a save too."""
    save = f"echo {name} >> saves"
    return ["sh", "-c", f"trap '{save}; exit' TERM; setsid sh -c 'while {save}; do sleep 0.05; done' & wait"]


def await_saves(folder, name, count):
    (path := folder / "saves").touch()
    before = path.read_text().count(name)
    wait_until(lambda: path.read_text().count(name) >= before + count, f"the {name} command saves")


@pytest.mark.usefixtures("corpus")
def test_a_launch_that_is_cut_off_from_etcd_never_saves_after_its_successor(site, etcd, tmp_path, request):
    line = Line(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port))
    request.addfinalizer(line.close)
    old = site.launch("ab", "--job", "j", "--etcd", line.address, command=saver("old"))
    await_saves(tmp_path, "old", 5)
    line.is_cut = True
    site.new_port()
    site.launch("cd", "--job", "j", "--etcd", etcd.url, command=saver("new"))
    await_saves(tmp_path, "new", 20)
    assert "new\nold" not in (tmp_path / "saves").read_text()
    line.is_cut = False
    assert_refused_by_all(old, "a later launch")
    assert "new\nold" not in (tmp_path / "saves").read_text()


def test_a_command_that_was_paused_while_etcd_was_silent_goes_on(site, corpus, etcd):
    train(machines := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    etcd.process.send_signal(signal.SIGSTOP)
    for machine in machines:
        machine.await_line("the command is paused")
    etcd.process.send_signal(signal.SIGCONT)
    train(machines, 1, corpus)
    finish(machines)


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("away", ["etcd", "master"])
def test_a_command_runs_on_while_no_later_launch_can_have_begun(site, etcd, tmp_path, away):
    [machine] = site.launch("a", "--etcd", etcd.url, command=saver("only"))
    await_saves(tmp_path, "only", 1)
    if away == "etcd":
        etcd.kill()
    else:
        machine.nodes()["master"].send_signal(signal.SIGSTOP)
    await_saves(tmp_path, "only", 320)  # longer than any permit lasts
