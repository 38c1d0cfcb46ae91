//! Senders that have no manifest of the job's samples, and so cannot join. Each calls every second to say why.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_plan::JobSpec;
use reshuffle_wire::{control::Order, status::CorpusPaths};

use super::Director;
use crate::wording::clipped;

/// A sender makes no call while it lists its corpus.
const REMEMBER_FOR: Duration = ms(10_000);
const MOST_REMEMBERED: usize = 256;

/// By name: the problem, and when it was last reported.
#[derive(Default)]
pub struct WaitingSenders(BTreeMap<String, (String, Time)>);

impl WaitingSenders {
    pub fn problems(&self, now: Time) -> impl Iterator<Item = (&String, &String)> {
        let recent = self.0.iter().filter(move |(_, (_, at))| now < *at + REMEMBER_FOR);
        recent.map(|(name, (problem, _))| (name, problem))
    }

    pub fn forget(&mut self, name: &str) {
        self.0.remove(name);
    }

    fn note(&mut self, now: Time, name: String, problem: String) {
        self.0.retain(|known, (_, at)| *known != name && now < *at + REMEMBER_FOR);
        if self.0.len() < MOST_REMEMBERED {
            self.0.insert(name, (problem, now));
        }
    }
}

impl Director {
    /// Notes a sender's problem, and tells it which manifest the job has, if that is known.
    pub fn answer_waiting_sender(
        &mut self,
        now: Time,
        link: LinkId,
        (name, problem): (String, String),
        selection: &str,
        spec: Option<&JobSpec>,
        out: &mut Outbox,
    ) {
        if !self.log.corpus.contradicts(selection) {
            self.waiting_senders.note(now, clipped(name), clipped(problem));
        }
        let answer = spec.map_or(Order::Alive, |spec| {
            let added = spec.additions().iter().map(|it| it.samples).reduce(u64::saturating_add);
            let samples_before_additions = added.map(|it| spec.sizes.all_samples().saturating_sub(it));
            let paths = Some(CorpusPaths { samples_before_additions, ..self.log.corpus.clone() });
            Order::OtherCorpus { corpus: spec.corpus, line: String::new(), paths }
        });
        self.answer_and_close(now, link, answer, out);
    }
}
