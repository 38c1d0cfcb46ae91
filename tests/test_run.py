"""`reshuffle run` on one launch: its nodes, its command, and its folder."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import pytest

import reshuffle
from cluster import (
    TORCHRUN,
    await_end,
    command_line,
    family,
    free_port,
    is_running,
    output_of,
    run_reshuffle,
    wait_until,
    write_corpus,
)
from launches import assert_refused_by_all, finish, train, write_as_the_first_release
from test_bad_input import assert_refused
from web_store import serving

EXAMPLES = Path(__file__).parents[1] / "examples"
# Like torchrun, it starts a process in a session of its own. That one ignores SIGTERM.
LEAVES_AN_ORPHAN = """
import signal, subprocess, sys
signal.signal(signal.SIGTERM, signal.SIG_IGN)
subprocess.Popen(["sleep", "600"], start_new_session=True)
signal.signal(signal.SIGUSR1, lambda *_: print("warned", flush=True))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(42))
print("ready", flush=True)
while True:
    signal.pause()
"""
# It prints each signal as it comes. Python's handlers would merge two that come close together.
COUNTS_SIGNALS = """
import signal
caught = {signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2}
signal.pthread_sigmask(signal.SIG_BLOCK, caught)
print("ready", flush=True)
while True:
    print("got", signal.sigwait(caught).name, flush=True)
