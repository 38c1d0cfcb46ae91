# Eviction misjudged the disks

Found by a tester of the masters. Cases: `an_eviction_makes_slices_outgrow_the_disks`, `a_job_with_rounds_never_evicts`.

**How it showed.** With readers, an eviction left a worker with two readers that did not fit. With rounds, no dead worker was ever evicted.

**Cause.** The master divided the corpus by the workers, and knew nothing of readers, rounds or weights.

**Fix.** `JobSpec::ample_disk` measures what a worker does: one round of its readers' samples, by their weights, with a margin for uneven sizes.

**Test.** `an_eviction_is_made_if_and_only_if_the_rest_have_the_disk_for_their_readers_and_rounds` in `crates/master/tests/evictions.rs`.

## Three more mistakes in that sum

| found by | how it showed | fix | test |
|---|---|---|---|
| the simulation, once it [judged by true bytes](../../a-sweep-after-the-new-evictions.md) | A round of two sources was a row longer than reckoned, and did not fit. | Each source's share is rounded up by itself, and weighed by its own sizes. | `an_ample_disk_holds_the_heaviest_round_of_several_sources` |
| a tester of the record | After a large drop, a dead worker stayed for lack of disk. | Dropped samples weigh nothing. | `an_ample_disk_needs_no_room_for_dropped_samples` |
| the same | Under `up`, each worker counted the disk's free room as its own, and the job stuck after the eviction. | Workers report their file system and their file's length. Its room counts once. | `workers_on_one_file_system_count_its_free_room_once` |

A file system is known by the machine's boot id and the device. So one that several machines mount still counts for each. Each report is about 40 bytes longer.

## A new disk was not counted

A tester of the record cut the power under etcd. One worker stayed down, and another came back wiped, on a disk too small for a larger slice. The first was evicted, and the job stuck.
A blank worker looks at its disk only after its welcome, and the master took no figure for room enough. A report now says whether the figure is still to come, and an eviction waits for it, unless that worker has a problem.

**Test.** `an_eviction_waits_until_every_worker_has_looked_at_its_disk`. **Cost.** An eviction also waits while another member is disconnected, until that is back or overdue too.

That fix bred a hang, which a tester of the core found. A worker looked at its disk only under a plan, so before the first goal nobody was evicted. It now looks as it opens its store.
The test is `test_a_worker_that_is_lost_before_any_epoch_is_asked_for_is_evicted`.

## Subvolumes and overlays

A tester of the record read that each btrfs subvolume and each overlay has a device of its own. On real ones, a worker was then evicted though the other two had room for only one larger slice, and the job waited on "no storage space".

**Fix.** btrfs is known by the half of its id that its subvolumes share. An overlay tells only the size of the disk below, so a machine's overlays of one size count as one disk.

**Tests.** `test_parts_of_one_disk_count_its_room_once`, and `test_disks_of_one_size_each_count_their_own_room` as its control.

**Cost.** Overlays on separate disks of equal size can hold up an eviction that would fit. `members remove` still works.

ZFS datasets were not tried.

### An overlay beside a plain folder

Those two still counted one disk twice. To know all disks by their size would have taken a machine's equal disks for one.
A worker now also reports the id that an overlay on its disk would have. The master counts the workers on such overlays with each disk that may lie below them, and still keeps two plain disks apart.

**Tests.** `test_an_overlay_and_the_disk_below_it_count_their_room_once`, and two more cases of `workers_on_one_file_system_count_its_free_room_once`.

**Cost.** One more field in a report. An overlay on another disk of just that size can hold up an eviction that would fit.

### Room that btrfs had yet to count

The test on btrfs still evicted in 12 of 72 runs. btrfs gave up to 11 MB as free that workers had taken 5 s before. After a sync of the whole file system, which it makes by itself every 30 s, none of 72 did.
That sync would wait for all other programs' writes: 0.55 s beside a neighbour's 400 MB, in two runs, where the file's own took under 0.01 s. So we had a worker whose data file has grown ask btrfs only for a commit, and wait for it. The test then passed in 36 of 36 runs. With that, none of 36 runs evicted.

That was undone. Beside a neighbour that fills the disk now and then, a job of five workers stood still for over 10 s with most of the disk free: in 4 of 4 runs with a commit for each step of a growth, and in 5 of 5 with one for the whole.
With no commit it did so in none of 6, of about 100 fills each.

**Fix.** No sync is needed, since btrfs tells how much it has yet to count: `bytes_reserved`, in `/sys/fs/btrfs/UUID/allocation/data` or `mixed`, which any user may read.
After a `fallocate` of 16 MiB, the free room had not moved, and that figure was 16,777,216. `free_bytes` now subtracts it, and reads it before and after the free room, until the two agree.

**Left.** Below an overlay, or with no `/sys`, the figure cannot be had, and the room counts as before.

**Test.** `test_room_that_was_just_taken_on_btrfs_does_not_count_as_free`.
