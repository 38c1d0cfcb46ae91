# Mixes that change at an epoch

## The problem

`--repeat` fixes each source's weight in the job's id. Annealing on other data meant a new job, which refused the checkpoint and repeated half of what had been read.
A change of the mix must leave every earlier batch alone, and no source may repeat a sample before all of it has been read.

## The design

An epoch has a fixed number of rows, which a mix divides among the sources by largest remainder. A source stands where the mixes of earlier epochs have left it, which is one sum over the mixes.
The job's id has the epoch's length and the first mix's rows. Later mixes are a setting of the launch, like `--order-seed`, so there is no new ballot. The master cannot know which epochs a checkpoint has begun: [trainers judge that](mixes-in-a-state.md).

| question | choice | why |
|---|---|---|
| what the record stores | each `--mix` as text, and the steps | messages can quote the user's flags, and reading the record checks them again. Rows would print `web=860` for `web=86` |
| how mixes are compared | by rows | the same rows in other words keep the record as it is. Machines of a launch compare the rows too |
| the scheme | `uncoded`, on every transport | `grid` lays its shapes out for one set of weights |
| rounds of a source with several lots | cut the source's rows, and then deal them to the lots | no lot can then begin a pass in an earlier round than another ends the last |
| who refuses an unknown name | the master, just before its first ballot | only then are the change files and all holders' additions known. `run` and `up` refuse earlier if the job is new, so that a typo costs no start of the nodes |
| from which epoch an addition counts, for leases and stamps | the first whose mix reads it | by `added_at`, a branch from an old checkpoint would read a source that its lease does not cover. By epoch 0, `corpus add` would end the lease in hand |
| disks, memory and forecasts | by the mix with the most bytes. Forecasts take the `--repeat` job that is like it | no forecast had to learn of mixes |

## A short epoch cost as much as the corpus

The first version was right, and planned as if each epoch were a pass. `cargo run -p reshuffle-plan --example mix_cost` plans epochs of 1,024,000 samples from 64 sources, for 8 workers and 256 readers.
These are single runs of a debug build on a busy machine. Each row has its own change.

| | first version, 100 million samples | change | now, 2 billion samples |
|---|---|---|---|
| a sender's plan of a first epoch or a jump | 56 s | go through the rows that are due, and not through all ids | 1.4 s |
| a worker's share of a step, early and late in the pass | 0.20 and 0.66 s | only the bands that the epoch reads have clocks | 0.12 and 0.12 s |
| the memory that a worker expects to need, and is refused without | 10 GB | count one spare for all sources, and no unread samples | 0.25 GB |

