# Warm lanes

**The problem.** With [lanes](lanes.md), a worker under `peers` stored long samples at 1.16 times 0.4.0's rate, and the aim is 1.5. We expected the changes of thread that were left to be the cost.
**They were a small part.** Half of the CPU was the hash and the cipher, and both were doing more than they had to.

All figures are from `reshuffle-roofline --rows worker_between_peers --sizes 1MB --corpus 1GB --cores 4`, with TLS, on a quiet EPYC of the Zen 3 generation with 32 virtual cores. Cells are Gbit/s, with the worker's CPU seconds a GB in brackets.

## Where the CPU goes

`perf record -g` of the worker in steady epochs, in percent. The first column has the trials below switched on. The second has what was kept of them and the new cipher, but no checksums.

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

The bare loop makes the same copies and passes. The worker's cores are also idle for a sixth of the time. A timeline shows that around each release: the last connections end unevenly, and the barrier, the plan and eight handshakes follow one another. These epochs last 0.2 s.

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
