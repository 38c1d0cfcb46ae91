//! A sender's pool of encoding threads.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::Waker;
use reshuffle_node::sender::{Batch, Encoder, Encoders};

/// The channels need no bound of their own: the sender never has more than its width under way.
pub struct EncoderThreads {
    threads: usize,
    submitted: Sender<Batch>,
    finished: Receiver<Batch>,
}

impl EncoderThreads {
    pub fn start(encoder: &Encoder, threads: usize, waker: &Arc<Waker>) -> Self {
        let ((submitted, work), (done, finished)) = (unbounded::<Batch>(), unbounded());
        for _ in 0..threads {
            let (mut encoder, work, done, waker) =
                (encoder.clone(), work.clone(), done.clone(), waker.clone());
            thread::spawn(move || {
                for mut batch in work {
                    // A sender that lost a batch would look healthy and never finish; a dead one is replaced.
                    catch_unwind(AssertUnwindSafe(|| encoder.advance(&mut batch)))
                        .unwrap_or_else(|_| std::process::abort());
                    if done.send(batch).is_err() || waker.wake().is_err() {
                        return;
                    }
                }
            });
        }
        Self { threads, submitted, finished }
    }
}

impl Encoders for EncoderThreads {
    /// A few more than there are threads, so that none idles while the main loop is busy.
    fn width(&self) -> usize {
        self.threads + self.threads.min(8)
    }

    fn submit(&mut self, batch: Batch) {
        self.submitted.send(batch).expect("the threads outlive the pool");
    }

    fn finished(&mut self) -> Option<Batch> {
        self.finished.try_recv().ok()
    }
}
