//! A master that is started by hand needs its `--manifest` to exist. If it made one, a mistyped place or a share that is
//! not mounted would look like a first start, and the job would go on without the changes that lie beside the real one.

use std::{thread, time::Duration};

use anyhow::{Result, bail};
use reshuffle_master::Expected;
use reshuffle_program::{indexing::was_left_by_an_old_node, pinning::ManifestPlace, views::ViewName};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Returns once a sound manifest is there, and its view if one is named. If there is none, it fails, unless it `keeps_trying`.
pub fn require(place: &ManifestPlace, view: Option<&ViewName>, keeps_trying: bool) -> Result<()> {
    let no_manifest = format!(
        "there is no manifest at {place}; mount its share, or correct --manifest. Only for a new job, make it with \
         `reshuffle index CORPUS --manifest {place}`"
    );
    let mut has_warned = false;
    loop {
        let line = match view {
            _ if place.find()?.is_none() => no_manifest.clone(),
            Some(name) if place.viewed_as(view).find()?.is_none() => place.no_view(name).to_string(),
            _ => return Ok(()),
        };
        if !keeps_trying {
            bail!(line);
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!("waiting for the manifest: {line}");
        }
        thread::sleep(LOOK_EVERY);
    }
}

/// Holds every record to this manifest or its view, be it from the master's folder, etcd or a worker.
pub fn insist_on(place: &ManifestPlace, view: Option<&ViewName>, expected: &mut Expected) -> Result<()> {
    let Some(given) = place.viewed_as(view).find()?.filter(|it| !was_left_by_an_old_node(it)) else {
        return Ok(());
    };
    expected.corpus = Some(given.digest());
    if view.is_none() {
        expected.replaced_corpora.extend(place.digests_set_aside()?);
    }
    Ok(())
}
