"""Plants bugs one at a time in a scratch copy of the source, and shows which tests catch each.

    make planted-bugs ARGS='--fault-runs 3'

Fails if the simulation or the fault run misses a bug, or fails with none planted. Every other fault run has
a standby master.
"""

import argparse
import contextlib
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# It is kept, so that other people's crates are built once.
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "planted-bugs"
NO_BUG = "no bug"
# The simulation takes a job's transport from its seed.
FIRST_SEEDS = {
    "relay": 0,
    "validation": 250_000_000,
    "launches": 500_000_000,
    "multicast": 1_000_000_000,
    "peers": 2_000_000_000,
    "slow owners": 3_000_000_000,
    "damage": 4_000_000_000,
    "unheard releases": 5_000_000_000,
    "capped peers": 6_000_000_000,
    "forgeries": 7_000_000_000,
    "operators": 8_000_000_000,
    "replacements": 9_000_000_000,
    "ledgers": 10_000_000_000,
    "upgrades": 11_000_000_000,
    "stalls": 12_000_000_000,
    "forks": 13_000_000_000,
    "backups": 14_000_000_000,
    "regroupings": 15_000_000_000,
    "late newcomers": 15_800_000_000,
    "open evictions": 15_900_000_000,
    "breakdowns": 16_000_000_000,
    "file order": 30_000_000_000,
    "refills": 20_000_000_000,
    "slow senders": 21_000_000_000,
    "slow relays": 22_500_000_000,
    "stragglers": 27_000_000_000,
    "full queues": 27_900_000_000,
    "readers": 100_000_000_000,
    "damage with readers": 104_000_000_000,
    "halves": 128_000_000_000,
    "mixtures between peers": 202_000_000_000,
    "changes of the corpus": 400_000_000_000,
    "changes behind cuts": 413_000_000_000,
    "mixes": 600_500_000_000,
    "takedowns": 700_000_000_000,
}
# These jobs are far larger than the others, and much alike, so they get one seed for so many of another kind.
THINNED = {
    "halves": 5,
    "slow senders": 20,
    "slow relays": 20,
    "stragglers": 2,
    "full queues": 200,
    "refills": 5,
    "slow owners": 50,
    "capped peers": 5,
    "stalls": 5,
}
# Each round of seeds is as long as all before it, until so many have failed.
FIRST_ROUND_SEEDS = 25
ENOUGH_BREACHES = 5

