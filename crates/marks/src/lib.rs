//! Named marks in the code, by which a test shows that its situation arose.
//!
//! A test that replays a seed of the simulation keeps passing when a change of timing gives the seed another course.
//! So the branch that it is about has a [`mark!`], and the test demands that the run has hit it. To find a mark's test,
//! search for its text. A mark moves with its branch, and goes only with its test.

use std::{cell::RefCell, collections::BTreeSet};

pub type Marks = BTreeSet<&'static str>;

thread_local! {
    static HIT: RefCell<Marks> = const { RefCell::new(Marks::new()) };
}

/// Notes that this thread has met a situation: `mark!("text")`, or `mark!("text", condition)`.
///
/// A build without debug assertions does nothing here, so the condition must have no effect of its own.
#[macro_export]
macro_rules! mark {
    ($situation:literal $(, $condition:expr)?) => {
        if cfg!(debug_assertions) $(&& $condition)? {
            $crate::hit($situation);
        }
    };
}

#[doc(hidden)]
pub fn hit(situation: &'static str) {
    HIT.with_borrow_mut(|marks| marks.insert(situation));
}

/// The marks that this thread has hit since the last call.
pub fn take() -> Marks {
    HIT.take()
}
