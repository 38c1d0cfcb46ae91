//! What to put to the next ballot: the founding or a launch, an operator's request, an eviction, or a release.

use std::collections::BTreeSet;

use reshuffle_agreement::{Quorum, Word};
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_wire::{control::Term, record::Decisions, roster::RequestId};

use crate::{Master, council::Motion, director::Evictions, roster, wish::Wish};

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Founding the job, taking it over or taking a holder in. The members and the release stay.
    Upkeep,
    Launch,
    /// By the operator's link.
    Request(LinkId),
    /// An eviction is early if trainers have left the members out before `--evict-after` has passed.
    Eviction {
        is_early: bool,
    },
    Release,
}

impl Master {
    /// Commits the proposal if it has passed.
    pub(crate) fn conclude_ballot(&mut self, now: Time, out: &mut Outbox) {
        let Some(purpose) = self.proposed.filter(|_| self.council.has_passed()) else { return };
        // Each member has reported before it answered, so any request that was taken back until then is known.
        if purpose == Purpose::Release && !self.director.all_still_ask() {
            return self.council.give_up();
        }
        let (led_in, is_founding) = (self.council.led_in(), self.council.current().is_none());
        self.council.commit(out);
        let record = self.council.current().expect("it has just been committed");
        if led_in != Some(record.number.term) && record.number.term > Term(1) {
            self.director.note(now, format!("a master took over in term {}", record.number.term));
        }
        if led_in.is_none()
            && let Some(wanted) = self.config.expected.other_order_than(&record.payload.spec)
        {
            let (spec, offset) = (&record.payload.spec, record.payload.spec.epoch_offset());
            if let Some(schedule) = spec.schedule().filter(|&it| Some(it) != wanted.schedule.as_ref()) {
                return out.fail(format!(
                    "the job is running with {}; give those or, to change its mixes, stop every worker first",
                    schedule.to_flags()
                ));
            }
            return out.fail(format!(
                "the job is running with --order-seed {} --epoch-offset {offset}; give those or, to begin a second \
                 job, stop every worker first",
                spec.grid.as_ref().map_or(spec.seed, |grid| grid.order_seed)
            ));
        }
        let by = match purpose {
            Purpose::Launch => "a launch",
            // Only an operator's request leaves its name in the roster.
            Purpose::Request(link) => match record.payload.roster.last_request {
                Some(id) if id == RequestId(self.config.id, link.0) => "an operator",
                _ => "`reshuffle run`",
            },
            Purpose::Eviction { is_early: false } => "--evict-after",
            Purpose::Eviction { is_early: true } => "the other members' trainers",
            Purpose::Upkeep | Purpose::Release => "a ballot that was repeated",
        };
        self.director.take_commit(now, record, by, purpose == Purpose::Release);
        if is_founding {
            let inits = self.requests.values_mut().filter(|it| matches!(it.wish, Wish::Init));
            inits.for_each(|request| request.is_committed = true);
        }
        if let Purpose::Request(link) = purpose {
            self.requests.entry(link).and_modify(|request| request.is_committed = request.was_proposed);
        }
    }

    /// Begins the next ballot, unless one has been proposed and may yet pass.
    pub(crate) fn advance_ballot(&mut self, now: Time, out: &mut Outbox) {
        // A holder promises in advance, so it may have stopped before the proposal. An operator cannot wait it out.
        if !self.requests.is_empty() && self.council.waits_needlessly(now) {
            self.council.give_up();
        }
        let needs_every_member = self.proposed == Some(Purpose::Release) && self.requests.is_empty();
        if self.council.waits_for_a_spare_disk(now, needs_every_member) {
            self.council.give_up();
        }
        if self.council.is_proposing() {
            return;
        }
        let (purpose, motion) =
            self.next_motion(now).filter(|(_, it)| self.knows_the_changes(now, it.quorum)).unzip();
        // Only now are all of the job's additions known.
        if let Some(Err(error)) = motion.as_ref().map(|it| it.decisions.spec.check_mixes()) {
            return out.fail(error.to_string());
        }
        if self.council.put(now, motion, out) {
            self.proposed = purpose;
            match purpose {
                Some(Purpose::Release) => self.director.note_release_proposed(now),
                Some(Purpose::Request(link)) => {
                    _ = self.requests.entry(link).and_modify(|it| it.was_proposed = true)
                }
                _ => {}
            }
        }
    }

