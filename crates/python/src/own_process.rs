//! A value that has threads, and so belongs to the process that made it.

use std::{process, sync::Mutex};

/// A forked child neither uses nor drops the value.
pub struct OwnProcess<T> {
    /// Absent only while this is being dropped.
    value: Option<Mutex<T>>,
    process: u32,
}

impl<T> OwnProcess<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(Mutex::new(value)), process: process::id() }
    }

    /// Absent in a forked child, and while another of Python's threads is using the value.
    pub fn with<R>(&self, act: impl FnOnce(&mut T) -> R) -> Option<R> {
        let value = self.value.as_ref().filter(|_| self.process == process::id())?;
        value.try_lock().ok().map(|mut value| act(&mut value))
    }
}

impl<T> Drop for OwnProcess<T> {
    fn drop(&mut self) {
        if self.process != process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
