# A torchrun that was away

## The problem

Long churn left two faults whose cause was another machine's torchrun, and not the job. A displaced machine that woke joined the next process group before it was killed. And after a cut of about a minute, the others stood for 40 to 56 s.
[The rig](../tests/churn/__main__.py) that was then added to the project showed worse at its first try: **a cut of 75 s ended the launch on all machines.**

torchrun's *agent*, the process that starts the ranks, asks the store on the head every second. In a cut, TCP tries again after 0.2 s, and doubles that: at about 26, 52 and 104 s. The agent gives up after `read_timeout`, which is 60 s.
It then **closes the rendezvous for everybody**, and waits another 60 s for that request. If the cut heals meanwhile, the request arrives, and each other agent ends at its next restart. Until then the machine's worker is heard, so the others' trainers wait for it.

## The options

| option | verdict |
|---|---|
| Evict a member that is heard, if trainers leave it out | Not built. [A launch adds it back](the-trainers-word.md), and the rendezvous would still be closed. |
| Stop the worker until its torchrun has new ranks | Not built. It ends the stall, but loses the machine, and the rendezvous too. |
| Kill a displaced machine's command when the head says so | That was the state before. The word can come seconds after the agent has found its store. |
| Pause all of the command, as the fence does | Not built. Ranks would stand still in an outage of the master that they outlast today. |
| Hold only the agent while the machine may have lost its place, and start it again after a long cut | Chosen. |

A machine that has heard neither the head nor a master for 10 s, by a clock that runs during a pause, stops its agent. The head gives no place away before 12 s. The agent goes on once the head has been heard for a whole second:
one word is not enough, since words from before a pause are read just after it. A held agent can neither join nor close anything.

While it is held, `run` dials the store. If that was out of reach for 50 s, the agent's own connection would not recover in time, so the command is killed and started again once the head answers. The new agent joins like any newcomer, which uses up nobody's restarts.
After 120 s the command is killed for good, which is when torchrun would have ended. Otherwise the loss of the head would have kept every machine for `--launch-timeout`.

To restart only once the masters say that the others have gone on was the first idea. But that word can come after a freed agent has joined, and to kill it then leaves a dead member in the next group.

## What it gains

`make churn` with four machines and a group's timeout of 60 s, on four busy cores. One run each; "before" is an optimised build and "after" a debug build.

| faults | before | after |
|---|---|---|
| `cut:75` | The rendezvous was closed, and the launch ended. | A group of all four 9.6 s after the cut had healed, and a batch 0.1 s later. Three more runs, on cores that were far busier, took 15 to 20 s. |
| `cut:56` | Not run. | The same, after 12.6 s and 0.1 s. |
| `cut:40` | Not run. | No restart. |
| `displace:8`, twice, with `--max-restarts 0` | The first machine woke, its ranks failed, and its agent closed the rendezvous. The next replacement could not join, and the job stood for `--evict-after`. | Groups after 23 and 19 s, and a batch 0.1 s later. |

With restarts left, three displaced machines did no lasting harm before either, though one group took 41 s and not 21. So it was the agent's *end*, and not its joining, that ended launches.

Twenty minutes of random churn followed, with five machines and three masters (`--seed 3`): 29 faults, joinings and relaunches in 34 epochs. Each sample was committed once an epoch, and no launch ended but with its head.
Over 22 resumes the stall, from the new group until the next epoch, had a median of 0.9 s and was at most 2.0 s. Four of them were replacements under the lost name, and stalled for 1.1 s at most: [the master's waits for a name](refill-from-peers.md) pass while torchrun waits.

Two cases had never been tried under real torchrun:

- **A spare that had waited for an hour** brought a new group 20.7 s after a death, and a batch 0.14 s later, with 0.2 s of later stalls. That is one run, of an optimised build from before these changes.
- **Two of eight machines were replaced** at 70%, 10% and 37% of an epoch of 20 s, on a link whose pass took three epochs. After torch's restart, trainers lost 2.7, 3.8 and 3.8 s, or 0.14 to 0.19 of an epoch. That includes all that busy cores added to each step.

Two of six runs with a new spare had their group after 44 s, and the others after 21 to 25. Those two ran while the cores were busiest, and were not traced.

## A master on the wrong side of the cut

With `--masters 3`, a tester's cut of 75 s still ended the launch, three times of three: the machine heard its own standby, so its agent was never held. A cut-off leader, or a master on the same side of a partition, did the same.
To trust only a leader would have mended the first case alone. Instead a master's word now counts only once `run` has reached the store, which is what the agent needs. So `run` dials it whenever the head is silent, and not only during a hold.
Two assertions of the unit test changed with the rule: an agent that cannot reach the store is held though a master is heard, and one whose store is gone is never held.
A reviewer found that the first version freed the agent as soon as the cut healed, before the head could say that its place was taken. A master's 12 s now begin then.
With the first version, the tester's script gave a group of all four 8.7 s after the cut had healed (one run).

## What is left

- A second machine that freezes late in a rendezvous ends the launch. [Bare torchrun does the same](hours-of-churn.md).
- A machine that was frozen whole wakes its agent some tens of milliseconds before `run` can stop it. If it was frozen inside a rendezvous, that is enough to join. No process can prevent this on its own machine.
- The hold needs `--rdzv-backend c10d` on torchrun's own line, with the store on the head. With another rendezvous, `run` cannot tell the head's loss from a cut.
- A cut of 26 to 50 s delays that agent until 52 s. That holds the others up only if they restart meanwhile.

The simulation has no `run` and no torchrun. The rule is tested apart from any clock in `agent_guard.rs`, and on real processes in `tests/test_churn.py`.
