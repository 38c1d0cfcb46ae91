//! The rule for quorums, stated apart from the code that follows it.
//!
//! Of the n voters in a list, N have answered under their names, F of those with the listed folder, and P of those as
//! the listed process.
//!
//! | quorum | condition |
//! |---|---|
//! | warm | F > n/2, and P ≥ n/2 |
//! | cold | every ledger has answered; N = n; and F ≥ n/2 or no ledger is blank |
//! | late | every ledger has answered, and none is blank; F - 1 ≥ n/2, or with etcd F > n/2 or N - 1 ≥ n/2; each silent member that no operator removes has been so for `--evict-after` |

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_wire::record::Seat;

/// What a ballot passed by, the least authority first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    Quorum,
    Force {
        had_every_ledger: bool,
    },
    /// The founding of a job, or a launch. All the workers that it names have answered.
    Beginning {
        had_every_ledger: bool,
        is_forced: bool,
    },
}

/// The holders that have answered a ballot.
#[derive(Debug, Default)]
pub struct Turnout {
    /// With whether each had a record of the run.
    pub workers: BTreeMap<String, (Seat, bool)>,
    pub has_every_ledger: bool,
    pub has_blank_ledger: bool,
    pub has_etcd: bool,
    /// The members that no operator removes and that are silent, but not yet for `--evict-after`.
    pub awaited: BTreeSet<String>,
}

type Voter<'a> = (&'a String, &'a Seat);

impl Turnout {
    /// What the list needs beside this turnout, if an operator keeps only these voters.
    pub fn basis(&self, list: &BTreeMap<String, Seat>, is_kept: impl Fn(&str) -> bool) -> Option<Basis> {
        let voters = Vec::from_iter(list);
        let kept = Vec::from_iter(list.iter().filter(|(name, _)| is_kept(name)));
        if !voters.is_empty() && (self.is_warm(&voters) || self.is_cold(&voters) || self.is_late(&voters)) {
            Some(Basis::Quorum)
        } else {
            self.absent(&kept)
                .next()
                .is_none()
                .then_some(Basis::Force { had_every_ledger: self.has_every_ledger })
        }
    }

    fn is_warm(&self, voters: &[Voter]) -> bool {
        let is_listed = |(name, listed): &&Voter| self.workers.get(*name).is_some_and(|it| it.0 == **listed);
        self.folders(voters) > voters.len() / 2
            && voters.iter().filter(is_listed).count() >= voters.len().div_ceil(2)
    }

    fn is_cold(&self, voters: &[Voter]) -> bool {
        self.has_every_ledger && self.absent(voters).next().is_none() && self.remembers(voters)
    }

    fn remembers(&self, voters: &[Voter]) -> bool {
        self.folders(voters) >= voters.len().div_ceil(2).max(1) || !self.has_blank_ledger
    }

    fn is_late(&self, voters: &[Voter]) -> bool {
        let names = voters.len() - self.absent(voters).count();
        let least_folders = 1 + if self.has_etcd { voters.len() / 2 } else { voters.len().div_ceil(2) };
        self.has_every_ledger
            && !self.has_blank_ledger
            && (self.folders(voters) >= least_folders || self.has_etcd && names > voters.len().div_ceil(2))
            && !self.absent(voters).any(|name| self.awaited.contains(name))
    }

    fn absent<'a>(&self, voters: &[Voter<'a>]) -> impl Iterator<Item = &'a String> {
        voters.iter().map(|(name, _)| *name).filter(|name| !self.workers.contains_key(*name))
    }

    fn folders(&self, voters: &[Voter]) -> usize {
        let has_folder = |(name, listed): &&Voter| {
            self.workers.get(*name).is_some_and(|&(seat, has_record)| {
                seat.folder == listed.folder || **listed == Seat::UNRECORDED && has_record
            })
        };
        voters.iter().filter(has_folder).count()
    }
}
