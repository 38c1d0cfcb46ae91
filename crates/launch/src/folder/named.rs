//! The folder of a job that has a name.

use std::{path::Path, thread};

use anyhow::{Result, ensure};
use reshuffle_wire::{access::Role, record::JobName};

use super::{claim::Claim, contents::read_last_launch, unnamed};
use crate::{
    LaunchFlags,
    place::Place,
    wait::{ASK_AGAIN_AFTER, Wait},
};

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
    let awaited = format!(
        "an earlier launch of this job to end, which holds {}; stop it, or give --replace; a trial takes another \
         --job, and a launch's second machine on this host another --dir",
        path.display()
    );
    let may_replace = args.replace && args.security.has(Role::Operator)?;
    let operator = may_replace.then(|| args.security.load(&[Role::Operator])).transpose()?;
    // A later note would be of a launch that has begun meanwhile.
    let earlier = read_last_launch(&path);
    let mut wait = Wait::new(args.launch_timeout);
    loop {
        if let Some(claim) = Claim::try_new(&path)? {
            let held = claim.contents.last.as_ref().and_then(|last| last.name()).unwrap_or(name);
            ensure!(
                held == name,
                "{} holds the job {held}; move it back, or give another --job",
                path.display()
            );
            return Ok(claim);
        }
        wait.go_on(&awaited)?;
        if let Some((earlier, operator)) = earlier.as_ref().zip(operator.as_ref()) {
            earlier.ask_to_end(operator);
        }
        thread::sleep(earlier.as_ref().map_or(ASK_AGAIN_AFTER, |it| it.pause(ASK_AGAIN_AFTER)));
    }
}
