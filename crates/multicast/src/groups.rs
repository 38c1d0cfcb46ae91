//! A fixed set of multicast groups in which any six workers share a small one.
//!
//! Every block has its own receivers, but a switch holds only a few thousand groups and is slow to change
//! them. So each worker is a point in the six-dimensional space over a field of `q` elements, and each group is
//! a hyperplane of that space. Any six points lie on a hyperplane, which holds about one point in `q`.
//!
//! A block of the grid has up to twelve receivers, which seldom share a hyperplane. Its groups are as many, but drawn
//! at random, from sparse to dense.
//!
//! A worker's point follows from its name alone. It joins its groups once, whoever else comes or goes.

use std::{net::Ipv4Addr, ops::Range};

use ipnet::Ipv4Net;
use reshuffle_wire::multicast::MulticastSettings;
use serde::{Deserialize, Serialize};

const DIMENSIONS: u32 = 6;
/// Switches flood 224.0.0.0/24, and with it every group that has the same Ethernet address. That address is
/// made of a group's low 23 bits.
const FLOODED_ADDRESSES: u32 = 256;
const ETHERNET_BITS: u32 = (1 << 23) - 1;

/// Counts from [`EVERYBODY`].
pub type GroupIx = u16;
/// The group for receivers that share no other.
pub const EVERYBODY: GroupIx = 0;

/// The groups of one job, and their addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    first_address: Ipv4Addr,
    /// `None` if there is only the group of everybody.
    field: Option<Field>,
    family: Family,
}

/// How workers are put into groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Family {
    Hyperplanes,
    Random,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RangeError {
    #[error("{0} is no multicast range; give one such as 239.192.0.0/16")]
    NotMulticast(Ipv4Net),
    #[error("switches send all of {0} to every port; give a range such as 239.192.0.0/16")]
    Flooded(Ipv4Net),
}

impl Groups {
    /// Takes the most groups that `range` and `max_groups` allow: 1, 127, 1,093 or 5,461.
    pub fn within(range: Ipv4Net, max_groups: u32) -> Result<Self, RangeError> {
        if !range.network().is_multicast() || !range.broadcast().is_multicast() {
            return Err(RangeError::NotMulticast(range));
        }
        let (mut first, last) = (range.network().to_bits(), range.broadcast().to_bits());
        first += FLOODED_ADDRESSES.saturating_sub(first & ETHERNET_BITS);
        let addresses = last.checked_sub(first).ok_or(RangeError::Flooded(range))? + 1;
        let fits = |field: &Field| u32::from(field.hyperplanes()) < max_groups.min(addresses);
        let field = [Field::Four, Field::Three, Field::Two].into_iter().find(fits);
        Ok(Self { first_address: first.into(), field, family: Family::Hyperplanes })
    }

    /// The groups of a job.
    pub fn of(settings: &MulticastSettings) -> Result<Self, RangeError> {
        let family = if settings.has_braids { Family::Random } else { Family::Hyperplanes };
        Ok(Self { family, ..Self::within(settings.range, settings.max_groups)? })
    }

    pub fn count(&self) -> GroupIx {
        1 + self.field.map_or(0, Field::hyperplanes)
    }

    pub fn address(&self, group: GroupIx) -> Ipv4Addr {
        self.first_address.to_bits().wrapping_add(group.into()).into()
    }

    /// The groups that this worker joins, in order: everybody's, and one hyperplane of each direction or about half
    /// of the random ones.
    pub fn joined_by(&self, worker: &str) -> Vec<GroupIx> {
        let mut joined = vec![EVERYBODY];
        match (self.field, self.family) {
            (None, _) => {}
            (Some(field), Family::Hyperplanes) => {
                let point = field.point_of(worker);
                for (direction, normal) in (0..).zip(field.normals()) {
                    joined.push(1 + direction * field.size() + field.dot(normal, point));
                }
            }
            (Some(field), Family::Random) => {
                let (groups, densities) = (field.hyperplanes(), field.densities());
                let mut draws = vec![0; groups.into()];
                blake3::Hasher::new().update(worker.as_bytes()).finalize_xof().fill(&mut draws);
                let each = (1..).zip(draws).zip(densities.cycle());
                joined
                    .extend(each.filter(|((_, draw), density)| draw < density).map(|((group, _), _)| group));
            }
        }
        joined
    }
}

