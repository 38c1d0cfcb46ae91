# Checking the promises from outside

The simulation judges the state machines. It cannot see the shell around them, the kernel, or a sample of 300 MB. So a second
check, by someone who had not written the system, works only with processes, files, signals and the Python client.

## How the checker can judge without a shuffle

"The slice fixed by seed, epoch and membership" seems to need the planner. Three ways were weighed:

- Write the permutations again in Python. That proves the copy faithful, and repeats any wrong idea.
- Compare with `reshuffle slice`. It is the same planner, and has no disks, so it cannot show that history leaks in.
- **Fetch every (epoch, membership) again from a fault-free job that starts with more workers and runs backwards.** Chosen. With
  disjoint, whole, balanced and SHA-256 against the corpus, that is all that promise 1 says. It costs a few seconds a run.

The budget is exact with `--disk`, or while the membership is steady. Around a change a worker may fetch for a membership that no
trainer sees, so there the checker allows the largest samples of the smallest membership. It looks at disks every 50 ms; "at every
instant" is the simulation's to check.

Faults come in rounds of up to four on different nodes, with a wait for zero to two epochs after each. The waits make a stall a
failure at the round that caused it, and they adapt the run to a slow machine with no timing assertion.

## Seeing what the job heals

The first fault run caught 5 of the 12 planted bugs, where the simulation caught all. It had no power cuts, one master and no byte
counts. But adding those to the random faults (the storm, below) was not enough. With power cuts, failing syncs and a standby in it, the storm catches the same five,
the unsaved release, and in two runs of three the ignored term. The rest stay hidden because the job heals: a worker that lost what it
had acknowledged fetches it again, and nobody can say what a storm should cost.

So the run now begins with six **drills**. Each is one fault on a job of its own, at the moment when a broken promise would show, with
the healing either taken away (no sender runs) or counted. They only act and record, and the same checker judges them. They are less
of a load than the storm: the link is busy, but trainers ask in step.

**Power cuts.** Weighed, and only the last built:

- LazyFS, a FUSE file system made for this. It is built from source and needs `/dev/fuse`, which `make test` cannot count on.
- `dm-log-writes` or a virtual machine. They need root.
- A preloaded library that logs every write. It must know each way to write, and misses `mmap` silently.
- **A preloaded library that intercepts syncs.** The real files are the page cache. The test copies a file when its sync begins, and takes
  the copy for durable when it ends; a folder's listing likewise. A cut rewrites the folder from the copies, with none or some of the
  newer sectors. How and from which thread a write was made no longer matters, and one made during a sync is not covered by it.
  Another way to *sync* would go unseen, so a seccomp filter ends the process at `O_DSYNC`, `msync`, io_uring or a raw system call.
  Each sync costs a copy of the file, which suits stores of megabytes only.

The test decides when a sync ends, so a drill need not hit a window of milliseconds: no sync ends until a later `status` has shown that
the release has not yet happened. Writes are intercepted only to fail them. etcd's own disk is not cut.

**An old master.** Pausing the leader past its lease tries the lease and not the term: the old leader steps down before it says a word.
And a node that dials an old master teaches it the newer term. To reach the node's own fence, a proxy records what the old leader told
a worker, as opaque bytes, and says it again two epochs after the takeover. A worker that obeys goes back to epoch 1, as its trainer sees.

**Bytes.** The relay advertises a proxy's address, and the proxy counts what enters: each broadcast once, plus the workers' requests.
With disks of five slices the job comes to rest between epochs, so a count has exact ends. `status` must agree within 5% and 32 KiB.

## Which check catches which planted bug

`make planted-bugs ARGS='--fault-runs 3'`, on a 32-core VM under a load of 30 to 50. With no bug nothing fails. Each bug failed 3 of 3
fault runs; "before" is the first fault run. Checks are the `check_` methods of the checker.