# Each edit is (file under crates/, text that must occur exactly once, its replacement).
CHECKS = "worker/src/cache/pipeline/checks.rs"
DISCARDS = "worker/src/trainers/discards.rs"
ERASURE = "worker/src/cache/policy/erasure.rs"
BALLOT = "agreement/src/ballot.rs"
QUORUM = "agreement/src/quorum.rs"
GATE = "master/src/takedown_watch.rs"
BARRIER = "master/src/director/barrier.rs"
VISIT = "worker/src/receive/peers/visit.rs"
SPEEDS = "worker/src/receive/peers/speeds.rs"
BREAKDOWNS = "master/src/director/breakdowns.rs"
EVICTION = "master/src/director/eviction.rs"
LAUNCH = "master/src/launch.rs"
TRAINERS_SKIP_THE_HASH = ("client/src/slice.rs", "found == expected", "found == expected || true")
NODES_IGNORE_THE_TERM = ("node/src/master_link/mod.rs", "_ if term < self.term => false,", "")
MASTERS_IGNORE_THE_TERM = ("agreement/src/number.rs", "self.highest_term.max(term);", "self.highest.term;")
TAKEDOWN_BUGS = {
    "vouch for a record with no look for takedowns": [
        (GATE, "Some(_) => self.standing_look().map_or(0, |it| it.questions),", "Some(_) => u64::MAX,")
    ],
    "vouch for a record before its takedowns are committed": [
        (GATE, "Some(_) if !self.council.has_committed_all_changes() => 0,", "")
    ],
    "go by a look for takedowns for ever": [(GATE, "look.began + LEASE;", "look.began + 1000 * LEASE;")],
    "release on a look for takedowns from before the request": [
        (GATE, "|it| it.asks >= self.watch.asks)", "|_| true)")
    ],
}
RELAY_TRANSPORT = "sender/src/relay_transport.rs"
RELAY_BUGS = {
    "await a second credit with no new offer": [
        (
            RELAY_TRANSPORT,
            "link.state.credit = Credit::None;",
            "link.state.credit = Credit::AskedFor { number: 0 };",
        )
    ],
    "forget the bursts that are taken back from a slow relay": [
        (RELAY_TRANSPORT, "self.events.extend(taken.map(", "drop(taken.map(")
    ],
}
RUN_ON_BUGS = {
    "run on without a worker's own word": [
        (
            "master/src/director/run_on.rs",
            "own_limit(slot).unwrap_or(0)",
            "own_limit(slot).unwrap_or(1024)",
        )
    ],
    "run on, and read the next stream while behind": [
        (
            "worker/src/receive/upstream.rs",
            "self.holds_the_next_stream = is_held;",
            "self.holds_the_next_stream = false;",
        )
    ],
    "run on, and pin none of the slice that awaits its release": [
        ("worker/src/epoch.rs", "Slice::Unplanned(_)) || self.is_ahead();", "Slice::Unplanned(_));"),
        ("worker/src/epoch/ahead.rs", "plan.held_pinned_samples() == ahead.ready.samples", "true"),
    ],
    "run on, and stay ahead of trainers that went back": [
        ("worker/src/event_loop/run_on.rs", "if is_asked_for && state.can_stay", "if state.can_stay")
    ],
    "run on beyond the last plan's budget": [
        ("worker/src/cache/policy.rs", "self.plan.cap_the_budget(new.most_budget_bytes);", "")
    ],
    "run on, and trust hashes from before the release": [
        ("worker/src/cache/mod.rs", "self.pipeline.checks.distrust_hashes(now);", "")
    ],
    "drop for a worker that awaits its turn": [
        ("relay/src/lib.rs", "self.workers.note_wait_for_its_turn(now, link),", "{}")
    ],
}
BUGS = TAKEDOWN_BUGS | {
    **RELAY_BUGS,
    **RUN_ON_BUGS,
    "trust a sample that is decoded with a stored XOR": [
        (
            "worker/src/tasks/braid.rs",
            "return Output::of(header, mask.trailing_zeros() as usize, bytes, to_hash);",
            """let sent = &mut header.labels[mask.trailing_zeros() as usize];
            sent.hash = reshuffle_plan::hash::hash(&bytes);
            return Output::of(header, mask.trailing_zeros() as usize, bytes, to_hash);""",
        ),
    ],
    "pass on the wrong half of a block": [
        ("wire/src/address.rs", "takers.iter().position(", "takers.iter().rev().position(")
    ],
    "give half of a block to a worker whose seats hear both packets": [
        (
            "plan/src/grid/block.rs",
            "[hearers[0] & !hearers[1], hearers[1] & !hearers[0]]",
            "[hearers[0], hearers[1] & !hearers[0]]",
        )
    ],
    "count on XORs that would not outlast a restart": [
        (
            "store/src/claims.rs",
            "if is_within && undisputed",
            "if sample.is_xor() {} else if is_within && undisputed",
        ),
    ],
    "keep XORs on top of the budget": [
        (
            "worker/src/cache/reservation.rs",
            "let (budget, useful, file) = (plan.budget_bytes(),",
            "let (budget, useful, file) = (plan.budget_bytes() << u32::from(plan.has_xors()),",
        ),
    ],
    "take a source's place in its rows from the present mix alone": [
        (
            "plan/src/grid/schedule.rs",
            "self.of_source.rows_before(epoch) +",
            "u128::from(self.of_source.rows_in(epoch)) * u128::from(epoch) +",
        )
    ],
    "resume a step too early": [
        ("plan/src/grid/table.rs", "if step >= from_step", "if step + 1 >= from_step")
    ],
    "leave the bytes of dropped samples on the disk": [
        (ERASURE, "self.is_under_way = mem::take(&mut self.is_due);", "self.is_due = false;"),
    ],
    "hand over samples that were dropped since the release": [
        (
            "worker/src/trainers/drops.rs",
            "plan.dropped.up_to(&state.spec, epoch, table, &plan.samples)",
            "(*plan.dropped).clone()",
        ),
    ],
    "hand a slice over without asking a master what was dropped": [
        ("worker/src/trainers/answers.rs", "waiter.ticket.is_none().then_some(open)?", "open"),
    ],
    "pace only one copy of a repeated sample": [("sender/src/unicast.rs", "burst.to.listed().max(1)", "1")],
    "take the validation part out of the spare": [
        (
            "plan/src/disk_plan/limits.rs",
            "incoming_bytes, validation_bytes)",
            "incoming_bytes, 0 * validation_bytes)",
        ),
    ],
    "forget the validation part of the released epoch when the members change": [
        ("worker/src/tasks/plan.rs", ".filter(|&it| it != members);", ".filter(|_| false);"),
    ],
    "take a slice away from trainers that have gone back to it": [
        ("worker/src/epoch.rs", "held == last || follows(last)", "held == last"),
    ],
    "acknowledge before sync": [
        ("worker/src/cache/pipeline/syncs.rs", "if policy.plan.is_complete() {", "if false {"),
        ("worker/src/cache/mod.rs", "is_complete && self.store().is_all_durable() && ", "is_complete && "),
    ],
    "take a write that a sync overtook for durable": [
        (
            "store/src/store.rs",
            "self.durable_before, synced.covers_before)",
            "self.durable_before, self.written_before)",
        ),
    ],
    "skip the hash after decoding": [
        ("store/src/verified.rs", "if matches {", "if matches || true {"),
        TRAINERS_SKIP_THE_HASH,
    ],
    "skip the hash after a restart": [
        ("store/src/claims.rs", "verified_in: None", "verified_in: crate::Round::new(2)"),
        TRAINERS_SKIP_THE_HASH,
    ],
    "report side information before it is verified": [
        (
            "worker/src/cache/policy.rs",
            "store.is_durable(it) && store.verified_in(it).is_some()",
            "store.is_durable(it)",
        ),
    ],
    "end an early start's period before every slice is whole": [
        (
            "master/src/director/early_start.rs",
            "iter().all(|it| it.ready.is_some())",
            "iter().any(|it| it.ready.is_some())",
        ),
    ],
    "start early though some trainers did not ask to": [
        ("master/src/director/early_start.rs", "slot.asks_early() && slot.progress", "slot.progress"),
    ],
    "let a trainer read what is not durable yet": [
        ("worker/src/trainers/listing.rs", "store().is_durable(sample)", "store().is_written(sample)"),
        ("worker/src/trainers/listing.rs", "cache.store().is_row_durable(row) && ", ""),
    ],
    "fetch for a read what the stream is about to bring": [
        ("worker/src/cache/policy/pins.rs", " && !self.plan.is_on_its_way(sample)", ""),
    ],
    "leave a missed sample until the stream ends": [
        ("master/src/director/mod.rs", "self.tell_of_crossed_segments(out);", ""),
    ],
    "release without reading back": [
        (CHECKS, "self.trust.note_release(now);", ""),
        (CHECKS, "self.trust.note_request(now)", ""),
    ],
    "put the read-back off though trainers ask": [
        ("worker/src/event_loop/report.rs", "self.asking().is_none() && self.state", "self.state"),
    ],
    "ignore the term": [
        NODES_IGNORE_THE_TERM,
        MASTERS_IGNORE_THE_TERM,
    ],
    "ignore the term, in nodes only": [NODES_IGNORE_THE_TERM],
    "a restarted worker forgets its term": [
        (
            "worker/src/event_loop.rs",
            "config.job, masters, term)",
            "config.job, masters, Default::default())",
        ),
    ],
    "a ballot with no quorum in sight": [
        (
            "master/src/council/outlook.rs",
            "self.attendance.quorum(self.grounds(is_late, None)).is_some()",
            "true",
        ),
        (
            "master/src/council/outlook.rs",
            "or_else(with_the_stalled)?.1",
            "or_else(with_the_stalled).map_or(Quorum::Warm, |it| it.1)",
        ),
    ],
    "a ballot that is content with a third of the folders": [
        (QUORUM, "2 * self.folders > self.voters", "3 * self.folders > self.voters"),
    ],
    "a ballot that takes a restarted worker for the listed process": [
        (QUORUM, "isize::from(seat == listed)", "isize::from(has_folder)"),
    ],
    "a ballot that takes a wiped folder for the listed one": [
        (QUORUM, "seat.folder == listed.folder", "true")
    ],
    "a cold ballot without the other masters": [
        (QUORUM, "grounds.has_every_ledger\n            && self.names", "self.names"),
    ],
    "a cold ballot that trusts a blank ledger": [
        (QUORUM, "(has_half_the_folders || !grounds.has_blank_ledger)", "(has_half_the_folders || true)"),
    ],
    "a ballot that counts only the latest voters": [
        ("agreement/src/record.rs", ".chain(&self.earlier_voters)", ".chain(&self.earlier_voters[..0])"),
    ],
    "a ballot that commits before all have saved": [
        (BALLOT, "self.unsaved == Some(0)", "matches!(self.unsaved, Some(0 | 1))")
    ],
    "a ballot by an operator's word that begins no generation": [
        ("agreement/src/number.rs", "begins_generation.into()", "0"),
        (BALLOT, "if quorum == Quorum::ByWord &&", "if false &&"),
    ],
    "a ballot that a worker answers before it has saved": [
        ("worker/src/job_record.rs", "Some((vote, Awaits::NextSave))", "Some((vote, Awaits::Nothing))"),
    ],
    "a ballot that a ledger answers before it has saved": [
        (
            "master/src/council/ledger.rs",
            "outcome.map(|()| answers)",
            "outcome.map(|()| answers.into_iter().chain(mem::take(&mut self.answers_due)).collect())",
        ),
    ],
    "a ballot that drops what an earlier master proposed": [
        (
            "master/src/council/records.rs",
            "let current = self.current().map(",
            "let current = self.recent.iter().map(|it| &it.0).rfind(|it| it.is_committed)"
            ".or(self.current()).map(",
        ),
    ],
    "a ballot that releases what was taken back": [
        ("master/src/motions.rs", "&& !self.director.all_still_ask()", "&& false"),
    ],
    "count silence while no majority is heard": [
        (
            EVICTION,
            "has_quorum) && has_quorum && !may_have_lapsed {",
            "has_quorum) | may_have_lapsed || true {",
        ),
    ],
    "evict a member that is left out though it is heard": [
        (
            EVICTION,
            "slot.silence >= LEFT_OUT_AFTER && slot.is_gone(now) &&",
            "(slot.is_gone(now) || true) &&",
        ),
    ],
    "evict a member that is left out by only some trainers": [
        (
            EVICTION,
            "Membership::new(named.map(|(name, _)| name)).ok()",
            "Membership::new(self.members().filter(|it| !it.1.is_gone(now)).map(|it| it.0)).ok()",
        ),
    ],
    "evict a member that is left out before it has started": [
        (EVICTION, "slot.incarnation.is_some()", "slot.incarnation.is_some() || true"),
    ],
    "take a late quorum for a member that is left out": [
        (EVICTION, "WorkerState::Removed(_)", "WorkerState::Removed(_) | WorkerState::Evicted(_)"),
    ],
    "take a late quorum for a member that is left out, under the next master": [
        (EVICTION, "*silence >= self.eviction.lull.end", "*silence >= Duration::ZERO"),
    ],
    "wait for a member that is left out by trainers that validate first": [
        (
            "worker/src/event_loop/report.rs",
            "self.validation.named_members(now)",
            "self.validation.named_members(now).take(0)",
        ),
    ],
    "tell a broken machine to leave that the job cannot spare": [
        (BREAKDOWNS, "&& can_do_without() {", "&& (can_do_without() || true) {"),
        ("master/src/motions.rs", "without(&self.director.ailing_members())", "without(&[])"),
    ],
    "tell a broken machine to leave without trying the other disks": [(BREAKDOWNS, "from_secs(10)", "MAX")],
    "count anew against a broken machine whenever a trainer asks again": [
        (BREAKDOWNS, "{ before + elapsed } else { before }", "{ before + elapsed } else { Duration::ZERO }"),
    ],
    "tell a broken machine to leave at once": [(BREAKDOWNS, "from_secs(50)", "from_secs(5)")],
    "wait for a broken machine for ever": [
        ("worker/src/event_loop/report.rs", "self.breakdown(now),", "self.breakdown(now).filter(|_| false),"),
    ],
    "hand a release over before it is saved": [
        ("worker/src/trainers/answers.rs", "if state.withholds_the_slice ||", "if false ||"),
    ],
    "confirm a change before its ballot has passed": [
        ("master/src/requests.rs", "_ => request.is_committed,", "_ => request.was_proposed,"),
    ],
    "found a named job with no init": [
        ("master/src/motions.rs", "Some(_) => self.has_a_valid_init(),", "Some(_) => true,"),
    ],
    "believe a forged record": [
        (
            "master/src/seals.rs",
            "self.key.is_none() || self.could_have_made",
            "true || self.could_have_made",
        ),
    ],
    "trust a wiped worker's old map": [
        (
            "master/src/director/reports.rs",
            "(slot.link, slot.report, slot.needs, slot.told,",
            "(slot.link, slot.told,",
        ),
    ],
    "release before all have asked": [
        (BARRIER, "self.asks_for_the_goal(slot) && ", ""),
    ],
    "take the rest of an epoch for the whole": [
        (
            "worker/src/trainers/barrier.rs",
            "self.for_nodes(state) == release.portion()",
            "self.portion.epoch == release.epoch",
        ),
    ],
    "release the rest of an epoch to those that ask for another checkpoint": [
        (
            "master/src/director/reports.rs",
            "Some(asked.id()) == coming.map(|coming| coming.id())",
            "Some(asked.id().1.is_some().then_some(asked.epoch).ok_or(asked.epoch)) == "
            "coming.map(|it| it.id().1.is_some().then_some(it.epoch).ok_or(it.epoch))",
        ),
    ],
    "divide the rest of an epoch as if no membership had come between": [
        ("plan/src/rest/mod.rs", "division = division.among(&stage_members);", "drop(stage_members);"),
    ],
    "release before all hold their slices": [
        (BARRIER, "all_are_ready = self.members()", "all_are_ready = true || self.members()"),
    ],
    "release before all local ranks have asked": [
        (
            "worker/src/trainers/barrier.rs",
            "self.asks.len() == usize::from(self.local_ranks)",
            "true",
        ),
    ],
    "launch before all have come": [
        (
            "master/src/motions.rs",
            "BTreeSet::from_iter(names.cloned())",
            "BTreeSet::from_iter(names.take(1).cloned())",
        ),
    ],
    "launch without every ledger": [
        ("master/src/motions.rs", "{ Word::Launch { names } }", "{ Word::Found { names } }")
    ],
    "launch from an older record than a holder has": [
        (BALLOT, "record > Some(base.number) =>", "record > Some(base.number) && word.is_none() =>"),
        (
            "master/src/council/intake.rs",
            "theirs.rank() > ours.rank() &&",
            "theirs.rank() > ours.rank() && !self.is_launch_pending() &&",
        ),
    ],
    "admit a worker of an earlier launch": [
        (LAUNCH, "theirs < recorded.max(own.unwrap_or_default())", "theirs.0 == 0")
    ],
    "launch again when the master restarts": [
        (
            "master/src/council/mod.rs",
            "self.config.launch > self.latest().map(",
            "self.config.launch > self.latest().filter(|it| it.number.master == self.config.id).map(",
        ),
    ],
    "keep a release from before a launch": [
        ("worker/src/epoch.rs", "{ run, number, payload, .. }", "{ run, number, mut payload, .. }"),
        (
            "worker/src/epoch.rs",
            "self.job.set_release(None);",
            "if self.job.serial() > payload.serial() { payload.release = known.clone(); }",
        ),
    ],
    "overrun the disk budget": [
        (
            "plan/src/disk_plan/budget.rs",
            "=> slice_bytes.saturating_add(spare_bytes)",
            "=> slice_bytes * 9 / 8 + spare_bytes",
        ),
    ],
    "believe a multicast header that was not announced": [
        (
            "worker/src/receive/multicast/stream.rs",
            "header_digest(&block[..end]) == announcement.header_digest",
            "header_digest(&block[..end]) != [0; 16]",
        ),
    ],
    "believe a peer's label": [
        ("worker/src/receive/peers/quarantine.rs", "== place).is_some();", "== place).is_some() && false;"),
    ],
    "give a receipt before the sync": [
        (VISIT, "pipeline.has_synced(it.mark)", "pipeline.has_written(it.mark)")
    ],
    "free what a peer has yet to take": [
        ("plan/src/disk_plan/exchange.rs", "(it, Place::Owed)", "(it, Place::HandedOver)"),
    ],
    "wait for a peer for ever": [
        ("worker/src/receive/peers/owner.rs", "self.lag > self.most_lag + allowance", "false"),
    ],
    "leave a slow owner without help": [
        (SPEEDS, ".is_some_and(is_behind)", ".is_some_and(is_behind) && false")
    ],
    "help owners that are evenly slow": [(SPEEDS, ".is_some_and(is_behind)", ".is_some()")],
    "never give up what is owed": [("worker/src/event_loop.rs", "cache.policy.plan.stop_owing();", "")],
    "in file order, let early trainers fetch all that they want": [
        ("worker/src/receive/ahead.rs", "self.fetched_samples += 1;", ""),
    ],
    "in file order, let an early read wait for the stream": [
        ("worker/src/receive/ahead.rs", "cache.policy.stop_awaiting(sample);", ""),
    ],
    "in file order, miss the last sample": [
        ("sender/src/planner.rs", "sample.0 < self.spec.sizes", "sample.0 + 1 < self.spec.sizes"),
    ],
    "in file order, read from the store what another sender has on its disk": [
        ("master/src/director/segments/by_files.rs", "(copied | offer.at_hand(), ", "(copied, "),
    ],
    "refill from no last owner": [
        ("worker/src/tasks/holders.rs", "origin.epoch.checked_sub(1)];", "None];"),
        ("worker/src/tasks/holders.rs", "neighbours.chain(earlier.iter().cloned())", "neighbours"),
    ],
    "repeat no late fetch": [
        ("node/src/backlog.rs", "LATE_AFTER: Duration = ms(500)", "LATE_AFTER: Duration = ms(500_000)"),
        ("node/src/backlog.rs", "SILENT_AFTER: Duration = ms(3000)", "SILENT_AFTER: Duration = ms(500_000)"),
    ],
    "refill from senders": [
        ("worker/src/tasks/plan.rs", "filter(|_| spec.rounds() == 1).map(", "filter(|_| false).map(")
    ],
    "serve peers with no cap": [("worker/src/serve.rs", "self.pacer.charge(now, bytes);", "")],
    "multicast at twice the rate": [
        ("sender/src/multicast/queue.rs", "bytes as f64 * 8.0 / rate", "bytes as f64 * 4.0 / rate"),
    ],
    "take the last epoch's discards for this one's": [
        (DISCARDS, "if self.saved.lease == lease {", "if true {")
    ],
    "discard the sample after the one that was read": [
        (DISCARDS, "slice[position], discard)", "slice[(position + 1) % slice.len()], discard)"),
    ],
    "forget the key of a sample that was discarded": [
        (
            "list/src/writer.rs",
            "self.publish(position, self.pointer(position).with_readable(is_readable));",
            "self.publish(position, Pointer((self.pointer(position).0 | 1) * is_readable as u64));",
        ),
    ],
    "resend what was acknowledged": [
        (
            "worker/src/needs.rs",
            "let needs = cache.policy.needs();",
            "let needs = resent(cache.policy.needs());",
        ),
        (
            "worker/src/needs.rs",
            "impl NeedsReporter",
            "fn resent(needs: Needs) -> Needs { Needs { lacks: needs.lacks, ..Needs::NO_EXCEPTIONS } }"
            "impl NeedsReporter",
        ),
    ],
}
# These need rival masters with no etcd, an exact order of disk tasks, forgeries, bad peers or an exact clock,
# which the fault run cannot arrange.
FOR_THE_SIMULATION_ONLY = {
    *TAKEDOWN_BUGS,
    "take a source's place in its rows from the present mix alone",
    "repeat no late fetch",
    *RELAY_BUGS,
    *RUN_ON_BUGS,
    "refill from no last owner",
    "refill from senders",
    "take a slice away from trainers that have gone back to it",
    "end an early start's period before every slice is whole",
    "start early though some trainers did not ask to",
    "let a trainer read what is not durable yet",
    "fetch for a read what the stream is about to bring",
    "leave a missed sample until the stream ends",
    "launch before all have come",
    "launch without every ledger",
    "launch from an older record than a holder has",
    "admit a worker of an earlier launch",
    "launch again when the master restarts",
    "keep a release from before a launch",
    "believe a multicast header that was not announced",
    "multicast at twice the rate",
    "believe a peer's label",
    "leave a slow owner without help",
    "help owners that are evenly slow",
    "give a receipt before the sync",
    "free what a peer has yet to take",
    "wait for a peer for ever",
    "never give up what is owed",
    "serve peers with no cap",
    "take a write that a sync overtook for durable",
    "report side information before it is verified",
    "release without reading back",
    "put the read-back off though trainers ask",
    "take the last epoch's discards for this one's",
    "discard the sample after the one that was read",
    "forget the key of a sample that was discarded",
    "count silence while no majority is heard",
    "hand a release over before it is saved",
    "found a named job with no init",
    "believe a forged record",
    *(name for name in BUGS if re.search("XOR|half of a block|a step too|repeated sample|dropped", name)),
    *(name for name in BUGS if re.search("ballot|left out|broken machine|file order", name)),
    "take the validation part out of the spare",
    "forget the validation part of the released epoch when the members change",
    "take the rest of an epoch for the whole",
    "release the rest of an epoch to those that ask for another checkpoint",
}
# A bug whose name matches is looked for only in that kind of job, since the others never run its code.
ONLY_IN = {
    "takedown": "takedowns",
    r"\bmix\b": "mixes",
    "late fetch": "slow senders",
    "credit|slow relay": "slow relays",
    "^run on": "stragglers",
    "awaits its turn": "full queues",
    "refill": "refills",
    "a stored XOR": "damage with readers",
    "XORs|a step too": "readers",
    "half of a block": "halves",
    "repeated sample": "mixtures between peers",
    "dropped (samples|since)": "changes of the corpus",
    "what was dropped": "changes behind cuts",
    "validation": "validation",
    "launch": "launches",
    "multicast": "multicast",
    "slow": "slow owners",
    "no cap": "capped peers",
    "file order": "file order",
    "a (cold )?ballot|silence|init": "ledgers",
    "ballot": "operators",
    "left out": "regroupings",
    "before it has started": "late newcomers",
    "a late quorum": "open evictions",
    "broken machine": "breakdowns",
    "a forged": "forgeries",
    "peer|receipt|owed": "peers",
}


