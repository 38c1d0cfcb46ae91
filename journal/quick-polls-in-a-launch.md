# Quick polls in a launch

## The problem

With no manifest and 1 GB, [16 machines were no faster than 8](the-cold-start.md). Up to 1.1 s passed between the store's last byte and the command's start, and nobody had timed its parts.

## The trial

`5059fe1e` and `2f190127` print each phase, and shorten every poll that we found on the way to the command's start. **Both were reverted.**

| wait | today | in the trial |
|---|---|---|
| a turn of the head, of a machine's link to it, and of `run` | 20 ms each | 2 ms |
| calling the head again | 200 ms | 10 ms |
| `run` asking the masters whether the launch has taken effect | from 20 ms, and at least 4 ms a machine | 20 ms |
| a node calling its master again | 50 to 150 ms | 10 ms |

They were not timed one by one, but the phases tell them apart roughly. These are from `benchmarks/cold_start` at `2f190127`, on a quiet machine of 32 cores, three runs in turn.
Cells are seconds from the launch, for the last machine, as medians or for each run.

| | 8 machines | with quick polls | 16 machines | with quick polls |
|---|---|---|---|---|
| senders are told to index | 0.33 | 0.22 | 0.37 | 0.23 |
| the store's last byte | 2.46 | 2.43 | 1.59 | 1.54 |
| all parts are gathered | 2.56 | 2.51 | 1.71 | 1.63 |
| the manifest is written | 2.59 | 2.54 | 1.75 | 1.68 |
| the head's word to start has come | 2.66 | 2.55 | 1.83 | 1.69 |
| a master has answered | 2.79 | 2.64 | 1.98 | 1.82 |
| the launch has taken effect | 2.89 | 2.69 | 2.13 | 1.86 |
| the command starts | 2.95, 3.01, 2.89 | 2.75, 2.78, 2.78 | 2.24, 2.23, 2.26 | 1.98, 1.94, 1.98 |
| PyTorch is imported | 5.61 | 5.22 | 5.16 | 4.92 |
| epoch 0 ends | 6.66, 6.68, 6.63 | 5.65, 5.61, 5.88 | 7.20, 6.34, 6.56 | 5.56, 6.14, 5.77 |

**The command starts 0.2 s sooner on 8 machines, and 0.3 s on 16.** Epoch 0 ended 0.8 to 1.0 s sooner, but we do not credit the rest to the polls. It lies in the import and in the trainers' own rendezvous,
which took from under 0.1 s to 1.0 s, and in each pair the run with today's polls came first.

**16 machines are still no faster than 8, and the launch is not the cause.** Our guess was wrong: gathering the index takes about 0.1 s at either size, and all from the last byte to the command takes 0.5 and 0.65 s today.
The command does start 0.7 to 0.8 s sooner on 16. But sixteen imports on 32 cores take 2.9 s against 2.6 s for eight, and sixteen ranks take longer to meet. With no launch at all, about 3.8 s would remain after the command's start.

## Why it was reverted

The trial shows the most that shorter polls can give, and is not fit for a large launch. By calculation, 240 machines would ask the master up to 12,000 times a second, each with a handshake, and the head would go through all machines
500 times a second for as long as indexing lasts. The nodes' spread of calls, which the trial removes, protects a master that takes over.
The sound form wakes each loop by an event, and has the master hold a question until the launch takes effect. That changes the launch's messages, for 0.3 s once in a job, and was not built.

On 240 real machines, with 60 GB and 16 senders, commands started after 62 s. The trial was not run there. The largest of these waits would be 0.96 s a question, so polls cannot explain more than a few seconds of that.
The 62 s come to 60 MB/s a sender. We did not measure whether the mock store or the ports set that rate.
