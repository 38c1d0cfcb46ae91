# A cut belonged to a sample, and not to its item

**Found by** a tester of the latest fixes, in six forms. [Merged items in a resume](merged-items-in-a-resume.md) has what came before.

| how it showed | fix |
|---|---|
| Tokens came twice after a drop just beyond a merged item, and with no drop behind a merger that counts. | The design below |
| A cut in an item's padding passed over the sample that took its place. | A place ends where the next sample begins. |
| Other ranks joined a cut text to another, and counted from there. | `pack` raises once a sample that other ranks had cut is merged. |
| `untrained=1` began every rank's item again. | It only takes the place of a refusal. |
| A stream with no `pack` kept gigabytes of decoded images. | Samples are kept only for a `pack`. |

**Cause.** The count of used tokens travelled on the mark of the item's last sample. It was taken on trust, unless one of the item's own samples was gone. But stages can make another item for many reasons.

**Fix.** Every resume holds its first items against the cut. The count stands if the draws are the same and none is lost, or if the item begins with the very tokens that were used, of which the state has a CRC.
That replaces the guess that an item of the same length is the same. Otherwise the samples must be found in it, or the resume raises.

To save the item's unused tokens would need no search. But a resume would then train on a dropped sample's rest, and checkpoints would keep what a drop erases.

**Tests.** One for each form in `test_stream_mergers.py`. `test_any_merger_resumes_after_any_drop_with_each_token_once` draws mergers, separators, padding, save points and drops; 1,600 such resumes passed.

**Cost.** The CRC. A `pack` that a stage hides knows no samples of a run's very first item, so a drop before a cut there raises.