"""


def test_torchrun_trains_through_a_dead_master_and_leaves_a_report(site, digits, tmp_path):
    subprocess.run(["reshuffle", "credentials", tmp_path / "credentials"], check=True)
    script = [EXAMPLES / "train.py", digits, "--checkpoint", tmp_path / "model.pt"]
    machines = site.launch(
        "ab",
        *("--corpus", digits / "train", "--credentials", "credentials", "--report", "report.html"),
        command=[*TORCHRUN, *script],
        MASTER_PORT=free_port(),
    )
    wait_until((tmp_path / "a/run-0/master/job.json").exists, "the master is up")
    nodes = wait_until(lambda: "keep-command" in (found := machines[0].nodes()) and found, "all nodes run")
    assert all(map(is_running, nodes.values()))
    nodes["master"].send_signal(signal.SIGKILL)

    assert [machine.exit_code() for machine in machines] == [0, 0]
    assert float(re.search(r"accuracy ([\d.]+)", machines[0].log.read_text())[1]) > 0.9
    assert not any(map(is_running, nodes.values()))
    assert "a master took over in term 2" in (tmp_path / "report.html").read_text()
    status = machines[0].status()
    assert status["link"]["peers"] is not None
    assert status["spec"]["scheme"] == "lookahead"


@pytest.mark.parametrize("transport", ["peers", "relay", "multicast"])
def test_every_node_that_dies_is_started_again(site, corpus, transport):
    machines = site.launch("abc", "--transport", transport, "--spare", "0.5")
    assert train(machines, 0, corpus) == ["w0", "w1", "w2"]
    nodes = [pid for machine in machines for role, pid in machine.nodes().items() if role != "keep-command"]
    assert len(nodes) == 5 + (transport == "relay")
    for pid in nodes:
        pid.send_signal(signal.SIGKILL)
    train(machines, 1, corpus)
    finish(machines)


def test_a_missing_corpus_ends_every_machine_with_the_cause(site):
    for machine in site.launch("ab", "--corpus", "nowhere", command=["sleep", "600"]):
        assert machine.exit_code() == 2
        assert "nowhere" in machine.log.read_text()


def test_a_folder_inside_the_corpus_is_refused_before_anything_is_written(corpus, tmp_path):
    inside = tmp_path / "corpus/disk"
    assert_refused(
        ["run", "--corpus", tmp_path / "corpus", "--dir", inside, "--", "true"], "inside the corpus"
    )
    assert not inside.exists()


def test_a_command_with_no_dashes_before_it_is_shown_where_they_go():
    assert_refused(["run", "--corpus", "data", "python", "train.py"], "'python'", "FLAGS -- COMMAND")


def test_the_first_lines_count_the_samples_and_name_ways_to_the_status_that_work(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "credentials", tmp_path / "credentials"], check=True)
    machine = site.start("a", "--credentials", "credentials")
    train([machine], 0, corpus)
    said = machine.log.read_text()
    assert f"the corpus has {len(corpus)} samples" in said
    command, folder = re.search("the only worker; `(.*)` shows .* are in (.*)", said).groups()
    assert "seed 0" in subprocess.check_output(command.split(), cwd=tmp_path, text=True)
    finish([machine])
    assert "seed 0" in subprocess.check_output(["reshuffle", "status", folder], text=True)


def test_a_node_that_refuses_its_input_ends_the_commands_of_all(site, corpus):
    machines = site.launch("ab", "--disk", "100")
    for machine in machines:
        machine.tell(0)
    for machine in machines:
        assert machine.exit_code() == 2
        assert "its --disk is 100" in machine.log.read_text()


def test_a_new_job_whose_spare_the_machines_cannot_hold_is_refused(site, tmp_path):
    write_corpus(tmp_path / "even", samples=3200, sample_bytes=44)
    flags = ["--corpus", tmp_path / "even", "--transport", "relay", "--spare", "4", "--own-spare", "2"]
    assert_refused_by_all(site.launch("abcdefghijklmnop", *flags), "begin the job with --spare 2")


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize(("command", "code"), [("exit 7", 7), ("kill -KILL $$", 137)])
def test_a_machine_alone_needs_no_settings_and_exits_as_its_command_does(site, command, code):
    assert (
        site.start("a", command=["sh", "-c", f'test -S "$RESHUFFLE_SOCKET" && {command}']).exit_code() == code
    )


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("ending", ["run is asked", "run is killed", "the keeper is killed"])
def test_signals_are_passed_on_and_nothing_is_left_running(site, ending):
    machine = site.start("a", command=[sys.executable, "-c", LEAVES_AN_ORPHAN])
    machine.await_line("ready")
    machine.process.send_signal(signal.SIGUSR1)
    machine.await_line("warned")
    processes = family(machine.process.pid)
    victim, number, code = {
        "run is asked": (machine.process, signal.SIGTERM, 42),
        "run is killed": (machine.process, signal.SIGKILL, -9),
        "the keeper is killed": (machine.nodes()["keep-command"], signal.SIGKILL, 137),
    }[ending]
    victim.send_signal(number)
    assert machine.exit_code() == code
    if ending == "run is killed":
        await_end(processes)
    assert not any(map(is_running, processes))


@pytest.mark.usefixtures("corpus")
def test_the_next_launch_kills_what_is_left_after_run_and_its_keeper_were_killed(site, tmp_path):
    machine = site.start("a", command=[sys.executable, "-c", LEAVES_AN_ORPHAN])
    machine.await_line("ready")
    processes, keeper = machine.processes(), machine.nodes()["keep-command"]
    [orphan] = [it for it in processes if command_line(it) == ["sleep", "600"]]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        machine.process.send_signal(number), keeper.send_signal(number)
    await_end(set(processes) - {orphan})
    try:
        shutil.copytree(machine.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
        assert (site.start("copy", command=["true"]).exit_code(), is_running(orphan)) == (0, True)
        assert (site.start("a", command=["true"]).exit_code(), is_running(orphan)) == (0, False)
    finally:
        if is_running(orphan):
            orphan.send_signal(signal.SIGKILL)


@pytest.mark.usefixtures("corpus")
def test_a_machine_that_is_signalled_after_the_head_has_left_exits_as_its_command_does(site, tmp_path):
    saves = "echo saving; until [ $NODE_RANK = 0 -o -e saved ]; do sleep 0.1; done; exit 85"
    head, other = site.launch(
        "ab", command=["sh", "-c", f"trap '{saves}' TERM; echo ready; sleep 600 & wait"]
    )
    for machine in (head, other):
        machine.await_line("ready")
    head.process.terminate()
    other.await_line("saving")
    other.process.terminate()
    time.sleep(1)  # `run` takes the signal while the command still saves.
    (tmp_path / "saved").touch()
    assert [head.exit_code(), other.exit_code()] == [85, 85]


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("on_terminal", [False, True], ids=["in a batch job", "on a terminal"])
def test_the_command_gets_a_signal_once_whoever_else_is_sent_it(site, on_terminal):
    keyboard, terminal = os.openpty()
    # A script's `make test &` starts with SIGINT ignored, and `run` rightly leaves that so.
    prefix = ["env", "--default-signal", "setsid"]
    session = {"prefix": [*prefix, "--ctty"], "stdin": terminal} if on_terminal else {"prefix": prefix}
    machine = site.start("a", command=[sys.executable, "-c", COUNTS_SIGNALS], **session)
    machine.await_line("ready")
    run, nodes = machine.processes()[0], machine.nodes()
    senders = [
        ("SIGUSR1", lambda: machine.signal_all(signal.SIGUSR1)),  # as Slurm does
        ("SIGINT", lambda: os.killpg(run, signal.SIGINT)),
        (
            "SIGUSR1",
            lambda: [pid.send_signal(signal.SIGUSR1) for pid in (run, *nodes.values())],
        ),  # as pkill does
    ]
    if on_terminal:
        senders.append(("SIGINT", lambda: os.write(keyboard, b"\x03")))

    def got():
        return re.findall(r"got (\w+)", machine.log.read_text())

    for count, (name, send) in enumerate(senders):
        send()
        wait_until(lambda count=count: len(got()) > 2 * count, "the signal has come")
        # This one comes after any second copy.
        run.send_signal(signal.SIGUSR2)
        wait_until(lambda count=count: got().count("SIGUSR2") > count, "the next signal has come")
        assert got()[2 * count :] == [name, "SIGUSR2"]
    assert machine.nodes() == nodes
    machine.cut_power()
    os.close(keyboard)
    os.close(terminal)


def test_a_warning_does_not_end_the_wait_for_the_other_machines(site, corpus):
    head = site.start("a", NNODES=2, NODE_RANK=0)
    head.await_line("waiting for")
    head.process.send_signal(signal.SIGUSR1)
    head.process.send_signal(signal.SIGUSR2)
    machines = [head, site.start("b", NNODES=2, NODE_RANK=1)]
    train(machines, 0, corpus)
    finish(machines)


def test_the_masters_machine_serves_the_others_after_its_own_command_has_ended(site, corpus):
    head, other = machines = site.launch("ab")
    train(machines, 0, corpus)
    head.tell("exit 0")
    wait_until(lambda: "keep-command" not in head.nodes(), "the head's command has ended")

    # Only the master and the sender can bring these samples back.
    worker = other.nodes()["worker"]
    (other.dir / "run-0/worker/reshuffle.data").unlink()
    worker.send_signal(signal.SIGKILL)
    await_end([worker])
    other.tell(0)
    assert all(corpus[key].hex() == sample for key, sample in other.answer()["samples"])
    assert head.process.poll() is None
    other.tell("exit 3")
    assert [machine.exit_code() for machine in machines] == [0, 3]


def test_trainers_are_not_left_waiting_for_a_machine_whose_command_has_failed(site, corpus):
    head, other = machines = site.launch("ab")
    train(machines, 0, corpus)
    other.tell("exit 3")
    assert other.exit_code() == 3
    head.tell(1)
    assert head.exit_code() == 2
    assert "the command on the machine of w1 has ended" in head.log.read_text()


def test_the_others_stop_when_the_masters_run_is_killed_and_go_on_when_anothers_comes_back(site, corpus):
    head, other, killed = machines = site.launch("abc")
    train(machines, 0, corpus)
    killed.cut_power()
    again = site.start("c", NNODES=3, NODE_RANK=2)
    assert train([head, other, again], 1, corpus) == ["w0", "w1", "w2"]
    head.process.kill()
    for machine in (other, again):
        assert machine.exit_code() == 2
        assert "the master's machine has left the launch" in machine.log.read_text()


def test_a_launch_that_is_suspended_for_longer_than_its_limits_goes_on(site, corpus):
    machines = site.launch("ab", "--evict-after", "10s", "--launch-timeout", "10s")
    train(machines, 0, corpus)
    for machine in machines:
        machine.signal_all(signal.SIGSTOP)
    time.sleep(11)
    for machine in machines:
        machine.signal_all(signal.SIGCONT)
    train(machines, 1, corpus)
    finish(machines)


def test_a_machine_with_other_settings_does_not_count(site, corpus):
    head = site.start("a", "--launch-timeout", "8s", NNODES=2, NODE_RANK=0)
    other = site.start("b", "--seed", "1", NNODES=2, NODE_RANK=1)
    other.await_line("a head with this machine's settings")
    assert head.exit_code() == 2
    assert "1 of 2 have" in head.log.read_text()


def test_a_launch_that_waits_for_machines_says_what_it_took_their_number_from(site, corpus):
    machines = [
        site.start(host, "--launch-timeout", "5s", WORLD_SIZE=4, NODE_RANK=at) for at, host in enumerate("ab")
    ]
    assert_refused_by_all(machines, "took $WORLD_SIZE for the number of machines")
    assert "of 4 have; took $WORLD_SIZE" in machines[0].log.read_text().splitlines()[-1]


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("backend", ["static", "c10d"])
def test_the_command_is_told_its_machines_rank_and_their_number(site, backend):
    command = ["sh", "-c", "echo rank $RESHUFFLE_MACHINE_RANK of $RESHUFFLE_MACHINES"]
    machines = site.launch("abc", command=command, PET_RDZV_BACKEND=backend)
    assert [machine.exit_code() for machine in machines] == [0] * 3
    ranks = [re.search(r"rank (\d) of 3", machine.log.read_text())[1] for machine in machines]
    assert (ranks if backend == "static" else sorted(ranks)) == ["0", "1", "2"]


@pytest.mark.parametrize("were_together", [False, True])
def test_ranks_are_told_if_each_machine_took_itself_for_the_only_one(site, corpus, tmp_path, were_together):
    if were_together:
        train(machines := site.launch("ab"), 0, corpus)
        finish(machines)
    script = """
