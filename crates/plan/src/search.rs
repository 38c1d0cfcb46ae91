//! Binary search over a range of numbers.

use std::ops::Range;

/// The first number from which on `reached` holds, or the range's end if there is none.
pub(crate) fn first_where(mut range: Range<u32>, reached: impl Fn(u32) -> bool) -> u32 {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if reached(middle) {
            range.end = middle;
        } else {
            range.start = middle + 1;
        }
    }
    range.start
}
