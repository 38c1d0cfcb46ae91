# The position is committed, and never inferred

## The problem

0.2.0's `EpochLoader` tried to know which batches had reached the weights in any loop. It hooked every optimizer, patched autograd, and read frames, source and the collector.
That took 1,962 lines and had 37 known issues, most of them silent. It could not converge: a plain loop after step 5 and a prefetched one after step 4 make the same calls.

So the program says what is done, with `commit`. [The guide](../docs/resuming.md) has the contract.

| a state with no commit means | wrong resumes, of 655 save points in a prototype |
|---|---|
| all that was handed out, as in most loaders | 373 |
| the same, but only while a global hook sees batches and steps alternate | 2 |
| nothing: saving warns and loading raises (chosen) | 0 |

`tests/loop_judge.py` resumes a program from each distinct save point, on a real worker. Over 201 programs, all 3,672 resumes with commits were exact.
With the commits taken out, 6,643 were refused, 1 was exact and none was wrong.

## The parts

| module | job |
|---|---|
| `_position` | a position, an epoch's span of batches, and the saved state with its notes |
| `_marks` | marks, the tally that turns a count into a mark, and stages |
| `_commits`, `_course` | the committed position; which pass comes next, and what is owed |
| `torch/_epoch_loader`, `torch/_spans` | the public calls; reading a span from a DataLoader |

The first four import no framework. A mark holds its span, so no table of old passes is kept, and a thread can read while another commits.

`end_epoch()` vouches only for what has been handed out. A loop that calls nothing else, and saves in mid-epoch, gets a state that is refused. Had it counted as a commit, that state would repeat half an epoch.

Seeds 0 to 199 of `stop_and_resume.py` found two bugs that the judge's programs had not, both from a look in the middle of a pass that owed batches lead. The look took the dataset to the pass's other epoch, which ended training.
And its count, which left out the owed batches, could be taken for the loop's.

A state of 0.2.0 that owes batches resumes in the epoch that it notes for the loop. If that lies beyond the job's last, the loop has no pass for them unless it names their epoch. 0.2.0 told those loops apart by their source. Now [the process fails](loops-that-could-mean-two-things.md).

A rank is named by its worker and local rank, since its number in the group may differ in the next launch.

## `i + 1 == len(loader)` after a resume

| option | why not |
|---|---|
| `len` is the pass's | It breaks schedulers that are made after the load, and loops that count on from their own checkpoint. |
| raise at the next pass | A job's last epoch has none. |
| raise only if `len` is called during the pass | `steps = len(loader)` above the loop stays silent. |

Chosen: a resumed pass raises as it runs out, if the program has ever asked for `len` and never for `next_pass_length`, its commits cover several batches, and the pass ends part-way through such a step with no commit.
The state notes the step's size, since a rest may be shorter than one step. A pass that owed batches have made longer raises at its start.

This refuses some right programs: one that asks for `len` for its scheduler, and deals with its last gradients after the pass. One call of `next_pass_length` mends that. `list(loader)` and tqdm do not count as asking.
The check was [narrowed and widened later](loops-that-could-mean-two-things.md#the-check-of-len).

## Ranks with unequal counts

`torch.distributed.checkpoint` keeps one copy of each field, and may take each from another rank. So ranks that had consumed 60 and 75 samples resumed from one of the two.

| option | why not |
|---|---|
| a field for each rank | A checkpoint with no such field would not load. |
| make `state_dict` collective | Programs that save on rank 0 would hang. |
| the later rank raises if the counts differ, with no waiting | Programs that save a state for each rank were right, and would stop. |

Chosen: the ranks meet in the group's store, for a limited time. If their counts differ, the one field `trained` holds them all, and the resume is exact.
A rank that stays alone vouches for the others only with a whole number of a DataLoader's batches. A rank that comes late, and finds that claim false, raises.
A program that saves on rank 0 waits 2 s, once.

A count of bucketed reads was taken for a prefix under `check_reads=False`, or with no DataLoader. The order of reads is now always followed, so that switch no longer saves the checks' time.
A buffer that is filled in order and emptied out of order shows in no read. Its count is a false statement.

## A lone survivor

With no process group, a trainer that comes to an epoch which has begun may be the only one left, or may have restarted beside others. [The earlier fix](bugs/trainers/a-lone-survivor-kept-its-old-slice.md) guessed the former.
Now it takes the whole epoch only if it is elastic, has loaded a state, and is the only member. It keeps its slice if its process has trained on that. Where it could mean either, it raises, and `members=` settles it.
Validation follows the slice that the process trains on. A trainer that is not elastic and has no state keeps its slice, as before: it has asked for nothing else.

## A division in a job's only epoch

A loop with no loader has no end that we can see, and a whole shuffled pass also goes through 1/N of the samples. But at that point the ranks of a division have read disjoint positions.
So each publishes its lowest 32, and the last to do so raises if none is shared. Ranks with no group use a file on their machine. A stride, or a block other than the first, needs no comparison.

A whole pass that begins with just the reads of a division is now refused. Ranks that divide by seeds of their own still look like whole passes: that raises at the next `set_epoch`, or fails the process as it exits.

## What the stack still decides

The checks look up the stack, and only raise. One such look used to overrule a `StatefulDataLoader`'s stale count. That now goes by the dataset's own reads, and the look raises if it disagrees.
The first try, "nothing read since `set_epoch`", was silently wrong for a wrapper that begins with other samples.

A loader from stock `accelerator.prepare` calls `set_epoch` with its own count of passes. The stack used to tell that call from the program's, and pick the epoch. Now it only raises if the two differ.

## Size

The aim was a package of under 5,800 lines, from 7,570. It is missed, at about 7,560 before `Stream`. Deleting the inference left 5,608. Marks, stages, states for each rank and the cases above added 1,100,
the frameworks' commits 600, and [later refusals](loops-that-could-mean-two-things.md) 240.

| part | lines | why it stays |
|---|---|---|
| the three frameworks | 1,670 | Each keeps counts and checkpoints of its own, which must be made to agree with the position. |
| checks that only raise | 1,490 | They catch a second division or a repeated epoch, which are otherwise silent. Their thresholds are the guesses that are left, but a wrong one changes no sample. |
| position, marks and `EpochLoader` | 1,430 | This is the contract. |
| client, datasets, ranks, states, validation, Ray | 2,970 | |

A second reading merged five copies of one collective, two polling loops and two lists of loader options, for a few dozen lines. A scan for unused names had found none.
Even with every check deleted the package would be over the aim, so reaching it means dropping a feature as well. [A later redesign](the-size-of-the-python-package.md) saved little.
