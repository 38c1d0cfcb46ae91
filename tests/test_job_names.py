"""`--job` keeps jobs apart, and only `reshuffle init` founds a named one."""

from contextlib import closing

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, Nodes, assert_whole, free_port, output_of, wait_until, write_corpus
from web_store import serving

WORKERS = ["w0", "w1"]
# With the flag that `up` gives, nodes begin a job with no name, as any did up to 0.4.0.
UNNAMED = "--allow-unnamed"
DROPPED = "class0/0.bin"


class Job(Nodes):
    """One master, one sender and two workers."""

    def master(self, *flags):
        place = ("--dir", "m0", "--listen", self.address, "--metrics", "127.0.0.1:0")
        self.start("master", "m0", *place, "--workers", len(WORKERS), "--transport", "peers", *flags)

    def followers(self, *flags):
        self.start("sender", "s0", "--master", self.address, "--corpus", "corpus", *flags)
        for name in WORKERS:
            self.start("worker", name, "--master", self.address, "--dir", name, *flags)

    def begin_unnamed(self, *flags):
        self.master("--corpus", "corpus", UNNAMED, *flags)
        self.start("sender", "s0", "--master", self.address, "--corpus", "corpus")
        for name in WORKERS:
            self.start("worker", name, "--master", self.address, "--dir", name, UNNAMED)

    def await_refusal(self, name):
        assert self.processes[name].exit_code() == 2
        assert "so give --job NAME" in (self.folder / f"{name}.log").read_text().splitlines()[-1]

    def await_advice(self, words):
        wait_until(lambda: words in (self.status()["next"]["blocked"] or ""), f"status says {words}")

    def found(self, *flags):
        self.master("--job", "a", "--corpus", "corpus", *flags)
        self.followers("--job", "a")
        assert self.command("init").returncode == 0
        return self.epoch(0)


@pytest.fixture
def nodes(tmp_path, corpus, folder):
    nodes = Job(tmp_path)
    yield nodes
    nodes.close()


@pytest.fixture(params=["a file", "etcd"])
def ledger(request):
    """A master's flags for it."""
    return ["--etcd", request.getfixturevalue("etcd").url] if request.param == "etcd" else []


def test_a_named_job_begins_only_by_init_and_is_never_begun_again(nodes, corpus):
    assert_whole(nodes.found(), corpus)
    run = nodes.status()["run"]
    assert nodes.command("init").stdout == "the job a is in epoch 0\n"
    assert (nodes.status()["job"], nodes.status()["run"]) == ("a", run)

    nodes.stop("m0", *WORKERS, wiped=True)
    nodes.master("--job", "a", "--corpus", "corpus")
    nodes.followers("--job", "a")
    nodes.await_advice(f"`reshuffle init {nodes.address}`")
    with pytest.raises(reshuffle.Timeout):
        nodes.epoch(0, timeout=0.5)


def test_init_may_come_before_the_workers_and_outlasts_a_restart(nodes, corpus, ledger):
    nodes.master("--job", "a", "--corpus", "corpus", *ledger)
    assert "begins once" in nodes.command("init").stdout
    nodes.master("--job", "a", "--corpus", "corpus", *ledger)
    nodes.followers("--job", "a")
    assert_whole(nodes.epoch(0), corpus)


def test_a_master_of_another_name_gets_no_node_though_all_its_settings_agree(nodes, corpus):
    nodes.found()
    nodes.stop("m0", wiped=True)
    nodes.master("--job", "b", "--corpus", "corpus")
    assert nodes.command("init").returncode == 0
    nodes.start("worker", "w1", "--master", nodes.address, "--dir", "w1")  # its folder has the name
    for name in ("s0", *WORKERS):
        nodes.await_log(name, "another job")
    assert nodes.status()["run"] is None
    nodes.stop("m0", wiped=True)
    nodes.master("--job", "a", "--corpus", "corpus")
    assert_whole(nodes.epoch(1), corpus)


def test_a_replacement_master_needs_only_the_name_and_refuses_flags_that_contradict_its_record(nodes, corpus):
    nodes.found("--seed", 7, "--spare", 1)
    nodes.stop("m0", wiped=True)
    nodes.master("--job", "a")
    assert_whole(nodes.epoch(1), corpus)
    assert (nodes.status()["spec"]["seed"], nodes.status()["spec"]["spare"]) == (7, 1)

    write_corpus(nodes.folder / "other", 50)
    for flags in ("--job b", "--job a --seed 0", "--job a --scheme ring", "--job a --corpus other"):
        nodes.master(*flags.split())
        assert nodes.processes["m0"].wait(PATIENCE_S) == 2
        assert "belongs to another job" in (nodes.folder / "m0.log").read_text().splitlines()[-1]


