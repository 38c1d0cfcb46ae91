//! Jobs in which relays pass on halves of blocks. Few others have the rows for such braids, and samples long enough to be
//! worth halving.

use crate::{
    corpus::MemoryCorpus,
    faults::Fault,
    random::Random,
    scenario::{FaultMix, Scenario},
};

/// From here on, jobs with readers have braids of which most seats use one packet of two.
pub const FIRST_HALVES_SEED: u64 = 28_000_000_000;

impl Scenario {
    pub(crate) fn with_halves(random: &mut Random) -> Self {
        let hosts = 5 + random.below(6);
        // The longer ones make blocks of several frames if the link loses any.
        let longest = random.pick(&[2001, 3000, 6000]);
        let sizes = (0..hosts * 40 + random.below(20)).map(|_| random.within(2000..longest)).collect();
        let corpus = MemoryCorpus::new(sizes, u32::MAX);
        let mut scenario = match random.one_in(4) {
            true => Self::plain(corpus, hosts, random),
            false => Self::random_faults_on(hosts, corpus, random),
        };
        if scenario.fault_mix == FaultMix::Random {
            scenario.faults.extend([Fault::Wipe, Fault::Kill]);
            scenario.link.loss.rate = random.pick(&[0.0, 0.0, 0.01, 0.1]);
            scenario.spec.spare = random.pick(&[1.0, 2.0, 2.0, 2.5]);
        } else {
            scenario.spec.spare = random.pick(&[2.0, 2.5]);
        }
        scenario
    }
}
