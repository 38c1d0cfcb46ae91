# The dataset, the loader and the framework each kept an epoch

Found in the review of 0.1.0.

**How it showed.** A Lightning fit that `max_time` stopped skipped 102 of an epoch's 120 samples on resume. A fit after `validate(ckpt_path=...)`
began at that checkpoint. A second resume under `limit_train_batches` trained on extra batches. A loader made in a resumed epoch took its rest for the
length of every epoch. The Trainer took an epoch with no batch left for an empty dataset. `EpochLoader` and `accelerator.prepare()` overruled
`dataset.set_epoch`. And a peek on one rank was the first to ask for the epoch, and waited for ranks that waited for it.

**Cause.** Three counts, of which the last to speak won. Lightning counts an epoch that was cut short as done. After a resume from an epoch's last
batch its counts also stay skewed, so that it takes a later checkpoint in mid-epoch for one between epochs.

**Fix.** The owner is now one at a time.

- On a resume the position is right, and the framework's counts are set from it. For Lightning that happens on loading, so it also mends what 0.1.0 saved, and a second `fit` of one Trainer.
- From then on the framework alone moves the epoch, and waits for it on every rank before any hook runs. A peek never asks for one.
- With no framework, the program's last word counts, whether it went to the dataset or to the loader. Accelerate's own count of passes only moves on from there.
- An epoch's whole length comes from the job, and not from `len(dataset)`.

**Cost.** More of Lightning's private names: its loop's saved counts, and `on_run_start`. The wait for the first epoch comes before `on_train_start`
and `on_train_begin`,
also in a resume that has nothing left to train.

**Tests.** `test_stop_and_resume.py`, which peeks on one rank in every hook. In `test_epoch_loader.py`:
`test_lightning_goes_on_with_an_epoch_that_a_stop_cut_short`, `test_lightning_resumes_again_and_again_under_limit_train_batches`,
`test_a_fit_with_no_checkpoint_starts_at_the_start`, `test_the_hugging_face_trainer_trains_whole_epochs_after_a_short_rest`,
`test_a_loader_with_a_count_of_its_own_follows_the_dataset`.

**Cases.** `trainers/lightning_stop_skips_rest_of_epoch`, `trainers/lightning_validate_then_fit_skips_samples`,
`trainers/hf_retry_after_resume_shortens_every_epoch`, `trainers/hf_resume_with_no_batch_left_ends_training`,
`trainers/loader_overrules_the_datasets_epoch`, `trainers/peek_on_one_rank_hangs_the_job`.
