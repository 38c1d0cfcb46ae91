# Black holes between senders

**The problem.** [A port that drops large packets stalled automatic senders.](bugs/transports/a-black-hole-stalled-automatic-senders.md) Their links carry samples, indexing, stripes and manifests. They are blocking sockets outside the shell,
and some are opened before any shell runs, so they cannot use [its probes](verdicts-on-peers.md#small-packets).

**The rule.** A greeting fills a jumbo frame each way, so a link opens only if its packets pass. If one has no answer for 1 s, the caller greets in small packets. If that is answered, it greets in large ones once more, since the sender may just
have woken. Only if that fails again do all of the process's links to that address use small packets. The same three greetings are the probe, every 20 s, and any other outcome ends the verdict. Links of the wrong size are dropped, and a read that waits on a large one is repeated.
A new hole also has the roll called, since it may be at the caller's own port.

A silent sender gets 1 s in large packets and the rest of its patience in small ones, so a lost rack costs what it did.

| option | why not |
|---|---|
| Always small packets | It needs no verdict, but every job on jumbo frames would pay for it. Not built |
| Small packets after a holder was lost | Each hole costs 10 s and a second copy of a share, and a pause looks the same. Not built |
| No verdict, and both sizes at each dial | A sender behind a hole dials its holders one after the other, so it would wait 2 s for each, again and again. Not built |

## What each step gained

The longest wait for an epoch, with a quarter of the ports dropping large packets. These are single runs of a debug build on four cores of a busy machine.

| | 8 machines, from the launch | 8, from epoch 2 | 32, from epoch 2 |
|---|---|---|---|
| before | over 130 s | over 130 s | |
| long greetings between senders | 15 s | 44 and 45 s | |
| a node that suspects its port closes its large links | | 21 s | over 130 s |
| three stalls in a row with any senders count | 15 s | 21 and 26 s | 25 s |
| for comparison, `--senders 1` | | 17 s | |

Two frozen senders of 8 and a replaced worker cost 14.5 s, and 14.2 s before.

We guessed that the links between senders were all of it. With long greetings they had recovered within 5 s, and the rest was the workers' links to the senders.

A stall counts towards the three only if its link still answered after the one before. So a lost rack makes one. Two would be quicker by 3 s, but among hundreds of busy senders two may stall by chance.

## What is left

- A hole that opens during a manifest's download costs 10 s, and another sender then supplies it. During a stripe, it costs that stripe's mirror.
- A sender that is frozen for good, and makes the third stall, keeps that node's links small until it wakes or ends.
