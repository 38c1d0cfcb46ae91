//! The head of a launch: it keeps the links, and gathers the machines until the launch can start.

use std::{
    cell::{Cell, RefCell},
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    bounds,
    message::{self, DecodeError},
};

use super::{
    ANOTHER_LAUNCH, HEARTBEAT_EVERY, SILENT_AFTER, TICK, assignment,
    automatic::{AutomaticSenders, Company, Deal},
    awake::AwakeClock,
    caller::{Answers, Caller, LONG_BYTES},
    depot::Depot,
    protocol::{
        Arrival, FromHead, Job, NodeKind, Predecessor, Preparation, Roles, Settings, Stage, Start, ToHead,
        Vigil,
    },
    running::{Participant, Patience, Running},
    shares::Shares,
    succession,
};
use crate::place::JobMarks;

const A_RECORD: &str = "another machine to send its copy of the job's record";
/// How long machines are given to read the last word.
const CLOSE_WITHIN: Duration = Duration::from_secs(1);
/// Machines that are started together call within this of each other.
const FOLDERS_COME_WITHIN: Duration = Duration::from_secs(5);
/// Each decision goes over all callers, so a large launch decides less often.
const TICK_FOR_EACH_CALLER: Duration = Duration::from_micros(200);

pub struct Head {
    /// The incarnation of the head's own machine.
    own: u64,
    /// All times here are by this, but for `decide_at`.
    clock: AwakeClock,
    settings: Settings,
    marks: JobMarks,
    command: Vec<u64>,
    last_call: Duration,
    note_on_count: String,
    patience: Patience,
    callers: BTreeMap<LinkId, Caller>,
    depot: Depot,
    last_arrival_at: Time,
    phase: Phase,
    lists_again: Cell<bool>,
    automatic: RefCell<AutomaticSenders>,
    decide_at: Time,
    heartbeat_at: Time,
}

enum Phase {
    Gathering,
    Running(Box<Running>),
    /// The last word has been said, at this time, to all who were there.
    Closed(Time),
}

impl Head {
    pub fn new(own: &Arrival, last_call: Duration, note_on_count: &str, patience: Patience) -> Self {
        Self {
            own: own.incarnation,
            clock: AwakeClock::default(),
            settings: own.settings.clone(),
            marks: own.marks.clone(),
            command: own.command.clone(),
            last_call,
            note_on_count: note_on_count.into(),
            patience,
            callers: BTreeMap::new(),
            depot: Depot::default(),
            last_arrival_at: Time::ZERO,
            phase: Phase::Gathering,
            lists_again: false.into(),
            automatic: RefCell::default(),
            decide_at: Time::ZERO,
            heartbeat_at: Time::ZERO,
        }
    }

    fn decide(&mut self, now: Time) -> Answers {
        let current = match &self.phase {
            Phase::Gathering => None,
            Phase::Running(running) => Some(running.id()),
            Phase::Closed(_) => return Vec::new(),
        };
        let (mut answers, mut fitting) = (Vec::new(), Vec::new());
        for (&link, caller) in &self.callers {
            if caller.launch.is_some() && caller.launch != current {
                // A launch with several masters outlives its head, and a trial on that machine must not end it.
                let is_replaced = current.is_some()
                    && caller.arrival.settings == self.settings
                    && self.marks.difference(&caller.arrival.marks).is_none();
                let answer =
                    if is_replaced { FromHead::Abort(ANOTHER_LAUNCH.into()) } else { FromHead::Stranger };
                answers.push((link, answer));
            } else if let Some(line) = self.refusal_of_mixes(&caller.arrival) {
                answers.push((link, FromHead::Abort(line)));
            } else if caller.arrival.settings != self.settings {
                answers.push((link, FromHead::Wait(self.objection_to(&caller.arrival.settings))));
            } else if let Some((ours, theirs)) = self.marks.difference(&caller.arrival.marks) {
                let line = format!(
                    "a head with this machine's settings, {theirs}; it has {ours}, so give each job its own --port"
                );
                answers.push((link, FromHead::Wait(line)));
            } else if self.has_an_old_command(&caller.arrival) {
                let line = "the job has been launched with another command since this spare was started; run the new line here";
                answers.push((link, FromHead::Abort(line.into())));
            } else {
                fitting.push((link, caller));
            }
        }
        let last_word = match &mut self.phase {
            Phase::Running(running) => running.decide(now, &fitting, &mut answers),
            _ => match self.gather(now, fitting.clone(), &mut answers) {
                Ok(running) => {
                    self.phase = running.map_or(Phase::Gathering, |running| Phase::Running(running.into()));
                    None
                }
                Err(line) => {
                    Some(fitting.iter().map(|(link, _)| (*link, FromHead::Abort(line.clone()))).collect())
                }
            },
        };
        if last_word.is_some() {
            self.phase = Phase::Closed(now);
        }
        last_word.unwrap_or(answers)
    }

