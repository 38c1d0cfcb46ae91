# Listening at the wrong address

Found in the review of 0.1.0. Cases: `transports/standby_picks_the_interface`, `transports/sender_keeps_old_address`.

**How it showed.** A sender beside a standby whose name resolves to 127.0.1.1 listened on loopback, and one with no route to the standby exited. A sender whose machine
got a new address went on naming the old one. Either way the job hung, and `status` blamed the workers.

**The cause.** The default interface was the way to the master dialled last, and nodes dial standbys to ask how they stand. The address was then kept for life.

**The fix.** The machine names the master that has welcomed it (`Action::Follow`). Once a second the event loop looks whether the listener's address is still the machine's own. If not,
or if it is loopback and the master no longer is, it listens anew, and the node reports that. Workers under `peers` do the same. A node never moves to loopback.

**What it cost.** One `bind` a second.

**Tests.** `test_the_way_to_a_standby_has_no_say_in_where_a_sender_listens` and `test_a_machine_that_gets_a_new_address_is_dialled_there` in `tests/test_networks.py`.
