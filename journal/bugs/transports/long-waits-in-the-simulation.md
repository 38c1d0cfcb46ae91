# Long waits that the simulation found

Six of 312,180 fresh seeds failed for five causes. Each is a test in `crates/sim/tests/seeds.rs`. A seed's story drifts as the code changes, so the product's four
causes also have tests of their own: in `worker/receive/tests.rs`, `tests/sent_bursts.rs` (two) and `sender/multicast/announcer.rs`, all in `crates/node`.

| seed | how it showed | the cause | the fix, and its cost |
|---|---|---|---|
| 7102521 | One of two relays carried all fetches. | A worker chose its relay by the number of its request, and workers number theirs in step. | Each begins its turns at a place given by its name. |
| 1257170411 | A read waited 50 s. | After a fetch, the stream has a turn 16 times as long. That was kept in bytes, so it outlived the change to even shares in an early start. | The turn is worked out anew from the present share. |
| 1007080486 | A read waited a quarter of a pass. | A chunk is urgent if reads wait for it when it is assigned. Urgent chunks overtook without bound one that reads had come to wait for later. | Two urgent blocks go, and then one other. An urgent chunk may take half as long again. |
| 1007030435, 1007141159 | 64 workers under multicast missed the deadline. | On so slow a link each announcement went in a packet of its own: 5 MB with the repairs, for a corpus of 19 kB. | Announcements wait as long as one packet to every worker takes, up to 100 ms. That changes nothing above about 35 kbit/s a worker. |
| 757150298 | The judge saw wrong bytes listed. | A restarted worker may list a copy before it has hashed it, and the trainer's read checks it. The judge noted the bad copies only as the process started. A failed opening sync had torn another, which was never acknowledged: sample 6 is first recorded and not intact 200 ms after the start, with the store still shut. | The judge also notes them while a worker reports that it cannot open its failing disk. A second request must still get right bytes. |

Other changes then moved seed 699 onto a sixth cause. A fetch's end waited for room and for its turn like a block, and then behind the relay's whole queue a second time. A worker that had lost the
sample could ask again only after 11 s. The end now leaves with the last block, at no cost: `a_fetchs_end_leaves_with_its_last_burst_though_that_fills_the_window`.

Seed 291000258 was a seventh. Three healthy senders shared a full link, and by chance one got under half of what the others did. It lost a heavy chunk a millisecond before the end, and a read waited for all of it again.
A sender now keeps a late chunk once it has sent more than its hand of ordinary chunks would weigh: `a_heavy_chunk_is_not_begun_again_once_much_of_it_has_been_sent`, in `master/segments.rs`.
That thins the tail and does not end it. With the limit at 9 s in place of 15, a like rule left 42 failures of 1,500 such jobs, where there had been 46.
That rule first held however slow the sender became afterwards. It now ends at a quarter of the others' speed: `a_chunk_is_taken_from_a_sender_that_slows_to_a_crawl_after_much_of_it`.

Seed 1294000359 was an eighth, under multicast. Senders end all fetches as an early start is asked for. Workers took that for a sender that cannot read, and passed it over for 32 requests. So one worker sent all
its urgent fetches to one sender of three, and another's ordinary fetch waited there for 22 s. Fetches that were open at an early start now count against no sender, at no cost:
`a_sender_that_ends_a_fetch_for_an_early_start_is_not_passed_over`, in `worker/receive/tests.rs`.

Seed 2081001019 was a ninth, under `peers`, found by a sweep. Fetches grow with the round trip, and a queue looks like one. Those that were made just before an early release held up to eight samples each, and not in reading order.
A first read whose sample was in one waited 15 s behind all the others. Fetches now keep their least size from when an early start is asked for until it is released: `fetches_are_short_until_an_early_start_is_released`, in `worker/receive/tests.rs`.
Meanwhile a worker fetches at most 4 MiB a round trip, which costs time where the corpus is far away. To fetch such a sample a second time, urgently, would have broken the promise of the same bytes.
This too only thins the tail. With the limit at 10 s in place of 15, 7 of 1,000 such jobs fail, where 17 did.

