# A sender that could not see `--manifest` kept taken-down samples

Found by a tester of the fixes to automatic senders.

**How it showed.** With a `--view` and a manifest's path that only the head had, 9 of 12 taken-down samples stayed in other machines' mirrors.

**Cause.** An automatic sender now fetches the manifest, so nothing showed that it could not read the takedowns beside it.

**Fix.** The probe also asks for `--manifest`, and a last holder gives up if that is missing or denied. That costs each holder one request.

**Tests.** `test_a_machine_that_cannot_see_the_takedowns_gets_no_share` and `test_a_last_holder_that_may_no_longer_read_the_takedowns_gives_its_share_up`, in `tests/test_lasting_shares.py`.
