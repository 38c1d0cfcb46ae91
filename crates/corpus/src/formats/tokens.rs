//! A flat array of tokens, with or without a header, cut into windows that do not overlap.

use std::{cmp::Ordering, io::BufRead};

use super::{
    Context,
    error::FormatError,
    input::{Input, read_pieces},
    signatures,
    sink::Sink,
    token_header::TokenHeader,
    token_index::{INDEX_MAGIC, OLDER_INDEX_MAGIC},
};
use crate::{
    error::CORRECT_TOKEN_BYTES,
    file_kind::{FileKind, split_compression},
    key::SampleName,
};

/// How files start that hold tokens, but not as a flat array: gzip, zstd, zip (as `.npz` and `.pt` are), xz, LZ4,
/// Parquet, Arrow, HDF5 and Megatron's indexes.
const CONTAINERS: [&[u8]; 11] = [
    b"\x1f\x8b\x08\x00",
    b"\x1f\x8b\x08\x08",
    b"\x28\xb5\x2f\xfd",
    b"PK\x03\x04",
    b"\xfd7zXZ\0",
    b"\x04\x22\x4d\x18",
    b"PAR1\x15",
    b"ARROW1\0\0",
    b"\x89HDF\r\n",
    INDEX_MAGIC,
    OLDER_INDEX_MAGIC,
];

/// Enough of a file's start to hold any header of tokens.
const START_BYTES: u64 = 128 << 10;

/// Where a file's windows lie. Tokens after the last whole window are left out.
#[derive(Clone, Copy)]
pub struct Windows {
    start: u64,
    /// The size of each window.
    pub bytes: u64,
    pub count: u64,
}

impl Windows {
    /// Reads only the start of the file.
    pub fn of(input: Input, context: Context) -> Result<Self, FormatError> {
        Self::after(&input.read(0..input.size().min(START_BYTES))?, input, context)
    }

    /// `first` is the start of the file.
    fn after(first: &[u8], input: Input, context: Context) -> Result<Self, FormatError> {
        let window = context.selection.window.expect("it was checked");
        let width = window.token_bytes.or(context.token_bytes).ok_or_else(no_width)?;
        let (tokens, token_bytes) = (u64::from(window.tokens.get()), u64::from(width.get()));
        refuse_other_formats(&input.file.path, first, input.size())?;
        let start = match TokenHeader::parse(first, input.size())? {
            Some(header) => {
                check_header(&header, input.size(), tokens, token_bytes).map(|()| header.bytes)?
            }
            None => 0,
        };
        let bytes = input.size() - start;
        if !bytes.is_multiple_of(token_bytes) {
            let problem =
                format!("is truncated, or its {bytes} bytes are not tokens of {token_bytes} bytes each");
            return Err(FormatError::refused(problem, CORRECT_TOKEN_BYTES));
        }
        Ok(Self { start, bytes: tokens * token_bytes, count: bytes / (tokens * token_bytes) })
    }

    pub fn offset_of(self, number: u64) -> u64 {
        self.start + number * self.bytes
    }
}

pub fn divide(input: Input, context: Context, sink: &mut dyn Sink) -> Result<(), FormatError> {
    let mut reader = input.reader();
    let windows = Windows::after(reader.fill_buf()?, input, context)?;
    read_pieces(&mut reader, windows.start, |_| Ok(()))?;
    for number in 0..windows.count {
        read_pieces(&mut reader, windows.bytes, |piece| sink.write(piece))?;
        sink.end_sample(SampleName::Row(number), windows.offset_of(number))?;
    }
    Ok(())
}

pub fn no_width() -> FormatError {
    FormatError::refused(
        "does not say how wide its tokens are",
        "give --token-bytes: 2 for uint16, 4 for uint32 or int32",
    )
}

fn refuse_other_formats(path: &[u8], start: &[u8], file_bytes: u64) -> Result<(), FormatError> {
    const UNPACK: &str = "unpack it to a .bin or .npy file, or leave it out with --exclude";
    signatures::refuse_stand_in(path, start, file_bytes)?;
    if let Some(format) = signatures::records_by_start(path, start, file_bytes) {
        return Err(FormatError::refused(
            format!("is in {format}'s format, and not a flat array of tokens"),
            UNPACK,
        ));
    }
    // The length of a header, as a u64, and the start of its JSON.
    let is_safetensors = path.ends_with(b".safetensors")
        || matches!(start, [_, _, _, 0, 0, 0, 0, 0, b'{', b'"', b' '..=b'~', b' '..=b'~', ..]);
    // The start of a frame, whose length is a u64.
    let is_pickle = matches!(start, [0x80, 4 | 5, 0x95, _, _, _, _, 0, 0, 0, 0, ..]);
    let is_packed = split_compression(path).1.is_some()
        || FileKind::by_name(path) != FileKind::Whole
        || CONTAINERS.iter().any(|magic| start.starts_with(magic));
    if is_packed || is_safetensors || is_pickle {
        return Err(FormatError::refused(
            "is compressed or in another format, and not a flat array of tokens",
            UNPACK,
        ));
    }
    Ok(())
}

fn check_header(
    header: &TokenHeader,
    file_bytes: u64,
    tokens: u64,
    token_bytes: u64,
) -> Result<(), FormatError> {
    if let Some(problem) = header.token_type.contradiction(token_bytes) {
        return Err(FormatError::refused(problem, CORRECT_TOKEN_BYTES));
    }
    match header.tokens.saturating_mul(token_bytes).saturating_add(header.bytes).cmp(&file_bytes) {
        Ordering::Greater => return Err(FormatError::Truncated),
        Ordering::Less => {
            return Err(FormatError::damaged(format!(
                "more follows the {} tokens that its header counts",
                header.tokens
            )));
        }
        Ordering::Equal => {}
    }
    // A window may take whole sequences, but only from one item of the first axis.
    let fits = |row: &u64| {
        row.is_multiple_of(tokens) || (tokens.is_multiple_of(*row) && Some(row) != header.row_tokens.last())
    };
    match header.row_tokens.iter().find(|row| !fits(row)) {
        Some(row) => Err(FormatError::refused(
            format!("holds sequences of {row} tokens, and --window {tokens} would cut across them"),
            "give --window their length, or save the array flat if windows may span sequences",
        )),
        None => Ok(()),
    }
}
