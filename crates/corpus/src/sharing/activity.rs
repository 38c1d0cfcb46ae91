//! Tells work that takes long from work that is stuck, as on a dead mount or with no route to the store.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

/// With no byte read for so long, a sender leaves its share to the others.
pub const STUCK_AFTER: Duration = Duration::from_secs(60);

/// One kind of work, which several threads may do at once.
#[derive(Default)]
pub struct Activity(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each piece that is under way began, oldest first.
    began_at: Vec<Instant>,
    progress_at: Option<Instant>,
}

impl Activity {
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let began_at = {
            let (mut state, now) = (self.0.lock().unwrap(), Instant::now());
            state.began_at.push(now);
            now
        };
        let outcome = work();
        let under_way = &mut self.0.lock().unwrap().began_at;
        under_way.remove(under_way.partition_point(|&at| at < began_at));
        outcome
    }

    pub fn note_progress(&self) {
        self.0.lock().unwrap().progress_at = Some(Instant::now());
    }

    /// For how long the oldest piece has seen no progress. `None` if none is under way.
    pub fn still_for(&self) -> Option<Duration> {
        let state = self.0.lock().unwrap();
        state.began_at.first().map(|&at| at.max(state.progress_at.unwrap_or(at)).elapsed())
    }

    pub fn is_stuck(&self) -> bool {
        self.still_for() >= Some(STUCK_AFTER)
    }

    pub fn is_getting_on(&self) -> bool {
        self.still_for().is_some_and(|time| time < STUCK_AFTER)
    }
}
