//! The bytes of a row of Parquet, Arrow or MDS: a MessagePack map from column names to values.
//!
//! Every value takes its shortest form, so a row's bytes follow from its contents alone, and not from the
//! library that read it. A value for which MessagePack has no type is extension 1, holding the name of an
//! encoding, a zero byte, and the data. `reshuffle.row` in Python knows the encodings.
//!
//! Slices depend on these sizes, so this encoding must never change.

use rmp::encode::{self, ByteBuf};

const ENCODED: i8 = 1;

/// Lengths are cut to 32 bits, since a row that long is refused anyway.
#[derive(Default)]
pub struct PackedRow(ByteBuf);

impl PackedRow {
    pub fn bytes(&self) -> &[u8] {
        self.0.as_slice()
    }

    pub fn clear(&mut self) {
        self.0.as_mut_vec().clear();
    }

    pub fn null(&mut self) {
        let Ok(()) = encode::write_nil(&mut self.0);
    }

    pub fn boolean(&mut self, value: bool) {
        let Ok(()) = encode::write_bool(&mut self.0, value);
    }

    pub fn signed(&mut self, value: impl Into<i64>) {
        let Ok(_) = encode::write_sint(&mut self.0, value.into());
    }

    pub fn unsigned(&mut self, value: impl Into<u64>) {
        let Ok(_) = encode::write_uint(&mut self.0, value.into());
    }

    pub fn float32(&mut self, value: impl Into<f32>) {
        let Ok(()) = encode::write_f32(&mut self.0, value.into());
    }

    pub fn float64(&mut self, value: f64) {
        let Ok(()) = encode::write_f64(&mut self.0, value);
    }

    pub fn text(&mut self, value: &str) {
        let Ok(()) = encode::write_str(&mut self.0, value);
    }

    pub fn binary(&mut self, value: &[u8]) {
        let Ok(()) = encode::write_bin(&mut self.0, value);
    }

    /// So many values must follow.
    pub fn list(&mut self, length: usize) {
        let Ok(_) = encode::write_array_len(&mut self.0, length as u32);
    }

    /// So many names must follow, each with its value.
    pub fn map(&mut self, length: usize) {
        let Ok(_) = encode::write_map_len(&mut self.0, length as u32);
    }

    pub fn encoded(&mut self, encoding: &str, data: &[u8]) {
        let Ok(_) = encode::write_ext_meta(&mut self.0, (encoding.len() + 1 + data.len()) as u32, ENCODED);
        for part in [encoding.as_bytes(), &[0], data] {
            self.0.as_mut_vec().extend_from_slice(part);
        }
    }
}
