//! Tells whoever started a job when it waits for an operator.

use std::{thread, time::Duration};

use reshuffle_program::logging;
use reshuffle_shell::{operator, security::Security};
use reshuffle_wire::control::ToMaster;

const ASK_IF_BLOCKED_EVERY: Duration = Duration::from_secs(2);
const ASK_WITHIN: Duration = Duration::from_secs(5);

/// Says when the job comes to wait for somebody to act, and when it goes on. A thread does the asking, since a
/// master may be slow to answer. `run` is how an operator's command would name the job.
pub fn announce_when_blocked(masters: Vec<String>, security: Security, run: String) {
    let mut told = None;
    thread::spawn(move || {
        loop {
            thread::sleep(ASK_IF_BLOCKED_EVERY);
            let status = operator::ask(&masters, &ToMaster::AskStatus, &security, ASK_WITHIN);
            let Some(next) = status.ok().and_then(|status| status.with_run(&run).next) else { continue };
            if next.blocked != told {
                told = next.blocked;
                let line = told.as_ref().map(|why| format!("the job waits: {why}"));
                logging::notice(line.as_deref().unwrap_or("the job goes on"));
            }
        }
    });
}
