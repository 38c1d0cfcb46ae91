//! Shows the control plane's messages and saves to the judges that they concern.

use reshuffle_master::Saved;
use reshuffle_wire::{
    ballot::ToHolder,
    control::{BallotNumber, FromMaster, JobState, MasterId, Order, Release, Term, ToMaster},
    record::{HolderSummary, JobHolder, JobRecord},
};

use super::{Judge, Verdict, ballot::BallotWatch, ensure};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

impl Judge {
    pub fn took_over(&mut self, master: Host, id: MasterId, found: &Saved, scenario: &Scenario) {
        let watch = BallotWatch::new(scenario, master, id, &found.holder, found.logbook.has_init);
        self.ballots.insert(master, watch);
        self.directed.remove(&master);
    }

    /// The record that a master last directed a worker by, and how the job stood.
    pub fn last_directed(&self, master: Host) -> Option<(BallotNumber, JobState)> {
        let &(number, is_filling) = self.directed.get(&master)?;
        let decided = &self.records.get(number)?.record.payload;
        Some((
            number,
            JobState { is_filling, ..JobState::new(decided.roster.clone(), decided.release.clone()) },
        ))
    }

    /// The holder's record or, if that is not known to be committed, its last ancestor that is.
    pub fn last_committed(&self, holder: &JobHolder) -> Option<&JobRecord> {
        self.records.line(holder.record()?.number).find(|entry| entry.is_committed).map(|entry| &entry.record)
    }

    /// Every holder's record has been put in another form, on disks that were rewritten for that.
    pub fn convert(&mut self, convert: impl Fn(&JobRecord) -> Option<JobRecord>) {
        let originals = self.records.convert(convert);
        self.forgetting.convert(originals, |saved| {
            Some(self.records.line(saved).find(|entry| entry.is_committed)?.record.number)
        });
        self.workers.iter_mut().for_each(|worker| worker.disk_swapped());
    }

    /// The master has had its turn, and what it has sent and begun to save is yet to be shown.
    pub fn has_decided(&mut self, master: Host, begins_a_save: bool) {
        if begins_a_save || self.ballots[&master].votes.is_saving() {
            self.masters.look_at_barrier(master);
        }
    }

    pub fn save_begins(&mut self, master: Host, holder: &JobHolder) -> Verdict {
        match holder.record() {
            Some(record) if record.is_committed => self.takes_for_committed(master, record.number)?,
            Some(record) if self.records.get(record.number).is_none() => self.proposes(master, record)?,
            _ => {}
        }
        // Copies of a converted record may differ in whether its release was still filling.
        if let Some(record) = holder.record().filter(|record| record.number.term > Term(0)) {
            let proposed = &self.records.get(record.number).expect("it is known by now").record;
            ensure!(
                (&record.payload, &record.voters) == (&proposed.payload, &proposed.voters),
                "ballot: {master} saves {record:?} in place of {proposed:?}"
            );
        }
        self.masters.save_has_begun(master);
        let watch = self.ballots.get_mut(&master).expect("the master runs");
        watch.save_has_begun();
        watch.votes.save_begins(master, HolderSummary::of(holder), &self.records)
    }

    pub fn save_ends(&mut self, master: Host, is_saved: bool) {
        self.watch(master).votes.save_ends(is_saved);
    }

    fn watch(&mut self, master: Host) -> &mut BallotWatch {
        self.ballots.get_mut(&master).expect("it has taken over")
    }

    fn proposes(&mut self, master: Host, proposal: &JobRecord) -> Verdict {
        let watch = self.ballots.get_mut(&master).expect("it has taken over");
        ensure!(watch.has_made(proposal.number), "{master} saves {proposal:?}, which no master has made");
        let (base, basis) = watch.proposes(proposal, &self.records)?;
        let answerers = watch.votes.answerers(proposal).chain([watch.ledger()]).collect();
        self.records.add(proposal.clone(), base, basis, self.forgetting.losses_of(&answerers));
        match self.release_replaced_by(master, proposal.number) {
            Some(before) => self.masters.proposes(master, before, proposal),
            None => Ok(()),
        }
    }

