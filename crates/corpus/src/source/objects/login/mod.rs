//! Credentials that are renewed while a job runs, by Amazon's and Google's own libraries. object_store renews Azure's.

mod amazon;
mod amazon_http;
mod google;
mod google_pause;
mod interface;

pub use amazon::AmazonLogin;
pub use google::GoogleLogin;
use interface::ANSWER_WITHIN;
pub use interface::{Login, LoginError};
