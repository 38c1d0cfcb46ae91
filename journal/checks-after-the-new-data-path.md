# The checks after the new data path

**The question.** [Warm lanes](warm-lanes.md), [cold long samples](cold-long-samples.md) and [runs of short samples](runs-of-short-samples.md) changed how a worker writes, reads back, lists and serves.
A tester who wrote none of it asked whether the promises still hold, above all 2 and 3. **No fault of the product was found.** All ran on a debug build of `2fd9d18d`, on four busy cores.

## What ran

| | how much | breaches |
|---|---|---|
| [promise_check](../tests/promise_check/README.md): each transport, etcd, readers, changes, and two launches | 10 jobs, 134 faults, 612 releases | none |
| an earlier tester's checker; four of its jobs wrote directly | 7 jobs | one stated limit: with readers and no master, a restarted trainer waits |
| a stress of one worker's own disk | 16 runs, 497 epochs | none, once its rig was right |
| a first pass of 3.4 GB by four senders, of which one was killed at a quarter and one frozen at nine tenths | 1 job | none; it cost 1.001 passes |

A repair would hide a lost or damaged sample. So the stress stops the senders and the other workers after a release, and the worker must then give its whole slice alone: to one reader, to threads, or to forks with threads.

- **Disks:** ext4, XFS and btrfs on loop devices, and tmpfs, with direct writes and without. Three runs began on folders that 0.4.0 had written.
- **Samples:** empty, a byte either side of 4, 8, 32, 64 and 128 KiB and of 1 and 4 MiB, one of 9 MiB, and 40,000 short ones in tiles.
- **Faults:** flipped bits and zeroed blocks before, during and after an exchange; bits flipped in the device beneath a good page cache; a shutdown of the file system without flushing; full disks; killed senders and peers; jumps; changes of membership. After a drop, the data files were searched for the dropped bytes.
- **The cache:** every 20 ms a thread dropped the file's pages or, in some runs, read a stretch with the kernel's read-ahead. In 202 epochs of that with direct writes and no other damage, the worker found no damaged sample.

With `--trust-hashes-for 1h` the stress fails at the first damage, so it can see a read-back that is missing.

## Failures that were the rig's

- A job waited on a full disk after the filler had been deleted. A power cut had brought the filler back, since nobody had synced its removal.
- Twice a released slice lacked a sample, in the epoch just after damage. That fits the known issue of damage that is younger than the trust. With no pause after the damage it came back within 7 epochs, and with one of 1.5 s not in 49.

## Reading the change

The lanes' padding against a recall of room, checksums of a record that was replaced, listing from a write whose samples have left, and a foreseen slice of another membership all have a guard.
One guess was wrong: labels for tiles are gathered for up to 2 s, which looked like a stall for an early start. After a jump, the longest read took 0.22 s, and 0.27 s in 0.4.0.

One document said more than is done. `promises-in-detail.md` had every sample hashed in each epoch, where long ones are now compared with a checksum. It says so now.

## Not checked

A real limit on the page cache, a real device, older kernels (this was 7.3), and mixes under faults of the disk. No job of promise_check writes directly or has tiles, so the stress's cases do not recur by themselves.

## Repeated after the last fixes

At `298a1bda`, both checkers ran 12 jobs on fresh seeds, and the disk stress ran twice. 2,850 new seeds of the simulation, 150 of each of 19 kinds, all passed.

One job stopped (`--launches --transport relay --readers --seed 84311`). All three machines were killed, and a second after the relaunch the master's machine lost power. With no etcd, one of three machines then
[cannot tell that the earlier launch has ended](what-a-launch-cannot-tell.md), and asks for `--replace`. That is a known issue, which the rig does not allow for. No sample was wrong.
