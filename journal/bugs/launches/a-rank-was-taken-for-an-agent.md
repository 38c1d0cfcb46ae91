# A rank was taken for torchrun's agent, and was not paused

**Found by** reading, for `setproctitle`, and then on the real system by a tester of launches, who added `--run-path` and `elastic_launch`. 0.5.0 has it too.

**How it showed.** With etcd, a launch that was cut off said that its command was paused. Its ranks went on saving, 295 times in the 15 s after a later launch's first checkpoint.
It took a rank with a helper process, such as wandb's service or the pool of `torch.compile`.

**Cause.** The pause spares torchrun's agent, which would lose its place. It took any process for that which lacked torchrun's variables in `/proc/PID/environ`, and had a child with them.
But `setproctitle` wipes that area, and a rank that `multiprocessing` starts gets the variables only later. Their helpers show them.

**Fix.** The pause spares one process at most: the first from the top in which Python runs a known launcher, by its command line. A hold of the agent likewise stops nothing below it.

**A wrong first fix** spared only a process that still showed `run`'s own variable. That closed `setproctitle`, and not `--run-path`.

**Cost.** A program that calls `elastic_launch` itself is now paused with its ranks, since it may save too. After 15 s its rendezvous forgets it.

**Test.** `test_a_rank_that_does_not_show_torchruns_variables_is_paused_too`.
