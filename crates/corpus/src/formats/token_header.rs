//! The headers that NumPy, llm.c and lit-gpt put before a file's tokens. All numbers are little-endian.
//!
//! ```text
//! .npy:     \x93NUMPY | version, 2 bytes | the length of the text, u16 or u32 | a Python dict, as text
//! llm.c:    256 of i32: magic, version, the number of tokens, and zeros
//! lit-gpt:  LITPKDS | version u64 | type u8 | the number of tokens, u64
//! ```

use super::{
    error::FormatError,
    input::{read_u32, read_vec},
    token_index::TokenType,
};

pub const NPY_MAGIC: &[u8] = b"\x93NUMPY";
const LITGPT_MAGIC: &[u8] = b"LITPKDS\x01\0\0\0\0\0\0\0";
const LITGPT_HEADER_BYTES: u64 = 24;
const LLMC_HEADER_BYTES: u64 = 1024;
/// Forks add a few fields of their own. The rest of the header is zeros.
const LLMC_FIELD_BYTES: usize = 64;
const LLMC_GPT2: u32 = 20_240_520;
const LLMC_LLAMA3: u32 = 20_240_801;
/// llm.c's weights, saved states, tokenizers and evaluation sets, which are all named `.bin` too.
const LLMC_OTHERS: [u32; 6] = [20_240_326, 20_240_327, 20_240_328, 20_240_522, 20_240_527, 20_240_803];

pub struct TokenHeader {
    /// Where the tokens start.
    pub bytes: u64,
    pub token_type: TokenType,
    pub tokens: u64,
    /// If the file is a table, the tokens in each sequence. With more axes, then those in each group of sequences.
    pub row_tokens: Vec<u64>,
}

impl TokenHeader {
    /// `None` for a file with no header. `start` must be long enough to hold any.
    pub fn parse(start: &[u8], file_bytes: u64) -> Result<Option<Self>, FormatError> {
        if let Some(rest) = start.strip_prefix(NPY_MAGIC) {
            Self::of_npy(rest).map(Some)
        } else {
            Self::of_trainer(start, file_bytes)
        }
    }

    /// As [`parse`](Self::parse), for the headers that only tokens have. An `.npy` may hold anything.
    pub fn of_trainer(start: &[u8], file_bytes: u64) -> Result<Option<Self>, FormatError> {
        match start.strip_prefix(LITGPT_MAGIC) {
            Some(rest) => Self::of_litgpt(rest).map(Some),
            None => Self::of_llmc(start, file_bytes),
        }
    }

    fn of_litgpt(rest: &[u8]) -> Result<Self, FormatError> {
        let [code, tokens @ ..] = *rest.first_chunk::<9>().ok_or(FormatError::Truncated)?;
        let token_type =
            TokenType::of_code(code).ok_or_else(|| FormatError::damaged("its header gives no known type"))?;
        Ok(Self {
            bytes: LITGPT_HEADER_BYTES,
            token_type,
            tokens: u64::from_le_bytes(tokens),
            row_tokens: Vec::new(),
        })
    }

    fn of_llmc(start: &[u8], file_bytes: u64) -> Result<Option<Self>, FormatError> {
        let mut padding = start.iter().take(LLMC_HEADER_BYTES as usize).skip(LLMC_FIELD_BYTES);
        let Some(fields) = start.as_chunks().0.first_chunk().filter(|_| padding.all(|&byte| byte == 0))
        else {
            return Ok(None);
        };
        let [magic, version, tokens] = fields.map(u32::from_le_bytes);
        let tokens = u64::from(tokens);
        // Forks widen the tokens under the same magic, or change the magic. The count and the size tell either.
        let fitting =
            [2, 4].into_iter().find(|width| tokens > 0 && LLMC_HEADER_BYTES + tokens * width == file_bytes);
        let width = match (magic, fitting) {
            _ if LLMC_OTHERS.contains(&magic) => {
                let problem = "holds llm.c's weights, tokenizer or evaluation set, and no training tokens";
                return Err(FormatError::refused(problem, "leave it out with --exclude"));
            }
            (LLMC_LLAMA3, _) => 4,
            (LLMC_GPT2, _) => fitting.unwrap_or(2),
            (1_000_000.., Some(width)) if version < 256 => width,
            _ => return Ok(None),
        };
        Ok(Some(Self {
            bytes: LLMC_HEADER_BYTES,
            token_type: TokenType::unsigned(width),
            tokens,
            row_tokens: Vec::new(),
        }))
    }

    fn of_npy(after_magic: &[u8]) -> Result<Self, FormatError> {
        let mut rest = after_magic;
        let text_bytes = match read_vec(&mut rest, 2)?[0] {
            1 => read_vec(&mut rest, 2).map(|length| u16::from_le_bytes([length[0], length[1]]))?.into(),
            _ => read_u32(&mut rest)?.into(),
        };
        let text = String::from_utf8_lossy(&read_vec(&mut rest, text_bytes)?).replace(' ', "");
        let between = |open: &str, close: char| Some(text.split_once(open)?.1.split_once(close)?.0);
        let (Some(dtype), Some(mut shape)) = (between("'descr':'", '\''), npy_shape(&text)) else {
            return Err(FormatError::damaged("its .npy header gives no type or no shape"));
        };
        let Some(token_type) = TokenType::of_numpy(dtype).filter(|_| text.contains("'fortran_order':False"))
        else {
            let problem = format!("holds {dtype:?}, not little-endian integers in C order");
            return Err(FormatError::refused(problem, "save it as such, or leave it out with --exclude"));
        };
        shape.retain(|&length| length != 1);
        let tokens_from = |axis: usize| shape[axis..].iter().copied().fold(1, u64::saturating_mul);
        Ok(Self {
            bytes: (NPY_MAGIC.len() + after_magic.len() - rest.len()) as u64,
            token_type,
            tokens: tokens_from(0),
            row_tokens: (1..shape.len()).rev().map(tokens_from).collect(),
        })
    }
}

/// From the text of an `.npy` header, without its spaces.
pub fn npy_shape(text: &str) -> Option<Vec<u64>> {
    let (lengths, _) = text.split_once("'shape':(")?.1.split_once(')')?;
    lengths.split_terminator(',').map(|length| length.parse().ok()).collect()
}