For the same reason a first epoch under `peers` does not go in file order if it has under half of the corpus. That would scan the whole manifest. Senders mirror the shards instead.
`tests/test_mixes_from_a_store.py` reads one pass in eight epochs, and the store serves each shard once, in one request. The first epoch touches nearly every shard, so it waits for all mirrors, [unless it is shorter still](#the-first-epoch-waited-for-a-whole-pass).

With 2.2 billion samples in 64 sources and 20 mixes, `plan` took 1.5 s. `show` took 1.1 s for a step of epoch 0, 5,000 or 1,000,000 (`benchmarks/mixes.py commands`, one run, debug build).

## Trainers waited from the fourth epoch on

We expected no wait, since an epoch is fetched while the last is read. Under `peers` that held until the disks were full. A worker keeps what it has read for later passes, and to spare that,
the next epoch waits for trainers' discards. [That trade](what-peers-keep.md) was made for a corpus that nearly fits. In one pass over a large one, nothing that is kept is ever used, and trainers that do not discard waited for the whole fetch.

Our first guess was the repeated source of the second mix, because the waits began soon after it. The log showed no fetch at all until the trainers asked.

Now what is kept makes way at once, unless all of the mix's sources fit on the disks. The source that is read least still goes first.
We also thought of sparing only the sources that fit. With many of middling size those fill the disk towards the end of a pass, and the wait would be back. It was not built.

`benchmarks/mixes.py idle` has four workers, 130 million samples of 4 KB, a link of 1 Gbit/s, and epochs of 262 MB that take a minute. Each figure is one run of a debug build, over four epochs after the first.

| idle, while builds shared the cores | before | now |
|---|---|---|
| `peers` | 1.5% | 0.73% |
| `relay` | 0.34% | 0.47% |
| `multicast` | not run | 0.64% |

The waits that remain, 0.2 to 0.5 s an epoch, were not broken down. Relay's two figures differ only by noise, since its path did not change.

`benchmarks/mixes.py link` counts what senders send under `peers` beyond each sample once, in epochs' bytes, with eight workers and a spare of 2.

| | modelled | before | now |
|---|---|---|---|
| one pass in 24 epochs, the change planned | 0.07 | 0.07 | 0.12 |
| the same, changed at a relaunch after its first epoch had been delivered | 0.24 | 0.65 | 0.91 |
| many passes, planned | 0 | 0.00 | 0.00 |
| many passes, changed at a relaunch | 0 | 0.36 | 0.36 |

The model lets a worker use whatever it holds. A real one finds a sample's keeper by the present mixes, and so forgets what only the old mixes had delivered. That happens once for each late change, and was left.
The count may also miss what the first launch had fetched for the epoch after its last.

## The first epoch waited for a whole pass

An independent tester read epochs of 2% of a bucket: 169 MB in 40 shards, behind 10 MB/s. Each sample waited for its shard's mirror, so the first batch came after nearly the 17 s of a pass.

| option | |
|---|---|
| no mirrors | a request for every sample, for the job's whole life |
| read singly whatever has no mirror yet, with no limit | with little training time, much of the corpus is read twice. Not run |
| the budget of an early start: a sixteenth singly, and then a sixty-fourth of what arrives | chosen, for epochs of up to a sixteenth. A longer one would spend the budget and still wait |

Epoch 0 now comes after 2.3 to 2.6 s, in one run under `relay` and two under `peers`, with a debug build and no training time. The price is 1.09 to 1.10 passes, and about 1,000 requests where 40 would do.
The wait has only moved if trainers outrun the store: epoch 7 came after 20 s. A job that takes longer over a sixteenth of its corpus than the store takes over all of it never waits.

## Other figures that went by the corpus

- A worker's patience with a busy owner, and the room under which it calls itself cramped, went by the corpus's bytes for each worker. Both now go by the heaviest mix's epoch. Only the patience has a test, and no recovery was timed.
- Before indexing, `run` left each worker room for slices of the whole corpus, so machines with room for a share got none. A listing does not count samples, and to index a shard of each source first would read the store again.
  An epoch is now taken for 1 MiB a sample. If samples are larger, shares that prove too large are given back, as for any low estimate.
- Printed shares counted holes as samples: 50% for a source of 70 samples among 64 readers, whose batches had 35.4%. They now leave out holes, drops and takedowns. The shares of the bytes take a dropped sample for one of its source's mean size.
- A machine with other mixes waited for `--launch-timeout`, as for any other setting, since the head may be another job's. Its message quoted mixes without their zeros, which no launch takes.
  It is now refused at once, if the head still gathers machines and all else is equal. Once a launch runs, such a machine still waits: it may be early for the relaunch that anneals. The head waits on too, so only the odd machine has to be started again.

## What the checks found

- The simulation draws schedules, and launches that add, replace or cancel mixes. Of about 2,000 seeds one failed: a worker divided by zero as it laid out tiles for an empty slice.
- With a source's place taken from the present mix alone, 25 of 50 seeds fail. That bug is in `tests/planted_bugs.py`.
- With a release left standing under other mixes, none of 850 seeds fails. We suppose that workers plan the slice again and fetch it. A unit test of the master pins the overruling instead.
- The simulation has no change files, and so no mix there reads an added source. The planner's property test and `tests/test_mix_jobs.py` do.
- The benchmark found that a mixture of generated sources with computed manifests was called damaged.

## What is left

- A mix is sent uncoded. On relays or multicast, a job of many passes gains nothing from coding.
- A late change sends samples again that peers hold. To find them, the record would have to keep the mixes under which each delivered epoch was dealt, and every keeper would be looked up under each.
  That changes the record and the planner, to save under one epoch's bytes once for each late change. It was not tried.
