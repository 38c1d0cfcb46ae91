# Multicast: the groups, the datagram, and a test of the network

Relays only imitate a broadcast: together they send the whole corpus every epoch. On a fabric that everything crosses, the switch
has to do the copying. This entry has the parts of that which need no node, built for `reshuffle check-network`, and the design
for the transport. **The transport is not built.**

All figures are single runs of `make fabric` on a 32-core AMD EPYC VM that was busy with other work (load 50 to 220). Shares and
bytes do not depend on that; rates and CPU times do. Nothing ran on a real switch.

## Which group

Each block has its own six or so receivers of 240, and a switch holds a few thousand groups. An earlier prototype compared:

| option | groups | share of the stream on a port, for six receivers |
|---|---|---|
| one group | 1 | 100% |
| **hyperplanes over GF(2), GF(3), GF(4)** | 127, **1,093**, 5,461 | 50%, **34%**, 26% |
| a random covering | 1,024 | 41% |
| groups joined just in time | | 2.5%, at 37,000 joins a second |
| rings drawn within fixed sets of workers | 544 | 8%, but it bends the shuffle |

The prototype dealt each worker a point of its own. That is state which every node must agree on across joins and leaves. We take
the point from a hash of the worker's name instead, and let workers collide. With a tenth of the bursts for nine receivers, as
under `ring`, the prototype's estimate was 40%. Hashing costs about one point:

| `--workers 240 --max-groups` | a port carries, on average | the groups of the busiest hold | all groups arrive after |
|---|---|---|---|
| 127 | 53.7% | 56.4% | 0.3 s |
| **1093** | **40.7%** | 43.0% | 0.7 s |
| 5461 | 33.7% | 36.0% | 2.0 s |
| 127, with `--workers 1000 --link 427Mbit` | 53.5% | 57.6% | 0.7 s |

## The datagram

`version | receivers | key id | counter | ciphertext | tag`: 30 bytes, and 2 for each receiver. The receivers are in the clear, so
that a socket filter can drop the fifteen datagrams in sixteen that are for others.

- **AES-GCM under one key for each life of a sender.** A `Sealer` makes its own key and counts its own nonces, and cannot be cloned.
  Without credentials the key travels in the clear and the format is the same, so there is one code path, and the tag is the checksum.
- **No window against replays.** Every worker has the key. One datagram with a huge counter would move everybody's window past all
  that the sender will ever say. Blocks name themselves, so a replay only wastes bytes.
- **A fixed list of twelve receivers** would make the filter shorter, and cost 11 bytes more on most datagrams. The list has a count
  instead, and the filter is unrolled to 32 places.

`make fuzz-datagrams SECONDS_EACH=60` tried 536,000 inputs, and found no panic and no forgery.

## What the fabric carried

| run, with credentials | delivered | lost | `tc`'s bytes over ours | CPU s for a GB: sent, received |
|---|---|---|---|---|
| 240 workers, MTU 9000 | 800 Mbit/s | 0 | 1.0018 | 1.0, 1.4 |
| MTU 1500 | 800 Mbit/s | 0 | 1.0018 | 1.4, 1.4 |
| `--rate` twice the link | 806 Mbit/s | 0 | 1.0018 | 1.0, 1.3 |
| every port at 60% of the link, with 1 MB of queue | 800 Mbit/s | 0 | 1.0018 | 1.4, 1.4 |
| 1,000 workers, 127 groups | 427 Mbit/s | 0 | 1.0149 | 1.4, 3.4 |
| 16 workers, no cap, MTU 9000, three runs | 12.8, 11.0, 9.6 Gbit/s | 0, 0, 0.2% | 1.0000 | 0.6, 0.5 |
| the same at MTU 1500 | 10.1, 9.3, 8.0 Gbit/s | 0, 0, 5.7% | 1.0000 | 0.7, 0.6 |

What `tc` counts beyond ours is the TLS handshakes and the test's questions, set against 5 s of stream. With no cap the sender's one
core is the limit, and the losses were overflows of a 4 MB receive buffer, which holds 10 ms there. Twice the rate lost nothing only
because the narrow link is the sender's own, so that its sockets fill. Behind a switch it would lose half.

