//! The shapes of braids: a few packets that make many deliveries. The table decides slices, so it never changes
//! within a [version](super::GridSpec::VERSION). Only the basis of a tick's packets is free, and it is the one of which
//! seats hear the fewest.
//!
//! A shape is written `packets | seats`. Among the packets, `ac2` is a^c, sent at the braid's time 2. The seat
//! `b-1 a0 c4` is the reader that had b at time -1; it trains on a at 0 and on c at 4. A seat that begins with `*` has
//! no source, and is drawn afresh. A sample plays the *role* a in one braid, b in its next, and so on round.

use std::{ops::Range, sync::LazyLock};

use super::seat::{Event, Seat, Time};
use crate::Mask;

/// `plainN` sends each sample once, to its next N readers.
const LONGEST_PLAIN_WINDOW: u32 = 24;

static SHAPES: LazyLock<Vec<Shape>> = LazyLock::new(|| {
    let plain = (1..=LONGEST_PLAIN_WINDOW).map(|window| {
        let seats = Vec::from_iter((0..window).map(|time| format!("* a{time}")));
        format!("plain{window}: a0 | {}", seats.join(","))
    });
    let lines = plain.chain(include_str!("shapes.txt").lines().map(String::from));
    lines.enumerate().map(|(index, line)| Shape::parse(index, &line).expect("the table is sound")).collect()
});

/// A sample's part in a braid: 0 for a, 1 for b, and so on.
pub type Role = usize;

#[derive(Debug)]
pub struct Shape {
    index: usize,
    name: String,
    packets: Vec<Event>,
    seats: Vec<Seat>,
    phases: Vec<Phase>,
    offsets: Vec<i64>,
    parents: Vec<Option<Parent>>,
    anchor: Option<usize>,
    disk: DiskUse,
}

/// One delivery of a braid. Every row of a band goes round all of them, one a tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Phase {
    pub role: Role,
    pub time: Time,
    pub seat: usize,
}

/// Where a seat's source comes from: the role that it has here, and its role and seat in a braid so many ticks older.
#[derive(Clone, Copy, Debug)]
pub(super) struct Parent {
    pub role: Role,
    pub old_role: Role,
    pub old_seat: usize,
    pub ticks: i64,
}

/// What a band puts on one reader's disk, in records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUse {
    /// While a tick's samples are unread, those included.
    pub full: u32,
    /// Once they are read.
    pub idle: u32,
    /// The records that are XORs.
    pub xors: u32,
    /// In each tick.
    pub writes: u32,
}

impl Shape {
    /// The first is `plain1`, which stores nothing.
    pub fn all() -> &'static [Self] {
        &SHAPES
    }

    fn parse(index: usize, line: &str) -> Option<Self> {
        let (name, text) = line.split_once(':')?;
        let (packets, seats) = text.split_once('|')?;
        let packets = parse_events(packets)?;
        let seat = |text: &str| Some(Seat::new(parse_events(text)?, !text.contains('*'), &packets));
        let seats: Vec<_> = seats.split(',').map(seat).collect::<Option<_>>()?;
        let mut phases = Vec::new();
        for (seat, Seat { wants, .. }) in seats.iter().enumerate() {
            phases.extend(wants.iter().map(|&(time, mask)| Phase { role: role_of(mask), time, seat }));
        }
        phases.sort_unstable();
        let mut offsets = vec![0; phases.last()?.role + 1];
        for (number, phase) in (0..).zip(&phases) {
            offsets[phase.role] = number - i64::from(phase.time);
        }
        let (parents, anchor, disk) = Default::default();
        let mut shape =
            Self { index, name: name.into(), packets, seats, phases, offsets, parents, anchor, disk };
        shape.parents = shape.seats.iter().map(|seat| shape.find_parent(seat)).collect();
        shape.anchor =
            (0..shape.seats.len()).find(|&seat| shape.parents[seat].is_some_and(|it| it.old_seat == seat));
        shape.disk = shape.count_records()?;
        Some(shape)
    }

    fn find_parent(&self, seat: &Seat) -> Option<Parent> {
        let &(time, source) = seat.own.first().filter(|_| seat.own != seat.wants)?;
        let role = role_of(source);
        let old = self.phases[self.phase(time, role) as usize];
        Some(Parent { role, old_role: old.role, old_seat: old.seat, ticks: (old.time - time).into() })
    }

    fn count_records(&self) -> Option<DiskUse> {
        let (mut disk, mut retained) = (DiskUse { full: self.rows(), ..DiskUse::default() }, 0u64);
        for seat in &self.seats {
            let storage = seat.storage()?;
            disk.full += storage.records;
            disk.xors += storage.xors;
            disk.writes += storage.writes;
            for (time, mask) in storage.retained {
                retained |= 1 << self.phase(time, role_of(mask));
            }
        }
        Some(DiskUse { idle: disk.full - self.rows() + retained.count_ones(), ..disk })
    }

    /// The shape's place in [`all`](Self::all).
    pub fn index(&self) -> usize {
        self.index
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn packets(&self) -> &[Event] {
        &self.packets
    }

    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    /// Row r of a band is at the phase (tick + r) mod rows.
    pub fn phases(&self) -> &[Phase] {
        &self.phases
    }

    /// The deliveries of a braid, and so the rows of a band.
    pub fn rows(&self) -> u32 {
        self.phases.len() as u32
    }

    pub fn roles(&self) -> usize {
        self.offsets.len()
    }

    pub fn disk(&self) -> DiskUse {
        self.disk
    }

    /// The times at which any seat trains on a sample of the braid.
    pub fn life(&self) -> Range<Time> {
        let times = || self.seats.iter().flat_map(|seat| &seat.own).map(|&(time, _)| time);
        times().min().unwrap_or(0)..times().max().unwrap_or(0) + 1
    }

    /// The phase of a role's sample at the braid's time 0, before it is reduced modulo the rows.
    pub fn offset(&self, role: Role) -> i64 {
        self.offsets[role]
    }

    /// The phase of a role's sample at any time, also before or after this braid delivers it.
    pub fn phase(&self, time: Time, role: Role) -> u32 {
        (self.offset(role) + i64::from(time)).rem_euclid(self.rows().into()) as u32
    }

    pub(super) fn parent(&self, seat: usize) -> Option<Parent> {
        self.parents[seat]
    }

    /// The seat that is its own parent. Every other seat's line of parents ends there.
    pub(super) fn anchor(&self) -> Option<usize> {
        self.anchor
    }
}

/// The role of a mask with one bit.
pub fn role_of(mask: Mask) -> Role {
    mask.trailing_zeros() as Role
}

fn parse_events(text: &str) -> Option<Vec<Event>> {
    let event = |word: &str| {
        let (roles, time) = word.split_at(word.find(|it: char| !it.is_ascii_lowercase())?);
        Some((time.parse().ok()?, roles.bytes().map(|letter| 1 << (letter - b'a')).sum()))
    };
    text.split_whitespace().filter(|&word| word != "*").map(event).collect()
}
