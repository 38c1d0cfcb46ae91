//! The store of a job's manifest, as a master's shell would read and write it.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_master::{Errand, Look, LookFailure, Master, NotedRelease};
use reshuffle_node::{Outbox, Time};
use reshuffle_plan::grid::{SampleSet, TakenDrops};

const ANSWERS_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum StoreState {
    #[default]
    Answers,
    Fails,
    /// A look that begins now never ends.
    Hangs,
}

#[derive(Default)]
pub struct Store {
    pub takedowns: Vec<SampleSet>,
    pub state: StoreState,
    pub looks: usize,
    /// For how long the masters' machines have been suspended.
    pub suspended_for: Duration,
    under_way: Vec<(usize, Time, Look, Result<TakenDrops, LookFailure>)>,
    /// How it treats a note or a change file whose write begins now.
    pub writes: StoreState,
    pub writes_take: Duration,
    /// The epoch of the last note that it has taken.
    pub noted: Option<u64>,
    /// The release that each master has last asked a note for.
    asked: BTreeMap<usize, Option<NotedRelease>>,
    /// Each with its master, its end, and whether it succeeds.
    writing: Vec<(usize, Time, Write, bool)>,
}

enum Write {
    Note(Option<NotedRelease>),
    Changes(Box<Errand>),
}

impl Store {
    pub(super) fn forget(&mut self, master: usize) {
        self.under_way.retain(|it| it.0 != master);
        self.writing.retain(|it| it.0 != master);
        self.asked.remove(&master);
    }

    pub(super) fn serve(&mut self, now: Time, number: usize, master: &mut Master, out: &mut Outbox) {
        master.note_suspension(self.suspended_for);
        for (_, _, look, outcome) in self.under_way.extract_if(.., |it| it.0 == number && it.1 <= now) {
            master.finish_look(now, look, outcome);
        }
        self.serve_writes(now, number, master, out);
        let Some(look) = master.next_look(now) else { return };
        self.looks += 1;
        let outcome = match self.state {
            StoreState::Answers => Ok(TakenDrops { first: self.takedowns.clone(), added: Vec::new() }),
            StoreState::Fails => Err(LookFailure::Unreachable("503".into())),
            StoreState::Hangs => return,
        };
        self.under_way.push((number, now + ANSWERS_AFTER, look, outcome));
    }

    fn serve_writes(&mut self, now: Time, number: usize, master: &mut Master, out: &mut Outbox) {
        let (release, mut begun) = (master.release_to_note(), Vec::new());
        match self.asked.insert(number, release) {
            None => master.await_notes(),
            Some(last) => begun.extend((last != release).then_some(Write::Note(release))),
        }
        if !self.writing.iter().any(|it| it.0 == number && matches!(it.2, Write::Changes(_))) {
            match master.next_errand(now) {
                Some(errand) if errand.writes => begun.push(Write::Changes(errand.into())),
                Some(errand) => master.finish_errand(now, errand, Ok(None), out),
                None => {}
            }
        }
        let end = if self.writes == StoreState::Hangs { Time::MAX } else { now + self.writes_take };
        self.writing
            .extend(begun.into_iter().map(|it| (number, end, it, self.writes == StoreState::Answers)));
        for (_, _, write, succeeds) in self.writing.extract_if(.., |it| it.0 == number && it.1 <= now) {
            match write {
                Write::Note(release) => {
                    self.noted = release.filter(|_| succeeds).map(|it| it.epoch).or(self.noted);
                    master.finish_note(release, succeeds);
                }
                Write::Changes(errand) => {
                    master.finish_errand(now, *errand, succeeds.then_some(None).ok_or("403".into()), out)
                }
            }
        }
    }
}
