//! Taking in machines that come after the start. A name is free once its holder will not train again, and a rank belongs to
//! a machine, whatever its name.

use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use reshuffle_node::Time;
use reshuffle_shell::addresses::address_towards;
use reshuffle_wire::control::JoiningId;

use super::{Participant, Running};
use crate::rendezvous::{
    MANIFEST_KEEPERS, PLACE_WAS_TAKEN, SILENT_AFTER, assignment,
    caller::Caller,
    protocol::{Arrival, FromHead, LastLaunch, NodeKind, Outsiders, Roles, Stage, Start, Vigil},
};

/// A machine keeps its place over a cut or a pause that is shorter than this.
const KEEPS_ITS_PLACE_FOR: Duration = Duration::from_secs(10);
/// A machine that comes during a member's silence is somebody's word that the member is lost. A spare that was
/// waiting already is not, so the member outlasts a longer pause, unless the other trainers go on without it.
const KEEPS_ITS_PLACE_FROM_A_SPARE_FOR: Duration = Duration::from_secs(33);
/// A silence outlasts its cut, by the time since the last heartbeat and the time to dial again.
const SILENCE_OUTLASTS_A_CUT_BY: Duration = Duration::from_secs(2);
/// How many replaced machines are listed among the losses. Ranks look every second, so they need only the latest.
const LISTED_PREDECESSORS: usize = 64;

const NEXT_LAUNCH: &str = "the launch that is running at the head to end";
const ROLL_CALL: &str = "the head to hear from the other machines";
const SILENT_MACHINE: &str = "a silent machine to come back, or to stay silent and give up its place";

/// Whether a machine must give its place to a newcomer.
#[derive(Clone, Copy, PartialEq)]
enum Hold {
    /// The head or a master hears it.
    Firm,
    /// It is silent, and may be back in a moment.
    InDoubt,
    /// It will not train again.
    Over,
}

impl Participant {
    /// Whether it had been taken into the job. Its `successor` has its folder.
    fn was_a_member(&self, successor: &Arrival) -> bool {
        let Start { joining, returns, .. } = &self.start;
        let recorded = successor.record.as_ref().and_then(|it| it.joining);
        self.has_begun || *returns || joining.is_none() || recorded == *joining
    }
}

impl Running {
    /// Takes in a caller that is not of the launch, or returns what to tell it.
    pub(super) fn meet(&mut self, now: Time, caller: &Caller) -> Option<FromHead> {
        if caller.is_a_spare() {
            self.spares_since.entry(caller.arrival.incarnation).or_insert(caller.arrived_at);
        }
        if caller.has_started() {
            return Some(FromHead::Abort(PLACE_WAS_TAKEN.into()));
        }
        if self.was_removed(&caller.arrival) {
            let line = "an operator has removed this machine from the job, or it has left as broken, and another has its \
                        worker's name; delete the job's folder in --dir to join as a new machine";
            return Some(FromHead::Abort(line.into()));
        }
        // A newcomer or spare that is itself silent would only take a place from one that can fill it.
        if now >= caller.heard_at + SILENT_AFTER || !caller.is_complete() {
            return None;
        }
        let awaited = self.take_in(now, caller).err()?;
        if self.may_lack_drops_of(caller) {
            return Some(FromHead::ShowDrops(self.id(), self.masters_for(&caller.arrival)));
        }
        // A spare deletes its samples, so a member that is back must not be called one. And a machine that comes once a
        // command has ended is meant for the next launch.
        let is_a_spare = caller.is_a_spare()
            || caller.arrival.may_be_a_spare && awaited != ROLL_CALL && self.is_full() && !self.is_ending();
        Some(if is_a_spare {
            FromHead::Spare(Vigil { launch: Some(self.id()), command: self.head().command.clone() })
        } else {
            FromHead::Wait(awaited.into())
        })
    }

    /// A machine that gets a place brings its drops with its worker. Any other must show them by itself.
    fn may_lack_drops_of(&self, caller: &Caller) -> bool {
        let has_drops = caller.arrival.record.as_ref().is_some_and(|record| {
            record.number.launch < self.id()
                && record.has_drops
                && caller.arrival.last_launch_of(self.head().start.job.id).is_some()
        });
        has_drops && caller.has_shown_drops_to != Some(self.id()) && !self.is_ending()
    }

