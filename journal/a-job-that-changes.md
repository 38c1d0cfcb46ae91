# A job whose corpus or order changes

## The problem

A job's settings never changed: every node compared them whole, and its disk was tied to their hash. Mixtures, growth, removal and a second job each need something to differ under the same disks.

## Mixtures

A list of manifests would have touched every place that keeps, copies, pins or remakes one. So **a mixture's manifest is one file: its sources' manifests end to end,** with a summary. Launches and `--manifest` needed no change.
Keys get their prefix as they are read. That nearly gave trainers compressed rows, since the mark of a compressed sample is a hash of its key. Trainers now also try the key without its first folder.

## Changes are ballots on the settings

Additions, removals and the order are in the settings, but not in the job's id. A change raises the roster's version, so every node begins its goal again as after a change of members.

- **A removal counts from a release's serial, not from an epoch.** An epoch's number would bring the samples back after a resume into an earlier one. With serials, trainers keep the slice that they hold, also while its rounds still arrive.
- **A worker overwrites all its free room once.** It cannot find the old copies, which were freed epochs ago, nor tell from an XOR's id whom it contains. That costs one write of the free room for each removal and restart.
- **An addition that is overruled frees its ids for the next.** A worker from the lost history would then hold sound samples under wrong ids. It notes, in the same save as the record, that it has seen additions vanish, and from then on drops added samples whenever the additions change or it restarts.
- Two caches were keyed by the membership alone, and plain streams went by ranges of ids. Until those knew of changes, the epoch of an addition cost 0.9 passes in place of under 0.35, and a stream waited for ever for a dropped sample.

## The epoch in which samples are dropped

A release's slices were fixed, so trainers that restarted within the epoch of a drop were handed the dropped samples again. Three designs, in the order tried:

| design | what was wrong |
|---|---|
| release the epoch again if every worker has restarted | It guessed that the trainers had restarted too. Workers served the old release for half a second before the new master overruled it. Once that was mended, trainers that restarted beside others that read on waited for ever. And trainers that restarted on running nodes still got the samples |
| release it again whenever a trainer asks again | Not built. A release needs every rank to ask, so one rank that restarts alone would hang in the same way |
| **keep the release, and leave the samples out of what is handed over** | No ballot and no barrier, so nothing can wait for anybody |

The worker says which cells of the slice each later drop has emptied, and the client hides them. The number of those drops is part of the slice's lease, so a loader process reopens just what its parent has.

Ranks may then hold different editions of one release: one has restarted, or a drop fell between two ranks' requests. With the tables of a new release that would hang DDP, since `tail="drop"` ends an epoch by its holes, and would move samples between a machine's ranks, which take turns.
So **ranks divide by the release's table, and only then pass over the dropped.** Under `"uneven"` they divide as if nothing had ever been dropped, which also lets a count of samples be carried across a drop. That state used to be refused.

- `corpus drop` exits once the ballot has passed, which a worker hears a moment later. A worker that has voted for a drop therefore hands out no slice until it knows the outcome.
- A worker that is cut off from the master while the ballot passes cannot know of it, [so it asks](bugs/security/a-cut-off-worker-served-dropped-samples.md).
- A launch still releases the epoch again. It is the operator's word that all trainers are new, and it gets the bytes off the disks in a job of one long epoch.

### A sample that cannot be read

The first thing that an operator drops is a file that has gone bad. Leaving it out of the handed slice was not enough, in three ways, and each hung a test until it was mended:
a worker waited to hold the whole released slice before it answered; it fetched that sample for ever; and a release that was still filling, as with rounds or an early start, never became whole, so no later one came.
So **a dropped sample is given up once a fetch of it has failed.** The slice then counts as whole without it, and it is sent for again only while a read waits. It keeps its room, so nothing else in the disk's plan moves. A sender passes over a block that it cannot make for want of one.

A read that was already waiting for it still hung. It is now refused once fetches of a dropped sample have failed for 2 s. To refuse at once would be simpler, but trainers are promised their slices, and with rounds most samples are absent for good reasons.
`Dataset` then pads or shortens the batch as for a hole, so ranks keep their steps, and `Stream` goes on.

The first attempt (2f02fe97) had a filling release go by the latest removals. It passed every test on real nodes, but 7 of 3,000 simulated jobs failed. Trainers kept dropped samples that the plan no longer had room for, which stopped the stream, and budgets shrank under what was held.

## Millions of dropped samples

The list is in the record, which every worker saves at each ballot, and was capped at 100,000 ids.

| form | 2 million of 6 million | |
|---|---|---|
| a list of ids | 5 MB at a worker and 15 MB in JSON (derived) | over a worker's 4 MiB header and etcd's 1.5 MiB request |
| **the Rice code of the gaps** | 0.70 MB at a worker, 0.97 MB at the master (one run) | within a bit an id of the least. Copies of the settings share it |
| outside the record, named by its hash | not built | it has no limit, but a worker could vote for a list that it lacks, and a master with no record would need a second way to recover |