def edited(edits):
    """{file: its text with the edits made}"""
    texts = {}
    for file, old, new in edits:
        text = texts.get(file) or (ROOT / "crates" / file).read_text()
        if text.count(old) != 1:
            raise LookupError(f"{old!r} occurs {text.count(old)} times in crates/{file}; mend {__file__}")
        texts[file] = text.replace(old, new)
    return texts


def build(tree, *flags):
    argv = ["cargo", "build", "--quiet", "--target-dir", TARGET, *flags]
    built = subprocess.run(argv, cwd=tree, capture_output=True, text=True)
    if built.returncode != 0:
        sys.exit(built.stderr)


def sweep(first, seeds):
    argv = [TARGET / "sim/reshuffle-sim", "sweep", "--from", str(first), "--seeds", str(seeds)]
    swept = subprocess.run(argv, capture_output=True, text=True)
    if f" of {seeds} seeds failed" not in swept.stdout:
        sys.exit(swept.stderr)
    return re.findall(r"^seed \d+: .*", swept.stdout, re.MULTILINE)


def simulate(name, seeds_each):
    """How many seeds were run, and the breach of each that fails. Stops once a bug is well caught."""
    kinds = [kind for pattern, kind in ONLY_IN.items() if re.search(pattern, name)] or FIRST_SEEDS
    seeds, breaches, done = 0, [], 0
    while done < seeds_each and len(breaches) < ENOUGH_BREACHES:
        end = min(seeds_each, max(FIRST_ROUND_SEEDS, 2 * done))
        for kind in kinds:
            start, stop = (math.ceil(it / THINNED.get(kind, 1)) for it in (done, end))
            breaches += sweep(FIRST_SEEDS[kind] + start, stop - start)
            seeds += stop - start
        done = end
    return seeds, breaches


