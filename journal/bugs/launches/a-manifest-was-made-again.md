# A new head or master read the whole store for a manifest that others had

Found by a tester on 128 separate machines, and for the new head by a test of many senders.

**How it showed.** The replacement of a standby master's machine held everybody up for 30 s, ran no master, and went on to read 105 GB for nothing. A relaunch under a new head cost 2.01 passes.

**Cause.** With no `--manifest`, a machine that lacked the manifest could only index again.

**Fix.** The head names machines that have it, and it is fetched by its digest. Every machine that reads the corpus offers its copy for the whole launch. If indexing is still needed and takes too long, its reads are now stopped. See [shares last, and one machine asks](../../shares-last-and-one-machine-asks.md).

**Tests.** `test_the_replacement_of_a_masters_machine_does_not_read_the_whole_store` and `test_a_new_head_fetches_the_manifest_from_the_only_sender_of_the_last_launch` in `tests/test_lasting_shares.py`, and `test_a_relaunch_whose_head_is_new_reads_only_the_lost_share_again`.
