# One wait for all

**The problem.** Only the wait for an epoch looked for lost machines. A stream had five polling loops of its own, and validation another. A tester [hung three of them](bugs/trainers/three-waits-outlasted-a-lost-machine.md) for good.

| option | result |
|---|---|
| Give each loop a watch as an argument | The first trial. It passed the three cases, but left seven loops, and the next would forget it again. |
| One function, which finds the group's machines by itself | Kept. A dataset notes them as it learns its ranks. |

`wait_for` raises once a machine of the group is lost, a worker of it is evicted during the wait, or the group is destroyed. The two waits that poll in Rust, for an epoch and for the split, call the same `Watch`.
A wait that can go on either way, as in a save, just ends early. It never asks torchrun for a restart, which would cut the save short.
`test_the_package_has_one_polling_loop` keeps it so. The listener and a stream's idle thread still pause by themselves, since nobody waits for them.

An eviction *before* a wait does not end it, because that worker may be added again. `run`'s list of losses covers that case.

**Cost.** Nothing in a wait's first second, and then one file and one call to the worker each second. A stream whose member is removed during a wait of over 5 s raises there, and not at the next epoch.
