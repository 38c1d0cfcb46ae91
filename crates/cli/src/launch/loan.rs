//! A machine that is tried alone, while a launch of a fixed size waits for it. The two must not both go on, and a trial
//! must not end a job. So the trial only borrows the machine's place. It gives way once another machine comes for that.

use std::{
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use reshuffle_shell::security::Security;

use super::{keeper::Signals, masters::News, rendezvous::protocol::LastLaunch};

const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct Loan {
    lender: LastLaunch,
    security: Security,
    stop: Sender<()>,
    /// Ends by itself once the place is wanted.
    watch: JoinHandle<()>,
}

impl Loan {
    pub fn start(lender: LastLaunch, security: Security) -> Self {
        let ((stop, stopped), asked, credentials) = (mpsc::channel(), lender.clone(), security.clone());
        let watch = move || {
            while stopped.recv_timeout(ASK_EVERY) == Err(RecvTimeoutError::Timeout) {
                let reports = asked.ask_masters(&credentials, News::HasMoved);
                // A master that has lost its record may have let the other in.
                if reports.iter().any(|report| report.is_place_wanted || !report.is_worker_silent) {
                    return;
                }
            }
        };
        Self { lender, security, stop, watch: Signals::kept_from_threads(|| thread::spawn(watch)) }
    }

    pub fn is_called_in(&self) -> bool {
        self.watch.is_finished()
    }

    /// Frees the place. The command and the nodes must have ended.
    pub fn give_back(self) {
        drop(self.stop);
        _ = self.watch.join();
        self.lender.ask_masters(&self.security, News::IsBack);
    }
}
