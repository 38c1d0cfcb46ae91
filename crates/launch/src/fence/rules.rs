//! What follows from the job's claim in etcd, and who may change it. There is no I/O here, so the model runs these too.

use std::cmp::Ordering;

use reshuffle_wire::{claim::LaunchClaim, control::LaunchId};

/// What tells one `run` from all others that the job has had.
#[derive(Clone)]
pub struct Seat {
    pub launch: LaunchId,
    pub head: u64,
    pub worker: String,
    /// How often that name had been taken from a machine when this one got it.
    pub handovers: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    /// The claim names this `run`, whose command may run for a term.
    Named,
    /// The claim does not name it just now, or etcd has lost that.
    Unnamed,
    /// Another launch has claimed the job.
    Superseded,
    /// Its launch has gone on without it.
    Displaced,
}

/// `is_led` says that the claim comes from the launch's leader.
pub fn standing(claim: Option<&LaunchClaim>, seat: &Seat, is_led: bool) -> Standing {
    let Some(claim) = claim.filter(|it| it.launch >= seat.launch) else { return Standing::Unnamed };
    if (claim.launch, claim.head) != (seat.launch, seat.head) {
        return Standing::Superseded;
    }
    match claim.handovers.get(&seat.worker).unwrap_or(&0).cmp(&seat.handovers) {
        Ordering::Equal if claim.is_clean => Standing::Displaced,
        // The job has gone on without it, and may be over. Only a leader could take it back.
        Ordering::Equal if !is_led && claim.outsiders.contains(&seat.worker) => Standing::Unnamed,
        Ordering::Equal => Standing::Named,
        // So a machine begins only once the one before it can renew no permit.
        Ordering::Less => Standing::Unnamed,
        Ordering::Greater => Standing::Displaced,
    }
}

/// Whether a new launch must wait until earlier permits have run out. `latest` is the last launch that the job's record
/// or any machine's folder knows, which shows if etcd has lost or missed a claim.
pub fn must_wait(claim: Option<&LaunchClaim>, latest: Option<LaunchId>) -> bool {
    claim.map_or(latest.is_some(), |claim| !claim.is_clean || latest > Some(claim.launch))
}

pub fn is_same_launch(one: &LaunchClaim, other: &LaunchClaim) -> bool {
    (one.launch, one.head) == (other.launch, other.head)
}

/// A launch takes the job only from the one that it has `seen`, since its waits were for that one.
pub fn taken_over(
    found: Option<&LaunchClaim>,
    seen: Option<LaunchId>,
    ours: &LaunchClaim,
) -> Option<LaunchClaim> {
    (found.map(|it| it.launch) == seen && seen < Some(ours.launch)).then(|| ours.clone())
}

/// The launch's own claim with all that `ours` adds to it, if that is anything. Several machines write it, each from
/// what it has last heard, so nothing is ever taken back.
pub fn amended(found: Option<&LaunchClaim>, ours: &LaunchClaim) -> Option<LaunchClaim> {
    let found = found.filter(|it| is_same_launch(it, ours))?;
    let mut new = LaunchClaim { is_clean: found.is_clean || ours.is_clean, ..found.clone() };
    for (name, &count) in &ours.handovers {
        new.handovers.entry(name.clone()).and_modify(|it| *it = count.max(*it)).or_insert(count);
    }
    (new != *found).then_some(new)
}

/// For a launch that has a leader, whose word on the outsiders is in `ours`. It also puts its claim back into an etcd that
/// was wiped, or restored from a snapshot.
pub fn kept_up(found: Option<&LaunchClaim>, ours: &LaunchClaim) -> Option<LaunchClaim> {
    let Some(found) = found.filter(|it| it.launch >= ours.launch) else { return Some(ours.clone()) };
    let new = amended(Some(found), ours).unwrap_or_else(|| found.clone());
    Some(LaunchClaim { outsiders: ours.outsiders.clone(), ..new })
        .filter(|new| is_same_launch(found, ours) && new != found)
}
