# Running on

## The problem

Under a cap, a slow worker's backlog waits at the relays, and drains while the link is idle. The release waits for that worker, and the next stream waited for the release.
[On 30 machines](at-the-full-rate.md) that tail took 3.5 s, where an epoch's bytes need 18.4.

The measure here is one machine with 30 workers, 4 relays and 2 senders, each in a network namespace. Slices have 32 MB, and an epoch's bytes need 6.0 s. Each worker's port has 28% of headroom.
In each epoch three workers, drawn from a seed, have 35 to 60% of their port for 3.6 s. Trainers read and discard their slices in 1.5 s. A figure is the median of eight periods over the bytes' time.
The *bound* is the time that the worst port needs for what it carried between two releases. Other work kept the cores 55 to 100% busy in all runs but the first. No run had a wrong sample.

Before, the link was idle for 0.04 s at the start of an epoch, never in the stream, and for 1.36 s at the end.

## Options

1. **Drop the backlog, and fetch what the slice lacks of it.** An earlier trial cut the idle end from 1.5 s to 0.7, spent 0.2 to 0.45 s of the link on fetches, and showed no clear gain. Each straggler among 30 costs about 3% of the bytes.
2. **Relays pass on first what is due in the coming slice.** Not built. A block of `ring` brings a worker samples with different due dates, and under `grid` nearly all of it is due. The straggler would still need a way to finish one stream while the next begins.
3. **Let the next stream wait in memory,** with nobody turning. Not built. Every port would stand still for the tail's length, and all workers would then be stragglers, with only their headroom to catch up.
4. **Run on into the next stream, onto the disks.** Chosen. At a release the disks have room for some of the next stream, and that room is there as soon as a worker has its slice and its trainers have asked.

[An earlier entry](the-turn-of-an-epoch.md) turned the fourth down, since "a worker would have two slices to protect, and a way back for each thing that can happen". Two things make it small.
Once trainers have asked, there is one slice to protect. And the way back is the ordinary new plan, which copes with any disk.

## The design

**One rule.** The link runs on when a step is over, every member asks for its epoch, and some member is not ready. The next goal must be a plain step too: the same members, one leg, and no drop since the last release.
It takes relays, a cap and no `--loss`. The next stream is kept inside the goal's delivery, so whatever ends the goal ends it, and no code had to learn of it for that.

**A worker that is ready** turns to the very target that the release will give it, and pins the ready slice as trainers would. The release then needs no plan. Its readiness stands while all of that slice is held and trainers still ask.
Otherwise it turns back, and reads the slice back as after any new request. Until the release, the last plan's disk budget holds too.

**A worker that is behind** reads each relay as far as the answer to its probe for the stream's end. Links keep their order, so all that follows is of the next stream, and waits. A relay pauses rather than drop that.
If the worker has to fetch, it reads on, and loses those blocks.

## The attempts

All are `ring` with seed 1.

| | period over bytes | idle after the release, s | when the stream is over, s | at the end, s |
|---|---|---|---|---|
| before | 1.230 | 0.04 | | 1.36 |
| stragglers are taken to have no exceptions (`faa4ff7a7`) | 1.148 | 0.25 | not measured | not measured |
| stragglers tell their own needs (`1a5bd6ef4`) | 1.149 | 0.25 | 0.30 | 0.22 |
| and the head start is kept, and a straggler lingers (`3bfb23d66`) | 1.116 | 0.05 | 0.23 | 0.17 |

**The first broke promise 3,** which I saw only on reading the simulation's judge: senders coded against side information that nobody had vouched for. A straggler now works out the next disk plan as if its backlog had come, and reports by that *preview*.
I feared that it would lack much. But under `ring` a step's side information came three epochs earlier, and the grid's packets do not depend on it. The preview also gives the straggler's own room, so the master needs no rule for how many may be behind.

**The link then rested for 0.25 s after each release.** I blamed the straggler's port, at which the master's orders queue behind the stream. That was 0.08 s. The rest was the workers' own limits, which fell from 170 segments to 120 at the first discard:
the headroom is taken then, and an eighth of the discards is kept while the stream is not late. A stream with a head start never was. So where the link is slower than the trainers, both now give way until the stream is a quarter ahead of them.
The leeway, which costs bytes, does not.

**The ballot took 0.09 to 0.17 s,** since the last straggler let the next stream into its slow port just before it. It now lingers for 30 ms. That came in one build with the last change, and with the other changes to relays and the read-back,
so its own gain is not measured. By the columns it is at most the 0.12 s that the last two lost together.

## What it gains

These seeds were not used before. Runs went in turn. For `grid` the baseline already passes a worker only its packets.

