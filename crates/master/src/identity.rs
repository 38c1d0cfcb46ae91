//! Which job a command line means. `run`, `up` and `master` each describe their line as a [`Request`], gather
//! [`Evidence`] of a stored job, and ask [`Request::judge`]. Nothing here reads a file or a clock.
//!
//! Only something that the user typed gives a job up: never a clock, a count of machines, or a failure to find out.
//! Settings are compared only in [`Request::shuffles_as`], and those of a job with readers in [`GridKey::admits`].

use reshuffle_plan::{JobId, JobSpec, SchemeKind, grid::GridKey};
use reshuffle_wire::record::{JobKey, JobName};
use serde::{Deserialize, Serialize};

/// A job's id, with the one setting that a line may leave to the job. `run` stores it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub scheme: SchemeKind,
}

impl Job {
    pub fn of(spec: &JobSpec) -> Self {
        Self { id: spec.id(), scheme: spec.scheme }
    }
}

/// What the user typed to get a job. `run` stores it, so a new field is an `Option`, or has a default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub name: Option<JobName>,
    pub seed: u64,
    pub spare: f64,
    pub grid: Option<GridKey>,
    /// The corpus's location and selection. Of the folders of 0.1.0, only a master's says.
    pub corpus: Option<String>,
    /// `corpus` with no link followed, since one may lead to another corpus by now. No folder of 0.1.0 says.
    pub typed: Option<String>,
}

impl Origin {
    /// The origin of a job's record, which does not say where the corpus is.
    pub fn of(name: Option<&JobName>, &JobKey { seed, spare, grid, .. }: &JobKey) -> Self {
        Self { name: name.cloned(), seed, spare, grid, corpus: None, typed: None }
    }

    /// Whether the corpus is in the same place, or was typed alike, whatever the flags select there.
    pub fn has_the_place_of(&self, ours: &Self) -> bool {
        self.corpus.is_none() || self.place() == ours.place() || self.typed_place() == ours.typed_place()
    }

    pub fn place(&self) -> Option<&str> {
        Some(self.corpus.as_ref()?.split_once(" --format ")?.0)
    }

    pub fn typed_place(&self) -> Option<&str> {
        Some(self.typed.as_ref()?.split_once(" --format ")?.0)
    }
}

/// What a command line asks for. The default is a line that fits every job.
#[derive(Clone, Debug, Default)]
pub struct Request {
    pub origin: Origin,
    pub scheme: Option<SchemeKind>,
    pub insists_on: Insisted,
    pub gives_up: GivesUp,
}

/// The settings in a request's origin that a job must have. The job decides the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct Insisted {
    pub seed: bool,
    pub spare: bool,
    pub readers: bool,
}

impl Insisted {
    pub const ALL: Self = Self { seed: true, spare: true, readers: true };
}

/// Which stored job a command may end, if its line does not give that job.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum GivesUp {
    /// `master`, and `up` unless its workers are peers.
    #[default]
    Nothing,
    /// `up` between peers: a job with another seed, and if the user has named that, only for another name.
    OtherSeed,
    /// `run`: a job that this line cannot have begun.
    OtherLine,
    /// `run --new-job`
    Anything,
}

/// What a folder, etcd or a node says of a stored job.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub scheme: SchemeKind,
    /// Absent if only the job's id is known.
    pub origin: Option<&'a Origin>,
}

/// What a machine knows of a stored job's samples, compared with those that its line selects.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Samples {
    Same,
    /// The job's manifest shows that the flags select others.
    Other,
    /// The samples differ, or could not be compared. The files may have changed.
    Unexplained,
    /// The job has added or dropped samples, which may explain the difference, and nobody has checked that.
    Unchecked,
}

/// What a line is to a stored job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// The line gives that very job, under the job's scheme if it names none.
    Same,
    /// The line asks for another job, and gives this one up.
    Another,
    /// The line does not give that job, but may mean it. Nothing of the job may be deleted or stopped.
    Unknown(Difference),
}

/// The first of these in which a line differs from a stored job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Difference {
    Name,
    Samples,
    Settings,
}

