"""/metrics and /health on real processes, and a real Prometheus scraping them."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from cluster import PATIENCE_S, free_port, wait_until

ROOT = Path(__file__).parents[1]


def get(address, path):
    """(status, body), or (None, "") if nothing listens."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
        try:
            connection.request("GET", path)
        except ConnectionRefusedError:
            return None, ""
        response = connection.getresponse()
        return response.status, response.read().decode()


def free_address():
    return f"127.0.0.1:{free_port()}"


def restart_with_metrics(cluster, name):
    address = free_address()
    cluster.kill(name)
    cluster.nodes[name]["argv"] += ["--metrics", address]
    cluster.restart(name)
    wait_until(lambda: get(address, "/health") == (200, "ok\n"), f"{name} is healthy")
    return address


@pytest.fixture
def prometheus(tmp_path, processes):
    """`prometheus(targets)` starts one, and returns `query(expression, label)` -> {label's value: value}."""
    address = free_address()

    def query(expression, label="job"):
        status, body = get(address, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        series = json.loads(body)["data"]["result"] if status == 200 else []
        return {one["metric"].get(label): float(one["value"][1]) for one in series}

    def start(targets, **options):
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(ROOT / "deploy/prometheus-alerts.yml")],
            "scrape_configs": [{"job_name": "job", "static_configs": [{"targets": targets}], **options}],
        }
        (tmp_path / "prometheus.yml").write_text(json.dumps(config))
        processes.start("prometheus", ["prometheus", *flags])
        return query

    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]
    return start


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_a_healthy_job_lacks_no_role(up, transport):
    cluster = up(2, "--transport", transport)
    cluster.epoch(0)

    def live_nodes():
        page = get(cluster.nodes["m0"]["metrics"], "/metrics")[1]
        return dict(re.findall(r'^reshuffle_live_nodes{role="(\w+)"} (\d+)', page, re.MULTILINE))

    wait_until(lambda: live_nodes().get("worker") == "2", "the master shows its workers")
    assert ("relay" in live_nodes()) == (transport == "relay")


def test_prometheus_scrapes_a_running_job_and_alerts_on_a_lost_worker(up, prometheus):
    cluster = up(3)
    targets = [restart_with_metrics(cluster, name) for name in ("r0", "s0", "w0")]
    query = prometheus([cluster.nodes["m0"]["metrics"], *targets])
    for epoch in range(3):
        cluster.epoch(epoch)

    wait_until(lambda: query("reshuffle_epoch") == {"job": 2}, "Prometheus has seen the last epoch")
    roles = dict.fromkeys(["master", "sender", "relay", "worker"], 1)
    wait_until(lambda: query("reshuffle_node_info", "role") == roles, "it has scraped every role")
    epochs = cluster.status()["epochs"]
    assert query("reshuffle_uncoded_bytes_total") == {"job": sum(each["uncoded_bytes"] for each in epochs)}
    least = sum(each["link_bytes"] for each in epochs)
    wait_until(lambda: query("reshuffle_link_bytes_total")["job"] >= least, "it has every byte")
    scraped, later = query("reshuffle_link_bytes_total")["job"], cluster.status()
    assert scraped <= sum(each["link_bytes"] for each in [*later["epochs"], later["next"]])

    faults = query("reshuffle_faults_total")["job"]
    cluster.kill("w1")
    wait_until(lambda: query("ALERTS{alertname='ReshuffleStraggler'}", "worker") == {"w1": 1}, "it alerts")
    assert query("reshuffle_worker_live", "worker") == {"w0": 1, "w1": 0, "w2": 1}
    assert query("reshuffle_faults_total")["job"] == faults + 1


