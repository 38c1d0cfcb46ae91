//! The options of `accelerate launch` that place a machine. Its settings file is not read.

use std::{collections::HashMap, ffi::OsString, fmt::Display, path::Path, str::FromStr};

use anyhow::Result;

use super::{Hints, parse};

/// Values by name, which is spelled with underscores.
pub struct Options(HashMap<String, String>);

impl Options {
    pub fn of(command: &[OsString]) -> Self {
        let words: Vec<_> = command.iter().map(|word| word.to_string_lossy()).collect();
        let is_program = |at: usize, name| Path::new(&*words[at]).ends_with(name);
        let ends_launcher = |&at: &usize| {
            is_program(at, "accelerate-launch")
                || words[at] == "accelerate.commands.launch"
                || words[at] == "launch" && at > 0 && is_program(at - 1, "accelerate")
        };
        let first = (0..words.len()).find(ends_launcher).map_or(words.len(), |at| at + 1);
        let (mut words, mut given) = (words[first..].iter().peekable(), HashMap::new());
        // Its switches are many and change, so a value is told from the script by its look.
        while let Some(word) = words.next_if(|word| word.starts_with('-')) {
            let (name, value) = word.split_once('=').unwrap_or_else(|| {
                let value = words.next_if(|next| !next.starts_with('-') && !next.ends_with(".py"));
                (word, value.map_or("", |value| value))
            });
            given.insert(name.trim_start_matches('-').replace('-', "_"), value.to_owned());
        }
        Self(given)
    }

    fn value<T: FromStr<Err: Display>>(&self, option: &str) -> Result<Option<T>> {
        self.0.get(option).map(|text| parse(text, &format!("accelerate's --{option}"))).transpose()
    }

    pub fn hints(&self) -> Result<Hints> {
        Ok(Hints {
            machines: self.value("num_machines")?,
            rank: self.value("machine_rank")?,
            head: self.value("main_process_ip")?,
            torch_port: self.value("main_process_port")?,
        })
    }

    /// As for torchrun, to which it passes the option on.
    pub fn assigns_ranks(&self) -> bool {
        self.0.get("rdzv_backend").is_some_and(|backend| backend != "static")
    }
}
