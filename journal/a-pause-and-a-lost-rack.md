# A pause and a lost rack, on separate machines

## The question

On 128 separate machines, 0.5.0 stayed a third slower after one pause of 16 s, and its senders sent ten times as much. That small packets caused this was only inferred.
One computer cannot judge the timers of so many machines, since they share its cores.

- With the fixes, do the epochs after a pause take the time and the bytes of those before it?
- When a quarter of the machines falls silent, with senders and a standby master among them, do the others wait at most 15 s?

The smallest size that answers it is the one that showed it: 128 machines of two cores, twice the number of automatic senders.

## How

`run --machines 80:128 --masters 3`, with credentials and the other flags at their defaults, on 128 virtual machines. Each served itself 51.4 GB of tar shards, with 204,800 samples of 250 kB, and kept its folders in memory.
Trainers compared every byte, and asked for the next epoch at once. The rack was every fourth machine, with 16 of the 64 senders and one standby master.
It was paused for 16 s. Later it was cut off for good, and removed with `members remove` 3 s after that.

The builds were 0.5.0 and cdab7b3f2, in turn on the same machines. Those share their hosts and differ in speed by up to a factor of two, and their traffic goes through tunnels. Each column is one run.

## The pause

| | 0.5.0 | with the fixes |
|---|---|---|
| median period of the eight epochs before | 5.9 s | 5.8 s |
| the epoch with the pause | 19.6 s, 1,451 MB from senders | 20.2 s, 254 MB |
| median period of the nine after | 6.9 s | 6.5 s |
| MB from senders in each of those | 26, 96, 197, 389, 329, 680, 847, 1,103, 1,278 | 6, 13, 6, 23, 30, 13, 4, 6, 13 |

In 0.5.0 the bytes grow from epoch to epoch, and with the fixes they do not. They are still above the 0.3 to 5 MB of the epochs before, at under 0.06% of the corpus, and that was not traced.
The periods differ by less than these machines' noise, so the slowing by a third was not seen again in either build. The fixes were timed only together, so small packets are still not shown to be the only cause.

## The lost rack

| | 0.5.0 | with the fixes | with the fixes |
|---|---|---|---|
| the cut came, after a release | 2 s | 6 s | 0.2 s |
| from the cut to the next release | 48 s | 11 s | 14.7 s |
| that epoch's period, beyond the usual 6 s | 44 s | 11 s | 9 s |
| from senders in that epoch, and in the next | 3.4 and 0.7 GB | 1.1 and 0.6 GB | 3.0 and 0.5 GB |

So the others waited under 15 s. The leader was not among the lost; only the simulation and one computer have had that case.

No trainer of 127 machines got a wrong byte or an error in the three runs. The head's record was not kept, so we did not check that each epoch's slices add up to the corpus. The runs took 56 core-hours.

## What the fixes cost the main job

These are the rows of [one machine](the-main-job-with-slow-machines.md#one-machine), side by side, in three runs in turn with new seeds. The host withheld more of the cores' time from the new build, above all in its first run.

| median period over the bytes' time | 0.5.0 | before the fixes, with other seeds | 6ed370480 |
|---|---|---|---|
| `ring`, nobody slow | 1.020, 1.022, 1.020 | 1.011, 1.018, 1.012 | 1.023, 1.017, 1.013 |
| `ring` | 1.266, 1.216, 1.227 | 1.083, 1.072, 1.113 | 1.136, 1.116, 1.096 |
| `grid` | 1.581, 1.591, 1.576 | 1.186, 1.205, 1.227 | 1.222, 1.223, 1.214 |
| one slow relay of 32 | 3.387, 3.254, 3.220 | 1.072, 1.059, 1.095 | 1.066, 1.065, 1.092 |
| `peers`, over its bound | 1.196, 1.159, 1.204 | 1.140, 1.168, 1.170 | 1.127, 1.099, 1.135 |

`ring` is 3% higher than before, which these runs cannot tell from the seeds and the host. The other rows lost nothing.
