# A failed listing passed for an erasure

**Found by** a tester's reading.

**How it showed.** A sender with no file descriptor left named no problem with its erasure, though it could open no copy.

**Cause.** A staging root that could not be listed counted as empty. A folder whose first listing failed could be noted as clean, with its lists of contents unread.

**Fix.** The sweep reports a failed listing, as it does a copy that it cannot write, and tries again. Only a folder that is missing or closed to the user counts as empty.

**Test.** `test_a_sender_with_no_descriptor_left_reports_no_erasure_as_done`.
