# A worker that was paused for a minute ended its trainers

Found by a tester of the clients. Case: `paused_worker_ends_the_trainer`.

**How it showed.** A worker was paused for 70 s over the Hugging Face Trainer's first evaluation, or over `set_epoch` after `load_state_dict`. The trainer died of a `Timeout`, though its dataset had none.

**Cause.** A dataset gave its worker 60 s to say its name and its job, as if it asked only at the start. It also asks for each new loader, each resume and each elastic epoch.

**Fix.** These waits follow the dataset's `timeout`, and log a warning each minute. The 60 s remain only for a socket that this process has never reached, which may be a wrong path.

**Cost.** With no `timeout`, a loader whose worker never hears from a master waits and warns, as `set_epoch` waits, where it raised after a minute.

**Test.** `test_a_dataset_waits_for_its_worker_at_any_point_of_a_run` in `test_dataset.py`.
