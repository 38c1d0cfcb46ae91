# One line on every machine

**The problem.** [The recipe](one-recipe-under-every-scheduler.md) was a shell script around torchrun. A reviewer who tried it as a new user found that it
failed on the second experiment, since the folders held the first one's samples. It knew only the static rendezvous, named workers by rank, and needed the master's credentials on machine 0.
It also stopped the master as soon as machine 0's training ended, and left everything running after `kill -9`.

## Who tells a machine its part

The line is the same everywhere, so something must decide who runs the master and what each worker is called.

| option | why not |
|---|---|
| Rank 0 runs the master, and ranks give names | c10d hands out ranks only after it starts. Ranks shift when a machine is lost. Rank 0 may have only a worker's credentials. |
| Host names as names | A requeued job gets other hosts, and so other slices; its checkpoint would not resume. Containers get a new name at each start. |
| The master gathers the machines | Nobody can dial it before it is known where it runs. |
| torchrun's own store | It starts after us, has no TLS, and there is none under other commands. |
| A file on a shared file system | Clouds often have none. |
| **The machines meet at the head, under the worker's credentials** | Chosen. Every launcher names one address, and every machine has that part. |

The head is therefore less trusted than the master. A machine checks the number of members against its own launcher's, and starts no node without having its credentials.
A head that lies can misname workers, which any worker [already can](../docs/security.md#what-is-not-covered).

The rendezvous is two state machines on the nodes' own event loop, so it has their TLS and their bounds on strangers for nothing.

## Which data is an earlier job's

My first plan compared command lines. That is wrong both ways: a corpus that has moved is the same job, and one rewritten in place is another. So the machines that read the corpus
index it first, and the job's id goes round before any node starts. Then `run` deletes its own folder if that holds another id, under the nodes' own locks. Workers have
no code that deletes another job's samples, as before.

Indexing before the command starts also means that a typo in the corpus's path is reported before anything has touched a GPU.

## Leaving nothing behind

| option | why not |
|---|---|
| `PR_SET_PDEATHSIG` on the command | It kills torchrun, and torchrun's ranks live on. It is enough for nodes, which start nothing. |
| Kill the process group | Each rank has a session of its own, and somebody must be alive to do it. |
| A PID namespace or a control group | Both need rights that a batch job lacks, and the first changes what the command sees. |
| **A second process that adopts the orphans** | Chosen. Each of the two ends what is left if the other is killed. |

## Each signal once

Slurm signals every process of a step, and a terminal every process of its group. A handler that saves a checkpoint should not run three times. At first the keeper passed on only
what `run` sent, and `run` not what came from the terminal. The command still got two of whatever a process sent to all: `scancel`, or `kill` to a terminal's group.

| option | why not |
|---|---|
| Pass nothing on under Slurm | `scancel --batch` and a plain `kill` reach only `run`. |
| Give the command a process group of its own | Slurm goes by the control group, and on a terminal the command could not read. |
| Drop a signal that the keeper got too | `pkill reshuffle` reaches both and not the command, which would then never stop. |
| **Drop a signal that also ended an idle process beside the command** | Chosen. A signal for `run` alone is passed on half a second late. In doubt it is passed on. |

On a real Slurm, `scancel --signal=USR1` and a plain `scancel` each reached the command twice before, and now once.

SIGUSR1 and SIGUSR2 are warnings for the trainers. They ended a `run` that had no command yet, and, when sent to every process, each node. Both now outlive them.

## When to go

Staying until all commands have ended is right, and can last for ever: machine 0's command crashes, its `run` waits for the others, and their trainers wait for machine 0 at the barrier.

| option | why not |
|---|---|
| One failure stops every command at once | It overrides elastic torchrun, and replaces the others' exit codes. |
| The same after a minute | It cuts short a machine that is writing its results. |
| Remove the machine from the membership | A job of four would silently go on as a job of three. At every normal end it would also reshape the disks. |
| **Stop them once they wait for an epoch that an ended machine will never ask for** | Chosen. The master's status shows exactly that. |

A head whose `run` restarts does not take up the old launch. It cannot tell a machine that has waited for it from one that was replaced and has just woken.

## Tried

`tests/schedulers.sh` runs it on Slurm 22.05, with three machines in network namespaces, over mutual TLS and `peers`.

| job | outcome |
|---|---|
| 3 machines of 2 ranks, one worker killed | completed, accuracy 0.973, and the fault is in its report |
| cancelled in mid-epoch | no process, sample or credentials left |
| a corpus that does not exist | failed, with the line that says so |
| the bare line under `srun`, and then again without the master's machine | went on as `w1` and `w2` |

The head's first unit test found that of two machines that join at once, the second took the place of the first: it had no link yet, and so counted as absent.

By hand, with `tests/launches.py` on one busy 32-core machine, a debug build and 101 samples, so the times are rough:

| | |
|---|---|
| five machines lose power, and two are launched again, without the master's: until they have read their slices | 2.5 s, three times |
| 40 machines, from the start until all have read epoch 0 | 1.2 s |
| `--masters 3 --senders 3 --evict-after 2s`, and the head loses power: until the next epoch is read | 4.2 s |

A sender outside the launch, and typing and Ctrl-C on a terminal, worked too. No test holds these last three.

It has also run on [separate machines](on-real-machines.md#reshuffle-run). Not tried: GPUs, Slurm's cgroup plugins, and IPv6.

What a launch does to the job is in [the next entry](a-launch-is-an-act.md).
