//! `--epoch-samples` and `--mix`: epochs of a fixed number of rows, whose shares change at given epochs.
//!
//! Each source goes on through its endless list of rows. Where it stands follows only from the mixes of earlier epochs,
//! so a later mix changes no earlier batch. See journal/mixes.md.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{GridSpec, Step};
use crate::{Epoch, Membership};

/// Shares are kept in millionths.
const SHARE_DECIMALS: usize = 6;
const MAX_SHARE_DIGITS: usize = 15;
/// The most bytes of all mixes as text. They are part of the job's record.
const MAX_TEXT_BYTES: usize = 32 << 10;
const MAX_FIRST_EPOCH: Epoch = 1 << 48;

/// The value of one `--mix`, such as `web=50,code=0,math=50@90ep`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Mix {
    first_epoch: Epoch,
    /// In the order typed, in millionths.
    shares: Vec<(String, u128)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MixError {
    #[error("write each source's name and share, and then any first epoch, such as web=50,math=50@90ep")]
    Form,
    #[error("{0:?} is no share; write a number from 0 up with at most six decimals, such as 86 or 0.25")]
    Share(String),
    #[error("a mix begins with an epoch, and not at a step; for epoch {0}, counting from 0, write @{0}ep")]
    NoUnit(Epoch),
    #[error("it names {0} twice")]
    NamedTwice(String),
    #[error("all of its shares are 0")]
    ReadsNothing,
    #[error("no --mix holds from epoch 0; give one without an @")]
    NoFirst,
    #[error("two mixes begin with epoch {0}; leave one out")]
    SameEpoch(Epoch),
    #[error("--mix {mix} leaves out {name}, which the mix before it reads; give its share, or {name}=0")]
    LeavesOut { mix: Mix, name: String },
    #[error(
        "--mix {mix} gives {name} under one sample for each reader and epoch; raise its share or --epoch-samples, or \
         give {name}=0"
    )]
    UnderOneRow { mix: Mix, name: String },
    #[error("--epoch-samples must give each reader from 1 to {} samples", GridSpec::MAX_STEPS)]
    Steps,
    #[error("the mixes take over {MAX_TEXT_BYTES} bytes, which the job's record has no room for; give fewer")]
    TooLong,
    #[error("the first --mix leaves out the source {0}; give its share, or {0}=0")]
    Unnamed(String),
    #[error(
        "the first --mix reads {name}, which is none of the sources that the job begins with ({known}); correct the name"
    )]
    UnknownAtFirst { name: String, known: String },
    #[error(
        "--mix needs sources with names; give each as --source NAME=PLACE, or give a view that has sources"
    )]
    Nameless,
    #[error(
        "--mix {mix} would read {name} over {} times an epoch; lower its share or --epoch-samples",
        Schedule::MAX_PASSES
    )]
    TooManyPasses { mix: Mix, name: String },
    #[error(
        "--mix names {name}, which is no source of this job (it has {known}); correct the name. A new source comes \
         by `reshuffle corpus add`, before the launch whose --mix names it"
    )]
    Unknown { name: String, known: String },
    #[error("a job with --mix has --scheme uncoded, and no --repeat or --epoch-offset")]
    OtherFlags,
    #[error(
        "under --mix the source {0} cannot grow, since that would change its earlier batches; add the new files under \
         another name, and give that a share at the next launch"
    )]
    Growth(String),
}

impl Mix {
    pub fn first_epoch(&self) -> Epoch {
        self.first_epoch
    }

