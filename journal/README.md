# Journal

One entry for each design decision: the problem, every option that was tried with its numbers, the choice, and the wrong guesses. An entry tells how things
stood when it was written. For how they stand now, read [the architecture](../docs/ARCHITECTURE.md) and [the benchmarks](../docs/benchmarks.md).

## Where we stand

- [The baseline, and where we stand against it](the-baseline.md): the first whole job, and every aim measured against it
- [Whole jobs, measured again for 0.3.0](whole-jobs-measured-again.md): what the rebuilt nodes changed
- [On real machines: throughput, and faults under load](on-real-machines.md): throughput and faults on 41 machines
- [At the reference job's rate](at-the-full-rate.md): 30 workers at 330 MB/s each, and the pauses and the dealing that left the link idle
- [The main job, with slow machines](the-main-job-with-slow-machines.md): the period on one machine and on many, after the four changes that those runs asked for
- [A pause and a lost rack](a-pause-and-a-lost-rack.md): 128 machines, before and after verdicts were made to lapse
- [Running on](running-on.md): the next stream begins while slow workers still take in the last
- [Where the time goes](where-the-time-goes.md): 240 machines against their hardware's limit, and the tails that this showed
- [Two billion samples on 1,000 workers](two-billion-samples.md): a whole job, checked by checksums
- [One real worker at full size](one-real-worker.md): one worker with a slice of 8 GB, and whole jobs by commit
- [Figures from before 0.5.0](figures-from-before-0-5-0.md): what the page of benchmarks held before it was cut to one release
- [A fair comparison](a-fair-comparison.md): how the other loaders were set up
- [What each mechanism buys](what-each-mechanism-buys.md): which optimisations were measured, and which removed
- [A month in minutes](a-month-in-minutes.md): what grows over 20,000 epochs
- [What making room cost](what-making-room-cost.md)
- [What the fixes since 0.3.0 cost](what-the-fixes-since-0-3-0-cost.md)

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
- [Small rounds of a mixture](small-rounds-of-a-mixture.md)
- [Where half the bytes is out of reach](where-half-the-bytes-is-out-of-reach.md)
- [Mixes that change at an epoch](mixes.md)
- [A first pass in file order](a-first-pass-in-file-order.md)

## Transports

- [One broadcast, then each worker fetches what it lacks](one-broadcast-then-each-worker-fetches.md): the one path that catches up after every fault
- [Lost frames: parity against resending](parity-against-resending.md): making lost frames good
- [Multicast: the groups, the datagram, and the transport](multicast.md): the design
- [One multicast sender at the roofline](one-multicast-sender.md): lanes, windows sized in time, and parity by FFT
- [The multicast sender against a bare loop with listeners](a-bare-loop-with-listeners.md): the yardstick, planning ahead, and what bounds short samples
- [Reading, hashing and sending in one pass](one-pass.md): what that gains, and why 100 Gbit/s is still missed
- [Multicast, read by a second person and measured](multicast-reviewed.md): its review and its figures
- [Workers that pass samples on](peers.md): copying from a sample's last owner
- [Halves of a block](halves-of-a-block.md): a `grid` worker gets only the packets that it uses
- [A cheap data path](a-cheap-data-path.md): the CPU that a byte costs
- [TCP on many threads](tcp-on-many-threads.md): lent sockets, records in place, and blocks of one frame
- [Vouchers](vouchers.md): checking a peer's labels without the manifest
- [Slow owners](slow-owners.md): when senders take over under `peers`
- [Every verdict on a peer lapses](verdicts-on-peers.md): the list, and probes for large packets
- [A slow relay must not hold up the link](a-slow-relay.md): dividing the cap among relays
- [Credits from relays](credits-from-relays.md): what waits at a relay, and who gets the cap
- [A link between sites](a-link-between-sites.md): long round trips
- [A sender that never stalls, and a place for transports](a-sender-that-never-stalls.md): planning beside the event loop
- [A slow multicast epoch under heavy loss](a-slow-epoch-under-heavy-loss.md)
- [Fetches by backlog](fetches-by-backlog.md)
- [Waits that run side by side](waits-that-run-side-by-side.md)
- [Verdicts on senders, relays and masters](verdicts-on-senders-relays-and-masters.md)
- [Black holes between senders](black-holes-between-senders.md): long greetings, in the largest packets that pass
- [Refill from peers](refill-from-peers.md)
- [Churn on a coded link](churn-on-a-coded-link.md)
- [What a sample id means](what-an-id-means.md): links and disks that outlive a job or one of its additions
- [Lanes](lanes.md)
- [Warm lanes](warm-lanes.md): where a worker spends its CPU on long samples, the cipher, and checksums for reading back

## The worker and its disk

- [Four minutes with loss and a wipe](four-minutes-with-loss-and-a-wipe.md): a shorter header, no pause for a restart, and the last repair
- [The grid on real nodes](the-grid-on-real-nodes.md): stored XORs under one disk policy, legs and rounds, and the price
- [A worker that never waits](a-worker-that-never-waits.md): the event loop and its pool of threads
- [Reading back](reading-back.md): finding damage on the disk before a release
- [Reading back before trainers ask](reading-back-before-trainers-ask.md): a clock that stands still while the slice is read
- [Reading back once](reading-back-once.md): one pass, timed to end when the slice is needed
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
- [The cache's two halves](the-caches-two-halves.md)
- [A slow disk among peers](a-slow-disk.md)
- [Direct writes](direct-writes.md)
- [Long samples on a cold disk](cold-long-samples.md): why an epoch had got slower, and reading past the cache
- [Reading ahead for peers, and padded writes](reading-ahead-for-peers-and-padded-writes.md)
- [The bookkeeping of short samples](the-bookkeeping-of-short-samples.md)
- [Tiles](tiles.md)
- [Runs of short samples](runs-of-short-samples.md)
- [Three figures that were worse than 0.4.0's](three-steps-back.md): freed memory, a restart, and shrinks at a hand-over
- [A cold jump between peers](a-cold-jump.md): the jump is faster than in 0.4.0, and a shrink delays the hand-over
- [Lanes and read-ahead for coded workers](coded-workers-on-cold-disks.md): both built, and neither kept

## Trainers' idle time

- [How far the link may run ahead of the trainers](how-far-the-link-may-run-ahead.md): sending the next epoch during training
- [The link at the turn of an epoch](the-turn-of-an-epoch.md): the idle link after a release
- [No gap by default](no-gap-by-default.md): when to discard a sample that has been read
- [An early start](an-early-start.md): training while the first epoch arrives
- [Trainers that go back, or jump](going-back-and-jumping.md): what an epoch out of turn costs
- [Resuming the rest of an epoch on other machines](elastic-resume.md): the rest of an epoch on other machines
- [Trainers read ahead on a cold disk](trainers-read-ahead.md)
- [A resume of the released epoch starts early by default](an-early-start-on-a-resume.md)
- [Reading on threads](reading-on-threads.md)
- [Waits as they happen](waits-as-they-happen.md)
- [Batches are read straight into their tensor](batches-in-place.md)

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
- [A launch needs every ledger](a-launch-needs-every-ledger.md): so that no second master begins it again
- [Proposals name their ancestors](proposals-name-their-ancestors.md): so that one which was forgotten undoes no commit
- [One line on every machine](one-line-on-every-machine.md): `reshuffle run`
- [One recipe under every scheduler](one-recipe-under-every-scheduler.md): Slurm and systemd
- [Waiting instead of exiting](waiting-instead-of-exiting.md): faults that need an operator
- [Looking up names](looking-up-names.md): a name server that is slow or down
- [A new job with no name](a-new-job-with-no-name.md)
- [A quorum outlasts one machine](a-quorum-outlasts-one-machine.md)
- [No greeting grows with the job](no-greeting-grows-with-the-job.md): what a thousand machines cost their head
- [Shares last, and one machine asks](shares-last-and-one-machine-asks.md): how a launch deals its automatic senders
- [What a launch cannot tell](what-a-launch-cannot-tell.md)
- [What new machines and a cut-off worker cannot know](what-new-machines-cannot-know.md)
- [A job's changes are united, and not outranked](changes-are-united.md)
- [Workers that return one by one](workers-that-return-one-by-one.md)
- [Waits that keep a record safe](waits-that-keep-a-record-safe.md)
- [What no quorum can survive](what-no-quorum-can-survive.md)
- [Which job is this?](which-job-is-this.md)
- [Which address is the head's](which-address-is-the-heads.md)
- [Taking turns where locks are local or missing](turns-without-locks.md)
- [A denied change file counts as missing only with a witness](a-denial-needs-a-witness.md)
- [A missing manifest is never a first start](a-missing-manifest-is-never-a-first-start.md)
- [A record that can grow](a-record-that-can-grow.md)
- [Nodes that are started by hand have a name](nodes-that-are-started-by-hand-have-a-name.md)
- [One judge for `run`, `up` and `master`](one-judge-for-run-up-and-master.md)
- [The trainers' word shortens the wait for a lost machine](the-trainers-word.md)
- [When a newcomer takes a silent machine's place](a-newcomer-takes-a-silent-machines-place.md)
- [A broken machine is told to leave](a-broken-machine-leaves.md)
- [Quick polls in a launch](quick-polls-in-a-launch.md)
- [A machine is lost while all ranks wait for an epoch](a-loss-while-all-ranks-wait.md)
- [A late quorum could still complete an early eviction, under the next master](a-late-quorum-under-the-next-master.md)
- [A torchrun that was away](a-torchrun-that-was-away.md)
- [A replacement does not take over a master](masters-are-not-replenished.md)
- [One claim in etcd](one-claim-in-etcd.md): whose commands may run, what the wait costs, and the model of the fence
- [Folders choose places](folders-choose-places.md): spares, names and ranks, and the simulation of the head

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
- [A dropped key stays dropped, and stays in the manifest](a-dropped-key-stays-dropped.md)
- [How an addition knows the job's own samples](how-an-addition-knows-the-jobs-samples.md)
- [A bare mount point is a folder with no data](a-bare-mount-point-has-no-data.md)
- [One flag waives every doubt, so that new checks can refuse](doubts-that-one-flag-waives.md)
- [Denials in the checks of a corpus](denials-in-checks.md)
- [When a file's times stand for its bytes](times-that-prove-nothing.md)
- [Leaving out malformed JSONL lines](bad-rows.md)
- [Reading without a job](reading-without-a-job.md)
- [Vetting is a crate of its own, and modules import in one direction](vetting-is-a-crate-of-its-own.md)
- [Views](views.md)
- [Only `index` writes a manifest](only-index-writes-a-manifest.md)
- [A job's places, while links move](a-jobs-places.md)
- [One door to the manifest's place](one-door-to-the-manifests-place.md)
- [Takedowns](takedowns.md)
- [One test for the same sample](one-test-for-the-same-sample.md)
- [Every manifest follows a takedown](every-manifest-follows-a-takedown.md)
- [One gate for takedowns, with a lease](one-gate-with-a-lease.md)
- [The manifest's place is in the record, and moves only when told](the-place-is-in-the-record.md)

## Stores

- [Large ranges, many at once](large-ranges.md)
- [Mirrors that give way](mirrors-that-give-way.md)
- [Limits that free bytes hide](limits-that-free-bytes-hide.md): quotas, a kubelet and memory
- [Automatic senders](automatic-senders.md)
- [More automatic senders, and a stall that was none](more-automatic-senders.md)
- [The cold start, against WebDataset](the-cold-start.md)
- [The store in a job's whole life](the-store-in-a-whole-life.md)
- [Scattered reads of a store](scattered-reads-of-a-store.md)
- [Stripes of one large file](stripes-of-one-large-file.md)
- [Room for the first batch](room-for-the-first-batch.md): copies that are made ahead are paced, and pause for the first reads
- [A lost machine's only copies](a-lost-machines-only-copies.md)
- [A web server with a short queue](a-web-server-with-a-short-queue.md)
- [Passing the manifest on](passing-the-manifest-on.md): from sender to sender, so that one machine lists the corpus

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
- [A replica's ranks must fetch together](a-replicas-ranks-fetch-together.md), which is open
- [Resumes that cannot be told apart](resumes-that-cannot-be-told-apart.md)
- [Trainers' open bugs that have no page of their own](trainers-open-bugs.md)
- [A state says what its count is of](what-a-count-means.md)
- [What the guards leave open](what-the-guards-leave-open.md)
- [A dataset belongs to one process group](a-dataset-belongs-to-one-process-group.md)
- [A checkpoint's missing field is never guessed](a-missing-field-is-never-guessed.md)
- [Stages that reorder](stages-that-reorder.md)
- [A peek on one rank](a-peek-on-one-rank.md)
- [A resumed loop names its epoch](a-resumed-loop-names-its-epoch.md)
- [Only the loop gives samples up](only-the-loop-gives-samples-up.md)
- [A state is read from memory](a-state-is-read-from-memory.md)
- [One wait for all](one-wait-for-all.md)
- [Where two readings differ, raise](where-two-readings-differ.md)
- [Bad samples](bad-samples.md)
- [Mixes in a state](mixes-in-a-state.md)
- [An added source keeps its slot](a-source-keeps-its-slot.md)
- [Frameworks commit at their step](frameworks-commit-at-their-step.md)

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
- [A node's settings are its flags](a-nodes-settings-are-its-flags.md)
- [Status before there is a master](status-before-the-master.md)
- [Naming a persistent straggler](naming-a-straggler.md)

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
- [A sweep after the new evictions](a-sweep-after-the-new-evictions.md)
- [Tests that changed since 0.3.0](tests-that-changed-since-0-3-0.md)
- [Tests that hid something, or failed now and then](tests-that-hid-something.md)
- [Two tests whose premises failed now and then](two-tests-whose-premises-failed.md)
- [What a busy machine costs](what-a-busy-machine-costs.md)
- [Power cuts with asynchronous and direct I/O](power-cuts-with-asynchronous-io.md)
- [Expected failures that could not fail](expected-failures-that-could-not-fail.md)
- [The limits and their proofs](the-limits-and-their-proofs.md)
- [Bugs that the list lacked](bugs-that-the-list-lacked.md): what became of each, and of every "still open"
- [Seeds name their situations](seeds-name-their-situations.md)
- [Tests that changed since 0.4.0](tests-that-changed-since-0-4-0.md)
- [Tests that changed since 0.5.0](tests-that-changed-since-0-5-0.md)
- [The checks after the four rules](checks-after-the-four-rules.md)
- [Hours of churn](hours-of-churn.md)
- [The checks after stores, lost machines, lanes and views](checks-after-stores-and-lost-machines.md)
- [The checks after the new data path](checks-after-the-new-data-path.md)
- [Checks after the fixes at the limits](checks-after-the-limits.md)
- [The promises at 0.6.0](promises-at-0-6-0.md): those that had become weaker, and pages that disagreed
- [The checks before 0.5.0](checks-before-0.5.0.md): mixes, direct writes and tiles under faults, and four wrong answers of takedowns
- [Random lives of one manifest](random-lives-of-a-manifest.md): takedowns and drops through moves, links, restores and caches
- [One rig, and tests that failed on a busy machine](one-rig.md)

## Bugs

Each bug has an entry in [bugs/](bugs/README.md), by subject. [Open bugs](open-bugs.md) has the cause of each known issue.
