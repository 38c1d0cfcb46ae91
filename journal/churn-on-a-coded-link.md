# Churn on a coded link

**The aim** was at most 0.3 of the corpus on the link in each epoch, while 5% of the machines are replaced in each. With no churn it is 0.16.

**Measured** under relays, with 40 workers of 64 samples each, and two replaced at the end of each of four epochs. The share of the corpus that crossed the link:

| newcomers | epoch 1 | 2 | 3 | 4 | the three after |
|---|---|---|---|---|---|
| take the leavers' names | 0.22 | 0.26 | 0.28 | 0.30 | 0.24, 0.20, 0.17 |
| have new names | 0.42 | 0.53 | 0.56 | 0.55 | 0.30, 0.22, 0.18 |
| have new names, announced half an epoch ahead | 0.36 | 0.47 | 0.52 | 0.51 | 0.30, 0.21, 0.17 |

So the aim is met, with no margin, only where names are reused. The rest of this page is reasoning, and no code was changed.

**Nothing much is sent in vain.** A seat of `ring` holds 4, 3, 2 or 2 samples by its phase, or 2.75 on average. A worker that takes a seat over has none of them, and no other worker wants the same ones, so each comes plain when it
is due. For 5% of the seats that is 0.14 of the corpus, spread over four epochs. That is just what the first row shows.

**New names move more seats.** Slices may depend only on the set of names. The leavers' seats are then dealt among the others, and the newcomers take theirs from the others, so about 10% move at the very least. That comes to 0.16 + 0.27 = 0.43.
The [present map](seats-to-workers.md) moves more than the least, but a perfect one would still miss the aim, and any other map would change the slices of stored jobs.

**What could reach it.** The former holder of a moved seat still has its samples, so workers could pass those on, as under `peers`. Under relays and multicast they have no connections to each other.

**Under `run`** a replacement took the lost name every time. Twenty machines ran below `MAX` with no ranks, as under torchrun's c10d, and one was killed and replaced before each of ten epochs. In three runs the link carried
0.17 with no churn, and 0.30 to 0.32 from the fifth replacement on. That is the 0.17 + 0.14 reasoned above, so **the aim is missed by a hundredth or two, and only a scheme that holds less for each seat could meet it.**
A newcomer gets a new name in two cases, both below `MAX`: it comes before the loss, or it is given a `--machine-rank` that no lost machine had. Each says that it is another machine, and not a replacement.