    /// The masters' addresses, as a machine that has come late reaches them.
    fn masters_for(&self, arrival: &Arrival) -> Vec<SocketAddr> {
        self.head().start.masters.iter().map(|&it| self.as_reached_by(arrival, it)).collect()
    }

    fn as_reached_by(&self, arrival: &Arrival, address: SocketAddr) -> SocketAddr {
        match address.ip() == self.head().start.address {
            true => SocketAddr::new(self.addresses_of(arrival).1, address.port()),
            false => address,
        }
    }

    /// A machine that reads the corpus offers the manifest at its share's port, from its sender or from its `run`.
    fn manifests_for(&self, now: Time, arrival: &Arrival) -> Vec<SocketAddr> {
        let keepers =
            self.machines.values().filter(|it| it.start.roles.reads_the_corpus() && !it.is_absent(now));
        let addresses = keepers.filter_map(|it| Some(SocketAddr::new(it.start.address, it.share_port?)));
        addresses.take(MANIFEST_KEEPERS).map(|it| self.as_reached_by(arrival, it)).collect()
    }

    /// A latecomer's own address, and the head's. A machine that has both families follows a launch that runs over IPv6.
    fn addresses_of(&self, arrival: &Arrival) -> (IpAddr, IpAddr) {
        let over_ipv6 = arrival
            .over_ipv6
            .filter(|_| self.head_address.is_some_and(|it| it.is_ipv6()) && arrival.head_address.is_ipv4());
        over_ipv6.unwrap_or((arrival.address, arrival.head_address))
    }

    fn was_removed(&self, arrival: &Arrival) -> bool {
        let last = arrival.last.as_ref().filter(|last| last.id == self.id());
        last.is_some_and(|last| self.turned_away.contains(&(last.worker.clone(), last.joining)))
    }

    fn is_ending(&self) -> bool {
        let ends_the_launch =
            |it: &Participant| self.has_ended(it) || it.incarnation == self.own && it.stage != Stage::Running;
        self.head().stop.is_some() || self.members().any(ends_the_launch)
    }

    fn is_full(&self) -> bool {
        self.names.len() >= self.settings.machines.max
    }

    fn hold_of(&self, now: Time, machine: &Participant, newcomer: &Caller) -> Hold {
        if machine.incarnation == self.own {
            return Hold::Firm;
        }
        if machine.is_gone(now) || machine.stage == Stage::Failed && !self.has_ended(machine) {
            return Hold::Over;
        }
        // With its folder comes the proof that its `run` has ended.
        if machine.is_absent(now) && self.has_the_folder_of(machine, &newcomer.arrival) {
            return Hold::Over;
        }
        if !machine.is_absent(now) {
            return Hold::Firm;
        }
        let (Outsiders { all, silent, .. }, worker) = (&self.outsiders, &machine.start.worker);
        let is_no_member = all.contains(worker) || machine.start.is_late() && !machine.has_begun;
        // A launch of a fixed size has no spares. A second machine with a rank is the user's word that the first is to
        // go, even if only its `run` is silent.
        let is_given_up = self.settings.machines.is_fixed() && silent.contains(worker);
        let to_the_masters = if is_no_member || is_given_up {
            Some(Duration::MAX)
        } else {
            self.silence_to_the_masters(machine)
        };
        let was_a_spare = self
            .spares_since
            .get(&newcomer.arrival.incarnation)
            .is_some_and(|&since| since <= machine.heard_at);
        let patience =
            if was_a_spare && !is_no_member { KEEPS_ITS_PLACE_FROM_A_SPARE_FOR } else { KEEPS_ITS_PLACE_FOR };
        let is_long_to_the_head = now >= machine.heard_at + patience + SILENCE_OUTLASTS_A_CUT_BY;
        match to_the_masters {
            None => Hold::Firm,
            Some(silence) if silence >= patience && is_long_to_the_head => Hold::Over,
            Some(_) => Hold::InDoubt,
        }
    }