    /// If a master's own proposal has a new release: the one before it. To leave out a release that the master itself has
    /// proposed and given up is no change.
    fn release_replaced_by(&self, master: Host, proposal: BallotNumber) -> Option<Option<&Release>> {
        let entry = self.records.get(proposal)?;
        let shown = entry.base.and_then(|base| self.ballots[&master].shown(base, &self.records));
        let before = shown.and_then(|record| record.payload.release.as_ref());
        (before != entry.record.payload.release.as_ref()).then_some(before)
    }

    /// A commit is no message. It shows when the master first acts on it.
    fn takes_for_committed(&mut self, master: Host, number: BallotNumber) -> Verdict {
        let watch = self.ballots.get_mut(&master).expect("it has taken over");
        match self.records.get(number) {
            Some(entry) if entry.is_committed => return Ok(()),
            Some(_) if watch.has_made(number) => {}
            _ => return Err(format!("promise 4: {master} goes by {number:?}, which nobody has committed")),
        }
        let (basis, savers) = watch.commits(number, &self.records)?;
        self.records.commit(number, basis);
        let record = &self.records.get(number).expect("it was there above").record;
        if let Some(release) = self.release_replaced_by(master, number).and(record.payload.release.as_ref()) {
            self.masters.commits(master, release, &savers)?;
        }
        if self.is_stale(master) { Ok(()) } else { self.history.committed(record, &self.records) }
    }

    pub(super) fn master_orders(&mut self, from: End, message: &FromMaster) -> Verdict {
        let (master, FromMaster { term, order }, mut launch) = (from.host, message, None);
        match order {
            Order::Direct(directive) => {
                let number =
                    self.masters.record_of(from, directive).ok_or("a directive came before any record")?;
                self.takes_for_committed(master, number)?;
                let record = &self.records.get(number).expect("it is committed").record;
                let is_filling = self.masters.directed(from, *term, directive, record, &self.records)?;
                launch = Some(record.payload.roster.launch.id);
                self.has_directed_anew |=
                    self.directed.insert(master, (number, is_filling)) != Some((number, is_filling));
                if let Some(release) =
                    record.payload.release.as_ref().filter(|it| !self.announced.contains(it))
                {
                    self.announced.push(release.clone());
                    self.link.released(release.clone());
                }
                if !is_filling {
                    self.link.close_period(&mut self.peers, &mut self.slices)?;
                }
                directive.goal.inspect(|goal| self.peers.directed(goal.id));
            }
            Order::Status(_) => {
                if let Some(number) = self.ballots[&master].proposal_for(from) {
                    self.takes_for_committed(master, number)?;
                }
            }
            _ => {}
        }
        self.ballots.get_mut(&master).expect("it has taken over").ordered(from, order, &self.records)?;
        self.fence.ordered(from, message)?;
        self.launches.get(&master).map_or(Ok(()), |watch| watch.ordered(from, order, launch))?;
        self.masters.ordered(from, order)
    }

    pub(super) fn master_asks_another(&mut self, from: End, message: &ToMaster) -> Verdict {
        let ToMaster::Ballot(request) = message else { return Ok(()) };
        if let ToHolder::Commit(patch) = request {
            self.takes_for_committed(from.host, patch.number())?;
        }
        self.ballots.get_mut(&from.host).expect("it has taken over").requests(from, request, &self.records)
    }

    pub(super) fn master_hears(&mut self, at: End, message: ToMaster) {
        if !self.launches.get_mut(&at.host).is_some_and(|watch| watch.heard(at, &message)) {
            self.watch(at.host).heard(at, &message);
        }
        if let Host::Worker(_) = at.peer {
            self.masters.heard(at, message);
        }
    }

    pub(super) fn master_hears_another(&mut self, at: End, order: &Order) {
        match order {
            Order::Vote(vote) => self.watch(at.host).heard_vote(at, vote),
            Order::Ledger(report) => self.watch(at.host).heard_report(at, report),
            _ => {}
        }
    }
}
