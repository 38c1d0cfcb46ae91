# One build, and tests side by side

**The problem.** `make test` has to pass in 15 minutes from a fresh clone, on two cores too. It built much of the
workspace twice, and ran 230 Python tests one after another, though many of them mostly wait.

**The second build.** After `cargo build --workspace`, building the tests took another 184 s of user CPU. Comparing
`cargo tree -e normal,build` with `-e normal,build,dev` showed why: dev-dependencies turned on features of `rustix` and
`regex-syntax`, so nearly all our crates were compiled again. Both are now always on, and one build serves the Rust
tests, the Python tests and the wheel's program. Clippy still needs its own pass.

**What running side by side found.**

| failure | cause | remedy |
|---|---|---|
| `up` could not start: its metrics port was in use | `up` found a port by binding it and letting go, so a later pick, its own or another job's, could take the same | it holds an abstract Unix socket named after each port until it ends; the tests do too |
| a file vanished between listing and reading | the test searched the folder of a running worker, which replaces its header | stop the node first |
| a fault run reported two paused nodes dead | not the system: the run was in the background of a shell that exited, and stopped processes then get SIGHUP. A stopped `sleep` died the same way | run it in the foreground, or under `setsid` |

**The result**, for `.ci/run` in a fresh clone with the Python tools and the crates already downloaded. One run each, on
one 32-core AMD EPYC VM that was also doing other work.

| | build | Clippy | Python tests | all |
|---|---|---|---|---|
| 32 cores | | | 80 s | 3 min 15 s |
| `taskset -c 28,29` | 228 s | 69 s | 219 s | 10 min 8 s |

On a new machine PyTorch is downloaded while the build runs. That was not timed.

## The suites side by side

At 0.2.0 `.ci/run` took 1,050 s. Measured later on that VM, while other work kept its load between 40 and 130:

| | wall | CPU | longest part |
|---|---|---|---|
| `cargo test` | 294 s | 1,300 s | the simulation's seeds, 101 s |
| 2,221 Python tests, 16 at once | 591 s | 4,770 s | one test of 153 s |

The Python tests' times add up to 8,293 s, so the limit of 12 at once set the time, and no longer the longest test.

| change | gain by itself, worked out from these times |
|---|---|
| 24 Python tests at once, not 12 | up to 345 s |
| lint and the Rust tests beside them, given 16 cores | up to 294 s, and the lint's time |
| the longest first (`tests/longest_first.py`) | up to 70 s, which is what the run took beyond an even share |
| the tests that need root in the same run | one start and one tail |
| `PYO3_PYTHON` is set, since each change of `PATH` built PyO3 again | 4 s each time |

The whole has not been timed on an idle machine. Running Rust's test programs in parallel was not tried: one after another, they end before the Python tests do.