    /// What the newcomer's folder says of this launch, if it has had that machine's name in it.
    fn as_namesake_of<'a>(&self, machine: &Participant, arrival: &'a Arrival) -> Option<&'a LastLaunch> {
        let last = arrival.last_launch_of(self.head().start.job.id);
        last.filter(|it| it.id == self.id() && it.worker == machine.start.worker)
    }

    fn has_the_folder_of(&self, machine: &Participant, arrival: &Arrival) -> bool {
        self.as_namesake_of(machine, arrival).is_some_and(|it| it.joining == machine.start.joining)
    }

    /// The machine whose name this newcomer takes, if any. Fails if that machine may yet be back.
    fn predecessor_of(
        &self,
        now: Time,
        caller: &Caller,
        rival: Option<u64>,
    ) -> Result<Option<&Participant>, &'static str> {
        let own_name = caller.arrival.last_launch_of(self.head().start.job.id).map(|it| &it.worker);
        // While there is room, a rank of its own is the user's word that a newcomer is no silent machine's replacement.
        let is_an_addition = |it: &Participant| {
            !self.is_full() && it.rank != caller.arrival.rank && own_name != Some(&it.start.worker)
        };
        let holds = self.holders().map(|it| (it, self.hold_of(now, it, caller)));
        let holds =
            holds.filter(|(it, hold)| *hold == Hold::Over || *hold == Hold::InDoubt && !is_an_addition(it));
        // A machine that was lost long ago has been evicted, and the job waits for the last.
        match holds.max_by_key(|(it, _)| {
            (own_name == Some(&it.start.worker), rival == Some(it.incarnation), it.heard_at)
        }) {
            Some((_, Hold::InDoubt)) => Err(SILENT_MACHINE),
            found => Ok(found.map(|(machine, _)| machine)),
        }
    }

    /// The machine that has the newcomer's rank, where the launcher has each rank once. Fails unless that is free.
    fn rival_of(&self, now: Time, caller: &Caller) -> Result<Option<u64>, &'static str> {
        let rank = caller.arrival.rank.filter(|_| self.settings.machines.is_fixed());
        let Some(rival) = self.holders().find(|it| rank.is_some() && it.rank == rank) else {
            return Ok(None);
        };
        match self.hold_of(now, rival, caller) {
            Hold::Firm => Err(NEXT_LAUNCH),
            Hold::InDoubt => Err(SILENT_MACHINE),
            Hold::Over => Ok(Some(rival.incarnation)),
        }
    }

    /// Ends a machine's part in training. It keeps its other nodes only if its command has failed and it is still heard.
    fn unseat(&mut self, now: Time, incarnation: u64, successor: &Arrival) {
        let is_its_folder = self.has_the_folder_of(&self.machines[&incarnation], successor);
        let machine = self.machines.get_mut(&incarnation).expect("it has a name");
        if machine.is_displaced {
            return;
        }
        let worker = &machine.start.worker;
        *self.handovers.entry(worker.clone()).or_default() += 1;
        self.predecessors.truncate(LISTED_PREDECESSORS - 1);
        self.predecessors.push_front((worker.clone(), incarnation));
        self.has_stray_command |= !machine.has_finished;
        self.has_stray_master |=
            !is_its_folder && machine.stage == Stage::Running && machine.start.roles.has(NodeKind::Master);
        if machine.stage != Stage::Failed || machine.is_absent(now) {
            (machine.is_displaced, machine.stage, machine.rank, machine.link) =
                (true, Stage::Left, None, None);
        }
    }

    /// Gives a machine that comes after the start a name that is free, or a new one if the launcher allows more. Otherwise
    /// says what it must wait for.
    fn take_in(&mut self, now: Time, caller: &Caller) -> Result<(), &'static str> {
        let (arrival, is_elastic) = (&caller.arrival, !self.settings.machines.is_fixed());
        if self.is_ending() {
            return Err(NEXT_LAUNCH);
        }
        // It may be a machine that was here a moment ago, and whose name must not stay a member beside a new one.
        let is_in_doubt = |it: &Participant| !it.is_absent(now) && it.heard_at <= caller.arrived_at;
        if self.machines.values().any(is_in_doubt) {
            return Err(ROLL_CALL);
        }
        let rival = self.rival_of(now, caller)?;
        let predecessor = self.predecessor_of(now, caller, rival)?;
        let worker = match predecessor {
            Some(machine) => machine.start.worker.clone(),
            None if self.is_full() => return Err(NEXT_LAUNCH),
            None => {
                let own_name =
                    arrival.last_launch_of(self.head().start.job.id).map(|last| last.worker.clone());
                let mut candidates = own_name.into_iter().chain(assignment::name_candidates(None));
                candidates.find(|name| !self.names.contains_key(name)).expect("candidates never run out")
            }
        };
        // One that has said that it leaves may still have a worker, of which the masters say that it should.
        let succeeds_another =
            predecessor.is_some_and(|it| !it.is_gone(now) || it.asks_to_leave_since.is_some());
        let former_self = predecessor.filter(|it| self.as_namesake_of(it, arrival).is_some());
        let returns = is_elastic && former_self.is_some_and(|it| it.was_a_member(arrival));
        let is_removed = |it: &&Participant| {
            let Start { worker, joining, returns, .. } = &it.start;
            (it.has_begun || *returns || joining.is_none())
                && self.outsiders.all.contains(worker)
                && !self.outsiders.evicted.contains(worker)
        };
        let removed = predecessor.filter(|it| is_elastic && former_self.is_none() && is_removed(it));
        let removed = removed.map(|it| (it.start.worker.clone(), it.start.joining));
        let predecessor = predecessor.map(|it| it.incarnation);
        self.turned_away.extend(removed);
        for incarnation in predecessor.into_iter().chain(rival) {
            self.unseat(now, incarnation, arrival);
        }
        // It may have had the last node of a kind.
        if self.last_word(now).is_some() {
            return Err(NEXT_LAUNCH);
        }
        if let Some(former) = self.names.insert(worker.clone(), arrival.incarnation) {
            self.machines.entry(former).and_modify(|it| it.has_its_name = false);
        }
        let mut start = Start {
            machines: self.names.len(),
            rank: self.free_rank(arrival.rank.filter(|_| !is_elastic)),
            handovers: self.handovers.get(&worker).copied().unwrap_or(0),
            worker,
            address: arrival.address,
            roles: Roles::default(),
            is_head: false,
            joining: Some(JoiningId(arrival.incarnation)),
            succeeds_another,
            returns,
            // Its port is not the one that the other senders know, so its sender has no share.
            senders: Vec::new(),
            share: None,
            takes_over_from: self.head().start.takes_over_from.filter(|_| !self.head().has_begun),
            ..self.head().start.clone()
        };
        self.settle_addresses(arrival, &mut start);
        start.roles = self.vacant_roles(arrival, &start);
        start.manifests_at = self.manifests_for(now, arrival);
        self.machines.insert(arrival.incarnation, Participant::new(now, arrival, start));
        Ok(())
    }

    /// The one that is `wanted` if no machine has that, and otherwise the lowest.
    fn free_rank(&self, wanted: Option<u32>) -> usize {
        let taken = BTreeSet::from_iter(self.holders().filter(|it| !it.is_displaced).map(|it| it.start.rank));
        let wanted = wanted.map(|it| it as usize).filter(|&it| it < self.names.len());
        wanted.into_iter().chain(0..).find(|it| !taken.contains(it)).expect("numbers never run out")
    }

    fn settle_addresses(&mut self, arrival: &Arrival, start: &mut Start) {
        // A head that began alone could only guess its own address, and prefers IPv4 where the others may lack it.
        if !arrival.head_address.is_loopback()
            && address_towards(arrival.head_address).is_ok_and(|own| own == arrival.head_address)
            && self.head_address.is_none_or(|it| it.is_ipv4() && arrival.head_address.is_ipv6())
        {
            self.head_address = Some(arrival.head_address);
        }
        (start.address, start.masters) = (self.addresses_of(arrival).0, self.masters_for(arrival));
    }

    fn vacant_roles(&self, arrival: &Arrival, start: &Start) -> Roles {
        let is_vacant =
            |role: &_| self.machines.values().all(|it| it.is_displaced || !it.start.roles.0.contains(role));
        // Workers that have restarted wait for every master that they list, and that list is fixed.
        let number = start.beside_masters.iter().position(|name| *name == start.worker);
        let master =
            number.filter(|&it| start.masters[it].ip() == start.address).map(|it| (NodeKind::Master, it));
        // It gets no automatic sender, since the others know only the ports that the shares had at the start.
        let others = [(NodeKind::Sender, self.settings.senders), (NodeKind::Relay, self.settings.relays)]
            .map(|(kind, count)| (0..count).map(|number| (kind, number)).find(is_vacant));
        let roles = master.filter(is_vacant).into_iter().chain(others.into_iter().flatten());
        Roles(roles.filter(|(kind, _)| arrival.may_run.contains(kind)).collect())
    }
}
