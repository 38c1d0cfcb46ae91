# A `run` that was killed with its keeper left processes

**Found by** a review of the guide, which listed it as a limit. After `pkill -9 -f`, torchrun's ranks lived on, and could save beside the next launch.

**Cause.** Each of the two ends the command's processes if the other dies.

**Fix.** The next `run` in that folder kills them. A process group would miss the ranks, which have sessions of their own. A variable would hit a job that the command had submitted, which inherits those. So the command is tagged by its soft limit on file locks, which descendants inherit and Linux ignores. The tag stands for the folder's inode, so a copy of the folder kills nothing.

**Still open.** Until then they run, also if the next launch is on other machines. A third watcher would only move the limit to three kills.

**Tests.** `test_the_next_launch_kills_what_is_left_after_run_and_its_keeper_were_killed`.
