# A shuffled resume raised `StopIteration`

**Found by** further seeds of the drawn trainings.

**How it showed.** A `StatefulDataLoader` that shuffles was resumed on more ranks, and `iter` raised a bare `StopIteration` in place of the refusal.

**Cause.** The loader winds its sampler on by the saved count before the dataset sees the state, and the new share was shorter.

**Fix.** That becomes a `StateMismatch` with the way on.

**Tests.** `test_a_stateful_loader_that_shuffles_is_refused_a_share_that_is_shorter_than_its_count`.
