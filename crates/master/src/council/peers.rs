//! The links to the other masters that workers list. Each is asked again and again how its ledger stands.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_wire::control::{MasterId, RunId, ToMaster};

const ASK_EVERY: Duration = ms(250);
const GIVE_UP_AFTER: Duration = ms(4000);
/// An answer says how a master stands for so long. A master that has given none by then counts as not running.
const ANSWER_HOLDS_FOR: Duration = ms(2500);

/// What a listed address has turned out to be.
#[derive(Clone, Copy, PartialEq)]
pub enum PeerKind {
    /// The peer's ledger takes part in our ballots.
    Ledger,
    /// Under etcd: it does not lead. Its copy of the record may be fetched, and takes no part in ballots.
    Standby,
    /// The peer has a warm quorum, and so promises nothing.
    Leader,
    /// The peer belongs to another job or run.
    Foreign,
    /// Another address of this master, or of a peer.
    Alias,
}

struct Answer {
    kind: PeerKind,
    follows_another_run: bool,
    run_of_its_workers: Option<RunId>,
    master: MasterId,
    asked_at: Time,
    heard_at: Time,
}

struct Peer {
    link: Option<LinkId>,
    /// When the question that is unanswered was sent.
    asked_at: Option<Time>,
    /// That question named a run which this master has since left.
    is_question_outdated: bool,
    ask_at: Time,
    answer: Option<Answer>,
    /// Until then it may be about to give its first answer.
    expected_until: Time,
}

#[derive(Default)]
pub struct Peers {
    by_address: BTreeMap<String, Peer>,
    /// By the word of `reshuffle run`.
    replaced: Vec<String>,
    lists_a_replaced_one: bool,
}

impl Peers {
    pub fn set_replaced(&mut self, addresses: Vec<String>) {
        self.replaced = addresses;
    }

    /// Whether a listed master is known to save nothing of this job's. It counts as a blank ledger.
    pub fn has_foreign(&self) -> bool {
        self.lists_a_replaced_one
            || self.answers().any(|(_, answer)| matches!(answer, Some((_, PeerKind::Foreign))))
    }

    /// The address of a master whose ledger or workers have another job or run.
    pub fn rival(&self) -> Option<&String> {
        let is_rival = |answer: &Answer| answer.kind == PeerKind::Foreign || answer.follows_another_run;
        self.by_address.iter().find_map(|(address, peer)| is_rival(peer.answer.as_ref()?).then_some(address))
    }

    /// Whether a worker at one of these masters has a record of the run.
    pub fn have_a_worker_with(&self, run: RunId) -> bool {
        let mut answers = self.by_address.values().filter_map(|peer| peer.answer.as_ref());
        answers.any(|it| it.kind != PeerKind::Alias && it.run_of_its_workers == Some(run))
    }

    /// How many ledgers a cold ballot needs beside this master's own.
    pub fn ledgers(&self) -> usize {
        self.answers()
            .filter(|(_, answer)| !matches!(answer, Some((_, PeerKind::Foreign | PeerKind::Alias))))
            .count()
    }

    /// Keeps a link to each of these addresses and to no other. Returns the links that it has closed.
    pub fn poll(
        &mut self,
        now: Time,
        mut listed: BTreeSet<&String>,
        question: impl Fn() -> ToMaster,
        out: &mut Outbox,
    ) -> Vec<LinkId> {
        self.lists_a_replaced_one = self.replaced.iter().any(|address| listed.contains(address));
        listed.retain(|address| !self.replaced.contains(address));
        let unlisted = self.by_address.extract_if(.., |address, _| !listed.contains(address));
        let mut closed: Vec<_> = unlisted.filter_map(|(_, peer)| peer.link).collect();
        for address in listed {
            let expected_until = now + ANSWER_HOLDS_FOR;
            let new = Peer {
                link: None,
                asked_at: None,
                is_question_outdated: false,
                ask_at: now,
                answer: None,
                expected_until,
            };
            let peer = self.by_address.entry(address.clone()).or_insert(new);
            peer.expected_until = peer.expected_until.min(expected_until);
            peer.answer.take_if(|answer| now >= answer.heard_at + ANSWER_HOLDS_FOR);
            if peer.asked_at.take_if(|at| now >= *at + GIVE_UP_AFTER).is_some() {
                closed.extend(peer.link.take());
            }
            if peer.asked_at.is_none() && now >= peer.ask_at {
                let link = *peer.link.get_or_insert_with(|| out.dial_master(address));
                out.send(link, &question());
                (peer.asked_at, peer.ask_at, peer.is_question_outdated) = (Some(now), now + ASK_EVERY, false);
            }
        }
        closed.iter().for_each(|&link| out.close(link));
        closed
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.by_address.values().any(|peer| peer.link == Some(link))
    }

    /// Whether that master has answered on another link.
    pub fn is_alias(&self, link: LinkId, master: MasterId) -> bool {
        let others = self.by_address.values().filter(|peer| peer.link != Some(link));
        others
            .filter_map(|peer| peer.answer.as_ref())
            .any(|it| it.master == master && it.kind != PeerKind::Alias)
    }

    pub fn note_answer(
        &mut self,
        now: Time,
        link: LinkId,
        master: MasterId,
        kind: PeerKind,
        follows_another_run: bool,
        run_of_its_workers: Option<RunId>,
    ) {
        if let Some(peer) = self.on(link)
            && let Some(asked_at) = peer.asked_at.take()
            && !(peer.is_question_outdated && kind == PeerKind::Foreign)
        {
            (peer.answer, peer.expected_until) = (
                Some(Answer {
                    kind,
                    follows_another_run,
                    run_of_its_workers,
                    master,
                    asked_at,
                    heard_at: now,
                }),
                now,
            );
        }
    }

    /// This master has changed its run. One that was foreign may have the new one, and must answer again.
    pub fn forget_who_is_foreign(&mut self) {
        for peer in self.by_address.values_mut() {
            peer.is_question_outdated = true;
            if peer.answer.take_if(|answer| answer.kind == PeerKind::Foreign).is_some() {
                // The next poll sets the time.
                peer.expected_until = Time::MAX;
            }
        }
    }

    pub fn closed(&mut self, link: LinkId) {
        if let Some(peer) = self.on(link) {
            (peer.link, peer.asked_at, peer.answer, peer.expected_until) = Default::default();
        }
    }

    fn on(&mut self, link: LinkId) -> Option<&mut Peer> {
        self.by_address.values_mut().find(|peer| peer.link == Some(link))
    }

    /// Whether each has answered, has hung up, or has had time enough.
    pub fn have_had_their_chance(&self, now: Time) -> bool {
        self.by_address.values().all(|peer| now >= peer.expected_until)
    }

    /// Each address, with its link and kind if it answers.
    pub fn answers(&self) -> impl Iterator<Item = (&String, Option<(LinkId, PeerKind)>)> {
        self.by_address
            .iter()
            .map(|(address, peer)| (address, peer.link.zip(peer.answer.as_ref().map(|it| it.kind))))
    }

    /// One to each master that answers.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.answers().filter_map(|(_, answer)| Some(answer.filter(|it| it.1 != PeerKind::Alias)?.0))
    }

    /// All have answered a question that was sent at this time or later.
    pub fn all_answered_since(&self) -> Option<Time> {
        let asked = self.by_address.values().map(|peer| Some(peer.answer.as_ref()?.asked_at));
        asked.min().unwrap_or(Some(Time::MAX))
    }
}
