# When a newcomer takes a silent machine's place

## The problem

A tester who measured what failures cost found three faults in how a running launch treated a machine that came late.

| case | 0.4.0 |
|---|---|
| A machine dies silently in a launch below `MAX`, and a replacement comes | The replacement got a new name. The dead name stayed a member, so all waited 601 s for its eviction. |
| A healthy machine is cut off for 7 s, beside a spare | The spare displaced it, since the head called a machine absent after 5 s. |
| The lost machine had a standby master | The replacement's command started 15 to 20 s late. |

The head gave a place away if the launch was full or the machine's link had closed. Neither condition says whether the machine is lost.

## The rule

A newcomer takes the place of a machine whose `run` has ended, or that both the head and the masters have missed for 10 s. Until then it waits. If a master still hears the machine, the newcomer gets a new place or is a spare.
No quorum rule is involved: the newcomer's worker joins as any worker with a new disk does.

- **The head waits 12 s, not 10.** Its silence begins with the last heartbeat, up to 0.5 s before the cut, and ends with the next dial that gets through, up to a second after it. With 10 s, a cut of 9.5 s would be a race. This was reasoned; the test uses a cut of 9.5 s.
- **The masters' view is of the worker, not of `run`.** The first idea was to use the masters' list of silent `run`s, which existed. But `run` asks only every 5 s, and that list waits 50 ms longer for each machine: 22 s with 240. It also cannot tell "heard" from "not yet missed for long", so a newcomer would not know whether to wait. Each master now lists the members that it does not hear, with the time.
- **A master that has no workers abstains,** as does one that does not answer. Otherwise a dead standby would block every replacement. Requiring the leader's word was rejected, since a launch of two has no quorum while one is lost, and is the launch that most needs a replacement.
- **In a launch of a fixed size, a silent `run` is enough.** Such a launch has no spares, so a second machine with a rank is the user's word. It still waits for the old worker to stop.

## A closed link was a guess too

The head takes a link that stays closed for 3 s as the end of that `run`. But a machine that heard nothing for 5 s closed its link itself, to dial again. If only the head's packets were lost, that close arrived, and the machine counted as gone after 8 s.
The machine now keeps the old link open until a new one is answered. The other option was to make spares wait 12 s for closed links too, which would cost 9 s at every `kill -9`. A firewall that resets the link and then blocks it still looks like an ended `run`.

## A silent standby

Every question to the masters waited 5 s for the one that was lost, and a replacement asks several times in a row. Once the leader has answered, the others now get 0.3 s.
Questions about an *earlier* launch still wait for all, since there a missing answer matters.

## Figures

The machine was shared, and these are single runs.

| | before | after |
|---|---|---|
| Below `MAX`, a replacement comes 15 s after a silent death | 601 s (the tester's run) | 0.7 s |
| Three masters, and a replacement comes 7 s after a standby's machine died | 15 to 20 s (the tester's runs) | 6.3 s, of which 5 are the rest of the 12 |
| A cut of 9.5 s, both ways or one way, or `run` alone paused for 14 s, beside a spare | displaced in all three | kept |

Under real torchrun, after a silent death, a spare brought the next batch after 20.1 s, and a replacement that came 15 s late below `MAX` after 53.9 s. In both, that was 0.1 s after torch's process group was up.

## Spares

A machine beyond `MAX` waited "for the next launch", and gave up at `--launch-timeout`. The head now tells it that it is a spare, and its timeout does not run while the head says so.

- A spare stays one while the launch ends, however long the last command takes, and is then dismissed with 0 if no member has failed. A machine that first comes after a command has ended is meant for the next launch, and is not dismissed.
- The cost: the same line, typed again while a full elastic launch runs, now ends with that launch's success instead of running after it. Nothing tells the two apart.
- A spare at first displaced a machine that was paused for 30 s, after 12. A machine that is started during a silence is somebody's word that the silent one is lost, but a spare that was there before is not. Such a spare now waits 35 s, or until the trainers' word has evicted the machine. That adds 23 s to a silent loss beside a spare, and nothing to a death that closes its connections.
- A test of automatic senders found that the head gave places to callers that had themselves fallen silent. A dead spare would have taken the place before a live one. Callers must now have been heard within 5 s.

## A worker's name

Started by hand on the same disks in another order, a job lost 5.2 epochs, and under new host names it could not go on, because `--name` decided the slice. The flag is now optional, and the folder's name comes first. A given name wins, as cloned disks need.
A command to rename members was the alternative. It needs a ballot in which no old member can vote, so it was not built.
