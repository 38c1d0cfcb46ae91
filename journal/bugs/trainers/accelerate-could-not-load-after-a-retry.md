# Accelerate could not load its state after a retry

Found by a tester of the clients. Case: `accelerate_retry_cannot_load_its_state`.

**How it showed.** Under `find_executable_batch_size`, once a try had run out of memory, `load_state` raised: in the next try, or at every later launch.

**Cause.** Each try prepares a loader, and registers it for checkpoints. `free_memory` forgets stock loaders but not what is registered, and a checkpoint loads only into as many objects as it has.

**Fix.** A new loader replaces those of its job that the same call of that function prepared at another size, if `free_memory` has come in between. All others stay, since a program may go on with a loader after `free_memory`.
An earlier version's checkpoint has a state for each try, and loaded if as many tries failed before the load. It still does: the replaced loaders are put back for it.

At first any call of the same function counted. A tester of the fix had one helper find a size for each of two corpora: the first loader left the checkpoints while it was in use, and a resume
repeated 240 samples in silence (`two_live_loaders`). Each loader also kept Accelerate's list of stock loaders, to notice `free_memory`, which then freed none. It now keeps only a mark that it puts on that list.

**Cost.** We rely on two more private names of Accelerate's and one of that function's variables, and leave a token in its frame.

**Tests.** `test_accelerate_saves_one_position_after_a_retry_with_another_loader` and the next five in `test_epoch_loader.py`.

## What stayed open then

**Closed:** a job now has one position in a checkpoint, unless its loaders are given names. See `test_accelerate_saves_one_position_after_a_retry_by_hand` and the two after it in `test_accelerate.py`.

A retry that is written by hand prepares a loader, calls `free_memory`, and prepares another. So does a program that goes on with both, and needs both positions: `test_accelerate_keeps_the_position_of_a_loader_from_before_free_memory`.
