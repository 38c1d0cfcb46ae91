//! Flags that were not given are looked for in the environment, and then in one TOML file.
//!
//! Settings become flags at the end of the command line, so every flag of every command is a setting, with
//! the same parser and the same checks, and no command knows where a value came from.

mod file;
mod words;

use std::{ffi::OsString, path::PathBuf};

use anyhow::{Result, bail};
use clap::{Arg, ArgAction, Command, error::ContextKind, parser::ValueSource};

use self::file::SettingsFile;
pub use self::words::{text, words};

/// Turns settings off. `run` and `up` give it to their nodes, so that their command lines mean the same in any
/// environment.
pub const FLAGS_ONLY: &str = "--flags-only";
const NOT_SETTINGS: [&str; 4] = ["help", "version", "config", "flags-only"];
/// An empty variable for one of these flags is refused. If it counted as unset, a job would train on blocked samples.
const NEVER_EMPTY: [&str; 3] = ["view", "select", "block"];

#[derive(clap::Args)]
#[command(next_help_heading = "Settings and logs")]
pub struct SettingsFlags {
    /// A TOML file of settings, named as the flags are. A flag such as --evict-after wins over
    /// $RESHUFFLE_EVICT_AFTER, which wins over the file
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Take no settings from the environment or from a file
    // Keeps a stray variable from changing a command; the gain was not measured. Off, so that settings apply.
    // Turn it on in a line that must mean the same in any shell, as `up` does for its nodes. See
    // journal/settings-become-flags.md.
    #[arg(long, global = true, conflicts_with = "config")]
    flags_only: bool,
}

pub type Environment<'a> = &'a dyn Fn(&str) -> Option<OsString>;
type Source<'a> = &'a dyn Fn(&Arg) -> Option<Setting>;

/// One flag's value, from somewhere other than the command line.
struct Setting {
    values: Vec<OsString>,
    /// Such as "$RESHUFFLE_SEED".
    origin: String,
}

pub struct CommandLine {
    pub argv: Vec<OsString>,
    /// The flags that were added, and where each came from.
    origins: Vec<(String, String)>,
}

impl CommandLine {
    /// Adds the settings to `argv` as flags. Mistakes in `argv` itself are left for the real parse to find.
    pub fn complete(program: Command, argv: Vec<OsString>, environment: Environment) -> Result<Self> {
        let mut line = Self { argv, origins: Vec::new() };
        let mut program = program.ignore_errors(true);
        program.build();
        let matches = program.try_get_matches_from_mut(&line.argv).ok();
        let Some((name, given)) = matches.as_ref().and_then(|matches| matches.subcommand()) else {
            return Ok(line);
        };
        let is_given = |id: &str| given.value_source(id) == Some(ValueSource::CommandLine);
        let Some(command) = program.find_subcommand(name).filter(|_| !is_given("flags_only")) else {
            return Ok(line);
        };
        let path = given.get_one::<PathBuf>("config").cloned();
        let path = path.or_else(|| variable("config", environment).map(|(_, path)| path.into()));
        let file = path.map(|path| SettingsFile::read(&path, &program)).transpose()?.unwrap_or_default();

        let mut decided: Vec<_> = flags(command).filter(|flag| is_given(flag.get_id().as_str())).collect();
        // These override their own settings in weaker sources, and are nobody's rivals.
        let mut switched_off = Vec::new();
        let sources: [Source; 3] =
            [&|flag| from_environment(flag, environment), &|flag| file.setting(Some(name), flag), &|flag| {
                file.setting(None, flag)
            }];
        for source in sources {
            // `--members` overrides a file's `workers`. Conflicting flags in one source are a mistake, and
            // get their error.
            let is_open = |flag: &&Arg| {
                !switched_off.contains(flag) && decided.iter().all(|other| !conflict(command, flag, other))
            };
            let found: Vec<_> =
                flags(command).filter(is_open).filter_map(|flag| Some((flag, source(flag)?))).collect();
            for (flag, setting) in found {
                if line.add(flag, setting)? { decided.push(flag) } else { switched_off.push(flag) }
            }
        }
        Ok(line)
    }

