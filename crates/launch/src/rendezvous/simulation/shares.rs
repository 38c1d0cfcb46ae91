//! What must hold of the automatic senders' shares: their number stays, and each goes to its last holder, or else to any
//! able machine. Every machine here has room.

use std::collections::BTreeMap;

use reshuffle_wire::control::LaunchId;

use super::{World, judge::check};
use crate::rendezvous::protocol::{Preparation, Share, Start};

/// A machine of a launch, as it was told to start.
#[derive(Debug)]
pub struct Seat {
    /// The share that it had before this head, and in which launch.
    had: Option<(LaunchId, Share)>,
    has: Option<Share>,
    is_first: bool,
    is_able: bool,
    /// A silence may rightly have cost it its share, and then others theirs.
    was_cut: bool,
}

/// By the heads' incarnations.
pub type Seats = BTreeMap<u64, Vec<Seat>>;

impl World {
    pub(super) fn judge_preparation(&mut self, at: usize, told: &Preparation) -> Result<(), String> {
        let (head, healed_at) = (self.head.as_ref().map(|it| it.incarnation), self.hosts[0].healed_at);
        let host = &mut self.hosts[at];
        let run = host.run.as_mut().expect("it has listened");
        if told.is_dealt {
            run.shares.push((head, told.share));
        }
        check(!told.is_dismissed || host.healed_at.max(healed_at) > run.began_at, || {
            format!("machine {at} has done nothing wrong, and is to delete its copies")
        })
    }

    pub(super) fn judge_shares(&mut self, at: usize, start: &Start) -> Result<(), String> {
        let host = &self.hosts[at];
        let run = host.run.as_ref().expect("it has listened");
        let given = run.shares.iter().rfind(|(head, _)| *head != Some(start.head)).and_then(|it| it.1);
        let seats = self.judge.seats_of_senders.entry(start.head).or_default();
        seats.push(Seat {
            had: given.map(|it| (LaunchId(u64::MAX), it)).or(run.noted_share),
            has: start.share,
            is_first: start.roles.has_first_sender(),
            is_able: run.reads_the_store,
            was_cut: host.healed_at.max(self.hosts[0].healed_at) > run.began_at,
        });
        // A machine that came and went as the shares were dealt may have had a say in their number.
        let began_at = self.head.as_ref().filter(|it| it.incarnation == start.head).map(|it| it.began_at);
        let is_calm = began_at.is_some_and(|it| self.last_fault_at <= it);
        if seats.len() < start.machines || seats.iter().any(|it| it.was_cut) || !is_calm {
            return Ok(());
        }
        let Some(latest) = seats.iter().filter_map(|it| Some(it.had?.0)).max() else { return Ok(()) };
        let first = seats
            .iter()
            .find(|it| it.is_first)
            .and_then(|it| it.has)
            .ok_or_else(|| format!("the shares are forgotten, among {seats:?}"))?;
        let mut counts = seats.iter().flat_map(|it| it.had).filter(|it| it.0 == latest).map(|it| it.1.of);
        check(counts.any(|it| it == first.of), || format!("there are {} shares now", first.of))?;
        let holder_of = |share: Share| seats.iter().find(|it| it.has == Some(share));
        let is_vacant = (0..first.of).any(|number| holder_of(Share { number, ..first }).is_none());
        let mut events = Vec::new();
        for seat in &*seats {
            check(seat.has.is_some() || !seat.is_able || !is_vacant, || {
                "an able machine leaves a share vacant".into()
            })?;
            let Some((launch, share)) = seat.had.filter(|it| it.1.of == first.of) else {
                events.extend(seat.has.map(|_| "a newcomer takes a share"));
                continue;
            };
            let is_due = holder_of(share).is_some_and(|it| {
                it.had.is_some_and(|theirs| theirs.1 == share && theirs.0 >= launch)
                    || it.is_first && !is_vacant
            });
            check(is_due, || format!("a machine has lost {share:?}, among {seats:?}"))?;
            events.extend((seat.has.is_some() && !seat.is_able).then_some("a last holder needs no probe"));
            events.extend((launch.0 == u64::MAX).then_some("a new head learns of a share"));
        }
        events.into_iter().for_each(|it| self.judge.count(it));
        Ok(())
    }
}
