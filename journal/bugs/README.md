# Bugs

One entry for each bug: who found it, how it showed, what caused it, how it was fixed, and which test shows it. Later finds in the same place follow in the same entry.
*The review of 0.1.0* was a search for that version's bugs on real processes, before any was fixed.
A *case*, such as `corpus/tar_zero_filled`, is the script that first showed a bug. Tests have replaced those, and the history of `tests/bugs/` has them.

[Open bugs](../open-bugs.md) has the cause of each known issue. The rest are by subject.

## Trainers and frameworks

- [A saved position counted batches that had not reached the weights](trainers/position-counted-batches-handed-out.md)
- [A position stood still, and a peek used up a short rest](trainers/position-at-its-edges.md)
- [A resume cost an epoch if the last batches had taken no step](trainers/a-resume-cost-an-epoch.md)
- [A position skipped the batches that a wrapper had fetched ahead](trainers/batches-fetched-ahead.md)
- [Batches that a loop passed over were taken for ones fetched ahead](trainers/batches-passed-over.md)
- [A batch that was passed over at a prefetcher's end left the epoch unfinished](trainers/a-batch-passed-over-at-a-prefetchers-end.md)
- [Ordinary wrappers were misjudged at every step](trainers/wrappers-that-were-misjudged.md)
- [A right program could notice that its loader looked at it](trainers/a-program-noticed-the-loaders-looks.md)
- [Unequal numbers of ranks repeat or leave out many samples](trainers/unequal-ranks.md)
- [A loop that passed over a bad batch lost the rest of its epoch](trainers/a-bad-batch-ended-the-epoch.md)
- [A worker that was paused for a minute ended its trainers](trainers/a-paused-worker-ended-the-trainer.md)
- [A peek on one rank of a split model hung the job](trainers/a-peek-on-one-rank-of-a-replica.md)
- [A split model's training was served as a peek](trainers/training-was-served-as-a-peek.md)
- [A dataset that mixed samples was refused a state](trainers/mixing-was-taken-for-shuffling.md)
- [The validation split hid a data module's other validation data](trainers/the-split-hid-other-validation-data.md)
- [The Trainer's `save_state` wrote an old position](trainers/save-state-wrote-an-old-position.md)
- [A second Lightning Trainer reset the first one's position](trainers/a-second-trainer-reset-the-position.md)
- [A count from an epoch's last batch skipped the next epoch](trainers/a-last-batchs-count-skipped-the-next-epoch.md)
- [An epoch never ended under `drop_last`](trainers/drop-last-never-ended-an-epoch.md)
- [A loop that counted its batches never left a short rest](trainers/a-counted-loop-never-left-a-short-rest.md)
- [A resumed loop's last step never came](trainers/a-last-step-never-came.md)
- [A resume ran a finished epoch's number again](trainers/a-finished-epoch-ran-again.md)
- [A state was refused after a thread's whole pass](trainers/a-threads-pass-was-refused.md)
- [Batches whose gradients waited were counted after a thread's pass](trainers/gradients-waited-behind-a-thread.md)
- [A thread that fetched ahead crashed at a pass's end](trainers/a-thread-read-freed-gradients.md)
- [Ranks without the program's source got other passes](trainers/ranks-without-the-source.md)
- [Peeks and training were taken for each other in a short rest](trainers/peeks-and-short-rests.md)
- [A frozen collector hid the optimizer](trainers/a-frozen-collector-hid-the-optimizer.md)
- [Copies that a loop had joined were trained on again](trainers/joined-copies-were-trained-again.md)
- [A forward pass passed for an update by hand](trainers/a-forward-pass-passed-for-an-update.md)
- [Every new dataset began at epoch 0](trainers/every-new-dataset-began-at-epoch-0.md)
- [A pickled loader began its epoch again](trainers/a-pickled-loader-began-again.md)
- [An evaluation hid the batch that a loop held](trainers/an-evaluation-hid-a-held-batch.md)
- [The dataset, the loader and the framework each kept an epoch](trainers/epoch-had-three-owners.md)
- [A loaded state was dropped in silence](trainers/state-dropped-in-silence.md)
- [Short passes trained on the same batches](trainers/short-passes-repeated.md)
- [The Trainer's `eval_loss` was too high](trainers/eval-loss-weighed-twice.md)
- [The Trainer's `eval_loss` was multiplied by the number of ranks](trainers/eval-loss-times-the-ranks.md)
- [The Trainer's evaluation replaced labels, and kept an old collator](trainers/the-trainer-replaced-labels.md)
- [A data module of another name lost the position](trainers/a-renamed-data-module.md)
- [Lightning missed the batches whose gradients waited for the next epoch](trainers/lightning-lost-waiting-gradients.md)
- [A Lightning module that took no step was misjudged either way](trainers/lightning-took-no-step.md)
- [Lightning validated early after a resume](trainers/lightning-validated-early.md)
- [Lightning, and wrappers that read ahead](trainers/lightning-and-wrappers-that-read-ahead.md)
- [Lightning resumed a bare `EpochLoader` at epoch 0](trainers/lightning-was-given-an-epoch-loader.md)
- [Lightning could not evaluate on the training loader](trainers/lightning-evaluated-on-the-training-loader.md)
- [Accelerate could not load its state after a retry](trainers/accelerate-could-not-load-after-a-retry.md)
- [A StatefulDataLoader's state skipped an epoch if it followed `set_epoch`](trainers/a-count-of-the-epoch-before.md)
- [The validation split was divided again behind a wrapper](trainers/validation-divided-behind-a-wrapper.md)
- [Spawned ranks shared one dataset's memory](trainers/spawned-ranks-shared-a-cursor.md)
- [A pass that began before `set_epoch` mixed two epochs](trainers/pass-began-before-set-epoch.md)
- [A count or a length stood for the wrong samples](trainers/counts-that-named-no-samples.md)
- [The checks missed divisions, and ended right programs](trainers/checks-guessed-from-one-rank.md)
- [A rank of a split model aborted as it exited](trainers/a-rank-aborted-as-it-exited.md)
- [A `Subset` held out samples that had been trained on](trainers/subset-held-out-trained-samples.md)
- [An error in a transform ended the epoch in silence](trainers/transform-error-ended-the-epoch.md)
- [Validation counted samples twice, or weighed them wrongly](trainers/validation-counted-samples-unequally.md)
- [Validation raised while a lost machine awaited its eviction](trainers/validation-did-not-wait-for-eviction.md)
- [A lone survivor kept its old slice, and missed the rest](trainers/a-lone-survivor-kept-its-old-slice.md)
- [A kill during a save broke the next run of two examples](trainers/examples-killed-while-saving.md)
- [A trial run of a stage lost a sample](trainers/a-trial-run-of-a-stage-lost-a-sample.md)
- [An evaluation on the training loader chose its own slice](trainers/an-evaluation-chose-its-own-slice.md)
- [A wrapper's count resumed at the wrong samples](trainers/a-wrappers-count-on-other-ranks.md)
- [Accelerate's first step did not finish its batch](trainers/a-first-step-did-not-finish-its-batch.md)
- [`overfit_batches` gave no advice](trainers/overfit-batches-gave-no-advice.md)
- [A shuffled state of 0.3.0 lost a quarter of its epoch](trainers/a-shuffled-state-of-0-3-0.md)
- [A checkpoint named no epoch](trainers/a-checkpoint-named-no-epoch.md)
- [A cut belonged to a sample, and not to its item](trainers/a-cut-belonged-to-a-sample.md)
- [A filter and a change passed for a merger](trainers/a-filter-and-a-change-passed-for-a-merger.md)
- [A lease opened a slice with other samples](trainers/a-lease-outlived-its-history.md)
- [With readers, a removed worker's trainer hung](trainers/a-removed-workers-trainer-hung.md)
- [A resume laid its epoch out anew](trainers/a-resume-laid-its-epoch-out-anew.md)
- [A save overtook another rank's word that it had lost count](trainers/a-save-overtook-a-lost-count.md)
- [A split model resumed with other turns](trainers/a-split-model-resumed-with-other-turns.md)
- [A regrouped resume loses its store](trainers/a-regrouped-resume-loses-its-store.md)
- [A split model's first batches counted as no training](trainers/a-first-round-counted-as-no-training.md)
- [`dropped_keys` omitted a sample](trainers/dropped-keys-omitted-a-sample.md)
- [`dp_rank` was ignored before the process group](trainers/dp-rank-was-ignored.md)
- [A replica's random generators drifted apart](trainers/a-replicas-generators-drifted-apart.md)
- [A regrouped resume hung behind a prefetcher](trainers/a-regrouped-resume-hung.md)
- [A question moved the loader](trainers/a-question-moved-the-loader.md)
- [A look passed over an epoch](trainers/a-look-passed-over-an-epoch.md)
- [A prefetcher swallowed an error](trainers/a-prefetcher-swallowed-an-error.md)
- [Survivors asked a store that was gone](trainers/survivors-asked-a-store-that-was-gone.md)
- [Three waits outlasted a lost machine](trainers/three-waits-outlasted-a-lost-machine.md)
- [A peek waited for a rank that had left](trainers/a-peek-waited-for-a-rank-that-had-left.md)
- [Threads looked beyond the last batch](trainers/threads-looked-beyond-the-last-batch.md)
- [Stand-ins depended on the ranks](trainers/stand-ins-depended-on-the-ranks.md)
- [A signal became a bad sample](trainers/a-signal-became-a-bad-sample.md)
- [Virtual local ranks waited for ever](trainers/virtual-local-ranks.md)
- [Three silent defaults](trainers/three-silent-defaults.md)
- [What the rules for trainers bred](trainers/what-the-rules-for-trainers-bred.md)
- [A shuffled resume raised `StopIteration`](trainers/a-shuffled-resume-raised-stopiteration.md)
- [A count with no group served every rank](trainers/a-count-with-no-group.md)
- [`seed_everything` missed the loader](trainers/seed-everything-missed-the-loader.md)
- [A half-rewritten checkpoint passed for whole](trainers/a-half-rewritten-checkpoint.md)
- [Keys missed merged samples](trainers/keys-missed-merged-samples.md)
- [One bad sample ended a resume](trainers/one-bad-sample-ended-a-resume.md)
- [Validation's means were not exact](trainers/validations-means-were-not-exact.md)
- [A bare iterator failed in a split model](trainers/a-bare-iterator-in-a-split-model.md)
- [Each validation of a split model leaked a process group](trainers/each-validation-leaked-a-process-group.md)
- [A late rank took its replica back to an empty rest](trainers/a-late-rank-and-an-empty-rest.md)
- [The only replica was taken for two](trainers/the-only-replica-was-taken-for-two.md)
- [A state forgot that samples were dropped](trainers/a-state-forgot-a-drop.md)
- [A StatefulDataLoader's count was of other batches](trainers/a-stateful-loaders-count-of-other-batches.md)
- [A `Stream` went on where it could not be exact](trainers/a-stream-that-could-not-be-exact.md)
- [A suspension timed out a waiting trainer](trainers/a-suspension-timed-out-a-trainer.md)
- [A trainer that rejoined hung the job](trainers/a-trainer-that-rejoined-hung-the-job.md)
- [Checkpoints counted batches that had had no step](trainers/batches-that-had-no-step.md)
- [Under `drop_last` a finished epoch came again](trainers/drop-last-repeated-an-epochs-end.md)
- [Drops that were repeated as one refused a state](trainers/drops-repeated-as-one.md)
- [With readers, no one length fits every epoch](trainers/length-before-the-first-epoch.md)
- [Lightning kept an epoch's old length](trainers/lightning-kept-an-old-length.md)
- [Merged items in a resume](trainers/merged-items-in-a-resume.md)
- [Lightning misread checkpoints of 0.1.0 and 0.2.0](trainers/lightning-misread-old-checkpoints.md)
- [`pack` cast tokens to another item's type](trainers/pack-cast-tokens.md)
- [Two of PyTorch's failures came through](trainers/pytorchs-failures-came-through.md)
- [Ranks that stood apart traded samples](trainers/ranks-apart-traded-samples.md)
- [Ranks with no process group fetched earlier rounds](trainers/ranks-with-no-group-fetched-earlier-rounds.md)
- [A loop that only logged `next_epoch` lost an epoch](trainers/reading-next-epoch-lost-an-epoch.md)
- [Resumes that lay just beside the fixed ones](trainers/resumes-beside-the-fixed-ones.md)
- [Resumes without PyTorch, and a schedule that lagged](trainers/resumes-without-pytorch.md)
- [Short batches spoiled a count of samples](trainers/short-batches-spoiled-a-count.md)
- [A skipping stream hung behind unequal prefetchers](trainers/skipping-hung-behind-prefetchers.md)
- [The JAX guide miscounted its steps](trainers/the-jax-guide-miscounted-steps.md)
- [The Trainer's schedule ran out](trainers/the-trainers-schedule-ran-out.md)
- [Three leads in streams and layouts](trainers/three-leads-in-streams-and-layouts.md)
- [A branch read an added source in another order](trainers/a-branch-read-an-added-source-in-another-order.md)
- [A takedown of dropped samples voided checkpoints in a branch](trainers/a-takedown-of-dropped-samples-voided-checkpoints.md)
- [Trainers with no process group guessed](trainers/trainers-with-no-group.md)
- [A save took a count from before a restart](trainers/a-save-took-a-count-from-before-a-restart.md)
- [A shortage of threads ended a rank's listener](trainers/a-shortage-of-threads-ended-the-listener.md)
- [A loader from before the process group kept the ranks that it had guessed](trainers/a-loader-kept-the-ranks-that-it-had-guessed.md)
- [Persistent processes kept the ranks from before the process group](trainers/persistent-processes-kept-old-ranks.md)
- [An epoch from before the process group was read whole by every rank](trainers/an-epoch-from-before-the-group.md)
- [A `dp_rank` from before a restart refused a loader](trainers/a-dp-rank-from-before-a-restart.md)
- [Ranks' own states at an epoch's end wait, or part](trainers/own-states-at-an-epochs-end.md)
- [A paused store parted the ranks' counts](trainers/a-paused-store-parted-the-counts.md)
- [A second fit of one Trainer skipped an epoch](trainers/a-second-fit-skipped-an-epoch.md)
- [A resumed validation read only part of the split](trainers/a-resumed-validation-was-partial.md)
- [A dataset from a checkpoint kept one rank's share](trainers/a-pickled-dataset-kept-its-ranks.md)
- [A look at another epoch dropped a loaded state](trainers/a-look-dropped-a-loaded-state.md)
- [`eval_loss` mixed two units](trainers/eval-loss-mixed-two-units.md)
- [A dataset's copy told its ranks to the original's processes](trainers/a-copy-told-its-originals-processes.md)
- [A private job's dead worker stayed dead](trainers/a-private-jobs-worker-stayed-dead.md)
- [A new loader hid a prefetcher's error](trainers/a-new-loader-hid-a-prefetchers-error.md)

## Corpora and stores

- [Held-out data was trained on](corpus/held-out-data-was-trained-on.md)
- [With no manifest, a loader's process read a changed file](corpus/a-loaders-process-read-a-changed-file.md)
- [With a manifest at a URL, a resume waited for a corpus that was down](corpus/a-resume-waited-for-its-corpus.md)
- [A weak ETag that turned strong was taken for a change](corpus/a-weak-etag-turned-strong.md)
- [An outage ended a launch whose store had answered its probes](corpus/a-probe-was-no-answer.md)
- [A reply that broke off went on with lapsed keys](corpus/a-broken-reply-kept-lapsed-keys.md)
- [A spent `--exclude` locked new machines out](corpus/a-spent-exclude-locked-new-machines-out.md)
- [A sender had a limit on requests for each source](corpus/a-limit-for-each-source.md)
- [A reply that trickled was never asked for again](corpus/a-reply-that-trickled.md)
- [Single samples paid for repeats of whole shards](corpus/single-samples-paid-for-repeats-of-shards.md)
- [Passing errors with status 400, or as a web page, ended a launch](corpus/passing-errors-in-other-forms.md)
- [A transfer that kept flowing was given up as late](corpus/a-flowing-transfer-was-late.md)
- [An ETag in base64 was taken for weak](corpus/an-etag-in-base64-was-weak.md)
- [Senders on equal ports were called slow](corpus/equal-senders-were-called-slow.md)
- [Files that the format had dropped were samples](corpus/stale-files-were-samples.md)
- [An `--exclude` inside another was refused](corpus/an-exclusion-inside-another.md)
- [Image labels were wrong](corpus/image-labels-were-wrong.md)
- [Junk was trained on, and data was passed over](corpus/junk-was-samples.md)
- [Damaged tar shards lost samples](corpus/damaged-shards-lost-samples.md)
- [The manifest's summary was trusted too much, and too little](corpus/the-manifests-summary.md)
- [Rows differed from pyarrow's](corpus/rows-differed-from-pyarrows.md)
- [A small Parquet file aborted indexing](corpus/parquet-aborted-indexing.md)
- [Archives were cut into tokens](corpus/archives-were-tokens.md)
- [A listing was not the corpus](corpus/listings-were-not-the-corpus.md)
- [Staging stalled jobs](corpus/staging-stalled-jobs.md)
- [A file that was replaced while it was indexed gave a mixture](corpus/a-mixture-of-two-versions.md)
- [One failed read ended a sender, or indexing](corpus/one-failed-read.md)
- [Rows that compress unevenly cost over half](corpus/uneven-rows-cost-over-half.md)
- [A check of MDS shards refused sound ones](corpus/a-check-of-mds-shards-refused-sound-ones.md)
- [MDS shards of a range skipped their index](corpus/mds-shards-skipped-their-index.md)
- [A stale compressed MDS shard passed](corpus/a-stale-compressed-mds-shard-passed.md)
- [A web server's failure hid a file beside the shards](corpus/a-failure-hid-a-file-beside-the-shards.md)
- [A cached manifest vouched for MDS shards against a later index](corpus/a-cached-manifest-outlived-an-mds-index.md)
- [A range skipped the state of a saved dataset](corpus/a-range-skipped-the-state-of-a-saved-dataset.md)
- [A shard's checksum file was a sample](corpus/checksum-files-were-samples.md)
- [Indexing again forgot a wrong checksum](corpus/indexing-again-forgot-a-wrong-checksum.md)
- [MDS shards in three of Streaming's codecs are refused](corpus/mds-shards-in-other-codecs.md)
- [One odd answer to a HEAD left a shard out](corpus/a-head-overruled-the-listing.md)
- [A maintenance page ended a launch, and other small finds in stores](corpus/a-maintenance-page-ended-a-launch.md)
- [A master waited for ever for a store at a mistyped address](corpus/a-mistyped-store-was-waited-for.md)
- [A new job with `--manifest` trained on the old bytes of a changed file](corpus/a-new-job-trained-on-old-bytes.md)
- [A new master had ranges read again](corpus/a-new-master-had-ranges-read-again.md)
- [A tar shard with ACLs was called damaged](corpus/a-newline-in-a-pax-value.md)
- [A page that was no listing ended the corpus](corpus/a-page-that-was-no-listing.md)
- [A table's deleted rows came back under narrow keys](corpus/a-table-under-narrow-keys.md)
- [A list that could not be parsed counted as none](corpus/an-unreadable-list-counted-as-none.md)
- [Validation files and cached sources skipped the checks](corpus/checks-that-were-skipped.md)
- [A card's default came twice](corpus/configurations-that-share-rows.md)
- [Faults that only a neighbouring file shows](corpus/faults-that-only-a-neighbour-shows.md)
- [`fields` gave an entry with no extension](corpus/fields-gave-an-entry-with-no-extension.md)
- [A file that was added while senders indexed ended the launch](corpus/file-added-while-senders-index.md)
- [`reshuffle index` kept a damaged manifest](corpus/index-kept-a-damaged-manifest.md)
- [Lists of splits that were typed otherwise were passed over](corpus/lists-that-were-typed-otherwise.md)
- [Links let held-out files into training](corpus/links-let-held-out-files-in.md)
- [Signed beside unsigned token files were logged as signed](corpus/mixed-token-types-were-logged-as-signed.md)
- [Every sender read all of a copied corpus](corpus/every-sender-read-a-copied-corpus.md)
- [Senders waited for a shared staging folder](corpus/senders-waited-for-a-shared-folder.md)
- [Mirrors took room that a job needed](corpus/mirrors-took-room-that-a-job-needed.md)
- [Mirrors could take a pod's disk, or its memory](corpus/mirrors-could-take-a-pods-disk-or-memory.md)
- [A server with a short backlog slows indexing](corpus/a-short-backlog-slows-indexing.md)
- [A damaged mirror that could not be deleted stopped the job](corpus/a-damaged-mirror-could-not-be-deleted.md)
- [Sources of one file all went to the first sender](corpus/sources-all-went-to-the-first-sender.md)
- [Shards of few samples were mirrored on the wrong senders](corpus/shards-of-few-samples-were-read-twice.md)
- [Very uneven shards were read twice](corpus/uneven-shards-were-read-twice.md)
- [Ordinary servers were refused](corpus/ordinary-servers-were-refused.md)
- [Two overlapping runs of `index` lost the manifest that they replaced](corpus/overlapping-indexing-lost-a-manifest.md)
- [The guide said that compression never changes slices](corpus/the-guide-on-gzipped-shards.md)
- [The job's own files became samples](corpus/the-jobs-own-files-became-samples.md)
- [A denial switched a check of the corpus off](corpus/a-denial-switched-a-check-off.md)
- [A list whose lines ended in carriage returns gave only its first key](corpus/a-list-with-carriage-returns.md)
- [A JSON array passed as one row and many bad ones](corpus/a-json-array-passed-as-one-row.md)
- [A mixture's sources were never compared](corpus/sources-were-never-compared.md)
- [Links and copies doubled samples, or leaked held-out ones](corpus/links-and-copies-doubled-samples.md)
- [A saved dataset trained on its other splits](corpus/a-saved-dataset-trained-on-its-other-splits.md)
- [The advice to exclude a denied README was refused too](corpus/the-advice-to-exclude-a-denied-readme-was-refused.md)
- [`--train-on` made data of token files' indexes](corpus/train-on-made-data-of-token-indexes.md)
- [Repairs read the store without end](corpus/repairs-read-the-store-without-end.md)

## Additions, drops and manifests

- [A deleted, dropped shard of a range stopped launches and additions](changes/a-deleted-shard-of-a-range.md)
- [An addition took takedowns and views for samples](changes/an-addition-took-takedowns-for-samples.md)
- [Without conditional writes, one job's drop overwrote another's](changes/one-drop-overwrote-another.md)
- [A row that was down by its bytes returned under other columns](changes/a-row-that-was-down-by-its-bytes-returned.md)
- [`index` passed over takedowns that it could not follow](changes/index-passed-over-what-it-could-not-follow.md)
- [Ties of rows to their files bred two bugs, and came too late](changes/ties-to-files-bred-two-bugs.md)
- [A takedown that was made during `index` was not followed](changes/a-takedown-during-index-was-not-followed.md)
- [A takedown missed the other manifests of its place](changes/a-takedown-missed-the-other-manifests.md)
- [Files that looked equal swapped names](changes/files-that-look-equal-swapped-names.md)
- [A link lost its takedown's manifest](changes/a-link-lost-its-takedowns-manifest.md)
- [A touched file stopped a former manifest](changes/a-touched-file-stopped-a-former-manifest.md)
- [A move waited for an added manifest that had moved](changes/a-move-waited-for-an-added-manifest.md)
- [Takedowns were read one by one](changes/takedowns-were-read-one-by-one.md)
- [Carrying a takedown over had four gaps](changes/carrying-a-takedown-over-had-four-gaps.md)
- [A moved place hid its former manifests](changes/a-moved-place-hid-its-former-manifests.md)
- [A failed `index` left a demand for its draft](changes/a-failed-index-left-a-demand-for-its-draft.md)
- [Deleting another manifest's folder stopped a job](changes/deleting-another-manifests-folder-stopped-a-job.md)
- [A holder kept a rewritten shard under `--manifest`](changes/a-holder-kept-a-rewritten-shard-under-a-manifest.md)
- [The trail forgot where a link had moved on to](changes/the-trail-forgot-where-a-link-had-moved-on-to.md)
- [An addition brought a renamed row back](changes/an-addition-brought-a-renamed-row-back.md)
- [Each reader had its own idea of where a link had led](changes/each-reader-had-its-own-places.md)
- [Views and added manifests were not found through a link](changes/two-names-were-not-followed-through-links.md)
- [The marks of new bytes stopped a job on an older manifest](changes/marks-of-new-bytes-stopped-an-older-job.md)
- [A takedown through a folder's link missed the running job](changes/a-takedown-through-a-folders-link-missed-the-job.md)
- [Only a master's memory knew where a link had led](changes/only-a-masters-memory-knew-where-a-link-led.md)
- [A declared move left the highest epoch, or another line's drops, behind](changes/a-move-left-more-behind.md)
- [A cache that gave no age hid a takedown](changes/a-cache-with-no-age-hid-a-takedown.md)
- [A takedown on a job's copy of an added manifest bound nothing](changes/a-takedown-on-a-copy-of-an-added-manifest.md)
- [A view that was made through a link lay beside the link](changes/a-view-lay-beside-a-link.md)
- [`index` took down a new partition's row](changes/index-took-down-a-new-partitions-row.md)
- [A takedown in a new partition stopped a job on an old one](changes/a-new-partitions-takedown-stopped-a-job.md)
- [A key in another manifest's folder stopped a job](changes/another-folders-key-stopped-a-job.md)
- [A move was refused for a drop on another view](changes/a-move-was-refused-for-another-views-drop.md)
- [A web server that answered queries with 405 had no manifest](changes/a-server-that-refused-queries-had-no-manifest.md)
- [A move checked only where its link led now](changes/a-move-checked-where-a-link-led-now.md)
- [On WebDAV one takedown overwrote another, or left half a file](changes/webdav-overwrote-a-takedown.md)
- [A link that moved on took a running job along](changes/a-link-took-a-job-along.md)
- [The former manifest at a URL did not serve all jobs](changes/a-former-manifest-at-a-url-was-of-no-use.md)
- [The advice to make a view made another manifest](changes/the-advice-to-make-a-view-made-another-manifest.md)
- [A cache hid a takedown](changes/a-cache-hid-a-takedown.md)
- [A manifest that was set aside lost its takedowns in a bucket](changes/a-set-aside-manifest-in-a-bucket.md)
- [A file that was seen, and could not be read, counted as missing](changes/a-file-that-could-not-be-read-counted-as-missing.md)
- [A running job asked only for the next takedown's number](changes/a-look-asked-only-for-the-next-number.md)
- [`index` passed over a new file under a name that was taken down](changes/index-passed-over-a-new-file.md)
- [Once a bucket had grown, our advice led away from its takedowns](changes/a-grown-bucket-led-away-from-its-takedowns.md)
- [A sender put its old manifest back, and a takedown hit another row](changes/a-sender-put-an-old-manifest-back.md)
- [`index` replaced a link, and so lost its takedowns](changes/index-replaced-a-link.md)
- [A launch wrote a manifest at any URL that had none](changes/a-launch-wrote-the-manifest.md)
- [A trial cost a job its changes](changes/a-trial-cost-a-job-its-changes.md)
- [A slow change went to the next job](changes/a-slow-change-went-to-the-next-job.md)
- [A new job took the last one's samples for others](changes/a-new-job-took-the-last-ones-ids.md)
- [A worker kept an addition that was not the job's](changes/a-worker-kept-an-addition-that-was-not-the-jobs.md)
- [A sender kept a change that its job had lost](changes/a-sender-kept-a-lost-change.md)
- [A sender or relay that had missed an addition served nobody](changes/a-sender-that-missed-an-addition.md)
- [An addition brought tokens of another width](changes/an-addition-of-wider-tokens.md)
- [An addition overlooked shards that were rewritten at the same size](changes/an-addition-overlooked-rewritten-shards.md)
- [An addition overlooked a rewritten Parquet file](changes/an-addition-overlooked-a-rewritten-table.md)
- [A job's old shards stopped an addition](changes/old-shards-stopped-an-addition.md)
- [A new sender of a grown corpus stalled its job](changes/a-new-sender-of-a-grown-corpus-stalled.md)
- [Changes were kept beside no manifest](changes/changes-were-kept-beside-no-manifest.md)
- [A moved manifest had no note of epochs](changes/a-moved-manifest-had-no-note-of-epochs.md)
- [A `chmod` kept a lost manifest from being made again](changes/one-time-of-a-file-misled.md)
- [A machine that indexed during a launch kept dropped samples](changes/a-machine-that-indexed-late-kept-dropped-samples.md)
- [A damaged manifest stopped a job whose corpus had grown](changes/a-damaged-manifest-and-a-grown-corpus.md)
- [A deleted shard left new files, and other finds in pinned corpora](changes/a-deleted-shard-left-new-files.md)
- [A job's own changes made its corpus look like another](changes/a-jobs-own-changes-made-it-another.md)
- [A manifest that was set aside forgot its drops](changes/a-manifest-that-was-set-aside-forgot-its-drops.md)
- [A master with `--manifest` and no `--corpus` kept no change files](changes/a-master-dropped-its-manifest-flag.md)
- [A node replaced another job's manifest](changes/a-node-replaced-another-jobs-manifest.md)
- [A power cut emptied the manifest that `run` keeps](changes/a-power-cut-emptied-the-kept-manifest.md)
- [Added images had no labels](changes/added-images-had-no-labels.md)
- [Errors advised deleting a sound manifest, and flags that were refused too](changes/advice-to-delete-a-sound-manifest.md)
- [An absent source, or a README in a mount point, stopped a pinned job](changes/an-absent-corpus-stopped-a-pinned-job.md)
- [An addition doubled files, and brought dropped ones back](changes/an-addition-doubled-files.md)
- [An addition forgot what its source had settled](changes/an-addition-forgot-what-its-source-had-settled.md)
- [An addition rewrote epochs that had checkpoints](changes/an-addition-rewrote-released-epochs.md)
- [An addition was confirmed before its manifest was kept](changes/an-addition-was-confirmed-without-its-manifest.md)
- [An addition was read unlike its source](changes/an-addition-was-read-unlike-its-source.md)
- [A corpus in another place passed for the job's](changes/another-corpus-passed-for-the-jobs.md)
- [Change files were passed over in three more ways](changes/change-files-were-passed-over.md)
- [Changes were confirmed that new machines could not find](changes/changes-were-confirmed-with-no-place.md)
- [Confirmed changes of the corpus were forgotten](changes/confirmed-changes-were-forgotten.md)
- [The drops of two sides made an impossible record](changes/united-drops-made-an-impossible-record.md)
- [Three more ways in which `corpus add` mistook a copy](changes/three-more-ways-to-mistake-a-copy.md)
- [Machines with other views or manifests formed one launch](changes/machines-with-other-views-formed-a-launch.md)
- [A blank master ignored its `--view`](changes/a-blank-master-ignored-its-view.md)
- [An addition rewrote the epochs of another order](changes/an-addition-rewrote-another-orders-epochs.md)
- [A takedown missed a row whose type had changed](changes/a-takedown-missed-a-retyped-row.md)
- [A takedown on a manifest of 0.3.0 did not follow its rows](changes/a-takedown-on-an-old-manifest-followed-nothing.md)
- [An added snapshot brought excluded and held-out files](changes/an-added-snapshot-brought-excluded-files.md)
- [A line without `--readers` lost its job's changes](changes/a-line-without-readers-lost-its-changes.md)
- [A trial and its job missed each other's drops](changes/two-schemes-under-one-name.md)
- [Indexing anew brought an unnamed job's dropped samples back](changes/indexing-anew-brought-an-unnamed-jobs-drops-back.md)
- [An addition changed epochs that were not noted](changes/an-addition-changed-epochs-that-were-not-noted.md)
- [A job that stopped just after a release had not noted it](changes/a-release-came-before-its-note.md)
- [A repeated change was refused for an earlier failure](changes/a-repeated-change-was-refused-for-an-earlier-failure.md)
- [The batch script overrode a settings file](changes/the-batch-script-overrode-a-settings-file.md)
- [Change files that could not be read counted as none](changes/unread-change-files-counted-as-none.md)
- [Removals that no file shows](changes/removals-that-no-file-shows.md)
- [A master vouched for a record that lacked a takedown](changes/a-master-vouched-for-a-record-that-lacked-a-takedown.md)
- [Epochs were released past a silent store](changes/epochs-were-released-past-a-silent-store.md)
- [A job moved to another manifest by accident](changes/a-job-moved-to-another-manifest-by-accident.md)
- [A declared move left a takedown or a drop behind](changes/a-declared-move-left-things-behind.md)
- [A trial lowered a job's highest epoch](changes/a-trial-lowered-the-highest-epoch.md)
- [A takedown that had followed new columns was lost at a rename](changes/a-takedown-that-followed-new-columns-was-lost-at-a-rename.md)
- [Advice led to a job without its takedowns](changes/advice-led-to-a-job-without-its-takedowns.md)

## Masters and the job record

- [Changes of membership were confirmed, and then lost](masters/changes-confirmed-and-lost.md)
- [A start of `up` that failed undid a change of membership](masters/a-failed-start-undid-a-change.md)
- [`run` added a machine that an operator had removed](masters/run-undid-a-removal.md)
- [A save counted though its disk was gone](masters/a-save-on-a-lost-disk.md)
- [A release that trainers held was forgotten](masters/releases-forgotten-in-a-crash.md)
- [A record of another run replaced this one's](masters/records-of-other-runs.md)
- [etcd was trusted after it had lost data](masters/etcd-trusted-after-a-loss.md)
- [A full etcd filled the masters' logs](masters/a-full-etcd-filled-the-logs.md)
- [A flipped bit in the record was believed](masters/the-record-had-no-checksum.md)
- [A worker's key could make up a release, a vote or a term](masters/forged-records.md)
- [Workers that had forgotten were a quorum](masters/quorums-that-had-forgotten.md)
- [A replaced worker still had its vote](masters/one-name-voted-twice.md)
- [Bugs of runs and launches](masters/bugs-of-runs-and-launches.md), and a stricter judge of history
- [A job that was founded twice](masters/a-job-founded-twice.md)
- [A majority of replaced workers split the job](masters/a-majority-of-replaced-workers.md)
- [Removing a majority split the job](masters/removing-a-majority.md)
- [An epoch went to a worker that had just been removed](masters/a-removed-worker-was-released.md)
- [A master did not outlive its disk's faults](masters/a-masters-disk.md)
- [A master exited if its disk had no room for its folder](masters/no-room-for-a-masters-folder.md)
- [Followers stayed with a master whose name had moved](masters/a-moved-address.md)
- [A restarted node stayed with another job's master](masters/a-node-stayed-with-another-job.md)
- [Silent masters were called in turn](masters/silent-masters-were-called-in-turn.md)
- [Silence counted over a master's short pause](masters/silence-counted-over-a-short-pause.md)
- [Welcomes carried the drops](masters/welcomes-carried-the-drops.md)
- [Automatic additions were an operator's](masters/automatic-additions-were-an-operators.md)
- [A former leader stayed blocked](masters/a-former-leader-stayed-blocked.md)
- [A standby that had guessed at its job began another](masters/a-standby-began-another-job.md)
- [A replacement master exited on a changed file](masters/a-replacement-and-a-changed-file.md)
- [A node clung to a manifest or a scheme that was not its job's](masters/a-manifest-of-another-day.md)
- [Nodes gave up for want of a manifest](masters/nodes-gave-up-for-a-manifest.md)
- [`--manifest` passed the last corpus off as the next](masters/a-manifest-of-the-last-corpus.md)
- [`--manifest` hid a change to the corpus](masters/a-manifest-hid-a-changed-corpus.md)
- [A new job under `--manifest` never looked at its corpus](masters/a-new-job-never-looked-at-its-corpus.md)
- [A returning head let a changed corpus through](masters/a-returning-head-let-a-changed-corpus-through.md)
- [The manifest of a refused attempt stood in the way of the next](masters/the-manifest-of-a-refused-attempt.md)
- [A sender waited where it should exit, and exited where it should wait](masters/a-sender-waited-for-the-wrong-corpus.md)
- [A flipped bit on a control link stalled a job](masters/a-flipped-bit-stalled-a-job.md)
- [Three right launches were refused as they prepared](masters/three-launches-were-refused-as-they-prepared.md)
- [`etcdctl auth disable` stalled a job](masters/auth-disable-stalled-a-job.md)
- [A master with no manifest exited while a file was changed](masters/a-master-with-no-manifest-exited-on-a-changed-file.md)
- [Under PyTorch 2.4, a shuffled half went unseen in the first pass](masters/a-half-went-unseen-under-pytorch-2-4.md)
- [A worker passed on the word of a master that had been replaced](masters/a-misled-worker.md)
- [A new job began on an old manifest](masters/a-new-job-on-an-old-manifest.md)
- [New credentials and a lost or old record](masters/new-credentials-and-an-old-record.md)
- [A signal to stop was lost as a launch started over](masters/a-signal-lost-in-a-start-over.md)
- [An honest roster passed for a forgery](masters/an-honest-roster-passed-for-a-forgery.md)
- [A new job's workers served an earlier job](masters/a-new-jobs-workers-served-an-old-one.md)
- [A snapshot from before the job ended its masters](masters/a-snapshot-from-before-the-job.md)
- [A leader that no worker could reach kept its lease](masters/a-leader-out-of-reach-kept-its-lease.md)
- [`slice` went by a former leader's members](masters/slice-of-a-former-leader.md)
- [Indexing again took a running job's manifest](masters/indexing-took-a-jobs-manifest.md)
- [A relay of the job before inflated the figures](masters/a-leftover-relay-inflated-the-figures.md)
- [A blank master was taken for a new job's with a typo](masters/a-blank-master-was-taken-for-a-typo.md)
- [A master and a worker on old disks served the past](masters/a-restored-head-served-the-past.md)
- [A leader that woke answered for the job](masters/a-woken-leader-answered-the-operator.md)
- [Masters on slow disks were never elected](masters/slow-masters-were-never-elected.md)
- [A restarted worker was evicted too soon](masters/evicted-too-soon.md)
- [A launch was repeated without one ledger's promise](masters/a-launch-was-repeated-without-a-ledger.md)
- [A seventeenth master's ledger was never asked](masters/a-seventeenth-ledger-was-never-asked.md)
- [The second restore of one backup of `up` lost a drop](masters/a-backup-restored-twice.md)
- [A bad sector kept a master down](masters/a-bad-sector-kept-a-master-down.md)
- [A copy of `up`'s folder was known only by its name in etcd](masters/a-copy-was-known-by-its-name-in-etcd.md)
- [A failed save counted as a vote](masters/a-failed-save-counted-as-a-vote.md)
- [A job's first name hid its record in etcd](masters/a-first-name-hid-the-record-in-etcd.md)
- [One folder outvoted a job's confirmed changes](masters/a-folder-outvoted-confirmed-changes.md)
- [A master did not restart on a full btrfs](masters/no-restart-on-a-full-btrfs.md)
- [On a full btrfs a master could not save its record](masters/a-master-could-not-save-on-a-full-btrfs.md)
- [A large mixture did not fit into etcd](masters/a-large-mixture-did-not-fit-etcd.md)
- [A later record overruled confirmed changes](masters/a-later-record-overruled-confirmed-changes.md)
- [A master's flags changed the order in mid-epoch](masters/a-master-with-fewer-flags-changed-the-order.md)
- [A reboot undid a confirmed removal](masters/a-reboot-undid-a-removal.md)
- [A plain removal undid a confirmed change](masters/a-removal-undid-a-confirmed-change.md)
- [A replaced master handed out dropped samples](masters/a-replaced-master-handed-out-dropped-samples.md)
- [A restarted master counted bytes twice](masters/a-restarted-master-counted-bytes-twice.md)
- [A snapshot of etcd with an earlier job stopped `run`](masters/a-snapshot-of-etcd-stopped-run.md)
- [A standby's hung disk stopped the job](masters/a-standbys-hung-disk-stopped-the-job.md)
- [A worker kept to a founding that was cut short](masters/a-worker-kept-to-an-unfinished-founding.md)
- [A repeated source blocked an eviction](masters/a-repeated-source-blocked-an-eviction.md)
- [A ballot overtook the fetch of a guest's record](masters/a-ballot-overtook-a-guests-record.md)
- [A forgotten proposal undid a committed record](masters/a-forgotten-proposal-undid-a-commit.md)
- [A standby voted over a record that it knew](masters/a-standby-voted-over-a-record-that-it-knew.md)
- [A late founding hid a forced record](masters/a-late-founding-hid-a-forced-record.md)
- [An unconfirmed `members add` stopped the job for good](masters/an-unconfirmed-add-stopped-the-job.md)
- [A former head answered from its outdated record](masters/answers-from-a-former-heads-record.md)
- [Commands went to an idle master](masters/commands-went-to-an-idle-master.md)
- [Eviction misjudged the disks](masters/eviction-misjudged-the-disks.md)
- [Evictions left a minority, or nobody](masters/evictions-left-a-minority.md)
- [`init` founded nothing after a leftover folder was emptied](masters/init-ignored-after-a-leftover-folder.md)
- [Masters of two runs did not name each other](masters/masters-of-two-runs-did-not-name-each-other.md)
- [Old silence evicted a worker early](masters/old-silence-evicted-a-worker.md)
- [`up` added a worker back too late](masters/up-added-a-worker-back-too-late.md)
- [A new master named a step that does not exist](masters/a-step-to-the-start-of-epoch-0.md)
- [A standby repeated a launch that a silent master had begun](masters/a-standby-repeated-a-launch.md)
- [A change of members that had given up undid a later one](masters/a-delayed-change-undid-a-later-one.md)
- [A master that hung up could crash etcd](masters/a-master-could-crash-etcd.md)
- [A minority was told to leave, though most workers reached no sender](masters/a-minority-left-for-no-gain.md)

## Launches

- [Replaced machines never became senders](launches/replaced-machines-never-sent.md)
- [Seven seconds of throttling cost a relaunch its senders](launches/throttling-cost-a-launch-its-senders.md)
- [A restart of the head dismissed all senders](launches/a-new-head-dismissed-all-senders.md)
- [Machines forgot their shares](launches/machines-forgot-their-shares.md)
- [Every automatic sender listed the corpus](launches/every-sender-listed-the-corpus.md)
- [A new head or master read the whole store for a manifest that others had](launches/a-manifest-was-made-again.md)
- [A holder kept the mirror of a rewritten shard](launches/a-holder-kept-a-rewritten-shard.md)
- [A refused file left stripes under the name of the right one](launches/a-refused-file-left-stripes.md)
- [A sender that could not see `--manifest` kept taken-down samples](launches/a-sender-could-not-see-the-takedowns.md)
- [An earlier share of another source took a sender's room](launches/an-earlier-share-of-another-source.md)
- [A pause during indexing dismissed sound senders](launches/a-pause-dismissed-senders.md)
- [A shortage that left one thread free aborted `run`](launches/one-free-thread-aborted-run.md)
- [Mirrors did not give way to a mixture's manifest](launches/mirrors-and-a-mixtures-manifest.md)
- [A slow fetch of the manifest holds the start up](launches/a-slow-fetch-of-the-manifest-holds-the-start-up.md)
- [A shortage of threads ended a plan](launches/a-shortage-of-threads-ended-a-plan.md)
- [A large takedown kept a relaunch from gathering](launches/a-large-takedown-kept-a-launch-from-gathering.md)
- [One machine's folder outvoted the others](launches/one-folder-outvoted-the-others.md)
- [A replacement took an evicted machine's name](launches/a-replacement-took-an-evicted-name.md)
- [`run` deleted a job unasked](launches/run-deleted-a-job-unasked.md)
- [`run` took another job's folder, though its own lay beside it](launches/run-took-another-jobs-folder.md)
- [A name in etcd outlived its job](launches/a-name-in-etcd-outlived-its-job.md)
- [A trial stopped a job through etcd](launches/a-trial-stopped-a-job-through-etcd.md)
- [Going back to 0.1.0 deleted the job](launches/going-back-deleted-the-job.md)
- [Two jobs met at one port](launches/jobs-met-at-one-port.md)
- [An earlier launch went on beside the new one](launches/an-earlier-launch-went-on.md)
- [A machine that could never go on held the next launch up](launches/a-leftover-held-a-launch-up.md)
- [A machine came back without its master](launches/a-returning-machine-had-no-master.md)
- [A successor revived an earlier launch](launches/a-successor-revived-an-earlier-launch.md)
- [Machines without a vote ruled an earlier launch out](launches/machines-without-a-vote-ruled-a-launch-out.md)
- [The head of a launch was believed](launches/the-head-was-believed.md)
- [Launches waited for ever](launches/launches-waited-for-ever.md)
- [A trial ended a launch that had outlived its head](launches/a-trial-ended-a-headless-launch.md)
- [Three waits of a launch had no end, and one ended too soon](launches/waits-of-a-launch.md)
- [A command's end went unnoticed](launches/a-commands-end-went-unnoticed.md)
- [Machines that came back were not members](launches/machines-that-came-back.md)
- [The head was not found](launches/the-head-was-not-found.md)
- [`run` killed the wrong processes, and missed signals](launches/run-and-other-processes.md)
- [`run` aborted as it exited](launches/run-aborted-as-it-exited.md)
- [Tests met each other's ports and process ids](launches/tests-met-each-other.md)
- [Torchrun forgot its agents when the clock leapt](launches/torchrun-forgets-its-agents.md)
- [An install ended a launch that was gathering](launches/an-install-ended-a-launch.md)
- [Mistakes that nobody named](launches/mistakes-that-nobody-named.md)
- [A job that 0.3.0 had started over was refused on new machines](launches/a-job-that-0-3-0-started-over.md)
- [`--new-job` let `--replace` skip its checks](launches/new-job-skipped-the-checks-of-replace.md)
- [`--replace` on a machine with no manifest stopped a launch for a line that was then refused](launches/replace-without-a-manifest.md)
- [`--replace` stopped a launch over a mistyped `--manifest` URL](launches/replace-with-a-mistyped-url.md)
- [A head that began alone gave out an address on the wrong network](launches/the-head-guessed-its-network.md)
- [A job that moved through a pool of machines was refused](launches/a-pool-of-machines-made-a-tie.md)
- [A launch gave up just before the leftover that it waited for](launches/a-launch-gave-up-just-before-a-leftover.md)
- [A launcher in a script's file started a job on each machine](launches/a-script-hid-the-launcher.md)
- [A machine that rejoined ended the whole launch](launches/a-rejoiner-ended-the-launch.md)
- [An error of `run` on a machine that had rejoined ended the launch](launches/a-rejoiners-own-error-ended-the-launch.md)
- [A machine that was cut off from the store held its launch up for ever](launches/a-machine-without-the-store-held-a-launch.md)
- [Torchrun ignored SIGTERM while its store was frozen](launches/a-frozen-store-held-up-the-end.md)
- [A machine that joins as training ends holds up the others](launches/a-last-newcomer-held-up-the-end.md)
- [A rank was taken for torchrun's agent, and was not paused](launches/a-rank-was-taken-for-an-agent.md)
- [Starting over read the settings' pipe again](launches/starting-over-read-a-pipe-again.md)
- [The removal of a broken machine was recorded as an operator's](launches/a-broken-machines-removal-was-an-operators.md)
- [A full disk hid a lost machine from waiting ranks](launches/a-full-disk-hid-a-lost-machine.md)
- [A launch deleted a running job's copies](launches/a-launch-deleted-a-running-jobs-copies.md)
- [A pause forgot an agent that it had stopped](launches/a-pause-forgot-a-stopped-agent.md)
- [`run` claimed a pause that had failed](launches/a-pause-that-failed-was-claimed.md)
- [Ranks with their own `MASTER_PORT` were restarted for ever](launches/ranks-with-their-own-port-restarted-for-ever.md)
- [With etcd, a launch that was cut off overwrote its successor's checkpoint](launches/a-cut-off-launch-overwrote-checkpoints.md)
- [`--replace` and a first `--job` passed over the job's folder](launches/a-folder-in-use-was-passed-over.md)
- [A machine that came late deleted its named job](launches/a-late-machine-deleted-its-job.md)
- [A signal just after the head's cut a checkpoint short](launches/a-late-signal-cut-a-checkpoint-short.md)
- [A new head put an old job through the new checks](launches/a-new-head-checked-an-old-job-anew.md)
- [A relaunch needed a sound disk with room](launches/a-relaunch-needed-a-sound-disk.md)
- [A signalled command saved after its successor](launches/a-signal-lifted-the-fence.md)
- [A new head's slow clock deleted the job on its survivor](launches/a-slow-clock-deleted-a-job.md)
- [The advised `--exclude` deleted a job on a new head](launches/an-advised-exclude-deleted-a-job.md)
- [Machines that left a launch ended it, or could not come back whole](launches/machines-that-left-a-launch.md)
- [One launch caught the machines of the next](launches/one-launch-caught-the-next.md)
- [Machines with only the worker's part made the head delete its job](launches/made-up-votes-deleted-the-heads-job.md)
- [An outage ended the launch, depending on where it began](launches/outages-that-ended-a-launch.md)
- [Machines that had left long ago outvoted a survivor on the names](launches/outdated-machines-outvoted-a-survivor.md)
- [Relaunches that failed](launches/relaunches-that-failed.md)
- [`--replace` with a mistyped flag stopped a healthy launch](launches/replace-stopped-a-launch-for-a-slip.md)
- [`--replace` stopped a launch, and was then refused](launches/replace-stopped-a-launch-for-nothing.md)
- [The batch script deleted its credentials under a preempted job](launches/the-batch-script-deleted-its-credentials.md)
- [Two arrivals gave a job an id that no launch could follow](launches/two-arrivals-poisoned-launch-ids.md)
- [`run` outlived the thread that looks at the masters](launches/run-outlived-its-lookout.md)
- [Two launches that began together both saved](launches/two-launches-began-together.md)
- [A launch took its rival for itself](launches/a-launch-took-its-rival-for-itself.md)
- [A relaunch skipped its wait for a lost machine](launches/a-relaunch-skipped-its-wait.md)
- [A machine that woke after the end overwrote the last checkpoint](launches/a-machine-woke-after-the-end.md)
- [New machines with a slower clock could not resume](launches/a-slower-clock-could-not-resume.md)
- [A master's lease outlasted its machine's suspension](launches/a-lease-outlasted-a-suspension.md)
- [A spare displaced a survivor](launches/a-spare-displaced-a-survivor.md)
- [A late survivor's drop was lost](launches/a-late-survivors-drop-was-lost.md)
- [`--replace` stopped a launch for a move that was then refused](launches/replace-stopped-a-launch-for-a-refused-move.md)
- [A spare brought its old command into the next launch](launches/a-spare-brought-its-old-command.md)
- [Places that stayed taken](launches/places-that-stayed-taken.md)
- [Survivors waited for a machine whose command had ended](launches/survivors-waited-for-an-ended-command.md)
- [A replacement whose worker never called stopped the survivors](launches/a-replacement-that-never-called.md)
- [A cut that healed as the replacement started ended both machines](launches/a-healed-cut-ended-both-machines.md)
- [A machine whose disk hung never left](launches/a-hung-disk-kept-its-machine.md)
- [Last words that were missed](launches/last-words-that-were-missed.md)
- [A machine that was signalled after the head lost its command's exit code](launches/a-late-signal-lost-the-exit-code.md)
- [A `run` that was killed with its keeper left processes](launches/a-killed-run-left-processes.md)

## A worker and its disk

- [Messages that grew with the job](workers/messages-that-grew-with-the-job.md)
- [A request taken back, and a look that passed for one](workers/a-request-taken-back.md)
- [A worker held three times its backlog in blocks](workers/blocks-outside-the-backlog.md)
- [Direct writes lost samples on blocks over 4 KiB](workers/direct-writes-on-large-blocks.md)
- [An epoch began on old damage, in two ways](workers/an-epoch-began-on-old-damage.md)
- [A hung disk was not named, a full one did not block, and an advised one was too small](workers/disks-that-were-not-named.md)
- [A sample that no sender could read starved the fetches behind it](workers/an-unreadable-sample-starved-fetches.md)
- [A replaced worker starved its successor](workers/a-replaced-worker-starved-its-successor.md)
- [A worker on a larger folder stayed over its `--disk`](workers/a-larger-folder.md)
- [One epoch was handed out under two memberships](workers/one-epoch-two-memberships.md)
- [Rot before a release](workers/rot-before-a-release.md)
- [A worker turned ahead while its file was over the budget](workers/a-worker-turned-ahead-over-its-budget.md)
- [A worker that was ahead vouched for its slice by old hashes](workers/a-worker-that-was-ahead-vouched-by-old-hashes.md)
- [Room that was not reserved](workers/room-that-was-not-reserved.md)
- [One bad sector](workers/one-bad-sector.md)
- [A failing disk over its budget](workers/a-failing-disk-over-its-budget.md)
- [A lease that could not be revoked](workers/a-lease-that-could-not-be-revoked.md)
- [A wipe after an install](workers/a-wipe-after-an-install.md)
- [A budget that stopped growing](workers/a-budget-that-stopped-growing.md)
- [With no spare, the index passed its allowance](workers/an-index-past-its-allowance.md)
- [A repack of thousands of syncs](workers/a-repack-of-thousands-of-syncs.md), which is open
- [A small disk that went unsaid](workers/a-small-disk-unsaid.md)
- [A crash as Python exits](workers/a-crash-as-python-exits.md)
- [A folder whose name is not UTF-8](workers/a-folder-that-is-not-utf8.md)
- [A fork during a read](workers/a-fork-during-a-read.md)
- [Sound samples counted as damaged](workers/sound-samples-counted-as-damaged.md)
- [After a full disk, the data file grew a few bytes at a time](workers/a-file-grew-by-bytes.md)
- [A full disk kept a worker's record stale](workers/a-full-disk-kept-a-record-stale.md)
- [On a full btrfs no worker could save its record](workers/no-save-on-a-full-btrfs.md)
- [A drop stops a job with no spare on a full disk](workers/a-drop-stops-a-job-on-a-full-disk.md)
- [On btrfs, cutting the data file freed nothing](workers/a-cut-freed-nothing-on-btrfs.md)
- [A worker never restarted on a full XFS disk](workers/a-full-xfs-kept-a-worker-down.md)
- [A removed worker kept a slice that its ranks had left](workers/a-removed-worker-kept-its-slice.md)
- [A voucher of another job passed wrong bytes](workers/a-voucher-of-another-job.md)
- [A wiped worker could not see its trainers](workers/a-wiped-worker-could-not-see-its-trainers.md)
- [Long keys brought a needless repack](workers/long-keys-brought-a-needless-repack.md)
- [A file with no spare stayed short of its slice](workers/a-file-stayed-short-of-its-slice.md): a hang after a wipe
- [Long keys took the spare of short rows](workers/long-keys-took-the-spare.md)
- [Rounds that fitted neither the disk nor the reads](workers/rounds-that-did-not-fit.md)
- [After any drop, a restart threw the next epoch away](workers/an-old-drop-cost-what-had-come-ahead.md)
- [A node that had run out of descriptors never accepted those who waited](workers/callers-were-never-accepted.md)

## Senders and transports

- [Slow blocks were taken for silence](transports/slow-blocks-taken-for-silence.md): narrow links, slow ports, and peers with no `--rate`
- [Without multicast the rate fell to 1 Mbit/s](transports/no-multicast-stalls-the-link.md): noise in the measure of loss
- [Congestion passed for a loss that no cut cures](transports/congestion-was-put-up-with.md): other senders hid a sender's cuts
- [Another job's nodes joined a data link](transports/another-jobs-nodes-joined-a-data-link.md)
- [Listening at the wrong address](transports/listening-at-the-wrong-address.md): a standby's route, and a machine's old address
- [A sender that could not read kept its work](transports/a-sender-that-cannot-read.md): a hung mount, a failing one, and two copies with a bad file each
- [Healthy owners were given up](transports/healthy-owners-given-up.md): an owner that is busy, or hangs up on an idle caller
- [Long waits that the simulation found](transports/long-waits-in-the-simulation.md): turns at relays and senders, announcements, and four mistakes of the judges
- [Two seeds that cost bytes](transports/two-seeds-that-cost-bytes.md)
- [Reads pushed out each other's samples, and a late plan took too much room](transports/reads-pushed-out-each-other.md)
- [Rounds were sent plain](transports/rounds-were-sent-plain.md)
- [A stream was repeated for spare copies](transports/a-stream-repeated-for-spare-copies.md)
- [A port that drops large packets stopped the job](transports/a-port-that-drops-large-packets.md): an MTU black hole, and a cause in `status`
- [One pause left a job on small packets for good](transports/small-packets-for-good.md)
- [A port that drops large packets stalled a job with automatic senders](transports/a-black-hole-stalled-automatic-senders.md)
- [A new black hole made senders give each other up](transports/a-new-black-hole-made-senders-give-each-other-up.md)
- [An owner's time was granted in advance](transports/an-owners-time-was-granted-in-advance.md): a low `--peer-rate`, and a paused owner of long samples
- [Silent owners were found one after the other](transports/silent-owners-one-after-the-other.md): a lost rack
- [An exchange that trickled never counted as stalled](transports/an-exchange-that-trickles.md): `peers` with next to no spare, on a busy disk
- [After a wipe, a read waited behind other fetches](transports/a-read-waited-behind-other-fetches.md)
- [Reads that ran ahead held the next round back](transports/reads-held-the-next-round-back.md)
- [A sender that staged again was taken for lost](transports/a-staging-sender-ended-its-launch.md)
- [A peer that gave nothing was waited for again and again](transports/a-peer-was-waited-for-again-and-again.md)
- [A relay's term ended recovery for good](transports/a-relays-term-ended-recovery.md)
- [A sender that was stuck kept its share](transports/a-stuck-sender-kept-its-share.md)
- [Mirrors and old shares filled the disk](transports/copies-filled-the-disk.md)
- [Senders that lost the master overran the rate](transports/cut-off-senders-overran-the-rate.md)
- [Advice on multicast named an MTU that no sender had](transports/multicast-advice-named-an-old-mtu.md)
- [Multicast drowned out a worker, which was then evicted](transports/multicast-drowned-out-a-worker.md)
- [Multicast never returned after an interface was made anew](transports/multicast-ended-with-its-interface.md)
- [Parity for one slow port filled the link](transports/parity-for-one-slow-port.md)
- [A repeated source crossed the link many times](transports/repeats-crossed-the-link-many-times.md)
- [Rounds stalled training](transports/rounds-stalled-training.md)
- [Senders hung up on sound relays at a takeover](transports/senders-left-relays-at-a-takeover.md)
- [Silent senders were awaited in turn](transports/silent-senders-were-awaited-in-turn.md)
- [A sender that drained its queues was taken for slow](transports/a-sender-that-drained-its-queues-was-slow.md)
- [A read waited for ever behind a refill with no room](transports/a-read-waited-behind-a-refill-with-no-room.md)
- [Repeats were fetched though the master was back](transports/repeats-were-fetched-though-the-master-was-back.md)
- [Idle senders kept the cap](transports/idle-senders-kept-the-cap.md)
- [A slow sender kept its segments](transports/a-slow-sender-kept-its-segments.md)
- [A full link made a sender look slow](transports/a-full-link-made-a-sender-look-slow.md)
- [A fetch sent what had come](transports/a-fetch-sent-what-had-come.md)
- [Patience with reads never lapsed](transports/patience-with-reads-never-lapsed.md)
- [A sender whose bursts waited was taken for dead](transports/a-waiting-sender-was-taken-for-dead.md)
- [An early start that lacked only its repeats cost another pass](transports/an-early-start-that-lacked-only-its-repeats.md)
- [Many reads of repeats took the link](transports/many-reads-of-repeats-took-the-link.md)
- [A late fetch counted towards the next epoch](transports/a-late-fetch-counted-towards-the-next-epoch.md)
- [A sender with work counted as idle](transports/a-sender-with-work-counted-as-idle.md)

## Bytes and forecasts

- [A spare above the disk](forecasts/a-spare-above-the-disk.md)
- [Warnings that never came](forecasts/warnings-that-never-came.md)
- [A forecast that stopped early](forecasts/a-forecast-that-stopped-early.md)
- [A forecast for large samples](forecasts/a-forecast-for-large-samples.md)
- [Tiny rows cost over half](forecasts/tiny-rows-over-half.md)
- [Heavy tails cost over half](forecasts/heavy-tails-over-half.md)
- [The fault run demanded progress where the job must wait](forecasts/the-fault-run-had-no-operator.md): it now acts as the operator
- [The advised readers cost more than `ring`](forecasts/advised-readers-cost-more-than-ring.md)
- [Costly jumps were not foretold](forecasts/costly-jumps-were-not-foretold.md)
- [Planned bytes counted as repair](forecasts/planned-bytes-counted-as-repair.md)
- [No warning came for rows that were alike until compressed](forecasts/no-warning-of-padded-rows.md)
- [`plan` overstated `grid` on small disks](forecasts/plan-overstated-small-disks.md)
- [Disks that just hold the corpus](forecasts/disks-that-just-hold-the-corpus.md)
- [`plan` overstated rounds and repeats](forecasts/plan-overstated-rounds-and-repeats.md)
- [Uncoded repeats in rounds were not foretold](forecasts/uncoded-repeats-in-rounds-were-not-foretold.md)
- [The check of memory ignored weights](forecasts/the-check-of-memory-ignored-weights.md)
- [The grid's forecast was off in three ways](forecasts/the-grids-forecast.md)

## `status` and `slice`

- [`status` and `slice` missed the leader from a master's folder](status/commands-missed-the-leader-from-a-folder.md)
- [`show` denied that a job with read-only keys had run](status/show-denied-a-job-with-read-only-keys.md)
- [`slice` guessed from a master's notes](status/slice-guessed-from-a-masters-notes.md)
- [`slice` misstated the epoch in training after an eviction](status/slice-misstated-the-epoch-in-training.md)
- [Under etcd, `status` mostly hid that the job was blocked](status/status-hid-a-blocked-job-under-etcd.md)
- [`status` named the wrong epoch under an offset](status/status-named-the-wrong-epoch.md)
- [`status` understated progress](status/status-understated-progress.md)
- [Two messages misled](status/two-messages-misled.md)
- [`status` left out some bytes between peers](status/peer-bytes-were-left-out.md)
- [The wait for a paused master was hidden](status/a-paused-masters-wait-was-hidden.md)

## Upgrades

- [On new disks, a job of 0.3.0 looks new](upgrades/an-old-job-on-new-disks-looks-new.md)
- [`--replace` did not name a version](upgrades/replace-did-not-name-a-version.md)
- [`--replace` started beside a launch of another version](upgrades/replace-started-beside-another-version.md)
- [`--replace` misses a paused launch of 0.3.0](upgrades/replace-misses-a-paused-launch-of-0-3-0.md)
- [`--replace` waits for another version's job](upgrades/replace-waits-for-another-versions-job.md)
- [An idle standby of 0.1.0 never took over](upgrades/an-idle-standby-of-0-1-0.md)
- [An old master evicted upgraded workers](upgrades/an-old-master-evicted-upgraded-workers.md)
- [An upgrade evicted live workers](upgrades/an-upgrade-evicted-live-workers.md)
- [An upgrade waited for an evicted worker](upgrades/an-upgrade-waited-for-an-evicted-worker.md)
- [A blank master and `slice` missed an upgraded job's manifest in the cache](upgrades/an-upgraded-jobs-manifest-was-not-found.md)
- [Damage in a record of 0.1.0 was believed](upgrades/damage-in-a-record-of-0-1-0.md)
- [Unsealed records stalled an upgrade, or new credentials](upgrades/unsealed-records-stalled-an-upgrade.md)
- [An upgraded job left its manifest](upgrades/an-upgraded-job-left-its-manifest.md)
- [Several unnamed jobs in etcd left a master waiting](upgrades/several-unnamed-jobs-left-a-master-waiting.md)
- [An unnamed job lost its record in etcd](upgrades/an-unnamed-job-lost-its-record-in-etcd.md)
- [An unnamed job with a drop could not replace its master](upgrades/an-unnamed-job-with-a-drop-could-not-replace-its-master.md)

## Security and erasure

- [Any user of the machine could join a job](security/other-users-on-loopback.md)
- [Writes followed another user's links](security/planted-folders.md)
- [A renamed folder gave trainers another user's worker](security/a-renamed-folder-gave-trainers-another-worker.md)
- [A launch believed a record that a worker had made up](security/a-launch-believed-a-made-up-record.md)
- [A staged corpus was open to all](security/staged-corpus-was-public.md)
- [A folder stood for whoever had its port](security/folder-stood-for-another-job.md)
- [A copy of a folder stood for the original](security/a-copy-stood-for-the-original.md)
- [New machines forgot a drop](security/new-machines-forgot-a-drop.md)
- [A worker that was cut off served dropped samples](security/a-cut-off-worker-served-dropped-samples.md)
- [A dropped sample's bytes stayed on a disk](security/dropped-bytes-stayed.md)
- [The samples of an overruled addition stayed](security/samples-of-an-overruled-addition.md)
- [One `--dir` stood for two jobs, and a moved folder for none](security/one-dir-stood-for-two-jobs.md)
- [Three things that operators were told wrongly, or not at all](security/what-operators-were-told.md)
- [A healthy standby set off an alert](security/a-standby-set-off-an-alert.md)
- [One message stalled the master](security/one-message-stalled-the-master.md)
- [Secrets in errors, and a password outside TLS](security/secrets-in-the-clear.md)
- [`insecure = false` turned the credentials off](security/a-switch-that-was-off.md)
- [A stranger stopped a node that restarted](security/stranger-stopped-a-restarted-node.md)
- [Made-up names filled memory and cut links](security/made-up-names.md)
- [A worker's report steered terminals](security/report-steered-terminals.md)
- [A stolen name made the real worker exit](security/stolen-name.md), which is fixed in part
- [On btrfs, dropped samples of staged copies stayed on the device](security/staged-samples-stayed-on-btrfs.md)
- [Another user slipped a change file in](security/a-file-planted-after-its-check.md)
- [A login program's output was quoted, and a change file was read whole](security/a-login-program-was-quoted.md)
- [Dropped rows stayed in unfinished copies, and in those with other columns](security/dropped-rows-stayed-in-other-copies.md)
- [Dropped samples stayed in blocks that a data file had given back](security/dropped-samples-in-a-cut-tail.md)
- [Dropped samples stayed in staging folders](security/dropped-samples-stayed-staged.md)
- [A former sender kept taken-down samples](security/a-former-sender-kept-taken-down-samples.md)
- [A failed listing passed for an erasure](security/a-failed-listing-passed-for-an-erasure.md)
- [Hellos filled the master's memory](security/hellos-filled-the-masters-memory.md)
- [Figures used up a master's room](security/figures-filled-the-masters-disk.md)
- [A sender at localhost listened everywhere](security/localhost-listened-everywhere.md)
- [Messages to relays, senders, peers and a head had no bounds](security/messages-had-no-bounds.md)
- [Messages printed signatures, and left paths unquoted](security/signatures-and-paths-in-messages.md)
- [Strangers held a sender's sharing port](security/strangers-held-the-sharing-port.md)
- [The eraser deleted files of the user's](security/the-eraser-deleted-a-users-files.md)
- [A spare kept dropped samples](security/a-spare-kept-dropped-samples.md)
- [The batch script left the corpus in the home folder](security/the-batch-script-left-the-corpus-at-home.md)
- [A shard that was newer than the job kept a taken-down row](security/a-newer-shard-kept-a-taken-down-row.md)
- [An unsealed record could use up a job's numbers](security/unsealed-record-used-up-numbers.md)

## Tests

- [A test measured a release's write with empty figures](tests/a-test-measured-empty-figures.md)
- [A test of a slow disk was too quick under load](tests/a-test-of-a-slow-disk-was-too-quick.md)
- [Tests that failed by chance](tests/tests-that-failed-by-chance.md)
- [A simulated slow port outlasted the faults](tests/a-slow-port-outlasted-the-faults.md)
