# `status` and `slice` missed the leader from a master's folder

**Found by** a tester of the operator's tools, as two leads.

| how it showed | cause | fix |
|---|---|---|
| Just after a standby was wiped, `status` of its folder gave no epoch, and the members in its flags. | The leader had yet to call it. Other commands waited for that, and `status` did not. | It waits too, if the master that answers has no record. |
| `slice` refused a former head's folder while the next launch ran. | It asked only the masters in the old record. | It asks those of the machine's last launch, as `status` does. |

The tester saw the words "no leader answers". We could reproduce only the refusal that names a later launch. The former is right for a machine that was in no later launch, since its folder cannot know the new addresses.

**Tests.** `test_the_folder_of_a_standby_that_was_just_wiped_shows_the_leaders_status`, and `test_slice_follows_a_former_masters_folder_to_the_launch_that_runs`.

**Cost.** `status` takes 3 s on the folder of a master that has neither a record nor a worker.
