//! Keys as lines of text.

use std::fmt;

use anyhow::{Context, Result};
use serde::{Deserializer, de::Visitor};

/// A JSON string. Bytes that are not UTF-8 become lone surrogates, so a key reads the same here as in Python.
pub fn quoted(key: &[u8]) -> String {
    let mut text = String::from('"');
    for chunk in key.utf8_chunks() {
        let quoted = serde_json::Value::from(chunk.valid()).to_string();
        text.push_str(&quoted[1..quoted.len() - 1]);
        text.extend(chunk.invalid().iter().map(|byte| format!("\\udc{byte:02x}")));
    }
    text + "\""
}

/// Each line that is not blank is a bare key, or one that is [`quoted`].
pub fn parse_lines(text: &[u8]) -> Result<Vec<Vec<u8>>> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    let lines = text.split(|&byte| byte == b'\n').map(|line| line.strip_suffix(b"\r").unwrap_or(line));
    let key = |(number, line): (usize, &[u8])| match line {
        [b'"', ..] => unquoted(line).with_context(|| format!("line {number} is no JSON string; correct it")),
        _ => Ok(line.into()),
    };
    (1..).zip(lines).filter(|(_, line)| !line.trim_ascii().is_empty()).map(key).collect()
}

fn unquoted(line: &[u8]) -> Option<Vec<u8>> {
    let mut parser = serde_json::Deserializer::from_slice(line);
    parser.deserialize_bytes(KeyVisitor).ok().filter(|_| parser.end().is_ok())
}

struct KeyVisitor;

impl Visitor<'_> for KeyVisitor {
    type Value = Vec<u8>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string")
    }

    /// The parser writes a lone surrogate as UTF-8 would, if it allowed them.
    fn visit_bytes<E>(self, mut text: &[u8]) -> Result<Vec<u8>, E> {
        let mut key = Vec::new();
        loop {
            let byte;
            (byte, text) = match text {
                [0xed, high @ (0xb2 | 0xb3), low, rest @ ..] => (high << 6 | low & 0x3f, rest),
                [byte, rest @ ..] => (*byte, rest),
                [] => return Ok(key),
            };
            key.push(byte);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odd_keys_stay_on_one_line() {
        assert_eq!(quoted(b"a\n\"b\xff"), r#""a\n\"b\udcff""#);
    }

    #[test]
    fn keys_are_read_back_bare_or_quoted() {
        let odd = &b"a\n\"\xc3\xa9\x80\xff"[..];
        let text = format!("x.jsonl#7\r\n\n{}\n", quoted(odd));
        assert_eq!(parse_lines(text.as_bytes()).unwrap(), [b"x.jsonl#7", odd]);
        assert!(parse_lines(b"a\n\"b").unwrap_err().to_string().starts_with("line 2"));
        assert_eq!(parse_lines(b"a \n \t\n").unwrap(), [b"a "]);
    }
}
