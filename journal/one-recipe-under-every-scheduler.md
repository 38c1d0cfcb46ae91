# One recipe under every scheduler

Many machines are to be run by the schedulers that users have. (`reshuffle run` has since [replaced](one-line-on-every-machine.md) `deploy/torchrun.sh`.)

**Slurm.** The obvious script has one `srun` step for each role. But Slurm restarts no step, the steps must `--overlap`
with training, and none of it would serve those who have only torchrun. So `deploy/torchrun.sh` does one machine's whole
part, and the batch script adds only addresses, credentials and cleaning up. `make test` can then cover most of it without
Slurm.

Nodes wait for each other for ever, which is right for faults and wrong for a typo in the corpus's path: the allocation
would idle to its time limit. The recipe restarts a node on any exit but 2, and on 2 ends the training too.

Workers are named by rank and not by host, because slices are dealt by name and a requeued job gets other hosts. Under
systemd they are named by host, since there the machines are what stays.

**Tried on Slurm 22.05** with `make test-schedulers` (42 s on one 32-core AMD EPYC VM). Several `slurmd`s on loopback would
not have shown a wrong listen address or missing credentials, so each of three machines has its own network namespace, host
name and disk, inside one PID namespace that takes every daemon with it.

| job | outcome |
|---|---|
| 3 machines of 2 ranks over mutual TLS, one worker killed | completed, accuracy 0.977, and the fault is in its report |
| cancelled in mid-epoch | no process, sample or credentials left |
| a corpus that does not exist | failed, with the line that says so |

**Tried on systemd 252** with `tests/systemd.sh` (8 s), which makes it the init of new namespaces and installs the units as the
docs say. All four roles ran over mutual TLS, a trainer of another user in the group read its slice, killed nodes came back,
`stop` was clean, and a missing corpus failed the unit without a restart. The units needed no change.

Not tried: GPUs, Slurm's cgroup plugins, and systemd on more than one machine.
