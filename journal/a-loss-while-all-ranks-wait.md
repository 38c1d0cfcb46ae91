# A machine is lost while all ranks wait for an epoch

## The problem

[The trainers' word](the-trainers-word.md) evicts a lost machine once the other ranks have a process group without it. But ranks in `set_epoch` make no collective call, and torchrun restarts nothing for a machine that merely disappears.
So a loss in the first fill, or in any epoch that the link bounds, still cost all of `--evict-after`.

## The options

| option | verdict |
|---|---|
| The master evicts a machine whose `run` has ended | Not built. It is a new rule of eviction on the head's word, machines that are preempted together would race, and it does nothing for a silent cut. |
| Waiting ranks make a collective call now and then | Not built. Ranks that are not waiting would match it with a different call. |
| They probe in a second group, or with a receive | Not built. NCCL reports no closed connection that way, and a Gloo group beside it needs an interface that users may not have set up. |
| They read torchrun's heartbeats | Not built. Those call a machine dead after 15 s, so a pause of half a minute would fail the ranks. |
| `run` tells the waiting ranks, which fail as a collective call would have | Chosen. |

The head lists two kinds of loss, and each `run` puts the list in a file beside its socket. A waiting rank reads that once a second, and raises `MachineLost` for a machine of its own process group.

- **The command has ended,** as its `run` has said or its closed link shows. A collective call would fail at once.
- **Neither the head nor a master hears the machine.** A collective call would fail at the group's timeout, so the wait does too. Silences under 45 s are not listed, so a pause of half a minute ends no wait.

Nothing here evicts. torchrun restarts the ranks, and the existing rule does the rest, with its quorum. A wrong word from the head costs one restart.

The first version raised under any launcher. A tester found that this ended a launch with torchrun's default of no restarts, which 0.4.0 had outlived if the machine came back: to admit a machine takes no restart. Ranks now wait on if torchrun has none left.
For the same reason a launch of a fixed size lists no silences: it could not go on without the machine, and a cut may heal.

A replacement has the lost machine's name. So each loss carries the number of its `run`, and ranks disregard the losses that were listed before their group's first collective call.
To exchange those numbers in that call would be more exact, but ranks of 0.4.0 could not read the longer message.

## What it gains

`python -m benchmarks.failures --in-the-fill`: four machines, real torchrun, a first fill of 90 s, a debug build on four busy cores. One run each. Without a new machine these cost `--evict-after` before; that was not run again.

| failure | until torch's new group | then until a batch, which is the rest of the fill |
|---|---|---|
| a machine dies | 51.6 s | 49.1 s |
| SIGTERM | 50.1 s | 49.7 s |
| a silent cut, with a group's timeout of 60 s | 96.6 s | 23.5 s |
| a machine dies, and a spare waits | 16.1 s | 70.7 s |
| a machine dies, and a replacement comes | 20.9 s | 67.5 s |
| a silent cut, and a spare waits | 47.9 s | 46.3 s |

The first column is what the same failures cost in mid-epoch.

## What it does not cover

- With PyTorch's default timeouts, a silent cut still cost `--evict-after`, until [the change below](#a-restart-that-torchrun-does-not-count).
- Nobody tells of a head that is killed or cut off, or of workers that were started without `run`.

## How it is checked

The simulation has no `run` and no ranks. The round `lost_in_a_wait` of the check of promises loses a machine under `--evict-after 1h` while all ranks wait, and its rule **known_errors** rejects a `MachineLost` after a pause or a node's death.

## A restart that torchrun does not count

Two cases still cost `--evict-after`: a loss when torchrun has no restart left, as by default, and a silent one under PyTorch's default timeouts.

| option | verdict |
|---|---|
| Raise anyway | It ends a launch that a new machine would have saved. That was the first version. |
| `run` starts every torchrun again | Not built. It overrules the user's `--max-restarts`, and the head's torchrun takes the store with it. |
| Start a second torchrun for a moment, so that the others restart for it | Not built. It could become a member of the new group before it is killed. |
| A waiting rank adds an entry to torchrun's wait list | Chosen. |

torchrun restarts all ranks for a machine on its wait list, and does not count that. The entry has the oldest heartbeat that is listed and sends none, so it is forgotten before the new group is made.
This relies on the layout of torchrun's state, which is not public. If anything in it fails, the ranks wait as before, and `tests/test_churn.py` fails with that version of PyTorch.

Only an elastic dataset asks, and only if `MIN` machines are left: any other would fail in the smaller group, where it could have waited for a replacement.
A silence counts from torchrun's `read_timeout`, 60 s. That is no guess, since a torchrun that is cut off for so long [gives up](a-torchrun-that-was-away.md). Only a machine that is frozen whole could have come back.

With `make churn ARGS='--in-the-fill --max-restarts 0 --pass-epochs 8 ...'`, four runs each, the new group came 47 to 50 s after a `kill`, and 97 to 100 s after a `power_loss` under a group's timeout of 30 minutes.
The rest of the fill took 10 to 11 s. The 600 s that each cost before were not measured again.

### What is PyTorch's own timeout

A rank that is in a collective call when a machine falls silent waits for the process group's `timeout`: 30 minutes under Gloo, and 10 under NCCL. No code of ours runs in that rank until the call returns. torchrun's agent restarts ranks in two cases only,
a failed rank and a machine on the wait list, and a missing heartbeat is neither. So no group is made before that timeout, whatever the job does, and once one is made the next batch follows within a second.
A spare or a replacement ends that wait, since it joins the wait list. A thread of ours in each rank could do so too. But it would overrule a timeout that is the user's to set, for a call that is not ours, and so it was not built.
