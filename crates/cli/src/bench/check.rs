//! Whether the slices that trainers have read make up their epoch.

use anyhow::{Result, ensure};
use reshuffle_corpus::Manifest;
use reshuffle_plan::{
    Epoch, JobSpec,
    grid::{Grid, Weight},
};

use super::trainer::Checksum;

/// `corpus` is the checksum of all training samples.
pub fn epoch(
    spec: &JobSpec,
    manifest: &Manifest,
    corpus: Checksum,
    epoch: Epoch,
    slices: &[Checksum],
) -> Result<()> {
    let (workers, mut expected) = (slices.len() as u64, corpus);
    let mut lengths = corpus.samples / workers..=corpus.samples / workers + 1;
    if let Some(settings) = &spec.grid {
        let (grid, readers) = (Grid::new(spec), Vec::from_iter(0..settings.readers));
        let order = grid.order(epoch.wrapping_add(settings.epoch_offset));
        if settings.schedule.is_some() || settings.sources.iter().any(|source| source.weight != Weight::ONE) {
            expected = Checksum::of_samples(manifest, order.slice(&readers, 0).map(|it| it.sample))?;
        }
        let (steps, readers) = (u64::from(order.steps()), readers.len() as u64);
        let holes = steps * readers - expected.samples;
        lengths = (readers / workers * steps).saturating_sub(holes)..=readers.div_ceil(workers) * steps;
    }
    let read = slices.iter().copied().fold(Checksum::default(), Checksum::plus);
    ensure!(read == expected, "epoch {epoch}: the slices are not the corpus");
    ensure!(slices.iter().all(|it| lengths.contains(&it.samples)), "epoch {epoch}: the slices are uneven");
    Ok(())
}
