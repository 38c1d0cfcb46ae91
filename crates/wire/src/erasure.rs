//! What a node says of the dropped samples in its machine's staging folders.

use reshuffle_plan::{JobSpec, grid::Removal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ErasureReport {
    /// The node has done what it can for the release with this serial.
    pub serial: u64,
    /// Why some are left. It goes on trying.
    pub problem: Option<String>,
}

/// Begins to erase what is [due by](removals_due_by) the release with this serial, and says how far that has got. It
/// never waits.
pub type Eraser = Box<dyn Fn(&JobSpec, u64) -> ErasureReport>;

/// The removals that the release before this one was made without.
pub fn removals_due_by(spec: &JobSpec, serial: u64) -> impl Iterator<Item = &Removal> {
    spec.removals().iter().filter(move |removal| removal.after_serial < serial.saturating_sub(1))
}

pub fn is_due_by(spec: &JobSpec, serial: u64) -> bool {
    removals_due_by(spec, serial).next().is_some()
}
