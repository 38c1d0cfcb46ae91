# An unnamed job lost its record in etcd

A tester upgraded an unnamed job of 0.4.0 on new disks, and named it as the guide says. `init` founded a new job, and a removal and a drop were lost. The master looked only for records of 0.1.0 and 0.2.0, and none with readers.

It now takes the record of any unnamed job that was started by hand with its corpus and settings, and has stopped. If there are several, it waits, and its log names them.

Our first fix bred a hang. To find that such a job still runs takes 6 s, and the master did that again under its own lease of 3 s. It now remembers the answer.

Tests: `test_an_unnamed_job_on_new_disks_is_named_from_its_record_in_etcd` and `test_a_new_name_takes_no_record_from_an_unnamed_job_that_runs`.
