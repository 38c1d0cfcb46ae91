//! Runs a master's looks for takedowns. Urgent and routine ones each have a thread, so that neither waits for the other.

use std::sync::{
    Arc, Mutex, MutexGuard,
    mpsc::{self, Receiver, Sender},
};

use reshuffle_corpus::{CorpusError, Manifest};
use reshuffle_master::{Look, LookFailure, LookStage, Master};
use reshuffle_node::Time;
use reshuffle_plan::grid::{Addition, SampleSet, TakenDrops};
use reshuffle_program::{
    pinning::ManifestPlace,
    takedowns::{NONE_VARIABLE, Takedowns, are_said_to_be_none},
};

type Outcome = Result<TakenDrops, LookFailure>;

pub struct TakedownLooks {
    urgent: Sender<Look>,
    routine: Sender<Look>,
    reports: Receiver<(Look, Report)>,
}

enum Report {
    Stage(LookStage),
    End(Outcome),
}

impl TakedownLooks {
    /// `own_manifest` is where this master may have the job's manifest or view. `wake` is called after each report.
    pub fn start(own_manifest: String, wake: impl Fn() + Clone + Send + 'static) -> Self {
        let (shared, (report, reports)) =
            (Arc::new(Shared { own_manifest, ..Shared::default() }), mpsc::channel());
        let start_a_thread = || {
            let (looks, to_do) = mpsc::channel::<Look>();
            let (shared, report, wake, span) =
                (shared.clone(), report.clone(), wake.clone(), tracing::Span::current());
            reshuffle_threads::spawn(move || {
                let _span = span.enter();
                for mut look in to_do {
                    let place = ManifestPlace::recorded_as(&look.place);
                    look.original = place.map(|it| Takedowns::beside(&it).manifest().to_string());
                    let tell = |outcome| {
                        _ = report.send((look.clone(), outcome));
                        wake();
                    };
                    let outcome = shared.look(&look, &|stage| tell(Report::Stage(stage)));
                    tell(Report::End(outcome.or_else(|failure| excuse_a_former_place(&look, failure))));
                }
            });
            looks
        };
        Self { urgent: start_a_thread(), routine: start_a_thread(), reports }
    }

    pub fn deliver(&self, now: Time, master: &mut Master) {
        for (look, report) in self.reports.try_iter() {
            match report {
                Report::Stage(stage) => master.note_stage_of(&look, stage),
                Report::End(outcome) => master.finish_look(now, look, outcome),
            }
        }
    }

    pub fn begin_those_due(&self, now: Time, master: &mut Master) {
        while let Some(look) = master.next_look(now) {
            _ = if look.is_urgent { &self.urgent } else { &self.routine }.send(look);
        }
    }
}

#[derive(Default)]
struct Shared {
    own_manifest: String,
    /// The lock is held throughout a reading.
    files: Mutex<Option<(String, Takedowns)>>,
    last: Mutex<Option<Reading>>,
}

#[derive(Clone)]
struct Reading {
    of: (String, [u8; 32], Vec<Addition>),
    version: u64,
    outcome: Outcome,
}

impl Shared {
    fn look(&self, look: &Look, tell: &dyn Fn(LookStage)) -> Outcome {
        let place = ManifestPlace::recorded_as(&look.place)
            .ok_or_else(|| LookFailure::Unreachable("it is no path or URL; give --manifest".into()))?;
        self.read(look, &place, tell)
    }

    fn last_for(&self, look: &Look) -> Option<Reading> {
        locked(&self.last)
            .clone()
            .filter(|it| it.of == (look.place.clone(), look.corpus, look.additions.clone()))
    }

    fn read(&self, look: &Look, place: &ManifestPlace, tell: &dyn Fn(LookStage)) -> Outcome {
        let mut files = locked(&self.files);
        files.take_if(|it| it.0 != look.place);
        // The other thread may just have read them.
        let last = self.last_for(look);
        let takedowns = &mut files.get_or_insert_with(|| (look.place.clone(), Takedowns::beside(place))).1;
        let outcome =
            takedowns.catch_up().and_then(|()| match last.filter(|it| it.version == takedowns.version()) {
                Some(Reading { outcome: Ok(drops), .. }) => Ok(drops),
                _ => {
                    tell(LookStage::Searching);
                    let first = self.drops_of_first(takedowns, place, look.corpus)?;
                    takedowns.with_added(first, self.own_manifest.as_ref(), &look.additions)
                }
            });
        let outcome = outcome.map_err(|error| match error.is_transient() || error.is_denied() {
            true => LookFailure::Unreachable(error.to_string()),
            false => LookFailure::Unusable(error.to_string()),
        });
        *locked(&self.last) = Some(Reading {
            of: (look.place.clone(), look.corpus, look.additions.clone()),
            version: takedowns.version(),
            outcome: outcome.clone(),
        });
        outcome
    }

    fn drops_of_first(
        &self,
        takedowns: &Takedowns,
        place: &ManifestPlace,
        corpus: [u8; 32],
    ) -> Result<Vec<SampleSet>, CorpusError> {
        if let Some(drops) = takedowns.drops_as_written(corpus) {
            return Ok(drops);
        }
        let own = Manifest::open(self.own_manifest.as_ref()).ok().filter(|it| it.digest() == corpus);
        let missing = || {
            CorpusError::unusable(
                "the job's own manifest or view".into(),
                "is needed to find their samples, and is not on the master's machine",
                "restart the master with the job's --corpus, --manifest and --view",
            )
        };
        takedowns.drops(&own.or_else(|| place.find_beside(corpus)).ok_or_else(missing)?)
    }
}

/// A job may leave a place that does not answer if the user says so. A manifest that is now elsewhere and no longer at
/// its path has been moved, and the manual says to bring its files along.
fn excuse_a_former_place(look: &Look, failure: LookFailure) -> Outcome {
    let (true, LookFailure::Unreachable(cause)) = (look.is_former, &failure) else { return Err(failure) };
    let is_gone = |place: ManifestPlace| matches!(place, ManifestPlace::Path(_)) && place.is_shown_absent();
    if are_said_to_be_none()
        || look.has_own_place && ManifestPlace::recorded_as(&look.place).is_some_and(is_gone)
    {
        return Ok(TakenDrops::default());
    }
    Err(LookFailure::Unreachable(format!(
        "{cause}. If that place is gone for good, and had no takedown that this launch lacks, launch once with \
         {NONE_VARIABLE}=1"
    )))
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
