# Messages that grew with the job

Found in the review of 0.1.0. Cases: `disk/long_slice_never_arrives`, `disk/long_needs_cut_the_link`.

**How it showed.** With no fault at all, a slice of 2.6 million token windows was released and never reached its trainer. And a worker with
7 million exceptions to the layout was cut off by the master, again and again.

**Cause.** A message may have 32 MiB, and a link is cut once 256 MiB wait on it. The worker queued all pages of a listing at once, and its needs were one message.
Three more had the same root:

- The master queued every worker's needs at once for a sender that came in mid-stream.
- The validation part was listed as the slice was.
- Each request for an epoch had the index read anew. A trainer that polled with a timeout shorter than that read never got its slice.

**Fix.** Whoever takes a long thing asks for each next page: a trainer for entries (`worker/trainers/pages.rs`), and the master or a sender for needs (`needs_pages.rs`).
A sender gets no segments while needs are still to go to it. The lookup of a whole slice is shared by all requests and outlasts them, and once pages flow only silence ends a trainer's wait.

Every other message was checked. Fetches, fingerprints, receipts, discards and class names have fixed bounds. Rosters, addresses, checkpoints and the status grow with the workers only.

**Cost.** A round trip for each 8,192 entries, and for each 262,144 samples of needs. Both protocols have a new version. A call can outlast its timeout by the time that the listing takes.

**Tests.** `test_a_slice_whose_keys_take_hundreds_of_megabytes_arrives`; `a_trainer_that_keeps_giving_up_does_not_begin_its_listing_anew`, `a_listing_that_gets_on_outlasts_the_timeout`,
`long_needs_go_to_the_master_a_page_at_a_time`, `a_new_sender_gets_long_needs_at_its_own_pace_and_no_work_before_it_has_them_all`.
