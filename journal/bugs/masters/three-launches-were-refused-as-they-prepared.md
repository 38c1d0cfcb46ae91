# Three right launches were refused as they prepared

**How it showed.** `run` exited with 2 for the next experiment on a full disk; after an upgrade from 0.1.0 with `--senders 0 --manifest`, where the master's machine cannot see the corpus; and on new machines under `--etcd-job`, after a change of transport. Found by a tester of the operator's tools.

**Cause.** The manifest was copied into the folder before the last job's samples were deleted. A manifest of 0.1.0 was always tried against the corpus under the new rules. And new machines gave the job the new transport's default scheme, so the record in etcd seemed another job's.

**Fix.** A copy that finds no room is made once the old samples are gone. A given manifest of a job that resumes is taken as it is, if there is no corpus to try it on. Where no machine remembers the job, the scheme comes from the record under `--etcd-job`.

**Cost.** Such an upgraded job keeps the samples that 0.1.0 gave it, with no word on whether the new rules would give others. Machines that read the corpus ask etcd before a new job under `--etcd-job`.

**Test.** `test_the_next_experiment_gets_the_room_of_the_last_on_a_full_disk` in `tests/test_launch_faults.py`, `test_run_goes_on_from_its_stored_disks_though_it_cannot_see_the_corpus` in `tests/test_stored_state.py`, and `test_new_machines_take_the_scheme_from_etcd_after_a_change_of_transport` in `tests/test_launch.py`.
