# A forward pass passed for an update by hand

Found by a tester of the clients. Case: `forward_pass_writes_to_weights`.

**How it showed.** An embedding with `max_norm` writes to its weights as it looks them up. A state from before a process's first step then counted batches that had only accumulated.

**Cause.** [Weights that change with no step](position-at-its-edges.md) were taken to be updated by hand.

**Fix.** The weights of such embeddings are left out of that look, and so are any that change before the first backward pass, as under a mask.
If that leaves none, all count as before, or else a loop that does update them by hand would never move.

**Cost.** None.

**Test.** `test_a_forward_pass_that_writes_to_its_weights_is_no_update` in `test_epoch_loader.py`.
