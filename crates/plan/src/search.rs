//! Binary search over a range of numbers.

use std::ops::Range;

/// The first number from which on `reached` holds, or the range's end if there is none.
pub(crate) fn first_where(range: Range<u32>, reached: impl Fn(u32) -> bool) -> u32 {
    first_id_where(range.start.into()..range.end.into(), |number| reached(number as u32)) as u32
}

/// As [`first_where`], for numbers as large as a sample's id.
pub(crate) fn first_id_where(mut range: Range<u64>, reached: impl Fn(u64) -> bool) -> u64 {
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