    /// Returns false for a switch that is off, which adds nothing.
    fn add(&mut self, flag: &Arg, Setting { mut values, origin }: Setting) -> Result<bool> {
        let long = format!("--{}", flag.get_long().unwrap_or_default());
        if !is_repeatable(flag) {
            values = vec![values.join(",".as_ref())];
        }
        if NEVER_EMPTY.contains(&&long[2..]) && values.iter().all(|value| value.is_empty()) {
            bail!("{origin} is empty; give it a value, or remove it if you want no {long}");
        }
        let words: Vec<OsString> = if flag.get_action().takes_values() {
            values.into_iter().map(|value| [OsString::from(&long), value].join("=".as_ref())).collect()
        } else {
            match values[0].to_ascii_lowercase().to_str() {
                Some("true" | "yes" | "on" | "1") => vec![long.clone().into()],
                Some("false" | "no" | "off" | "0") => return Ok(false),
                _ => bail!("{origin} is {:?}; write true or false", values[0]),
            }
        };
        let end = self.argv.iter().position(|word| word == "--").unwrap_or(self.argv.len());
        self.argv.splice(end..end, words);
        self.origins.push((long, origin));
        Ok(true)
    }

    /// The same command, with no need of its settings' file. That may have been a pipe, or be another job's by now.
    pub fn self_contained(&self) -> Vec<OsString> {
        let end = self.argv.iter().position(|word| word == "--").unwrap_or(self.argv.len());
        let (mut words, mut kept) = (self.argv[..end].iter(), Vec::new());
        while let Some(word) = words.next() {
            if word == "--config" {
                words.next();
            } else if word != FLAGS_ONLY && !word.as_encoded_bytes().starts_with(b"--config=") {
                kept.push(word.clone());
            }
        }
        [&kept[..], &[FLAGS_ONLY.into()], &self.argv[end..]].concat()
    }

    /// Where the flag that `error` blames came from, if the user never typed it.
    pub fn origin_of(&self, error: &clap::Error) -> Option<&str> {
        let blamed = error.get(ContextKind::InvalidArg)?.to_string();
        let long = blamed.split([' ', '=']).next()?;
        self.origins.iter().find(|(added, _)| added == long).map(|(_, origin)| origin.as_str())
    }
}

fn flags(command: &Command) -> impl Iterator<Item = &Arg> {
    command.get_arguments().filter(|flag| flag.get_long().is_some_and(|long| !NOT_SETTINGS.contains(&long)))
}

fn names(flag: &Arg) -> impl Iterator<Item = &str> {
    flag.get_long().into_iter().chain(flag.get_all_aliases().into_iter().flatten())
}

fn is_repeatable(flag: &Arg) -> bool {
    matches!(flag.get_action(), ArgAction::Append)
}

fn conflict(command: &Command, one: &Arg, other: &Arg) -> bool {
    let excludes = |one, other| command.get_arg_conflicts_with(one).contains(&other);
    one == other || excludes(one, other) || excludes(other, one)
}

/// A variable's value, unless no user has meant it. Shells and unit files easily make empty ones. And for each Service
/// in its namespace, Kubernetes gives a pod `NAME_PORT=tcp://ADDRESS:PORT`.
pub fn user_variable(environment: Environment, name: &str) -> Option<OsString> {
    let is_of_a_service = |value: &OsString| {
        let scheme = value.to_str().and_then(|text| text.split_once("://"));
        name.ends_with("_PORT") && matches!(scheme, Some(("tcp" | "udp" | "sctp", _)))
    };
    environment(name).filter(|value| !value.is_empty() && !is_of_a_service(value))
}

/// The flag's variable and its value.
fn variable(flag_name: &str, environment: Environment) -> Option<(String, OsString)> {
    let name = format!("RESHUFFLE_{}", flag_name.to_uppercase().replace('-', "_"));
    let value =
        if NEVER_EMPTY.contains(&flag_name) { environment(&name) } else { user_variable(environment, &name) };
    value.map(|value| (name, value))
}

fn from_environment(flag: &Arg, environment: Environment) -> Option<Setting> {
    let (name, value) = names(flag).find_map(|name| variable(name, environment))?;
    let values = match value.to_str().filter(|_| is_repeatable(flag)) {
        Some(list) => list.split_whitespace().map(OsString::from).collect(),
        None => vec![value],
    };
    Some(Setting { values, origin: format!("${name}") })
}
