//! What the ticks of an epoch put on the link, from a systematic sample of their braids.

use reshuffle_plan::{
    Broadcast,
    grid::{Band, Stretch, Tick},
};

use super::Bands;
use crate::traffic::{Traffic, TrafficMeter};

/// An epoch with no more braids is counted whole.
const SAMPLED_BRAIDS: f64 = 4096.0;

impl Bands<'_> {
    /// Heavy bands get more of the sample.
    pub(super) fn stream(&self, ticks: &[&Stretch]) -> Traffic {
        let bytes = |stretch: &Stretch| self.grid.bytes_of(self.grid.band(stretch.band)) as f64;
        let (all_bytes, readers) = (ticks.iter().map(|it| bytes(it)).sum::<f64>(), self.grid.readers());
        let (mut meter, mut traffic, mut owed) = (TrafficMeter::new(self.job), Traffic::default(), 0.5);
        for stretch in ticks {
            let due =
                SAMPLED_BRAIDS * f64::max(bytes(stretch) / all_bytes.max(1.0), 1.0 / ticks.len() as f64);
            owed += due.min(1.0);
            if owed < 1.0 {
                continue;
            }
            owed -= 1.0;
            let (band, counted) = (self.grid.band(stretch.band), (due.ceil() as u32).min(readers));
            let stands_for = f64::from(readers) / f64::from(counted) / due.min(1.0);
            // Casts are random, so the first braids are as good a sample as any.
            for block in (0..counted).flat_map(|braid| self.blocks(band, stretch.tick, braid)) {
                traffic = traffic + meter.broadcast(&block).times(stands_for);
            }
        }
        traffic
    }

    /// One braid number's share of a tick.
    fn blocks(&self, band: Band, tick: Tick, braid: u32) -> Vec<Broadcast> {
        if tick == 0 {
            return (0..band.shape().rows()).filter_map(|row| self.fill(band, row, braid)).collect();
        }
        let times =
            band.shape().packets().chunk_by(|one, other| one.0 == other.0).map(|packets| packets[0].0);
        let stays = |block: &Broadcast| {
            let keeper = || self.grid.reader_of(block.samples[0], tick - 1).map(|it| self.dealing.worker(it));
            band.shape().roles() == 1
                && self.job.spec.has_plain_epochs()
                && block.receivers.iter().all(|&it| keeper() == Some(it))
        };
        let listener = |reader| Some(self.dealing.worker(reader));
        let block = |now| band.braids(tick as i64 - i64::from(now)).block(braid, now, listener);
        times.filter_map(block).filter(|block| !stays(block)).collect()
    }

    /// A sample of a band's first tick, plain, to as many of its coming readers as the layout has copies.
    fn fill(&self, band: Band, row: u32, reader: u32) -> Option<Broadcast> {
        let (sample, shape) = (band.sample(0, row, reader)?, band.shape());
        let copies = Tick::from((shape.disk().full + row) / shape.rows());
        let readers = (0..copies).filter_map(|tick| self.grid.reader_of(sample, tick));
        let mut receivers = Vec::from_iter(readers.map(|reader| self.dealing.worker(reader)));
        receivers.sort_unstable();
        receivers.dedup();
        Some(Broadcast::plain(sample, receivers.into()))
    }
}
