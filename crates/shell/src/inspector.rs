//! Lets another thread ask a running node how it is, for `/health` and `/metrics`.
//!
//! The event loop itself answers. So a loop that is stuck is found out, and a node that nobody asks pays
//! nothing.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    time::Duration,
};

use mio::Waker;
use reshuffle_node::Vitals;

/// Bounds the queue, since requests that timed out stay in it until the loop turns, which may be never.
const MAX_REQUESTS: usize = 64;

/// The bytes of all messages since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct Snapshot {
    pub vitals: Option<Vitals>,
    pub traffic: Traffic,
    pub connections: usize,
}

#[derive(Clone, Debug)]
pub enum LoopState {
    /// No machine is running: the node is starting, or is a master that has not been elected.
    Idle,
    /// The loop did not answer in time.
    Stuck,
    Running(Snapshot),
}

#[derive(Clone)]
pub struct Inspector {
    requests: Arc<Mutex<Requests>>,
    waker: Arc<Waker>,
}

#[derive(Default)]
enum Requests {
    /// No machine is running.
    #[default]
    NotTaken,
    Waiting(Vec<mpsc::Sender<Snapshot>>),
}

impl Inspector {
    pub(crate) fn new(waker: Arc<Waker>) -> Self {
        Self { requests: Arc::default(), waker }
    }

    /// Wakes the loop, and blocks until it answers or the timeout is over.
    pub fn ask(&self, timeout: Duration) -> LoopState {
        let (request, answer) = mpsc::channel();
        match &mut *self.requests() {
            Requests::NotTaken => return LoopState::Idle,
            Requests::Waiting(requests) if requests.len() >= MAX_REQUESTS => return LoopState::Stuck,
            Requests::Waiting(requests) => requests.push(request),
        }
        _ = self.waker.wake();
        match answer.recv_timeout(timeout) {
            Ok(snapshot) => LoopState::Running(snapshot),
            Err(mpsc::RecvTimeoutError::Disconnected) => LoopState::Idle,
            Err(mpsc::RecvTimeoutError::Timeout) => LoopState::Stuck,
        }
    }

    pub(crate) fn set_running(&self, is_running: bool) {
        *self.requests() = if is_running { Requests::Waiting(Vec::new()) } else { Requests::NotTaken };
    }

    /// Answers all that wait with one snapshot, which is taken only if any do.
    pub(crate) fn answer(&self, take_snapshot: impl FnOnce() -> Snapshot) {
        let requests = match &mut *self.requests() {
            Requests::Waiting(requests) if !requests.is_empty() => std::mem::take(requests),
            _ => return,
        };
        let snapshot = take_snapshot();
        for request in requests {
            _ = request.send(snapshot.clone());
        }
    }

    fn requests(&self) -> MutexGuard<'_, Requests> {
        self.requests.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use mio::{Poll, Token};

    use super::*;

    #[test]
    fn a_loop_that_does_not_turn_is_stuck_and_not_idle() {
        let poll = Poll::new().unwrap();
        let inspector = Inspector::new(Waker::new(poll.registry(), Token(0)).unwrap().into());
        assert!(matches!(inspector.ask(Duration::ZERO), LoopState::Idle));
        inspector.set_running(true);
        assert!((0..1000).all(|_| matches!(inspector.ask(Duration::ZERO), LoopState::Stuck)));
        assert!(
            matches!(&*inspector.requests(), Requests::Waiting(requests) if requests.len() == MAX_REQUESTS)
        );
    }
}
