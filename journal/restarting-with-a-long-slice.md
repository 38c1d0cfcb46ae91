# Restarting with a long slice

Under `ring`, a worker with a slice of 2 million holds 5.2 million samples. After a restart a trainer [waited 16 s for its first read](tiny-samples-in-long-slices.md#a-slice-of-2-million), a heartbeat came 1.5 s late, and the worker took 930 MB.

    make bench-worker ARGS='--workers 8 --slice-samples 2000000 --sample-size 2000 --epochs 1 --dir /dev/shm'

| | aim | `5dbe15ed`, one run | `f7986474`, three runs |
|---|---|---|---|
| restart to first read | 2 s | 16 s | **2.02, 2.05, 2.00 s** |
| until all is read back | | about 16 s | 9.8, 8.7, 9.3 s |
| latest heartbeat | 0.1 s | 1.46 s | **0.26, 0.24, 0.22 s**; after the restart 0.32, 0.18, 0.20 |
| memory | 600 MB | 746 | **779, 770, 768** |
| the same from the restart on | 600 MB | 929 | **949, 975, 958** |
| an epoch | 240 s | 23 s | 19.4, 15.9, 16.1 s |

The machine had 32 cores, and ran two small jobs of the same benchmark at the start of each run. The older figures are from another machine of that kind. So the restart is level with its aim, turns miss theirs, and **memory has grown by 3%**.

## The restart

It scanned the index, planned the next epoch, turned to that plan, and then listed the slice while it read everything back. A first read needs only the scan, the released slice and its list.

| option | outcome |
|---|---|
| List before reading back | Built. By the profile it would leave 9.5 s of scan, plan and turn. It is all that a job gets with rounds or added samples, or in an early start's first epoch. |
| **Work the released slice out while the store opens, and hand it over before any plan** | Chosen. A long slice was already handed over so after a release, so trainers meet no new state. |
| Save the list, or the store's table, on the disk | Not built: one more format that can be stale, and it passes the allowance for bookkeeping. |
| Hand over a list with gaps, and fill them on request | Not built: a normal start promises every sample, and trainers that ask for all keys would wait as long. |

The disk's record only says which slice to work out. It is served once a master has confirmed that very release, and every sample is listed, but for the discards that were saved.
If later discards have left the disk, the trainer waits for the plan as before. Samples are served unverified, as they always were after a restart, since trainers hash what they read.
A job with added samples is left out, because their ids may have gone to others, and only a plan removes those.

Opening the store then was the longest step:

- Up to six threads decode the index, a megabyte each. A key can spell out a record, so a thread's work counts only if the scan from the front comes to its first record.
- Long lists are sorted, and `ring`'s lanes replayed, on up to eight threads.
- The plan that only keeps what is held is made in one pass. It went through all the passes of a real one.

**None of these was timed by itself.** One profile on an overloaded machine had 1.7 CPU s for the thread that opens, mostly to fill the store's table, and 1.3 s for the loop to list. Listing by the store's rows, with no second lookup, came after that.
Both are bound by one thread's cache misses. To go lower takes a table in shards, and tasks that find positions themselves.

## The longest turn

The suspect had been the pass for the needs. A profile showed a larger cause. While the cache is lent out for a new plan, trainers go on reading, and the loop then applied all their discards in one turn: 3 s on the overloaded machine.
They are now queued, and 32,768 are applied in a turn. So are those that a restart restores. The pass for the needs prefetches too. The two were not timed apart.

What is left are single passes over the plan's millions of rows. A later profile shows those for the segment limit and the needs. By reading, the same goes for a trainer that gives up a slice it never discarded, and for the start of an exchange.
Each would have to become resumable, or a total that is kept in step. That was not built.

## Memory

A turn now reuses the old plan's memory for its list of what is held, and a restart makes no share of all that it holds. Neither lowered the peak, which in the two traces of resident memory comes while the next epoch is planned.
Why it grew is not traced. The new threads' heaps and the queue of discards are likely. By arithmetic, in MB:

| the store's rows and table | the plan's rows and arrivals | two slices, with positions | `ring`'s cursors | lists, discards, checks | buffers | the next share, while it is planned |
|---|---|---|---|---|---|---|
| 210 | 200 | 85 | 45 | 50 | up to 80 | 200 |

The first six agree with the 650 to 700 MB seen within an epoch. So no trimming reaches 600. It takes one row for the store and the plan, and a share that is streamed into it. That was not attempted.
