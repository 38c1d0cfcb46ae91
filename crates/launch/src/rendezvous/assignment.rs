//! Which machine runs which nodes, and what follows from their folders. What one of those remembers never outvotes
//! the others. All of these take the machines head first, and then in the launcher's order.

use std::{
    cmp::{Reverse, max_by_key},
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
};

use reshuffle_node::names::some_of;
use reshuffle_plan::{JobId, Membership};
use reshuffle_wire::control::LaunchId;

use super::protocol::{
    Arrival, EarlierJob, LastLaunch, NodeKind, Recorded, Released, Rival, Roles, Settings,
};
use super::{MANIFEST_KEEPERS, parcel::ParcelId};

/// Gives each kind of node to the first machines that have its credentials, or says which are lacking. If the job
/// `needs_kept_manifests`, only machines that have those read the corpus. Automatic senders come later.
pub fn roles(
    machines: &[&Arrival],
    settings: &Settings,
    needs_kept_manifests: bool,
) -> Result<Vec<Roles>, String> {
    let mut roles = vec![Roles::default(); machines.len()];
    for (kind, count) in NodeKind::ALL.into_iter().zip([settings.masters, settings.senders, settings.relays])
    {
        let mut able: Vec<_> =
            (0..machines.len()).filter(|&at| machines[at].may_run.contains(&kind)).collect();
        able.retain(|&at| !needs_kept_manifests || kind == NodeKind::Relay || machines[at].has_manifest);
        if able.is_empty() && count > 0 {
            return Err(lack_of(kind));
        }
        // A master's machine has indexed the corpus already, and the job depends on it anyway.
        able.sort_by_key(|&at| !roles[at].has(NodeKind::Master));
        for (number, at) in able.into_iter().take(count).enumerate() {
            roles[at].0.push((kind, number));
        }
    }
    Ok(roles)
}

/// The address at which the others reach each machine. The head's host may know its own name as a loopback address,
/// or as one of a family that the others do not use. If any other machine has come over IPv6, which may be all that it
/// has, then the machines that have both families are reached over IPv6 too.
pub fn addresses(machines: &[&Arrival]) -> Vec<IpAddr> {
    let is_on_the_head = |(own, head): (IpAddr, IpAddr)| head.is_loopback() || head == own;
    let as_it_came = |it: &&Arrival| (it.address, it.head_address);
    let needs_ipv6 = machines.iter().map(as_it_came).any(|it| it.1.is_ipv6() && !is_on_the_head(it));
    let route_of = |it: &&Arrival| {
        it.over_ipv6
            .filter(|_| needs_ipv6 && it.head_address.is_ipv4() && !is_on_the_head(as_it_came(it)))
            .unwrap_or(as_it_came(it))
    };
    let outward = machines.iter().map(route_of).filter(|(_, head)| !head.is_loopback());
    let seen_by_others = outward.min_by_key(|&it| is_on_the_head(it)).map(|(_, head)| head);
    let address_of = |(own, head): (IpAddr, IpAddr)| {
        let is_better = |seen: &IpAddr| {
            head.is_loopback() || is_on_the_head((own, head)) && seen.is_ipv4() != own.is_ipv4()
        };
        seen_by_others.filter(is_better).unwrap_or(own)
    };
    machines.iter().map(route_of).map(address_of).collect()
}

/// Where the machines answer that have kept their jobs' manifests: a few for each job, with their places.
pub fn manifest_keepers(machines: &[&Arrival]) -> Vec<(usize, SocketAddr)> {
    let mut counts = BTreeMap::new();
    let each = machines.iter().zip(addresses(machines)).enumerate().filter(|(_, (it, _))| it.has_manifest);
    let keepers = each.filter_map(|(at, (it, address))| {
        let (port, count) = (it.share_port?, counts.entry(it.last.as_ref()?.job.id.0).or_insert(0));
        *count += 1;
        (*count <= MANIFEST_KEEPERS).then_some((at, SocketAddr::new(address, port)))
    });
    keepers.collect()
}

