"""A change of the corpus is confirmed only if new machines would find it, and is never overruled."""

import shutil
import subprocess
import time
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest

import reshuffle
from cluster import Cluster, Nodes, Site, launch_port, output_of, run_reshuffle, wait_until, write_corpus
from cluster.machines import Machine
from etcd_server import Etcd
from recipes import refusal
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder", "corpus")

GONE, GONE_TOO = "class0/0.bin", "class1/1.bin"
NEWS = "news=synthetic:samples=8,size=40"


@pytest.fixture
def pinned(tmp_path: Path, corpus: object, folder: Path, monkeypatch: pytest.MonkeyPatch) -> list[object]:
    monkeypatch.delenv("RESHUFFLE_ON_DISKS_ONLY", raising=False)
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "kept/job")
    return ["--readers", 4, "--manifest", tmp_path / "kept/job"]


def drop(tmp_path: Path, run: object, key: str, *flags: object) -> subprocess.CompletedProcess[str]:
    (tmp_path / "keys").write_text(key)
    return run_reshuffle("corpus", run, "drop", "--keys", tmp_path / "keys", *flags)


def keys_in(job: Cluster | Nodes, epoch: int) -> set[str]:
    return {key for part in job.epoch(epoch).values() for key in part.keys}


def up_in(tmp_path: Path, run: str, *flags: object) -> Cluster:
    return Cluster(tmp_path / "corpus", tmp_path / run, 1, *flags)


def keys_on(machines: list[Machine], epoch: int) -> set[str]:
    for machine in machines:
        machine.tell(epoch)
    return {key for machine in machines for key, _ in machine.answer()["samples"]}


def own_manifest(tmp_path: Path, name: str) -> list[object]:
    """Flags for one launch. Later ones without them find its additions only on disks, as 0.4.0 allowed."""
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / f"manifest-of-{name}/job")
    return ["--manifest", tmp_path / f"manifest-of-{name}/job"]


def await_no_manifest(nodes: Nodes) -> None:
    assert nodes.processes["m0"].exit_code() == 2
    assert "there is no manifest at" in (nodes.folder / "m0.log").read_text().splitlines()[-1]


def await_refused_move(nodes: Nodes, home: str) -> None:
    assert nodes.processes["m0"].exit_code() == 2
    assert f"--moved-from {home}" in (nodes.folder / "m0.log").read_text().splitlines()[-1]


def end(machines: list[Machine]) -> None:
    for machine in machines:
        machine.tell("exit 0")
    assert {machine.exit_code() for machine in machines} == {0}


@pytest.mark.parametrize("has_etcd", [False, True])
def test_a_change_that_only_the_disks_keep_is_not_confirmed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, request: pytest.FixtureRequest, has_etcd: bool
) -> None:
    monkeypatch.delenv("RESHUFFLE_ON_DISKS_ONLY", raising=False)
    flags = ["--job", "ours", "--etcd", request.getfixturevalue("etcd").url] if has_etcd else []
    with up_in(tmp_path, "run", "--readers", 4, *flags) as job:
        assert "--on-disks-only" in refusal("corpus", job.run, "add", NEWS)
        dropped = drop(tmp_path, job.run, GONE)
        assert (dropped.returncode, "--on-disks-only" in dropped.stderr) == (1, True)
        assert len(keys_in(job, 0)) == 100
        assert drop(tmp_path, job.run, GONE, "--on-disks-only").returncode == 0
        job.command("corpus", "add", NEWS, "--on-disks-only")
        assert len(keys_in(job, 1)) == 108


def test_etcd_is_no_place_for_an_unnamed_job_whose_corpus_grows(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, site: Site, etcd: Etcd
) -> None:
    monkeypatch.delenv("RESHUFFLE_ON_DISKS_ONLY", raising=False)
    keys_on(site.launch("a", "--readers", 4, "--etcd", etcd.url, "--etcd-job", "ours"), 0)
    output_of("corpus", tmp_path / "a", "add", NEWS)
    (tmp_path / "corpus/class0/new.bin").write_text("new")
    assert "--job or --manifest" in refusal("corpus", tmp_path / "a", "add", f"more={tmp_path}/corpus")


def test_etcd_is_no_place_for_a_job_that_it_knows_only_by_its_settings(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, site: Site, etcd: Etcd
) -> None:
    monkeypatch.delenv("RESHUFFLE_ON_DISKS_ONLY", raising=False)
    keys_on(site.launch("a", "--readers", 4, "--etcd", etcd.url), 0)
    (tmp_path / "corpus/class0/new.bin").write_text("new")
    for source in [NEWS, f"more={tmp_path}/corpus"]:
        assert "--job or --manifest" in refusal("corpus", tmp_path / "a", "add", source)
    assert drop(tmp_path, tmp_path / "a", GONE).returncode == 1


def test_a_made_up_name_hides_no_change_and_a_copy_makes_none(
    tmp_path: Path, pinned: list[object], etcd: Etcd
) -> None:
    flags = [*pinned, "--masters", 2, "--etcd", etcd.url]
    with up_in(tmp_path, "first", *flags) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "copy"], check=True)
    with up_in(tmp_path, "copy", *flags) as job:
        assert drop(tmp_path, job.run, GONE_TOO, "--on-disks-only").returncode == 0
    with up_in(tmp_path, "new", *flags) as job:
        assert keys_in(job, 0) & {GONE, GONE_TOO} == {GONE_TOO}