    /// Sends an answer, unless the link has carried it. A preparation follows the records that it names.
    fn tell(&mut self, link: LinkId, mut answer: FromHead, is_heartbeat_due: bool, out: &mut Outbox) {
        let caller = self.callers.get_mut(&link).expect("only callers are answered");
        if let FromHead::Prepare(preparation) = &answer {
            let mut is_whole = true;
            for &id in &preparation.records {
                if caller.records.contains(&id) {
                    continue;
                }
                match self.depot.message_with(id) {
                    Some(message) => {
                        out.send_parts(link, message.clone(), []);
                        caller.records.insert(id);
                    }
                    None => is_whole = false,
                }
            }
            if !is_whole {
                answer = FromHead::Wait(A_RECORD.into());
            }
        }
        match (&caller.told, &answer, &self.phase) {
            (Some(told), ..) if *told == answer => return,
            // It counts the machines, and so changes with each that comes.
            (Some(FromHead::Wait(_)), FromHead::Wait(_), _) if !is_heartbeat_due => return,
            (Some(FromHead::Roll(last)), FromHead::Roll(roll), Phase::Running(running)) => {
                out.send(link, &FromHead::Roll(running.bulletin().shorten(last, roll)))
            }
            _ => out.send(link, &answer),
        };
        caller.told = Some(answer);
    }

    /// Whether this head's command has changed in what a spare had in common with an earlier head. Other words are the
    /// machine's own, such as its rank.
    fn has_an_old_command(&self, Arrival { command, last_heads_command, .. }: &Arrival) -> bool {
        last_heads_command.as_ref().filter(|it| it.len() == command.len()).is_some_and(|last| {
            self.command.len() != last.len()
                || (0..last.len()).any(|at| command[at] == last[at] && self.command[at] != last[at])
        })
    }

    /// Each machine may have much to say, and so may one that waits for its place. Any other must call again.
    fn long_caller_too_many(&self, now: Time) -> Option<LinkId> {
        let long =
            || self.callers.iter().filter(|(_, it)| it.is_long() && it.arrival.incarnation != self.own);
        let (&link, _) = long().max_by_key(|(_, it)| {
            (now >= it.heard_at + SILENT_AFTER, it.arrival.settings != self.settings, it.arrived_at)
        })?;
        (long().count() > self.settings.machines.max.saturating_mul(2)).then_some(link)
    }

    /// Why a machine that differs from this launch only in its mixes cannot take part. A launch that has begun refuses
    /// none, since the machine may be early for the relaunch that changes the mix.
    fn refusal_of_mixes(&self, arrival: &Arrival) -> Option<String> {
        let is_of_this_launch =
            matches!(self.phase, Phase::Gathering) && self.marks.difference(&arrival.marks).is_none();
        if !is_of_this_launch || arrival.settings == self.settings {
            return None;
        }
        let [(ours, our_mixes), (theirs, their_mixes)] =
            [&self.settings, &arrival.settings].map(Settings::apart_from_mixes);
        (ours == theirs).then(|| {
            format!(
                "this machine has `{their_mixes}`, and the launch's head has `{our_mixes}`; give all machines the same \
                 --mix flags"
            )
        })
    }

