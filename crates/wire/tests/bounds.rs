//! No message to a relay, a sender or a worker can be made long, whichever fields it has.

use std::collections::BTreeSet;

use reshuffle_plan::{Label, Membership, SampleId};
use reshuffle_wire::{
    block::MAX_BLOCK_BYTES,
    frame::{BlockId, Incarnation, Sharding},
    message::{self, LENGTH_BYTES, Message},
    peer::{FromPeer, ToPeer},
    relay::{Envelope, FromRelay, Purpose, Receivers, ToRelay},
    repair::RepairRequest,
    version::NODES,
    voucher::{Claim, MAX_CLAIMS, Verdict, Voucher},
};

/// A million, as postcard writes the length of a list or a text.
const MILLION: [u8; 3] = [0xc0, 0x84, 0x3d];

/// The starts of the messages that can be a million bytes long. Zeros make each list empty and each option absent, and
/// ones give them an item. So that length is tried at every place of every variant, and no field need be named here.
fn long_ones<M: Message>(header: &[u8]) -> BTreeSet<Vec<u8>> {
    let mut found = BTreeSet::new();
    for (before, after) in [(0, 0), (1, 0), (1, 1)] {
        let mut body = vec![after; 32 << 20];
        for (variant, place) in (0..32).flat_map(|variant| (0..64).map(move |place| (variant, place))) {
            let start = [header, &[variant], &vec![before; place], &MILLION].concat();
            body[..start.len()].copy_from_slice(&start);
            if M::read(&body).is_ok_and(|(_, tail)| body.len() - tail.len() >= 1_000_000) {
                found.insert(start.clone());
            }
            body[..start.len()].fill(after);
        }
    }
    found
}

#[test]
fn no_field_of_any_variant_may_be_long() {
    let header = NODES.header();
    let found = [
        long_ones::<ToRelay>(&[]),
        long_ones::<ToRelay>(&header),
        long_ones::<FromRelay>(&[]),
        long_ones::<ToPeer>(&header),
        long_ones::<FromPeer>(&[]),
    ];
    assert!(found.iter().all(BTreeSet::is_empty), "{found:?}");
}

fn is_read<M: Message>(message: &M) -> bool {
    message::decode::<M>(&message::encode(message)[LENGTH_BYTES..]).is_ok()
}

#[test]
fn a_request_for_repair_names_no_more_shards_than_a_block_has() {
    let finest = (0..=u8::MAX).find_map(|limit| Sharding::for_datagrams(MAX_BLOCK_BYTES, limit)).unwrap();
    for shards in [finest.originals, finest.originals + 1] {
        let block = BlockId { sender: Incarnation(1), number: 2 };
        let request = RepairRequest { block, missing: (0..shards).collect(), parity_from: 0 };
        assert_eq!(is_read(&ToRelay::Repair(request.clone())), shards == finest.originals);
        assert_eq!(is_read(&FromRelay::Repair { from: 0, request }), shards == finest.originals);
    }
}

#[test]
fn the_longest_honest_messages_are_read() {
    let (sample, voucher) = (SampleId(u64::MAX >> 30), Voucher::default());
    let claims = vec![Claim::new(&Label::of(sample, "key", b"bytes"), voucher); MAX_CLAIMS];
    assert!(is_read(&ToRelay::CheckLabels { number: 1, claims }));
    assert!(is_read(&FromRelay::Vouchers(vec![(sample, voucher); MAX_CLAIMS])));
    let verdict = Verdict { wrong_labels: Vec::new(), new_vouchers: vec![(u16::MAX, voucher); MAX_CLAIMS] };
    assert!(is_read(&FromRelay::LabelsChecked { number: 1, verdict: Some(verdict) }));
    let to = Receivers::These(vec![u32::MAX; Membership::MAX_WORKERS].into());
    assert!(is_read(&ToRelay::Burst(Envelope { to, purpose: Purpose::Stream, payload_bytes: 1 })));
    assert!(is_read(&ToRelay::hello_worker(Default::default(), "w".repeat(128), None)));
}
