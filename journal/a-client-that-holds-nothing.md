# A client that holds nothing

**The problem.** A DataLoader forks whenever it likes, and a worker may restart, on a wiped disk, under a reading
trainer. A connection inherited by a fork interleaves two conversations. A lock inherited while another thread holds
it is never unlocked. A descriptor of the lease file outlives a wipe and shows the old lease for ever, and one of the
data file keeps a whole slice of deleted bytes on the disk, outside the worker's budget.

**Options.** The first plan was one connection behind a mutex, dropped when the process id changes, and descriptors
reopened when a read fails. On paper it already failed twice: checking the id does not free the mutex, and reads from
a deleted data file never fail. So it was not built. Instead every request dials its own connection, and every read
opens the lease file and the data file by path. There is no state left to go stale, and a fork, a thread and a
restart all need no code.

**What that costs.** `python benchmarks/read_rate.py --rounds 25`, one 32-core AMD EPYC VM, ext4, page cache warm,
other work running. These runs compare read paths only, so a stand-in for the worker listed the data file. Each figure
is one run's median share of the rate of reading and hashing a plain file (4.2 to 5.3 GB/s).

| reading 1 MB samples | runs |
|---|---|
| into a `Vec`, then copied into `bytes` | 85%, 82%, 84% |
| straight into the new `bytes`, hashed in pieces of 256 KiB | 91%, 91%, 91%, 89%, 90%, 93% |
| straight into the new `bytes`, hashed whole (kept) | 91%, 92%, 92% |

The guess that hashing each piece while it is in the cache would pay was wrong at this size, and that code went.
Part of what remains is probably PyO3 zeroing the `bytes` first; avoiding that takes `unsafe`, and the goal of 80% is met.
At 16,000 bytes the share is 66%: 21 microseconds a sample against 14. That is the price of the two opens and the
Python layer, and small beside decoding any sample.

Against a real worker, three runs of `python benchmarks/read_rate.py` on a release build of d32f14d gave 93% each, on an idle
32-core AMD EPYC VM (2.8 to 2.9 GB/s against 3.0 to 3.1; the worst single round was 88%). At `2136071` three gave 94% to 95%. Earlier versions gave 91% to 95%, and
on a busy machine a round once fell to 63%.

**Keeping the files open, for a moment.** For tiny samples a slice came to keep both files, and to open them afresh if they were
2 ms old. But only a read looks at their age, so a slice that nobody read kept a wiped disk's room, and its worker could wait for ever.
Closing them whenever the trainer waits misses loader processes, which just sit idle. A worker that was dead during the wipe cannot
truncate its old file. Opening the data file for each read again cost about 4 microseconds a read, which is too dear for so rare a case.

I had ruled out a thread to close them, since it does not survive a fork. It need not. Whichever process opens the files starts a thread that
sleeps for 0.1 s, closes them and ends; a forked child closes what it inherits at once, and starts its own. A reader still never waits for the lock.
The same benchmark, on a debug build and a busy machine, two runs each; the last row is from a later hour than the others:

| `--sample-size` | 1,000 | 16,000 | 125,000 | 1,000,000 |
|---|---|---|---|---|
| kept open | 75%, 70% | 94%, 93% | 93%, 95% | 94%, 95% |
| opened for each read | 42%, 40% | 75%, 78% | 86%, 86% | 93%, 93% |
| closed by a thread (kept) | 81%, 82% | 95%, 92% | 91%, 93% | 95%, 95% |

At first a child noticed the fork by its process id, when it read. One that never read kept the files, and on a nearly full disk that was a
deadlock: it waited for an epoch that needed their room. A fork handler in Python mends that. What is left: from Python 3.12, a fork
within 0.1 s of a read gets the `DeprecationWarning` about threads.

**One such thread for a process, not for each slice.** `bench` has all its trainers in one process, and with 1,000 of them a period grew from
under 12 s to 13.2. The time went between a release and the last trainer's request, with the CPU nearly idle: threads that start and end
take turns at the process's memory map. With `--workers 1000 --samples 120000 --sample-size 8000 --rate 426.67Mbit` on a busy 32-core VM, one run of
eight epochs each, the slowest trainer read its megabyte in 0.25 to 0.59 s with a thread for each slice, and in 0.03 to 0.19 s with one for all.

**A wiped slice is fetched ahead of its reader.** A reader asks for one lost sample at a time, and each waited for the worker's next list of
what it lacks, and for a sync. In `make faults ARGS='--only random_faults --seed 1 --samples 20000 --sample-size 300'`, an epoch with a wipe took
a minute, some 60 samples a second. Now a miss also fetches what is missing of the next 4,096 samples or 64 MiB. Fetching the whole
slice would be simpler, but would cost all of it for a trainer that had nearly finished.

**So is a damaged one.** Runs of random faults with tiny samples still had epochs of 10 to 40 s among others of a second or two. In each, all waited for one
trainer, and its worker's log showed one damaged sample every 22 ms: the same round of fetching, for each sample in turn. It was neither a
tight disk nor a timer. One bad stretch holds hundreds of tiny samples, and there were three ways into that loop:

- Bad bytes were found only as the trainer got to them. Now finding one has the worker hash the same window ahead.
- Handing a slice over stopped at the first bad record, because a lazy iterator was collected into an `Option`.
- With `--discard`, each of that run's two local ranks discards what the other has yet to read. That is a misuse, and discarded samples
  were left out of the window. Now a read of one brings those in the next 256 KiB, which is cheaper than a round.

The longest epochs, one run each on a busy 32-core VM, with `make faults ARGS='--only random_faults --samples 20000 ...'`:

| | before | the first mended | all three |
|---|---|---|---|
| `--seed 1 --sample-size 100` | 25.7, 15.3, 12.7 s | 15.0, 10.0, 8.9 s | 3.1, 2.8, 2.4 s |
| `--seed 2 --sample-size 300 --disk 2000000 --discard` | 43.3, 43.2, 40.2 s | | 5.3, 5.0, 3.7 s |

What is left is mostly the faults' own length. Discarded samples of over 128 KiB still take a round each.

**A timeout must name somebody.** With a floor of 0.2 s and then 0.5 s on timeouts, `epoch(t, timeout=0)` named nobody: the
worker's next heartbeat tells the master that a trainer is waiting, and only then does the answer come back. Now a timeout
ends as soon as it has both run out and been explained, or after 1.5 s if that is later.

**Two rules that are easy to get wrong.** A lease file that disagrees only sends the reader to the worker, because a
restarting worker may not have rewritten it yet; only the worker can refuse. And the hash that judges a repaired copy
is the one from the slice's listing, not the one that comes with the repair.
