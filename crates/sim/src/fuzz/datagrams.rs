//! Multicast's sealed datagrams, as a stranger or a worker with the key might send them.

use std::collections::BTreeMap;

use reshuffle_multicast::datagram::{MAX_RECEIVERS, Opener, ReceiverId, Sealer};
use reshuffle_wire::{frame::Incarnation, message, relay::FromRelay};

use super::Pieces;
use crate::datagrams::opened;

const RANDOM: [u8; 20] = [7; 20];
const US: ReceiverId = 3;
const PLAINTEXTS: [&[u8]; 3] = [b"", b"a short frame", &[0xab; 1400]];

/// All that the true sender has sealed.
fn genuine() -> Pieces {
    let (mut sealer, mut datagrams) = (Sealer::new(RANDOM), Vec::new());
    for receivers in [&[][..], &[US], &[1, 2, US, 4, 5, 6], &[9; MAX_RECEIVERS]] {
        for plaintext in PLAINTEXTS {
            let mut datagram = Vec::new();
            sealer.seal(receivers, plaintext, &mut datagram);
            datagrams.push(datagram);
        }
    }
    datagrams
}

pub fn examples() -> Vec<Pieces> {
    genuine().chunks(2).map(<[_]>::to_vec).collect()
}

pub fn feed(pieces: &Pieces) {
    let (genuine, mut sealer) = (genuine(), Sealer::new(RANDOM));
    let mut opener = Opener::new(sealer.key(), US);
    for piece in pieces {
        if let Ok(opened) = opener.open(piece, &mut Vec::new()) {
            assert!(
                genuine.contains(piece) && PLAINTEXTS.contains(&opened.plaintext),
                "a forgery was opened"
            );
        }

        // With the key, any bytes can be sealed for any receivers, and must come out as they went in.
        let receivers: Vec<_> = piece.iter().take(piece.len() % MAX_RECEIVERS).map(|&it| it.into()).collect();
        let mut datagram = Vec::new();
        sealer.seal(&receivers, piece, &mut datagram);
        let is_ours = receivers.is_empty() || receivers.contains(&US);
        assert_eq!(
            opener.open(&datagram, &mut Vec::new()).ok().map(|it| it.plaintext),
            is_ours.then_some(&piece[..])
        );
    }
}

/// The senders' keys, as a worker hears them. A changed datagram would only fail its seal, so a worker's examples
/// hold bare frames, each followed by its sender, and those are sealed as they are fed.
#[derive(Default)]
pub struct Keys(BTreeMap<Incarnation, [u8; 20]>);

impl Keys {
    pub fn overhear(&mut self, body: &[u8]) {
        if let Ok(FromRelay::Key { sender, key, .. }) = message::decode(body) {
            self.0.insert(sender, key);
        }
    }

    pub fn open(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        self.0
            .iter()
            .find_map(|(sender, &key)| Some([&opened(datagram, key)?[..], &sender.0.to_le_bytes()].concat()))
    }

    pub fn seal(&self, bare: &[u8]) -> Option<Vec<u8>> {
        let ((plaintext, sender), mut datagram) = (bare.split_last_chunk()?, Vec::new());
        Sealer::new(*self.0.get(&Incarnation(u32::from_le_bytes(*sender)))?).seal(
            &[],
            plaintext,
            &mut datagram,
        );
        Some(datagram)
    }
}
