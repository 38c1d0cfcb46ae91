//! The capped link itself: one message crosses at a time, and takes as long as its bytes need. Repairs go first.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use reshuffle_node::{LinkId, Time};
use reshuffle_wire::{
    frame::BlockId,
    message::{self, LENGTH_BYTES, Malformed},
    relay::{Address, Envelope, FromRelay, Purpose},
};

/// The senders' windows together hold this much of the link, which keeps it busy while a sender is off its core.
const WINDOW_SECONDS: f64 = 0.1;
/// A credit is granted so long before the link is free for its burst, which is time for a far sender to bring it.
const CREDIT_LEAD_SECONDS: f64 = 0.25;
/// For all senders and relays together.
const MIN_WINDOW_BYTES: u64 = 64 << 10;
/// For one sender at one relay.
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// For all senders at one relay. What waits here takes memory, and can no longer go through a faster relay.
const MAX_ALL_WINDOWS_BYTES: u64 = 64 << 20;
const MAX_WAITING_REPAIR_BYTES: u64 = 64 << 20;
pub const MAX_WAITING_REPAIRS: usize = 1 << 16;
const MAX_WAITING_OTHERS: usize = 1 << 20;

/// A sender's message that waits for the link.
pub struct Waiting {
    pub sender: LinkId,
    pub arrived: Time,
    /// Of the release that was coming then.
    pub serial: Option<u64>,
    pub content: Content,
    /// It is a burst that came against a credit.
    pub has_credit: bool,
}

/// The two ends take no time on the link. They queue only to stay behind their frames.
pub enum Content {
    Burst { envelope: Envelope, frames: Bytes, link_bytes: u64 },
    EndOfFetch { ticket: u64 },
    EndOfRepair { asker: Address, block: BlockId },
}

impl Content {
    /// Checks that workers would read `frames` as one message of frames.
    pub fn burst(envelope: Envelope, frames: Bytes) -> Result<Self, Malformed> {
        let (prefix, body) = frames.split_first_chunk::<LENGTH_BYTES>().ok_or(Malformed("burst"))?;
        let is_frames = matches!(message::decode_head(body), Ok((FromRelay::Frames, _)));
        if !is_frames || message::body_length(*prefix)? != body.len() {
            return Err(Malformed("burst"));
        }
        // A broadcast counts once, with all that its sender says about it.
        let link_bytes = (frames.len() + envelope.link_bytes()) as u64;
        Ok(Self::Burst { envelope, frames, link_bytes })
    }

    pub fn purpose(&self) -> Purpose {
        match self {
            Self::Burst { envelope, .. } => envelope.purpose,
            Self::EndOfFetch { .. } => Purpose::Fetch,
            Self::EndOfRepair { .. } => Purpose::Repair,
        }
    }

    fn link_bytes(&self) -> u64 {
        match self {
            Self::Burst { link_bytes, .. } => *link_bytes,
            Self::EndOfFetch { .. } | Self::EndOfRepair { .. } => 0,
        }
    }
}

/// This relay's part of the job's `--rate`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cap {
    /// The master has yet to say.
    #[default]
    Unknown,
    Unlimited,
    BitsPerSecond(u64),
}

#[derive(Default)]
pub struct SharedLink {
    cap: Cap,
    repairs: VecDeque<Waiting>,
    repair_bytes: u64,
    /// The stream and the fetches. The senders' windows bound their bursts.
    others: VecDeque<Waiting>,
    /// When the last message finished crossing. Idle time is not saved up, so the cap holds over any span.
    free_at: Time,
    /// How much of the next message had crossed by then, at earlier rates.
    paid_bytes: f64,
}

impl SharedLink {
    pub fn cap(&self) -> Cap {
        self.cap
    }

    pub fn set_cap(&mut self, bits_per_second: Option<u64>) {
        self.cap = bits_per_second.map_or(Cap::Unlimited, |rate| Cap::BitsPerSecond(rate.max(1)));
    }

    /// Settles the time so far at the present rate, so that a new one holds only from `now` on.
    pub fn settle(&mut self, now: Time) {
        if let Some((next, began)) = self.next_and_start() {
            self.paid_bytes = self.crossed_bytes(now, began).min(next.content.link_bytes() as f64);
            self.free_at = now;
        }
    }

