"""Whatever befalls a launch, each `reshuffle run` goes on, or ends with a reason."""

import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import rendezvous
from cluster import PATIENCE_S, TORCHRUN, Process, wait_until, write_corpus
from launches import assert_refused_by_all, finish, train

SOON = {"PET_RDZV_CONF": "last_call_timeout=1"}
# Each rank trains until the file `stop` is there, and leaves a file for each stage that it reaches.
TORCH_SCRIPT = """
import datetime, os, pathlib, socket, time, torch, torch.distributed as dist, reshuffle.torch
dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=20))
dataset = reshuffle.torch.Dataset(tail="pad", elastic=True)
epochs = torch.tensor([len(os.listdir("epochs"))])
dist.broadcast(epochs, 0)
for epoch in range(int(epochs), 10**6):
    dataset.set_epoch(epoch)
    for _ in torch.utils.data.DataLoader(dataset, 8):
        dist.all_reduce(torch.ones(1))
        time.sleep(0.02)
    pathlib.Path(f"epochs/{epoch}-of-{dist.get_world_size()}").touch()
    is_over = torch.tensor([float(os.path.exists("stop"))])
    dist.all_reduce(is_over)
    if is_over:
        break
dist.destroy_process_group()
"""


def members(machine):
    return machine.status()["members"]


def hold_the_index(folder):
    """Whoever would index the corpus waits until this file is closed."""
    variables = os.environ | {"XDG_CACHE_HOME": str(folder / "cache")}
    subprocess.run(["reshuffle", "index", folder / "corpus"], env=variables, check=True)
    lock = next((folder / "cache").rglob("*.manifest.lock")).open()
    fcntl.flock(lock, fcntl.LOCK_EX)
    Path(lock.name).with_suffix("").unlink()
    return lock


def has_open(machine, file):
    return file.name in subprocess.getoutput(f"ls -l /proc/{machine.process.pid}/fd")


def test_a_trial_that_has_not_begun_does_not_keep_a_replacement_out(site, corpus, tmp_path):
    *others, pulled = machines = site.launch("abc", "--job", "main")
    train(machines, 0, corpus)
    pulled.cut_power()
    port = site.port
    site.new_port()
    with hold_the_index(tmp_path) as lock:
        [trial] = site.launch("c", "--job", "trial")
        site.port = port
        wait_until(lambda: has_open(trial, lock), "the trial indexes")
        replacement = site.start("d", "--job", "main", "--launch-timeout", "30s", NNODES=3, NODE_RANK=2)
        wait_until(lambda: replacement.process.poll() or "keep-command" in replacement.nodes(), "it begins")
        assert train([*others, replacement], 1, corpus) == ["w0", "w1", "w2"]


def test_a_command_that_fails_at_once_leaves_nobody_waiting(site, corpus):
    def start(host, rank, **options):
        return site.start(host, NNODES=3, NODE_RANK=rank, **options)

    # The master is slow, so that the command would fail before its worker has been seen.
    others = [start("a", 0), start("b", 1)]
    failing = start("c", 2, command=["./no-such-script"])
    master = wait_until(lambda: others[0].nodes().get("master"), "the master runs")
    master.send_signal(signal.SIGSTOP)
    time.sleep(1)
    master.send_signal(signal.SIGCONT)
    assert failing.exit_code() == 127
    for machine in others:
        machine.tell(0)
    assert_refused_by_all(others, "the command on the machine of w2 has ended")


def test_a_machine_that_cannot_begin_ends_an_elastic_launch_with_the_cause(site, corpus):
    train(first := site.launch("abc"), 0, corpus)
    finish(first)
    (first[2].dir / "run-0/worker/core.1234").write_text("a crash left this")
    machines = [site.start(host, "--machines", "2:3", "--machine-rank", at) for at, host in enumerate("abc")]
    assert_refused_by_all(machines, "core.1234")


def lose_one_at_the_start(site, tmp_path, fault, **options):
    """Returns the other two machines of an elastic launch."""
    soon = {"PET_RDZV_CONF": "last_call_timeout=5"}

    def start(host):
        return site.start(host, "--machines", "2:3", "--machine-rank", "abc".index(host), **soon, **options)

    # It is lost once it has said that it is ready, and the head has indexed before it misses that.
    with hold_the_index(tmp_path) as lock:
        *others, lost = [start(host) for host in "abc"]
        wait_until(lambda: has_open(others[0], lock), "the head indexes")
        time.sleep(1)
        lost.signal_all(signal.SIGSTOP)
    others[0].await_line("this machine is")
    lost.signal_all(fault)
    return others


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_an_elastic_launch_goes_on_without_a_machine_that_is_lost_as_it_begins(site, corpus, tmp_path, fault):
    others = lose_one_at_the_start(site, tmp_path, fault)
    assert train(others, 0, corpus) == ["w0", "w1"]
    finish(others)


