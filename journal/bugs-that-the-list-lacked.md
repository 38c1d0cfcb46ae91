# Bugs that the list lacked

A reviewer of 0.5.0 found 30 bugs and limits that only the journal or a guide's small print told of. Testers then showed 114 cases on that release.
Before 0.6.0, each was looked up in the tests and in [the known issues](../README.md#known-issues). So was every "still open" in [the entries on bugs](bugs/README.md).

*Listed* means a line there, and a test that is expected to fail. Each such test that was added here was seen to fail at the line that names its bug.

## The reviewer's 30

| at 0.5.0 | now |
|---|---|
| A standby could repeat a launch and lose a commit, in two ways | **Both fixed:** [a launch needs every ledger](bugs/masters/a-standby-repeated-a-launch.md). |
| A launch whose first master dies in its first ballot must be made again | **Listed,** as the cost of that rule: any silent master holds a launch up. |
| Epochs had taken-down samples while the manifest's store failed | [**Fixed.**](bugs/changes/epochs-were-released-past-a-silent-store.md) |
| New machines miss changes if the files beside the manifest are gone or old | [**Listed.**](bugs/changes/removals-that-no-file-shows.md) |
| Credentials that read only the manifest and `made-0` miss drops | **Listed,** in the same entry. |
| 0.4.0 trains on taken-down samples | **Listed,** likewise. Its script ran the real 0.4.0. |
| A forgotten proposal could outrank a connected guest's record | [**Fixed,**](bugs/masters/a-forgotten-proposal-undid-a-commit.md) on the state machines and in the model. It was never shown on real processes. |
| A FUSE mount with fixed times gave old rows | [**Fixed:**](times-that-prove-nothing.md) only listed programs' times are trusted. |
| A tar that is cut inside its last array, sound or video passes | [**Listed.**](bugs/corpus/damaged-shards-lost-samples.md) |
| With no etcd, all-new machines rename a job that had shrunk | [**Listed.**](bugs/launches/a-replacement-took-an-evicted-name.md) |
| A shortage of threads during indexing ended a launch | [**Fixed.**](bugs/launches/run-outlived-its-lookout.md) |
| A minority was told to leave, though most workers reached no sender | [**Fixed,**](bugs/masters/a-minority-left-for-no-gain.md) and its judge is restored. |
| One slow sender kept its segments | [**Fixed**](bugs/transports/a-slow-sender-kept-its-segments.md) for slow reads. A slow port is **listed**. |
| Slow ports cost 1.11 passes | [**Fixed.**](bugs/transports/a-sender-that-drained-its-queues-was-slow.md) A start that stood still at 3 Mbit/s did not repeat. |
| A machine that comes late with other mixes waits out `--launch-timeout` | **Listed.** [It may be early for the next launch](mixes.md). |
| A withdrawn sender's share went to machines whose room was not checked | [**Fixed**](shares-last-and-one-machine-asks.md) for the staging. During indexing it is **listed**: one of four senders cost 1.25 passes. |
| With no locks, a holder that is paused for 20 s meets its successor | [**Listed.**](turns-without-locks.md) |
| A stage that yields one object for several samples could be refused | [**Fixed,**](stages-that-reorder.md) except for one that had dropped that object, which is **listed**. |
| Sharding by hand in an odd fraction leaves samples out | [**Listed.**](catching-a-second-division.md) An `EpochLoader` refuses any sampler. |
| `mark.keys` omitted merged samples | [**Fixed**](bugs/trainers/keys-missed-merged-samples.md) for tensors, arrays, lists and dicts. Other objects are **listed**. |
| If `run` and its keeper are killed together, the command's children live on | The next launch there [kills them](bugs/launches/a-killed-run-left-processes.md). The time until then is **listed**. |
| A restored head and a removed machine serve old members' slices | [**Listed,**](bugs/masters/a-restored-head-served-the-past.md) with the test that had been deleted. |
| An unreadable README above the corpus was passed over | [**Fixed.**](bugs/corpus/a-denial-switched-a-check-off.md) |
| A machine whose torchrun hangs holds the job | **Listed.** Its worker answers, so it looks like a long step. |
| The reference job's four minutes were not shown | **Still not shown,** and not listed, since no test judges time. [The benchmarks](../docs/benchmarks.md#computed-not-run) and the README's limits say so. |
| A silent machine costs PyTorch's timeout of 10 to 30 minutes | No bug: [the program sets that](../docs/image-job.md). |
| One slow disk costs half an epoch more | No bug, but [a measured cost](a-slow-disk.md). |
| Workers read three or four times what they wrote | No bug, but a cost. They now [read a slice back once](reading-back-once.md). |
| Outages of etcd that are under a second apart count as one | No bug: it takes `--launch-timeout` with no leader. |

## The testers' cases

Each of the 114 has an entry on its bug, with its fix and tests. This check matched each case to its entry, and did not run the cases again. What the fixes left is listed: virtual local ranks with no log folder, a rank whose whole part is bad, and a quota that the system does not tell.
Of the eight false sentences and messages, [seven are mended](promises-at-0-6-0.md#false-sentences-and-messages). The refusal of `--port 7402` is now listed.

## What the entries called open

Some fifty entries called something open, or a test expected to fail, that was so no longer. Each now says what closed it. Most ended with one of four changes:
[commits](the-position-is-committed.md), [ballots](one-kind-of-ballot.md), [names for jobs](nodes-that-are-started-by-hand-have-a-name.md) and [names for launches](a-launch-has-a-name.md).

Three wrong answers were still there and had no line. All three were reproduced, and are listed:

- [A cache that heeds nothing hides a takedown](bugs/changes/a-cache-with-no-age-hid-a-takedown.md).
- [An Iceberg table whose log has random names, and may not be listed, passes](bugs/corpus/a-table-under-narrow-keys.md). Since fixed.
- [An addition misses the epochs that 0.5.0 noted for another order](bugs/changes/an-addition-rewrote-another-orders-epochs.md).

Three refusals stay unlisted, since each names its way on and the guides have it as a step: a tie between two sets of names, a job that 0.3.0 had started over, and a move on a store that lists no views.
