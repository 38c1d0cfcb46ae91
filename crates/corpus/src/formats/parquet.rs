//! Parquet, a row group at a time. Only the footer and the chosen columns are read, and small gaps between those.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    panic::catch_unwind,
};

use bytes::Bytes;
use parquet::{
    DecodeResult,
    arrow::{ProjectionMask, arrow_reader::ArrowReaderOptions, push_decoder::ParquetPushDecoderBuilder},
    basic::{Compression, Type},
    file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData},
};

use super::{
    Context, arrow_columns::Projection, arrow_rows::RowWriter, error::FormatError, input::Input,
    parquet_depth, parquet_pages, parquet_types, ranges::Ranges, schema::RowSchema, sink::Sink,
};

/// The footer's length, and the magic bytes.
const TRAILER_BYTES: u64 = 8;
/// A batch has as many rows as make about so many bytes, within a limit.
const BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_ROWS: u64 = 256;

pub fn divide(input: Input, context: Context, sink: &mut dyn Sink) -> Result<Option<RowSchema>, FormatError> {
    let mut file = Ranges::from_footer(input);
    let footer = with_true_total(read_footer(input.size(), |end, bytes| file.look_before(end, bytes))?);
    let has_values = |group: &RowGroupMetaData| group.columns().iter().any(|chunk| chunk.num_values() > 0);
    if !context.is_indexed
        && footer.row_groups().iter().any(|group| group.num_rows() <= 0 && has_values(group))
    {
        return Err(FormatError::damaged("its footer counts no rows in a row group that has values"));
    }
    if footer.file_metadata().num_rows() == 0 {
        return Ok(None);
    }
    let schema = parquet_types::schema(footer.file_metadata(), context.encoding)?;
    let projection = Projection::new(&schema, context, &input.file.path)?;
    let options = ArrowReaderOptions::new().with_schema(schema.into());
    let builder = ParquetPushDecoderBuilder::try_new_decoder_with_options(footer.into(), options)?;
    let mask = ProjectionMask::roots(builder.parquet_schema(), projection.indices.iter().copied());
    let rows = builder.metadata().file_metadata().num_rows() as u64;
    let unpacked_bytes = unpacked_bytes(builder.metadata(), &mask)?;
    input.check_expansion(unpacked_bytes)?;

    let batch_rows = (BATCH_BYTES / (unpacked_bytes / rows.max(1)).max(1)).clamp(1, MAX_BATCH_ROWS);
    let footer = builder.metadata().clone();
    let chunks = footer.row_groups().iter().flat_map(|group| group.columns().iter().enumerate());
    let chunks = chunks.filter(|&(leaf, _)| mask.leaf_included(leaf));
    let chunks = BTreeMap::from_iter(chunks.map(|(_, chunk)| (chunk.byte_range(), chunk)));
    let first_rows = Vec::from_iter(footer.row_groups().iter().scan(0u64, |next, group| {
        Some(mem::replace(next, next.saturating_add(group.num_rows().max(0) as u64)))
    }));
    let skipped = sink.row_groups_to_skip(&first_rows);
    let unread = footer.row_groups().iter().skip(skipped).flat_map(|it| it.columns().iter().enumerate());
    let unread = unread.filter(|&(leaf, _)| mask.leaf_included(leaf)).map(|(_, chunk)| chunk.byte_range());
    file.announce(unread.map(|(start, bytes)| start..start.saturating_add(bytes)));
    let builder = builder.with_row_groups((skipped..first_rows.len()).collect());
    let mut decoder = builder.with_projection(mask).with_batch_size(batch_rows as usize).build()?;
    let mut writer = RowWriter::new(sink);
    writer.rows = first_rows.get(skipped).copied().unwrap_or(0);
    loop {
        match decoder.try_decode()? {
            DecodeResult::NeedsData(ranges) => {
                decoder.clear_all_ranges();
                let mut reserved_bytes = 0;
                let mut reserve = |bytes| {
                    reserved_bytes += bytes;
                    Ok(input.check_expansion(reserved_bytes)?)
                };
                for range in joined(ranges) {
                    let bytes = file.read(range.clone())?;
                    for (&(start, _), chunk) in chunks.range((range.start, 0)..(range.end, 0)) {
                        parquet_pages::check(
                            chunk,
                            bytes.slice((start - range.start) as usize..),
                            &mut reserve,
                        )?;
                    }
                    decoder.push_range(range, bytes)?;
                }
            }
            DecodeResult::Data(batch) => writer.write(&batch, &projection)?,
            DecodeResult::Finished if writer.rows == rows => return Ok(writer.schema(projection)),
            DecodeResult::Finished => {
                return Err(FormatError::damaged(format!("it holds {} of its {rows} rows", writer.rows)));
            }
        }
    }
}

