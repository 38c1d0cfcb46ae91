# A sender that could not read kept its work

Cases: `transports/hung_sender_stops_job`, `transports/failing_sender_keeps_fetches`, `transports/two_senders_two_bad_files`.

**How it showed.** With two senders, the job stopped for good if one's mount hung, if one's reads failed while a worker had to fetch, or if each lacked a different file.

**The causes.** Nothing watched a sender's reads, and the master takes segments back only for a problem that is reported. A fetch that met a transient error was tried again
for ever, and its worker asked nobody else. And a sender holds its whole stream at a file that it lacks.

**The fixes.**
- A sender reports a problem once no read has ended for 30 s (`sender/watchdog.rs`). It counts single reads and not batches, so a slow store does not trip it. If one does all the same,
  the patience doubles, up to 8 minutes. Remote stores have timeouts of their own. The manifest, from which fingerprints come under `peers`, is watched apart.
- While reads hang, and after one has failed, it ends all its fetches. After a failure it takes one at a time until a read succeeds. Relays, and workers that dial senders, pass a sender over
  for 32 fetches once it has ended one with nothing.
- If every sender has a problem and they name different files, the master has them skip what they cannot read. Workers fetch that, and come to each sender in turn.
  Senders that name the same file hold the stream as before.

**What it cost.** A hang costs 30 s. A transient error drops the answers that were ready, and workers ask again. What is skipped is sent plain, so if the whole corpus vanishes under several
senders, that epoch may cost a pass. `SendSegments` has a new field.

**Tests.** `a_sender_whose_manifest_hangs_answers_with_no_fingerprints`, `a_sender_whose_reads_hang_says_so_and_ends_its_fetches_but_not_one_that_is_slow` and `a_sender_whose_reads_fail_ends_its_fetches_so_that_another_can_be_asked` in
`crates/node/tests/sent_bursts.rs`; `test_two_senders_that_each_lack_other_files_do_the_work_together` in `tests/test_blocked.py`.

## A false alarm

**How it showed.** `status` said that the job waited for you while every sender lacked a file, even if together they kept it going. `bench` would end there.

**The fix.** Each sender names only one file, so the master cannot know whether they lack another in common. If they name different ones, it goes by the workers: the job is blocked once trainers have waited for 5 s in which
no worker got anything. Each sender's own problem is shown at once, as before.

**Test.** `test_two_senders_with_partial_copies_block_the_job_only_with_a_file_that_both_lack` in `tests/test_blocked.py`.

## Bad sectors at every sender

**How it showed.** Two copies that each gave an error such as EIO for ten files of their own stopped the job for good. Such an error counts as transient, so it was tried again and never skipped.
With that mended, the last fetches could still hang: a relay gave them to its senders in turn, and two workers that asked in turn each met the wrong one every time.

**The fixes.** Once every sender has had a problem during a stream, and not all the same one, they skip what they cannot read, for either kind of error, until the stream ends. They then keep their work through errors,
unless they make no block for 10 s. Among senders that have all failed lately, a fetch's is drawn by lot.

**What it cost.** Each such error still pauses its sender for a second: ten bad files in each copy added about 7 s to an epoch. In an outage of a store that several senders share, they lose the chunks in hand once,
and skip a few blocks a second, which workers fetch plain. `SenderReport` has a new field.

**Tests.** `test_two_senders_whose_reads_of_other_files_keep_failing_do_so_too` in `tests/test_blocked.py`, the last tests of `crates/node/tests/total_outage.rs` and `sent_bursts.rs`, and
`workers_that_ask_in_turn_each_come_to_every_sender_that_has_failed` in `crates/node/src/relay/tests.rs`.

## Several large samples that had changed in one copy

Found by a tester of the core (`one_bad_sender_stops_the_job`), under all three transports.

**How it showed.** One of two senders had three samples of 30 MB that were damaged in the middle. A worker that had to fetch them never got them, and the link stayed full.

**The cause.** A large sample shows that it has changed only at its end, and the sender withheld only the first that it had found. Of any other it sent all but the last stripe. The worker took that
from the next sender in turn, found the hash wrong, and asked for the whole again: from the bad sender, whose turn it was.

**The fix.** A sender withholds every sample that has failed after its first stripe. It reads them in turn with the first, so each is served again once it is put back.

**What it cost.** With several such samples the first is read every two seconds, and not every second.

**Test.** `a_sender_withholds_every_large_sample_that_it_found_changed_until_that_one_is_put_back`, in `crates/node/tests/sent_bursts.rs`.
