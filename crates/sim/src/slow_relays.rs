//! Jobs with large bursts, some of whose relays pass them on slowly.

use std::time::Duration;

use crate::{
    faults::Fault,
    network::{End, Host},
    random::Random,
    scenario::Scenario,
    world::World,
};

const SLOW_BYTES_PER_SECOND: f64 = 1e6;

impl Scenario {
    pub(crate) fn slow_relays(random: &mut Random) -> Self {
        let mut scenario = Self::large_bursts(random);
        scenario.link.loss.rate = random.pick(&[0.0, 0.0, 0.02]);
        Self {
            senders: 1 + random.below(4),
            slow_relays: 1 + random.below(scenario.relays / 2),
            faults: vec![Fault::Kill, Fault::Wipe, Fault::Reset, random.pick(&Fault::ALL)],
            ..scenario
        }
    }
}

impl World {
    pub fn delay_a_slow_relay(&mut self, from: End, bytes: usize) {
        if matches!((from.host, from.peer), (Host::Relay(it), Host::Worker(_)) if it < self.scenario.slow_relays)
        {
            let takes = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
            self.network.slow_down(self.now, from.other(), takes);
        }
    }
}