/// A few vectors' worth.
type Bits = [u64; 8];
const BITS: usize = 8 * size_of::<Bits>();

/// Who is in which group, for a sender to choose by.
pub struct GroupTable {
    /// The groups, those with the fewest members first.
    ranked: Vec<GroupIx>,
    /// For each worker in turn, a bit for each of `ranked`.
    joined: Vec<Bits>,
    members: Vec<u32>,
}

impl GroupTable {
    /// Workers are numbered in the order of `names`.
    pub fn new<'a>(groups: &Groups, names: impl IntoIterator<Item = &'a str>) -> Self {
        let lists = Vec::from_iter(names.into_iter().map(|name| groups.joined_by(name)));
        let mut members = vec![0; groups.count().into()];
        lists.iter().flatten().for_each(|&group| members[usize::from(group)] += 1);
        let mut ranked = Vec::from_iter(0..groups.count());
        ranked.sort_by_key(|&group| members[usize::from(group)]);
        let mut ranks = vec![0; ranked.len()];
        ranked.iter().enumerate().for_each(|(rank, &group)| ranks[usize::from(group)] = rank);
        let row = ranked.len().div_ceil(BITS);
        let mut joined = vec![Bits::default(); lists.len() * row];
        for (list, bits) in lists.iter().zip(joined.chunks_mut(row)) {
            for rank in list.iter().map(|&group| ranks[usize::from(group)]) {
                bits.as_flattened_mut()[rank / 64] |= 1 << (rank % 64);
            }
        }
        Self { ranked, joined, members }
    }

    pub fn members_of(&self, group: GroupIx) -> u32 {
        self.members[usize::from(group)]
    }

    /// Of the groups that all of `receivers` have joined, the one with the fewest members.
    pub fn smallest_with(&self, receivers: &[u16]) -> GroupIx {
        let row = self.ranked.len().div_ceil(BITS);
        let first_shared = |part: usize| {
            let each = receivers.iter().map(|&worker| self.joined[usize::from(worker) * row + part]);
            let shared = each.reduce(|shared, bits| std::array::from_fn(|at| shared[at] & bits[at]))?;
            let word = shared.iter().position(|&word| word != 0)?;
            Some(self.ranked[part * BITS + word * 64 + shared[word].trailing_zeros() as usize])
        };
        (0..row).find_map(first_shared).unwrap_or(EVERYBODY)
    }
}

/// A finite field, by its size. A vector over it is a number whose digits in that base are its coordinates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Field {
    Two = 2,
    Three = 3,
    Four = 4,
}

impl Field {
    fn size(self) -> u16 {
        self as u16
    }

    fn points(self) -> u16 {
        self.size().pow(DIMENSIONS)
    }

    fn hyperplanes(self) -> u16 {
        (self.points() - 1) / (self.size() - 1) * self.size()
    }

    /// For as many random groups as there are hyperplanes, the shares of the workers that they hold, in 256ths. With
    /// G groups, any twelve workers share about one whose share is the twelfth root of 1 / G.
    fn densities(self) -> Range<u8> {
        match self {
            Self::Two => 154..205,
            Self::Three => 115..179,
            Self::Four => 100..156,
        }
    }

    /// One vector of each direction: those whose leading coordinate is 1.
    fn normals(self) -> impl Iterator<Item = u16> {
        (0..DIMENSIONS).map(move |lead| self.size().pow(lead)).flat_map(|unit| unit..2 * unit)
    }

    /// Workers may share a point. They then share all their groups, which costs little.
    fn point_of(self, worker: &str) -> u16 {
        let hash = blake3::hash(worker.as_bytes());
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        (number % u64::from(self.points())) as u16
    }