| bug | of 600 seeds | before | where, in 3 of 3 runs unless said | check |
|---|---|---|---|---|
| acknowledge before sync | 591 | 0 | `blackout_at_a_release`; `blackout_at_an_acknowledgement` | durability; link |
| skip the hash after decoding | 9 | 3 | storm | bytes |
| skip the hash after a restart | 27 | 3 | storm | bytes |
| ignore the term | 37 | 0 | `an_old_master_is_heard_again`; storm (2) | terms |
| ignore the term, in nodes only | 16 | 0 | `an_old_master_is_heard_again` | terms |
| trust a wiped worker's old map | 37 | 0 | `wipe_at_the_barrier` | map |
| release before all have asked | 450 | 3 | storm, and five drills | errors, liveness and others |
| release before all hold their slices | 599 | 0 | `blackout_at_a_release` | durability |
| release before all local ranks have asked | 502 | 3 | storm | barrier |
| release without saving the record | 600 | 0 | both blackouts, `new_masters`, storm | master |
| overrun the disk budget | 256 | 3 | `blackout_at_a_release`, storm | budget |
| resend what was acknowledged | 88 | 0 | `new_masters`, `blackout_at_an_acknowledgement` | link |

The drills were written with those twelve in view. So seven more were planted once, afterwards, with one fault run each:

| bug | of 600 seeds | the fault run |
|---|---|---|
| ignore a failed sync | 28 | durability |
| sync only the index | 597 | durability, link |
| sync only the data | 600 | durability, link |
| the real file's sync does nothing | 0 | durability, link |
| the job record is renamed into place unsynced | 0 | master |
| a new folder's parent is not synced | 0 | master, durability, terms |
| a restarted worker forgets its term | 0 | terms |

Three of the four that the simulation missed are in code that it does not run: real files and folders. The last was a gap in its judge,
which forgot a node's term when the node did. Now a term that a worker has followed for a second on a healthy disk must be in every later
hello from that disk, and this bug is planted with the twelve.

After that, and with the storm free to fail a disk as its store opens, `make planted-bugs ARGS='--fault-runs 1'` (the same VM, under a
load of 110 to 160) found nothing with no bug, and the one fault run caught each of the thirteen. In the order of the first table,
591, 8, 26, 30, 15, 38, 451, 600, 503, 600, 272 and 96 of 600 seeds failed, and 130 for the forgotten term. `make sweep ARGS='--seeds 20000'`
failed none.

### All 49, after the code had moved

Every edit still applied. At `8783ad7`, `make planted-bugs ARGS='--fault-runs 1 --seeds 400'` on the 14 bugs that are meant for the fault run: it caught each, and found nothing with no bug (10 cores of a VM under a load of 100 to 250).
At `1a37060`, `make planted-bugs ARGS='--seeds 1000'` took 13 minutes on 10 cores: the simulation caught all 49, and none of 7,020 seeds failed with no bug.
A bug's sweep now stops once five seeds have failed, where each used to take 20,000.

One bug had not been caught, and two barely. Each got a range of seeds aimed at it, so that no older seed changes its job:

| bug | before | the new jobs | of those, fail |
|---|---|---|---|
| forget what an earlier master proposed | 0 of 2,008 | a master is cut off as it sends a release, and a worker paused | 214 of 400 |
| report side information before it is verified | 3 of 2,008 | flipped bytes, kills and blackouts only | 23 of 400 |
| serve peers with no cap | 1 of 1,000 | pauses between capped peers; added after `1a37060` | 118 of 200 |

Those jobs pass with no bug. The thinnest catch now is a restarted worker that counts before it has caught up, at 10 of 5,616 seeds. Four more are caught by between 0.6 and 0.9% of their seeds.

## What it found

No trainer ever got a wrong slice or a wrong byte. These were wrong:

| found by | what happened | fix |
|---|---|---|
| fault run | A trainer that joined asked for an epoch just released without it, and held up the job. Nothing in the API could tell it. I had thought the race too rare to matter, and given the trainer a patience of 60 s; it struck at once. | `Job.has_slice`, and the wait says why |
| fault run | A write beyond `ulimit -f` killed the node by SIGXFSZ. | handle the signal |
| fault run | With that fixed, the node panicked: the logger reported its own failed write on the same stderr. Any full log disk would do this. | drop the line |
| fault run, `--scheme uncoded --seed 4` | `members add` was confirmed, the master lost its record some 10 ms later, and the workers restored the old membership. A loop aimed at it lost 2 of 40 changes. | confirm once a worker has echoed the change: 0 of 40 |
| a 300 MB sample at 0.1% loss, no cap | The epoch never ended: 3.5 GB had been sent when I looked. One lost stripe threw the whole sample away, at every attempt. | keep the draft and fetch its gaps, 8 MB at a time: the test takes 5 s |
| garbage | 60 links that each began a 30 MB message took 1 GB in master, relay and worker. | links that have yet to finish a message share 32 MB |
| deleting a running worker's data file | It went on with the open file, and its trainers got `Unreadable`. | it notices, and starts afresh under the same process id |
| `blackout_at_an_acknowledgement` | A new master never synced its folder's parent, so a power cut could take the folder and the record, and the next master knew of no release. That is POSIX's letter; common file systems are kinder. | all folders are claimed by one function, which syncs |
| bad input | A refused `up` deleted `cluster.json`, which the next run reads. | put it back |

