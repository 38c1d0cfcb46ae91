# Forecasting a network, and idle time

## Which transport

**The problem.** `plan` knew one rate, the shared link's. Between peers next to nothing crosses that, so it would have promised the reference
job a period of 23 ms, and recommended `peers` to everybody.

| how a user describes the network | verdict |
|---|---|
| one word, such as `--network cloud` | that is only the answer under another name, and gives no period |
| a graph of links and switches | nobody has that at hand, and the three transports differ in only a few of its rates |
| **two facts and a few rates** | kept: `--can-multicast`, `--can-reach-peers`, and the rates of the link, a port, the relays and a disk |

The period is the time of the slowest part, and the table names that part. The rate between workers has no flag of its own: the job's `--peer-rate` already means it.
The disk is there because with ports of 100 Gbit/s a slice of 75 GB would otherwise take 6 s.

- **A port with no rate is as fast as the link.** A fixed 10 Gbit/s would have changed the reference job's figure under multicast, whose ports carry 41.
  At the link's rate a port never limits a broadcast, so old forecasts stand.
- **Relays with no rate do not compete.** They send 0.9% fewer bytes than multicast, and need no fast ports, so with endless relays they would often win.
  They also need 627 Gbit/s of machines that the user may not have.

I first counted every sample that changes owner as a copy. With 12 workers real jobs copied 9% less from their third epoch on: a worker keeps what it
has handed over until the room is wanted, and one sample in 12 comes back. The forecast now follows the real disk policy here too, and a test holds it within 2%.

## Idle time

**The problem.** How much of the next epoch arrives during training depends on the room on the unluckiest disk at each moment. A formula
had been tried [before](how-far-the-link-may-run-ahead.md): it said 0.3 s where a throwaway model with the real policy was as late as the real job. So that model is now part of `plan`.
It replays one epoch in 128 ticks: trainers discard, each followed disk names its segment limit, and the link goes on as far as the least allows.
Between peers each worker is replayed alone, and the others take its samples at the pace of its own copying.

The wait between two epochs, in seconds. Single runs of `reshuffle bench --train-s`, with stores in memory, on a busy 32-core VM:

| job | discard | `plan` | real epochs |
|---|---|---|---|
| 40 workers, 9,600 x 16 KB, 40 Mbit/s, 7.4 s of training | no | 4.33 | 4.29 to 4.43 |
| | yes | 0 | 0.01 at most |
| the same at 80 Mbit/s, sigma 1, `--spare 1`, 5 s | no | 4.45 | 4.15 to 4.45 |
| | yes | **0.91** | 0.01 to 0.38 |
| 6 workers, 1,200 x 16 KB, 8 Mbit/s, 6 s | no | 0 | 0.01 at most |
| `peers`, 16 workers, 3,200 x 16 KB, `--peer-rate 6Mbit`, `--spare 0.25`, 6 s | no | 3.00 | 3.40 to 3.68 |
| | yes | 0 | 0.08 to 0.29 |
| the same with `--spare 1.1` | no | 0 | 0.01 at most |

I had expected six workers to wait nearly a period, and wrote a test that said so. The forecast was right: so few own many samples twice, which leaves room.
The figure in bold is too high, probably because a real master leaves the unluckiest worker in 32 behind, and the replay waits for all.

An early start cannot pass the first stream, and the second stream begins only when the first is whole. With 16 workers, a pass of 10.3 s and three epochs,
trainers that take 3 s an epoch were idle for 9.3 s (`plan`: 9.0), and ones that take 13 s for 0.4 to 0.6 s (`plan`: 0.01).
