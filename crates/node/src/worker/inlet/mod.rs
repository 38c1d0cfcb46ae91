//! A worker's side of the relays: taking in frames, asking for lost ones, finding out when the stream has
//! truly ended, and fetching plain what it did not bring.
//!
//! Nothing here guesses by a timer that data is lost. A relay answers probes, fetches and requests for repair
//! behind whatever it has queued for us, so once the answer is in, what is missing will not come.

mod drought;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use reshuffle_plan::SampleId;
use reshuffle_wire::{
    control::RelayAddress,
    frame::{BlockId, frames},
    message::{self, DecodeError, Malformed},
    relay::{FromRelay, MAX_FETCH_SAMPLES, ToRelay, Wanted},
    repair::Assembler,
};

use self::drought::Drought;
use super::shelf::Shelf;
use crate::{LinkId, Outbox, Time, relay_links::RelayLinks, window_estimator::WindowEstimator};

const ACK_BYTES: u64 = 256 << 10;
/// Fetches grow beyond the least only where the senders, or their corpus, are far away.
const LEAST_FETCH_BYTES: u64 = 1 << 20;
const MOST_FETCH_BYTES: u64 = 8 << 20;
/// Far less than a relay will queue for us, so that mending converges however slow the disk is.
const MEND_BYTES: u64 = 8 << 20;
const FETCHES_AT_ONCE: usize = 4;

pub struct Inlet {
    relays: RelayLinks<Feed>,
    /// Probes and fetches share one series of numbers.
    questions: u64,
    end_of_stream: EndOfStream,
    to_fetch: VecDeque<SampleId>,
    list_lacks_at: Time,
    fetching: BTreeSet<SampleId>,
    /// Drafts whose other stripes will not come unasked, with where their gap began when we last asked.
    /// Starting a huge sample over at each lost stripe might never end.
    to_mend: BTreeMap<SampleId, Option<u64>>,
    drought: Drought,
    fetch_at: Time,
    window: WindowEstimator,
}

#[derive(Default)]
struct Feed {
    assembler: Assembler,
    consumed_bytes: u64,
    acked_bytes: u64,
    probe: Option<Question>,
    fetches: Vec<(Question, Vec<SampleId>)>,
}

#[derive(Clone, Copy)]
struct Question {
    number: u64,
    asked_at: Time,
    answered_at: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EndOfStream {
    NotAnnounced,
    Announced,
    Probing,
    /// Others may have missed as much, and then the master sends the stream again.
    MissedMuch,
    Final,
    Past,
}

impl Question {
    fn new(number: u64, now: Time) -> Self {
        Self { number, asked_at: now, answered_at: None }
    }

    fn is_settled(self, assembler: &Assembler) -> bool {
        self.answered_at.is_some_and(|at| !assembler.is_repairing_since(at))
    }
}

impl Inlet {
    pub fn new() -> Self {
        Self {
            relays: RelayLinks::new(),
            questions: 0,
            end_of_stream: EndOfStream::NotAnnounced,
            to_fetch: VecDeque::new(),
            list_lacks_at: Time::ZERO,
            fetching: BTreeSet::new(),
            to_mend: BTreeMap::new(),
            drought: Drought::default(),
            fetch_at: Time::ZERO,
            window: WindowEstimator::default(),
        }
    }

    pub fn list(&mut self, now: Time, relays: Vec<RelayAddress>, out: &mut Outbox) {
        self.relays.list_and_overhear(now, relays, out);
    }

    pub fn hears_all_relays(&self) -> bool {
        self.relays.all_confirmed()
    }

    /// Asks every relay to say when all of the stream that it holds has arrived here.
    pub fn probe(&mut self, now: Time, out: &mut Outbox) {
        self.questions += 1;
        for link in self.relays.confirmed() {
            link.state.probe = Some(Question::new(self.questions, now));
            out.send(link.id, &ToRelay::Probe { number: self.questions });
        }
    }

    pub fn is_probing(&mut self) -> bool {
        self.relays.confirmed().any(|link| link.state.probe.is_some())
    }

    pub fn closed(&mut self, now: Time, link: LinkId) -> bool {
        self.relays.closed(now, link)
    }

    /// A stream has begun, or begun again under a new master.
    pub fn expect_stream(&mut self) {
        self.end_of_stream = EndOfStream::NotAnnounced;
    }

