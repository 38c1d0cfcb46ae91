//! Keyed permutations of any size, evaluated one position at a time in either direction.
//!
//! Every slice of every job follows from this file, so its output is pinned by test vectors.

mod batch;

pub(crate) use self::batch::{Batch, Divisor};

/// 2^64 divided by the golden ratio: consecutive multiples are spread evenly.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// A source of random-looking numbers, from which unrelated sources can be derived cheaply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RandomKey(u64);

impl RandomKey {
    /// The key of a seed for one purpose. Keys with different purposes are unrelated, even for one seed.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self(seed).named(purpose)
    }

    pub fn named(self, name: &str) -> Self {
        let mut bytes = [0; 8];
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0.to_le_bytes()).update(name.as_bytes()).finalize_xof().fill(&mut bytes);
        Self(u64::from_le_bytes(bytes))
    }

    pub fn with(self, number: u64) -> Self {
        Self(self.draw(number))
    }

    /// The `index`-th number of this key's sequence (the SplitMix64 generator).
    pub fn draw(self, index: u64) -> u64 {
        let mut bits = self.0.wrapping_add(index.wrapping_add(1).wrapping_mul(GOLDEN));
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// The `index`-th number, scaled into `0..bound`.
    pub fn draw_below(self, index: u64, bound: u32) -> u32 {
        ((u128::from(self.draw(index)) * u128::from(bound)) >> 64) as u32
    }

    /// Fisher and Yates's shuffle, for lists that are in memory anyway.
    pub fn shuffle<T>(self, items: &mut [T]) {
        for last in 1..items.len() {
            items.swap(last, self.draw_below(last as u64, last as u32 + 1) as usize);
        }
    }
}

/// A permutation of `0..len` that takes no memory and nearly no time to set up.
#[derive(Clone, Copy, Debug)]
pub struct Permutation {
    len: u32,
    form: Form,
}

#[derive(Clone, Copy, Debug)]
enum Form {
    /// A Feistel network is visibly biased on a handful of values, so those get an exact shuffle.
    Table([u8; TABLE_LEN]),
    Feistel(Feistel),
}

const TABLE_LEN: usize = 16;
const LANES: usize = 4;

impl Permutation {
    pub fn new(key: RandomKey, len: u32) -> Self {
        if len as usize > TABLE_LEN {
            return Self { len, form: Form::Feistel(Feistel::covering(key, len)) };
        }
        let mut table = std::array::from_fn(|position| position as u8);
        key.shuffle(&mut table[..len as usize]);
        Self { len, form: Form::Table(table) }
    }

    /// As [`new`](Self::new) with the same length, but quicker.
    pub fn with_key(&self, key: RandomKey) -> Self {
        match self.form {
            Form::Feistel(feistel) => Self { len: self.len, form: Form::Feistel(Feistel { key, ..feistel }) },
            Form::Table(_) => Self::new(key, self.len),
        }
    }

    /// How many values it permutes.
    pub fn size(&self) -> u32 {
        self.len
    }

    pub fn forward(&self, value: u32) -> u32 {
        assert!(value < self.len);
        match &self.form {
            Form::Table(table) => table[value as usize].into(),
            Form::Feistel(feistel) => self.walk(value, |value| feistel.forward([value])[0]),
        }
    }

    pub fn inverse(&self, value: u32) -> u32 {
        assert!(value < self.len);
        match &self.form {
            Form::Table(table) => table.iter().take_while(|&&entry| u32::from(entry) != value).count() as u32,
            Form::Feistel(feistel) => self.walk(value, |value| feistel.inverse([value])[0]),
        }
    }

    /// Replaces each value by its [`forward`](Self::forward), in a third of the time.
    pub fn forward_each(&self, values: &mut [u32]) {
        self.apply_to_each(values, Feistel::forward, Self::forward);
    }

    /// Replaces each value by its [`inverse`](Self::inverse), in a third of the time.
    pub fn inverse_each(&self, values: &mut [u32]) {
        self.apply_to_each(values, Feistel::inverse, Self::inverse);
    }

    /// Each round of a value must wait for the one before, so the processor has time for several values at once.
    fn apply_to_each(
        &self,
        mut values: &mut [u32],
        together: impl Fn(&Feistel, [u32; LANES]) -> [u32; LANES],
        alone: impl Fn(&Self, u32) -> u32,
    ) {
        if let Form::Feistel(feistel) = &self.form {
            let lanes;
            (lanes, values) = values.as_chunks_mut();
            for values in lanes {
                let images = together(feistel, *values);
                for (value, image) in values.iter_mut().zip(images) {
                    *value = if image < self.len { image } else { alone(self, *value) };
                }
            }
        }
        values.iter_mut().for_each(|value| *value = alone(self, *value));
    }

    /// `forward` of every value in turn, several times quicker than asking for each.
    pub fn all(&self) -> Vec<u32> {
        let Form::Feistel(feistel) = &self.form else {
            return (0..self.len).map(|value| self.forward(value)).collect();
        };
        let grid = feistel.all();
        (0..self.len).map(|value| self.walk(value, |value| grid[value as usize])).collect()
    }

    /// Applies `step` until the value is back in range. The grid is up to one row too large, and this keeps
    /// the map a bijection.
    fn walk(&self, mut value: u32, step: impl Fn(u32) -> u32) -> u32 {
        loop {
            value = step(value);
            if value < self.len {
                return value;
            }
        }
    }
}

