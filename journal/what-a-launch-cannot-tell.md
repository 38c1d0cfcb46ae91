# What a launch cannot tell

These are open. Where two histories give a process the same input and need opposite acts, no rule serves both.

## An earlier launch on other machines, with no etcd

**Tried: markers beside a shared `--manifest`.** The head of a named launch wrote `MANIFEST.launch-NAME-ID-N`, and the fence revoked its permit once number N+1 appeared. That took 15 lines in `launch/fence.rs`, and a later launch on new machines did stop the earlier one.
It also killed the first of two runs of a sweep, which share a name and a manifest, differ in a variable, and work today: `test_a_sweep_may_share_a_name_and_a_manifest_on_separate_machines` failed.
It failed with `--replace` on the line too, so that flag is no safe sign. The two differ only in where the command saves, which `run` never sees. So it was taken out.

**With no shared place,** the later launch has empty folders and no address of the earlier one. No message or file passes between them, so each runs exactly as it would alone, where it must go on.

## A job of 0.3.0 with an excluded validation shard, on new disks

A requeued unnamed job and a new one have the same line, cache and empty disks. Only the command sees the checkpoint.
**Tried:** letting the cached manifest stand. The checkpoint then loads, but a new job gets that very manifest, and [validates on the excluded shard](bug-checks-that-were-skipped.md). A refusal is the lesser harm. Indexing now names the manifest that it set aside.

## Histories that look the same

| it should go on | it must not | what both show |
|---|---|---|
| A wiped master of an unnamed job, whose corpus has grown and whose manifest it lacks | A new job on the grown corpus, among the last job's workers, which would train on the old samples | The same flags, blank folder and callers. `--job` or `--manifest` tells. |
| All-new machines, and an `--exclude` whose file is gone | A new job with a mistyped glob, which would train on what was to be left out | Empty folders, and a glob that matches nothing. `--manifest` or etcd tells. |
| An elastic launch with a minority of the last members, the rest being dead | The same, the rest training behind a cut | Silence. [To count a machine that called and was lost](bug-machines-without-a-vote-ruled-a-launch-out.md) was tried, and split a job. |
| A grown corpus whose times mislead, and a lost manifest | A corpus in which one of the job's files was replaced | A count and a digest that the oldest files do not give. Only a search of the subsets could tell: for 10 new files among 1,000, over 10^23. |
