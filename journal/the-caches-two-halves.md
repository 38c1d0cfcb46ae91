# The cache's two halves

**The problem.** A review of 0.4.0 counted 67 public methods in one file of `SampleCache`, which 29 files named. Many only forwarded to the disk plan.
Seven were setters, called from five files at different points of a turn. `Worker::advance` was 127 lines whose order only comments protected, and the event loop
asked of each link whether it was a relay's, the multicast socket or a peer's. The next change rebuilds the way from the socket to the disk, and should not have to touch the rest.

## The design

| part | interface |
|---|---|
| `Pipeline` | ten methods for transports and trainers: `accept`, `is_full`, `mark`, `has_written`, `has_synced`, `take_arrivals` and so on. Its `checks` read back. The cache gives it a turn in three steps |
| `Policy` | pins and wants. `policy/placing.rs` is what the pipeline asks for each block. Changes that nobody watches are made on the plan itself |
| `Reservation` | room, as before |
| `SampleCache` | 14 methods, for what concerns both halves, and for deciding whose turn it is to change the files |

Six setters became the fields of `Demands`, which `poll` takes. The seventh, the samples that reads wait for, was never the cache's business: only `Rounds` used it, and now keeps it.
`advance` is a list of seven steps. The transports implement `Transport`, and the loop asks only which of them has a link.

## What was tried, and not done

- **Multicast as a third implementation.** A datagram is opened with the key of a sender's connection, and its block is complete only once that connection has announced it.
  So the state lives with the connections, and a separate transport would need a second table of them, kept in step. `Upstream` has the multicast socket as one of its links.
- **One poll of the cache a turn.** Trainers and fetches go by what the first poll has done, and the second starts what they ask for. With one poll either would come a turn late, which is a change of behaviour.
- **`is_full` from the last poll's figure alone.** The transport asks whether to hold back before the cache's poll, with a newer count of unrepaired bytes. `is_full_with` keeps that as it was.
- **A wrong guess: that a split removes lines.** The first version had 143 more than before, in headers, a trait and the steps of `advance`. Dropping an enum of two modes and one of failures won some back.
  About 100 came from the disk plan, whose totals and limits had a getter for each field. The worker's crate alone is about 90 lines longer than it was, and the two together are 10 shorter.

One trap: the old setter of "trainers have asked" cleared "has said ready" as a side effect. A value that every poll brings would have set it again, so the loop now says that a report does not speak for a newer request.

## How we know that nothing changed

A sweep now prints a fingerprint: the XOR over its seeds of a hash of every message, with the time that it arrived. The simulator was built before and after, with nobody else's changes between.
4,370 seeds of 39 kinds, on all transports and with readers, rounds, mixtures and changes of the corpus, gave the same fingerprint for each kind. None failed.
The fingerprint does not cover a disk task that no message depends on. It also says nothing of speed, which was not measured.
The nine planted bugs whose patches had to be mended were run again, and the simulation found each. With none planted, 7,768 seeds passed.
