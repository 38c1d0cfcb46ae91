# A moved manifest had no note of epochs

**Found by** two testers of [the checks of a master's `--manifest`](changes-were-kept-beside-no-manifest.md). All cases have nodes that are started by hand. The tests are in tests/test_misplaced_manifests.py.

## Fixed

**A released epoch grew from 101 samples to 109.** The manifest had moved before the first epoch, or alone. Epochs were noted only at the record's place, so an addition on new machines began too early.
Such a master now also writes `MANIFEST.reached-ID-away` beside its own. An addition counts that note, but it does not make a mistyped place the job's.

**A link to the job's folder counted as mistyped** until an epoch was noted. The command now resolves both paths. A second mount of the share still needs the note, and the error says how to write it.

**A sender that outlived its master sent a dropped sample.** It had read the change files once, before the drop. It now reads them again if a master lacks a change that an earlier one had.

**A drop was confirmed in a mount point, after the corpus had grown.** A sender made the job's manifest again, but `.as-found` kept the digest of its first try, so the manifest looked chosen. The sender now updates it.

**Reading ahead from a store skipped a sender's objection.** It no longer does. That was only a lead: a blank worker got no epoch without the check either.

## What stayed open then

**All three are closed:** [a missing manifest is never a first start](../../a-missing-manifest-is-never-a-first-start.md), and [the job's record has the place](../../the-place-is-in-the-record.md).

**Old disks under a master with no `--manifest`, or a mistyped one,** serve a sample that was dropped on other machines. The master never reads the files at the record's place, and a worker that has its samples needs no sender.

**A sender that runs through a drop on other machines** never hears of it, so it does not object to a new master that lacks the share.

One attempt took both: the master also looked at the record's place, and the sender read the files at every welcome. Their tests passed. But a job whose manifest had been copied away from a store that no longer answered served no epoch in 20 s, where it takes 0.15 s.
The two halves were not timed apart. Reads that hold nothing up, with a time limit, have not been tried, and would leave the bugs only during an outage.

**A drop is confirmed in a mount point in which another job has noted epochs.** `Reached::is_bare` takes any job's note for a sign of the real share. To ask for the job's own note has not been tried. Each name and order has its own, so it must allow for a job that has just taken a name or another order.
