# Random access to rings

**The problem.** A period's seats are defined by the period before it. Yet a worker must find its slice for any epoch
without a table of the corpus, epoch 1,000 of a running job must cost no more than epoch 10, and a job may jump anywhere.

**Options.**

- *Replay from epoch 0 on every question.* No state, but the cost grows with the epoch: 4 s a slice at epoch 1,000 of the
  reference job, and no bound after that.
- *Rings made by translations in an abelian group.* Translations commute, so any epoch is a sum away, with no replay at
  all. It was considered and not built. All rings of a period would be shifted copies of one another, which is much weaker
  randomness than a fresh permutation, and a lane would need exactly c^m samples for rings of c.
- *Cursors and eras*, which is what was built.

**Cursors.** All that a period inherits is who sat where in its two or three source epochs. A worker keeps that for its own
seats only, and moves it on with two evaluations of a keyed permutation for each seat and source. A sender keeps it for
whole lanes, as 16-bit tables, which is why a lane has at most 65,536 samples. A step is a bijection, so going back one
period costs the same as going forward. Tables are built when a segment first touches their lane, and a segment is a
contiguous range of rings, so a sender with contiguous segments pays only for its share.

Tables are cached up to 256 MB. Senders go round the same lanes again and again, so evicting the oldest entry would miss
every time; the newest goes instead, and a share that does not fit replays only the excess.

