//! Where the job's manifest is, beside which its changes and takedowns lie. That is the `home` in the job's record.
//!
//! A master that is started by hand with no `--manifest` goes by the record. Any other line that differs from it puts no
//! ballot until a look has shown that it names the same place, or that `--moved-from` declares a move which leaves nothing
//! behind. Where no record names a place, as on machines that are all new, the job leaves the one that the flag names.

use reshuffle_wire::{control::RunId, record::Decisions};

use crate::{Master, Saved};

#[derive(Default)]
pub struct Home {
    /// `run` or `up` has started this master. New machines get the same line, so it must name the place.
    is_supervised: bool,
    /// `--moved-from`
    declared: Option<String>,
    /// The place of this run, if its record is from a release that kept that only in the logbook.
    from_the_logbook: Option<(RunId, String)>,
    /// This master has moved the job, or has found a record that had no home or no release.
    has_no_past: bool,
}

impl Home {
    pub fn found_in(saved: &Saved) -> Self {
        let pinned = &saved.logbook.corpus.pinned;
        let record = saved.holder.record().filter(|it| it.payload.home.is_none() && !pinned.is_empty());
        Self { from_the_logbook: record.map(|it| (it.run, pinned.clone())), ..Self::default() }
    }

    pub fn note_a_move(&mut self) {
        self.has_no_past = true;
    }
}

impl Master {
    /// Says that `run` or `up` has started this master.
    pub fn note_supervision(&mut self) {
        self.home.is_supervised = true;
    }

    /// Gives the place of `--moved-from`.
    pub fn note_a_declared_move(&mut self, from: String) {
        self.home.declared = Some(from);
    }

    /// Whether no earlier master need have noted an epoch at the job's home.
    pub fn may_be_first_at_home(&self) -> bool {
        self.home.is_supervised || self.home.has_no_past
    }

    /// Where this master reads the job's changes and takedowns.
    pub(crate) fn place_of_the_manifest(&self) -> Option<&str> {
        self.given_place().or(self.recorded_home().filter(|_| !self.home.is_supervised))
    }

    fn given_place(&self) -> Option<&str> {
        Some(self.config.corpus.pinned.as_str()).filter(|it| !it.is_empty())
    }

    pub(crate) fn recorded_home(&self) -> Option<&str> {
        let record = self.council.latest()?;
        let noted = self.home.from_the_logbook.as_ref().filter(|it| it.0 == record.run);
        record.payload.home.as_ref().or(noted.map(|it| &it.1)).map(String::as_str)
    }

    /// The job's former place, if this master was given another, or under `run` and `up` none.
    pub(crate) fn home_to_leave(&self) -> Option<&str> {
        // A record with no home, for a line with no `--manifest`, is of a job that has left already.
        let has_yet_to_move = self.council.latest().is_none() || self.given_place().is_some();
        let declared = self.home.declared.as_deref().filter(|_| has_yet_to_move);
        self.recorded_home().or(declared).filter(|&home| self.place_of_the_manifest() != Some(home))
    }

    pub(crate) fn with_home(&mut self, decided: Decisions) -> Decisions {
        self.note_the_job_as_found();
        self.home.has_no_past |=
            self.council.latest().is_some() && (decided.home.is_none() || decided.release.is_none());
        Decisions {
            home: self.place_of_the_manifest().map(String::from),
            trail: self.trail().into(),
            ..decided
        }
    }

    /// Where links at this master's place have led. The next ballot stores it.
    pub fn trail(&self) -> &[String] {
        self.good_look().map_or(self.recorded_trail(), |look| &look.trail)
    }

    pub(crate) fn recorded_trail(&self) -> &[String] {
        let record = self.council.latest().map(|it| &it.payload);
        record.filter(|it| it.home.as_deref() == self.place_of_the_manifest()).map_or(&[], |it| &it.trail)
    }

    /// Keeps a line that the job has not taken out of the logbook.
    pub(crate) fn note_the_home(&mut self) {
        let home = if self.council.latest().is_some() { self.recorded_home() } else { self.given_place() };
        self.director.set_pinned(home.unwrap_or_default().to_owned());
    }
}