Seed 1084022266 was a tenth, under multicast on a fabric that loses and forges, found by a sweep at 5f73be9b. A read's sample was lost, and its fetch queued at a sender. After each fetch the stream has a turn of as many bytes, which repairs made
more than twice as long. So urgent fetches waited over 20 s, in part for the turns that ordinary ones had earned. An urgent fetch now follows an ordinary one at once, and the stream then has its turn:
`an_urgent_fetch_waits_out_no_ordinary_ones_turn_and_does_not_starve_the_stream`, in `tests/sent_bursts.rs`. The stream loses at most every other turn, in an early start only.
With that alone the seed passes at 5f73be9b. It had since drifted, and passed anyway. The tail is hardly thinner: with the limit at a tenth of a pass, 45 of 300 such jobs fail where 52 did, and at an eighth, 4 of 120 where 3 did.
To count as urgent every fetch that a read waits for, beyond two a worker, was tried first. The seed then failed at another read, and that was dropped.

## A relay that had lost its sender

Seed 90015653 was found by a sweep. A reset parted one of two relays from the only sender for 4.6 s. Meanwhile it ended every fetch at once, and its weight in the cap fell to an eighth of the other's.
It wins that back by 1% in 100 ms, which takes 21 s. But it owed the fewest answers, so all four workers had their urgent fetches there when the sender returned.
The last of those waited behind the others at 43 to 80 kbit/s, of a cap of 364. The wipe has no part in it.

Having no sender says nothing of a relay's speed, so it now has a message of its own, which leaves the weight alone. The relay gets the least share while it says so, and its own within 0.3 s after.
The seed had drifted and passed anyway, so the test is `a_relay_has_its_share_back_soon_after_a_sender_returns`, in `master/src/director/relay_rates.rs`.

## A reset that only the relay saw

Seed 92005324 was found by a sweep. The worker was not told of the reset, and dialled again only 10 s later. Its urgent fetch then waited over 5 s more, at the sender and at the one relay, whose link was full.

A worker pinged only a relay that owed it an answer. Now it pings every quiet one while a read waits, and so learns of a reset within 0.5 s, or 4.5 s if nothing comes back. This seed had drifted too;
the test is `a_quiet_relay_is_pinged_only_while_a_read_waits`, in `worker/src/receive/tests.rs`.

## An urgent fetch that was made twice

