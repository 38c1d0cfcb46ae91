"""Settings from flags, the environment and a file, and structured logs, on real processes."""

import json
from pathlib import Path

import pytest

from cluster import run_reshuffle, wait_until


def refusal(*argv):
    done = run_reshuffle(*argv)
    assert done.returncode == 2
    (line,) = done.stderr.splitlines()
    return line


def test_a_job_takes_each_setting_from_its_strongest_source(up, tmp_path, monkeypatch):
    file = tmp_path / "job.toml"
    file.write_text('seed = 3\nspare = 3\nscheme = "lookahead"\n[up]\nrelays = 2')
    monkeypatch.setenv("RESHUFFLE_SEED", "2")
    monkeypatch.setenv("RESHUFFLE_SPARE", "1.5")
    cluster = up(2, "--seed", 1, "--config", file)
    spec = cluster.status()["spec"]
    assert (spec["seed"], spec["spare"], spec["scheme"]) == (1, 1.5, "lookahead")
    assert "r1" in cluster.nodes


def test_the_nodes_of_up_ignore_the_environment_even_when_restarted(up, monkeypatch):
    monkeypatch.setenv("RESHUFFLE_THREADS", "nonsense")
    monkeypatch.setenv("RESHUFFLE_ADVERTISE", "nowhere.invalid")
    cluster = up(2)
    cluster.epoch(0)
    with monkeypatch.context() as stray:
        stray.setenv("RESHUFFLE_DISK", "1")
        stray.setenv("RESHUFFLE_CONFIG", "missing.toml")
        cluster.kill("w0")
        cluster.restart("w0")
    assert sum(map(len, cluster.epoch(1).values())) == 101


def test_a_bad_value_is_blamed_on_where_it_came_from(tmp_path, monkeypatch):
    file = tmp_path / "job.toml"
    file.write_text('[worker]\ndisk = "lots"')
    assert refusal("--config", file, "worker").startswith(f"error: `disk` in {file}: invalid value 'lots'")
    monkeypatch.setenv("RESHUFFLE_DISK", "heaps")
    assert refusal("worker", "--config", file).startswith("error: $RESHUFFLE_DISK: invalid value 'heaps'")
    assert refusal("worker", "--disk", "tons").startswith("error: invalid value 'tons'")
    assert "missing.toml" in refusal("worker", "--config", "missing.toml")


def test_json_logs_name_their_node_and_keep_their_fields(up):
    cluster = up(2, "--log-format", "json")
    cluster.epoch(0)

    def records(path):
        return [json.loads(line) for line in Path(path).read_text().splitlines()]

    master = cluster.nodes["m0"]["log"]
    (release,) = wait_until(lambda: [line for line in records(master) if "epoch" in line], "it is logged")
    assert (release["level"], release["epoch"], release["span"]["node"]) == ("INFO", 0, "m0")
    assert {line["span"]["node"] for line in records(cluster.nodes["w1"]["log"])} == {"w1"}
    assert wait_until(lambda: records(cluster.log), "up has spoken")


def test_the_level_reaches_the_nodes(up):
    cluster = up(2, "--log-level", "warn")
    cluster.epoch(0)
    assert not any("INFO" in Path(node["log"]).read_text() for node in cluster.nodes.values())


@pytest.mark.parametrize("log_format", ["text", "json"])
def test_up_passes_on_a_nodes_refusal_in_either_format(up, tmp_path, log_format):
    cluster = up(2)
    cluster.stop()
    flags = ["--workers", 2, "--seed", 9, "--log-format", log_format]
    line = refusal("up", "--corpus", tmp_path / "corpus", "--dir", cluster.run, *flags)
    assert "another job" in (json.loads(line)["message"] if log_format == "json" else line)
