//! XOR of byte strings, with the widest vectors that the processor has. The compiler vectorises each loop once for each
//! instruction set, and the choice is made at run time.

/// XORs `source` into `target`. It stops at the end of the shorter, which is the same as padding with zeros.
pub fn xor(target: &mut [u8], source: &[u8]) {
    vectorised(
        #[inline(always)]
        || {
            for (target, source) in target.iter_mut().zip(source) {
                *target ^= source;
            }
        },
    );
}

/// Sets `target` to the XOR of two strings, each cut to its length or padded with zeros.
pub fn xor_of(target: &mut [u8], first: &[u8], second: &[u8]) {
    let (shorter, longer) = if first.len() < second.len() { (first, second) } else { (second, first) };
    let (both, one) = (shorter.len().min(target.len()), longer.len().min(target.len()));
    // Even with no bytes, the C library's calls touch the target's line, which may have to come from memory.
    if both < target.len() {
        target[both..one].copy_from_slice(&longer[both..one]);
        target[one..].fill(0);
    }
    let (target, first, second) = (&mut target[..both], &first[..both], &second[..both]);
    vectorised(
        #[inline(always)]
        || {
            for at in 0..both {
                target[at] = first[at] ^ second[at];
            }
        },
    );
}

/// Sets `target` to the XOR of any strings, each cut to its length or padded with zeros.
pub(crate) fn xor_of_all(target: &mut [u8], terms: &[&[u8]]) {
    xor_of(target, terms.first().unwrap_or(&&[][..]), terms.get(1).unwrap_or(&&[][..]));
    terms.iter().skip(2).for_each(|term| xor(target, term));
}

/// Writes XORs that will have left the core's cache before they are read. Non-temporal stores spare the read of each line
/// from memory that an ordinary store begins with. Other threads see them once this is dropped.
pub struct UncachedWriter<'a>(&'a mut [u8]);

pub(crate) const LINE_BYTES: usize = 64;
/// The partial lines at the ends of a shorter run cost more than the whole ones save.
const LEAST_UNCACHED_BYTES: usize = 512;

impl<'a> UncachedWriter<'a> {
    pub fn new(target: &'a mut [u8]) -> Self {
        Self(target)
    }

    /// Leaves the next bytes as they are.
    pub fn skip(&mut self, bytes: usize) {
        self.next(bytes);
    }

    /// Sets the next bytes to the XOR of `terms`, each cut to that length or padded with zeros.
    pub fn write_xor(&mut self, bytes: usize, terms: &[&[u8]]) {
        let target = self.next(bytes);
        #[cfg(target_arch = "x86_64")]
        if bytes >= LEAST_UNCACHED_BYTES
            && terms.iter().all(|term| term.len() >= bytes)
            && is_x86_feature_detected!("avx2")
        {
            // SAFETY: the processor has these instructions, and no term is short. The target is borrowed for as long as
            // this writer lives, which never comes back to it, and fences when it is dropped.
            return unsafe {
                match *terms {
                    [a] => stream_xor(target, [a]),
                    [a, b] => stream_xor(target, [a, b]),
                    [a, b, c] => stream_xor(target, [a, b, c]),
                    [a, b, c, d] => stream_xor(target, [a, b, c, d]),
                    _ => xor_of_all(target, terms),
                }
            };
        }
        xor_of_all(target, terms);
    }

    fn next(&mut self, bytes: usize) -> &'a mut [u8] {
        self.0.split_off_mut(..bytes).expect("the target has room")
    }
}

impl Drop for UncachedWriter<'_> {
    fn drop(&mut self) {
        // SAFETY: every such processor has this instruction.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_sfence();
        }
    }
}

/// # Safety
///
/// No term is shorter than `target`, which is at least two lines long, and is not touched again before a store fence.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
unsafe fn stream_xor<const TERMS: usize>(target: &mut [u8], terms: [&[u8]; TERMS]) {
    use std::arch::x86_64::{
        _mm256_loadu_si256, _mm256_setzero_si256, _mm256_stream_si256, _mm256_xor_si256,
    };

    const VECTOR_BYTES: usize = 32;
    let start = target.as_ptr().addr().wrapping_neg() % LINE_BYTES;
    let end = target.len() - (target.len() - start) % LINE_BYTES;
    for at in (start..end).step_by(VECTOR_BYTES) {
        let mut sum = _mm256_setzero_si256();
        for term in terms {
            // SAFETY: the vector lies within the target, and so within each term.
            sum = _mm256_xor_si256(sum, unsafe { _mm256_loadu_si256(term.as_ptr().add(at).cast()) });
        }
        // SAFETY: the vector lies within the target, and is aligned.
        unsafe { _mm256_stream_si256(target.as_mut_ptr().add(at).cast(), sum) };
    }
    xor_of_all(&mut target[..start], &terms);
    xor_of_all(&mut target[end..], &terms.map(|term| &term[end..]));
}

#[inline(always)]
fn vectorised(work: impl FnOnce()) {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512bw")]
        fn with_avx512(work: impl FnOnce()) {
            work();
        }
        #[target_feature(enable = "avx2")]
        fn with_avx2(work: impl FnOnce()) {
            work();
        }
        if is_x86_feature_detected!("avx512bw") {
            // SAFETY: the processor has these instructions.
            return unsafe { with_avx512(work) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has these instructions.
            return unsafe { with_avx2(work) };
        }
    }
    work();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uncached_write_is_the_padded_xor_at_any_alignment_and_touches_nothing_else() {
        let strings = [(3, 1500), (5, 1400), (7, 1400), (11, 600), (13, 900)]
            .map(|(factor, bytes)| Vec::from_iter((0..bytes).map(|at| (at * factor % 251) as u8)));
        for (count, start) in
            (0..=strings.len()).flat_map(|count| (0..=LINE_BYTES).map(move |at| (count, at)))
        {
            let terms = Vec::from_iter(strings[..count].iter().map(|it| &it[..]));
            for bytes in [0, 511, 512, 600, 1399, 1400, 1401] {
                let mut target = vec![0xff; 1500];
                let mut writer = UncachedWriter::new(&mut target);
                writer.skip(start);
                writer.write_xor(bytes, &terms);
                drop(writer);
                let sum = |at| terms.iter().fold(0, |sum, term| sum ^ term.get(at).unwrap_or(&0));
                let expected = (0..1500)
                    .map(|at| if (start..start + bytes).contains(&at) { sum(at - start) } else { 0xff });
                assert!(target.into_iter().eq(expected), "{count} terms, {bytes} bytes from {start}");
            }
        }
    }
}
