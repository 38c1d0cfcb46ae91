//! Runs a master's looks for takedowns. Each has a thread, so that one which hangs holds up no other.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Receiver, Sender},
    },
    time::Instant,
};

use reshuffle_corpus::CorpusError;
use reshuffle_master::{Look, LookFailure, Master};
use reshuffle_node::Time;
use reshuffle_plan::grid::{Addition, TakenDrops};
use reshuffle_program::{
    course::Course,
    departure::{Move, carry_the_highest_epoch, failure_of},
    namesakes::Namesakes,
    pinning::ManifestPlace,
    takedowns::Takedowns,
};
use reshuffle_shell::uptime::{Uptime, uptime};

type Outcome = Result<TakenDrops, LookFailure>;

pub struct TakedownLooks {
    shared: Arc<Shared>,
    /// By a clock that stands still while the machine sleeps, and by one that does not.
    began: (Instant, Uptime),
    report: Sender<(Look, Outcome)>,
    reports: Receiver<(Look, Outcome)>,
}

struct Shared {
    own_manifest: String,
    moving: Move,
    namesakes: Namesakes,
    wake: Box<dyn Fn() + Send + Sync>,
    /// What the last look has read, unless another has taken that up.
    idle: Mutex<Option<Reading>>,
    /// A search takes a pass over the manifest, so only one runs at a time.
    search: Mutex<()>,
}

struct Reading {
    of: (String, [u8; 32], Vec<(String, Addition)>),
    takedowns: Takedowns,
    /// The job's drops, by the version of the takedowns that gave them.
    drops: Option<(u64, TakenDrops)>,
}

impl TakedownLooks {
    /// `own_manifest` is where this master may have the job's manifest or view. `wake` is called after each look.
    pub fn new(own_manifest: String, moving: Move, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (idle, search, (report, reports)) = (Mutex::default(), Mutex::default(), mpsc::channel());
        let shared = Arc::new(Shared {
            own_manifest,
            moving,
            namesakes: Namesakes::default(),
            wake: Box::new(wake),
            idle,
            search,
        });
        Self { shared, began: (Instant::now(), uptime()), report, reports }
    }

    pub fn deliver(&self, now: Time, master: &mut Master) {
        let awake_for = self.began.0.elapsed();
        master.note_suspension((uptime() - self.began.1).saturating_sub(awake_for));
        for (look, outcome) in self.reports.try_iter() {
            master.finish_look(now, look, outcome);
        }
    }

    pub fn begin_if_due(&self, now: Time, master: &mut Master) {
        let Some(mut look) = master.next_look(now) else { return };
        let (shared, report, span) = (self.shared.clone(), self.report.clone(), tracing::Span::current());
        reshuffle_threads::spawn(move || {
            let outcome = span.in_scope(|| shared.look(&mut look));
            _ = report.send((look, outcome));
            (shared.wake)();
        });
    }
}

impl Shared {
    fn look(&self, look: &mut Look) -> Outcome {
        let parse = |place: &String| {
            let unusable = || LookFailure::Unusable(format!("{place} is no path or URL; give --manifest"));
            ManifestPlace::recorded_as(place).ok_or_else(unusable)
        };
        let place = look.place.as_ref().map(parse).transpose()?;
        let course_at = |given, trail| Course::of_job(&given, trail, &self.own_manifest, look.corpus);
        let former = look.leaves.as_ref().map(|it| Ok(course_at(parse(&it.home)?, &it.trail))).transpose()?;
        former.iter().try_for_each(|it| self.moving.check_the_line(&it.given, place.as_ref()))?;
        let course = place.as_ref().map(|place| match &former {
            Some(former) if look.trail.is_empty() => former.leading_to(place),
            _ => course_at(place.clone(), &look.trail),
        });
        let running = course.clone().zip(look.running.take().filter(|_| former.is_none()));
        let of_namesakes = running.map(|(course, job)| self.namesakes.begin_a_look(course, job));
        let mut drops =
            course.as_ref().map(|course| self.read(course, look)).transpose()?.unwrap_or_default();
        if let Some((former, job)) = former.as_ref().zip(look.leaves.as_ref()) {
            let drops_of = |theirs: &Takedowns| self.drops(theirs, course.as_ref().unwrap_or(former), look);
            self.moving.check_nothing_stays(former, place.as_ref(), job, &drops, drops_of)?;
            if !self.moving.is_from_a_silent_place() {
                place.iter().try_for_each(|place| carry_the_highest_epoch(former, place, job))?;
            }
        }
        drops.take_in(of_namesakes.map(|it| it()).unwrap_or_default());
        Ok(drops)
    }

    fn read(&self, course: &Course, look: &mut Look) -> Outcome {
        let of = (course.given.to_string(), look.corpus, look.additions.clone());
        let idle = locked(&self.idle).take().filter(|it| it.of == of);
        let mut reading =
            idle.unwrap_or_else(|| Reading { of, takedowns: Takedowns::beside(course.clone()), drops: None });
        let Reading { takedowns, drops: known, .. } = &mut reading;
        (look.original, look.trail) = (Some(takedowns.manifest().to_string()), course.trail.clone());
        let outcome =
            takedowns.catch_up_along(&mut look.trail).map_err(|error| failure_of(&error)).and_then(|()| {
                let same = known.take().filter(|it| it.0 == takedowns.version());
                let drops = same.map_or_else(|| self.drops(takedowns, course, look), |it| Ok(it.1))?;
                Ok(known.insert((takedowns.version(), drops)).1.clone())
            });
        // A look that failed beside a long search must not displace what that has found.
        if reading.drops.is_some() || locked(&self.idle).is_none() {
            *locked(&self.idle) = Some(reading);
        }
        outcome
    }

    /// What these takedowns drop from the job.
    fn drops(&self, takedowns: &Takedowns, course: &Course, look: &Look) -> Outcome {
        let is_busy =
            |_| LookFailure::Unreachable("the manifest is still being searched for their samples".into());
        let _alone = self.search.try_lock().map_err(is_busy)?;
        let missing = || {
            CorpusError::unusable(
                "the job's own manifest or view".into(),
                "is needed to find their samples, and is not on the master's machine",
                "restart the master with the job's --corpus, --manifest and --view",
            )
        };
        let search = || takedowns.drops(&course.manifest().ok_or_else(missing)?);
        let first = takedowns.drops_as_written(look.corpus).map_or_else(search, Ok);
        first
            .and_then(|first| takedowns.with_added(first, self.own_manifest.as_ref(), &look.additions))
            .map_err(|error| failure_of(&error))
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
