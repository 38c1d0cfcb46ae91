//! How long a read may wait for its sample while the rest of a long stream goes by.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::Stream;
use reshuffle_wire::{
    control::Goal,
    local::{Request, Response},
};

use super::{Verdict, ensure};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

/// The time that the last samples of a pass take to cross, to be synced and to be handed over.
const END_OF_A_PASS: Duration = Duration::from_millis(500);

/// The promises to reads that start early on a pass in file order. A sixteenth of each slice is fetched at once, and
/// keeps to the usual limits. Other reads may wait for the end of the pass, which those fetches delay by under a tenth.
struct FilePass {
    prompt_reads: usize,
    /// The first positions that each machine's trainers have asked for, up to that many. A rank that runs ahead may use
    /// up the fetches, so a read is prompt only if it is among these and also lies in the first sixteenth.
    first_asked: BTreeMap<Host, BTreeSet<u32>>,
    lasts: Duration,
    /// When a read was first told to wait.
    began: Option<Time>,
}

impl FilePass {
    fn of(scenario: &Scenario) -> Option<Self> {
        let cap = scenario.link.bits_per_second.filter(|_| scenario.starts_early_by_files())?;
        let pass = Duration::from_secs_f64(8.0 * scenario.spec.sizes.all_bytes() as f64 / cap as f64);
        let readers = scenario.spec.grid.as_ref().map_or(scenario.members, |grid| grid.readers as usize);
        let shortest_slice = scenario.spec.epoch_samples() as usize / readers * (readers / scenario.members);
        Some(Self {
            prompt_reads: (shortest_slice / 16).max(1),
            first_asked: BTreeMap::new(),
            lasts: pass + pass / 10 + END_OF_A_PASS,
            began: None,
        })
    }

    fn asked(&mut self, worker: Host, position: u32) {
        let positions = self.first_asked.entry(worker).or_default();
        if positions.len() < self.prompt_reads {
            positions.insert(position);
        }
    }

    /// Judges a read that is told to wait. Returns whether the usual limits hold for it too.
    fn waits(&mut self, now: Time, from: End, position: u32) -> Result<bool, String> {
        let (elapsed, lasts) = (now - *self.began.get_or_insert(now), self.lasts);
        ensure!(
            elapsed <= lasts,
            "file order: {} waits for position {position} {elapsed:?} into a pass that may take {lasts:?}",
            from.peer
        );
        let is_prompt = (position as usize) < self.prompt_reads
            && self.first_asked.get(&from.host).is_some_and(|it| it.contains(&position));
        mark!("a read may wait for the end of a long pass in file order", !is_prompt);
        Ok(is_prompt || position == 0)
    }
}

pub struct WaitWatch {
    /// For how long a read may wait, and for how many bytes of packets.
    limits: Option<(Duration, u64)>,
    /// The same for one pass, if the job has rounds and the limits leave that out.
    fill: Option<(Duration, u64)>,
    /// Present if trainers start early on a pass in file order. Such a job has no faults if its pass is long.
    file_pass: Option<FilePass>,
    /// When the last fault so far will have ended. Waits count from then.
    pub calm_at: Time,
    /// The reads that have no answer, each with the time and the link's count when it was first told to wait.
    reads: BTreeMap<End, (u32, Option<(Time, u64)>)>,
}

impl WaitWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let (spec, rounds) = (&scenario.spec, scenario.spec.rounds());
        let pass = scenario.long_pass.map(|pass| (pass * scenario.slowdown, spec.sizes.bytes()));
        // With rounds, a read waits for the one under way, and then for its own.
        let limits = pass.map(|(pass, bytes)| match rounds {
            1 => (pass / 4, bytes / 4),
            _ => (pass / 4 + 2 * pass / rounds, bytes / 4 + 2 * spec.epoch_bytes() / u64::from(rounds)),
        });
        let fill = pass.filter(|_| rounds > 1);
        Self { limits, fill, file_pass: FilePass::of(scenario), calm_at: Time::ZERO, reads: BTreeMap::new() }
    }

    /// After a jump, a first round comes with the whole layout. The job's reads may then wait for one pass more.
    pub fn began(&mut self, goal: Goal) {
        if let Some(limits) = self.limits.as_mut().filter(|_| goal.stream != Stream::Step && goal.epoch > 0)
            && let Some((pass, bytes)) = self.fill.take()
        {
            *limits = (limits.0 + pass, limits.1 + bytes);
        }
    }

    pub fn started(&mut self, host: Host) {
        self.reads.retain(|end, _| end.host != host);
    }

    pub fn asked(&mut self, at: End, request: &Request) {
        match *request {
            Request::Await { position, .. } | Request::Locate { position, .. } => {
                self.file_pass.iter_mut().for_each(|pass| pass.asked(at.host, position));
                self.reads.insert(at, (position, None))
            }
            _ => self.reads.remove(&at),
        };
    }

    pub fn closed(&mut self, at: End) {
        self.reads.remove(&at);
    }

    /// A read that is ahead of another on its machine waits its turn, and that time does not count.
    pub fn answered(&mut self, now: Time, payload_bytes: u64, from: End, response: &Response) -> Verdict {
        let (Some((longest, most_bytes)), Some((position, since))) = (self.limits, self.reads.remove(&from))
        else {
            return Ok(());
        };
        if matches!(response, Response::Waiting(_)) {
            let has_limits = self.file_pass.as_mut().map_or(Ok(true), |it| it.waits(now, from, position))?;
            let is_ahead =
                self.reads.iter().any(|(end, &(other, _))| end.host == from.host && other < position);
            let (since, bytes_then) = match since.filter(|_| !is_ahead) {
                Some((since, _)) if since < self.calm_at => (now.min(self.calm_at), payload_bytes),
                since => since.unwrap_or((now, payload_bytes)),
            };
            self.reads.insert(from, (position, Some((since, bytes_then))));
            mark!("a read waits while a long stream goes by", now > since);
            let (waited, passed_bytes) = (now - since, payload_bytes - bytes_then);
            ensure!(
                !has_limits || waited <= longest && passed_bytes <= most_bytes,
                "early start: {} has waited {waited:?} for position {position}, while {passed_bytes} bytes went by",
                from.peer
            );
        }
        Ok(())
    }
}
