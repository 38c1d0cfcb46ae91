# The check of memory ignored weights

Found by a tester of the worker's disk. At `--repeat 100` a worker reckoned with 52 MB, and aborted at its limit of 1 GiB. At `--repeat 0.01` it refused a job that took 103 MB.

**Cause.** `worker_memory_bytes` went by the corpus's samples over the workers.

**Fix.** It adds up the sources, for a worker with the most readers. Senders go by the epoch's samples where those are more than the corpus's. These are peaks of one of two workers under `peers`, of which 36 MiB are the bare process:

| samples | weight | slice | epochs | MiB |
|---|---|---|---|---|
| 20,000 | 100 | 1,000,000 | 3 | 360 |
| 200,000 | 10 | 1,000,000 | 3 | 296 |
| 1,000,000 | 1 | 500,000 | 3 | 238 |
| 4,000,000 | 0.05 | 100,000 | 25 | 186 |
| 4,000,000 | 0.01 | 20,000 | 3 | 120 |

**Cost.** A job that took between half and all of a worker's memory is now refused, as was promised.

**Tests.** `test_a_worker_refuses_a_slice_that_repeats_make_too_long_for_its_memory` and `test_a_worker_needs_little_memory_for_a_source_that_is_hardly_read`.
