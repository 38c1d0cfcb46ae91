# A state is read from memory

**The problem.** Once a rank has skipped a batch, equal counts mean different batches. That was noted only in the process group's store, and `state_dict()` asked there.
With no answer it guessed: a store that had gone meant no, and a silent one meant yes. A tester [broke both guesses](bugs/trainers/survivors-asked-a-store-that-was-gone.md) by losing one machine.

**The rule.** The rank that skips tells the others, and waits until they have heard, before it takes the step. Each rank has one listener thread, and keeps what it has heard. Lost counts under the Trainer and Accelerate work alike.

| option | result |
|---|---|
| Each commit asks the store | Not built: a round trip from every rank at every step, and a frozen store stops a commit. |
| A thread that blocks in the store's `wait` | Not built: nothing ends it, and PyTorch prints a stack trace when the store goes. |
| A thread for each dataset, which ends with its loader | The first trial. A copy whose original was gone heard nothing, and a loader that was freed before the exit left no note. |
| One thread for each group, with two looks a second | Kept. It also answers peeks, as the earlier threads did. |

- **A rank that was paused.** The wait ends after 10 s, and that rank's loop may wake before its listener. So a commit waits for a fresh look if the last began over 10 s ago. Any flag that the step has outrun is older than that, so no step escapes both waits.
- **An old store.** Torchrun's outlasts a restart, with its keys. Each group has a random name now, which costs one more collective call when a dataset is made.
- **A note as the group is destroyed,** from a finalizer, was not built. Rank 0 would have to keep its store open for the others, and survivors that make a new group on the same port would reach the old one.

**Cost.** An epoch's first skip waits up to half a second. Each rank makes two short calls a second to the store, also during a pass; all ranks together make at most 1,000.
