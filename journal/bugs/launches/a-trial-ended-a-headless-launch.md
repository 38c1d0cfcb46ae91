# A trial ended a launch that had outlived its head

Who found it was not recorded.

**How it showed.** A launch with `--masters 2` lost its head and trained on. A `reshuffle run` with another seed then started on that machine, and every survivor
exited with "the head has begun another launch". A trial of the same job ended it too, without `--replace`.

**Cause.** The survivors go on calling the head's address, and any head there dismissed the machines of any other launch. They also took the status of whichever
master led at one of their masters' addresses, and then threw it away, so nobody watched their own job.

**Fix.** A head dismisses them only once its own launch has begun, with the same settings: that is a relaunch whose machines could not know of the earlier one.
Otherwise it says that it is a stranger, which a launch that does not need its head takes for silence. The status is asked only of the launch's own masters.

**Cost.** Starting the head again no longer stops the survivors. Stop them, or give `--replace`.

**Tests.** `test_another_job_at_the_lost_heads_address_does_not_end_the_launch` and
`test_a_trial_on_the_lost_heads_machine_waits_for_the_launch_that_went_on` in tests/test_launch_faults.py.
