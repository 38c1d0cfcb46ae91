//! A flat array of tokens, raw or in NumPy's `.npy`, cut into windows that do not overlap.

use std::io::BufRead;

use super::{
    error::FormatError,
    input::{Input, read_pieces, read_u32, read_vec},
    sink::Sink,
};
use crate::{
    TokenWindow,
    file_kind::{FileKind, split_compression},
    key::SampleName,
};

const NPY_MAGIC: &[u8] = b"\x93NUMPY";
/// How files start that hold tokens, but not as a flat array: gzip, zstd, zip (as `.npz` and `.pt` are), xz, LZ4,
/// Parquet, Arrow and HDF5.
const CONTAINERS: [&[u8]; 9] = [
    b"\x1f\x8b\x08\x00",
    b"\x1f\x8b\x08\x08",
    b"\x28\xb5\x2f\xfd",
    b"PK\x03\x04",
    b"\xfd7zXZ\0",
    b"\x04\x22\x4d\x18",
    b"PAR1\x15",
    b"ARROW1\0\0",
    b"\x89HDF\r\n",
];

/// Tokens after the last whole window are left out.
pub fn divide(input: Input, window: TokenWindow, sink: &mut dyn Sink) -> Result<(), FormatError> {
    let (mut reader, token_bytes) = (input.reader(), u64::from(window.token_bytes.get()));
    let first = reader.fill_buf()?;
    let is_packed = split_compression(&input.file.path).1.is_some()
        || input.file.path.ends_with(b".safetensors")
        || FileKind::by_name(&input.file.path) != FileKind::Whole
        || CONTAINERS.iter().any(|magic| first.starts_with(magic));
    if is_packed {
        let problem = "is compressed or in another format, and not a flat array of tokens";
        return Err(FormatError::refused(
            problem,
            "unpack it to a .bin or .npy file, or leave it out with --exclude",
        ));
    }
    let is_npy = first.starts_with(NPY_MAGIC);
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
