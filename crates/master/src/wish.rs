//! What an operator asks for, and the members that it would leave.

use reshuffle_agreement::Word;
use reshuffle_plan::{JobSpec, Membership, grid::CorpusChange};
use reshuffle_wire::{
    control::{JoiningId, Roster},
    record::MeantJob,
};

use crate::roster;

pub enum Wish {
    Change { add: Vec<String>, remove: Vec<String>, is_forced: bool, is_automatic: bool },
    TakeIn { joining: Vec<(String, JoiningId)>, returning: Vec<String> },
    Corpus(Box<(MeantJob, CorpusChange)>),
    Init,
}

impl Wish {
    pub fn applied_to(&self, old: &Roster, spec: Option<&JobSpec>) -> Result<Roster, String> {
        let roster = match self {
            Self::Change { add, remove, .. } => roster::changed(old, add, remove),
            Self::TakeIn { joining, returning } => roster::taking_in(old, joining, returning),
            Self::Corpus(_) | Self::Init => Ok(old.clone()),
        }?;
        if let Some(grid) = spec.and_then(|spec| spec.grid.as_ref()) {
            grid.check_workers(roster.members.count()).map_err(|error| error.to_string())?;
        }
        Ok(roster)
    }

    pub fn is_forced(&self) -> bool {
        matches!(self, Self::Change { is_forced: true, .. })
    }

    /// `--force` says that the job is to go on with the rest of the members that `status` has shown.
    pub fn word(&self, shown: &Membership, after: &Membership) -> Option<Word> {
        self.is_forced().then(|| word_to_keep(shown, after))
    }

    pub fn added(&self) -> Vec<&String> {
        match self {
            Self::Change { add, .. } => add.iter().collect(),
            Self::TakeIn { joining, returning } => {
                joining.iter().map(|(name, _)| name).chain(returning).collect()
            }
            Self::Corpus(_) | Self::Init => Vec::new(),
        }
    }
}

pub fn word_to_keep(shown: &Membership, after: &Membership) -> Word {
    Word::Keep { names: shown.names().iter().filter(|name| after.contains(name)).cloned().collect() }
}
