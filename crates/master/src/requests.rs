//! Operators' requests, from their arrival to their answer. An operator hears of success only after the commit.

use std::{iter, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms, names::some_of};
use reshuffle_plan::{JobSpec, Membership};
use reshuffle_wire::{
    control::{CONFIRM_WITHIN, Order, Roster},
    record::Decisions,
    roster::RequestId,
    status::Status,
};

use crate::{Master, advice::FORCE_RISKS, motions::Purpose, wish::Wish};

/// A worker that was added back turns its trainers away until it knows, so the answer waits for that.
const AWAIT_THE_ADDED_FOR: Duration = ms(2000);
/// Time for workers and other masters to tell a master that does not lead what it has missed.
const AWAIT_THE_HOLDERS_FOR: Duration = ms(2000);
/// Time for a master to try the other masters, and to found the job without those that are silent.
const FOUND_WITHIN: Duration = ms(4000);

const MAY_HAVE_RUN_ELSEWHERE: &str = "nothing was added, since no trainer has had a slice on these machines yet, and \
    the job may have later checkpoints from others; repeat this once training has begun";

const IS_FOR_ANOTHER_JOB: &str = "nothing was changed, since another job has this master's address now than when \
    the command began; repeat it once the job that you mean runs again";

pub struct Request {
    pub wish: Wish,
    pub id: RequestId,
    /// The roster's last request, as of the status that the operator got first.
    follows: Option<RequestId>,
    pub made_at: Time,
    /// If so, it may take effect whatever becomes of this master.
    pub was_proposed: bool,
    /// For `init`: this master has founded the job since the request came.
    pub is_committed: bool,
}

impl Request {
    /// Whether it is a change of members, and the roster has another since its operator last heard of the job. That
    /// operator may have given up long ago, so it must say the change again.
    pub fn is_overtaken(&self, roster: &Roster) -> bool {
        matches!(self.wish, Wish::Change { .. })
            && ![self.follows, Some(self.id)].contains(&roster.last_request)
    }

    /// The roster that it leaves, which names it if it is an operator's change of members.
    pub fn applied_to(&self, base: &Decisions) -> Option<Roster> {
        let roster = self.wish.applied_to(&base.roster, Some(&base.spec)).ok()?;
        match self.wish {
            _ if self.is_overtaken(&base.roster) => None,
            Wish::Change { is_automatic: false, .. } => Some(roster.after(Some(self.id))),
            _ => Some(roster),
        }
    }

    pub fn is_a_running_init(&self, now: Time) -> bool {
        matches!(self.wish, Wish::Init) && now < self.made_at + FOUND_WITHIN
    }
}

impl Master {
    pub(crate) fn tell_status(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        let last_request = self.latest_roster().last_request;
        self.director.last_request_shown.insert(link, last_request);
        self.director.order(link, Order::Status(Box::new(self.status(now))), out);
    }

    pub(crate) fn take_request(&mut self, now: Time, link: LinkId, wish: Wish, out: &mut Outbox) {
        // A launch names its own members, so all that is left to say is that the workers' folders are true.
        let is_only_a_word = matches!(&wish, Wish::Change { add, remove, is_forced: true, .. } if add.is_empty() && remove.is_empty());
        if is_only_a_word && self.council.is_launch_pending() && self.council.believe_unsealed_records() {
            return self.tell_status(now, link, out);
        }
        if let Some(line) = self.objection_to_wish(now, &wish) {
            return self.director.answer_and_close(now, link, Order::Refused(line), out);
        }
        if matches!(wish, Wish::Corpus(_)) {
            self.keeping.write_again();
        }
        if wish.is_forced() {
            self.council.believe_unsealed_records();
        }
        // A record that was only shown to this master is void once all its members are back without it.
        let is_void =
            || !self.council.is_held() && self.director.has_had_all_members_for(now, Duration::ZERO);
        if matches!(wish, Wish::Init) && (!self.has_named_record() || is_void()) {
            self.director.set_has_init(true);
        }
        let id = RequestId(self.config.id, link.0);
        let follows =
            self.director.last_request_shown.remove(&link).unwrap_or(self.latest_roster().last_request);
        self.requests.insert(
            link,
            Request { wish, id, follows, made_at: now, was_proposed: false, is_committed: false },
        );
    }

    fn objection_to_wish(&self, now: Time, wish: &Wish) -> Option<String> {
        if let Some(awaited) = self.awaited_by_launch(now) {
            return Some(format!("the job waits for {awaited}; to go on without them, launch it again"));
        }
        match wish {
            Wish::Change { add, remove, .. } => {
                add.iter().chain(remove).find_map(|name| Some(Membership::check_name(name).err()?.to_string()))
            }
            Wish::TakeIn { .. } | Wish::Corpus(_) => None,
            Wish::Init => self.council.job_name().is_none().then(|| {
                "the master has no --job, and a job with no name needs no `init`; to name it, restart the master with \
                 --job NAME"
                    .into()
            }),
        }
    }

