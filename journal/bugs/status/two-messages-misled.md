# Two messages misled

**Found by** a tester who followed the guides as a new user.

| how it showed | cause | fix | test |
|---|---|---|---|
| `status`, on the folder of a machine that had no master, asked for "the folder of a job that has ended". That is what it was given. | It looked only at masters' folders. | It names the launch's masters. | `test_status_on_a_machine_that_had_no_master_names_the_one_that_had` |
| After `--new-job`, a line with other settings was told that the job "has added or dropped samples", though it had not. | The note that a name has been taken over counted as a change. | It says that the job was last begun under other settings. | `test_a_name_whose_changes_are_under_other_settings_takes_new_job_once` |

Other jobs on that manifest are still warned of the former job's drop. The drop did happen, and machines may still have that job.

`--port 7402` is still refused beside a job on the default ports, whose metrics take 7401. The guide now says so.
