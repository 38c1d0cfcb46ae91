# A stolen name made the real worker exit

**How it showed.** While w2 restarted, another holder of the worker's key took its name. The real w2 exited with 2, and the impostor had the next epoch released.

**Cause.** A name belongs to whoever connects first, and the second was told to exit.

**Fix.** A second process whose disk has served the job is told to keep trying, and `status` and the events show the clash. One with a blank disk is most likely a typing mistake, and still exits.

**Still open.** The impostor keeps the name for as long as it answers. All workers share one certificate, and a replacement with a new disk must be able to take over a name,
so the master has nothing to tell the two apart by. Giving the name to the older disk, or holding releases during a clash, would let a replaced machine that wakes up stop the job, and would
not hinder an impostor while the real worker is down. It takes a certificate for each name.

**Cost.** A worker that was replaced and still runs no longer exits by itself. If it gets the name back when its replacement or the master restarts, the job waits until it is stopped:
`test_a_replaced_worker_that_still_runs_leaves_the_name_to_its_replacement` is expected to fail. A process that has once been turned away could yield to any later one,
but then an impostor could take the name from a real worker that is up, which is a wrong answer in place of a wait.

**Tests.** `a_second_that_has_served_the_job_keeps_trying_and_the_status_shows_the_clash` in `crates/node/tests/namesakes.rs`.

**Cases.** `security/stolen_name`, which is still expected to fail.
