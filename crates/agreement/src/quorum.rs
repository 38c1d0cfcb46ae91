//! Whose answers are enough to succeed a record.
//!
//! A process that a record lists remembers all that it has done since. A listed folder with a new process does too,
//! unless it was put back from a copy. A new folder remembers nothing. The less the workers can vouch for, the more
//! the ledgers must.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use crate::{Record, Seat, Voters};

/// A worker that is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attendee {
    pub seat: Seat,
    /// The attendee has a record of this run. That counts only against [`Seat::UNRECORDED`].
    pub has_record: bool,
}

/// All that counts beside the workers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grounds<'a> {
    pub has_every_ledger: bool,
    pub has_blank_ledger: bool,
    /// The only ledger is etcd, which is not lost along with any worker's machine.
    pub has_etcd: bool,
    /// Nobody waits for the absent voters any more: they are overdue for eviction, or an operator removes them.
    pub is_late: bool,
    pub word: Option<&'a Word>,
}

/// What an operator has said, to let a ballot pass that has no quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Word {
    /// `--force`: only these voters count, and ledgers may be silent or blank.
    Keep { names: BTreeSet<String> },
    /// The founding of a job. It needs all of these workers.
    Found { names: BTreeSet<String> },
    /// A launch. It needs all of these workers and every ledger, but no earlier voter.
    ///
    /// Every master of a launch has this word, and only one may use it. A master's own ledger saves its proposal first.
    /// So any other hears a ledger that has that proposal, or whose promise stops it.
    Launch { names: BTreeSet<String> },
}

/// Why a ballot may pass, the strongest reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quorum {
    /// Most voters have their folders, and half have run throughout.
    Warm,
    /// Every name and every ledger is there, and either half of the folders or all ledgers have lasted.
    Cold,
    /// Every ledger has lasted, and enough voters are there to vouch for the rest.
    Late,
    ByWord,
}

/// How many of a list's voters there are, and how many are there by each measure.
#[derive(Clone, Copy, Debug, Default)]
struct Count {
    voters: isize,
    names: isize,
    folders: isize,
    processes: isize,
}

impl Count {
    fn add(&mut self, listed: Seat, Attendee { seat, has_record }: Attendee, step: isize) {
        let has_folder = if listed == Seat::UNRECORDED { has_record } else { seat.folder == listed.folder };
        self.names += step;
        self.folders += step * isize::from(has_folder);
        self.processes += step * isize::from(seat == listed);
    }

    fn has_most_folders(self) -> bool {
        2 * self.folders > self.voters
    }

    fn is_cold(self, grounds: Grounds) -> bool {
        let has_half_the_folders = self.folders > 0 && 2 * self.folders >= self.voters;
        grounds.has_every_ledger
            && self.names == self.voters
            && (has_half_the_folders || !grounds.has_blank_ledger)
    }

    /// A master's folder may have been put back along with that of the worker on its machine. So without etcd, the
    /// folders less one must still share a voter with every majority. Etcd vouches for new folders too, as all ledgers do
    /// in a cold quorum, if the names leave that margin.
    fn is_late(self, grounds: Grounds) -> bool {
        let outlast_a_machine = |present: isize| 2 * (present - 1) >= self.voters;
        let are_enough = match grounds.has_etcd {
            true => self.has_most_folders() || outlast_a_machine(self.names),
            false => outlast_a_machine(self.folders),
        };
        grounds.is_late && grounds.has_every_ledger && !grounds.has_blank_ledger && are_enough
    }

    fn quorum(self, grounds: Grounds) -> Option<Quorum> {
        if self.has_most_folders() && 2 * self.processes >= self.voters {
            Some(Quorum::Warm)
        } else if self.voters > 0 && self.is_cold(grounds) {
            Some(Quorum::Cold)
        } else {
            self.is_late(grounds).then_some(Quorum::Late)
        }
    }
}

/// The workers that are there, counted as they come and go against the lists of one record, the *base*.
#[derive(Clone, Debug, Default)]
pub struct Attendance {
    workers: BTreeMap<String, Attendee>,
    /// The base's own list comes first.
    lists: Vec<(Voters, Count)>,
}

impl Attendance {
    pub fn set_base<P>(&mut self, base: Option<&Record<P>>) {
        let lists = base.into_iter().flat_map(Record::open_lists);
        self.lists = lists.map(|list| (list.clone(), self.count(list.iter()))).collect();
    }

    pub fn arrive(&mut self, name: &str, attendee: Attendee) {
        self.leave(name);
        self.workers.insert(name.into(), attendee);
        self.adjust(name, attendee, 1);
    }

    pub fn leave(&mut self, name: &str) {
        if let Some(attendee) = self.workers.remove(name) {
            self.adjust(name, attendee, -1);
        }
    }

    pub fn has(&self, name: &str) -> bool {
        self.workers.contains_key(name)
    }

    /// Whether most voters of each list are there with their folders.
    pub fn has_most_folders(&self) -> bool {
        !self.lists.is_empty() && self.lists.iter().all(|(_, count)| count.has_most_folders())
    }

    /// The weakest quorum among the base's lists, if each has one.
    pub fn quorum(&self, grounds: Grounds) -> Option<Quorum> {
        let each = self.lists.iter().map(|(list, count)| self.quorum_of(list, *count, grounds));
        each.reduce(|one, other| Some(one?.max(other?)))?
    }

    /// The voters of a successor with these members, if that may be proposed: its own list needs a quorum too.
    /// Members that are there are listed as they are now, and the others as they were.
    pub fn succession(&self, members: &[String], grounds: Grounds) -> Option<(Voters, Quorum)> {
        let (of_base, (old, _)) = (self.quorum(grounds)?, self.lists.first()?);
        let seat = |name| self.workers.get(name).map(|it| it.seat).or_else(|| old.get(name).copied());
        let new: Voters =
            Arc::new(members.iter().filter_map(|name| Some((name.clone(), seat(name)?))).collect());
        let of_new = self.quorum_of(&new, self.count(new.iter()), grounds)?;
        let has_a_voter = new.keys().any(|name| self.has(name));
        has_a_voter.then(|| (if new == *old { old.clone() } else { new }, of_base.max(of_new)))
    }

    fn quorum_of(&self, list: &Voters, count: Count, grounds: Grounds) -> Option<Quorum> {
        match grounds.word {
            None => count.quorum(grounds),
            Some(Word::Launch { .. }) if !grounds.has_every_ledger => None,
            Some(Word::Found { names } | Word::Launch { names }) => {
                names.iter().all(|name| self.has(name)).then_some(Quorum::ByWord)
            }
            Some(Word::Keep { names }) => count.quorum(grounds).or_else(|| {
                let mut kept = list.keys().filter(|name| names.contains(*name));
                kept.all(|name| self.has(name)).then_some(Quorum::ByWord)
            }),
        }
    }

    fn count<'a>(&self, voters: impl Iterator<Item = (&'a String, &'a Seat)>) -> Count {
        let mut count = Count::default();
        for (name, &listed) in voters {
            count.voters += 1;
            if let Some(&attendee) = self.workers.get(name) {
                count.add(listed, attendee, 1);
            }
        }
        count
    }

    fn adjust(&mut self, name: &str, attendee: Attendee, step: isize) {
        for (list, count) in &mut self.lists {
            if let Some(&listed) = list.get(name) {
                count.add(listed, attendee, step);
            }
        }
    }
}
