# A machine whose disk hung never left

**Found by** a tester of launches, with `fsfreeze`. The head agreed that the machine should leave, and then nothing happened.

**Cause.** `run` waited for its killed worker, which slept in the kernel.

**Fix.** It kills at once and reaps later, and at its exit waits 30 s at most. It writes the ranks' list of losses on a thread.

**That bred a bug,** which the new test showed: the spare now came so soon that the master still said of that *name* that it should leave, and the spare left too. A successor of such a machine waits until the old worker is silent, and heeds the advice only while its own is heard.

**Tests.** `test_a_machine_whose_disk_hangs_leaves_and_a_spare_takes_its_place`, which is slow and needs root.