    fn objection_to(&self, theirs: &Settings) -> String {
        let describe =
            |Settings { machines, masters, senders, automatic_senders, relays, members, job }: &Settings| {
                let senders = if *automatic_senders > 0 { "auto".into() } else { senders.to_string() };
                let members = members
                    .as_ref()
                    .map_or(String::new(), |it| format!(" --members {}", it.names().join(",")));
                let nodes = format!("--masters {masters} --senders {senders} --relays {relays}");
                format!("--machines {machines} {} {nodes}{members}", job.join(" "))
            };
        format!(
            "a head with this machine's settings, `{}`; it has `{}`",
            describe(theirs),
            describe(&self.settings)
        )
    }

    /// Starts the launch once enough machines have come and are prepared. Fails if it never can.
    fn gather(
        &self,
        now: Time,
        mut callers: Vec<(LinkId, &Caller)>,
        answers: &mut Answers,
    ) -> Result<Option<Running>, String> {
        callers.retain(|(_, caller)| now < caller.heard_at + SILENT_AFTER);
        // One whose lists are on their way may have the job's latest folder.
        let awaits_lists = callers.extract_if(.., |(_, caller)| !caller.is_complete()).count() > 0;
        let machines = self.select(callers, answers);
        for (_, Caller { arrival, stage, .. }) in &machines {
            if let Stage::Broken(line) = stage {
                return Err(format!("on {}: {line}", arrival.host));
            }
        }
        let (count, wanted) = (machines.len(), self.settings.machines);
        if count < wanted.min || count < wanted.max && now < self.last_arrival_at + self.last_call {
            let line = format!("machines to run this line: {count} of {wanted} have{}", self.note_on_count);
            answers.extend(machines.iter().map(|(link, _)| (*link, FromHead::Wait(line.clone()))));
            return Ok(None);
        }
        if now < self.last_arrival_at + self.wait_for_folders(&machines) {
            let line = "the machines of the last launch to run this line, before a spare takes a place";
            answers.extend(machines.iter().map(|(link, _)| (*link, FromHead::Wait(line.into()))));
            return Ok(None);
        }

        let as_they_came: Vec<_> = machines.iter().map(|(_, caller)| &caller.arrival).collect();
        let counted = succession::without_strangers(&as_they_came);
        let arrivals: Vec<_> = counted.iter().map(|arrival| &**arrival).collect();
        let checked = Vec::from_iter(machines.iter().filter_map(|(_, caller)| caller.gave_up));
        let is_of_use = |it: &&Arrival| {
            it.has_manifest && it.last.as_ref().is_some_and(|last| !checked.contains(&last.job))
        };
        let stand_ins = assignment::roles(&arrivals, &self.settings, true)
            .ok()
            .filter(|_| arrivals.iter().any(is_of_use));
        let has_stand_ins = stand_ins.is_some();
        let stand_ins = stand_ins.filter(|_| machines.iter().any(|(_, caller)| caller.lacks_manifest));
        let first_round = u64::from(stand_ins.is_some()) + 2 * u64::from(self.lists_again.get());
        let mut roles = stand_ins.map_or_else(|| assignment::roles(&arrivals, &self.settings, false), Ok)?;
        if !succession::check_no_trial_has_the_name(&as_they_came, &arrivals, &self.depot)? {
            answers.extend(machines.iter().map(|(link, _)| (*link, FromHead::Wait(A_RECORD.into()))));
            return Ok(None);
        }
        // The machines that name the same lists remember the same launches.
        let lasts = |is_wanted: fn(&Arrival) -> bool| {
            let each = machines.iter().zip(&arrivals).filter(|(_, it)| is_wanted(it));
            let lasts = each.filter_map(|((_, caller), it)| Some((caller.lists, it.last.as_ref()?)));
            BTreeMap::from_iter(lasts.map(|(lists, last)| ((lists, last.id), last))).into_values()
        };
        let given_up = BTreeSet::from_iter(lasts(|_| true).flat_map(|last| &last.given_up).copied());
        assignment::check_one_job_has_the_name(&as_they_came)?;
        let (earlier_jobs, records) = (assignment::earlier_jobs(&arrivals), assignment::records(&arrivals));
        let round =
            arrivals.iter().fold(first_round, |round, machine| machine.incarnation.wrapping_add(round));
        let (mut automatic, callers) =
            (self.automatic.borrow_mut(), Vec::from_iter(machines.iter().map(|it| it.1)));
        let company = Company { settings: &self.settings, callers: &callers, arrivals: &arrivals };
        let deal = automatic.decide(now, &company, &mut roles, round);
        let (is_dealt, probes) = (matches!(deal, Deal::Done(..)), matches!(deal, Deal::AwaitsProbes));
        let (shares, lack_room) = match deal {
            Deal::Done(shares, lack_room) => (shares, lack_room),
            Deal::AwaitsSurvey | Deal::AwaitsProbes => {
                roles.iter_mut().filter(|it| !it.has_first_sender()).for_each(|it| it.0.clear());
                Default::default()
            }
        };
        let edition = roles.iter().position(Roles::has_first_sender).and_then(|at| callers[at].edition);
        let mut digests = arrivals.iter().filter_map(|it| it.last.as_ref()?.recipe.as_ref()?.digest);
        let is_edition_new = edition.is_some_and(|edition| digests.all(|it| it != edition.digest));
        let manifest_keepers = assignment::manifest_keepers(&arrivals);
        // The store's treatment of an automatic sender is no reason to end the launch.
        let judges = |roles: &Roles| self.settings.judges(roles);
        let may_go_on = succession::launches_that_may_go_on(&arrivals);
        let stuck = callers.iter().zip(&roles).find_map(|(it, roles)| match &it.stage {
            Stage::WaitsForTheStore(request) if judges(roles) => {
                Some((it.arrival.host.clone(), request.clone()))
            }
            _ => None,
        });
        for (at, ((link, caller), roles)) in machines.iter().zip(&roles).enumerate() {
            let surveys = !is_dealt && roles.has_first_sender();
            let last_may_go_on =
                caller.arrival.last.as_ref().is_some_and(|last| may_go_on.contains(&last.id));
            let is_a_judge = judges(roles);
            let keepers = manifest_keepers.iter().filter(|&&(keeper, _)| is_a_judge && keeper != at);
            let reported = if roles.has_first_master() { &arrivals[..] } else { &[] };
            let disks = reported.iter().map(|it| it.disk).collect();
            let remembered = roles.has_first_master().then(|| lasts(|it| it.answers_for_last));
            let known_launches = remembered
                .into_iter()
                .flatten()
                .flat_map(|last| last.follows.iter().chain([&last.id]))
                .copied()
                .collect();
            answers.push((
                *link,
                FromHead::Prepare(Preparation {
                    share: shares.of(at),
                    roles: roles.clone(),
                    earlier_jobs: if is_a_judge { earlier_jobs.clone() } else { Vec::new() },
                    manifests_at: keepers.map(|&(_, address)| address).collect(),
                    records: if is_a_judge { records.clone() } else { Vec::new() },
                    machines: count,
                    round,
                    disks,
                    known_launches,
                    given_up: if is_a_judge { given_up.clone() } else { BTreeSet::new() },
                    checked: if is_a_judge { checked.clone() } else { Vec::new() },
                    has_a_stand_in: has_stand_ins && !caller.arrival.has_manifest,
                    last_may_go_on,
                    lists_again: self.lists_again.get(),
                    waits_for_the_store: stuck.clone().filter(|_| is_a_judge),
                    takes_progress: true,
                    surveys,
                    probes,
                    is_dealt,
                    edition: edition.filter(|_| roles.reads_the_corpus() && !is_a_judge),
                    is_edition_new: is_edition_new && roles.reads_the_corpus() && !is_a_judge,
                    is_dismissed: automatic.is_dismissed(&caller.arrival),
                    lacks_room: lack_room.contains(&at),
                    senders: if roles.reads_the_corpus() { shares.addresses.clone() } else { Vec::new() },
                }),
            ));
        }
        if !is_dealt || awaits_lists {
            return Ok(None);
        }
        let agreed = agreed_job(&self.settings, &machines, &roles, round);
        if agreed.is_err() && !self.lists_again.replace(true) {
            return Ok(None);
        }
        let is_ready = |at: usize| {
            judges(&roles[at]) || !roles[at].reads_the_corpus() || callers[at].holds(edition, shares.of(at))
        };
        let Some(job) = agreed?.filter(|_| (0..count).all(is_ready)) else { return Ok(None) };
        let participants = participants(now, &machines, &arrivals, roles, &shares, job)?;
        Ok(Some(Running::new(self.own, &self.settings, self.patience, participants)))
    }

