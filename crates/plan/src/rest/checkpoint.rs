//! How far training had come in an epoch.

use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Epoch, JobSpec, Membership, MembershipError, grid::Step};

/// Every worker saves a checkpoint in its copy of the job record, and goes through all of its stages to plan.
const MAX_STAGES: usize = 1000;
const PADS: &str = "/pad";

/// What trainers ask for, the link works towards and a release hands out: an epoch, or the rest of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    pub epoch: Epoch,
    /// Present for the rest of the epoch after this checkpoint.
    pub checkpoint: Option<Checkpoint>,
}

impl Portion {
    pub fn id(&self) -> PortionId {
        (self.epoch, self.checkpoint.as_ref().map(Checkpoint::id))
    }

    /// Where it begins, in a job with readers.
    pub fn first_step(&self) -> Step {
        self.checkpoint.as_ref().and_then(Checkpoint::step).unwrap_or(0)
    }

    /// Fails if its checkpoint is of the other kind than the job has.
    pub fn check_kind(&self, spec: &JobSpec) -> Result<(), CheckpointError> {
        match (self.checkpoint.as_ref().map(Checkpoint::step), &spec.grid) {
            (Some(Some(_)), None) => Err(CheckpointError::NoReaders),
            (Some(None), Some(_)) => Err(CheckpointError::HasReaders),
            _ => Ok(()),
        }
    }
}

/// Stands for a portion where many are compared.
pub type PortionId = (Epoch, Option<CheckpointId>);

impl From<Epoch> for Portion {
    fn from(epoch: Epoch) -> Self {
        Self { epoch, checkpoint: None }
    }
}

impl fmt::Display for Portion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.checkpoint {
            Some(_) if self.first_step() > 0 => {
                write!(f, "epoch {} from step {}", self.epoch, self.first_step())
            }
            Some(checkpoint) => write!(f, "the rest of epoch {} (checkpoint {})", self.epoch, checkpoint.id),
            None => write!(f, "epoch {}", self.epoch),
        }
    }
}

/// The *stages* of an epoch so far: each membership that it has had, and on how many samples of their slices those
/// members trained. It grows with the workers and the changes, never with the samples.
///
/// Its text is `w0,w1,w2:500/w2:120` if three workers trained on 500 samples each, and then two of them on 120 more.
/// A stage names the workers that came or went, and has one count for all its members or else one for each.
/// A last `/pad` asks that no member be left without a sample while any remains.
///
/// A job with readers needs no stages. Its checkpoint is the number of steps taken, such as `120`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Checkpoint {
    id: CheckpointId,
    text: Arc<str>,
}

/// A hash of the text, which stands for it in heartbeats and in messages to people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId(u64);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    #[error("that is no checkpoint; one looks like w0,w1,w2:500")]
    Syntax,
    #[error("a checkpoint has {counts} counts for {members} members; give one for each, or one for all")]
    Counts { counts: usize, members: u32 },
    #[error("an epoch can be divided anew only {MAX_STAGES} times; redo it, or go on to the next")]
    TooManyStages,
    #[error("only a job with --readers has steps; resume this one from a reshuffle.checkpoint()")]
    NoReaders,
    #[error("a job with readers resumes at a step; give from_step= in place of checkpoint=")]
    HasReaders,
    #[error(transparent)]
    Members(#[from] MembershipError),
}

impl Checkpoint {
    /// The checkpoint once `members` have each `trained` on the first so many samples of their slices. Those are the
    /// slices of the rest after `earlier`, or else of the whole epoch. A count beyond a slice's end means all of it.
    pub fn new(
        earlier: Option<&Self>,
        members: &Membership,
        trained: &[u32],
        pads: bool,
    ) -> Result<Self, CheckpointError> {
        if earlier.is_some_and(|earlier| earlier.step().is_some()) {
            return Err(CheckpointError::HasReaders);
        }
        let trained = for_each_member(trained.to_vec(), members)?;
        let before = earlier.and_then(|earlier| earlier.stages().last());
        let before = BTreeSet::from_iter(before.iter().flat_map(|(members, _)| members.names()));
        let changed = &before ^ &BTreeSet::from_iter(members.names());
        let changed = Vec::from_iter(changed.into_iter().map(String::as_str)).join(",");
        let distinct = if trained.iter().all(|&count| count == trained[0]) { 1 } else { trained.len() };
        let counts = Vec::from_iter(trained[..distinct].iter().map(u32::to_string)).join(",");
        let prefix =
            earlier.map(|earlier| format!("{}/", without_padding(&earlier.text))).unwrap_or_default();
        format!("{prefix}{changed}:{counts}{}", if pads { PADS } else { "" }).parse()
    }

