//! What a master tells workers for safe keeping, it seals, so that no worker can make up a record or a vote.
//!
//! Only masters check seals, and all have the same credentials, so a keyed hash will do. A job without
//! credentials has no roles to keep apart, and no seals.

use reshuffle_plan::JobId;
use reshuffle_wire::{
    control::{JobState, Seal, Term},
    election::{Proposal, Voided},
};
use serde::Serialize;

#[derive(Clone, Default)]
pub struct Sealer {
    key: Option<[u8; 32]>,
}

impl Sealer {
    /// `secret` is one that all masters of the job have, and nobody else.
    pub fn new(secret: &[u8]) -> Self {
        Self { key: Some(blake3::derive_key("reshuffle: a master's seals", secret)) }
    }

    /// Tells one set of credentials from another.
    pub(super) fn id(&self) -> Option<Seal> {
        self.seal(&"id")
    }

    pub(super) fn seal_state(&self, term: Term, state: &JobState) -> Option<(Term, Seal)> {
        Some((term, self.seal(&("state", state.spec.id(), term, &state.roster, &state.release))?))
    }

    pub(super) fn seal_proposal(&self, job: JobId, proposal: &Proposal) -> Option<Seal> {
        self.seal(&("proposal", job, proposal))
    }

    pub(super) fn seal_void(&self, job: JobId, voided: Voided) -> Option<Seal> {
        self.seal(&("void", job, voided))
    }

    pub(super) fn accepts_void(&self, job: JobId, voided: Voided, seal: Option<Seal>) -> bool {
        self.key.is_none() || self.seal_void(job, voided) == seal
    }

    pub(super) fn accepts_state(&self, state: &JobState, seal: Option<(Term, Seal)>) -> bool {
        self.key.is_none() || seal.is_some_and(|(term, _)| self.seal_state(term, state) == seal)
    }

    pub(super) fn accepts_proposal(&self, job: JobId, proposal: &Proposal, seal: Option<Seal>) -> bool {
        self.key.is_none() || self.seal_proposal(job, proposal) == seal
    }

    fn seal(&self, value: &impl Serialize) -> Option<Seal> {
        let key = self.key.as_ref()?;
        let hash =
            blake3::keyed_hash(key, &postcard::to_stdvec(value).expect("writing to a Vec cannot fail"));
        let (words, _) = hash.as_bytes().as_chunks();
        Some(Seal([words[0], words[1]].map(u64::from_le_bytes)))
    }
}
