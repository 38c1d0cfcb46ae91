# A standby voted over a record that it knew

**Found by** a tester of the masters' elections. It is open.

**How it showed.** Two masters and the three first workers were wiped. A worker that had been added kept its disk, and reached m1, whose `status` showed epoch 1.
`init` at m0 alone said that the job was founded, and in 5 of 10 runs epoch 0 was released again, with a dropped sample. With both addresses, as the guide gives it, `init` was safe.
Likewise, after the ledgers and members were restored, m0 led from epoch 1 though a removed worker had shown epoch 3 to m1.

**Cause,** from reading the code. `report_on_ledger` and `serve_peer` go by a master's ledger. A record that it has adopted from a worker is not there yet, so it reports a blank ledger, and votes.

**Tried.** The standby set `follows_another_run` for an asker with no record, and that master then founded nothing. We built it with and without the condition that a connected worker still holds the run.
`init` said that the job was founded in all 5 runs, and we did not trace why. It was undone.
It is left to try that a standby reports and serves the later of its ledger and a committed record that it has adopted.

**A smaller one.** A master [waits 2 s in all](bug-a-ballot-overtook-a-guests-record.md) for guests with later records, and counts that time also while no ballot could pass. So a guest that stalls early uses it up for the next. No fix was tried.

**Tests.** `test_shown_records.py`.
