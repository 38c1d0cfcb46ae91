//! The settings file. A key at the top serves every command that has such a flag; a key under `[worker]`,
//! say, serves that command alone. The whole file is checked, whichever command reads it.

use std::{collections::BTreeMap, ffi::OsString, fs::File, io, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Arg, Command};
use reshuffle_folder::open_input;
use toml::{Table, Value};

use super::{Setting, flags, names};

#[derive(Default)]
pub struct SettingsFile {
    path: String,
    /// By section and flag.
    values: BTreeMap<(Option<String>, String), Vec<OsString>>,
}

impl SettingsFile {
    pub fn read(path: &Path, program: &Command) -> Result<Self> {
        let mut file = Self { path: path.display().to_string(), values: BTreeMap::new() };
        let text = open_input(path, File::options().read(true))
            .and_then(io::read_to_string)
            .map_err(|error| anyhow!("cannot read the settings in {}: {error}; check --config", file.path))?;
        file.parse(&text, program).with_context(|| path.display().to_string())?;
        Ok(file)
    }

    pub fn setting(&self, section: Option<&str>, flag: &Arg) -> Option<Setting> {
        names(flag).find_map(|name| {
            let values = self.values.get(&(section.map(str::to_owned), name.to_owned()))?.clone();
            Some(Setting { values, origin: format!("`{name}` in {}", self.path) })
        })
    }

    fn parse(&mut self, text: &str, program: &Command) -> Result<()> {
        let table = text.parse::<Table>().map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let cause = error.message().replace('\n', ", ");
            let remedy = match error.span().and_then(|span| text.get(span)) {
                Some("master") => "beside a [master] section, write `master-address` for `master`",
                _ => "write `key = \"value\"`, once for each key",
            };
            anyhow!("line {} is not TOML ({cause}); {remedy}", before.matches('\n').count() + 1)
        })?;
        for (key, value) in &table {
            let Value::Table(section) = value else {
                let known = program.get_subcommands().flat_map(flags).flat_map(names).collect();
                self.insert(None, key, value, known)?;
                continue;
            };
            let Some(command) = program.find_subcommand(key) else {
                let commands = program.get_subcommands().map(Command::get_name).collect();
                bail!("[{key}] is not a command; {}", suggestion(key, commands));
            };
            for (inner, value) in section {
                self.insert(Some(key), inner, value, flags(command).flat_map(names).collect())?;
            }
        }
        Ok(())
    }

    fn insert(&mut self, section: Option<&str>, key: &str, value: &Value, known: Vec<&str>) -> Result<()> {
        let name = key.replace('_', "-");
        if !known.contains(&name.as_str()) {
            let scope = section.map_or(String::new(), |section| format!(" of `reshuffle {section}`"));
            bail!("`{key}` is not a setting{scope}; {}", suggestion(&name, known));
        }
        let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
        let values = items.iter().map(scalar).collect::<Option<_>>();
        let values =
            values.with_context(|| format!("`{key}` takes what its flag takes, or a list of that"))?;
        let earlier = self.values.insert((section.map(str::to_owned), name), values);
        ensure!(earlier.is_none(), "`{key}` is set twice; remove one");
        Ok(())
    }
}

fn scalar(value: &Value) -> Option<OsString> {
    match value {
        Value::String(text) => Some(text.into()),
        Value::Integer(number) => Some(number.to_string().into()),
        Value::Float(number) => Some(number.to_string().into()),
        Value::Boolean(truth) => Some(truth.to_string().into()),
        Value::Datetime(_) | Value::Array(_) | Value::Table(_) => None,
    }
}

fn suggestion(typed: &str, known: Vec<&str>) -> String {
    let distances = known.into_iter().map(|name| (strsim::damerau_levenshtein(typed, name), name));
    match distances.min() {
        Some((..=2, nearest)) => format!("did you mean `{nearest}`?"),
        _ => "see --help for the names".into(),
    }
}