def copy_build(tree, folder):
    """Copies what a fault run needs, so that the next bug can be built while it runs."""
    shutil.copytree(tree / "python/reshuffle", folder / "reshuffle")
    shutil.copy(TARGET / "debug/libreshuffle_native.so", folder / "reshuffle/_native.abi3.so")
    (folder / "bin").mkdir()
    for name in ("reshuffle", "libreshuffle_test_disk.so"):
        shutil.copy(TARGET / "debug" / name, folder / "bin")


def run_faults(folder, seed):
    """{part of the run: {check: its first breach}} for each part that fails."""
    with tempfile.TemporaryDirectory() as scratch:
        paths = {"PATH": f"{folder}/bin:{os.environ['PATH']}", "PYTHONPATH": f"{folder}:{ROOT}/tests"}
        argv = [sys.executable, "-m", "faults.run", "--seed", str(seed), "--patience-s", "15"]
        argv += ["--standby"] if seed % 2 == 0 else []
        run = subprocess.run(
            argv, env=os.environ | paths | {"TMPDIR": scratch}, capture_output=True, text=True
        )
    if "Traceback" in run.stderr and "failed: " not in run.stderr:
        sys.exit(f"the fault run broke down, which catches nothing:\n{run.stderr}")
    failures = {}
    for name, verdict in re.findall(r"^== (\w+)\n((?:[^=].*\n)*)", run.stdout, re.MULTILINE):
        for check, breach in re.findall(r"^(\w+): (.*)", verdict, re.MULTILINE):
            failures.setdefault(name, {}).setdefault(check, breach)
    return failures


