# A map-style dataset

**The problem.** Users of streaming loaders complain of uneven shards that hang DDP, wrong resumes, wrong rank
detection and stale shared memory. These choices were made by reading the loaders' code, not by measurement; each is
held by a test in `tests/test_dataset.py`.

**Iterable or map-style.** Streaming loaders are iterable because they cannot seek. Each loader process then batches
its own stream, so the batches, the number of short ones and the meaning of a saved position all depend on
`num_workers`. Our slice is whole and on disk before the epoch starts, so the dataset can be a plain sequence, and
none of that arises.

**Reaching persistent loader processes.** They hold an old copy of the dataset and never see `set_epoch`.
- A sampler of ours could send the lease with every index, but every DataLoader would have to be given it.
- They could ask the worker for its current slice, but that does not say where a resume starts.
- Chosen: the lease and the start in a shared tensor. It has no name, so a crash leaves nothing.

**Who is local.** `LOCAL_RANK` is absent or misleading under some launchers. With a process group, each rank tells the
others its worker's name. That one exchange gives the local ranks, the equal number of steps, and the set to hold
against the membership. A mismatch cannot be checked only on the answer, since the usual one, a member with no
trainer, means that no answer comes. So the wait polls the worker's view of the membership, and gives up when it has
differed for five seconds.

**Resume.** The first design had `load_state_dict` enter the saved epoch. StatefulDataLoader's source ruled it out:
it loads the dataset's state lazily, at the next `iter()`, even when the saved epoch was finished and the loop has
already called `set_epoch` for the next. That would have moved the whole job back an epoch, silently. Now only
`set_epoch` changes the epoch. Counting reads in the dataset is wrong too, because loaders read ahead and
StatefulDataLoader would skip the same samples a second time. So the loop passes `consumed`, and leaving it out warns
unless torchdata is in use.

**An elastic hang that was not ours.** The elastic example passed twice and then hung on two cores, with no word from
our wait. Eight more runs, each pinned to two cores, hung twice. Stack dumps showed both survivors inside
`init_process_group`, and Gloo's log showed refused connections: torchrun keeps one store across restarts, so a new rank
can read a dead one's address. The recipe now sets `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1`, and the example refuses
`--elastic` without it. Sixteen runs of the same kind then all passed, with no refused connection.
