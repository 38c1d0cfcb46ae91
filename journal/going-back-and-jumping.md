# Trainers that go back, or jump

## Going back after a blackout

On [real machines](on-real-machines.md) a power cut on all workers made one period nine times as long as usual. It reproduces on one machine:

    benchmarks/faults.py blackout blackout-and-on --workers 48 --samples 11520 --sample-size 32000 --rate 160Mbit --blackout-at 0.5

All workers are killed with that share of the stream sent. In `blackout` the trainers then ask for the epoch that they had finished;
in `blackout-and-on`, for the one that they were waiting for. Figures are in ordinary epochs (a pass is 6.3), one run each, with stores
in memory. Time followed bytes within 2% in every run, so the bytes are all that there is to cut.

| sent | going back: that epoch | extra, with the six after it | now: that epoch | now: extra | going on: extra |
|---|---|---|---|---|---|
| 15% | 1.52 | 1.05 | 1.73 | 1.03 | 0.23 to 0.28 |
| 50% | 4.34 | 5.17 | 5.11 | 4.11 | 0.34 to 0.36 |
| 85% | 5.12 | 7.60 | 6.46 | 5.47 | 0.39 |

The bytes go two ways.

1. **The old slices come back plain.** With a share f of the stream sent, about 0.75 f of each has been overwritten: a disk of three
   slices has nowhere else to put the new ones. I had guessed that all that was freed is lost, but the restarted store found what was not
   yet overwritten, which is why 15% was cheap. That was [an accident of the small job](#what-a-restarted-store-still-finds).
2. **They push out as much again,** and each of those copies came back plain when it fell due, over the next three epochs. The figure
   from the real machines did not even include that.

The second is mended. Room for a trainer is now taken first from what this step's stream brought. If many workers lost much that
way, the master sends the stream again once their trainers have moved on, at three packets a ring for up to twelve deliveries. The
epochs after it are then normal, and the fault costs up to 28% less. **The struck period itself got longer**, as it now pays for all.

The first is a miss. Ring-mates' old owners could be served two packets for three, which is not worth a second kind of stream.
Freeing the old slice only when its room is needed would help where trainers die and workers do not, by up to half a pass. It was not
built, because every ordinary write would then find the disk full. Fetching only what is read would break the rule that a released slice is
whole. What does remove the cost is not to ask: our own example saved a finished epoch's number. A dataset's state now
has `resume_at`, which is the next epoch once the saved one is over. Two ways to do that unasked were rejected. If `set_epoch` skipped
a finished epoch, `part` and `dropped_keys` would have no answer in it, and a loop that logs them would fail only on that rare resume.
If the state's `epoch` itself moved on, a loop with its own counter would silently train on the finished epoch twice.

Is it within the 1.05 passes that going back may cost? Yes, even at its worst. With 85% and 98% of the stream sent, the extra was 5.58 and
5.78 epochs' bytes, or 0.88 and 0.92 of a pass, of which 0.61 and 0.66 were fetched plain. The struck period came to 1.04 and 1.07 passes,
but it holds two requests: the one that goes back, and the ordinary epoch after it. So this was left as it is.

### What a restarted store still finds

After [the worker's rebuild](a-worker-that-never-waits.md) the scaled job's blackout cost 5.6 epochs' bytes, where it had cost 5.1. We looked for something that the new worker fails to keep.
In the job above, this much was fetched plain, in ordinary epochs' bytes. The middle column of the first two rows is three runs at 80 Mbit/s, within 0.01 of each other; the rest are single runs.

| sent | 15% | 50% | 85% |
|---|---|---|---|
| `6aa61e7`, one thread | 0.38 | 3.18 | 3.94 |
| `3f24108`, rebuilt | 2.85 | 3.61 | 4.02 |
| `6aa61e7`, syncing every 0.2 s and not every 8 | 1.89 | 3.59 | |

The old store erased the records of freed samples at its next sync, and the new one does so with its next write. These blackouts come less than 8 s into an epoch, so the old store still had the records, and
the bytes that were not yet overwritten. The reference job's epoch takes 228 s: there the old worker would have lost as much. **So only the small job had been flattered, and we left it.**

Erasing a record only when its room is reused would help at any size, by up to 0.4 of a pass, when all workers die early in an epoch and trainers then go back. It would need an account of which freed records each write
makes stale, or else a restart would take them all for damage. We did not build it.

## Jumping

What the link fetched early for the next epoch is lost when trainers ask for another. Little of it can be saved. Workers never asked for
what they hold, but a fill sends a sample if any one of its holders lacks it. So:

- The relays note their count when the goal's epoch changes, and `status` shows that as `abandoned_bytes`, inside `link_bytes`. The
  master cannot take the figure itself, as its copy of the counts is up to 0.2 s old, and dies with it. It does take it for a
  relay that died before the turn: of 2.5 MB that such a relay had carried, none was shown as abandoned, and the jump seemed to cost 1.13 passes.
- The link used to go on until a majority had asked for the jump. Now it rests while more workers ask for another epoch than for the goal.
  With `uncoded`, and one trainer of 12 asking early, the jump's line fell from 1.75 passes to under 1.05
  (`test_the_link_rests_once_a_trainer_asks_for_a_jump`).
- What a relay had queued for the old epoch still crossed: a tenth of a second of the link. At first I slowed the test's link to 25 Mbit/s
  and qualified the promise, which was the wrong way round. Now a sender that turns to another epoch withdraws its bursts, and the relay
  counts them as forwarded, which frees the window. With 12 workers, 16 MB and 100 Mbit/s, as in
  `test_a_jump_abandons_the_stream_that_is_under_way`, eight jumps took 1.06-1.08 passes before and 0.98-1.00 after. The relay could instead
  drop on the master's word, but every burst would need its goal's number, and a new goal's bursts can arrive before that word does.

The test jumps until the relay is seen to drop a full queue, and holds every jump to the limit, so no failure is tried again. With a relay
that ignores withdrawals, the first jump at 100 Mbit/s fails, at 1.077 passes. At 25 Mbit/s the queue fits within the limit (1.005), and the
test fails only for never seeing one dropped. Each jump is counted twice: by `abandoned_bytes`, and from outside, in case that is overstated.

Samples of 500 B cannot meet 1.05 passes: the hash alone is 6.4% of each. [About 1.4 kB can](what-a-header-weighs.md).

## A new master during a jump

A master knew of a jump only from the trainers' requests, and workers keep those in memory. After a blackout the trainers are the last to
come back, so the new master turned to the epoch after the release, and the workers threw away up to a pass. A check from outside found it.

| option | verdict |
|---|---|
| set no goal until trainers ask | Every restart would then rest the link, for the sake of the rare one in a jump. |
| take the goal from the workers' reports | Workers hash their disks before they call, which can take minutes. The master would have to wait for them, or guess. |
| **save the jump's epoch in the job record** | Chosen. One more save for each jump, none in an ordinary epoch, and etcd needs nothing of its own. |

The first epoch counts as a jump, so a start at epoch 1,000 goes on too before its trainers are back. The workers' copies of the record hold the
jump, and a lost record gets it from the worker that restores the release. That worker may have been down when the link turned, and then the
work is lost as before; picking the newest of the copies would need one more counter, for three faults at once.

The saved epoch only stands in for the requests. A majority that asks for another turns the link, as it would have under the old master.

With 12 workers and 997 samples of 16 kB, all killed when the jump's stream was over, reaching its epoch then took 1.7 to 2.6 passes, by scheme. It now takes 0.0003.

The drill for this, `blackout_during_a_jump`, once saw eight samples cross again. They had never been stored. Packets of the abandoned step
still reach a worker after it has turned; one that it could not decode made it give up on the samples in it, and turn them away when the jump
brought them plain. It now gives up only on a sample that was to come coded. In 180 jumps of 8 workers on busy cores,
197 samples were lost so before, and none after.

## All workers lose power, and the master does not

A check from outside saw that make a jump of 3 s cost 1.35 to 1.5 passes. I cut the power of 12 workers with the test disk, and read the link's count at the cut and at the restart.
Figures are passes, one run each; a jump with no fault takes 0.98. "Silent" workers leave their links open, as in a real power cut.

| jump | sent at the cut | outage | of it not synced | before | now |
|---|---|---|---|---|---|
| 16 MB in 3 s | 0.44 | about 1 s | all | 1.54 to 1.73 | 1.53 |
| | | 15 s | all | 1.95 | 1.53 |
| | | 15 s, silent | all | 1.95 | 1.95 |
| 64 MB in 20 s | 0.31 | about 2 s | all | 1.44 | 1.30 |
| | 0.5 | about 2 s | 0.09 | 1.21 | 1.07 |
| | | 15 s | 0.09 | 1.54 | 1.07 |
| | | 15 s, silent | 0.09 | 1.56 | 1.21 |

- **What was not synced** is nearly all of the cost of a short outage. A worker syncs every 8 s, so a shorter jump loses all that it had brought, and a
  longer one at most 8 s of the link. A plain kill loses as much (1.52 and 1.30), since a sample's record is written with the sync. That stays: syncs cut runs short.
- **Fetches** were not to blame: none in all runs but one, which had 0.04. Nor was the rule that a fill resends what any holder lacks, as workers sync at about the same time.
- **The stream ran on to nobody.** Senders finished the 24 MiB that each had in hand. After 10 s the master gave up waiting and handed out the rest, for the needs that the
  dead had reported. So an outage of minutes cost the whole rest of the stream.

The last is mended. When no member is left, the master sets the same goal anew, which stops the senders and empties their map, and its patience runs from the first
worker's return. A relay could instead hold the stream while nobody listens, but then one that no worker can reach would hold its bursts for good.
Silence counts only after 3 s, lest a stall of a shared disk be taken for it. So the shortest jump, cut silently, is as dear as before.
