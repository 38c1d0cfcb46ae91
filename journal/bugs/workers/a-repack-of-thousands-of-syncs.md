# A repack of thousands of syncs

Found when a test ran out of time on a busy machine.

**How it showed.** In `test_with_no_spare_the_index_keeps_to_its_allowance`, one worker held the others up for 45 s in each of epochs 6, 7 and 16, and the test passed its 300 s.
The same epochs are slow in every run. Counted, that worker makes 6,700 to 9,600 syncs in a row there, for a slice of 4,000 samples and 4 MB. Version 0.1.0, which does not repack, made at most 220 in any epoch.

**Cause.** Each step of [a repack](../../when-the-index-outgrows-its-allowance.md#a-budget-with-nothing-to-pay-with) syncs both files. `least_room_to_repack` is to bound the steps, and takes it that each uses most of the free room.
That fails if the room is not much more than the largest samples, which in the test have 36 kB. A step moved only whole samples. It ended at the first piece of any sample that fitted neither the gap nor the other holes, and large samples have many pieces.

| free room | steps of one repack |
|---|---|
| over 45 kB | 54 to 250 |
| 30 to 45 kB | 253 to 650 |
| 16 to 30 kB | 116 to 4,566, and over 1,000 in seven of nine |

**Cost.** Only time. The test waits for about 50,000 syncs, one after another. It took 26 s in memory, and 106 to 185 s on a disk that others kept busy. It passes its limit once a sync takes about 5 ms.

**What does not mend it.** Asking for more room puts repacks off, and they are what keeps the index within its allowance. Nor does it bound the steps: with three times the least room,
which was more than any sample, a store with a long tail of sizes still took 2,900 to 8,000.

**Fix.** A step moves parts of samples. It fills the gap to its last byte, even with the start of a sample, and widens it by single pieces. So every step uses all the free room, and a sample that is larger than
that room is packed too. A sample may now move in several steps in a row, so recovery hashes any record whose sample had an earlier one elsewhere, and no longer compares it with the oldest alone.

**Test.** `a_repack_with_little_room_takes_few_steps_though_some_samples_are_large` in `crates/store/tests/repack.rs` took thousands of steps. It takes 432, and leaves no cut.

## A pause with 97% of the slice held

A job with no spare, long keys and 40,000 rows of about 205 bytes a worker paused for 19 s, and once for over 110 s, on an overloaded machine. Traced on a quieter one, the pause is a repack that moves on steadily.
It took about 300 steps and 3 to 5 s, of which up to 1.8 s were syncs. The long pause did not come again; a sync of 0.2 s would explain it.

More free room was tried, on a store of that shape:

| room, in `least_room_to_repack` | share of the slice that is fetched again for it | steps |
|---|---|---|
| **4** | 0.5% | 297 |
| 8 | 1% | 152 |
| 16 | 2% | 99 |
| 64 | 8% | 94 |

The floor comes from the 64 KiB that the allowance has for a step's second records. With 16, two of the worker's tests fail, since over a fortieth of a slice is sent twice.
The room was left as it is: more of it buys time with link bytes, which are promised, while this wait is [a stated cost](../../../docs/promises-in-detail.md) of having no spare.
