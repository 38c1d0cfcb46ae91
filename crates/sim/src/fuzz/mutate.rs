//! Changes that know how numbers are encoded, so that a message mostly still parses and then lies.

use super::{body_of, join, split};
use crate::dice::Dice;

/// Beyond this, a piece is mostly payload.
const FIELD_BYTES: usize = 160;

pub fn mutate(input: &[u8], seed: u64) -> Vec<u8> {
    let (mut pieces, dice) = (split(input), &mut Dice::new(seed, "mutate"));
    for _ in 0..dice.scale(1..16) {
        if pieces.is_empty() {
            pieces.push(Vec::new());
        }
        let (this, that) = (dice.below(pieces.len()), dice.below(pieces.len()));
        match dice.below(16) {
            0 => drop(pieces.remove(this)),
            1 => pieces.insert(that, pieces[this].clone()),
            2 => pieces.swap(this, that),
            // The longer of two, as short pieces have few fields.
            _ => {
                let longer = if pieces[this].len() > pieces[that].len() { this } else { that };
                change(&mut pieces[longer], dice);
            }
        }
    }
    join(&pieces)
}

fn change(piece: &mut Vec<u8>, dice: &mut Dice) {
    let reach = if dice.one_in(8) { piece.len() } else { piece.len().min(FIELD_BYTES) };
    let at = dice.below(reach + 1);
    let number_bytes = piece[at..].iter().take_while(|&&byte| byte >= 0x80).count() + 1;
    let (old_bytes, new) = match dice.below(12) {
        0 => (1, vec![dice.any() as u8]),
        1 => (dice.below(8), Vec::new()),
        2 => (8, body_of(&dice.pick(&[f64::NAN, f64::INFINITY, -1.0, 0.0, 1.0, 1e-300, 1e6, 1e300]))),
        3..6 => (number_bytes, body_of(&dice.below(8))),
        _ => {
            let edge =
                1_u64.checked_shl(dice.pick(&[5, 7, 10, 16, 31, 32, 32, 42, 62, 63, 64, 64])).unwrap_or(0);
            (number_bytes, body_of(&edge.wrapping_sub(dice.within(0..3))))
        }
    };
    piece.splice(at..piece.len().min(at + old_bytes), new);
}
