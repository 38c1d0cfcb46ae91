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
