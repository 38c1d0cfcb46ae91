//! Before anything runs: waiting for the other machines and for an earlier launch, indexing the corpus, and checking
//! what the head says. The head needs only a worker's credentials, so nothing is deleted or written on its word.

use std::{
    panic,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Instant, UNIX_EPOCH},
};

use anyhow::{Result, bail, ensure};
use reshuffle_corpus::{Manifest, Sharing};
use reshuffle_plan::{DiskLimit, Membership};
use reshuffle_program::{advice::Adviser, host, logging, ports::claim_port, sharing};
use reshuffle_wire::access::Role;

use super::{
    Launch,
    earlier::Earlier,
    etcd::{Stranger, decisions_in},
    keeper::Signals,
    meeting::{LOOK_UP_EVERY, Meeting},
    rendezvous::{
        Attendee,
        protocol::{EarlierJob, FromHead, Job, LastLaunch, NodeKind, Preparation, Recipe, Stage, Start},
    },
    wait::{ASK_AGAIN_AFTER, FIRST_NOTICE_AFTER, Wait},
};

/// How far the id of a launch may be ahead of this machine's clock, and of its last launch.
const MAX_LEAD_MS: u64 = 365 * 24 * 3600 * 1000;

/// What this machine has worked out for itself.
#[derive(Default)]
struct Findings {
    earlier: Earlier,
    stranger: Stranger,
    indexing: Option<JoinHandle<Result<Manifest>>>,
    manifest: Option<Manifest>,
    has_tried_to_keep: bool,
    /// The manifest, if the folder had no room for its copy.
    unkept: Option<Manifest>,
    job: Option<Job>,
    master_port: Option<u16>,
    /// The disks of which the user has heard what the forecast says.
    advised_on: Vec<DiskLimit>,
}

enum Readiness {
    Indexing,
    /// Completes "waiting for ...".
    Awaits(String),
    Reached(Stage),
}