    /// For how long after the last arrival a spare of an earlier launch leaves its place to that launch's machines. It
    /// has been calling all along, whereas they must be started again.
    fn wait_for_folders(&self, machines: &[(LinkId, &Caller)]) -> Duration {
        let arrivals = || machines.iter().map(|(_, it)| &it.arrival);
        let Some(awaited) = arrivals().skip(1).filter_map(|it| it.waited_for).max() else {
            return Duration::ZERO;
        };
        let folders =
            Vec::from_iter(arrivals().filter(|it| it.waited_for.is_none()).filter_map(Arrival::resumed));
        let latest = folders.iter().max_by_key(|it| it.id).filter(|it| it.id >= awaited);
        let has_half = latest.is_some_and(|latest| {
            2 * folders.iter().filter(|it| it.id == latest.id).count() >= latest.members.names().len()
        });
        if has_half { FOLDERS_COME_WITHIN } else { self.last_call.max(FOLDERS_COME_WITHIN) }
    }

    /// The machines of the launch, head first. Any that is one too many is told to wait. Those with the job's latest
    /// folders come first, since no other has its samples and its record.
    fn select<'a>(
        &self,
        mut callers: Vec<(LinkId, &'a Caller)>,
        answers: &mut Answers,
    ) -> Vec<(LinkId, &'a Caller)> {
        let Some(own) = callers.iter().position(|(_, caller)| caller.arrival.incarnation == self.own) else {
            return Vec::new();
        };
        let mut chosen = vec![callers.remove(own)];
        // The record comes first, since a launch that never took effect has left a folder too.
        callers.sort_by_key(|(_, Caller { arrival, .. })| {
            let record = arrival.record.as_ref().map(|it| it.number);
            Reverse(arrival.resumed().map(|last| (record, last.id, arrival.waited_for.is_none())))
        });
        let mut ranks: BTreeSet<_> = chosen[0].1.arrival.rank.into_iter().collect();
        let mut left_over = Vec::new();
        for (link, caller) in callers {
            // A spare that took a place has the rank of one that stayed, which an elastic launcher does not mind.
            let has_a_free_rank = caller.arrival.rank.is_none_or(|rank| ranks.insert(rank))
                || caller.arrival.resumed().is_some() && !self.settings.machines.is_fixed();
            if has_a_free_rank && chosen.len() < self.settings.machines.max {
                chosen.push((link, caller));
            } else {
                left_over.push((link, &caller.arrival, has_a_free_rank));
            }
        }
        let is_full = chosen.len() == self.settings.machines.max;
        for (link, arrival, has_a_free_rank) in left_over {
            let answer = match arrival.rank.filter(|_| !has_a_free_rank) {
                _ if is_full && arrival.may_be_a_spare => {
                    FromHead::Spare(Vigil { launch: None, command: self.command.clone() })
                }
                Some(rank) => FromHead::Wait(format!("rank {rank} to be free; another machine has it")),
                None => FromHead::Wait("a place; all have been taken".into()),
            };
            answers.push((link, answer));
        }
        chosen[1..].sort_by_key(|(_, caller)| (caller.arrival.rank, &caller.arrival.host));
        chosen
    }
}

