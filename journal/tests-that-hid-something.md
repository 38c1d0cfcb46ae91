# Tests that hid something, or failed now and then

A reader of the history listed tests that had been loosened, and failures that were seen once. All runs below were on a machine with a load of 40 to 120.

## Failures that came now and then

| Test | Cause | Now |
|---|---|---|
| `test_a_read_that_waits_for_a_bad_file_…` | The report predates [the mending of its premise](two-tests-whose-premises-failed.md), and fits it: if the deleted sample comes, 236 reads give another list. | Unchanged. 154 runs passed: 36 plain, 70 with random delays, 48 with random pauses of nodes. |
| `test_a_sender_falls_silent_…`, 205 requests against 200 | The corpus's size is no bound on the requests under way. With refusals delayed by 1.5 s, workers' fetches took them from 106 to 170. Reads ahead for the next epoch presumably made the rest; over 200 was not seen again. | No sample is asked for more than once for each of those three reasons, which allows a larger total. In return, not one request may follow while trainers ask again. |
| `test_tiny_rows_cost_at_most_half` under multicast, 448 kB against 421 | Not lost frames, but fetches: after a node has stood still, rows of 60 bytes are fetched at 200 each, and fewer in each later epoch. Pauses of up to 3 s gave up to 710 kB, of which 349 were fetches. | Fetches are left out only if the kernel says that a thread of the job has waited 0.1 s for a core. The bound is the same. The cost itself stays. |
| `test_versions.py`, "port in use" | By reading: two tests started a master on the ports of an `up` that had ended, and so had given up its claims. | They claim new ports. |

## Excuses

| Excuse | What was measured | Now |
|---|---|---|
| `passes()` left out all repair under multicast | Its stated cause was wrong. In 16 jobs with pauses of up to 1.5 s, only first epochs had repair, up to 0.67 passes, also with no overflow. The three whose pauses began 3 s later had none. So a late worker misses the first frames. | Only 64 KiB for each overflow that the kernel counts, on the whole machine, and the first epoch's frames once. |
| The job with no spare ran in memory, with 900 s | 61 s on a real disk. | It also runs on a real disk with 300 s, in `make test-slow`. |
| The fault run took damaged samples for a lost record | With the master's folder wiped, the record outlived a deleted data file, and overwritten data or indexes, on every worker. It did not outlive overwritten headers. | Only a fault that hits a header counts. The wait under etcd is a known issue, with its own test. |
| `stays_down` did not expect the job to go on | | Already narrowed to jobs of three with no etcd. Unchanged. |
| The test of the peers' cap went from 400 to 600 kbit/s | At 400 it still failed, but only with a capped owner and an uncapped taker. A job has one `--peer-rate` for all. | 400 again, with the taker at twice the owner's cap. A new test has both at 100 and at 400, and allows no fetch. |
| `alone` restarts no trainer of a job with readers | | Unchanged. The strict form is an expected failure in `test_limits.py`. |
| Two cases of cut downloads were deleted | A cut within the last image is refused again. One before the last caption is not: a sound shard's last sample may lack a field. | The first is back, and the second is an expected failure. |

`make check-promises ARGS=--etcd` hung if `https_proxy` was set, since etcd dials its own address through it. The rig now adds that address, which lies in its own network namespace, to `no_proxy`.

## A failed attempt: the simulation's accounts between peers

The check was skipped between peers with rounds or named sources. With it on, 36 of 600 seeds from 202,000,000,000 fail, and 97 of 600 from 302,000,000,000.

- The judge ends a period of the peers' bytes at a release, and the record once the slices are whole. With the judge changed to match, most epochs agreed exactly, but not all, and often not the last.
- The judge was thought to count a block for two owners once. With an assembler for each worker, the record still had more payload than the judge, by up to 5% in the seeds that were read, such as 202,000,000,242.

With both changes, 14 and 42 of the first 300 seeds still failed, so neither was kept. [Both turned out to be off](bugs/status/peer-bytes-were-left-out.md), and are mended.

## Seen once, and not again

Each was tried for seven to nine minutes. No cause was found.

| What was seen | What was run | Failures |
|---|---|---|
| A needless eviction and slow progress, while memory was short | The promise check: `--etcd --seed 1710001 --seconds 40`, and `--transport relay --seed 1710002 --seconds 420`. Memory was not made short. | 0 |
| A `reshuffle run` that vanished | `test_a_newcomer_that_was_removed_leaves_and_comes_again_only_once_it_is_added`, 16 times | 0 |
| ["Broken pipe" from the test's disk](the-test-disk-hung-up.md) | The drill `blackout_during_a_jump`, 72 times over the three transports | 0 |
| A master that vanished after a pause | 83 pauses of 6 s, each 0.07 s after an early release: 12 workers, 3 senders, 2 relays, 24 Mbit/s | 0 |