    /// The mix's sources, those with a share of 0 too.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.shares.iter().map(|(name, _)| name.as_str())
    }

    /// Divides an epoch's rows. The largest remainders get what is left over, and names break ties.
    fn apportion(&self, steps: Step) -> Result<Rows, MixError> {
        let total: u128 = self.shares.iter().map(|(_, share)| share).sum();
        let read = self.shares.iter().filter(|(_, share)| *share > 0);
        let mut exact = Vec::from_iter(read.map(|(name, share)| (name, share * u128::from(steps))));
        exact.sort_by_key(|&(name, part)| (Reverse(part % total), name));
        let left_over = u128::from(steps) - exact.iter().map(|(_, part)| part / total).sum::<u128>();
        let rows_of = |(rank, (name, part)): (u128, (&String, u128))| match part / total
            + u128::from(rank < left_over)
        {
            0 => Err(MixError::UnderOneRow { mix: self.clone(), name: name.clone() }),
            rows => Ok((name.clone(), rows as u32)),
        };
        (0..).zip(exact).map(rows_of).collect()
    }
}

impl FromStr for Mix {
    type Err = MixError;

    fn from_str(text: &str) -> Result<Self, MixError> {
        let (listed, start) = text.split_once('@').unwrap_or((text, "0ep"));
        let epoch_in = |text: &str| text.trim().parse().ok().filter(|&it| it < MAX_FIRST_EPOCH);
        let first_epoch = match start.trim().strip_suffix("ep") {
            Some(number) => epoch_in(number).ok_or(MixError::Form)?,
            None => return Err(epoch_in(start).map_or(MixError::Form, MixError::NoUnit)),
        };
        let mut shares = Vec::<(String, u128)>::new();
        for part in listed.split(',') {
            let (name, share) = part.split_once('=').ok_or(MixError::Form)?;
            let (name, share) = (name.trim(), share.trim());
            Membership::check_name(name).map_err(|_| MixError::Form)?;
            if shares.len() >= MAX_TEXT_BYTES / 4 {
                return Err(MixError::TooLong);
            }
            if shares.iter().any(|(other, _)| other == name) {
                return Err(MixError::NamedTwice(name.into()));
            }
            shares.push((name.into(), millionths(share).ok_or_else(|| MixError::Share(share.into()))?));
        }
        if shares.iter().all(|(_, share)| *share == 0) {
            return Err(MixError::ReadsNothing);
        }
        Ok(Self { first_epoch, shares })
    }
}

fn millionths(text: &str) -> Option<u128> {
    let (whole, decimals) = text.split_once('.').unwrap_or((text, ""));
    let digits = format!("{whole}{decimals:0<SHARE_DECIMALS$}");
    let is_a_share = whole.len() <= MAX_SHARE_DIGITS
        && decimals.len() <= SHARE_DECIMALS
        && whole.len() + decimals.len() > 0
        && digits.bytes().all(|it| it.is_ascii_digit());
    digits.parse().ok().filter(|_| is_a_share)
}

impl fmt::Display for Mix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (number, (name, share)) in self.shares.iter().enumerate() {
            let digits = format!("{share:0>width$}", width = SHARE_DECIMALS + 1);
            let (whole, decimals) = digits.split_at(digits.len() - SHARE_DECIMALS);
            let share = format!("{whole}.{}", decimals.trim_end_matches('0'));
            write!(f, "{}{name}={}", if number == 0 { "" } else { "," }, share.trim_end_matches('.'))?;
        }
        if self.first_epoch > 0 { write!(f, "@{}ep", self.first_epoch) } else { Ok(()) }
    }
}

impl TryFrom<String> for Mix {
    type Error = MixError;

    fn try_from(text: String) -> Result<Self, MixError> {
        text.parse()
    }
}

impl From<Mix> for String {
    fn from(mix: Mix) -> Self {
        mix.to_string()
    }
}

/// How many rows an epoch reads of each source, by name. Those that it does not read are absent.
pub type Rows = BTreeMap<String, u32>;

/// A launch's mixes in the order of their epochs, each with its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "StoredSchedule", into = "StoredSchedule")]
pub struct Schedule {
    steps: Step,
    mixes: Arc<[(Mix, Rows)]>,
}

#[derive(Serialize, Deserialize)]
struct StoredSchedule {
    steps: Step,
    mixes: Vec<Mix>,
}

impl Schedule {
    pub const MAX_PASSES: u64 = 100;

