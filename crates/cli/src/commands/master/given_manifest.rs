//! A master that is started by hand needs its `--manifest` to exist. If it made one, a mistyped place or a share that is
//! not mounted would look like a first start, and the job would go on without the changes that lie beside the real one.

use std::{thread, time::Duration};

use anyhow::{Result, bail};
use reshuffle_program::pinning::ManifestPlace;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Returns once a sound manifest is there. If there is none, it fails, unless it `keeps_trying`.
pub fn require(place: &ManifestPlace, keeps_trying: bool) -> Result<()> {
    let line = format!(
        "there is no manifest at {place}; mount its share, or correct --manifest. Only for a new job, make it with \
         `reshuffle index CORPUS --manifest {place}`"
    );
    let mut has_warned = false;
    while place.find()?.is_none() {
        if !keeps_trying {
            bail!(line);
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!("waiting for the manifest: {line}");
        }
        thread::sleep(LOOK_EVERY);
    }
    Ok(())
}
