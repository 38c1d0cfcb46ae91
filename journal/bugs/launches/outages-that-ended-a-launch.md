# An outage ended the launch, depending on where it began

**Found by** a tester of public interfaces, in 0.3.0.

| it began | cause | fix |
|---|---|---|
| inside a reply's body | only a failure with a status was waited out there | any outage is, and only replies that break off are counted |
| at a second source, or at the manifest's write | each client remembered for itself whether the store had ever answered | the process does, and a 404 is an answer too |
| at STS, which throttles with 400 | only the status was kept | the error's code is read |
| at Google's token service | a login's errors never reached object_store's retries | they get ten of their own |

**Tests.** The two `test_an_outage_that_begins_*` in `tests/test_store_answers.py`, and `test_a_passing_failure_of_the_first_login_is_waited_out` in `tests/test_logins.py`.
