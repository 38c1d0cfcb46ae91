# A successor revived an earlier launch

Found by a tester of the operator's tools.

**How it showed.** A machine left a launch of a fixed size, and was launched by itself at once. A new machine then took its place in the first. Both went on, and one epoch had two memberships. Nothing was cut off.

**Cause.** Such a launch [is not waited for while it lacks this very machine](an-earlier-launch-went-on.md). But it lacked that only until its head gave the place away.

**Closed** by [one rule for the launch before](../../a-launch-has-a-name.md#the-known-issues): the later launch waits while the earlier one's master answers, and a trial has its own `--job`. The test is `test_a_launch_waits_for_an_earlier_one_in_which_another_machine_may_take_its_place`.

Before that, these were tried, and undone. Testers found what was wrong with each.

| attempt | what went wrong |
|---|---|
| The later launch told the earlier master each second that the machine had moved, and that kept a successor out. | A restart of the master, a pause of the later launch, or a third launch let it in. |
| The master saved the word, and only the machine's return lifted it. | A trial on a pulled machine kept its replacement out, until the job ended with 2. A master that lost its folder forgot. |
| A launch of one machine only borrowed the place, and gave way to a replacement. | A trial that was killed, was interrupted as it indexed, or ran with a spare still ended the job. A head that woke ended the survivor. A lost head slowed every later launch. With other credentials both went on. |
| The word was given only at the start, and repeated. | A trial that was killed or ran with a spare still ended the job. |

A machine that has moved for good and one that is only tried then ran the same line, and the earlier launch must refuse a replacement for the first and take it for the second.
To end the earlier launch, or have the later one wait, would keep a repaired machine from being tested. A healthy job that ends is worse than two launches that were both started on purpose.
`test_a_trial_on_a_pulled_machine_does_not_keep_its_replacement_out` and `test_a_trial_that_has_not_begun_does_not_keep_a_replacement_out` hold any further attempt to that.

**Cases.** `replaced_after_leaving`, `moved_is_forgotten`, `test_on_a_pulled_machine`, `trial_that_never_began`, `lost_head_slows_every_launch`, `tried_without_credentials`, `suspended_head_ends_the_survivor`.
