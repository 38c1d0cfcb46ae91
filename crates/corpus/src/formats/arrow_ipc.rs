//! Arrow's two IPC formats: the file, also called Feather, and the stream, which `datasets` writes.
//!
//! The library decodes each message. They are framed here, so that what a compressed one claims to unpack to is
//! checked before it does, and so that a stream cut between two messages is noticed.

use std::{collections::HashMap, io::BufRead};

use arrow_array::ArrayRef;
use arrow_buffer::Buffer;
use arrow_ipc::{
    convert::try_fb_to_schema,
    reader::{read_dictionary, read_footer_length, read_record_batch},
    root_as_footer, root_as_message,
};
use arrow_schema::SchemaRef;

use super::{
    Context,
    arrow_columns::Projection,
    arrow_rows::RowWriter,
    error::FormatError,
    input::{Input, read_u32, read_vec},
    ranges::{Ranges, tail_bytes},
    schema::RowSchema,
    sink::Sink,
};

const FILE_MAGIC: &[u8] = b"ARROW1";
/// The footer's length, and the magic bytes.
const TRAILER_BYTES: u64 = 10;
/// Precedes a message's length, except in files from before Arrow 0.15.
const CONTINUATION: u32 = u32::MAX;

pub fn divide(input: Input, context: Context, sink: &mut dyn Sink) -> Result<Option<RowSchema>, FormatError> {
    // Both formats are read whole, so a store is asked for all of the file before it is known which this is.
    let whole = input.store().map(|_| 0..input.size());
    let mut file = Ranges::new(input, whole.clone());
    if file.look_at(0..FILE_MAGIC.len() as u64)? == FILE_MAGIC {
        divide_file(input, file, context, sink)
    } else {
        let reader = if whole.is_some() { input.decompress(file)? } else { input.decompressed()? };
        divide_stream(input, reader, context, sink)
    }
}

fn divide_file(
    input: Input,
    mut file: Ranges,
    context: Context,
    sink: &mut dyn Sink,
) -> Result<Option<RowSchema>, FormatError> {
    let tail = file.look_before(input.size(), tail_bytes(input).max(TRAILER_BYTES))?;
    let trailer = *tail.last_chunk().expect("it has this length");
    let footer_bytes = read_footer_length(trailer).map_err(|_| FormatError::Truncated)?;
    let footer = match (tail.len() - trailer.len()).checked_sub(footer_bytes) {
        Some(start) => tail.slice(start..start + footer_bytes),
        None => file.look_before(input.size() - TRAILER_BYTES, footer_bytes as u64)?,
    };
    let footer = root_as_footer(&footer).map_err(FormatError::damaged)?;
    let mut decoder = Decoder::new(input, footer.schema(), context, sink)?;
    let range_of = |block: &arrow_ipc::Block| {
        let bytes = (block.bodyLength() as u64).saturating_add(block.metaDataLength() as u64);
        block.offset() as u64..(block.offset() as u64).saturating_add(bytes)
    };
    let mut decode = |block: &[u8]| {
        let message = Message::read(&mut &block[..])?;
        decoder.decode(message.ok_or_else(|| FormatError::damaged("its footer lists an empty block"))?)
    };
    // Dictionaries come first, wherever they lie.
    for block in footer.dictionaries().into_iter().flatten() {
        decode(&file.look_at(range_of(block))?)?;
    }
    for block in footer.recordBatches().into_iter().flatten() {
        decode(&file.read(range_of(block))?)?;
    }
    Ok(decoder.writer.schema(decoder.projection))
}

fn divide_stream(
    input: Input,
    mut reader: impl BufRead,
    context: Context,
    sink: &mut dyn Sink,
) -> Result<Option<RowSchema>, FormatError> {
    let first = Message::read(&mut reader)?.ok_or_else(|| FormatError::damaged("it has no schema"))?;
    let schema = root_as_message(&first.header).map_err(FormatError::damaged)?.header_as_schema();
    let mut decoder = Decoder::new(input, schema, context, sink)?;
    while let Some(message) = Message::read(&mut reader)? {
        decoder.decode(message)?;
    }
    if !reader.fill_buf()?.is_empty() {
        return Err(FormatError::damaged("more follows the end of its stream"));
    }
    Ok(decoder.writer.schema(decoder.projection))
}

struct Message {
    header: Vec<u8>,
    body: Buffer,
}

impl Message {
    /// `None` at the marker that ends a stream.
    fn read(reader: &mut impl BufRead) -> Result<Option<Self>, FormatError> {
        let header_bytes = match read_u32(reader)? {
            CONTINUATION => read_u32(reader)?,
            length => length,
        };
        if header_bytes == 0 {
            return Ok(None);
        }
        let header = read_vec(reader, header_bytes.into())?;
        let body_bytes = root_as_message(&header).map_err(FormatError::damaged)?.bodyLength();
        Ok(Some(Self { body: read_vec(reader, body_bytes as u64)?.into(), header }))
    }
}

struct Decoder<'a> {
    input: Input<'a>,
    schema: SchemaRef,
    projection: Projection,
    dictionaries: HashMap<i64, ArrayRef>,
    unpacked_bytes: u64,
    writer: RowWriter<'a>,
}

impl<'a> Decoder<'a> {
    fn new(
        input: Input<'a>,
        schema: Option<arrow_ipc::Schema>,
        context: Context,
        sink: &'a mut dyn Sink,
    ) -> Result<Self, FormatError> {
        let schema = schema.ok_or_else(|| FormatError::damaged("it has no schema"))?;
        if !schema.endianness().equals_to_target_endianness() {
            return Err(FormatError::refused("is in another byte order", "write it again on this machine"));
        }
        let schema = SchemaRef::new(try_fb_to_schema(schema)?);
        let (projection, writer) =
            (Projection::new(&schema, context, &input.file.path)?, RowWriter::new(sink));
        Ok(Self { input, schema, projection, dictionaries: HashMap::new(), unpacked_bytes: 0, writer })
    }

    fn decode(&mut self, Message { header, body }: Message) -> Result<(), FormatError> {
        let header = root_as_message(&header).map_err(FormatError::damaged)?;
        if let Some(dictionary) = header.header_as_dictionary_batch() {
            dictionary.data().map_or(Ok(()), |batch| self.check_expansion(batch, &body))?;
            return Ok(read_dictionary(
                &body,
                dictionary,
                &self.schema,
                &mut self.dictionaries,
                &header.version(),
            )?);
        }
        let batch = header.header_as_record_batch();
        let batch =
            batch.ok_or_else(|| FormatError::damaged("it holds a message that is no batch of rows"))?;
        self.check_expansion(batch, &body)?;
        let (schema, columns) = (self.schema.clone(), Some(&self.projection.indices[..]));
        let batch = read_record_batch(&body, batch, schema, &self.dictionaries, columns, &header.version())?;
        self.writer.write(&batch, &self.projection)
    }

    /// A compressed buffer starts with its unpacked length, to which the library holds it.
    fn check_expansion(&mut self, batch: arrow_ipc::RecordBatch, body: &[u8]) -> Result<(), FormatError> {
        if batch.compression().is_some() {
            for buffer in batch.buffers().into_iter().flatten().filter(|buffer| buffer.length() > 0) {
                let claimed = body.get(buffer.offset() as usize..).and_then(<[u8]>::first_chunk);
                let claimed = claimed.map_or(0, |length| i64::from_le_bytes(*length).max(0));
                self.unpacked_bytes = self.unpacked_bytes.saturating_add(claimed as u64);
            }
        }
        Ok(self.input.check_expansion(self.unpacked_bytes)?)
    }
}
