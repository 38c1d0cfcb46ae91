# A resume of the released epoch starts early by default

After a lost machine, each survivor lacks only its part of that machine's unread samples. Yet `set_epoch` waited until all of those had crossed the link.

A tester ran two losses in one epoch on 0.4.0. With `early_start=True` the first samples came after 0.1 and 0.2 s instead of 3.7 and 4.4 s, for the same link bytes.

| option | verdict |
|---|---|
| Always start early | No. A first epoch would then wait in its reads for a whole pass, which can outlast a process group's timeout. |
| On any resume | No. A resume of an earlier epoch can cost a pass too. |
| On a resume of the epoch that was released last | Chosen. Most of the samples are on the disks already. |

`early_start` is therefore `None` by default. All ranks load the same state and see the same last release, so they agree. If they ever differ, all get a normal start, as before.

The price is that an outage of the senders now holds up a read, and so a training step, where it held up `set_epoch`. `early_start=False` gives the old behaviour.
