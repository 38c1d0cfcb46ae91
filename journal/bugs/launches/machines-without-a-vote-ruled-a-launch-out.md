# Machines without a vote ruled an earlier launch out

Found by a tester of the latest fixes.

**How it showed.** A launch began with no `--replace` while [an earlier one](an-earlier-launch-went-on.md) trained behind a cut, and one epoch had two memberships.

- A launch on a, b and c was cut into a and the rest. On a's side, d took c's name, and never had a vote. A launch on a and d passed for two of the three.
- b called on a new launch's head for three seconds, and went back to its own. The new head went on counting it as gone from there.

**Cause.** A launch is ruled out if half of its members are in the new one. That counted the names in the folders of all who had ever called. But a name may have been in two folders, and a caller may leave.

**Fix.** A member counts only if the folder that has its vote is among the new launch's machines, without all of which that does not take effect.

| | |
|---|---|
| The head lists each name that it gives to another folder. | Every machine keeps that list in `launch.json`. The longest among those that have come counts. |
| A master tells a machine once its worker has caught up. | From then on [no earlier process of that name votes](../../two-masters.md). The folder notes how long the list was when it got the name. |
| A folder has the vote if its name is not in the list after that. | So neither a successor that never voted counts, nor a machine that anybody here knows to have been replaced. |

Reading the code showed one more form. The head said that a launch had ended everywhere, though a standby's machine whose place it had given away had only been silent. It no longer does.

**What is left.** If half of the machines or more move behind a cut, and others take all their places, none of those that moved hears of it. The earlier launch sees them die and be replaced, and
the later one sees the rest die. To end the earlier one would gain nothing: launched anew, its half rules it out just as the other half did.

**Cost.** `launch.json` and the messages of a launch gain fields. If a launch that evicts has lost a master's machine without a word, the next needs `--replace` in two more cases: a machine that made up the half
is lost again before the start, or it had replaced another only seconds before.

**Tests.** In tests/test_launch.py: `test_a_replacement_that_never_had_the_vote_does_not_count_as_half` and `test_of_two_machines_that_had_one_name_the_later_counts_as_half`.
In `launch/rendezvous/tests.rs`: `a_machine_that_came_and_was_lost_again_may_be_back_in_its_last_launch` and `a_launch_has_not_ended_everywhere_while_a_standby_that_lost_its_place_may_run`.
What is left is the form "places taken" of `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_that_cannot_know_of_it`. These rules have since given way to [one rule for the launch before](../../a-launch-has-a-name.md#the-known-issues). With no etcd, two launches that cannot reach each other may still both run: `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_on_new_machines` is that known issue.

**Cases.** `replacement_counts_as_voter`, `visitor_counts_as_gone`.