The limit is now in bytes: 3 MB, or 1 MB with etcd, or 1 GiB over the members, since each is sent the whole list. With a third of 1.5 million samples dropped, epochs took 8 to 11.5 s, against 11 to 13 s before, on an overloaded machine.

Ids go by size, so no key can be looked up. `drop` reads only the sources that its keys name, in batches on all cores, and stops at the last key: 2.6 s for one key among 1.5 million there. An index of keys would cost every manifest 8 bytes a sample, for a rare command.
Manifests keep dropped keys and hashes, since the job's id is their digest, and ids are their places.

## Growth beside a validation split

The split's ids followed the training samples', where added samples go. Moving them at the first addition would let a late block, which names only its id, pass for an added sample.
So a job with readers numbers its split from 2^34 from the start, and a sender answers only for ids that its settings have. New files that belong to the split are left out, with a warning.

## Machines that have no record

With no etcd, machines that were all new founded the job again from its flags, and trained on dropped samples. Machines of an earlier allocation did the same from their old record. Only a checkpoint from a later epoch could tell.
A job that expects new machines has `--manifest`, so **the changes are kept beside it.**

| choice | why |
|---|---|
| the master writes them, not the command | It has the path and the credentials, wherever the command runs. It also catches up if the command was killed, or the job is pinned later |
| numbered files that are written once | Stores already had to honour "create if absent" for the manifest. Nothing is listed or overwritten, and two jobs on one manifest cannot lose each other's changes |
| each has only the new removals | Whole copies would grow with the square of the drops |
| they are merged into any record whose workers have all restarted | One rule serves blank and old disks. A running job's record needs none, so a master that restarts within its launch does not wait for the store |
| they go by the job's name and id | A sweep has many jobs with one manifest and one id |
| senders keep the manifests of added sources there too | One cannot be made again once a dropped sample's file is deleted |

A job with neither has no place for them. The user's cache was considered, and left: it is shared only by luck, and a job begun afresh would inherit changes unasked. The command warns.
The worker also writes the count of changes after the lease, so that any checkpoint saved after a change names it, with no request. It used to name only those from before its slice.

A launch skipped listing a changed corpus, since files of dropped samples may be gone. But with `--manifest` it listed all the same, and refused the job for ever. Now the check excuses just the files whose samples are all dropped.

## An addition after going back

An addition counts from the epoch after the last release, so in a job that has gone back it changes epochs that have checkpoints. A resume from one trained 48 of 600 samples twice, with no error.
Counting from the highest epoch ever released could put the addition off for days. To keep both orders, every request and release would have to name its additions. So a state now names its epoch's number of steps, and is refused if that has changed.

## A second job

**Nodes count the layout's epochs, and the offset is applied at the trainers' socket.** A second job's epoch 0 is then simply the next epoch, which has often been prefetched. With the offset inside the planner, the last release would have had to be epoch -1.

A master's flags change the order only if no worker has run since the last record. Otherwise a standby with old flags could reorder a running job.

Between peers, a new seed is a new job with a new record. The launcher gives the store the new id, and leaves the old settings and last release with the worker. The first epoch is then an exchange from those owners: under 0.02 passes of payload, where it was 1.0.
`up` does the same. A worker that was started by hand must be told the new seed: a blank master with another seed may be a typing mistake, and would end the job that the disk belongs to.

[Small spares, rounds and thinned sources](what-peers-keep.md#a-new-seed) took more.

## Measured

One run for each transport: 16 workers, 64 readers, 16,000 samples of 8 kB. Link bytes are in passes over the first corpus, with `plan`'s in brackets.

| | before | the epoch that adds a tenth | after | four epochs after dropping 1%, over that | a second order's first two epochs |
|---|---|---|---|---|---|
| relay | 0.151 (0.151) | 0.252 | 0.171 (0.171) | 0.0075 in all | 0.089, 0.171 (0.171) |
| multicast | 0.155 (0.155) | 0.258 | 0.175 (0.176) | 0.0081 in all | 0.092, 0.175 (0.176) |
| peers | 0.000 | 0.101 | 0.000 | 0.0004 in all | 0.001, 0.001 |

The second order's first epoch had been partly fetched by the first job.

## A first name brought dropped samples back

Changes beside a manifest are filed under the job's name. The check of promises dropped samples from an unnamed job, and then launched it with its first `--job`.
On the old machines the name adopted the record, and with it the drop. On new ones the same line founded a fresh job, and trained on the dropped samples with no word.
With only a new head, it was refused because a dropped file had been deleted.

- Letting every name inherit an unnamed job's changes would be a guess: a named job may share the manifest with an unnamed trial that added a source.
- So a master now refuses to *found* a named job whose unnamed twin has changes that no name has adopted. The line gives both ways on. Until then, checks of the corpus allow for those changes, which lets a new head find the workers' record.
