//! The [vouchers](reshuffle_wire::voucher) that a worker passes on with its samples.
//!
//! They are kept only in memory, since one that is lost costs a sender one lookup and nothing else.

use reshuffle_plan::{DiskPlan, SampleId};
use reshuffle_wire::voucher::Voucher;
use rustc_hash::FxHashMap;

/// Many small tables grow without a long pause, and their keys need only 32 bits.
const TABLES: u64 = 251;

#[derive(Default)]
pub struct Vouchers {
    /// Empty until the first voucher comes.
    tables: Vec<FxHashMap<u32, Voucher>>,
}

impl Vouchers {
    /// Before a table grows, it forgets the samples that `plan` neither holds nor wants.
    pub fn keep(&mut self, sample: SampleId, voucher: Voucher, plan: &DiskPlan) {
        self.tables.resize_with(TABLES as usize, FxHashMap::default);
        let Some((table, key)) = place_of(sample) else { return };
        let table = &mut self.tables[table];
        if table.len() == table.capacity() {
            let sample_of = |key| u64::from(key) * TABLES + sample.0 % TABLES;
            table.retain(|&key, _| plan.holds(sample_of(key)) || plan.wants(sample_of(key)));
            table.reserve(table.len() / 2);
        }
        table.insert(key, voucher);
    }

    pub fn of(&self, sample: SampleId) -> Option<Voucher> {
        let (table, key) = place_of(sample)?;
        self.tables.get(table)?.get(&key).copied()
    }
}

fn place_of(sample: SampleId) -> Option<(usize, u32)> {
    Some(((sample.0 % TABLES) as usize, u32::try_from(sample.0 / TABLES).ok()?))
}
