//! A flat array of tokens, raw or in NumPy's `.npy`, cut into windows that do not overlap.

use std::io::BufRead;

use super::{
    error::FormatError,
    input::{Input, read_pieces, read_u32, read_vec},
    sink::Sink,
};
use crate::{TokenWindow, key::SampleName};

const NPY_MAGIC: &[u8] = b"\x93NUMPY";

/// Tokens after the last whole window are left out.
pub fn divide(input: Input, window: TokenWindow, sink: &mut dyn Sink) -> Result<(), FormatError> {
    let (mut reader, token_bytes) = (input.reader(), u64::from(window.token_bytes.get()));
    let is_npy = reader.fill_buf()?.starts_with(NPY_MAGIC);
    let start = if is_npy { skip_npy_header(&mut reader, input.size(), token_bytes)? } else { 0 };
    let bytes = input.size() - start;
    if !bytes.is_multiple_of(token_bytes) {
        let problem =
            format!("is truncated, or its {bytes} bytes are not tokens of {token_bytes} bytes each");
        return Err(FormatError::refused(problem, "correct --token-bytes, or leave it out with --exclude"));
    }
    for number in 0..bytes / window.bytes() {
        read_pieces(&mut reader, window.bytes(), |piece| sink.write(piece))?;
        sink.end_sample(SampleName::Row(number), start + number * window.bytes())?;
    }
    Ok(())
}

/// Checks the header against the file's size and the width of a token. Returns the header's size.
fn skip_npy_header(reader: &mut impl BufRead, file_bytes: u64, token_bytes: u64) -> Result<u64, FormatError> {
    let (prefix_bytes, text_bytes) = match read_vec(reader, 8)?[NPY_MAGIC.len()] {
        1 => (10, read_vec(reader, 2).map(|length| u16::from_le_bytes([length[0], length[1]]))?.into()),
        _ => (12, u64::from(read_u32(reader)?)),
    };
    let text = String::from_utf8_lossy(&read_vec(reader, text_bytes)?).replace(' ', "");
    let between = |open: &str, close: char| Some(text.split_once(open)?.1.split_once(close)?.0);
    let tokens = between("'shape':(", ')').and_then(|shape| {
        shape.split_terminator(',').try_fold(1u64, |tokens, length| tokens.checked_mul(length.parse().ok()?))
    });
    let (Some(dtype), Some(tokens)) = (between("'descr':'", '\''), tokens) else {
        return Err(FormatError::damaged("its .npy header gives no type or no shape"));
    };
    let is_expected = ["<u", "<i", "|u", "|i"].iter().any(|kind| dtype == format!("{kind}{token_bytes}"));
    if !is_expected || !text.contains("'fortran_order':False") {
        let problem = format!("holds {dtype:?}, not integers of {token_bytes} bytes in C order");
        return Err(FormatError::refused(problem, "correct --token-bytes, or leave it out with --exclude"));
    }
    let header_bytes = prefix_bytes + text_bytes;
    if tokens.checked_mul(token_bytes) != Some(file_bytes - header_bytes) {
        return Err(FormatError::Truncated);
    }
    Ok(header_bytes)
}
