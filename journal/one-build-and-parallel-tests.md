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
