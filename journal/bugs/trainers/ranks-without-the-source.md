# Ranks without the program's source got other passes

Found by a tester of the clients. Cases: `ray_ranks_without_the_source`, `ray_replicas_part_by_len`.

**How it showed.** Under Ray, after a resume from an epoch's end whose last batch had had no step, the ranks on the head got a short pass of their own and the others a long one. The job hung, at every retry.
While [`len` went by the source too](a-last-step-never-came.md), only the head's ranks took a resumed epoch's last step, and the replicas parted.

**Cause.** [The source decides](a-resume-cost-an-epoch.md) which it is, and Ray sends a function to other machines without its file.

**Fix.** When ranks exchange their workers' names, each also names the callers' files that it lacks. Those that have such a file then send it. If none has, all judge alike too.
The driver's machine often has no Train worker, so `reshuffle.ray.TorchConfig` also sends its script to each.
A tester of this fix found a machine with an earlier version of the file (`ray_stale_copy_of_the_script`). So ranks compare digests, and all do without a file of which they have different versions. The driver's script replaces a worker's.
Bytecode would need no exchange, but it differs with each version of Python.

**Cost.** The callers' files are read when a dataset learns its ranks, and there is one more collective call if any is missing. A dataset that is given `local=` asks no group, and so shares nothing.

**Tests.** `test_ranks_get_equal_passes_whichever_of_them_have_the_programs_source` and the next in `test_epoch_loader.py`, and `test_train_workers_get_the_source_of_the_drivers_script` in `test_ray.py`.

## What stayed open then

**The loader reads no source now,** since [the program commits its position](../../the-position-is-committed.md). So ranks cannot differ by it, and the fix above is gone with its tests.

Ranks that are given `local=`. That argument promises to ignore the group, and one rank alone may make such a dataset, so it may make no collective call.
We tried two fixes. Each passed the bug's test, and broke a program that is right today:

- To exchange the files as an `EpochLoader` is made. A program in which only rank 0 makes one, with `local=(0, 1)`, then hung in its next `all_reduce`. Rank 0 cannot see whether the others will make one too.
- To go by no source if there is a group that the dataset ignores. Two ranks that both had the file then [missed the last epoch's batch that had waited for a step](a-resume-cost-an-epoch.md), in silence.
