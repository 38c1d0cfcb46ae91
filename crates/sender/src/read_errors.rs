//! What a sender does when the corpus cannot be read.
//!
//! After a transient error, such as a store that does not answer, it pauses for a second and tries again. It ends its
//! fetches, since another sender may do better, and takes only one at a time until a read has succeeded.
//!
//! A sample that has changed or gone cannot be sent until somebody puts its file back. The sender then holds its
//! stream, which the master gives to another sender if one has a good copy, and reads that sample once a second.
//! It reports the problem until a read succeeds, even with no work left. Otherwise it would be given the same
//! segments again, and send their first parts for ever.
//!
//! A large sample shows that it has changed only at its end, when most of it has crossed the link. A worker then takes
//! the rest from another sender, finds the hash wrong, and may ask this one again. So all such samples are withheld
//! from fetches, and read in turn with the first.
//!
//! If every sender has failed, the master may have it skip what it cannot read, for either kind of error: a bad sector
//! looks transient for ever. Workers then fetch that, and ask every sender in turn.

use std::{collections::VecDeque, mem, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::SampleId;
use reshuffle_samples::ReadError;

use super::{
    batch::{Batch, BatchKind, Item},
    pool::{Task, TaskPool},
};

const READ_AGAIN_AFTER: Duration = ms(1000);
/// With no read under way, a transient error is still reported for so long after its pause. Workers fetch again sooner.
const REPORT_FOR: Duration = ms(1500);
/// A sender that may skip keeps its work through transient errors, unless it has read nothing between them for so long.
const READS_ON_FOR: Duration = ms(10_000);

/// The two kinds are independent, and may stand at once.
#[derive(Default)]
pub struct ReadErrors {
    transient: Option<TransientError>,
    unreadable: Option<UnreadableSample>,
    /// The master's word for the segments in hand.
    pub skips_unreadable: bool,
    /// A release that is still filling may have some. Nobody need put those files back. Sorted.
    dropped: Vec<SampleId>,
}

struct TransientError {
    message: String,
    paused_until: Time,
    /// The first error since a block was made.
    first_at: Option<Time>,
}

struct UnreadableSample {
    message: String,
    item: Item,
    /// Large samples that have failed since. They are forgotten with the first, so that one is found and reported anew.
    others: VecDeque<Item>,
    recheck: Recheck,
    /// Whether that reads the front one of `others`.
    rechecks_another: bool,
}

enum Recheck {
    Due { at: Time, batch: Box<Batch> },
    Running,
}

impl ReadErrors {
    /// Takes the error, if any, out of a batch of the stream or of a fetch. Returns it if waiting cannot help.
    pub fn record(&mut self, now: Time, batch: &mut Batch) -> Result<(), ReadError> {
        if let Some(transient) = self.transient.as_mut().filter(|_| !batch.encoded.is_empty()) {
            transient.first_at = None;
        }
        match batch.error.take() {
            None if self.is_paused(now) => {}
            None => self.transient = None,
            // Workers fetch the item's other samples, which shows whether one of those is at fault.
            Some(error) if error.can_be_undone() && has_any(&batch.items[0], &self.dropped) => {
                batch.skip_item()
            }
            Some(error) if error.can_be_undone() => {
                let item = &batch.items[0];
                let unreadable = self.unreadable.get_or_insert_with(|| {
                    tracing::warn!("{error}");
                    UnreadableSample::new(now, &error, item)
                });
                if batch.has_failed_midway && matches!(item.samples[..], [it] if !unreadable.includes(it)) {
                    tracing::warn!("{error}");
                    unreadable.others.push_back(item.clone());
                }
                // Skip the sample, so that other fetches do not wait behind it. The worker will ask again.
                if self.skips_unreadable || matches!(batch.kind, BatchKind::Fetch { .. }) {
                    batch.skip_item();
                }
            }
            Some(error) if error.is_transient() => {
                tracing::warn!(%error, "will read again");
                let paused_until = now + READ_AGAIN_AFTER;
                let first_at = self.transient.as_ref().and_then(|it| it.first_at).or(Some(now));
                self.transient = Some(TransientError { message: error.to_string(), paused_until, first_at });
                if self.skips_unreadable {
                    batch.skip_item();
                }
            }
            Some(error) => return Err(error),
        }
        Ok(())
    }

    /// Whether no read for the stream or a fetch should begin.
    pub fn is_paused(&self, now: Time) -> bool {
        self.transient.as_ref().is_some_and(|error| now < error.paused_until)
    }

    /// Whether no read has succeeded since a transient error.
    pub fn is_failing(&self) -> bool {
        self.transient.is_some()
    }

    /// Whether it gets on with its work in spite of a transient error.
    pub fn reads_on(&self) -> bool {
        let is_brief = |it: &TransientError| it.first_at.is_none_or(|at| it.paused_until < at + READS_ON_FOR);
        self.transient.as_ref().is_some_and(is_brief)
    }

    pub fn holds_stream(&self) -> bool {
        self.is_blocked() && !self.skips_unreadable
    }

    /// Whether a file has to be put back.
    pub fn is_blocked(&self) -> bool {
        self.unreadable.is_some()
    }

    pub fn withholds(&self, sample: SampleId) -> bool {
        self.unreadable.as_ref().is_some_and(|it| it.includes(sample))
    }

    /// What to report to the master. That gives no work to a sender with a problem, so a transient one lapses when
    /// no read is left whose success would clear it.
    pub fn problem(&self, now: Time, is_reading: bool) -> Option<String> {
        let transient = self.transient.as_ref().filter(|it| is_reading || now < it.paused_until + REPORT_FOR);
        match (&self.unreadable, transient) {
            (Some(unreadable), _) => Some(unreadable.message.clone()),
            (None, Some(transient)) => Some(transient.message.clone()),
            (None, None) => None,
        }
    }

    pub fn set_dropped(&mut self, samples: impl Iterator<Item = SampleId>) {
        self.dropped = samples.collect();
        self.dropped.sort_unstable();
    }

    /// Has the pool read the unreadable sample again, if that is due.
    pub fn submit(&mut self, now: Time, pool: &mut dyn TaskPool) {
        // If another of the item's samples is at fault, its next read shows that.
        self.unreadable
            .take_if(|it| matches!(it.recheck, Recheck::Due { .. }) && has_any(&it.item, &self.dropped));
        let Some(UnreadableSample { recheck, .. }) = &mut self.unreadable else { return };
        match mem::replace(recheck, Recheck::Running) {
            Recheck::Due { at, batch } if now >= at => pool.submit(Task::Encode(batch)),
            not_due => *recheck = not_due,
        }
    }

    /// Takes that read back from the pool. The sample counts as readable once all its stripes have been read.
    pub fn rechecked(&mut self, now: Time, mut batch: Box<Batch>) {
        let unreadable = self.unreadable.as_mut().expect("only its own recheck clears an unreadable sample");
        batch.encoded.clear();
        let error = batch.error.take();
        let is_changed = error.as_ref().is_some_and(ReadError::can_be_undone);
        if !unreadable.rechecks_another && batch.is_done() {
            tracing::info!("the corpus can be read again");
            self.unreadable = None;
            return;
        }
        if unreadable.rechecks_another && (batch.is_done() || error.is_some()) {
            let still_bad = unreadable.others.pop_front().filter(|_| error.is_some());
            unreadable.others.extend(still_bad);
            (batch, unreadable.rechecks_another) = (recheck_of(&unreadable.item), false);
        } else if let Some(other) = unreadable.others.front().filter(|_| is_changed) {
            (batch, unreadable.rechecks_another) = (recheck_of(other), true);
        }
        let at = if error.is_some() { now + READ_AGAIN_AFTER } else { now };
        unreadable.recheck = Recheck::Due { at, batch };
    }
}

impl UnreadableSample {
    fn new(now: Time, error: &ReadError, item: &Item) -> Self {
        Self {
            message: error.to_string(),
            item: item.clone(),
            others: VecDeque::new(),
            recheck: Recheck::Due { at: now + READ_AGAIN_AFTER, batch: recheck_of(item) },
            rechecks_another: false,
        }
    }

    /// Of an item with several samples, it is not known which has failed.
    fn includes(&self, sample: SampleId) -> bool {
        self.others.iter().chain([&self.item]).any(|item| item.samples[..] == [sample])
    }
}

fn has_any(item: &Item, sorted: &[SampleId]) -> bool {
    item.samples.iter().any(|sample| sorted.binary_search(sample).is_ok())
}

fn recheck_of(item: &Item) -> Box<Batch> {
    Box::new(Batch::new(BatchKind::Recheck, [Item { span: None, ..item.clone() }].into()))
}
