use reshuffle_sim::{Fault, run, sweep};

#[test]
fn the_promises_hold_under_every_kind_of_fault() {
    let sweep = sweep(0..750);
    assert!(
        sweep.failures.is_empty(),
        "see `cargo run -p reshuffle-sim -- replay SEED`: {:#?}",
        sweep.failures
    );
    assert_eq!(Vec::from_iter(sweep.total.faults.into_keys()), Fault::ALL);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let first = run(seed);
        assert_eq!(first, std::thread::spawn(move || run(seed)).join().unwrap());
        assert_ne!(first, run(seed + 1));
    }
}
