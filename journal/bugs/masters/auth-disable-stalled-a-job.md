# `etcdctl auth disable` stalled a job

**How it showed.** A job that had `ETCDCTL_USER` stood still once etcd's authentication was turned off. Found by a tester of the operator's tools.

**Cause.** The master logged in before any request for which it had no valid token, and etcd refuses a login while it asks for none.

**Fix.** On that refusal the request goes without a token, as etcd's own client sends it.

**Cost.** One more request for each, while a password is set and etcd asks for none.

**Test.** `test_a_job_with_a_password_goes_on_while_etcd_asks_for_none` in `tests/test_etcd.py`.