impl Launch {
    /// Waits until all machines have come and are prepared, and this one's folder may be used for the launch.
    /// Also returns a manifest that has yet to be [kept](Self::keep).
    pub(super) fn await_start(self: &Arc<Self>, meeting: &mut Meeting) -> Result<(Start, Option<Manifest>)> {
        let mut found = Findings::default();
        let mut start = self.await_the_others(meeting, &mut found)?;
        let offered = start.roles.0.pop_if(|(kind, _)| start.joining.is_some() && *kind == NodeKind::Master);
        self.check(&start, &found, meeting.head.is_some())?;
        self.folder.check_is_ours_alone()?;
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
                    .free_name(name, &etcd, start.job, &mut found.earlier, &mut found.stranger)
                    .unwrap_or_else(|line| Some(format!("etcd; {line}"))))
            };
            self.wait_while(&mut meeting.attendee, &record, is_taken)?;
        }
        if start.succeeds_another {
            let awaited = format!("the worker of the machine that was {} to stop", start.worker);
            let is_heard =
                || record.ask_masters(&self.security, record.asker()).iter().any(|it| !it.is_worker_silent);
            self.wait_while(&mut meeting.attendee, &record, || Ok(is_heard().then(|| awaited.clone())))?;
        }
        let is_in_the_way = self.folder.is_in_the_way_of(&record) && !start.roles.has(NodeKind::Master);
        if is_in_the_way || offered.is_some() {
            let awaited = format!("a master to answer, at {}", start.master_list());
            let unproved =
                || Ok(record.ask_masters(&self.security, record.asker()).is_empty().then(|| awaited.clone()));
            self.wait_while(&mut meeting.attendee, &record, unproved)?;
        }
        if let Some((_, number)) = offered {
            match self.prepare_master_again(&start, number) {
                Ok(()) => start.roles.0.push((NodeKind::Master, number)),
                Err(error) => {
                    logging::warning(&format!("this machine's master is not started again: {error:#}"))
                }
            }
        }
        Ok((start, found.unkept))
    }

    fn await_the_others(self: &Arc<Self>, meeting: &mut Meeting, found: &mut Findings) -> Result<Start> {
        let head = format!("the head to answer, at {}:{}", self.place.head, self.place.rendezvous_port())
            + self.place.note_on_head;
        // Absent while others index the corpus, which may rightly take hours.
        let mut awaited = Some(head.clone());
        let (mut wait, mut looked_up_at) = (Wait::new(self.args.launch_timeout), Instant::now());
        let last = self.launch_to_rule_out();
        let mut to_prepare = None;
        loop {
            match meeting.attendee.next() {
                Some(FromHead::Start(start)) => return Ok(*start),
                Some(FromHead::Abort(line)) => bail!("{line}"),
                Some(FromHead::Wait(line)) => {
                    (awaited, to_prepare) = (Some(line + self.note_on_loopback(meeting)), None)
                }
                Some(FromHead::Prepare(preparation)) => {
                    found.earlier.set_may_go_on(preparation.last_may_go_on);
                    to_prepare = Some(preparation);
                }
                Some(_) => {}
                None if to_prepare.is_none() => {}
                // Now, and not after the start: with etcd, a new master takes the job over as soon as it runs.
                None => {
                    awaited = last.map(|last| found.earlier.objection(self, last)).transpose()?.flatten();
                    if let (None, Some(preparation)) = (&awaited, &to_prepare) {
                        match self.prepare(preparation, found, meeting)? {
                            Readiness::Indexing => {}
                            Readiness::Awaits(line) => awaited = Some(line),
                            Readiness::Reached(stage) => {
                                meeting.attendee.report(stage);
                                to_prepare = None;
                            }
                        }
                    }
                    if awaited.is_some() {
                        thread::sleep(last.map_or(ASK_AGAIN_AFTER, |last| last.pause(ASK_AGAIN_AFTER)));
                    }
                }
            }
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

    /// The last launch, if this line may be of its job. Only those that read the corpus know before the start.
    pub(super) fn launch_to_rule_out(&self) -> Option<&LastLaunch> {
        self.folder.last_launch().filter(|last| self.request().is_for(last.job, last.origin.as_ref()))
    }

    fn note_on_loopback(&self, meeting: &Meeting) -> &'static str {
        match meeting.head.is_some() && self.stays_local(meeting.attendee.head().ip()) {
            true => " (the head listens only on loopback; other machines need --credentials)",
            false => "",
        }
    }

    /// Indexing the corpus has a thread of its own, so that the launch can end meanwhile.
    fn prepare(
        self: &Arc<Self>,
        preparation: &Preparation,
        found: &mut Findings,
        meeting: &Meeting,
    ) -> Result<Readiness> {
        let is_head = meeting.head.is_some();
        let Preparation { roles, earlier_jobs, machines, round, disks, .. } = preparation;
        let (request, last) = (self.request(), self.folder.last_launch());
        if !roles.reads_the_corpus() {
            return Ok(Readiness::Reached(Stage::Ready));
        }
        if roles.has(NodeKind::Master) && found.master_port.is_none() {
            found.master_port = Some(claim_port(self.place.master_port)?);
        }
        let own = last.map(|last| last.as_earlier_job(1));
        // Returns what to wait for. A sender's machine may never reach etcd.
        let add_job_in_etcd = |jobs: &mut Vec<EarlierJob>| {
            match self.args.named_in_etcd()?.map_or(Ok(None), |(_, etcd)| decisions_in(&etcd)) {
                Ok(record) => jobs.extend(record.map(|record| EarlierJob::of(&record, *machines))),
                Err(line) if roles.has_first_master() => return Ok(Some(format!("etcd; {line}"))),
                Err(_) => {}
            }
            anyhow::Ok(None)
        };
        if found.manifest.is_none() && found.indexing.is_none() {
            let (launch, roles) = (self.clone(), roles.clone());
            let mut earlier_jobs = Vec::from_iter(earlier_jobs.iter().cloned().chain(own.clone()));
            // On machines that are all new, only etcd knows the samples of a job with this name.
            let is_unknown = request.origin.name.is_some()
                && !earlier_jobs.iter().any(|it| request.names(it.origin.as_ref()));
            if is_unknown && let Some(awaited) = add_job_in_etcd(&mut earlier_jobs)? {
                return Ok(Readiness::Awaits(awaited));
            }
            request.check_settings(&earlier_jobs)?;
            let sharing = self.sharing(preparation, meeting)?;
            let index = move || launch.index(&roles, &earlier_jobs, sharing);
            found.indexing = Some(Signals::kept_from_threads(|| thread::spawn(index)));
        }
        if let Some(indexing) = found.indexing.take_if(|thread| thread.is_finished()) {
            found.manifest = Some(indexing.join().unwrap_or_else(|cause| panic::resume_unwind(cause))?);
        }
        let Some(manifest) = &found.manifest else { return Ok(Readiness::Indexing) };
        let mut earlier_jobs = earlier_jobs.clone();
        earlier_jobs.extend(own.clone().filter(|own| earlier_jobs.iter().all(|it| it.job != own.job)));
        let under = |recorded| Job::of(&self.args.job.resuming(recorded).spec(manifest));
        // New machines remember no scheme, and the default may have changed with the transport.
        if !earlier_jobs.iter().any(|earlier| request.may_mean(under, earlier))
            && let Some(awaited) = add_job_in_etcd(&mut earlier_jobs)?
        {
            return Ok(Readiness::Awaits(awaited));
        }
        let job = *found.job.insert(request.identify(under, &earlier_jobs, *machines)?);
        // Only the head's own machine knows that the others' votes are real.
        let is_outvoted = own.is_some_and(|own| own.job != job && request.may_mean(under, &own));
        ensure!(
            is_head || !is_outvoted || !self.folder.node_dir(Role::Master).exists(),
            "{} holds the record of another job than the head says that most machines hold; give the --scheme that \
             your job began with, or empty that folder if it is left from a trial",
            self.folder.path.display()
        );
        if roles.has_first_master() && found.advised_on != *disks {
            let adviser = Adviser::new(&self.args.job.resuming(Some(job.scheme)), manifest)?;
            let is_new_job = earlier_jobs.iter().all(|earlier| earlier.job != job);
            for warning in adviser.before_start(&Membership::numbered(disks.len())?, disks, is_new_job)? {
                logging::warning(&warning.to_string());
            }
            found.advised_on.clone_from(disks);
        }
        if !found.has_tried_to_keep {
            found.has_tried_to_keep = true;
            match self.keep(manifest) {
                // The last job's samples may take the room, and go only once the launch starts.
                Err(error) if host::is_of_a_full_disk(&error) => found.unkept = Some(manifest.clone()),
                outcome => outcome?,
            }
        }
        let mut recorded = None;
        if roles.has_first_master() && self.args.has_etcd() {
            match self.look_in_etcd(job, preparation, &mut found.stranger)? {
                Ok(found) => recorded = found,
                Err(awaited) => return Ok(Readiness::Awaits(awaited)),
            }
        }
        Ok(Readiness::Reached(Stage::Prepared {
            job,
            master_port: found.master_port,
            round: *round,
            recorded,
            recipe: Some(Recipe::of(manifest)),
        }))
    }

    /// The senders among which this machine's indexing is divided, if there are several.
    fn sharing(
        &self,
        Preparation { roles, senders, .. }: &Preparation,
        meeting: &Meeting,
    ) -> Result<Option<Sharing>> {
        let own = roles
            .number_of(NodeKind::Sender)
            .filter(|&number| number < senders.len())
            .zip(meeting.share.as_ref());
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
            NodeKind::Sender => number < settings.senders,
            NodeKind::Relay => number < settings.relays,
        };
        let kinds = NodeKind::ALL.into_iter().filter(|&kind| start.roles.has(kind)).count();
        ensure!(
            start.roles.0.iter().all(is_asked_for) && start.roles.0.len() == kinds,
            "the head gives this machine nodes that were not asked for"
        );
        ensure!(
            !start.roles.reads_the_corpus() || found.job == Some(start.job),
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
