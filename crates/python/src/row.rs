//! Turns a row of Parquet, Arrow or MDS, which is stored as MessagePack, into Python's objects.

use pyo3::{
    IntoPyObjectExt,
    exceptions::PyValueError,
    prelude::*,
    types::{PyBytes, PyDict, PyList, PyString},
};
use rmp::{Marker, decode};

/// Deeper than any schema, and shallow enough for a thread's stack.
const MAX_DEPTH: usize = 200;

/// `decode(encoding, data)` makes each value for which MessagePack has no type.
#[pyfunction]
pub fn unpack_row<'py>(packed: &[u8], decode: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let mut unpacker = Unpacker { rest: packed, decode };
    let row = unpacker.value(0)?;
    if unpacker.rest.is_empty() { Ok(row) } else { Err(not_a_row(())) }
}

struct Unpacker<'a, 'py> {
    rest: &'a [u8],
    decode: &'a Bound<'py, PyAny>,
}

impl<'a, 'py> Unpacker<'a, 'py> {
    fn value(&mut self, depth: usize) -> PyResult<Bound<'py, PyAny>> {
        use Marker::*;
        let (py, rest) = (self.decode.py(), &mut self.rest);
        let marker = rest.first().filter(|_| depth < MAX_DEPTH).ok_or_else(|| not_a_row(()))?;
        match Marker::from_u8(*marker) {
            Null => decode::read_nil(rest).map_err(not_a_row).map(|()| py.None().into_bound(py)),
            True | False => decode::read_bool(rest).map_err(not_a_row)?.into_bound_py_any(py),
            U64 => decode::read_u64(rest).map_err(not_a_row)?.into_bound_py_any(py),
            FixPos(_) | FixNeg(_) | U8 | U16 | U32 | I8 | I16 | I32 | I64 => {
                decode::read_int::<i64, _>(rest).map_err(not_a_row)?.into_bound_py_any(py)
            }
            F32 => decode::read_f32(rest).map_err(not_a_row)?.into_bound_py_any(py),
            F64 => decode::read_f64(rest).map_err(not_a_row)?.into_bound_py_any(py),
            FixStr(_) | Str8 | Str16 | Str32 => {
                let length = decode::read_str_len(rest).map_err(not_a_row)?;
                Ok(PyString::from_bytes(py, self.take(length)?)?.into_any())
            }
            Bin8 | Bin16 | Bin32 => {
                let length = decode::read_bin_len(rest).map_err(not_a_row)?;
                Ok(PyBytes::new(py, self.take(length)?).into_any())
            }
            FixArray(_) | Array16 | Array32 => {
                let list = PyList::empty(py);
                for _ in 0..decode::read_array_len(rest).map_err(not_a_row)? {
                    list.append(self.value(depth + 1)?)?;
                }
                Ok(list.into_any())
            }
            FixMap(_) | Map16 | Map32 => {
                let dict = PyDict::new(py);
                for _ in 0..decode::read_map_len(rest).map_err(not_a_row)? {
                    dict.set_item(self.value(depth + 1)?, self.value(depth + 1)?)?;
                }
                Ok(dict.into_any())
            }
            FixExt1 | FixExt2 | FixExt4 | FixExt8 | FixExt16 | Ext8 | Ext16 | Ext32 => {
                let length = decode::read_ext_meta(rest).map_err(not_a_row)?.size;
                let body = self.take(length)?;
                let end = body.iter().position(|&byte| byte == 0).ok_or_else(|| not_a_row(()))?;
                self.decode.call1((PyString::from_bytes(py, &body[..end])?, &body[end + 1..]))
            }
            Reserved => Err(not_a_row(())),
        }
    }

    fn take(&mut self, length: u32) -> PyResult<&'a [u8]> {
        self.rest.split_off(..length as usize).ok_or_else(|| not_a_row(()))
    }
}

fn not_a_row<Cause>(_: Cause) -> PyErr {
    PyValueError::new_err("this sample is not a row; use its bytes as they are")
}
