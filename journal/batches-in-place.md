# Batches are read straight into their tensor

## The problem

`collate_buffer` copied each batch on the trainer's thread. With four reading threads, that halved the rate of large samples.

## The design

- **The dataset sees which function gets its items.** The read checks already find the loader's fetcher. If that asks the dataset itself, its `collate_fn` is `collate_buffer`, and there is no transform, then the samples go unchanged into one tensor, and can be read there. No option is needed, and a wrapper or a subclass still gets ordinary items.
- **The same threads do the reading.** Their buffer for a sample is a window of the batch's tensor, in place of a `bytes` object. A batch is checked against the lease and the list as it is handed over.
- **There is no second implementation of the hard cases.** The first batch with a sample that is compressed, damaged, dropped or not there yet, or with an unexpected size, ends reading in place for the epoch. The ordinary read and the copy take over. So an epoch that starts early is copied throughout.
- **A block of memory is used again once no tensor refers to it.** A ring would need the program's word that it is done with a batch. Pinned tensors are left to PyTorch's allocator, which knows of copies to the GPU. They were tested only with a stand-in, on a machine with no GPU.

## Figures

These are thousands of samples a second with four threads, on a quiet machine. Each is the median of three runs in turn, with the worst run and the CPU µs for a sample in brackets.

| | copied | in place | gain | a list of `bytes` | in place, 8 threads |
|---|---|---|---|---|---|
| warm, 4 KB | 214 (178; 8.7) | 233 (207; 9.1) | 1.1 | 281 (263; 7.3) | 232 (225; 10.6) |
| warm, 110 KB | 34 (31; 88) | 77 (76; 64) | 2.2 | 80 (80; 62) | 103 (101; 73) |
| warm, 1 MB | 5.0 (4.4; 679) | 9.0 (8.9; 538) | 1.8 | 9.5 (8.4; 524) | 14.3 (12.3; 557) |
| cold, 4 KB | 171 (164; 16) | 194 (183; 17) | 1.1 | 233 (171; 14) | 208 (204; 18) |
| cold, 110 KB | 22 (9.6; 156) | 23 (16; 145) | 1.0 | 25 (19; 139) | 26 (23; 161) |
| cold, 1 MB | 2.7 (2.2; 1,330) | 3.3 (2.9; 1,130) | 1.2 | 3.3 (1.4; 1,120) | 3.2 (1.8; 1,370) |

## What failed

- **The guess that short samples would gain most,** since they need no objects. At 4 KB in batches of 64, the work for each batch is the limit, and making two tensors adds to it. A list of `bytes` is still faster there.
- **The first version read nothing ahead for large batches.** Its first batch filled the threads' allowance of runs, and it never asked for a second. It gave 47 thousand a second at 110 KB. A count of page faults showed that only one block was in turn.
