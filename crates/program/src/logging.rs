//! Logs go to standard error, as text for people or as one JSON object a line for programs.

use std::{
    io::{self, Write},
    sync::OnceLock,
};

use clap::ValueEnum;
use serde::Serialize;
use tracing::{Level, level_filters::LevelFilter};
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

use crate::settings::text;

static CHOSEN: OnceLock<LogFlags> = OnceLock::new();

#[derive(clap::Args, Serialize, Clone, Copy)]
#[command(next_help_heading = "Settings and logs")]
pub struct LogFlags {
    /// error, warn, info, debug or trace
    #[arg(long, global = true, value_name = "LEVEL", default_value = "info")]
    #[serde(serialize_with = "text")]
    log_level: Level,
    /// Lines for people, or one JSON object a line
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(ValueEnum, Serialize, Clone, Copy, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Format {
    Text,
    Json,
}

pub fn start(flags: LogFlags) {
    // Libraries may log the requests that they make, with the secrets in them.
    let filter = Targets::new()
        .with_default(LevelFilter::WARN.min(flags.log_level.into()))
        .with_target("reshuffle", flags.log_level);
    let log =
        tracing_subscriber::fmt().with_writer(io::stderr).with_target(false).with_max_level(flags.log_level);
    // A line that a full disk refuses is dropped. Reporting that, on the same disk, would panic.
    let log = log.log_internal_errors(false);
    match CHOSEN.get_or_init(|| flags).log_format {
        Format::Text => log.finish().with(filter).init(),
        Format::Json => log.json().flatten_event(true).with_span_list(false).finish().with(filter).init(),
    }
}

fn is_json() -> bool {
    CHOSEN.get().is_some_and(|flags| flags.log_format == Format::Json)
}

/// Adds the node's name to this thread's JSON lines from now on, since many nodes' logs end up in one place.
pub fn tag_with_node(node: &str) {
    if is_json() {
        std::mem::forget(tracing::error_span!("node", node).entered());
    }
}

/// This process's logging, to hand to its children.
pub fn flags() -> LogFlags {
    CHOSEN.get().copied().unwrap_or(LogFlags { log_level: Level::INFO, log_format: Format::Text })
}

/// Writes a line for whoever started the program, which needs no time or level unless a program reads it.
pub fn notice(line: &str) {
    if is_json() { tracing::info!("{line}") } else { print_line(line) }
}

/// Writes a warning for whoever started the program.
pub fn warning(line: &str) {
    if is_json() { tracing::warn!("{line}") } else { print_line(&format!("warning: {line}")) }
}

/// Writes the program's last line.
pub fn fatal(line: &str) {
    if is_json() { tracing::error!(fatal = true, "{line}") } else { print_line(&format!("error: {line}")) }
}

/// Writes to standard error, and ignores a failure. `eprintln!` would panic on a closed terminal or a full
/// disk, and take the whole job with it.
fn print_line(line: &str) {
    _ = writeln!(io::stderr(), "{line}");
}

/// What [`fatal`] was given, if this line of a log is from it.
pub fn read_fatal(line: &str) -> Option<String> {
    line.strip_prefix("error: ").map(str::to_owned).or_else(|| {
        let record: serde_json::Value = serde_json::from_str(line).ok()?;
        record["message"].as_str().filter(|_| record["fatal"] == true).map(str::to_owned)
    })
}
