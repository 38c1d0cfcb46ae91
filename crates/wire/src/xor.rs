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
