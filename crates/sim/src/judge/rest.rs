//! The rest of an epoch, dealt sample by sample as `docs/promises-in-detail.md` describes it, with none of the planner's code
//! for that.

use std::{cmp::Reverse, collections::BTreeMap, rc::Rc};

use reshuffle_plan::{Checkpoint, Membership, SampleId, WorkerIx};

pub type Slice = Rc<[SampleId]>;

/// The slices of one portion under one membership.
pub struct Dealt {
    pub slices: Vec<Slice>,
    /// Not counting padding.
    pub samples: u32,
    /// The workers whose slice is padding.
    pub padded: Vec<WorkerIx>,
}

/// What each worker has left to train on.
type Untrained = BTreeMap<String, Vec<SampleId>>;

/// `first` are the slices with which the epoch began.
pub fn deal(first: &[Slice], checkpoint: &Checkpoint, members: &Membership) -> Dealt {
    let names = Vec::from(checkpoint.first_members());
    let mut untrained: Untrained = names.into_iter().zip(first.iter().map(|slice| slice.to_vec())).collect();
    for (members, trained) in checkpoint.stages() {
        untrained = divide(untrained, &members);
        for (samples, count) in untrained.values_mut().zip(trained) {
            samples.drain(..samples.len().min(count as usize));
        }
    }
    let mut slices = Vec::from_iter(divide(untrained, members).into_values());
    let (all, mut padded) = (slices.concat(), Vec::new());
    for (worker, slice) in (0..).zip(&mut slices) {
        if slice.is_empty() && !all.is_empty() && checkpoint.to_string().ends_with("/pad") {
            slice.push(all[0]);
            padded.push(worker);
        }
    }
    Dealt { slices: slices.into_iter().map(Slice::from).collect(), samples: all.len() as u32, padded }
}

fn divide(mut untrained: Untrained, members: &Membership) -> Untrained {
    let (total, workers) = (untrained.values().map(Vec::len).sum::<usize>(), members.names().len());
    let mut ranked = members.names().to_vec();
    ranked.sort_by_key(|name| Reverse(untrained.get(name).map_or(0, Vec::len)));
    let quota = |name: &String| total / workers + usize::from(ranked[..total % workers].contains(name));

    let mut left_over = Vec::new();
    for (name, samples) in &mut untrained {
        let kept = if members.contains(name) { quota(name).min(samples.len()) } else { 0 };
        left_over.extend(samples.split_off(kept));
    }
    let topped_up = |name: &String| {
        let mut samples = untrained.remove(name).unwrap_or_default();
        samples.extend(left_over.drain(..quota(name) - samples.len()));
        (name.clone(), samples)
    };
    members.names().iter().map(topped_up).collect()
}