    /// Whether this master may begin a job that has no record anywhere.
    pub(crate) fn may_found(&self) -> bool {
        match self.config.job {
            _ if self.config.launch.is_some() => true,
            Some(_) => self.has_a_valid_init(),
            None => self.council.has_etcd() || self.is_listed_first,
        }
    }

    /// Another master may have founded the job since `init` was given here. So once that command has returned, it
    /// founds the job only if all listed masters answer.
    fn has_a_valid_init(&self) -> bool {
        let is_fresh = self.requests.values().any(|it| it.is_a_running_init(self.decided_at));
        self.director.logbook().has_init
            && (is_fresh || self.council.latest().is_some() || self.council.missing_master().is_none())
    }

    /// Whether it has a `--job` that no record has, and has yet to be told to give it to one.
    pub(crate) fn awaits_init(&self) -> bool {
        self.config.job.is_some()
            && !self.may_found()
            && self.council.latest().is_none_or(|record| record.payload.name.is_none())
    }

    /// Whether it has a `--job`, and was shown an unnamed job that is not known to have its corpus.
    pub(crate) fn doubts_the_unnamed_job(&self) -> bool {
        let corpus = self.settings_to_found.as_ref().map(|spec| spec.corpus).or(self.config.expected.corpus);
        let is_doubtful = |it: &Decisions| it.name.is_none() && Some(it.spec.corpus) != corpus;
        self.config.job.is_some()
            && !self.council.has_own_record()
            && self.council.latest().is_some_and(|record| is_doubtful(&record.payload))
    }

    /// Whether its `--job` lets it hold ballots.
    pub(crate) fn may_decide(&self) -> bool {
        !self.awaits_init() && !self.doubts_the_unnamed_job()
    }

    /// Whether all the workers that it was started with are there, and the other masters have answered: for a launch
    /// all, and otherwise those that run.
    pub(crate) fn hears_all_it_was_given(&self, now: Time) -> bool {
        let given = &self.config.members;
        self.council.has_heard_the_other_masters(now)
            && self.council.quorum_for(given, false, Some(&self.word_to_begin(given))).is_some()
    }

    fn word_to_begin(&self, members: &Membership) -> Word {
        let names = self.config.members.names().iter().filter(|name| members.contains(name));
        let names = BTreeSet::from_iter(names.cloned());
        if self.council.is_launch_pending() { Word::Launch { names } } else { Word::Found { names } }
    }

