//! The machine's worker, as a trainer sees it.

use std::{
    path::{self, Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use reshuffle_plan::{Membership, Portion};
use reshuffle_wire::local::{JobSummary, LocalRank, Request, Response, ValidationRequest};

use crate::{
    error::ClientError,
    exchange::Exchange,
    holdings,
    slice::Slice,
    wait::{OnWait, keep_waiting},
};

#[derive(Clone, Debug)]
pub struct Worker {
    socket: PathBuf,
    rank: LocalRank,
    early_start: Option<u32>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Identity {
    pub name: String,
    /// Absent until the worker has heard from a master.
    pub job: Option<JobSummary>,
}

impl Worker {
    /// Returns once a worker listens on `socket`.
    pub fn connect_within(
        socket: &Path,
        timeout: Option<Duration>,
        on_wait: OnWait,
    ) -> Result<Self, ClientError> {
        // The trainer may change directory later.
        let socket = path::absolute(socket)
            .map_err(|cause| ClientError::Unreachable { socket: socket.into(), cause })?;
        Exchange::new(&socket, "the worker".into(), timeout, on_wait).reach()?;
        Ok(Self::at(socket))
    }

    /// A worker that need not be up yet: each later call waits for it within its own timeout.
    pub fn at(socket: PathBuf) -> Self {
        Self { socket, rank: LocalRank { index: 0, of: 1 }, early_start: None }
    }

    /// Asks as one of several trainers. The worker has asked for an epoch once all of them have.
    pub fn with_rank(self, rank: LocalRank) -> Self {
        Self { rank, ..self }
    }

    /// Asks for epochs to be released while their slices still arrive, beginning with this position.
    /// A read then waits for its own sample.
    pub fn with_early_start(self, first_position: Option<u32>) -> Self {
        Self { early_start: first_position, ..self }
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// Asks for the worker's name and its job.
    pub fn identify(&self, timeout: Option<Duration>, on_wait: OnWait) -> Result<Identity, ClientError> {
        let mut exchange = Exchange::new(&self.socket, "the worker".into(), timeout, on_wait);
        match exchange.ask(&Request::Identify)? {
            Response::Identity { name, job } => Ok(Identity { name, job }),
            _ => Err(exchange.protocol_error()),
        }
    }

    /// Returns once this worker holds its part of the validation split. It waits for no other trainer or worker,
    /// and leaves the slice as it is. By default the split is divided among the members of the last release.
    pub fn validation(
        &self,
        members: Option<Membership>,
        timeout: Option<Duration>,
        on_wait: OnWait,
    ) -> Result<Slice, ClientError> {
        let exchange = Exchange::new(&self.socket, "the validation split".into(), timeout, on_wait);
        Slice::request(
            &self.socket,
            exchange,
            &Request::Validation(ValidationRequest { members, position: None }),
        )
    }

    /// Gives up the previous slice, and returns when every member has asked for this epoch, or this rest of one, and holds
    /// its own. Naming `members` redoes an epoch under a changed membership. The request stands after a
    /// timeout or an interruption.
    pub fn epoch(
        &self,
        portion: impl Into<Portion>,
        members: Option<Membership>,
        timeout: Option<Duration>,
        on_wait: OnWait,
    ) -> Result<Slice, ClientError> {
        let portion = portion.into();
        let exchange = Exchange::new(&self.socket, portion.to_string(), timeout, on_wait);
        let in_hand = holdings::note_request(&self.socket, self.rank, &portion, members.as_ref());
        let (Portion { epoch, checkpoint }, asked) = (portion, holdings::socket_stamp(&self.socket));
        let made_at = UNIX_EPOCH.elapsed().unwrap_or_default();
        let (rank, early_start) = (self.rank, self.early_start);
        Slice::request(
            &self.socket,
            exchange,
            &Request::Epoch { epoch, checkpoint, members, rank, made_at, early_start, in_hand },
        )
        .inspect(|slice| holdings::note_slice(&self.socket, rank, &slice.header, asked, greet))
    }
}

fn greet(socket: &Path, timeout: Duration) -> bool {
    Exchange::new(socket, String::new(), Some(timeout), &mut keep_waiting).greet()
}
