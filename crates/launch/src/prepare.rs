//! Before anything runs: waiting for the other machines and for an earlier launch, indexing the corpus, and checking
//! what the head says. The head needs only a worker's credentials, so nothing is deleted or written on its word.

use std::{
    cell::LazyCell,
    panic,
    path::Path,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_corpus::{CorpusError, IndexOptions, Location, Manifest, Strays, default_staging_root};
use reshuffle_plan::{DiskLimit, Membership};
use reshuffle_program::{
    advice::Adviser,
    corpus::{CorpusSpec, describe_validation},
    host, indexing, logging,
    pinning::{self, ManifestPlace},
    ports::claim_port,
    units::show_bytes,
};
use reshuffle_shell::ledger::etcd::Etcd;
use reshuffle_wire::{
    access::Role,
    control::{JobState, LaunchId},
};

use super::{
    Launch,
    earlier::{Earlier, Stranger},
    keeper::Signals,
    meeting::{LOOK_UP_EVERY, Meeting},
    rendezvous::{
        Attendee,
        protocol::{
            EarlierJob, FromHead, Job, LastLaunch, NodeKind, Preparation, Recorded, Roles, Stage, Start,
        },
    },
    wait::{FIRST_NOTICE_AFTER, Wait},
};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const INDEX_LATE_WITHIN: Duration = Duration::from_secs(30);
/// How far the id of a launch may be ahead of this machine's clock, and of its last launch.
const MAX_LEAD_MS: LaunchId = 365 * 24 * 3600 * 1000;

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

enum Progress {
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
        let offered = start.roles.0.pop_if(|(kind, _)| start.is_late && *kind == NodeKind::Master);
        self.check(&start, &found, meeting.head.is_some())?;
        self.folder.check_is_ours_alone()?;
        let record = self.record_of(&start);
        let is_rival = |last: &&LastLaunch| last.job == start.job && last.id != start.launch;
        if let Some(last) = self.folder.last_launch().filter(is_rival) {
            self.wait_while(&mut meeting.attendee, last, || found.earlier.objection(self, last))?;
        }
        if let Some((name, etcd)) = self.args.named_in_etcd()?.filter(|_| start.roles.has(NodeKind::Master)) {
            let is_taken = || {
                Ok(self
                    .free_name(name, &etcd, start.job, &mut found.earlier)
                    .unwrap_or_else(|line| Some(format!("etcd; {line}"))))
            };
            self.wait_while(&mut meeting.attendee, &record, is_taken)?;
        }
        if start.succeeds_another {
            let awaited = format!("the worker of the machine that was {} to stop", start.worker);
            let is_heard = || record.ask_masters(&self.security, false).iter().any(|it| !it.is_worker_silent);
            self.wait_while(&mut meeting.attendee, &record, || Ok(is_heard().then(|| awaited.clone())))?;
        }
        let is_in_the_way = self.folder.is_in_the_way_of(&record) && !start.roles.has(NodeKind::Master);
        if is_in_the_way || offered.is_some() {
            let awaited = format!("a master to answer, at {}", start.master_list());
            let unproved =
                || Ok(record.ask_masters(&self.security, false).is_empty().then(|| awaited.clone()));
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

    /// For a machine that takes a place in a running launch, which waits for its worker meanwhile.
    fn prepare_master_again(self: &Arc<Self>, start: &Start, number: usize) -> Result<()> {
        let port = start.masters.get(number).context("the head names no such master")?.port();
        ensure!(claim_port(port)? == port, "port {port} is in use");
        let dir = self.folder.node_dir(Role::Master);
        let is_writable = !dir.exists() || rustix::fs::access(&dir, rustix::fs::Access::WRITE_OK).is_ok();
        ensure!(is_writable, "cannot write in {}", dir.display());
        let job = self.args.job.resuming(Some(start.job.scheme));
        let is_the_jobs = |manifest: &Manifest| job.spec(manifest).id() == start.job.id;
        if Manifest::open(&self.folder.manifest()).is_ok_and(|kept| is_the_jobs(&kept)) {
            return Ok(());
        }
        let (launch, (send, indexed)) = (self.clone(), mpsc::channel());
        let running = EarlierJob { job: start.job, origin: Some(self.request().origin), machines: 1 };
        let index = move || _ = send.send(launch.index(&Roles::default(), &[running]));
        Signals::kept_from_threads(|| thread::spawn(index));
        let manifest =
            indexed.recv_timeout(INDEX_LATE_WITHIN).ok().context("the corpus takes too long to index")??;
        ensure!(is_the_jobs(&manifest), "the corpus no longer gives the job's samples");
        self.keep(&manifest)
    }

    /// What to wait for, if etcd has another job under the name. The job that this folder is about to give up goes
    /// there too, if this machine knows that its launch is over.
    fn free_name(
        &self,
        name: &str,
        etcd: &Etcd,
        job: Job,
        earlier: &mut Earlier,
    ) -> Result<Option<String>, String> {
        let other = etcd.record()?.map(|record| record.state).filter(|state| state.spec.id() != job.id);
        let Some(other) = other else { return Ok(None) };
        let (writer, has_leader) = (other.roster.launch.id, etcd.leading_launch()?.is_some());
        let has_ended_here = |last: &LastLaunch| {
            last.job.id == other.spec.id()
                && (last.id == writer || last.follows.contains(&writer))
                && earlier.is_over(self, last, has_leader)
        };
        let is_free = self.folder.last_launch().is_some_and(has_ended_here) && etcd.delete_record()?;
        Ok((!is_free).then(|| {
            format!(
                "--etcd-job {name} to be free, which another job has; give another name, or once that job is over \
                 run `etcdctl del --prefix /reshuffle/{name}/`"
            )
        }))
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
                    found.earlier.set_outlook(preparation.outlook);
                    to_prepare = Some(preparation);
                }
                Some(_) => {}
                None if to_prepare.is_none() => {}
                // Now, and not after the start: with etcd, a new master takes the job over as soon as it runs.
                None => {
                    awaited = last.map(|last| found.earlier.objection(self, last)).transpose()?.flatten();
                    if let (None, Some(preparation)) = (&awaited, &to_prepare) {
                        match self.prepare(preparation, found, meeting.head.is_some())? {
                            Progress::Indexing => {}
                            Progress::Awaits(line) => awaited = Some(line),
                            Progress::Reached(stage) => {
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
        is_head: bool,
    ) -> Result<Progress> {
        let Preparation { roles, earlier_jobs, machines, round, disks, known_launches, .. } = preparation;
        let (request, last) = (self.request(), self.folder.last_launch());
        if !roles.reads_the_corpus() {
            return Ok(Progress::Reached(Stage::Ready));
        }
        if roles.has(NodeKind::Master) && found.master_port.is_none() {
            found.master_port = Some(claim_port(self.place.master_port)?);
        }
        let own = last.map(|last| EarlierJob { job: last.job, origin: last.origin.clone(), machines: 1 });
        if found.manifest.is_none() && found.indexing.is_none() {
            let (launch, roles) = (self.clone(), roles.clone());
            let earlier_jobs = Vec::from_iter(earlier_jobs.iter().cloned().chain(own.clone()));
            let index = move || launch.index(&roles, &earlier_jobs);
            found.indexing = Some(Signals::kept_from_threads(|| thread::spawn(index)));
        }
        if let Some(indexing) = found.indexing.take_if(|thread| thread.is_finished()) {
            found.manifest = Some(indexing.join().unwrap_or_else(|cause| panic::resume_unwind(cause))?);
        }
        let Some(manifest) = &found.manifest else { return Ok(Progress::Indexing) };
        let mut earlier_jobs = earlier_jobs.clone();
        earlier_jobs.extend(own.clone().filter(|own| earlier_jobs.iter().all(|it| it.job != own.job)));
        let under = |recorded| {
            let spec = self.args.job.resuming(recorded).spec(manifest);
            Job { id: spec.id(), scheme: spec.scheme }
        };
        // New machines remember no scheme, and the default may have changed with the transport.
        if !earlier_jobs.iter().any(|earlier| request.may_mean(under, earlier))
            && let Some((_, etcd)) = self.args.named_in_etcd()?
        {
            match etcd.at_any_member(Etcd::record) {
                Ok(record) => earlier_jobs.extend(record.map(|record| EarlierJob {
                    job: Job { id: record.state.spec.id(), scheme: record.state.spec.scheme },
                    origin: None,
                    machines: *machines,
                })),
                Err(line) if roles.has_first_master() => {
                    return Ok(Progress::Awaits(format!("etcd; {line}")));
                }
                Err(_) => {}
            }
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
            let etcd = self.args.etcd_of(job.id)?;
            let is_strange = |id| !self.args.replace && !known_launches.contains(&id);
            let stranger = std::mem::take(&mut found.stranger);
            let objection = etcd.at_any_member(Etcd::record).and_then(|record| {
                let state = record.map(|it| it.state).filter(|state| state.spec.id() == job.id);
                recorded = state.as_ref().and_then(|state| Recorded::of(state, *machines));
                // While etcd is away every job loses its leader, so what was seen before an outage does not count.
                found.stranger = stranger;
                found.stranger.objection(
                    self,
                    &etcd,
                    state.map(|it| (job.id, it.roster.launch.id)),
                    is_strange,
                )
            });
            if let Some(line) = objection.unwrap_or_else(|line| Some(format!("etcd; {line}"))) {
                return Ok(Progress::Awaits(line));
            }
        }
        Ok(Progress::Reached(Stage::Prepared {
            job,
            master_port: found.master_port,
            round: *round,
            recorded,
        }))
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
        let clock = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as LaunchId;
        ensure!(
            is_head || start.launch <= clock.max(last_id.unwrap_or(0)).saturating_add(MAX_LEAD_MS),
            "the head's clock is over a year ahead of this machine's; set the clocks"
        );
        ensure!(
            !start.roles.has(NodeKind::Master) || last_id < Some(start.launch),
            "{} is of a launch that is later than this one by the head's clock; set the clocks, or empty it",
            self.folder.path.display()
        );
        Ok(())
    }

    /// Indexes the corpus, or checks that the index is up to date.
    fn index(&self, roles: &Roles, earlier_jobs: &[EarlierJob]) -> Result<Manifest> {
        let mut corpus = self.corpus();
        if roles.has(NodeKind::Sender) {
            corpus = corpus.staged_by_default_in(default_staging_root());
        }
        let manifest = if let Some(place) = &self.args.manifest {
            let manifest = place.open(&corpus, || self.own_manifest(&corpus, earlier_jobs, true))?;
            let is_resumed = earlier_jobs.iter().any(|it| self.resumes(it, &manifest));
            // Here, where it may take hours. Once the launch runs, a sender that does not come ends it.
            if roles.has(NodeKind::Sender) {
                self.check_and_stage(&corpus, place, &manifest, earlier_jobs)?;
            } else if manifest.selection() != corpus.selection
                || manifest.is_of_an_earlier_version() && !is_resumed
            {
                pinning::hold_to(&corpus, &manifest, Strays::Ignore, false)?;
            }
            manifest
        } else {
            self.own_manifest(&corpus, earlier_jobs, false)?
        };
        if roles.has(NodeKind::Master) {
            let sizes = manifest.sizes();
            let split = describe_validation(sizes).map_or_else(String::new, |split| format!("; {split}"));
            logging::notice(&format!(
                "the corpus has {} samples ({}){split}",
                sizes.samples(),
                show_bytes(sizes.bytes())
            ));
        }
        Ok(manifest)
    }

    /// The manifest that the folder's job has kept, if this line means that job, or else the corpus's. New files stop
    /// a job unless it `is_pinned`.
    fn own_manifest(
        &self,
        corpus: &CorpusSpec,
        earlier_jobs: &[EarlierJob],
        is_pinned: bool,
    ) -> Result<Manifest> {
        let path = corpus.default_manifest_path();
        if self.args.new_job {
            let options = IndexOptions { refresh: true, ..corpus.index_options() };
            return Ok(indexing::index_again(&corpus.location, &path, &options)?);
        }
        let (here, most) = (self.request().origin, earlier_jobs.iter().map(|it| it.machines).max());
        let is_meant = |kept: &Manifest| {
            let mut jobs =
                earlier_jobs.iter().filter(|it| Some(it.machines) == most && self.resumes(it, kept));
            jobs.any(|it| it.origin.as_ref().is_some_and(|origin| origin.has_the_place_of(&here)))
        };
        let kept = Manifest::open(&self.folder.manifest()).ok().filter(is_meant);
        let outcome = match kept.map(|kept| pinning::resume(corpus, &kept, is_pinned).map(|()| kept)) {
            None | Some(Err(CorpusError::OtherSelection { .. } | CorpusError::BadManifest { .. })) => {
                indexing::index_after(&self.folder.manifest(), corpus, &path)
            }
            Some(outcome) => outcome,
        };
        outcome.or_else(|error| match error {
            CorpusError::Changed { name, change, .. } => self.remake(corpus, &path, earlier_jobs)?.with_context(|| {
                format!(
                    "{name} {change} after the corpus was indexed; {}, or give --new-job to delete any job that \
                     was begun on it and train on what is there", change.remedy()
                )
            }),
            // What an `--exclude` matched may be gone by now, and indexing may have gained a check.
            CorpusError::Unusable { .. } => Ok(self.remake(corpus, &path, earlier_jobs)?.ok_or(error)?),
            error => Err(error.into()),
        })
    }

    /// The manifest of a job that this line may mean, if the cache lacks it and the corpus gives it. A launch that was
    /// refused leaves the manifest of the corpus as it found it.
    fn remake(
        &self,
        corpus: &CorpusSpec,
        path: &Path,
        earlier_jobs: &[EarlierJob],
    ) -> Result<Option<Manifest>> {
        let (cached, request) = (Manifest::open(path).ok(), self.request());
        let mut jobs = earlier_jobs.to_vec();
        jobs.retain(|it| request.is_for(it.job, it.origin.as_ref()));
        if let Some(cached) = &cached {
            let matters = jobs.is_empty() && self.args.etcd_job.is_some();
            jobs.extend(self.job_in_etcd(cached, || matters)?);
            jobs.retain(|it| !self.resumes(it, cached));
        }
        if jobs.is_empty() {
            return Ok(None);
        }
        Ok(indexing::remake_if(corpus, path, |now| jobs.iter().any(|it| self.resumes(it, now))))
    }

    /// A job may never read its corpus, and so would pass the manifest's samples off as those of any other.
    fn check_and_stage(
        &self,
        corpus: &CorpusSpec,
        place: &ManifestPlace,
        given: &Manifest,
        earlier_jobs: &[EarlierJob],
    ) -> Result<()> {
        let resumed = Vec::from_iter(earlier_jobs.iter().filter(|earlier| self.resumes(earlier, given)));
        let would_refuse_a_new_job = || pinning::hold_to(corpus, given, Strays::Ignore, false).is_err();
        let is_new = resumed.is_empty()
            && !self.job_in_etcd(given, would_refuse_a_new_job)?.is_some_and(|it| self.resumes(&it, given));
        // A job may go on beside a stray file, but a larger corpus in another place is another corpus.
        let here = self.request().origin;
        let origins = Vec::from_iter(
            resumed.iter().filter_map(|it| it.origin.as_ref().filter(|it| it.corpus.is_some())),
        );
        // A machine that lacks the corpus notes its path all the same, so only our own note outweighs a link's.
        let own = self.folder.last_launch().filter(|last| resumed.iter().any(|it| it.job == last.job));
        let was_here = own.and_then(|last| last.origin.as_ref()).is_some_and(|it| it.corpus == here.corpus);
        let elsewhere = Vec::from_iter(origins.iter().filter(|it| it.corpus != here.corpus));
        let led_elsewhere = elsewhere.iter().any(|it| it.typed == here.typed && it.corpus != it.typed);
        let has_moved = !origins.is_empty() && elsewhere.len() == origins.len() || led_elsewhere && !was_here;
        let must_be_there = is_new || has_moved;
        let strays = if has_moved || self.args.new_job { Strays::Refuse } else { Strays::Ignore };
        let has_copies = !resumed.is_empty() || corpus.selecting_as(given).staging_path().exists();
        let check = || pinning::hold_to(corpus, given, strays, has_copies);
        let outcome = if must_be_there { indexing::outlasting_outages(|| false, check) } else { check() };
        let is_empty = |folder: &Path| folder.read_dir().is_ok_and(|mut entries| entries.next().is_none());
        // A path that the job has had is no typo. No link can be followed to a folder that is missing.
        let is_the_jobs_path = origins.iter().any(|it| it.corpus == here.corpus || it.typed == here.typed);
        let cause_of_absence = match (&outcome, &corpus.location) {
            (Err(CorpusError::NoCorpus { corpus }), Location::Folder(_)) if is_the_jobs_path => {
                Some(format!("{corpus} does not exist"))
            }
            _ if must_be_there => None,
            (Err(error), _) if error.is_transient() || error.is_denied() => Some(error.to_string()),
            (Err(_), Location::Folder(folder)) if is_empty(folder) => {
                Some(format!("{} is empty", corpus.location))
            }
            _ => None,
        };
        // The workers' disks may hold all that the job needs.
        if let Some(cause) = cause_of_absence {
            logging::warning(&format!(
                "the job resumes with no check of its corpus against --manifest: {cause}"
            ));
            // Keys that may not list the corpus may still read it.
            if outcome.is_err_and(|it| it.is_denied()) {
                indexing::stage_all(&corpus.selecting_as(given), given)?;
            }
            return Ok(());
        }
        outcome.map_err(|error| match error {
            CorpusError::Changed { name, change, .. } => anyhow!(
                "{name} {change} after {place} was made; undo that, or give the --manifest of the corpus as it is now"
            ),
            error => error.into(),
        })?;
        Ok(indexing::stage_all(&corpus.selecting_as(given), given)?)
    }

    /// What etcd has under the name of this line's job. New machines know of the job in no other way. A sender's
    /// machine may never reach etcd, so that is waited for only if its answer `matters`.
    fn job_in_etcd(&self, manifest: &Manifest, matters: impl FnOnce() -> bool) -> Result<Option<EarlierJob>> {
        if !self.args.has_etcd() {
            return Ok(None);
        }
        let etcd = self.args.etcd_of(self.args.job.spec(manifest).id())?;
        let (matters, mut wait) = (LazyCell::new(matters), Wait::new(self.args.launch_timeout));
        let spec = loop {
            match etcd.at_any_member(Etcd::record) {
                Ok(record) => break record.map(|it| it.state.spec),
                Err(line) if *matters => wait.go_on(&format!("etcd; {line}"))?,
                Err(_) => break None,
            }
            thread::sleep(ASK_AGAIN_AFTER);
        };
        Ok(spec.map(|it| EarlierJob {
            job: Job { id: it.id(), scheme: it.scheme },
            origin: None,
            machines: 0,
        }))
    }

    fn resumes(&self, earlier: &EarlierJob, manifest: &Manifest) -> bool {
        self.args.job.resuming(Some(earlier.job.scheme)).spec(manifest).id() == earlier.job.id
    }

    /// Keeps a copy of the manifest for the nodes.
    pub(super) fn keep(&self, manifest: &Manifest) -> Result<()> {
        self.folder.keep_manifest(manifest.path())?;
        let is_same = Manifest::open(&self.folder.manifest())?.digest() == manifest.digest();
        ensure!(is_same, "the corpus was indexed anew while this launch began; launch again");
        Ok(())
    }
}

impl Recorded {
    fn of(state: &JobState, machines: usize) -> Option<Self> {
        let released = state.release.as_ref().map(|release| &release.members);
        let members =
            released.into_iter().chain([&state.roster.members]).find(|it| it.names().len() == machines)?;
        Some(Self { launch: state.roster.launch.id, members: members.clone() })
    }
}
