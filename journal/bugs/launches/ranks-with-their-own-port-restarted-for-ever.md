# Ranks with their own `MASTER_PORT` were restarted for ever

**Found by** a tester, in [the fix for forgotten agents](torchrun-forgets-its-agents.md). No release had it.

**How it showed.** After a loss, ranks that set `MASTER_PORT` and took 12 s to load a model were restarted over and over. And after a suspension, a replacement was still never taken in.

**Cause.** The thread told its own round by that variable, which a program may change. It looked only if the job had a member too many, and a replacement takes over a name.

**Fix.** The thread goes only by torchrun's stored state. A round is not the rank's if it is still open, or if its number is above the one that the rank read as it made its first dataset. Rounds only count up, so neither holds for a rank's own round.
It also looks once a machine has ended. A process that has lost its parent stops looking, since it may outlive its round.

| other option | why not |
|---|---|
| Look for this machine's agent among the participants | Process ids repeat among containers, and an agent may be forgotten while nobody waits |
| Read the port from `/proc/self/environ` | A wrapper may set it, and `setproctitle` wipes it |
| Look every 5 s in any case | Each machine would connect to the store that often, for the whole job |

**Cost.** One call to the rendezvous's store for each machine, as its first rank makes a dataset.

**Not covered.** A newcomer that has completed a round alone before the ranks make their first dataset is missed, as it was before.

**Tests.** `test_ranks_that_set_their_own_master_port_are_not_restarted` and `test_a_replacement_is_taken_in_though_all_heartbeats_had_expired`.
