# `up` added a worker back too late

Found by a tester who followed leads. Case: `a_worker_that_up_adds_back_first_says_removed`.

**How it showed.** A trainer that started with `up` got `Removed`, and the others sometimes got the epoch alone.

**Cause.** `up` started the workers before it asked for the new members.

**Fix.** It asks first, and starts the added workers only once they are members. To start them late was not enough: the others then got the epoch alone in about half of the tries.

**Test.** `test_trainers_that_wait_for_up_get_the_members_that_it_adds_back` in `tests/test_operators_view.py`.
