//! Under peers, gives workers a [voucher](reshuffle_wire::voucher) for each sample that a sender sends them.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{Label, SampleId};
use reshuffle_wire::{
    block::Header,
    frame::frames,
    message::{self, LENGTH_BYTES},
    relay::{Address, FromRelay, Receivers},
    voucher::{MAX_CLAIMS, Voucher, VoucherKey},
};

use super::transport::Burst;

/// Vouchers are needed only in the next epoch, so they are gathered into few messages.
const GATHER_FOR: Duration = ms(10);

#[derive(Default)]
pub struct Vouching {
    key: VoucherKey,
    unsent: BTreeMap<Address, Vec<(SampleId, Voucher)>>,
    due_at: Option<Time>,
}

impl Vouching {
    pub fn set_key(&mut self, key: VoucherKey) {
        self.key = key;
    }

    /// What everybody has is never passed on, and needs none.
    pub fn note_sent(&mut self, now: Time, burst: &Burst) {
        let Receivers::These(receivers) = &burst.to else { return };
        for label in labels_in(burst).unwrap_or_default() {
            let vouched = (label.sample, self.key.vouch_for(&label));
            receivers.iter().for_each(|&receiver| self.unsent.entry(receiver).or_default().push(vouched));
            self.due_at.get_or_insert(now + GATHER_FOR);
        }
    }

    pub fn due_at(&self) -> Option<Time> {
        self.due_at
    }

    pub fn take_due(&mut self, now: Time) -> Vec<(Address, FromRelay)> {
        let mut messages = Vec::new();
        if self.due_at.take_if(|at| now >= *at).is_some() {
            for (receiver, vouchers) in mem::take(&mut self.unsent) {
                messages
                    .extend(vouchers.chunks(MAX_CLAIMS).map(|it| (receiver, FromRelay::Vouchers(it.into()))));
            }
        }
        messages
    }
}

/// Absent for a later stripe, and for a header that is longer than a frame.
fn labels_in(burst: &Burst) -> Option<Vec<Label>> {
    let (_, tail) = message::decode_head::<FromRelay>(&burst.frames[LENGTH_BYTES..]).ok()?;
    let frame = frames(tail).next()?.ok()?;
    Header::labels_at_start(frame.content(), frame.sharding.block_bytes)
}
