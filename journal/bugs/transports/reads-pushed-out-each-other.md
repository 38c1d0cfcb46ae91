# Reads pushed out each other's samples, and a late plan took too much room

A sweep of 52,500 new seeds found both.

## Three reads, and room for one sample

In seed 301390003135 a job with 3 rounds and no spare gave a worker 3,552 bytes, and its three ranks waited for samples of 3,552, 2,694 and 2,064. A waiting read makes room for its sample
by letting go of all others, at every turn. So each sample was let go as it arrived, before its sync, and the worker made 922 fetches in two minutes and answered no read. A request for the validation part made room in the same way.

Now nothing lets go of a sample that a read waits for. The first to arrive is answered, and then makes way. The rule is in the cache's `unpin_until_all_fits`, which both callers use.
To give the lowest position the room was not chosen: that throws away a sample that has already crossed the link, and is about to be read.

## A plan that depended on when it was made

In seed 402390010127 a worker's disk was full as the job began, and a source was added before its store opened. There was no goal yet. A worker that had planned in time would have kept its budget
until the next goal. This one planned late, by the newest settings, and reserved the spare of the larger corpus: 280,959 bytes for 265,259.

A plan's `Target` claimed to hold all that a plan depends on, and left out the settings. It now has them. That mends a second fault, which no seed had shown:
a change that came with no goal was forgotten if the next goal was the one that the worker had already.
