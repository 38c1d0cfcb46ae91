# A link between sites

## The problem

The README names a link between sites as a bottleneck that we help with, yet every run had been within one. Two limits were constants that
assumed a short round trip. A sender could have a tenth of a second of the link unconfirmed, and a worker could have four fetches of 1 MiB under way.

Two AMD EPYC VMs of 3 to 8 cores, with delay added between them. The master and the sender were on one, the relay and 48 workers on the other,
with stores in memory and TLS. Their tunnel carries little more than the cap, and the bytes need 4.56 s; with no delay a period was 4.8 to 4.9 s.

```sh
python benchmarks/machines.py --me HOST --job NAME --etcd URL --masters a --senders a --relays b --hosts b --workers 48 \
    --dir /dev/shm --credentials K --corpus synthetic:samples=11520,size=125000 --rate 400Mbit --epochs 4
```

At 150 ms a period took 70% longer than its bytes, and a wiped worker fetched at a fifth of the link's rate.

## Options

1. **Larger constants.** Every job would pay: what is queued at a relay is what a jump or a dead sender wastes, and what a fetch waits behind.
   A worker with a slow disk would ask for more than a relay queues for it. Not built.
2. **A flag for the round trip.** Nobody would know to set it. Not built.
3. **The relay measures the round trip, and multiplies by its cap.** It takes new messages, and fails where the network is the only cap. Not built.
4. **Whoever waits measures the path** (`node/src/window_estimator.rs`). It may have twice as much under way as was confirmed in the shortest round trip
   that it has seen, and never less than before. One rule serves senders and fetching workers, and for the latter it covers a slow corpus too.
   Within a site it stays under the old constants, so nothing changes there.

Periods in seconds, with the two builds in turn and runs parted by semicolons. Before is `0e4036d`.

| round trip | before | with the fourth |
|---|---|---|
| 40 ms | 5.14, 5.25, 4.99; 5.25, 4.99, 5.04; 5.07, 5.23, 5.26 | 5.08, 5.16, 5.13; 5.02, 5.30, 4.82; 5.39, 4.95, 5.30 |
| 40 ms, an earlier pair on other machines | 5.12, 5.12, 4.86 | 5.46, 5.39, 5.43 |
| 150 ms | 7.86, 7.67, 7.86; 8.08, 7.61, 8.02; 8.85, 8.64, 8.07 | 4.93, 5.43, 5.25; 5.56, 5.37, 5.69; 5.32, 5.97, 5.52 |
| 150 ms, a lone wiped worker fetches 600 MB at 1 Gbit/s | 24.2, 29.4 | 10.1, 8.2 |

The second row made me fear a loss at middling distances. The first, run for that reason, shows none.

**I had claimed too much for one site.** At first only bursts were timed. A relay holds the first ones while its workers connect, and behind them stands a queue
that never empties, so the shortest trip seen was that queue, and the window doubled for the first epoch. Seed 707905 of the simulation showed it, as too much sent
again after a master's crash. Now the hello is timed too. The runs above were before that.

## What is left

- **The kernel.** Those runs had `tcp_wmem` and `tcp_rmem` raised. With Linux's default of 4 MB to send, the same job took 11.9 s at 150 ms.
  A process cannot lift that limit itself, so [operating.md](../docs/relays.md#between-sites) says to.
- **A master on the workers' side.** Then the period stayed at 7.2 to 7.5 s. A sender has 24 chunks of the stream at once, and each then takes
  two round trips and a queue to be replaced. A chunk is at least a 1,024th of the stream, so by arithmetic this binds only periods under about 130 round trips.
  More chunks would let a slow sender hold up more of the stream, so the page says where to put the master.
