"""Credentials as an operator meets them. Attacks on the protocol are in crates/cli/tests/security.

0.0.0.0 serves as an address beyond loopback: the program treats it so, and no packet leaves the machine.
"""

import contextlib
import http.client
import json
import os
import re
import shlex
import shutil
import signal
import socket
import ssl
import stat
import subprocess
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Process, free_port, in_parallel, wait_until
from cluster import run_reshuffle as reshuffle
from reshuffle import Timeout, connect

ROLES = ["master", "sender", "relay", "worker", "operator", "monitor"]
SECRET = "s3cr3tW0rd"


def refusal(*arguments):
    done = reshuffle(*arguments)
    assert done.returncode == 2, done.stderr
    (line,) = done.stderr.splitlines()
    return line


def running(*arguments):
    return Process(["reshuffle", *arguments], stderr=subprocess.PIPE, text=True)


def mode(path):
    return stat.S_IMODE(Path(path).stat().st_mode)


def delivered(cluster, epoch):
    parts = cluster.epoch(epoch).values()
    return sorted((key, part[index]) for part in parts for index, key in enumerate(part.keys))


@pytest.fixture
def ours(tmp_path):
    assert reshuffle("credentials", tmp_path / "ours").returncode == 0
    return tmp_path / "ours"


@pytest.fixture
def theirs(tmp_path):
    assert reshuffle("credentials", tmp_path / "theirs").returncode == 0
    return tmp_path / "theirs"


@pytest.fixture
def commands(corpus, tmp_path):
    """Everything that dials a master, given its address."""
    return lambda master: [
        ("worker", "--job", "a", "--name", "w9", "--dir", tmp_path / "w9", "--master", master),
        ("sender", "--corpus", tmp_path / "corpus", "--master", master),
        ("relay", "--master", master),
        ("status", master),
        ("members", master, "remove", "w0"),
        ("slice", master, "--epoch", 0, "--worker", "w0"),
    ]


def test_credentials_are_private_and_never_overwritten(ours, theirs):
    files = {path: path.read_bytes() for path in ours.glob("*/*")}
    assert sorted(part.name for part in ours.iterdir()) == sorted(ROLES)
    assert {mode(path) for path in [ours, *ours.iterdir()]} == {0o700}
    assert {mode(path) for path in files} == {0o600}
    assert len({files[ours / role / "node.key"] for role in ROLES}) == len(ROLES)
    assert "already holds" in refusal("credentials", ours)
    assert files == {path: path.read_bytes() for path in ours.glob("*/*")}

    relay = ("relay", "--master", "127.0.0.1:1", "--credentials")
    assert "`reshuffle credentials`" in refusal(*relay, ours / "missing")
    (theirs / "relay/ca.pem").write_bytes(files[ours / "relay/ca.pem"])
    assert "do not belong together" in refusal(*relay, theirs)
    (ours / "relay/node.key").chmod(0o644)
    assert "chmod 600" in refusal(*relay, ours)


def test_a_job_with_credentials_outlives_restarts_and_writes_its_key_nowhere(up, corpus, ours):
    cluster = up(3, "--credentials", ours, "--log-level", "trace")
    for epoch, node in enumerate(["m0", "r0", "s0", "w1"]):
        cluster.kill(node)
        cluster.restart(node)
        assert delivered(cluster, epoch) == sorted(corpus.items())
    assert json.loads(cluster.command("status", "--json", "--credentials", ours))["next"] is not None
    assert cluster.command("members", "remove", "w2", "--credentials", ours).strip() == "w0,w1"
    # The record in the folder must not pass for the status of a job that is running.
    assert "give --credentials" in refusal("status", cluster.run)

    cluster.stop()  # running nodes replace their files
    keys = [(ours / role / "node.key").read_bytes().splitlines()[2] for role in ROLES]
    written = [cluster.log, *(path for path in cluster.run.rglob("*") if path.is_file())]
    assert cluster.run / "cluster.json" in written
    assert not [path for path in written for key in keys if key in path.read_bytes()]


