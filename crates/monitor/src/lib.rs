//! Watching a job: metrics and health over HTTP, its status in words, and the HTML report.

mod blocked;
pub mod endpoint;
pub mod overview;
pub mod palette;
pub mod report;

pub use blocked::announce_when_blocked;
