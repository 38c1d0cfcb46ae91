/// Three mutations in four keep messages whole; the fourth is libFuzzer's own, which knows no format.
#[macro_export]
macro_rules! target {
    ($target:ident) => {
        use reshuffle_sim::fuzz::{Target, mutate};

        libfuzzer_sys::fuzz_target!(|input: &[u8]| Target::$target.feed(input));

        libfuzzer_sys::fuzz_mutator!(|input: &mut [u8], size: usize, max_size: usize, seed: u32| {
            if seed % 4 == 0 {
                return libfuzzer_sys::fuzzer_mutate(input, size, max_size);
            }
            let mutated = mutate(&input[..size], seed.into());
            let size = mutated.len().min(max_size);
            input[..size].copy_from_slice(&mutated[..size]);
            size
        });
    };
}
