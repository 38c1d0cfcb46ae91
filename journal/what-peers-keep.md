# What peers keep

Between peers a sample should cross the link once, for as long as some disk has it. Three kinds of job sent more.

Figures are link bytes in passes over the corpus, from single runs of a debug build with four workers on a busy machine. *The mixture* has 4,800, 2,400 and 800 samples of 4 kB at weights 0.3, 1 and 2.5, and 16 readers.

## A new seed

A job always ends part of the way into its next exchange. With a spare under 1 the last owners have given up what they had handed on, and the new job asked only them.
Asking both had been worked out and left, since nobody knew which copies were doubles, and full disks that owe both have no room to begin.

Receipts settle that. Each worker tells the earlier holder which of its samples it has, as it would after a restart, and serves those itself. A caller asks the later holder first, and the earlier one for what that lacks.
In the other order the later holder would never get its receipt.

| under `run`, first four epochs together | before | two holders, for a whole pass | and the old file's room |
|---|---|---|---|
| 3,000 samples at sigma 1, spare 0.3 | 0.315 | 0.046 | 0.001 |
| spare 0.1 | 0.474 | 0.058 | 0.001 |
| spare 0 | 0.552 | 0.061 | 0.001 |
| 8 rounds on disks of 1.1 corpora | 0.860 | 0.003 | 0.003 |
| the mixture, spare 2 | 0.393 | 0.003 | 0.002 |

- The last two rows were another fault. The earlier job was forgotten after the first round, so all that a later one read came from the senders. It now counts until each sample has been delivered once.
- What was left with uneven sizes was the budget. A new job had no outgoing slice, so a worker whose new slice was lighter cut what it owed.
- Machines that came in another order got other names. A new job now leaves them their names, if those are the ones that it would hand out.
- A job with added or dropped samples used to hand nothing on. Under `run` it now hands on its first samples.

## A repeated source

A round was one exchange, so in a source's first epoch each of a sample's readers got it from a sender. That round now comes in two legs: the first pass, and then an exchange for the repeats.
Weight 2.5 went from 2.06 to 1.02, and the mixture from 0.70 to 0.59.

The second leg has a number of its own, since a worker could not tell it from a whole round. An early start is not split: its stream is in reading order.
Having later readers wait for the first was considered. It needs a rule for how long, which legs do not.

## A thinned source, and its forecast

`plan` was 19% high for one mixture, and proved 36% low for another. Its formula and the workers were both at fault, in opposite directions. Means of epochs 4 to 13:

| real job | the mixture, spare 0.1 | 0.3 | 0.5 | weight 0.3, spare 2 |
|---|---|---|---|---|
| before | 0.160 | 0.126 | 0.099 | 0.070 |
| a tenth of a slice is left free for moving, not a quarter | 0.147 | 0.113 | 0.067 | 0.059 |
| and prefetch counts what is handed over but still read | 0.146 | 0.112 | 0.060 | 0.061 |
| and what will not be kept but is still read | 0.146 | 0.095 | 0.047 | 0.053 |
| and second copies that are still read | 0.143 | 0.087 | 0.032 | not run |

The last three are one fault. Prefetch took the room of samples that trainers still pinned, so kept ones went in their place. It now waits for their discards.
Trainers that never discard therefore get less of the next epoch ahead of time; that wait was not timed. Jobs with rounds do not wait, since drifting ranks need the next round early.

| forecast | | | | |
|---|---|---|---|---|
| room over resting bytes | 0.183 | 0.127 | 0.064 | 0.060 |
| with that tenth, and a closed form for uses in consecutive rounds (30f93f77) | 0.167 | 0.109 | 0.052 | 0.053 |
| following each row from round to round (efa09e05) | 0.161 | 0.097 | 0.033 | 0.057 |
| **following shares of each source** | 0.146 | 0.089 | 0.032 | 0.054 |

The closed form misses that a worker holds a repeated sample once. Following rows was a wrong guess: each pass scatters its samples afresh, so a row is not the same samples twice.
Shares have no fitted constant. With 2, 4 and 8 rounds they are within 2% of the real job.
