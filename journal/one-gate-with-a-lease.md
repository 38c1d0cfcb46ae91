# One gate for takedowns, with a lease

A takedown needs no master. Yet masters went by the proof that serves for drops, "a warm quorum shows that I have been leading", and took a store's silence for "nothing new". Testers got taken-down samples in five ways, with one fault each: a master that restarted or was paused, a worker that was down, a master whose disk hung, a store that was silent, and a store that had recovered while an old request still hung.

## The rule

A master releases an epoch, or answers a worker's `CheckRecord`, only on a committed record that has all that a good look found. That look began after the request. If the store fails, or is silent for 5 s, one that began within the last 30 s will do. `takedown` exits 31 s after its write.

So whatever was confirmed before a request was written before some look that the answer rests on. The lease is counted from a look's start, by a clock that runs while the machine is suspended.

| option | outcome |
|---|---|
| Go on in an outage, and say so in `status` | What 0.5.0 did. In a trial, three outages of 50 s gave five wrong epochs |
| Wait for a good look, with no lease | Not built. Every hiccup of the store would stall every job, and the command would still be instant |
| Jobs register beside the manifest, and the command waits for each | Not built. Jobs with read-only keys cannot register |
| A lease of 30 s | Chosen. In the trial, outages of 20 s held no release for over 2.2 s, and those of 50 s held one for 20 to 37 s, with no wrong epoch. No design waits less, since a job can go on unanswered only as long as the command waits |
| Gate `may_direct`, or a warm quorum's ballots | Not built. The first stops deliveries in mid-epoch, and the second stops evictions and takeovers. Neither hands out a slice |

## One kind of look

There were urgent and routine looks, cheap and thorough ones, and four patiences. Now there is one kind, and each has a thread. A look that is silent for 5 s counts as failed, and the next begins beside it. With one look at a time, a request that hung would have held the job for the client's 60 s after the store had recovered. At most 16 are under way, since a mount may hang for good.

A search of the manifest for a new takedown's samples gets no patience of its own. The lease covers it, and after that the job waits, as it must. Only one search runs at a time.

Our first test of a restarted trainer passed a wrong slice, and the gate was not at fault. It asked from the process that had the slice in hand, which a worker answers by itself after a second.

## What it costs

- `takedown` takes 31 s. `--no-wait` skips that, and says that running jobs may not have heard.
- Looks come every 10 s, so an outage of over 20 to 30 s holds up the next epoch of any job with `--manifest`, and restarted trainers of one with readers. A master that restarts in an outage has no lease, and waits at once. Keys that lapse now idle a job.
- A restarted trainer, and a rank that asks after its worker's first report, wait for one look. A request that comes during a look waits for that and the next.
- A takedown by 0.5.0 does not wait, so the machine that takes down must be upgraded too.
- A machine whose clocks all freeze, as some virtual ones' do, overrates its lease if the store fails just as it wakes.

## The simulation

Seeds from 700000000000 on have takedowns, looks, and a store that fails or hangs. The judge holds every slice to the takedowns that were confirmed before its request, whatever records were lost. Four planted bugs, in 200 seeds each:

| bug | seeds that fail |
|---|---|
| vouch with no look | 3 |
| vouch before the takedown is committed | 3 |
| a lease that never ends | 13 |
| release on a look from before the request | 35 |

The simulation has no change files, links or moves.
