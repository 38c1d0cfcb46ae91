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
    schema::RowSchema,
    sink::Sink,
};

const FILE_MAGIC: &[u8] = b"ARROW1";
/// The footer's length, and the magic bytes.
const TRAILER_BYTES: u64 = 10;
/// Precedes a message's length, except in files from before Arrow 0.15.
const CONTINUATION: u32 = u32::MAX;

pub fn divide(input: Input, context: Context, sink: &mut dyn Sink) -> Result<Option<RowSchema>, FormatError> {
    if input.read(0..FILE_MAGIC.len() as u64)? == FILE_MAGIC {
        divide_file(input, context, sink)
    } else {
        divide_stream(input, context, sink)
    }
}

fn divide_file(
    input: Input,
    context: Context,
    sink: &mut dyn Sink,
) -> Result<Option<RowSchema>, FormatError> {
    let trailer = input.read_before(input.size(), TRAILER_BYTES)?.try_into().expect("it has this length");
    let footer_bytes = read_footer_length(trailer).map_err(|_| FormatError::Truncated)?;
    let footer = input.read_before(input.size() - TRAILER_BYTES, footer_bytes as u64)?;
    let footer = root_as_footer(&footer).map_err(FormatError::damaged)?;
    let mut decoder = Decoder::new(input, footer.schema(), context, sink)?;
    for block in [footer.dictionaries(), footer.recordBatches()].into_iter().flatten().flatten() {
        let bytes = (block.bodyLength() as u64).saturating_add(block.metaDataLength() as u64);
        let start = block.offset() as u64;
        let message = Message::read(&mut &input.read(start..start.saturating_add(bytes))?[..])?;
        decoder.decode(message.ok_or_else(|| FormatError::damaged("its footer lists an empty block"))?)?;
    }
    Ok(decoder.writer.schema(decoder.projection))
}

fn divide_stream(
    input: Input,
    context: Context,
    sink: &mut dyn Sink,
) -> Result<Option<RowSchema>, FormatError> {
    let mut reader = input.decompressed()?;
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
