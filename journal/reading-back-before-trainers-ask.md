# Reading back before trainers ask

**The problem.** Since [rot before a release](bugs/workers/rot-before-a-release.md), a worker read its coming slice back once trainers had asked, one read at a time. With slices of 2.5 GB and 20 s of training,
trainers waited 3.8 s in every epoch, or 19%.

**The promise** is now stated from the moment at which a worker says that it is ready: no check is older than `--trust-hashes-for` and one read of the slice, unless it was made after trainers asked.

## How long is one read of the slice?

| option | why not |
|---|---|
| the slice over the disk's measured speed | Not built. One read of a megabyte that stalls for a second would license hashes of a day |
| the length of the last pass | Not built. Under `peers` there is none before the first, and a pass in step with the stream lasts half an epoch |
| **age hashes by a clock that stands still while the slice is being read** | |

Checks go oldest first. So since any hash was made, the clock has stood still for at most one read of each sample, and the promise rests on no estimate. The clock runs on while the process is paused, and once
the disk has ended no check for 5 s.

Estimates decide only when to begin: one and a half expected passes before the request, which is forecast from the pace of the discards and from the last epoch's length. From then on a hash is renewed at three
quarters of its life. That ends 30 s or a quarter of an epoch after the forecast, so that a long validation does not keep the disk busy.

## Measured

    reshuffle bench --workers 4 --samples 10000 --sample-size 1MB --train-s 20 --discard

At `e7061c26`, on one disk of a 32-core VM, the periods were 20.03 and 20.06 s, so trainers were idle for 0.3% at most. That is one run, with another benchmark on tmpfs beside it.

Up to eight checks run at once, half as many as there are cores. On our virtual disk that gains little by itself: bare direct reads gave 1.2 to 1.6 GB/s one at a time, 1.6 to 1.9 eight deep and 1.1 to 1.2 at 32.
So the gain is nearly all from beginning early. `make roofline` put the read-back at 0.81 of direct reads 16 deep, in one short run on an overloaded machine. No NVMe drive was tried.

## What it costs

- A disk may read the slice two or three times in an epoch, and more if trainers come late.
- Trainers that do not discard still wait after their first epoch.
