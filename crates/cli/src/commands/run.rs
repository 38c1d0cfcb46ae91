use anyhow::Result;

use super::report;
use crate::{
    launch::{Launch, LaunchFlags},
    run_argument::RunArgument,
};

/// Returns the command's exit code.
pub fn run(args: LaunchFlags) -> Result<u8> {
    let security = args.security.clone();
    Launch::new(args)?
        .run(&|master_dir, page| report::write(&RunArgument::in_folder(master_dir, &security)?, page))
}
