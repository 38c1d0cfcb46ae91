//! Sparing a copy that would change nothing, since a full disk has no room for it.

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    path::Path,
};

use crate::open_input;

/// False also if either cannot be read.
pub fn have_the_same_bytes(one: &Path, other: &Path) -> bool {
    let open = |path| open_input(path, File::options().read(true)).map(BufReader::new);
    let compare = || {
        let (mut one, mut other) = (open(one)?, open(other)?);
        loop {
            let (ours, theirs) = (one.fill_buf()?, other.fill_buf()?);
            let len = ours.len().min(theirs.len());
            if len == 0 || ours[..len] != theirs[..len] {
                return io::Result::Ok(ours == theirs);
            }
            one.consume(len);
            other.consume(len);
        }
    };
    compare().unwrap_or(false)
}
