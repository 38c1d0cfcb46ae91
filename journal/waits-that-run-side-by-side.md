# Waits that run side by side

**The problem.** Every wait for a silent node was sound by itself: 10 s for a sender's holder, 4.5 s for a worker's sender, 4 s for a master. But each began only when that node was needed. So a lost rack cost their sum, which grew with the number lost.

**The rule.** No wait is shorter than before. All begin at the loss.

## Holders

| option | why not, or what it gave |
|---|---|
| Call all holders at the first silence | By itself it takes 12 s from a sender's first read. That read comes only after a worker has waited 8 s for owners, and each sender would begin anew. It is kept for cuts that no master sees, and for indexing. |
| A heartbeat between all senders | 4,032 more links and threads for 64 senders, at all times. Not built. |
| The master's word is the verdict | A sender that only the master misses would have its share read from the store again. Not built. |
| **The master's word begins the wait** | Chosen. The master names the holders that it hears, and says for how long the others have been silent. A sender calls just those, for the rest of the 10 s. |

A new master does not know when a holder fell silent, so the sender counts from when it last heard the old one, and still gives the holder 4 s.
A verdict ends the reads that are under way, which look at it five times a second. It lapses when the holder answers a call, or the master hears it again.

## Masters

To dial all at once, and stay with the first that answers, would draw a large job's workers away from a leader that is only behind with its callers.
So the other masters' answers only order the calls. A node asks from 1.5 s before it gives its master up, and so has the answers by then. A standby under etcd hangs up, which ranks between an answer and silence.

## Measured

Seconds from the loss until every member had read the next epoch. Real processes, on four cores of one computer, with slices of 3 MB. One run each.

| fault | before | after |
|---|---|---|
| 8 of 32 senders stop, and a machine is replaced, with `--spare 0` | over 150 | 15.2, of which 10 are the replacement's wait for its place |
| 8 of 32 senders stop as epoch 0 begins, whose pass takes 4.5 s | not run | 8.9 |
| 16 of 20 masters stop, with the leader | 87, by the tester | 4.6 |
| 19 of 64 machines lose power, and are replaced | 94, by the tester | 20 and 21.5. Survivors had their slices within 14, and then waited for 19 trainers to start |

In the simulation, 12 silent masters of 16 took 49 s, and take 5 s, or 6 to 7 s with etcd.

### What the 20 s of a replaced rack consist of

The aim is 15 s with a quarter silent. This case has 30% silent, and also waits for new machines. Its parts are from the code and from the row above; the run was not traced again.

| from the loss | survivors | replacements |
|---|---|---|
| to 8 s | wait for owners that are still members, and may only be restarting (`MEMBER_MAY_LAG`) | wait for their places |
| to 10 s | fetch from senders, which wait for silent holders (`LOST_AFTER`) | |
| to 12 s | get the lost shares, which are read from the store | get their places: 10 s of a cut, and 2 s by which a silence outlasts it (`KEEPS_ITS_PLACE_FOR`) |
| to 14 s | have their slices | start their workers |
| to 20 s | wait at the barrier | fill empty disks, and start 19 trainers, all on four shared cores |

So 12 s are one promised wait, which the other two run beside, and the other 8 s are work that separate machines do side by side.
The simulation has no replacements and no cost of computing. With a quarter of 96 workers silent, the others have their slices after 8.4 s, or 12.4 s if the leader is among the lost. If those are evicted, the next epoch comes after 5.2 and 9.5 s.

Nothing was shortened. The guide promises that a machine keeps its place over a cut of 10 s. To start a replacement's worker sooner, two machines would have to hold one name.

**A wrong guess.** We expected workers to lose much at senders that only the master reaches. Four fetches go at once, and the end of a stream pings all, so pinging every link after one silence gains only 1.7 s there. It is kept for checks of labels, which go one at a time.
