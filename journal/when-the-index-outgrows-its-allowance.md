# When the index outgrows its allowance

## The problem

Bookkeeping may add 128 bytes a sample and 256 KiB to a worker's budget. A record takes about 55 bytes, its key, and 6 to 9 bytes for each piece that the sample lies in.
A disk that stays full [cuts samples up](a-store-that-never-outgrows-its-samples.md#fragmentation-a-little-headroom-beats-a-clever-allocator), and
[discarding keeps it full](no-gap-by-default.md#discards-cut-samples-up): a model reached 107% of the allowance after three remedies.

Before looking for a fourth, I ran that model on other jobs. It is a throwaway copy of the store's `placement` example: ring, one worker of 32, slices of 4,000 samples of 1 kB on average,
keys of 40 bytes, 100 epochs. Each cell is the pieces a sample, and the bookkeeping as a share of its allowance.

| spare | sigma | no discards | read in training order | read in order of size |
|---|---|---|---|---|
| 2 | 0.1 | 1.2, 76% | 1.7, 81% | 1.8, 81% |
| 2 | 1 | 1.3, 89% | 2.5, 92% | 3.6, **103%** |
| 2 | 2 | 1.0, 75% | 1.7, **134%** | 1.8, **123%** |
| 1 | 1 | 11.5, **147%** | 8.8, 100% | 14.7, **127%** |
| 0 | 1 | 46, **241%** | 44, **240%** | 45, **243%** |

- The 107% had come from reading in order of size, by accident: sample ids are sorted so.
- Discards are not the cause. Any layout that wants all of its disk does the same, and worse.
- Few pieces are not enough either. At sigma 2 the long records of a few large samples leave holes in the index.

## Options

Only the last was built for the bound.

| option | why not |
|---|---|
| more headroom, or samples placed by when they will be read | It helps on average and bounds nothing. 1/16 of the disk left free had taken 3.6 pieces to 3.2. |
| shorter records | It buys one or two pieces a sample, once. |
| moving samples together | Each new sample makes a cut, so each must be paid for by about one move. That doubles the writes of a disk that already limits the period, and needs free room to copy into. |
| an epoch with no discards whenever the index is long | One worker holds up the stream for all, and it does nothing for the lower rows. |
| **the data file gives way by as much as the index is too long** | |

## What was built

The operator is promised a total: the budget plus the allowance. So [whatever the index needs beyond its allowance](../crates/worker/src/cache/allowance.rs) is taken from the room for side information,
by the same steps that [give room back to a full file system](sharing-a-full-disk.md). It costs what the pieces cost and no more: 100 bytes too many are 0.01% of a 1 MB sample.

The file must be shorter *before* the index is longer. So each plan leaves the index 16 bytes a sample to grow by, which is more than an epoch's cuts. Should fewer than 4 be left
in mid-epoch, no further block is placed until the file has given way again. An index within 112 bytes a sample changes nothing.

`cargo test -p reshuffle-node disk_that_discards` runs a real cache under the real planner, with keys of 60 bytes and a spare of 1, and measures the files after every task.
It was over in its fifth epoch before.

## Paying is not enough for a month

I had taken it that the pieces level off. They did at a spare of 2. But at a spare of 1 the layout wants the file to its last byte, and the same test, left running, had an index of 4 MB
after 87 epochs and 13 MB after 322, of a budget of 44. The total held, but the spare was going, and every read took some hundred calls.

So once the mean sample lies in more than 8 pieces, a 1,024th of the file is left free for each further piece. Far less headroom was needed than I had guessed: it settles at 9 or 10 pieces,
with 0.2% free or less. A job that is not cut up so much gives up nothing. The test's 100 epochs end with 20 pieces without this.

## A budget with nothing to pay with

Case: `disk/index_passes_its_allowance`. A slice always wins over bookkeeping. So with uneven sizes and `--spare 0`, or a `--disk` as tight, the pieces multiplied, and the total was over by 270 bytes a sample in the table's last row.

**First try: fetch them anew.** Once the index was too long, the worker ignored discards, and emptied its disk when trainers left. That held the bound. But even with no spare the outgoing slice is side information,
so such an epoch cost 1.8 times uncoded delivery in place of 0.65, and under `peers` senders sent it all. It was taken out.

**Second try: rewrite them in place.** That lifted up to 32 MiB of samples into memory, and wrote them back end to end. It needed no free room, but a kill, a power cut or a failed write lost the step's samples,
which had been acknowledged. It was taken out too.

**What was built: [a repack](../crates/store/src/repack.rs)** by the moves of a shrink, which keep the old copy until the new one is durable. Those need free room, and even with no spare there is some in nearly every second epoch:
the budget is the larger of two slices, and the outgoing one has gone. It runs once trainers have left their slice, if the index is within about 128 KiB and an epoch's cuts of its allowance, and the spare is under a sixteenth of the budget.
A file that has given that room to the index first takes it back, or no repack would ever come.

**What it cost.** In such an epoch, trainers wait while the slice is rewritten, with a sync each time that the free room has been used: 40 to 600 for 4,000 samples. [At first it could be thousands](bugs/workers/a-repack-of-thousands-of-syncs.md). With keys of 20 bytes that was one epoch in 16, and with keys of 60 every second.
The link bytes are as before.

**Tests.** `test_with_no_spare_the_index_keeps_to_its_allowance` in `tests/test_own_spare.py`, `a_disk_with_no_spare_stays_within_its_budget_and_allowance`, and `crates/store/tests/repack.rs`.

## Long keys: the slice gives way too

A record with a key of 60 bytes takes all of its 128 bytes with one piece. So in a long slice the cuts of a single epoch passed the allowance before a repack could come: by about 0.3 MB for 60,000 samples.
And a repack waited for an epoch with room, which need never come.

| option | verdict |
|---|---|
| an empty disk in every epoch | It costs what the first try showed. |
| shorter records | A record could spare 8 bytes at most. With keys of 52 bytes standing in for that, 60,000 samples were 0.16 MB over after 8 epochs, and 200,000 were 0.73 MB over. |
| refusing every job whose records and one epoch's cuts might not fit | That is all with keys over about 41 bytes, from 7,000 samples a slice at 60 bytes. Many of those had kept their budget. |
| **the coming slice stays short until the repack** | |

The index's excess is now taken from the coming slice as well, but never from what trainers read. Once they have left and the stream is over, the worker frees another 1 / sqrt(samples) of the file, so a repack always has room.
Then it fetches the few samples that made way. That replaced the repack that looked ahead, so repacks are rarer: with 10,000 samples, one in 38 epochs with keys of 20 bytes, and one in 16 with 40.
With 200,000 samples and keys of 60, every epoch has one. None of these was a byte over. In a real job of three workers with 40,000 samples of 790 bytes each, such keys and discards, fetches were 9% of the link bytes.

Putting samples together would not have been enough. A record of 128 bytes in the slot of one of 136 leaves a scrap that nothing fits. So the repack ends by pushing a gap through the index too.

**What no repack can mend is refused.** Records are rounded up to 8 bytes, so with some keys of about 60 bytes or more, even that of a sample in one piece is up to 17 bytes over.
A worker whose spare does not cover that exits as its first samples come, and names the `--own-spare` or `--disk` that does. Later in a job it waits and says so, as with any disk that is too small.

**Tests.** `one_epochs_cuts_keep_a_long_slice_with_long_keys_and_no_spare_within_its_allowance`, and `records_that_no_repack_could_fit_into_the_allowance_call_for_a_spare`.

## A slice that is read while it arrives

Such a slice cannot wait for a repack, and I had taken it that both an early start and rounds could pass the allowance. Measured, only the first did. Each row is one real job with `--spare 0`:
three workers, 80,000 samples each, sizes of sigma 1 around 600 bytes, keys of 60 bytes, four epochs, and one worker's folder measured every 10 ms.

| | index, bytes a sample | the folder's peak, less budget and allowance |
|---|---|---|
| three rounds, relays | 125 to 126 | -345 kB |
| three rounds, peers | 125 to 132 | -417 kB |
| a jump with an early start in each epoch | 128 to 132 | **+92 kB** |
| the same, after the fix | 128 to 130 | -116 kB |

With rounds the budget holds two rounds and only one is the slice, so the index takes its excess from the other. With 16,000 samples and twelve epochs under `peers` it reached 146 bytes a sample, and the total stayed level.

| option for an early start | verdict |
|---|---|
| empty the disk first | After a restart it would send again what was durable, and under `peers` the old slice is still owed. |
| a repack as the plan begins | It is cheap for a plain stream, but an exchange on a full disk makes its cuts afterwards. |
| **the worker declines** | It foresees the index as each plan begins, at 16 more bytes for each sample that it holds. If allowance and spare might not cover that, the start is a normal one. |

That costs such a job its early start: about 10 s an epoch in the runs above, on a busy machine. An empty disk, samples of one size, short keys, or a spare of 16 bytes a sample each keep it.
The test is `only_a_disk_whose_cuts_could_pass_the_allowance_and_the_spare_declines_an_early_start`.
