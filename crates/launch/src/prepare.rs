//! Before anything runs: waiting for the other machines and for an earlier launch, indexing the corpus, and checking
//! what the head says. The head needs only a worker's credentials, so nothing is deleted or written on its word.

use std::{
    collections::BTreeMap,
    panic,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Result, bail, ensure};
use reshuffle_corpus::{
    Manifest, Sharing, StoreRequest, abandon_store_reads, awaited_request, delete_unused_copies,
    start_the_pool, store_pace,
};
use reshuffle_master::identity::{Samples, Verdict};
use reshuffle_plan::{DiskLimit, Membership};
use reshuffle_program::{
    advice::Adviser, host, kept_changes::MAY_BE_THE_UNNAMED_JOB, logging, ports::claim_port,
    progress::latest_indexing, sharing,
};
use reshuffle_wire::{access::Role, record::JobRecord};

use super::{
    Launch,
    earlier::Earlier,
    etcd::{Stranger, decisions_in},
    fence::Claimant,
    folder::Clearing,
    holder::{AwakePace, Holder},
    job::{check_settings, identify, votes_for_confirmed_changes},
    keeper::Signals,
    manifest::{Indexed, Stored, index_anew},
    masters::{Asker, show_drops},
    meeting::{LOOK_UP_EVERY, Meeting},
    placeholder::Placeholder,
    probe::Probe,
    rendezvous::{
        Attendee,
        parcel::ParcelId,
        protocol::{
            EarlierJob, FromHead, Job, LastLaunch, NodeKind, Preparation, Recipe, Recorded, Stage, Start,
        },
    },
    session::STOP_WITHIN,
    survey::Survey,
    wait::{ASK_AGAIN_AFTER, FIRST_NOTICE_AFTER, Wait},
};

/// How far the id of a launch may be ahead of this machine's clock, and of its last launch.
const MAX_LEAD_MS: u64 = 365 * 24 * 3600 * 1000;
/// An indexing that is over sooner has nobody asking for its status.
const ANSWER_STATUS_AFTER: Duration = Duration::from_secs(1);
/// A record may have megabytes of drops.
const SHOW_DROPS_EVERY: Duration = Duration::from_secs(1);

/// What this machine has worked out for itself.
#[derive(Default)]
struct Findings {
    earlier: Earlier,
    stranger: Stranger,
    /// The other machines' records that the head has passed on.
    records: BTreeMap<ParcelId, JobRecord>,
    /// The thread gives `None` if another machine must read the corpus.
    indexing: Option<JoinHandle<Result<Option<Indexed>>>>,
    indexed: Option<Indexed>,
    /// What the machines held as the indexing began.
    indexed_for: Stored,
    has_listed_again: bool,
    has_tried_to_keep: bool,
    /// The manifest, if its copy must wait until the last job's data has been cleared.
    unkept: Option<Manifest>,
    job: Option<Job>,
    master_port: Option<u16>,
    /// When the first indexing began.
    indexes_since: Option<Instant>,
    /// Answers at that port once the indexing takes long. It is tried only once, and the launch can do without it.
    placeholder: Option<Result<Placeholder>>,
    /// This machine has been asked to prepare for an automatic sender, and has not given that up.
    is_an_automatic_sender: bool,
    holder: Holder,
    pace: AwakePace,
    surveying: Option<JoinHandle<Option<Survey>>>,
    survey: Option<Survey>,
    /// The user has heard that it has no room for an automatic sender.
    lacks_room: bool,
    /// The wait for a machine that cannot read the store, and when to ask the store again.
    cut_off: Option<(Wait, Instant)>,
    /// The disks of which the user has heard what the forecast says.
    advised_on: Vec<DiskLimit>,
}

enum Readiness {
    Indexing,
    /// Completes "waiting for ...".
    Awaits(String),
    Reached(Stage),
}

pub fn warn_of_withdrawal(cause: &str) {
    logging::warning(&format!("the launch goes on without this machine's automatic sender: {cause}"));
}

