# A right program could notice that its loader looked at it

**How it showed.** Found by a reader of [the fix for batches that are passed over](batches-passed-over.md), and the last four rows by a second one. To place its state, an `EpochLoader` looks at the callers' variables, the batches and the weights.

| a program that | met |
|---|---|
| keeps the dictionary from `locals()`, or sets a variable by `exec` | an empty dictionary, or a `NameError` |
| resizes an array in place, or swaps a tensor | an error, since we had a weak reference to it |
| has a variable or a weight that will not tell its shape or values, or any mapping for its variables | an error from our look |
| has a set or a dictionary of millions | a copy of all its references at each look |
| has a long `for` statement under Python 3.10, or a busy one under 3.12 | a state that was a batch behind |
| runs its first backward pass under a dispatch mode, as to trace it or count its operations | our checksums among them |
| fetches from a debugger's prompt, in another frame than the one that stopped | that frame's variables deleted |
| has modules swap their weights, and loads some before its first step | the same error as for a tensor |
| fetches or saves in a compiled function | our own code being compiled |
| runs on a PyTorch that lacks one of the private names | an error at the import, or at each step |

**Cause.** A look is not only a read. Before Python 3.13 it writes to the frame's dictionary, which we emptied so as to keep no batch alive. A weak reference pins an array's memory, and a tensor's `shape` may run the program's code.

**Fix.** A look takes only the frame's own names out of that dictionary, and none while a debugger runs. It leaves alone a function that calls `locals`. It refers only to arrays that may be a batch's copies, calls no override,
and skips large containers. No weights are read under a dispatch mode. `torch/_private.py` has each private name with what stands in for it, and keeps `torch.compile` out.

**Cost.** None in speed. A caller's array of a batch's shape, or a wrapper's tensor, still cannot be resized in place or swapped until the pass's second backward pass.
Before Python 3.13, a wrapper's batch is not seen in a function that calls `locals`, so the state at its first step may count one that is held.
Where modules swap their weights, a state from before the first step of an optimizer with copies of them counts the batches that had a backward pass.

**Tests.** `test_harmless_looks.py`. Those that need no real tensors, and most of `test_loops.py`, were also run under Python 3.10, 3.12 and 3.13, with a stand-in for PyTorch. Python 3.14 was not tried.
