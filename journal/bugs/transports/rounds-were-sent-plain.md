# Rounds were sent plain

The simulation runs some jobs twice, with crashes of the master and without, and allows a crash 96 KiB more on the link. Of the 92 such jobs with rounds among 4,000 seeds from 300020000000, three sent up to 252 kB more.
With both fixes below, none of 152 does.

## A sender that paused

A read fetches its sample once the stream has brought nothing for 1.5 s, since a full disk may be holding the stream up while its rank waits in a collective. But a sender that takes some seconds to plan
looks just the same. All workers then fetched their round plain, and the sender sent it again afterwards. The crash had no part in it, except that the twin run drew other pauses. A slow store would do the same.

| option | |
|---|---|
| wait longer | Every real standstill would cost that much more, and a plan can take longer still. |
| fetch only on the master's word | The way out of a deadlock would depend on the master knowing its every cause. |
| **the master says when its senders are the cause** | Chosen. `SendersAreBusy` goes out every 0.4 s while senders have segments and send nothing, for 10 s at most. |

At first it was sent after any 0.4 s without bytes. On a link of 350 kbit/s that is the normal gap between two blocks, so reads that used to fetch now waited for most of a first round:
7 of 210 jobs waited over half of their limit. The master now first allows for what may be queued at the link, which leaves 4.

## A stream that is only slow

That allowance was a mistake. Seed 301005000912 missed its deadline with the link full: a worker that had got nothing for 1.5 s fetched, fetches slowed the stream, and so nearly every sample went twice.
Any job would do that whose workers each get a sample less often than that. `SendersAreBusy` now goes out every 0.5 s for as long as senders have segments, until 10 s after their last bytes.

| 186 long early starts with rounds, over relays and multicast | before | after |
|---|---|---|
| packets, in all | 919 MB | 741 MB |
| the longest time to whole slices, as a share of its deadline | one failed, then 0.95 | 0.62 |
| the longest wait of a read, as a share of its limit | 0.73 | 0.61 |
| jobs with a wait of over half the limit | 4 | 16 |

## A round of several legs

A round that reads a source more than once has several legs. Workers took all of it to have begun with the first, so a read of a later leg's sample fetched it at once, as if it had gone by.
In seed 300140082054, which has no fault, fetches added 10%, 0%, 9% and 37% to four epochs. Such a read now waits for its leg, and that job fetches nothing.

## A release that another master began

A master died during the ballot of a release, and the next completed it. No goal had followed that release, so the new master did not know which leg the disks had reached, and laid the layout again, plain.
It now looks at the course before the release. If that was no jump, the first round is whole, and steps go on from there.
