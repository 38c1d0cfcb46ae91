//! A job that an earlier release has left with two places for its manifest.

use anyhow::{Result, bail};
use reshuffle_master::Saved;

/// The nodes' protocol of 0.5.0. Up to that, a job could be given another place without its record taking that.
const LAST_WITH_TWO_PLACES: u8 = 24;

/// For a master with no `--manifest`. Fails if the last one in its folder had another than the record.
pub fn rule_out_two_places(saved: &Saved) -> Result<()> {
    let (home, last) =
        (saved.holder.record().and_then(|it| it.payload.home.as_ref()), &saved.logbook.corpus.pinned);
    let is_old = saved.logbook.protocol.is_none_or(|it| it <= LAST_WITH_TWO_PLACES);
    let Some(home) = home.filter(|&it| is_old && !last.is_empty() && it != last) else { return Ok(()) };
    bail!(
        "the job's record names {home}, and its last master here had --manifest {last}; give --manifest {home} or, if \
         it has moved, --manifest {last} --moved-from {home}"
    )
}