    /// The job's settings, once the wish has followed those decisions.
    pub(crate) fn spec_after(&self, wish: &Wish, base: &Decisions) -> Result<JobSpec, String> {
        let Wish::Corpus(wanted) = wish else { return Ok(base.spec.clone()) };
        let (job, change) = &**wanted;
        if !job.fits(base) {
            return Err(IS_FOR_ANOTHER_JOB.into());
        }
        let last_release = base.release.as_ref().map(|release| (release.serial, release.epoch));
        let spec = base.spec.changed(change, last_release).map_err(|error| error.to_string())?;
        let most_bytes = self.council.room_for_drops(&base.roster.members);
        let grid = spec.grid.as_ref().filter(|_| spec.removals() != base.spec.removals());
        grid.map_or(Ok(()), |grid| grid.check_dropped_bytes(most_bytes))
            .map_err(|error| error.to_string())?;
        let (earlier, first_epoch) = (base.spec.additions().len(), base.first_unreleased());
        let has_begun = first_epoch > spec.epoch_offset()
            && self.director.has_training_begun(self.config.launch.is_some());
        // With no change files, this is how changes are repeated on new machines.
        if spec.additions().len() > earlier && !has_begun && self.has_change_files() {
            return Err(MAY_HAVE_RUN_ELSEWHERE.into());
        }
        Ok(spec.putting_off_additions(iter::repeat_n(None, earlier).chain([Some(first_epoch)])))
    }

    /// The one that the next ballot builds on. It has any change that was proposed, and is not yet confirmed.
    pub(crate) fn latest_roster(&self) -> &Roster {
        self.council.latest().map_or(self.director.roster(), |record| &record.payload.roster)
    }

    pub(crate) fn has_named_record(&self) -> bool {
        self.council.current().is_some_and(|record| record.payload.name.is_some())
    }

    pub(crate) fn answer_requests(&mut self, now: Time, out: &mut Outbox) {
        let answers =
            self.requests.iter().filter_map(|(&link, it)| Some((link, self.answer_to(now, link, it)?)));
        for (link, answer) in answers.collect::<Vec<_>>() {
            self.requests.remove(&link);
            self.director.order(link, answer, out);
        }
    }

    fn answer_to(&self, now: Time, link: LinkId, request: &Request) -> Option<Order> {
        let (wish, waited) = (&request.wish, now - request.made_at);
        let is_done = match wish {
            // The workers may be started only after this has returned.
            Wish::Init => {
                let patience = if self.council.missing_master().is_some() {
                    FOUND_WITHIN
                } else {
                    AWAIT_THE_HOLDERS_FOR
                };
                // A blank master's status gives the epoch of a record that it was shown only once it has saved that.
                let has_the_epoch = self.council.has_saved_a_record()
                    || self.saved_epoch == self.director.logbook().found_epoch;
                self.has_named_record() && has_the_epoch || waited >= patience && self.council.has_saved_all()
            }
            _ => request.is_committed,
        };
        let awaits_the_files = match wish {
            Wish::Corpus(_) => !self.are_changes_kept(),
            Wish::Init => self.owes_changes_under_its_name(),
            _ => false,
        };
        if is_done && awaits_the_files {
            let has_failed = self.keeping.has_failed_since(request.made_at);
            let patience = if has_failed { AWAIT_THE_HOLDERS_FOR } else { CONFIRM_WITHIN };
            let cause = self.keeping.failure().unwrap_or("its store is slow");
            return (waited >= patience).then(|| {
                Order::Unconfirmed(format!(
                    "the job has it, but machines that are all new would not, since it is not yet kept beside \
                     --manifest: {cause}"
                ))
            });
        }
        if is_done {
            let is_awaited =
                waited < AWAIT_THE_ADDED_FOR && wish.added().iter().any(|it| self.director.lacks_roster(it));
            let is_just_founded = matches!(wish, Wish::Init) && request.is_committed;
            return (!is_awaited)
                .then(|| Order::Status(Box::new(Status { is_just_founded, ..self.status(now) })));
        }
        if request.is_overtaken(self.latest_roster()) {
            return Some(Order::Overtaken);
        }
        let is_informed = self.council.is_leading() || waited >= AWAIT_THE_HOLDERS_FOR;
        if let Some(Err(line)) = self.council.current().map(|record| self.spec_after(wish, &record.payload)) {
            // A worker's report may be on its way.
            let may_pass = request.was_proposed || waited < AWAIT_THE_HOLDERS_FOR;
            if line != MAY_HAVE_RUN_ELSEWHERE || !may_pass {
                return is_informed.then_some(Order::Refused(line));
            }
        }
        let members = match wish.applied_to(self.latest_roster(), self.spec()) {
            Err(line) => return is_informed.then_some(Order::Refused(line)),
            Ok(roster) => roster.members,
        };
        if waited >= AWAIT_THE_HOLDERS_FOR
            && !request.was_proposed
            && matches!(wish, Wish::Change { remove, is_forced: false, .. } if !remove.is_empty())
            && let Some(doubt) = self.need_for_force(&members)
        {
            return Some(Order::Refused(self.advice_on_a_lost_founding().unwrap_or_else(|| format!(
                "{doubt}, so the job may have gone on elsewhere; bring back what is missing; or, once the other \
                 masters or the workers that you remove are stopped, and {FORCE_RISKS}, repeat this with --force"
            ))));
        }
        (waited >= CONFIRM_WITHIN).then(|| {
            let slow = self.council.slow_savers(now);
            Order::Unconfirmed(if !slow.is_empty() {
                format!(
                    "too few have saved it, since the disks of {} fail, hang or are full; mend them, or stop those nodes",
                    some_of(slow.iter())
                )
            } else if self.proposed == Some(Purpose::Request(link)) {
                "too few workers have saved it".into()
            } else if let Some(awaited) = self.awaited_change_files() {
                format!("the job waits for {awaited}")
            } else if self.has_quorum(now) {
                "too few of the members that it leaves are heard; start them, or remove them too".into()
            } else {
                self.advice_without_quorum(now)
            })
        })
    }
}
