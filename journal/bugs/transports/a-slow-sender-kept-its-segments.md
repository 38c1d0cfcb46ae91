# A slow sender kept its segments

**Found by** a tester, as the fix for [late fetches](../../fetches-by-backlog.md) was measured.

**How it showed.** One of two senders had a store twenty times slower than the link, and each epoch lost 20 s, where a pass took 12. With a step of 2 s on the link and a store of 1.3 MB/s, four epochs took 12.5 to 22.5 s each, and now take 3.0 to 3.2.

**Cause.** Speeds are unknown as a stream begins, so the slow one got as many chunks as the other. Only an early start and a pass in file order ever took any back.

**Fix.** Once all segments are handed out and a sender has been idle for a second, another loses its chunks if it has sent under a quarter of what the others have since it got the oldest. Each chunk moves once.
It must also say that it waits for its reads. We first went by the bytes alone, and in a simulated job whose relay paused for slow disks, a sound sender lost the chunk that it had just been given. So a sender with a slow port still keeps its segments: `a_sender_behind_a_slow_port_costs_a_stream_a_second` is expected to fail. That drives the master's scheduler alone, and no real port.

**Tests.** Those of `master/src/director/segments/tail.rs`.

**Cost.** What the slow sender had sent of its unfinished chunks is sent again.
