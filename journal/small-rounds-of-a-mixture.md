# Small rounds of a mixture

A tester of the record saw a first epoch cost 1.13 passes, with no loss and no warning. That job had `--spare 0`, 16 rounds of a few uneven samples, and weights of 1, 0.7 and 7.
Like jobs under `relay` do warn, but cost far more than they say. Their sources have a whole, a half and a fifth of the given samples, with log-normal sizes. Each figure is one run, in passes.

| samples, mean size, sigma | workers, readers | foretold | trainers run free | trainers in step | with `--spare 2`, and foretold |
|---|---|---|---|---|---|
| 200, 6 kB, 1 | 4, 8 | 1.63 | 2.52 | 2.60 | 1.03, 1.33 |
| 200, 6 kB, 0.5 | 5, 12 | 1.68 | 1.61 | 2.13 | 1.19, 1.41 |
| 60, 40 kB, 1 | 4, 8 | 1.44 | 2.49 | 2.81 | 1.31, 1.65 |
| 60, 40 kB, 0.5 | 3, 6 | 1.69 | 2.63 | 2.41 | 1.01, 1.05 |
| 20, 300 kB, 0.5 | 3, 6 | 1.64 | 1.43 | 1.99 | 1.00, 1.05 |

An epoch reads about 1.6 passes, so samples cross more often than they are read. In four of the five jobs, nearly all bytes counted as repair.

**Cause.** In the test's job, a disk holds two mean rounds, which is seven samples. The second round stood still, and after 1.5 s reads fetched for themselves. One worker's trainer was past half of its slice before the third round began.
Each later round then fetched its samples again, though they had been read and discarded.

| tried on that job, which foretells 1.69 | passes | the epoch took |
|---|---|---|
| as it is | 2.55 to 2.63 | |
| a read fetches nothing ahead | 2.64 | |
| each such read waits 250 ms for the stream again | 2.36, 2.36 | 8 s |
| a disk of three rounds | 1.63, 1.64 | 0.7 s |

Only the last helps, and that is a spare which the user has refused: it breaks the promised budget. Nor may reads wait without end, since ranks that drift would deadlock. None was kept. To leave discarded samples out of a round was not tried.

**Expected failure.** `test_a_small_mixture_with_no_spare_costs_no_more_than_the_job_says`.
