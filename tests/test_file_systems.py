"""Workers on real file systems that are unlike the usual one, or whose device fails."""

import contextlib
import mmap
import os
import shutil
import subprocess
from pathlib import Path

import pytest

import reshuffle
from cluster import GaveUp, assert_whole, output_of, set_flag, wait_until, write_corpus
from faults.device import Device, mounted
from launches import finish, train
from open_bugs import bug_shows

pytestmark = pytest.mark.root


@pytest.fixture
def cleanup():
    """Name it before `up`, so that nodes have ended when it runs."""
    with contextlib.ExitStack() as stack:
        yield stack


def move_to(folder, cluster, worker):
    """Restarts the worker with an empty --dir in `folder`, and returns that."""
    cluster.kill(worker)
    node = cluster.nodes[worker]
    node["argv"][node["argv"].index("--dir") + 1] = folder / worker
    node["socket"] = folder / worker / "worker.sock"
    cluster.restart(worker)
    wait_until(Path(node["socket"]).exists, "the worker has its folder")
    return folder / worker


def new_disk(cleanup, tmp_path, megabytes, *mkfs, options="defaults"):
    (tmp_path / "image").touch()
    os.truncate(tmp_path / "image", megabytes << 20)
    cleanup.enter_context(mounted(tmp_path / "image", tmp_path / "disk", *mkfs, options=options))
    return tmp_path / "disk"


def test_a_worker_keeps_to_its_budget_where_writes_are_copied(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 200, "mkfs.btrfs", "-q")
    corpus = write_corpus(tmp_path / "large", 400, 100_000)
    cluster, room = up(4, corpus=tmp_path / "large"), shutil.disk_usage(disk).free
    move_to(disk, cluster, "w0")
    budget = sum(map(len, corpus.values())) * 3 / 4
    for epoch in range(8):
        cluster.epoch(epoch)
        assert room - shutil.disk_usage(disk).free < 1.1 * budget


def test_a_worker_takes_its_room_where_none_can_be_set_aside(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 32, "mkfs.ext4", "-q", "-O", "^extent,^64bit")
    write_corpus(tmp_path / "large", 100, 100_000)
    cluster = up(4, corpus=tmp_path / "large")
    cluster.kill("s0")  # so no sample takes any
    data = move_to(disk, cluster, "w0") / "reshuffle.data"
    with pytest.raises(reshuffle.Timeout):
        cluster.connect("w0").epoch(0, 0)
    wait_until(
        lambda: cluster.worker_status("w0").get("slice_samples") and data.stat().st_size, "the file has grown"
    )
    stat = data.stat()
    assert stat.st_size <= stat.st_blocks * 512


def test_lanes_that_write_directly_share_no_large_block(cleanup, up, tmp_path):
    """A cached write to a block that another lane is writing directly can put stale bytes over that one's."""
    try:
        disk = new_disk(cleanup, tmp_path, 400, "mkfs.xfs", "-q", "-b", "size=65536")
    except subprocess.CalledProcessError:
        pytest.skip("this kernel mounts no XFS whose blocks are larger than its pages")
    corpus = write_corpus(tmp_path / "long", 300, 250_000)
    cluster = up(3, "--transport", "peers", "--spare", 1, "--direct-writes-from", 1, corpus=tmp_path / "long")
    for worker in cluster.named("worker"):
        move_to(disk, cluster, worker)
    for epoch in range(10):
        assert_whole(cluster.epoch(epoch), corpus)
    assert sum(it["payload_bytes"] + it["repair_bytes"] for it in cluster.status()["epochs"][2:]) == 0


