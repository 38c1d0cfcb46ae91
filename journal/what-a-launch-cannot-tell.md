# What a launch cannot tell

These are open. Where two histories give a process the same input and need opposite acts, no rule serves both.

## An earlier launch on other machines, with no etcd

**Tried: markers beside a shared `--manifest`.** The head of a named launch wrote `MANIFEST.launch-NAME-ID-N`, and the fence revoked its permit once number N+1 appeared. That took 15 lines in `launch/fence.rs`, and a later launch on new machines did stop the earlier one.
It also killed the first of two runs of a sweep, which share a name and a manifest, differ in a variable, and work today: `test_a_sweep_may_share_a_name_and_a_manifest_on_separate_machines` failed.
It failed with `--replace` on the line too, so that flag is no safe sign. The two differ only in where the command saves, which `run` never sees. So it was taken out.

**With no shared place,** the later launch has empty folders and no address of the earlier one. No message or file passes between them, so each runs exactly as it would alone, where it must go on.

## A job of 0.3.0 with an excluded validation shard, on new disks

A requeued unnamed job and a new one have the same line, cache and empty disks. Only the command sees the checkpoint.
**Tried:** letting the cached manifest stand. The checkpoint then loads, but a new job gets that very manifest, and [validates on the excluded shard](bugs/corpus/checks-that-were-skipped.md). A refusal is the lesser harm. Indexing now names the manifest that it set aside.

## A lost worker that cannot be evicted

One guide says that a job waits for you, and another that `run` exits. **Tried:** no time limit for a lost member. The launch then waited, and `test_an_earlier_launch_of_a_fixed_size_ends_without_a_machine_even_behind_a_cut` failed.
There the machine is not lost: it has moved behind a cut to a new launch, which starts because the old one cannot go on. Without the limit, the old one's commands stay beside it for ever. Both look like silence, so the limit stays.

## A launcher that a program starts

**Tried:** [reading the script](bugs/launches/a-script-hid-the-launcher.md), which refused right ones and was taken out. Whether any program will start a launcher on several machines is as undecidable as whether it halts, and the command cannot be run before its job exists.
To refuse every unknown command would refuse `python train.py`. The dataset is the first to know, and raises before any sample is read.

## A folder that anybody may rename

**Tried:** refusing a `--dir` below a folder that all may write to, unless it is sticky or a mount point. That refused the pods of `tests/test_kubernetes.py`, whose volumes have Kubernetes's mode 2777 and are plain folders.
A real pod's volume is a mount point, but so is a disk that a machine's users share, which is where the danger lies. Owner, mode and mount are the same in both, so a rule either refuses pods or misses shared disks. It was taken out.

## Histories that look the same

| it should go on | it must not | what both show |
|---|---|---|
| A wiped master of an unnamed job, whose corpus has grown and whose manifest it lacks | A new job on the grown corpus, among the last job's workers, which would train on the old samples | The same flags, blank folder and callers. `--job` or `--manifest` tells. |
| All-new machines, and an `--exclude` whose file is gone | A new job with a mistyped glob, which would train on what was to be left out | Empty folders, and a glob that matches nothing. `--manifest` or etcd tells, and [no flag may](bugs/corpus/a-spent-exclude-locked-new-machines-out.md). |
| An elastic launch with a minority of the last members, the rest being dead | The same, the rest training behind a cut | Silence. [To count a machine that called and was lost](bugs/launches/machines-without-a-vote-ruled-a-launch-out.md) was tried, and split a job. |
| A grown corpus in which [all three times](bugs/changes/one-time-of-a-file-misled.md) mislead, and a lost manifest | A corpus in which one of the job's files was replaced | A count and a digest that the oldest files do not give. Only a search of the subsets could tell: for 10 new files among 1,000, over 10^23. |