impl Launch {
    /// Leaves the share of an automatic sender that the launch does without to the others, and reads no more of it. The copies
    /// made so far are deleted, since a machine with no manifest could not erase dropped samples in them.
    fn give_up_the_share(&self, found: &mut Findings, meeting: &mut Meeting) {
        let Some(server) = meeting.share.take() else { return };
        server.withdraw();
        abandon_store_reads();
        found.is_an_automatic_sender = false;
        let (folders, taking) = (self.staging_folders(), std::mem::take(&mut found.holder).taking);
        let delete = move || {
            let mut are_left = delete_unused_copies(&folders);
            if let Some(taking) = taking {
                _ = taking.join();
                are_left = delete_unused_copies(&folders);
            }
            if are_left {
                logging::notice("this machine's copies stay in the staging folder, which others use too");
            }
        };
        Signals::kept_from_threads(|| reshuffle_threads::spawn(delete));
    }

    /// Waits until all machines have come and are prepared, and this one's folder may be used for the launch.
    /// Also returns a manifest that has yet to be [kept](Self::keep). Returns nothing to a spare that was not needed.
    pub(super) fn await_start(
        self: &Arc<Self>,
        meeting: &mut Meeting,
    ) -> Result<Option<(Start, Clearing, Option<Manifest>)>> {
        let mut found = Findings::default();
        let Some(mut start) = self.await_the_others(meeting, &mut found)? else { return Ok(None) };
        found.placeholder = None;
        self.id.get_or_init(|| start.launch);
        // A machine that comes late has not read the corpus, and can do without the nodes that need that.
        let is_late = start.is_late();
        let offered =
            Vec::from_iter(start.roles.0.extract_if(.., |(kind, _)| is_late && *kind != NodeKind::Relay));
        self.check(&start, &found, meeting.head.is_some())?;
        if found.is_an_automatic_sender && !start.roles.has(NodeKind::Sender) {
            warn_of_withdrawal("its share has gone to another machine");
            if !start.roles.reads_the_corpus() {
                self.give_up_the_share(&mut found, meeting);
            }
        } else if !is_late
            && !start.roles.has(NodeKind::Sender)
            && meeting.probe.as_ref().is_some_and(|it| !it.has_passed)
        {
            logging::notice(
                "this machine could not read the corpus's store or --manifest, so it runs no automatic sender",
            );
        }
        self.folder.check_is_ours_alone()?;
        let clearing = self.folder.clearing_for(&self.args.request(), &start)?;
        let record = self.record_of(&start);
        let is_rival = |last: &&LastLaunch| last.job == start.job && last.id != start.launch;
        if let Some(last) = self.folder.last_launch().filter(is_rival) {
            if start.is_late() {
                found.earlier.set_may_go_on(last.may_go_on && !start.follows.contains(&last.id));
            }
            self.wait_while(&mut meeting.attendee, last, || found.earlier.objection(self, last))?;
        }
        if let Some((name, etcd)) = self.args.named_in_etcd()?.filter(|_| start.roles.has(NodeKind::Master)) {
            let is_taken = || {
                Ok(self
                    .free_name(name, &etcd, &start, &mut found.earlier, &mut found.stranger)
                    .unwrap_or_else(|line| Some(format!("etcd; {line}"))))
            };
            self.wait_while(&mut meeting.attendee, &record, is_taken)?;
        }
        if let Some(claimant) = Claimant::new(self, &start)? {
            self.wait_while(&mut meeting.attendee, &record, || self.claim_the_job(&claimant, &start))?;
        }
        if start.succeeds_another {
            let awaited = format!("the worker of the machine that was {} to stop", start.worker);
            let is_heard =
                || record.ask_masters(&self.security, record.asker()).iter().any(|it| !it.is_worker_silent);
            self.wait_while(&mut meeting.attendee, &record, || Ok(is_heard().then(|| awaited.clone())))?;
        }
        if clearing != Clearing::Keep && !start.roles.has(NodeKind::Master) || !offered.is_empty() {
            let awaited = format!("a master to answer, at {}", start.master_list());
            self.wait_while(&mut meeting.attendee, &record, || {
                let mut reports =
                    record.ask_masters(&self.security, Asker { joining: start.joining, ..record.asker() });
                if clearing == Clearing::DeleteTrial {
                    reports.retain(|it| it.job.is_some() && it.is_worker_silent);
                    reports
                        .iter()
                        .try_for_each(|it| self.folder.check_changes_are_in(it.changed.as_ref()))?;
                }
                Ok(reports.is_empty().then(|| awaited.clone()))
            })?;
        }
        self.take_on(&offered, &mut start);
        let unkept = match self.settings().judges(&start.roles) {
            true => found.unkept,
            false => {
                found.holder.manifest.filter(|_| found.holder.is_unkept && start.roles.reads_the_corpus())
            }
        };
        Ok(Some((start, clearing, unkept)))
    }