/// The job, once every machine is ready, and those that judge the corpus are prepared. Fails if they have found
/// different ones.
fn agreed_job(
    settings: &Settings,
    machines: &[(LinkId, &Caller)],
    roles: &[Roles],
    round: u64,
) -> Result<Option<Job>, String> {
    let mut first: Option<(Job, &String)> = None;
    for ((_, caller), roles) in machines.iter().zip(roles) {
        let job = match caller.stage {
            _ if roles.reads_the_corpus() && !settings.judges(roles) => continue,
            Stage::Ready | Stage::Holds(..) | Stage::Prepared { .. } if !roles.reads_the_corpus() => continue,
            Stage::Prepared { job, master_port, round: theirs, .. }
                if theirs == round && (master_port.is_some() || !roles.has(NodeKind::Master)) =>
            {
                job
            }
            _ => return Ok(None),
        };
        let (expected, host) = *first.get_or_insert((job, &caller.arrival.host));
        if job != expected {
            return Err(format!(
                "{host} and {} see different corpora; make them the same; if they are, only one has this --job's earlier \
                 samples in its ~/.cache/reshuffle, so copy that to the other, or give --new-job",
                caller.arrival.host
            ));
        }
    }
    Ok(first.map(|(job, _)| job))
}

fn participants(
    now: Time,
    machines: &[(LinkId, &Caller)],
    arrivals: &[&Arrival],
    roles: Vec<Roles>,
    shares: &Shares,
    job: Job,
) -> Result<Vec<Participant>, String> {
    let has_first_master = roles.iter().position(Roles::has_first_master);
    let (recorded, predecessor, recipe, given_up) = match has_first_master.map(|at| &machines[at].1.stage) {
        Some(Stage::Prepared { recorded, predecessor, recipe, given_up, .. }) => {
            (recorded.as_ref(), predecessor.as_deref(), recipe.as_ref(), &given_up[..])
        }
        _ => (None, None, None, &[][..]),
    };
    let job_size = machines.iter().find_map(|(_, it)| match &it.stage {
        Stage::Prepared { survey: Some(survey), .. } => Some(&survey.job),
        _ => None,
    });
    let takes_over_from = predecessor.and_then(|it| succession::machines_to_wait_out(arrivals, job.id, it));
    let names = assignment::names(arrivals, job.id, recorded)?;
    let members = Membership::new(&names).map_err(|error| error.to_string())?;
    let launch = succession::launch_id(
        arrivals,
        job.id,
        predecessor.and_then(Predecessor::latest),
        now.as_millis() as u64,
    );
    let given_up = succession::launches_given_up(arrivals, job.id, given_up, launch);
    let (head, follows) = (arrivals[0].incarnation, succession::launches_followed(arrivals, job.id, launch));
    let mut held = arrivals.iter().filter_map(|it| it.last_launch_of(job.id));
    let was_unnamed = !follows.is_empty() && held.all(|last| last.name().is_none() || last.is_being_named);

    let addresses = assignment::addresses(arrivals);
    let has_master = |at: &usize| roles[*at].has(NodeKind::Master);
    let masters = (0..machines.len()).filter(has_master).filter_map(|at| match machines[at].1.stage {
        Stage::Prepared { master_port, .. } => Some(SocketAddr::new(addresses[at], master_port?)),
        _ => None,
    });
    let (masters, needs_the_head): (Vec<_>, _) =
        (masters.collect(), !(1..machines.len()).any(|at| has_master(&at)));
    let beside_masters: Vec<_> = (0..machines.len()).filter(has_master).map(|at| names[at].clone()).collect();

    let each = arrivals.iter().zip(names).zip(addresses).zip(roles);
    let participants = each.enumerate().map(|(rank, (((arrival, worker), address), roles))| {
        let (members, masters, follows) = (members.clone(), masters.clone(), follows.clone());
        let start = Start {
            launch,
            job,
            recipe: recipe.cloned(),
            job_size: job_size.cloned(),
            members,
            masters,
            senders: if roles.has(NodeKind::Sender) { shares.addresses.clone() } else { Vec::new() },
            share: shares.of(rank),
            manifests_at: Vec::new(),
            beside_masters: beside_masters.clone(),
            needs_the_head,
            head,
            follows,
            given_up: given_up.clone(),
            was_unnamed,
            machines: machines.len(),
            rank,
            worker,
            address,
            roles,
            is_head: arrival.incarnation == head,
            joining: None,
            succeeds_another: false,
            returns: false,
            lets_machines_leave: !arrivals[0].settings.machines.is_fixed(),
            began_with_replace: arrivals[0].replaces,
            takes_over_from,
            claims_from: predecessor.and_then(|it| Some(it.claim.as_ref()?.launch)),
            handovers: 0,
        };
        Participant::new(now, arrival, start)
    });
    Ok(participants.collect())
}

