# Two launches that began together both saved

**Found by** a tester of launches. With etcd and no fault, a job was submitted twice. In 12 of 30 pairs both commands ran, and the loser saved last.

**Cause.** Each looked into etcd once, before either had written there.

**Fix.** A launch swaps [the claim](../../one-claim-in-etcd.md) from the value that it saw, and a loser starts over.

**Tests.** `test_of_two_launches_that_start_together_one_waits_for_the_other`.
