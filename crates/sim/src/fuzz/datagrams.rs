//! Multicast's sealed datagrams, as a stranger or a worker with the key might send them.

use reshuffle_multicast::datagram::{MAX_RECEIVERS, Opener, ReceiverId, Sealer};

use super::Pieces;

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
        if let Ok(opened) = opener.open(&mut piece.clone()) {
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
        assert_eq!(opener.open(&mut datagram).ok().map(|it| it.plaintext), is_ours.then_some(&piece[..]));
    }
}
