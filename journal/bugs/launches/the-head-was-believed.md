# The head of a launch was believed

Found in the review of 0.1.0.

**How it showed.** With only a worker's key, a head wrote a file anywhere on the trusted machine, and had machines delete their samples and the master's record.
Any machine could drive the launch's id to where no later launch took effect.

**Cause.** Of the order to start, only the number of machines was checked. The head believed any remembered id.

**Fix.** Each machine checks the name, its nodes, the masters and the id. One that reads the corpus accepts only the job that it has worked out, and keeps its
record against votes that it has not counted itself. Any other deletes only once a master has proved itself and named the job and the launch. An id over a day
ahead needs two machines' word. The head's lines lose their control characters.

**Cost.** A machine whose clock is over a year behind the head's is refused. A worker that changes jobs starts after the master.

**Tests.** tests/test_lying_head.py; `test_one_machines_wild_id_does_not_keep_later_launches_from_taking_effect` in tests/test_launch.py.

**Cases.** `security/head_writes_anywhere`, `security/head_deletes_job_record`, `security/head_deletes_samples`, `security/launch_id_poisons_later_launches`.
