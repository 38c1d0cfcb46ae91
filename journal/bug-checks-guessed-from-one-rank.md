# The checks missed divisions, and ended right programs

**How it showed.** Ranks that each took an unbroken run of their samples trained on a fraction, with no error. A shuffled pass that stopped at just
half raised, as did an iterable that made two views of each sample.

**Cause.** One rank's indices cannot tell a division from an early stop. And reads were counted, whatever they were of.

**Fix.** A rank that has read 1/N puts its 32 lowest indices into the process group's store, and compares them with the others' once the next epoch
has come. Ranks that divide share none, and ranks that stop early share some. A sampler with no length is asked how much its iterator has left, which
one over a list can say if there are no loader processes. An iterable has wrapped round only if it has given one and a half epochs of items, or has
read nothing new for a third of its reads.

Two things stay open. A job's only epoch has no next `set_epoch`, and the dataset gets no call when a sampler runs out. And if a loader's processes
read a whole epoch ahead, they have made every call before the first batch is taken, so a peek and a pass are the same to the dataset:
`test_a_peek_and_a_pass_make_the_same_calls_if_processes_read_the_whole_epoch_ahead` shows it. `EpochLoader` sees what is taken, and has neither gap.

**Cost.** A bit for each sample under an iterable. A division in which every rank shuffles by another seed now looks like an early stop.

**Tests.** `test_ranks_tell_a_division_from_an_early_stop_by_asking_each_other`, `test_a_shuffled_half_from_a_list_raises_in_the_first_pass`,
`test_an_iterable_may_make_several_views_of_each_sample`.

**Cases.** `trainers/blind_own_division_among_ranks`, `trainers/blind_false_alarms_end_a_right_run`.