Seed 95014765, found by a sweep, was open until [the last section](#the-causes-of-the-tail). A wiped worker came back during an early start, under a cap of 323 kbit/s, and at once made an urgent fetch for its first read.
That waited 6.3 s at the sender, whose window at the relay was full of the stream, and its end reached the worker only after 13 s.
The worker still lacked both samples, probably since the link loses 2% of frames, and asked again. The limit of 15 s passed before that was answered. No fix has been tried.
The seed passes at `5f73be9`, where it takes another course.
Seed 95028348, from the same sweep, has the same kinds of fault and nodes, and a read that waited 14.4 s. It has not been traced.

## Parity that was lost for all

In seed 1031010309, 62 workers under multicast had no slices after two minutes, and so in 23 of 24 runs of that job. They were slow, and not stuck. The fabric lost half of all datagrams, in runs, for all receivers at once.
A block of one datagram got one shard of parity, and then one more. If both were lost, every receiver asked for the block over its own connection, so it crossed the link 62 times. That befell a quarter of the blocks.

Now the sender counts who has asked. From the second round of parity on, it adds a spare shard for every eight of them, up to 16 (`wire/src/repair/sent.rs`). That costs at most an eighth of the copies that it is likely to save, in each round, and
nothing where fewer than eight have asked, as under `ring`. More rounds of parity would have made a worker that multicast does not reach wait longer.
The test is `a_short_run_of_losses_is_not_repaired_for_each_of_many_receivers`, in `wire/src/repair/tests.rs`.

## Three mistakes of the judges

All were found by a sweep, and their seeds are tests in `crates/sim/tests/seeds.rs`.

Seed 1081000293 was called stuck, and was only slow. Its cap of 350 bit/s was chosen for a corpus of one sample, of 29 bytes. The rest of an epoch gave that sample to each of 17 workers, at 166 bytes a fetch, and their pings took half of the link.
That is 129 s with nothing lost, against a deadline of 120. The allowance for such repeats left out a rest that was released early, and all but the samples' own bytes.
It now covers both, at the 100 bytes a sample that the cap is chosen by. In return it is earned only by samples that have crossed the link, up to the number of repeats, so a job that is stuck no longer gets any.

In seed 8081006229 a worker was said to revoke a lease too soon. The members had changed, and all its ranks had asked for the same epoch again, which is to ask for another slice. The judge knew that, and looked away for as long as the members differed.
When they changed back, it demanded the old lease again. It now demands a lease at all times until every rank has asked, and not afterwards.

In seed 590002280 a worker was said to ask for an epoch of its own accord. A launch began on emptied machines while the master with the job's record was cut off, and released epoch 17 as serial 1.
Then both workers were wiped again and came to that other master, which had epoch 16 as serial 5, and won. The trainers still held 17, among the same members, so their worker asked for it again, as it should.
They had told it so before its first directive, and the judge forgot that as soon as the directive named a launch. It now does so at a process's first roster only if the launch overrules that release.

## A deadline that the link could not meet

Seed 1583016438, found by a sweep, was called stuck and was only slow: its epoch comes after 174 s, and the deadline was 120. Each of 64 workers keeps the whole corpus, of 19 kB. The cap of 204 kbit/s was chosen for one pass.
But most datagrams are lost, for good and not as a passing fault, and the job has `--repair resend`, so each goes again to every worker that lost it. The link was full nearly all the time.
There were 8,499 requests, and no worker asked for a block twice. At 245 bytes an answer that is 82 s of the whole cap, and the acknowledgements of the requests and the announcements take over 40 s more.

A mend in the sender was tried first: no short datagram beside a short repair. It left 162 s, and was dropped.

The deadline stays. A job with lasting loss may pass it only while frames that were sent again have taken a third of the cap since the epoch began. A frame counts once for each worker, and all of them for no more than one corpus a worker.
So a job whose link has room is held to 120 s as before, and neither a standstill nor a loop of requests earns time. With a sender that never answers for one block, the seed still fails.
A second reader found that time earned could still be spent idle: at a7ab934 the epoch comes after 147 s, and had earned 206. So past 120 s, new resends must also cross in every 5 s. The seed's longest gap is 0.15 s.
The test is `a_job_whose_link_is_full_of_resent_datagrams_is_not_stuck`, in `crates/sim/tests/seeds.rs`.

## An urgent chunk that overtook an awaited one

Ballots moved seed 1007080486 onto a wait of 15.08 s. A read was waiting already for one heavy chunk when its sender was given another, marked urgent, which took two blocks in three for 11 s.
A chunk is now urgent only if no read waits for one that its sender has in hand. The seed passes, but the tail is no thinner: with the limit at 10 s in place of 15, 3 of 284 such jobs fail, before and after.

## A chunk that one multicast sender held for 12 s

Seed 1000001107 once had a read wait 15.1 s, at 357 kbit/s with three senders. After a wipe the goal began again, and one sender finished nothing for 12 s, probably since it had a small
share of the cap and the old goal's blocks still to send. The master then gave its chunk to another, which had not finished it 6 s later. Later changes moved the timing and the seed passes. The next section mends both causes.

## The causes of the tail

All the open seeds had drifted and passed, so they showed nothing. We printed each job's longest wait instead, for the 303 long early starts among seeds 10,000 to 21,999 of a family, and traced the worst.

| cause | fix |
|---|---|
| A sender's window at a relay is twice what was confirmed in a round trip. One block that took a second to cross counted as one round trip's worth, so each sender queued two more at each relay: 8 s of the link, where 1.6 were meant. An urgent fetch waited that out at the sender, and again at the relay. | The oldest confirmation counts only for its part of the round trip. |
| A multicast sender that had no segments, or stalled for 2 s, fell to an eighth of the others' share, and took 21 s to win it back. | One with no segments keeps its weight. A share that has been used for 1.2 s grows eight times as fast. |
| A chunk that was taken back from a late sender waited until another had room, and then behind what that had. | If a read waits for it, it is handed out at once, and is urgent. |
| A read's sample was in an ordinary fetch, behind those of all other workers. | The worker says `Hurry`, and the fetch becomes urgent where it is. Nothing is sent twice. |
| A worker fetched a repeated sample in the order of its *last* read. | The first counts. |
| Urgent fetches had a third of the link, though in a late start of a repeated source nearly every read is one. | They get two bytes for each of the stream's, and eight turns for each ordinary fetch's. `Hurry` made that safe. |

| longest wait of a job, against a limit of 15 s | jobs | nine in ten | over 8 s | the worst | over the limit on bytes |
|---|---|---|---|---|---|
| relays, before | 303 | 6.9 s | 15 | 12.3 s | 0 |
| with the first fix and half of the second | | 6.5 s | 12 | 12.0 s | 0 |
| with the first three | | 6.5 s | 10 | 12.1 s | 0 |
| with all | | 6.3 s | 8 | 12.1 s | 0 |
| multicast, before | 178 | 7.8 s | 16 | 9.6 s | 0 |
| with the first three | | 7.0 s | 12 | 11.3 s | 0 |
| mixtures over relays, with the first three | 303 | 5.8 s | 5 | 12.8 s | 5 |
| with all | | 5.4 s | 3 | 9.3 s | 1 |

So the tail is thinner, and not gone. In these jobs one sample takes up to a second of a relay's share, and every sender may have one waiting at every relay. The worst job over relays also lost 4 s to a reset that its sender noticed late.
The one that still fails, seed 200000014574, had a worker wiped as the stream ended. The next section ends that.

Changes in the worker then moved seed 1007080486 onto a wait of 15.1 s. Two heavy chunks, each with a read that waited, lay at one of three multicast senders, which was the next to have room. Such a chunk now goes at once to a sender that no read waits for.
The tail was not measured again.

## Mixtures and rounds

About 1 in 100 long early starts of a mixture still failed, among them seeds 202140003001 and 200160000002. We printed each job's longest wait as a share of its limit, in time or in bytes, from seed 20,000,000 of each family on.
A weight of 2.5 triples the cap, so the limit on bytes is then 5 s of the link.

| | cause | fix |
|---|---|---|
| 1 | A segment had every reader's sample of each turn that fell due at one step: up to 24 samples, on one sender of three. Chunks were sized as if no source were repeated. | The stream has one turn after another, reader by reader, and chunks go by the epoch's samples. |
| 2 | A worker awaited the segment of its position, but the sample lay in that of the step at which its turn first fell due. So it waited for one chunk, fetched the sample, and then got it again from the stream. | The step table has each cell's true segment, at 2 bytes a sample, in mixtures only. |
| 3 | With rounds, a read that was several rounds ahead waited for as long as the stream moved. | Once a round's worth of records has passed the first waiting read and its own round has not begun, it is fetched. |
| 4 | An urgent fetch of one sample waited for all samples of the fetches that had been hurried before it. | Urgent fetches go round-robin, a block each. |
| 5 | Urgent fetches were to get two bytes for each of the stream's, but the stream's turn was at least a block. | What it had too much counts towards its next turn. |
| 6 | Each sender had half a second of the whole link in hand. | Half a second of its share. |
| 7 | Under `peers`, a restarted sender lost its share while it waited for workers to dial. | That counts as using it. |
| 8 | A block that left at an eighth of a share was paid off at that rate, for seconds after the share had come back. | The pacer pays its debt at the new rate. |
| 9 | Without readers, all slices of equal length had their samples in the same segments, so a chunk had one of each worker. | The slices take turns. |

| longest wait of a job, as a share of the limit | jobs | nine in ten | over a half | the worst |
|---|---|---|---|---|
| mixtures on the three transports, before | 178 | 0.62 to 0.74 | 38 | 2 failed |
| with 1 and 2 | | 0.39 to 0.47 | 6 | 0.87 |
| mixtures over relays and between peers, with 1 and 2 | 377 | 0.45 | 22 | 0.87 |
| with 4 to 7 too, which were not measured apart | | 0.34 to 0.40 | 13 | 0.87 |
| with 8 too | | 0.34 to 0.39 | 10 | 0.79 |
| rounds, before | 178 | 0.20 to 0.40 | 8 | 0.98 |
| with 3 | | 0.20 to 0.34 | 0 | 0.49 |
| one source with readers, before | 178 | 0.37 to 0.42 | 3 | 0.59 |
| with 1 | | 0.27 to 0.31 | 0 | 0.41 |
| no readers, before | 178 | 0.33 to 0.43 | 3 | 0.65 |
| with 4 to 9 | 367 | 0.27 to 0.32 | 1 | 0.51 |

Of 754 more such mixtures, 3 then failed. These were the causes among the worst five.

| cause | fix |
|---|---|
| A sender that had been fast stopped for 4 s to plan. What it had sent before kept its chunks from counting as late. | A chunk is also late once the others have got through all they had in hand since its sender's last bytes. |
| A reset ended all of a worker's fetches, so it went down to one at a time. That was an ordinary one, behind other workers' urgent ones. | A read that waits its turn hurries the fetch under way. |
| Only one end saw a reset, and the other found out after 4.5 s. | While a read waits in an early start, a worker finds out after 3 s. A sender still takes 4.5 s. |

The tail is thinner, and not gone. Of 556 of those jobs, four still came to between 0.77 and 0.86 of the limit, and one fails. In seed 200020014263 a chunk's second sender pauses too, and a chunk gets only one more try.
At `5b535dbd` it could go to a third sender, and the seed passed. But a chunk that is slow to read everywhere was then begun three times, so that was dropped.
To the master, a sender that plans and one whose reads are slow were equally silent. Now a sender reports that it waits for a plan, and only then does a chunk move again, which wastes no read.

In seed 402140060479 an owner was known to be slow, and also garbled its answers. Each of 20 visits to it began with the senders' head start of a second, which counted as no lag, so it was not given up in 15 s. The head start is now given once.
That alone makes the seed pass. Meanwhile another rank's read had waited 13 s in an ordinary fetch, since only the very first read could hurry one, and that waited for the owner. Now the first that waits for a fetch does.

Fix 3 at first also fetched for a read of the very next round. A leg may bring several rounds' records, so jobs with no fault but a master's crash fetched, and 3 of 101 failed. To demand that another round has begun meanwhile left one. The read must also have waited 6 s.

A repeat could await the segment of its first draw too. That was not built: after a late start in a second pass, each read would turn the whole stream to another segment, where now it fetches one sample.

## Repairs for workers that had left

In seed 201640080421, under multicast with `--repair resend`, a partition ended and workers asked for 5,367 lost blocks at once. A launch had meanwhile left 9 of the 64 as members.
Repairs go first, so the sender spent over two minutes on copies that nobody wanted. It would have done so for dead workers too.

A worker that stops being a member now hangs up on senders that owe it repairs, and a sender drops the repairs of a connection that has closed. To have the sender go by its goal's members would need no hanging up,
but requests that came after the goal would need a second rule.

## The tail, swept again

The limit of 15 s is a quarter of these jobs' pass. From seed 10,000 of the families at 95, 1,007, 200,020 and 201,020 million, only the long early starts on a lossy link were run: 1,268 jobs over relays and multicast, with and without readers.
No read passed its limit, so the known issue was struck. How near they came was not measured.
