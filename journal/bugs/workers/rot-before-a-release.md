# Rot before a release

Case: `transports/rot_before_release`.

**How it showed.** An epoch began with all 100 samples of a slice damaged, 20 s after the damage. Reads gave the right bytes, but stalled on repairs, and with no sender they hung.

**Cause.** A hash from any time since the last release counted. Under `peers` the next slice arrives as training begins, so in a day-long epoch that hash is a day old.

**Fix.** The store already notes the round in which each sample was last hashed. Rounds now last a second (`cache/checks.rs`). When all local ranks have asked, the worker
stops trusting those that began over `--trust-hashes-for` ago, by default 5 s, and reads those samples back from the device. The report that carries the request already says that it is not ready.
[Reading back in step with the stream](../../reading-back.md) stays, since what it finds is mended while trainers are still busy.

**Cost.** Trainers stand idle for up to one read of the slice in each epoch, and the disk reads it once more. With `reshuffle bench --workers 2 --samples 20000 --sample-size 100000 --transport peers --spare 1 --train-s 25`,
which has slices of 1 GB, the wait for each later epoch rose from 0.01 s to 3.2 s. That was a debug build, on one busy disk for both workers.
For 75 GB that is 38 s at 2 GB/s, 150 s at 500 MB/s, and 10 minutes on a network volume of 125 MB/s. `--trust-hashes-for 30d` gives the old behaviour. `plan` does not forecast this wait.

**What is left.** Damage after that last look is the read's to catch, as is damage to a released slice under a worker that has restarted, and in an early start.

**Tests.** `test_rot_after_the_next_slice_has_arrived_is_mended_before_its_epoch_begins`; `only_hashes_that_are_old_when_trainers_ask_are_made_anew`.

## Hashes from before any master spoke

Found by a sweep of the simulation (seed 1310030674 at the time). A restarted worker whose file is longer than `--disk` cuts it back with no master, and hashes what it keeps. When a master spoke 25 s later, it called an early
start's slice whole on those hashes, with a byte flipped since. The first directive now ends the trust in them, as a release does. That costs such a worker one more reading of its slice:
`hashes_made_while_a_file_was_cut_back_with_no_master_are_made_anew_when_one_speaks` in `crates/node/src/worker/tests.rs`.

## What the fixes after 0.1.0 cost

[The scaled job's command](../../figures-from-before-0-5-0.md#relays) with `--epochs 4`, in release builds on an idle VM of 32 cores. Three runs of each commit, in turn.

| commit | gain | median period of each run | the worst epoch | first epoch | CPU seconds of the whole run |
|---|---|---|---|---|---|
| `9c50b6a`, before the fixes | 6.29 | 11.57, 11.56, 11.55 s | 15.10 s | 72.3 s | 370 to 483 |
| `8a74a51`, with all those to the stream and the disk | 6.29 | 11.50, 11.49, 11.53 s | 12.11 s | 72.3 s | 377 to 395 |

So they cost nothing that shows in this job, whose period the link sets: its bytes need 11.39 s. But its trainers do not train, and ask for the next epoch while that is still arriving.
It therefore does not show the read-back, which took 3.2 s for slices of 1 GB in a debug build on a busy disk. Multicast and peers were not measured again.
