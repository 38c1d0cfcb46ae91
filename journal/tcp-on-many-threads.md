# TCP on many threads

## The problem

At 64043b3a all payload and its TLS passed through one event loop, in every role. On 16 cores a sender reached 0.27 of a bare loop and a relay 0.15. A worker copied each byte five times: from the kernel, into rustls,
out of it twice, and from its frame into the block.

## Who moves the bytes

| | |
|---|---|
| the loop reads and writes all ready links in parallel, and waits | Not built. The multicast sealers worked so, and spent a third of their time waking. |
| each thread has a poll and links of its own | Not built. The bounds over all links, and a machine's word that it does not read, would cross threads. Visits to peers are too short to be worth moving. |
| **the loop polls, and lends one half of a link to any thread until it would block** | Chosen. The bounds stay where they were, and the state machines know nothing of it. |

Threads start once a node moves 200 MB/s, never with under four cores, and end after 10 idle seconds. Four times a second the loop reads for itself. That is how it sees a message's progress, and why a process that was paused still reads before its timers fire.

## TLS

A rustls connection has one lock's worth of state for both directions, and its unbuffered interface still copies each record. This kernel has no TLS of its own. So rustls does the handshake and derives the keys,
through the interface that it has for kernel TLS, and about 250 lines of ours seal and open records. The cipher reads from the payload and writes to the socket's buffer, or the other way, so it is the only copy.
The wire is plain TLS 1.3: a test speaks to stock rustls across key updates. Keys change every 256 MiB, far sooner than they must, so that every job runs that code.

## Blocks of one frame

Frames of 9,000 bytes serve only `--loss` and multicast. Elsewhere a block is now one frame, which a worker decodes in the message that brought it. Its checksum covers the first 9,000 bytes, with the labels; their hashes guard the rest.
A worker so copies a byte from the kernel, and through the cipher.

The first version of that gained nothing. A wrapper around the worker did not pass on the new method of `Machine`, whose default shares the message, and the worker then copied it. A profile showed it, and no test could.

## Results