def test_up_says_why_a_job_cannot_start(up, ours, theirs, tmp_path):
    with up(2, "--credentials", ours) as first:
        first.epoch(0)
    shutil.rmtree(first.run / "masters")
    argv = [
        "reshuffle",
        "up",
        "--corpus",
        "corpus",
        "--dir",
        first.run,
        "--workers",
        "2",
        "--credentials",
        theirs,
    ]
    with first.log.open("w") as log, Process(argv, cwd=tmp_path, stderr=log):
        wait_until(lambda: "keep --force" in first.log.read_text(), "it gives the remedy")


def test_each_command_takes_its_own_part_and_says_so_if_given_another(up, commands, ours, tmp_path):
    cluster = up(2, "--credentials", ours)
    for node in cluster.nodes.values():
        assert node["argv"][node["argv"].index("--credentials") + 1] == str(ours / node["role"])

    master = cluster.nodes["m0"]["address"]
    needed = ["worker", "sender", "relay", "monitor", "operator", "monitor"]
    for command, role in zip(commands(master), needed, strict=True):
        other = "relay" if role == "worker" else "worker"
        line = refusal(*command, "--credentials", ours / other)
        assert f"holds the {other}'s credentials, and this needs the {role}'s" in line

    some_parts = tmp_path / "some-parts"
    for role in ("worker", "monitor"):
        shutil.copytree(ours / role, some_parts / role)
    for credentials in (some_parts, ours / "monitor", ours / "operator", ours / "master"):
        assert json.loads(cluster.command("status", "--json", "--credentials", credentials))["next"]
    removal = ("members", master, "remove", "w1", "--credentials")
    assert "no part for the operator" in refusal(*removal, some_parts)
    assert "needs the operator's" in refusal(*removal, ours / "monitor")
    assert reshuffle(*removal, ours / "operator").stdout == "w0\n"


def test_wrong_or_missing_credentials_get_one_line(up, commands, ours, theirs):
    guarded, open_ = (up(2, *flags).nodes["m0"]["address"] for flags in (["--credentials", ours], []))
    for command in commands(guarded):
        assert "needs its credentials" in refusal(*command)
        assert "needs its credentials" in refusal(*command, "--insecure")
        assert "other credentials" in refusal(*command, "--credentials", theirs)
    for command in commands(open_):
        assert "runs without credentials" in refusal(*command, "--credentials", ours)


def test_nothing_goes_beyond_loopback_unasked(commands, tmp_path):
    master = ("master", "--dir", tmp_path / "m0", "--corpus", tmp_path / "corpus", "--workers", 2)
    for command in [
        (*master, "--listen", "0.0.0.0:0"),
        ("relay", "--master", "127.0.0.1:1", "--listen", "0.0.0.0:0", "--advertise", "localhost"),
        ("relay", "--master", "127.0.0.1:1", "--metrics", "0.0.0.0:0"),
        ("relay", "--master", "127.0.0.1:1,0.0.0.0:1"),
        *commands("0.0.0.0:1"),
    ]:
        line = refusal(*command)
        assert "beyond loopback; give --credentials" in line
        assert "--insecure" in line


def test_insecure_dials_beyond_loopback(up):
    address = up(2).nodes["m0"]["address"].replace("127.0.0.1", "0.0.0.0")
    assert reshuffle("status", address, "--insecure").returncode == 0


