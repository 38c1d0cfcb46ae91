# Workers that pass samples on

Most clusters have no multicast, but a good network among the workers. There a short script that copies each sample from its last owner
([benchmarks/peer_copy.py](../benchmarks/peer_copy.py)) was about nine times faster than `ring` through relays, with nothing on the narrow link.
It survives no fault and keeps no budget. `--transport peers` is that script with our promises. [How to use it](../docs/peers.md).

## The shape

Workers pull. Each works out who owned its coming samples in the last release, asks that worker, and leaves whatever it does not get to the
fetch path that catches up after every other fault. So there is no directory, no schedule at the master, and no new way to be wrong.

Set aside on paper:

- **Owners push.** The owner would have to know the taker's room, and a taker that was wiped would have to ask anyway.
- **Fixed rounds, with a barrier between them.** They bound the disk neatly, but every round waits for its slowest pair.
- **The first epoch by fetches too.** One state fewer, but its bytes would count as repair, and it could not be put in reading order with the other plain streams.

`ring` could not tell one sample's owner without a table of its whole lane. `Scheme::owners` follows each seat back to the start of the era
instead. That takes no memory, and time in proportion to the rotations since: 256 at most for a large corpus.

## Who vouches for a sample

| from a sender, for each sample | bytes | of a 2 kB row |
|---|---|---|
| the whole label: size, hash, key | 40 to 70 | 2 to 3.5% |
| **a 128-bit fingerprint of the label**; the peer sends the label | 16 | 0.8% |
| one digest for all the labels of a pair | about 0 | about 0 |

The digest fails as a whole when the peer lacks one sample, so it needs one of the others behind it. With the fingerprint a peer sends ordinary
plain blocks, and all that follows the check of the label is the code that takes blocks from senders. Measured with 6 workers and 600,000 rows of 2 kB:
7.8 MB an epoch on the link at a spare of 0.1, which is 0.65% of the corpus.

## Room

A sample is *owed* until its next owner's receipt, which follows that worker's sync. I expected to need a strict order to avoid deadlock, and did not.
All that is owed is owed to workers that still lack something. Together those hold no more than their coming slices, so one has its whole spare
free, and servers never wait. The order, each worker starting with its neighbour, only spreads the load.

That argument fails for a sample larger than the spare, and when a fault loses receipts. A timer at the worker cannot tell this from
trainers elsewhere that are simply slower, and would then throw away samples in every epoch. The master can: all have asked, all that are
not ready wait for room, and nothing has moved for 0.7 s. It then lets those give up what they owe, as far as they need the room.

A sample that has been handed over is not freed until its room is wanted. With the default spare it never is, so trainers that go back, and a next
owner that is wiped, cost the link nothing. It also comes back to the same worker once in K epochs: 8 workers moved 3.08 GB where 3.52 GB changed owner.

A receipt goes out after a failed sync too. The taker never comes back to the owner for what that lost, but fetches it from a sender, so to hold the receipt back would only keep the owner's room. `test_what_a_failed_sync_lost_comes_again_though_its_last_owner_got_a_receipt` shows that.
An owner with room for both slices says that it needs no receipts, which saves the taker its syncs.

## Waiting for a peer

Counting timeouts does not stop a peer that trickles, and a deadline for each message does not stop one that hangs up just before it. So an owner has one
number, its lag: the time that we have waited for it, less what its answers would take at 4 Mbit/s. Dead, paused, busy, slow and lying owners all reach 8 s.
That rate is fixed, so it can only be low.

## An owner that is far slower than the others

I had argued that a slow machine holds up the release by its own slice anyway. But a disk or a port can be slow in one direction, and among eight workers with slices of 75 GB,
an owner just above the least rate takes five hours.

| option | verdict |
|---|---|
| a higher fixed rate | A job on a slow network would fetch everything from the senders. |
| give up an owner that is slow beside the others | The senders' link may be narrower still, and one misjudgement costs all that the owner had left. |
| measure the senders first | That puts bytes on the link in every healthy epoch. |
| fetch whatever is left once all other owners are done | With a small spare they are never done, since they wait for the slow one's room. |
| **senders help an owner that is slow beside the median** | Chosen. They take its samples from the back, a fetch at a time, while it goes on from the front. So nobody need know which is faster. |

An owner is slow while we have waited for it for over 8 s in this exchange, and eight times as long as the median owner takes for the same bytes. Healthy owners differ severalfold by how many callers
they have. The median's time includes waits for our own cap and disk, and the suspect's does not. Otherwise, under a cap, an idle owner would seem hundreds of times as fast as a busy one.
With two workers there is no median to go by, nor when most of the owners that a worker has tried are slow. Those are waited for, as in a job that is slow throughout.

