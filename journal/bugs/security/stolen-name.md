# A stolen name made the real worker exit

Found in the review of 0.1.0.

**How it showed.** While w2 restarted, another holder of the worker's key took its name. The real w2 exited with 2, and the impostor had the next epoch released.

**Cause.** A name belongs to whoever connects first, and the second was told to exit.

**Fix.** A second process whose disk has served the job is told to keep trying, and `status` and the events show the clash. One with a blank disk is most likely a typing mistake, and still exits.

With credentials, a name is also kept for its folder. Each hello carries the store's random identity, which no other worker is told. For 10 s after a worker that has hung up was last heard, a process with another
only stands in: it is served, but nothing is released, and it gives way if the real one returns. To make it wait instead cost a wiped worker's trainers those 10 s in mid-epoch. That closed a second way in: a hello with the holder's incarnation passed for the holder's own, and polls tell every voter the incarnation of one that has restarted.

A worker that was replaced and still runs used to get the name back when its replacement or the master restarted, and the job then waited. A process that has been turned away now says so in its hellos, until it
votes for a release. It only stands in, and gives way at once to one whose folder has served the job. Only a master's refusal sets that mark, so an impostor can use it only against a worker whose name it has had already.

**Still open.** A replacement with a new disk must get a name by itself, and all workers share one certificate. So an impostor gets the name of a worker that stays down, or at a master that has not met the real one,
a standby included. It is a replacement, message for message. It takes a certificate for each name, or an operator for each wipe. To hold releases during a clash would let a replaced machine that wakes up stop the job, and would
not hinder an impostor while the real worker is down. `test_no_holder_of_the_workers_key_takes_the_name_of_a_worker_that_stays_down` is expected to fail. `no_holder_of_the_key_elects_a_standby_in_the_name_of_a_worker_that_is_elsewhere` passes now.

**Cost.** With credentials, nothing is released for up to 10 s after a worker is wiped or replaced. A worker that was replaced and still runs no longer exits by itself.

**Tests.** `crates/node/tests/namesakes.rs`. In `tests/test_security.py`: `test_no_other_folder_takes_the_name_of_a_worker_that_restarts` and `test_a_replaced_worker_that_still_runs_leaves_the_name_to_its_replacement`.

**Cases.** `security/stolen_name`.
