# Nodes that are started by hand have a name

**The problem.** A new job with no name took on an earlier job's record from one leftover folder: its first epoch had 180 of 240 samples. And its blank workers served a leftover master's corpus. [An earlier entry](a-new-job-with-no-name.md) proves that no node can tell these from a job that has lost disks, and lists three rules of waiting that each stopped a sound job.

**The wrong guess** was that the proof made this a limit. It holds only while a blank node may start with nothing that names its job. The guides' full command lines all gave `--job` already.

**The rule.** A master or worker with no `--job`, and no job's record in its folder, exits with 2. The error says to give the name and run `init`. Senders and relays keep no state and hand out no slices, so they need none.

A stored job with no name still starts from its folders. To replace one of its nodes, the operator names it first, which keeps its record and disks. `test_an_unnamed_job_takes_a_blank_node_once_it_is_named` does that for a lost master and a lost worker, with and without etcd.

## Who is exempt

`run` and `up` choose their nodes' folders and addresses themselves, and have their own checks of earlier jobs. A node's `argv` from `cluster.json` must also work after its folder is wiped. So the exemption has to be in that `argv`.

| option | why not, or why |
|---|---|
| let `up` and `run` make up a name | a stored unnamed job would have to be named at its next start, and a launch on new machines would draw another name. It is the way to delete unnamed jobs altogether, in a later release |
| go by `--flags-only`, which `up` already gives | the first trial. It is a documented flag with another meaning, so a user who gave it would lose the protection unawares |
| `--launch` for `run`, and a hidden `--allow-unnamed` for `up` | chosen |

The roofline's programs give that flag too, since they start each job in new folders, with stand-ins for most workers. The other benchmarks name their jobs and run `init`.

## What remains

- A name that is used again is the same job. That is what a name is for.
- A named master that is blank, and is given `init`, adopts an unnamed job with its corpus and settings if it finds that job's workers. That is how such a job gets its name after its master's disk is lost. It now takes a folder from `up`, `run` or an earlier release.

**Cost.** A job that is started by hand needs `--job` and one `init`. Little code goes, since `run` and `up` still begin unnamed jobs.