    fn crossed_bytes(&self, now: Time, began: Time) -> f64 {
        let Cap::BitsPerSecond(rate) = self.cap else { return 0.0 };
        self.paid_bytes + now.saturating_sub(began).as_secs_f64() * rate as f64 / 8.0
    }

    /// How much more may be called for by credits. Other bursts do not count, or they could keep those out for good.
    pub fn room_for_credits(&self, now: Time) -> u64 {
        let lead_bytes = match self.cap {
            Cap::Unknown => 0,
            Cap::Unlimited => MAX_ALL_WINDOWS_BYTES,
            Cap::BitsPerSecond(rate) => {
                ((rate as f64 / 8.0 * CREDIT_LEAD_SECONDS) as u64).clamp(1, MAX_ALL_WINDOWS_BYTES)
            }
        };
        let waiting = self.others.iter().filter(|it| it.has_credit).map(|it| it.content.link_bytes());
        let crossing = self.next_and_start().filter(|(next, _)| next.has_credit);
        let crossed_bytes = crossing.map_or(0, |(_, began)| self.crossed_bytes(now, began) as u64);
        lead_bytes.saturating_sub(waiting.sum::<u64>().saturating_sub(crossed_bytes))
    }

    /// How much each sender should have waiting here. All senders and relays share one link's worth of queue,
    /// so the time that it takes to drain does not grow with their number.
    pub fn window_bytes(&self, senders: u64, relays: u64) -> u64 {
        let all_bytes = match self.cap {
            Cap::Unknown => return 0,
            Cap::Unlimited => MAX_ALL_WINDOWS_BYTES,
            Cap::BitsPerSecond(rate) => {
                ((rate as f64 / 8.0 * WINDOW_SECONDS) as u64).max(MIN_WINDOW_BYTES / relays)
            }
        };
        (all_bytes / senders.max(1)).clamp(1, MAX_WINDOW_BYTES)
    }

    /// Queues a message, or hands it back if there is no room.
    pub fn push(&mut self, message: Waiting) -> Option<Content> {
        if message.content.purpose() == Purpose::Repair {
            if self.repair_bytes >= MAX_WAITING_REPAIR_BYTES || self.repairs.len() >= MAX_WAITING_REPAIRS {
                return Some(message.content);
            }
            self.repair_bytes += message.content.link_bytes();
            self.repairs.push_back(message);
        } else {
            if matches!(message.content, Content::EndOfFetch { .. })
                && self.others.len() >= MAX_WAITING_OTHERS
            {
                return Some(message.content);
            }
            self.others.push_back(message);
        }
        None
    }

    /// Drops the stream and the fetches of a sender that has gone. Another will be given that work.
    pub fn drop_sender(&mut self, sender: LinkId) {
        self.others.retain(|message| message.sender != sender);
        self.forget_payment_if_idle();
    }

    fn forget_payment_if_idle(&mut self) {
        if self.next_and_start().is_none() {
            self.paid_bytes = 0.0;
        }
    }

    /// Repairs outlast their senders, and go to whoever has their receiver's name by then.
    pub fn drop_repairs(&mut self) {
        self.repairs.clear();
        self.repair_bytes = 0;
        self.forget_payment_if_idle();
    }

    /// Drops a sender's bursts of the stream, and returns how much of its window they took.
    pub fn withdraw_stream(&mut self, sender: LinkId) -> u64 {
        let mut bytes = 0;
        self.others.retain(|message| match &message.content {
            Content::Burst { envelope, frames, .. }
                if message.sender == sender && envelope.purpose == Purpose::Stream =>
            {
                bytes += frames.len() as u64;
                false
            }
            _ => true,
        });
        self.forget_payment_if_idle();
        bytes
    }

    pub fn has_stream_waiting(&self) -> bool {
        self.others.iter().any(|message| message.content.purpose() == Purpose::Stream)
    }

    /// The next message, and when the link turned to it or was last settled.
    fn next_and_start(&self) -> Option<(&Waiting, Time)> {
        let next = self.repairs.front().or(self.others.front())?;
        // A repair that jumps the queue starts when the queue began to wait, or that time would be wasted.
        let waiting_since = self.others.front().map_or(next.arrived, |first| first.arrived.min(next.arrived));
        Some((next, self.free_at.max(waiting_since)))
    }

    /// When the next message will have crossed.
    pub fn next_crossing(&self) -> Option<Time> {
        let (next, began) = self.next_and_start()?;
        let Cap::BitsPerSecond(rate) = self.cap else { return Some(began) };
        let left_bytes = (next.content.link_bytes() as f64 - self.paid_bytes).max(0.0);
        Some(began + Duration::from_secs_f64(left_bytes * 8.0 / rate as f64))
    }

