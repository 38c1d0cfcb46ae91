# Many reads of repeats took the link

**Found by** a tester of the disks.

**How it showed.** Under `peers`, an early start with a `--repeat` of 3 cost 1.8 passes, if 32 threads of each of 8 machines read at once.

**Cause.** [Every 1.5 s](bug-repeats-crossed-the-link-many-times.md), a worker fetched all the repeats that reads waited for. That slowed the stream, and so put off the exchange that brings them for nothing.

| fetched in 1.5 s | passes | longest read | the whole epoch |
|---|---|---|---|
| all | 1.82 | 38 s | 55 s |
| four | 1.83 | 38 s | 55 s |
| **one** | 1.14 | 18 s | 35 s |
| none while the stream moves | 1.00 | 14 s | 30 s |

**Fix.** While the stream moves, one in 32 of them is fetched, the longest awaited first. If it stands still, all are, as before.

**Cost.** Behind a long stream, one of many such reads may wait for about a minute.

**What is left.** The last row has the promised bytes, but a read then waits for the whole first pass, and reads time out after ten minutes. So the fetches stay, and cost 14% on this narrow link.

**Tests.** `test_many_reads_of_repeats_leave_the_link_to_an_early_starts_stream`, `reads_take_turns_until_the_stream_stands_still`.
