use anyhow::{Result, bail};
use reshuffle_program::{flags, host};
use reshuffle_relay::{Relay, RelayConfig};
use reshuffle_wire::access::Role;

use super::node;

#[derive(clap::Args)]
pub struct Args {
    /// A name that no other relay of the job has
    #[arg(long, default_value = "r0", value_parser = flags::node_name)]
    name: String,
    /// Port 0 takes a free one; the master tells everybody which
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0", value_parser = flags::address)]
    listen: String,
    /// The host name by which senders and workers reach this relay [default: the one it listens on]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    #[command(flatten)]
    node: node::FollowerFlags,
}

pub fn run(args: Args) -> Result<()> {
    let job = args.node.job.name().cloned();
    let (identity, mut network, masters) = args.node.begin(Role::Relay, args.name)?;
    let bound = node::listen(&mut network, &args.listen)?;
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
