use std::{
    io::{Write, stdout},
    time::Duration,
};

use anyhow::{Result, bail};
use ipnet::Ipv4Net;
use reshuffle_multicast::groups::Groups;
use reshuffle_program::{flags, host, security::SecurityFlags, units};
use reshuffle_wire::access::Role;

use crate::network_check::{
    sender::{self, MIN_MTU},
    worker,
};

const PROBLEMS_FOUND: u8 = 1;
const ON_SENDER: &str = "On the sender's machine";
const ON_WORKER: &str = "On each worker's machine";

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if it found no problem, 1 if it found one, and 2 if it could not run.")]
pub struct Args {
    /// The interface for multicast [default: the one over which sender and worker connect]
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// How long to wait for the other machines to start
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = units::duration)]
    wait: Duration,

    /// Wait here for the workers. Multicast goes to the UDP port of the same number
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address, help_heading = ON_SENDER)]
    listen: Option<String>,
    /// How many workers take part
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..), help_heading = ON_SENDER)]
    workers: Option<u16>,
    /// The rate to send at, headers included: one sender's share of the job's, such as 10Gbit
    #[arg(long, value_parser = units::bits_per_second, help_heading = ON_SENDER)]
    rate: Option<u64>,
    /// How long to send at that rate. A switch with no querier may forget its groups only after 5 minutes
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = units::duration, help_heading = ON_SENDER)]
    duration: Duration,
    /// The addresses that the groups may have
    #[arg(long, value_name = "ADDRESS/BITS", default_value = "239.192.0.0/16", help_heading = ON_SENDER)]
    multicast_range: Ipv4Net,
    /// The most groups that the switches can hold. With 127, 1093 or 5461, a worker's port carries about 54%,
    /// 41% or 34% of the stream
    #[arg(long, value_name = "N", default_value_t = 2048, value_parser = clap::value_parser!(u32).range(1..), help_heading = ON_SENDER)]
    max_groups: u32,
    /// The largest packet to try, if the interface allows it
    #[arg(long, value_name = "BYTES", default_value_t = 9000, value_parser = clap::value_parser!(u16).range(MIN_MTU as i64..), help_heading = ON_SENDER)]
    mtu: u16,
    /// One more than the routers that multicast may cross
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..), help_heading = ON_SENDER)]
    ttl: u8,
    /// Print JSON, for programs
    #[arg(long, help_heading = ON_SENDER)]
    json: bool,

    /// Where the sender listens
    #[arg(long, alias = "sender-address", value_name = "HOST:PORT", conflicts_with = "listen", value_parser = flags::address, help_heading = ON_WORKER)]
    sender: Option<String>,
    /// The worker's name, which decides its groups [default: the host name]
    #[arg(long, value_parser = flags::node_name, help_heading = ON_WORKER)]
    name: Option<String>,

    #[command(flatten)]
    security: SecurityFlags,
}

pub fn run(mut args: Args) -> Result<()> {
    host::allow_many_files();
    let problems = match args.sender.take() {
        Some(sender) => as_worker(sender, args)?,
        None => as_sender(args)?,
    };
    if problems > 0 {
        reshuffle_program::host::exit(PROBLEMS_FOUND);
    }
    Ok(())
}

/// Returns how many problems there are.
fn as_sender(args: Args) -> Result<usize> {
    let (Some(listen), Some(workers), Some(bits_per_second)) = (args.listen, args.workers, args.rate) else {
        bail!("give --listen, --workers and --rate on a sender's machine, and --sender on each worker's");
    };
    let report = sender::run(&sender::Settings {
        listen,
        workers: workers.into(),
        wait: args.wait,
        bits_per_second,
        duration: args.duration,
        groups: Groups::within(args.multicast_range, args.max_groups)?,
        interface: args.interface,
        mtu: args.mtu.into(),
        ttl: args.ttl,
        security: args.security.load(&[Role::Sender])?,
    })?;
    if args.json {
        writeln!(stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(stdout(), "{report}")?;
    }
    Ok(report.problems.len())
}

fn as_worker(sender: String, args: Args) -> Result<usize> {
    let host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
    let problems = worker::run(&worker::Settings {
        sender,
        name: args.name.unwrap_or_else(host_name),
        interface: args.interface,
        wait: args.wait,
        security: args.security.load(&[Role::Worker])?,
    })?;
    for problem in &problems {
        writeln!(stdout(), "problem: {problem}")?;
    }
    if problems.is_empty() {
        writeln!(stdout(), "no problem found")?;
    }
    Ok(problems.len())
}