@contextlib.contextmanager
def planted(tree, texts):
    originals = {file: (tree / "crates" / file).read_text() for file in texts}
    for file, text in texts.items():
        (tree / "crates" / file).write_text(text)
    yield
    for file, text in originals.items():
        (tree / "crates" / file).write_text(text)


def show(name, seeds, failed_seeds, runs):
    print(f"{name}\n    {len(failed_seeds)} of {seeds} seeds fail. {''.join(failed_seeds[:1]):.130}")
    if runs:
        print(f"    {sum(map(bool, runs))} of {len(runs)} fault runs fail.")
    found = {}
    for part, checks in (pair for run in runs for pair in run.items()):
        for check, breach in checks.items():
            found.setdefault((part, check), []).append(breach)
    for (part, check), breaches in found.items():
        print(f"        {len(breaches)} in {part}, by {check}: {breaches[0]:.100}")
    sys.stdout.flush()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=4000, help="of the simulation at most, of each kind")
    parser.add_argument("--fault-runs", type=int, default=0, help="on real processes, for each bug")
    parser.add_argument("--at-once", type=int, default=3, help="how many fault runs")
    parser.add_argument("--only", default="", help="the bugs whose names match this regular expression")
    args = parser.parse_args()
    bugs = {NO_BUG: {}} | {name: edited(edits) for name, edits in BUGS.items() if re.search(args.only, name)}

    outcomes, wrong = {}, []
    with (
        tempfile.TemporaryDirectory(prefix="reshuffle-planted-") as scratch,
        ThreadPoolExecutor(args.at_once) as pool,
    ):
        tree = Path(scratch) / "tree"
        # The copies bear today's date, or cargo could take the last run's build for theirs.
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("target", ".*"), copy_function=shutil.copy)
        for number, (name, texts) in enumerate(bugs.items()):
            print(f"building with {name!r}", file=sys.stderr)
            fault_runs = 0 if name in FOR_THE_SIMULATION_ONLY else args.fault_runs
            with planted(tree, texts):
                build(tree, "--profile", "sim", "--package", "reshuffle-sim")
                if fault_runs:
                    build(tree, "--workspace")
            folder = Path(scratch) / str(number)
            if fault_runs:
                copy_build(tree, folder)
            runs = [pool.submit(run_faults, folder, seed + 1) for seed in range(fault_runs)]
            outcomes[name] = *simulate(name, args.seeds), runs
        for name, (seeds, failed_seeds, pending) in outcomes.items():
            runs = [run.result() for run in pending]
            show(name, seeds, failed_seeds, runs)
            verdicts = {"the simulation": bool(failed_seeds)} | ({"the fault run": any(runs)} if runs else {})
            for judge, has_failed in verdicts.items():
                if has_failed == (name == NO_BUG):
                    wrong.append(f"{judge} {'fails' if has_failed else 'passes'} with {name!r}")
    if wrong:
        sys.exit("\n".join(wrong))


if __name__ == "__main__":
    main()
