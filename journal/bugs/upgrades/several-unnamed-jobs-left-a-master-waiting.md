# Several unnamed jobs in etcd left a master waiting

A master that gives an upgraded job its first name looks for that job's record in etcd. If several fitted, it waited for ever, and only its log said why. A developer saw that in the code, which took it for an outage of etcd. Now the master exits, and names each as an `--etcd-job`.

Test: `tests/test_job_names.py::test_a_master_exits_if_etcd_has_several_unnamed_jobs_that_it_may_mean`.
