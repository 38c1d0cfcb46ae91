# Where a worker's time goes, at 1 MB

[The last entry](what-bounds-one-worker.md) left two things untraced: why a link stops near 6 Gbit/s, and why a first epoch is slowest. This one traces all five figures. **Every aim is still missed.**

On a quiet VM of 32 cores, three runs each at `1575f235`. The rows are `make roofline`'s, with `--seconds 1.5 --corpus 2GB`.

| | measured | aim | what bounds it |
|---|---|---|---|
| `bench --workers 16 --samples 8000 --sample-size 1MB` on tmpfs, median of epochs 2 to 4 | 1.19, 1.16, 1.15 s. In turn with those, `64043b3a` took 2.34, 2.35, 2.30: **2.0 times** | 2.5 times | CPU: 2.6 times if no core were ever idle |
| coded | 18.9 to 19.5 Gbit/s: **0.40 to 0.41** of the bare loop | 0.65 | its feeders' CPU, at about 0.6 |
| between peers | 11.6 to 12.4: **0.19 to 0.20** | 0.65 | its peers' CPU at 0.28, and its own at 0.56 |
| first epoch | 9.1 to 10.4: **0.15 to 0.17** | 0.65 | reserving the file, at 0.42 even if all else took no time |
| on a disk | 5.5 to 6.7: **0.27 to 0.31** | 0.8 | the read-back shares the device and the file's lock |

None of the first four reaches its bound. What follows says how much of each gap is explained.

## How it was traced

`1575f235` lets the environment choose among variants. It has `benchmarks/variants.sh`, and `thread_time.py`, which adds up from `schedstat` how long each kind of thread ran, and how long it waited for a core.
Figures marked *busy* are from a machine with up to eight times more work than cores, at a raised priority.

## The whole job

| threads | cores that they ran on | waiting for a core |
|---|---|---|
| workers: decoding, writing, reading back | 10.0 | 21.7 |
| workers: sockets and event loops | 4.3 | 5.5 |
| the benchmark's trainers | 3.8 | 1.7 |
| relay | 3.7 | 2.6 |
| sender: encoding | 1.2 | 1.8 |
| sender: writing its one link | 0.61 | 0.18 |

- An epoch costs 28.5 CPU s, which is 0.89 s on 32 cores. The aim of 0.94 s would need 95% of them, and 75% are used.
  In a profile (*busy*), hashing was 21% of all CPU, and the kernel's copies, page lookups and zeroing 40%.
- **There is no fixed wait.** In a timeline by tenths of a second (*busy*), the stream flowed in every one. Trainers and the read-back fill the cores in the first half of an epoch. In the second only the stream runs, on about 13.
- One thread at a time writes a link, and the sender's is running or waiting for a core 79% of the time. A second link relieves it, but the period stays, and twice as many threads then wait for a core.
  Why seven cores stay idle meanwhile was not traced.

One run each, in seconds:

| variant | first epoch | period |
|---|---|---|
| neither of the next two. The VM itself waited 41 s for its host in this round, so this may overstate their gain | 8.24 | 1.35 |
| a thread reads on while the machine keeps up, and a relay rechecks congestion on acknowledgements. All below have both | 5.09 | 1.20 |
| a window and queues three times as long, 16 MiB read ahead, and threads that wait 2 ms at an empty socket | 4.70 | 1.13 |
| `TCP_NOTSENT_LOWAT` of 256 KiB | 5.14 | 1.18 |
| two links from the sender to the relay | 4.22 | 1.18 |
| four links, and reading back 256 KiB at a time | 3.77 | 1.15 |

The second row was kept; its two changes were not timed apart. As kept, the relay rechecks at every acknowledgement, and only with up to 64 workers, since a check passes over all of them.
The longer queues took the relay from 71 to 150 MB (*busy*), which [its test](bugs/workers/blocks-outside-the-backlog.md) does not allow. More links help only a first epoch, as `--senders` and `--relays` do already.

## A link does not stop at 6 Gbit/s

That was a wrong inference. In the job's first epoch one link without TLS carries 12.6 Gbit/s, with the time to reserve the files counted in. In `ss` (*busy*), a link was limited by its receive window or send buffer for under 2% of the time.
Nor does any window of ours bound a worker. One run each, in Gbit/s:

| variant | coded | between peers |
|---|---|---|
| as before | 18.0 | 11.3 |
| the two changes above, and three reads at once for each caller | 18.8 | 11.5 |
| also long queues, eight requests to each peer, and waiting threads | 20.1 | 12.5 |
| those with a backlog of 96 MiB, and no waiting threads | 19.7 | 12.6 |

Reading several of a caller's requests at once was the last entry's guess. It gained 2% at most, and was taken out.

- **Coded.** At 18.8 Gbit/s the worker runs on 6 of its 16 cores, and its feeders on 11 of theirs, where 7 more threads wait on average. They would be full at 28 Gbit/s.
- **Between peers.** A worker takes 3.75 CPU s a GB, since it also serves and reads back, which the bare loop does not. Its two peers share 16 cores, which ends at 17 Gbit/s. At 11.1 (*busy*) they ran on 10.6, and 5 more threads waited.
  The worker's four half-links kept 2.0 socket threads running, so each had time to spare.

So these two rows measure the far half of the machine as much as the worker. Feeders on other machines would tell more.

## A first epoch waits for `fallocate`

Nothing is written until the whole budget is reserved, and tmpfs does that page by page on one core. Under `strace`, that one call took 0.95 s for 3 GB. By itself it took 1.4 to 2.0 s (*busy*).
The row's epoch takes 2.4 s, and the aim leaves 0.62. The rest of the epoch runs at about 17 Gbit/s, like the coded row. Reserving on eight threads [was tried](what-bounds-one-worker.md), and not reserving would break a promise.

## A disk reads as much as it writes

In two runs (*busy*), the worker wrote 0.53 and 0.55 GB/s and read 0.66 and 0.67 from the device. Together that is 0.91 and 0.75 of what the bare loop, which only writes, moved in the same runs.
By its threads' wait channels, the one writer was blocked in `ext4_buffered_write_iter` for 61 and 66% of the time. On average one direct read was under way, and another was blocked in `ext4_file_read_iter`.
Both functions take the file's lock: a direct read shares it until the device answers, and a buffered write needs it alone. So they take turns, and the device's queue stays short.
Direct writes would share the lock, but need samples aligned to the device's blocks. That changes the store's layout, and was not built.
