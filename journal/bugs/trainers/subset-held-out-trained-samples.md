# A `Subset` held out samples that had been trained on

Found in the review of 0.1.0.

**How it showed.** With the first tenth as a validation set, 60 of its 60 samples had been trained on by the third epoch.

**Cause.** Positions hold other samples in each epoch, and the checks allowed both the first samples and any selection of over half.

**Fix.** It raises when one `Subset` has read the first positions, and another leaves them out in a second epoch. Either alone is still allowed.

**Cost.** None.

**Tests.** `test_subsets_that_hold_out_the_first_samples_raise_in_the_second_epoch`.

**Cases.** `trainers/subset_split_validates_on_trained_samples`.