    /// Removes the next message, if it has crossed by `now`. While the link is `paused`, only repairs cross.
    pub fn pop_crossed(&mut self, now: Time, paused: bool) -> Option<Waiting> {
        if paused && self.repairs.is_empty() {
            self.free_at = now;
            return None;
        }
        self.free_at = self.next_crossing().filter(|&at| at <= now)?;
        let crossed = self.pop()?;
        self.paid_bytes = (self.paid_bytes - crossed.content.link_bytes() as f64).max(0.0);
        self.forget_payment_if_idle();
        Some(crossed)
    }

    fn pop(&mut self) -> Option<Waiting> {
        let Some(repair) = self.repairs.pop_front() else { return self.others.pop_front() };
        self.repair_bytes -= repair.content.link_bytes();
        debug_assert!(!self.repairs.is_empty() || self.repair_bytes == 0);
        Some(repair)
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_wire::relay::{Receivers, frames_head};

    use reshuffle_node::fan_out::Counters;

    use super::*;
    use reshuffle_node::machine::ms;

    /// A burst takes 1,000 bytes of the link.
    fn burst(purpose: Purpose, arrived: Time) -> Waiting {
        let envelope = Envelope { to: Receivers::Everybody, purpose, payload_bytes: 900 };
        let message_bytes = 1000 - envelope.link_bytes();
        let mut frames = frames_head(message_bytes - frames_head(0).len());
        frames.resize(message_bytes, 0);
        Waiting {
            sender: LinkId(1),
            arrived,
            serial: None,
            content: Content::burst(envelope, frames.into()).unwrap(),
            has_credit: false,
        }
    }

    fn link_of_8_mbit() -> (SharedLink, Counters) {
        (SharedLink { cap: Cap::BitsPerSecond(8_000_000), ..SharedLink::default() }, Counters::default())
    }

    fn crossed(link: &mut SharedLink, counters: &mut Counters, now: Time) -> usize {
        let mut bursts = 0;
        while let Some(Waiting { content: Content::Burst { envelope, link_bytes, .. }, .. }) =
            link.pop_crossed(now, false)
        {
            counters.count_burst(&envelope, link_bytes, None);
            bursts += 1;
        }
        bursts
    }

    #[test]
    fn nothing_crosses_early_and_idle_time_is_not_saved_up() {
        let (mut link, mut counters) = link_of_8_mbit();
        for _ in 0..10 {
            link.push(burst(Purpose::Stream, ms(5000)));
        }
        assert_eq!([5000, 5003, 5100].map(|now| crossed(&mut link, &mut counters, ms(now))), [0, 3, 7]);
        assert_eq!((counters.tally().link_bytes, counters.tally().payload_bytes), (10_000, 9000));
    }

    #[test]
    fn a_new_rate_holds_only_for_the_rest_of_a_burst() {
        for (rate, crosses_at) in [(32_000_000, 625), (4_000_000, 1500)] {
            let (mut link, _) = link_of_8_mbit();
            link.push(burst(Purpose::Stream, ms(0)));
            link.settle(Duration::from_micros(500));
            link.set_cap(Some(rate));
            assert_eq!(link.next_crossing(), Some(Duration::from_micros(crosses_at)));
        }
    }

    #[test]
    fn repairs_go_first_and_are_charged_like_the_rest() {
        let (mut link, mut counters) = link_of_8_mbit();
        link.push(burst(Purpose::Stream, ms(0)));
        link.push(burst(Purpose::Repair, ms(0)));
        assert_eq!((crossed(&mut link, &mut counters, ms(1)), counters.tally().repair_bytes), (1, 1000));
    }

    #[test]
    fn senders_share_a_window_and_have_none_before_the_cap_is_known() {
        assert_eq!(SharedLink::default().window_bytes(1, 1), 0);
        let (link, _) = link_of_8_mbit();
        assert_eq!([1, 2, 5].map(|senders| link.window_bytes(senders, 1)), [100_000, 50_000, 20_000]);
        let uncapped = SharedLink { cap: Cap::Unlimited, ..SharedLink::default() };
        assert_eq!([1, 4, 64].map(|senders| uncapped.window_bytes(senders, 1) >> 20), [16, 16, 1]);
    }
}
