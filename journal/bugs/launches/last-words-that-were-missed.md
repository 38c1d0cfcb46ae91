# Last words that were missed

**Found by** a tester of launches. A machine that was cut off for 8 s as an elastic launch began exited with 2. And a spare exited with 2 after a success, if a machine had been cut off for 6 s just then.

**Cause.** The word to start over was said once, and a machine left 3 s after a success whether the head had heard or not.

**Fix.** A machine of an elastic launch whose command never began starts over under any new head. One that has succeeded stays until the head has heard, refuses connections, or has been silent for 35 s.

**Cost.** After a lost head, such a machine exits up to 35 s after its command, and not 3 or 15 s.

**Tests.** `test_a_machine_that_missed_the_word_to_start_over_joins_the_next_launch`, `test_a_spare_exits_with_0_though_a_machine_was_cut_off_as_its_command_succeeded`.
