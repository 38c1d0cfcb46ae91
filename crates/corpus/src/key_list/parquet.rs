//! A list as Parquet: a column `key`, and optionally a column `source`. Other columns are not read.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    panic::{AssertUnwindSafe, catch_unwind},
};

use arrow_array::{Array, BinaryArray, RecordBatch, cast::AsArray};
use arrow_schema::DataType;
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder},
    },
    file::metadata::ParquetMetaData,
};

use super::{Failure, Listed, Take};
use crate::key::printable;

const MAGIC: [u8; 4] = *b"PAR1";
const ROWS_A_BATCH: usize = 8192;
const SEARCHED_AT_ONCE: usize = 1 << 20;

pub const UNIT: &str = "row";

/// Whether the file begins and ends as Parquet does. A pipe never does.
pub fn is_parquet(file: &fs::File) -> bool {
    let has_magic_at = |offset| {
        let mut found = [0; MAGIC.len()];
        file.read_exact_at(&mut found, offset).is_ok() && found == MAGIC
    };
    let bytes = file.metadata().map_or(0, |it| it.len());
    bytes > 2 * MAGIC.len() as u64 && has_magic_at(0) && has_magic_at(bytes - MAGIC.len() as u64)
}

pub fn read(file: fs::File, reads_sources: bool, take: Take) -> Result<(), Failure> {
    // Without Arrow's own metadata, large strings, dictionaries and string views all come as plain strings.
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let copy = file.try_clone()?;
    let builder = decoded(|| ParquetRecordBatchReaderBuilder::try_new_with_options(copy, options))?;
    if is_joined(&file, builder.metadata())? {
        return Err(Failure::Refused(
            "is several Parquet files, one after another".into(),
            "write the rows of all into one file, as with pandas.concat",
        ));
    }
    let columns = builder.schema().fields();
    let find = |name| {
        let mut named = columns.iter().enumerate().filter(|(_, it)| it.name() == name);
        match (named.next(), named.next()) {
            (Some(_), Some(_)) => Err(Failure::Refused(format!("has two columns `{name}`"), "keep one")),
            // Writers give this type to a column in which every value is missing.
            (Some((_, column)), _) if name == "source" && column.data_type().is_null() => Ok(None),
            (Some((_, column)), _) if !matches!(column.data_type(), DataType::Utf8 | DataType::Binary) => {
                let problem = format!("has values of the type {} in its column `{name}`", column.data_type());
                Err(Failure::Refused(problem, "save that column as strings"))
            }
            (found, _) => Ok(found.map(|(index, _)| index)),
        }
    };
    let key = find("key")?.ok_or_else(|| {
        let names = Vec::from_iter(columns.iter().map(|it| printable(it.name().as_bytes()))).join(", ");
        Failure::Refused(format!("has no column `key`, only {names}"), "give the keys' column that name")
    })?;
    let source = if reads_sources { find("source")? } else { None };
    let mask = ProjectionMask::roots(builder.parquet_schema(), [key].into_iter().chain(source));
    let rows: i128 = builder.metadata().row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    let mut batches = decoded(|| builder.with_projection(mask).with_batch_size(ROWS_A_BATCH).build())?;
    let mut at = 0;
    while let Some(batch) = decoded(|| batches.next().transpose())? {
        let (keys, sources) = (column(&batch, "key").expect("it was asked for"), column(&batch, "source"));
        for (index, key) in keys.iter().enumerate() {
            at += 1;
            let key = key.ok_or_else(|| {
                Failure::Refused(format!("has a null key in row {at}"), "leave out such rows")
            })?;
            let source = sources.as_ref().filter(|it| it.is_valid(index)).map(|it| it.value(index));
            take(Listed { key, source: source.filter(|it| !it.is_empty()), after_tab: b"", at, unit: UNIT })?;
        }
    }
    match i128::from(at) == rows {
        true => Ok(()),
        false => Err(damaged(&format!("it holds {at} of its {rows} rows"))),
    }
}

/// Whether files were joined, as by `cat`. The last one's footer may then fit the first one's rows, which would pass for all.
///
/// One file's end meets the next one's start in two magics. Only the bytes that the footer's columns do not account for
/// can lie before the last such place, so the search of a sound file is short.
fn is_joined(file: &fs::File, footer: &ParquetMetaData) -> io::Result<bool> {
    let seam = [MAGIC, MAGIC].concat();
    let chunks = footer.row_groups().iter().flat_map(|group| group.columns());
    let own_bytes = chunks.map(|chunk| chunk.compressed_size().max(0) as u64).fold(0, u64::saturating_add);
    let end = file.metadata()?.len().saturating_sub(own_bytes);
    for start in (0..end).step_by(SEARCHED_AT_ONCE) {
        let mut bytes = vec![0; (end - start).min((SEARCHED_AT_ONCE + seam.len()) as u64) as usize];
        file.read_exact_at(&mut bytes, start)?;
        if memchr::memmem::find(&bytes, &seam).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn column(batch: &RecordBatch, name: &str) -> Option<BinaryArray> {
    let column = batch.column_by_name(name)?;
    Some(
        column
            .as_string_opt::<i32>()
            .map_or_else(|| column.as_binary::<i32>().clone(), |it| it.clone().into()),
    )
}

/// The library panics on some damaged files.
fn decoded<T, E: ToString>(step: impl FnOnce() -> Result<T, E>) -> Result<T, Failure> {
    let outcome = catch_unwind(AssertUnwindSafe(step)).map_err(|_| damaged("it cannot be decoded"))?;
    outcome.map_err(|cause| damaged(&cause.to_string()))
}

fn damaged(cause: &str) -> Failure {
    Failure::Refused(format!("is a damaged Parquet file ({})", printable(cause.as_bytes())), "write it again")
}
