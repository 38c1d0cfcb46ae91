# What a sample id means

## The problem

A tester showed six ways for a job to train on another job's samples, and one needed no fault. They had one root. An id beyond the manifest's training samples means whatever a job has added, or the validation split if it has no readers. A job's id covers neither its name, its run nor its additions. And a label comes from the same place as its bytes, so every hash passed.

## Options

| option | why not, or what it costs |
|---|---|
| Put the additions into the job's id | Stores and checkpoints are tied to that id, so each addition would empty the disks. |
| Name the job in each hello | A job that is founded again has the same name, and `init` names a job while it runs. |
| Name the incarnation that the master listed | It keeps a left-over node from a new relay, but a relay or sender can outlive its job's record. |
| Both ends must have the same additions | A worker that is cut off from its master just before an addition could refill nothing, though all its ids still hold. |
| Either end's additions begin with the other's | My first idea, and wrong: a relay with none would join a sender and a worker that have different ones. |
| The caller's additions begin the callee's, in one run | Built first. A sender or relay that missed an addition [served nobody](bugs/changes/a-sender-that-missed-an-addition.md) until a master was back. |
| A worker that is turned away greets with fewer additions | The stream comes unasked, so it would have to filter each block by the link that brought it. |
| **Either end's additions begin with the other's, and the callee takes over the longer list** | Chosen. All callers of one relay then agree on all ids that any two have. |

The others were weighed on paper.

## The rules

- **Links.** A hello has a hash of the run, and one after each addition, and a node hangs up when that changes (`wire::numbering`). Peers name only the run, since a sender checks their labels. Datagrams need nothing, since their key and their announcements come over such a link.
- **Senders.** One whose job loses a change starts afresh. To lower its count of open samples would have left blocks that are encoded and not yet sent, kept frames, line-ups and the list of erased samples.
- **Disks.** A disk that goes to another job keeps only the records whose ids mean the same in any. A worker trusts added samples only if the record that was saved with them has those additions, under the same names.
- **Slices.** A slice ends with an addition that it reads. Blocks that wait for a plan, and the list of the coming slice, go too.

## Costs

- At each `corpus add`, every worker and sender dials again once. The stream begins anew then anyway.
- A hello grows by a byte, and by 16 for each addition. The nodes' protocol has a new version.
- A job without readers that takes over a disk fetches its validation split again.
- A worker whose header is damaged fetches its added samples again.

## What is left

A folder that an earlier release has handed to a new job may hold wrong samples already, and nothing in it tells. It must be emptied.
