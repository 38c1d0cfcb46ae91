# An earlier share of another source took a sender's room

Found by a tester of the fixes to automatic senders.

**How it showed.** A mixture on tight disks was refused for want of room after an upgrade, or with another `--senders`.

**Cause.** Sources are now dealt together, but a sender that was short of room looked only in the folder of the source that it was staging.

**Fix.** It then deletes its earlier share in all sources' folders, and stages again.

**Test.** `test_an_earlier_share_of_another_source_makes_room` in `tests/test_lasting_shares.py`.