    fn dot(self, mut a: u16, mut b: u16) -> u16 {
        const PRODUCTS_OF_FOUR: [[u16; 4]; 4] = [[0, 0, 0, 0], [0, 1, 2, 3], [0, 2, 3, 1], [0, 3, 1, 2]];
        let (size, mut sum) = (self.size(), 0);
        while a != 0 {
            let (x, y) = (a % size, b % size);
            sum = match self {
                Self::Two | Self::Three => (sum + x * y) % size,
                Self::Four => sum ^ PRODUCTS_OF_FOUR[usize::from(x)][usize::from(y)],
            };
            (a, b) = (a / size, b / size);
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn groups(range: &str, max_groups: u32) -> Result<Groups, RangeError> {
        Groups::within(range.parse().unwrap(), max_groups)
    }

    #[test]
    fn the_number_of_groups_keeps_to_the_limit_and_to_the_range() {
        let count = |(range, max_groups)| groups(range, max_groups).unwrap().count();
        let by_limit =
            [1, 126, 127, 1092, 1093, 5460, 5461, u32::MAX].map(|max| count(("239.192.0.0/16", max)));
        assert_eq!(by_limit, [1, 1, 127, 127, 1093, 1093, 5461, 5461]);
        let by_range = ["239.1.2.3/32", "239.1.2.0/25", "239.1.0.0/22", "239.1.0.0/21"];
        assert_eq!(by_range.map(|range| count((range, u32::MAX))), [1, 127, 127, 1093]);
    }

    #[test]
    fn addresses_that_switches_flood_are_never_used() {
        for (range, first) in [("239.0.0.0/8", "239.0.1.0"), ("239.128.0.0/23", "239.128.1.0")] {
            assert_eq!(groups(range, 2000).unwrap().address(EVERYBODY).to_string(), first);
        }
        assert!(matches!(groups("239.128.0.0/24", 2000), Err(RangeError::Flooded(_))));
        for range in ["10.0.0.0/8", "224.0.0.0/3"] {
            assert!(matches!(groups(range, 2000), Err(RangeError::NotMulticast(_))));
        }
    }

    #[test]
    fn any_six_workers_share_a_group_of_about_one_worker_in_the_size_of_the_field() {
        let names: Vec<_> = (0..240).map(|number| format!("w{number}")).collect();
        for (max_groups, joins, most_members) in [(127, 64, 0.52), (1093, 365, 0.36), (5461, 1366, 0.28)] {
            let groups = groups("239.192.0.0/16", max_groups).unwrap();
            let joined: Vec<_> = names.iter().map(|name| groups.joined_by(name)).collect();
            assert!(joined.iter().all(|it| it.len() == joins && it[joins - 1] < groups.count()));

            let table = GroupTable::new(&groups, names.iter().map(String::as_str));
            let mut members = 0;
            for draw in 0..2000_u32 {
                let random = blake3::hash(&draw.to_le_bytes());
                let receivers: Vec<_> =
                    random.as_bytes()[..6].iter().map(|&byte| u16::from(byte % 240)).collect();
                let group = table.smallest_with(&receivers);
                assert_ne!(group, EVERYBODY);
                assert!(receivers.iter().all(|&worker| joined[usize::from(worker)].contains(&group)));
                members += table.members[usize::from(group)];
            }
            let share = f64::from(members) / 2000.0 / 240.0;
            assert!(share < most_members, "{share} of the workers, with {max_groups} groups");
        }
    }

    #[test]
    fn twelve_workers_share_a_random_group_of_under_two_thirds_of_all() {
        let names: Vec<_> = (0..240).map(|number| format!("w{number}")).collect();
        let groups = Groups { family: Family::Random, ..groups("239.192.0.0/16", 2048).unwrap() };
        let table = GroupTable::new(&groups, names.iter().map(String::as_str));
        let members = (0..2000_u32).map(|draw| {
            let receivers = blake3::hash(&draw.to_le_bytes()).as_bytes().map(|byte| u16::from(byte % 240));
            table.members_of(table.smallest_with(&receivers[..12]))
        });
        assert!(members.sum::<u32>() < 2000 * 155);
    }

    #[test]
    fn receivers_that_share_no_hyperplane_get_the_group_of_everybody() {
        let names: Vec<_> = (0..40).map(|number| format!("w{number}")).collect();
        for max_groups in [1, 1093] {
            let groups = groups("239.192.0.0/16", max_groups).unwrap();
            let table = GroupTable::new(&groups, names.iter().map(String::as_str));
            assert_eq!(table.smallest_with(&Vec::from_iter(0..40)), EVERYBODY);
        }
    }

    /// Senders and workers work this out apart, so it must not change between versions.
    #[test]
    fn a_name_always_joins_the_same_groups() {
        assert_eq!(
            groups("239.192.0.0/16", 1093).unwrap().joined_by("w0")[..8],
            [0, 1, 5, 8, 11, 15, 18, 21]
        );
    }
}
