//! The `reshuffle` program. Each subcommand has a module in [`commands`].

mod bench;
mod cluster;
mod commands;
mod network_check;
mod run_argument;
#[cfg(test)]
mod settings_tests;
mod watch;

use std::ffi::OsString;

use clap::{
    CommandFactory, Parser, Subcommand,
    error::{ContextKind, ErrorKind},
};
use commands::{credentials, demo, index, master, members, plan, relay, sender, slice, status, up, worker};
use reshuffle_launch as launch;
use reshuffle_program::{REFUSED, host, huge_pages::HugePages, logging, nodes, settings};

#[global_allocator]
static ALLOCATOR: HugePages = HugePages;

/// The exit code for a change of membership that may last or not.
const UNCONFIRMED: u8 = 1;

/// A data loader for training on many machines. It reads your dataset once, and puts a new random
/// share of it on each machine's disk in every epoch.
#[derive(Parser)]
#[command(name = "reshuffle", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    settings: settings::SettingsFlags,
    #[command(flatten)]
    logs: logging::LogFlags,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole job on a generated corpus, coded and uncoded, and compare the two
    Demo(demo::Args),
    /// Start every node of a job on this machine, and stay in the foreground
    Up(up::Args),
    /// On each machine of a job: start its nodes, run a command, and stop them when that has ended
    Run(Box<launch::LaunchFlags>),
    /// Found a named job whose nodes you have started yourself, or give an unnamed one its name
    Init(commands::init::Args),
    /// Show the job now, and each past epoch
    Status(status::Args),
    /// Write one HTML page with plots of bytes, waits, repair and faults by epoch
    Report(commands::report::Args),
    /// Change the membership of epochs not yet released
    Members(members::Args),
    /// Add samples to a running job that has readers, or drop some
    Corpus(Box<commands::corpus::Args>),
    /// Drop samples from every job and view of a manifest, present or future, with no node running
    Takedown(commands::takedown::Args),
    /// Print a slice's keys in training order, with no node running
    Slice(slice::Args),
    /// Print the samples of some steps of a job with readers, from its flags, with no node running
    Show(Box<commands::show::Args>),
    /// Serve samples by key to Python's `reshuffle.open`
    #[command(hide = true)]
    Open(commands::open::Args),
    /// Build a corpus's manifest ahead of time, or bring it up to date
    Index(index::Args),
    /// Forecast a job's bytes, disk and period, by running the real planner with no payload
    Plan(plan::Args),
    /// Make the credentials that a job needs beyond loopback
    Credentials(credentials::Args),
    /// Test whether a network carries multicast: reach, MTU, loss, rate and buffers
    CheckNetwork(commands::check_network::Args),
    /// Run a real cluster, check every sample delivered, and report what it cost
    Bench(commands::bench::Args),
    /// Run one master
    Master(master::Args),
    /// Run one sender
    Sender(nodes::SenderSettings),
    /// Run one relay
    Relay(nodes::RelaySettings),
    /// Run one worker
    Worker(nodes::WorkerSettings),
    #[command(name = launch::keeper::SUBCOMMAND, hide = true)]
    Keeper(launch::keeper::Args),
}

fn main() {
    host::exit(exit_code())
}

fn exit_code() -> u8 {
    // Before an install can move it.
    _ = host::program();
    host::hear_of_children();
    let outcome = parse().and_then(|cli| {
        logging::start(cli.logs);
        dispatch(cli.command)
    });
    let error = match outcome {
        Ok(code) => return code,
        Err(error) => error,
    };
    // The reader of a pipe has seen enough, as with `| head`.
    if error
        .downcast_ref::<std::io::Error>()
        .is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
    {
        return 0;
    }
    logging::fatal(&format!("{error:#}"));
    if error.is::<run_argument::Unconfirmed>() { UNCONFIRMED } else { REFUSED }
}

fn parse() -> anyhow::Result<Cli> {
    let argv = Vec::from_iter(std::env::args_os());
    if argv.get(1).is_some_and(|verb| verb == "run") {
        // SAFETY: no thread has been started yet.
        unsafe { reshuffle_launch::inherited::forget_place() };
    }
    // Google's library would take it for a path.
    const ACCOUNT: &str = "GOOGLE_APPLICATION_CREDENTIALS";
    if std::env::var_os(ACCOUNT).is_some_and(|it| it.is_empty()) {
        // SAFETY: no thread has been started yet.
        unsafe { std::env::remove_var(ACCOUNT) };
    }
    let line = settings::CommandLine::complete(Cli::command(), argv, &|name| std::env::var_os(name))?;
    reshuffle_program::host::restart_with(line.self_contained());
    Cli::try_parse_from(&line.argv).map_err(|error| match line.origin_of(&error) {
        Some(origin) => flag_error(&error).context(origin.to_owned()),
        None if is_stray_word_of_run(&line.argv, &error) => anyhow::anyhow!(
            "{}; write `reshuffle run FLAGS -- COMMAND`, and put quotes around any glob",
            without_secrets(&error).lines().next().unwrap_or_default().trim_start_matches("error: ")
        ),
        None => flag_error(&error),
    })
}

/// Whether `run` met a word that is no flag: its command with no `--` before it, or what a shell made of a glob.
fn is_stray_word_of_run(argv: &[OsString], error: &clap::Error) -> bool {
    let is_plain = error.get(ContextKind::InvalidArg).is_some_and(|word| !word.to_string().starts_with('-'));
    argv.get(1).is_some_and(|verb| verb == "run") && error.kind() == ErrorKind::UnknownArgument && is_plain
}

fn dispatch(command: Command) -> anyhow::Result<u8> {
    let outcome = match command {
        Command::Run(args) => return commands::run::run(*args),
        Command::Keeper(args) => return launch::keeper::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Up(args) => up::run(args),
        Command::Init(args) => commands::init::run(args),
        Command::Status(args) => status::run(args),
        Command::Report(args) => commands::report::run(args),
        Command::Members(args) => members::run(args),
        Command::Corpus(args) => commands::corpus::run(*args),
        Command::Takedown(args) => commands::takedown::run(args),
        Command::Slice(args) => slice::run(args),
        Command::Show(args) => commands::show::run(*args),
        Command::Open(args) => commands::open::run(args),
        Command::Index(args) => index::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Credentials(args) => credentials::run(args),
        Command::CheckNetwork(args) => commands::check_network::run(args),
        Command::Bench(args) => commands::bench::run(args),
        Command::Master(args) => master::run(args),
        Command::Sender(args) => sender::run(args),
        Command::Relay(args) => relay::run(args),
        Command::Worker(args) => worker::run(args),
    };
    outcome.map(|()| 0)
}

/// Turns clap's error into one line, like any other. Help is printed whole, and ends the program.
fn flag_error(error: &clap::Error) -> anyhow::Error {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = without_secrets(error);
    let paragraphs =
        text.split("\n\n").filter(|text| !text.starts_with("Usage:") && !text.starts_with("For more"));
    let line =
        paragraphs.map(|text| text.split_whitespace().collect::<Vec<_>>().join(" ")).collect::<Vec<_>>();
    anyhow::anyhow!("{}; see --help", line.join("; ").trim_start_matches("error: "))
}

/// Clap quotes what it refuses, and a URL may hold a password or a signature.
fn without_secrets(error: &clap::Error) -> String {
    let mut text = error.to_string();
    for quoted in error.context().map(|(_, value)| value.to_string()) {
        if let Some((scheme, _)) = quoted.split_once("://").filter(|(_, rest)| rest.contains(['@', '?'])) {
            text = text.replace(&quoted, &format!("{scheme}://..."));
        }
    }
    text
}
