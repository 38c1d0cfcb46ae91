//! The set of workers that share a shuffle.

use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::{RandomKey, WorkerIx};

/// A non-empty set of worker names. Kept sorted, so the order in which they joined leaves no trace.
#[derive(Clone, Debug, Eq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Membership(Arc<[String]>);

/// Nodes compare memberships in every turn, and nearly always with a clone.
impl PartialEq for Membership {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.names().serialize(serializer)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("a job needs between 1 and {} workers; name at least one and no more", Membership::MAX_WORKERS)]
    Count,
    #[error("two workers are named {0}; give each a name of its own")]
    Duplicate(String),
    #[error(
        "{0:?} cannot name a worker; use 1 to 128 letters, digits, '-', '_' and '.', not starting with '.'"
    )]
    BadName(String),
}

impl Membership {
    pub const MAX_WORKERS: usize = 65_535;

    pub fn new(names: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, MembershipError> {
        let mut names: Vec<String> = names.into_iter().map(Into::into).collect();
        if !(1..=Self::MAX_WORKERS).contains(&names.len()) {
            return Err(MembershipError::Count);
        }
        for name in &names {
            Self::check_name(name)?;
        }
        names.sort_unstable();
        match names.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(MembershipError::Duplicate(pair[0].clone())),
            None => Ok(Self(names.into())),
        }
    }

    /// `w0`, `w1` and so on.
    pub fn numbered(count: usize) -> Result<Self, MembershipError> {
        Self::new((0..count.min(Self::MAX_WORKERS + 1)).map(|number| format!("w{number}")))
    }

    /// Accepts only plain names, since they end up in paths, logs and comma-separated flags.
    pub fn check_name(name: &str) -> Result<(), MembershipError> {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if plain && (1..=128).contains(&name.len()) && !name.starts_with('.') {
            Ok(())
        } else {
            Err(MembershipError::BadName(name.chars().take(140).collect()))
        }
    }

    pub fn names(&self) -> &[String] {
        &self.0
    }

    /// Tells memberships apart where there is no room for their names. It is exact as a number in JSON.
    pub fn digest(&self) -> u64 {
        RandomKey::new(0, &self.names().join(",")).draw(0) >> 11
    }

    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn index_of(&self, name: &str) -> Option<WorkerIx> {
        self.0.binary_search_by(|other| other.as_str().cmp(name)).ok().map(|index| index as WorkerIx)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.index_of(name).is_some()
    }
}

impl TryFrom<Vec<String>> for Membership {
    type Error = MembershipError;

    fn try_from(names: Vec<String>) -> Result<Self, Self::Error> {
        Self::new(names)
    }
}

impl From<Membership> for Vec<String> {
    fn from(members: Membership) -> Self {
        members.0.to_vec()
    }
}
