# Hours of churn

A tester who wrote none of the product ran [the rig](../tests/churn/__main__.py) for 2.6 hours in sum: 14 jobs, five at a time, and none for over 33 minutes.
They had real torchrun and a debug build of `2fd9d18d`, on four cores of a machine whose load was 90 to 260. The corpora had 10 to 30 MB, so this says nothing of large slices.

## The judge

Real records were doctored. The judge caught a repeated, missing or wrong sample, a skipped step, and a stall up to the first step of the next epoch. It missed these, and now catches them:

- A whole batch that came twice, if the product called it padding. Padding must now be under one sample a rank. Under a mix it has no such bound, but the job with `batch_sampler` announced none.
- A repeat of what an interrupted group had announced as padding.
- A stall of 600 s one step later, or after a fault that brought no new group.

The rig also gained mixes, partitions with several machines on each side, cuts and pauses of the head, and faults inside a rendezvous. All records were judged again at the end.

## The figures

| jobs | minutes | faults | resumes | longest stall, s |
|---|---|---|---|---|
| defaults, and so `peers`: seed 101, and lists of faults under 104 and 110 | 47 | 48 | 41 | 5.5 |
| `--masters 3 --senders 3`: seed 102, and three lists | 27 | 25 | 18 | 2.2 |
| `relay`: seed 103, and ten spares in a row | 39 | 45 | 47 | 3.3 |
| `--mix`: two jobs, of which one drew as `--all-faults` does | 31 | 33 | 26 | 3.7 |
| a loss in the first fill, with no restart left | 14 | 5 | 5 | the rest of the fill |

**In 282 epochs and 195,088 samples, each sample was committed once an epoch,** or under a mix once a pass, apart from padding. Resumes include joinings and new launches.

The stall is the time from torch's group to the next batch, plus later stalls until the next epoch. Over the 126 resumes of the first four rows that trained, its median was 0.9 s, 90% were under 2.2 s, and the longest was 5.5 s. The first batch alone took at most 2.0 s.
The longest was one wait of 4.9 s for the next epoch, after a displaced machine had woken. The logs show a release about 1 s into it and no warning, so load is the likely cause. That is not proven.

- 19 spares brought a group after 16 to 22 s. The 44 s of earlier runs did not come back.
- Eight pauses of 30 s, two of them of the head, and four cuts of 9.5 s beside a spare cost no restart and no place.
- With one master, cuts of 49 to 125 s ended no launch, nor did partitions of two machines from three, or 70 s without the head.
- In the first fill, a group came 49, 56 and 100 s after a SIGTERM, a kill and a silent loss.

## Launches that ended, or stood

**A machine with a master does not hold its torchrun in a cut.** Under `--masters 3`, a cut of 75 or 125 s ended the launch in three of three tries. `run` takes any master's report as word from the launch, even that of its own standby.
So [the agent is not held](a-torchrun-that-was-away.md), gives up after 60 s, and closes the rendezvous once the cut heals. After the longer cut, training went on for two minutes, and no new machine could join.

**A second machine that is frozen late in a rendezvous ends the launch.** That happened in 5 of 12 tries, and 19 s are enough. The round completes with that machine in it, and the head's agent fails after waiting 60 s for it, whatever `--max-restarts` is.
Bare torchrun fails in the same way. The next launch resumed rightly each time.

**An elastic job under `--mix` with a `batch_size` could not go on after a loss.** Three machines' global batch did not divide the epoch, so six groups in a row raised `ValueError`. The loader has since been changed to allow a short last batch, which was not run here.

One more launch ended as torchrun's default demands: with `--max-restarts 0`, a SIGTERM came just before an epoch was released, so the ranks failed in a collective call.

## One unbroken hour

A release build of 96f47dbe ran for 63 minutes on two cores, with four machines, `--etcd --masters 2` and seed 7701. It drew every fault but the two inside a rendezvous, which end bare torchrun too.

| | |
|---|---|
| faults | 17 cuts, 8 pauses, 20 machines killed, stopped or without power, 11 replaced, 4 replaced by spares, 3 masters killed, 1 master's machine cut off |
| relaunches | 6 after the head was lost, and 5 behind a cut that left a machine running |
| committed | 101,824 samples in 3,516 steps and 159 epochs, each once an epoch apart from padding, with the right bytes |
| writers | In 14,748 heartbeats of ranks, no two of the 12 launches overlapped. The least gap was 19.8 s |
| stalls after 73 resumes | median 0.3 s, longest 5.5 s |

No launch ended by itself.