## Where the tests were wrong

- I allowed every node 150 MB for the 300 MB sample. A sender on a lossy link took 225 MB, of which up to 128 MiB is its fixed
  store of blocks for repair. The test now allows for that store under loss, and runs without loss too.
- I held a jump's whole line in `status` to 1.05 passes. It took 1.09 with `ring` and 1.79 with `uncoded` (12 workers, 997 samples),
  because the line includes the next epoch, fetched early and in vain. No job that prefetches can avoid that, so the test counts from
  the request. With equal samples `ring`'s whole line was 1.05-1.06 at 12 workers and 1.01-1.02 at 60.
- I expected a job to wait when a corpus file changes. It stops with one line that names the file, as is promised for bad input.
- The checker took any `Timeout` and any short read. Now a read may end early only by a `SliceExpired` that is itself in order. A timeout must
  end an ask that set one, no sooner than that, and say what it waits for; and that trainer must still get the epoch before the job goes on.
- The jump test killed the sender first, so nothing was ever in flight. That hid the cost of [the relay's queue](going-back-and-jumping.md#jumping).

## Left as it is

- One run (`--scheme uncoded --seed 107 --passes 2 --discard --disk 1500000 --train-s 0.3`) fell to three members, whose slices no
  longer fitted `--disk`. They exited with the line for a disk that is too small. That is as documented, but an eviction can
  thus stop healthy workers. Waiting and complaining would be kinder.
- A peer that first sends a valid message can still hold 32 MB on each link. Beyond loopback it needs the job's credentials.

## Runs

On one 32-core VM under a load of 30 to 50, 48 runs of `--passes 2` (seeds 10 to 57) went over all four schemes, spares of 0 to 5,
small and whole-corpus disks, 5 to 5,000 samples and losses of up to 20%, with no breach. Another 25 (seeds 100 to 124) added
`--discard`, a standby master, samples of 6 MB and 20 workers; only the one above failed. A worker on a tmpfs of 8 MB that was
filled before, during and after a restart delivered every epoch once it had room for 1.4 slices.

With the drills and the power cuts, 27 more (seeds 10 to 36) went over the four schemes, `--discard`, `--standby`, small disks and samples of
300 B to 300 kB, with no breach. The drills alone passed 24 times of 24 with eight runs at once on two cores.

## A file system smaller than the budget

Two of six workers got a tmpfs of two slices, with a budget of three, for 100 samples of 1.5 MB; nodes were killed, paused and damaged
around releases. The job stalled for good, though the slice fitted. There were three causes:

- A write behind a half-written sample left a gap in the file. Once the disk was full the gap passed for a hole. The room is now taken first.
  Taking it when the draft begins would do too, but makes `begin` fail where nothing is written.
- Side information made way only for a second after a write failed. At 1 Mbit/s with samples of 150 kB the next copy came later, and failed
  as the first had: 2 runs of 2, with no other fault. The sample in hand is now tried again at once.
- A stripe that came after the end of the stream began a draft that nobody finished.

With the first mended, 1 run of 6 still stalled. With all three, none of 7 did, in 670 epochs.

A trainer's slice also kept the data file open. If that was deleted, its blocks stayed taken, and a file system without room for both
waited. It is now [closed soon after a read](a-client-that-holds-nothing.md).

Workers that share one file system could still starve each other, until they [learnt to leave room](sharing-a-full-disk.md).

## Checks by other hands

It had a rig and a checker of its own, and kept a proxy on every link. At `96e4849` it made 33 runs of up to 16 workers, with 5,876 epochs and 64 million samples
hashed, under some 3,000 faults: kills, pauses, cut links, power cuts, wiped, old, damaged and full disks, round trips of 100 to 300 ms, and a failing S3.
No byte or slice was wrong, no release early, and no disk over its budget.

On the commits just before, it found [three faults in giving room back](sharing-a-full-disk.md#what-a-check-from-outside-found), and a master that exited on a full disk.
At that commit it found that a deleted index went unnoticed. These are mended. So, later, were two cases that cost time or bytes: a master that restarts
[on a full disk](sharing-a-full-disk.md#the-masters-own-record), or [during a jump](going-back-and-jumping.md#a-new-master-during-a-jump).
A third, a crash in the instant after a release, is stated in [promises.md](../docs/promises.md).
Of 162 tiny jobs that drew no warning, one showed an epoch at 0.51 of uncoded, because its relay [counted the next stream early](the-turn-of-an-epoch.md#whose-bytes-they-are), which is mended too.

Eleven more runs at `2136071` found no wrong byte or slice. One stalled, with [room for only one epoch's slices](sharing-a-full-disk.md).

At `9b70aa8` another rig made 820 runs of up to 64 workers, with 21,000 faults and 21 million reads hashed, and saw no wrong answer and no stall. On the way there it had found
[a stall under runs of lost frames](parity-against-resending.md#a-run-of-lost-frames-stalled-the-barrier), and that `members add` could return while the worker still told trainers that it was removed.
Both are mended. Four kinds of small job went over a limit on bytes with no warning of it, and now get one: three workers with tiny samples, a few heavy samples among light ones,
light samples on a disk just short of the layout, and jumps with huge samples. It also saw that what a master's crash sends twice grows with the senders, by about a window each. That is [mended](checks-that-had-been-loosened.md).

## Peers and `reshuffle run`, checked by other hands

The rig gave each node a network namespace and most workers a file system of their own, so the kernel counted the bytes. It made 46 runs of 2 to 12 workers, with
3,700 epochs and 5 million reads hashed, over all four schemes, spares of 0.1, 1.1 and 2, and samples from none to tens of megabytes. Among 1,700 faults were kills, pauses,
wiped, old, damaged and full disks, slow and cut links, bits flipped in a peer's answers, evictions, and changes of membership and of transport. No byte or slice was wrong,
no release early, and no disk over its budget. Three runs stalled because the rig's own joiner asked for an epoch that had been released without it, as `status` said.
With no fault no sample came from a sender after the first epoch, and 36 wipes cost 0.08 to 1.45 slices each. Samples damaged on a loop device, beneath a page cache that still had
them intact, were found and mended within two releases, under relays and under peers. `run` went through about 50 launches: signals, exit codes, orphans, minorities, stale launches, second experiments.

| found | cause | now |
|---|---|---|
| `--peer-rate` let samples of 200 B pass at 1.45 times the cap, and held those of 4.4 MB to 0.55 of it | Both ends charged a sample's largest possible size, and nothing for its label. The one test had samples of 10 kB | Each corrects its charge by the answer's length. Each direction is tested alone, and so is asking owners in turn |
| A job that was suspended for longer than `--evict-after` or `--launch-timeout` ended when it was resumed | `run` took its own pause for the others' silence | It counts only time for which it ran, as the master does |
| After `--dir` was deleted under a launch, the next one refused it as a stranger's | The nodes made their folders again, but nobody the launch's marks | `run` writes them again |
| The simulation's judge saw an eviction in seed 2000003690 | It used up an operator's removal on a roster that the master had only restored | The master was right, and the judge is mended |

Left as they were at first, and mended since ([the slow owner](peers.md#an-owner-that-is-far-slower-than-the-others), [signals](one-line-on-every-machine.md#each-signal-once)):

- **An owner just above the least rate is waited for.** One of four that could send only 20 Mbit/s made an epoch of 50 MB slices take 14 s, with the sender idle. A rate relative to the
  other owners would mend that. But a bad port is slow both ways, so that worker's own slice would hold the release up as long, and a liar can simply not be ready.
- **A signal that is sent to every process of a machine reaches the command twice,** once from its sender and once from `run`.
- **SIGUSR1 ends a `run` that is still waiting for the other machines,** since there is no command yet to pass it to.

## Early starts, discards, elastic resumes, launches and the validation split, checked by other hands

The rig shared no code with `tests/faults`. Each machine had a network namespace on one bridge, and an ext4 on a loop device, which lost power by being shut down with its
journal unflushed. Trainers were the stock `Dataset` and `DataLoader` in a Gloo group. Again and again they were killed, and resumed from a checkpoint up to twelve saves old,
on other machines, with 1 to 3 ranks on each and another batch size. In a third of the jobs each such change was a new launch of `reshuffle run`, with the machines that were left out
dead, paused, cut off or still running. After each round of faults the rig waited for progress, so that no later fault could undo a stall.

Jobs had 3 to 6 machines or 18, 30 to 20,000 samples of 300 B to 2 MB on average (sigma 0 to 1.5), spares of 0 to 2 or a tight `--disk`, and all schemes and transports. Their corpora were files,
tar, tar.gz, JSONL, Parquet and tokens. Faults were kills, pauses, cuts in one or both directions, power cuts, and disks that were wiped, old, damaged, full or frozen.

| promised | how it was judged | outcome |
|---|---|---|
| An early start and discards change no slice, order or byte | each rank's reads, against `reshuffle slice` and the rig's own hashes; some trainers peek at random, read twice or stop early | held |
| An early read is durable; what was not discarded stays | a power cut on all machines, and then reading with no sender | held |
| The rest of an epoch follows from the checkpoint and the members, and each sample is trained on once | a division written anew from promises.md, and a count over each epoch's chain of resumes | held |
| A launch is the membership, even a minority, and silence is not; survivors keep their names | every release and name; drills with a majority cut off, an eviction, and a latecomer | held |
| Validation parts are disjoint, even, fixed and durable, and cross the link once | every read; a drill that deletes the split from the corpus, and then jumps, discards and restarts | held |
| The disk budget, with the part on top | the files' lengths every 20 ms, against the slices of that time; 28% of the looks were within 1% of it | held |
| Under `peers`, with no fault, senders send only the first epoch | the kernel's count at the sender's port | broken twice, below |
| A trainer that restarts gets its epoch again | drills that take a request back during a cut | broken, below |

From `b705fb4` to `cc5bbe0` it ran 361 jobs, with 6,500 faults, 2,400 restarts of the trainers and 730 launches, and hashed 19 million reads, 2.5 million of them of the split. Of the epochs, 824 were
resumed once and 295 more often. No answer was wrong, and no job stood still for over 12 s once its faults had ended.
The judge caught five bugs that were planted for it, among them a budget that was 0.03 slices too high.
Two of those, in resumes, needed jobs that resume more often than the first ones did, so such jobs were added. It raised two alarms on budgets, and was mended for both.
One worker came back with the disk of a smaller membership, and shrank it 0.1 s later. Another kept its outgoing slice while a peer's frozen disk held up an early start, as the first mend below intends.

With 6 workers, 3,000 samples and a split a fifth their size, these are passes at the sender's port, from one run each:

| | `relay` | `multicast` | `peers` |
|---|---|---|---|
| epochs 0 and 1, with no split | 1.172 | 1.183 | 1.011 |
| with the split | 1.367 | 1.396 | 1.214 |
| and an early start | 1.363 | 1.396 | 1.215 |
| the next three, with no split | 0.495 | 0.505 | 0.002 |
| with it, and the master and all workers restarted and a tenth of an epoch read again | 0.495 | 0.505 | 0.002 |
| one machine lost half-way: slices until the rest is released | 1.57 | 1.20 | 0.71 |

| found | cause | now |
|---|---|---|
| Under `peers` with a spare of 0.1, an early jump took 0.045 passes from the sender, and 0.09 with very uneven sizes | The release makes a new disk plan in the middle of the exchange. Its budget forgot the outgoing slice, and it forgot the receipts, so samples that were still owed made way | None. The plan keeps both, and asks for no more until the blocks in hand are written. Mending the budget alone left about a fifth of the bytes, and the wait for the blocks, my second guess, changed nothing until the receipts were kept |
| A trainer asked for the next epoch, its worker was cut off, and it restarted in the current one. When the cut healed, its reads raised `SliceExpired`: 6 times of 6 | The master went by a silent worker's last report. Once in some 250 tries the same followed a cut of the master, it seems from a request that had queued up just ahead of its withdrawal | 0 of 6. A release needs every member to have been heard within a second, and for 0.4 s since any silence |

Left as they are, and stated in promises.md:

- **A request that is taken back within a second of a cut, or during the vote,** still ends in `SliceExpired`. To close that, a worker would have to ask the master before it hands the current epoch out again, which is promised to need nobody else.
- **Under `peers` with a small spare, a jump after discards** needs the senders: 0.40 passes at a spare of 0.1 after nine tenths of an epoch, and none at 1 or 2. The samples have gone to the next epoch's owners, whom a jump does not ask.

The fault run has had a part with a validation split since.

## All of it again, after the last fixes

Somebody who had written none of the system repeated the checks at `8319948`, in a debug build. No trainer got a wrong slice or byte.
That commit itself mends the one wrong answer that they found, by reading: [an epoch released twice after etcd was wiped](two-masters.md#when-etcd-loses-its-data-too).

| | runs | faults | reads hashed | outcome |
|---|---|---|---|---|
| `make faults`, seeds 9101 to 9106 | two on each transport; three with `--standby`, three with `--discard --early-start` | 612 | 0.4 million | no breach |
| the rig of the last section, with new seeds | 60 jobs, 20 on each transport, with 154 launches; 42 drills | 1,278 | 1.8 million | one alarm, below. Three drills showed the known limit on taking a request back |
| `benchmarks.machines` on 11 machines of 2 cores | `ring` through relays, 238 epochs, and `peers` at a spare of 0.1, 187 epochs | below | 1.7 million | no breach |

The two jobs on machines ran side by side, each with 8 workers, 800 MB, TLS, three masters with etcd and `--evict-after 12s`. Before any fault an epoch took at most 130 MB on the link under `ring`,
and 0.1 MB under `peers`. The 2,637 slices that were also compared with `reshuffle slice` were the same. Multicast does not pass between these machines, so it was checked only in namespaces.

| fault | what both jobs did |
|---|---|
| power cuts: one worker; all machines; all masters and etcd | went on within 16 s |
| two workers cut off; three, with a master and a member of etcd | evicted them, and took them back |
| half of the workers cut off | waited, and evicted nobody |
| etcd wiped, five workers on old or empty disks, and one cut off | the leader put the record back, and the job went on once the cut had healed |
| that with the leader's folder lost too, and seven such workers; with all masters' folders lost, and six | waited for the one that was cut off, and resumed the epoch |
| a member added 3 s before an eviction, with a disk too small for it; one that never starts | evicted nobody, and said why; evicted both |
| a power cut of all that one worker's machine does not survive | evicted it with no operator, and went on after 20 to 22 s |
| the leader's machine destroyed, with its sender, relay and member of etcd | went on within 6 s |

Left as they are:

- **The rig's alarm.** A machine kept its file from a launch of two, got another name in a launch of three, and was 1.7% over that name's budget until it shrank the file, 0.14 s later. The judge goes by names, and was not changed. The promise goes by the slice that the machine had, and a `--disk` is the same under any name: `test_a_machine_that_gets_another_name_keeps_to_its_disk`.
- **A 61st job of the rig was never judged in full.** Its trainers stopped early in every epoch of one step, so the checkpoint that the rig waited for never came. The job ran on for over 300 epochs, and its 5,259 reads had the right hashes.
- **Under `peers` with no spare, a sample of several stripes is now and then counted as damaged,** with no fault, and fetched again: 2 times in 334 epochs, and never in 314 at a spare of 1. Each time its owner
  had given it up between two stripes. So its room was probably written over as a stripe was read, which only the receiver's hash can show.
- **Under `peers` at a spare of 0.1, the power cut of all cost 0.97 passes from the senders.** The trainers had asked for the next epoch, and came back asking for the one before, which had made way.

They also read the latest changes to tests and judges. `43361c6` had left one test unable to fail, which `e719a71` mended. `a037845` lets a slice count as outgoing for as long as an early start passes it on, as
promises.md now says, and so allows more disk in that one state. No other change is less strict than what it replaced.
