//! A sender's pool of encoding threads.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::Waker;
use reshuffle_node::sender::{Batch, Encoder, Encoders};

/// At 100 ms a request, this keeps 5 Gbit/s coming from an object store.
const LEAD_BYTES: u64 = 64 << 20;

/// The channels need no bound of their own: the sender never has more than its width or its lead under way.
pub struct EncoderThreads {
    threads: usize,
    lead_bytes: u64,
    submitted: Sender<Batch>,
    finished: Receiver<Batch>,
}

impl EncoderThreads {
    pub fn start(encoder: &Encoder, threads: usize, waker: &Arc<Waker>) -> Self {
        let ((submitted, work), (done, finished)) = (unbounded::<Batch>(), unbounded());
        for _ in 0..threads {
            let (mut encoder, again, work, done, waker) =
                (encoder.clone(), submitted.clone(), work.clone(), done.clone(), waker.clone());
            thread::spawn(move || {
                for batch in work {
                    // A sender that lost a batch would look healthy and never finish; a dead one is replaced.
                    let turn = catch_unwind(AssertUnwindSafe(|| take_turn(&mut encoder, batch, &again)));
                    let Some(batch) = turn.unwrap_or_else(|_| std::process::abort()) else { continue };
                    if done.send(batch).is_err() || waker.wake().is_err() {
                        return;
                    }
                }
            });
        }
        Self { threads, lead_bytes: if encoder.reads_ahead() { LEAD_BYTES } else { 0 }, submitted, finished }
    }
}

/// A batch that is read ahead holds no thread while it waits, and comes round `again` with its samples.
fn take_turn(encoder: &mut Encoder, mut batch: Batch, again: &Sender<Batch>) -> Option<Batch> {
    if encoder.reads_ahead() && !batch.has_read_ahead() {
        let again = again.clone();
        batch = encoder.read_ahead(batch, move |batch| _ = again.send(batch))?;
    }
    encoder.advance(&mut batch);
    Some(batch)
}

impl Encoders for EncoderThreads {
    /// A few more than there are threads, so that none idles while the main loop is busy.
    fn width(&self) -> usize {
        self.threads + self.threads.min(8)
    }

    fn lead_bytes(&self) -> u64 {
        self.lead_bytes
    }

    fn submit(&mut self, batch: Batch) {
        self.submitted.send(batch).expect("the threads outlive the pool");
    }

    fn finished(&mut self) -> Option<Batch> {
        self.finished.try_recv().ok()
    }
}
