# A full etcd filled the masters' logs

**How it showed.** While an etcd of three members was over its quota, each master logged eight lines a second, or 100 MB a day.

**Cause.** A master logged why it waited whenever that differed from the last line. Each failure moves on to the next member, and the line names it.

**Fix.** Each line is logged once in an outage.

**Test.** `test_a_full_etcd_pauses_the_job_and_fills_no_log` in test_etcd.py.
