# The size of the Python package

## The problem

The aim was under 5,800 lines, not counting `Stream`, its stages and the grid's steps. [Commits](the-position-is-committed.md#size) had left about 8,000, much of it in patches upon patches.
The rule for a redesign was that every existing test stays as strict.

## What was built

| change | what went | lines, by itself |
|---|---|---|
| A loader's process only keeps a summary of its pass, and the trainer's process judges it | the estimate of how many batches the trainer had taken, a second judge of repeats for short epochs, eight shared counters, and a look into a sampler's generator for its length | -197 |
| One `Tally` turns a count into a mark, for loaders, stages and streams | two more tallies, a subclass for stages, and a module for commits; the stream's ledger is shorter | -68 |
| One `View` says what a rank's indices stand for, and one call asks for a slice | nine places that paired a slice with its start, two caches, and the stream's own way to ask | -8 |
| A package for each framework and for the checks; one lazy list for keys, sizes and steps | all four circles of imports. Only `_checks/stack.py` looks at frames | -35 |

| part | before | after |
|---|---|---|
| the three frameworks | 1,700 | 1,689 |
| datasets, their states, validation | 1,510 | 1,538 |
| position, marks and `EpochLoader` | 1,439 | 1,410 |
| checks that only raise | 1,581 | 1,384 |
| client, rows, Ray, build | 1,297 | 1,271 |
| ranks, replicas and the group's store | 534 | 540 |
| **together** | **8,061** | **7,832** |
| `Stream` and stages; steps and changes of the corpus | 1,824; 429 | 1,781; 393 |

The first rows still hold some lines for readers and drops. **The aim is missed by about 2,000 lines.**

The prototype's 46 programs that commit were run once against the result, and every resume was exact. With their commits taken out, only a packer under Accelerate was wrong, whose steps make a false statement.

## What was weighed, and not built

| design | why not |
|---|---|
| One position for all | A stream's has samples that a stage holds, in several epochs, for each rank. A loader's must keep the five keys of 0.1.0, and a dataset's its own ten. Only the tally is common. |
| One class for all passes, over a shared array of how often each sample was read | It would save about 150 lines. But late in a shuffled epoch the processes have read everything ahead, so a false `consumed=` would be accepted. It also takes a byte for each sample, and cannot grow under persistent processes. |
| Judge a division only when its pass ends | A run that is limited by steps may never end a pass, and would train on half of the samples in silence. |
| `len(loader)` is the resumed pass's, in place of its check | It breaks [schedulers and loops that count for themselves](the-position-is-committed.md#i--1--lenloader-after-a-resume). |
| Ranks' positions or rows in Rust | Nothing there duplicates them, so the lines would only move. |

## The exit status

`_exit.py` stays. It serves three mistakes that show only when the program ends with no further call: owed batches of 0.2.0 after the last epoch, a last step that waits for a progress bar's total,
and a shuffled division by hand in a job's only epoch. Until then each makes the calls of a right program that the tests keep. So raising earlier refuses that program, and a line in the log leaves a wrong run with status 0.

## What bounds it

Of all lines, 58% are statements. The others are blank (18%), docstrings and comments (13%), imports (7%) and errors (5%). A search for repeats finds no run of six lines.
The rest is cases, each with a test. These are estimates of what it would save to refuse or drop each kind:

| a program could no longer | lines |
|---|---|
| be told of a division that no sampler shows | 400 |
| wrap its loader, optimize by hand or carry gradients across epochs under Lightning | 300 |
| use a `StatefulDataLoader` | 170 |
| save unequal counts in one state | 150 |
| call `len(loader)` after a resume | 140 |
| give a stock Lightning or Accelerate our loader or dataset | 120 |
| go without commits under Accelerate, unless it is the plainest loop | 110 |
| restart with no process group | 110 |

All of them together leave about 6,300. The first estimate, 5,608, was the package with the inference deleted and nothing in its place.
