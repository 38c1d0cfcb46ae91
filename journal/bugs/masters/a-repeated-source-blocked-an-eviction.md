# A repeated source blocked an eviction

**Found by** a tester of the record. 0.3.0 did not have it.

**How it showed.** Four workers, a corpus of 2 MB with one source at `--repeat 10`, and a `--disk` of 3 MB. One died, and the job waited: "slices may need 5180000 bytes".

**Cause.** [The new sum](eviction-misjudged-the-disks.md) counted every reading of a sample, though a worker stores it once.

**Fix.** Where a round has more than one pass of a source, `JobSpec::ample_disk` counts the different samples. Each pass gives a worker a share f of them afresh, so after p passes it has 1 − (1 − f)^p.
A margin covers how that number varies. The sum is never over the whole corpus.

| on real processes | `--disk` | the three that are left |
|---|---|---|
| `--repeat 10` | 3.0 MB | evict, and train on |
| `--repeat 3` | 1.4 MB | evict, and train on |
| `--repeat 3` | 1.1 MB | wait, and rightly: after `members remove` each needed 1.2 MB |

A cap at the source's size would have been simpler, but asks for 1.7 MB in the second row.

**Test.** `an_ample_disk_holds_the_distinct_samples_of_a_repeated_source_and_little_more` holds the sum to the true slices of 30 jobs over 20 epochs: never under them, and under a quarter above.

**`up` and `plan`** made the same mistake in `JobSpec::least_disk`, and refused the first row's disk. It now takes off what a worker reads again within a round, on average.
The forecast did not have to change. With 2 MB at `--repeat 10` on four disks of 1.99 MB, where 5 MB were demanded, it gives 766 kB an epoch, and 766 to 796 kB were sent.
The tests are `the_least_disk_counts_a_repeated_sample_once` and `test_a_disk_needs_room_for_a_repeated_sample_only_once`. The test above also holds this sum to the true slices.

## The first margin was too thin

A tester of the fixes found that an eviction could now overfill disks. With 6 readers, `--repeat 3`, `--spare 0.25` and a `--disk` of 4,310,000 bytes, the master evicted one of four workers, and epoch 3 needed 4,322,000.
The margin was four standard deviations of samples that move independently, but those of a braid move together. In 170 jobs of 2 to 48 readers, over 60 epochs each, the true deviation was up to 2.3 times that one, and the fullest slice lay 6.0 of them over the mean.
Each lot's count now has a margin of ten, which is four true ones in the worst of those jobs. That is measured, not proved. The count is capped by the lot's size and by the number of readings, so the sum is never over the one that counted every reading.
Cost: that job needs 3% more disk before it evicts. Small sources pay more: the second row of the table above now waits, though its slices fit, since the master asks for 1.48 MB. `members remove` goes on.

**Test.** `an_ample_disk_holds_a_repeated_source_whose_samples_move_together`. With the first margin it fails: 4,308,097 bytes for a slice of 4,343,000.