The simulation's seeds from 3,000,000,000 on have one such owner, or only such. Without the help, none of those with one finishes an epoch in two minutes. They also found two mistakes:

- I first added the 8 s to the eightfold time. An owner that was eleven times slower then got help only after 36 s.
- At a spare of 0.1 the senders sent 1.3 slices. The slow owner got no receipts for what they had sent in its place, so it had no room, and the master ended the stall by having everybody give up what they owed. It now gets them.

Six workers in namespaces on a busy 32-core machine, three steady epochs of one run each:

    make fabric-peers ARGS='--workers 6 --samples 1800 --sample-size 1000000 --link 4Gbit --epochs 4 --host-rate w3=30Mbit'

| who is slow | median period, and the worst | slices on the link, an epoch |
|---|---|---|
| nobody | 0.25 s, 0.31 | 0.000 |
| one sends 30 Mbit/s, before | 47 s, 57 | 0.15, as some callers fell below the least rate |
| the same, now | 10.3 s, 10.4 | 0.62 |
| the same with `--spare 0.1` | 12.5 s, 13.5 | 0.64 |
| all send 80 Mbit/s | 22 s, 26 | 0.000 |
| `--peer-rate 80Mbit` | 22 s, 25 | 0.000 |

The 60 workers of [the benchmarks](figures-from-before-0-5-0.md#peers) still put 0.02% of the corpus on the link.

## What went wrong

- **A wiped worker cost 2.51 slices** at a spare of 0.1. With an empty disk it copied its whole coming slice and gave receipts. Then its trainers came back
  for the old one and pushed that out. It now keeps room for what its trainers lack. Wiped before, during or after the exchange, at spares
  from 0.1 to 2, one worker of six then cost 1.02 to 1.83 slices.
- **A receipt for a sample that was gone** (the simulation, 1 seed of 1,500). The plan chose what to await, and then shed a sample to fit a lower budget.
  Now the exchange itself says what it awaits, afterwards.
- **64 workers with small slices took 0.42 s an epoch, or else 0.11 s.** The last to finish planning had over 32 callers, and those that it turned away paused for 250 ms.
  The pause now starts at 10 ms.
- **A worker served nobody while it shrank its data file,** which after a large change of membership outlasts the 8 s. Reads and steps of the move now take turns.
- **Under `--peer-rate` the first owner took every request.** The other three idled until they hung up, which counted as their lag, so an exchange of
  over five minutes would have turned to the senders with no fault at all. I found it by reading. Owners now take turns.

Six bugs [planted](../tests/planted_bugs.py) in these mechanisms each failed 6 to 75 of 750 simulated jobs. A third of the jobs with faults have a peer that
forges, trickles or stalls throughout.

## Speed

A block is read once into the message that carries it, stays in that message at the other end, and is hashed once, by the taker. Four owners have two
requests of 1 MiB each under way. Six workers with slices of 300 MB in 1 MB samples, on one disk of a busy 32-core machine, with trainers that only ask:

| | periods, s | a worker's CPU for each GB |
|---|---|---|
| `peer_copy.py` | 1.9 to 3.4 | |
| `peers`, spare 2 | 0.9 to 1.0 | 1.7 s |
| `peers`, spare 0.1 | 0.9 to 1.1 | 1.9 s |

Connections are closed after each visit, so that their number does not grow with the job. Under TLS that costs about 2 ms of CPU for each pair in each epoch,
which shows only with tiny slices: 64 workers with 120 samples of 32 kB each took 0.6 to 1.1 s an epoch, and 0.2 to 0.3 s without. A worker held 23 MB at most.

Those times are noisy. Separate machines are in [the comparison](../benchmarks/compare/README.md).

## Blocks left over from another exchange

`test_between_peers_an_early_jump_to_a_lighter_slice_keeps_what_is_owed` failed once on a loaded machine, with one sample from a sender. With 24 copies at once it failed in 34 runs of 48.
We suspected a false stall, a shrink and the room that reads take, and logging showed none of them. Arriving samples pushed out owed ones, although every request had had room.

The worker had begun to copy the next epoch when its trainers jumped. Those blocks waited in memory behind a slow sync, had their room in that epoch's larger budget, and some were wanted after the jump too.
Now a change of exchange drops the blocks that are not decoded yet, and peers send them again. None of 48 runs fails, and the test is unchanged.
