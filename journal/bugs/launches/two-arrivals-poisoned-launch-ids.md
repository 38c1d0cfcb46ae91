# Two arrivals gave a job an id that no launch could follow

Found by a tester of security. Two callers with the worker's key named the id 2^60 - 1, and every later launch failed.

**Cause.** Any id that two machines named was believed.

**Fix.** Only the head's clock and its own folder bound an id. So a new head that is over 180 days behind is now told to set its clock, however many machines survive.

**Test.** `test_two_machines_wild_ids_do_not_keep_later_launches_from_taking_effect`.