/// The paths of the files that a `_metadata` file has the row groups of. `None` if it is no Parquet.
pub fn summary(file: &[u8]) -> Option<BTreeSet<String>> {
    let before = |end: u64, bytes: u64| {
        let start = end.checked_sub(bytes).ok_or(FormatError::Truncated)?;
        Ok(Bytes::copy_from_slice(&file[start as usize..end as usize]))
    };
    let footer = catch_unwind(|| read_footer(file.len() as u64, before).ok()).ok()??;
    let chunks = footer.row_groups().iter().filter_map(|group| group.columns().first());
    Some(chunks.filter_map(|chunk| chunk.file_path()).map(String::from).collect())
}

/// Some writers leave the footer's total of rows at 0, or too low. pyarrow and DuckDB go by the row groups, but the
/// library here reads no more at once than that total.
fn with_true_total(footer: ParquetMetaData) -> ParquetMetaData {
    let (file, groups) = (footer.file_metadata(), footer.row_groups());
    let rows = groups.iter().map(RowGroupMetaData::num_rows).fold(0, i64::saturating_add);
    if rows <= file.num_rows() {
        return footer;
    }
    let file = FileMetaData::new(
        file.version(),
        rows,
        file.created_by().map(String::from),
        file.key_value_metadata().cloned(),
        file.schema_descr_ptr(),
        file.column_orders().cloned(),
    );
    ParquetMetaData::new(file, groups.to_vec())
}

/// `read_before` is as [`Input::read_before`].
fn read_footer(
    size: u64,
    mut read_before: impl FnMut(u64, u64) -> Result<Bytes, FormatError>,
) -> Result<ParquetMetaData, FormatError> {
    let footer_bytes = match read_before(size, TRAILER_BYTES)?[..] {
        [a, b, c, d, b'P', b'A', b'R', b'1'] => u32::from_le_bytes([a, b, c, d]),
        [.., b'P', b'A', b'R', b'E'] => return Err(FormatError::refused("is encrypted", "decrypt it first")),
        _ => return Err(FormatError::Truncated),
    };
    let footer = read_before(size - TRAILER_BYTES, footer_bytes.into())?;
    if !parquet_depth::is_shallow(&footer) {
        return Err(FormatError::damaged("its footer cannot be read, or nests its schema too deeply"));
    }
    Ok(ParquetMetaDataReader::decode_metadata(&footer)?)
}

/// The least that the chosen columns unpack to, by the footer. Refuses codecs that are not built in.
fn unpacked_bytes(metadata: &ParquetMetaData, mask: &ProjectionMask) -> Result<u64, FormatError> {
    let mut bytes = 0u64;
    for (leaf, chunk) in metadata.row_groups().iter().flat_map(|group| group.columns().iter().enumerate()) {
        if !mask.leaf_included(leaf) {
            continue;
        }
        if matches!(chunk.compression(), Compression::BROTLI(_) | Compression::LZO) {
            let problem = "is compressed with Brotli or LZO, which reshuffle does not read";
            return Err(FormatError::refused(problem, "write it with zstd, snappy, gzip or LZ4"));
        }
        // Runs and dictionaries make pages far smaller than the values in them.
        let texts = chunk.unencoded_byte_array_data_bytes().unwrap_or(0);
        let width = match chunk.column_type() {
            Type::FIXED_LEN_BYTE_ARRAY => chunk.column_descr().type_length().into(),
            _ => 1,
        };
        let values = chunk.num_values().saturating_mul(width);
        bytes = bytes.saturating_add(chunk.uncompressed_size().max(values).max(texts) as u64);
    }
    Ok(bytes)
}

/// Joins ranges that touch, so that each is checked and handed over in one piece.
fn joined(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    ranges
}
