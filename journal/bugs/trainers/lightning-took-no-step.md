# A Lightning module that took no step was misjudged either way

Found by a tester of [the fix for waiting gradients](lightning-lost-waiting-gradients.md), and again by `lightning_by_hand` in `test_stop_and_resume.py`, at seed 302.

**How it showed.** Under manual optimization, a module that had an optimizer but changed its weights itself repeated its epoch's batches after a resume. One that accumulated through a whole epoch missed that epoch.

**Cause.** Steps were all that the loader went by, and neither takes one. It was taken for the second in mid-epoch, and for the first at the end.

**Fix.** The weights tell. From an epoch's first backward pass until an optimizer steps, the loader keeps a checksum of each that the pass reached, so not of an average that is kept beside them. A change after a backward pass counts as a step.
If there was none and the gradients are still there, the position stays behind, for any number of epochs.
If the weights cannot be read, or a forward pass writes to them, an epoch with no step counts as done, as before. The opposite mistake would replay the whole run.

**Cost.** Only under manual optimization: in each epoch one walk of a backward pass's graph, and until its first step about three reads of the weights for each batch.

**Tests.** In `test_epoch_loader.py`, `test_lightning_follows_updates_by_hand_beside_an_optimizer`, `test_lightning_may_accumulate_by_hand_through_a_whole_epoch` and
`test_lightning_resumes_however_seldom_and_in_whatever_way_the_weights_change`. The second used to validate between its epochs, which drops the gradients that it is about, and no longer does.

## A norm passed for an update

Found by a tester of this fix (`lightning_renorm_counts_as_a_step`). A module that scaled a weight after each batch lost the batches before each epoch's first step.
Now a change to the weights counts only until an optimizer has stepped, also in an earlier run. Test: `test_lightning_takes_no_norm_for_an_update_once_an_optimizer_has_stepped`.

Before a job's first step it stayed open, until [frameworks committed at their step](../../frameworks-commit-at-their-step.md). A module that updates by hand beside an idle optimizer, and clears its gradients late, has shown the same by then.
