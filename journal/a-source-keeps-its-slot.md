# An added source keeps its slot

**The problem.** Under `--mix` a checkpoint may go on in a branch that has only the added sources which it has begun to read. But a source's permutations are keyed by its first id and its number, together its *slot*.
A branch that lacked an earlier source [repeated 12 of 48 samples](bugs/trainers/a-branch-read-an-added-source-in-another-order.md). The slices of stored jobs must stay.

| option | why not |
|---|---|
| Refuse such a branch | The guide allows it, and the unread files may be gone |
| Key new additions by their digests | A branch of a stored trunk would get another order than the trunk, and could never load its checkpoints |
| Key each as if it were the first | The same, for all but a stored trunk's first addition |
| Take over the slot that the source has in another job | Chosen |

`corpus add` looks in the manifest's change files for a job with the same id that has added the same name and digest. If none has it in the slot that would come next, the addition records the first one's.
So no job that could exist before changes, and a branch that repeats all additions in order always fits.

The slot also decides the source's turn among the others, and the ids by which a checkpoint lists dropped samples. Without the first, a branch that adds two sources in the other order would have other batches. Without the second, the same drop would have another digest.
A stamp names a slot only if it was taken over, so stored stamps keep their meaning.

**Cost.** The record has one more optional field. A branch with a copy of the manifest, and none of its change files, cannot know the slots. Its load is refused, and it must repeat all additions.
