# Multicast drowned out a worker, which was then evicted

Found by a tester of the transports. Behind a port of 2 Mbit/s, on a bridge that floods 50, a healthy worker was evicted, and its trainer got `Removed`.

**Cause.** Datagrams do not yield. They kept the port's queue full, so the master's heartbeats and each new handshake were lost for as long as the stream lasted.

**Fix.** For the last 8 s before an eviction is due, the master gives all senders together 50 kbit/s. That is longer in a job of over a thousand workers, which dial less often. A worker that lives is heard then, which ends the lull and begins its count anew. Leaving the groups was not chosen, since a switch that floods would fill the port all the same. Nor was putting evictions off until the stream ends, which can take longer than `--evict-after`.

**Cost.** A dead worker holds the stream and fetches up once, for those 8 s. An eviction waits for a whole lull, so under multicast none comes within 11 s. At first a shorter `--evict-after` cut the lull short, and the worker was evicted all the same.

**Tests.** `crates/master/tests/lulls.rs`.
