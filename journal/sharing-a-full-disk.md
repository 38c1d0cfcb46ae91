# Sharing a full disk

*The two limits are now one, the length of a file that is reserved up front: see [the worker's rebuild](a-worker-that-never-waits.md).*

## The problem

A worker gave up side information only when its own write failed. Under `up` all workers and the master share one file system, so those who
came first kept their copies, and whoever came last waited for ever. Six workers with 600 samples of 50 kB, on a tmpfs of 1.3 corpora,
never got epoch 0. Every worker held its slice there: it was the **master** that had no room to save the release.

## Options

| option | verdict |
|---|---|
| `up` picks a `--disk` that fits | Room comes and goes later, and workers can be started by hand. |
| the master tells a starved worker's neighbours | Exact, and a lone worker loses nothing. But it needs names for file systems that hold across containers, and a master that cannot save says nothing more. |
| **each worker keeps side information out of the last room** | Chosen. No message is needed, and it also serves the master, a worker that cannot make its folder, and another job. |

The reserve is 1 MiB, which holds the longest record, plus the largest sample: a write that fails whole must leave less than that free,
or nobody would notice. A worker looks four times a second, and gives back a sixteenth of its file, or one reserve if that is more.
Only side information goes, [unless a worker is starved](checks-that-had-been-loosened.md#a-wipe-during-a-join-on-a-tight-disk). A lone worker whose disk holds its budget and the reserve never gives any.

## Taking room again

Lifting the limit when there is room would oscillate, since all see the same room. Dividing it by the number of members is safe, but a lone
worker in a job of 240 would need hundreds of epochs. So a worker may count on that share, and beyond it grows by one sample at a
time, looking afresh before each. It stops a second reserve short, plus what the indexes may swell by (up to 17 bytes a sample were seen with
samples of 64 bytes, and 70 kB a worker with large ones). And it waits for the next epoch, or it would take the room back before the starved one had tried again.

## Two limits

I looked for a way to have one. They differ in all that matters:

| | forced | voluntary |
|---|---|---|
| set when | a write is refused | the reserve is taken, or a write is refused |
| goes below a slice | yes, so a trainer's repair can take the coming slice's place | no, or a worker would drop its slice for a neighbour's side information |
| ends | after a second, to find out by writing | as `df` shows room to spare, and after giving back, only from the next epoch on |

## What failed on the way

- A worker that never saw the reserve taken, because a neighbour always looked first, took all that was given back, epoch after epoch.
  Now a failed write of its own makes it careful too.
- Cutting the file moves samples, a move needs a second record, and a full disk has no room for a batch of those. 40,000 samples of 500 bytes
  stalled so. A batch is now as large as the holes in the index.
- With 120,000 samples of 64 bytes a worker fell silent for over 15 s. For each sample that found no room, the search for a victim passed
  over the whole readable slice. Those samples now sort last, and the search ends at the first.
- The simulation caught samples being moved between listing their places and sending the list. A trainer would have asked again, but moves now come first.

## What a check from outside found

It let another process take every block as soon as it was freed.

- With no hole in the index, the samples at the file's very end were dropped to make room, whatever they were. Five workers of six could then
  not read their released slice until a sender came back. Giving room back now drops no sample of a slice.
  That left a file whose index was exactly full never cut, which I had waved through by weakening its test. So the index keeps 512 bytes for moves alone.
- Without it, 40,000 samples of 700 bytes stalled with files of 11 MB for slices of 4.6. Small holes split a large sample into many pieces, whose record fits no hole in
  the index; and since the file got no shorter, no more was given up. Now the last samples move first, so that every move counts, and
  a cut that fell short is followed by giving up more. Those files then came down to their slices.
- A worker kept room for its outgoing slice after its trainers had let that go, and a neighbour whose slice grew waited for ever.
- A master that greeted the workers and then failed to save left them with no goal, so they held on to both slices.

Room for one epoch's slices is not always enough. As a third worker joined two, one of those was wiped. It needed its old half of the corpus again while the
others held their new thirds, and with room for 1.05 corpora the job waited. The promise now names the larger of each worker's two slices.

The index of tiny samples still keeps about the length that the whole layout gave it. With samples of 200 or 700 bytes, and 128 bytes for each on top,
room for 1.3 corpora was enough in four runs of four, and room for 1.05 in none.

## Figures

`up` on a tmpfs, made with `unshare -rm` and `mount -t tmpfs -o size=...`, which is then remounted five times as large. Room is in corpora, with
the allowance for bookkeeping on top; the budgets come to 3. Bytes are against uncoded delivery. One run each.

| workers, samples | room | epoch 0 | times given back, by all | bytes while short | 3 epochs after room came |
|---|---|---|---|---|---|
| 6, 600 x 50 kB | 1.05 | 1.3 s | 4 | 1.02 to 1.06 | 0.43 |
| 32, 6,400 x 40 kB | 1.2 | 1.8 s | 32 | 0.84 to 0.92 | 0.25 |
| 4, 60 x 4 MB | 1.4 | 0.3 s | 4 | 0.75 to 0.95 | 0.26 |
| 6, 6,000 x 20 kB | 2.6 | 0.2 s | 3, in 30 epochs | 0.19 to 0.33 | 0.20 |

A worker that is short still asks for its whole layout, and drops what does not fit. So with next to no spare the link carries a little more than
uncoded, and a `--disk` that fits is the better way to run for long. The simulation fills single disks, and has no shared one.

## The copy of the job record

A worker replaced its header by writing a new file, which takes a free block. Could a stale copy do harm? A running worker greets a master
with what it has in memory, and the newest copy wins. So the master's record must be lost, and every worker must restart on a stale copy.
That is less remote than it sounds, as equal disks fill up together. The job would then go back to an old epoch, and undo a confirmed change of membership.

Now the header and a spare file exchange names, and the spare is overwritten in place. That is as atomic as before, and takes no new block.
Overwriting the header itself would be less code, but a torn write would cost the copy and the store's identity.

## The master's own record

Workers give room back only once a master has spoken, and a master speaks only once it has saved its term. It saved by writing a new file.
So after a blackout on a disk that somebody had filled, each waited for the other, and no slice could be read.

| option | verdict |
|---|---|
| workers give room back unasked | Before a master speaks they cannot tell side information from a slice. |
| a file of ballast, deleted when a save fails | A neighbour that is waiting for room takes it first. |
| **two files that exchange names, as the header does** | Chosen. |

Unlike the header the record grows, by an event at every takeover. So both files are padded with blanks, which JSON allows, to between 16 and 32 KiB
beyond the text. When a save makes one longer, the other is lengthened at once. Where the padding finds no room the save goes on without it.
The file with the master's address is overwritten in place too.

Commands read the record with no lock, which was safe while a file never changed once it had the name. Now two saves during one read could
tear it, so a reader reads until it gets the same bytes twice. A shared lock would let a paused `status` stop the master.

## A sync for every block

A check from outside made syncs take 0.1 to 0.45 s, and 11 of its 275 runs then went 40 s without a release. Nothing was wrong but the time: one
worker made 450 to 1,270 syncs in an epoch, and said nothing meanwhile. It had a backlog and no room, so each block could be written only where the side
information of the last had been, and that waited for a sync. A nearly full disk did it, and so did a pause with tiny samples.

Headroom cures this only once trainers are out of the way, and more of it would give up copies for good. So now a worker syncs for room once in a
turn, and frees the rest without. The slower the disk, the more blocks a turn has. A crash before the next sync costs the plain sends of what those yielded.
With 12 workers, 57,600 samples of 150 B and one pause, the most syncs in an epoch fell from 1,150 to 22. On the nearly full disk there are still up to 390, but
the five stalled runs that were repeated had at most 14 s between releases.