def test_init_gives_an_unnamed_job_its_name_and_keeps_its_record_and_disks(nodes, corpus, ledger):
    nodes.begin_unnamed(*ledger)
    keys = list(nodes.epoch(3)["w0"].keys)
    nodes.master("--corpus", "corpus", *ledger)
    nodes.followers()
    assert list(nodes.epoch(3)["w0"].keys) == keys
    assert "needs no `init`" in nodes.command("init").stderr
    run = nodes.status()["run"]

    nodes.master("--job", "a", "--corpus", "corpus", *ledger)
    nodes.followers("--job", "a")
    nodes.stop("s0")
    assert nodes.command("init").returncode == 0
    parts = nodes.epoch(3)
    assert_whole(parts, corpus)
    assert list(parts["w0"].keys) == keys
    wait_until(lambda: nodes.status()["job"] == "a", "the job has its name")
    assert (nodes.status()["run"], [it["epoch"] for it in nodes.status()["epochs"]]) == (run, [3])


@pytest.mark.parametrize("lost", ["m0", "w1"])
def test_an_unnamed_job_takes_a_blank_node_once_it_is_named(nodes, corpus, ledger, lost):
    nodes.begin_unnamed(*ledger)
    keys, run = list(nodes.epoch(3)["w1"].keys), nodes.status()["run"]
    nodes.stop(lost, wiped=True)
    nodes.master("--corpus", "corpus", *ledger)
    nodes.followers()
    nodes.await_refusal(lost)

    nodes.master("--job", "a", "--corpus", "corpus", *ledger)
    nodes.followers("--job", "a")
    wait_until(lambda: nodes.command("init").returncode == 0, "the job is named")
    parts = nodes.epoch(3)
    assert_whole(parts, corpus)
    assert (list(parts["w1"].keys), nodes.status()["run"]) == (keys, run)


@pytest.mark.parametrize("was_named", [False, True])
def test_a_new_job_with_no_name_takes_on_no_earlier_ones_record(nodes, was_named):
    nodes.found() if was_named else nodes.begin_unnamed()
    nodes.epoch(2)
    nodes.stop("m0", "w0", wiped=True)
    nodes.master("--corpus", "corpus")
    nodes.await_refusal("m0")


def test_a_new_jobs_worker_serves_no_earlier_job_whose_master_still_runs(nodes):
    nodes.begin_unnamed()
    nodes.epoch(0)
    nodes.stop(*WORKERS, wiped=True)
    for name in WORKERS:
        nodes.start("worker", name, "--master", nodes.address, "--dir", name)
        nodes.await_refusal(name)
        nodes.start("worker", name, "--master", nodes.address, "--dir", name, "--job", "new")
        nodes.await_log(name, "knows of no job new")
    with pytest.raises(reshuffle.Timeout):
        nodes.epoch(0, timeout=0.5)


def test_the_nodes_of_an_unnamed_up_restart_from_their_argv_with_no_folder(up, corpus):
    cluster = up(3)
    cluster.epoch(0)
    for epoch, name in enumerate(["w0", "m0"], 1):
        cluster.wipe(name)
        assert_whole(cluster.epoch(epoch), corpus)


def test_init_adopts_no_unnamed_job_of_another_corpus(nodes):
    nodes.begin_unnamed()
    nodes.epoch(0)
    nodes.stop("m0", wiped=True)
    write_corpus(nodes.folder / "other", 50)
    nodes.master("--job", "b", "--corpus", "other")
    nodes.followers("--job", "b")
    nodes.command("init")
    for epoch in (0, 1):
        with pytest.raises(reshuffle.Timeout):
            nodes.epoch(epoch, timeout=1.5)


def test_init_is_refused_until_the_corpus_can_be_indexed(nodes, corpus):
    away = (nodes.folder / "corpus").rename(nodes.folder / "away")
    nodes.master("--job", "a", "--corpus", "corpus")
    nodes.followers("--job", "a")
    nodes.await_advice("sender s0 has no samples")
    done = nodes.command("init")
    assert done.returncode == 2
    assert "does not exist" in done.stderr
    away.rename(nodes.folder / "corpus")
    wait_until(lambda: nodes.command("init").returncode == 0, "the master has indexed it")
    assert_whole(nodes.epoch(0), corpus)


def test_a_worker_with_several_masters_needs_a_name_from_its_flags_or_its_folder(nodes, corpus):
    flags = ("--master", f"{nodes.address},127.0.0.1:{free_port()}", "--dir", "w1")
    nodes.start("worker", "w1", *flags)
    assert nodes.processes["w1"].wait(PATIENCE_S) == 2
    nodes.await_log("w1", "--job NAME")
    nodes.found()
    nodes.start("worker", "w1", *flags)
    assert_whole(nodes.epoch(1), corpus)


def test_up_names_its_job_once_and_then_remembers_the_name(up, corpus, tmp_path):
    with up(2) as unnamed:
        unnamed.epoch(3)
        run = unnamed.status()["run"]
    for flags in (("--job", "a"), ()):
        with Cluster(tmp_path / "corpus", unnamed.run, 2, *flags) as named:
            assert [named.status()[field] for field in ("job", "run", "epoch")] == ["a", run, 3]
            assert_whole(named.epoch(3), corpus)
    with pytest.raises(AssertionError, match="belongs to the job a"):
        Cluster(tmp_path / "corpus", unnamed.run, 2, "--job", "b")