def test_a_master_on_every_address_is_found_through_its_folder(corpus, tmp_path, ours):
    job = ("--job", "a", "--corpus", tmp_path / "corpus", "--workers", 2)
    posted = tmp_path / "m0/master.address"
    with running("master", "--dir", tmp_path / "m0", *job, "--listen", "0.0.0.0:0", "--credentials", ours):
        port = wait_until(lambda: posted.exists() and re.search(r":(\d+)", posted.read_text()), "it listens")[
            1
        ]
        worker = ("worker", "--job", "a", "--master", f"127.0.0.1:{port}", "--credentials", ours, "--dir")
        with (
            running(*worker, tmp_path / "w0", "--name", "w0"),
            running(*worker, tmp_path / "w1", "--name", "w1"),
        ):
            assert reshuffle("init", tmp_path / "m0", "--credentials", ours).returncode == 0
            change = ("members", tmp_path / "m0", "add", "w2", "--credentials", ours)
            wait_until(lambda: reshuffle(*change).stdout == "w0,w1,w2\n", "the master answers")
    assert posted.read_text().startswith(f"{socket.gethostname()}:")


def test_metrics_beyond_loopback_need_the_credentials_too(up, ours, theirs):
    port = free_port()
    up(2, "--credentials", ours, "--metrics", f"0.0.0.0:{port}")

    def scrape(credentials):
        link = socket.create_connection(("127.0.0.1", port), PATIENCE_S)
        if credentials:
            context = ssl.create_default_context(cafile=ours / "monitor/ca.pem")
            context.load_cert_chain(credentials / "node.pem", credentials / "node.key")
            link = context.wrap_socket(link, server_hostname="node.reshuffle.invalid")
        with link:
            link.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
            response = http.client.HTTPResponse(link)
            response.begin()
            return response.read()

    for reader in ("monitor", "operator", "master"):
        assert b"reshuffle_" in scrape(ours / reader)
    for stranger in (None, theirs / "monitor", ours / "worker", ours / "sender", ours / "relay"):
        with pytest.raises((OSError, http.client.HTTPException)):
            scrape(stranger)


