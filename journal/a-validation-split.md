# A validation split

**The problem.** Users had to `--exclude` their validation files and read them some other way, which on a machine with no access to the corpus meant
a second job: another master, other workers, and a shuffle that nobody wanted. The split should come from the same workers, each sample once, cross the link
once, and leave the spare alone.

**The choice: samples that no stream offers.** A worker already fetches plain whatever its plan wants and no stream will bring, and that one path mends a wipe, damage and
a change of membership under every transport. So the split is one more place in the disk plan, and the master, the streams and the senders' planning know nothing of it.
There is no new goal, vote or report.

- *Ids.* The split is ranked after the training samples, and a `SizeProfile`'s totals leave it out. So every scheme sees the corpus that `--exclude` would give. The test holds the two jobs
  side by side under each transport: equal slices, and equal payload in every epoch but the first, which has the split's bytes more. Its split is larger than all the spares together.
- *The division* is the seats' own, with a fixed seed. One more worker moves 217 of 1,000 samples at 4 workers where 200 must, 3,115 of 50,000 at 16 (2,942), and 410 at 240 (207).
- *Two memberships.* Trainers finish an epoch under its release's members, while others that restart ask under the job's. A worker keeps its part under both. They overlap almost wholly.
- *Priority.* Trainers that wait for their slice come first, then the split, then the coming slice. If the coming slice could keep the split out of a full disk, a trainer that validates
  before it asks for the next epoch would wait for ever.
- *No lease.* A lease tells a reader that its slice was given up. A part is never given up while its membership lasts, and the hash catches a stale place.

**Options left aside,** by argument; none was built.

- *A portion that is released,* like the rest of an epoch. Asking for it would give up the training slice, so validating in mid-epoch would cost a fetch of that, and a barrier each time.
- *Pinning it,* as trainers pin their slice. Pins are counted as the slice by the pace, the discards and the budget, and are dropped at each release.
- *A store of its own.* Its room could never be confused with the spare, but recovery, checks, syncs and the full disk would all exist twice.
- *A stream.* No two workers want the same sample, so a broadcast saves nothing.

**Unequal counts.** Padding, as `DistributedSampler` does, counts some samples twice. Unequal steps hang a sharded model and the Hugging Face Trainer, which gathers at each step.
So every rank spreads its samples over the same number of batches, which each works out from the split's size with no exchange.

**What we had wrong.**

- Lightning's `self.log(sync_dist=True)` gave 16.5 for a mean of 16. It averages the ranks' counts as integers, so 33 samples on 4 ranks count as 32. `torchmetrics` is exact, and the guide says so.
- The Hugging Face Trainer weighs every batch's loss as if the batch were full. Ours weighs it by its samples.
- The simulation's first judge allowed one *request* for each sample, and failed 9 of 800 jobs. A request may bring nothing, as when the relay has no sender yet. It now refuses a request
  for what has ever reached the disk, and a job with no fault must send exactly the corpus and the split in its first epoch.
- Under `peers`, a master's crash sent parts twice. A new master lists the senders one by one, and a worker gave up its fetches from one that was off the list for 2 ms. That was
  so for any fetch, but no job without a worker's fault had made one before. A worker now gives a new master half a second to complete its list.
- Trainers that validate first ask for their epoch at different times. If the first did not ask for an early start and a later one did, the master began the stream again in reading order, for nothing:
  3 of 16,000 jobs sent up to 1.7 times the corpus, which is tiny there. Now the order stays while members differ.
- After a launch on fewer machines, a small `--disk` could not hold the larger part beside the old slice, which stayed until trainers asked for an epoch. If they validated first, the job stopped for good
  (2 of 12,000 seeds). That slice now gives way, but only then: dropping it at every launch would lose what survivors can keep.
