//! Lets another thread ask a running node how it is. The loop itself answers, so a loop that is stuck is
//! found out, and a node that nobody asks pays nothing.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    time::Duration,
};

use mio::Waker;
use reshuffle_node::Vitals;

/// Askers that gave up stay in the queue until the loop turns, which may be never.
const MAX_ASKERS: usize = 64;

/// Since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct Reading {
    pub vitals: Option<Vitals>,
    pub traffic: Traffic,
    pub connections: usize,
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// No machine is running: the node is starting, or is a master that has not been elected.
    Idle,
    Stuck,
    Running(Reading),
}

#[derive(Clone)]
pub struct Probe {
    /// Absent while no machine is running.
    askers: Arc<Mutex<Option<Vec<mpsc::Sender<Reading>>>>>,
    waker: Arc<Waker>,
}

impl Probe {
    pub(crate) fn new(waker: Arc<Waker>) -> Self {
        Self { askers: Arc::default(), waker }
    }

    pub fn ask(&self, timeout: Duration) -> Answer {
        let (asker, reading) = mpsc::channel();
        match &mut *self.askers() {
            None => return Answer::Idle,
            Some(askers) if askers.len() >= MAX_ASKERS => return Answer::Stuck,
            Some(askers) => askers.push(asker),
        }
        _ = self.waker.wake();
        match reading.recv_timeout(timeout) {
            Ok(reading) => Answer::Running(reading),
            Err(mpsc::RecvTimeoutError::Disconnected) => Answer::Idle,
            Err(mpsc::RecvTimeoutError::Timeout) => Answer::Stuck,
        }
    }

    pub(crate) fn set_running(&self, is_running: bool) {
        *self.askers() = is_running.then(Vec::new);
    }

    pub(crate) fn answer(&self, read: impl FnOnce() -> Reading) {
        let askers = self.askers().as_mut().map(std::mem::take).unwrap_or_default();
        if !askers.is_empty() {
            let reading = read();
            askers.into_iter().for_each(|asker| _ = asker.send(reading.clone()));
        }
    }

    fn askers(&self) -> MutexGuard<'_, Option<Vec<mpsc::Sender<Reading>>>> {
        self.askers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_does_not_turn_is_stuck_and_not_idle() {
        let probe = crate::Network::new(Default::default()).unwrap().probe();
        assert!(matches!(probe.ask(Duration::ZERO), Answer::Idle));
        probe.set_running(true);
        assert!((0..1000).all(|_| matches!(probe.ask(Duration::ZERO), Answer::Stuck)));
        assert_eq!(probe.askers().as_ref().unwrap().len(), MAX_ASKERS);
    }
}
