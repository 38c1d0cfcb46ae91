# At the reference job's rate

## The question

The reference job's period is computed as its bytes over the cap. That assumes that every worker stores 330 MB/s while its trainer reads as much, from a slice
that its page cache cannot hold, and that no relay, sender or store leaves the link idle. One machine cannot show it, since its workers share one disk and have no network.

**Does the coded period stay within 5% of its bytes over the cap, when every worker stores 330 MB/s?** An eighth of the reference job asks that of each machine: 30 workers and 12.5 Gbit/s.
A few machines come first, to find how many cores each role needs for its part of that rate.

Two runs on [240 machines](where-the-time-goes.md) had also left questions, which need as many again. **Was it false alarms that cut a slow relay's share, and made `ring` take 104 s for 61?**
**And did `peers` stall, with three slow ports and three slow disks?**
