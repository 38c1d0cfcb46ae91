"""Steps and checks that the tests of `reshuffle run` share."""

import json

from cluster import PATIENCE_S, Network, Site, await_end, family, in_parallel  # noqa: F401


def train(machines, epoch, corpus):
    """Has all machines read an epoch, which must hold each sample once. Returns their workers' names."""
    for machine in machines:
        machine.tell(epoch)
    parts = in_parallel(lambda machine: machine.answer(PATIENCE_S), machines)
    names = [part["worker"] for part in parts]
    assert all(part["members"] == sorted(names) for part in parts), parts[0]["members"]
    samples = [(key, bytes.fromhex(sample)) for part in parts for key, sample in part["samples"]]
    assert sorted(samples) == sorted(corpus.items())
    return names


def assert_refused_by_all(machines, text):
    for machine in machines:
        assert machine.exit_code() == 2
        assert text in machine.log.read_text()


def finish(machines):
    for machine in machines:
        machine.tell("exit 0")
    assert [machine.exit_code() for machine in machines] == [0] * len(machines)


def run_an_epoch(site, corpus, hosts, *flags):
    """Returns the workers' names, and the job's scheme."""
    machines = site.launch(hosts, *flags)
    names = train(machines, 0, corpus)
    finish(machines)
    return names, machines[0].status()["spec"]["scheme"]


def write_as_the_first_release(note):
    """Leaves in a `launch.json` only what 0.1.0 wrote there."""
    last = json.loads(note.read_text())
    note.write_text(json.dumps({key: last[key] for key in ("id", "job", "worker", "members", "rank")}))
