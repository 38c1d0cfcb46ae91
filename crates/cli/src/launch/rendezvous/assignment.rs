//! Which machine runs which nodes, and what its worker is called. Both take the machines head first, and then
//! in the launcher's order.

use std::{cmp::Reverse, collections::BTreeSet};

use reshuffle_plan::{JobId, Membership};

use super::protocol::{Arrival, LastLaunch, NodeKind, Roles, Settings};

/// Gives each kind of node to the first machines that have its credentials, or says which are lacking.
pub fn roles(machines: &[&Arrival], settings: &Settings) -> Result<Vec<Roles>, String> {
    let mut roles = vec![Roles::default(); machines.len()];
    for (kind, count) in NodeKind::ALL.into_iter().zip([settings.masters, settings.senders, settings.relays])
    {
        let mut able: Vec<_> =
            (0..machines.len()).filter(|&at| machines[at].may_run.contains(&kind)).collect();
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

/// Names the workers.
///
/// A machine keeps the name that it has had in this job, since its disk holds that worker's samples. Any other
/// takes the name of a machine that is missing, if there is one, which leaves the membership as it was.
pub fn names(machines: &[&Arrival], job: JobId) -> Vec<String> {
    let last = |at: usize| machines[at].last_launch_of(job);
    let mut survivors: Vec<_> = (0..machines.len()).filter_map(|at| Some((at, last(at)?))).collect();
    // A machine that was replaced may come back. Its successor has the later samples.
    survivors.sort_by_key(|(_, last)| Reverse(last.id));
    let (mut names, mut taken) = (vec![None; machines.len()], BTreeSet::new());
    for (at, last) in &survivors {
        names[*at] = taken.insert(last.worker.clone()).then(|| last.worker.clone());
    }
    let last_members = survivors.first().map(|(_, last)| &last.members);
    let mut free = name_candidates(last_members).filter(|name| taken.insert(name.clone()));
    names.into_iter().map(|name| name.or_else(|| free.next()).expect("candidates never run out")).collect()
}

/// The names of `members`, and then `w0`, `w1` and so on.
pub fn name_candidates(members: Option<&Membership>) -> impl Iterator<Item = String> + use<> {
    let mut former = members.map_or(Vec::new(), |members| members.names().to_vec());
    former.sort_by_key(String::len);
    former.into_iter().chain((0..).map(|number| format!("w{number}")))
}

impl Arrival {
    pub fn last_launch_of(&self, job: JobId) -> Option<&LastLaunch> {
        self.last.as_ref().filter(|last| last.job.id == job)
    }
}
