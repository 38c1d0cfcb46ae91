# What bounds one worker

[The last attempt](a-workers-pipeline.md) left one worker at a quarter of its bare loop, with no known cause, and a slice of 2 million far from its aims. **The aims are still missed.**
This says what was found, and what each change gained as far as it was measured. Unless it says otherwise, a figure is one run.

## Samples of 1 MB

Commit `83bf3a5b` lets the environment choose among variants, and has the script. On a quiet VM of 32 cores, with `--seconds 1.5 --corpus 2GB`, in Gbit/s:

| variant | coded | between peers | first epoch | on a disk |
|---|---|---|---|---|
| bare loop | 43 to 50 | 58 to 70 | 59 to 65 | 22 to 23 |
| two relays, two senders, and the whole job's stream | 11.9 | | | |
| only the groups that this worker hears; below, this is the start | 12.4 | 12.4 | 8.2 | 6.8 |
| one thread writes, not up to four | 13.1 | 12.5 | 7.4 | |
| up to six, one for each MB | 12.2 | 12.0 | | |
| reading back 256 KiB at a time | 12.9 | | | |
| a backlog of 96 MB, and relays' queues of 32 | 11.9 | | | |
| eight requests to each peer, not four | | 12.4 | | |
| both of those | | 12.5, with six writers | | 6.4 |
| the worker on 8 cores, and its feeders on 24 | 14.1 | | | |
| **four relays and four senders** | **15.5** | | | |
| those, with the long backlog and queues | 18.6 | | 10.3, with six writers | |

- **The store is not the bound.** Neither the number of writers nor the length of the backlog moves any row, and in a first epoch the worker's memory stays at 41 MB, so its backlog is empty. My first guess, the file's one write at a time, was wrong.
- **The feeders and their links are.** In a profile of the coded row, senders and relays took 2.6 times the worker's CPU, on as many cores. Two links give 12.4 Gbit/s whether they lead to relays or to peers, and four give more.
  `make roofline` now uses four of each, and sends only what the worker hears. That takes its row from 0.27 to 0.36, and **is a change of the benchmark, not of the product.**
- Why one link stops near 6 Gbit/s is not traced. A peer reads one request at a time for each caller, with two hand-offs between threads for each MB. That is the next thing to try.
- **CPU bounds the aim itself.** The worker takes 2.5 to 3.1 CPU s a GB when coded, and 3.6 between peers, where it also serves. At 0.65 of the bare loop, the latter would take 19 of its 16 cores, and its two peers twice that.
  The profile is flat: hashing 18%, the kernel's copies 21%, the cipher 7%, and waking about 10%. Copies could be spared only by a lasting mapping, which counts the whole store as the worker's memory.
- Reserving the data file on tmpfs zeroes every page on one core, before the first write. Eight threads that fill a mapping (`206c0b67`) took a first epoch from 7.4 to 8.2 Gbit/s, for 3.9 CPU s a GB in place of 2.1. That was taken out.

## A slice of 2 million

| change | gain |
|---|---|
| The coming slice is listed while it arrives, each time half of the rest is there. After the last sync its entries only turn readable. | `benchmarks/long_slice.py`, old and new side by side on an overloaded machine: a first epoch's list came 0.25 s after the release, not 7.0 s |
| A plan's row takes 24 bytes, not 40, and the store's 32, not 40. Plans are built by one merge of sorted lists. | in that job, the worker took 371 and 416 MB in two epochs, not 474 and 456. Under `ring`, with 5.1 million samples held, `make bench-worker` peaked at 876 MB, and at 1,003 MB after its restart. It had taken 1.2 GB |
| Short samples are hashed side by side, when decoded and when read back. The index is read in stretches, and no further than its records. Outcomes find their rows with no search. | with the above, `bench --transport peers --workers 2 --samples 1000000 --sample-size 500`: workers took 51 CPU s, not 60. Not measured one by one |
| Totals spare the passes for fetches, needs and dispensable room. The walk for the segment limit, pins, discards and the sum of moved bytes prefetch their rows. | the walk had been a tenth of all CPU, in single turns. The gain was not measured |

**A fault that this found.** Each discard is a connection. While the worker turns to a plan it read no link, but still accepted them, and ran out of 20,000 descriptors. It then could not share its list or save its record.
The shell now reads a caller that has hung up even then. To accept nobody meanwhile would have stalled the trainers, and lost their discards.

**What is left.** No function has over 8% of a tiny sample's cost. A worker looks each sample up about eight times an epoch in each of two tables, and reads its record twice and its bytes once by a system call each.
Four times the speed would take one table by row for both, and samples that are served and listed in runs as they lie on the disk. That was not built.
A restart still scans the index, plans, turns and lists, one after another. The scan now reads 64 KiB at a time.
The one run since had up to twenty times more work than cores: epochs of 1 KB samples took 178 s, a heartbeat came 7.9 s late, and a restart took 63 s. So neither short turns nor a quicker restart has been shown.
[The next attempt](tiny-samples-in-long-slices.md) measured both.
