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

use super::{
    error::FormatError,
    parquet_depth::{unpacked_page_bytes, varint},
};

/// What the library reserves for each entry of a dictionary at most, and for each length in a run of deltas.
const ENTRY_BYTES: u64 = 16;
const LENGTH_BYTES: u64 = 4;

/// `bytes` start with the chunk. Only its dictionary is unpacked, unless it has deltas of lengths.
///
/// Counts that agree with each other can still be huge. So `reserve` is told of the memory that they will take.
pub fn check(
    chunk: &ColumnChunkMetaData,
    bytes: Bytes,
    mut reserve: impl FnMut(u64) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    let pages = |compression| {
        let chunk = chunk.clone().into_builder().set_compression(compression);
        let from_start = chunk.set_dictionary_page_offset(None).set_data_page_offset(0).build()?;
        SerializedPageReader::new(Arc::new(bytes.clone()), &from_start, 0, None)
    };
    // The library goes by the pages' headers, whatever encodings the footer lists. They can be read with no unpacking.
    let packed = pages(Compression::UNCOMPRESSED)?.map_while(Result::ok);
    let has_counts =
        Vec::from_iter(packed.map(|page| page.is_dictionary_page() || runs_of_lengths(page.encoding()) > 0));
    let unpacked =
        Vec::from_iter(unpacked_page_bytes(&bytes[..bytes.len().min(chunk.byte_range().1 as usize)]));
    if unpacked.len() < has_counts.len() {
        return Err(FormatError::damaged("a page's header cannot be read"));
    }
    reserve(unpacked.into_iter().max().unwrap_or(0))?;

    let (last, mut most_lengths) = (has_counts.iter().rposition(|&has_counts| has_counts), 0);
    for page in pages(chunk.compression())?.take(last.map_or(0, |at| at + 1)) {
        let (page, lie) = (page?, || FormatError::damaged("a page counts more values than it holds"));
        let count = u64::from(page.num_values());
        match page {
            Page::DictionaryPage { buf, .. } if count <= 8 * buf.len() as u64 + 1 => {
                reserve(count * ENTRY_BYTES)?
            }
            Page::DataPage { .. } | Page::DataPageV2 { .. } if count <= chunk.num_values() as u64 => {
                most_lengths = most_lengths.max(lengths_in(&page, chunk.column_descr()).ok_or_else(lie)?);
            }
            _ => return Err(lie()),
        }
    }
    reserve(most_lengths * LENGTH_BYTES)
}

/// How many runs of lengths a page's values start with.
fn runs_of_lengths(encoding: Encoding) -> usize {
    match encoding {
        DELTA_LENGTH_BYTE_ARRAY => 1,
        DELTA_BYTE_ARRAY => 2,
        _ => 0,
    }
}

/// How many lengths the page's runs count together, unless one counts more than the page has values.
fn lengths_in(page: &Page, column: &ColumnDescriptor) -> Option<u64> {
    if runs_of_lengths(page.encoding()) == 0 {
        return Some(0);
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
    (0..runs_of_lengths(page.encoding())).map(|_| skip_deltas(&mut rest, page.num_values().into())).sum()
}

/// Skips a run in `DELTA_BINARY_PACKED` and returns its count, unless that is over `most`. A page of nulls may have no run.
fn skip_deltas(rest: &mut &[u8], most: u64) -> Option<u64> {
    if rest.is_empty() {
        return Some(0);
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
    Some(count)
}
