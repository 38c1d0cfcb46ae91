//! Tells whoever started a job when it waits for an operator, or for its disks to fill.

use std::{
    thread,
    time::{Duration, Instant},
};

use reshuffle_program::{logging, progress::describe_pace};
use reshuffle_shell::{operator, security::Security};
use reshuffle_wire::{control::ToMaster, status::Status};

const ASK_IF_BLOCKED_EVERY: Duration = Duration::from_secs(2);
const ASK_WITHIN: Duration = Duration::from_secs(5);
const FIRST_LINE_OF_A_FILL_AFTER: Duration = Duration::from_secs(3);
const LINES_OF_A_FILL_EVERY: Duration = Duration::from_secs(10);

/// Says when the job comes to wait for somebody to act, and when it goes on. It also says how far a fill has come that
/// trainers wait for. A thread does the asking, since a
/// master may be slow to answer. `run` is how an operator's command would name the job.
pub fn announce_when_blocked(masters: Vec<String>, security: Security, run: String) {
    let (mut told, mut next_line_at) = (None, None);
    reshuffle_threads::spawn(move || {
        loop {
            thread::sleep(ASK_IF_BLOCKED_EVERY);
            let status = operator::ask(&masters, &ToMaster::AskStatus, &security, ASK_WITHIN);
            let Ok(status) = status else { continue };
            match describe_the_awaited_fill(&status) {
                None => next_line_at = None,
                Some(line) => {
                    let due_at = next_line_at.get_or_insert(Instant::now() + FIRST_LINE_OF_A_FILL_AFTER);
                    if Instant::now() >= *due_at {
                        *due_at = Instant::now() + LINES_OF_A_FILL_EVERY;
                        logging::notice(&line);
                    }
                }
            }
            let Some(next) = status.with_run(&run).next else { continue };
            if next.blocked != told {
                told = next.blocked;
                let line = told.as_ref().map(|why| format!("the job waits: {why}"));
                logging::notice(line.as_deref().unwrap_or("the job goes on"));
            }
        }
    });
}

/// Absent unless trainers wait for an epoch that is on its way, or already read it after an early start.
fn describe_the_awaited_fill(status: &Status) -> Option<String> {
    let next = status.next.as_ref().filter(|next| next.blocked.is_none() && next.left_s.is_some())?;
    let is_awaited = status.epoch == next.epoch || status.workers.iter().any(|it| it.asking == next.epoch);
    let (epoch, pace) = (next.epoch?, describe_pace(next.bytes_per_second, next.left_s));
    is_awaited.then(|| format!("filling the disks for epoch {epoch}: {:.0}%{pace}", next.sent * 100.0))
}
