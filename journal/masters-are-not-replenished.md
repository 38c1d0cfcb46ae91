# A replacement does not take over a master

**The problem.** A replacement takes a lost machine's name, sender and relay. It takes its master only at the same address, since every node has a fixed list of the masters' addresses. In a tester's long churn, the third loss of a master's machine ended a launch that had three.

**When that can happen.** Only the head admits replacements, and the head gets the first master if it has the credentials. `run` starts that master again whenever it dies. So with whole credentials on the head,
**a launch has a master for as long as it can take a replacement.** The head's loss ends torchrun's rendezvous anyway. What churn uses up is the standbys, which matter only if the head lacks a master's credentials, or the launcher outlives the head.

## The options

None was built. Each was followed on paper until it broke a rule.

| option | what breaks |
|---|---|
| The new master takes the old one's place in every list. | It is blank at first, but soon has a record. Then "every ledger has answered, and none is blank" holds again, and a late quorum passes, though the old master may only be cut off, and have gone further. Today that ledger counts as blank for the rest of the launch. So this loosens a quorum. |
| The new address is added, and the old one counts as blank for good. | Quorums stay as they are, but see the proof below. |
| The workers restart with a new list. | The same, and a job whose workers have all restarted has no warm quorum. |
| A new launch, made by `run` itself. | It is safe, but restarts every command, and without etcd needs `--replace` whenever the lost machine is silent. The user can do just that. |

## Why no list may grow

Without etcd, a new launch [starts once it knows that the last has stopped](bugs/launches/an-earlier-launch-went-on.md). One way to know is that all the masters in its folders' list refuse connections.

Take masters on A, B and C, and a worker on D. D is cut off. B and C are replaced by E and F, which get masters. `run` ends on A, and the launch goes on under E. The hosts A, B and C are up again, with nothing running.
Now the same line is typed on D and new machines. D sees three refusals. It sees exactly the same if the launch has ended and no master was ever added, and then it must start. So it starts in both cases, and two launches write one checkpoint.

To tell D of each new master first would make a replacement wait for every machine that was ever lost. To give up that way of knowing would make every relaunch on fewer than half of the machines ask for `--replace`, which is the commoner case.
Under etcd the fence closes this gap, so masters could be added there. That needs nodes whose lists change while they run, and is not built.
