//! Checks the counts for which the library reserves memory before it reads what they count.
//!
//! An allocation that fails ends the process, and the file would not be named.

use std::sync::Arc;

use bytes::Bytes;
use parquet::{
    basic::{
        Compression,
        Encoding::{self, DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY},
    },
    column::page::Page,
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
    schema::types::ColumnDescriptor,
};

use super::error::FormatError;

/// `bytes` start with the chunk. Only its dictionary is unpacked, unless it has deltas of lengths.
pub fn check(chunk: &ColumnChunkMetaData, bytes: Bytes) -> Result<(), FormatError> {
    let pages = |compression| {
        let chunk = chunk.clone().into_builder().set_compression(compression);
        let from_start = chunk.set_dictionary_page_offset(None).set_data_page_offset(0).build()?;
        SerializedPageReader::new(Arc::new(bytes.clone()), &from_start, 0, None)
    };
    // The library goes by the pages' headers, whatever encodings the footer lists. They can be read with no unpacking.
    let packed = pages(Compression::UNCOMPRESSED)?.map_while(Result::ok);
    let has_counts = packed.map(|page| page.is_dictionary_page() || runs_of_lengths(page.encoding()) > 0);
    let last = has_counts.enumerate().filter(|&(_, has_counts)| has_counts).last();
    for page in pages(chunk.compression())?.take(last.map_or(0, |(at, _)| at + 1)) {
        let page = page?;
        let count = u64::from(page.num_values());
        let fits = match page {
            Page::DictionaryPage { buf, .. } => count <= 8 * buf.len() as u64 + 1,
            _ => count <= chunk.num_values() as u64 && lengths_fit(&page, chunk.column_descr()).is_some(),
        };
        if !fits {
            return Err(FormatError::damaged("a page counts more values than it holds"));
        }
    }
    Ok(())
}

/// How many runs of lengths a page's values start with.
fn runs_of_lengths(encoding: Encoding) -> usize {
    match encoding {
        DELTA_LENGTH_BYTE_ARRAY => 1,
        DELTA_BYTE_ARRAY => 2,
        _ => 0,
    }
}

fn lengths_fit(page: &Page, column: &ColumnDescriptor) -> Option<()> {
    if runs_of_lengths(page.encoding()) == 0 {
        return Some(());
    }
    let mut rest = &page.buffer()[..];
    if let Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } = *page {
        rest.split_off(..rep_levels_byte_len as usize + def_levels_byte_len as usize)?;
    } else {
        for _ in [column.max_rep_level(), column.max_def_level()].into_iter().filter(|&levels| levels > 0) {
            let bytes = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            rest.split_off(..bytes as usize)?;
        }
    }
    for _ in 0..runs_of_lengths(page.encoding()) {
        skip_deltas(&mut rest, page.num_values().into())?;
    }
    Some(())
}

/// Skips a run in `DELTA_BINARY_PACKED`, unless it has more values than `most`. A page of nulls may have no run.
fn skip_deltas(rest: &mut &[u8], most: u64) -> Option<()> {
    if rest.is_empty() {
        return Some(());
    }
    let (block, miniblocks, count, _first) = (varint(rest)?, varint(rest)?, varint(rest)?, varint(rest)?);
    let miniblock = block.checked_div(miniblocks).filter(|_| count <= most)?;
    let mut left = count.saturating_sub(1);
    while left > 0 {
        let _least = varint(rest)?;
        for &bits in rest.split_off(..miniblocks as usize)? {
            let bytes = if left > 0 { miniblock.saturating_mul(bits.into()) / 8 } else { 0 };
            *rest = rest.get(bytes as usize..).unwrap_or_default();
            left = left.saturating_sub(miniblock);
        }
    }
    Some(())
}

pub fn varint(rest: &mut &[u8]) -> Option<u64> {
    let length = rest.iter().take(10).position(|byte| byte & 128 == 0)? + 1;
    Some(rest.split_off(..length)?.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 127)))
}
