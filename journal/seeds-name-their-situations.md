# Seeds name their situations

**The problem.** 97 tests replayed fixed seeds of the simulation. Any change of timing gives a seed another course, and its test then passes while showing nothing. A rebuilt worker would empty them all in silence.

**How bad it was.** We gave 60 of those situations a mark, and ran one old seed for each. 34 no longer reached it.

| option | outcome |
|---|---|
| Pin each seed's fingerprint | Not built. Every change of a message would fail all of them, and say nothing of the situation. |
| Script every case | Too long for races of timing, and a script misses what the judges see. Done where no seed could be found. |
| **Marks, as in TigerBeetle** | Chosen. `mark!("text", condition)` sits at the branch of a fix, and the test demands it. Release builds have none. |

A test in `crates/sim/tests/situations.rs` runs its seed's job in up to 2,000 courses, until one hits its marks. Each must keep the promises. So a situation survives a change of course by itself. If none does, the test fails, and prints the `reshuffle-sim find` command that gives another job.
A mark shows that the branch was taken, and not that the job would have failed without it. The marks of waits and of early starts are the broadest.

## Other courses, not other jobs

At first a test tried the 99 seeds after its own. But those draw other jobs, with other kinds of fault, and each new message of the product failed about ten tests. A seed's job is what makes its situation likely, so a test now keeps the job, and varies only the delays and the faults' times.

| situation | new seeds, when last followed | courses of the same job |
|---|---|---|
| all ranks ask for their epoch again | 640 | 164 |
| a move was torn | 1,507 | 170 |
| a lease that was held over is refused | 4,018 | 204 |
| a failed opening tears a copy | 2,123 | 239 |

A search of new seeds for these four ran for 2 to 10 minutes of CPU time each, in vain. The courses took under half a minute for all. A number after a test's job skips so many courses, which saves the search until the next change.

## A planted bug that only chance caught

"Evict a member that is left out before it has started" passed 4,000 seeds. Its judge was intact. But every simulated machine starts with the job, so the situation took a worker that was down as it was added, under a master that had never heard it, and then left out by the trainers. Seeds from 15800000000 now aim at it: one machine starts 30 s late, and is added and left out meanwhile.

## A false alarm

Seed 31597 failed with "w5 has samples {6} sent again", and nothing was sent again. The step did not offer that sample, so w5 had fetched it. It then told a new master that it wanted all that the step offers, which the judge took to include the sample. The judge now passes over a sample only if the step does not offer it, the worker has fetched it, and the needs do not name it.

## What became of the tests

48 tests have marks. Six cases that no seed of 39,000 reached, or none without faults, got scripts: four in `crates/worker/src/tests/histories.rs`, `a_worker_that_awaits_only_lasting_copies_has_not_missed_much_of_the_stream` and `a_chunk_gets_a_third_try_only_if_its_second_sender_has_stopped_to_plan`.
The two limits that seeds showed, a forced split and a worker that is put back with the ledger, are scripted in `crates/sim/src/limits.rs`. Each runs with and without the step that passes the limit.

The other tests are gone as such. Their seeds still run, in `seeds_that_once_failed_pass`, which claims no situation.

| what the test was about | what covers it |
|---|---|
| waits and fetches at relays, senders and announcers | the scripted tests that [their page](bugs/transports/long-waits-in-the-simulation.md) names. The three longest tails share one marked test |
| foundings, forged terms, removals of a majority, united drops, guests | `crates/master/tests`: `founding.rs`, `forgeries.rs`, `removing_a_majority.rs`, `united_changes.rs`, `former_members.rs` |
| handovers, requests that are taken back, late stores, budgets with rounds | the tests of the worker and its cache |
| late bytes from peers; a takeover's relays; a worker's latest process | unit tests in `accounts.rs`, `relay_transport.rs` and `judge/eviction.rs` |
| five rules of the simulation itself: time for repeats, a disk that only the validation part exceeds, an old disk with no seal, force after an unseen wipe, converted records of two sides | nothing. No seed reached them. Each only keeps the simulation from a false alarm |
| a plan that waited for syncs (87079), an owner that trickled, a forced split beside a master that once had another run, and forgeries from before ballots | no test was identified |

## The sweeps

The first sweep, of 62,000 new seeds at the offset 210000000, ran beside these changes. The second, of 92,200 at 220000000, has all changes of the product. Two judges were made stricter after it: a ballot must build on a record that a report has brought, and a wipe that `status` advises is no fault.

| seed | fails in 0.4.0 too | cause |
|---|---|---|
| 14210005398 | no | The simulated operator did not follow the new advice at a master whose ledger was blank. |
| 513460002168 | no | [That advice was wrong](bugs/masters/a-standby-voted-over-a-record-that-it-knew.md#a-founding-that-lost-a-race) for a ledger with another run. Fixed. |
| 10210005510 | yes | After a master's own pause, a silent worker counted as live, and so not as awaited, while the ballot went without it. A late quorum passed before `--evict-after`. Fixed: `a_pause_of_the_master_lets_no_late_quorum_pass_without_a_worker_that_is_not_overdue`. |
| 513460000976 | yes | The first limit. The ledger is wiped, one disk put back, and the job forced. Its history has the same release with other drops, so the worker rightly refuses the lease. The judge compares only releases. |
| 14220004392 | yes | The first limit. The job is founded twice, and the ledger and two disks go back. A worker gives up the second founding, and the judge compares the numbers of two runs. |
| 13470005009 | yes | The second limit: `--force` during a partition. The judge counts the other master as heard, since that once had another run, as in seed 13442009424. |

No judge was changed for the last three, so those seeds still fail.

## A third sweep

One seed of the sweep at the offset 230000000 fails, 513480001326: "w2 took its slice away before all its ranks had asked for another". It is past the first limit twice. Times are in simulated seconds.

| time | what the trace shows |
|---|---|
| 8.2 | An addition is committed and confirmed, during release 3. It begins at epoch 2. |
| 8.4 | etcd goes back to release 1, and all three workers say hello with no record. **That is the first limit:** no copy within reach has the addition. |
| 9.2 to 13.4 | The job goes on without it, to release 5, of epoch 8. The trainer of w2 takes its slice. |
| 13.4 | etcd goes back again, and w0 and w1 get their disks from 8.4, which have the addition. w2 stops, and keeps its disk. |
| 21.6 | w2 is back. The master builds on its record, and takes the addition back in. Every worker has restarted, so it takes the job as started anew (`roster::started_anew`), and overrules release 5. |
| 21.7 | The trainer still waits for a sample of that release, and is refused with `Expired`. It was given no wrong sample. |

A master overrules a release for an addition only if the latest record lacks that. A script, `limits::bring_back_an_addition`, takes the same steps with and without the restore at 8.4. With the ledger intact, the same wipe, restarts and old disks overrule nothing.
The script checks the overruling and not the refusal. Three attempts to script the refusal failed, since a simulated trainer gives up an overruled release by itself unless it is already waiting for a sample.

We left the product as it is. It could put the addition off until the next epoch, as it does while some worker has kept running. But after a real relaunch that would change the epochs which the addition was confirmed for.

No judge was changed. This seed and the three above were the cases of one ignored test, until [a script replaced them](tests-that-changed-since-0-4-0.md#a-script-replaces-the-four-seeds-that-failed). [A second reading](tests-that-changed-since-0-4-0.md#four-seeds-that-still-fail) traces all four.
