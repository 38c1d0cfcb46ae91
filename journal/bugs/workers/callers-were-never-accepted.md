# A node that had run out of descriptors never accepted those who waited

**Found by** a tester of the Python client. 0.5.0 has it.

**How it showed.** A worker had no free descriptor for 2 s. Trainers that called in that time waited for ever, until any new caller came.

**Cause.** A listener's events come only for new callers, and an error of `accept` ended the turn. Every node has that loop.

**Fix.** After such an error the listener is tried again every 100 ms.

**Test.** `test_a_call_that_came_while_a_worker_had_no_descriptor_left_is_accepted_later`.
