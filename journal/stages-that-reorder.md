# Stages that reorder

## The problem

A tester put a shuffle buffer of 40 items into a `Stream`, and a resume lost those 40. A mark says that all before it is done with, so a stage that holds an earlier item back makes the mark false.
The only check was that marks rise as they leave the last stage, or enter `pack` or `bucket`. Two ordinary programs passed it:

- a buffer that keeps each item's own mark, followed by a batcher that keeps the last mark. With batches larger than the buffer, those marks rise;
- a buffer that yields an old item under the newest mark. `one_for_one` does that to any wrapper that shuffles.

## Options

| option | outcome |
|---|---|
| Check the marks after each stage | Exact, and catches the first program. Kept |
| Refuse a stage that still holds an item which its mark has passed | Not built: a memory bank or a filter for duplicates does that, and loses nothing |
| Refuse when such an item comes out, known by its `id` alone | Not built: a new object takes the address of a dropped one |
| The same, while the check holds the item | Catches the second program. Kept |
| Weak references in place of holding | Not built: lists, dicts, strings and bytes have none |
| Make reordering resumable, by saving all since the oldest held item | Not built: a held item cannot be told from a dropped one |

## The choice

`_order.py` keeps each item that has gone into a stage and has not come out unchanged. If it comes out after a mark that had passed it, alone or in a list of such items, the stage is refused.
That alone missed `one_for_one` around a buffer of 40 in its first batches, whose items come out ahead of their marks. So single items must also keep their order.
An item that comes out a second time is not refused, since its first use was in order. Nor is a list that has any new object, such as a changed item with earlier ones as its context.

Reference counts only bound the memory: an item that nobody else holds is let go, in sweeps whose cost is constant for each item. A wrong count could hide a reordering, but not refuse a stage.

Numbers and other values that Python shares are not followed, since a stage that adds 1 would yield the very object that an earlier sample was.
One wrong refusal remains possible: a stage that drops or changes an object which many samples share, and later yields that same object for another sample.

On a busy machine, a filter before `pack` took 15.9 to 18.6 µs a sample without the check, and 21.0 to 23.9 with it and with `mark.keys` (three alternate runs). The first version took 28, mostly in `isinstance` against abstract classes.
`pack`, `bucket` and `group` are not checked, and cost what they did.

docs/packing.md lists what cannot be seen. The same check runs behind `EpochLoader.through`.

## What a tester then found

The rule above refused right stages, and kept items for ever:

| program | cause |
|---|---|
| A prefetcher, once one object stood for two samples | The second entry overwrote the first |
| `[*earlier, item]` under the item's own mark | Only a list's first member was looked up, so the item seemed unused |
| A changed item that refers to itself | Its reference count never fell: 3,000 of 3,000 items stayed in memory |
| A bucketer that yields tuples lost 15 samples | Only lists were opened |

The first three had one root: the check took "I have not seen it come out" for "it has not been used". Now an output with any unknown part may have used all that has gone in, and those items are never judged.
An object that is inside twice counts as unknown. A late item is refused only if every output since it went in was made of other known items. Single items must keep their order only under `one_for_one`, where the program has said so.
Of the items that a mark has passed, the 16 oldest and the 16 newest are followed. The newest alone would miss a long delay line, and the oldest alone could all be dropped ones.

A queue for each `id` was not built, since it must guess which of an object's samples a filter has dropped.
One doubt remains, and the guide names it: a stage that drops a constant, and later yields it for another sample, looks just like one that held it.

The tester also measured four stages before `pack` at 44 to 59 µs a sample, against 20 to 31 in 0.4.0. A stage that answers its last item at once, and holds no other, now enters nothing in the tables.
With a filter that drops a tenth, another that drops none and two that change each item, a busy machine then took 35 to 45 µs, against 27 to 33 in 0.4.0 (three alternate runs, each timed three times).
