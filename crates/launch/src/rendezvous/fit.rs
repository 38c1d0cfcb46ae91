//! Chooses the automatic senders by the room that their machines have for their shares.
//!
//! The choice is the one that lacks the least room, and of several the one with the most senders. The first sender alone is
//! always among the choices. So if it can hold everything, no machine gets a share that does not fit.
//! See journal/automatic-senders.md.

use std::cmp::Reverse;

use reshuffle_corpus::ShareSize;

use crate::{
    last_launch::Share,
    survey::{Room, Survey},
};

/// The bytes that do not fit, gravest first. A job cannot do without staged copies, whereas a missing mirror costs requests.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Lack {
    /// These two are of the machine that lacks most.
    staged: u64,
    staged_after_losses: u64,
    /// This is the sum over all machines.
    mirrors: u64,
    /// This is of the machine that lacks most.
    mirrors_after_losses: u64,
}

impl Lack {
    /// What is left of one machine's need, once it has so many bytes of room.
    fn beyond(self, room: u64) -> Self {
        Self {
            staged: self.staged.saturating_sub(room),
            staged_after_losses: self.staged_after_losses.saturating_sub(room),
            mirrors: self.mirrors.saturating_sub(room.saturating_sub(self.staged)),
            mirrors_after_losses: self.mirrors_after_losses.saturating_sub(room),
        }
    }

    /// Two needs of one machine.
    fn and(self, other: Self) -> Self {
        Self {
            staged: self.staged.saturating_add(other.staged),
            staged_after_losses: self.staged_after_losses.saturating_add(other.staged_after_losses),
            mirrors: self.mirrors.saturating_add(other.mirrors),
            mirrors_after_losses: self.mirrors_after_losses.saturating_add(other.mirrors_after_losses),
        }
    }

    fn beside(self, other: Self) -> Self {
        Self {
            staged: self.staged.max(other.staged),
            staged_after_losses: self.staged_after_losses.max(other.staged_after_losses),
            mirrors: self.mirrors.saturating_add(other.mirrors),
            mirrors_after_losses: self.mirrors_after_losses.max(other.mirrors_after_losses),
        }
    }
}

pub struct Fit<'a> {
    pub survey: &'a Survey,
    pub machines: usize,
    /// That of the first sender's machine.
    pub first: &'a Room,
}

impl Fit<'_> {
    /// The places among the `candidates` of those that become senders 1, 2 and so on. Earlier ones are preferred.
    pub fn choose(&self, candidates: &[&Room], most_senders: usize) -> Vec<usize> {
        let rooms = Vec::from_iter(candidates.iter().map(|it| self.bytes_in(it)));
        let choice_of = |senders: usize| {
            let mut lack = self.need_of(0, senders)?.beyond(self.bytes_in(self.first));
            let (mut left, mut chosen) = (Vec::from_iter(0..rooms.len()), Vec::new());
            for number in 1..senders {
                let need = self.need_of(number, senders)?;
                let (own, place) = left.iter().map(|&at| need.beyond(rooms[at])).zip(0..).min()?;
                lack = lack.beside(own);
                chosen.push(left.remove(place));
            }
            Some((lack, chosen))
        };
        // With ample room only one count is tried.
        let mut best: Option<(Lack, Vec<usize>)> = None;
        for (lack, chosen) in (1..=most_senders.min(rooms.len() + 1)).rev().filter_map(choice_of) {
            if lack == Lack::default() {
                return chosen;
            }
            best = best.filter(|(least, _)| *least <= lack).or(Some((lack, chosen)));
        }
        best.map(|(_, chosen)| chosen).unwrap_or_default()
    }

    /// The place among the `candidates` of the one that should take a vacant share: the first of those that lack least. None
    /// does if the first sender, which has the share `own`, would be better off with both.
    pub fn heir_to(&self, share: Share, own: usize, candidates: &[&Room]) -> Option<usize> {
        let (need, firsts_lack) = self.need_and_firsts_lack(share, own)?;
        let (lack, place) = candidates.iter().map(|it| need.beyond(self.bytes_in(it))).zip(0..).min()?;
        (lack <= firsts_lack).then_some(place)
    }

    /// Likewise for the share's last holder, which loses it only over staged copies.
    pub fn may_keep(&self, share: Share, own: usize, room: &Room) -> bool {
        self.need_and_firsts_lack(share, own)
            .is_none_or(|(need, firsts_lack)| need.beyond(self.bytes_in(room)).staged <= firsts_lack.staged)
    }

    fn need_and_firsts_lack(&self, share: Share, own: usize) -> Option<(Lack, Lack)> {
        let need = self.need_of(share.number, share.of)?;
        Some((need, need.and(self.need_of(own, share.of)?).beyond(self.bytes_in(self.first))))
    }

    /// Whether the first sender alone has room for the staged copies, and some of these `others` have none for theirs, and
    /// for their parts of the `vacant` shares.
    pub fn is_better_alone(&self, others: &[(Share, &Room)], vacant: &[Share]) -> bool {
        let need_of = |&Share { number, of }: &Share| self.need_of(number, of).unwrap_or_default();
        let spread = vacant.iter().map(|it| need_of(it).staged).fold(0, u64::saturating_add)
            / (others.len() as u64 + 1);
        let stages = |share, more, room| {
            need_of(share).staged_after_losses.saturating_add(more) <= self.bytes_in(room)
        };
        stages(&Share { number: 0, of: 1 }, 0, self.first)
            && !others.iter().all(|(share, room)| stages(share, spread, room))
    }

    fn bytes_in(&self, room: &Room) -> u64 {
        room.beyond_the_worker(&self.survey.job)
    }

    /// What a machine with no room would lack. `None` if the survey has no shares.
    fn need_of(&self, number: usize, senders: usize) -> Option<Lack> {
        // A job may have more shares than this launch can have senders. Those of a smaller count are then scaled.
        let shares = self.survey.shares.0.get(senders - 1).or(self.survey.shares.0.last())?;
        let number = number.checked_rem(shares.len())?;
        let scaled = |bytes: u64| (u128::from(bytes) * shares.len() as u128 / senders as u128) as u64;
        let (staged_bytes, mirror_bytes) =
            (scaled(shares[number].staged_bytes), scaled(shares[number].mirror_bytes));
        // All files of a lost sender may fall to one other. The first is not counted as lost, since the launch needs it.
        let after_losses = |bytes_of: fn(&ShareSize) -> u64| {
            let others = shares.iter().enumerate().skip(1).filter(|(other, _)| *other != number);
            let mut others = Vec::from_iter(others.map(|(_, it)| bytes_of(it)));
            others.sort_unstable_by_key(|&bytes| Reverse(bytes));
            others.truncate(self.machines.saturating_sub(self.survey.fewest_machines));
            scaled(others.into_iter().fold(bytes_of(&shares[number]), u64::saturating_add))
        };
        Some(Lack {
            staged: staged_bytes,
            staged_after_losses: after_losses(|it| it.staged_bytes),
            mirrors: mirror_bytes,
            mirrors_after_losses: after_losses(|it| it.staged_bytes.saturating_add(it.mirror_bytes)),
        })
    }
}

