# Followers stayed with a master whose name had moved

Found in the review of 0.1.0.

**How it showed.** The master's name was pointed at a replacement. Half of the workers stayed connected to the old one, and neither had a quorum.

**Cause.** A node probed every address but its present one.

**Fix.** After 5 s without a quorum it probes that too, and tells the masters apart by their ballots.

**Cost.** A connection a second from each node, to a master that lacks a quorum.

**Test.** `test_followers_find_the_master_that_their_one_address_has_come_to_lead_to` in `tests/test_two_masters.py`.

**Cases.** `masters/moved_address_strands_followers`.
