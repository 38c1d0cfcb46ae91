# Multicast, read by a second person and measured

[The first entry](multicast.md) has the design. This one has what a review of it found, and the figures since. All of it is from a Linux bridge;
nothing ran on a real switch.

## The table

It is in [docs/benchmarks.md](figures-from-before-0-5-0.md#multicast). The rows with 32 cores are from `make fabric-table` at 77ef632 on an otherwise idle AMD EPYC VM, but for `uncapped`, [below](#with-the-four-threads).

- **At 66fa3f0** we measured three of them again, and the table now has those: `scaled` at 11.66, 11.65 and 11.72 s (it was 11.8), `uncoded` at 72.9, 75.5 and 73.4 s, all three at once,
  and `thousand` at 12.37 and 12.23 s (it was 12.7, in one run).
- **We ran three fabrics at once, and that was a mistake.** We had guessed five cores a job. It takes eight, and the VM's host was short of cores too. In the three `scaled` runs the VM waited for it
  1,791 CPU seconds, and got 2,664; in the other shared rows about a fifth or less; in the lone `scaled` run, 49 for 717. `thousand` ran alone too.
  Bytes hardly depend on it. We then ran `uncapped`, and `scaled` twice more, alone on a quiet host at 2905df4: the three lone runs took 11.75, 11.77 and 11.81 s.
- The three rows with a wrong rate or slow ports are within 1.11 to 1.14 times the lone run's period, although they shared the machine.
- The rows with 8 cores are from 3f24108, each run alone on a VM. Their bytes differ between runs by under 0.2%, but for `thousand`. The uncoded baseline is 73.3 s there: the 78.2 s that we first gave flattered us.
- **Eight cores are too few for two rows.** `loss` has the bridge copy single datagrams, and kept seven busy: 14.5, 16.2 and 20.3 s. `thousand` took 27.5, 40.0 and 40.8 s, at a gain of 6.04, 5.97 and 5.96.
  There `tc` counted up to 2.5% more than we did, and 3.5% more than `plan`, against aims of 1% and 2%. The kernel was dropping packets, so we suspect TCP's retransmissions, which we cannot count.

### A bridge that forgot its groups

Two of our first three runs of `thousand` on 8 cores sent more and more repair after some minutes, and we stopped them. `status` named dozens of workers that multicast no longer reached, and `bridge mdb show` had only 369 and 489 of the ports left.

The fabric gave hosts one second to answer an IGMP query, so that it would start quickly. `/proc/net/softnet_stat` showed half a million packets dropped on one core, and a bridge forgets a port after 260 s without an answer.
No run with so many hosts had lasted that long. The third, which ended in time, took 21.4 s an epoch at a gain of 6.06. With IGMP's usual ten seconds, the same two machines had all 64,000 memberships after 320 s, and finished.

The job did what it should with a switch that forgets: it named the workers, and served them by unicast. A worker could also join its groups anew when blocks stop coming, and does not.

## What limits an uncapped job

With 16 workers and a load of 5, one sender held 6.9 Gbit/s; the 2.3 to 5.3 of the first entry was other work on the machine. A bare loop sent 12.4 a minute later. `perf` showed the sender's event loop at a whole core:

| share of that thread | in |
|---|---|
| 23% | waking the cores that do the bridge's copying, which a real card would not need |
| 15% | reading frames that another core had made, to copy them for the cipher |
| 11% | AES-GCM |
| most of the rest | the kernel's sending |

| option | moves off the loop | why not |
|---|---|---|
| seal in the encoders | a quarter | receivers are known only when a block leaves |
| threads behind a queue | all | announcements would overtake their datagrams, and a full interface would no longer hold the sender back |
| **the loop hands each turn's bursts to four threads, and waits** | all but the wait | |

The next limit is near: at 6.9 Gbit/s the workers' loops took 0.7 of a core each, and 20 of the machine's 32 cores were busy, since it also plays the switch, the disks and the trainers.
So the gain here is small. On a quiet but slower VM, where the bare loop sent 7.9 Gbit/s (`make fabric-table ARGS='uncapped bare-loop --epochs 6'`):

| | period of three runs | rate | the sender's cores |
|---|---|---|---|
| the loop alone | 1.14, 1.18, 1.29 s | 5.2 Gbit/s | 1.7 |
| **four threads** | 1.00, 1.05, 1.07 s | 5.8 Gbit/s | 2.4 |

A period also holds the end of the stream and the release, which the bare loop has not.

### With the four threads

At `b705fb4` on idle 32-core VMs, three runs held 5.2, 4.8 and 4.9 Gbit/s, and the bare loop right after each 8.3, 7.2 and 7.4. No thread is near a whole core: the sender's loop and encoders take 0.22 at most,
a sealing thread 0.41, a worker's loop 0.35. That looks like waiting for the workers, and is not. We read `/proc/PID/syscall` of the sender's loop every millisecond, in three runs on another such VM:

| the loop is | share of its time |
|---|---|
| waiting for the four threads to seal and send a turn of 1 MiB | 64% |
| running, or waiting for a core | 33% |
| idle, with nothing that it may send | 3% |

**So the limit is still the one loop,** which makes a turn and then waits for it, some 700 times a second. Over a third of its own samples in `perf` are in waking threads and being woken.
The rate also climbs through each epoch, from 3 Gbit/s to 7 or 8. It starts at 5 when the trainers, which share the machine, do not read.

| on that VM | period of three runs, s | Gbit/s | repair, at worst | busy cores |
|---|---|---|---|---|
| as it is | 1.21, 1.05, 0.98 | 5.8 | 0.95% | 16 |
| trainers read nothing | 1.00, 0.93, 0.94 | 6.5 | none | 15 |
| turns of 4 MiB on eight threads | 0.87, 0.90, 0.94 | 6.8 | 0.15% | 21 |

We kept the short turns. The loop hears nothing during one, and on a link of 100 Mbit/s 4 MiB take a third of a second. More senders do as much: on the first VM two held 6.9 Gbit/s, with 1% of repair.
Four held 5.6 with 7%, so there the machine was dropping datagrams. Those are single runs.

## A narrow link behind a switch

Backing off had no test on real sockets. The first one, with two senders at four times what a switch carries, failed within its first few runs.
There were three causes. Figures are the gain of single runs on an overloaded machine, where 5.7 would be perfect:

    make fabric-job ARGS='--workers 12 --samples 2880 --sample-size 30000 --link 400Mbit --switch-rate 100Mbit --senders 2 --epochs 3'

| | gain |
|---|---|
| with only the first mended | 2.6, 4.1, 4.1, 5.2, 5.4, 5.7, and the run that failed the test |
| with all three | 5.3, 5.5, 5.6 |

1. **A request counted as loss only if it came within 100 to 200 ms.** Behind a long queue, or after TCP had to send an announcement again, none did. Now each worker's first
   request for a block counts when it comes. The cut starts from the rate at which that block went: from the present rate, a model with 600 ms of delay ran 13% too fast. Two lossy intervals in a
   row are needed, since one may be a stall that has passed.
2. **Repair multiplied the load by six.** A full queue drops a burst for all its receivers. That was often all of a short block, or more than its parity (a quarter) covered, so each receiver
   had it sent over TLS, into the link that was already too narrow.

   | option | a dropped burst costs | why not |
   |---|---|---|
   | as it was | 6 times its bytes | |
   | multicast the frames again, once a second worker asks | 2 times | needs rounds of its own; a worker cannot tell such a frame from a late one |
   | **128 frames of parity for any block, even one of which nothing came** | once | |

   Parity already merges requests and counts rounds. The price is that a worker which multicast does not reach would ask for it in vain. So after four such blocks
   it asks over TLS at once, and tries parity for one block in 32.
3. **One sender's cut changed nothing while the other took up the room.** It then called the loss incurable, and put up with it for 20 s. That verdict now takes three cuts, or one to 0.4 of the rate.

## A port with a small MTU

The documents said that unicast cannot serve a worker whose port has a smaller MTU than its host, since TCP's full segments vanish too. `check-network` had already met that, and cured it for itself.
A worker's connections now keep to packets of 1,280 bytes, which costs 4% on what goes by unicast.

The worker was then served, and `status` gave the wrong cause. The rule took "only a block's last frame arrives" for a small MTU. But frames are cut evenly, so the last is not short; the rule had only ever
fired on congestion. Now a datagram of one byte goes with every repair over TLS. If those arrive, and all blocks that do are shorter than all that do not, it is the MTU.

## Late datagrams

A worker asked for a datagram 20 ms after its announcement, however busy its machine. The wait now follows twice the longest delay that it has seen lately, up to 500 ms. We considered judging by order, as TCP does,
but datagrams take 32 source ports, and so overtake each other too. At a load of 130 to 1,600 on 32 cores, the scaled job with a killed master or sender spent 0.00% and 0.01% on repair.

## Memory that nobody had counted

Both are computed for the reference job with 20 senders, where a worker is said to need 256 MB.

- **Two workers may share a 16-bit receiver id;** among 240 the chance is 35%. Each then took in a good part of the other's blocks and kept them, waiting for an announcement: up to 2.5 GB.
  Longer ids would cost 0.8% at MTU 1500. A shorter timeout fails a worker whose busy disk leaves announcements unread. But only eight blocks take turns on the link, so a block is given up once eight times
  its size, begun after it, has been announced.
- **What a stalled worker has yet to read waits in its own memory,** not at a relay: 35 MB for each sender. The senders now divide 256 MiB.

## An idle sender

The master divided the cap evenly, and took it only from a sender that could not read the corpus. Now each says whether it sent 95% of its share in the last 100 ms, and the master's rule for relays does the rest.
It is a field of the report and not a message, so an idle job is silent. An idle sender keeps an eighth of a busy one's share, for repairs and fetches.

**That rule alone made a stalling sender worse.** It missed its share, was given less, missed that too, and still had its segments to send. The simulation found the same on very slow links. So a sender
that waits only for its share now keeps it. With one of two senders stopped nine tenths of the time, on a busy machine, where the bytes need 3.7 s:

| rule | median period, single runs |
|---|---|
| even shares | 20.0 s |
| by bytes alone | we stopped it after six minutes, short of four epochs |
| **by bytes, or by what it waits for** | 13.7 s |

## What the tests could not see

- **The fuzzer never got past the seal.** A changed datagram failed it, so nothing that a worker with the key could send was tried. Examples now hold bare frames, which are sealed as they are fed. `make fuzz` then found nothing in 240,000 inputs for the worker, 479,000 for the sender, 199,000 for the master and 373,000 datagrams.
- **No planted bug was in this transport, and `make planted-bugs` ran none of its seeds.** The simulation also did not check `--rate`, and held the accounts only between two bounds.
  Of 1,000 seeds with both bugs planted, 184 now catch a header that was not announced, and 7 twice the rate.
- **The drills counted bytes in front of a relay.** Under multicast they run in a network namespace, and `tc` counts. All eight passed at once, within the same limits.
- **Loss was inflicted inside the workers.** `--port-loss` has the bridge drop single datagrams, by a draw for each port.
- **The warnings at a job's start assumed a relay's headers.** At MTU 1500 any jump costs over 1.05 passes, and now it says so.
