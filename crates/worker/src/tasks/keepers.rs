//! Which worker has each sample as an exchange begins.

use reshuffle_plan::{Epoch, Layout, Leg, Membership, SampleId};

use crate::heritage::Heritage;

/// Whom to ask for a sample.
#[derive(Clone, Copy, Default)]
pub struct Holders<'a> {
    pub first: Option<&'a str>,
    /// The second holder has the sample if the first lacks it. An earlier job was passing it from here to there
    /// when it ended.
    pub second: Option<&'a str>,
}

/// The keepers of these samples once that leg has been delivered.
pub fn keepers<'a>(
    layout: &mut dyn Layout,
    members: &'a Membership,
    (epoch, leg): (Epoch, Leg),
    samples: &[SampleId],
) -> impl Iterator<Item = Option<&'a str>> + use<'a> {
    layout.keepers(epoch, leg, samples).into_iter().map(|keeper| Some(&*members.names()[keeper? as usize]))
}

/// Where an earlier job has left these samples. It had begun the round after its last release.
pub fn inherited<'a>(heritage: &'a Heritage, samples: &[SampleId]) -> Vec<Holders<'a>> {
    let Heritage { spec, release } = heritage;
    let is_known = |sample: &SampleId| sample.0 < spec.sizes.samples();
    let known = Vec::from_iter(samples.iter().copied().filter(is_known));
    let mut layout = reshuffle_plan::layout(spec, &release.members);
    let [last, next] =
        [(release.epoch, Leg::END), (release.epoch.saturating_add(1), Leg { round: 0, ..Leg::END })]
            .map(|until| keepers(&mut *layout, &release.members, until, &known));
    let mut holders =
        next.zip(last).map(|(first, last)| Holders { first, second: last.filter(|_| last != first) });
    samples.iter().map(|it| is_known(it).then(|| holders.next()).flatten().unwrap_or_default()).collect()
}