    /// Absent for step 0, from which the whole epoch is left.
    pub fn at_step(step: Step) -> Option<Self> {
        (step > 0).then(|| Self::of_text(&step.to_string()))
    }

    fn of_text(text: &str) -> Self {
        let mut id = [0; 8];
        blake3::Hasher::new().update(text.as_bytes()).finalize_xof().fill(&mut id);
        Self { id: CheckpointId(u64::from_le_bytes(id)), text: text.into() }
    }

    /// Present if it is of a job with readers.
    pub fn step(&self) -> Option<Step> {
        self.text.parse().ok()
    }

    pub fn id(&self) -> CheckpointId {
        self.id
    }

    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    /// The members with whom the epoch began. This and [`Self::stages`] are not for a [step](Self::step).
    pub fn first_members(&self) -> Membership {
        self.stages().next().expect("any text has a first stage").0
    }

    /// Each stage's members, and a count for each of them.
    pub fn stages(&self) -> impl Iterator<Item = (Membership, Vec<u32>)> {
        let mut names = BTreeSet::new();
        without_padding(&self.text).split('/').map(move |stage| {
            let counts = parse_stage(stage, &mut names).expect("the text was checked");
            let members = Membership::new(names.iter().copied()).expect("the text was checked");
            let trained = for_each_member(counts, &members).expect("the text was checked");
            (members, trained)
        })
    }

    pub(super) fn pads(&self) -> bool {
        self.text.ends_with(PADS)
    }
}

fn without_padding(text: &str) -> &str {
    text.strip_suffix(PADS).unwrap_or(text)
}

/// Turns the `names` of the stage before into this one's, and returns its counts. The time that it takes goes by the
/// stage's text and not by the number of members, since any worker can send a master a checkpoint.
fn parse_stage<'a>(stage: &'a str, names: &mut BTreeSet<&'a str>) -> Result<Vec<u32>, CheckpointError> {
    let (changed, counts) = stage.split_once(':').ok_or(CheckpointError::Syntax)?;
    for name in changed.split_terminator(',') {
        Membership::check_name(name)?;
        if !names.remove(name) {
            names.insert(name);
        }
        // All of one stage's members may go, and as many come.
        if names.len() > 2 * Membership::MAX_WORKERS {
            return Err(MembershipError::Count.into());
        }
    }
    if !(1..=Membership::MAX_WORKERS).contains(&names.len()) {
        return Err(MembershipError::Count.into());
    }
    let counts: Result<Vec<_>, _> = counts.split(',').map(str::parse).collect();
    let counts = counts.map_err(|_| CheckpointError::Syntax)?;
    check_counts(&counts, names.len()).map(|()| counts)
}

fn for_each_member(counts: Vec<u32>, members: &Membership) -> Result<Vec<u32>, CheckpointError> {
    check_counts(&counts, members.names().len())?;
    Ok(if let [count] = counts[..] { vec![count; members.names().len()] } else { counts })
}

fn check_counts(counts: &[u32], members: usize) -> Result<(), CheckpointError> {
    if counts.len() == 1 || counts.len() == members {
        return Ok(());
    }
    Err(CheckpointError::Counts { counts: counts.len(), members: members as u32 })
}

impl FromStr for Checkpoint {
    type Err = CheckpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some(step) = text.parse().ok().and_then(Self::at_step) {
            return Ok(step);
        }
        if without_padding(text).split('/').count() > MAX_STAGES {
            return Err(CheckpointError::TooManyStages);
        }
        let mut names = BTreeSet::new();
        for stage in without_padding(text).split('/') {
            parse_stage(stage, &mut names)?;
        }
        Ok(Self::of_text(text))
    }
}

impl TryFrom<String> for Checkpoint {
    type Error = CheckpointError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Checkpoint> for String {
    fn from(checkpoint: Checkpoint) -> Self {
        checkpoint.to_string()
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl fmt::Display for CheckpointId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
