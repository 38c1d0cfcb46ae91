# An earlier launch went on beside the new one

Found in the review of 0.1.0.

**How it showed.** A machine left a launch and was launched with another. The old launch evicted it, and one epoch had two memberships.

**Cause.** Nothing asked or told the old launch, and it evicted by itself.

**Fix.** A folder remembers its masters. While one answers, the new launch waits, and `--replace` asks the old one to end. A launch of a fixed size with one
master and no etcd does not evict, so it stops even behind a cut, and is not waited for while it lacks this very machine.

**Behind a cut.** A launch that is elastic, or has several masters, must go on without a machine, and cannot tell a dead one from one that has moved. So it
still went on beside the later launch. Now the later one waits (`launch/earlier.rs`), unless it can rule the earlier one out:

| it knows that | so the earlier launch |
|---|---|
| one of its machines had the only master, heard that all commands had ended, or saw the head leave with every master | is over |
| every master's machine has refused calls for longer than a restart takes, or has another launch's master | has no master |
| half of the last release's members have come, and half of the members since | lacks the majority for another release |
| one of its machines was in a launch that had ruled it out | was over by then |
| both use etcd, under one name | is stopped by that |

The third row goes by the latest record on any worker here, and not by the launch's first members, which may have been evicted one by one. A release needs a majority
of the one before, and all its own members, so one of these machines has been told the members of every release. After `--replace`, `run` goes on asking the silent masters to end.

**What is left.** In each form the earlier launch sees what it would if its missing machines had died, and must go on. The later one sees, message for message, a
world in which it must go on too:

| form | the same as |
|---|---|
| Its machines are new, or their folders were emptied, put back to an old copy, or are another job's or in use. | The first launch of a job, or a launch after that copy's. |
| 0.1.0 began it. That noted neither its masters nor whether it had ended. | The first launch after an upgrade. |
| Unheard by any of its machines, others have taken their places, or you have removed them. They are as good as new. | A launch after the earlier one has lost its majority. |
| A firewall answers in the master's place that nothing listens. | A master that has ended. |
| You gave `--replace` behind a cut, until that heals. | A launch after the others have died. |

Two worlds that look the same get the same decision. Only a third party that both reach can tell them apart, which is etcd.

**Cost.** A fixed launch ends where it used to go on with fewer machines; `--masters 2` or `MIN:MAX` asks for that. After such a launch has lost a master's machine and
over half of all, the next needs `--replace`. A launch on under half of the machines of one that was killed waits 7 s.

**Tests.** In tests/test_launch.py: `test_an_earlier_launch_*`, `test_no_launch_begins_while_an_earlier_one_may_go_on_behind_a_cut`,
`test_machines_that_were_evicted_one_by_one_do_not_count_as_half` and `test_a_launch_that_was_replaced_behind_a_cut_ends_once_that_heals`. What is left:
`test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_that_cannot_know_of_it`, which has become `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_on_new_machines`. These rules have since given way to [one rule for the launch before](../../a-launch-has-a-name.md#the-known-issues), and that limit is a known issue.

**Later.** Sound launches were refused. The survivors of a preemption had heard the only master leave, and noted that nowhere; the head now says before its last
word whether anybody could go on (`test_a_launch_that_was_seen_to_lose_its_only_master_is_not_waited_for`).
And only the last 32 launches were remembered as ruled out, so a spare from before those held the next up; it is now 1,024.
Its test is in `launch/rendezvous/tests.rs`. To count a machine that came and was lost again before the start [was a mistake](machines-without-a-vote-ruled-a-launch-out.md).

**Cases.** `launch/earlier_launch_goes_on`.
