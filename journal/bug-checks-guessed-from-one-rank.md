# The checks missed divisions, and ended right programs

**How it showed.** Ranks that each took an unbroken run of their samples trained on a fraction, with no error. A shuffled pass that stopped at just
half raised, as did an iterable that made two views of each sample.

**Cause.** One rank's indices cannot tell a division from an early stop. And reads were counted, whatever they were of.

**Fix.** A rank that has read 1/N puts its 32 lowest indices into the process group's store, and compares them with the others' once the next epoch
has come. Ranks that divide share none, and ranks that stop early share some. A sampler with no length is asked how much its iterator has left, which
one over a list can say if there are no loader processes. An iterable has wrapped round only if it has given one and a half epochs of items, or has
read nothing new for a third of its reads.

Ranks that each shuffle by their own seed share some indices either way, so at first their division passed for an early stop. Now they also compare their first indices. If those
differ, they raise, unless an iterable was stopped before it ran out, which a wrapper round its loader's fetch sees in any process. A sampler runs out in the trainer's process, where
loader processes make no call, and a loop with no loader has no end to see. There a stop at just 1/N raises, as it did before, and the error names the remedy: that is better than
training on a fraction with no sign.

Two more things stay open. A job's only epoch has no next `set_epoch`, and the dataset gets no call when a sampler runs out. And if a loader's processes
read a whole epoch ahead, they have made every call before the first batch is taken, so a peek and a pass are the same to the dataset:
`test_a_peek_and_a_pass_make_the_same_calls_if_processes_read_the_whole_epoch_ahead` shows it. `EpochLoader` sees what is taken, and has neither gap.

**Cost.** A bit for each sample under an iterable. An iterable that itself ends after 1/N of an order of the rank's own counts as a division.

**Tests.** `test_ranks_tell_a_division_from_an_early_stop_by_asking_each_other`, `test_a_shuffled_half_from_a_list_raises_in_the_first_pass`,
`test_an_iterable_may_make_several_views_of_each_sample`, `test_a_division_raises_though_each_rank_shuffles_by_its_own_seed`.

**Cases.** `trainers/blind_own_division_among_ranks`, `trainers/blind_false_alarms_end_a_right_run`.
