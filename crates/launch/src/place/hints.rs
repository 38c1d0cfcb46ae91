//! What one source says of a machine's place.

use std::{fmt::Display, str::FromStr};

use anyhow::{Result, anyhow};
use reshuffle_program::settings::{self, Environment};

use super::MachineCount;

/// A value, and the flag or variable that gave it.
#[derive(Clone, Debug, PartialEq)]
pub struct Told<T> {
    pub value: T,
    pub source: String,
}

impl<T> Told<T> {
    pub fn by(source: &str, value: T) -> Self {
        Self { value, source: source.into() }
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Told<U> {
        Told { value: change(self.value), source: self.source }
    }
}

impl<T: FromStr<Err: Display>> Told<T> {
    /// An empty text counts as none.
    pub fn parse(text: Option<&str>, source: String) -> Result<Option<Self>> {
        let Some(text) = text.map(str::trim).filter(|text| !text.is_empty()) else { return Ok(None) };
        let value = text.parse().map_err(|error| anyhow!("{source} is {text:?}; {error}"))?;
        Ok(Some(Self { value, source }))
    }
}

/// The first of these variables that is set.
pub fn variable<T: FromStr<Err: Display>>(
    environment: Environment,
    names: &[&str],
) -> Result<Option<Told<T>>> {
    match names.iter().find_map(|name| Some((name, settings::user_variable(environment, name)?))) {
        Some((name, text)) => Told::parse(Some(&text.to_string_lossy()), format!("${name}")),
        None => Ok(None),
    }
}

#[derive(Default)]
pub struct Hints {
    pub machines: Option<Told<MachineCount>>,
    pub rank: Option<Told<u32>>,
    pub head: Option<Told<String>>,
    pub torch_port: Option<Told<u16>>,
}

impl Hints {
    pub fn or(self, other: Self) -> Self {
        Self {
            machines: self.machines.or(other.machines),
            rank: self.rank.or(other.rank),
            head: self.head.or(other.head),
            torch_port: self.torch_port.or(other.torch_port),
        }
    }

    pub fn count(&self) -> Option<MachineCount> {
        self.machines.as_ref().map(|told| told.value)
    }
}
