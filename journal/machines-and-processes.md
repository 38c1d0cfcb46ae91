# Machines and processes

**The problem.** `run` took `WORLD_SIZE` for the number of machines. Lightning's guide sets it to the number of GPUs, so two machines waited 15 minutes for four.
`torchrun -t3 --nnodes 2` ran each machine alone, since `--nnodes` passed for the value of `-t3`. Under `mpirun` or SageMaker each machine also ran alone, and read the whole corpus.

| option | |
|---|---|
| Divide `WORLD_SIZE` by the GPUs, or by `--nproc-per-node` | Some operators set it to the number of pods, beside a number of processes for each. Both readings are in use. |
| Refuse `WORLD_SIZE` beside `NODE_RANK` | That refuses one process a machine, which worked. |
| Parse the script of `sh -c` | Only the shell knows its variables and branches, and a port found there would move the master of a line that works. It is only searched for a sign of other machines. |
| **Read every source that counts machines first, keep the source of each value, and say it** | Chosen. `WORLD_SIZE` is divided only by `LOCAL_WORLD_SIZE`, which has one meaning. |

A rank above 0 with no count, or a count that the shell hides, is refused at once. So is `run` inside torchrun: each rank would have a worker, and read a share of its slice.
Several tasks on a host under Slurm or MPI stay machines of their own, which gives right slices, unless something else counts each host once.
One reader of options serves all four launchers. It never takes a word that begins with `--` for a value, so a switch that a later version adds hides nothing.
