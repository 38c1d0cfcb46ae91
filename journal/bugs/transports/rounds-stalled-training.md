# Rounds stalled training

**Found by** testers of disks and of the clients.

| how it showed | cause | fix |
|---|---|---|
| A resume read 120 samples a second. | The read-ahead left out discarded samples, and stopped at a full disk. | It takes those of an earlier pass, doubles with each miss, and may claim a sixteenth of the disk. Now 10,700. |
| Under `"drop"`, an epoch took 35 s after a drop. | Holes are filled from the last round. Each such read waited 1.5 s, and then fetched in the wrong direction. | The dataset says where the fillers begin. They are fetched at once, backwards. Now 0.6 s. |
| Under `"pad"` it took 30 s. | What pads a hole was never discarded. | With rounds it is, at its first read. The second follows within a few steps, and the worker keeps its latest discards. |
| With weights, a full file system deadlocked the job. | A read made room by the budget, and not by what the file system had granted. | It goes by the lesser. |
| The advised `--rounds` stopped in epoch 1. | The advice went by the mean round. | By Chernoff's bound, all rounds fit in all but one epoch of a million. The job's own rounds are never advised. |

Filling a hole from its own round would need no fetch, but would change the batches of stored jobs. Nor can the worker tell a filler from the read of a rank that runs ahead, which should wait.

**Cost.** A filler may cross the link twice, where the dropped sample no longer does.
At first an epoch with no spare and a tenth dropped cost 1.41 passes, since fillers pushed out the coming round and each other. Leaving a quarter of a round free gave 1.38. Leaving half of one, and keeping four fetches of unread fillers, gives 1.03.

**Tests.** Those of `trainers/rounds.rs` in the worker, the two of holes in `test_rounds.py`, and `test_the_advised_rounds_allow_for_uneven_sizes`.
