//! A sample that cannot be sent until somebody puts its file back.
//!
//! The sender holds its stream, which the master gives to another sender if one has a good copy, and reads
//! the sample again and again. It goes on complaining until a read succeeds, even with no work left: if it
//! stopped, it would be given the same segments again, and send their first parts for ever.

use std::{collections::VecDeque, time::Duration};

use reshuffle_plan::SampleId;
use smallvec::SmallVec;

use super::{
    Errand,
    encode::{Batch, Encoders, Item},
};
use crate::{Time, machine::ms};

const READ_AGAIN_AFTER: Duration = ms(1000);

pub struct Snag {
    pub line: String,
    /// One of these is at fault.
    pub samples: SmallVec<[SampleId; 4]>,
    /// With when it is due. Absent while an encoder has it.
    trial: Option<(Time, Batch)>,
}

impl Snag {
    pub fn new(now: Time, line: String, item: Item) -> Self {
        tracing::warn!("{line}");
        let samples = item.samples.clone();
        let trial = Batch::new(Errand::Trial, VecDeque::from([item]));
        Self { line, samples, trial: Some((now + READ_AGAIN_AFTER, trial)) }
    }

    pub fn poll(&mut self, now: Time, encoders: &mut dyn Encoders) {
        if let Some((_, trial)) = self.trial.take_if(|(due, _)| now >= *due) {
            encoders.submit(trial);
        }
    }

    /// Nothing is left of the snag once its sample has been read whole.
    pub fn after(self, now: Time, mut trial: Batch) -> Option<Self> {
        if trial.items.is_empty() {
            tracing::info!("the corpus can be read again");
            return None;
        }
        trial.encoded.clear();
        let due = if trial.error.take().is_some() { now + READ_AGAIN_AFTER } else { now };
        Some(Self { trial: Some((due, trial)), ..self })
    }
}
