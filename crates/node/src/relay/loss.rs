//! Frame loss on the path to one worker: a two-state chain whose bad state drops every frame.

use bytes::Bytes;
use reshuffle_wire::{
    control::Loss,
    frame::frames,
    message::{LENGTH_BYTES, decode_head},
    relay::{FromRelay, frames_head},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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
            // Bursts start just often enough for the long-run rate to be `rate`.
            (rate / (1.0 - rate) / loss.burst_frames, 1.0 - 1.0 / loss.burst_frames)
        } else {
            (rate, rate)
        };
    }

    /// What arrives of a message of frames.
    pub fn carry(&mut self, message: &Bytes) -> Option<Bytes> {
        if self.chance_after_delivery <= 0.0 {
            return Some(message.clone());
        }
        let (_, sent) = decode_head::<FromRelay>(&message[LENGTH_BYTES..]).ok()?;
        let arrived: Vec<_> =
            frames(sent).flatten().filter(|_| !self.loses_next()).map(|frame| frame.bytes).collect();
        let bytes = arrived.iter().map(|frame| frame.len()).sum();
        if bytes == sent.len() {
            return Some(message.clone());
        }
        let mut thinned = frames_head(bytes);
        arrived.into_iter().for_each(|frame| thinned.extend_from_slice(frame));
        (bytes > 0).then(|| thinned.into())
    }

    fn loses_next(&mut self) -> bool {
        self.draws += 1;
        let draw =
            (xxh3_64_with_seed(&self.draws.to_le_bytes(), self.seed) >> 11) as f64 / (1u64 << 53) as f64;
        self.last_was_lost =
            draw < if self.last_was_lost { self.chance_after_loss } else { self.chance_after_delivery };
        self.last_was_lost
    }
}

#[cfg(test)]
mod tests {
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
    fn rates_and_bursts_are_as_asked() {
        let loss = Loss { rate: 0.01, burst_frames: 8.0, by_worker: vec![("w1".into(), 0.2)] };
        for (worker, expected) in [("w0", 0.01), ("w1", 0.2)] {
            let (rate, burst) = measure(&loss, worker);
            assert!((rate / expected - 1.0).abs() < 0.1 && (burst - 8.0).abs() < 0.8, "{rate} {burst}");
        }
    }
}
