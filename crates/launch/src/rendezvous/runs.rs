//! A [`Membership`] in a message that every machine sends or gets. Names that count up, as `w0` to `w999`, are one entry.

use std::collections::BTreeSet;

use reshuffle_plan::Membership;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Entry {
    Name(String),
    /// A prefix, the least digits after it, the first number, and how many there are.
    Run(String, u8, u32, u16),
}

fn name_of(prefix: &str, digits: u8, number: u64) -> String {
    format!("{prefix}{number:0width$}", width = digits.into())
}

fn entries(members: &Membership) -> Vec<Entry> {
    let (mut entries, mut numbered) = (Vec::new(), BTreeSet::new());
    for name in members.names() {
        let (prefix, number) = name.split_at(name.trim_end_matches(|it: char| it.is_ascii_digit()).len());
        let digits = if number.len() > 1 && number.starts_with('0') { number.len() as u8 } else { 0 };
        match number.parse::<u32>() {
            Ok(number) => _ = numbered.insert((prefix, digits, number)),
            Err(_) => entries.push(Entry::Name(name.clone())),
        }
    }
    for (prefix, digits, number) in numbered {
        match entries.last_mut() {
            Some(Entry::Run(its_prefix, its_digits, first, count))
                if (&**its_prefix, *its_digits, number.wrapping_sub(*first))
                    == (prefix, digits, u32::from(*count)) =>
            {
                *count += 1
            }
            _ => entries.push(Entry::Run(prefix.into(), digits, number, 1)),
        }
    }
    entries
}

fn members<E: Error>(entries: Vec<Entry>) -> Result<Membership, E> {
    let mut names = Vec::new();
    for entry in entries {
        match entry {
            Entry::Name(name) => names.push(name),
            Entry::Run(prefix, digits, first, count) => {
                Membership::check_name(&name_of(&prefix, digits, 0)).map_err(E::custom)?;
                names.extend((0..count).map(|at| name_of(&prefix, digits, u64::from(first) + u64::from(at))))
            }
        }
        if names.len() > Membership::MAX_WORKERS {
            break;
        }
    }
    Membership::new(names).map_err(E::custom)
}

pub fn serialize<S: Serializer>(members: &Membership, serializer: S) -> Result<S::Ok, S::Error> {
    entries(members).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Membership, D::Error> {
    members(Vec::deserialize(deserializer)?)
}

pub mod optional {
    use super::*;

    pub fn serialize<S: Serializer>(members: &Option<Membership>, serializer: S) -> Result<S::Ok, S::Error> {
        members.as_ref().map(entries).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Membership>, D::Error> {
        Option::deserialize(deserializer)?.map(members).transpose()
    }
}

#[test]
fn any_names_come_back_and_those_that_count_up_take_few_entries() {
    let odd = ["a", "7", "07", "w00", "w0", "w2", "x4294967295", "x4294967296", "y0"].map(String::from);
    let padded = (0..1000).map(|it| format!("gpu-{it:03}"));
    for (names, count) in [
        (Membership::numbered(Membership::MAX_WORKERS), 1),
        (Membership::new(padded), 2),
        (Membership::new(odd), 9),
    ] {
        let (names, mut text) = (names.unwrap(), serde_json::Serializer::new(Vec::new()));
        serialize(&names, &mut text).unwrap();
        let text = text.into_inner();
        assert_eq!(deserialize(&mut serde_json::Deserializer::from_slice(&text)).unwrap(), names);
        assert_eq!(entries(&names).len(), count);
    }
}
