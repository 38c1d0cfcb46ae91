//! Reading the options that stand between a launcher's name and its script.

use std::{fmt::Display, path::Path, str::FromStr};

use anyhow::Result;

use super::hints::Told;

/// How one launcher reads its command line.
pub struct Syntax {
    pub name: &'static str,
    /// Each way to call it, as words. The first is a program or a Python module.
    pub calls: &'static [&'static str],
    /// The long options that take no value, spelled with dashes.
    pub switches: &'static [&'static str],
    /// The letters of the short ones.
    pub short_switches: &'static str,
    /// Whether a long option may be cut short, as argparse allows by default.
    pub abbreviates: bool,
}

pub struct Options {
    syntax: &'static Syntax,
    pub is_called: bool,
    /// The long options and their values, in the order of the command line.
    given: Vec<(String, String)>,
}

impl Syntax {
    /// The words that follow the launcher, if the command calls it.
    fn arguments<'a>(&self, command: &'a [String]) -> Option<&'a [String]> {
        let is_call = |words: &[String], call: &[&str]| {
            let program = words[0].strip_prefix("-m").unwrap_or(&words[0]);
            Path::new(program).ends_with(call[0])
                && words.get(1..call.len()).is_some_and(|it| *it == call[1..])
        };
        // Such a word may also be the value of a script's option, as in `--strategy deepspeed`.
        let script = command.iter().position(|word| word.ends_with(".py") || word == "-m");
        let is_option = |word: &str| word.len() > 2 && word.starts_with("--") && !word.contains('=');
        let is_value = |at: usize| script.is_some_and(|script| at > script && is_option(&command[at - 1]));
        (0..command.len()).filter(|&at| !is_value(at)).find_map(|at| {
            let mut calls = self.calls.iter().map(|call| Vec::from_iter(call.split(' ')));
            calls.find(|call| is_call(&command[at..], call)).map(|call| &command[at + call.len()..])
        })
    }

    fn stands_for(&self, name: &str, option: &str) -> bool {
        if self.abbreviates { option.starts_with(name) } else { name == option }
    }
}

impl Options {
    pub fn read(syntax: &'static Syntax, command: &[String]) -> Self {
        let arguments = syntax.arguments(command);
        let (mut words, mut given) = (arguments.unwrap_or_default().iter().peekable(), Vec::new());
        // The first word that is no option is the script, and the rest are the script's own.
        while let Some(word) = words.next_if(|word| word.starts_with('-') && *word != "--") {
            // A switch of a newer version must not hide the option that follows it.
            let mut next_value =
                || words.next_if(|next| !next.starts_with("--")).cloned().unwrap_or_default();
            let Some(long) = word.strip_prefix("--") else {
                // Short options may be joined to each other and to a value, as in `-mt3`.
                if word[1..].trim_start_matches(|letter| syntax.short_switches.contains(letter)).len() == 1 {
                    next_value();
                }
                continue;
            };
            let (name, value) =
                long.split_once('=').map_or((long, None), |(name, value)| (name, Some(value)));
            let name = name.replace('_', "-");
            let value = match value {
                Some(value) => value.to_owned(),
                None if syntax.switches.iter().any(|switch| syntax.stands_for(&name, switch)) => "1".into(),
                None => next_value(),
            };
            given.push((name, value));
        }
        Self { syntax, is_called: arguments.is_some(), given }
    }

    pub fn value<T: FromStr<Err: Display>>(&self, option: &str) -> Result<Option<Told<T>>> {
        let given = self.given.iter().rev().find(|(name, _)| self.syntax.stands_for(name, option));
        Told::parse(given.map(|(_, text)| text.as_str()), format!("{}'s --{option}", self.syntax.name))
    }
}
