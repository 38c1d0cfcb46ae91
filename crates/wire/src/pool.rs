//! Reuses the buffers of long messages. A fresh buffer costs a page fault and a zero-fill for
//! every page, which is more than the copy that then fills it.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread::{self, ThreadId},
};

use bytes::Bytes;

/// Shorter buffers are not pooled, since the allocator does as well with them.
const MIN_POOLED_BYTES: usize = 16 << 10;
const DEFAULT_IDLE_BYTES: usize = 24 << 20;
const MAX_IDLE_BUFFERS: usize = 512;
/// While more than this is idle, a fresh buffer takes the place of idle ones that do not fit. So a pool's buffers, in use
/// and idle, come to little more than the most that was ever in use at once.
const GROWS_WHILE_IDLE_BYTES: usize = 4 << 20;

/// Clones share their buffers, across threads too.
#[derive(Clone)]
pub struct Pool {
    idle: Arc<Mutex<Idle>>,
    max_idle_bytes: usize,
}

#[derive(Default)]
struct Idle {
    /// Each with the thread that used it last. The most recently used is last.
    buffers: VecDeque<(ThreadId, Vec<u8>)>,
    bytes: usize,
}

impl Idle {
    fn remove(&mut self, at: usize) -> Option<Vec<u8>> {
        self.buffers.remove(at).map(|it| it.1).inspect(|buffer| self.bytes -= buffer.capacity())
    }
}

impl Default for Pool {
    fn default() -> Self {
        Self::keeping(DEFAULT_IDLE_BYTES)
    }
}

impl Pool {
    /// A pool that keeps at most this much unused memory.
    pub fn keeping(max_idle_bytes: usize) -> Self {
        Self { idle: Arc::default(), max_idle_bytes }
    }

    /// A buffer of this length, which holds whatever its last user left in it.
    pub fn take(&self, bytes: usize) -> Vec<u8> {
        if bytes < MIN_POOLED_BYTES {
            return vec![0; bytes];
        }
        let mut idle = self.idle();
        // A thread's own buffer is likely to be in its core's cache still.
        let (fits, own) =
            (|it: &(_, Vec<u8>)| (bytes..2 * bytes).contains(&it.1.capacity()), thread::current().id());
        let fitting = idle
            .buffers
            .iter()
            .rposition(|it| it.0 == own && fits(it))
            .or_else(|| idle.buffers.iter().rposition(fits));
        let found = fitting.and_then(|at| idle.remove(at));
        if found.is_none() {
            let kept_bytes = idle.bytes.saturating_sub(bytes).max(GROWS_WHILE_IDLE_BYTES);
            while idle.bytes > kept_bytes {
                idle.remove(0);
            }
        }
        drop(idle);
        // Rounded up, so that it also suits messages that are a little longer.
        let fresh = || vec![0; bytes.next_multiple_of(bytes.next_power_of_two() / 16)];
        let mut buffer = found.unwrap_or_else(fresh);
        buffer.resize(bytes, 0);
        buffer
    }

    /// Turns a buffer into `Bytes`. It comes back to the pool when the last slice of that is dropped.
    pub fn share(&self, buffer: Vec<u8>) -> Bytes {
        self.lend(buffer).share()
    }

    /// The buffer comes back to the pool when it is dropped.
    pub fn lend(&self, buffer: Vec<u8>) -> Buffer {
        Buffer { pool: (buffer.len() >= MIN_POOLED_BYTES).then(|| self.clone()), buffer }
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Bytes with one owner, and the pool that they go back to, if any.
pub struct Buffer {
    buffer: Vec<u8>,
    pool: Option<Pool>,
}

impl Buffer {
    pub fn share(mut self) -> Bytes {
        if self.pool.is_some() { Bytes::from_owner(self) } else { std::mem::take(&mut self.buffer).into() }
    }

    pub fn capacity(&self) -> usize {
        self.buffer.capacity()
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(buffer: Vec<u8>) -> Self {
        Self { buffer, pool: None }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.buffer
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(pool) = &self.pool else { return };
        let mut idle = pool.idle();
        idle.bytes += self.buffer.capacity();
        idle.buffers.push_back((thread::current().id(), std::mem::take(&mut self.buffer)));
        while idle.buffers.len() > MAX_IDLE_BUFFERS || idle.bytes > pool.max_idle_bytes {
            idle.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_lent_again_only_once_its_last_slice_is_gone() {
        let pool = Pool::default();
        let mut buffer = pool.take(100_000);
        buffer.fill(7);
        let slice = pool.share(buffer).slice(10..20);
        assert_eq!(pool.take(100_000)[0], 0);
        drop(slice);
        assert_eq!(pool.take(90_000), [7; 90_000]);
    }

    #[test]
    fn fresh_buffers_take_the_place_of_idle_ones_that_do_not_fit() {
        let pool = Pool::default();
        drop(Vec::from_iter((0..20).map(|_| pool.share(pool.take(1 << 20)))));
        let _in_use = [(); 3].map(|()| pool.take(4 << 20));
        assert_eq!(pool.idle().bytes, 8 << 20);
    }

    #[test]
    fn a_thread_gets_its_own_buffer_back_and_then_any() {
        let pool = Pool::default();
        drop(pool.lend(vec![1; 100_000]));
        thread::scope(|scope| _ = scope.spawn(|| drop(pool.lend(vec![2; 100_000]))));
        assert_eq!([(); 3].map(|()| pool.take(100_000)[0]), [1, 2, 0]);
    }

    #[test]
    fn idle_memory_is_bounded() {
        let pool = Pool::default();
        for bytes in [MIN_POOLED_BYTES, 1 << 20] {
            drop(Vec::from_iter((0..600).map(|_| pool.share(pool.take(bytes)))));
            let idle = pool.idle();
            assert!(idle.buffers.len() <= MAX_IDLE_BUFFERS);
            assert!(idle.buffers.iter().map(|it| it.1.capacity()).sum::<usize>() <= DEFAULT_IDLE_BYTES);
        }
    }
}
