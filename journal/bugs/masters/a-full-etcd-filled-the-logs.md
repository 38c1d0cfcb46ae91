# A full etcd filled the masters' logs

Found by [a search of new ground](../../searching-new-ground.md).

**How it showed.** While an etcd of three members was over its quota, each master logged eight lines a second, or 100 MB a day.

**Cause.** A master logged why it waited whenever that differed from the last line. Each failure moves on to the next member, and the line names it.

**Fix.** Each line is logged once in an outage.

**Test.** `test_a_full_etcd_pauses_the_job_and_fills_no_log` in test_etcd.py.
