# Fetches by backlog

**The problem.** A relay gave fetches to its senders in turn. A worker has four open, so soon all four waited at the slowest sender. In a tester's run,
one of two senders had a store twenty times slower than the link, and a replacement's first batch came 11 to 14 times later. A worker that dials the senders itself
chose the one with the fewest open fetches, which helps less than it seems: the slow sender then holds half of the fetches, and each waits twenty times as long.

**The rule** is in `node/src/backlog.rs`, for relays and workers alike.

- A sender's backlog is a time: its open bytes, at the speed of its last few answers. The answer under way counts once it has taken longer than those.
- Waits within a factor of two, or under 100 ms, count as equal, and those senders take turns. Otherwise a sender that fails some samples at once would get every retry.
- A fetch is *late* after 0.5 s if another sender has delivered since it was asked, and is four times quicker. A lone fetch is overtaken by none, so one at a time is also late after 3 s of its sender's silence.
- A late fetch is simply ended. The worker lists what it still lacks and asks again, as after any fetch. So there is no new message, and a relay keeps no lists of samples.
  The slow sender is not told, and may send the samples a second time. Those bytes come at under a quarter of the other's speed, and keep its backlog long.

**Measured** with 8 workers, slices of 16 MB that take 1.5 s on the link, and one of two senders twenty times slower. One run each, on a shared machine. Seconds to the replacement's first batch, with no early start:

| | before | after |
|---|---|---|
| relay | 27.7 | 1.9 |
| multicast | 7.7 | 2.4 |

The choice and the repeat were not timed apart. The simulation shows that the choice alone is not enough: nothing is known of a sender before its first answer, so the slow one gets a fetch, and the refill waits for that. With no repeats, 9 of 20 such jobs did.

**What failed.** At first, fetches could be late at any time. In 5 of 2,000 simulated jobs with a validation split, a worker then fetched part of it twice with no fault in any sender: at the start of a job, senders
get their rates seconds apart. Sparing only the rule of silence then did not help. Now a worker repeats nothing before it has a slice.

**What is left.** The stream has the same weakness. In those runs every later epoch lost about 20 s, where a pass takes 12, since the slow sender kept the segments that it was given. [They are now taken back](bugs/transports/a-slow-sender-kept-its-segments.md).
