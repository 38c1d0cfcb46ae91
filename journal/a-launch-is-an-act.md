# A launch is an operator's act

**The problem.** A job of five loses three machines, the master's among them. The user launches on the other two. By [the quorum rule](two-masters.md) two of five
are nobody: they wait for ever, for a `members remove` that the user has in effect already typed. But whatever lets a minority go on is also what two masters would need to split a job.

## What had to hold

- The machines that the launcher names become the membership once all have come, and no silence ever does the same.
- The machines left out may not be dead. They may run on, with a majority, and release more epochs than the new launch has. They may wake at the same addresses, with a worker's name that a new machine now has.
- A launch acts once. Its master restarts for a month, and must not undo an eviction or an operator's change.
- Any machine may be new, or all.

## Options

| | why not |
|---|---|
| `run` sends `members add` and `remove`, as `up` does | The old side's next release has the higher serial. One of its workers that dials in, or joins the next launch, restores the old membership. A woken worker can also take its name first, and the real one is refused. |
| A launch starts a new run on the old disks, with no release | Simple and safe, but the first goal is then a jump. What was fetched for the next epoch is dropped, and so are the figures. |
| Fresh ports for each launch | It keeps old nodes out by luck, and not old disks. Firewalls and `status` want one port. |
| A launch message from the operator to the master | It must be sent again to each standby and after each lost record, and with etcd it cannot reach the leader of the old launch. |
| **The master and the workers are started with the launch's id, and the roster records it** | Chosen. |

## The design

`node/src/master/launch.rs` is all of it, besides these:

1. Records are ordered by launch first, and by serial only within one. So what the old side did later is no news.
2. The master does nothing until every worker of the launch is connected. By then it has the latest record that any of them holds. Acting sooner would put an old record under a new launch, where nothing could correct it.
3. The launch's members are the voters until the next release. With the old release's voters, two standbys that start from different records could have quorums that do not meet.
4. A worker of an earlier launch is refused and exits. A master of an earlier launch does not exit on a worker's word, which may be a lie, but does on its ledger's.
5. With etcd, a master takes the leader's key from one of an earlier launch. Otherwise it would stand by for ever.
6. A plain request for the released epoch gets it anew, if that was released for other members. The launch's trainers never began it. The old slices stay pinned until they ask, for an elastic resume to keep.

The id is the head's clock in milliseconds, or one more than any machine remembers if that is higher. A counter alone cannot order a launch in which every machine is new. If the clock is behind as well,
etcd's record refuses the launch, and says to set the clock.

The operator's credentials are checked by `run`, and used for machines that join later. The master's alone would be enough for a forger, since whoever has those decides the membership anyway.

With `--nnodes 2:4` the launcher names no machines, only a number. The launch goes ahead when torchrun itself would. That is a wait, but not a judgement on the silent: the operator has said that two will do,
and as all meet at one head, no second group can form.

## Wrong guesses, found on paper

- *Machines of another run are left over, and should be refused.* A launch on all-new machines begins a new run. Launch the old and the new together, and half would wait for ever. Under a launch the later
  launch's record wins, and the others' samples are simply used.
- *A worker can keep the release that it remembers.* If the record that wins has none, no directive ever replaces it. A worker now forgets its release when the launch changes.
- *A machine's name is its own.* A new machine takes a lost one's name, to keep the slices. When the lost one returns there are two, and the one from the later launch keeps it.
- *An old `run` can do no more harm than its nodes.* It also holds the operator's credentials, and a new master may have one of its masters' addresses. It now checks the launch in the status before it adds a machine.

## In the simulation

Seeds from 500,000,000 on, in each transport's range, launch again and again on any of the machines, some or all of them new. The rest run on for up to 20 s, evict and release, and then come back with their disks.
Every node dials every master, which no real launch does, so only the ids keep them apart. A judge checks each master's launch, and each launch's releases are held to one history.

    make sweep ARGS='--from 500000000 --seeds 4000'      # and from 1500000000 and 2500000000

All 12,000 seeds passed. The first 4,200 had 10 failures. The one that I replayed was the simulated launcher's own, which asked for the released epoch for ever, and mending that ended them all.

Four bugs were planted (`make planted-bugs ARGS='--only launch --seeds 300'`). Of 300 seeds with launches, these fail:

| bug | seeds |
|---|---|
| launch before all have come | 300 |
| admit a worker of an earlier launch | 73 |
| take an earlier launch's later release | 11 |
| keep a release from before a launch | 2 |

The simulation has the masters and the workers, and not `run` itself. `tests/test_launch.py` has that, on real processes, with etcd and with torchrun.

## What it costs

Without etcd, the masters do not stop an old launch that has a majority; [`run` does where it can](bugs/launches/an-earlier-launch-went-on.md). With etcd it ends as soon as the new one has taken effect, which [may need `--replace`](bugs/launches/a-trial-stopped-a-job-through-etcd.md).