| | seed 2 | seed 3 | seed 4 | the worst epoch | over the bound |
|---|---|---|---|---|---|
| `ring`, before | 1.239 | 1.197 | 1.236 | 1.33 | 1.08 to 1.09 |
| `ring` | **1.145** | **1.115** | **1.141** | 1.25 | 1.02 to 1.05 |
| `grid`, before | 1.386 | 1.351 | 1.378 | 1.42 | 1.05 to 1.06 |
| `grid` | **1.242** | **1.230** | **1.223** | 1.34 | 1.02 to 1.03 |

The link's bytes were the same to 0.03%, and nothing was fetched or dropped. The first timed epoch has next to no head start, and counts like the others. These are single runs:

| | before | after |
|---|---|---|
| `ring`, nobody slow | 1.026 | 1.016 |
| `grid`, nobody slow | 1.030 | 1.032 |
| `ring`, seed 2, `--own-spare 2.3` on every worker | | 1.075 |
| `ring`, seed 2, samples of 4 KB and slices of 16 MB, five epochs | 1.219 | 1.130 |
| `ring`, one worker has 60% of its port for good, five epochs | 1.312 | 1.291 |
| `ring`, one worker is stopped for 2 s in each of five epochs | 1.235 | 1.179 |

So **the aim of 1.12 for `ring` was met with one fresh seed of three,** and that of 1.33 for `grid` with all. A tenth more disk meets it, which shows that room is what is short.

## What the simulation found

Its jobs from 27000000000 on have slow ports, and spend much of their time running on. Those with no fault must send within 2% of what the same job sends with no cap.

- **After any drop, the job stood still.** A release waits until senders have erased for it, and they reported for the next.
- **A new master made stragglers throw away what waited for them.** They now hold it for as long as their plan stands.
- **A worker took the next stream for over, and fetched it.** It sent no probe, since its hold ended only later in the same turn.

I found one more by reading. **After a restart, the plan for the goal freed what had come ahead,** whose side information was gone: 66% more bytes in two epochs of a script.
A disk that has all of the goal's slice now keeps all else until the release. That does not hold in the epoch of a drop, since only a plan's freeing erases its XORs. [At first it held in no later one either](bugs/workers/an-old-drop-cost-what-had-come-ahead.md).

A later sweep of the merged code ran 47,500 fresh seeds of all kinds, and 15 failed. One was [the simulation's own bug](bugs/tests/a-slow-port-outlasted-the-faults.md), and one [an older bug](bugs/transports/an-early-start-that-lacked-only-its-repeats.md).
Nine show three [open costs](open-bugs.md). The other four have both rounds and slow ports, which the judges of a job with no fault do not allow for. In three, a fetch that was under way as an epoch ended counted towards the next, and the totals were right.
In one, reads were fetched while a round stood still, probably for a slow port, which cost 7% of an epoch. Those judges were left as they are.

## On separate machines

With 30 workers and slices of 6 GB, the head start was 3.4 s, or 19% of a stream. [That entry](the-main-job-with-slow-machines.md) has the runs. Where hosts stalled disks for 10 to 30 s, they showed three things.

- **Two workers' fetches stood still for 9 s, until a third had drained its backlog.** By the code, the third's word that it awaits its turn had paused the relays, and a pause holds fetches too. A relay with an open fetch no longer pauses for that. This has not run there again.
- **Those epochs put 4% more on the link.** A worker that must fetch loses all that waits for it of the next stream, and so does one that reads nothing for 10 s once its queue is full. I did not tell the two apart.
- Disks read 16 to 17 GB an epoch, against 14 before. I did not trace it.

## What stands in the way

- **Room.** With 30 workers and a spare of 2, the tightest disk had room for 15 to 17% of a stream, or 1.0 s. Tails were 1.0 to 2.2 s. Among 240 workers with a few hundred samples each, I expect next to none, and did not measure it.
  Using the leeway before the release would buy room with bytes.
- **The start of the next stream takes 0.23 to 0.3 s,** since the master's word queues at the straggler's port. A mark from the relay between the streams would let it be named before the end. Not built: it gains only where the tail is shorter than the room, which I put at 2%.
- **A straggler's port.** Periods are within 5% of what it allows.
- Under `--loss`, a straggler's repairs would queue behind the next stream, so the link does not run on. Nor does it under multicast, where nothing waits at a relay.

## The pauses in mid-stream

On the real machines relays also paused while two workers were behind. That is the rule for workers that wait for their disks: over one in 32, with half of a queue's 64 MiB. [Queues now stretch](credits-from-relays.md).
