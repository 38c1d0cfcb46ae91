# A late quorum could still complete an early eviction, under the next master

**The question.** `ecd9039a` made a ballot that repeats an eviction [on the trainers' word](the-trainers-word.md) wait for `--evict-after` before it passes by a late quorum. A second reader asked whether that closes the whole kind:
can any voter be excused that is neither present, nor overdue, nor removed by an operator?

**It did not.** The check went through the members of the master's *current* record. A master's own proposal is never current, so the fix held for the master that proposed the eviction.
But a master that restarts, or takes over, finds the open proposal in a ledger or a worker, and makes it current. The evicted worker is then no member, and nobody asked about it, though it is a voter in the record's earlier list.
With four workers, one lost and three restarted, the next master passed a late quorum at once. The simulation's judge went through the same members, and so shared the blind spot.

| way to be excused | verdict |
|---|---|
| Evicted in this master's open proposal | Closed by `ecd9039a`. |
| Evicted in an open proposal that it has found | **Was open.** The master now counts the silence of every voter in such a record's earlier lists. |
| Forgotten by the roster, which remembers 1,024 former members | **Was open,** for an eviction of more than that at once: "not evicted" was taken for "removed". Only the state `Removed` now excuses. So an operator's removal of so many, with no warm quorum, waits too. |
| Removed by an operator or a launch | As the rule says. `run`'s removal of [a broken machine](a-broken-machine-leaves.md) counts as an operator's. |
| Evicted in a committed record of 0.2.0, which kept such voters | It was overdue then. A first version of the fix waited for it again, and a test of upgrades showed that. |

**The cost.** The record does not say whether an open eviction was early. So an ordinary one, left open as most workers restart, waits for `--evict-after` once more.

**Checks.** `an_open_eviction_that_the_next_master_finds_does_not_bring_a_late_quorum_forward` failed before. The judge now awaits whoever was a member anywhere in the open line. No seed had met this case, so those from 15,900,000,000 restart every master and worker as the eviction is proposed. 500 pass.
Of 100, 17 catch the code as it was before this fix, and 18 the hole that `ecd9039a` closed. Both are planted bugs. The limit of 1,024 names has no test.
