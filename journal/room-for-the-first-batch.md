# Room for the first batch

## The problem

With a manifest and an early start, the first batch of a cold start came after 5.5 s, against 4.4 s in 0.4.0.

Since 0.5.0 senders [copy their shares while trainers start](the-store-in-a-whole-life.md#copying-while-trainers-start), so every port is full just when trainers need it. A full port queues for 20 ms in this set-up, and drops packets. A trace of the trainers' steps and of the store's log showed two costs:

- Making the dataset takes two collective calls. They took 0.3 to 0.5 s, against 0.03 s on idle ports.
- The first reads took either 0.4 s or about 2 s. In the slow runs the store saw single requests come 0.3 s and 1 s after the others, which are TCP's waits for a lost packet and a lost SYN. The first reads then run into the stream, which waits for them only half a second.

## What was tried

Four machines with ports of 500 Mbit/s, and 1 GB of samples of 110 KB. All ran on three cores of a busy computer, so PyTorch was imported beforehand, and trainers went on 2.2 s after their command had started. Cells are seconds from the epoch's release to the last machine's first batch, in each run.

| | 32 shards, and so 6 ranges in flight | 8 shards, and 24 ranges |
|---|---|---|
| before | 2.1, 0.4, 1.4, 1.7, 0.9, 0.4, 0.4, 0.6, 2.3 | 1.2, 0.7, 1.6, 0.7 |
| downloads pause for half a second at the early start (`a98ebaa9`) | 1.3, 2.1, 0.7 | |
| they are paced at 85% of the port until then | 0.5, 0.5, 0.5 | 0.6, 1.2 |
| both | 0.4, 0.6, 0.5 | 1.0, 1.0 |
| paced, four ranges at a time, and so for half a second more | 0.8, 1.3, 0.6 | 1.8, 2.1, 1.7, 2.3, 2.3 |
| **paced, four ranges at a time, and the pause** | **0.4, 0.4, 0.3, 0.4** | **0.3, 0.4** |
| that, with a pause of a second for downloads and the stream | | 0.4, 0.4 |

The first guess was that a pause would do. But a socket goes on filling its buffer at the port's rate after its reader has stopped, and each new range begins with an empty one. So neither pausing nor pacing works with many connections.
The second was that pacing made the pause needless. But the first reads need far more than the 15% that it leaves.

## The design

`corpus/src/source/objects/download_pace.rs` measures the port for a second, and again every ten. A port of over 160 MB/s is left alone, since four connections might then be the limit. That threshold was reasoned, and not measured.

With 32 shards the first batch came after 4.3 to 4.4 s in four runs, and in turn with those after 4.2, 4.1, 4.4 and 6.5 s without the change. Making the dataset took 0.03 to 0.27 s.

**It costs epoch 0 about 0.4 s:** 9.3 to 9.6 s, against 8.9 to 9.2. That is the part of the port which stays unused while trainers start, so it is paid without an early start too.

If all copies are whole before trainers ask, the epoch's stream begins unasked, and is not paced. The first reads then compete with it as before.

## On a quiet machine

Four machines with ports of 500 Mbit/s read 1 GB of tar shards, with samples of 110 kB. Cells are seconds from the launch, in three runs in turn on 32 idle cores.

| | 0.5.0 | e5c2c4983 |
|---|---|---|
| manifest and early start: the first batch | 5.97, 4.44, 5.98 | 4.02, 4.86, 4.51 |
| the same: the end of epoch 0 | 8.70, 9.50, 8.66 | 9.32, 8.98, 9.49 |
| default flags: the end of epoch 0 | 11.02, 10.77, 9.79 | 8.77, 11.14, 10.61 |
| WebDataset beside those: the end of epoch 0 | 7.17, 7.45, 7.02 | 7.27, 7.01, 6.81 |

The first batch is about back at 0.4.0's 4.4 s, and that epoch ends 0.6 s later. With default flags epoch 0 took 1.21, 1.59 and 1.56 times WebDataset's time, **against an aim of 1.5.** 0.5.0 had 1.54, 1.45 and 1.39.
In both builds the command starts after 5.2 to 7.6 s, where the ports need 4.0 s.

## The last body

The store's log showed where that spread comes from. Each machine asks for 24 ranges at once, which overflow its port's queue of 20 ms. All but one or two bodies end by 4.4 s. Those have lost the same packet several times, and wait for TCP's timer, which doubles each time, while the port is idle.

Seconds until the command starts, on a busy computer, in turn:

| | runs | TCP's timeouts in a run |
|---|---|---|
| as it was | 6.8, 6.2, 5.2, 7.2 | 70, 76, 18, 89 |
| the same with a queue of 2 s, as a control | 5.2, 5.1, 5.1, 5.0 | none |
| as it was | 7.5, 7.0, 7.0, 7.1, 6.3, 6.0, 5.7, 5.7 | 64 to 116 |
| **a silent body is asked for again after half a second** | **5.6, 6.2, 5.8, 5.7, 5.7, 5.6, 5.7, 5.1** | 79 to 121 |

[A reply that trickles](bugs/corpus/a-reply-that-trickled.md) was already asked for again, but only after 2 s. Half a second is now enough if an even share of the process's pace would have brought 10 MB meanwhile, which on such a port holds only for the last few bodies. It cost at most 0.4% more bytes and six requests.
Fewer ranges at once would remove the losses. That was not built: a far store that is slow on each connection looks like a narrow port, and needs more of them.

On 32 idle cores again, in five runs in turn:

| | 0.5.0 | 46b028e54 |
|---|---|---|
| default flags: the command starts | 5.44, 8.91, 6.05, 5.77, 5.72 | 5.54, 6.01, 5.54, 5.63, 5.75 |
| the same: the end of epoch 0 | 8.76, 12.21, 9.41, 9.05, 9.00 | 8.92, 9.44, 8.79, 8.91, 9.08 |
| that over WebDataset's, in the same run | 1.29, 1.75, 1.41, 1.41, 1.37 | 1.13, 1.39, 1.34, 1.27, 1.30 |
| manifest and early start: the first batch | 5.83, 6.24, 6.07, 5.92, 4.15 | 4.15, 4.04, 4.10, 4.82, 4.16 |
| the same: the end of epoch 0 | 8.52, 8.63, 8.60, 8.44, 8.71 | 9.14, 9.21, 8.95, 9.38, 9.51 |
| WebDataset: the end of epoch 0 | 6.78, 6.98, 6.68, 6.40, 6.58 | 7.92, 6.81, 6.58, 7.03, 6.97 |

The aim of 1.5 is met in every run, with or without an early start. The default's median is within 0.5.0's range, so what the change removes is the bad runs.
