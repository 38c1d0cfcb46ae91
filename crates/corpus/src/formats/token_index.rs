//! The files that give the type and the number of the tokens in another file. All numbers are little-endian.
//!
//! ```text
//! Megatron:   MMIDIDX\0\0 | version u64 | type u8 | sequences u64 | documents u64 | lengths i32.. | offsets i64.. | ..
//! fairseq:    the same, with no count of documents and nothing after the offsets
//! older:      TNTIDX\0\0 | version u64 | type u64 | ..
//! datatrove:  "tokenizer|bytes of a token", and the number of tokens, a line each
//! ```

use std::{fmt, num::NonZeroU32};

use super::{error::FormatError, input::Input};

pub const INDEX_MAGIC: &[u8] = b"MMIDIDX\0\0";
pub const OLDER_INDEX_MAGIC: &[u8] = b"TNTIDX\0\0";
const FAIRSEQ_HEADER_BYTES: u64 = 26;
const MEGATRON_HEADER_BYTES: u64 = 34;
/// The first read takes so much, which saves two more if the index is small.
const START_BYTES: u64 = 64 << 10;

/// The type of a file's values, as NumPy names it.
#[derive(Clone, Copy)]
pub struct TokenType {
    family: &'static str,
    pub bytes: u64,
}

impl TokenType {
    pub fn unsigned(bytes: u64) -> Self {
        Self { family: "uint", bytes }
    }

    /// By fairseq's numbers, which Megatron and lit-gpt took over. They disagree on which float is which.
    pub fn of_code(code: u8) -> Option<Self> {
        let (family, bytes) = match code {
            1 => ("uint", 1),
            2..=5 => ("int", 1 << (code - 2)),
            6 | 7 => ("float", 0),
            8..=10 => ("uint", 2 << (code - 8)),
            _ => return None,
        };
        Some(Self { family, bytes })
    }

    /// From a name such as `<u2`. `None` for all but little-endian integers.
    pub fn of_numpy(dtype: &str) -> Option<Self> {
        let (family, bytes) = match dtype.strip_prefix(['<', '|'])?.split_at_checked(1)? {
            ("u", bytes) => ("uint", bytes),
            ("i", bytes) => ("int", bytes),
            _ => return None,
        };
        Some(Self { family, bytes: bytes.parse::<u8>().ok()?.into() })
    }

    pub fn is_unsigned(self) -> bool {
        self.family == "uint"
    }

    /// `None` for a type that no tokens have.
    pub fn width(self) -> Option<NonZeroU32> {
        NonZeroU32::new(self.bytes as u32)
    }

    /// What is wrong with `--token-bytes` for a file of this type, if anything is.
    pub fn contradiction(self, token_bytes: u64) -> Option<String> {
        match self {
            Self { family: "float", .. } => Some("holds floating-point numbers, and no tokens".into()),
            Self { bytes, .. } if bytes == token_bytes => None,
            Self { family, bytes } => Some(format!(
                "holds {self} (<{family:.1}{bytes}) and needs --token-bytes {bytes}, not {token_bytes}"
            )),
        }
    }
}

impl fmt::Display for TokenType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.width() {
            Some(bytes) => write!(f, "{}{}", self.family, 8 * bytes.get()),
            None => f.write_str("floating-point numbers"),
        }
    }
}

/// Older writers leave out one field or the other.
pub struct TokenIndex {
    pub token_type: Option<TokenType>,
    pub tokens: Option<u64>,
}

impl TokenIndex {
    /// `None` if the file is no such index.
    pub fn read(input: Input) -> Result<Option<Self>, FormatError> {
        let start = input.read(0..input.size().min(START_BYTES))?;
        let type_at = |offset: usize| start.get(offset).copied().and_then(TokenType::of_code);
        if start.starts_with(INDEX_MAGIC) {
            let Some(token_type) = type_at(17) else { return Ok(None) };
            let tokens = match count_tokens(input, &start, token_type) {
                // An index that is cut short still gives the type.
                Err(FormatError::Truncated) => None,
                counted => counted?,
            };
            Ok(Some(Self { token_type: Some(token_type), tokens }))
        } else if start.starts_with(OLDER_INDEX_MAGIC) {
            Ok(Some(Self { token_type: type_at(16), tokens: None }))
        } else {
            Ok(Self::of_datatrove(&start).filter(|_| input.file.path.ends_with(b".metadata")))
        }
    }

    fn of_datatrove(text: &[u8]) -> Option<Self> {
        let mut lines = str::from_utf8(text).ok()?.lines();
        let bytes = lines.next()?.rsplit_once('|').and_then(|(_, bytes)| bytes.parse::<u8>().ok());
        let tokens = Some(lines.next()?.parse().ok()?);
        Some(Self { token_type: bytes.map(|bytes| TokenType::unsigned(bytes.into())), tokens })
    }
}

/// Where the last sequence ends.
fn count_tokens(input: Input, start: &[u8], token_type: TokenType) -> Result<Option<u64>, FormatError> {
    let number_before = |end: u64, bytes: u64| {
        let held = start.get((end - bytes) as usize..end as usize).map(Vec::from);
        let bytes = held.map_or_else(|| input.read_before(end, bytes), Ok)?;
        Ok::<_, FormatError>(bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte)))
    };
    let sequences = number_before(FAIRSEQ_HEADER_BYTES, 8)?;
    let header_bytes = match input.size().checked_sub(sequences.saturating_mul(12)) {
        _ if sequences == 0 => return Ok(Some(0)),
        Some(FAIRSEQ_HEADER_BYTES) => FAIRSEQ_HEADER_BYTES,
        Some(_) => MEGATRON_HEADER_BYTES,
        None => return Err(FormatError::Truncated),
    };
    let length = number_before(header_bytes + 4 * sequences, 4)?;
    let offset = number_before(header_bytes + 12 * sequences, 8)?;
    Ok(offset.checked_div(token_type.bytes).map(|before| before.saturating_add(length)))
}