    pub fn stream_is_over(&mut self) {
        self.end_of_stream = EndOfStream::Announced;
    }

    pub fn missed_much(&self) -> bool {
        self.end_of_stream == EndOfStream::MissedMuch
    }

    pub fn fetch_the_rest(&mut self) {
        if self.missed_much() {
            self.end_of_stream = EndOfStream::Final;
        }
    }

    /// Whether the link was a relay's.
    pub fn receive(
        &mut self,
        now: Time,
        link: LinkId,
        body: &[u8],
        shelf: &mut Shelf,
        out: &mut Outbox,
    ) -> bool {
        let Some(feed) = self.relays.heard(now, link) else { return false };
        if let Err(error) = feed.receive(now, body, shelf) {
            tracing::warn!(%error, "hung up on a relay");
            out.close(link);
            self.relays.closed(now, link);
        } else if feed.consumed_bytes >= feed.acked_bytes + ACK_BYTES {
            feed.acked_bytes = feed.consumed_bytes;
            out.send(link, &ToRelay::Consumed { bytes: feed.consumed_bytes });
        }
        true
    }

    pub fn poll(
        &mut self,
        now: Time,
        hello: impl Fn() -> ToRelay,
        shelf: &mut Shelf,
        out: &mut Outbox,
    ) -> Option<Time> {
        self.relays.poll(now, out, hello, |feed| feed.probe.is_some() || !feed.fetches.is_empty());
        let mut ended: Vec<_> = self.relays.take_lost().into_iter().flat_map(|feed| feed.fetches).collect();
        ended.extend(self.relays.overheard().flat_map(|feed| feed.fetches.drain(..)));
        for link in self.relays.confirmed() {
            let Feed { assembler, fetches, probe, .. } = &mut link.state;
            for request in assembler.requests() {
                out.send(link.id, &ToRelay::Repair(request));
            }
            ended.extend(fetches.extract_if(.., |(question, _)| question.is_settled(assembler)));
            probe.take_if(|question| question.is_settled(assembler));
        }
        ended.into_iter().for_each(|(question, samples)| self.end_fetch(now, question, &samples, shelf));
        self.watch_end_of_stream(now, shelf, out);
        self.fetch(now, shelf, out);
        let list_at = shelf.lacks_more.then_some(self.list_lacks_at);
        list_at.into_iter().chain(Some(self.fetch_at).filter(|&at| at > now)).min()
    }

    fn watch_end_of_stream(&mut self, now: Time, shelf: &mut Shelf, out: &mut Outbox) {
        // The stream may be queued right behind a relay's answer to our hello.
        if self.end_of_stream == EndOfStream::Announced && !self.relays.is_greeting(now) {
            self.end_of_stream = EndOfStream::Probing;
            if shelf.intake.awaits_stream() {
                self.probe(now, out);
            }
        }
        if self.end_of_stream == EndOfStream::Probing && !self.is_probing() {
            self.end_of_stream =
                if shelf.intake.awaits_much() { EndOfStream::MissedMuch } else { EndOfStream::Final };
        }
        if self.end_of_stream == EndOfStream::Final {
            self.end_of_stream = EndOfStream::Past;
            shelf.intake.end_stream();
            (shelf.lacks_more, shelf.has_changed) = (true, true);
        }
        // A worker that awaited nothing did not probe, so a straggling stripe may still begin a draft.
        if self.end_of_stream == EndOfStream::Past {
            for sample in shelf.drafts().filter(|sample| !self.fetching.contains(sample)) {
                self.to_mend.entry(sample).or_default();
            }
        }
    }

    fn end_fetch(&mut self, now: Time, question: Question, samples: &[SampleId], shelf: &mut Shelf) {
        samples.iter().for_each(|sample| _ = self.fetching.remove(sample));
        let mut missing = 0;
        for &sample in samples {
            let is_stuck = shelf
                .first_gap(sample)
                .is_some_and(|gap| self.to_mend.insert(sample, Some(gap.start)) == Some(Some(gap.start)));
            missing += usize::from(is_stuck || shelf.intake.wants(sample));
        }
        // A fetch that was turned away says nothing of how far the senders are.
        if missing == 0 {
            self.window.record_round_trip(now - question.asked_at);
        }
        self.window.record_confirmed(now, samples.iter().filter_map(|&sample| shelf.size_of(sample)).sum());
        shelf.lacks_more |= missing > 0;
        if missing == samples.len() {
            let bytes = samples.iter().map(|&sample| shelf.most_bytes(sample)).fold(0, u64::saturating_add);
            self.fetch_at = now + self.drought.prolong(bytes);
        } else {
            (self.drought, self.fetch_at) = (Drought::default(), now);
        }
    }

