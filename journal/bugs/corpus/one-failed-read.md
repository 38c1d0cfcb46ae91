# One failed read ended a sender, or indexing

Found by [a search of new ground](../../searching-new-ground.md).

**How it showed.** A sender restarted without its staged copies while a file was changed, or its store was down. It exited with 2, so the job never named the file, and did not go on when that was put back.
And a single reply that broke off ended indexing, if the web server gave no ETag.

**Cause.** A sender stages before it joins the job, and forgave only a missing folder there. object_store goes on with a broken reply only under an ETag.

**Fix.** A sender that cannot read a file joins all the same. Its reads stage what is missing, or report why they cannot, as when a copy is lost in mid-job. It still exits if it cannot write its staging folder.
A reply with no ETag that breaks off is asked for twice more.

**Cost.** Such a sender stages one file at a time.

**Tests.** `test_a_sender_that_has_to_stage_a_changed_file_waits_for_it` in test_blocked.py; `test_bad_replies_stop_indexing_and_only_delay_a_sender_that_stages` and `test_indexing_asks_again_for_a_reply_that_breaks_off` in test_stores.py.
