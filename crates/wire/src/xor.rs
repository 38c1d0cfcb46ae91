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

/// Whether the environment variable `TRY` names this experiment.
pub fn tries(letter: u8) -> bool {
    static LETTERS: std::sync::LazyLock<u128> = std::sync::LazyLock::new(|| {
        std::env::var("TRY").unwrap_or_default().bytes().fold(0, |all, it| all | 1 << it)
    });
    *LETTERS >> letter & 1 == 1
}

pub fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::*;
    for line in bytes.chunks(64) {
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) };
    }
}

pub fn xor_streaming(target: &mut [u8], first: &[u8], second: &[u8]) {
    use std::arch::x86_64::*;
    #[target_feature(enable = "avx2")]
    fn lines(target: &mut [u8], first: &[u8], second: &[u8]) {
        for at in (0..target.len()).step_by(32) {
            unsafe {
                let sum = _mm256_xor_si256(_mm256_loadu_si256(first.as_ptr().add(at).cast()), _mm256_loadu_si256(second.as_ptr().add(at).cast()));
                _mm256_stream_si256(target.as_mut_ptr().add(at).cast(), sum);
            }
        }
    }
    let length = target.len();
    if length < 512 || first.len() < length || second.len() < length {
        return xor_of(target, first, second);
    }
    let start = target.as_ptr().align_offset(64);
    let end = start + (length - start) / 64 * 64;
    unsafe { lines(&mut target[start..end], &first[start..], &second[start..]) };
    xor_of(&mut target[..start], first, second);
    xor_of(&mut target[end..], &first[end..], &second[end..]);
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
