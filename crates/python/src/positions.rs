//! A sequence of positions from Python. A `range` is expanded here, without an object for each number.

use pyo3::{
    prelude::*,
    types::{PyRange, PyRangeMethods},
};

pub struct Positions(pub Vec<usize>);

impl FromPyObject<'_, '_> for Positions {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        if let Ok(range) = object.cast::<PyRange>()
            && let (start @ 0.., stop @ 0.., step @ 1..) = (range.start()?, range.stop()?, range.step()?)
        {
            return Ok(Self((start as usize..stop as usize).step_by(step as usize).collect()));
        }
        object.extract().map(Self)
    }
}