    /// For epochs of so many steps. The order of the mixes means nothing.
    pub fn new(steps: u64, mut mixes: Vec<Mix>) -> Result<Self, MixError> {
        if !(1..=GridSpec::MAX_STEPS).contains(&steps) {
            return Err(MixError::Steps);
        }
        if mixes.iter().map(|mix| mix.to_string().len()).sum::<usize>() > MAX_TEXT_BYTES {
            return Err(MixError::TooLong);
        }
        mixes.sort_by_key(Mix::first_epoch);
        if mixes.first().is_none_or(|first| first.first_epoch > 0) {
            return Err(MixError::NoFirst);
        }
        let mut all = Vec::<(Mix, Rows)>::new();
        for mix in mixes {
            if let Some((before, rows)) = all.last() {
                if before.first_epoch == mix.first_epoch {
                    return Err(MixError::SameEpoch(mix.first_epoch));
                }
                if let Some(name) = rows.keys().find(|name| mix.names().all(|it| it != *name)) {
                    return Err(MixError::LeavesOut { name: name.clone(), mix });
                }
            }
            let rows = mix.apportion(steps as Step)?;
            all.push((mix, rows));
        }
        Ok(Self { steps: steps as Step, mixes: all.into() })
    }

    /// The steps of every epoch.
    pub fn steps(&self) -> Step {
        self.steps
    }

    /// There is at least one, and the first holds from epoch 0.
    pub fn mixes(&self) -> &[(Mix, Rows)] {
        &self.mixes
    }

    /// The mixes that have held by this epoch.
    pub fn mixes_up_to(&self, epoch: Epoch) -> &[(Mix, Rows)] {
        &self.mixes[..self.mixes.partition_point(|(mix, _)| mix.first_epoch <= epoch)]
    }

    /// Fails unless the first mix names just the sources that the job begins with, and any others only with 0.
    pub fn check_first_names(&self, sources: &[&str]) -> Result<(), MixError> {
        let (mix, rows) = &self.mixes[0];
        if sources.is_empty() {
            return Err(MixError::Nameless);
        }
        if let Some(name) = rows.keys().find(|name| !sources.contains(&name.as_str())) {
            return Err(MixError::UnknownAtFirst { name: name.clone(), known: sources.join(", ") });
        }
        let unnamed = sources.iter().find(|name| mix.names().all(|it| it != **name));
        unnamed.map_or(Ok(()), |name| Err(MixError::Unnamed((*name).into())))
    }

    /// Each mix by its rows, as a `--mix` that a launch would take. Schedules that mean the same and name the same sources
    /// give the same, however they were typed.
    pub fn canonical(&self) -> Vec<Mix> {
        let one = 10_u128.pow(SHARE_DECIMALS as u32);
        // The first names every source, and each later one those that the mix before it reads.
        let mut owed = BTreeSet::from_iter(self.mixes.iter().flat_map(|(mix, _)| mix.names()));
        let mut all = Vec::new();
        for (mix, rows) in self.mixes.iter() {
            let read = BTreeSet::from_iter(rows.keys().map(String::as_str));
            let share =
                |name: &&str| ((*name).into(), u128::from(rows.get(*name).copied().unwrap_or(0)) * one);
            all.push(Mix { first_epoch: mix.first_epoch, shares: owed.union(&read).map(share).collect() });
            owed = read;
        }
        all
    }

    /// Whether both have mixes with the same rows at the same epochs.
    pub fn means_the_same_as(&self, other: &Self) -> bool {
        let [own, theirs] =
            [self, other].map(|it| it.mixes.iter().map(|(mix, rows)| (mix.first_epoch, rows)));
        own.eq(theirs)
    }

