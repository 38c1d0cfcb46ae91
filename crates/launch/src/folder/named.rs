//! The folder of a job that has a name.

use std::path::Path;

use anyhow::{Result, ensure};
use reshuffle_wire::record::JobName;

use super::{claim::Claim, unnamed};
use crate::{LaunchFlags, place::Place};

/// Takes `root/NAME`, once any earlier launch has let go of it. Where a launcher starts several tasks on one host, the
/// others take `NAME+1` and so on, which no job can be named.
pub fn claim(root: &Path, name: &JobName, args: &LaunchFlags, place: &Place) -> Result<Claim> {
    ensure!(
        unnamed::number_of(name.as_str()).is_none(),
        "--job {name} is the name of an unnamed job's folder; give another"
    );
    let path = match place.local_rank {
        0 => root.join(name.as_str()),
        task => root.join(format!("{name}+{task}")),
    };
    let advice = "a trial takes another --job, and a launch's second machine on this host another --dir";
    let claim = Claim::after_the_launch_in(&path, args, advice, || true)?.expect("it waits for any holder");
    let held = claim.contents.last.as_ref().and_then(|last| last.name()).unwrap_or(name);
    ensure!(held == name, "{} holds the job {held}; move it back, or give another --job", path.display());
    Ok(claim)
}