fn lack_of(kind: NodeKind) -> String {
    let role = kind.role();
    match kind {
        NodeKind::Master => {
            "no machine of this launch has both the master's and the operator's credentials; \
                             copy the parts `master` and `operator` into one machine's --credentials"
                .into()
        }
        NodeKind::Sender | NodeKind::Relay => format!(
            "no machine of this launch has the {role}'s credentials; copy the part `{role}` into one machine's \
             --credentials, or give --{role}s 0 and start one elsewhere"
        ),
    }
}

/// The members of a launch, by all that the machines which were in it remember.
#[derive(Clone, Copy)]
struct Remembered<'a> {
    launch: LaunchId,
    /// The members that a checkpoint is most likely of.
    latest: &'a Membership,
    first: &'a Membership,
}

impl<'a> Remembered<'a> {
    /// For each machine that has been in a launch of the job.
    fn by(machines: &[&'a Arrival], job: JobId) -> Vec<Option<Self>> {
        // A machine that was evicted has not heard of what came after.
        let mut releases = BTreeMap::<_, &Released>::new();
        for (last, own) in machines.iter().filter_map(|it| it.last_launch_of(job).zip(it.released.as_ref())) {
            let known = releases.entry(last.id).or_insert(own);
            *known = max_by_key(*known, own, |it| (it.launch, it.serial));
        }
        let fits = |members: &Membership| members.names().len() == machines.len();
        let of = |last: &'a LastLaunch| {
            // No checkpoint is of a launch that has read no epoch.
            let released = releases
                .get(&last.id)
                .filter(|it| it.launch == Some(last.id) || fits(&it.members) && !fits(&last.members));
            let latest = released.map_or(&last.members, |it| &it.members);
            Self { launch: last.id, latest, first: &last.members }
        };
        machines.iter().map(|machine| machine.last_launch_of(job).map(of)).collect()
    }

    /// The members under which so many machines get the slices that they had.
    fn of_size(&self, machines: usize) -> Option<&'a Membership> {
        [self.latest, self.first].into_iter().find(|members| members.names().len() == machines)
    }
}

/// Names the workers, or says why the machines' folders leave that open.
///
/// A machine keeps the name that it has had in this job, since its disk holds that worker's samples. Any other
/// takes the name of a machine that is missing, if there is one, which leaves the membership as it was. What etcd has
/// `recorded` counts if none of the machines was in that launch, or in a later one. `--members` overrules both.
pub fn names(machines: &[&Arrival], job: JobId, recorded: Option<&Recorded>) -> Result<Vec<String>, String> {
    let remembered = Remembered::by(machines, job);
    let told = |launch, members| Remembered { launch, latest: members, first: members };
    let given = machines[0].settings.members.as_ref();
    let recorded = recorded.filter(|it| remembered.iter().flatten().all(|own| own.launch < it.launch));
    let resumed = match (given, recorded) {
        (Some(members), _) => Some(told(LaunchId::default(), members)),
        (None, Some(Recorded { launch, members })) => Some(told(*launch, members)),
        (None, None) => launch_to_resume(machines, &remembered)?,
    };
    if resumed.is_none() {
        // A new job gets the same members either way, but can inherit samples only under the names that they were for.
        let earlier = Vec::from_iter(machines.iter().filter_map(|it| Some(it.last.as_ref()?.worker.clone())));
        if BTreeSet::from_iter(earlier.clone()) == name_candidates(None).take(machines.len()).collect() {
            return Ok(earlier);
        }
    }
    let is_survivor = |at: usize, last: &LastLaunch| {
        let is_resumed = |own: Remembered| resumed.is_some_and(|resumed| resumed.latest == own.latest);
        remembered[at].is_some_and(|own| is_resumed(own) && own.latest.contains(&last.worker))
    };
    // With as many machines as before, no other's name must change the membership.
    let same_members = resumed.and_then(|it| it.of_size(machines.len()));
    let mut named: Vec<_> =
        (0..machines.len()).filter_map(|at| Some((at, machines[at].last_launch_of(job)?))).collect();
    named.retain(|&(at, last)| {
        is_survivor(at, last) || same_members.is_none_or(|it| it.contains(&last.worker))
    });
    // A machine that was replaced may come back. Its successor has the later samples.
    named.sort_by_key(|&(at, last)| Reverse((is_survivor(at, last), last.id)));
    let (mut names, mut taken) = (vec![None; machines.len()], BTreeSet::new());
    for (at, last) in named {
        names[at] = taken.insert(last.worker.clone()).then(|| last.worker.clone());
    }
    let former = same_members.or(resumed.map(|it| it.latest));
    let mut free = name_candidates(former).filter(|name| taken.insert(name.clone()));
    let names: Vec<_> = names
        .into_iter()
        .map(|name| name.or_else(|| free.next()).expect("candidates never run out"))
        .collect();
    let votes_for = |members: &Membership| {
        let remembers = |(machine, own): &(&&Arrival, &Option<Remembered>)| {
            own.is_some_and(|own| {
                own.latest == members || machine.rivals.iter().any(|it| it.members == *members)
            })
        };
        machines.iter().zip(&remembered).filter(remembers).count()
    };
    // If no machine remembers it, etcd has settled that.
    let to_beat = resumed.map(|it| votes_for(it.latest)).filter(|&votes| votes > 0 && given.is_none());
    for machine in machines.iter().filter(|it| it.last_launch_of(job).is_some()) {
        for Rival { folders: [own, other], members } in &machine.rivals {
            let has_other_slices =
                members.names().len() == names.len() && !names.iter().all(|name| members.contains(name));
            if has_other_slices && to_beat.is_some_and(|votes| votes_for(members) >= votes) {
                return Err(format!(
                    "on {}, {own} and {other} hold separate launches of this job, whose slices differ; on each \
                     machine, delete the one that you are not resuming, and give each job a --job",
                    machine.host
                ));
            }
        }
    }
    Ok(names)
}

