# Silent owners were found one after the other

A lead of a tester of the limits, which the simulation bore out.

**How it showed.** A quarter of the machines fell silent together. The others' wait grew with their number, where the guide says 8 s.

**The cause.** Each worker learnt of each silent owner by dialling it: four new ones a second, 16 at a time, and each for 8 s. Meanwhile those took the connections that live owners needed.

**The fix.** The master lists the workers that it has not heard for 3 s, and says for how long. Such an owner is set aside when its turn comes, and given up once that silence has lasted for its 8 s, or 2 s if it is a holder or no member.
A worker still tries four of them at a time, and any word from one overrules the master. A new master counts from when most workers had found it.

| option | why not |
|---|---|
| dial ever more owners while they stay silent | It takes hundreds of sockets, and past the rack it calls hundreds of live owners at once |
| give a listed owner up at once, or before its turn | In a long exchange, a restart of 10 s would cost its whole slice, where now only those who come to it meanwhile lose anything |
| send the whole list at each change | Machines return one by one, and each list crosses the shared link once for every worker. So it is a change of the directory of addresses |

Simulated seconds from the loss of a quarter of the workers and of 16 senders, as an exchange begins. The first figure is until all others hold their slices. The second is until their next epoch, with `--evict-after 3s`.

| workers | without the list | with it | without, if the rack is scattered and has the leader | with it |
|---|---|---|---|---|
| 64 | 12.2, 8.2 | 8.4, 5.1 | 13.1, 12.3 | 11.6, 9.2 |
| 96 | 17.1, 10.4 | 8.4, 5.2 | 18.1, 14.1 | 12.5, 9.6 |
| 256 | 32.2, 19.4 | 8.4, 5.3 | | 12.4, 9.6 |
| 1,000 | | 8.4, 5.3 | | 12.4, 9.7 |

Empty cells were not run. With 1,000 workers a slice has 256 samples, so each worker copies from a fifth of the others.

**What it cost.** Two short messages to each worker whenever one falls silent and returns. An owner that has lost only its master, for over 8 s, may be given up untried if more than four are listed.
Owners that the master hears and a worker cannot reach are still found one after the other.

**Tests.** `crates/sim/tests/lost_rack.rs`; `an_owner_that_is_heard_again_before_its_turn_is_not_given_up`.