def test_a_named_copy_changes_its_original_only_once_it_is_told_to(tmp_path, pinned):
    flags = [*pinned, "--job", "trial"]
    with up_in(tmp_path, "first", *flags) as job:
        keys_in(job, 0)
    subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "copy"], check=True)
    with up_in(tmp_path, "copy", *flags) as job:
        assert "is-a-copy" in drop(tmp_path, job.run, GONE).stderr
        with up_in(tmp_path, "first", *flags) as original:
            assert GONE in keys_in(original, 1)
        (job.run / "is-a-copy").unlink()
        assert drop(tmp_path, job.run, GONE).returncode == 0
    with up_in(tmp_path, "new", *flags) as job:
        assert GONE not in keys_in(job, 1)


@pytest.mark.parametrize("case", ["marked", "unmarked", "with its own"])
def test_an_addition_in_the_original_changes_no_epoch_of_a_copy(tmp_path, pinned, case):
    with up_in(tmp_path, "first", *pinned) as job:
        keys_in(job, 0)
    subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "copy"], check=True)
    with up_in(tmp_path, "first", *pinned) as job:
        keys_in(job, 0)
        job.command("corpus", "add", NEWS)
    with up_in(tmp_path, "copy", *pinned) as job:
        released = keys_in(job, 3)
        assert len(released) == 109
        if case == "with its own":
            job.command("corpus", "add", "own=synthetic:samples=5,size=60", "--on-disks-only")
    if case == "unmarked":
        (tmp_path / "copy/is-a-copy").unlink()
    with up_in(tmp_path, "first", *pinned) as job:
        keys_in(job, 1)
        job.command("corpus", "add", "later=synthetic:samples=9,size=50")
        assert drop(tmp_path, job.run, GONE).returncode == 0
    assert "start the copy" in refusal("slice", tmp_path / "copy", "--epoch", 3, "--worker", "w0")
    if case == "unmarked":
        line = ["--corpus", tmp_path / "corpus", *pinned, "--workers", 1, "--dir", tmp_path / "copy"]
        assert "put an empty file `is-a-copy` back" in run_reshuffle("up", *line).stderr
        (tmp_path / "copy/is-a-copy").touch()
    with up_in(tmp_path, "copy", *pinned) as job:
        assert keys_in(job, 3) == released - {GONE}
        assert len(keys_in(job, 4)) == 108 + (5 if case == "with its own" else 9)


def test_a_copy_is_marked_though_its_original_has_been_named_since(tmp_path, pinned):
    with up_in(tmp_path, "first", *pinned) as job:
        keys_in(job, 0)
    subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "copy"], check=True)
    with up_in(tmp_path, "first", *pinned, "--job", "named") as job:
        keys_in(job, 0)
    with up_in(tmp_path, "copy", *pinned, "--job", "named") as job:
        assert "is-a-copy" in drop(tmp_path, job.run, GONE).stderr


def test_a_copy_that_0_3_0_has_started_is_marked_once(tmp_path, pinned, etcd):
    flags = [*pinned, "--etcd", etcd.url]
    with up_in(tmp_path, "first", *flags) as job:
        keys_in(job, 0)
    subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "copy"], check=True)
    for names in ["is-a-copy", "next-epoch"], ["is-a-copy"]:
        with up_in(tmp_path, "copy", *flags) as job:
            assert "is-a-copy" in drop(tmp_path, job.run, GONE).stderr
        for name in names:
            (job.run / name).unlink(missing_ok=True)
    with up_in(tmp_path, "copy", *flags) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0


def test_a_copy_in_the_place_of_a_running_original_is_marked(tmp_path, pinned, etcd):
    flags = [*pinned, "--etcd", etcd.url]
    with up_in(tmp_path, "first", *flags) as job:
        keys_in(job, 0)
    subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "copy"], check=True)
    with up_in(tmp_path, "first", *flags) as original:
        # It would put its socket back at the old path.
        original.kill("w0")
        subprocess.run("mv first hidden; mv copy first", shell=True, check=True, cwd=tmp_path)
        with up_in(tmp_path, "first", *flags) as copy:
            assert "is-a-copy" in drop(tmp_path, copy.run, GONE).stderr


def test_a_renamed_folder_is_no_copy_of_the_next_job_in_its_place(tmp_path, pinned):
    with up_in(tmp_path, "run", *pinned, "--job", "one") as job:
        keys_in(job, 0)
    (tmp_path / "run").rename(tmp_path / "first")
    with up_in(tmp_path, "run", *pinned, "--job", "other") as job:
        keys_in(job, 0)
    with up_in(tmp_path, "first", *pinned, "--job", "one") as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0


def test_slice_finds_the_changes_though_it_is_given_a_copy_of_the_manifest(tmp_path, pinned):
    with up_in(tmp_path, "first", *pinned) as job:
        keys_in(job, 0)
    with up_in(tmp_path, "new", *pinned) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    copy = shutil.copy(pinned[-1], tmp_path / "copy")
    keys = output_of("slice", tmp_path / "first", "--epoch", 1, "--worker", "w0", "--manifest", copy)
    assert (len(keys.split()), GONE in keys) == (100, False)
    with up_in(tmp_path, "new", *pinned[:-1], copy, "--moved-from", pinned[-1]) as job:
        assert drop(tmp_path, job.run, GONE_TOO).returncode == 0
    assert GONE_TOO not in output_of(
        "slice", tmp_path / "first", "--epoch", 1, "--worker", "w0", "--manifest", copy
    )


def test_a_backup_that_is_put_back_confirms_changes(tmp_path, pinned, etcd):
    flags = [*pinned, "--etcd", etcd.url]
    with up_in(tmp_path, "first", *flags) as job:
        keys_in(job, 0)
    subprocess.run("cp -a first backup; rm -r first; mv backup first", shell=True, check=True, cwd=tmp_path)
    with up_in(tmp_path, "first", *flags) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    with up_in(tmp_path, "new", *flags) as job:
        assert GONE not in keys_in(job, 1)


