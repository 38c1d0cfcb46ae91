# Journal

One entry for each design decision: the problem, every option that was tried with its numbers, the choice, and the wrong guesses. An entry tells how things
stood when it was written. For how they stand now, read [the architecture](../docs/ARCHITECTURE.md) and [the benchmarks](../docs/benchmarks.md).

## Where we stand

- [The baseline, and where we stand against it](the-baseline.md): the first whole job, and every aim measured against it
- [Whole jobs, measured again for 0.3.0](whole-jobs-measured-again.md): what the rebuilt nodes changed
- [On real machines: throughput, and faults under load](on-real-machines.md): throughput and faults on 41 machines
- [Where the time goes](where-the-time-goes.md): 240 machines against their hardware's limit, and the tails that this showed
- [Two billion samples on 1,000 workers](two-billion-samples.md): a whole job, checked by checksums
- [One real worker at full size](one-real-worker.md): one worker with a slice of 8 GB, and whole jobs by commit
- [A fair comparison](a-fair-comparison.md): how the other loaders were set up
- [What each mechanism buys](what-each-mechanism-buys.md): which optimisations were measured, and which removed
- [A month in minutes](a-month-in-minutes.md): what grows over 20,000 epochs

## The shuffle and its coding

- [Mixing shapes, and the margin of spare](shape-mix-and-margin.md): fitting rings to the spare disk
- [Random access to rings](random-access-to-rings.md): finding any epoch's slice without replaying them all
- [Uneven sample sizes in rings](uneven-sizes.md): XOR pads to the longer sample
- [Why lanes bend the statistics](lanes-and-statistics.md): where `ring` differs from chance
- [Seats to workers](seats-to-workers.md): what a change of membership moves
- [The structured cover](the-structured-cover.md): the published scheme, with whole samples
- [Few workers: keepsakes](few-workers.md): an economy for small jobs, now kept only for heavy samples
- [What a header weighs](what-a-header-weighs.md): the bytes that each sample carries
- [A forecast from the real planner](a-forecast-from-the-real-planner.md): how `plan` comes within 2%
- [Forecasting a network, and idle time](forecasting-a-network-and-idle-time.md): which transport `plan` recommends, and how long trainers wait
- [The grid's planner](the-grid-planner.md): what is pinned, its forecast, and its multicast groups
- [Even mixtures](even-mixtures.md): proportions within two samples in any stretch, by edge colouring
- [A job whose corpus or order changes](a-job-that-changes.md): mixtures, additions, removals and second jobs
- [What peers keep](what-peers-keep.md): a new seed, repeated and thinned sources, and their forecast
- [Warnings from the forecast](warnings-from-the-forecast.md): telling a job that it will gain little

## Transports

- [One broadcast, then each worker fetches what it lacks](one-broadcast-then-each-worker-fetches.md): the one path that catches up after every fault
- [Lost frames: parity against resending](parity-against-resending.md): making lost frames good
- [Multicast: the groups, the datagram, and the transport](multicast.md): the design
- [One multicast sender at the roofline](one-multicast-sender.md): lanes, windows sized in time, and parity by FFT
- [Reading, hashing and sending in one pass](one-pass.md): what that gains, and why 100 Gbit/s is still missed
- [Multicast, read by a second person and measured](multicast-reviewed.md): its review and its figures
- [Workers that pass samples on](peers.md): copying from a sample's last owner
- [A cheap data path](a-cheap-data-path.md): the CPU that a byte costs
- [TCP on many threads](tcp-on-many-threads.md): lent sockets, records in place, and blocks of one frame
- [Vouchers](vouchers.md): checking a peer's labels without the manifest
- [Slow owners](slow-owners.md): when senders take over under `peers`
- [A slow relay must not hold up the link](a-slow-relay.md): dividing the cap among relays
- [A link between sites](a-link-between-sites.md): long round trips
- [A sender that never stalls, and a place for transports](a-sender-that-never-stalls.md): planning beside the event loop

## The worker and its disk

- [Four minutes with loss and a wipe](four-minutes-with-loss-and-a-wipe.md): a shorter header, no pause for a restart, and the last repair
- [The grid on real nodes](the-grid-on-real-nodes.md): stored XORs under one disk policy, legs and rounds, and the price
- [A worker that never waits](a-worker-that-never-waits.md): the event loop and its pool of threads
- [Reading back](reading-back.md): finding damage on the disk before a release
- [Reading back before trainers ask](reading-back-before-trainers-ask.md): a clock that stands still while the slice is read
- [A worker's pipeline, and long slices](a-workers-pipeline.md): writes, memory for each sample, and the aims that were missed
- [What bounds one worker](what-bounds-one-worker.md): its links and not its store; smaller tables, and a list that is made as the slice arrives
- [Tiny samples in long slices](tiny-samples-in-long-slices.md): work in the order of ids and of writing, samples placed by their next owner, and the aims that are still missed
- [Restarting with a long slice](restarting-with-a-long-slice.md): the slice before the plan, a scan on several threads, the longest turn, and what memory holds
- [Where a worker's time goes, at 1 MB](where-a-workers-time-goes.md): cores, `fallocate` and a file's lock, and the windows that are no bound
- [A file's lock, and its pages](a-files-lock-and-its-pages.md): asynchronous read-back, huge pages on tmpfs, and what still bounds a worker
- [A store that never outgrows its samples](a-store-that-never-outgrows-its-samples.md): the data file and its index
- [When the index outgrows its allowance](when-the-index-outgrows-its-allowance.md): who pays for samples that lie in many pieces
- [Writing a full disk in long runs](writing-in-runs.md): the cost of scattered writes
- [A disk that stalls](a-disk-that-stalls.md): late epochs on a shared disk
- [Sharing a full disk](sharing-a-full-disk.md): several workers on one file system
- [One list for all trainers](one-list-for-all-trainers.md): long slices, sizes without reading, and a loader's CPU
- [What a tiny sample costs](tiny-samples.md): bookkeeping for samples of 500 bytes

## Trainers' idle time

- [How far the link may run ahead of the trainers](how-far-the-link-may-run-ahead.md): sending the next epoch during training
- [The link at the turn of an epoch](the-turn-of-an-epoch.md): the idle link after a release
- [No gap by default](no-gap-by-default.md): when to discard a sample that has been read
- [An early start](an-early-start.md): training while the first epoch arrives
- [Trainers that go back, or jump](going-back-and-jumping.md): what an epoch out of turn costs
- [Resuming the rest of an epoch on other machines](elastic-resume.md): the rest of an epoch on other machines

## Masters and launches

- [One kind of ballot](one-kind-of-ballot.md): how the members and releases are agreed on
- [Making forks common](making-forks-common.md): why sweeps kept ending with a few new failures
- [A blank master that is killed before it leads](a-blank-master-that-dies-twice.md): when a lost record counts as found
- [The size of agreement](the-size-of-agreement.md): why it did not shrink
- [Four thousand workers](four-thousand-workers.md): a master that is idle, or short of CPU
- [Two masters, and a master that is cut off](two-masters.md): quorums, and one history
- [Electing through etcd](electing-through-etcd.md): standby masters
- [A launch has a name](a-launch-has-a-name.md): the folder of `--job`, and when an earlier launch is waited for
- [Machines and processes](machines-and-processes.md): what launchers' variables count
- [A launch is an operator's act](a-launch-is-an-act.md): going on with a minority of the machines
- [One line on every machine](one-line-on-every-machine.md): `reshuffle run`
- [One recipe under every scheduler](one-recipe-under-every-scheduler.md): Slurm and systemd
- [Waiting instead of exiting](waiting-instead-of-exiting.md): faults that need an operator
- [Looking up names](looking-up-names.md): a name server that is slow or down

## Corpora

- [A manifest that is read on demand](a-manifest-read-on-demand.md): 18 million keys and hashes
- [Indexing in bounded memory](indexing-in-bounded-memory.md): an external sort, a touched shard, and computed manifests
- [Reading a store once](reading-a-store-once.md): mirrors of what indexing reads
- [Shares for senders](shares-for-senders.md): each indexes and stages its files, and serves them to the others
- [Reading tar shards and S3 in place](tar-shards-and-s3-in-place.md): WebDataset with no conversion
- [A store that answers late](a-store-that-answers-late.md): hiding an object store's delay
- [Rows that stay compressed](rows-that-stay-compressed.md): Parquet, Arrow, JSONL and MDS
- [Settings that select samples](settings-that-select-samples.md): why `--exclude` belongs to the job
- [What a corpus says of itself](what-a-corpus-says-of-itself.md): lists, shard numbers, token headers, and files that are no sample
- [Shards whose schemas differ](shards-whose-schemas-differ.md): empty columns, stored indexes and padding
- [A job pinned to its manifest](a-job-pinned-to-its-manifest.md): new files, other flags, and the end of `--corpus-rules`
- [Waiting out a store's throttling](waiting-out-throttling.md): where `Retry-After` is obeyed
- [Credentials that are renewed](credentials-that-are-renewed.md): which libraries, and what they cost
- [Class labels](class-labels.md): ImageFolder's classes
- [A validation split](a-validation-split.md): samples that no stream offers

## Python and the frameworks

- [The position is committed, and never inferred](the-position-is-committed.md), with [where each old test of loops went](the-tests-of-loops.md) and [a check of those tests](a-check-of-the-tests-of-loops.md)
- [Loops whose calls could mean two things](loops-that-could-mean-two-things.md)
- [The size of the Python package](the-size-of-the-python-package.md): a redesign, and what bounds it
- [Batches by step](batches-by-step.md): global batches, holes, and what the simulation found in jobs with readers
- [Ranks in neighbouring epochs](ranks-in-neighbouring-epochs.md): `Stream`, `pack` and `bucket`
- [A client that holds nothing](a-client-that-holds-nothing.md): surviving forks and a worker's restart
- [A map-style dataset](a-map-style-dataset.md): ranks, tails and resuming
- [Catching a second division, and a second pass](catching-a-second-division.md): mistakes that raise
- [Fitting the frameworks](fitting-the-frameworks.md): Lightning, Hugging Face, Accelerate and Ray

## Security

- [TLS under the poll loop](tls-under-the-poll-loop.md): mutual TLS with no host names
- [Roles in certificates](roles-in-certificates.md): what a worker's key may not do

## Operating and releasing

- [Settings become flags](settings-become-flags.md): flags, the environment and one file
- [Metrics from the loop itself](metrics-from-the-loop-itself.md): `/metrics` and `/health`
- [A report without scripts](a-report-without-scripts.md): one HTML file, and how it groups events
- [Versions, and fields that can be added](versions-and-new-fields.md): messages and files that can change
- [A first hour with it](a-first-hour.md): what tripped a new user
- [One wheel with a native program](one-wheel-with-a-native-program.md): packaging, manylinux, and what later versions must resume

## Testing

- [Simulating whole jobs](simulating-whole-jobs.md): the real state machines on a simulated clock
- [What a seed costs](what-a-seed-costs.md)
- [Checking the promises from outside](checking-the-promises-from-outside.md): the fault run and its checker
- [Runs of the check of promises](runs-of-the-promise-check.md): what it found, by commit
- [Searching new ground](searching-new-ground.md): mixed versions, an etcd of three, files that change, bad web servers, newer Pythons
- [Fuzzing with recorded runs](fuzzing-with-recorded-runs.md): hostile bytes
- [Checks that had been loosened](checks-that-had-been-loosened.md): tests that had been made to fit
- [One build, and tests side by side](one-build-and-parallel-tests.md): keeping `make test` short
- [The test's disk hung up, once](the-test-disk-hung-up.md): cause not found; a request that never arrived is sent again

## Bugs

One entry for each bug: who found it, how it showed, what caused it, how it was fixed, and which test shows it. Later finds in the same place follow in the same entry.
*The review of 0.1.0* was a search for that version's bugs on real processes, before any was fixed.
A *case*, such as `corpus/tar_zero_filled`, is the script that first showed a bug. Tests have replaced those, and the history of `tests/bugs/` has them.

- [Open bugs](open-bugs.md): the cause of each known issue

### Trainers

- [Frameworks commit at their step](frameworks-commit-at-their-step.md)
- [A saved position counted batches that had not reached the weights](bug-position-counted-batches-handed-out.md)
- [A position stood still, and a peek used up a short rest](bug-position-at-its-edges.md)
- [A resume cost an epoch if the last batches had taken no step](bug-a-resume-cost-an-epoch.md)
- [A position skipped the batches that a wrapper had fetched ahead](bug-batches-fetched-ahead.md)
- [Batches that a loop passed over were taken for ones fetched ahead](bug-batches-passed-over.md)
- [A batch that was passed over at a prefetcher's end left the epoch unfinished](bug-a-batch-passed-over-at-a-prefetchers-end.md)
- [Ordinary wrappers were misjudged at every step](bug-wrappers-that-were-misjudged.md)
- [A right program could notice that its loader looked at it](bug-a-program-noticed-the-loaders-looks.md)
- [Unequal numbers of ranks repeat or leave out many samples](bug-unequal-ranks.md)
- [A loop that passed over a bad batch lost the rest of its epoch](bug-a-bad-batch-ended-the-epoch.md)
- [A worker that was paused for a minute ended its trainers](bug-a-paused-worker-ended-the-trainer.md)
- [A peek on one rank of a split model hung the job](bug-a-peek-on-one-rank-of-a-replica.md)
- [A split model's training was served as a peek](bug-training-was-served-as-a-peek.md)
- [A dataset that mixed samples was refused a state](bug-mixing-was-taken-for-shuffling.md)
- [The validation split hid a data module's other validation data](bug-the-split-hid-other-validation-data.md)
- [The Trainer's `save_state` wrote an old position](bug-save-state-wrote-an-old-position.md)
- [A second Lightning Trainer reset the first one's position](bug-a-second-trainer-reset-the-position.md)
- [A count from an epoch's last batch skipped the next epoch](bug-a-last-batchs-count-skipped-the-next-epoch.md)
- [An epoch never ended under `drop_last`](bug-drop-last-never-ended-an-epoch.md)
- [A loop that counted its batches never left a short rest](bug-a-counted-loop-never-left-a-short-rest.md)
- [A resumed loop's last step never came](bug-a-last-step-never-came.md)
- [A resume ran a finished epoch's number again](bug-a-finished-epoch-ran-again.md)
- [A state was refused after a thread's whole pass](bug-a-threads-pass-was-refused.md)
- [Batches whose gradients waited were counted after a thread's pass](bug-gradients-waited-behind-a-thread.md)
- [A thread that fetched ahead crashed at a pass's end](bug-a-thread-read-freed-gradients.md)
- [Ranks without the program's source got other passes](bug-ranks-without-the-source.md)
- [Peeks and training were taken for each other in a short rest](bug-peeks-and-short-rests.md)
- [A frozen collector hid the optimizer](bug-a-frozen-collector-hid-the-optimizer.md)
- [Copies that a loop had joined were trained on again](bug-joined-copies-were-trained-again.md)
- [A forward pass passed for an update by hand](bug-a-forward-pass-passed-for-an-update.md)
- [Every new dataset began at epoch 0](bug-every-new-dataset-began-at-epoch-0.md)
- [A pickled loader began its epoch again](bug-a-pickled-loader-began-again.md)
- [An evaluation hid the batch that a loop held](bug-an-evaluation-hid-a-held-batch.md)
- [The dataset, the loader and the framework each kept an epoch](bug-epoch-had-three-owners.md)
- [A loaded state was dropped in silence](bug-state-dropped-in-silence.md)
- [Short passes trained on the same batches](bug-short-passes-repeated.md)
- [The Trainer's `eval_loss` was too high](bug-eval-loss-weighed-twice.md)
- [The Trainer's `eval_loss` was multiplied by the number of ranks](bug-eval-loss-times-the-ranks.md)
- [The Trainer's evaluation replaced labels, and kept an old collator](bug-the-trainer-replaced-labels.md)
- [A data module of another name lost the position](bug-a-renamed-data-module.md)
- [Lightning missed the batches whose gradients waited for the next epoch](bug-lightning-lost-waiting-gradients.md)
- [A Lightning module that took no step was misjudged either way](bug-lightning-took-no-step.md)
- [Lightning validated early after a resume](bug-lightning-validated-early.md)
- [Lightning, and wrappers that read ahead](bug-lightning-and-wrappers-that-read-ahead.md)
- [Lightning resumed a bare `EpochLoader` at epoch 0](bug-lightning-was-given-an-epoch-loader.md)
- [Lightning could not evaluate on the training loader](bug-lightning-evaluated-on-the-training-loader.md)
- [Accelerate could not load its state after a retry](bug-accelerate-could-not-load-after-a-retry.md)
- [A StatefulDataLoader's state skipped an epoch if it followed `set_epoch`](bug-a-count-of-the-epoch-before.md)
- [The validation split was divided again behind a wrapper](bug-validation-divided-behind-a-wrapper.md)
- [Spawned ranks shared one dataset's memory](bug-spawned-ranks-shared-a-cursor.md)
- [A pass that began before `set_epoch` mixed two epochs](bug-pass-began-before-set-epoch.md)
- [A count or a length stood for the wrong samples](bug-counts-that-named-no-samples.md)
- [The checks missed divisions, and ended right programs](bug-checks-guessed-from-one-rank.md)
- [A rank of a split model aborted as it exited](bug-a-rank-aborted-as-it-exited.md)
- [A `Subset` held out samples that had been trained on](bug-subset-held-out-trained-samples.md)
- [An error in a transform ended the epoch in silence](bug-transform-error-ended-the-epoch.md)
- [Validation counted samples twice, or weighed them wrongly](bug-validation-counted-samples-unequally.md)
- [Validation raised while a lost machine awaited its eviction](bug-validation-did-not-wait-for-eviction.md)
- [A lone survivor kept its old slice, and missed the rest](bug-a-lone-survivor-kept-its-old-slice.md)
- [A kill during a save broke the next run of two examples](bug-examples-killed-while-saving.md)

### The corpus

- [Held-out data was trained on](bug-held-out-data-was-trained-on.md)
- [Files that the format had dropped were samples](bug-stale-files-were-samples.md)
- [An `--exclude` inside another was refused](bug-an-exclusion-inside-another.md)
- [Image labels were wrong](bug-image-labels-were-wrong.md)
- [Junk was trained on, and data was passed over](bug-junk-was-samples.md)
- [Damaged tar shards lost samples](bug-damaged-shards-lost-samples.md)
- [The manifest's summary was trusted too much, and too little](bug-the-manifests-summary.md)
- [Rows differed from pyarrow's](bug-rows-differed-from-pyarrows.md)
- [A small Parquet file aborted indexing](bug-parquet-aborted-indexing.md)
- [Archives were cut into tokens](bug-archives-were-tokens.md)
- [A listing was not the corpus](bug-listings-were-not-the-corpus.md)
- [Staging stalled jobs](bug-staging-stalled-jobs.md)
- [A file that was replaced while it was indexed gave a mixture](bug-a-mixture-of-two-versions.md)
- [One failed read ended a sender, or indexing](bug-one-failed-read.md)
- [Rows that compress unevenly cost over half](bug-uneven-rows-cost-over-half.md)

### Masters

- [Changes of membership were confirmed, and then lost](bug-changes-confirmed-and-lost.md)
- [A start of `up` that failed undid a change of membership](bug-a-failed-start-undid-a-change.md)
- [`run` added a machine that an operator had removed](bug-run-undid-a-removal.md)
- [A save counted though its disk was gone](bug-a-save-on-a-lost-disk.md)
- [A release that trainers held was forgotten](bug-releases-forgotten-in-a-crash.md)
- [A record of another run replaced this one's](bug-records-of-other-runs.md)
- [etcd was trusted after it had lost data](bug-etcd-trusted-after-a-loss.md)
- [A full etcd filled the masters' logs](bug-a-full-etcd-filled-the-logs.md)
- [A flipped bit in the record was believed](bug-the-record-had-no-checksum.md)
- [A worker's key could make up a release, a vote or a term](bug-forged-records.md)
- [Workers that had forgotten were a quorum](bug-quorums-that-had-forgotten.md)
- [A replaced worker still had its vote](bug-one-name-voted-twice.md)
- [Bugs of runs and launches](bugs-of-runs-and-launches.md), and a stricter judge of history
- [A job that was founded twice](a-job-founded-twice.md)
- [A majority of replaced workers split the job](bug-a-majority-of-replaced-workers.md)
- [Removing a majority split the job](bug-removing-a-majority.md)
- [An epoch went to a worker that had just been removed](bug-a-removed-worker-was-released.md)
- [A master did not outlive its disk's faults](bug-a-masters-disk.md)
- [A master exited if its disk had no room for its folder](bug-no-room-for-a-masters-folder.md)
- [Followers stayed with a master whose name had moved](bug-a-moved-address.md)
- [A restarted node stayed with another job's master](bug-a-node-stayed-with-another-job.md)
- [A standby that had guessed at its job began another](bug-a-standby-began-another-job.md)
- [A replacement master exited on a changed file](bug-a-replacement-and-a-changed-file.md)
- [A node clung to a manifest or a scheme that was not its job's](bug-a-manifest-of-another-day.md)
- [Nodes gave up for want of a manifest](bug-nodes-gave-up-for-a-manifest.md)
- [`--manifest` passed the last corpus off as the next](bug-a-manifest-of-the-last-corpus.md)
- [`--manifest` hid a change to the corpus](bug-a-manifest-hid-a-changed-corpus.md)
- [A new job under `--manifest` never looked at its corpus](bug-a-new-job-never-looked-at-its-corpus.md)
- [A returning head let a changed corpus through](bug-a-returning-head-let-a-changed-corpus-through.md)
- [The manifest of a refused attempt stood in the way of the next](bug-the-manifest-of-a-refused-attempt.md)
- [A sender waited where it should exit, and exited where it should wait](bug-a-sender-waited-for-the-wrong-corpus.md)
- [A flipped bit on a control link stalled a job](bug-a-flipped-bit-stalled-a-job.md)
- [Three right launches were refused as they prepared](bug-three-launches-were-refused-as-they-prepared.md)
- [`etcdctl auth disable` stalled a job](bug-auth-disable-stalled-a-job.md)
- [A master with no manifest exited while a file was changed](bug-a-master-with-no-manifest-exited-on-a-changed-file.md)
- [Under PyTorch 2.4, a shuffled half went unseen in the first pass](bug-a-half-went-unseen-under-pytorch-2-4.md)
- [A worker passed on the word of a master that had been replaced](bug-a-misled-worker.md)
- [A new job began on an old manifest](bug-a-new-job-on-an-old-manifest.md)
- [New credentials and a lost or old record](bug-new-credentials-and-an-old-record.md)
- [A signal to stop was lost as a launch started over](bug-a-signal-lost-in-a-start-over.md)
- [An honest roster passed for a forgery](bug-an-honest-roster-passed-for-a-forgery.md)
- [A new job's workers served an earlier job](bug-a-new-jobs-workers-served-an-old-one.md)
- [A snapshot from before the job ended its masters](bug-a-snapshot-from-before-the-job.md)
- [A leader that no worker could reach kept its lease](bug-a-leader-out-of-reach-kept-its-lease.md)
- [`slice` went by a former leader's members](bug-slice-of-a-former-leader.md)
- [Indexing again took a running job's manifest](bug-indexing-took-a-jobs-manifest.md)
- [A relay of the job before inflated the figures](bug-a-leftover-relay-inflated-the-figures.md)
- [A blank master was taken for a new job's with a typo](bug-a-blank-master-was-taken-for-a-typo.md)
- [A master and a worker on old disks served the past](bug-a-restored-head-served-the-past.md)
- [A leader that woke answered for the job](bug-a-woken-leader-answered-the-operator.md)
- [Masters on slow disks were never elected](bug-slow-masters-were-never-elected.md)
- [A restarted worker was evicted too soon](bug-evicted-too-soon.md)

### Security

- [Any user of the machine could join a job](bug-other-users-on-loopback.md)
- [Writes followed another user's links](bug-planted-folders.md)
- [A staged corpus was open to all](bug-staged-corpus-was-public.md)
- [A folder stood for whoever had its port](bug-folder-stood-for-another-job.md)
- [A copy of a folder stood for the original](bug-a-copy-stood-for-the-original.md)
- [New machines forgot a drop](bug-new-machines-forgot-a-drop.md)
- [A worker that was cut off served dropped samples](bug-a-cut-off-worker-served-dropped-samples.md)
- [A dropped sample's bytes stayed on a disk](bug-dropped-bytes-stayed.md)
- [The samples of an overruled addition stayed](bug-samples-of-an-overruled-addition.md)
- [One `--dir` stood for two jobs, and a moved folder for none](bug-one-dir-stood-for-two-jobs.md)
- [Three things that operators were told wrongly, or not at all](bug-what-operators-were-told.md)
- [A healthy standby set off an alert](bug-a-standby-set-off-an-alert.md)
- [One message stalled the master](bug-one-message-stalled-the-master.md)
- [Secrets in errors, and a password outside TLS](bug-secrets-in-the-clear.md)
- [`insecure = false` turned the credentials off](bug-a-switch-that-was-off.md)
- [A stranger stopped a node that restarted](bug-stranger-stopped-a-restarted-node.md)
- [Made-up names filled memory and cut links](bug-made-up-names.md)
- [A worker's report steered terminals](bug-report-steered-terminals.md)
- [A stolen name made the real worker exit](bug-stolen-name.md), which is fixed in part

### `reshuffle run`

- [One machine's folder outvoted the others](bug-one-folder-outvoted-the-others.md)
- [A replacement took an evicted machine's name](bug-a-replacement-took-an-evicted-name.md)
- [`run` deleted a job unasked](bug-run-deleted-a-job-unasked.md)
- [`run` took another job's folder, though its own lay beside it](bug-run-took-another-jobs-folder.md)
- [A name in etcd outlived its job](bug-a-name-in-etcd-outlived-its-job.md)
- [A trial stopped a job through etcd](bug-a-trial-stopped-a-job-through-etcd.md)
- [Going back to 0.1.0 deleted the job](bug-going-back-deleted-the-job.md)
- [Two jobs met at one port](bug-jobs-met-at-one-port.md)
- [An earlier launch went on beside the new one](bug-an-earlier-launch-went-on.md)
- [A machine that could never go on held the next launch up](bug-a-leftover-held-a-launch-up.md)
- [A machine came back without its master](bug-a-returning-machine-had-no-master.md)
- [A successor revived an earlier launch](bug-a-successor-revived-an-earlier-launch.md)
- [Machines without a vote ruled an earlier launch out](bug-machines-without-a-vote-ruled-a-launch-out.md)
- [The head of a launch was believed](bug-the-head-was-believed.md)
- [Launches waited for ever](bug-launches-waited-for-ever.md)
- [A trial ended a launch that had outlived its head](bug-a-trial-ended-a-headless-launch.md)
- [Three waits of a launch had no end, and one ended too soon](bug-waits-of-a-launch.md)
- [A command's end went unnoticed](bug-a-commands-end-went-unnoticed.md)
- [Machines that came back were not members](bug-machines-that-came-back.md)
- [The head was not found](bug-the-head-was-not-found.md)
- [`run` killed the wrong processes, and missed signals](bug-run-and-other-processes.md)
- [`run` aborted as it exited](bug-run-aborted-as-it-exited.md)
- [Tests met each other's ports and process ids](bug-tests-met-each-other.md)
- [One rig, and tests that failed on a busy machine](one-rig.md)
- [Torchrun forgot its agents when the clock leapt](bug-torchrun-forgets-its-agents.md)
- [An install ended a launch that was gathering](bug-an-install-ended-a-launch.md)
- [Mistakes that nobody named](bug-mistakes-that-nobody-named.md)

### A worker and its disk

- [Messages that grew with the job](bug-messages-that-grew-with-the-job.md)
- [A request taken back, and a look that passed for one](bug-a-request-taken-back.md)
- [A worker held three times its backlog in blocks](bug-blocks-outside-the-backlog.md)
- [A sample that no sender could read starved the fetches behind it](bug-an-unreadable-sample-starved-fetches.md)
- [A replaced worker starved its successor](bug-a-replaced-worker-starved-its-successor.md)
- [A worker on a larger folder stayed over its `--disk`](bug-a-larger-folder.md)
- [One epoch was handed out under two memberships](bug-one-epoch-two-memberships.md)
- [Rot before a release](bug-rot-before-a-release.md)
- [Room that was not reserved](bug-room-that-was-not-reserved.md)
- [One bad sector](bug-one-bad-sector.md)
- [A failing disk over its budget](bug-a-failing-disk-over-its-budget.md)
- [A lease that could not be revoked](bug-a-lease-that-could-not-be-revoked.md)
- [A wipe after an install](bug-a-wipe-after-an-install.md)
- [A budget that stopped growing](bug-a-budget-that-stopped-growing.md)
- [With no spare, the index passed its allowance](bug-an-index-past-its-allowance.md)
- [A repack of thousands of syncs](bug-a-repack-of-thousands-of-syncs.md), which is open
- [A small disk that went unsaid](bug-a-small-disk-unsaid.md)
- [A crash as Python exits](bug-a-crash-as-python-exits.md)
- [A folder whose name is not UTF-8](bug-a-folder-that-is-not-utf8.md)
- [A fork during a read](bug-a-fork-during-a-read.md)
- [Sound samples counted as damaged](bug-sound-samples-counted-as-damaged.md)

### Senders and transports

- [Slow blocks were taken for silence](bug-slow-blocks-taken-for-silence.md): narrow links, slow ports, and peers with no `--rate`
- [Without multicast the rate fell to 1 Mbit/s](bug-no-multicast-stalls-the-link.md): noise in the measure of loss
- [Congestion passed for a loss that no cut cures](bug-congestion-was-put-up-with.md): other senders hid a sender's cuts
- [Listening at the wrong address](bug-listening-at-the-wrong-address.md): a standby's route, and a machine's old address
- [A sender that could not read kept its work](bug-a-sender-that-cannot-read.md): a hung mount, a failing one, and two copies with a bad file each
- [Healthy owners were given up](bug-healthy-owners-given-up.md): an owner that is busy, or hangs up on an idle caller
- [Long waits that the simulation found](bug-long-waits-in-the-simulation.md): turns at relays and senders, announcements, and four mistakes of the judges
- [Reads pushed out each other's samples, and a late plan took too much room](bug-reads-pushed-out-each-other.md)
- [Rounds were sent plain](bug-rounds-were-sent-plain.md)
- [A stream was repeated for spare copies](bug-a-stream-repeated-for-spare-copies.md)
- [A port that drops large packets stopped the job](bug-a-port-that-drops-large-packets.md): an MTU black hole, and a cause in `status`
- [An exchange that trickled never counted as stalled](bug-an-exchange-that-trickles.md): `peers` with next to no spare, on a busy disk

### Bytes and forecasts

- [A spare above the disk](bug-a-spare-above-the-disk.md)
- [Warnings that never came](bug-warnings-that-never-came.md)
- [A forecast that stopped early](bug-a-forecast-that-stopped-early.md)
- [A forecast for large samples](bug-a-forecast-for-large-samples.md)
- [Tiny rows cost over half](bug-tiny-rows-over-half.md)
- [Heavy tails cost over half](bug-heavy-tails-over-half.md)
- [The fault run demanded progress where the job must wait](bug-the-fault-run-had-no-operator.md): it now acts as the operator

## Fixes and decisions since 0.3.0

- [A check of MDS shards refused sound ones](bug-a-check-of-mds-shards-refused-sound-ones.md)
- [A deleted, dropped shard of a range stopped launches and additions](bug-a-deleted-shard-of-a-range.md)
- [A launch was repeated without one ledger's promise](bug-a-launch-was-repeated-without-a-ledger.md)
- [After a wipe, a read waited behind other fetches](bug-a-read-waited-behind-other-fetches.md)
- [A trial run of a stage lost a sample](bug-a-trial-run-of-a-stage-lost-a-sample.md)
- [An addition brought tokens of another width](bug-an-addition-of-wider-tokens.md)
- [An addition overlooked shards that were rewritten at the same size](bug-an-addition-overlooked-rewritten-shards.md)
- [An evaluation on the training loader chose its own slice](bug-an-evaluation-chose-its-own-slice.md)
- [A wrapper's count resumed at the wrong samples](bug-a-wrappers-count-on-other-ranks.md)
- [Accelerate's first step did not finish its batch](bug-a-first-step-did-not-finish-its-batch.md)
- [`overfit_batches` gave no advice](bug-overfit-batches-gave-no-advice.md)
- [A shuffled state of 0.3.0 lost a quarter of its epoch](bug-a-shuffled-state-of-0-3-0.md)
- [MDS shards of a range skipped their index](bug-mds-shards-skipped-their-index.md)
- [A stale compressed MDS shard passed](bug-a-stale-compressed-mds-shard-passed.md)
- [A web server's failure hid a file beside the shards](bug-a-failure-hid-a-file-beside-the-shards.md)
- [A cached manifest vouched for MDS shards against a later index](bug-a-cached-manifest-outlived-an-mds-index.md)
- [An addition overlooked a rewritten Parquet file](bug-an-addition-overlooked-a-rewritten-table.md)
- [A range skipped the state of a saved dataset](bug-a-range-skipped-the-state-of-a-saved-dataset.md)
- [A shard's checksum file was a sample](bug-checksum-files-were-samples.md)
- [Indexing again forgot a wrong checksum](bug-indexing-again-forgot-a-wrong-checksum.md)
- [MDS shards in three of Streaming's codecs are refused](bug-mds-shards-in-other-codecs.md)
- [On btrfs, dropped samples of staged copies stayed on the device](bug-staged-samples-stayed-on-btrfs.md)
- [A job's old shards stopped an addition](bug-old-shards-stopped-an-addition.md)
- [On new disks, a job of 0.3.0 looks new](bug-an-old-job-on-new-disks-looks-new.md)
- [A new sender of a grown corpus stalled its job](bug-a-new-sender-of-a-grown-corpus-stalled.md)
- [Changes were kept beside no manifest](bug-changes-were-kept-beside-no-manifest.md)
- [A moved manifest had no note of epochs](bug-a-moved-manifest-had-no-note-of-epochs.md)
- [A job that 0.3.0 had started over was refused on new machines](bug-a-job-that-0-3-0-started-over.md)
- [A dropped key stays dropped, and stays in the manifest](a-dropped-key-stays-dropped.md)
- [Reads that ran ahead held the next round back](bug-reads-held-the-next-round-back.md)
- [`--new-job` let `--replace` skip its checks](bug-new-job-skipped-the-checks-of-replace.md)
- [`--replace` on a machine with no manifest stopped a launch for a line that was then refused](bug-replace-without-a-manifest.md)
- [`--replace` stopped a launch over a mistyped `--manifest` URL](bug-replace-with-a-mistyped-url.md)
- [A `chmod` kept a lost manifest from being made again](bug-one-time-of-a-file-misled.md)
- [A head that began alone gave out an address on the wrong network](bug-the-head-guessed-its-network.md)
- [A job that moved through a pool of machines was refused](bug-a-pool-of-machines-made-a-tie.md)
- [A launch gave up just before the leftover that it waited for](bug-a-launch-gave-up-just-before-a-leftover.md)
- [A launcher in a script's file started a job on each machine](bug-a-script-hid-the-launcher.md)
- [A machine that indexed during a launch kept dropped samples](bug-a-machine-that-indexed-late-kept-dropped-samples.md)
- [A machine that rejoined ended the whole launch](bug-a-rejoiner-ended-the-launch.md)
- [An error of `run` on a machine that had rejoined ended the launch](bug-a-rejoiners-own-error-ended-the-launch.md)
- [`--replace` did not name a version](bug-replace-did-not-name-a-version.md)
- [`--replace` started beside a launch of another version](bug-replace-started-beside-another-version.md)
- [`--replace` misses a paused launch of 0.3.0](bug-replace-misses-a-paused-launch-of-0-3-0.md)
- [`--replace` waits for another version's job](bug-replace-waits-for-another-versions-job.md)
- [A machine that was cut off from the store held its launch up for ever](bug-a-machine-without-the-store-held-a-launch.md)
- [A new job with no name](a-new-job-with-no-name.md)
- [A quorum outlasts one machine](a-quorum-outlasts-one-machine.md)
- [A sender that staged again was taken for lost](bug-a-staging-sender-ended-its-launch.md)
- [A sweep after the new evictions](a-sweep-after-the-new-evictions.md)
- [The second restore of one backup of `up` lost a drop](bug-a-backup-restored-twice.md)
- [A bad sector kept a master down](bug-a-bad-sector-kept-a-master-down.md)
- [A checkpoint named no epoch](bug-a-checkpoint-named-no-epoch.md)
- [A copy of `up`'s folder was known only by its name in etcd](bug-a-copy-was-known-by-its-name-in-etcd.md)
- [Torchrun ignored SIGTERM while its store was frozen](bug-a-frozen-store-held-up-the-end.md)
- [A cut belonged to a sample, and not to its item](bug-a-cut-belonged-to-a-sample.md)
- [With etcd, a launch that was cut off overwrote its successor's checkpoint](bug-a-cut-off-launch-overwrote-checkpoints.md)
- [A damaged manifest stopped a job whose corpus had grown](bug-a-damaged-manifest-and-a-grown-corpus.md)
- [A deleted shard left new files, and other finds in pinned corpora](bug-a-deleted-shard-left-new-files.md)
- [A failed save counted as a vote](bug-a-failed-save-counted-as-a-vote.md)
- [After a full disk, the data file grew a few bytes at a time](bug-a-file-grew-by-bytes.md)
- [Another user slipped a change file in](bug-a-file-planted-after-its-check.md)
- [A filter and a change passed for a merger](bug-a-filter-and-a-change-passed-for-a-merger.md)
- [A job's first name hid its record in etcd](bug-a-first-name-hid-the-record-in-etcd.md)
- [`--replace` and a first `--job` passed over the job's folder](bug-a-folder-in-use-was-passed-over.md)
- [One folder outvoted a job's confirmed changes](bug-a-folder-outvoted-confirmed-changes.md)
- [A full disk kept a worker's record stale](bug-a-full-disk-kept-a-record-stale.md)
- [On a full btrfs no worker could save its record](bug-no-save-on-a-full-btrfs.md)
- [A master does not restart on a full btrfs](bug-no-restart-on-a-full-btrfs.md)
- [On a full btrfs a master could not save its record](bug-a-master-could-not-save-on-a-full-btrfs.md)
- [A drop stops a job with no spare on a full disk](bug-a-drop-stops-a-job-on-a-full-disk.md)
- [On btrfs, cutting the data file freed nothing](bug-a-cut-freed-nothing-on-btrfs.md)
- [A worker never restarted on a full XFS disk](bug-a-full-xfs-kept-a-worker-down.md)
- [One odd answer to a HEAD left a shard out](bug-a-head-overruled-the-listing.md)
- [A job's own changes made its corpus look like another](bug-a-jobs-own-changes-made-it-another.md)
- [A large mixture did not fit into etcd](bug-a-large-mixture-did-not-fit-etcd.md)
- [A machine that came late deleted its named job](bug-a-late-machine-deleted-its-job.md)
- [A signal just after the head's cut a checkpoint short](bug-a-late-signal-cut-a-checkpoint-short.md)
- [A later record overruled confirmed changes](bug-a-later-record-overruled-confirmed-changes.md)
- [A lease opened a slice with other samples](bug-a-lease-outlived-its-history.md)
- [A login program's output was quoted, and a change file was read whole](bug-a-login-program-was-quoted.md)
- [A maintenance page ended a launch, and other small finds in stores](bug-a-maintenance-page-ended-a-launch.md)
- [A manifest that was set aside forgot its drops](bug-a-manifest-that-was-set-aside-forgot-its-drops.md)
- [A master with `--manifest` and no `--corpus` kept no change files](bug-a-master-dropped-its-manifest-flag.md)
- [A master's flags changed the order in mid-epoch](bug-a-master-with-fewer-flags-changed-the-order.md)
- [A master waited for ever for a store at a mistyped address](bug-a-mistyped-store-was-waited-for.md)
- [A new head put an old job through the new checks](bug-a-new-head-checked-an-old-job-anew.md)
- [A new job with `--manifest` trained on the old bytes of a changed file](bug-a-new-job-trained-on-old-bytes.md)
- [A tar shard with ACLs was called damaged](bug-a-newline-in-a-pax-value.md)
- [A node replaced another job's manifest](bug-a-node-replaced-another-jobs-manifest.md)
- [A page that was no listing ended the corpus](bug-a-page-that-was-no-listing.md)
- [A peer that gave nothing was waited for again and again](bug-a-peer-was-waited-for-again-and-again.md)
- [A power cut emptied the manifest that `run` keeps](bug-a-power-cut-emptied-the-kept-manifest.md)
- [A reboot undid a confirmed removal](bug-a-reboot-undid-a-removal.md)
- [A relaunch needed a sound disk with room](bug-a-relaunch-needed-a-sound-disk.md)
- [A relay's term ended recovery for good](bug-a-relays-term-ended-recovery.md)
- [A plain removal undid a confirmed change](bug-a-removal-undid-a-confirmed-change.md)
- [A removed worker kept a slice that its ranks had left](bug-a-removed-worker-kept-its-slice.md)
- [With readers, a removed worker's trainer hung](bug-a-removed-workers-trainer-hung.md)
- [A replaced master handed out dropped samples](bug-a-replaced-master-handed-out-dropped-samples.md)
- [A restarted master counted bytes twice](bug-a-restarted-master-counted-bytes-twice.md)
- [A resume laid its epoch out anew](bug-a-resume-laid-its-epoch-out-anew.md)
- [A save overtook another rank's word that it had lost count](bug-a-save-overtook-a-lost-count.md)
- [A signalled command saved after its successor](bug-a-signal-lifted-the-fence.md)
- [A new head's slow clock deleted the job on its survivor](bug-a-slow-clock-deleted-a-job.md)
- [A snapshot of etcd with an earlier job stopped `run`](bug-a-snapshot-of-etcd-stopped-run.md)
- [A split model resumed with other turns](bug-a-split-model-resumed-with-other-turns.md)
- [A regrouped resume loses its store](bug-a-regrouped-resume-loses-its-store.md)
- [A split model's first batches counted as no training](bug-a-first-round-counted-as-no-training.md)
- [`dropped_keys` omitted a sample](bug-dropped-keys-omitted-a-sample.md)
- [`dp_rank` was ignored before the process group](bug-dp-rank-was-ignored.md)
- [A replica's ranks must fetch together](a-replicas-ranks-fetch-together.md), which is open
- [A replica's random generators drifted apart](bug-a-replicas-generators-drifted-apart.md)
- [A regrouped resume hung behind a prefetcher](bug-a-regrouped-resume-hung.md)
- [A bare iterator failed in a split model](bug-a-bare-iterator-in-a-split-model.md)
- [Each validation of a split model leaked a process group](bug-each-validation-leaked-a-process-group.md)
- [A late rank took its replica back to an empty rest](bug-a-late-rank-and-an-empty-rest.md)
- [The only replica was taken for two](bug-the-only-replica-was-taken-for-two.md)
- [A standby's hung disk stopped the job](bug-a-standbys-hung-disk-stopped-the-job.md)
- [A state forgot that samples were dropped](bug-a-state-forgot-a-drop.md)
- [A StatefulDataLoader's count was of other batches](bug-a-stateful-loaders-count-of-other-batches.md)
- [A `Stream` went on where it could not be exact](bug-a-stream-that-could-not-be-exact.md)
- [A sender that was stuck kept its share](bug-a-stuck-sender-kept-its-share.md)
- [A suspension timed out a waiting trainer](bug-a-suspension-timed-out-a-trainer.md)
- [A table's deleted rows came back under narrow keys](bug-a-table-under-narrow-keys.md)
- [A test measured a release's write with empty figures](bug-a-test-measured-empty-figures.md)
- [A test of a slow disk was too quick under load](bug-a-test-of-a-slow-disk-was-too-quick.md)
- [A trainer that rejoined hung the job](bug-a-trainer-that-rejoined-hung-the-job.md)
- [A voucher of another job passed wrong bytes](bug-a-voucher-of-another-job.md)
- [A wiped worker could not see its trainers](bug-a-wiped-worker-could-not-see-its-trainers.md)
- [A worker kept to a founding that was cut short](bug-a-worker-kept-to-an-unfinished-founding.md)
- [A repeated source blocked an eviction](bug-a-repeated-source-blocked-an-eviction.md)
- [A ballot overtook the fetch of a guest's record](bug-a-ballot-overtook-a-guests-record.md)
- [A standby voted over a record that it knew](bug-a-standby-voted-over-a-record-that-it-knew.md)
- [A late founding hid a forced record](bug-a-late-founding-hid-a-forced-record.md)
- [Added images had no labels](bug-added-images-had-no-labels.md)
- [Errors advised deleting a sound manifest, and flags that were refused too](bug-advice-to-delete-a-sound-manifest.md)
- [An absent source, or a README in a mount point, stopped a pinned job](bug-an-absent-corpus-stopped-a-pinned-job.md)
- [An addition doubled files, and brought dropped ones back](bug-an-addition-doubled-files.md)
- [An addition forgot what its source had settled](bug-an-addition-forgot-what-its-source-had-settled.md)
- [An addition rewrote epochs that had checkpoints](bug-an-addition-rewrote-released-epochs.md)
- [An addition was confirmed before its manifest was kept](bug-an-addition-was-confirmed-without-its-manifest.md)
- [An addition was read unlike its source](bug-an-addition-was-read-unlike-its-source.md)
- [The advised readers cost more than `ring`](bug-advised-readers-cost-more-than-ring.md)
- [The advised `--exclude` deleted a job on a new head](bug-an-advised-exclude-deleted-a-job.md)
- [An idle standby of 0.1.0 never took over](bug-an-idle-standby-of-0-1-0.md)
- [An old master evicted upgraded workers](bug-an-old-master-evicted-upgraded-workers.md)
- [An unconfirmed `members add` stopped the job for good](bug-an-unconfirmed-add-stopped-the-job.md)
- [A list that could not be parsed counted as none](bug-an-unreadable-list-counted-as-none.md)
- [An upgrade evicted live workers](bug-an-upgrade-evicted-live-workers.md)
- [An upgrade waited for an evicted worker](bug-an-upgrade-waited-for-an-evicted-worker.md)
- [A blank master and `slice` missed an upgraded job's manifest in the cache](bug-an-upgraded-jobs-manifest-was-not-found.md)
- [A corpus in another place passed for the job's](bug-another-corpus-passed-for-the-jobs.md)
- [A former head answered from its outdated record](bug-answers-from-a-former-heads-record.md)
- [Checkpoints counted batches that had had no step](bug-batches-that-had-no-step.md)
- [Change files were passed over in three more ways](bug-change-files-were-passed-over.md)
- [Changes were confirmed that new machines could not find](bug-changes-were-confirmed-with-no-place.md)
- [Validation files and cached sources skipped the checks](bug-checks-that-were-skipped.md)
- [`status` and `slice` missed the leader from a master's folder](bug-commands-missed-the-leader-from-a-folder.md)
- [Commands went to an idle master](bug-commands-went-to-an-idle-master.md)
- [A card's default came twice](bug-configurations-that-share-rows.md)
- [Confirmed changes of the corpus were forgotten](bug-confirmed-changes-were-forgotten.md)
- [Mirrors and old shares filled the disk](bug-copies-filled-the-disk.md)
- [Costly jumps were not foretold](bug-costly-jumps-were-not-foretold.md)
- [Senders that lost the master overran the rate](bug-cut-off-senders-overran-the-rate.md)
- [Damage in a record of 0.1.0 was believed](bug-damage-in-a-record-of-0-1-0.md)
- [Under `drop_last` a finished epoch came again](bug-drop-last-repeated-an-epochs-end.md)
- [Dropped rows stayed in unfinished copies, and in those with other columns](bug-dropped-rows-stayed-in-other-copies.md)
- [Dropped samples stayed in blocks that a data file had given back](bug-dropped-samples-in-a-cut-tail.md)
- [Dropped samples stayed in staging folders](bug-dropped-samples-stayed-staged.md)
- [Drops that were repeated as one refused a state](bug-drops-repeated-as-one.md)
- [Eviction misjudged the disks](bug-eviction-misjudged-the-disks.md)
- [Evictions left a minority, or nobody](bug-evictions-left-a-minority.md)
- [Faults that only a neighbouring file shows](bug-faults-that-only-a-neighbour-shows.md)
- [`fields` gave an entry with no extension](bug-fields-gave-an-entry-with-no-extension.md)
- [A file that was added while senders indexed ended the launch](bug-file-added-while-senders-index.md)
- [Hellos filled the master's memory](bug-hellos-filled-the-masters-memory.md)
- [Figures used up a master's room](bug-figures-filled-the-masters-disk.md)
- [`reshuffle index` kept a damaged manifest](bug-index-kept-a-damaged-manifest.md)
- [`init` founded nothing after a leftover folder was emptied](bug-init-ignored-after-a-leftover-folder.md)
- [With readers, no one length fits every epoch](bug-length-before-the-first-epoch.md)
- [Lightning kept an epoch's old length](bug-lightning-kept-an-old-length.md)
- [Lists of splits that were typed otherwise were passed over](bug-lists-that-were-typed-otherwise.md)
- [Long keys brought a needless repack](bug-long-keys-brought-a-needless-repack.md)
- [A sender at localhost listened everywhere](bug-localhost-listened-everywhere.md)
- [Long keys took the spare of short rows](bug-long-keys-took-the-spare.md)
- [Machines that left a launch ended it, or could not come back whole](bug-machines-that-left-a-launch.md)
- [Machines with only the worker's part made the head delete its job](bug-made-up-votes-deleted-the-heads-job.md)
- [Messages to relays, senders, peers and a head had no bounds](bug-messages-had-no-bounds.md)
- [Advice on multicast named an MTU that no sender had](bug-multicast-advice-named-an-old-mtu.md)
- [Multicast drowned out a worker, which was then evicted](bug-multicast-drowned-out-a-worker.md)
- [Multicast never returned after an interface was made anew](bug-multicast-ended-with-its-interface.md)
- [A slow multicast epoch under heavy loss](a-slow-epoch-under-heavy-loss.md)
- [Masters of two runs did not name each other](bug-masters-of-two-runs-did-not-name-each-other.md)
- [Merged items in a resume](bug-merged-items-in-a-resume.md)
- [One launch caught the machines of the next](bug-one-launch-caught-the-next.md)
- [Lightning misread checkpoints of 0.1.0 and 0.2.0](bug-lightning-misread-old-checkpoints.md)
- [Links let held-out files into training](bug-links-let-held-out-files-in.md)
- [Machines with only the worker's part made the head delete its job](bug-made-up-votes-deleted-the-heads-job.md)
- [Old silence evicted a worker early](bug-old-silence-evicted-a-worker.md)
- [Signed beside unsigned token files were logged as signed](bug-mixed-token-types-were-logged-as-signed.md)
- [Ordinary servers were refused](bug-ordinary-servers-were-refused.md)
- [An outage ended the launch, depending on where it began](bug-outages-that-ended-a-launch.md)
- [Machines that had left long ago outvoted a survivor on the names](bug-outdated-machines-outvoted-a-survivor.md)
- [Two overlapping runs of `index` lost the manifest that they replaced](bug-overlapping-indexing-lost-a-manifest.md)
- [`pack` cast tokens to another item's type](bug-pack-cast-tokens.md)
- [Parity for one slow port filled the link](bug-parity-for-one-slow-port.md)
- [Planned bytes counted as repair](bug-planned-bytes-counted-as-repair.md)
- [Two of PyTorch's failures came through](bug-pytorchs-failures-came-through.md)
- [Ranks that stood apart traded samples](bug-ranks-apart-traded-samples.md)
- [Ranks with no process group fetched earlier rounds](bug-ranks-with-no-group-fetched-earlier-rounds.md)
- [A loop that only logged `next_epoch` lost an epoch](bug-reading-next-epoch-lost-an-epoch.md)
- [Relaunches that failed](bug-relaunches-that-failed.md)
- [A repeated source crossed the link many times](bug-repeats-crossed-the-link-many-times.md)
- [`--replace` with a mistyped flag stopped a healthy launch](bug-replace-stopped-a-launch-for-a-slip.md)
- [`--replace` stopped a launch, and was then refused](bug-replace-stopped-a-launch-for-nothing.md)
- [Resumes that lay just beside the fixed ones](bug-resumes-beside-the-fixed-ones.md)
- [Resumes without PyTorch, and a schedule that lagged](bug-resumes-without-pytorch.md)
- [Rounds stalled training](bug-rounds-stalled-training.md)
- [Rounds that fitted neither the disk nor the reads](bug-rounds-that-did-not-fit.md)
- [Senders hung up on sound relays at a takeover](bug-senders-left-relays-at-a-takeover.md)
- [Short batches spoiled a count of samples](bug-short-batches-spoiled-a-count.md)
- [Messages printed signatures, and left paths unquoted](bug-signatures-and-paths-in-messages.md)
- [No warning came for rows that were alike until compressed](bug-no-warning-of-padded-rows.md)
- [`plan` overstated `grid` on small disks](bug-plan-overstated-small-disks.md)
- [`plan` overstated rounds and repeats](bug-plan-overstated-rounds-and-repeats.md)
- [Many reads of repeats took the link](bug-many-reads-of-repeats-took-the-link.md)
- [Uncoded repeats in rounds were not foretold](bug-uncoded-repeats-in-rounds-were-not-foretold.md)
- [A skipping stream hung behind unequal prefetchers](bug-skipping-hung-behind-prefetchers.md)
- [`slice` guessed from a master's notes](bug-slice-guessed-from-a-masters-notes.md)
- [`slice` misstated the epoch in training after an eviction](bug-slice-misstated-the-epoch-in-training.md)
- [Under etcd, `status` mostly hid that the job was blocked](bug-status-hid-a-blocked-job-under-etcd.md)
- [`status` named the wrong epoch under an offset](bug-status-named-the-wrong-epoch.md)
- [`status` understated progress](bug-status-understated-progress.md)
- [Strangers held a sender's sharing port](bug-strangers-held-the-sharing-port.md)
- [The batch script deleted its credentials under a preempted job](bug-the-batch-script-deleted-its-credentials.md)
- [The check of memory ignored weights](bug-the-check-of-memory-ignored-weights.md)
- [The eraser deleted files of the user's](bug-the-eraser-deleted-a-users-files.md)
- [The grid's forecast was off in three ways](bug-the-grids-forecast.md)
- [The guide said that compression never changes slices](bug-the-guide-on-gzipped-shards.md)
- [The JAX guide miscounted its steps](bug-the-jax-guide-miscounted-steps.md)
- [The job's own files became samples](bug-the-jobs-own-files-became-samples.md)
- [The Trainer's schedule ran out](bug-the-trainers-schedule-ran-out.md)
- [The drops of two sides made an impossible record](bug-united-drops-made-an-impossible-record.md)
- [How an addition knows the job's own samples](how-an-addition-knows-the-jobs-samples.md)
- [What a launch cannot tell](what-a-launch-cannot-tell.md)
- [What new machines and a cut-off worker cannot know](what-new-machines-cannot-know.md)
- [Three leads in streams and layouts](bug-three-leads-in-streams-and-layouts.md)
- [Three more ways in which `corpus add` mistook a copy](bug-three-more-ways-to-mistake-a-copy.md)
- [`--train-on` made data of token files' indexes](bug-train-on-made-data-of-token-indexes.md)
- [Trainers with no process group guessed](bug-trainers-with-no-group.md)
- [Two arrivals gave a job an id that no launch could follow](bug-two-arrivals-poisoned-launch-ids.md)
- [An unsealed record could use up a job's numbers](bug-unsealed-record-used-up-numbers.md)
- [Change files that could not be read counted as none](bug-unread-change-files-counted-as-none.md)
- [Unsealed records stalled an upgrade, or new credentials](bug-unsealed-records-stalled-an-upgrade.md)
- [`up` added a worker back too late](bug-up-added-a-worker-back-too-late.md)
- [A job's changes are united, and not outranked](changes-are-united.md)
- [Resumes that cannot be told apart](resumes-that-cannot-be-told-apart.md)
- [`status` left out some bytes between peers](bug-peer-bytes-were-left-out.md)
- [Small rounds of a mixture](small-rounds-of-a-mixture.md)
- [Workers that return one by one](workers-that-return-one-by-one.md)
- [Tests that changed since 0.3.0](tests-that-changed-since-0-3-0.md)
- [Tests that hid something, or failed now and then](tests-that-hid-something.md)
- [Trainers' open bugs that have no page of their own](trainers-open-bugs.md)
- [Two tests whose premises failed now and then](two-tests-whose-premises-failed.md)
- [Waits that keep a record safe](waits-that-keep-a-record-safe.md)
- [What a busy machine costs](what-a-busy-machine-costs.md)
- [A state says what its count is of](what-a-count-means.md)
- [What no quorum can survive](what-no-quorum-can-survive.md)
- [What the fixes since 0.3.0 cost](what-the-fixes-since-0-3-0-cost.md)
- [What the guards leave open](what-the-guards-leave-open.md)
- [Where half the bytes is out of reach](where-half-the-bytes-is-out-of-reach.md)
- [Which job is this?](which-job-is-this.md)

## Decisions since 0.4.0

- [A bare mount point is a folder with no data](a-bare-mount-point-has-no-data.md)
- [A dataset belongs to one process group](a-dataset-belongs-to-one-process-group.md)
- [One flag waives every doubt, so that new checks can refuse](doubts-that-one-flag-waives.md)
- [When a file's times stand for its bytes](times-that-prove-nothing.md)
- [A checkpoint's missing field is never guessed](a-missing-field-is-never-guessed.md)
- [Taking turns where locks are local or missing](turns-without-locks.md)
- [Stages that reorder](stages-that-reorder.md)
- [Which address is the head's](which-address-is-the-heads.md)
- [Power cuts with asynchronous and direct I/O](power-cuts-with-asynchronous-io.md)
- [The cache's two halves](the-caches-two-halves.md)
- [A denied change file counts as missing only with a witness](a-denial-needs-a-witness.md)
- [A missing manifest is never a first start](a-missing-manifest-is-never-a-first-start.md)
- [Leaving out malformed JSONL lines](bad-rows.md)
- [A record that can grow](a-record-that-can-grow.md)
- [A peek on one rank](a-peek-on-one-rank.md)
- [A resumed loop names its epoch](a-resumed-loop-names-its-epoch.md)
- [A new master named a step that does not exist](bug-a-step-to-the-start-of-epoch-0.md)
- [Nodes that are started by hand have a name](nodes-that-are-started-by-hand-have-a-name.md)
- [Bad samples](bad-samples.md)
- [Expected failures that could not fail](expected-failures-that-could-not-fail.md)
- [The limits and their proofs](the-limits-and-their-proofs.md)
- [A node's settings are its flags](a-nodes-settings-are-its-flags.md)
- [Reading without a job](reading-without-a-job.md)
- [Seeds name their situations](seeds-name-their-situations.md)
- [Vetting is a crate of its own, and modules import in one direction](vetting-is-a-crate-of-its-own.md)
- [What making room cost](what-making-room-cost.md)
- [Tests that changed since 0.4.0](tests-that-changed-since-0-4-0.md)
- [One judge for `run`, `up` and `master`](one-judge-for-run-up-and-master.md)
- [The checks after the four rules](checks-after-the-four-rules.md)
- [Trainers read ahead on a cold disk](trainers-read-ahead.md)
- [Large ranges, many at once](large-ranges.md)
- [Mirrors that give way](mirrors-that-give-way.md)
- [A resume of the released epoch starts early by default](an-early-start-on-a-resume.md)
- [The trainers' word shortens the wait for a lost machine](the-trainers-word.md)
- [When a newcomer takes a silent machine's place](a-newcomer-takes-a-silent-machines-place.md)
- [Automatic senders](automatic-senders.md)
- [Views](views.md)
- [Mixes that change at an epoch](mixes.md)
- [Takedowns](takedowns.md)
- [Mixes in a state](mixes-in-a-state.md)
- [A first pass in file order](a-first-pass-in-file-order.md)
- [Reading on threads](reading-on-threads.md)
- [A broken machine is told to leave](a-broken-machine-leaves.md)
- [Status before there is a master](status-before-the-master.md)
- [Naming a persistent straggler](naming-a-straggler.md)
- [Fetches by backlog](fetches-by-backlog.md)
- [Refill from peers](refill-from-peers.md)
- [The cold start, against WebDataset](the-cold-start.md)
- [The store in a job's whole life](the-store-in-a-whole-life.md)
- [Stripes of one large file](stripes-of-one-large-file.md)
- [Quick polls in a launch](quick-polls-in-a-launch.md)
- [A slow disk among peers](a-slow-disk.md)
- [Churn on a coded link](churn-on-a-coded-link.md)
- [Waits as they happen](waits-as-they-happen.md)
- [Direct writes](direct-writes.md)
- [Lanes](lanes.md)
- [Warm lanes](warm-lanes.md): where a worker spends its CPU on long samples, the cipher, and checksums for reading back
- [Long samples on a cold disk](cold-long-samples.md): why an epoch had got slower, and reading past the cache
- [Reading ahead for peers, and padded writes](reading-ahead-for-peers-and-padded-writes.md)
- [The bookkeeping of short samples](the-bookkeeping-of-short-samples.md)
- [Tiles](tiles.md)
- [Runs of short samples](runs-of-short-samples.md)
- [Batches are read straight into their tensor](batches-in-place.md)
- [A machine is lost while all ranks wait for an epoch](a-loss-while-all-ranks-wait.md)
- [A late quorum could still complete an early eviction, under the next master](a-late-quorum-under-the-next-master.md)
- [A torchrun that was away](a-torchrun-that-was-away.md)
- [Hours of churn](hours-of-churn.md)
- [A replacement does not take over a master](masters-are-not-replenished.md)
- [The checks after stores, lost machines, lanes and views](checks-after-stores-and-lost-machines.md)
- [The checks after the new data path](checks-after-the-new-data-path.md)
