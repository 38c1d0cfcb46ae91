# The trainers' word shortens the wait for a lost machine

## The problem

In 0.4.0 an elastic launch that lost a machine stood for 600 s, though torchrun had a new process group after about 50. A tester measured the same after a SIGTERM.
The only automatic way to lose a member was `--evict-after` of silence. The survivors' trainers meanwhile asked for their epoch under the smaller membership, and their workers kept that to themselves.

## The options

| option | verdict |
|---|---|
| A shorter `--evict-after` | Not built. A machine that is paused for half a minute, with its ranks still in the group, would be evicted, and every rank would then fail. |
| A machine asks for its own removal on SIGTERM | Not built. It does nothing for a death or a cut, and when all are preempted together they would race to leave. A stopped worker is silent anyway. |
| Remove whoever the trainers leave out, heard or not | Not built. A launch adds a worker that is heard back at once, and a newcomer would be evicted before torchrun admits it. |
| Remove a member that is silent for 3 s, if the waiting trainers of all the others name exactly those others | Chosen. |

Each worker reports the digest of the members that its waiting requests name, unless those are the job's own. So a healthy job sends no more than before.
The master takes the members that are heard and report one digest, and checks that it is the digest of just those members. Requests for the validation split count too, and for 2 s after they are refused, since a restarted script may validate before it asks for an epoch.

`--evict-after never` turns off both kinds of eviction, for a run that must keep its members and so its slices. It gains no time: a lost machine then stops the job until it is replaced or removed. So it is not the default.

## What it gains

`python -m benchmarks.failures`: four machines in network namespaces, real torchrun, default settings, a debug build on four busy cores. One run each, with the early start on a resume, which [has its own page](an-early-start-on-a-resume.md).

| failure | until torch's group is up | then until a batch: peers, relay, multicast | later stalls |
|---|---|---|---|
| a machine dies | 48 s | 0.3, 0.1, 0.1 s | 0.2 s |
| the same, and it has the leading master and a sender | 44 to 49 s | 0.1, 0.1, 0.1 s | 0.1 to 0.2 s |
| SIGTERM | 47 to 49 s | 0.1, 0.2, 0.1 s | 0.2 s |
| a silent cut, with a process group's timeout of 60 s | 96 to 104 s | 0.1, 0.3, 0.1 s | 0.1 to 0.2 s |
| a machine dies, and a spare waits | 16 to 22 s | 0.1, 0.1, 0.2 s | 0.2 s |

Under 0.4.0 the first row had its group after 45.9 s, and its batch 554.5 s later. Survivors that [go on in the same processes](../docs/survivors.md) had their next step 2.9 s after a death. The 3 s of silence pass while torchrun waits, so what is left is two ballots.

## What went wrong on the way

- **The first plan would have loosened a quorum.** A late quorum, as after a power cut, passes once the absent are overdue *or are being removed*. An eviction on the trainers' word is a removal, so it would have passed as late after 3 s.
  An early eviction now waits for the absent as if they stayed. So after most workers have restarted, a lost one still costs `--evict-after`. The simulation's judge had to be made stricter twice to catch this as a planted bug: it took a member for heard until the master's next save.
- **A silent member's last report stood in the way.** If two machines are lost in a row, the second still names the first group. Only members that are heard count.
- **Reporting the word at once moved three seeds** of the simulation that are kept for rare situations. It now goes with the next heartbeat, which costs at most 0.2 s.
- **The new round of the check of promises found an older fault.** A master that was killed with a release in its ledger only, and restarted after another had released something else, listed its own among the epochs for good. It now holds those figures back until it sees the release committed.

## What it does not cover

Ranks that wait in `set_epoch` make no collective call, so they do not notice a loss, and go on naming the lost machine. `run` now [tells them](a-loss-while-all-ranks-wait.md).

A machine that comes back from a cut of about a minute is heard again, or is added back, while its torchrun is still stuck on the store. A tester saw the others stand 40 to 56 s for that. `run` now [starts that torchrun again](a-torchrun-that-was-away.md).

A tester also found that a master which took over before the first release evicted nobody early, since it knew of no member that had started. It now goes by the record's voters.

## How it is checked

Seeds from 15,000,000,000 have trainers regroup without machines that are dead, paused, cut off or well, with all of them or all but one, amid other faults. 1,000 seeds passed. Of 200 seeds, 106 catch the eviction of a member that is heard, 12 one on the word of only some, 1 one of a name that has yet to start, 3 a worker that ignores requests for validation, and 6 a late quorum. The check of promises catches the first too.
The round `left_out` of the check of promises does the same on real processes with `--evict-after 1h`. Its rule **fair_eviction** now also accepts 3 s of silence, but only where the record shows that word from every machine that stayed.
