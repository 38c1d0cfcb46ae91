use anyhow::{Result, bail};
use reshuffle_program::{host, nodes::RelaySettings};
use reshuffle_relay::{Relay, RelayConfig};
use reshuffle_wire::access::Role;

use super::node;

pub fn run(args: RelaySettings) -> Result<()> {
    let job = args.node.job.name().cloned();
    let (identity, mut network, masters) = node::begin_following(Role::Relay, args.name, args.node)?;
    let bound = node::listen(&mut network, args.listen.as_deref().unwrap_or("127.0.0.1:0"))?;
    let address = match args.advertise {
        Some(host) => format!("{host}:{}", bound.port()),
        None if bound.ip().is_unspecified() => {
            bail!("others cannot dial {bound}; give --advertise this machine's name")
        }
        None => bound.to_string(),
    };
    network.security().permit_later(&address)?;
    node::serve(
        network,
        &mut Relay::new(RelayConfig { identity, job, masters, address, memory: host::memory() }),
    )
}
