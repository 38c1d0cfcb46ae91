# A launch has a name, and one rule for the launch before it

**The problem.** `run` guessed three things: which folder was the job's, whether a line was a trial or the job itself, and whether the last launch could still go on.
A trial shares its job's id, so each guess had a counterexample, and each patch bred the next ([one](bugs/launches/an-earlier-launch-went-on.md), [two](bugs/launches/a-leftover-held-a-launch-up.md),
[three](bugs/launches/a-successor-revived-an-earlier-launch.md), [four](bugs/launches/machines-without-a-vote-ruled-a-launch-out.md)). Votes went by name, so the launcher kept its own history of who had taken whose place.

## The folder

| option | |
|---|---|
| `DIR/NAME/run-N`, chosen as before | It keeps the guess. A launch that is typed while the last one stops would take `run-1`, and begin the job again under other names. |
| The same, but wait if the holder is of another launch | Tell a sibling from a leftover by its rank, and a requeue that changes the ranks defeats it. Under c10d there are no ranks. |
| **`DIR/NAME`, and wait for it** | Chosen. Slurm and MPI tell a task its number on the host, so those take `NAME+1` and so on. |

A line that contradicts a named job is refused. Without a name it is still the next experiment, as the guide has always said.

**Adoption.** The first named launch holds both folders, and renames the unnamed one over the empty named one only once the head has said that the launch follows it.
To rename at once would move a job that turns out to have another corpus, and a launch that was refused would have changed something.
An unnamed folder counts only while no machine has the named job, so a replacement on which the line was once tried changes nothing.
A first named launch cannot be told from a trial beside the unnamed job, so it waits for that one, and the message asks for another `--dir`.

**The manifest.** Only machines with a master or a sender keep it, and a requeue may put another machine first. To send it to all would cost its size times the machines.
So each machine keeps the job's flags and its number of samples. A new head indexes the oldest files up to that number, and the job's id proves the result.
The manifest is also linked into the cache under the job's name, for machines that are all new and share a home folder. Without that link, a requeue and a new name
look the same there, and one of them would have to be refused.

## The earlier launch

It is waited for while a master answers. If all are silent, the record decides: its voters are folders, so half of them in the new launch rule it out.
That replaced four outlooks, the list of handovers, `voted_after`, and the memory of masters that had once answered. The record also keeps each joining, which replaced three sets in the launcher's memory.

The cost: a leftover that could never go on is now waited for too, if its master answers. `--replace` ends it.

## The known issues

| it was | now |
|---|---|
| a successor revived an earlier launch | the later one waits |
| a launch gave up if the earlier one was switched off | it goes on |
| a standby replaced at another address; a master's record that cannot be read | the launch goes on, and `run` tells the masters that this ledger is gone |
| a removed newcomer came back | the record has its joining |
| other slices on machines that are all new | `--members`, which `StateMismatch` prints |
| a job on one machine was taken for a trial | refused; the guess by epochs is deleted |
| a leftover with other credentials leads in etcd | a master with no quorum gives its lease up |
| an earlier launch that the new one cannot know of or reach | a [stated limit](../docs/promises.md#the-fault-model) |

## Tests that changed

- Trials on a pulled machine now have a `--job`. The unnamed one runs while the job's master is paused, so that it still leaves a later launch in its folder.
- Four tests said when a minority of the last launch is waited for, by where its head was. Two replace them: it is waited for exactly while its master answers, and paused masters are waited for if most machines are still theirs.
  With half of the folders here, a paused master no longer holds a launch up.
- The test of a restarting master now has one machine of three, since two would rule the launch out.
- The six expected failures of a launch that cannot know of the last one became a test of the limit, in two forms: both launches get whole epochs.
- Two folders of one unnamed job on one machine are refused at either epoch. One of the two used to resume by the guess.
- Machines of two runs no longer show a figure for the first release, which was another master's.
- `status` lists only committed members, so the test of a removal during a joining waits for the newcomer's worker instead.