def test_a_launch_that_starts_over_keeps_the_settings_that_came_through_a_pipe(site, corpus, tmp_path):
    piped = ["bash", "-c", """exec "$@" 9< <(echo "job = 'piped'")""", "bash"]
    others = lose_one_at_the_start(site, tmp_path, signal.SIGKILL, prefix=piped, RESHUFFLE_CONFIG="/dev/fd/9")
    train(others, 0, corpus)
    assert [[path.name for path in machine.dir.iterdir()] for machine in others] == [["piped"]] * 2
    finish(others)


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1], ids=["to stop", "a warning"])
def test_a_signal_that_comes_as_a_launch_starts_over_means_what_it_always_does(site, tmp_path, number):
    _, machine = lose_one_at_the_start(site, tmp_path, signal.SIGKILL)
    # The moment is short, so this does not sleep.
    deadline = time.monotonic() + PATIENCE_S
    while "launching again" not in machine.log.read_text():
        assert time.monotonic() < deadline
    for _ in range(1 if number == signal.SIGTERM else 200):
        machine.process.send_signal(number)
        time.sleep(0.0005)
    if number == signal.SIGUSR1:
        wait_until(lambda: machine.process.poll() or "keep-command" in machine.nodes(), "it ends or begins")
        machine.process.terminate()
    assert machine.exit_code() in (-signal.SIGTERM, 128 + signal.SIGTERM)


def test_a_replacement_waits_for_the_worker_of_a_machine_whose_run_alone_was_paused(site, corpus):
    *others, replaced = machines = site.launch("abc")
    train(machines, 0, corpus)
    replaced.process.send_signal(signal.SIGSTOP)
    replacement = site.start("d", NNODES=3, NODE_RANK=2)
    replacement.await_line("waiting for the worker")
    replaced.process.send_signal(signal.SIGCONT)
    assert_refused_by_all([replaced], "another machine has taken this one's place")
    assert train([*others, replacement], 1, corpus) == ["w0", "w1", "w2"]


@pytest.mark.parametrize(("before", "after"), [("abc", "abc"), ("ab", "ad")], ids=["rebooted", "emptied"])
def test_a_machine_that_takes_its_place_back_starts_its_master_again(site, corpus, before, after):
    flags = ["--masters", 2, "--launch-timeout", "60s"]
    head, *others = site.launch(before, *flags)
    train([head, *others], 0, corpus)
    for machine in others:
        machine.cut_power()
    back = [
        site.start(after[rank], *flags, NNODES=len(after), NODE_RANK=rank) for rank in range(1, len(after))
    ]
    train([head, *back], 1, corpus)
    assert "master" in back[0].nodes()
    finish([head, *back])


