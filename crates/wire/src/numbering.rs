//! What the sample ids on a data link mean.
//!
//! Jobs on one corpus and seed share their [id](JobSpec::id), and the same ids go to whatever each of them adds. Labels
//! cannot tell those samples apart, since a label comes from the same sender as its bytes. So two rules hold for
//! every link to a relay or a sender:
//!
//! - The caller's hello has its numbering, which the callee's must [admit](Numbering::admit). A callee takes over the
//!   additions that it has missed, so its own numbering includes that of every caller.
//! - A caller hangs up when its numbering changes, and a callee when its new one does not include its last.
//!
//! So a callee and all its callers agree on all ids that any two of them have. A sender sends only the ids of the
//! additions that a master has told it of.

use reshuffle_agreement::RunId;
use reshuffle_plan::JobSpec;
use serde::{Deserialize, Serialize};

/// A hash of a run and of the sources that it has added, in their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberingId([u8; 16]);

/// The default includes none, and is that of a node which no master has told of a job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// As the run began, and after each addition.
    ids: Vec<NumberingId>,
}

impl Numbering {
    pub fn of(run: RunId, spec: &JobSpec) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("reshuffle numbering 1");
        let id_of = |hasher: &blake3::Hasher| NumberingId(hasher.finalize().as_bytes().as_chunks().0[0]);
        let mut ids = vec![id_of(hasher.update(&spec.id().0).update(&run.0.to_le_bytes()))];
        // A source's name is part of its samples' keys.
        for (source, addition) in spec.grid.iter().flat_map(|grid| grid.added()) {
            ids.push(id_of(
                hasher.update(&addition.digest).update(blake3::hash(source.name.as_bytes()).as_bytes()),
            ));
        }
        Self { ids }
    }

    pub fn id(&self) -> NumberingId {
        self.ids.last().copied().unwrap_or_default()
    }

    /// The id from before any addition, which all nodes of the run share.
    pub fn first_id(&self) -> NumberingId {
        self.ids.first().copied().unwrap_or_default()
    }

    /// Whether the other is of the same run, and has only samples that this one has under the same ids.
    pub fn includes(&self, other: NumberingId) -> bool {
        self.ids.contains(&other)
    }

    /// Whether one of the two includes the other. If so, this becomes the longer, and then admits no rival of that.
    pub fn admit(&mut self, caller: &Self) -> bool {
        let agree = self.ids.iter().zip(&caller.ids).all(|(ours, theirs)| ours == theirs);
        let is_admitted = agree && !self.ids.is_empty() && !caller.ids.is_empty();
        if is_admitted && caller.ids.len() > self.ids.len() {
            self.clone_from(caller);
        }
        is_admitted
    }
}
