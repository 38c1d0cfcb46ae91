# One wheel with a native program

**The problem.** `pip install .` must install the extension and the `reshuffle` program, and maturin packs one or the
other. `reshuffle up` starts nodes by running its own executable again, and a worker has 24 MB.

| option | why not |
|---|---|
| a console script that calls `main` in the extension | the executable is then Python: `up` would start the wrong program, or put an interpreter in every node |
| the program as package data, behind a script that `exec`s it | works, but every command first starts Python, and service files must name a path inside site-packages |
| maturin's `data` folder | the program must be built into it first, so it needs a wrapper all the same, and a folder in the source tree |
| two wheels | their versions can drift apart, and they share a protocol |

Chosen: `python/backend` wraps maturin, builds the program with Cargo and adds it to the wheel's scripts.
`tests/test_wheel.py` installs the wheel in an empty environment and checks that each node's executable is that file.

**Tests and several checkouts.** PyTorch takes gigabytes, so `make test` installs the tools once for all checkouts.
Installing the package there too would let one checkout test another's code. Each checkout instead gets an
environment with no packages of its own, only a `.pth` file naming its `python/` folder and the shared tools.

**What `make test` spends.** From a fresh clone on two cores that others were also using, over nine minutes went on
compiling. `opt-level = 2` for every dependency also applies to macros and build scripts, even under Clippy. Keeping it
only for the hashes and the erasure code cut Clippy from 356 to 129 seconds of user CPU and the tests' build from 592 to
470, while running the tests took 96 against 93 (one run each, one 32-core AMD EPYC VM).

## A wheel for other machines

`pip wheel` gave a `linux_x86_64` wheel that needs the builder's glibc, here 2.36. Clusters run far older ones.

| option | why not |
|---|---|
| build in a manylinux container | needs Docker, which build machines on clusters often lack |
| `auditwheel repair` | it can only name the glibc that the files already need |
| a static program, with musl | the extension needs glibc all the same, and musl's allocator and resolver are not what was measured |

Chosen: Zig as the C compiler and linker, from PyPI, against glibc 2.17, the oldest that Rust supports. It built at the first try, aws-lc included, in 4 minutes on 8 cores,
and the wheel has 12 MB. Maturin checks only the extension, since the program is added after it, so `make wheel` ends with auditwheel, which reads both.
A plain `pip install .` still uses the machine's own compiler.

## What later versions must resume

A test that writes a run folder and resumes it with the same program cannot see a change of format. So `tests/stored` holds what 0.1.0 left: 68 kB, with the
folders of `up` and of `run`, and three kinds of checkpoint. A worker that cannot read its disk quietly fetches everything again, and gives right answers, so the test of the disks runs no sender.

Only the permutation had test vectors. Slices also follow from how formats number and weigh their samples, from the lanes and from the seats, so their digests are taken
through `reshuffle slice`, from real files. They are in the test's text and not in the archive, so that making an archive anew cannot renew them.
