# The checks missed divisions, and ended right programs

Found in the review of 0.1.0.

**How it showed.** Ranks that each took an unbroken run of their samples trained on a fraction, with no error. A shuffled pass that stopped at just
half raised, as did an iterable that made two views of each sample.

**Cause.** One rank's indices cannot tell a division from an early stop. And reads were counted, whatever they were of.

**Fix.** A rank that has read 1/N puts its 32 lowest indices into the process group's store, and compares them with the others' once the next epoch
has come. Ranks that divide share none, and ranks that stop early share some. A sampler with no length is asked how much its iterator has left, which
one over a list can say if there are no loader processes. An iterable has wrapped round only if it has given one and a half epochs of items, or has
read nothing new for a third of its reads.

Ranks that each shuffle by their own seed share some indices either way, so at first their division passed for an early stop. Now they also compare their first indices. If those
differ, they raise, unless the pass was stopped before it ran out.

For a while the checks saw only what a loader's processes read. So they could not see a sampler run out, which left a job's only epoch unjudged, and took a stop at just 1/N for a division. And if those processes
read a whole epoch ahead, a peek and a pass made the same calls. Now the trainer's process watches each iterator that reads the dataset. It finds one on the stack as that reads, forks or pickles the dataset.
A pass that runs out is judged at once, one that was stopped is no division, and one that follows a whole pass raises as soon as it is more than a peek.

**Still open.** A loop with no loader has no end to see. It is judged at the next `set_epoch` if there is one, and a stop at just 1/N of an order of the rank's own raises. So does a pass that itself ends there:
the first half of a random order, and every second sample of another, can be the very same indices. The error names the remedy, which is better than training on a fraction with no sign.

No fix is possible for either. A whole pass may begin with the very reads of a division (`test_a_whole_pass_with_no_loader_may_begin_with_the_very_reads_of_a_division`), so no read can raise, and after its last read the program calls nothing of ours.
An exit hook would come after the training, and would also fail a run that `max_steps` ends half-way. As for the false alarms: for any order that a rank reads the first half of, there is another of which
those are every second sample, in the same sequence, and each rank may have its own. The dataset and the other ranks see the same calls from both programs.

**Cost.** A bit for each sample under an iterable, and a page of shared memory for each iterator. A rank whose pass runs out at 1/N waits up to 10 s for the others' reads.

**Tests.** `test_ranks_tell_a_division_from_an_early_stop_by_asking_each_other`, `test_a_shuffled_half_from_a_list_raises_in_the_first_pass`,
`test_an_iterable_may_make_several_views_of_each_sample`, `test_a_division_raises_though_each_rank_shuffles_by_its_own_seed`,
`test_one_endless_iterator_does_not_deepen_the_stack_with_each_epoch`, `test_a_division_by_hand_raises_in_a_jobs_only_epoch`,
`test_a_sampler_with_no_length_and_a_seed_for_each_rank_may_stop_half_way`, `test_a_second_pass_raises_though_processes_read_the_whole_epoch_ahead`.

**Cases.** `trainers/blind_own_division_among_ranks`, `trainers/blind_false_alarms_end_a_right_run`, `trainers/blind_second_pass_of_a_short_epoch`.
