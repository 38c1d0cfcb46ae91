# Removing a majority split the job

**How it showed.** The operator removed three of five workers that were only cut off, as `status` advised, and both sides released the epoch. When the cut healed, the removed side's longer history undid the removal.

**Cause.** A removal shrank the quorum to any minority, and records were ordered by their serial.

**Fix.** Such a minority is a quorum only once a majority has saved the removal, or the operator says `--force`. At first an answer from every listed master did too, and the check of
promises split a job 2 s after a cut: an answer does not keep the majority from coming to that master next. It still does where exactly half are left. Signing such a roster off raises its *generation*, which is ordered
before the serial, so the removed side is overruled as an earlier launch is.

The generation also rises where a removal or `--force` lets workers go on that have all restarted. They may be on old disks, and the worker or master that was left behind came back with a higher serial and undid
the removal, and every release since. Answers from before the quorum was lost no longer count.

**Cost.** A flag, where workers list several masters. If the operator forces both sides, the longer history still wins.

**Tests.** `test_removing_a_majority_while_a_standby_is_silent_takes_force` and `test_a_removed_worker_that_returns_with_a_later_record_undoes_nothing` in `tests/test_two_masters.py`; `a_minority_that_an_operator_has_left_is_not_overruled_by_the_releases_of_the_rest` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/removed_workers_go_on`, `masters/split_heals_silently`.

## A master that had been replaced began a generation

Found by a sweep of the simulation (seed 1290010344 at the time).

**How it showed.** Ten releases were undone. An operator's removal waited at a master that was cut off, and did not know that its one worker had gone on with another. When the cut healed, it read an old message of that worker's,
took it for present, and raised the generation. Its record had no release, and now outranked all others. A master that wakes from a pause, and reads a removal and old heartbeats, did the same.

**Fix.** Signing off only marks the roster (`awaits_generation`). The generation rises once the workers that are left have voted in a round that began after that. A vote may be old too. But the voter has taken the marked roster along,
so its next master raises the generation as well, with its first release at the latest, and the longer history wins.

**Cost.** One more round and one more save before such a removal is confirmed.

**Tests.** `quorums.rs`: `old_heartbeats_let_no_removal_overrule_the_releases_of_a_later_master`, and the one after it.

## Removed workers elected a second master

Found by a sweep of the simulation (seed 8044010052 at the time).

**How it showed.** Two of three voters had been removed, and the third went on as a quorum by itself. Until the next release the two were still a majority of the voters, and elected a standby. An operator's
removal of the third was then taken there with no `--force`, and the two histories overruled each other.

**Fix.** A majority is a quorum only with at least one voter that no operator has removed, or if there is none, one of the new members (`is_quorum`), so it shares a worker with the quorum of those who are left.

**Cost.** To remove half of the workers or more is not confirmed while all the rest are down.

**Test.** `quorums.rs`: `workers_that_an_operator_has_removed_elect_no_second_master`.

## Workers that were added back elected a second master

Found by reading the fix above.

**How it showed.** As above, but the operator then ran `members add` for the two at the standby. That took no `--force`, and made them a majority with a kept member, while the third went on by itself.

**Fix.** While half of the voters or fewer are kept, a master with no quorum lets nobody join those (`change_members`). It does on `--force`. Then it begins a
generation, so that the worker that was kept undoes nothing if it returns.

At first a job's only master needed no flag. A tester of recent fixes put that master back on an older copy of its folder while the kept worker was paused. `members add` then exited with 0, and
overruled two releases and a confirmed change. No master can tell that its record is the latest, so the exception is gone.
The same tester found that a standby which had never led refused even `--force`, as it did not hear the kept worker. With that flag it now needs to hear only one of those who are to go on.

**Cost.** A flag to undo a removal of half or more at a master with no quorum, before the next release.

**Tests.** `quorums.rs`: `workers_that_are_added_back_elect_no_second_master` and the three after it. `all_members_can_be_replaced_one_by_one_within_an_epoch` shows that this takes no flag.

## The few missed that the rest were added back

Found by a tester of the vote. Case: `a_former_leader_goes_by_a_removal_taken_back`. 0.1.0 did it too.

**How it showed.** Two of three workers were removed, and the master that confirmed it became the standby. The third was cut off just before `members add` brought the two back. That was confirmed, as was the third's removal, and the two had the next epoch.
While they were down the leader lost its folder, and the cut healed. The third elected the standby and had that epoch for itself, which stood when the two returned. A leader on a disk from before the `add` does as the standby did.

**Cause.** `change_members` let workers join the few if it heard a quorum, which goes by heartbeats of up to a second ago. The two are then a majority with a kept member, so no quorum needs the third. It still is a quorum under the earlier roster, once every master has answered.

**Fix.** The master sends such a roster to nobody else until one of the few has saved it (`first_to_save` in its record). Until then it polls nobody, and has no quorum without one of them.
With no etcd a roster reaches another master only through a worker, so whoever acts on this one does so after that save. The few are a quorum only all together, so they bring a former leader the later roster, for which it has no confirmation.
`--force` ends the wait, and begins a generation.

| not chosen | why |
|---|---|
| Only the operator's answer waits for the few | Those added back would have the roster, and could take it to another master. |
| A mark in the roster | It changes what workers store and are sent, and takes a second roster to clear. |

**Cost.** One more save by a worker and by the master, only for a change that lets somebody join half of the voters or fewer. If all of those go just then, it takes `--force`, as it did a second later. So it does if none of their disks takes the write.

**Tests.** `quorums.rs`: `the_few_elect_no_former_leader_once_their_removal_of_the_rest_was_taken_back` and the one after it.

## A new member on an empty disk made the removed workers a quorum

Found by a tester of recent fixes.

**How it showed.** All members were replaced by new names, and the old ones ran on behind a cut with the standby. Epochs later a new member was wiped, and came up on their side. The standby led, and every sample went to two workers.

**Cause.** A majority needs one worker that was kept. A new member passed for that by its mere presence, since it had no vote yet.

**Fix.** It must have caught up, like any other (`is_quorum`). And the voters are told when it restarts, so that a process which it has replaced does not count either.

**Cost.** If no voter is kept and no new member has caught up, the change is confirmed only once all the new members have come.

**Tests.** `quorums.rs`: `workers_that_have_all_been_removed_elect_no_master_with_a_new_member_that_has_not_caught_up` and the one after it.

## A job that had shrunk hung after one broken connection

Found by a tester of the core.

**How it showed.** A job with two masters was shrunk from five workers to two. `members` exited with 0, and the three were switched off. Before the next release one connection was reset, and the job waited for `keep --force`, though both masters ran.

**Cause.** That a quorum had saved the removal was noted only on the workers' links. Without that, the master feared a majority elsewhere.

**Fix.** Any leader that sees it saved notes that in its record (`confirmed_minority`), for that roster and release. It holds on if members are added, or removed while the master has its quorum. The few then go on as restarted workers do: once every listed master has answered, and has saved that earlier votes are void.

| not chosen | why |
|---|---|
| The few are a quorum outright | The removed may have been added back at another master, without their knowing. |
| A mark in the roster, for every master to see | It helps only while the master that confirmed is silent or wiped. A silent one takes `keep --force` anyway. |

**Cost.** One more save before such a removal is confirmed. Until the next release it still takes `keep --force` if a master is silent, or the leader has lost its record.

**Tests.** `quorums.rs`: `the_few_that_a_confirmed_removal_has_left_go_on_once_the_other_masters_have_answered` and the two after it.

## The leader lost its record

Found by a tester of the vote, and closed later by [one kind of ballot](../../one-kind-of-ballot.md). Case: `shrunk_job_hangs_after_its_master_is_replaced`.

**How it shows.** As above, but the leader is replaced by one with an empty folder. Both masters answer, the few have run throughout, and the job waits for `keep --force`.

**Cause.** Only that record said that a quorum had saved the removal.

**Tried, and undone.** A master's standing said so too, and workers passed it on in their roll calls. A blank master believed it if every worker that was left said so, had caught up, and had just heard from every master.
The argument was that any later quorum had one of those workers in it. That is false, and a tester of the vote had an epoch released twice in two ways:

| case | what happened |
|---|---|
| `the_few_missed_that_the_rest_are_back` | Three shrank to one, which was then cut off. The other two were added back, which made them a quorum without it. They removed it and got the next epoch. While they were down the leader lost its folder and the cut healed. The one vouched, and got that epoch whole, so two confirmed changes were lost too. |
| `replaced_survivor_vouches` | The one was frozen and replaced, both masters lost their folders, and the old process woke and vouched. |

In the first, the blank master, the standby and the few hold just what they do when the job has only shrunk. So a mark in the roster, which workers save, would do no better.
A wait that names its command is the lesser harm.

**Test.** `the_few_that_a_confirmed_removal_has_left_go_on_under_a_master_that_has_lost_its_record`, now in `crates/master/tests/removing_a_majority.rs`, passes.

## The few forgot that the rest were added back

Found by a tester of recent fixes. Case: `the_few_forgot_that_the_rest_are_back`. 0.1.0 did it too.

**How it showed.** Two of three workers are removed, and the master that confirmed it becomes the standby. They are added back, all three save that, and they get the next epoch.
Then the leader and the third worker lose their folders while the two are down. The third elects the standby, and gets that epoch whole. It does so on an old disk too.

**Cause.** Under the standby's roster the third is a quorum by itself once every master has answered, and nothing in reach remembers a later one.

**Fix.** A confirmed removal counts only while one of the few has brought a copy with the master's last release and generation, or has been told those by it (`remembers`).
One of them had saved that before the removal was confirmed, so a power cut changes nothing. An empty disk, or one from an earlier epoch, vouches for nothing.

**Cost.** With several masters and no etcd: if over half of the workers are removed, and all the rest lose their disks before the next release, the job waits for `keep --force`, which `status` names.

**Later.** A tester of this fix got past it in three ways: `a_second_wiped_worker_lifts_the_wait`, `a_removed_machine_lifts_the_wait` and `a_disk_from_before_the_removal_vouches`.
The copy was asked for only while under half of the voters were heard, and any process with a voter's name counted as heard. And a removal need not begin a generation, so a disk from before it had the right one.
Now, wherever under half are kept, only workers that remember count, towards either test. One that has run throughout does. After a confirmed removal, so does one of the few whose copy has that removal, but no removed
machine that has restarted: nobody had to tell it of later changes. Until the removal is confirmed, any copy with the last release does, so a power cut in the middle of one takes no flag. And all voters together go on whatever they have lost, as they did before the removal: without that, seeds 412, 8093000202, 8093000332 and 8093000488 were stuck.
While a voter is away, the wait for `keep --force` now also comes if the only ones of the few to keep their disks had missed the removal, or if the few are wiped and the removed have restarted.
A tester found one more such wait: a removed worker is wiped along with the leader, before a standby has seen the removal confirmed, while the other is off (`a_replaced_leaders_machine_stops_the_few`).
That stayed open until ballots replaced these rules. `an_empty_disk_counts_beside_one_of_the_few_that_has_the_removal` passes now.
A mend is one more condition in `majority_may_be_elsewhere`: every voter that is heard counts, as before, if one of the few is heard that has the removal, since it would show what came after it. With that the test, the case and 4,500 seeds of the simulation passed. But no tester has tried it, and a mistake there releases an epoch twice, so it was left out.

**What stayed open then.** In five cases every master and every worker in reach holds just what it would in an ordinary recovery, so no rule can refuse the one and allow the other.

| the wrong history | looks like |
|---|---|
| The few are back on disks from between the removal and the `add`. | A power cut in a job that has only shrunk. |
| One of the few was cut off before the `add`, and those that saved it are wiped. | One worker of several is replaced in such a job. |
| The few are wiped, and half of the voters or more are removed ones that heard of no `add`. They have run throughout, or the former leader had not seen the removal confirmed. | The one that was left is replaced while the removed run on, or after a power cut during the removal. |
| All voters are there, and those that saved the `add` are wiped. | A power cut in a job that has only shrunk, in which those lose their disks. |
| Half of the voters or more were kept, and all of those are wiped. | All workers lose their disks. This is [everything going back together](../../what-no-quorum-can-survive.md). |

Each also takes the loss of the new leader's record, with all those added back down or wiped. A rule that waited in the fourth was tried, and left a few in a thousand of the simulation's seeds with a busy operator stuck, with every voter there. To have the `add` wait for all of the few would close the second, but then it would take `--force` just when one of them has died.

**Tests.** `test_a_wiped_worker_elects_no_former_leader_once_the_rest_were_added_back` in `tests/test_two_masters.py`; `the_few_go_on_only_by_force_if_all_of_them_have_lost_the_last_release` and the one after it in `quorums.rs`.
`no_empty_disk_removed_machine_or_disk_from_before_the_removal_vouches_for_the_few` has the later three, and the three after it the recoveries that must take no flag.
`the_few_that_a_confirmed_removal_has_left_go_on_once_the_other_masters_have_answered` had restarted its one worker with no copy, which is this bug; it now brings what it saved.
`test_a_worker_on_a_disk_from_just_before_the_rest_were_added_back_elects_no_former_leader` is still expected to fail: a lost record beside a restored disk is a known issue. `test_all_voters_elect_no_former_leader_if_those_that_saw_one_added_back_are_wiped` passes since ballots replaced these rules.
