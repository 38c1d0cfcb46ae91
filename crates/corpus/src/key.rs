//! Keys: paths inside the corpus, as bytes.

use std::fmt::Write;

use reshuffle_plan::Label;
use serde::{Deserialize, Serialize};

/// Which part of its file a sample is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SampleName {
    /// The key is the file's path.
    WholeFile,
    /// The key is `path/stem`.
    Stem(Box<[u8]>),
    /// The key is `path#number`, counting from 0.
    Row(u64),
}

impl SampleName {
    pub fn key(&self, path: &[u8]) -> Vec<u8> {
        match self {
            Self::WholeFile => path.into(),
            Self::Stem(stem) => [path, b"/", stem].concat(),
            Self::Row(number) => [path, b"#", itoa::Buffer::new().format(*number).as_bytes()].concat(),
        }
    }

    /// The name in a key, given what follows the file's path there.
    pub fn from_key_suffix(suffix: &[u8]) -> Option<Self> {
        match suffix {
            [] => Some(Self::WholeFile),
            [b'/', stem @ ..] => Some(Self::Stem(stem.into())),
            [b'#', number @ ..] => str::from_utf8(number).ok()?.parse().ok().map(Self::Row),
            _ => None,
        }
    }
}

/// Whether `key` is a relative path that stays inside whatever folder it is joined to.
pub fn is_contained(key: &[u8]) -> bool {
    key.len() <= Label::MAX_KEY_BYTES
        && !key.contains(&0)
        && key.split(|&byte| byte == b'/').all(|part| !matches!(part, b"" | b"." | b".."))
}

/// Orders samples of one size, so that neighbours in path order are not neighbours in id.
pub fn tie_break(key: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(key)
}

/// Any name on one line, with nothing in it that a terminal would act on.
pub fn printable(name: &[u8]) -> String {
    let mut text = String::new();
    for chunk in name.utf8_chunks() {
        for letter in chunk.valid().chars() {
            if letter.is_control() { text.extend(letter.escape_default()) } else { text.push(letter) }
        }
        let _ = write!(text, "{}", chunk.invalid().escape_ascii());
    }
    text
}

/// A JSON string. Bytes that are not UTF-8 become lone surrogates, so a key reads the same here as in Python.
pub fn quoted(key: &[u8]) -> String {
    let mut text = String::from('"');
    for chunk in key.utf8_chunks() {
        let quoted = serde_json::Value::from(chunk.valid()).to_string();
        // A byte-order mark would be invisible, and a list of keys may not have one inside a line.
        let quoted = if quoted.contains('\u{feff}') { quoted.replace('\u{feff}', "\\ufeff") } else { quoted };
        text.push_str(&quoted[1..quoted.len() - 1]);
        text.extend(chunk.invalid().iter().map(|byte| format!("\\udc{byte:02x}")));
    }
    text + "\""
}

/// A few of a corpus's ids, which are enough to estimate the size of its keys.
pub(crate) fn evenly_spaced(samples: u64) -> impl Iterator<Item = u64> {
    const COUNT: u64 = 500;
    (0..samples).step_by(samples.div_ceil(COUNT) as usize)
}
