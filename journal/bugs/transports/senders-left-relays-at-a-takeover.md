# Senders hung up on sound relays at a takeover

**Found by** the simulation, in seed 500181000425.

**How it showed.** With three relays, a master's crash had 102 kB sent twice, where 96 KiB are allowed.

**Cause.** A new master lists relays one by one, as they find it. Senders hung up on the others for a few milliseconds, and those dropped all that they held.

**Fix.** For half a second after a welcome, a sender keeps its working links to relays that are not listed. Workers already gave relays that time.

**Tests.** That seed, and `a_relay_has_time_to_find_a_new_master_before_its_bursts_are_sent_again`.

**Cost.** A relay that hangs just then is given up half a second later.
