# One claim in etcd

**The problem.** [The fence](bugs/launches/a-cut-off-launch-overwrote-checkpoints.md) of 0.5.0 rested on absent evidence. A machine renewed its permit if it saw *no later* launch, and a launch skipped its wait if *no name* was missing.
A tester showed five ways for an old command to overwrite a newer checkpoint, one of them with no fault at all: the job was submitted twice.

**The rule.** A command runs only within a term (12 s) of seeing that the job's one `launch` key names its `run`. The decisions are five functions in `launch/src/fence/rules.rs`.

- Masters' machines swap the key before they start a master, and only from the launch that they saw. A loser starts over, and then waits like any second launch. The id exceeds the key's.
- The key counts how often each name has changed hands. A `run` is named only by its own count, so a successor begins only once its predecessor can renew nothing.
- It lists the evicted workers. etcd alone renews none of them; a leader does, since it can take them back.
- A launch that succeeds while a machine is silent raises that name's count as it exits.
- A launch waits 16 s unless the key is marked *clean*, and no folder or record knows a later launch. Clean means that the head heard every command end, those of replaced machines too, and that the launch sat out its own wait.
- The leader reads the key with each renewal of its lease, and only passes it on. A launch that has a leader puts its key back into an empty etcd.

## Options

| option | verdict |
|---|---|
| always wait 16 s | Closes three of the five. A replaced machine still resumes after the end, and two launches still both begin. |
| a key and a lease for each machine | Proves no more, and costs a thousand leases. Machines with only a worker need not reach etcd. |
| list each replaced `run` in the key | The first draft. The list grows for as long as the launch lasts, and every machine reads it every 2 s. Counts are bounded by the names, and merge by their maximum. |
| mark the key as ended, and renew nobody | The first design; not built. When all machines are told to stop, the head may leave while others save for minutes, and the mark would kill those saves. A head that is cut off from a launch with standbys would also end the healthy side. |
| revoke evicted machines as a master's machine exits | Built first. It misses a launch that is killed, and hits a machine that a standby would have taken back. |
| resume a paused command only on a leader's word | Not built. It loses a last checkpoint to an outage of etcd once the head has left. |

Wrong guesses: a claim of *another* job under the same name made the next experiment wait with the wrong advice, until that was left to the check of the name.
And the claim's client started a thread that could take `run`'s signals. Existing tests caught both.

A tester of the claim found two more:

- The launch that gives a job its first `--job` swapped only the key under the new name, so a lost machine of the unnamed launch saved for ever, as in 0.5.0. It now voids the former key too.
- The swap came before the master had judged the line, so a `--replace` on new machines that was then refused ended both launches. `run` now makes the master's checks of the name and of `--manifest` first.
  It later got [the check of `--moved-from`](bugs/launches/replace-stopped-a-launch-for-a-refused-move.md) too. To swap only once the launch leads would let two launches fight over ballots.

## What it costs

Seconds from starting the line until an epoch is read. Three machines on loopback, three runs each, on five busy cores. 0.5.0 was a release build and this one a debug build, so only whole seconds count.

| | 0.5.0 | now |
|---|---|---|
| relaunch after a success | 0.7 to 0.9 | 0.8 to 2.1 |
| relaunch after SIGTERM to all | 0.6 to 0.8 | 0.8 to 1.5 |
| **relaunch after `kill -9` of all, on the same machines** | 0.6 to 1.4 | **16.7 to 17.3** |
| relaunch on fewer machines after a success | 16.5 to 16.7 | 2.4 to 2.7 |
| a replacement within a launch | 0.3 to 0.5 | 1.2 to 1.5 |

The first launch after an upgrade waits too, as does the one that gives a job its first name. The messages changed, and all machines of a launch must now agree on having `--etcd`. The `masters` key stays, so a launch of 0.5.0 still sees its successor.

## The model

`launch/src/fence/model.rs` drives those functions through every order of looks, swaps, replacements, evictions, crashes, ends and renewals, and one wipe, on three machines.

| machines in each launch | states | runs in |
|---|---|---|
| 2, 1 | 106,887 | `make test` |
| 1, 1, 1 | 10,085 | `make test` |
| 2, 2 | 1,602,985 | `make model` |
| 2, 1, 1 | 517,519 | `make model` |
| 1, 2, 1 | 908,718 | `make model` |

None has a harm. Three launches of two machines passed with 7.8 million states before evictions were modelled, and were not run since. It finds each of ten planted flaws, six of them those of 0.5.0.
The condition for clean is the head's, so the model has a copy of it, and [the head's simulation](folders-choose-places.md#the-simulation) checks the real one.

## Limits

The model leaves these out.

- **etcd and every folder are lost within one term.** The new launch sees what a job's first launch sees. To close it, every first launch would wait 16 s.
- **An earlier launch reaches a wiped etcd first,** or a snapshot brings its claim back. It sees what the only launch sees after the same outage. It is revoked again as soon as the later launch has a leader.
- **A hypervisor that stops the clock which counts sleep** stops the permit's clock too.
- A replaced machine that can reach neither the head, the leader nor etcd runs beside its successor until its permit is over. Replacements do not wait for that, since it would add 16 s to each.
