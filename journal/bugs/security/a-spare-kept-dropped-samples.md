# A spare kept dropped samples

**Found by** a tester of the operator's tools, in 0.5.0.

**How it showed.** A machine that had been a sender came last in the next launch. Four releases after a drop, its mirrors and its worker's folder still had the bytes.

**Cause.** Only workers and senders erase, and a spare runs neither.

**Fix.** A spare of a job with readers deletes its idle copies and empties its worker's store, which keeps its record. It refills if it takes a place later.

**Tests.** `test_a_spare_keeps_no_sample_of_an_earlier_launch` in `tests/test_erasure.py`.
