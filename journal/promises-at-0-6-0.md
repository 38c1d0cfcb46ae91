# The promises at 0.6.0

A reader who had not written the code compared the documents of 0.5.0 with those of 0.4.0, and with each other. That found 21 promises that had become weaker, and 17 places where two pages disagreed.
A tester who followed the guides found eight more false sentences and messages. This entry says how each was settled before 0.6.0.

The rule was to let the code decide what the pages say, and never to call a weaker sentence a fix. *Listed* means that the shortfall is among [the known issues](../README.md#known-issues), with a test that is expected to fail.
*Run* marks what was run again for this entry, on `53e944e4`. The rest was settled by reading the code and its tests.

## Promises that had become weaker

| | at 0.5.0 | settled |
|---|---|---|
| 1 | A job that was given an old copy of its manifest, while the share was not mounted, trained on samples that had been taken down. | **Fixed:** [the record has the place](the-place-is-in-the-record.md), and a move must be declared (run: `test_an_old_copy_does_not_stand_in_for_a_share_that_is_not_mounted`). Listed: links to stale copies, and the upgrade of some old jobs. |
| 2 | An early start read 1.26 passes from a slow store, and its test's limit of 1.2 had become an expected failure. | **Fixed.** The limit is 1.2 again, and the three transports read 1.07, 1.08 and 1.08 (run: `test_a_life_reads_the_store_once`). |
| 3 | A refill past three silent senders took 110 s. | **Fixed:** [the waits run side by side](waits-that-run-side-by-side.md) (run: `test_several_silent_senders_cost_a_refill_only_one_wait`). |
| 4 | A machine that freezes in a rendezvous could end the launch, and a replacement at another address took over no standby master. | **Both listed.** The first is torchrun's own. |
| 5 | The store was read again by a new head, twice for one huge file, and sample by sample for scattered reads. | The first two are **fixed**, by [passing the manifest on](passing-the-manifest-on.md) and by [stripes](stripes-of-one-large-file.md) (run). Scattered reads with no room for mirrors are **listed**. |
| 6 | A changed mix had senders send up to an epoch again. | **Listed.** |
| 7 | In the simulation, a relay repeated fetches that only waited for the link, and a read after a wipe waited for samples that had come. | **Both fixed**, with tests in `crates/sim/tests/situations.rs`. A fetch that is repeated without relays is listed. |
| 8 | At the reference job's rate for each worker, `ring` was 30% and `grid` 89% over the time of their bytes. | **Still missed** [at that rate](the-main-job-with-slow-machines.md), on machines whose bare loop was too slow for it. At half the rate `ring` is 3% over. No test judges time, so this stands in [the benchmarks](../docs/benchmarks.md#separate-machines). |
| 9 | From 32 KiB, reading a slice back compared a checksum, and not the hash. | **Kept by design:** [it finds damage](warm-lanes.md), and every read by a trainer still checks the hash. [The promise](../docs/promises-in-detail.md#reading-back) says so. |
| 10 | A resumed epoch started before its data was there, by default. | **Kept by design** ([why](an-early-start-on-a-resume.md)). No read gets unverified bytes, and `early_start=False` turns it off. |
| 11 | An early start in file order no longer cost the same link bytes, and fast trainers waited for the whole pass. | **Kept by design,** since [that order](a-first-pass-in-file-order.md) reads the store in large ranges. The bound is a twelfth of the samples. |
| 12 | A resume in the present epoch no longer "transfers nothing", but fetches what had been discarded. | **The earlier sentence was wrong** for a dataset that discards, as it does [by default](no-gap-by-default.md). The later one stays. |
| 13 | A confirmed change was "never lost" only with four exceptions, of which one was a mistyped manifest URL. | That one is **fixed**: [only `index` writes a manifest](only-index-writes-a-manifest.md) (run: `test_new_machines_miss_no_drop_under_a_launch_with_a_mistyped_url`). [The others](../docs/recipes.md#where-changes-are-kept) give new machines no copy of the change, so nothing could tell them. |
| 14 | Under `peers`, a worker could reserve an eighth of a slice less than its budget. | **Kept by design.** The budget is still never exceeded, and a full disk still cannot deadlock the job. |
| 15 | A worker could be evicted after 3 s, and not 10 minutes. | **Kept by design:** only if [all other trainers have gone on without it](the-trainers-word.md). `--evict-after never` turns it off. |
| 16 | A record that only an added or removed worker has lasted only while that worker stayed connected. | **Kept,** and stated in [the fault model](../docs/promises.md#where-that-ends). It takes the loss of every ledger's and every member's copy. |
| 17 | An etcd that refuses connections paused training. | **Kept by design.** To go on let an earlier launch overwrite checkpoints, and [one claim](one-claim-in-etcd.md) now fences every command. |
| 18 | A master that was started by hand exited on a missing manifest, and mirrors could fill nine tenths of a disk. | **Both kept by design.** The first [guards the job's changes](a-missing-manifest-is-never-a-first-start.md), and `--keep-trying` waits instead. [Mirrors give way](mirrors-that-give-way.md) to what a job needs; the moment in which they reach a quota is listed. |
| 19 | A prefetcher that swallowed an error skipped the rest of an epoch, a lone `peek` could hang, and a stage that copies items could reorder them unnoticed. | The first is **fixed**: [the error stands](only-the-loop-gives-samples-up.md) (run). The second is **listed**. The third is listed as a buffer of your own that a commit passes over. |
| 20 | The runs of 1,000 and 4,000 workers, and of whole multicast jobs, had left the benchmarks. | **Not repeated.** The benchmarks [say so](../docs/benchmarks.md#not-measured), and link [the earlier figures](figures-from-before-0-5-0.md). |
| 21 | A standby could not begin a launch whose first master had died in mid-ballot, and two ways to found a job twice were suspected. Only the journal said so. | Both ways were real, and are **fixed**: [a launch needs every ledger](a-launch-needs-every-ledger.md). That cost is now in the changelog, the upgrade steps and the troubleshooting guide. |

## Pages that disagreed

| | the disagreement | what the code does, and every page now says |
|---|---|---|
| 1 | Whether a node writes a manifest at a URL that has none. | Only `reshuffle index` does. |
| 2 | Whether a node that is given another job's manifest indexes again, or exits. | It uses the one that `index` has set aside, and otherwise exits with 2 (run). It indexes again only with no `--manifest`, or a damaged one. |
| 3 | Whether a later launch can have samples that were taken down. | None has them, except that the validation split keeps its own copy, with a warning. A line with another manifest is refused on machines that have the record; the exceptions are listed. |
| 4 | What `RESHUFFLE_NO_TAKEDOWNS=1` waives. | The refusal of keys that cannot tell whether there is a takedown, and the wait in an outage. A job with readers must still read its change files. |
| 5 | Whether a trainer that asks again can get a dropped sample. | No slice that a process gets anew has one. A process that asks again for the slice that it is reading keeps it if no master answers, which is listed. |
| 6 | Which resumed epochs start early. | Only one that a PyTorch dataset resumes and that the job is in, unless trainers ask. |
| 7 | Whether a request stands after a `Timeout`. | Each page had half of it. It counts while its trainer waits, and afterwards until that rank asks for something else. |
| 8 | How far training gets with no master. | To the end of the epoch, or with `--rounds` of the round. |
| 9 | Whether a lost worker can end a job. | `run` exits with 2 if it cannot evict it, which is listed. Other jobs wait. |
| 10 | Whether the bucket is read once. | Once, if mirrors fit, or under `peers` with a manifest. The README's limits now say that it can be more. Three such cases are listed; the 1.7 passes of 64 senders among 240 machines are computed, and have no test. |
| 11 | Whether an early start adds a tenth or a quarter to the bytes that are read. | Under a tenth; see 2 above. The test allows a fifth. |
| 12 | Whether senders send any later sample under `peers` with no fault. | They do for a peer that lags far behind. The promise now names slow peers and links their rules, and a machine that is merely busy is listed. |
| 13 | Whether every checkpoint resumes on any number of machines. | Three kinds raise instead, and lose nothing: from unequal positions, from within a step of readers, and from within a split model's turn. [The guide](../docs/resuming.md) now names all three at its top, and the README no longer says "any". |
| 14 | Whether the transport affects the slices, and whether the default shuffle is independent. | The transport picks the default scheme, and nothing else. The default is independent under `peers`, and so under `run`, but not under `up` or `master`. New machines that take another default are listed. |
| 15 | Whether an epoch can begin on damaged data. | It can, if the damage is under 5 s old, which is listed. The trainer's read then catches it. |
| 16 | Whether every earlier job resumes. | On new disks, some jobs of 0.3.0 need their manifest or are refused. Those are listed, and the upgrade guide now begins with that. |
| 17 | Whether `laggards="skip"` acts one epoch behind, or two. | When one rank needs epoch 5 while another is in 3, so a whole epoch lies between them. The guide that said two is corrected. |

## False sentences and messages

| | at 0.5.0 | now |
|---|---|---|
| 1 | The steps for erasing a takedown left its bytes in finished jobs' folders. | [The guide](../docs/takedowns.md#erasing-the-bytes-where-no-job-runs) names those folders. |
| 2 | The refusal of a manifest that lacks a takedown advised `--new-job`, which trains on the sample. | It names the job's manifest, and `--moved-from`. |
| 3 | `status` on a machine with no master asked for the very folder that it had been given. | It names the master's address (run). |
| 4 | `--staging` was said to relieve a full `~/.cache`, though a manifest's download still goes there. | The guide names `XDG_CACHE_HOME`. |
| 5 | A job that had dropped nothing was said to have "added or dropped samples". | [It is said to have been begun](bugs/status/two-messages-misled.md) under other settings. |
| 6 | An error named a manifest's copy in the cache, and not its URL. | It names the URL (run). |
| 7 | A mistyped `--corpus` was reported only as a file that had gone missing. | The error also says to correct `--corpus` (run). |
| 8 | `--port 7402` is refused beside a job on the default ports, whose metrics take 7401. | **Still so** (run). The guide says to take a port such as 7500. |
