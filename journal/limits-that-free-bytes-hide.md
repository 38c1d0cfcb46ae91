# Limits that free bytes hide

## The problem

Mirrors [take all of a disk but a tenth](mirrors-that-give-way.md#room), by `statvfs`. Three limits do not show there.

- **A quota.** Mirrors [found it only by reaching it](bugs/corpus/mirrors-took-room-that-a-job-needed.md), and a checkpoint that was written just then failed.
- **A kubelet** evicts pods once under 10 or 15% of the node's whole disk is free. Our tenth is of the room that was free, which is less.
- **Memory.** A tmpfs may be larger than what the machine or the job's control group has left.

## The rule

`staging/allowance.rs` asks the system for each, and the least counts as the disk's free bytes. All else stays: mirrors leave a tenth, and `run` deletes them as the room runs out.

| limit | asked by | tried on |
|---|---|---|
| a btrfs subvolume's quota | its figures in sysfs | a real one |
| a user's or group's quota on ext4 or XFS | `quotactl`, if the mount's options name one | **no real quota,** since our kernel has none of these. `strace` shows the right calls, and when they fail all is as before |
| an `emptyDir` | the mount's root has that name; 15% of the disk then stays free | a bind mount of that name, and no kubelet |
| memory | `MemAvailable`, and each control group's limit less what is not cache | made-up files in their places |

btrfs counts deleted files until it commits, so `run` has it commit before it judges a quota to be short. It would otherwise delete again at each look.

## Other options

None of these was built.

| option | why not |
|---|---|
| do as under `relay`, and reach the quota before the first release | It is still full for a moment, again after an hour, and one that mirrors only come near stays unseen |
| try the quota out with `fallocate` | That fills it too, and NFS before 4.2 has no such call |
| a fifth of the memory for a tmpfs | A guess, which would end mirrors for whoever keeps a worker in memory on purpose |

## Figures

A thread saved a checkpoint of 2 MB every 0.1 s under a btrfs quota of 50 MiB, while a job under `peers` began on 67 MB of shards. Each row is 12 launches, half with a manifest.

| | launches with a failed checkpoint | launches in which `run` met the quota | read from the store with no manifest |
|---|---|---|---|
| before | 2 | 6 | 92 to 95 MiB |
| after | 0 | 0 | 86 to 87 MiB |

With a manifest, mirrors had 32 to 43 MiB before, and 21 to 41 after. We think that this is because btrfs counts bytes twice until they are on the disk.

## What is left

A file server's quota, as on NFS, Lustre or GPFS, is not asked for, and nor is that of a btrfs group of subvolumes. Mirrors meet those as before.
A mirror in a container's own layer is not known to be the kubelet's.
