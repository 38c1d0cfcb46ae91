//! Changes that know how numbers are encoded, so that a message mostly still parses and then lies.

use reshuffle_wire::{
    message::{CHECKSUM_BYTES, checksum},
    version::{self, HEADER_BYTES},
};
use rmpv::Value;

use super::{compact, join, split};
use crate::random::Random;

/// Beyond this, a piece is mostly payload.
const FIELD_BYTES: usize = 160;
/// The most bytes of the time and the [`Step`](super::Step) that may come before a message.
const MAX_STEP_BYTES: usize = 7;

pub fn mutate(input: &[u8], seed: u64) -> Vec<u8> {
    let (mut pieces, random) = (split(input), &mut Random::new(seed, "mutate"));
    for _ in 0..random.scale(1..16) {
        if pieces.is_empty() {
            pieces.push(Vec::new());
        }
        let (this, that) = (random.below(pieces.len()), random.below(pieces.len()));
        match random.below(16) {
            0 => drop(pieces.remove(this)),
            1 => pieces.insert(that, pieces[this].clone()),
            2 => pieces.swap(this, that),
            // The longer of two, as short pieces have few fields.
            _ => {
                let longer = if pieces[this].len() > pieces[that].len() { this } else { that };
                change(&mut pieces[longer], random);
            }
        }
    }
    join(&pieces)
}

fn change(piece: &mut Vec<u8>, random: &mut Random) {
    let Some((start, mut value)) = control_message_in(piece) else { return change_bytes(piece, random) };
    if random.one_in(6) {
        piece.truncate(piece.len() - CHECKSUM_BYTES);
        change_bytes(piece, random);
    } else {
        change_value(&mut value, random);
        piece.truncate(start);
        rmpv::encode::write_value(piece, &value).expect("writing to a Vec cannot fail");
    }
    piece.extend(checksum(piece.get(start - HEADER_BYTES..).unwrap_or_default()));
}

/// The MessagePack of the control message that ends the piece, if one does, and where that starts.
fn control_message_in(piece: &[u8]) -> Option<(usize, Value)> {
    (HEADER_BYTES..=MAX_STEP_BYTES + HEADER_BYTES).find_map(|start| {
        let (before, mut rest) = piece.split_at_checked(start)?;
        let has_header = before.ends_with(&version::NODES.header());
        let message = has_header.then(|| rmpv::decode::read_value(&mut rest))?.ok()?;
        (rest.len() == CHECKSUM_BYTES).then_some((start, message))
    })
}

/// Changes one number, text or list somewhere inside the value.
fn change_value(value: &mut Value, random: &mut Random) {
    match value {
        Value::Map(fields) if !fields.is_empty() => {
            let at = random.below(fields.len());
            change_value(&mut fields[at].1, random);
        }
        Value::Array(items) if !items.is_empty() => {
            let at = random.below(items.len());
            match random.below(8) {
                0 => items.truncate(at),
                1 => items.push(items[at].clone()),
                _ => change_value(&mut items[at], random),
            }
        }
        Value::Array(items) => items.push(odd_integer(random).into()),
        Value::Boolean(flag) => *flag = !*flag,
        Value::F64(number) => *number = odd_float(random),
        Value::String(_) => {
            *value = random.pick(&["", "w0", "w1", "guest", "Step", "Fill", "Everything"]).into()
        }
        _ if random.one_in(12) => *value = Value::Nil,
        _ => *value = odd_integer(random).into(),
    }
}

fn change_bytes(piece: &mut Vec<u8>, random: &mut Random) {
    let reach = if random.one_in(8) { piece.len() } else { piece.len().min(FIELD_BYTES) };
    let at = random.below(reach + 1);
    let number_bytes = piece[at..].iter().take_while(|&&byte| byte >= 0x80).count() + 1;
    let (old_bytes, new) = match random.below(12) {
        0 => (1, vec![random.any() as u8]),
        1 => (random.below(8), Vec::new()),
        2 => (8, compact(&odd_float(random))),
        _ => (number_bytes, compact(&odd_integer(random))),
    };
    piece.splice(at..piece.len().min(at + old_bytes), new);
}

/// Small, or at the edge of a power of two.
fn odd_integer(random: &mut Random) -> u64 {
    if random.one_in(3) {
        return random.within(0..8);
    }
    let edge = 1_u64.checked_shl(random.pick(&[5, 7, 10, 16, 31, 32, 32, 42, 62, 63, 64, 64])).unwrap_or(0);
    edge.wrapping_sub(random.within(0..3))
}

fn odd_float(random: &mut Random) -> f64 {
    random.pick(&[f64::NAN, f64::INFINITY, -1.0, 0.0, 1.0, 1e-300, 1e6, 1e300])
}
