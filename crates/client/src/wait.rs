//! How a caller follows, or ends, a call that waits.

use std::ops::ControlFlow;

use reshuffle_wire::local::Progress;

/// Called about twenty times a second while a call waits. `Break` ends the call with
/// [`Interrupted`](crate::ClientError::Interrupted).
pub type OnWait<'a> = &'a mut dyn FnMut(&Progress) -> ControlFlow<()>;

/// The [`OnWait`] of a caller with nothing to show: `&mut keep_waiting`.
pub fn keep_waiting(_: &Progress) -> ControlFlow<()> {
    ControlFlow::Continue(())
}
