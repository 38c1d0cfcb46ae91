# A worker held three times its backlog in blocks

**How we knew.** `test_a_sample_of_300_mb_passes_through_bounded_memory[0.001]` failed once: two workers peaked at 160 MB, where 150 are allowed. An idle worker of the test's build takes 38.

**The cause.** The backlog's bound of 32 MiB counted only blocks that awaited a decode or a place. Four other things held blocks, each with a bound of its own, and those added up.

| what | up to, MiB | now |
|---|---|---|
| each of eight decodes took a buffer as long as its block, for side information | 32 | that is read 256 KiB at a time: 2 |
| the write under way | 20 | counts towards the backlog |
| blocks that lack a frame. At a loss of 0.1% that is over a third of all 4 MiB blocks, and a repair waits behind the relay's whole queue | 64 | count towards the backlog. Alone they never stop the reading, or their repairs would not come |
| what a socket's thread read ahead | 20 | 12: it stops once it is 3 MiB ahead |
| idle buffers of sizes that no longer come, in two pools | 112 | a fresh buffer takes their place |

So a worker of this test cannot pass about 133 MB, for which sixteen blocks must await a repair at once. The relay's bound is about 130: one full queue, and one sender's window.

Peaks in MB over 20 runs each, as least, median and most, with three to four times more work than cores:

| | before | after |
|---|---|---|
| the larger worker, with loss | 113, 130, 150 | 95, 100, 122 |
| the same, with no loss | 65, 98, 103 | 72, 78, 83 |
| relay, with loss | 90, 101, 113 | 81, 102, 113 |
| relay, with no loss | 69, 85, 94 | 73, 92, 110 |
| sender, with loss, less the 134 that the test allows its repair cache | 39, 48, 73 | 39, 45, 69 |
| sender, with no loss | 84, 89, 93 | 83, 89, 93 |
| master | 45, 46, 46 | 44, 46, 46 |

With the old read-ahead, ten runs with loss gave the worker 104 to 117. Pausing the workers at random, for up to 1.3 s, took it to 122 at most, and the relay to 118.
To give up unrepaired blocks sooner would lower the bound further, but each then crosses the link twice.

**The sender's margin was an accident of the load.** With only about as much work as cores, its figure with loss reached 128 in 50 runs. Each request for a block that it had let go within 250 ms raised its repair cache by eight blocks,
so the faster the machine, the more it kept. That cache may now grow by only a sixteenth of the bytes sent, which is 38 MB in this test. In 40 such runs its figure was then 74 at most. The worker's was 126 at most, over all 90.
What this costs a lossy link in its first gigabytes was not measured.
