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

An epoch reads about 1.6 passes, so samples cross more often than they are read. In four of the five jobs, nearly all bytes counted as repair. Why has not been traced, and no fix has been tried.

**Expected failure.** `test_a_small_mixture_with_no_spare_costs_no_more_than_the_job_says`.
