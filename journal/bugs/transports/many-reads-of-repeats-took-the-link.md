# Many reads of repeats took the link

**Found by** a tester of the disks.

**How it showed.** Under `peers`, an early start with a `--repeat` of 3 cost 1.8 passes, if 32 threads of each of 8 machines read at once.

**Cause.** [Every 1.5 s](repeats-crossed-the-link-many-times.md), a worker fetched all the repeats that reads waited for. That slowed the stream, and so put off the exchange that brings them for nothing.

| fetched in 1.5 s | passes | longest read | the whole epoch |
|---|---|---|---|
| all | 1.82 | 38 s | 55 s |
| four | 1.83 | 38 s | 55 s |
| one | 1.14 | 18 s | 35 s |
| none while the stream moves | 1.00 | 14 s | 30 s |

**A fix that was undone.** While the stream moved, only one in 32 of them was fetched. A tester of that fix found that it starved loaders. A loader asks for one sample at a time, so a whole machine got one repeat in 1.5 s.
With 32 loaders a machine behind a stream of ten minutes, 213 batches came in 100 s, where 384 had come in 68 s. By that rate, a batch with 13 repeats takes longer than NCCL's default timeout. A stall is worse than the bytes.

**It is open.** The last row has the promised bytes, but a read then waits for the whole first pass, and reads time out after ten minutes. A fix must copy repeats between workers while the stream still runs.

**Tests.** `test_many_reads_of_repeats_leave_the_link_to_an_early_starts_stream` is expected to fail. `test_many_loaders_get_their_repeats_long_before_an_early_starts_stream_ends` shows the stall.
