# A loaded state was dropped in silence

Found in the review of 0.1.0.

**How it showed.** The epoch began again after `torch.distributed.checkpoint` had loaded a state, after an elastic resume that followed a peek, and
after a second `set_epoch`. A state from the end of another job's epoch was accepted.

**Cause.** A new dataset's state was `{}`, and that library loads only the keys that it finds. The first `set_epoch` forgot the state. The job was
compared only for the saved epoch, and a loader's state between epochs did not name it.

**Fix.** A state has the same keys before the first epoch as after. It holds until more than a peek has been read from it. Every state names its job,
which is always compared.

**Cost.** A checkpoint from between two epochs no longer resumes under another corpus, seed, scheme or spare, unless its position is left out. Those
of 0.1.0's loaders name no job, and still do.

**Tests.** `test_a_state_resumes_through_a_distributed_checkpoint`, `test_a_state_outlasts_a_peek_and_a_second_set_epoch`,
`test_a_state_from_between_the_epochs_of_another_job_is_refused`.

**Cases.** `trainers/distributed_checkpoint_loses_the_position`, `trainers/elastic_resume_after_peek_repeats_epoch`.
