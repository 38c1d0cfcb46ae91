# Hellos filled the master's memory

Found by a tester of security. Forty idle callers with the worker's key held 1.2 GB, by long addresses of masters, or by the checkpoint in their course.

**Cause.** Fields were bounded one by one, where they were used, and two later ones were missed.

**Fix.** The bound is now on the whole message, where it is decoded (`wire/src/bounds.rs`): 64 KiB, unless that file says what bounds it instead. So a new field or message is short by default.
A course's checkpoint shares the budget of guests' checkpoints. A guest also no longer replaces the list of masters that commands dial.

**Test.** `long_hellos_do_not_add_up`, `no_field_that_a_node_may_add_makes_a_hello_or_a_heartbeat_long` and `a_guest_does_not_change_where_commands_look_for_masters`.
