//! What one row measures at one size of sample.

use crate::bare::Rate;

pub struct Figure {
    pub real_bytes_per_s: f64,
    pub bare: Rate,
    /// What else the run has shown, for the end of its line.
    pub remarks: String,
}
