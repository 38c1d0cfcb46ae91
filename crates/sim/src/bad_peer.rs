//! A worker that serves the others badly, for the whole of a job. Its machine is the real one, and only what it
//! sends to its callers is changed.

use std::time::Duration;

use bytes::Bytes;
use reshuffle_wire::{
    block::Header,
    message::{self, LENGTH_BYTES},
    peer::FromPeer,
};

use crate::{
    faults::Misconduct,
    network::{End, Host},
    random::Random,
    scenario::Scenario,
    world::World,
};

impl World {
    /// A slow owner's message takes nearly as long as its caller allows: 200 ms, and its bytes at the cap divided
    /// among eight callers for each other worker.
    pub fn delay_a_slow_owner(&mut self, from: End, bytes: usize) {
        let Scenario { slow_owners, members, link, .. } = &self.scenario;
        if from.is_from_peer() && matches!(from.host, Host::Worker(worker) if worker < *slow_owners) {
            let cap = link.peers.and_then(|peers| peers.bits_per_second).expect("those jobs have a cap");
            let takes_s = 0.15 + (8 * bytes * 8 * (members - 1)) as f64 / cap as f64;
            self.network.slow_down(self.now, from.other(), Duration::from_secs_f64(takes_s));
        }
    }

    /// What goes in the place of a message, if anything.
    pub fn as_a_bad_peer_sends(&mut self, from: End, body: Bytes) -> Option<Bytes> {
        let is_serving = |&(worker, _): &_| from.is_from_peer() && from.host == Host::Worker(worker);
        let Some((_, misconduct)) = self.scenario.bad_peer.filter(is_serving) else { return Some(body) };
        let (message, mut tail) = message::decode_head(&body).expect("nodes send only well-formed messages");
        let (message, tail) = match (misconduct, message) {
            (Misconduct::AlwaysBusy, _) => (FromPeer::Busy, Vec::new()),
            (Misconduct::RefusesReceipts, FromPeer::Welcome { .. }) => (
                FromPeer::Welcome { needs_receipts: false, is_slow: false, callers: 1, percent_held: 100 },
                Vec::new(),
            ),
            (Misconduct::NeverAnswers, FromPeer::Blocks(_)) => return None,
            (Misconduct::Garbles, _) => return Some(with_a_bit_flipped(&body, &mut self.random).into()),
            (Misconduct::Trickles, _) => {
                self.network.stall(from.other(), self.now + Duration::from_secs(3));
                return Some(body);
            }
            (_, FromPeer::Blocks(listed)) => {
                let (mut forged_list, mut blocks) = (Vec::new(), Vec::new());
                for (length, voucher) in listed {
                    let block = tail.split_off(..length as usize).expect("nodes send what they list");
                    for block in forged(block, misconduct, &mut self.random) {
                        forged_list.push((block.len() as u32, voucher));
                        blocks.extend(block);
                    }
                }
                (FromPeer::Blocks(forged_list), blocks)
            }
            _ => return Some(body),
        };
        Some([&message::encode_head(&message, tail.len())[LENGTH_BYTES..], &tail].concat().into())
    }
}

/// The blocks that go in the place of one.
fn forged(block: &[u8], misconduct: Misconduct, random: &mut Random) -> Vec<Vec<u8>> {
    let (mut header, start) = Header::parse(block).expect("nodes send only well-formed blocks");
    let mut payload = block[start..].to_vec();
    match misconduct {
        Misconduct::SendsTwice => return vec![block.to_vec(); 2],
        _ if random.one_in(2) => {}
        Misconduct::WrongBytes => payload = with_a_bit_flipped(&payload, random),
        Misconduct::WrongBytesAndHash => {
            payload = with_a_bit_flipped(&payload, random);
            header.labels[0].hash = blake3::hash(&payload).into();
        }
        Misconduct::WrongKey => header.labels[0].key.push(b'!'),
        _ => {}
    }
    let mut forged = Vec::new();
    header.write(&mut forged);
    forged.extend(payload);
    vec![forged]
}

fn with_a_bit_flipped(bytes: &[u8], random: &mut Random) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    if !bytes.is_empty() {
        let at = random.below(bytes.len());
        bytes[at] ^= 1;
    }
    bytes
}