@pytest.mark.parametrize("harm", ["gap", "gap at a URL", "flipped bit"])
def test_harmed_change_files_are_refused_and_the_advice_works(
    tmp_path: Path, pinned: list[object], harm: str
) -> None:
    with serving(tmp_path / "kept") as server:
        if "URL" in harm:
            pinned[-1] = f"{server.url}/job"
        for name, key in [("trial", GONE_TOO), ("ours", GONE)]:
            with up_in(tmp_path, name, "--job", name, *pinned) as job:
                assert drop(tmp_path, job.run, key).returncode == 0
        first, flags = tmp_path / "kept/job.change-1", ["--job", "ours", *pinned]
        first.write_text(first.read_text().replace('"seed":0', '"seed":1'))
        if "gap" in harm:
            first.unlink()
        line = refusal(
            "up", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "new", "--workers", 1, *flags
        )
        assert "job.change-1" in line
        first.write_text("{}\n")
        with up_in(tmp_path, "new", *flags) as job:
            assert keys_in(job, 0) & {GONE, GONE_TOO} == {GONE_TOO}


def test_a_denial_means_missing_only_where_it_does(tmp_path: Path, pinned: list[object], site: Site) -> None:
    with serving(tmp_path / "kept") as server:
        pinned[-1:] = [f"{server.url}/job", "--transport", "peers"]

        def deny(request: BaseHTTPRequestHandler) -> object:
            is_missing = request.command != "PUT" and not (tmp_path / f"kept{request.path}").exists()
            return is_missing and (403, b"")

        server.interfere = deny
        with up_in(tmp_path, "first", *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        server.interfere = lambda request: request.path == "/job.change-1" and (403, b"")
        machines = site.launch("a", *pinned)
        machines[0].await_line("job.change-1")
        server.interfere = deny
        assert GONE not in keys_on(machines, 0)


def test_a_link_leads_to_the_changes_and_keeps_those_beside_itself(
    tmp_path: Path, pinned: list[object]
) -> None:
    link = Path(shutil.copy(tmp_path / "kept/job", tmp_path / "latest"))
    for run, manifest, key in [("one", pinned[-1], GONE), ("other", link, GONE_TOO)]:
        with up_in(tmp_path, run, *pinned[:-1], manifest) as job:
            assert drop(tmp_path, job.run, key).returncode == 0
    link.unlink()
    link.symlink_to("kept/job")
    with up_in(tmp_path, "new", *pinned[:-1], link) as job:
        assert keys_in(job, 0).isdisjoint({GONE, GONE_TOO})


def test_an_added_sources_manifest_is_kept_before_the_ballot(tmp_path: Path, pinned: list[object]) -> None:
    write_corpus(tmp_path / "news", 8)
    with up_in(tmp_path, "first", *pinned) as job:
        job.epoch(0)
        job.kill("s0")
        job.command("corpus", "add", f"news={tmp_path}/news")
        assert drop(tmp_path, job.run, f"news/{GONE}").returncode == 0
    (tmp_path / "news" / GONE).unlink()
    shutil.rmtree(tmp_path / "cache")
    with up_in(tmp_path, "new", *pinned) as job:
        assert len(keys_in(job, 1)) == 108


def test_a_twin_cannot_overrule_an_addition(tmp_path: Path, pinned: list[object]) -> None:
    with up_in(tmp_path, "other", *pinned) as other, up_in(tmp_path, "one", *pinned) as one:
        one.epoch(0), other.epoch(0)
        one.command("corpus", "add", NEWS)
        run_reshuffle("corpus", other.run, "add", "books=synthetic:samples=4,size=50")
    with up_in(tmp_path, "one", *pinned) as one:
        assert sum(key.startswith("news/") for key in keys_in(one, 1)) == 8


@pytest.mark.parametrize("name", [[], ["--job", "ours"]])
def test_a_spare_that_was_tried_alone_takes_no_change_away(
    tmp_path: Path, site: Site, name: list[str]
) -> None:
    flags = ["--readers", 4, *name]
    machines = site.launch("ab", *flags, *own_manifest(tmp_path, "ab"))
    keys_on(machines, 0)
    output_of("corpus", tmp_path / "a", "add", NEWS)
    assert drop(tmp_path, tmp_path / "a", GONE).returncode == 0
    changed = keys_on(machines, 1)
    end(machines)
    keys_on(machines := site.launch("d", *flags), 0)
    end(machines)
    assert keys_on(site.launch("db", *flags), 1) == changed


def test_of_two_confirmed_additions_neither_is_overwritten(tmp_path: Path, site: Site) -> None:
    flags = ["--readers", 4, "--job", "ours"]
    for host, samples in [("a", 8), ("b", 4)]:
        keys_on(machines := site.launch(host, *flags, *own_manifest(tmp_path, host)), 0)
        output_of("corpus", tmp_path / host, "add", f"news=synthetic:samples={samples},size=40")
        end(machines)
    machines = site.launch("ab", *flags)
    machines[0].await_line("has added other samples")
    for machine in machines:
        machine.cut_power()
    site.new_port()
    assert (
        len(keys_on(site.launch("b", *flags, "--replace", "--moved-from", tmp_path / "manifest-of-b/job"), 1))
        == 105
    )


def test_a_blank_master_reads_the_files_of_the_job_that_a_worker_brings(
    tmp_path: Path, pinned: list[object]
) -> None:
    nodes, corpus = Nodes(tmp_path), ["--corpus", tmp_path / "corpus", "--job", "ours", *pinned[2:]]
    master = ["--dir", "m0", "--listen", nodes.address, "--workers", 1, "--transport", "relay", *corpus]
    try:
        nodes.start("master", "m0", *master, "--readers", 4)
        nodes.start("sender", "s0", "--master", nodes.address, *corpus)
        nodes.start("relay", "r0", "--master", nodes.address)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        nodes.epoch(0)
        nodes.stop("m0", wiped=True)
        nodes.stop("w0")
        with up_in(tmp_path, "elsewhere", "--job", "ours", *pinned, "--transport", "relay") as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        nodes.start("master", "m0", *master)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        assert GONE not in keys_in(nodes, 1)
    finally:
        nodes.close()


@pytest.mark.parametrize("are_out_of_date", [False, True])
def test_other_machines_take_no_addition_until_they_know_how_far_the_job_has_come(
    tmp_path: Path, pinned: list[object], are_out_of_date: bool
) -> None:
    if are_out_of_date:
        with up_in(tmp_path, "new", *pinned) as job:
            job.epoch(0)
    with up_in(tmp_path, "first", *pinned) as job:
        job.epoch(0)
        released = list(job.epoch(5)["w0"].keys)
    with up_in(tmp_path, "new", *pinned) as job:
        assert "once training has begun" in refusal("corpus", job.run, "add", NEWS)
        assert list(job.epoch(5)["w0"].keys) == released
    with up_in(tmp_path, "new", *pinned) as job:
        job.epoch(5)
        job.command("corpus", "add", NEWS)
        assert len(keys_in(job, 6)) == 109


@pytest.mark.parametrize("name", [[], ["--job", "ours"]])
def test_up_finds_the_changes_under_another_transport(
    tmp_path: Path, pinned: list[object], name: list[str]
) -> None:
    with up_in(tmp_path, "first", *name, *pinned, "--transport", "relay") as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    with up_in(tmp_path, "new", *name, *pinned, "--transport", "peers") as job:
        assert GONE not in keys_in(job, 0)


def test_a_drop_is_not_confirmed_if_this_machine_has_the_manifest_without_it(tmp_path, pinned):
    """`/proc/self/cwd` leads each process to another folder, as a path does where a share is not mounted."""
    shutil.copytree(tmp_path / "kept", tmp_path / "elsewhere/kept")
    with by_hand(tmp_path, "/proc/self/cwd/kept/job") as nodes:
        (tmp_path / "keys").write_text(GONE)
        line = ["reshuffle", "corpus", nodes.address, "drop", "--keys", tmp_path / "keys"]
        assert subprocess.run(line, cwd=tmp_path / "elsewhere", check=False).returncode == 1
        assert subprocess.run(line, cwd=tmp_path, check=False).returncode == 0


@pytest.mark.parametrize("name", ["job", "copy"])
def test_a_master_with_no_corpus_confirms_a_drop_only_beside_the_jobs_manifest(
    tmp_path, pinned, monkeypatch, name
):
    shutil.copy(pinned[-1], tmp_path / "kept/copy")
    with serving(tmp_path / "kept") as server, by_hand(tmp_path, f"{server.url}/job") as nodes:
        nodes.stop("m0", wiped=True)
        with monkeypatch.context() as new_machine:
            new_machine.setenv("XDG_CACHE_HOME", str(tmp_path / "new"))
            nodes.start("master", "m0", *master_flags(nodes), "--manifest", f"{server.url}/{name}")
        if name == "copy":
            await_refused_move(nodes, f"{server.url}/job")
        else:
            keys_in(nodes, 1)
        done = drop(tmp_path, nodes.address, GONE, "--manifest", f"{server.url}/job")
        written = [it.name for it in (tmp_path / "kept").glob("*.change-*")]
        assert (done.returncode, written) == ((0, ["job.change-1"]) if name == "job" else (2, [])), (
            done.stderr
        )
        assert (f"no master of {nodes.address} answers" in done.stderr) == (name == "copy")


def test_a_founding_master_that_lacks_the_manifests_share_misses_no_drop(tmp_path, pinned):
    with up_in(tmp_path, "first", "--job", "ours", *pinned, "--transport", "peers") as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    share = tmp_path / "share"
    output_of("index", tmp_path / "corpus", "--manifest", share / "job")  # left in the mount point
    with founded_by_hand(tmp_path, share / "job", pinned[-1]) as nodes:
        with pytest.raises(TimeoutError), reshuffle.connect(tmp_path / "w0/worker.sock") as worker:
            worker.epoch(0, timeout=2)
        wait_until(lambda: "the master lacks changes" in nodes.command("status").stdout, "status says why")
        nodes.stop("m0")
        shutil.rmtree(share)
        share.symlink_to("kept")
        corpus = ["--corpus", tmp_path / "corpus", "--manifest", share / "job"]
        nodes.start("master", "m0", *master_flags(nodes), *corpus)
        keys = keys_in(nodes, 0)
        assert (len(keys), GONE in keys) == (100, False)


@pytest.mark.parametrize("is_served", [False, True])
def test_new_machines_that_all_lack_the_manifests_share_miss_no_drop(tmp_path, pinned, is_served):
    with up_in(tmp_path, "first", "--job", "ours", *pinned, "--transport", "peers") as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    (bare := tmp_path / "unmounted").mkdir()
    with serving(bare) as server, closing(Nodes(tmp_path)) as nodes:
        corpus = ["--corpus", tmp_path / "corpus", "--manifest"]
        missing = f"{server.url}/job" if is_served else bare / "job"
        nodes.start("sender", "s0", "--master", nodes.address, *corpus, missing)
        nodes.start("master", "m0", *master_flags(nodes), *corpus, missing)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        await_no_manifest(nodes)
        nodes.start("master", "m0", *master_flags(nodes), *corpus, pinned[-1])
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        keys = keys_in(nodes, 1)
        assert (len(keys), GONE in keys, [*bare.iterdir()]) == (100, False, [])


def test_new_machines_miss_no_drop_under_a_launch_with_a_mistyped_url(tmp_path, pinned):
    with serving(tmp_path / "kept") as server:
        flags = ["--job", "ours", *pinned[:-1]]
        with up_in(tmp_path, "first", *flags, f"{server.url}/job") as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        line = ["--corpus", tmp_path / "corpus", "--dir", tmp_path / "new", *flags, f"{server.url}/mistyped"]
        for launch in (["up", "--workers", 1, *line], ["run", *line, "--", "true"]):
            assert "mistyped does not exist; check the URL" in refusal(*launch)
    assert not [*tmp_path.glob("kept/mistyped*")]


def test_a_sender_that_restarts_after_a_twins_drop_serves_on(tmp_path, pinned):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        with up_in(tmp_path, "twin", "--job", "ours", *pinned, "--transport", "peers") as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        nodes.stop("s0")
        nodes.start("sender", "s0", "--master", nodes.address, "--corpus", tmp_path / "corpus", *pinned[2:])
        wait_until(lambda: nodes.status()["spec"]["grid"].get("removals"), "the master has looked")
        output_of("corpus", nodes.address, "add", NEWS)
        assert len(keys_in(nodes, 1)) == 108


@pytest.mark.parametrize("is_served", [False, True])
def test_a_master_keeps_changes_at_another_place_only_if_the_manifest_has_moved(tmp_path, pinned, is_served):
    def restart(name, *more):
        nodes.stop("m0", wiped=True)
        nodes.stop("w0")
        corpus = ["--corpus", tmp_path / "corpus", "--manifest", f"{root}/{name}"]
        nodes.start("master", "m0", *master_flags(nodes), *corpus, *more)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")

    shutil.copy(pinned[-1], tmp_path / "kept/mistyped")
    with serving(tmp_path / "kept") as server:
        root = server.url if is_served else tmp_path / "kept"
        with by_hand(tmp_path, f"{root}/job") as nodes:
            for _ in range(2):
                restart("mistyped")
                await_refused_move(nodes, f"{root}/job")
                assert not [*tmp_path.glob("kept/mistyped.*")]
            restart("job")
            keys_in(nodes, 1)
            assert drop(tmp_path, nodes.address, GONE).returncode == 0
            wait_until(lambda: noted_epochs(tmp_path) == ["2\n"], "the note")
            for file in [*tmp_path.glob("kept/job*")]:
                shutil.copy(file, file.with_name(file.name.replace("job", "moved")))
            restart("moved", "--moved-from", f"{root}/job")
            keys_in(nodes, 2)
            assert drop(tmp_path, nodes.address, GONE_TOO).returncode == 0
            assert (tmp_path / "kept/moved.change-2").exists()
            restart("mistyped")
            await_refused_move(nodes, f"{root}/moved")


def test_a_master_with_no_manifest_notes_epochs_where_the_record_says(tmp_path, pinned):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        nodes.stop("m0", wiped=True)
        nodes.start("master", "m0", *master_flags(nodes))
        keys_in(nodes, 5)
        wait_until(lambda: noted_epochs(tmp_path) == ["6\n"], "the note")


def test_a_replacement_master_that_lacks_the_share_confirms_no_change_on_its_own_machine(tmp_path, pinned):
    corpus = ["--corpus", tmp_path / "corpus", *pinned[2:]]
    with by_hand(tmp_path, pinned[-1]) as nodes:
        assert drop(tmp_path, nodes.address, GONE_TOO).returncode == 0
        nodes.stop("m0", wiped=True)
        nodes.stop("s0")
        (tmp_path / "kept").rename(tmp_path / "unmounted")
        output_of("index", tmp_path / "corpus", *pinned[2:])  # as a node of 0.4.0 would have
        nodes.start("sender", "s0", "--master", nodes.address, *corpus)
        nodes.start("master", "m0", *master_flags(nodes), *corpus)
        keys_in(nodes, 1)
        assert drop(tmp_path, nodes.address, GONE).returncode == 1
        advice = refusal("corpus", nodes.address, "add", NEWS)
        Path(advice.split()[-1]).write_text("0")
        assert drop(tmp_path, nodes.address, GONE).returncode == 0


def test_a_change_that_this_machine_sees_late_is_confirmed(tmp_path, pinned):
    late = Path(shutil.copytree(tmp_path / "kept", tmp_path / "elsewhere/kept"))
    with by_hand(tmp_path, "/proc/self/cwd/kept/job") as nodes:
        (tmp_path / "keys").write_text(GONE)
        line = ["reshuffle", "corpus", nodes.address, "drop", "--keys", tmp_path / "keys"]
        with subprocess.Popen(line, cwd=late.parent) as command:
            wait_until((tmp_path / "kept/job.made-1").exists, "the master has written it")
            time.sleep(1)
            for file in tmp_path / "kept/job.change-1", *tmp_path.glob("kept/job.reached-" + 16 * "?"):
                (late / file.name).hardlink_to(file)
        assert command.returncode == 0


def test_a_job_that_was_started_over_with_no_note_resumes_on_new_machines(tmp_path, pinned):
    """0.3.0 wrote no change file for a job that took a name over."""
    flags = ["--job", "ours", *pinned]
    with up_in(tmp_path, "second", *flags, "--seed", 1) as job:
        keys_in(job, 0)
    with up_in(tmp_path, "abandoned", *flags) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    with up_in(tmp_path, "second", *flags, "--seed", 1) as job:
        keys = list(job.epoch(1)["w0"].keys)
    with up_in(tmp_path, "new", *flags, "--seed", 1) as job:
        assert list(job.epoch(1)["w0"].keys) == keys
    with up_in(tmp_path, "other", *flags) as job:
        assert GONE not in keys_in(job, 0)


def noted_epochs(tmp_path):
    return [it.read_text() for it in tmp_path.glob("kept/job.reached-" + 16 * "?")]


@pytest.mark.parametrize("has_a_corpus", [False, True])
@pytest.mark.parametrize("wiped", [False, True])
def test_a_master_with_a_mistyped_manifest_exits(tmp_path, pinned, wiped, has_a_corpus):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        nodes.stop("m0", wiped=wiped)
        corpus = ["--corpus", tmp_path / "corpus"] * has_a_corpus
        nodes.start("master", "m0", *master_flags(nodes), *corpus, "--manifest", tmp_path / "kept/mistyped")
        await_no_manifest(nodes)
        assert not [*tmp_path.glob("kept/mistyped*")]


def master_flags(nodes):
    return [*nodes.master_flags(1), "--job", "ours", "--readers", 4]


@contextmanager
def by_hand(tmp_path, manifest):
    with founded_by_hand(tmp_path, manifest, manifest) as nodes:
        keys_in(nodes, 0)
        yield nodes


@contextmanager
def founded_by_hand(tmp_path, manifest, of_the_sender):
    with closing(Nodes(tmp_path)) as nodes:
        corpus = ["--corpus", tmp_path / "corpus", "--manifest"]
        nodes.start("master", "m0", *master_flags(nodes), *corpus, manifest)
        nodes.start("sender", "s0", "--master", nodes.address, *corpus, of_the_sender)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        yield nodes


def test_a_master_by_hand_finds_the_changes_under_another_transport(
    tmp_path: Path, pinned: list[object]
) -> None:
    with up_in(tmp_path, "first", "--job", "ours", *pinned, "--transport", "relay") as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    nodes, corpus = Nodes(tmp_path), ["--corpus", tmp_path / "corpus", "--job", "ours", *pinned[2:]]
    master = ["--dir", "m0", "--listen", nodes.address, "--workers", 1, "--transport", "peers", *corpus]
    try:
        nodes.start("master", "m0", *master, "--readers", 4)
        nodes.start("sender", "s0", "--master", nodes.address, *corpus)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        assert GONE not in keys_in(nodes, 0)
    finally:
        nodes.close()
    line = refusal("up", *corpus, "--dir", tmp_path / "new", "--workers", 1, "--readers", 2)
    assert "under other settings" in line


@pytest.mark.parametrize("is_a_url", [False, True])
def test_the_last_change_file_is_missed_and_a_running_job_puts_it_back(
    tmp_path: Path, pinned: list[object], is_a_url: bool
) -> None:
    with serving(tmp_path / "kept") as server:
        if is_a_url:
            pinned[-1] = f"{server.url}/job"
        with up_in(tmp_path, "first", *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
            (tmp_path / "kept/job.change-1").unlink()
            assert drop(tmp_path, job.run, GONE_TOO).returncode == 0
        last = max(tmp_path.glob("kept/job.change-?"))
        last.rename(tmp_path / "away")
        flags = [
            "--corpus",
            tmp_path / "corpus",
            "--dir",
            tmp_path / "machine",
            "--port",
            launch_port(),
            *pinned,
        ]
        assert f"{last.name} is missing" in refusal("run", *flags, "--", "true")
        (tmp_path / "away").rename(last)
        with up_in(tmp_path, "new", *pinned) as job:
            assert keys_in(job, 0).isdisjoint({GONE, GONE_TOO})


def test_a_manifest_that_index_has_set_aside_keeps_its_changes(tmp_path, pinned):
    write_corpus(tmp_path / "news", 8)
    (tmp_path / "more").mkdir()
    (tmp_path / "more/late").write_text("late")
    with up_in(tmp_path, "first", *pinned) as job:
        keys_in(job, 0)
        assert drop(tmp_path, job.run, GONE).returncode == 0
        job.command("corpus", "add", f"news={tmp_path}/news", "--as-new", "*", "--exclude", GONE)
    (tmp_path / "corpus/class0/new.bin").write_text("new")
    output_of("index", tmp_path / "corpus", "--manifest", pinned[-1])
    (aside,) = tmp_path.glob("kept/job." + 16 * "[0-9a-f]")
    with up_in(tmp_path, "second", *pinned[:-1], aside) as job:
        keys = keys_in(job, 1)
        assert (len(keys), GONE in keys) == (107, False)
        assert drop(tmp_path, job.run, GONE_TOO).returncode == 0
        job.command("corpus", "add", f"more={tmp_path}/more")
    assert f"give --manifest {pinned[-1]}" in refusal("index", tmp_path / "corpus", "--manifest", aside)
    # 0.5.0 did index there, and so set it aside twice.
    shutil.copy(aside, f"{aside}{aside.suffix}")
    shutil.copy(pinned[-1], aside)
    with up_in(tmp_path, "third", *pinned[:-1], f"{aside}{aside.suffix}") as job:
        assert keys_in(job, 2) == keys - {GONE_TOO} | {"more/late"}
    with up_in(tmp_path, "other", "--job", "other", *pinned) as job:
        assert len(keys_in(job, 0)) == 102


def test_the_advice_for_a_replaced_manifest_leads_to_its_changes(tmp_path, pinned, site):
    pinned = ["--scheme", "uncoded", *pinned]
    with up_in(tmp_path, "old", *pinned) as job:
        keys_in(job, 0)
    keys_on(machines := site.launch("a", *pinned), 0)
    end(machines)
    with up_in(tmp_path, "other", *pinned) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    (tmp_path / "corpus/class0/new.bin").write_text("new")
    output_of("index", tmp_path / "corpus", "--manifest", pinned[-1])
    line = ["--corpus", tmp_path / "corpus", *pinned]
    assert "with a suffix" in refusal("up", *line, "--workers", 1, "--dir", tmp_path / "old")
    assert "with a suffix" in run_reshuffle("run", *line, "--dir", tmp_path / "a", "--", "true").stderr
    (aside,) = tmp_path.glob("kept/job." + 16 * "[0-9a-f]")
    with up_in(tmp_path, "old", *pinned[:-1], aside) as job:
        assert GONE not in keys_in(job, 1)
    assert GONE not in keys_on(site.launch("a", *pinned[:-1], aside), 1)


@pytest.mark.parametrize("name", [[], ["--job", "named"]], ids=["another copy", "a first name"])
def test_the_highest_epoch_follows_a_link_and_a_name(tmp_path, pinned, name):
    link = tmp_path / "latest"
    link.symlink_to("kept/job")
    for run, epoch in ("old", 0), ("other", 9):
        with up_in(tmp_path, run, *pinned[:-1], link) as job:
            released = keys_in(job, epoch)
            noted = [f"{epoch + 1}\n"]
            wait_until(
                lambda noted=noted: (
                    [it.read_text() for it in tmp_path.glob("kept/job.reached-" + 16 * "?")] == noted
                ),
                "the note",
            )
    if not name:
        link.unlink()
        link.symlink_to(shutil.copy(tmp_path / "kept/job", tmp_path / "copy"))
    with up_in(tmp_path, "old", *pinned[:-1], link, *name) as job:
        keys_in(job, 1)
        wait_until(
            lambda: len([*tmp_path.glob("kept/job.reached-" + 16 * "?")]) == 1 + bool(name), "the note"
        )
        job.command("corpus", "add", NEWS)
        assert keys_in(job, 9) == released
    if name:
        with up_in(tmp_path, "new", *pinned[:-1], link, "--job", "new") as job:
            keys_in(job, 0)
            job.command("corpus", "add", NEWS)
            assert len(keys_in(job, 1)) == 109


def test_an_addition_that_only_a_returning_disk_has_changes_no_released_epoch(tmp_path, site):
    def launch(names, epoch):
        machines = site.launch(names, "--job", "ours", "--readers", 4, "--scheme", "uncoded")
        return machines, keys_on(machines, epoch)

    end(launch("ab", 0)[0])
    machines, _ = launch("a", 1)
    assert "with --manifest" in refusal("corpus", tmp_path / "a", "add", NEWS, "--on-disks-only")
    end(machines)
    machines, released = launch("b", 5)
    end(machines)
    machines, again = launch("ab", 5)
    assert again == released == keys_on(machines, 6)


def test_a_link_keeps_its_changes_when_it_is_pointed_at_a_copy(tmp_path: Path, pinned: list[object]) -> None:
    link = tmp_path / "latest"
    link.symlink_to("kept/job")
    with up_in(tmp_path, "first", *pinned[:-1], link) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    link.unlink()
    link.symlink_to(shutil.copy(tmp_path / "kept/job", tmp_path / "copy"))
    with up_in(tmp_path, "new", *pinned[:-1], link) as job:
        assert GONE not in keys_in(job, 0)


def test_keys_that_may_read_only_the_manifest_miss_no_change(
    tmp_path: Path, pinned: list[object], site: Site
) -> None:
    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job"
        with up_in(tmp_path, "first", *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        server.interfere = lambda request: request.path != "/job" and (403, b"")
        [machine] = site.launch("a", *pinned, "--launch-timeout", "3s", command=["true"])
        machine.await_line("job.change-1")
        assert machine.exit_code() != 0


@pytest.mark.parametrize("witness", ["by hand", "by index", "by the job", "a change"])
def test_keys_that_may_not_list_need_a_witness_beside_the_manifest(tmp_path, pinned, site, witness):
    def as_s3_does(request):
        if request.command == "PUT":
            return witness != "by the job" and (403, b"")
        return not (tmp_path / f"kept{request.path}").exists() and (403, b"")

    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job"
        if witness == "by index":
            output_of("index", tmp_path / "corpus", *pinned[2:])
        if witness == "a change":
            with up_in(tmp_path, "first", *pinned) as job:
                assert drop(tmp_path, job.run, GONE).returncode == 0
        server.interfere = as_s3_does
        machines = site.launch("a", *pinned)
        if witness == "by hand":
            machines[0].await_line(f"create an empty object at {server.url}/job.made-0")
            (tmp_path / "kept/job.made-0").touch()
        assert len(keys_on(machines, 0)) == (100 if witness == "a change" else 101)


def test_keys_that_may_read_only_their_own_objects_do_not_replace_the_witness(tmp_path, pinned, site):
    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job"
        output_of("index", tmp_path / "corpus", *pinned[2:])
        with up_in(tmp_path, "first", *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        (witness := tmp_path / "kept/job.made-0").write_text("theirs")

        def deny(request):
            is_own = request.path == "/job.made-0" and witness.read_text() != "theirs"
            return request.command != "PUT" and request.path != "/job" and not is_own and (403, b"")

        server.interfere = deny
        [machine] = site.launch("a", *pinned, "--launch-timeout", "3s", command=["true"])
        assert (machine.exit_code() != 0, witness.read_text()) == (True, "theirs")


def test_a_manifest_with_the_mark_of_0_4_0_is_the_same_jobs(tmp_path, pinned):
    """0.4.0 put 16 bytes before the summary of a manifest at a URL. The last 8 give the summary's length."""
    with up_in(tmp_path, "first", *pinned) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
        keys, spec = list(job.epoch(0)["w0"].keys), job.status()["spec"]
    plain = pinned[-1].read_bytes()
    summary = len(plain) - 8 - int.from_bytes(plain[-8:], "little")
    pinned[-1].write_bytes(plain[:summary] + bytes(range(16)) + plain[summary:])
    with (
        serving(tmp_path / "kept") as server,
        up_in(tmp_path, "new", *pinned[:-1], f"{server.url}/job") as job,
    ):
        assert (list(job.epoch(0)["w0"].keys), job.status()["spec"]["corpus"]) == (keys, spec["corpus"])


@pytest.mark.parametrize("is_served", [False, True])
def test_an_addition_after_a_rollback_on_new_machines_changes_no_epoch_that_was_released(
    tmp_path: Path, pinned: list[object], is_served: bool
) -> None:
    def is_noted(epoch: int) -> bool:
        return [it.read_text() for it in tmp_path.glob("kept/job.reached-" + "?" * 16)] == [f"{epoch + 1}\n"]

    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job" if is_served else pinned[-1]
        with up_in(tmp_path, "first", *pinned) as job:
            job.epoch(0)
            wait_until(lambda: is_noted(0), "the first epoch is noted")
            released = keys_in(job, 5)
            wait_until(lambda: is_noted(5), "a later one is noted")
        with up_in(tmp_path, "new", *pinned) as job:
            job.epoch(1)
            assert "gone back" in run_reshuffle("corpus", job.run, "add", NEWS).stderr
            assert keys_in(job, 5) == released
            assert len(keys_in(job, 6)) == len(released) + 8
        with up_in(tmp_path, "other", *pinned, "--job", "other", "--seed", 7) as job:
            job.epoch(0)
            job.command("corpus", "add", NEWS)
            assert len(keys_in(job, 1)) == len(released) + 8


def test_a_job_that_is_stopped_as_an_epoch_begins_has_noted_it_in_a_slow_store(
    tmp_path: Path, pinned: list[object]
) -> None:
    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job"
        server.interfere = lambda it: it.command == "PUT" and "reached" in it.path and time.sleep(1)
        with up_in(tmp_path, "first", *pinned) as job:
            for epoch in 0, 5:
                released = keys_in(job, epoch)
                assert noted_epochs(tmp_path) == [f"{epoch + 1}\n"]
        with up_in(tmp_path, "new", *pinned) as job:
            job.epoch(1)
            job.command("corpus", "add", NEWS)
            assert keys_in(job, 5) == released


def test_an_addition_changes_no_epoch_that_other_machines_could_not_note(
    tmp_path: Path, pinned: list[object]
) -> None:
    with serving(tmp_path / "kept") as server:
        pinned[-1] = f"{server.url}/job"
        server.interfere = lambda request: (
            request.command == "PUT" and "reached" in request.path and (403, b"")
        )
        with up_in(tmp_path, "first", *pinned) as job:
            released = keys_in(job, 5)
        with up_in(tmp_path, "new", *pinned) as job:
            job.epoch(1)
            assert "--highest-epoch" in refusal("corpus", job.run, "add", NEWS)
            job.command("corpus", "add", NEWS, "--highest-epoch", 5)
            assert keys_in(job, 5) == released
            assert len(keys_in(job, 6)) == len(released) + 8


def test_a_manifest_that_narrow_keys_have_written_shows_which_keys_would_miss_its_changes(
    tmp_path: Path, pinned: list[object], site: Site
) -> None:
    def deny_the_missing(request: BaseHTTPRequestHandler) -> object:
        return request.command != "PUT" and not (tmp_path / f"kept{request.path}").exists() and (403, b"")

    with serving(tmp_path / "kept") as server:
        pinned[-1], server.interfere = f"{server.url}/own", deny_the_missing
        output_of("index", tmp_path / "corpus", *pinned[2:])
        with up_in(tmp_path, "first", *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        server.interfere = lambda request: request.path != "/own" and (403, b"")
        [machine] = site.launch("a", *pinned, "--launch-timeout", "3s", command=["true"])
        machine.await_line("own.change-1")
        assert machine.exit_code() != 0
        shutil.copy(tmp_path / "kept/own", tmp_path / "kept/copy")
        pinned[-1], server.interfere = f"{server.url}/copy", deny_the_missing
        with up_in(tmp_path, "other", *pinned) as job:
            assert GONE in keys_in(job, 0)


def test_a_machine_that_was_tried_alone_does_not_lower_the_highest_epoch(tmp_path, site, etcd):
    flags = ["--job", "ours", "--readers", 4]
    released = keys_on(machines := site.launch("ab", *flags, "--etcd", etcd.url), 5)
    end(machines)
    keys_on(machines := site.launch("c", *flags), 0)
    end(machines)
    keys_on(machines := site.launch("ac", *flags, "--etcd", etcd.url), 2)
    output_of("corpus", tmp_path / "a", "add", NEWS)
    assert keys_on(machines, 5) == released
