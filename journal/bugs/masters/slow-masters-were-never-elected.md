# Masters on slow disks were never elected

Found by a tester of the core. Case: `slow_master_never_leads`.

**How it showed.** Two masters with no etcd had disks whose syncs took over 2 s. The job ran, slowly, until its workers restarted. From then on a new term began every 13 s, and none was won.

**Cause.** A master is silent while it saves, and a save has two syncs. Its workers gave it up after 4 s, and [what had cleared them](quorums-that-had-forgotten.md) ended with their links.
So it had to void their votes and claim a term again, which took the same saves.

**Fix.** A node's patience doubles, up to 32 s, whenever it gives up a master that lacked a quorum. It is 4 s again once a master has had a quorum for that long, and always for one that has yet to speak.
No rule of the vote has changed, and none rests on this time.

| not chosen | why |
|---|---|
| Heartbeats from a thread of their own | Workers would stay for good with a master whose disk hangs. |
| To keep a worker cleared when its link ends | It may have voted elsewhere meanwhile. |

**Cost.** If masters fall silent twice before one has led for a while, the second is given up after 8 s, and so on. Nodes still leave at once for a master that has a quorum.
With syncs of 2.2 s the next epoch came 23 s after the restart, and with 5 s after 78 s. A disk on which a save takes over 32 s counts as dead.

**Test.** `nodes_outwait_a_master_whose_every_save_breaks_off_its_election` in `crates/node/src/master_link/mod.rs`.