/// The last launch with the members that most machines remember. Of several, one with as many machines as there are
/// now, since only then can the slices stay the same. If that leaves two memberships, the later launch must be
/// known to have carried the job on.
fn launch_to_resume<'a>(
    machines: &[&Arrival],
    remembered: &[Option<Remembered<'a>>],
) -> Result<Option<Remembered<'a>>, String> {
    let each = || machines.iter().zip(remembered).filter_map(|(it, own)| Some((it, (*own)?)));
    // A launch is out of date if a later one has trained with as many machines as there are now. One with fewer may
    // have been a trial.
    let has_trained = |machine: &Arrival, own: &Remembered| {
        own.latest.names().len() == machines.len()
            && machine.released.as_ref().is_some_and(|it| it.launch == Some(own.launch))
    };
    let successors =
        each().filter(|(machine, own)| has_trained(machine, own)).filter_map(|(it, _)| it.last.as_ref());
    let outdated =
        BTreeSet::from_iter(successors.flat_map(|last| last.follows.iter().filter(|&&id| id < last.id)));
    let mut launches = BTreeMap::new();
    for (machine, own) in each().filter(|(_, own)| !outdated.contains(&own.launch)) {
        let (votes, last, _) = launches.entry(own.latest.names()).or_insert((0, own, &machine.host));
        (*votes, *last) = (*votes + 1, max_by_key(*last, own, |it| it.launch));
    }
    let fit = |launch: &Remembered<'a>| launch.of_size(machines.len());
    let Some(&(most, best, host)) =
        launches.values().max_by_key(|(votes, it, _)| (*votes, fit(it).is_some(), it.launch))
    else {
        return Ok(None);
    };
    let mut tied = launches.values().filter(|(votes, it, _)| *votes == most && fit(it).is_some());
    // A launch with no name may have been another experiment, and so may one that began again.
    let named_epoch = |launch: &Remembered| {
        let named = machines.iter().filter(|it| it.last.as_ref().is_some_and(|last| last.name().is_some()));
        named
            .flat_map(|it| &it.released)
            .filter(|it| it.launch == Some(launch.launch))
            .map(|it| it.epoch)
            .max()
    };
    let is_carried_on = |it: &Remembered| named_epoch(&best) >= named_epoch(it).or(Some(0));
    match tied.find(|(_, it, _)| fit(it) != fit(&best) && !is_carried_on(it)) {
        Some((_, _, other_host)) => Err(format!(
            "{host} and {other_host} remember different launches of this job, whose slices differ; \
             empty the --dir of whichever was not in the launch that you are resuming, or give --members"
        )),
        None => Ok(Some(best)),
    }
}