@pytest.mark.parametrize("readers", [[], ["--readers", 4]])
def test_an_unnamed_job_on_new_disks_is_named_from_its_record_in_etcd(nodes, etcd, readers):
    flags = ["--etcd", etcd.url, *readers]
    nodes.begin_unnamed(*flags)
    nodes.epoch(3)
    nodes.command("members", "remove", "w1").check_returncode()
    run = nodes.status()["run"]
    nodes.stop("m0", *WORKERS, wiped=True)
    nodes.master("--job", "a", "--corpus", "corpus", *flags)
    nodes.followers("--job", "a")
    wait_until(lambda: nodes.command("init").returncode == 0 and nodes.status()["leads"], "the job is named")
    assert [nodes.status()[it] for it in ("job", "run", "members")] == ["a", run, ["w0"]]


def test_a_master_exits_if_etcd_has_several_unnamed_jobs_that_it_may_mean(nodes, etcd, tmp_path):
    runs = {}
    for name in "a" * 32, "b" * 32:
        nodes.begin_unnamed("--etcd", etcd.url, "--etcd-job", name)
        nodes.epoch(0)
        runs[name] = nodes.status()["run"]
        nodes.stop("s0")
        nodes.stop("m0", *WORKERS, wiped=True)
    line = ["--job", "a", "--corpus", "corpus", "--etcd", etcd.url]
    nodes.master(*line)
    assert nodes.processes["m0"].exit_code() == 2
    nodes.await_log("m0", f"--etcd-job ({' or '.join(runs)})")
    nodes.master(*line, "--etcd-job", name)
    nodes.followers("--job", "a")
    wait_until(lambda: nodes.command("init").returncode == 0 and nodes.status()["leads"], "the job is named")
    assert nodes.status()["run"] == runs[name]


def test_a_new_name_takes_no_record_from_an_unnamed_job_that_runs(nodes, etcd, tmp_path):
    nodes.begin_unnamed("--etcd", etcd.url)
    nodes.epoch(0)
    (tmp_path / "other").mkdir()
    (tmp_path / "other/corpus").symlink_to(tmp_path / "corpus")
    with closing(Job(tmp_path / "other")) as other:
        other.master("--job", "a", "--corpus", tmp_path / "corpus", "--etcd", etcd.url)
        other.followers("--job", "a")
        wait_until(lambda: other.command("init").returncode == 0 and other.status()["leads"], "it is founded")
        assert other.status()["run"] != nodes.status()["run"]


@pytest.fixture
def changed(nodes, tmp_path):
    """The master's flags of an unnamed job that has dropped a sample."""
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    nodes.begin_unnamed(*(flags := ["--readers", 4, "--manifest", "manifest"]))
    nodes.epoch(0)
    (tmp_path / "keys").write_text(DROPPED)
    nodes.command("corpus", "drop", "--keys", tmp_path / "keys").check_returncode()
    return ["--corpus", "corpus", *flags]


def has_the_dropped_sample(nodes, epoch):
    return any(DROPPED in part.keys for part in nodes.epoch(epoch).values())


def test_an_unnamed_job_with_a_drop_takes_a_blank_master_once_it_is_named(nodes, changed):
    nodes.stop("m0", wiped=True)
    nodes.master("--job", "a", *changed)
    wait_until(lambda: nodes.command("init").returncode == 0 and nodes.status()["leads"], "the job is named")
    assert not has_the_dropped_sample(nodes, 1)


def test_on_new_disks_an_unnamed_job_with_a_drop_goes_on_by_the_errors_advice(nodes, changed):
    nodes.stop("m0", *WORKERS, wiped=True)
    nodes.master("--job", "a", *changed)
    nodes.followers("--job", "a")
    nodes.command("init")
    nodes.await_log("m0", f"give it {UNNAMED}")
    nodes.stop("s0")
    nodes.stop("m0", *WORKERS, wiped=True)
    with closing(Job(nodes.folder)) as unnamed:
        unnamed.begin_unnamed(*changed[2:])
        assert not has_the_dropped_sample(unnamed, 1)


def test_init_confirms_a_name_only_once_the_changes_are_filed_under_it(nodes, tmp_path):
    (kept := tmp_path / "kept").mkdir()
    output_of("index", tmp_path / "corpus", "--manifest", kept / "job")
    with serving(kept) as store:
        nodes.begin_unnamed(*(flags := ["--readers", 4, "--manifest", f"{store.url}/job"]))
        nodes.epoch(0)
        (tmp_path / "keys").write_text(DROPPED)
        nodes.command("corpus", "drop", "--keys", tmp_path / "keys").check_returncode()
        store.interfere = lambda request: request.command == "PUT" and (403, b"")
        nodes.master("--job", "a", "--corpus", "corpus", *flags)
        wait_until(lambda: {it["presence"] for it in nodes.status()["workers"]} == {"live"}, "they are back")
        assert nodes.command("init").returncode == 1
        store.interfere = lambda _request: None
        wait_until(lambda: nodes.command("init").returncode == 0, "the changes are filed")
        assert (kept / "job.change-2").exists()