def test_the_read_back_asks_the_device_where_direct_reads_go_through_the_cache(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 64, "mkfs.ext4", "-q", "-b", "4096", options="data=journal")
    corpus = write_corpus(tmp_path / "long", 10, 100_000)
    cluster = up(1, corpus=tmp_path / "long")
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    for flag in "--freeze", "--unfreeze":  # so that the journal is written to its final places
        subprocess.run(["fsfreeze", flag, disk], check=True)
    with (tmp_path / "image").open("r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        while (place := image.find(next(iter(corpus.values()))[20_000:20_016])) >= 0:
            image[place : place + 16] = bytes(16)
    cluster.epoch(1)
    cluster.epoch(2)
    assert cluster.worker_status("w0")["damaged_samples"] == 1


@pytest.mark.parametrize(("file", "offset"), [("data", 500_000), ("index", 8192), ("header", 0)])
def test_a_bad_sector_is_outlived(cleanup, up, tmp_path, file, offset):
    assert_outlives_a_bad_sector(cleanup.enter_context(Device(tmp_path / "disk")), up, tmp_path, file, offset)


@pytest.mark.parametrize(("file", "offset"), [("data", 500_000), ("index", 8192)])
def test_a_bad_sector_in_a_large_block_is_outlived(cleanup, up, tmp_path, file, offset):
    mkfs = ["mkfs.xfs", "-qK", "-b", "size=65536"]
    try:
        device = cleanup.enter_context(Device(tmp_path / "disk", 320 << 20, mkfs))
    except subprocess.CalledProcessError:
        pytest.skip("this kernel mounts no XFS whose blocks are larger than its pages")
    assert_outlives_a_bad_sector(device, up, tmp_path, file, offset)


def assert_outlives_a_bad_sector(device, up, tmp_path, file, offset):
    corpus = write_corpus(tmp_path / "small", 2400)
    cluster = up(3, corpus=tmp_path / "small")
    folder = move_to(tmp_path / "disk", cluster, "w0")
    cluster.epoch(0)
    cluster.epoch(1)
    if file == "header":
        cluster.kill("w0")
    device.spoil(folder / f"reshuffle.{file}", offset)
    if file == "header":
        cluster.restart("w0")
    for epoch in range(2, 12):
        parts = cluster.epoch(epoch)
    assert_whole(parts, corpus)
    wait_until(lambda: not cluster.worker_status("w0")["problem"], "nothing is wrong any more")


def test_no_epoch_is_released_while_a_lease_cannot_be_revoked(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 32, "mkfs.ext4", "-q")
    cluster = up(2)
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    subprocess.run(["mount", "-o", "remount,abort", disk], capture_output=True, check=False)

    def is_told():
        with pytest.raises(reshuffle.Timeout) as timeout:
            cluster.connect("w0").epoch(1, 0.3)
        return "cannot write its lease file" in str(timeout.value)

    wait_until(is_told, "the timeout explains")
    assert cluster.worker_status("w0")["asking"] is None


def take_every_free_block(disk):
    with open(disk / "filler", "ab") as file:
        for step in [1 << 24, 1 << 18, 4096] * 2:
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            os.fsync(file.fileno())


def test_a_worker_keeps_its_room_after_a_snapshot(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 200, "mkfs.btrfs", "-q")
    write_corpus(tmp_path / "large", 400, 100_000)
    cluster = up(4, "--spare", 0, corpus=tmp_path / "large")
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    subprocess.run(["btrfs", "-q", "subvolume", "snapshot", disk, disk / "snapshot"], check=True)
    room = shutil.disk_usage(disk).free
    for epoch in 1, 2:
        cluster.epoch(epoch)
    with bug_shows():
        assert room - shutil.disk_usage(disk).free < 3_000_000


@pytest.mark.parametrize("spare", [0, 2])
def test_a_worker_restarts_where_a_full_disk_refuses_even_its_socket(cleanup, up, tmp_path, spare):
    disk = new_disk(cleanup, tmp_path, 320, "mkfs.xfs", "-q")
    corpus = {str(number): number.to_bytes(4, "little") * 5000 for number in range(300)}
    (tmp_path / "even").mkdir()
    for key, sample in corpus.items():
        (tmp_path / "even" / key).write_bytes(sample)
    cluster = up(3, "--spare", spare, corpus=tmp_path / "even")
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    cluster.epoch(1)
    cluster.kill("w0")
    take_every_free_block(disk)
    cluster.restart("w0")
    for epoch in 2, 3:
        assert_whole(cluster.epoch(epoch), corpus)


def write_even_corpus(folder, count, sample_bytes):
    corpus = {str(number): number.to_bytes(sample_bytes, "little") for number in range(count)}
    folder.mkdir()
    for key, sample in corpus.items():
        (folder / key).write_bytes(sample)
    return corpus


def fill_btrfs(disk):
    for _ in range(2):  # a commit may bring room
        take_every_free_block(disk)
        subprocess.run(["sync", "--file-system", disk], check=True)


def test_a_worker_with_nothing_to_give_back_saves_its_record_on_a_full_btrfs(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 200, "mkfs.btrfs", "-q")
    corpus = write_even_corpus(tmp_path / "even", 300, 20_000)
    cluster = up(3, "--spare", 0, corpus=tmp_path / "even")
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    cluster.epoch(1)
    fill_btrfs(disk)
    for epoch in 2, 3, 4:
        assert_whole(cluster.epoch(epoch), corpus)


def test_a_master_saves_its_record_on_a_full_btrfs(cleanup, up, tmp_path, corpus):
    disk = new_disk(cleanup, tmp_path, 200, "mkfs.btrfs", "-q")
    cluster = up(3)
    cluster.epoch(0)
    cluster.kill("m0")
    set_flag(cluster, "m0", "--dir", disk / "master")
    cluster.restart("m0")
    cluster.epoch(1)
    fill_btrfs(disk)
    for epoch in 2, 3, 4:
        assert_whole(cluster.epoch(epoch), corpus)


def test_a_launch_begins_again_on_a_full_btrfs(cleanup, site, tmp_path):
    disk = new_disk(cleanup, tmp_path, 200, "mkfs.btrfs", "-q")
    corpus = write_even_corpus(tmp_path / "corpus", 300, 20_000)
    train(first := site.launch([disk.name, "b"]), 0, corpus)
    finish(first)
    fill_btrfs(disk)
    fill_btrfs(disk)  # the ended launch may free room late
    train(site.launch([disk.name, "b"]), 1, corpus)


def test_ranks_on_a_full_disk_hear_of_a_lost_machine(cleanup, site, tmp_path, corpus):
    disk = new_disk(cleanup, tmp_path, 64, "mkfs.ext4", "-q")
    places = enumerate([disk.name, "b", "c"])
    machines = [site.start(host, "--machines", "2:3", "--machine-rank", rank) for rank, host in places]
    train(machines, 0, corpus)
    wait_until(lambda: len(list(disk.glob("*/*.losses"))) == 2, "`run` has set room aside")
    take_every_free_block(disk)
    machines[2].cut_power()
    [told] = disk.glob("*/*.sock.losses")
    wait_until(lambda: '"w2"' in told.read_text(), "the ranks are told")


@pytest.mark.slow
def test_ranks_on_a_disk_that_takes_no_write_hear_of_a_lost_machine(cleanup, site, tmp_path, corpus):
    disk = new_disk(cleanup, tmp_path, 64, "mkfs.ext4", "-q")
    places = enumerate([disk.name, "b", "c"])
    machines = [site.start(host, "--machines", "2:3", "--machine-rank", rank) for rank, host in places]
    train(machines, 0, corpus)
    wait_until(lambda: len(list(disk.glob("*/*.losses"))) == 2, "`run` has set room aside")
    [told], [told_elsewhere] = (it.glob("*/*.sock.losses") for it in (disk, tmp_path / "b"))
    subprocess.run(["chattr", "+i", told.parent, *disk.glob("*/*.losses")], check=True)
    machines[2].cut_power()
    wait_until(lambda: '"w2"' in told_elsewhere.read_text(), "the other machine's ranks are told")
    with bug_shows(GaveUp):
        wait_until(lambda: '"w2"' in told.read_text(), "the ranks are told")


def assert_is_released(cluster, epochs):
    for epoch in epochs:
        workers = [cluster.connect(name) for name in ("w0", "w1", "w2")]
        for worker in workers:
            with contextlib.suppress(reshuffle.Timeout):
                worker.epoch(epoch, 0)
        with bug_shows(reshuffle.Timeout):
            for worker in workers:
                worker.epoch(epoch, 15)


@pytest.mark.parametrize("name", ["w0", "m0"])
def test_a_record_that_an_earlier_release_laid_out_is_saved_on_a_full_btrfs(cleanup, up, tmp_path, name):
    """A copy has that layout: a worker's header has no block, and a master's record is copied on write."""
    disk = new_disk(cleanup, tmp_path, 200, "mkfs.btrfs", "-q")
    write_even_corpus(tmp_path / "even", 300, 20_000)
    cluster = up(3, "--spare", 0, corpus=tmp_path / "even")
    cluster.epoch(0)
    cluster.kill(name)
    if name == "w0":
        subprocess.run(["chattr", "+C", disk], check=True)
        cluster.nodes[name]["socket"] = disk / name / "worker.sock"
    argv = cluster.nodes[name]["argv"]
    shutil.copytree(argv[argv.index("--dir") + 1], disk / name, ignore=shutil.ignore_patterns("*.sock"))
    set_flag(cluster, name, "--dir", disk / name)
    fill_btrfs(disk)
    cluster.restart(name)
    for epoch in 1, 2, 3:
        assert_is_released(cluster, [epoch])
        fill_btrfs(disk)  # One block that comes free late would serve every save.


def test_a_job_with_no_spare_goes_on_after_a_drop_on_a_full_disk(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 32, "mkfs.ext4", "-q", "-m0", "-b4096")
    write_even_corpus(tmp_path / "even", 300, 20_000)
    cluster = up(3, "--spare", 0, "--readers", 6, corpus=tmp_path / "even")
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    cluster.epoch(1)
    take_every_free_block(disk)
    (tmp_path / "keys").write_text("77\n")
    output_of("corpus", cluster.run, "drop", "--keys", tmp_path / "keys", "--on-disks-only")
    assert_is_released(cluster, range(2, 30))


def assert_a_cut_frees_room(cleanup, up, tmp_path, in_one_extent):
    disk = new_disk(cleanup, tmp_path, 400, "mkfs.btrfs", "-q")
    subprocess.run(["mount", "-o", "remount,commit=300", disk], check=True)
    write_even_corpus(tmp_path / "even", 300, 40_000)
    cluster = up(3, corpus=tmp_path / "even")
    data, budget = disk / "w0" / "reshuffle.data", 300 * 40_000
    if in_one_extent:
        data.parent.mkdir()
        subprocess.run(["chattr", "+C", data.parent], check=True)
        subprocess.run(["fallocate", "--length", str(budget), data], check=True)
    move_to(disk, cluster, "w0")
    cluster.epoch(0)
    cluster.kill("w0")
    assert data.stat().st_size == budget
    fill_btrfs(disk)
    cluster.restart("w0")

    slices = 0.7 * budget  # a little over the two that it may need

    def has_room():
        return shutil.disk_usage(disk).free >= 1 << 20

    wait_until(lambda: has_room() or data.stat().st_size < slices, "the worker has given room back")
    with bug_shows():
        assert has_room()
    assert data.stat().st_size >= slices


def test_room_that_a_worker_gives_back_on_btrfs_is_free_at_once(cleanup, up, tmp_path):
    assert_a_cut_frees_room(cleanup, up, tmp_path, in_one_extent=False)


def test_a_cut_frees_room_that_an_earlier_release_reserved_on_btrfs(cleanup, up, tmp_path):
    assert_a_cut_frees_room(cleanup, up, tmp_path, in_one_extent=True)


def folder_on(disk, name, kind, cleanup):
    folder = disk / name
    if kind == "subvolume":
        subprocess.run(["btrfs", "-q", "subvolume", "create", folder], check=True)
    folder.mkdir(exist_ok=True)
    if kind == "overlay":
        layers = {it: disk / f"{name}-{it}" for it in ["lowerdir", "upperdir", "workdir"]}
        for layer in layers.values():
            layer.mkdir()
        options = ",".join(f"{option}={layer}" for option, layer in layers.items())
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", folder], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
    return folder


def is_evicted_to(folders, up, tmp_path, corpus_in_disks=1.1, syncs=True):
    """Whether two workers in these folders take on the slice of a third that has died."""
    (tmp_path / "even").mkdir()
    sample_bytes = int(corpus_in_disks * shutil.disk_usage(folders[0]).free / 300)
    for number in range(300):
        (tmp_path / "even" / str(number)).write_bytes(number.to_bytes(sample_bytes, "little"))
    cluster = up(3, "--spare", 0, "--evict-after", "5s", corpus=tmp_path / "even")
    cluster.kill("m0")  # so that a slow move gets nobody evicted
    for worker, folder in zip(["w0", "w1"], folders, strict=True):
        move_to(folder, cluster, worker)
    cluster.restart("m0")
    cluster.epoch(0)
    if syncs:  # btrfs may count taken room as free until its next commit
        subprocess.run(["sync", "--file-system", *folders], check=True)
    cluster.kill("w2")

    def is_decided():
        status = cluster.status()
        return "w2" not in status["members"] or "cannot evict" in str(status)

    wait_until(is_decided, "w2 is overdue")
    return "w2" not in cluster.status()["members"]


@pytest.mark.parametrize(("mkfs", "kind"), [("mkfs.btrfs --mixed", "subvolume"), ("mkfs.ext4", "overlay")])
def test_parts_of_one_disk_count_its_room_once(cleanup, up, tmp_path, mkfs, kind):
    disk = new_disk(cleanup, tmp_path, 64, *mkfs.split(), "-q")
    assert not is_evicted_to([folder_on(disk, name, kind, cleanup) for name in "ab"], up, tmp_path)


def test_an_overlay_and_the_disk_below_it_count_their_room_once(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 64, "mkfs.ext4", "-q")
    assert not is_evicted_to([disk, folder_on(disk, "a", "overlay", cleanup)], up, tmp_path)


def test_disks_of_one_size_each_count_their_own_room(cleanup, up, tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
    disks = [new_disk(cleanup, tmp_path / name, 64, "mkfs.btrfs", "--mixed", "-q") for name in "ab"]
    assert is_evicted_to(disks, up, tmp_path, corpus_in_disks=1.7)


def test_room_that_was_just_taken_on_btrfs_does_not_count_as_free(cleanup, up, tmp_path):
    disk = new_disk(cleanup, tmp_path, 64, "mkfs.btrfs", "--mixed", "-q")
    folders = [folder_on(disk, name, "subvolume", cleanup) for name in "ab"]
    assert not is_evicted_to(folders, up, tmp_path, syncs=False)
