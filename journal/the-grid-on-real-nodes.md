# The grid on real nodes

## The problem

`ring` is within 6% of the limit for uncoded storage, and meets four minutes only on a clean link. The grid's braids gain 6.9 where it gains 6.3, but their
workers store XORs, decode them epochs later, and must survive losing them. Only a model had decoded one. All that our worker knows about a full disk, a wipe or a restart
is in one disk policy, of some 2,000 lines, which thinks in samples. A second policy for seats would have had to learn it all again.

## The design

| question | chosen | not chosen, and why |
|---|---|---|
| What names an XOR? | Its greatest sample, and a 29-bit hash of the others. To the store and the disk policy it is then one more id, whose size they know. A hole drops out of the name, and a record is never stale | Band, tick, braid and mask. Every block would carry a braid's name, and holes and drops would each need a case |
| Where is a sample's label when it is finished? | In the block that finishes it, which names all its braid's samples. Scaled job: 1,053.7 MB | In the XOR's record. The model counts 1,053 MB for that, but three keys do not fit a record's 128 bytes |
| Who makes up for a lost record? | The worker. It plans from what it holds, and fetches what is due and cannot be made. Packets never change | The sender, by a packet for each lacking record, as under `ring`. By our count a wiped worker then costs 1.8 slices in one epoch, not 1.0. And after a fill every worker lacks its XORs, so reports would grow with the corpus |
| What is reported? | The segments in which the worker can make nothing from durable, verified records: at most 2 KB, and most often nothing | Each broken seat. A seat whose block is of no use hears it anyway, at no cost to the link |
| One block for each packet? | One for a braid's one or two packets of a tick, so that a block still decodes by itself | A block each would have 7 to 9 receivers, not 8 to 12, but a worker would have to pair them. Not built |
| The hash of an XOR in stripes? | Stripes are whole BLAKE3 chunks. Each is hashed as it is made, and the subtrees are joined | Reading the draft back |
| Is an XOR checked at each use? | No: after a restart, and when a sample made with it fails. That sample's label is the only judge, and a late discovery costs the same plain send | One more hash and one read of the index for each delivery |

**The seat's rule** differs from the model's, which makes new XORs in ticks when the seat hears nothing. A worker would then need a second source of work beside blocks.
Ours makes records only when it hears a packet. For all twelve shapes it takes the same disk (a test holds that), and it writes less: 1.36 records a delivery for 1.44 in `braid7.2`,
and 1.21 for 1.33 in `braid12`. On a tie it does without the block. Otherwise a worker that plans a finished step again would want it again, and give up its XORs when it did not come.
A plan also counted on any sample that happened to be on the disk. Trainers could discard it while the plan was made, and the seat broke with no fault at all (seed 301000000733). It now counts only on the layout's records.

## Legs

Rounds, and sources that are read twice, need a band's next tick while the epoch is under way.

- *One stream for the epoch*, held back by segment limits. The disk policy would need a place for each sample before and after it is read, and blocks would depend on earlier blocks of the same stream. Not built.
- *Each leg a goal.* Reports, repair, fetches, repeats and exchanges work unchanged, and the master gained 70 lines. It costs a pause between legs: with 16 workers on a busy machine, an epoch of 32 rounds
  took 2.5 to 2.9 s in all, where one of 8 took 0.6 to 1.1 s. Chosen.

A read that lies beyond the stream cannot be fetched at once: trainers that take no time are always there, and would pull the whole epoch plain. It is fetched once the stream has brought nothing for 1.5 s.
Ranks that deadlock over a full disk pay that pause, and no more than a quarter of a second if the stream was already standing.
At first that held while the master was down too, and the simulation found up to half an epoch sent twice. Reads now wait for the next master.

Under `peers`, samples that are kept for later rounds first made way as soon as room was short. Waiting for receipts instead took disks of 1.1 corpora from 0.028 passes to 0.002, and disks of half the corpus from 0.64
(sigma 1) to 0.58 (equal sizes). A sample with several next owners first went at the first receipt; counting them took weight 2.5 at spare 0.1 from 0.06 to 0.13 passes down to 0.004.
A full disk gave up the lowest ids first, whatever their source. Giving up the source that is read least took a mixture at 0.3, 1 and 2.5, in 8 rounds at spare 0.25, from 19.0 MB an epoch to 7.9, where `plan` says 7.9.
With no rounds at spare 0.1 it sends 4.6 MB, where `plan` says 5.5: the room that it leaves for samples in transit is a fitted share of a round, and too much there.