    /// Adds to the roles of a machine that has come late those of the `offered` ones that it can fill.
    fn take_on(self: &Arc<Self>, offered: &[(NodeKind, usize)], start: &mut Start) {
        let mut manifest = None;
        for kind in [NodeKind::Master, NodeKind::Sender] {
            let Some(&(_, number)) = offered.iter().find(|(it, _)| *it == kind) else { continue };
            let outcome = match kind {
                NodeKind::Master => self.check_may_run_master(start, number),
                _ if number < self.settings().senders => Ok(()),
                _ => continue,
            };
            let cause_of = |outcome: Result<()>| outcome.err().map(|error| format!("{error:#}"));
            let lack = || manifest.get_or_insert_with(|| cause_of(self.keep_manifest_late(start))).clone();
            match cause_of(outcome).or_else(lack) {
                None => start.roles.0.push((kind, number)),
                Some(cause) => {
                    logging::warning(&format!("this machine's {} is not started again: {cause}", kind.role()))
                }
            }
        }
    }

    fn await_the_others(
        self: &Arc<Self>,
        meeting: &mut Meeting,
        found: &mut Findings,
    ) -> Result<Option<Start>> {
        let head = format!("the head to answer, at {}:{}", self.place.head, self.place.rendezvous_port())
            + self.place.note_on_head;
        // Absent while others index the corpus, which may rightly take hours, and while this machine is a spare.
        let mut awaited = Some(head.clone());
        let (mut wait, mut looked_up_at) = (Wait::new(self.args.launch_timeout), Instant::now());
        let last = self.launch_to_rule_out();
        let (mut to_prepare, mut stuck_at, mut stuck_host) = (None, None, None);
        let (mut is_a_spare, mut is_dealt, mut machines, mut to_show) = (false, false, 0, None);
        loop {
            if !is_dealt && !is_a_spare && meeting.probe.as_mut().is_some_and(Probe::has_just_passed) {
                meeting.attendee.report_having_read_the_store();
            }
            let news = meeting.attendee.next();
            to_show.take_if(|_| news.as_ref().is_some_and(|it| *it != FromHead::Alive));
            match news {
                Some(FromHead::ShowDrops(launch, masters)) => {
                    (to_show, to_prepare) = (Some((launch, masters, Instant::now())), None)
                }
                Some(FromHead::Record(parcel)) => {
                    found.records.extend(parcel.open().map(|record| (parcel.id(), record)))
                }
                Some(FromHead::Start(start)) => return Ok(Some(*start)),
                Some(FromHead::Spare(vigil)) => {
                    vigil.launch.into_iter().for_each(|launch| self.folder.note_waiting_for(launch));
                    if !std::mem::replace(&mut is_a_spare, true) {
                        logging::notice(
                            "all places in the launch are still held, so this machine is a spare; it takes that of a \
                             machine that stays lost",
                        );
                        meeting.attendee.report(Stage::Spare);
                        self.delete_samples_of_earlier_launches();
                    }
                    meeting.attendee.report(Stage::Spare);
                    (awaited, to_prepare) = (None, None);
                }
                Some(FromHead::Over) if is_a_spare => return Ok(None),
                Some(FromHead::Abort(line)) => bail!("{line}"),
                Some(FromHead::Wait(line)) => {
                    (awaited, to_prepare) = (Some(line + self.note_on_loopback(meeting)), None)
                }
                Some(FromHead::Prepare(preparation)) => {
                    found.earlier.set_may_go_on(preparation.last_may_go_on);
                    (machines, is_dealt) = (preparation.machines, preparation.is_dealt);
                    meeting.probe.iter_mut().filter(|_| preparation.probes).for_each(Probe::hurry);
                    self.manifests_at
                        .lock()
                        .expect("nothing panics under it")
                        .clone_from(&preparation.manifests_at);
                    stuck_host.clone_from(&preparation.waits_for_the_store);
                    to_prepare = Some(preparation);
                }
                Some(_) => {}
                None if to_prepare.is_none() => {}
                // Now, and not after the start: with etcd, a new master takes the job over as soon as it runs.
                None => {
                    awaited = last.map(|last| found.earlier.objection(self, last)).transpose()?.flatten();
                    if let Some(last) = last.filter(|_| found.earlier.is_ending && awaited.is_some()) {
                        wait.extend_once(self.member_timeout(last.may_go_on || self.evicts()) + STOP_WITHIN);
                    }
                    if let (None, Some(preparation)) = (&awaited, &to_prepare) {
                        let readiness = self.prepare_or_withdraw(preparation, found, meeting)?;
                        if preparation.takes_progress && self.settings().automatic_senders > 0 {
                            meeting.attendee.report_pace(found.pace.of(store_pace()));
                        }
                        let edition = *self.settled_on.lock().expect("nothing panics under it");
                        if let Some(edition) = edition.filter(|_| {
                            preparation.roles.has_first_sender() && self.settings().automatic_senders > 0
                        }) {
                            meeting.attendee.report_edition(edition);
                        }
                        match readiness {
                            Readiness::Indexing => {
                                stuck_at = awaited_request();
                                let progress = latest_indexing().filter(|_| preparation.takes_progress);
                                let going_on = progress.map_or(Stage::Waiting, Stage::Indexing);
                                meeting
                                    .attendee
                                    .report(stuck_at.clone().map_or(going_on, Stage::WaitsForTheStore));
                            }
                            Readiness::Awaits(line) => awaited = Some(line),
                            Readiness::Reached(stage) => {
                                meeting.attendee.report(stage);
                                (to_prepare, stuck_at) = (None, None);
                            }
                        }
                    }
                    if awaited.is_some() {
                        thread::sleep(last.map_or(ASK_AGAIN_AFTER, |last| last.pause(ASK_AGAIN_AFTER)));
                    }
                }
            }
            if let Some((launch, masters, _)) = to_show.take_if(|(.., due_at)| Instant::now() >= *due_at) {
                let show = |record| show_drops(&masters, launch, record, &self.security);
                awaited = self.folder.job_record().map(show).transpose()?.flatten();
                match awaited {
                    Some(_) => to_show = Some((launch, masters, Instant::now() + SHOW_DROPS_EVERY)),
                    None => meeting.attendee.report_shown_drops(launch),
                }
            }
            self.answer_in_the_masters_place(found, meeting, machines);
            self.bear_with(stuck_host.as_ref().filter(|_| stuck_at.is_none()), &mut found.cut_off)?;
            let silence = meeting.attendee.silence();
            if silence >= LOOK_UP_EVERY && looked_up_at.elapsed() >= LOOK_UP_EVERY {
                self.look_for_the_head_again(meeting)?;
                looked_up_at = Instant::now();
            }
            match if silence >= FIRST_NOTICE_AFTER { Some(&head) } else { awaited.as_ref() } {
                Some(awaited) => wait.go_on(awaited)?,
                None => wait = Wait::new(self.args.launch_timeout),
            }
        }
    }

