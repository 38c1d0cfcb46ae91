//! What null workers want, if only the groups that worker 0 hears are to be sent.
//!
//! Senders and relays would otherwise do the work of the whole job, on half of the machine, and set that worker's pace.
//! It gets the same blocks either way, since each of their receivers still wants its part.

use std::sync::Mutex;

use reshuffle_plan::{Epoch, Needs, RecordId, SEGMENTS, Scheme, Wanted, bits};
use reshuffle_wire::record::Decisions;

/// Null workers send their needs in one message. With more samples, they want the whole stream.
const MOST_SAMPLES: u64 = 64 << 10;

#[derive(Default)]
pub struct Company {
    scheme: Mutex<Option<Box<dyn Scheme>>>,
}

impl Company {
    /// In the step to this epoch.
    pub fn needs(&self, job: &Decisions, epoch: Epoch, name: &str) -> Needs {
        let (spec, members) = (&job.spec, &job.roster.members);
        let Some(worker) = members.index_of(name).filter(|_| spec.sizes.samples() <= MOST_SAMPLES) else {
            return Needs::NO_EXCEPTIONS;
        };
        let (mut scheme, mut wanted) = (self.scheme.lock().expect("planning does not panic"), Vec::new());
        let scheme = scheme.get_or_insert_with(|| reshuffle_plan::scheme(spec, members));
        for segment in 0..SEGMENTS {
            scheme.groups(epoch, segment, &mut |group| {
                let part_of = |worker| group.receivers.iter().find(|receiver| receiver.worker == worker);
                let wants = part_of(0).and(part_of(worker)).map_or(0, |receiver| receiver.wants);
                wanted.extend(bits(wants).map(|bit| RecordId::from(group.samples[bit])));
            });
        }
        wanted.sort_unstable();
        Needs { wanted: Wanted::Only(wanted), ..Needs::NO_EXCEPTIONS }
    }
}
