# A slow sender kept its segments

**Found by** a tester, as the fix for [late fetches](../../fetches-by-backlog.md) was measured.

**How it showed.** One of two senders had a store twenty times slower than the link, and each epoch lost 20 s, where a pass took 12. FIGURES

**Cause.** Speeds are unknown as a stream begins, so the slow one got as many chunks as the other. Only an early start and a pass in file order ever took any back.

**Fix.** Once all segments are handed out and a sender has been idle for a second, another loses its chunks if it has sent under a quarter of what the others have since it got the oldest. Each chunk moves once.
The measure is in bytes, and not in time, since a link that rests would otherwise make the last busy sender slow.

**Tests.** Those of `master/src/director/segments/tail.rs`.

**Cost.** What the slow sender had sent of its unfinished chunks is sent again.
