//! Reads all members of a gzip file, and skips the zeros with which tar and block devices pad one.

use std::io::{self, BufRead, Read};

use flate2::bufread::GzDecoder;

/// No writer pads to larger blocks. A download that reserved its room and then stopped leaves more.
const MAX_PADDING_BYTES: usize = 1 << 20;

/// The decoder of the current member. `None` after the last.
pub struct GzipMembers<R>(Option<GzDecoder<R>>);

impl<R: BufRead> GzipMembers<R> {
    pub fn new(reader: R) -> Self {
        Self(Some(GzDecoder::new(reader)))
    }
}

impl<R: BufRead> Read for GzipMembers<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let length = member.read(into)?;
            if length > 0 || into.is_empty() {
                return Ok(length);
            }
            let has_more = skip_padding(member.get_mut())?;
            self.0 = self.0.take().filter(|_| has_more).map(|ended| GzDecoder::new(ended.into_inner()));
        }
        Ok(0)
    }
}

/// Returns whether anything follows it.
fn skip_padding(reader: &mut impl BufRead) -> io::Result<bool> {
    let mut skipped = 0;
    while skipped <= MAX_PADDING_BYTES {
        let buffer = reader.fill_buf()?;
        let zeros = buffer.iter().take_while(|&&byte| byte == 0).count();
        if zeros == 0 {
            return Ok(!buffer.is_empty());
        }
        reader.consume(zeros);
        skipped += zeros;
    }
    Err(io::Error::other("over 1 MiB of zeros follows its data, as after a download that stopped"))
}