import sys, torch.distributed, reshuffle.torch
torch.distributed.init_process_group("gloo", sys.argv[1], rank=int(sys.argv[2]), world_size=2)
try:
    reshuffle.torch.Dataset(tail="pad")
finally:
    torch.distributed.destroy_process_group()  # or Gloo's threads may abort the interpreter as it exits
"""
    command = [sys.executable, "-c", script, (tmp_path / "store").as_uri()]
    machines = [site.start(host, command=[*command, rank]) for rank, host in enumerate("ab")]
    for machine in machines:
        assert machine.exit_code() == 1
        assert re.search("MembershipMismatch: .* separate jobs.* --machines", machine.log.read_text())


@pytest.mark.parametrize(
    "script", ["exit\n{}\n", ": <<NOTES\n{}\nNOTES\n"], ids=["after exit", "in a comment"]
)
@pytest.mark.usefixtures("corpus")
def test_a_script_is_not_refused_for_a_launcher_that_it_never_runs(site, tmp_path, script):
    (tmp_path / "train.sh").write_text(script.format("torchrun --nnodes 2 train.py"))
    assert site.start("a", command=["bash", "train.sh"]).exit_code() == 0


def test_the_next_experiment_replaces_the_data_unless_a_live_node_holds_it(site, corpus, tmp_path):
    def run(*flags, corpus=corpus):
        machines = site.launch("ab", *flags)
        train(machines, 0, corpus)
        return machines

    finish(run())
    first = run("--seed", "1")
    assert "replacing the data of an earlier job" in first[1].log.read_text()

    site.new_port()
    finish(run("--seed", "2"))
    assert (tmp_path / "b/run-1/worker").exists()
    train(first, 1, corpus)
    finish(first)

    changed = run("--seed", "1", "--new-job", corpus=corpus | write_corpus(tmp_path / "corpus", samples=120))
    finish(changed)
    assert "replacing the data of an earlier job" in changed[0].log.read_text()


@pytest.mark.parametrize("others_flags", [("--seed", 1), ("--scheme", "ring")])
def test_each_of_two_experiments_under_one_dir_finds_its_own_folder_again(
    site, corpus, tmp_path, others_flags
):
    def record_in(folder):
        status = json.loads(subprocess.check_output(["reshuffle", "status", tmp_path / folder, "--json"]))
        return [figures["epoch"] for figures in status["epochs"]]

    def go_on(epoch):
        train(machines := site.launch("a"), epoch, corpus)
        finish(machines)

    train(other := site.launch("a", *others_flags), 3, corpus)
    site.new_port()
    go_on(5)
    finish(other)
    go_on(6)
    assert (record_in("a/run-0"), record_in("a/run-1")) == ([3], [5, 6])
    shutil.rmtree(tmp_path / "a/run-0")
    go_on(7)
    assert record_in("a/run-1") == [5, 6, 7]


@pytest.mark.parametrize("beside", ["a trial", "another job"])
def test_a_launch_finds_its_folders_by_the_notes_of_the_first_release(site, corpus, tmp_path, beside):
    is_a_trial = beside == "a trial"
    train(first := site.launch("ab", "--seed", int(not is_a_trial)), 0, corpus)
    site.new_port()
    train(second := site.launch("ab"), 0, corpus)
    finish(first + second)
    for note in tmp_path.glob("?/run-0/launch.json" if is_a_trial else "?/run-?/launch.json"):
        write_as_the_first_release(note)
    for machine in site.launch("ab"):
        machine.await_line(f"logs are in {machine.dir}/")
        assert f"logs are in {machine.dir}/run-{int(not is_a_trial)}" in machine.log.read_text()


def test_a_survivor_passes_over_the_folder_in_which_it_was_tried_alone(site, corpus):
    train(job := site.launch("ab"), 0, corpus)
    site.new_port()
    train(trial := site.launch("b"), 0, corpus)
    finish(job + trial)
    assert train(site.launch("bc"), 1, corpus) == ["w1", "w0"]


def test_a_survivor_passes_over_the_folder_of_an_elastic_trial_that_stayed_alone(site, corpus):
    train(job := site.launch("ab"), 0, corpus)
    site.new_port()
    trial = site.start("b", NNODES="1:2", NODE_RANK=0, PET_RDZV_CONF="last_call_timeout=1")
    train([trial], 0, corpus)
    finish([*job, trial])
    assert train(site.launch("bc"), 1, corpus) == ["w1", "w0"]


def test_a_survivor_passes_over_the_folder_in_which_the_first_release_tried_it_alone(site, corpus, tmp_path):
    train(job := site.launch("ab"), 0, corpus)
    site.new_port()
    train(trial := site.launch("b"), 0, corpus)
    finish(job + trial)
    for note in tmp_path.glob("?/run-?/launch.json"):
        write_as_the_first_release(note)
    assert train(site.launch("bc"), 1, corpus) == ["w1", "w0"]


def test_a_job_that_has_shrunk_to_one_machine_keeps_its_folder_after_a_trial_on_two(site, corpus):
    train(job := site.launch("ab"), 0, corpus)
    finish(job)
    train(job := site.launch("b"), 1, corpus)
    site.new_port()
    train(trial := site.launch("bc"), 0, corpus)
    finish(job + trial)
    assert train(site.launch("bd"), 2, corpus)[0] == "w1"


def test_a_survivor_passes_over_a_trials_folder_that_has_a_lower_number(site, corpus):
    train(other := site.launch("b", "--seed", 1), 0, corpus)
    site.new_port()
    train(job := site.launch("ab"), 0, corpus)
    finish(other)
    site.new_port()
    train(trial := site.launch("b"), 0, corpus)
    finish(job + trial)
    assert train(site.launch("bc"), 1, corpus) == ["w1", "w0"]


def test_a_job_that_was_launched_again_beside_a_leftover_keeps_its_new_folder(site, corpus):
    head, leftover = first = site.launch("ab")
    train(first, 0, corpus)
    leftover.signal_all(signal.SIGSTOP)
    head.cut_power()
    train(second := site.launch("ab"), 1, corpus)
    finish(second)
    leftover.cut_power()
    site.launch("ab")[1].await_line(f"logs are in {leftover.dir}/run-1")


@pytest.mark.parametrize("others_epoch", [0, 2])
def test_a_machine_is_refused_if_either_of_its_folders_may_be_the_jobs_and_their_slices_differ(
    site, corpus, others_epoch
):
    train(first := site.launch("ab"), 1, corpus)
    site.new_port()
    train(second := site.launch("b"), others_epoch, corpus)
    finish(first + second)
    assert_refused_by_all(site.launch("b", command=["true"]), "hold separate launches of this job")
    shutil.rmtree(second[0].dir / ("run-0" if others_epoch else "run-1"))
    assert train(site.launch("b"), 3, corpus) == ["w0" if others_epoch else "w1"]


def test_trials_that_were_there_first_and_read_more_epochs_do_not_pass_for_the_job(site, corpus):
    trials = []
    for host in "bc":
        trials += site.launch(host)
        train(trials[-1:], 3, corpus)
        site.new_port()

    def members():
        command = ["reshuffle", "status", job[0].dir / "run-1/master", "--json"]
        return json.loads(subprocess.check_output(command))["members"]

    flags = ["--machines", "2:3", "--evict-after", "5s"]
    job = [site.start(host, *flags, "--machine-rank", rank) for rank, host in enumerate("bac")]
    train(job, 0, corpus)
    job.pop(1).cut_power()
    wait_until(lambda: len(members()) == 2, "it is evicted")
    assert train(job, 1, corpus) == ["w0", "w2"]
    finish(job + trials)
    assert_refused_by_all(site.launch("bc", command=["true"]), "hold separate launches of this job")


def test_a_job_that_has_shrunk_to_one_machine_is_not_taken_for_a_trial_that_was_there_first(site, corpus):
    train(trial := site.launch("b"), 3, corpus)
    site.new_port()
    train(job := site.launch("ab"), 0, corpus)
    subprocess.run(["reshuffle", "members", job[0].dir, "remove", "w0"], check=True)
    assert train(job[1:], 1, corpus) == ["w1"]
    finish(job + trial)
    [again] = site.launch("b")
    wait_until(lambda: again.process.poll() or "keep-command" in again.nodes(), "it begins or ends")
    if again.process.poll():
        assert_refused_by_all([again], "hold separate launches of this job")
    else:
        assert train([again], 1, corpus) == ["w1"]


def test_a_job_that_began_on_one_machine_keeps_its_folders_after_a_trial_on_two(site, corpus):
    def start(rank):
        return site.start("ab"[rank], NNODES="1:2", NODE_RANK=rank, PET_RDZV_CONF="last_call_timeout=1")

    train([head := start(0)], 0, corpus)
    job = [head, start(1)]
    wait_until(lambda: len(head.status()["members"]) == 2, "the job has grown")
    train(job, 1, corpus)
    site.new_port()
    train(trial := site.launch("ab"), 0, corpus)
    finish(job + trial)
    train(again := site.launch("ab"), 2, corpus)
    for machine in again:
        assert f"logs are in {machine.dir}/run-0" in machine.log.read_text()


@pytest.mark.parametrize("as_pip_does", [False, True])
def test_the_program_may_be_installed_again_while_the_machines_gather(site, corpus, tmp_path, as_pip_does):
    def install():
        shutil.copy(shutil.which("reshuffle"), tmp_path / "new")
        (tmp_path / "new").rename(tmp_path / "bin/reshuffle")

    (tmp_path / "bin").mkdir()
    install()
    head = site.start("a", NNODES=2, NODE_RANK=0, PATH=f"{tmp_path}/bin:{os.environ['PATH']}")
    wait_until((head.dir / "run-0").exists, "it runs")
    if as_pip_does:
        (tmp_path / "bin/reshuffle").rename(tmp_path / "old")
        (tmp_path / "old").unlink()
    install()
    train([head, site.start("b", NNODES=2, NODE_RANK=1)], 0, corpus)


def test_a_dir_with_two_jobs_stands_for_the_only_one_that_runs_or_for_neither(site, corpus, tmp_path):
    def first_slice(folder):
        argv = ["reshuffle", "slice", tmp_path / folder, "--epoch", "0", "--worker", "w0"]
        done = subprocess.run(argv, capture_output=True, text=True)
        return done.stdout or done.stderr

    train(job := site.launch("a"), 0, corpus)
    site.new_port()
    train(trial := site.launch("a", "--seed", 1), 5, corpus)
    assert "holds several jobs" in first_slice("a")
    finish(trial)
    assert first_slice("a") == first_slice("a/run-0") != first_slice("a/run-1")
    finish(job)
    assert "holds several jobs" in first_slice("a")


def test_a_job_whose_corpus_has_changed_is_kept_until_the_user_says_otherwise(site, corpus, tmp_path):
    machines = site.launch("ab")
    train(machines, 0, corpus)
    finish(machines)
    key = min(corpus)
    (tmp_path / "corpus" / key).unlink()
    assert_refused_by_all(site.launch("ab", command=["true"]), key)
    # Machines with no manifest see only other samples, as they would under other rules of indexing.
    shutil.rmtree(tmp_path / "cache")
    for hosts in ["ab", "cb"]:
        assert_refused_by_all(site.launch(hosts, command=["true"]), "--new-job")

    (tmp_path / "corpus" / key).write_bytes(corpus[key])
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(site.launch("ab", "--senders", 0, "--manifest", "manifest"), 0, corpus)


def test_a_job_is_kept_though_its_head_was_away_when_the_corpus_moved(site, corpus, tmp_path):
    train(machines := site.launch("ab"), 0, corpus)
    finish(machines)
    moved = (tmp_path / "corpus").rename(tmp_path / "moved")
    train(machines := site.launch("bc", "--corpus", moved), 1, corpus)
    finish(machines)
    (stray := moved / "stray").write_bytes(b"stray")
    cache = tmp_path / "the cache of a"
    refused = site.launch("ab", "--corpus", moved, command=["true"], XDG_CACHE_HOME=cache)
    assert_refused_by_all(refused, "--new-job")
    stray.unlink()
    assert train(site.launch("ab", "--corpus", moved), 2, corpus) == ["w0", "w1"]


@pytest.mark.parametrize("linked", ["the corpus", "the working directory", "the corpus, with no note"])
def test_a_job_is_kept_when_a_link_on_its_line_leads_to_another_corpus(site, corpus, tmp_path, linked):
    other = write_corpus(tmp_path / "next/corpus", samples=120)

    def start(target, *flags, **options):
        (link := tmp_path / "current").unlink(missing_ok=True)
        link.symlink_to(target)
        if linked.startswith("the corpus"):
            return [site.start("a", "--corpus", "current/corpus", *flags, **options)]
        prefix = ["sh", "-c", 'cd current && exec "$@"', "sh"]
        return [site.start("a", "--corpus", "corpus", *flags, prefix=prefix, **options)]

    (tmp_path / "first").mkdir()
    (tmp_path / "corpus").rename(tmp_path / "first/corpus")
    train(machines := start("first"), 0, corpus)
    finish(machines)
    if linked.endswith("no note"):
        (machines[0].dir / "run-0/launch.json").unlink()
    assert_refused_by_all(start("next", command=["true"]), "--new-job")
    assert machines[0].status()["epoch"] == 0
    train(start("next", "--new-job"), 0, other)


@pytest.mark.parametrize(("where", "code"), [("worker", 2), ("master", 2), ("logs", 0)])
def test_the_next_experiment_deletes_no_file_of_the_users(site, corpus, where, code):
    train(machines := site.launch("a"), 0, corpus)
    finish(machines)
    (own := machines[0].dir / "run-0" / where / "train.log").write_text("loss")
    assert site.start("a", "--seed", 1, command=["true"]).exit_code() == code
    assert own.read_text() == "loss"
    assert machines[0].status()["spec"]["seed"] == (0 if code else 1)


@pytest.mark.parametrize("other", ["a copy", "another", "a larger one"])
def test_a_manifest_left_in_the_line_does_not_pass_the_last_corpus_off_as_the_next(
    site, corpus, tmp_path, other
):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(machines := site.launch("ab", "--manifest", "manifest"), 0, corpus)
    finish(machines)
    shutil.copytree(tmp_path / "corpus", tmp_path / "next")
    flags = ("--manifest", "manifest", "--corpus", "next")
    if other == "a copy":
        train(site.launch("ab", *flags), 1, corpus)
    else:
        key = min(corpus)
        (tmp_path / "next" / (key if other == "another" else "new")).write_bytes(bytes(len(corpus[key])))
        assert_refused_by_all(site.launch("ab", *flags, command=["true"]), "--manifest")


def test_a_manifest_does_not_hide_that_a_link_to_a_larger_corpus_has_taken_its_place(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(machines := site.launch("a", "--manifest", "manifest"), 0, corpus)
    finish(machines)
    ((tmp_path / "corpus").rename(tmp_path / "next") / "new").write_bytes(b"new")
    (tmp_path / "corpus").symlink_to("next")
    assert_refused_by_all(site.launch("a", "--manifest", "manifest", command=["true"]), "was added")


def test_a_machine_without_the_mount_does_not_hide_that_the_corpus_has_moved(site, corpus, tmp_path):
    def launch(**options):
        flags = ("--manifest", "manifest", "--corpus", "mount/corpus")
        options |= {"NNODES": 2, "MASTER_ADDR": "127.0.0.1"}
        hides = 'mount -t tmpfs none mount && exec "$@"'
        prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", hides, "sh"]
        head = site.start("a", *flags, NODE_RANK=0, **options)
        return [head, site.start("b", *flags, NODE_RANK=1, prefix=prefix, **options)]

    (tmp_path / "mount").mkdir()
    (link := tmp_path / "mount/corpus").symlink_to(tmp_path / "corpus")
    subprocess.run(["reshuffle", "index", link, "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(machines := launch(), 0, corpus)
    finish(machines)
    # While the link stays, the job may go on beside a stray file.
    (tmp_path / "corpus/new").write_bytes(b"new")
    train(machines := launch(), 1, corpus)
    finish(machines)
    link.unlink()
    (tmp_path / "corpus").rename(link)
    assert_refused_by_all(launch(command=["true"]), "was added")


@pytest.mark.parametrize("change", ["rewritten", "removed"])
def test_a_manifest_in_the_line_does_not_hide_a_change_to_its_files(site, corpus, tmp_path, change):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    flags, key = ("--manifest", "manifest"), min(corpus)
    train(machines := site.launch("ab", *flags), 0, corpus)
    finish(machines)
    file = tmp_path / "corpus" / key
    file.write_bytes(bytes(len(corpus[key]))) if change == "rewritten" else file.unlink()
    assert_refused_by_all(site.launch("ab", *flags, command=["true"]), key)

    # Neither new times nor a file that the manifest does not name, even of another kind, is a change.
    file.write_bytes(corpus[key])
    (tmp_path / "corpus/stray.jsonl").write_text("{}\n")
    train(machines := site.launch("ab", *flags), 1, corpus)
    finish(machines)
    file.write_bytes(bytes(len(corpus[key])))
    assert_refused_by_all(site.launch("ab", *flags, command=["true"]), key)


def test_a_new_job_keeps_to_a_manifest_that_its_corpus_has_outgrown(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    assert site.start("a", "--manifest", "manifest", command=["true"]).exit_code() == 0
    (tmp_path / "corpus/new").write_bytes(b"new")
    train([machine := site.start("a", "--manifest", "manifest", "--new-job")], 0, corpus)
    assert "1 file is new" in machine.log.read_text()


def test_a_new_job_is_not_given_the_rows_that_were_staged_for_its_manifest(site, tmp_path):
    (tmp_path / "corpus").mkdir()
    (shard := tmp_path / "corpus/0.jsonl").write_text('{"text": "old"}\n' * 20)
    index = ["reshuffle", "index", "corpus", "--manifest", "manifest", "--staging", "staged"]
    subprocess.run(index, cwd=tmp_path, check=True)
    shard.write_text('{"text": "new"}\n' * 20)
    machine = site.start("a", "--manifest", "manifest", "--staging", "staged", command=["true"])
    assert_refused_by_all([machine], "0.jsonl changed")


def test_a_new_job_with_a_manifest_refuses_a_tar_that_has_grown_into_its_padding(site, tmp_path):
    (tmp_path / "corpus").mkdir()
    for name in ("a.txt", "b.txt"):
        (tmp_path / name).write_text(name)
    subprocess.run(["tar", "cf", shard := tmp_path / "corpus/0.tar", "a.txt"], cwd=tmp_path, check=True)
    os.utime(shard, (0, 0))
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    size = shard.stat().st_size
    subprocess.run(["tar", "rf", shard, "b.txt"], cwd=tmp_path, check=True)
    assert shard.stat().st_size == size
    assert_refused_by_all([site.start("a", "--manifest", "manifest", command=["true"])], "0.tar changed")


def test_a_new_job_with_a_manifest_refuses_a_file_that_has_changed_and_kept_its_size(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    (tmp_path / "corpus" / min(corpus)).write_bytes(bytes(len(corpus[min(corpus)])))
    assert_refused_by_all([site.start("a", "--manifest", "manifest", command=["true"])], min(corpus))


def test_a_job_with_a_manifest_resumes_from_its_disks_while_its_corpus_is_away(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(machines := site.launch("a", "--manifest", "manifest"), 0, corpus)
    finish(machines)
    (tmp_path / "corpus").rename(tmp_path / "unmounted")
    (tmp_path / "corpus").mkdir()
    [machine] = site.launch("a", "--manifest", "manifest")
    wait_until(lambda: machine.process.poll() or "keep-command" in machine.nodes(), "it begins or ends")
    assert machine.process.poll() is None
    train([machine], 1, corpus)


@pytest.mark.parametrize("path", ["mount/corpus", "link/corpus"])
def test_a_job_with_a_manifest_resumes_while_a_folder_above_its_corpus_is_unmounted(
    site, corpus, tmp_path, path
):
    (mount := tmp_path / "mount").mkdir()
    (tmp_path / "link").symlink_to(mount)
    (tmp_path / "corpus").rename(mount / "corpus")
    subprocess.run(["reshuffle", "index", path, "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(machines := site.launch("a", "--manifest", "manifest", "--corpus", path), 0, corpus)
    finish(machines)
    (mount / "corpus").rename(tmp_path / "unmounted")
    assert_refused_by_all(site.launch("a", "--manifest", "manifest", "--corpus", "mount/typo"), "typo")
    train(machines := site.launch("a", "--manifest", "manifest", "--corpus", path), 1, corpus)
    finish(machines)
    # The corpus has not moved, so the job may go on beside a stray file.
    ((tmp_path / "unmounted").rename(mount / "corpus") / "stray").write_bytes(b"stray")
    train(site.launch("a", "--manifest", "manifest", "--corpus", path), 2, corpus)


def test_a_job_with_a_manifest_resumes_with_keys_that_may_not_list_its_bucket(site, folder, monkeypatch):
    (folder / "bucket").mkdir()
    for key, sample in (corpus := {"a.bin": b"a" * 2000, "b.bin": b"b" * 2000}).items():
        (folder / "bucket" / key).write_bytes(sample)
    with serving(folder) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", server.url)
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        subprocess.run(["reshuffle", "index", "s3://bucket", "--manifest", folder / "manifest"], check=True)
        flags = ("--corpus", "s3://bucket", "--manifest", folder / "manifest")
        train(machines := site.launch("a", *flags), 0, corpus)
        finish(machines)
        server.may_list = False
        train(site.launch("a", *flags), 1, corpus)


def test_a_job_with_a_manifest_resumes_though_the_bare_mount_point_holds_a_file(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    train(machines := site.launch("a", "--manifest", "manifest"), 0, corpus)
    finish(machines)
    (tmp_path / "corpus").rename(tmp_path / "unmounted")
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus/NOT_MOUNTED").touch()
    [machine] = site.launch("a", "--manifest", "manifest")
    wait_until(lambda: machine.process.poll() or "keep-command" in machine.nodes(), "it begins or ends")
    assert machine.process.poll() is None
    train([machine], 1, corpus)


def test_status_says_that_a_launch_has_ended_and_blames_nothing(site, corpus):
    train(machines := site.launch("a"), 0, corpus)
    assert "has ended" not in output_of("status", machines[0].dir)
    finish(machines)
    shown = output_of("status", machines[0].dir)
    assert "the launch has ended" in shown
    assert "no master" not in shown


def test_a_change_to_the_corpus_can_be_undone_after_it_was_indexed(site, corpus, tmp_path):
    train(machines := site.launch("a"), 0, corpus)
    finish(machines)
    (stray := tmp_path / "corpus/stray").write_bytes(b"stray")
    cache = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    subprocess.run(["reshuffle", "index", tmp_path / "corpus"], env=os.environ | cache, check=True)
    assert_refused_by_all(site.launch("a", command=["true"]), "undo")
    stray.unlink()
    train(site.launch("a"), 1, corpus)


def test_a_change_to_the_corpus_can_be_undone_after_a_new_head_has_refused_it(site, corpus, tmp_path):
    train(machines := site.launch("ab"), 0, corpus)
    finish(machines)
    shutil.rmtree(tmp_path / "cache")
    (stray := tmp_path / "corpus/stray").write_bytes(b"stray")
    assert_refused_by_all(site.launch("cb", command=["true"]), "undo")
    stray.rename(stray := tmp_path / "corpus/another")
    assert_refused_by_all(site.launch("cb", command=["true"]), "undo")
    stray.unlink()
    assert train(site.launch("cb"), 1, corpus) == ["w0", "w1"]


def test_a_new_head_resumes_a_job_though_what_was_excluded_is_gone(site, corpus, tmp_path):
    (left_out := tmp_path / "corpus/upload.tmp").write_bytes(b"left out")
    train(machines := site.launch("ab", "--exclude", "*.tmp"), 0, corpus)
    finish(machines)
    left_out.unlink()
    shutil.rmtree(tmp_path / "cache")
    assert_refused_by_all(site.launch("cb", "--exclude", "*.typo", command=["true"]), "matches nothing")
    assert train(site.launch("cb", "--exclude", "*.tmp"), 1, corpus) == ["w0", "w1"]


def test_the_folders_own_manifest_can_be_given(site, corpus):
    train(machines := site.launch("a"), 0, corpus)
    finish(machines)
    train(site.launch("a", "--manifest", machines[0].dir / "run-0/manifest"), 1, corpus)


@pytest.mark.parametrize("text", ["", "{", None])
def test_a_damaged_note_of_the_last_launch_costs_no_samples_and_no_names(site, corpus, tmp_path, text):
    machines = site.launch("ab")
    train(machines, 0, corpus)
    finish(machines)
    for note in (machine.dir / "run-0/launch.json" for machine in machines):
        note.unlink() if text is None else note.write_text(text)
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    assert train(site.launch("ba", "--senders", 0, "--manifest", "manifest"), 0, corpus) == ["w1", "w0"]


def test_a_folder_that_is_deleted_under_a_launch_serves_it_and_the_next(site, corpus):
    machines = site.launch("ab")
    train(machines, 0, corpus)
    for machine in machines:
        shutil.rmtree(machine.dir, ignore_errors=True)
        for role, pid in machine.nodes().items():
            if role != "keep-command":
                pid.send_signal(signal.SIGKILL)
    train(machines, 1, corpus)
    finish(machines)
    assert train(site.launch("ba"), 2, corpus) == ["w1", "w0"]


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("command", ["echo loss", "echo loss; kill -KILL $PPID"])
def test_what_a_script_started_before_it_became_run_is_left_alone(site, tmp_path, command):
    script = 'exec "$@" > >(cat > part; sleep 1; mv part log)'
    machine = site.start("a", prefix=["bash", "-c", script, "script"], command=["sh", "-c", command])
    assert machine.exit_code() == (137 if "kill" in command else 0)
    wait_until((tmp_path / "log").exists, "the script's own process has finished")
    assert (tmp_path / "log").read_text() == "loss\n"


@pytest.mark.usefixtures("corpus")
def test_killing_the_program_by_its_name_leaves_nothing(site):
    machine = site.start("a", command=[sys.executable, "-c", LEAVES_AN_ORPHAN])
    machine.await_line("ready")
    processes = family(machine.process.pid)
    named = [pid for pid in processes if Path(f"/proc/{pid}/comm").read_text() == "reshuffle\n"]
    for pid in named:
        pid.send_signal(signal.SIGSTOP)
    for pid in reversed(named):
        pid.send_signal(signal.SIGKILL)
    await_end(processes)


def test_trainers_that_a_launch_left_behind_cannot_reach_the_next_ones_worker(site, corpus):
    first = site.start("a", command=["sh", "-c", 'echo "$RESHUFFLE_SOCKET"'])
    assert first.exit_code() == 0
    train([site.start("a")], 0, corpus)
    with pytest.raises(reshuffle.Unreachable):
        reshuffle.connect(first.log.read_text().splitlines()[-1], timeout=0.5)


@pytest.mark.usefixtures("corpus")
def test_a_signal_that_a_slow_keeper_is_sent_too_still_reaches_the_command(site):
    machine = site.start("a", command=[sys.executable, "-c", COUNTS_SIGNALS])
    machine.await_line("ready")
    keeper = machine.nodes()["keep-command"]
    keeper.send_signal(signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{keeper}/stat").read_text(), "the keeper has stopped")
    for process in (keeper, machine.process):
        process.send_signal(signal.SIGUSR1)
    time.sleep(0.5)
    keeper.send_signal(signal.SIGCONT)
    machine.await_line("got SIGUSR1")


@pytest.mark.usefixtures("corpus")
def test_a_parent_that_ignores_its_childrens_ends_does_not_hide_the_commands(site):
    ignores = (
        "import os, signal as s, sys; s.signal(s.SIGCHLD, s.SIG_IGN); os.execvp(sys.argv[1], sys.argv[1:])"
    )
    machine = site.start("a", prefix=[sys.executable, "-c", ignores], command=["sh", "-c", "exit 7"])
    assert machine.exit_code() == 7


def test_the_exit_code_is_the_commands_however_long_the_exit_takes(site, corpus, tmp_path):
    """The master stays up, and so `run` has threads that begin TLS to the last."""
    subprocess.run(["reshuffle", "credentials", tmp_path / "credentials"], check=True)
    place = {"NNODES": 2, "RESHUFFLE_CREDENTIALS": "credentials"}
    slowly = ["strace", "-o", "/dev/null", "-e", "exit_group", "-e", "inject=exit_group:delay_enter=2000000"]
    site.start("a", NODE_RANK=0, **place)
    assert (
        site.start("b", command=["sh", "-c", "exit 3"], prefix=slowly, NODE_RANK=1, **place).exit_code() == 3
    )


def test_a_containers_first_process_obeys_a_signal_while_it_waits_for_the_others(site):
    container = ["unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]
    machine = site.start("a", prefix=container, NNODES=2, NODE_RANK=0)
    machine.await_line("waiting for")
    family(machine.process.pid)[1].send_signal(signal.SIGTERM)
    assert machine.exit_code() == 143


@pytest.mark.usefixtures("corpus")
def test_machines_that_share_a_folder_which_locks_do_not_guard_are_told(site, tmp_path):
    source = "int flock(int file, int how) { return 0; }"
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "no_locks.so"]
    subprocess.run(compiler, input=source, text=True, check=True)
    options = {"NNODES": 2, "LD_PRELOAD": tmp_path / "no_locks.so"}
    machines = [site.start("a", NODE_RANK=rank, **options) for rank in range(2)]
    assert_refused_by_all(machines, "give --dir a folder on a local disk")


def test_the_report_is_of_whichever_master_led(site, corpus, tmp_path):
    machines = site.launch("abc", "--masters", 2, "--report", "report.html")
    first = wait_until(lambda: machines[0].nodes().get("master"), "the first master runs")
    ask = partial(run_reshuffle, "status", machines[0].dir, "--json")  # It fails until the master is up.
    wait_until(lambda: json.loads(ask().stdout or "{}").get("leads"), "the launch has taken effect on both")
    first.send_signal(signal.SIGSTOP)
    train(machines, 0, corpus)
    first.send_signal(signal.SIGCONT)
    train(machines, 1, corpus)
    finish(machines)
    assert "No epoch has been released" not in (tmp_path / "report.html").read_text()


def test_a_missing_corpus_is_refused_though_there_is_a_manifest(site, corpus, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    assert_refused_by_all(site.launch("ab", "--corpus", "nowhere", "--manifest", "manifest"), "nowhere")


def test_the_forecasts_warnings_are_shown_for_the_workers_own_disks(site, tmp_path):
    write_corpus(tmp_path / "corpus", samples=400, sample_bytes=10_000)
    site.launch("abcd", "--transport", "relay", "--own-spare", 0.3)[0].await_line("cannot hold the layout")


@pytest.mark.usefixtures("corpus")
def test_a_checkpoint_names_the_job_in_any_process_of_the_command(site):
    script = "import reshuffle as r; print(r.checkpoint(['w0'], 5)); print(r.connect().epoch(0).job)"
    machine = site.start("a", command=[sys.executable, "-c", script])
    assert machine.exit_code() == 0
    saved, job = machine.log.read_text().splitlines()[-2:]
    assert saved == f"w0:5@{job}"
