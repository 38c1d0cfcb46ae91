//! A permutation of up to 65,536 values, applied to many of them at once.
//!
//! One value's rounds each wait for the last. Taken round by round over a batch they do not, and the turns come
//! from tables of 256 bytes.

use super::{Feistel, Form, Permutation};

/// So many values go through the rounds together.
const CHUNK_LEN: usize = 256;
/// Making the tables costs about as much as they save on one value for so many columns.
const COLUMNS_A_VALUE: usize = 8;

/// The turn of each line in one round.
type Turns = [u8; 256];

pub(crate) struct Batch<'a> {
    permutation: &'a Permutation,
    /// For each pass, the turns of the rows and those of the columns. Absent if the values are too few to pay for that.
    tables: Option<(&'a Feistel, Vec<[Turns; 2]>)>,
}

impl<'a> Batch<'a> {
    /// For about so many `values` in each direction.
    pub fn new(permutation: &'a Permutation, values: usize) -> Self {
        assert!(permutation.len <= 1 << u16::BITS);
        let tables = match &permutation.form {
            Form::Feistel(grid) if values * COLUMNS_A_VALUE >= grid.columns as usize => {
                let turns = |round, lines, line_len| {
                    let mut turns = [0; _];
                    for (line, turn) in (0..lines).zip(&mut turns) {
                        *turn = grid.turn(round, line, line_len) as u8;
                    }
                    turns
                };
                let of_pass = |pass| {
                    [turns(2 * pass, grid.rows, grid.columns), turns(2 * pass + 1, grid.columns, grid.rows)]
                };
                Some((grid, (0..grid.passes).map(of_pass).collect()))
            }
            _ => None,
        };
        Self { permutation, tables }
    }

    pub fn forward(&self, values: &mut [u16]) {
        let Some((grid, passes)) = &self.tables else { return self.one_by_one(values, Permutation::forward) };
        self.in_chunks(
            grid,
            values,
            |grid, value| grid.forward([value])[0],
            |rows, columns| {
                for [of_rows, of_columns] in passes {
                    turn(columns, rows, of_rows, grid.columns, ahead);
                    turn(rows, columns, of_columns, grid.rows, ahead);
                }
            },
        );
    }

    pub fn inverse(&self, values: &mut [u16]) {
        let Some((grid, passes)) = &self.tables else { return self.one_by_one(values, Permutation::inverse) };
        self.in_chunks(
            grid,
            values,
            |grid, value| grid.inverse([value])[0],
            |rows, columns| {
                for [of_rows, of_columns] in passes.iter().rev() {
                    turn(rows, columns, of_columns, grid.rows, back);
                    turn(columns, rows, of_rows, grid.columns, back);
                }
            },
        );
    }

    fn one_by_one(&self, values: &mut [u16], apply: impl Fn(&Permutation, u32) -> u32) {
        for value in values {
            *value = apply(self.permutation, (*value).into()) as u16;
        }
    }

    /// `rounds` does to the rows and columns of many values what `step` does to one.
    fn in_chunks(
        &self,
        grid: &Feistel,
        values: &mut [u16],
        step: impl Fn(&Feistel, u32) -> u32,
        rounds: impl Fn(&mut [u8], &mut [u8]),
    ) {
        let (width, len) = (Divisor::new(grid.columns), self.permutation.len);
        let (mut rows, mut columns) = ([0; CHUNK_LEN], [0; CHUNK_LEN]);
        for chunk in values.chunks_mut(CHUNK_LEN) {
            let (rows, columns) = (&mut rows[..chunk.len()], &mut columns[..chunk.len()]);
            for ((&value, row), column) in chunk.iter().zip(&mut *rows).zip(&mut *columns) {
                let (quotient, remainder) = width.divide(value);
                (*row, *column) = (quotient as u8, remainder as u8);
            }
            rounds(rows, columns);
            for ((value, &row), &column) in chunk.iter_mut().zip(&*rows).zip(&*columns) {
                *value = u16::from(row) * grid.columns as u16 + u16::from(column);
            }
            for value in chunk.iter_mut().filter(|value| u32::from(**value) >= len) {
                *value = self.permutation.walk((*value).into(), |value| step(grid, value)) as u16;
            }
        }
    }
}

/// One round: each of `places` moves along its line. A `line_len` of 256 counts as 0, and bytes wrap there anyway.
fn turn(places: &mut [u8], lines: &[u8], turns: &Turns, line_len: u32, moved: impl Fn(u8, u8, u8) -> u8) {
    // Two loops, so that the second is vectorised.
    let mut own_turns = [0; CHUNK_LEN];
    for (turn, &line) in own_turns.iter_mut().zip(lines) {
        *turn = turns[usize::from(line)];
    }
    for (place, turn) in places.iter_mut().zip(own_turns) {
        *place = moved(*place, turn, line_len as u8);
    }
}

fn ahead(place: u8, turn: u8, line_len: u8) -> u8 {
    back(place, line_len.wrapping_sub(turn), line_len)
}

fn back(place: u8, turn: u8, line_len: u8) -> u8 {
    place.wrapping_sub(turn).wrapping_add(if place < turn { line_len } else { 0 })
}

/// Divides 16-bit numbers by multiplying, which unlike a division is vectorised.
#[derive(Clone, Copy)]
pub(crate) struct Divisor {
    divisor: u16,
    reciprocal: u16,
}

impl Divisor {
    pub fn new(divisor: u32) -> Self {
        assert!((2..=256).contains(&divisor));
        Self { divisor: divisor as u16, reciprocal: ((1 << u16::BITS) / divisor) as u16 }
    }

    /// The quotient and the remainder.
    pub fn divide(self, value: u16) -> (u16, u16) {
        let at_least = ((u32::from(value) * u32::from(self.reciprocal)) >> u16::BITS) as u16;
        let left = value - at_least * self.divisor;
        if left < self.divisor { (at_least, left) } else { (at_least + 1, left - self.divisor) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RandomKey;

    #[test]
    fn a_batch_agrees_with_single_values_in_both_directions() {
        for len in (1..300).chain([1_000, 65_025, 65_026, 65_280, 65_281, 65_535, 65_536]) {
            let permutation = Permutation::new(RandomKey::new(len.into(), "test"), len);
            for expected_values in [0, len as usize] {
                let batch = Batch::new(&permutation, expected_values);
                let mut values = Vec::from_iter((0..len).map(|value| value as u16));
                batch.forward(&mut values);
                assert!(values.iter().map(|&value| u32::from(value)).eq(permutation.all()), "{len} values");
                batch.inverse(&mut values);
                assert!(values.into_iter().map(u32::from).eq(0..len), "{len} values");
            }
        }
    }
}