    fn fetch(&mut self, now: Time, shelf: &mut Shelf, out: &mut Outbox) {
        if shelf.lacks_more && now >= self.list_lacks_at {
            self.to_fetch = shelf.intake.to_fetch().into();
            (shelf.lacks_more, self.list_lacks_at) = (false, now + shelf.pause_between_passes());
        }
        self.to_mend.retain(|&sample, _| shelf.first_gap(sample).is_some());
        let at_once = if self.drought.is_long() { 1 } else { FETCHES_AT_ONCE };
        while now >= self.fetch_at && !(self.to_fetch.is_empty() && self.to_mend.is_empty()) {
            let under_way: Vec<_> = self.relays.confirmed().map(|link| link.state.fetches.len()).collect();
            if under_way.is_empty() || under_way.iter().sum::<usize>() >= at_once {
                return;
            }
            let Some(wanted) = self.next_gap(shelf).or_else(|| self.next_batch(shelf)) else { return };
            self.questions += 1;
            let (number, turn) = (self.questions, self.questions as usize % under_way.len());
            let Some(link) = self.relays.confirmed().nth(turn) else { return };
            self.fetching.extend(&wanted.samples);
            link.state.fetches.push((Question::new(number, now), wanted.samples.clone()));
            out.send(link.id, &ToRelay::Fetch { number, wanted });
        }
    }

    fn next_gap(&self, shelf: &Shelf) -> Option<Wanted> {
        let sample = *self.to_mend.keys().find(|sample| !self.fetching.contains(sample))?;
        let gap = shelf.first_gap(sample)?;
        Some(Wanted { samples: vec![sample], span: Some(gap.start..gap.end.min(gap.start + MEND_BYTES)) })
    }

    fn next_batch(&mut self, shelf: &Shelf) -> Option<Wanted> {
        let most_samples = if self.drought.is_long() { 1 } else { MAX_FETCH_SAMPLES };
        let most_bytes =
            (self.window.window_bytes() / FETCHES_AT_ONCE as u64).clamp(LEAST_FETCH_BYTES, MOST_FETCH_BYTES);
        let in_flight: u64 = self.fetching.iter().map(|&sample| shelf.most_bytes(sample)).sum();
        let (mut samples, mut bytes) = (Vec::new(), 0);
        while let Some(&sample) =
            self.to_fetch.front().filter(|_| bytes < most_bytes && samples.len() < most_samples)
        {
            if shelf.intake.wants(sample) && !self.fetching.contains(&sample) {
                if !shelf.intake.may_fetch(sample, in_flight + bytes) {
                    break;
                }
                bytes += shelf.most_bytes(sample);
                samples.push(sample);
            }
            self.to_fetch.pop_front();
        }
        (!samples.is_empty()).then_some(Wanted { samples, span: None })
    }
}

impl Feed {
    fn receive(&mut self, now: Time, body: &[u8], shelf: &mut Shelf) -> Result<(), DecodeError> {
        let (question, number) = match message::decode_head(body)? {
            (FromRelay::Frames, tail) => {
                self.consumed_bytes += body.len() as u64;
                for frame in frames(tail) {
                    if let Some(mut block) = self.assembler.accept(now, frame?) {
                        shelf.receive(now, &mut block)?;
                        self.assembler.recycle(block);
                    }
                }
                return Ok(());
            }
            (FromRelay::Repaired { block }, _) => {
                self.assembler.answered(block..=block);
                return Ok(());
            }
            (FromRelay::SenderGone { sender }, _) => {
                self.assembler.answered(BlockId::all_from(sender));
                return Ok(());
            }
            (FromRelay::Probed { number }, _) => (self.probe.as_mut(), number),
            (FromRelay::Fetched { number }, _) => (
                self.fetches
                    .iter_mut()
                    .map(|(question, _)| question)
                    .find(|question| question.number == number),
                number,
            ),
            _ => return Err(Malformed("message from a relay").into()),
        };
        if let Some(question) = question.filter(|question| question.number == number) {
            question.answered_at = Some(now);
        }
        Ok(())
    }
}
