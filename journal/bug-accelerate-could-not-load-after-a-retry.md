# Accelerate could not load its state after a retry

Found by a tester of the clients. Case: `accelerate_retry_cannot_load_its_state`.

**How it showed.** Under `find_executable_batch_size`, once a try had run out of memory, `load_state` raised: in the next try, or at every later launch.

**Cause.** Each try prepares a loader, and registers it for checkpoints. `free_memory` forgets stock loaders but not what is registered, and a checkpoint loads only into as many objects as it has.

**Fix.** A new loader replaces those that the same function prepared at another size, if `free_memory` has come in between. All others stay, since a program may go on with a loader after `free_memory`.
An earlier version's checkpoint has a state for each try, and loaded if as many tries failed before the load. It still does: the replaced loaders are put back for it.

**Cost.** We rely on two more private names of Accelerate's, and two of that function's variables.

**Tests.** `test_accelerate_saves_one_position_after_a_retry_with_another_loader` and the next two in `test_epoch_loader.py`.

## Still open

A retry that is written by hand prepares a loader, calls `free_memory`, and prepares another. So does a program that goes on with both, and needs both positions: `test_accelerate_keeps_the_position_of_a_loader_from_before_free_memory`.