impl Request {
    /// The unnamed line that insists on all of a job's settings.
    pub fn exactly(job: &JobKey) -> Self {
        let (origin, scheme) = (Origin::of(None, job), Some(job.scheme));
        Self { origin, scheme, insists_on: Insisted::ALL, gives_up: GivesUp::Nothing }
    }

    pub fn judge(&self, stored: Evidence, samples: Samples) -> Verdict {
        let (ours, theirs) = (&self.origin, stored.origin);
        let shuffles_alike = theirs.is_none() || self.shuffles_as(stored);
        let their_name = theirs.and_then(|it| it.name.as_ref());
        // `run` keeps each name's job in a folder of its own, and checks the name as it claims that.
        let is_run = matches!(self.gives_up, GivesUp::OtherLine | GivesUp::Anything);
        let difference = match samples {
            _ if !is_run && ours.name.is_some() && their_name.is_some() && !self.names(stored) => {
                Difference::Name
            }
            Samples::Same if shuffles_alike => return Verdict::Same,
            Samples::Same => Difference::Settings,
            _ => Difference::Samples,
        };
        let is_in_its_place = || theirs.is_some_and(|it| it.has_the_place_of(ours));
        let is_given_up = match self.gives_up {
            GivesUp::Nothing => false,
            GivesUp::OtherSeed => {
                let is_unnamed = their_name.is_none_or(|it| ours.name.is_none() && is_made_up(it.as_str()));
                theirs.is_some_and(|it| it.seed != ours.seed)
                    && (is_unnamed || difference == Difference::Name)
            }
            _ if samples == Samples::Unchecked
                && shuffles_alike
                && (is_in_its_place() || self.names(stored)) =>
            {
                false
            }
            GivesUp::OtherLine => {
                !self.resembles(stored) || samples == Samples::Other && !self.is_for(stored)
            }
            GivesUp::Anything => true,
        };
        if is_given_up { Verdict::Another } else { Verdict::Unknown(difference) }
    }

    /// The verdict on the job of a record, which has this `name`.
    pub fn judge_record(&self, name: Option<&JobName>, job: &JobKey, samples: Samples) -> Verdict {
        self.judge(Evidence { scheme: job.scheme, origin: Some(&Origin::of(name, job)) }, samples)
    }

    /// Whether that job has this line's `--job`.
    pub fn names(&self, stored: Evidence) -> bool {
        self.origin.name.is_some() && stored.origin.is_some_and(|theirs| theirs.name == self.origin.name)
    }

    /// Whether that job is known to have this line's settings, but for the corpus.
    pub fn shuffles_as(&self, stored: Evidence) -> bool {
        let (ours, Some(theirs)) = (&self.origin, stored.origin) else { return false };
        let Insisted { seed, spare, readers } = self.insists_on;
        let has_our_readers =
            ours.grid.zip(theirs.grid).map_or(ours.grid == theirs.grid, |(key, job)| key.admits(job));
        (!seed || ours.seed == theirs.seed)
            && (!spare || ours.spare == theirs.spare)
            && (!readers || has_our_readers)
            && self.scheme.is_none_or(|scheme| scheme == stored.scheme)
    }

    /// Whether this line names that job, or may be the one that began it.
    pub fn is_for(&self, stored: Evidence) -> bool {
        let ours = &self.origin;
        let has_our_corpus = |Origin { corpus, typed, .. }: &Origin| {
            // Where nothing says what was typed, a link on our path may have led anywhere.
            let may_be_typed_alike =
                typed.as_ref().map_or(ours.typed != ours.corpus, |_| *typed == ours.typed);
            corpus.is_none() || *corpus == ours.corpus || may_be_typed_alike
        };
        self.names(stored) || self.shuffles_as(stored) && stored.origin.is_some_and(has_our_corpus)
    }

    /// Whether this line is for that job, or has its settings and its corpus's place, whatever it selects there.
    pub fn resembles(&self, stored: Evidence) -> bool {
        self.is_for(stored)
            || self.shuffles_as(stored) && stored.origin.is_some_and(|it| it.has_the_place_of(&self.origin))
    }
}

/// Whether `up` has drawn this name at random.
pub fn is_made_up(name: &str) -> bool {
    name.strip_prefix("up-").is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}
