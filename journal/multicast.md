# Multicast: the groups, the datagram, and the transport

Relays only imitate a broadcast: together they send the whole corpus every epoch. On a fabric that everything crosses, the switch
has to do the copying. This entry has first the parts of that which need no node, built for `reshuffle check-network`, and then
[the transport](#the-transport). [A review](multicast-reviewed.md) has since changed how it backs off and repairs, and has newer figures.

Figures up to there are single runs of `make fabric` on a 32-core AMD EPYC VM that was busy with other work (load 50 to 220). Shares and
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

## The transport

**A sender is its own relay.** The master lists the senders where it listed relays, and divides `--rate` among them in the same way. Each worker dials
them all over TLS and speaks the relay's messages: probes, fetches, requests for repair, its room. So the worker's rules for the end of a stream, the
relay's rules for slow workers, and the master's accounts all serve unchanged. Ten senders and 240 workers make 2,400 links.

### Announcing each block

Two things cannot come by multicast. Any worker can seal a datagram, so a hash in one proves nothing. And order no longer shows loss: a worker may miss all of a block.

| option | computed cost, scaled job | with 1,000 workers and 32 KB samples | also needs |
|---|---|---|---|
| each receiver's labels over TLS | 0.3%, before TCP's headers | 1.1% | something else for loss |
| a signature on each header, and a signed, numbered index multicast to all | 0.04% | 0.1% | repair for the index itself, a rule for its lost tail, a signature check a block |
| **an announcement over TLS to each receiver, after the block: number, length, digest of the header** | 0.4% | about 1.7% | nothing |

We first designed the second, and built the third. It costs ten times the bytes, and one message does everything: it vouches for the hashes, shows a lost
block or tail, makes a replay worthless, counts towards the worker's queue, and keeps the answer to a probe behind all that it covers.
Announcements of small blocks wait up to 25 ms to share a packet. Only the header is digested, since each sample has its own hash.

One timer is left. A connection can overtake datagrams, so a worker asks 20 ms after the announcement. To keep that rare, the event loop itself
reads the socket, after the connections and before it looks for loss. A thread for the socket, as first designed, would have made every late wake-up look like loss.

### No state for workers that it does not reach

The design had probes, a list of such workers, and a way back. None was needed. A worker that heard nothing of an announced block asks for its frames, and those
come over TLS. That is the same bytes as serving it by unicast from the start, 20 ms later, and it ends by itself. The worker keeps a record of its last 64 blocks only to tell
`status` the likely cause. If multicast reaches nobody, the datagrams are a sixth of the bytes, wasted.

### Frames and keys

A frame names its own shard limit, in the top byte of its length, which was always zero. So the assembler and the parity serve both transports, and each block's shards are as long as its
list of receivers allows. We kept the frame's checksum and sender, which cost 8 bytes, for the sake of one format. The cipher's key is derived from the secret and the
counter's high bits, and so changes every 16 million datagrams with no message. A new key for each goal, as designed, could have been overtaken by its datagrams.

### Backing off

Where the narrow link is the sender's own, its sockets fill, and it waits. Further on, only loss can tell it. Every 100 ms a sender pools the loss of that interval's blocks,
leaving out workers whose history is far worse than the median's. Above 3% it drops to what was delivered, and then creeps back. If the cut leaves the loss as it was, it is not
congestion: the rate goes back, and that loss is put up with for 20 s. Without that, a job that multicast does not reach at all would slow to nothing.

The first rule took the median worker's loss, and counted each request when it came. It passed with 32 workers, and **collapsed with 240** (`--switch-rate`, half of `--rate`):
epochs of 4.4, 25.8, 22.9 and 4.6 s, with up to six times the bytes. A worker gets about one block an interval there, so the median stays at zero until a sixth of the bursts are lost.
We think that late requests and TCP's backlog then made the loss look unchanged after the cut, so the rate went back up. Now a request counts towards its own block's interval, and a cut is judged only after 0.7 s.

### What a job did

Single runs of `make fabric-job`, with credentials and stores in memory, on a 32-core VM that other work kept at a load of 40 to 230. Bytes are `tc`'s, and the mean of the epochs after the first.
Periods are medians of one to five epochs, and noisy. The scaled job is `--workers 240 --samples 57600`, and its bytes need 11.6 s. Rows marked * ran under the first rule for backing off.

| run | MB an epoch | gain | `plan`, MB | period, and the worst | also |
|---|---|---|---|---|---|
| the scaled job | 1,163.9 | 6.16 | 1,154.5 | 12.6 s, 14.0 | our count is 0.999 of `tc`'s; a port carries 40.7%; workers send 0.14% |
| the same * | 1,155.6 | 6.20 | 1,154.5 | 12.1 s, 12.5 | no repair |
| `--scheme uncoded` * | 7,273.6 | 0.99 | 7,260.4 | 78.2 s | |
| `--mtu 1500` * | 1,236.8 | 5.80 | 1,225.1 | 15.0 s, 16.1 | |
| `--loss 0.01` | 1,204.3 | 5.95 | 1,198.0 | 13.0 s, 20.4 | |
| 32 workers, 1,920 samples of 1 MB * | 323.9 | 5.76 | 323.9 | 3.3 s, 3.4 | |
| the same with `--loss 0.01` * | 330.1 | 5.66 | 330.1 | 3.4 s, 3.4 | 1.019 times the bytes |
| `--wipe w7` * | 1,186.8 | 6.04 | | 12.8 s, 13.0 | 1.031 times the bytes in the worse epoch |
| `--kill m0` * | 1,159.0 | 6.19 | | 12.6 s, 12.8 | 1.004 |
| `--kill s0 --senders 2` * | 1,159.1 | 6.19 | | 13.0 s, 13.0 | 1.003 |
| a quarter of the scaled job, `--samples 14400` | 296.8 | 6.04 | | 3.5 s, 6.9 | its bytes need 2.9 s |
| that with `--rate 1600Mbit` | 290.1 | 6.18 | | 3.7 s, 4.0 | |
| that with `--link 1600Mbit --switch-rate 800Mbit`, twice | 303.2, 319.4 | 5.91, 5.61 | | 3.4 s, 7.4 and 3.4 s, 4.6 | |
| that with `--port-rate all=480Mbit` | 290.3 | 6.17 | | 3.6 s, 3.9 | |
| 8 workers, `--samples 1600 --block all=224.0.0.0/4` | 180.0 | 0.98 | | 1.8 s, 1.8 | all by unicast, at the full rate |
| 1,000 workers, 120,000 samples of 32 KB, 427 Mbit/s, 127 groups | 628.4 | 6.11 | 622.3 | 12.5 s, 12.6 | our count is 0.991 of `tc`'s; workers send 0.85% |
| 16 workers, 4,800 samples of 1 MB, `--link 100Gbit --rate none` | 769.3 | 5.84 | | 2.0 s, 2.7 | 2.3, 3.0 and 5.3 Gbit/s, at a load of 190. We did not find what limits it. `check-network` sent 13.6 Gbit/s just after |

`--loss` drops single datagrams in each worker, after they have crossed the bridge. On the sound fabric some epochs still had repairs, mostly at the highest loads. We suspect that the cores which do the bridge's
copying ran over 20 ms late, but did not tell that from real drops. The second rule for backing off takes it for congestion, which may explain the worst periods above. An allowance that grows with the reordering seen is the next thing to try.

With the check of the header's digest taken out, 71 of 400 simulated jobs break a promise.

### What went wrong

1. **Two senders took 10 s for a stream of 0.3 s.** A block counted towards its receivers' queues when it began, and eight take turns. The pause for long queues then
   stopped them half sent, so nobody could take them in until a timeout. A block now counts once it is announced.
2. **Six simulated jobs of 400 never ended.** Their links carried a few kbit/s, and we charged every ping's answer to the pacer, which fell behind for ever.
   Short messages now delay the stream by at most its own time.
3. **The first rule for backing off gave up on a network that had just become five times slower.** It took any loss that a cut had not *lowered* for incurable. But the first interval
   understates the loss, so it rises after the cut. Now only loss that is *unchanged* counts, and not for ever.
4. **Congestion was blamed on the MTU,** since a full queue passes a block's short last burst. That cause now needs nearly every block to fail.
5. **The scaled job's first period was 19 s for 11.6 s of bytes.** All 240 stand-in trainers shared one Python interpreter, and the stream waits for them to ask.
6. **A host with MTU 1500 heard 9,000-byte datagrams.** A virtual port passes a burst in one piece. The fabric now splits them on such a port.
