# Electing through etcd

**The problem.** A standby must take over in under 10 s, also from a leader that is only paused and will wake believing that it
leads. etcd may itself be lost. And `cargo build` must need no protoc, which the usual etcd client wants.

**The client.** etcd's JSON gateway, through the HTTP client that the S3 source already brings in. Six calls are enough. Standbys
look at the leader's key every 100 ms rather than watch it, which leaves no stream to go silently dead.

**What makes it safe** is not the lease but the condition on every save: the leader's key must carry our lease. The usual
condition is the key's revision, but a wiped etcd counts revisions from 1 again, so the lease's id is random and compared instead. A
save that timed out is never retried, since the stray copy could land after a later save; the master steps down and stands
again under a new lease. With the condition taken out, `test_a_leader_whose_key_was_taken_saves_nothing` fails.
Renewals are asked for by the master's own loop, so one that hangs on a disk is replaced like one that died.

**The record in pieces.** etcd keeps every version. An epoch's figures take about 260 bytes and the record keeps 2,000, so saving it
whole every four minutes would by arithmetic write about 5 GB a month, against a default quota of 2 GB. Compacting would cure that,
but it erases the history of everyone else who uses that etcd. So each epoch is a key, and a save writes what changed. With 240
workers a release wrote 1,604 bytes and one or two epochs' figures. Events and members have [since](a-month-in-minutes.md) been split off too.

**After a wipe** the winner takes the further advanced of etcd's record and its own copy, with the higher term of the two, and
workers correct it if they know more. Standbys let the last leader go first for 3 s, since its copy is the best.

**Timings.** `benchmarks/takeover.py`: 48 workers, 144 MB, 48 Mbit/s, the fault 1 to 2 s into an epoch; 8 runs with two masters and 8 with
three. One 32-core AMD EPYC VM, busy with other work (load average near 60). Lowest to highest of the 16:

| fault | until a master has taken over | the epoch | link bytes |
|---|---|---|---|
| none | | 4.1 to 4.9 s | 23.5 MB |
| leader killed | 3.0 to 3.5 s | 4.9 to 5.9 s | 23.5 to 23.6 MB |
| leader paused | 3.1 to 3.7 s | 4.9 to 5.6 s | 23.5 MB |
| etcd wiped and restarted | 0.9 to 1.7 s | 4.3 to 4.9 s | 24.1 to 24.2 MB |

The epoch grows by less than the takeover lasts because senders go on with the work that they already have.

**Two things that the first run found**, both with a paused leader.

- 3 of 12 epochs took 9.4 s, and the rest 5.2 to 5.5. I had thought a lease of 3 s safely shorter than the nodes' patience of 4 s. But
  the last word from a master may be 0.5 s older than its pause, and the election ends as late as 3.7 s after it. A node that lost
  that race was turned away by the standby, went back to the paused master, and waited another 4 s. A shorter lease would leave no time to
  renew through a second etcd member, so nodes now pass over a silent master for 1.5 s. None of the next 32 took over 5.6 s.
- Some epochs showed 0 link bytes. The new master found every slice complete and released at once, before the relay had reported; the count
  was corrected in memory, and lost with the next fault. A relay's first count for a release already made is now saved.

## A takeover against 0.2.0's

`benchmarks/takeover.py` with three masters, in release builds without LTO, on a quiet 32-core VM. Each pair of columns was run alternately, three times. The figures are seconds, from the lowest to the highest.

| | 0.2.0 | 3fc14f63 | 0.2.0 again | 65a43bbf |
|---|---|---|---|---|
| faults of each kind | 6 | 6 | 15 | 15 |
| leader killed: until the takeover | 3.1 to 3.5 | 3.3 to 3.8 | 3.3 to 3.9 | 3.0 to 3.8 |
| its epoch, which is 3.9 with no fault | 4.8 to 5.2 | 4.9 to 5.8 | 4.6 to 5.8 | 4.9 to 5.6 |
| leader paused: until the takeover | 6.0 to 6.5 | 3.5 to 3.8 | | |

The first pair looked like a loss of 0.2 s. Nodes put each call off by up to 0.1 s, or 1 s at 4,000 workers, so that they do not all come at once. With three masters, the slowest paid that three times in each round of the addresses.
It is now paid once a round, which by arithmetic saves up to 0.2 s here and 2 s at 4,000 workers. The second pair has that change among others. It shows no loss, but 0.2.0 differs from itself by as much as the gain.

Single takeovers still pass 3.3 s in both versions. The lease has 2.6 to 3.0 s left when its holder dies, and etcd looks for ended leases twice a second.
A lease of 2 s would leave hardly any time to renew through a second member of etcd, so we did not try it.