impl Machine for Head {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        let now = self.clock.read(now);
        let read = message::decode_head(&body).and_then(|read| bounds::check(&body, read));
        match (read.map(|(message, _)| message), self.callers.get_mut(&link)) {
            (Ok(ToHead::Arrive(arrival, launch)), None)
                if arrival.lists.is_none_or(|it| it.bytes <= LONG_BYTES) =>
            {
                let is_same = |caller: &mut Caller| caller.arrival.incarnation == arrival.incarnation;
                for (old, _) in self.callers.extract_if(.., |_, caller| is_same(caller)) {
                    out.close(old);
                }
                let mut caller = Caller::new(now, *arrival, launch, body.len());
                self.depot.complete(&mut caller);
                self.callers.insert(link, caller);
                if launch.is_none() {
                    self.last_arrival_at = now;
                }
            }
            (Ok(ToHead::Report(stage)), Some(caller)) => {
                if let Stage::Prepared { given_up, .. } = &stage {
                    let own = caller.arrival.last.as_ref().filter(|_| caller.arrival.has_manifest);
                    caller.gave_up = own.map(|last| last.job).filter(|job| given_up.contains(job));
                }
                self.automatic.get_mut().note(now, &stage);
                if stage != caller.stage {
                    caller.stage_since = now;
                }
                caller.lacks_manifest |= stage == Stage::LacksManifest;
                (caller.stage, caller.heard_at, caller.bytes[1]) = (stage, now, body.len());
            }
            (Ok(ToHead::Outsiders(workers)), Some(caller)) if caller.arrival.incarnation == self.own => {
                if let Phase::Running(running) = &mut self.phase {
                    running.set_outsiders(workers);
                }
            }
            (Ok(ToHead::AsksToLeave(asks)), Some(caller)) => caller.asks_to_leave = asks,
            (Ok(ToHead::Finished), Some(caller)) => caller.has_finished = true,
            (Ok(ToHead::HasShownDrops(launch)), Some(caller)) => caller.has_shown_drops_to = Some(launch),
            (Ok(ToHead::Pace(pace)), Some(caller)) => caller.pace = pace,
            (Ok(ToHead::HasReadTheStore), Some(caller)) => caller.has_read_the_store = true,
            (Ok(ToHead::Edition(edition)), Some(caller)) => caller.edition = Some(edition),
            (Ok(ToHead::Parcel(parcel)), Some(_)) => self.depot.receive(parcel, &mut self.callers),
            (outcome, _) => {
                // A machine of another version reads ours from any answer.
                if let Err(DecodeError::OtherVersion(_)) = outcome {
                    out.send(link, &FromHead::Alive);
                }
                self.callers.remove(&link);
                out.close(link);
            }
        }
        let has_arrived = |it: &Caller| it.is_long() && it.arrived_at == now;
        if (body.len() > bounds::SHORT_BYTES || self.callers.get(&link).is_some_and(has_arrived))
            && let Some(extra) = self.long_caller_too_many(now)
        {
            self.callers.remove(&extra);
            out.close(extra);
        }
    }

    fn receive_part(&mut self, now: Time, link: LinkId, _: usize, _: &mut Outbox) {
        let now = self.clock.read(now);
        self.callers.entry(link).and_modify(|it| it.heard_at = now);
    }

    fn closed(&mut self, _: Time, link: LinkId, _: &mut Outbox) {
        self.callers.remove(&link);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if now < self.decide_at {
            return self.decide_at;
        }
        self.decide_at =
            now + (TICK_FOR_EACH_CALLER * self.callers.len() as u32).clamp(TICK, HEARTBEAT_EVERY);
        let now = self.clock.read(now);
        let is_heartbeat_due = now >= self.heartbeat_at;
        for (link, answer) in self.decide(now) {
            self.tell(link, answer, is_heartbeat_due, out);
        }
        self.depot.fetch(now, self.own, &self.callers, out);
        if is_heartbeat_due {
            self.heartbeat_at = now + HEARTBEAT_EVERY;
            for &link in self.callers.keys() {
                out.send(link, &FromHead::Alive);
            }
        }
        if matches!(self.phase, Phase::Closed(at) if self.callers.is_empty() || now >= at + CLOSE_WITHIN) {
            out.fail("the launch is over");
        }
        self.decide_at
    }
}
