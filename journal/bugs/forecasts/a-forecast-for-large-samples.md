# A forecast for large samples

Found in the review of 0.1.0. Case: `shuffle/plan_too_low_for_large_samples`.

**How it showed.** Where a disk held a dozen samples of several blocks each, a real job sent 1.1 to 1.55 times what `plan` said.

**Cause.** Such a group takes the room of what it brings with its first stripe, and frees its side information only after its last. Senders encode many groups at once, so a real
worker ran out of room, and lost samples by chance. No forecast can follow that. And the forecast let the last slice go before a budget fell, where a real one falls while trainers read.

**Fix.** The job no longer leaves it to chance. A worker [settles from the start](../../../crates/plan/src/disk_plan/stripes.rs) what stays, so that its groups fit in any order, and reports as lacking the side information that is in the way. That costs a
group one packet, however many lack it. Nothing is decoded with such a sample, and the segment limit counts no room that is yet to be freed. The forecast runs the same code.

Keeping groups apart would save those packets. But it puts them on one thread, or makes the stream wait for each, and from a bucket either takes several times as long.

| `bench` over `plan`, and the real cost as a share of uncoded, over 8 epochs | before | after |
|---|---|---|
| 16 workers, 64 x 3 MB | 1.28, 0.21 | 1.00, 0.23 |
| 12 workers, 72 x 3 MB, sigma 0.5 | 1.08, 0.26 | 1.00, 0.26 |
| 8 workers, 48 x 5 MB, `--spare 0` | 1.36, 0.97 | 1.00, 1.00 |
| 8 workers, 64 x 5 MB, `structured`, `--spare 1` | 1.12, 0.58 | 1.00, 0.68 |

**Cost.** Those bytes. A worker allows for two striped groups in flight, and for its share of a few more. With more, or in a slice of over 24 samples, it makes room as it did before.

At first it allowed for 64 groups in the whole job, striped or not, in slices of any length. That made jobs dearer whose forecast had been right: 16 workers with 320 samples of 2.5 MB went from 0.18 to 0.22 of uncoded, and
8 with 240 under `structured` from 0.35 to 0.54.

**The read-back.** `plan --train-s` also left out the wait for [the read of the slice](../../reading-back.md). Each wait now lasts at least for that, at `--disk-rate`. With no rate, it says so.

**Tests.** `test_samples_of_several_blocks_cost_little_more_than_small_ones`, `test_plan_holds_for_a_few_samples_of_several_blocks_each`, `test_each_wait_lasts_until_the_slice_has_been_read_back`.

## Slices of a few hundred bytes

This is still open. With four samples a worker, `bench` over `plan` is 1.00 for samples of 30 kB, 1.01 for 3 kB, 1.02 for 1 kB and 1.04 for 300 bytes. The difference is some tens of bytes for each worker and epoch, whatever
the size. The forecast counts the least that a master's orders take, which is right for most epochs. But epoch 1 takes 180 bytes more for each worker, and
now and then another does, by the timing.

No forecast of the bytes alone can hold here. Six runs of the test's job sent 8,557 to 8,942 bytes an epoch, the two highest at 100 kbit/s. No figure is within 2% of both ends.
