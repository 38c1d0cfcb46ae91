# A machine that joins as training ends holds up the others

**Found by** following a lead. It is open.

**How it shows.** A machine joins an elastic launch, and training succeeds before its torchrun has called the store. Every `run` then stays until that torchrun gives up, which took 97 s in the lead's run.
With all machines on one computer it took over 250 s, since the newcomer then serves a store of its own and waits for `join_timeout`. The others' commands have succeeded, and nothing is lost.

**Cause.** `run` stays for as long as any machine's command runs, and cannot see what this one waits for.

**Why it is open.** Two rules were weighed, and neither was built, since each could stop a command that is saving.

| stop a latecomer once the head's command has succeeded, if | but |
|---|---|
| it has had no slice | One that joined after the last epoch has none either. It may have become rank 0, and its script may be uploading the model. |
| its torchrun has no ranks | Nor has that one's, once its ranks have ended. To tell the two apart takes the whole history of the command's processes, and `run` only samples those. |

**Test.** `test_a_machine_that_joins_as_training_ends_holds_up_no_other` is expected to fail.