## What went wrong

Both came from one test: a switch's port with MTU 1500 between hosts with 9000, which is the mistake that the command is most
likely to meet. We expected only the large probes to be lost.

1. **The worker never got through its TLS handshake.** The port drops TCP's full segments as well, and sends no ICMP. The test's
   connections now keep to segments of 536 bytes.
2. **Then it heard no multicast at all.** 365 joins made at once fill an IGMP report of 2.9 KB, which that port drops too. Joining
   20 at a time cured it. The answer to a later query is still one large report, so such a worker would lose its groups after 260 s.

The prototype lost 53% to GRO, which merged bursts for different receivers, so that the filter judged all by the first. Bursts
therefore take turns among 32 source ports. We tried to see that loss again, with one port, bursts of three and GRO switched on in
the workers' veths, and could not: nothing was lost either way. So no test here shows that the ports cure it. Try that first on a real card.

## The design for the transport

It fits behind the sender's `Transport`. Bytes in this section are computed, not measured.

**Connections.** Each sender listens on a free port, the master lists the senders as it lists relays now, and each worker dials
them all over TLS. That link carries the key, requests for repair, fetches and their answers, the worker's room, and the whole
stream of a worker that multicast does not reach. Ten senders and 240 workers make 2,400 links. A receiver's id is 16 bits of
its address. Two workers that share one overhear each other, which among 1,000 happens to about eight pairs.

**Frames.** The tag replaces the frame's checksum, which leaves 14 bytes of header. The shard's size must follow from the MTU, and so
belongs to the job; today's largest frame, 8,978 bytes, fits no datagram.

| MTU | shard | on the wire, with six receivers | gain, from the relays' 6.29 |
|---|---|---|---|
| 9000 | 8,896 | 8,994 | 6.23 |
| 1500 | 1,408 | 1,506 | 5.89 |

**Hashes.** Any worker can seal a datagram, so a hash under the group's key proves nothing.

| option | cost on the scaled job | with 1,000 workers and 32 KB samples |
|---|---|---|
| each receiver's labels over its TLS link: twelve of about 60 bytes a block, before TCP's headers | 0.3% | 1.1% |
| **an Ed25519 signature on the block's header**, and on the job's id; the public key comes over TLS | 0.03% | 0.1% |

A signature also keeps a block whole in itself, so nothing waits for a second channel. A forged frame spoils one block, which fails
its hash and is fetched over TLS. So a hostile worker can cost bytes, and never a right answer.

**Loss.** Order no longer shows it, and a worker may miss all of a block. Telling each worker over TLS what was addressed to it, every
50 ms, would take 0.5% of the scaled job's link and 4% at 1,000 workers. Instead the sender multicasts to everybody a signed,
numbered index of the blocks that it has finished, with their receivers: about 16 bytes a block. A worker that sees a gap in those
numbers, or a listed block that it lacks 20 ms later, asks over TLS. A probe is answered with the last index's number, which covers a lost
tail. Parity goes to the group of those who asked.

**Pace.** The master divides `--rate` among the senders, in bytes on the wire. Bursts of 64 KB from several blocks take turns, which is
why ports of 60% lost nothing above; whole 2 MB blocks lost 18.5% in the prototype. A sender lowers its rate to what the *median*
worker reports as delivered, as the test reckons it, and creeps back, so that one bad port slows nobody else.

**Workers that it does not reach.** Senders repeat the test's probes of groups and sizes at a low rate, for as long as the job runs. A
worker that misses them, or loses much more than the median, reports that with the test's causes, is left off the datagrams' lists,
and gets its blocks over TLS.

**Buffers.** A worker of the reference job takes 2.6 Gbit/s, so a stall of 0.1 s needs 33 MB. Linux grants 0.2 to 4 MB unless `rmem_max`
is raised. A thread that only moves datagrams into a bounded queue makes up the difference without root.

**Keys.** Ten Gbit/s for a month is 3 PB, far more than one AES-GCM key should seal. A sender draws a new one for each goal, which is what
the key's id is for. `Opener` knows one key, so a worker will need a small map of them.