/// Permutes a nearly square grid by rotating each row at random, then each column, and so on.
#[derive(Clone, Copy, Debug)]
struct Feistel {
    key: RandomKey,
    rows: u32,
    columns: u32,
    passes: u32,
}

impl Feistel {
    fn covering(key: RandomKey, len: u32) -> Self {
        let columns = (len - 1).isqrt() + 1;
        // Two values of one row keep their distance through a pass with chance 1 / columns.
        let passes = if len <= 256 { 7 } else { 4 };
        Self { key, rows: len.div_ceil(columns), columns, passes }
    }

    fn forward<const N: usize>(&self, values: [u32; N]) -> [u32; N] {
        let mut cells = values.map(|value| (value / self.columns, value % self.columns));
        for pass in 0..self.passes {
            for (row, column) in &mut cells {
                *column = wrap(*column + self.turn(2 * pass, *row, self.columns), self.columns);
            }
            for (row, column) in &mut cells {
                *row = wrap(*row + self.turn(2 * pass + 1, *column, self.rows), self.rows);
            }
        }
        cells.map(|(row, column)| row * self.columns + column)
    }

    fn inverse<const N: usize>(&self, values: [u32; N]) -> [u32; N] {
        let mut cells = values.map(|value| (value / self.columns, value % self.columns));
        for pass in (0..self.passes).rev() {
            for (row, column) in &mut cells {
                *row = wrap(*row + self.rows - self.turn(2 * pass + 1, *column, self.rows), self.rows);
            }
            for (row, column) in &mut cells {
                *column =
                    wrap(*column + self.columns - self.turn(2 * pass, *row, self.columns), self.columns);
            }
        }
        cells.map(|(row, column)| row * self.columns + column)
    }

    /// `forward` of the whole grid. It works back from the last round, so each round only moves runs of
    /// answers.
    fn all(&self) -> Vec<u32> {
        let columns = self.columns as usize;
        let mut grid: Vec<u32> = (0..self.rows * self.columns).collect();
        let mut turned = grid.clone();
        for pass in (0..self.passes).rev() {
            let turns: Vec<_> =
                (0..self.columns).map(|column| self.turn(2 * pass + 1, column, self.rows)).collect();
            for (row, line) in (0..).zip(turned.chunks_mut(columns)) {
                for (column, (answer, turn)) in line.iter_mut().zip(&turns).enumerate() {
                    *answer = grid[wrap(row + turn, self.rows) as usize * columns + column];
                }
                line.rotate_left(self.turn(2 * pass, row, self.columns) as usize);
            }
            std::mem::swap(&mut grid, &mut turned);
        }
        grid
    }

    fn turn(&self, round: u32, line: u32, line_len: u32) -> u32 {
        self.key.draw_below(u64::from(round << 16 | line), line_len)
    }
}

/// `value % modulus` for a value under twice the modulus, without a division.
fn wrap(value: u32, modulus: u32) -> u32 {
    value.min(value.wrapping_sub(modulus))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inverse_undoes_forward_around_every_power_of_two() {
        let edges = (1..=32).flat_map(|bits| [-1, 0, 1].map(|offset| (1i64 << bits) + offset));
        for len in (1..300).chain(edges.filter_map(|len| u32::try_from(len).ok())) {
            let permutation = Permutation::new(RandomKey::new(len.into(), "test"), len);
            for value in (0..len.min(70_000)).chain([len - 1]) {
                let image = permutation.forward(value);
                assert!(image < len);
                assert_eq!(permutation.inverse(image), value, "{len} values");
            }
        }
    }

    #[test]
    fn all_agrees_with_forward() {
        for len in (1..300).chain([65_535, 65_536, 65_537]) {
            let permutation = Permutation::new(RandomKey::new(len.into(), "test"), len);
            assert!(permutation.all().into_iter().eq((0..len).map(|value| permutation.forward(value))));
            let mut values = Vec::from_iter(0..len);
            permutation.forward_each(&mut values);
            assert_eq!(values, permutation.all());
            permutation.inverse_each(&mut values);
            assert!(values.into_iter().eq(0..len));
        }
    }

    #[test]
    fn neighbours_land_on_every_pair_equally_often() {
        for len in [2, 3, 5, 16, 17, 20, 25, 37, 257] {
            let pairs = len * (len - 1);
            let expected = (400_000 / pairs).max(10);
            let (key, mut counts) = (RandomKey::new(0, "test"), vec![0u32; (len * len) as usize]);
            for trial in 0..pairs * expected {
                let permutation = Permutation::new(key.with(trial.into()), len);
                counts[(permutation.forward(0) * len + permutation.forward(1)) as usize] += 1;
            }
            let off_diagonal = counts.iter().enumerate().filter(|(pair, _)| pair % (len as usize + 1) != 0);
            let squares = off_diagonal.map(|(_, &count)| f64::from(count.abs_diff(expected)).powi(2));
            let (chi_squared, freedom) = (squares.sum::<f64>() / f64::from(expected), f64::from(pairs - 1));
            assert!((chi_squared - freedom).abs() < 5.0 * (2.0 * freedom).sqrt(), "{len}: {chi_squared}");
        }
    }
}
