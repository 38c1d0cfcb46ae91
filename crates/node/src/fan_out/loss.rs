//! Imitates frame loss on the path to one worker, for `--loss`. It is a Gilbert model: whether a frame is lost
//! depends only on whether the last one was.

use std::ops::Range;

use bytes::Bytes;
use reshuffle_marks::mark;
use reshuffle_wire::{
    control::Loss,
    frame::frames,
    half::Half,
    message::{LENGTH_BYTES, decode_head},
    relay::{FromRelay, frames_head},
};
use twox_hash::XxHash3_64;

use crate::machine::Pieces;

#[derive(Default)]
pub struct LossyPath {
    seed: u64,
    draws: u64,
    chance_after_delivery: f64,
    chance_after_loss: f64,
    last_was_lost: bool,
}

impl LossyPath {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    pub fn configure(&mut self, loss: &Loss, worker: &str) {
        let own = loss.by_worker.iter().find(|(name, _)| name == worker);
        let rate = own.map_or(loss.rate, |(_, rate)| *rate);
        (self.chance_after_delivery, self.chance_after_loss) = if loss.burst_frames > 1.0 && rate < 1.0 {
            // Runs of losses start just often enough for the long-run rate to be `rate`.
            (rate / (1.0 - rate) / loss.burst_frames, 1.0 - 1.0 / loss.burst_frames)
        } else {
            (rate, rate)
        };
    }

    /// What arrives of a message of frames: a head, and the runs of frames between the losses.
    pub fn carry(&mut self, message: &Bytes) -> Option<(Bytes, Pieces)> {
        if self.chance_after_delivery <= 0.0 {
            return Some((message.clone(), Pieces::new()));
        }
        let (_, sent) = decode_head::<FromRelay>(&message[LENGTH_BYTES..]).ok()?;
        let (mut runs, mut run) = (Pieces::new(), 0..0);
        let mut keep = |run: Range<usize>| {
            if !run.is_empty() {
                runs.push(message.slice_ref(&sent[run]));
            }
        };
        for frame in frames(sent).flatten() {
            let end = run.end + frame.bytes.len();
            if self.loses_next() {
                keep(std::mem::replace(&mut run, end..end));
            }
            run.end = end;
        }
        keep(run);
        (!runs.is_empty()).then(|| (frames_head(runs.iter().map(Bytes::len).sum()).into(), runs))
    }

    /// As [`Self::carry`]. A half is one frame.
    pub fn carry_half(&mut self, Half { head, tail }: &Half) -> Option<(Bytes, Pieces)> {
        let is_lost = self.chance_after_delivery > 0.0 && self.loses_next();
        mark!("half of a block is lost", is_lost);
        mark!("half of a block is passed on", !is_lost);
        (!is_lost).then(|| (head.clone(), (!tail.is_empty()).then(|| tail.clone()).into_iter().collect()))
    }

    pub fn loses_next(&mut self) -> bool {
        self.draws += 1;
        let draw = (XxHash3_64::oneshot_with_seed(self.seed, &self.draws.to_le_bytes()) >> 11) as f64
            / (1u64 << 53) as f64;
        self.last_was_lost =
            draw < if self.last_was_lost { self.chance_after_loss } else { self.chance_after_delivery };
        self.last_was_lost
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_wire::{
        frame::{BlockId, Incarnation},
        pool::Pool,
        repair::SentBlock,
    };

    use super::*;

    /// The rate and the mean length of a run of losses.
    fn measure(loss: &Loss, worker: &str) -> (f64, f64) {
        let mut path = LossyPath::new(7);
        path.configure(loss, worker);
        let lost: Vec<bool> = (0..1_000_000).map(|_| path.loses_next()).collect();
        let losses = lost.iter().filter(|lost| **lost).count() as f64;
        (losses / 1e6, losses / lost.windows(2).filter(|pair| pair == &[true, false]).count() as f64)
    }

    #[test]
    fn exactly_the_frames_that_are_not_lost_arrive_and_none_is_copied() {
        let block =
            SentBlock::new(BlockId { sender: Incarnation(1), number: 2 }, &[3; 500_000], &Pool::default());
        let [mut path, mut twin] = [7, 7].map(LossyPath::new);
        let loss = Loss { rate: 0.3, ..Loss::default() };
        [&mut path, &mut twin].into_iter().for_each(|path| path.configure(&loss, "w0"));
        let (_, sent) = decode_head::<FromRelay>(&block.message()[LENGTH_BYTES..]).unwrap();
        let spared = frames(sent).flatten().filter(|_| !twin.loses_next());
        let spared = spared.map(|frame| frame.bytes).collect::<Vec<_>>().concat();

        let (head, runs) = path.carry(block.message()).unwrap();
        assert!(head == frames_head(spared.len()) && runs.concat() == spared);
        assert!(runs.iter().all(|run| sent.as_ptr_range().contains(&run.as_ptr())));
    }

    #[test]
    fn rates_and_bursts_are_as_asked() {
        let loss = Loss { rate: 0.01, burst_frames: 8.0, by_worker: vec![("w1".into(), 0.2)] };
        for (worker, expected) in [("w0", 0.01), ("w1", 0.2)] {
            let (rate, burst) = measure(&loss, worker);
            assert!((rate / expected - 1.0).abs() < 0.1 && (burst - 8.0).abs() < 0.8, "{rate} {burst}");
        }
    }
}
