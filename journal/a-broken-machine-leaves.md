# A broken machine is told to leave

## The problem

A worker whose disk fails every write, or that reaches only the master, is never silent. In 0.4.0 a tester found the job still standing after eight times `--evict-after`.

## The options

| option | verdict |
|---|---|
| Evict it | No. Its ranks stay in the process group, and the others' trainers go on naming it. |
| Let its trainers read from peers | No. That is a second read path, and does nothing for a machine that is cut off. |
| The worker exits by itself | No. It cannot know whether the others are broken too, or could do without it. |
| The master tells its machine to leave | Chosen. The machine is then silent, and [the trainers' word](the-trainers-word.md) or a spare does the rest. |

The worker reports a typed `breakdown`, since its `problem` also covers one unreachable sender among several. The master counts the time for which all of these hold:

- the job waits for the broken members: all the others ask for an epoch, or a read on a broken one waits;
- every member is heard, no other is blocked, and some sender can read the corpus;
- the others are a warm quorum, most of the epoch's members, and have the disks for the corpus.

## Where this departs from the first design

- **It wanted all others to be ready.** But a coded stream waits for every worker's room in a small job, so the others may never be. And a disk that dies in mid-epoch blocks a read, and with it the others' collective call: they never ask. Both would have waited for ever.
- **It wanted 60 s.** A worker takes 30 s to call its disk hung, and 20 s to call a sender out of reach, and `run` looks every 5 s. To be gone within 90 s, the count is 50 s.

All broken members are told at once, if the job can do without all of them. If it can spare only some, none is told, since the job would stand anyway.

## How it is checked

Seeds from 16,000,000,000 break one worker, two, half of them or the corpus, for up to 90 s. Nobody may be told early, or if the job could not spare it, and in a calm job a dead disk must be told.
The round `breaks_down` of the check of promises does that to real workers, and passed under each transport.

One seed showed a limit. Three of five workers were cut off, but two of those happened to have their slices, so the third was told to leave though the job stalled an epoch later. We took that for a limit and loosened the judge, [wrongly](bugs/masters/a-minority-left-for-no-gain.md).

Of 60 seeds, 7 catch a master that tells a machine which the job cannot spare, 19 one that tells it after 5 s, and 1 a worker that reports no breakdown. The check of promises catches the second too.

## Who lets it go

The master knows that the job could do without the worker, but not whether the launcher could do without the machine. So the machine asks the head, which knows the count, the spares and the nodes. It agrees only in an elastic launch that keeps `MIN` machines, counting one spare, and never for itself or for the last master, sender or relay.
Machines that are asking do not count as staying, so several cannot take the launch below `MIN` together. While the head is silent, the machine stays.

The worker is stopped before the command, since torchrun may take 30 s to stop, and neither an eviction nor a spare can proceed while the old worker is heard.

**Leaving was not enough.** The first version relied on the trainers' word afterwards, and its test removed the worker by hand. Under real torchrun the machine left in time, and the others still stood 130 s later, when the trial ended.
They were all in `set_epoch`, which is the very condition for telling a machine to leave, and so torch never noticed. The master's machine now removes the worker as an operator would, without `--force`, once it has itself seen `should_leave`, the head says that the machine has left, and the worker is silent.
An eviction by the master was the alternative. A removal needs no new rule there, and keeps the broken machine out if a scheduler starts it again with the same folder.
With it, the next batch came 107 s after the disk died, and 0.1 s after torch's new process group. That is one run on a shared machine, and includes torchrun's last call of 30 s.

## Two seeds that a later sweep found

**16250000227: a dead disk was never told.** One machine's trainers asked anew every 2 s, as a script does that calls `set_epoch` with a `timeout` in a loop. For a moment each time, not all the others were asking, and that cleared the count.
The count now only stands still, and is cleared when the worker is mended. A machine is told only while it is in the way.

**16240000286: a machine was told though four of seven disks were dead.** Two of those workers had their slices, wrote nothing, and so reported nothing. Ten seconds into the count the master now begins its ballot anew.
Each worker must save its promise, so a dead disk shows at once, and a hung one 30 s later, still before anybody is told. A probe on a timer in each worker was the alternative, but it would write in every healthy job.
A disk that dies after that try is not known, as with any fault that comes later.

Each of the two has a planted bug, which its own seed catches, and none of the first 60 seeds.