/// The jobs that the machines' folders hold, each once for every line that they remember of it. A machine that was
/// away has not heard that the corpus has moved.
pub fn earlier_jobs(machines: &[&Arrival]) -> Vec<EarlierJob> {
    let mut launches = BTreeMap::<_, Vec<&LastLaunch>>::new();
    for last in machines.iter().filter_map(|machine| machine.last.as_ref()) {
        launches.entry(last.job.id.0).or_default().push(last);
    }
    // A line that names no corpus would match any.
    let detail = |last: &LastLaunch| last.origin.as_ref().map(|origin| origin.corpus.is_some());
    let given_up = BTreeMap::from_iter(launches.values().flatten().map(|last| (last.id, &last.given_up)));
    let given_up = BTreeSet::from_iter(given_up.into_values().flatten());
    let mut jobs = Vec::new();
    for held in launches.values() {
        let most = held.iter().filter_map(|last| detail(last)).max();
        let is_given_up = held.iter().all(|last| given_up.contains(&last.id));
        for last in held.iter().filter(|last| detail(last) == most) {
            let earlier = EarlierJob { is_given_up, ..last.as_earlier_job(held.len()) };
            if !jobs.contains(&earlier) {
                jobs.push(earlier);
            }
        }
    }
    jobs
}

/// The latest record of each launch of each run. A trial may go on from a record beside the job itself.
pub fn records(machines: &[&Arrival]) -> Vec<ParcelId> {
    let mut latest = BTreeMap::new();
    for record in machines.iter().filter(|it| it.last.is_some()).filter_map(|it| it.record.as_ref()) {
        let known = latest.entry((record.run.0, record.number.launch)).or_insert(record);
        // Of equals the first is taken, whose machine most likely reads the corpus, and so needs none sent.
        *known = max_by_key(record, *known, |it| it.number);
    }
    latest.into_values().map(|it| it.parcel).collect()
}

/// Machines that missed a `--new-job` still hold the job that it deleted. A launch resumes the job that most folders
/// hold, so this fails unless that is also the one that ran last.
pub fn check_one_job_has_the_name(machines: &[&Arrival]) -> Result<(), String> {
    let named = || {
        let held = machines.iter().filter_map(|machine| Some((machine, machine.last.as_ref()?)));
        held.filter(|(machine, last)| last.name().is_some() && !machine.wants_a_new_job)
    };
    let Some((_, latest)) = named().max_by_key(|(_, last)| last.id) else { return Ok(()) };
    let hosts_of = |job| named().filter(move |(_, last)| last.job == job).map(|(machine, _)| &machine.host);
    let to_beat = hosts_of(latest.job).count();
    match named().find(|(_, last)| last.job != latest.job && hosts_of(last.job).count() >= to_beat) {
        Some((_, earlier)) => Err(format!(
            "two jobs have this --job: the one that ran last is on {}, and an earlier one on {}; delete the job's \
             folder in --dir on the machines that have the one you do not want",
            some_of(hosts_of(latest.job)),
            some_of(hosts_of(earlier.job))
        )),
        None => Ok(()),
    }
}

/// The names of `members`, and then `w0`, `w1` and so on.
pub fn name_candidates(members: Option<&Membership>) -> impl Iterator<Item = String> + use<> {
    let mut former = members.map_or(Vec::new(), |members| members.names().to_vec());
    former.sort_by_key(String::len);
    former.into_iter().chain((0..).map(|number| format!("w{number}")))
}

impl Arrival {
    /// Its last launch, if its line may be of that one's job.
    pub fn resumed(&self) -> Option<&LastLaunch> {
        self.last.as_ref().filter(|_| self.answers_for_last)
    }

    pub fn last_launch_of(&self, job: JobId) -> Option<&LastLaunch> {
        self.last.as_ref().filter(|last| last.job.id == job)
    }
}
