//! What one row measures at one size of sample.

pub struct Figure {
    pub real_bytes_per_s: f64,
    pub bare_bytes_per_s: f64,
    /// What else the run has shown, for the end of its line.
    pub remarks: String,
}