#[cfg(test)]
pub mod tests {
    use reshuffle_corpus::ShareSizes;

    use super::*;
    use crate::room::JobSize;

    /// Even shares of a corpus, for up to 64 senders.
    pub fn survey(staged_bytes: u64, mirror_bytes: u64, fewest_machines: usize) -> Survey {
        let shares = |count: u64| {
            vec![
                ShareSize { staged_bytes: staged_bytes / count, mirror_bytes: mirror_bytes / count };
                count as usize
            ]
        };
        Survey {
            shares: ShareSizes((1..=64).map(shares).collect()),
            job: JobSize::default(),
            fewest_machines,
        }
    }

    fn chosen(survey: &Survey, bytes: [u64; 4]) -> Vec<usize> {
        let [first, others @ ..] = bytes.map(|bytes| Room { bytes, worker: None });
        Fit { survey, machines: 4, first: &first }.choose(&others.each_ref(), 4)
    }

    #[test]
    fn beside_a_roomy_first_sender_only_machines_with_room_get_shares() {
        for survey in [survey(120, 0, 4), survey(0, 120, 4)] {
            assert_eq!(chosen(&survey, [120, 30, 30, 30]), [0, 1, 2]);
            assert_eq!(chosen(&survey, [120, 40, 29, 40]), [0, 2]);
            assert_eq!(chosen(&survey, [120, 39, 29, 60]), [2]);
            assert!(chosen(&survey, [120, 59, 29, 39]).is_empty());
        }
        assert_eq!(chosen(&survey(0, 0, 4), [120, 0, 0, 0]), [0, 1, 2]);
    }

    #[test]
    fn equal_machines_all_get_shares() {
        for survey in [survey(120, 0, 4), survey(0, 120, 4), survey(120, 0, 2), survey(120, 0, 1)] {
            for room in [0, 20, 30, 45, 200] {
                assert_eq!(chosen(&survey, [room; 4]), [0, 1, 2], "with {room}");
            }
        }
    }

    #[test]
    fn a_large_launch_takes_the_machines_that_have_room_up_to_the_limit() {
        let chosen = |roomy_every: usize| {
            let room = |at| Room { bytes: if at % roomy_every == 0 { 6400 } else { 10 }, worker: None };
            let (rooms, survey) = (Vec::from_iter((0..240).map(room)), survey(0, 6400, 240));
            Fit { survey: &survey, machines: 240, first: &rooms[0] }.choose(&Vec::from_iter(&rooms[1..]), 64)
        };
        assert_eq!(chosen(2), Vec::from_iter((1..).step_by(2).take(63)));
        assert_eq!(chosen(10), Vec::from_iter((9..239).step_by(10)));
    }

    #[test]
    fn a_machine_needs_room_for_the_staged_shares_of_those_that_may_be_lost() {
        assert_eq!(chosen(&survey(120, 0, 3), [120, 60, 60, 60]), [0, 1, 2]);
        assert!(chosen(&survey(120, 0, 3), [120, 59, 59, 59]).is_empty());
    }

    #[test]
    fn mirrors_must_fit_after_a_loss_too_if_the_first_sender_can_hold_all() {
        assert!(chosen(&survey(0, 1200, 3), [2000, 310, 310, 310]).is_empty());
        assert_eq!(chosen(&survey(0, 1200, 3), [2000, 600, 600, 600]).len(), 3);
        assert_eq!(chosen(&survey(0, 1200, 3), [450; 4]).len(), 3);
    }
}
