use std::sync::Arc;

use anyhow::Result;
use reshuffle_launch::{Launch, LaunchFlags};

/// Returns the command's exit code.
pub fn run(args: LaunchFlags) -> Result<u8> {
    Arc::new(Launch::new(args)?).run()
}
