//! `reshuffle check-network`: would this network carry a job's stream by multicast?
//!
//! One process plays the [`sender`], and one on each worker's machine plays that [`worker`]. They talk over
//! TCP ([`control`]), while the sender multicasts [`probe`]s. The sender collects what each worker has counted
//! into a [`report`], and names each of the [`problems`] that it shows.

mod control;
mod pacer;
mod probe;
mod problems;
mod report;
pub mod sender;
pub mod worker;

use std::{net::IpAddr, time::Duration};

use anyhow::{Context, Result};
use reshuffle_shell::{multicast::Interface, security::Security};
use rustix::time::{ClockId, clock_gettime};

/// The interface that the user named, or else the one with this end of the connection.
fn choose_interface(named: Option<&str>, local: IpAddr, security: &Security) -> Result<Interface> {
    let interface = named.map_or_else(|| Interface::with_address(local), Interface::named);
    let interface =
        interface.context("cannot choose an interface for multicast; give another --interface")?;
    security.permit((interface.address, 0).into())?;
    Ok(interface)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