    /// Stands for all that decides the epochs up to this one.
    pub fn digest_up_to(&self, epoch: Epoch) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("reshuffle mixes 1");
        for (mix, rows) in self.mixes_up_to(epoch) {
            let listed = String::from_iter(rows.iter().map(|(name, rows)| format!("{name}={rows},")));
            hasher.update(format!("{listed}@{} ", mix.first_epoch).as_bytes());
        }
        hasher.finalize().into()
    }

    pub fn pace_of(&self, source: &str) -> Pace {
        let rows_in = |(mix, rows): &(Mix, Rows)| (mix.first_epoch, rows.get(source).copied().unwrap_or(0));
        Pace(self.mixes.iter().map(rows_in).collect())
    }

    /// The `--mix` flags that give it.
    pub fn to_flags(&self) -> String {
        Vec::from_iter(self.mixes.iter().map(|(mix, _)| format!("--mix {mix}"))).join(" ")
    }
}

impl TryFrom<StoredSchedule> for Schedule {
    type Error = MixError;

    fn try_from(stored: StoredSchedule) -> Result<Self, MixError> {
        Self::new(stored.steps.into(), stored.mixes)
    }
}

impl From<Schedule> for StoredSchedule {
    fn from(schedule: Schedule) -> Self {
        Self { steps: schedule.steps, mixes: schedule.mixes.iter().map(|(mix, _)| mix.clone()).collect() }
    }
}

/// One source's part of a schedule: from each of these epochs on, so many rows an epoch.
#[derive(Clone, Debug)]
pub struct Pace(Arc<[(Epoch, u32)]>);

impl Pace {
    pub fn rows_in(&self, epoch: Epoch) -> u32 {
        self.0[self.0.partition_point(|&(first, _)| first <= epoch) - 1].1
    }

    /// Where the source stands in its endless list of rows as the epoch begins.
    pub fn rows_before(&self, epoch: Epoch) -> u128 {
        let ends = self.0.iter().skip(1).map(|&(first, _)| first.min(epoch)).chain([epoch]);
        let read = |(&(first, rows), end): (&(Epoch, u32), Epoch)| {
            u128::from(end.saturating_sub(first)) * u128::from(rows)
        };
        self.0.iter().zip(ends).map(read).sum()
    }

    /// Absent if no mix reads the source.
    pub fn first_epoch(&self) -> Option<Epoch> {
        self.0.iter().find(|&&(_, rows)| rows > 0).map(|&(first, _)| first)
    }
}

/// One lot's part of its source's [`Pace`]. A source's lots differ by a row at most. They take turns row by row, the longer
/// ones first, and so all end a pass together.
#[derive(Clone, Debug)]
pub struct LotPace {
    pub of_source: Pace,
    source_rows: u64,
    lot_rows: u64,
    lots: u64,
    turn: u64,
}

impl LotPace {
    /// For each lot of a source, given their rows.
    pub(super) fn of_lots(pace: &Pace, rows: &[u64]) -> Vec<Self> {
        let source_rows = rows.iter().sum();
        let of_lot = |(lot, &lot_rows): (usize, &u64)| {
            let goes_first =
                |&(other, &rows): &(usize, &u64)| (Reverse(rows), other) < (Reverse(lot_rows), lot);
            let turn = rows.iter().enumerate().filter(goes_first).count() as u64;
            Self { of_source: pace.clone(), source_rows, lot_rows, lots: rows.len() as u64, turn }
        };
        rows.iter().enumerate().map(of_lot).collect()
    }

    /// Where the lot stands in its endless list of rows as a round begins. The source's rows are cut into rounds before
    /// they are dealt to its lots, so that no lot begins a pass in an earlier round than another ends the last.
    pub(super) fn rows_before(&self, epoch: Epoch, round: u32, rounds: u32) -> u128 {
        let within = (u64::from(self.of_source.rows_in(epoch)) * u64::from(round)).div_ceil(rounds.into());
        let read = self.of_source.rows_before(epoch) + u128::from(within);
        let (passes, rest) =
            (read / u128::from(self.source_rows), (read % u128::from(self.source_rows)) as u64);
        passes * u128::from(self.lot_rows) + u128::from((rest + self.lots - 1 - self.turn) / self.lots)
    }

    /// The passes over the source that the epoch makes.
    pub(super) fn passes_in(&self, epoch: Epoch) -> f64 {
        f64::from(self.of_source.rows_in(epoch)) / self.source_rows as f64
    }
}
