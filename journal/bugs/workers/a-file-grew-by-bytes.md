# After a full disk, the data file grew a few bytes at a time

Found by a tester of the worker's disk. Another program filled a btrfs for a moment, and one worker then made thousands of `fallocate` calls a second, of a byte or two each, while all trainers waited.

**Cause.** `GrowTask::grow` halved its step at each refusal, and kept that step once room had come back.

**Fix.** It bisects between the length that it has and the shortest that was refused, so it makes at most 65 calls. The next room check, 250 ms later, asks for the rest.

**Test.** `growing_takes_few_calls_whenever_room_comes_back`. There is no cost.
