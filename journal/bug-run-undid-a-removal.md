# `run` added a machine that an operator had removed

**How it showed.** In an elastic launch a machine hung, and `members remove` exited with 0. When the machine woke it was a member again. Found by a tester of the operator's tools.

**Cause.** `run` takes evicted machines back, and guessed that any member which left while it was silent had been evicted.

**Fix.** It asks. The roster lists the evicted for as long as it lists former members, and no longer only while they have a vote. `members remove` strikes a name from that list,
so it also keeps out a machine that has been evicted already. The electorate takes only its own voters from the list.

**Cost.** The roster names an evicted worker twice, for up to 1,024 removals. `status --json` gains `evicted`.

**Test.** `test_a_silent_machine_that_an_operator_has_removed_is_not_added_again` in `tests/test_launch.py`.

**Later.** A tester of this fix found that a newcomer was added again by any master's machine that had never seen it as a member. The head now lists a newcomer only until its command begins,
and the machine that adds it notes that at once. It must be listed at two looks, which costs a newcomer up to a second (`test_a_newcomer_that_was_removed_is_not_added_again_by_a_standby_that_missed_it_all`).

**Still open.** A removal that comes before the newcomer's command has begun may be undone: by a master's machine that never saw it as a member, or by one whose request the removal overtook.
Each sees just what it would if the joining had been lost, which it must repeat. Letting only the leader's machine add was tried. It left the second form, and no newcomer joined while that machine's `run` was paused.
A fix needs the roster to say which machine was removed, and not only its name, since a replacement takes that.

**Cases.** `run_undoes_a_removal`, `run_undoes_the_removal_of_a_newcomer`, `standby_adds_a_removed_newcomer`.
