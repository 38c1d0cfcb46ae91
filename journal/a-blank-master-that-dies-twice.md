# A blank master that is killed before it leads

On a machine at a load of 350, two fault runs reported that epoch 8 was released, and then a master was at no epoch.

In both, the master's record had been deleted. The blank master fetched it from a worker, and `status` showed its epoch. A ledger stays blank until its master's first ballot, and this one was killed before that.
Its successor showed no epoch for 0.6 s, until a worker called. Neither led in that time, and the job went on from epoch 8. The record was still lost, but the checker excused only the first answer after a loss.

| option | |
|---|---|
| Save what was fetched beside the blank ledger | It changes how leftovers are forgotten, so it needs the model. Not tried |
| Hide a fetched epoch from `status` | An operator needs it most just then, to judge `--force` |
| Let the checker count a record as lost until a master leads | Chosen |

An answer is passed over only if it has no epoch, and no master has led since the loss. The first answer of a master that leads is then judged in its place, and if there is none, the breach stands.

In the same run a drill asked etcd for the leader at an instant when there was none. It now waits for one. Why the lease had lapsed was not traced.

## The excuse is gone

A reviewer held that it hid a flaw: `status` could go back. A blank master now saves the fetched epoch in its logbook, which no ballot reads, and shows it only once that is on the disk. It forgets it if all members come with no record.
The checker is again as it was before. The test is `the_epoch_that_a_blank_master_has_shown_outlasts_its_restart`. It costs one save.
