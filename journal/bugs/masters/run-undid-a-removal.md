# `run` added a machine that an operator had removed

**How it showed.** In an elastic launch a machine hung, and `members remove` exited with 0. When the machine woke it was a member again. Found by a tester of the operator's tools.

**Cause.** `run` takes evicted machines back, and guessed that any member which left while it was silent had been evicted.

**Fix.** It asks. The roster lists the evicted for as long as it lists former members, and no longer only while they have a vote. `members remove` strikes a name from that list,
so it also keeps out a machine that has been evicted already. The electorate takes only its own voters from the list.

**Cost.** The roster names an evicted worker twice, for up to 1,024 removals. `status --json` gains `evicted`.

**Test.** `test_a_silent_machine_that_an_operator_has_removed_is_not_added_again` in `tests/test_launch.py`.

**Later.** A tester of this fix found that a newcomer was added again by any master's machine that had never seen it as a member. The head now lists a newcomer only until its command begins,
and the machine that adds it notes that at once. It must be listed at two looks, which costs a newcomer up to a second (`test_a_newcomer_that_was_removed_is_not_added_again_by_a_standby_that_missed_it_all`).

**Before its command.** A removal that came before the newcomer's command had begun was undone too: by a master's machine that never saw it as a member, or by one whose request the removal overtook.
Each saw just what it would if the joining had been lost, which it must repeat. Letting only the leader's machine add was tried. It left the second form, and no newcomer joined while that machine's `run` was paused.
Now the master decides. It remembers which process was removed, since a replacement takes the name, and `run` asks by a request of its own, which passes over that process. The newcomer's `run` then exits with 2 after 10 s.
The tests are `test_*_a_newcomer_that_was_removed_*` and `test_a_newcomer_that_was_removed_*` in `tests/test_launch.py`.

**Before its worker had called.** A tester of the operator's tools had a machine reboot, get its name back, and hang at once. It was removed, woke, and was added: the master had never seen that process (`removed_while_it_hung_at_its_start`).
But a master's machine sees the joining while the name is a member's or an evicted one's, and only an operator takes it off both lists. It now takes that as the end of the joining
(`test_a_machine_that_was_removed_while_it_hung_before_its_worker_had_called_stays_out`). The cost: a removal that was meant for a dead machine also keeps out a successor that has been given its name already. That one's `run` ends after `--launch-timeout`, and can be started again.

**What stayed open then.** A master's `run` that has not looked between the joining and the removal, as it does every second, has only the master's memory to go by. That lasts as long as both processes, and lacks a worker that has yet to call. If the master or the newcomer's worker restarts before the newcomer's `run` has left, a machine that missed the joining may still repeat it
(`test_a_newcomer_that_was_removed_stays_out_though_the_master_has_restarted`). A fix needs the roster to list the joinings that it has taken, which changes every worker's record. That [was done later](../../a-launch-has-a-name.md#the-earlier-launch), and the test passes.

**Cases.** `run_undoes_a_removal`, `run_undoes_the_removal_of_a_newcomer`, `standby_adds_a_removed_newcomer`.
