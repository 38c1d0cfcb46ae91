# A dataset that mixed samples was refused a state

Found by a tester of the clients. Case: `state_refused_for_a_dataset_that_mixes`.

**How it showed.** A subclass read an earlier sample in place of a bad one, or for mixup. Every later `state_dict(consumed=N)` of that epoch raised, and said to remove a `shuffle=True` that was not there.

**Cause.** Any read that went back marked the pass as shuffled, whatever the loader had asked for.

**Fix.** A pass is also in order if the loader asks for rising indices, and each is read within its own batch. One in ten may be replaced unread. A wrapper that permutes the indices is still refused.

**Cost.** A set of indices for each batch, in a loader's first process.

**Test.** `test_a_count_holds_for_a_dataset_that_reads_other_samples_besides` in `test_read_checks.py`.