    fn answer_in_the_masters_place(&self, found: &mut Findings, meeting: &Meeting, machines: usize) {
        let Some(port) = found.master_port else { return };
        if found.indexes_since.is_some_and(|since| since.elapsed() >= ANSWER_STATUS_AFTER) {
            let start = || Placeholder::start(self, meeting.attendee.head(), port, machines);
            if let Ok(placeholder) = found.placeholder.get_or_insert_with(start) {
                placeholder.set_has_indexed(found.indexed.is_some());
            }
        }
    }

    /// An outage is waited out, however long. But if its request is served here, the `stuck_host` is cut off.
    fn bear_with(
        &self,
        stuck_host: Option<&(String, StoreRequest)>,
        cut_off: &mut Option<(Wait, Instant)>,
    ) -> Result<()> {
        let Some((host, request)) = stuck_host else {
            *cut_off = None;
            return Ok(());
        };
        let (wait, ask_at) =
            cut_off.get_or_insert_with(|| (Wait::new(self.args.launch_timeout), Instant::now()));
        if Instant::now() >= *ask_at {
            let (location, request) = (self.args.location(), request.clone());
            match Signals::kept_from_threads(|| reshuffle_threads::spawn(move || location.serves(&request)))
                .join()
                .unwrap_or(false)
            {
                true => wait.go_on(&format!(
                    "the machine {host:?} to reach the corpus's store, which answers others"
                ))?,
                false => *wait = Wait::new(self.args.launch_timeout),
            }
            *ask_at = Instant::now() + LOOK_UP_EVERY;
        }
        Ok(())
    }

