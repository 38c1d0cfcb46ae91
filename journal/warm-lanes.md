# Warm lanes

**The problem.** With [lanes](lanes.md), a worker under `peers` stored long samples at 1.16 times 0.4.0's rate, and the aim is 1.5.