The simulation holds a job with several legs and no faults to the bytes of the planner's own packets, plus a twentieth. Most are within 1.4%. Of 1,500 seeds, two sent more since the stream had stood still and reads fetched ahead, as they are meant to; in one the sender had merely started late. Each standstill is now allowed two rounds.
A third had a thinned source between peers, with no room for it, which the limit had wrongly counted on. A read may wait for the round under way and for its own.
Our first limit left out the former, and the whole layout that a first round brings after a jump; 3 of 200 seeds broke it for just those reasons.

## Bytes

All on running processes, with every sample checked. [The benchmarks](figures-from-before-0-5-0.md#the-grid) have the two large jobs.

| job | measured | the model |
|---|---|---|
| 16 workers, 64 readers, 20,000 x 16 KB, sigma 1: passes | 0.168, at worst 0.171 | 0.175 |
| in 8 rounds, at spare 2; at 0.25 | 0.207; 0.79 | 0.21; 0.77 |
| equal sizes, weight 2.5; 0.3: link bytes over bytes trained on | 0.081; 0.47 | |
| `peers`, disks of 0.25 and 0.5 corpora in 32 rounds; 0.5 and 1.1 in 8 | 0.79, 0.53; 0.58, 0.002 | 0.81, 0.54; 0.66, 0 |
| `peers`, weight 0.3, at spare 2; at 3 | at most 0.072; 0.001 | 0.061; 0 |
| multicast, MTU 1500, 1% loss, by `tc`: a tenth of the scaled job's workers, with its slices | 116.2 MB | 117.5 |
| what one wiped worker adds to that, epoch by epoch | 32, 24, 21, 10, 6, 3 MB | 32 at first |
| the same link: all 240 workers, with 26 rows | 134.0 MB, 1.117 times the payload | 134.0, by `plan` |

Those gave 1,172 MB for the scaled job on that link, and 1,205 with a wipe. It was then run whole, once each, at `3b513ea8` on a quiet 32-core VM, over nine epochs with the first left out:

    make fabric-table ARGS='grid --runs 1 --epochs 9 --link 400Mbit'
    make fabric-table ARGS='grid-wiped --runs 1 --epochs 9 --link 300Mbit'

| | MB an epoch, by `tc` | aim | median period | its bytes' time |
|---|---|---|---|---|
| no fault, at 400 Mbit/s | 1,191; from 1,177 to 1,198 | 1,200 | 27.9 s | 23.8 s |
| at 300 Mbit/s, the two epochs before the wipe | 1,173 and 1,181 | 1,200 | 32.2 and 33.2 s | 31.3 and 31.5 s |
| the epoch that begins with the wipe | 1,220 | 1,230 | 34.2 s | 32.5 s |
| the five after it | 1,209, 1,206, 1,198, 1,191, 1,188 | | 33.5 s | 31.9 s |

**The rate is not the job's 800 Mbit/s.** At that MTU the kernel's bridge takes 24 cores for 340 Mbit/s. With the cap at 800, epochs took 27 s and 1,208 MB by our count, and the run was cut off after epoch 6. At 400 the bridge is still the limit,
so that period says nothing of us. In all three runs the sender at times dropped a batch, as its interface took nothing for 200 ms, and that was repaired.

At 300 a period is 1.03 to 1.05 times its bytes' time. Scaled to the reference job, where 1,200 MB are 240 s, the bytes take 235 s without a fault and 244 s with the wipe, and the periods 241 to 249 s and 257 s. Samples of 1 MB take about 2% off
by `plan`. **So four minutes with both loss and a replaced machine are not shown:** the bytes alone would just fit, and the period would not.

**Where the link stands idle.** With the loss drawn by each worker and not by its port, bursts cross the bridge whole, and it carries the job's own rate. One run at `53c2cd8f`, on a busy machine:

    make fabric-job ARGS='--workers 240 --readers 240 --samples 57600 --mtu 1500 --link 800Mbit --loss 0.01 --wipe w7 --fault-at 2.01 --epochs 4'

| epoch | MB, by `tc` | period | its bytes' time |
|---|---|---|---|
| before the wipe | 1,167 | 12.01 s | 11.67 s |
| with the wipe | 1,202 | 12.31 s | 12.02 s |
| after it | 1,199 | 12.13 s | 11.99 s |

The link's counter, read ten times a second, was at its rate but for 0.1 to 0.2 s at each release, and 0.1 s at about the time of the restart. So most of the 1.7 s that the run above lost was probably the overloaded bridge's.
Scaled whole, 12.31 s are **246 s**. If the two pauses do not grow with the job it is 241 s, and with samples of 1 MB about 236; both are only computed.

- With credentials, an epoch in which a worker is replaced took 10.05 s in two smaller jobs whose bytes needed 5.5 and 3.6. That fits the 10 s for which a name is kept for its last holder.
- Frames in datagrams need no checksum, version or sender. Without them a block for 8 to 12 receivers has shards of 1,408 bytes and not 1,344, which saves 1.0% (computed). That is commit `50319074`.
  It passed the simulation but was not kept: it fails two of the frames' own tests. In one, a flipped bit in another frame's version makes it pass for the form with no checksum.
- The stream pauses for a worker that restarts, though among 240 that worker would miss only 3% of the bytes sent meanwhile. Both changes [were made later](four-minutes-with-loss-and-a-wipe.md).

Rings in two rounds were said to reach the same bytes with no XORs. With the braids filtered out of `grid/choice.rs`, 16 workers and 20,000 x 8 KB sent these MB. So they do, but only
with half a slice more of disk, for the second round in hand.

| disk in slices | rounds | rings only | with XORs |
|---|---|---|---|
| 3 | 1 | 25.5 | 23.5 |
| 3 | 2 | 27.7 | 26.8 |
| 3.5 | 2 | 23.3 | 22.0 |

A disk far below the layout does badly, since no sender makes up for it: two slices under a layout of three (`--keep-spare`) cost 0.43 to 0.49 passes.

## The price

60 workers, 14,400 x 250 KB, no cap, stores in memory, 32 cores, at b199d0e9. Three runs of each scheme in turn; CPU is that of nine epochs less that of one.

| an epoch | `ring` | `grid` |
|---|---|---|
| link | 569 MB | 526 MB |
| period | 0.66 to 0.83 s | 0.80 to 0.97 s |
| CPU seconds: workers | 12.2 to 12.4 | 16.7 to 18.4 |
| relay | 2.2 | 2.8 to 3.1 |
| sender | 1.4 | 1.5 to 1.6 |
| so, cores at 100 Gbit/s: senders; relays; each of 240 workers | 31; 48; 1.1 | 37; 70; 1.7 |
| records written for each delivery (counted) | 1.0 | 1.3 |
| samples read from the corpus for each delivery (counted) | 0.25 | 0.27 |
| a port's share of a multicast stream, 240 workers | 41% | 50% (26 rows, so blocks of at most 10 receivers) |

## A newcomer

Planning the web-scale job (`cargo run --release --example layout_speed`), in seconds on 8 threads of a busy machine, one run each:

| | a slice of 2 million | a newcomer's step | a fill | a later step |
|---|---|---|---|---|
| at first | 0.26 | 1.48 | 1.36 | 2.2 to 2.4 |
| each thread sorts a range of bands, and a permutation takes four readers at once | 0.30 | 0.82 | 0.64 | 1.1 to 1.2 |
| at `f7986474` on a quiet machine, three runs | 0.20 to 0.23 | 0.38 to 0.50 | 0.25 to 0.32 | 0.59 to 0.68 |

So a newcomer plans for 0.60 to 0.75 s in all, where the aim is 1 s. The last row owes that to the quiet machine, as the grid's planner has only gained a sort on more threads.

We did not time the two changes apart. Before them, the one sort was 8% of the CPU but all on one thread, and the permutations, whose rounds wait for each other, were 65%.

A worker that was replaced in mid-epoch (`benchmarks/replaced_machine.py`) had its slice after 3.5 to 4.1 s, but its first batch only after 7.6 to 8.1 s. The list of what to fetch is made anew after a pause
of a microsecond for each record, and the first read had just missed one. Its samples now go to the front of the old list, which with the quicker plan gave 4.2 to 4.8 s.
In one of those three runs the tenth batch came 3 s after the first, which we did not trace. The machine was overloaded throughout, and most of the time goes on turning the disk plan.

A sender plans 1/1,024 of a step in 0.5 s, and of a fill in 5.5 s, in either order.
