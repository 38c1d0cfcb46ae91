# Three figures that were worse than 0.4.0's

**The problem.** After the work on [short](runs-of-short-samples.md#against-040) and [long](cold-long-samples.md#against-040) samples, a restart took 0.34 s for 0.26, a worker took 4 to 6% more memory,
and a cold epoch of eight workers ran at 0.89 of the rate. None had been traced.

Unless a figure says otherwise, it is from `benchmarks/variants.sh` at `7888c2cd`, which ran 0.4.0 and each variant in turn, three times, on a quiet EPYC of 32 cores.

## Memory

By `heaptrack`, at 4 KB, the live heap peaked at 124 MB against 0.4.0's 119, while about twice that was resident. The rest is mostly memory that has been freed, and that glibc keeps for the thread that freed it.
A task goes to the thread that finished last. So plans, turns and the new foresight went round all threads, and each thread kept the room for their tables. **Those tasks now have a thread of their own.**

| | 16 workers at 500 B: the largest, MB | their period, s | one worker at 4 KB, MB | its Gbit/s |
|---|---|---|---|---|
| 0.4.0 | 214, 202, 207 | 1.58, 1.57, 1.86 | 217, 200, 207 | 2.5, 2.9, 2.4 |
| before | 233, 221, 230 | 1.14, 1.13, 1.32 | 214, 236, 219 | 4.5, 5.0, 4.3 |
| **one thread for long tables** | 198, 198, 194 | 1.15, 1.16, 1.18 | 199, 207, 195 | 4.6, 4.8, 4.7 |
| that, and `MALLOC_ARENA_MAX=4` | 161, 166, 163 | 1.40, 1.30, 1.49 | 170, 187, 183 | 4.0, 4.6, 4.1 |

Fewer arenas save another sixth, and cost a fifth in the period. `malloc_trim` after each turn gave 171 and 182 MB against 206 on a busy machine, for about a tenth more CPU. Neither was kept.

## The restart

A profile of both releases showed the same steps, and no new one before the slice is handed over. It did show a waste in both: the store's table was sized for records of 80 bytes, these are shorter,
and so it was made anew in mid-scan, in no order. That was an eighth of the opening thread's CPU. It is now sized by the records that the scan has seen.

`replaced_machine.py --transport peers --slice-samples 500000 --keep-folder` gives the seconds to a first batch, for three restarts a run.

| | | median |
|---|---|---|
| 0.4.0 | 0.32, 0.31, 0.35; 0.32, 0.32, 0.29; 0.31, 0.35, 0.38 | 0.32 |
| **with the table sized so** | 0.30, 0.39, 0.37; 0.29, 0.28, 0.32; 0.28, 0.30, 0.35 | 0.30 |
| that, and no plan until the slice is listed | 0.26, 0.29, 0.28; 0.27, 0.35, 0.29; 0.28, 0.30, 0.32 | 0.29 |

The code before was not in this series, so the table's own gain is known only from the profile. A plan with tiles runs on several threads beside the listing, and the last row puts that at 0.01 to 0.02 s.
That is within the noise, and the exchange would begin later, so it was not kept.

## The cold epoch

**The 0.89 came from timing one epoch of about a second.** The clock starts when the last trainer has its slice, and the others' workers copy meanwhile. In single epochs on a busy machine up to 0.4 of a slice
was written before the start, and as much of the next before the end. Over four epochs that evens out:

| `cold_epoch.py --sizes 1000000 --workers 8 --slice-mb 200 --epochs 4` | MB/s | bytes written for each byte trained |
|---|---|---|
| 0.4.0 | 949, 959, 935 | 0.69 to 0.71 |
| before | 1,120, 1,005, 1,114 | 0.63 to 0.69 |
| with the change below | 1,076, 1,081, 1,047 | 0.65 to 0.72 |

**But some trainers did get their slices late,** by 0.2 to 0.5 s, and more often than in 0.4.0. I blamed the sync of the job record, and had the exchange wait for that (`57f6754d`). Nothing changed: it takes 1 to 7 ms.

A log of each task's time showed *shrinks*. The budget follows the larger of two slices, so with uneven sizes it falls a little after many releases. The file is then cut, the samples at its end are moved and synced,
and a short slice is not handed over meanwhile. A file that also keeps an earlier slice is full to its end, so it has more to move.

**A file between peers with a spare of 1.5 or more now has slack.** It shrinks by a 16th of a slice more than it must, and grows only for an eighth or more. That costs up to an eighth of a slice of the earlier copies.
Only ceasing to grow (`fb79a846`) was not enough, since each new low of the budget still cut the file.

In one run each of 88 hand-overs on a busy machine, 24 came more than 0.1 s after their epoch's first. Now 10 do, and in 0.4.0 9 did. The epoch's rate is the disk's, and did not move.

## What else was tried at 4 KB

The worker's rate in memory is furthest from its aim there. Its profile is flat: the kernel's copies take 15%, the hash 8% and the cipher 6%, and no function of ours takes 1.5%. These are Gbit/s, beside 4.5, 5.0 and 4.3 as before.

| | | |
|---|---|---|
| lanes write short samples too, while they are warm | 3.8, 4.3, 3.9 | It took 11% more CPU, most likely for each sample's ticket, and 50 MB less memory. |
| a backlog of 12 MB in place of 32, so that samples stay warmer | 4.4, 4.9, 4.3 | It took 30 MB less memory, but a slow disk needs the backlog. |
| huge pages on tmpfs, however long they take to get | 4.4, 4.8, 4.2 | Looking pages up was 6% of the CPU on a busy machine, which gets few. |

None was kept. A sample's original size is now read where it is hashed, which takes a cache miss off the event loop: 0.9% of the CPU by the profile, and not timed by itself.

## The last series, on a busy host

`2bf1de4a` and 0.4.0 ran in turn, three times each, on 32 cores of an EPYC. **Its host was busy:** in a run of two or three minutes the cores waited 19 to 478 s for it, against mostly under 11 in the earlier series,
and 0.4.0's first run was by far the least disturbed. So these ratios say little either way. Cells have 0.4.0's runs, ours, and the ratio of the medians.

| | 1 MB | 110 KB | 4 KB | 500 B |
|---|---|---|---|---|
| a worker in memory, Gbit/s | 9.5, 7.3, 6.9; 9.4, 8.4, 8.5: 1.17 | 9.4, 6.8, 6.2; 8.5, 7.4, 8.6: 1.24 | 3.2, 2.1, 2.1; 3.2, 3.2, 3.9: 1.50 | 0.54, 0.40, 0.45; 0.63, 0.62, 0.66: 1.40 |
| our share of the bare loop | 0.58 to 0.61 | 0.58 to 0.68 | 0.32 to 0.35 | 0.07 |
| its memory, MB | 116, 111, 111; 107, 104, 103: 0.94 | 156, 150, 148; 113, 111, 118: 0.75 | 213, 186, 196; 186, 200, 199: 1.02 | 150, 155, 140; 139, 156, 136: 0.93 |
| a cold epoch of 64 workers, MB/s | 905, 518, 514; 787, 671, 659: 1.30 | 596, 350, 490; 589, 589, 658: 1.20 | 120, 47, 51; 295, 277, 293: 5.7 | 48, 35, 47; 213, 110, 157: 3.3 |
| a lone cold trainer, MB/s | 729, 594, 660; 587, 513, 803: 0.89 | 318, 251, 319; 423, 690, 703: 2.2 | 51, 13, 33; 193, 213, 192: 5.8 | 5, 4, 6; 83, 51, 60: 12 |

The four cold epochs of eight workers had 973, 657 and 663 MB/s in 0.4.0, and 712, 624 and 785 now.

**The restart was slower than 0.4.0's in every pair:** the runs' medians were 0.28, 0.40 and 0.39 s, against our 0.47, 0.52 and 0.46. So it is level only where cores are free.
The likely cause is the plan with tiles, whose threads run beside the listing. Putting that plan off (`f73ae72f`) was not tried on such a host.
