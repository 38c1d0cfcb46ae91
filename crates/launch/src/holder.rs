//! The machine of an automatic sender, before the start. It never lists, indexes or judges the corpus: it answers for its
//! share while others do, and then takes the first sender's manifest.

use std::{panic, sync::Arc, thread::JoinHandle, time::Duration};

use anyhow::{Context, Result, bail};
use reshuffle_corpus::{Edition, Manifest, StorePace, claim_copies, default_staging_root, start_the_pool};
use reshuffle_program::{corpus::CorpusSpec, pinning::ManifestPlace, sharing};

use super::{
    Launch,
    keeper::Signals,
    meeting::Meeting,
    rendezvous::protocol::{Preparation, Share, Stage},
};

#[derive(Default)]
pub struct Holder {
    /// What the head has last asked for.
    wanted: Option<(Edition, Share)>,
    pub taking: Option<JoinHandle<Result<Manifest>>>,
    /// The last that was taken.
    pub manifest: Option<Manifest>,
    /// The folder is another job's until the start, so the manifest is not yet kept there.
    pub is_unkept: bool,
}

/// This machine's pace without its own pauses, which say nothing of how the store serves it.
#[derive(Default)]
pub struct AwakePace {
    last_busy: Duration,
    paused: Duration,
}

impl AwakePace {
    /// It is read many times within this, so a longer step was a pause.
    const LONGEST_STEP: Duration = Duration::from_secs(1);

    pub fn of(&mut self, pace: StorePace) -> StorePace {
        let step = pace.busy.saturating_sub(std::mem::replace(&mut self.last_busy, pace.busy));
        self.paused += step.saturating_sub(Self::LONGEST_STEP);
        StorePace { busy: pace.busy.saturating_sub(self.paused), ..pace }
    }
}

impl Launch {
    /// Returns the stage, once the share is ready.
    pub(super) fn take_up_the_share(
        self: &Arc<Self>,
        preparation: &Preparation,
        holder: &mut Holder,
        meeting: &Meeting,
    ) -> Result<Option<Stage>> {
        if let Some(thread) = holder.taking.take_if(|it| it.is_finished()) {
            let manifest = thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause));
            // An edition that was replaced meanwhile may be gone from all other machines.
            let wanted = holder.wanted.take();
            if wanted == preparation.edition.zip(preparation.share) {
                let manifest = manifest?;
                let last = self.folder.last_launch();
                holder.is_unkept = last.is_some_and(|last| !self.args.job.gives(last.job, &manifest));
                if !holder.is_unkept {
                    self.keep(&manifest)?;
                }
                (holder.wanted, holder.manifest) = (wanted, Some(manifest));
            }
        }
        let Some((edition, share)) = preparation.edition.zip(preparation.share) else { return Ok(None) };
        if holder.taking.is_none() && holder.wanted != Some((edition, share)) {
            let sharing = Some(self.sharing(preparation, meeting)?.context("the head names no such share")?);
            let corpus =
                CorpusSpec { sharing, ..self.args.corpus() }.staged_by_default_in(default_staging_root());
            // A `--manifest` may be older than the copies of another job.
            let (folders, is_new) =
                (self.staging_folders(), preparation.is_edition_new && self.args.manifest.is_none());
            // Another machine may share the folder, and begin before this one's sender has opened it.
            let given = self.args.manifest.clone();
            let take = move || {
                given.iter().try_for_each(check_sees_the_takedowns)?;
                start_the_pool();
                sharing::prepare_share(&corpus, edition, is_new).inspect(|_| claim_copies(&folders))
            };
            holder.taking = Some(Signals::kept_from_threads(|| reshuffle_threads::spawn(take)));
            holder.wanted = Some((edition, share));
        }
        Ok(holder.taking.is_none().then_some(Stage::Holds(edition, share)))
    }
}

/// A last holder has passed no probe. Without the takedowns beside `--manifest`, it would keep their samples.
fn check_sees_the_takedowns(place: &ManifestPlace) -> Result<()> {
    match place.exists() {
        Ok(false) => bail!("there is no manifest at {place}; mount its share"),
        Err(error) if error.is_denied() => Err(error.into()),
        _ => Ok(()),
    }
}

#[test]
fn a_pause_does_not_count_as_time_that_the_store_took() {
    let mut pace = AwakePace::default();
    let busy =
        [1, 2, 27, 28].map(|it| pace.of(StorePace { busy: Duration::from_secs(it), ..StorePace::default() }));
    assert_eq!(busy.map(|it| it.busy.as_secs()), [1, 2, 3, 4]);
}
