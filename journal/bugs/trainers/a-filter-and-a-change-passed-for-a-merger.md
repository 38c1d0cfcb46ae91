# A filter and a change passed for a merger

**Found by** a tester of the latest fixes. A `Stream` with a filter, a stage that appends a token, and a stage that calls `pack` itself could not resume on other ranks, as it could in 0.3.0.

**Cause.** The check for a merger beside a hidden `pack` judged all stages as one.

**Fix.** Each stage is judged by itself, as before a bare `pack`.

**Test.** `test_stages_before_one_that_calls_pack_itself_are_judged_one_by_one`.