def test_a_stranger_on_a_dead_masters_port_is_not_obeyed_and_stops_nobody(up, corpus, ours, theirs):
    cluster = up(2, "--credentials", ours)
    assert delivered(cluster, 0) == sorted(corpus.items())
    cluster.kill("m0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(theirs / "master/node.pem", theirs / "master/node.key")
    host, port = cluster.nodes["m0"]["address"].split(":")
    logs = [cluster.run / "logs" / f"{name}.log" for name in ("r0", "s0", "w0", "w1")]
    with socket.create_server((host, int(port))) as impostor:

        def all_have_warned():
            with impostor.accept()[0] as link, pytest.raises((ssl.SSLError, ConnectionError)):
                context.wrap_socket(link, server_side=True)
            return all("other credentials" in log.read_text() for log in logs)

        wait_until(all_have_warned, "every node has met the impostor")
    cluster.restart("m0")
    assert delivered(cluster, 1) == sorted(corpus.items())
    assert [log.read_text().count("other credentials") for log in logs] == [1] * 4


def test_a_stranger_at_one_address_stops_no_node_that_restarts(up, corpus, ours):
    cluster = up(2, "--job", "a", "--credentials", ours)
    assert delivered(cluster, 0) == sorted(corpus.items())
    master, stranger = cluster.nodes["m0"]["address"], up(1).nodes["m0"]["address"]

    def restart(name, masters):
        argv = cluster.nodes[name]["argv"]
        argv[argv.index("--master") + 1] = masters
        warnings = cluster.log.read_text().count("runs without credentials")
        cluster.kill(name)
        cluster.restart(name)
        wait_until(
            lambda: cluster.log.read_text().count("runs without credentials") > warnings, "it has met him"
        )
        assert "error:" not in cluster.log.read_text()

    restart("w1", stranger)  # its folder shows that it has been part of a job
    for name in ("r0", "s0", "w1"):
        restart(name, f"{stranger},{master}")
    assert delivered(cluster, 1) == sorted(corpus.items())


def test_no_other_folder_takes_the_name_of_a_worker_that_restarts(up, corpus, ours, tmp_path):
    """This was the case security/stolen_name."""
    cluster = up(2, "--credentials", ours)
    cluster.epoch(0)
    argv = cluster.nodes["w1"]["argv"][1:]
    argv[argv.index("--dir") + 1] = tmp_path / "impostor"
    # A master does not count the time for which it is paused.
    cluster.signal("m0", signal.SIGSTOP)
    cluster.kill("w1")
    with running(*argv):
        impostor = connect(tmp_path / "impostor/worker.sock", timeout=PATIENCE_S)
        cluster.signal("m0", signal.SIGCONT)
        with pytest.raises(Timeout):
            in_parallel(lambda worker: worker.epoch(1, 2), [impostor, cluster.connect("w0")])
        cluster.restart("w1")
        assert delivered(cluster, 1) == sorted(corpus.items())


def test_a_replaced_worker_that_still_runs_leaves_the_name_to_its_replacement(up, tmp_path):
    cluster = up(2)
    cluster.epoch(0)
    argv, folder = cluster.nodes["w1"]["argv"][1:], tmp_path / "replacement"
    argv[argv.index("--dir") + 1] = folder

    def is_contested():
        return "claims this name" in (cluster.worker_status("w1").get("problem") or "")

    def slice_within(worker, epoch, seconds):
        with contextlib.suppress(Timeout):
            return worker.epoch(epoch, seconds)

    cluster.signal("w1", signal.SIGSTOP)
    with running(*argv):
        connect(folder / "worker.sock", timeout=PATIENCE_S).epoch(0, PATIENCE_S)
        cluster.signal("w1", signal.SIGCONT)
        wait_until(is_contested, "the old one has been turned away")
    wait_until(
        lambda: cluster.worker_status("w1").get("presence") == "live" and not is_contested(), "it is back"
    )
    with running(*argv):
        workers = [cluster.connect("w0"), connect(folder / "worker.sock", timeout=PATIENCE_S)]
        assert all(in_parallel(lambda worker: slice_within(worker, 1, 10), workers))


@pytest.mark.parametrize(
    ("location", "variables"),
    [
        (f"https://localhost/train.tar?signature={SECRET}", {}),
        (f"https://me:{SECRET}@localhost/train.tar", {}),
        ("gs://bucket/train", {"GOOGLE_APPLICATION_CREDENTIALS": json.dumps({"private_key": SECRET})}),
        (
            "gs://bucket/train",
            {"GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(json.dumps({"private_key": SECRET}))},
        ),
    ],
    ids=["a signature", "a password", "a key for its path", "a key quoted twice"],
)
def test_an_error_quotes_no_secret(folder, monkeypatch, location, variables):
    for name, value in (variables | {"GOOGLE_BASE_URL": "http://127.0.0.1:1"}).items():
        monkeypatch.setenv(name, value)
    assert SECRET not in refusal("index", location)
    assert SECRET not in refusal("run", location, "--", "true")


def test_etcds_password_goes_only_over_tls_if_there_are_certificates(corpus, tmp_path, ours, monkeypatch):
    monkeypatch.setenv("ETCDCTL_CACERT", str(ours / "master/ca.pem"))
    monkeypatch.setenv("ETCDCTL_USER", f"root:{SECRET}")
    job = ("--job", "a", "--corpus", tmp_path / "corpus", "--workers", 2)
    master = ("master", *job, "--dir", tmp_path / "m0", "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0")
    with socket.create_server(("127.0.0.1", 0)) as etcd:
        address = f"127.0.0.1:{etcd.getsockname()[1]}"
        with running(*master, "--etcd", address), etcd.accept()[0] as link:
            assert link.recv(2) == bytes([22, 3]), "a TLS handshake"
    assert "plain HTTP" in refusal(*master, "--etcd", f"http://{address}")


def test_a_relay_that_may_not_be_dialled_stops_nobody(up, corpus):
    cluster = up(2)
    logs = [cluster.run / "logs" / f"{name}.log" for name in ("s0", "w0", "w1")]
    master = cluster.nodes["m0"]["address"]
    with running("relay", "--name", "r1", "--master", master, "--advertise", "0.0.0.0", "--insecure"):
        wait_until(lambda: all("beyond loopback" in log.read_text() for log in logs), "all have refused it")
        assert delivered(cluster, 0) == sorted(corpus.items())


def test_a_workers_folder_is_closed_to_other_users_unless_opened_to_its_group(up):
    before = os.umask(0)
    try:
        cluster = up(1)
    finally:
        os.umask(before)
    cluster.epoch(0)
    worker = cluster.nodes["w0"]

    def kill_and_see_access():
        cluster.kill("w0")  # a running worker replaces its files
        return {
            path.name: mode(path) & 0o077 for path in [Path(worker["dir"]), *Path(worker["dir"]).iterdir()]
        }

    assert set(kill_and_see_access().values()) == {0}
    worker["argv"].append("--allow-group")
    cluster.restart("w0")
    cluster.epoch(1)
    opened = kill_and_see_access()
    assert (opened.pop("w0"), opened.pop("worker.sock"), set(opened.values())) == (0o050, 0o060, {0o040})

    worker["argv"].pop()
    cluster.restart("w0")
    cluster.epoch(2)
    assert set(kill_and_see_access().values()) == {0}


def sharing_sender(folder, address, *flags):
    (folder / "sample").write_bytes(b"sample")
    shares = ["--senders-at", address, "--answer-at", address]
    return running("sender", "--master", f"127.0.0.1:{free_port()}", "--corpus", folder, *shares, *flags)


def listens(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def test_a_sender_at_localhost_answers_only_there(folder):
    port = free_port()
    with sharing_sender(folder, f"localhost:{port}", "--insecure"):
        wait_until(lambda: listens("127.0.0.1", port), "the sender listens")
        assert not listens("127.0.0.2", port)


def test_a_stranger_that_trickles_bytes_is_dropped_from_the_senders_sharing_port(folder, ours):
    port = free_port()
    with sharing_sender(folder, f"127.0.0.1:{port}", "--credentials", ours):
        wait_until(lambda: listens("127.0.0.1", port), "the sender listens")
        with socket.create_connection(("127.0.0.1", port), 1) as stranger:
            stranger.sendall(b"\x16\x03\x01\x2e\x00")

            def is_dropped():
                try:
                    stranger.sendall(b"\x01")
                    return not stranger.recv(100)
                except OSError as error:
                    return isinstance(error, ConnectionError)

            wait_until(is_dropped, "the sender hangs up")
        assert listens("127.0.0.1", port)


@pytest.mark.parametrize(
    "url", ["az://c/train?sv=1&sig=", "s3://b/x?X-Amz-Signature=", "gs://b/x?access_token="]
)
def test_a_signed_url_is_refused_and_not_quoted(tmp_path, folder, url):
    up = ["up", "--workers", 1, "--dir", tmp_path / "run"]
    for line in [
        ["index", url + SECRET],
        [*up, "--readers", 1, "--source", f"a={url}{SECRET}"],
        [*up, "--corpus", folder, "--manifest", url + SECRET],
    ]:
        said = refusal(*line)
        assert "put credentials in the environment" in said
        assert SECRET not in said


def test_a_suggested_command_keeps_an_odd_path_as_one_word(tmp_path):
    corpus, run = tmp_path / "a $(corpus)", tmp_path / "it's a; run"
    corpus.mkdir()
    (corpus / "0").write_bytes(b"sample")
    line = ["up", "--workers", 1, "--corpus", corpus, "--dir", run]

    def suggested(verb, said):
        return shlex.split(re.search(f"`(reshuffle {verb} [^`]*)`", said)[1])

    with running(*line) as job:
        said = next(it for it in job.stderr if "reshuffle status" in it)
        assert suggested("status", said) == ["reshuffle", "status", str(run)]
    (corpus / "0").write_bytes(b"another sample")
    assert suggested("index", refusal(*line)) == ["reshuffle", "index", str(corpus)]
