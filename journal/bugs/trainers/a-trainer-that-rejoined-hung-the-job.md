# A trainer that rejoined hung the job

**Found by** a tester's case of launches, in one run of three under load. An evicted machine came back, and its trainer resumed at the epoch that the others were in. It waited for ever, and they waited for it at the next.

**Cause.** A worker never passes on a request for a release that was made without it, since that would have the epoch redone. It only said so in the wait's text. And `run` started the command at any moment of that epoch.

**Fix.** `Worker.epoch` raises `Refused`, and names the next epoch. It waits 5 s first, so programs that poll with short timeouts and read `has_slice` go on as before.
In a fixed launch, `run` starts the command only once a member asks for another epoch, by when the program has saved that one's number.

That wait ends after a quarter of `--launch-timeout`: the others may be in a rendezvous that needs this very command, which looks just like a long epoch. Both ends of the wait [bred a bug](../launches/a-rejoiner-ended-the-launch.md).
An empty slice in place of the error was weighed. A trainer would then count the epoch as done, and save that, while the others were still in it.

**Tests.** `test_a_trainer_that_rejoins_is_answered_for_an_epoch_that_was_released_without_it`, `test_the_command_of_a_machine_that_rejoins_starts_as_the_others_end_their_epoch`.

**Cost.** That wait, if the others do need the command. A program that waited over 5 s for its `Timeout` now gets `Refused`.
