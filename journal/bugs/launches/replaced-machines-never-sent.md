# Replaced machines never became senders

Found by a tester of stores.

**How it showed.** Four equal machines staged a quarter each. After two or three had been replaced between launches, the job was refused for want of room, though the newcomers' disks were empty.

**Cause.** A resume took no new automatic sender, since that would have had to index all of the corpus alone.

**Fix.** A vacant share goes to any machine that can read the store and has room, and that machine fetches the manifest. See [shares last, and one machine asks](../../shares-last-and-one-machine-asks.md).

**Tests.** `test_a_new_machine_takes_over_the_share_of_the_one_that_it_replaces` in `tests/test_lasting_shares.py`, and `shares_last_and_their_holders_change` in the head's simulation.