**Eras.** Every 256 periods a lane restarts from fresh permutations and sends one period plain. Lanes restart at different
times and none before epoch 1,024, so a jump replays little more than 500 periods at the usual shape. By arithmetic a
restart costs its lane half as much again for one period, or 0.2% on average. The first plan was 1,024 periods; 256 makes
far jumps four times cheaper, and every change of membership is such a jump for the planner. On a job with only ten lanes,
the rare epoch with a restart sends [up to 44% more](a-month-in-minutes.md), so small corpora now have [longer eras](#longer-eras-for-small-corpora).

**Figures.** One thread of a 32-core AMD EPYC VM, with other work running.

    cargo run --release -p reshuffle-plan --example scale -- WORKERS SAMPLES 0 EPOCH SENDERS

| job | epoch | a worker's slice: from nothing, then the next | a sender's step: from nothing, then steady | sender's peak memory |
|---|---|---|---|---|
| 240 workers, 18,000,000 samples, 1 sender | 10 | 0.12 s, 0.04 s | 1.3 s, 0.7 s | 86 MB |
| | 1,000 | 4.1 s, 0.04 s | 10 to 14 s, 0.5 s | 86 MB |
| | 2,040 | 2.6 s, 0.04 s | 5 to 6 s, 0.6 s | 86 MB |
| 10,000 workers, 1,000,000,000 samples, 32 senders | 100 | 0.76 s, 0.06 s | 3 to 5 s, 1.1 to 1.6 s | 129 MB |
| the same with 8 senders, so that the cache is full | 100 | | 13 to 15 s, 5 to 13 s | 276 MB |

The worker's process peaks at 13 MB in the larger job. A sender pays "from nothing" for a period's worth of epochs, as each
phase's lanes come up.

**The permutation** is a Feistel network on a nearly square grid, with cycle walking, so it takes any size and needs no
table. Up to 16 values get an exact shuffle instead, since a grid that small mixes poorly. Replay first asked it for one
value at a time, and the 32-sender step above took 13 s from nothing. A round only rotates rows or columns, so a whole
permutation can be had by rotating a table, which brought that to about 4 s.

## Longer eras for small corpora

One epoch in 250 of the scaled job cost 44% more. A replay costs samples times periods, so the jobs with few lanes are just those that can
afford long eras. My first thought was to give every job the reference job's worst replay. But that job has 275 lanes and epochs of
minutes. A sender says nothing while it replays one lane, and after 3 s the master takes it for dead; and any restart of a node, or change of
membership, pays for a replay as a jump does. Seconds from nothing, at the end of the first era, with 240 workers and 57,600 samples
(`scale`, as above, seven runs at a time on 8 cores):

| periods in an era | first restart near epoch | a worker | a sender, in all | its slowest segment |
|---|---|---|---|---|
| 256, as it was | 1,024 | 0.02 | 0.2 | 0.04 |
| **2,330** | 9,300 | 0.18 | 1.8 | 0.4 |
| 4,096 | 16,400 | 0.31 | 3.3 | 0.7 |
| 16,384 | 65,500 | 1.1 | 13 | 3.3 |
| 80,000, the reference job's replay | 320,000 | 5.8 | 54 | 14 |

An era now has 2^27 / samples periods, at least 256 and at most 4,096. I began with 2^28, but with no spare one lane holds all of 65,536
samples, and its replay took 3.1 s; it is 2.2 s now. The upper limit is for tiny corpora, where a period's fixed cost rules: with 100 samples
an era of a million periods took 15 s to replay, and one of 4,096 takes under 0.1 s. No epoch, however large, needs more than one era and the stagger.
The first restart is put off by as much as the era grew, and lanes are staggered over 256 periods as before, so restarts now come in a cluster.

Nothing changes from 524,288 samples up, nor for any job before epoch 1,024; the test vectors for both were taken from the old code.
Jobs get a new id all the same, as at earlier changes of slices.

**Few workers** were the real obstacle. Each has a large part of every lane, and looked its seats up one by one: among four, the slice at epoch 16,300
took 17 s. A worker that follows a sixteenth of a lane or more now lists the lane's whole order, as a sender does, and that took 3.3 s.
Larger jobs gain as well: four workers with a million samples at epoch 1,000 went from 20 s to 3.8 s.

**What it costs.** The dear epoch is nine times rarer in the scaled job and none comes in the first 9,400, but it is no cheaper. And a start at the worst moment is slower:

    reshuffle bench --workers 4 --samples 57600 --sample-size 2000 --epochs 3 --first-epoch 9300

That first epoch took 9.0 s, against 2.1 s at epoch 1,000. With 240 workers sharing 8 cores it was 15 s against 5. Workers were noted as silent, and later epochs were as usual.

Restarting a lane a part at a time would remove the spike itself. But a fresh seat is somebody's old one, so the parts would have to
keep to rings of their own for a while, in both views and in the keepsakes. It was not built.

The simulation had never met a restart, since its jobs stay below epoch 1,024. Now one `ring` storm in 40, and one calm job in 24, starts just before one.
A cursor that plays on through a restart fails 6 of the first 600 seeds.

## Replaying in batches

**The problem.** Late in the reference job a restarted worker planned for over 4 s before a trainer could read, and a machine that joined for
[the rest of an epoch](elastic-resume.md) for over a minute. Under `peers` with `ring`, every epoch also followed each of 75,000 samples back through its era, one at a time.
All of it is the permutation: eight rounds, each of which hashes and waits for the last.

| option | verdict |
|---|---|
| Save the cursors, or the released slice, on the worker's disk | One more stored format that can be stale or damaged. It helps no newcomer, no jump and no change of membership. |
| Shorter eras | They change slices. |
| Have the survivors tell a newcomer its samples | It would have to trust them, and they may all be new. |
| **Take many values through each round together** | Chosen. A lane's grid is at most 256 by 256, so a round's turns are a table of 256 bytes, and the additions are vectorised. Under one value for eight columns the table does not pay, and values go singly. |
| **Follow one source** | Chosen for other workers' slices and for owners. One epoch draws on one of a lane's two or three. |
| **Ask only for owners** | Chosen. The newcomer took the senders' view, which names every holder of every sample. That was most of its time in early epochs. |
| **One thread a core, lane by lane** | Chosen for long replays. The machine's accelerators are idle meanwhile, so its cores are too. A worker's own cursors stay on one thread. |

For a whole lane, lookups in batches took 41 s of CPU at epoch 1,000. Listing the lane's order once and scattering the mates took 24 s, so that stays as a second path, which senders share.

Seconds from nothing, before and after, with 240 workers and 18,000,000 samples. Medians of three, the worst in brackets, on a 32-core VM with a load of 90 to 140:

    cargo run --release -p reshuffle-plan --example scale -- 240 18000000 0 EPOCH

| epoch | one slice | its last owners | a survivor's rest | a newcomer's rest |
|---|---|---|---|---|
| 1 | 0.19 to 0.05 (0.11) | 0.02 | 0.20 to 0.04 (0.05) | 12.7 to 1.2 (1.5) |
| 1,000 | 4.8 to 0.85 (1.1) | 0.58 | 9.6 to 0.42 (0.53) | 65 to 4.6 (5.9) |
| 10,000 | 3.0 to 0.41 (0.43) | 0.29 | 5.8 to 0.40 (0.46) | 39 to 1.8 (2.9) |

The cost does not grow with the epoch. It is highest near the end of the first era, around epoch 1,000, when no lane has restarted yet. These are one run each:

- On two cores the newcomer takes 14 s at epoch 1,000. Under `lookahead`, which replays nothing, it takes 1.6 s.
- A lone sender's step from nothing went from 13 s to 8 s. Four workers with 57,600 samples at epoch 9,300 went from 1.8 s to 0.7 s.

A real worker of that job, killed and restarted with nothing in the page cache, served its first read after 5.7 s at epoch 1,001 (one run). It now does after 1.5 s (three runs; 1.7 s at worst).
At epochs 2 and 10,001 it is 0.9 and 1.4 s. Its samples were small, so that it fits any disk; their number is the reference job's.

    make bench-worker ARGS='--slice-samples 75000 --sample-size 1024 --epochs 1 --first-epoch 1000'