def test_a_machine_that_cannot_write_its_masters_folder_takes_its_place_back_as_a_worker(site, corpus):
    *others, lost = site.launch("abc", "--masters", 3)
    train([*others, lost], 0, corpus)
    lost.cut_power()
    read_only = ["sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', lost.dir / "run-0/master"]
    prefix = ["unshare", "--map-root-user", "--mount", *read_only]
    back = site.start("c", "--masters", 3, prefix=prefix, NNODES=3, NODE_RANK=2)
    wait_until(lambda: "run-0/master" in back.log.read_text(), "it has tried that folder")
    assert "master is not started again" in back.log.read_text()
    train([*others, back], 1, corpus)
    finish([*others, back])


def test_a_machine_that_cannot_read_its_masters_record_takes_its_place_back_as_a_worker(site, corpus):
    *others, lost = site.launch("abc", "--masters", 3)
    train([*others, lost], 0, corpus)
    lost.cut_power()
    (record := lost.dir / "run-0/master/job.json").unlink(missing_ok=True)
    record.symlink_to(record)  # Not EIO, since a master outlives a bad sector.
    back = site.start("c", "--masters", 3, NNODES=3, NODE_RANK=2)
    wait_until(lambda: "run-0/master" in back.log.read_text(), "it has tried that folder")
    assert "master is not started again" in back.log.read_text()
    train([*others, back], 1, corpus)
    finish([*others, back])


def test_a_launch_of_two_goes_on_once_its_standbys_machine_is_replaced_at_another_address(
    network, corpus, monkeypatch
):
    head, lost = network.launch("ab", "--masters", 2)
    train([head, lost], 0, corpus)
    network.lose(lost)
    monkeypatch.setattr("launches.PATIENCE_S", 40)
    train([head, network.start("c", "--masters", 2, NNODES=2, NODE_RANK=1, MASTER_ADDR="a")], 1, corpus)


@pytest.mark.parametrize("ending", ["fails", "is killed"])
def test_a_machine_that_is_started_again_at_once_has_its_old_name(site, corpus, ending):
    def start(host):
        return site.start(host, "--machines", "2:4", "--machine-rank", "ab".index(host), **SOON)

    head, other = start("a"), start("b")
    train([head, other], 0, corpus)
    if ending == "fails":
        other.tell("exit 1")
        assert other.exit_code() == 1
    other.cut_power()
    other = start("b")
    other.await_line("this machine is")
    assert "this machine is w1" in other.log.read_text()
    train([head, other], 1, corpus)


def elastic_launch(site, corpus, hosts):
    def start(host):
        count = f"{len(hosts) // 2 + 1}:{len(hosts)}"
        return site.start(
            host, "--machines", count, "--machine-rank", hosts.index(host), "--evict-after", "5s"
        )

    machines = [start(host) for host in hosts]
    train(machines, 0, corpus)
    return machines, start


def test_a_machine_that_wakes_after_its_eviction_is_a_member_again(site, corpus):
    (head, other, paused), _ = elastic_launch(site, corpus, "abc")
    paused.signal_all(signal.SIGSTOP)
    wait_until(lambda: members(head) == ["w0", "w1"], "it is evicted")
    train([head, other], 1, corpus)
    paused.signal_all(signal.SIGCONT)
    wait_until(lambda: members(head) == ["w0", "w1", "w2"], "it is a member again")

    # One that the operator removes stays out.
    subprocess.run(["reshuffle", "members", head.dir, "remove", "w1"], check=True)
    time.sleep(3)
    assert members(head) == ["w0", "w2"]


def test_the_command_of_a_machine_that_comes_back_starts_once_that_is_a_member(site, corpus):
    machines, start = elastic_launch(site, corpus, "abc")
    machines.pop().cut_power()
    wait_until(lambda: members(machines[0]) == ["w0", "w1"], "it is evicted")
    master = machines[0].nodes()["master"]
    master.send_signal(signal.SIGSTOP)
    again = start("c")
    again.await_line("this machine is")
    time.sleep(1)
    assert "keep-command" not in again.nodes()
    master.send_signal(signal.SIGCONT)
    wait_until(lambda: "keep-command" in again.nodes(), "the command runs")
    train([*machines, again], "1 w0 w1 w2", corpus)


@pytest.mark.parametrize("asked", ["1", "1 w0"], ids=["for the job's members", "for those that are left"])
def test_an_elastic_launch_that_has_lost_its_majority_ends(site, corpus, asked):
    flags = ["--machines", "1:2", "--evict-after", "1s", "--launch-timeout", "15s"]
    head, other = machines = [site.start(host, *flags, "--machine-rank", at) for at, host in enumerate("ab")]
    train(machines, 0, corpus)
    other.cut_power()
    head.tell(asked)
    assert_refused_by_all([head], "launch again on the machines that you have")


def test_a_fixed_launch_that_evicts_ends_all_the_same_if_a_command_fails(site, corpus):
    *others, failing = machines = site.launch("abcd", "--masters", 2, "--evict-after", "5s")
    train(machines, 0, corpus)
    for machine in others:
        machine.tell(1)
    failing.tell("exit 1")
    assert_refused_by_all(others, "the command on the machine of w3 has ended")


def test_a_machine_whose_command_has_failed_is_not_evicted_from_a_fixed_launch(site, corpus):
    *others, failing = machines = site.launch("abcd", "--masters", 2, "--evict-after", "5s")
    train(machines, 0, corpus)
    failing.tell("exit 1")
    assert failing.exit_code() == 1
    time.sleep(7)
    assert members(others[0]) == ["w0", "w1", "w2", "w3"]
    for machine in others:
        machine.tell(1)
    assert_refused_by_all(others, "the command on the machine of w3 has ended")


def without_the_head(site, corpus, masters, **variables):
    flags = ["--masters", masters, "--senders", masters, "--evict-after", "5s", "--launch-timeout", "20s"]
    head, *others = machines = site.launch("abcd", *flags, **variables)
    train(machines, 0, corpus)
    train(machines, 1, corpus)
    head.cut_power()
    train(others, 2, corpus)
    return others


def test_with_no_head_machines_still_serve_those_whose_commands_run(site, corpus):
    *early, late = machines = without_the_head(site, corpus, 3)
    for machine in early:
        machine.tell("exit 0")
    time.sleep(8)
    assert [machine.process.poll() for machine in early] == [None, None]
    (late.dir / "run-0/worker/reshuffle.data").unlink()
    time.sleep(2)
    late.tell(2)
    assert all(corpus[key].hex() == sample for key, sample in late.answer()["samples"])
    late.tell("exit 0")
    assert [machine.exit_code() for machine in machines] == [0, 0, 0]


@pytest.mark.parametrize("code", [0, 1])
def test_with_no_head_nobody_waits_for_ever_for_the_last_masters_command(site, corpus, code):
    last_master, *others = without_the_head(site, corpus, 2)
    last_master.tell(f"exit {code}")
    for machine in others:
        machine.tell(3)
    assert last_master.exit_code() == code
    assert_refused_by_all(others, "no master of the launch has answered")


@pytest.mark.parametrize("credentials", ["credentials", "another user's"])
def test_another_job_at_the_lost_heads_address_does_not_end_the_launch(site, corpus, credentials):
    for name in {"credentials", credentials}:
        subprocess.run(["reshuffle", "credentials", site.folder / name], check=True)
    others = without_the_head(site, corpus, 2, RESHUFFLE_CREDENTIALS="credentials")
    train(site.launch("ef", "--seed", 1, RESHUFFLE_CREDENTIALS=credentials), 0, corpus)
    time.sleep(6)  # They have called it by then.
    assert [machine.process.poll() for machine in others] == [None] * 3
    train(others, 3, corpus)
    others[1].tell("exit 0")
    others[2].tell(4)
    others[0].tell(4)
    assert_refused_by_all(others[:1], "the command on the machine of w2 has ended")


def test_a_trial_on_the_lost_heads_machine_waits_for_the_launch_that_went_on(site, corpus):
    others = without_the_head(site, corpus, 2)
    trial, _ = site.launch("ae", "--launch-timeout", "10s")
    assert_refused_by_all([trial], "an earlier launch of this job to end")
    train(others, 3, corpus)


@pytest.mark.parametrize("role", ["sender", "relay"])
def test_a_launch_whose_only_sender_or_relay_stands_still_ends(site, corpus, role):
    machines = site.launch("ab", "--transport", "relay", "--spare", 0, "--launch-timeout", "15s")
    train(machines, 0, corpus)
    machines[0].nodes()[role].send_signal(signal.SIGSTOP)
    for machine in machines:
        machine.tell(7)
    assert_refused_by_all(machines, f"no {role} answers")


@pytest.mark.parametrize(
    ("paused", "cause"),
    [("keeper", "the command on the machine of w1 has ended"), ("run", "on the machine of w1 is silent")],
)
def test_nobody_waits_for_ever_for_a_command_that_ends_while_its_parent_is_paused(
    site, corpus, paused, cause
):
    head, other = site.launch("ab", "--launch-timeout", "15s")
    train([head, other], 0, corpus)
    (other.nodes()["keep-command"] if paused == "keeper" else other.process).send_signal(signal.SIGSTOP)
    train([head, other], 1, corpus)
    other.tell("exit 0")
    head.tell(2)
    assert_refused_by_all([head], cause)


@pytest.mark.parametrize(
    ("paused", "cause"), [(1, "on the machine of w2 is silent"), (0, "silent on every master's machine")]
)
def test_with_no_head_nobody_waits_for_ever_for_a_paused_run(site, corpus, paused, cause):
    others = without_the_head(site, corpus, 2)
    silent = others.pop(paused)
    silent.process.send_signal(signal.SIGSTOP)
    silent.tell("exit 0")
    for machine in others:
        machine.tell(3)
    assert_refused_by_all(others[:1], cause)


def test_machines_whose_commands_have_ended_do_not_stay_for_ever_for_a_paused_head(site, corpus):
    head, *others = machines = site.launch("abc", "--masters", 2, "--evict-after", "5s")
    train(machines, 0, corpus)
    head.process.send_signal(signal.SIGSTOP)
    head.tell("exit 0")
    finish(others)


@pytest.mark.parametrize("transport", ["peers", "relay"])
def test_a_launch_ends_if_a_worker_hears_the_master_and_gets_no_samples(network, corpus, transport):
    flags = ["--masters", 2, "--transport", transport, "--spare", 0, "--launch-timeout", "15s"]
    machines = network.launch("abc", *flags)
    train(machines, 0, corpus)
    # The second master takes over, and the sender and the relay stay on the first machine.
    machines[0].nodes()["master"].send_signal(signal.SIGSTOP)
    network.sh("c", "ip route add blackhole 10.9.0.1")
    network.sh("a", "ip route add blackhole 10.9.0.3")
    for machine in machines:
        machine.tell(7)
    assert_refused_by_all(machines[:2], "nothing has arrived")
    assert machines[2].exit_code() == 2


@pytest.mark.root
def test_a_launch_outlasts_a_slice_that_takes_longer_than_its_timeout_to_read_back(site, tmp_path):
    write_corpus(tmp_path / "corpus", samples=200, sample_bytes=500_000)
    script = "import reshuffle as r; r.connect().epoch(0); print('trained'); input(); r.connect().epoch(1)"
    flags = ["--launch-timeout", "12s", "--trust-hashes-for", "1ms"]
    # On up to five cores a worker has two reads under way.
    few_cores = ["taskset", "--cpu-list", ",".join(map(str, sorted(os.sched_getaffinity(0))[:5]))]
    machine = site.start("a", *flags, command=[sys.executable, "-uc", script], prefix=few_cores)
    machine.await_line("trained")
    data = ["-P", machine.dir / "run-0/worker/reshuffle.data", "-p", str(machine.nodes()["worker"])]
    slow = ["strace", "-f", "-o", os.devnull, "--trace=pread64", "--inject=pread64:delay_enter=600ms"]
    with subprocess.Popen([*slow, *data], stderr=subprocess.PIPE) as strace:
        assert b"attached" in strace.stderr.readline()
        # Hashes do not age while a slice is read back, so only a pause ends the trust in those so far.
        (worker := machine.nodes()["worker"]).send_signal(signal.SIGSTOP)
        time.sleep(1)
        worker.send_signal(signal.SIGCONT)
        asked_at = time.monotonic()
        machine.tell("")
        assert machine.exit_code() == 0
    assert time.monotonic() - asked_at > 15


@pytest.mark.parametrize("hosts", ["a", "ab"])
def test_a_machine_whose_worker_stands_still_ends_though_no_other_waits_for_it(site, corpus, hosts):
    *others, stuck = machines = site.launch(hosts, "--launch-timeout", "15s")
    train(machines, 0, corpus)
    stuck.nodes()["worker"].send_signal(signal.SIGSTOP)
    stuck.tell(0)
    for machine in others:
        machine.tell("exit 0")
    assert_refused_by_all([stuck], "no master has heard this machine's worker")
    assert [machine.exit_code() for machine in others] == [0] * len(others)


@pytest.mark.usefixtures("corpus")
def test_a_command_that_once_ignored_a_signal_does_not_outlive_its_launch(site):
    command = ["sh", "-c", "trap 'echo ignored' HUP; echo ready; while :; do sleep 0.1; done"]
    # Under nohup the tests start with SIGHUP ignored, and `run` rightly leaves that so.
    prefix = ["env", "--default-signal"]
    head, other = site.launch("ab", "--launch-timeout", "15s", command=command, prefix=prefix)
    other.await_line("ready")
    other.process.send_signal(signal.SIGHUP)
    other.await_line("ignored")
    head.cut_power()
    assert_refused_by_all([other], "the master's machine has left the launch")


@pytest.mark.usefixtures("corpus")
def test_a_machine_whose_disk_is_full_says_so_and_gives_up(site, tmp_path):
    (tmp_path / "b").mkdir()
    fills = 'mount -t tmpfs -o size=4k,mode=755 none b && head -c 4096 /dev/zero > b/full && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", fills, "sh"]
    site.start("a", NNODES=2, NODE_RANK=0).await_line("waiting for")
    full = site.start("b", "--launch-timeout", "15s", prefix=prefix, NNODES=2, NODE_RANK=1)
    assert_refused_by_all([full], "waiting for room on the disk")


@pytest.mark.usefixtures("corpus")
def test_the_next_experiment_gets_the_room_of_the_last_on_a_full_disk(site, tmp_path):
    (tmp_path / "a").mkdir()
    write_corpus(tmp_path / "next", samples=400)
    script = (
        'mount -t tmpfs -o size=32m,mode=755 none a && "$@" && (cat /dev/zero >> a/run-0/logs/w0.log; true) '
        '&& RESHUFFLE_CORPUS=next exec "$@"'
    )
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    command = [sys.executable, "-c", "import reshuffle; reshuffle.connect().epoch(0)"]
    machine = site.start("a", prefix=prefix, command=command)
    assert machine.exit_code() == 0
    assert "replacing the data of an earlier job" in machine.log.read_text()


def test_a_launch_that_is_typed_while_the_last_one_stops_gets_a_head(site, corpus):
    def launch(hosts):
        return [site.start(host, NNODES=2, PET_RDZV_BACKEND="c10d") for host in hosts]

    train(first := launch("ab"), 0, corpus)
    second = launch("cd")
    second[0].await_line("the launch that is running at the head to end")
    finish(first)
    train(second, 0, corpus)


@pytest.mark.usefixtures("corpus")
def test_a_machine_whose_indexing_stands_still_ends_once_the_others_are_lost(site, tmp_path):
    with hold_the_index(tmp_path) as lock:
        head, other = site.launch("ab", "--launch-timeout", "10s")
        wait_until(lambda: has_open(head, lock), "the head indexes")
        other.cut_power()
        assert_refused_by_all([head], "1 of 2 have")


def test_a_short_silence_of_the_head_does_not_cut_a_long_indexing_short(site, corpus, tmp_path, request):
    # The head waits for another process that is indexing, and that is stopped.
    with (tmp_path / "corpus/huge").open("wb") as file:
        file.truncate(64 << 30)
    request.addfinalizer((tmp_path / "corpus/huge").unlink)
    variables = {"XDG_CACHE_HOME": tmp_path / "cache"}
    with Process(["reshuffle", "index", tmp_path / "corpus"], variables=variables) as indexer:
        wait_until(lambda: any((tmp_path / "cache").rglob("*.*")), "indexing has begun")
        indexer.send_signal(signal.SIGSTOP)
        head, _ = machines = site.launch("ab", "--launch-timeout", "10s")
        files = Path(f"/proc/{head.process.pid}/fd")
        wait_until(lambda: "/cache/" in subprocess.getoutput(f"ls -l {files}"), "the head waits for it")
        time.sleep(1)
        head.process.send_signal(signal.SIGSTOP)
        time.sleep(3.7)  # It counts as silent, and its link holds.
        head.process.send_signal(signal.SIGCONT)
        time.sleep(11)
        assert [machine.process.poll() for machine in machines] == [None, None]


@pytest.mark.parametrize("transport", ["peers", "relay"])
def test_a_head_that_knows_its_name_as_loopback_and_begins_alone_can_be_joined(network, corpus, transport):
    def start(host):
        return network.start(host, "--machines", "1:2", "--head", "a", "--transport", transport, **SOON)

    network.prefix("a")
    network.set_names("a", a="127.0.1.1")
    train([head := start("a")], 0, corpus)
    other = start("b")
    wait_until(lambda: "keep-command" in other.nodes(), "the command of the second machine runs")
    train([head, other], 1, corpus)


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_a_head_that_has_guessed_the_wrong_network_moves_to_that_of_a_later_machine(
    network, corpus, transport
):
    def start(host):
        return network.start(host, "--machines", "1:2", "--head", "a", "--transport", transport, **SOON)

    network.sh("a", "ip link add eth1 up type veth peer stub; ip link set stub up")
    network.sh("a", "ip addr add 10.8.0.1/24 dev eth1; ip route add default dev eth1")
    network.set_names("a", a="127.0.1.1")
    train([head := start("a")], 0, corpus)
    other = start("b")
    wait_until(lambda: "keep-command" in other.nodes(), "the command of the second machine runs")
    train([head, other], 1, corpus)
    network.sh("a", "ss -ltn > ports; ! grep 10.8.0.1 ports")


def test_a_head_that_is_told_to_be_localhost_can_be_reached(network, corpus):
    heads = enumerate([("a", "localhost"), ("b", "a")])
    train(
        [network.start(host, NNODES=2, NODE_RANK=at, MASTER_ADDR=head) for at, (host, head) in heads],
        0,
        corpus,
    )


def test_a_head_whose_name_has_moved_is_found(network, corpus):
    network.prefix("b")
    network.set_names("b", a="10.9.0.77")
    other = network.start("b", NNODES=2, NODE_RANK=1, MASTER_ADDR="a")
    other.await_line("the head to answer")
    network.set_names("b")
    train([network.start("a", NNODES=2, NODE_RANK=0, MASTER_ADDR="a"), other], 0, corpus)


def losses():
    for kind in ["static", "elastic"]:
        for stage in ["gathering", "indexing", "starting", "rendezvous", "training", "ending"]:
            for lost in "ac":
                is_quick = (stage, lost) == ("training", "c")
                yield pytest.param(kind, stage, lost, marks=[] if is_quick else pytest.mark.slow)


@pytest.mark.parametrize(("kind", "stage", "lost"), list(losses()))
@pytest.mark.usefixtures("corpus")
def test_under_torchrun_every_machine_goes_on_or_ends_whenever_one_is_lost(
    network, tmp_path, kind, stage, lost
):
    (tmp_path / "train.py").write_text(TORCH_SCRIPT)
    (epochs := tmp_path / "epochs").mkdir()
    # At other stages the lost machine may have no heartbeat yet, so there the wall clock has to decide.
    expires_by_hand = (kind, stage, lost) == ("elastic", "training", "c")

    # Before these stages the lost machine may never start its agent, so the others cannot wait for it.
    together = rendezvous.start_together(tmp_path, 3) if stage in ("training", "ending") else {}

    def start(host):
        place = {
            "static": f"--nnodes 3 --node-rank {'abc'.index(host)} --master-addr a --rdzv-conf timeout=40",
            "elastic": "--nnodes 2:3 --max-restarts 5 --rdzv-backend c10d --rdzv-endpoint a:29400 "
            "--rdzv-conf last_call_timeout=10,join_timeout=40,read_timeout=20,keep_alive_interval=2"
            + (f",{rendezvous.NO_EXPIRY}" if expires_by_hand else ""),
        }[kind]
        torchrun = [*TORCHRUN, *place.split(), "train.py"]
        # The machine that is lost at the end lingers there.
        lingers = ["sh", "-c", '"$@" && touch lingers && sleep 600', "sh"] if host == lost else []
        flags = ["--evict-after", "8s", "--launch-timeout", "25s"]
        return network.start(host, *flags, command=[*lingers, *torchrun], **together)

    lock = hold_the_index(tmp_path)
    if stage != "indexing":
        lock.close()
    machines = {host: start(host) for host in ("ac" if stage == "gathering" else "abc")}
    head = machines["a"]
    victim = machines.pop(lost)
    if stage == "ending":
        (tmp_path / "stop").touch()
    has_come = {
        "gathering": lambda: "2 of" in victim.log.read_text(),
        "indexing": lambda: has_open(head, lock),
        "starting": lambda: "this machine is" in victim.log.read_text(),
        "rendezvous": lambda: "keep-command" in victim.nodes(),
        "training": lambda: any(epochs.glob("*-of-3")),
        "ending": (tmp_path / "lingers").exists,
    }
    wait_until(has_come[stage], f"the launch is {stage}")
    processes = victim.processes()
    network.lose(victim)
    lock.close()
    if expires_by_hand:
        expire = [sys.executable, rendezvous.__file__, "29400", *map(str, processes)]
        subprocess.run([*network.prefix("a"), *expire], check=True)
    if stage == "gathering":
        machines["b"] = start("b")

    def have_ended():
        return all(machine.process.poll() is not None for machine in machines.values())

    wait_until(lambda: have_ended() or any(epochs.glob("*-of-2")), "the others have ended, or train on")
    (tmp_path / "stop").touch()
    codes = [machine.exit_code() for machine in machines.values()]
    if stage == "ending" or (kind, lost) == ("elastic", "c"):
        assert codes == [0, 0]
    elif not any(epochs.glob("*-of-2")):
        assert all(codes)
    for machine, code in zip(machines.values(), codes, strict=True):
        assert code != 2 or machine.log.read_text().splitlines()[-1].startswith("error: "), "it says why"
