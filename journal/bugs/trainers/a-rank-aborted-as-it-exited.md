# A rank of a split model aborted as it exited

**How it showed.** A rank in a test died once of SIGABRT after its work was done, and the tests' ranks were then made to end with `os._exit`. Found by the test suite.
Ranks did not do it again in 260 exits. With Gloo's threads at the lowest priority they did, with "terminate called without an active exception".

**Cause.** One of Gloo's threads drops a collective's tensors just after it has woken the caller, and takes the GIL for that. If the interpreter is ending by then, Python ends the thread,
and C++ aborts. The threads last as long as any reference to their group. A split model's loader made a group of its own and held it, so it outlived `destroy_process_group`: 1 abort in about 90 such exits.
The package's own threads never take the GIL, and a `Dataset` alone gave no abort in 240.

PyTorch does the same with no `reshuffle` in the process if anything keeps the default group: 13 aborts in 144. It does so itself in a program that makes its first optimizer after `init_process_group`,
since `torch.distributed.nn` is imported then and takes the group for a default argument. To import that first avoids it.

**Fix.** The loader refers to its group weakly, and destroys it at exit if the program has not. The tests' ranks exit normally again, and fail if any of Gloo's threads is left.
Those whose framework keeps the default group wait until its threads sleep.

**Cost.** None. A loader that is read after its group was destroyed raises `reshuffle.Error`.

**Tests.** `test_a_split_models_loader_keeps_no_threads_once_the_process_group_is_destroyed` and `test_a_split_models_loader_ends_its_threads_before_the_interpreter_ends` in `tests/test_dataset.py`.