def test_a_restarted_master_counts_from_zero(up):
    """Prometheus takes all that a counter shows after a fall for new, and the record holds days of it."""
    cluster = up(3)
    cluster.epoch(0)
    cluster.kill("w1")
    cluster.restart("w1")
    cluster.epoch(1)
    cluster.kill("m0")
    cluster.restart("m0")
    cluster.epoch(2)
    status, page = cluster.status(), get(cluster.nodes["m0"]["metrics"], "/metrics")[1]
    totals = {name: float(value) for name, value in re.findall(r"^reshuffle_(\w+)_total (.+)", page, re.M)}
    faults = [event["text"] for event in status["events"] if event["kind"] == "fault"]
    assert totals["uncoded_bytes"] == status["epochs"][2]["uncoded_bytes"]
    assert totals["faults"] == len(faults[faults.index("a master took over in term 2") :]) < len(faults)


def test_a_node_is_unhealthy_while_it_has_no_master(up):
    cluster = up(2)
    master, worker = cluster.nodes["m0"]["metrics"], restart_with_metrics(cluster, "w0")
    assert get(master, "/health") == (200, "ok\n")
    cluster.kill("m0")
    wait_until(lambda: get(worker, "/health") == (503, "no master answers\n"), "w0 misses the master")
    cluster.restart("m0")
    wait_until(lambda: get(worker, "/health")[0] == get(master, "/health")[0] == 200, "both are healthy")


def test_a_worker_has_no_port_and_no_thread_for_metrics_unless_asked(up):
    cluster = up(2)
    cluster.epoch(0)
    assert cluster.nodes["w0"]["metrics"] is None

    def named_threads():
        """A thread has the program's name until it first runs, which on a busy machine takes a while."""
        names = [path.read_text() for path in Path(f"/proc/{cluster.nodes['w0']['pid']}/task").glob("*/comm")]
        return names.count("reshuffle\n") == 1 and names

    threads = wait_until(named_threads, "each thread has named itself")
    assert [name for name in threads if name != "disk\n"] == ["reshuffle\n"]


def test_clients_that_stall_or_babble_spoil_nothing(up):
    address = up(2).nodes["m0"]["metrics"]
    host, port = address.split(":")
    with contextlib.ExitStack() as clients:
        for babble in [b"", b"GET /metr", b"\xff" * 100, b"GET /" + b"a" * 20_000]:
            clients.enter_context(socket.create_connection((host, port))).sendall(babble)
        assert get(address, "/health")[0] == 200
        assert get(address, "/nowhere")[0] == 404


def test_beyond_loopback_prometheus_scrapes_with_the_jobs_credentials(up, prometheus, tmp_path):
    credentials, address = tmp_path / "credentials", free_address()
    subprocess.run(["reshuffle", "credentials", credentials], check=True)
    up(2, "--credentials", credentials, "--metrics", address.replace("127.0.0.1", "0.0.0.0"))
    files = {"ca_file": "ca.pem", "cert_file": "node.pem", "key_file": "node.key"}
    tls = {key: str(credentials / "monitor" / name) for key, name in files.items()}
    query = prometheus([address], scheme="https", tls_config={**tls, "server_name": "node.reshuffle.invalid"})
    wait_until(lambda: query("reshuffle_members") == {"job": 2}, "Prometheus has scraped over TLS")


def test_the_alerts_and_the_guide_name_exactly_the_metrics_that_exist(up):
    cluster = up(2, "--rate", "1Gbit")
    addresses = [cluster.nodes["m0"]["metrics"], restart_with_metrics(cluster, "w0")]
    cluster.epoch(0)

    def served():
        pages = "".join(get(address, "/metrics")[1] for address in addresses)
        return set(re.findall(r"^reshuffle_\w+", pages, re.MULTILINE))

    def named_in(path):
        return set(re.findall(r"\breshuffle_\w+", (ROOT / path).read_text()))

    wait_until(lambda: "reshuffle_node_missing_samples" in served(), "w0 works on the next epoch")
    assert named_in("deploy/prometheus-alerts.yml") <= served() == named_in("docs/monitoring.md")
