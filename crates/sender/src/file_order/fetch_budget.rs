//! Limits what trainers may fetch during a pass in file order. The pass brings those samples again, so trainers that read
//! as fast as they can would otherwise double it.

/// Trainers get this part of the corpus at once.
const CORPUS_BYTES_A_FIRST_BYTE: u64 = 20;
/// After that they get one byte for so many of the stream's, so that no step waits until the end of the pass, which could
/// outlast the other ranks' patience. With what is on its way at the end, all this lengthens the pass by under a tenth.
const STREAM_BYTES_A_BYTE: u64 = 64;

#[derive(Default)]
pub struct FetchBudget {
    streamed_bytes: u64,
    fetched_bytes: u64,
}

impl FetchBudget {
    pub fn count_streamed(&mut self, bytes: usize) {
        self.streamed_bytes += bytes as u64;
    }

    pub fn count_fetched(&mut self, bytes: usize) {
        self.fetched_bytes += bytes as u64;
    }

    /// `share_bytes` is this sender's even share of the corpus.
    pub fn is_spent(&self, share_bytes: u64) -> bool {
        self.fetched_bytes
            > share_bytes / CORPUS_BYTES_A_FIRST_BYTE + self.streamed_bytes / STREAM_BYTES_A_BYTE
    }
}
