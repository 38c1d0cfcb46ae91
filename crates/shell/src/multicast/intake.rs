//! A thread that empties a worker's multicast socket.
//!
//! The socket's buffer lasts a millisecond at a fast sender's rate, and the event loop is often busy for longer.

use std::{
    mem,
    sync::{Mutex, MutexGuard, PoisonError, Weak},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use mio::Waker;

use super::{MulticastReceiver, receiver::Burst};

/// Beyond this, datagrams are left to the socket, which drops them.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A block is of no use before its announcement, which wakes the loop anyway. So it is woken only for so many bytes, or
/// after so long.
const WAKE_AT_BYTES: usize = 1 << 20;
const WAKE_WITHIN: Duration = Duration::from_millis(5);
/// How soon the thread ends once the socket is no longer wanted.
const END_WITHIN: Duration = Duration::from_millis(500);

pub struct Intake {
    receiver: MulticastReceiver,
    /// Held while datagrams are between the socket and the queue.
    reading: Mutex<()>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    bursts: Vec<Burst>,
    bytes: usize,
    /// When the first of those came, until the loop is woken for them.
    waiting_since: Option<Instant>,
    read_at: Option<Instant>,
}

impl Intake {
    pub fn new(receiver: MulticastReceiver) -> Self {
        Self { receiver, reading: Mutex::default(), queue: Mutex::default() }
    }

    /// The thread's work, until the intake is dropped.
    pub fn run(intake: &Weak<Self>, waker: &Waker) {
        while let Some(intake) = intake.upgrade() {
            let may_have_more = intake.read_socket();
            let mut queue = lock(&intake.queue);
            let bytes = queue.bytes;
            let is_due =
                queue.waiting_since.take_if(|at| bytes >= WAKE_AT_BYTES || at.elapsed() >= WAKE_WITHIN);
            let timeout =
                queue.waiting_since.map_or(END_WITHIN, |at| WAKE_WITHIN.saturating_sub(at.elapsed()));
            drop(queue);
            if is_due.is_some() {
                _ = waker.wake();
            }
            if bytes >= MAX_QUEUED_BYTES || (!may_have_more && intake.receiver.wait(timeout).is_err()) {
                thread::sleep(Duration::from_millis(1));
            }
        }
    }

    /// Adds the datagrams that have come. If the thread may have been kept from its core, that includes those in the
    /// socket: the machine is about to look for what is lost.
    pub fn take(&self, datagrams: &mut Vec<Bytes>) {
        if lock(&self.queue).read_at.is_none_or(|at| at.elapsed() >= WAKE_WITHIN) {
            while self.read_socket() {}
        }
        let mut queue = lock(&self.queue);
        let bursts = mem::take(&mut queue.bursts);
        (queue.bytes, queue.waiting_since) = (0, None);
        drop(queue);
        for Burst { bytes, datagram_bytes } in bursts {
            datagrams.extend(bytes.chunks(datagram_bytes).map(|datagram| bytes.slice_ref(datagram)));
        }
    }

    /// Makes one system call, if there is room. Returns whether more may be waiting.
    fn read_socket(&self) -> bool {
        let _reading = lock(&self.reading);
        if lock(&self.queue).bytes >= MAX_QUEUED_BYTES {
            return false;
        }
        let bursts =
            self.receiver.receive_now().inspect_err(|error| tracing::debug!(%error, "cannot receive"));
        let (bursts, now, mut queue) = (bursts.unwrap_or_default(), Instant::now(), lock(&self.queue));
        let may_have_more = bursts.len() == MulticastReceiver::BURSTS_A_CALL;
        queue.read_at = Some(now);
        for burst in bursts {
            if queue.bursts.is_empty() {
                queue.waiting_since = Some(now);
            }
            queue.bytes += burst.bytes.len() + size_of::<Burst>();
            queue.bursts.push(burst);
        }
        may_have_more
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
