# Scattered reads of a store

## The problem

The aim is 1.05 passes and 0.3 requests a MB, where a lost machine may add its share. [Three cases missed it](the-store-in-a-whole-life.md#what-is-left), and we had only argued why: a replaced machine under `peers`, scattered samples with no room for mirrors, and the first epochs of a mix.
`4d0110e3` tries the remedies, and has the test that printed the counts. **All were reverted.** Each trades bytes or the trainers' time for requests, at a bad rate.

Counts are single runs of four machines, with 64 MB of samples of 8 KB in 12 tars. Cells are passes, and requests a MB.

## Joining a fetch's samples into ranges

A sender sorts the samples that it is about to read by file and offset, and reads those with a small gap between them in one request. Senders have a manifest, and no room for mirrors.

| gaps of up to | the rest of an epoch | an added source | a mix of eight epochs a pass | the rest of an epoch, of 256 MB |
|---|---|---|---|---|
| no joining | 1.19, 135 | 1.14, 88 | 1.48, 168 | 1.12, 121 |
| 0 | 1.20, 134 | 1.17, 89 | 1.49, 167 | |
| 32 KiB | 1.31, 129 | 1.28, 83 | 1.60, 159 | |
| 256 KiB | 6.8, 85 | 6.0, 35 | 8.2, 110 | 2.9, 108 |
| 4 MiB | 54, 12 | 22, 4.7 | 56, 27 | |

**No gap pays.** To save a third of the requests costs five to six times the bytes, and even 54 passes leave 40 times the aim's requests. A sender sees only a few MB of one worker's fetch at a time, and those are spread over the whole corpus.
So the saving also shrinks as the corpus grows: from 37% to 11% at four times the size. Only a stream in file order for all workers at once would be dense enough, and [that changes the master's goals](the-store-in-a-whole-life.md#with-no-room-for-mirrors-which-requests-are-unavoidable).

The first row is itself over one pass. The mix reads nine epochs and fetches a tenth, which is 1.25. The rest was not traced; the host was overloaded, and senders then stand in for busy owners.

## A replaced machine

The job reads epoch 0, and is launched again with an empty machine in place of one sender's.

| | no manifest | a manifest |
|---|---|---|
| single requests, as today | 1.01, 1.75 | 1.01, 1.75 |
| joined across 256 KiB | 1.08, 1.12 | 1.20, 2.28 |
| joined across 4 MiB | 1.74, 0.37 | 2.61, 0.54 |
| the lost sender's files are mirrored again | **1.25, 0.22** | 1.27, 2.22 |
| every file that a fetch touches is mirrored | **1.25, 0.22** | 1.50, 0.26 |

With a manifest, the counts depend on how many mirrors were made while trainers started. With none, today's code [has taken 5.5 requests a MB](the-store-in-a-whole-life.md#what-is-left).

**Mirroring the lost share meets the aim with no manifest, but trainers wait for it.** This is `benchmarks/cold_start --restarts replaced fewer --mb 400 --shards 24 --sample-bytes 8000 --port-mbit 200 --disk-slices 8`, on three cores of a busy host, three runs each and mostly in turn:

| seconds to the first batch | a machine is replaced | the job goes on without it | MB from the store |
|---|---|---|---|
| single requests | 10.7, 10.1, 10.9 | 5.2, 6.1, 7.3 | 6 to 8 |
| the share is mirrored again | 13.4, 12.2, 14.2 | 7.8, 7.8, 8.0 | 110 |

That is 2 to 3 s more and 16 times the bytes, to save about 800 requests, which S3 serves in 0.15 s. So we keep the single requests.

The miss also goes away with size. Here peers had all but about a quarter of the lost slice. Even if they had none of it, and there were no mirrors, the aim holds once machines times a sample's size exceed 3.3 MB, as for 31 machines at 110 KB (computed).
Mirroring should win with samples of a few KB, few machines and fast ports, where the store's request rate is the limit. That was not run.

## The first epochs of a mix

[A mix reads its first samples singly](mixes.md#the-first-epoch-waited-for-a-whole-pass) while mirrors are made, and so reads those twice. Here the store needs 16 s for a pass, and trainers take no time.

| read singly, at first and then of what arrives | passes | epochs of 2%: the first two end after | epochs of 5%: the first ends after |
|---|---|---|---|
| 1/16 and 1/64, as today | 1.07 to 1.08 | 3.1 and 3.8 s | 3.6 s |
| 1/32 and 1/128 | **1.04** | 1.5 and 14.3 s | 18.9 s |
| nothing | 1.00 | 16.8 and 16.9 s | 18.1 s |

Half the budget meets 1.05 passes, though not the aim for requests, at 5 a MB. But it halves the training that can overlap the pass, and an epoch of 5% waits for the whole of it. We keep the budget: 4% of one pass is cheaper than idle trainers.
It is the same price that the aim allows an early start, and it is paid only with a manifest, since indexing otherwise makes the mirrors.

## One large file, with today's code

The benchmark's `client` with 400 MB on four machines, ports of 200 Mbit/s, and two runs each on that busy host:

| epoch 0 ends after | 24 shards | one file | one file, on disks that can hold it |
|---|---|---|---|
| a manifest | 8.4, 8.3 s | 8.6, 8.9 s | |
| no manifest | 8.8, 8.8 s | 25.9, 26.1 s, and 2.00 passes | 29.9, 34.8 s, and 1.00 |

**With a manifest all senders take ranges of the file, and it is within 5% of shards.** Shards gain more where trainers are slow to start, since [they are copied meanwhile](the-cold-start.md).
With no manifest the one holder already has up to 32 ranges in flight, and read the file in 16.1 s in the better run, which is its port's rate. More ranges cannot help, and only [stripes](stripes-of-one-large-file.md) would.
