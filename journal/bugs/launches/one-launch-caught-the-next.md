# One launch caught the machines of the next

Found by a tester of `run`. The tests are in `tests/test_launch_comebacks.py`.

| how it showed | cause | fix |
|---|---|---|
| A relaunch joined the launch whose rank 0 was still saving, and died with it. | A head that was told to stop still counted as running. | It takes nobody in, for as long as its command may save. |
| Under `--replace`, a new machine that came first joined the old launch, and died with it. | It cannot be told from a replacement, whose line may have `--replace` too. | It joins, and starts over if that launch is replaced within two minutes. With no limit, a line of last week could take a place in today's launch. Nor does a machine start over that had come back with its own line and folder: at first that took the place of the machine that was to replace it. |
| `--replace` could not stop a launch that had lost its only master. | Only masters were asked. | It also leaves a note in the folder, which the holder obeys if no master answers. |
| A job that a command had submitted had rank 0 everywhere. | `sbatch` hands on the variables that `run` had set. | `run` lists those, and the next `run` unsets them. |
