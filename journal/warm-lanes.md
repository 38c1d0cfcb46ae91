# Warm lanes

**The problem.** With [lanes](lanes.md), a worker under `peers` stored long samples at 1.16 times 0.4.0's rate, and the aim is 1.5. We expected the changes of thread that were left to be the cost.
**They were a small part.** Half of the CPU was the hash and the cipher, and both were doing more than they had to.

All figures are from `reshuffle-roofline --rows worker_between_peers --sizes 1MB --corpus 1GB --cores 4`, with TLS, on a quiet EPYC of the Zen 3 generation with 32 virtual cores. Cells are Gbit/s, with the worker's CPU seconds a GB in brackets.

## Where the CPU goes

`perf record -g` of the worker in steady epochs, in percent. The first column has most of the trials below switched on. The second has what was kept of them and the new cipher, but no checksums.

| for each byte that arrives | before | then |
|---|---|---|
| the hash on arrival | 10.7 | 11.9 |
| the hash of the read-back: in this job as many bytes stay as arrive | 12.8 | 13.4 |
| two passes of the cipher, with `ring`'s two copies | 22.8 | 16.3 |
| two reads of the file, to serve and to read back | 8.0 | 9.6 |
| the write | 3.9 | 4.5 |
| sending, with the copy | 14.7 | 17.7 |
| (of that, BBR's timers and signals to other cores) | 5.2 | 6.0 |
| receiving, with the copy | 5.8 | 6.5 |
| the event loop | 8.0 | 7.1 |
| page faults | under 0.6 | under 0.6 |

The bare loop makes the same copies and passes. The worker's cores are also idle for a sixth of the time. A timeline shows that around each release: the last connections end unevenly, and the barrier, the plan and eight handshakes follow one another. These epochs last about 0.2 s.

## Each change by itself

`90ecb842` lets the environment choose. There were two runs of each, in turn.

| | 4 cores | 10 cores | kept |
|---|---|---|---|
| as before | 9.6 (2.78), 9.7 (2.78) | 15.5 (3.35), 15.8 (3.26) | |
| one task answers all of a caller's waiting requests | 10.1 (2.75), 10.8 (2.58) | | from three requests, with no cap |
| the thread that finished last gets the next task, and a thread gets its own buffers back | 10.1 (2.63), 10.1 (2.62) | | yes, with no further buffers: they took 15 MB |
| the same, with buffers by the core | 9.6 (2.71), 10.2 (2.53) | | no |
| a reading thread waits 3 ms on its socket, and stays with the connection | 9.3 (2.83), 9.6 (2.73) | | no |
| reading back in pieces of 256 KiB | 9.6 (2.77), 9.6 (2.77) | | no |
| eight owners and eight serving tasks at once | 9.6 (2.86), 10.8 (2.56) | | no: 27 MB more |
| the first, third, fourth and fifth together | 9.7 (2.79), 10.3 (2.63) | 16.8 (3.06), 16.6 (3.07) | |
| those, and eight at once | 10.0 (2.65), 10.4 (2.54) | 16.5 (3.23), 17.4 (3.12) | |
| Reno in place of this machine's BBR, one run | 10.6 (2.51) | | no: that is the operator's choice, and no real network was at hand |

So a thread that keeps its connection, as in the prototype, gains nothing here. With all of those changes the gain is 4 to 7%.

**Mappings and shorter pieces lost before they were built.** In a loop of four threads that read and cipher samples of 1 MB from ext4's cache, on a busy Zen 5, one `pread` took 0.20 to 0.22 CPU seconds a GB.
Pieces of 240 KB, ciphered in place, took 0.26 to 0.27, and a mapping for each sample 0.27 to 0.28. On tmpfs the order was the same.

## The cipher

AWS-LC uses vector AES only with AVX-512, so on Zen 3 it takes one block for each instruction. `ring` has a kernel for AVX2, but works only in place, which costs a copy of each record.
TLS records now go through `ring` where the processor has vector AES and no AVX-512. The handshake and the bytes on the wire are the same. The bare loops use the same choice, and multicast's datagrams do not yet.

| `2589a026`, in turn | AWS-LC | `ring` |
|---|---|---|
| 1 MB | 10.3 (2.69), 9.9 (2.78), 9.9 (2.81) | 11.2 (2.47), 10.7 (2.57), 10.7 (2.54) |
| 110 KB | 9.1 (2.97) | 10.1 (2.68) |

That is 8%, on such processors alone, for a second library of cryptography. A test holds the two against each other on every machine.

## Checksums for the read-back

[On real machines](where-the-time-goes.md) most of a slice is read back too, since epochs are longer than a hash is trusted. That asks only whether the disk still has the bytes that passed their hash.
So a sample from 32 KiB now gets an XXH3 of 128 bits just after it has passed, while it is in the core's cache, and the read-back compares that.

- **A checksum can only pass a sample.** One that fails it, or has none, is hashed as before. So damage is still judged by BLAKE3, and so is every read of a trainer.
- It is bound to the hash in the sample's record, so a stale one passes nothing else, and none needs to be withdrawn.
- Checksums are only in memory, at about 50 bytes for each long sample. No format changed, and a restarted worker hashes all that it holds.
- XXH3 does not resist somebody who can write to the worker's disk and crafts a collision. That would get a sample past the read-back, and the trainer's own check would then have it repaired.
- Where nothing is read back, the checksum is wasted. That case was not timed by itself.

The bare loops make the same checksums.

Checksums were not timed in turn with the code before them. The rate rose from about 10.8 to 12.9 Gbit/s between two machines of the same kind, and the CPU fell from 2.55 to 2.06.

## Against 0.4.0

These ran at `e7ec0ff2` and with 0.4.0 in turn, with `--seconds 2`. Ratios are those of the medians.

| | 0.4.0 | now | ratio | aim | the bare loop | share, aim 0.85 | memory, MB |
|---|---|---|---|---|---|---|---|
| 1 MB, 4 cores | 8.7 (3.12), 9.7 (2.84), 9.7 (2.87) | 12.8 (2.06), 12.9 (2.06), 13.0 (2.11) | **1.33** | 1.5 | 18.3, 19.3, 18.8 | 0.69 | 114 to 104 |
| 110 KB, 4 cores | 8.6 (3.15), 8.8 (3.04), 9.3 (2.94) | 11.9 (2.22), 12.3 (2.15), 11.7 (2.26) | **1.35** | 1.5 | 19.3, 20.3, 18.7 | 0.62 | 160 to 124 |
| 1 MB, 14 cores | 13.8 (3.92), 13.8 (3.74), 14.0 (3.81) | 17.8 (2.53), 17.7 (2.53), 16.1 (2.62) | 1.28 | 100 Gbit/s | 34.0, 33.5, 33.4 | 0.53 | 116 to 97 |
| coded, 1 MB, 16 cores | 17.7 (2.67), 17.5 (2.62), 18.1 (2.59) | 18.6 (1.89), 18.2 (1.83), 18.2 (1.99) | 1.03 | | 61.6, 59.9, 50.3 | 0.30 | 120 to 126 |

`reshuffle bench --transport peers --workers 8 --epochs 7`, with 3 GB on tmpfs and TLS, moved 8% fewer bytes between peers than 0.4.0, so its periods overstate the gain by that much.

| | period, s: 0.4.0 | now | the workers' CPU, s | memory, MB |
|---|---|---|---|---|
| 1 MB | 0.44, 0.37, 0.39 | 0.33, 0.29, 0.31 | 70 to 50 | 118 to 83 |
| 110 KB | 0.38, 0.38, 0.37 | 0.31, 0.30, 0.31 | 71 to 52 | 144 to 91 |

## What stands in the way

**The aims for the rate and the share are missed.** The cipher and the checksums sped the bare loop up too, so the share stayed.

- **On four cores** the worker spends 1.21 times the bare loop's CPU on a byte, and keeps 3.3 cores busy where the loop keeps 4. The two factors make the 0.69. The idle part lies around releases, which come several times a second in this row.
  Connections that outlast an exchange would spare the handshakes there, but need a change of the protocol. In an epoch of minutes they hardly count.
- **100 Gbit/s is beyond this machine.** The bare loop takes 1.9 CPU seconds a GB, so it would need 24 of these virtual cores. It stops at eight threads, and reached 34 Gbit/s.
- **On 14 cores** the worker keeps 5.6 busy. Twice the lanes gained 2%, within the noise, on ten cores, where its two peers share the machine's memory. On a machine of its own the four connections each way, and then the data file's lock, should bind. That was not shown.
- **The coded worker has no lanes yet.** Its CPU fell by 28% and its rate did not move, with 4.3 of 16 cores busy, so its threads' work is not the limit. The write is 15% of its CPU on a Zen 5, and lanes would share the file's lock as the write task does.
  Room is also lent only between writes and only if it is free, while a coded disk frees its room as it decodes. So we did not build them then, and [later they lost](coded-workers-on-cold-disks.md). Whether the one writer or the feeders bound that row was not isolated. Its memory is 6 MB above 0.4.0's, which was not traced.