    /// The last launch, if this line may be of its job. Only those that read the corpus know before the start.
    pub(super) fn launch_to_rule_out(&self) -> Option<&LastLaunch> {
        self.folder.last_launch().filter(|last| self.args.request().is_for(last.evidence()))
    }

    fn note_on_loopback(&self, meeting: &Meeting) -> &'static str {
        match meeting.head.is_some() && self.stays_local(meeting.attendee.head().ip()) {
            true => " (the head listens only on loopback; other machines need --credentials)",
            false => "",
        }
    }

    /// An error on an automatic sender's machine costs the launch only that sender. If the cause is the line or the corpus,
    /// the master's machine finds it too.
    fn prepare_or_withdraw(
        self: &Arc<Self>,
        preparation: &Preparation,
        found: &mut Findings,
        meeting: &mut Meeting,
    ) -> Result<Readiness> {
        let is_automatic = self.settings().has_an_automatic_sender(&preparation.roles);
        found.is_an_automatic_sender |= is_automatic;
        if preparation.is_dismissed && std::mem::take(&mut found.is_an_automatic_sender) {
            warn_of_withdrawal("it was too slow or stood still, or the staged shares have proved too large");
            if !preparation.roles.reads_the_corpus() {
                self.give_up_the_share(found, meeting);
            }
        }
        if preparation.lacks_room && !std::mem::replace(&mut found.lacks_room, true) {
            warn_of_withdrawal(
                "its staging folder has no room for a share beside the worker; give a --staging on a larger disk",
            );
        }
        match self.prepare(preparation, found, meeting) {
            Err(error) if is_automatic => {
                warn_of_withdrawal(&format!("{error:#}"));
                if !preparation.roles.has(NodeKind::Master) {
                    self.give_up_the_share(found, meeting);
                }
                (meeting.share, found.indexed, found.is_an_automatic_sender) = (None, None, false);
                Ok(Readiness::Reached(Stage::Withdrawn))
            }
            outcome => outcome,
        }
    }

    /// Indexing the corpus has a thread of its own, so that the launch can end meanwhile.
    fn prepare(
        self: &Arc<Self>,
        preparation: &Preparation,
        found: &mut Findings,
        meeting: &Meeting,
    ) -> Result<Readiness> {
        let Preparation { roles, earlier_jobs, records, machines, round, disks, .. } = preparation;
        let (request, last) = (self.args.request(), self.folder.last_launch());
        // The head sends all but the machine's own.
        let record_of = |id| found.records.get(id).or(self.folder.job_record()).cloned();
        let records = &Vec::from_iter(records.iter().filter_map(record_of));
        if !roles.reads_the_corpus() {
            return Ok(Readiness::Reached(Stage::Ready));
        }
        ensure!(
            meeting.share.is_some() || !self.settings().has_an_automatic_sender(roles),
            "it has withdrawn before"
        );
        if !self.settings().judges(roles) {
            let stage = self.take_up_the_share(preparation, &mut found.holder, meeting)?;
            return Ok(stage.map_or(Readiness::Indexing, Readiness::Reached));
        }
        if roles.has(NodeKind::Master) && found.master_port.is_none() {
            found.master_port = Some(claim_port(self.place.master_port)?);
        }
        if preparation.surveys {
            return Ok(self.await_the_survey(earlier_jobs, found));
        }
        let own = last.map(|last| last.as_earlier_job(1));
        // Returns what to wait for. A sender's machine may never reach etcd.
        let add_job_in_etcd = |stored: &mut Stored, is_unknown: bool| {
            // A job that the folders know needs etcd only for its changes, which only a job with readers has.
            if !is_unknown && request.origin.grid.is_none() {
                return Ok(None);
            }
            match self.args.named_in_etcd()?.map_or(Ok(None), |(_, etcd)| decisions_in(&etcd)) {
                Ok(record) => record.into_iter().for_each(|record| {
                    // A snapshot of etcd may bring back a job that was given up long ago.
                    let counts = record.spec.has_changed_corpus()
                        && !preparation.given_up.contains(&record.roster.launch.id);
                    let votes = is_unknown
                        .then_some(*machines)
                        .or(counts.then(|| votes_for_confirmed_changes(&stored.jobs, *machines)));
                    // A folder also says where the corpus was.
                    let held = stored.jobs.iter().find(|it| counts && it.job.id == record.spec.id()).cloned();
                    let job = held.unwrap_or_else(|| EarlierJob::of(&record, 0));
                    stored.jobs.extend(votes.map(|machines| EarlierJob { machines, ..job }));
                    stored.note(&record.spec);
                }),
                Err(line) if roles.has_first_master() => return Ok(Some(format!("etcd; {line}"))),
                Err(_) => {}
            }
            anyhow::Ok(None)
        };
        let mut stored = Stored { jobs: earlier_jobs.clone(), changed: Vec::new() };
        stored.jobs.extend(
            own.clone()
                .filter(|own| earlier_jobs.iter().all(|it| (it.job, &it.origin) != (own.job, &own.origin))),
        );
        records.iter().chain(self.folder.job_record()).for_each(|record| stored.note(&record.payload.spec));
        // Machines may come or go while the corpus is indexed.
        if found.indexing.is_none()
            && (found.indexed.is_none()
                || found.indexed_for != stored
                || found.has_listed_again != preparation.lists_again)
        {
            let (launch, roles, mut known) = (self.clone(), roles.clone(), stored.clone());
            // On machines that are all new, only etcd knows the samples of a job with this name.
            let is_unknown = !stored.jobs.iter().any(|it| match request.origin.name {
                Some(_) => request.names(it.evidence()),
                None => request.resembles(it.evidence()),
            });
            if let Some(awaited) = add_job_in_etcd(&mut known, is_unknown)? {
                return Ok(Readiness::Awaits(awaited));
            }
            check_settings(&request, &known.jobs, self.folder.job_record().map(|it| &it.payload.spec))?;
            let sharing = self.sharing(preparation, meeting)?;
            let (round, has_a_stand_in) = (Some(*round), preparation.has_a_stand_in);
            found.has_listed_again = preparation.lists_again;
            let takes_new_files = preparation.lists_again
                && self.args.manifest.is_none()
                && !known.jobs.iter().any(|it| request.resembles(it.evidence()));
            let index = move || {
                start_the_pool();
                if takes_new_files {
                    index_anew(&launch.args.corpus())?;
                }
                launch.fetch_additions(&known.changed);
                let must_yield = has_a_stand_in && launch.lacks_a_manifest(&known);
                (!must_yield).then(|| launch.index(&roles, &known, sharing, round)).transpose()
            };
            found.indexes_since.get_or_insert_with(Instant::now);
            found.indexing = Some(Signals::kept_from_threads(|| reshuffle_threads::spawn(index)));
            (found.indexed, found.indexed_for) = (None, stored.clone());
            (found.has_tried_to_keep, found.unkept) = (false, None);
        }
        if let Some(indexing) = found.indexing.take_if(|thread| thread.is_finished()) {
            found.indexed = indexing.join().unwrap_or_else(|cause| panic::resume_unwind(cause))?;
            if found.indexed.is_none() && preparation.has_a_stand_in {
                return Ok(Readiness::Reached(Stage::LacksManifest));
            }
        }
        let Some(Indexed { manifest, others, kept_scheme, kept_job, may_be_the_unnamed_job, takedowns }) =
            found
                .indexed
                .as_ref()
                .filter(|_| found.indexed_for == stored && found.has_listed_again == preparation.lists_again)
        else {
            return Ok(Readiness::Indexing);
        };
        let samples_of = |job: Job| match others.iter().find(|(other, _)| *other == job) {
            _ if self.args.job.gives(job, manifest) => Samples::Same,
            Some((_, Samples::Unchecked)) if preparation.checked.contains(&job) => Samples::Unexplained,
            found => found.map_or(Samples::Unexplained, |(_, samples)| *samples),
        };
        let verdict_on = |earlier: &EarlierJob| request.judge(earlier.evidence(), samples_of(earlier.job));
        // New machines remember no scheme, and the default may have changed with the transport.
        let is_unknown = stored.jobs.iter().all(|earlier| verdict_on(earlier) == Verdict::Another);
        if let Some(awaited) = add_job_in_etcd(&mut stored, is_unknown)? {
            return Ok(Readiness::Awaits(awaited));
        }
        if let Some(spec) = kept_job {
            let machines = votes_for_confirmed_changes(&stored.jobs, *machines);
            stored.jobs.push(EarlierJob::new(Job::of(spec), Some(request.origin.clone()), None, machines));
        }
        let (earlier_jobs, new) =
            (&stored.jobs, Job::of(&self.args.job.resuming(*kept_scheme).spec(manifest)));
        let is_pinned = self.args.manifest.is_some();
        let job = *found.job.insert(identify(&request, is_pinned, new, verdict_on, earlier_jobs, *machines)?);
        let outvoted = Vec::from_iter(
            earlier_jobs.iter().filter(|it| it.job != job && verdict_on(it) != Verdict::Another),
        );
        outvoted.iter().try_for_each(|it| self.check_may_outvote(job, it, &stored, records))?;
        let mut given_up = Vec::from_iter(earlier_jobs.iter().map(|it| it.job));
        given_up.retain(|&other| other != job && outvoted.iter().all(|it| it.job != other));
        if roles.has_first_master() && found.advised_on != *disks {
            let adviser = Adviser::new(&self.args.job.resuming(Some(job.scheme)), manifest)?;
            let is_new_job = earlier_jobs.iter().all(|earlier| earlier.job != job);
            if found.advised_on.is_empty() {
                adviser.report_mixes(
                    stored.changed.iter().chain(kept_job),
                    takedowns,
                    is_new_job && !self.args.has_etcd(),
                )?;
            }
            for warning in adviser.before_start(&Membership::numbered(disks.len())?, disks, is_new_job)? {
                logging::warning(&warning.to_string());
            }
            found.advised_on.clone_from(disks);
        }
        if !found.has_tried_to_keep {
            meeting.share.iter().for_each(|it| it.offer(manifest));
            *self.settled_on.lock().expect("nothing panics under it") = Some(manifest.edition());
            found.has_tried_to_keep = true;
            // The launch may yet be refused, and the last job then needs its own manifest.
            match last.is_none_or(|last| last.job == job).then(|| self.keep(manifest)) {
                Some(Err(error))
                    if !host::is_of_a_full_disk(&error) || self.settings().has_an_automatic_sender(roles) =>
                {
                    return Err(error);
                }
                Some(Ok(())) => {}
                _ => found.unkept = Some(manifest.clone()),
            }
        }
        let (mut recorded, mut predecessor) = (None, None);
        if roles.has_first_master() && self.args.has_etcd() {
            match self.look_in_etcd(job, manifest, preparation, &mut found.stranger)? {
                Ok(found) => (recorded, predecessor) = (found.0, Some(found.1.into())),
                Err(awaited) => return Ok(Readiness::Awaits(awaited)),
            }
        }
        // The master would find this too, but only once the folders have taken the name.
        let is_founded = roles.has_first_master()
            && recorded.is_none()
            && records.iter().all(|it| it.payload.spec.id() != job.id);
        ensure!(!(is_founded && *may_be_the_unnamed_job) || self.args.new_job, MAY_BE_THE_UNNAMED_JOB);
        Ok(Readiness::Reached(Stage::Prepared {
            job,
            master_port: found.master_port,
            round: *round,
            recorded: recorded.as_ref().and_then(|it| Recorded::of(it, *machines)),
            predecessor,
            recipe: Some(Recipe::of(manifest)),
            given_up,
            survey: (roles.has_first_sender() && self.settings().automatic_senders > 0)
                .then(|| self.survey_by(manifest).into()),
        }))
    }

    /// A listing may take minutes, and so has a thread of its own too.
    fn await_the_survey(self: &Arc<Self>, earlier_jobs: &[EarlierJob], found: &mut Findings) -> Readiness {
        if found.survey.is_none() {
            let (launch, earlier_jobs) = (self.clone(), earlier_jobs.to_vec());
            found.indexes_since.get_or_insert_with(Instant::now);
            let start = || {
                Signals::kept_from_threads(|| reshuffle_threads::spawn(move || launch.survey(&earlier_jobs)))
            };
            found.surveying.get_or_insert_with(start);
            let Some(thread) = found.surveying.take_if(|it| it.is_finished()) else {
                return Readiness::Indexing;
            };
            found.survey = thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause));
        }
        Readiness::Reached(Stage::Surveyed(found.survey.clone().map(Box::new)))
    }

    /// Fails unless a count of machines is reason enough to go on with `job`, though the line may mean the `other`.
    fn check_may_outvote(
        &self,
        job: Job,
        other: &EarlierJob,
        stored: &Stored,
        records: &[JobRecord],
    ) -> Result<()> {
        ensure!(
            other.is_given_up || !stored.has_changed(other.job),
            "this line may mean either of two jobs in the machines' folders, and the one that fewer machines hold has \
             added or dropped samples; delete the job's folder in --dir on the machines that have the one you do not want"
        );
        let own = self.folder.last_launch().filter(|last| last.job == other.job);
        let Some(own) = own.filter(|_| self.args.security.has(Role::Master).is_ok_and(|has| has)) else {
            return Ok(());
        };
        // A vote takes only a worker's credentials. A sealed record shows that a master has really run that job.
        let sealer = self.args.security.load(&[Role::Master])?.sealer();
        let is_proof = |record: &JobRecord| {
            (record.payload.spec.id(), record.payload.name.as_ref()) == (job.id, own.name())
                && !own.given_up.contains(&record.number.launch)
                && sealer.accepts(record)
        };
        ensure!(
            records.iter().any(is_proof),
            "{} holds another job than most machines say that they hold, and none of them shows a record of theirs \
             that a master has sealed; delete the job's folder on the machines that have the one you do not want",
            self.folder.path.display()
        );
        Ok(())
    }

    /// The senders among which this machine's indexing is divided, if there are several.
    pub(super) fn sharing(
        &self,
        Preparation { roles, senders, share, .. }: &Preparation,
        meeting: &Meeting,
    ) -> Result<Option<Sharing>> {
        let own =
            share.map(|it| it.number).filter(|&number| number < senders.len()).zip(meeting.share.as_ref());
        if senders.is_empty() || roles.has(NodeKind::Sender) && own.is_none() {
            return Ok(None);
        }
        let security = self.args.security.load(&[if own.is_some() { Role::Sender } else { Role::Master }])?;
        Ok(Some(sharing::among(&Vec::from_iter(senders.iter().map(ToString::to_string)), own, &security)))
    }

    fn wait_while(
        &self,
        attendee: &mut Attendee,
        asked: &LastLaunch,
        mut awaited: impl FnMut() -> Result<Option<String>>,
    ) -> Result<()> {
        let mut wait = Wait::new(self.args.launch_timeout);
        while let Some(awaited) = awaited()? {
            wait.go_on(&awaited)?;
            thread::sleep(asked.pause(ASK_AGAIN_AFTER));
            while let Some(news) = attendee.next() {
                if let FromHead::Abort(line) = news {
                    bail!("{line}");
                }
            }
        }
        Ok(())
    }

    /// Holds the head to what this machine's launcher says, and to what the machine has found.
    fn check(&self, start: &Start, found: &Findings, is_head: bool) -> Result<()> {
        let (count, settings) = (start.members.names().len(), self.settings());
        let allowed = settings.machines;
        ensure!(
            (allowed.min..=allowed.max).contains(&count),
            "the head names {count} machines, not {allowed}"
        );
        ensure!(
            Membership::check_name(&start.worker).is_ok(),
            "the head gives this machine no worker's name"
        );
        ensure!(
            (1..=settings.masters).contains(&start.masters.len()),
            "the head names other masters than --masters"
        );
        let is_asked_for = |&(kind, number): &(_, usize)| match kind {
            NodeKind::Master => {
                start.masters.get(number).is_some_and(|it| Some(it.port()) == found.master_port)
            }
            NodeKind::Sender => number < settings.most_senders(),
            NodeKind::Relay => number < settings.relays,
        };
        let kinds = NodeKind::ALL.into_iter().filter(|&kind| start.roles.has(kind)).count();
        ensure!(
            start.roles.0.iter().all(is_asked_for) && start.roles.0.len() == kinds,
            "the head gives this machine nodes that were not asked for"
        );
        let is_the_job = match settings.judges(&start.roles) {
            true => found.job == Some(start.job),
            false => found.holder.manifest.as_ref().is_some_and(|it| self.args.job.gives(start.job, it)),
        };
        ensure!(
            !start.roles.reads_the_corpus() || is_the_job,
            "the head names another job than this machine's corpus and settings give"
        );

        let last_id =
            self.folder.last_launch().filter(|last| last.job.id == start.job.id).map(|last| last.id);
        let clock = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        ensure!(
            is_head || start.launch.0 <= clock.max(last_id.unwrap_or_default().0).saturating_add(MAX_LEAD_MS),
            "the head's clock is over a year ahead of this machine's; set the clocks"
        );
        ensure!(
            !start.roles.has(NodeKind::Master) || last_id < Some(start.launch),
            "{} is of a launch that is later than this one by the head's clock; set the clocks, or empty it",
            self.folder.path.display()
        );
        Ok(())
    }
}
