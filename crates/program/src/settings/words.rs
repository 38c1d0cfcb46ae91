//! Turns typed flags back into the words of a command line. This is the inverse of clap's parse, for any struct of
//! flags that also derives `Serialize`.
//!
//! Numbers, strings, paths and switches need nothing more. Give any other field `#[serde(serialize_with = "text")]`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, ArgAction, Command};
use ipnet::Ipv4Net;
use reshuffle_corpus::{Format, Location};
use reshuffle_plan::{Membership, SchemeKind, grid::Weight};
use reshuffle_wire::{control::LaunchId, record::JobName, repair::RepairMode};
use serde::{Serialize, Serializer};
use serde_json::{Map, Value};

use crate::{flags::EvictAfter, pinning::ManifestPlace, views::ViewName};

/// The flags in the order of their declaration. A switch that is off, or a flag with no value, is left out.
pub fn words<T: clap::Args + Serialize>(flags: &T) -> Result<Vec<String>> {
    let mut values = Map::new();
    flatten(serde_json::to_value(flags).context("cannot write a command line")?, &mut values);
    let mut words = Vec::new();
    for flag in T::augment_args(Command::new("")).get_arguments() {
        push(flag, values.remove(flag.get_id().as_str()).unwrap_or_default(), &mut words)?;
    }
    ensure!(values.is_empty(), "these fields are no flags: {values:?}");
    Ok(words)
}

/// Gathers the fields of nested structs, as `#[command(flatten)]` does.
fn flatten(fields: Value, into: &mut Map<String, Value>) {
    let Value::Object(fields) = fields else { return };
    for (name, value) in fields {
        if value.is_object() { flatten(value, into) } else { _ = into.insert(name, value) }
    }
}

fn push(flag: &Arg, value: Value, words: &mut Vec<String>) -> Result<()> {
    let long = format!("--{}", flag.get_long().context("only flags can be written")?);
    let mut texts = Vec::new();
    for item in if let Value::Array(items) = value { items } else { vec![value] } {
        match item {
            Value::Null | Value::Bool(false) => {}
            Value::Bool(true) => words.push(long.clone()),
            Value::String(text) => texts.push(text),
            Value::Number(number) => texts.push(number.to_string().trim_end_matches(".0").into()),
            Value::Array(_) | Value::Object(_) => bail!("{long} has no form as text"),
        }
    }
    let delimiter = flag.get_value_delimiter();
    if let Some(delimiter) = delimiter.filter(|_| !texts.is_empty()) {
        texts = vec![texts.join(&delimiter.to_string())];
    }
    let is_repeated = delimiter.is_none() && matches!(flag.get_action(), ArgAction::Append);
    let may_stand_alone = flag.get_num_args().is_some_and(|count| count.min_values() == 0);
    for text in texts {
        if is_repeated || may_stand_alone || text.starts_with('-') {
            words.push(format!("{long}={text}"));
        } else {
            words.extend([long.clone(), text]);
        }
    }
    Ok(())
}

/// Serializes a value as its flag's parser reads it, and not as the type is stored or sent.
pub fn text<S: Serializer>(value: &impl FlagText, serializer: S) -> Result<S::Ok, S::Error> {
    value.flag_text().serialize(serializer)
}

pub trait FlagText {
    fn flag_text(&self) -> Value;
}

macro_rules! flag_text {
    ($($type:ty),+ => $text:expr) => {$(
        impl FlagText for $type {
            fn flag_text(&self) -> Value {
                let text: fn(&Self) -> String = $text;
                text(self).into()
            }
        }
    )+};
}

flag_text!(Ipv4Net, JobName, LaunchId, Location, ManifestPlace, SchemeKind, ViewName => Self::to_string);
flag_text!((String, f64), (String, Weight) => |(name, value)| format!("{name}={value}"));
flag_text!(RepairMode => |mode| format!("{mode:?}").to_lowercase());
flag_text!(tracing::Level => |level| level.as_str().to_lowercase());
flag_text!(Duration => |time| time.as_secs_f64().to_string());
flag_text!(EvictAfter => |after| after.0.map_or("never".into(), |time| time.as_secs_f64().to_string()));
flag_text!(Membership => |members| members.names().join(","));
flag_text!((Option<String>, Format) => |(source, format)| match source {
    Some(source) => format!("{source}={format}"),
    None => format.to_string(),
});

impl<T: FlagText> FlagText for Option<T> {
    fn flag_text(&self) -> Value {
        match self.as_ref().map(T::flag_text) {
            // The flag is given, and its value is left out.
            Some(Value::Null) => true.into(),
            value => value.unwrap_or_default(),
        }
    }
}

impl<T: FlagText> FlagText for Vec<T> {
    fn flag_text(&self) -> Value {
        self.iter().map(T::flag_text).collect()
    }
}