    fn next_motion(&mut self, now: Time) -> Option<(Purpose, Motion)> {
        if !self.may_decide() || self.council.excess_of_changes().is_some() {
            return None;
        }
        let release = self.director.release_if_confirmed(now).filter(|_| self.is_settled());
        let is_noted = self.may_release_past_the_note(now, release.as_ref().map(|it| &it.0));
        let release = release.filter(|_| is_noted && self.may_release_past_takedowns(now));
        let (name, is_founding) = (self.council.job_name().cloned(), self.council.latest().is_none());
        let decided = match self.council.decisions_to_build_on() {
            Some(decided) => Decisions { name, ..decided },
            None => Decisions::first(name, self.settings_to_found.clone()?, self.config.members.clone()),
        };
        let decided = self.with_home(self.council.with_the_highest_epoch(decided));
        let (version, complete) = (decided.roster.version, self.council.complete_settings());
        let base = match self.council.is_starting_anew() && !is_founding {
            true => {
                let order = self.config.expected.other_order_than(&decided.spec);
                roster::started_anew(decided, complete, order)
            }
            false => roster::catching_up(decided, complete),
        };
        let motion = |purpose, decisions: Decisions, word: Option<Word>| {
            let is_late = self.director.are_the_absent_overdue(now, &decisions.roster, &self.council);
            let quorum = self.council.quorum_for(&decisions.roster.members, is_late, word.as_ref())?;
            Some((purpose, Motion { decisions, word, quorum, needs_every_member: false }))
        };

        let launch = self.config.launch.filter(|_| self.council.is_launch_pending());
        if (is_founding || launch.is_some()) && self.hears_all_it_was_given(now) {
            let word = Some(self.word_to_begin(&self.config.members));
            return match launch.map(|id| roster::launched(&base, id, &self.config.members)) {
                Some(roster) => motion(Purpose::Launch, Decisions { roster, ..base }, word),
                None => motion(Purpose::Upkeep, base, word)
                    .filter(|_| self.may_found() || self.requests.values().any(|it| it.wish.is_forced())),
            };
        }
        if launch.is_some() {
            return None;
        }
        let mut waiting =
            self.requests.iter().filter(|(_, it)| !it.is_committed && !matches!(it.wish, Wish::Init));
        let requested = waiting.find_map(|(&link, request)| {
            let roster = request.applied_to(&base)?;
            let word = if is_founding {
                let may_found = self.may_found() || request.wish.is_forced();
                Some(
                    (may_found && self.council.has_heard_the_other_masters(now))
                        .then(|| self.word_to_begin(&roster.members))?,
                )
            } else {
                request.wish.word(&self.director.roster().members, &roster.members)
            };
            let spec = self.spec_after(&request.wish, &base).ok()?;
            motion(
                Purpose::Request(link),
                roster::with_spec(Decisions { roster, ..base.clone() }, spec),
                word,
            )
        });
        let eviction = || {
            let Evictions { names, are_early } =
                self.members_to_evict(now).ok().filter(|it| !it.names.is_empty())?;
            motion(
                Purpose::Eviction { is_early: are_early },
                Decisions { roster: roster::evicting(&base.roster, names)?, ..base.clone() },
                None,
            )
        };
        let upkeep = || {
            (base.roster.version != version || self.council.needs_a_ballot(now, self.woke_at))
                .then(|| motion(Purpose::Upkeep, base.clone(), None))?
        };
        requested.or_else(eviction).or_else(upkeep).or_else(|| {
            let (release, is_early) = release?;
            let decisions = base.clone().releasing(release, is_early);
            Some((
                Purpose::Release,
                Motion { decisions, word: None, quorum: Quorum::Warm, needs_every_member: true },
            ))
        })
    }

    /// Whether this master leads, and has no proposal open. Only then are the director's members those of the base.
    pub(crate) fn is_settled(&self) -> bool {
        self.council.is_leading() && self.council.latest().is_some_and(|it| it.is_committed)
    }

    /// Whether those that are heard could evict the rest. Only then does silence count.
    pub(crate) fn could_evict(&self) -> bool {
        self.council.has_quorum(true) && !self.is_upgrade_under_way()
    }

    /// The broken members that hold the job up, if the others would be a quorum that can evict them.
    pub(crate) fn dispensable_broken_members(&self, now: Time) -> Vec<String> {
        let names =
            if self.council.is_leading() { self.director.members_in_the_way(now) } else { Vec::new() };
        let has_a_quorum = || self.council.has_warm_quorum_without(&self.director.ailing_members());
        if !names.is_empty() && has_a_quorum() { names } else { Vec::new() }
    }

    /// The members that have been silent for too long, or why they must stay.
    pub(crate) fn members_to_evict(&self, now: Time) -> Result<Evictions, String> {
        if !self.is_settled() {
            return Ok(Evictions::default());
        }
        self.director.members_to_evict(now, &self.council, |name| self.launch.has_command_ended(name))
    }
}
