# A dataset belongs to one process group

**The problem.** A tester lost one of four machines, made a process group of the three survivors, and loaded the loader's state into the old loader. Steps then had 18 of 24 samples until the epoch's end, with no error.
A dataset asked the process group for its ranks once, and never noticed that the group had been replaced. A loader that was made between two groups ignored its `dp_rank` for the same reason.

**The rule.** A dataset or a stream notes the default group from which it learnt its ranks. Once that group is destroyed or replaced, it raises `MembershipMismatch` at each `set_epoch`, load, `gather` and batch. `state_dict()` still works, since it is the way on.

These were weighed by reading, and not built:

| other design | why not |
|---|---|
| Compare the group's size | The same size can have other ranks on each machine, or other machines. |
| Compare size and this rank's number | A replaced machine keeps both on every survivor. |
| Learn the ranks again | That is a collective call. `load_state_dict` and an `EpochLoader`'s `set_epoch` are not, and a restarted rank makes its own at another point. Open iterators and loader processes would keep the old division too. |
| Check only at `set_epoch`, a load and a new pass | A survivor may just go on with its open iterator. |

A loader's process cannot see the trainer's group, so the trainer checks as it takes each batch. The check is one dictionary look-up.

**Cost.** A program that destroys its group and makes an identical one must now make a new dataset too. A rank that was alone and stays alone is exempt, since nothing can have changed.

**Tests.** `test_new_process_groups.py`.
