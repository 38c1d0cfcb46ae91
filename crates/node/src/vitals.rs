//! How a node is, for its metrics and its health check.

use reshuffle_wire::{
    control::{Term, WorkerReport},
    status::Status,
};

#[derive(Clone, Debug)]
pub enum Vitals {
    /// A leading master speaks for the whole job.
    Leader(Box<Status>),
    Follower(Follower),
}

/// A sender, a relay or a worker.
#[derive(Clone, Debug)]
pub struct Follower {
    pub has_master: bool,
    pub term: Term,
    pub problem: Option<String>,
    pub worker: Option<Box<WorkerReport>>,
}

impl Follower {
    /// The node's own problem goes before one with its master.
    pub fn with_problem(self, problem: Option<String>) -> Self {
        Self { problem: problem.or(self.problem), ..self }
    }
}
