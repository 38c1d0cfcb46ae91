"""What another user of the same machine cannot do to a job, even to one without credentials."""

import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from cluster import PATIENCE_S, assert_whole, launch_port, wait_until
from reshuffle import Unreachable, connect
from test_security import mode, refusal, reshuffle, running

OTHER_USER = 65534
PRECIOUS = b"a month of training"


@contextlib.contextmanager
def as_user(user):
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)


def socket_of_another_user():
    """The kernel takes a socket for the user's who made it."""
    with as_user(OTHER_USER):
        link = socket.socket()
    link.settimeout(PATIENCE_S)
    return link


def listening_ports(pid):
    sockets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(descriptor))
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {int(row[1][-4:], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets}


def give_away(*paths):
    for path in paths:
        os.lchown(path, OTHER_USER, OTHER_USER)


@contextlib.contextmanager
def about_to_open(path, trace, *command):
    """Has strace hold back each opening of the path. Enters at the first, or once the command has ended."""
    strace = ("strace", "-f", "-o", trace, "-P", path, "--trace=openat", "--inject=openat:delay_enter=3s")
    words = list(map(str, [*strace, "timeout", PATIENCE_S, "reshuffle", *command]))
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as process:
        wait_until(
            lambda: process.poll() is not None or (trace.exists() and "openat" in trace.read_text()),
            "it opens the path",
        )
        yield process


@pytest.fixture
def public(tmp_path):
    """A folder like /tmp."""
    (tmp_path / "public").mkdir()
    (tmp_path / "public").chmod(0o1777)
    return tmp_path / "public"


@pytest.fixture
def precious(tmp_path):
    """A file of the job's user, which must be whole at the end."""
    (tmp_path / "model.pt").write_bytes(PRECIOUS)
    yield tmp_path / "model.pt"
    assert (tmp_path / "model.pt").read_bytes() == PRECIOUS


@pytest.mark.root
@pytest.mark.parametrize("transport", ["relay", "peers", "multicast"])
def test_every_port_but_that_of_the_metrics_refuses_another_user(up, corpus, transport):
    cluster = up(2, "--transport", transport)
    assert_whole(cluster.epoch(0), corpus)
    ports = {port for node in cluster.nodes.values() for port in listening_ports(node["pid"])}
    metrics = int(cluster.nodes["m0"]["metrics"].rpartition(":")[2])
    assert len(ports) >= 3
    for port in ports:
        with socket_of_another_user() as link:
            link.connect(("127.0.0.1", port))
            link.sendall(b"GET /health HTTP/1.1\r\n\r\n" if port == metrics else struct.pack("<IB", 1, 0))
            assert (b"HTTP/1.1 " if port == metrics else b"refused a caller of another user") in link.recv(
                1000
            )
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.root
def test_nothing_is_said_to_another_user_on_a_dead_masters_port(up, corpus):
    cluster = up(2)
    assert_whole(cluster.epoch(0), corpus)
    cluster.kill("m0")
    master = cluster.nodes["m0"]["address"]
    logs = [cluster.run / "logs" / f"{name}.log" for name in ("r0", "s0", "w0", "w1")]
    with socket_of_another_user() as impostor:
        impostor.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        impostor.bind(("127.0.0.1", int(master.rpartition(":")[2])))
        impostor.listen()

        def all_have_warned():
            with impostor.accept()[0] as link:
                assert link.recv(1000) == b""
            return all("another user's process listens" in log.read_text() for log in logs)

        wait_until(all_have_warned, "every node has met the impostor")
        assert "another user's process listens" in refusal("members", master, "remove", "w1")
    cluster.restart("m0")
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.root
def test_a_launch_does_not_follow_another_users_head(corpus, tmp_path):
    with socket_of_another_user() as impostor:
        impostor.bind(("127.0.0.1", (port := launch_port()) - 1))
        impostor.listen()
        place = ("--machines", 2, "--machine-rank", 1, "--head", "127.0.0.1", "--port", port)
        job = ("--corpus", tmp_path / "corpus", "--dir", tmp_path / "disk", "--launch-timeout", "20s")
        assert "another user's process listens" in reshuffle("run", *job, *place, "--", "true").stderr


@pytest.mark.root
@pytest.mark.parametrize("planted", ["the folder", "its parent", "a link to ours", "a file in ours"])
def test_no_command_works_in_what_another_user_has_planted(corpus, tmp_path, public, precious, planted):
    job = ("--corpus", tmp_path / "corpus")
    for name, command in {
        "launch.lock": ("run", *job, "--port", launch_port()),
        "reshuffle.run": ("up", *job, "--workers", 1),
        "master.address": ("master", *job, "--workers", 1, "--listen", "127.0.0.1:0"),
        "lease": ("worker", "--name", "w0", "--master", "127.0.0.1:1"),
    }.items():
        theirs = folder = public / command[0]
        if planted == "a link to ours":
            (tmp_path / name).mkdir()
            theirs.symlink_to(tmp_path / name)
        else:
            folder = theirs / "job" if planted == "its parent" else theirs
            inner = folder / "run-0" if command[0] == "run" else folder
            inner.mkdir(parents=True)
            if planted == "a file in ours":
                (theirs := inner / name).touch()
            else:
                (inner / name).symlink_to(precious)
        give_away(theirs)
        line = refusal(*command, "--dir", folder, *(["--", "true"] if command[0] == "run" else []))
        assert f"{theirs} belongs to another user" in line


@pytest.mark.root
def test_no_output_follows_another_users_link(up, tmp_path, public, precious):
    for name in ("page.html", "chart.svg", "manifest.lock"):
        (public / name).symlink_to(precious)
        give_away(public / name)
    job = ("--corpus", tmp_path / "corpus", "--workers", 2)
    for command in [
        ("report", up(1).run, "--output", public / "page.html"),
        ("plan", *job, "--svg", public / "chart.svg"),
        ("index", tmp_path / "corpus", "--manifest", public / "manifest"),
    ]:
        done = reshuffle(*command)
        assert (done.returncode, "belongs to another user" in done.stderr) == (2, True), done.stderr


@pytest.mark.root
def test_no_output_follows_a_link_that_is_planted_just_after_the_check(up, tmp_path, public, precious):
    plan = ("plan", "--corpus", tmp_path / "corpus", "--workers", 2, "--svg")
    for command in [("report", up(1).run, "--output"), plan]:
        output, trace = public / command[0], tmp_path / f"{command[0]}.trace"
        with about_to_open(output, trace, *command, output) as process:
            assert "openat" in trace.read_text()
            (public / "link").symlink_to(precious)
            give_away(public / "link")
            (public / "link").rename(output)
            process.wait(PATIENCE_S)


@pytest.mark.root
@pytest.mark.parametrize("name", ["job.toml", "keys/monitor/ca.pem", "manifest"])
def test_no_file_is_read_that_another_user_plants_just_after_the_check(corpus, tmp_path, public, name):
    (public / "job.toml").touch()
    assert reshuffle("credentials", public / "keys").returncode == 0
    assert reshuffle("index", tmp_path / "corpus", "--manifest", public / "manifest").returncode == 0
    # Without the sticky bit, anybody may replace the file.
    (path := public / name).parent.chmod(0o777)
    give_away(theirs := shutil.copy(path, public / "theirs"))
    command = {
        "job.toml": ("status", "127.0.0.1:1", "--config", path),
        "ca.pem": ("status", "127.0.0.1:1", "--credentials", path.parent),
        "manifest": (
            "sender",
            "--corpus",
            tmp_path / "corpus",
            "--master",
            "127.0.0.1:1",
            "--manifest",
            path,
        ),
    }[path.name]
    with about_to_open(path, tmp_path / "trace", *command) as process:
        os.rename(theirs, path)
        assert f"{path} belongs to another user" in process.communicate(timeout=PATIENCE_S)[1]


@pytest.mark.root
def test_a_change_file_that_was_missing_at_the_check_is_not_read(corpus, tmp_path, public):
    assert reshuffle("index", tmp_path / "corpus", "--manifest", public / "manifest").returncode == 0
    (theirs := public / "theirs").write_text("a launch that reads this calls it damaged")
    give_away(theirs)
    job = ("--corpus", tmp_path / "corpus", "--readers", 2, "--manifest", public / "manifest")
    launch = ("run", *job, "--dir", tmp_path / "disk", "--port", launch_port(), "--", "true")
    with about_to_open(public / "manifest.change-1", tmp_path / "trace", *launch) as process:
        theirs.rename(public / "manifest.change-1")
        said = process.communicate(timeout=PATIENCE_S)[1]
        assert process.returncode == 0, said


def test_settings_can_come_through_a_pipe():
    command = ["reshuffle", "status", "127.0.0.1:1", "--config", "/dev/stdin"]
    done = subprocess.run(command, input="no-such-setting = 1", capture_output=True, text=True, check=False)
    assert "no-such-setting" in done.stderr


@pytest.mark.root
def test_nothing_is_taken_from_credentials_settings_or_a_manifest_that_another_user_has_planted(
    corpus, tmp_path, public
):
    (theirs := public / "job").mkdir()
    (theirs / "job.toml").touch()
    assert reshuffle("credentials", theirs / "keys").returncode == 0
    assert reshuffle("index", tmp_path / "corpus", "--manifest", theirs / "manifest").returncode == 0
    give_away(theirs)
    job = ("--corpus", tmp_path / "corpus", "--manifest", theirs / "manifest")
    for command in [
        ("run", *job, "--dir", tmp_path / "disk", "--port", launch_port(), "--", "true"),
        ("sender", *job, "--master", "127.0.0.1:1"),
        ("credentials", theirs / "keys"),
        ("status", "127.0.0.1:1", "--credentials", theirs / "keys"),
        ("status", "127.0.0.1:1", "--config", theirs / "job.toml"),
    ]:
        assert f"{theirs} belongs to another user" in refusal(*command)


@pytest.mark.root
def test_a_mounted_volume_can_be_used_where_statx_does_not_tell_of_mounts(tmp_path, public):
    (volume := public / "a volume").mkdir()
    give_away(volume)
    old_kernel = ["strace", "-f", "-o", "/dev/null", "-e", "inject=statx:error=ENOSYS"]
    command = [*old_kernel, "reshuffle", "credentials", volume / "keys"]
    assert subprocess.run(command, timeout=PATIENCE_S).returncode == 2
    mounted = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', volume]
    subprocess.run([*mounted, *command], check=True, timeout=PATIENCE_S)


@pytest.mark.root
def test_in_a_user_namespace_roots_links_and_folders_can_be_used_but_no_planted_ones():
    user = OTHER_USER - 1
    # That user must be able to reach it, which he cannot under tmp_path.
    with tempfile.TemporaryDirectory(dir="/tmp") as roots:
        os.chmod(roots, 0o755)
        program = shutil.copy(shutil.which("reshuffle"), roots)
        (own := Path(roots, "job-7")).mkdir(mode=0o755)
        os.chown(own, user, -1)
        (own / "scratch").symlink_to(".")
        (own / "chart.svg").symlink_to("elsewhere.svg")
        (public := Path(roots, "public")).mkdir()
        public.chmod(0o1777)
        (public / "folder").mkdir()
        (public / "folder/link").symlink_to(own)
        (public / "link").symlink_to(own)
        give_away(public / "folder", public / "folder/link", public / "link")

        def contained(*command):
            argv = ["unshare", "--map-root-user", program, *command]
            options = {"user": user, "group": user, "cwd": "/", "timeout": PATIENCE_S}
            return subprocess.run(argv, capture_output=True, text=True, **options)

        plan = ("plan", "--workers", "4", "--samples", "100", "--sample-size", "1KB", "--svg")
        for done in (contained("credentials", own / "scratch"), contained(*plan, own / "chart.svg")):
            assert done.returncode == 0, done.stderr
        for planted in ("folder/keys", "folder/link/keys", "link/keys"):
            assert "belongs to another user" in contained("credentials", public / planted).stderr


@pytest.mark.root
def test_a_teams_folder_a_shared_one_and_a_mounted_volume_can_be_used(corpus, tmp_path, public):
    for theirs in (team := tmp_path / "team", public / "run-0", volume := tmp_path / "volume"):
        theirs.mkdir()
        give_away(theirs)
    mounted = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', volume]
    for prefix, folder in [([], team / "mine"), ([], public), (mounted, volume)]:
        job = ["--corpus", tmp_path / "corpus", "--dir", folder, "--port", str(launch_port())]
        subprocess.run([*prefix, "reshuffle", "run", *job, "--", "true"], check=True, timeout=PATIENCE_S)
    assert list((public / "run-0").iterdir()) == []


@contextlib.contextmanager
def other_users_socket(folder_mode, socket_mode):
    # Both users must be able to reach it, which they cannot under tmp_path.
    with tempfile.TemporaryDirectory(dir="/tmp") as public, socket.socket(socket.AF_UNIX) as impostor:
        os.chmod(public, folder_mode)
        with as_user(OTHER_USER):
            impostor.bind(path := f"{public}/worker.sock")
            impostor.listen()
        os.chmod(path, socket_mode)
        yield path


@pytest.mark.root
def test_a_trainer_talks_to_another_users_socket_only_as_one_of_its_group():
    with other_users_socket(folder_mode=0o777, socket_mode=0o666) as path:
        with as_user(OTHER_USER - 1):
            connect(path)
        give_away(path)
        with pytest.raises(Unreachable, match="another user listens there"), as_user(OTHER_USER - 1):
            connect(path)


@pytest.mark.root
@pytest.mark.parametrize("trainer", [0, OTHER_USER - 1], ids=["root", "one of his group"])
def test_no_trainer_talks_to_a_planted_socket(trainer):
    planted = other_users_socket(folder_mode=0o1777, socket_mode=0o660)
    with planted as path, contextlib.suppress(Unreachable), as_user(trainer):
        assert not connect(path)


@pytest.mark.root
@pytest.mark.parametrize("trainer", [0, OTHER_USER - 1], ids=["root", "one of his group"])
def test_another_users_worker_is_trusted_where_it_was_given_its_place_or_is_named(trainer, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/tmp") as above, socket.socket(socket.AF_UNIX) as listener:
        os.chmod(above, 0o755)
        (his := Path(above, "job")).mkdir(mode=0o750)
        os.chown(his, OTHER_USER, 0)
        with as_user(OTHER_USER):
            listener.bind(str(his / "worker.sock"))
            listener.listen()
        (link := Path(above, "ours.sock")).symlink_to(his / "worker.sock")
        link.chmod(0o660)
        # As systemd makes it, and as Kubernetes does.
        for permissions in (0o755, 0o777):
            os.chmod(above, permissions)
            with as_user(trainer):
                connect(link)
        os.chmod(above, 0o1777)
        monkeypatch.setenv("RESHUFFLE_WORKER_USER", str(OTHER_USER - 2))
        with pytest.raises(Unreachable, match=f"RESHUFFLE_WORKER_USER={OTHER_USER}"), as_user(trainer):
            connect(link)
        monkeypatch.setenv("RESHUFFLE_WORKER_USER", str(OTHER_USER))
        with as_user(trainer):
            connect(link)


@pytest.mark.root
@pytest.mark.usefixtures("corpus")
def test_a_launchs_trainer_talks_to_nobody_who_has_taken_the_name_of_its_folder(site, tmp_path):
    tmp_path.chmod(0o777)
    trainer = "import reshuffle; print('ready', flush=True); input(); reshuffle.connect()"
    machine = site.start("disk", command=[sys.executable, "-c", trainer])
    machine.await_line("ready")
    [ours] = machine.dir.glob("*/*.sock")
    machine.signal_all(signal.SIGSTOP)  # or `run` might make the folder anew first
    machine.dir.rename(tmp_path / "away")
    with other_users_socket(folder_mode=0o777, socket_mode=0o660) as his:
        ours.parent.mkdir(parents=True)
        ours.symlink_to(his)
        give_away(machine.dir, ours.parent, ours)
        machine.signal_all(signal.SIGCONT)
        machine.tell("go")
        machine.exit_code()
    assert "another user listens there" in machine.log.read_text()


def test_a_worker_follows_no_link_named_as_its_lease(tmp_path, precious):
    (tmp_path / "w0").mkdir()
    (tmp_path / "w0/lease").symlink_to(precious)
    with running(
        "worker", "--job", "a", "--name", "w0", "--master", "127.0.0.1:1", "--dir", tmp_path / "w0"
    ) as worker:
        wait_until(
            lambda: worker.poll() or precious.read_bytes() != PRECIOUS, "the worker has got to its lease"
        )
        assert worker.poll() == 2
        assert "lease" in worker.stderr.read()


def test_no_umask_lets_everybody_change_a_launchs_files(corpus, tmp_path):
    job = ["--corpus", tmp_path / "corpus", "--dir", tmp_path / "disk", "--port", str(launch_port())]
    subprocess.run(["reshuffle", "run", *job, "--", "true"], umask=0, check=True, timeout=PATIENCE_S)
    files = [path for path in (tmp_path / "disk").rglob("*") if not path.is_symlink()]
    assert any(path.name == "job.json" for path in files)
    assert [path for path in files if mode(path) & 0o002] == []


def test_a_staged_corpus_is_closed_to_other_users_even_if_it_was_open(folder, tmp_path):
    (folder / "rows.jsonl").write_text("".join(f'{{"row": {row}}}\n' for row in range(20)))
    index = ("index", folder, "--staging", tmp_path / "staged")
    assert reshuffle(*index).returncode == 0
    (copy,) = (tmp_path / "staged").glob("*/*.samples")
    assert (mode(copy.parent), mode(copy)) == (0o700, 0o600)
    copy.parent.chmod(0o755)
    assert reshuffle(*index).returncode == 0
    assert mode(copy.parent) == 0o700
