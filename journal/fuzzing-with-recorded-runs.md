# Fuzzing with recorded runs

**The problem.** No peer's bytes may crash a node or make it allocate without bound. Random bytes prove little: they fail a checksum, or
come from a stranger, and a node hangs up before any interesting code runs.

**The choice.** Examples are recorded from the simulation: all that one machine was told during a small job with faults. An input is that
list of pieces, and the mutator replaces whole numbers by edge values, or drops, repeats and swaps pieces, so that messages still parse and
then lie. The harness makes checksums good again, in frames, manifests and store records; the price is that it restates those layouts.
Turning checksums off under a fuzzing flag would have been shorter, but puts a switch in the product.

The targets live in `reshuffle_sim::fuzz`, so one body serves both cargo-fuzz (`make fuzz`) and a seeded turn of 35,000 inputs on the stable
toolchain, which takes 2 s of `make test` and meters the heap.

**Results.** `make fuzz`, 180 s a target, one core each of a busy 32-core AMD EPYC VM, with overflow checks and a limit of 64 MB an allocation:

| target | inputs | edges | target | inputs | edges |
|---|---|---|---|---|---|
| frames and blocks | 1,312,027 | 1,206 | master | 591,074 | 3,591 |
| messages | 8,474,977 | 2,523 | sender | 441,015 | 4,404 |
| manifest | 345,713 | 814 | relay | 1,300,444 | 2,569 |
| store recovery | 838,095 | 1,456 | worker | 405,158 | 7,653 |

None failed. An earlier run found one bug, after 336 inputs: a forged record numbered just under the store's limit made every later record
look damaged, so samples that had been synced vanished at the next start. Any fixed limit has that edge, so such a store is now renumbered when it opens.

**Huge jobs.** A node's memory grows with the job that its master describes, so at first jobs of over 2,000 samples were left
out. Nodes now [check before they plan](waiting-instead-of-exiting.md#a-job-too-big-to-plan), and the targets take any job, with 2 MB to plan it in.

**What it cannot show.** Inputs end at 200 kB, too short to fill a queue whose bound is merely large.
